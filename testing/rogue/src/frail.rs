//! A disk that loses power when its process is killed. The system's cache outlives a process, so unsynced
//! writes are kept out of it, in our own memory. Now and then part of one is let through early, which is
//! how a real disk comes to be torn.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tess_disk::{Disk, File};

/// One write in this many is torn.
const TEAR_ODDS: u32 = 4;

pub struct FrailDisk {
    real: Arc<dyn Disk>,
    fail_syncs: Arc<AtomicBool>,
    /// A file's unsynced writes belong to the file, not to a handle.
    files: Mutex<BTreeMap<String, Arc<FrailFile>>>,
}

impl FrailDisk {
    /// Every sync fails while `fail_syncs` is set.
    pub fn new(real: Arc<dyn Disk>, fail_syncs: Arc<AtomicBool>) -> Self {
        Self { real, fail_syncs, files: Mutex::default() }
    }
}

impl Disk for FrailDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn free_bytes(&self) -> io::Result<Option<u64>> {
        self.real.free_bytes()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if let Some(file) = lock(&self.files).get(name) {
            return Ok(file.clone());
        }
        let real = self.real.open(name)?;
        let size = real.size()?;
        let unsynced = Mutex::new(Unsynced { size, cut_to: None, real_size: size, writes: Vec::new() });
        let file = Arc::new(FrailFile { real, fail_syncs: self.fail_syncs.clone(), unsynced });
        Ok(lock(&self.files).entry(name.into()).or_insert(file).clone())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        lock(&self.files).remove(name);
        self.real.remove(name)
    }
}

struct FrailFile {
    real: Arc<dyn File>,
    fail_syncs: Arc<AtomicBool>,
    unsynced: Mutex<Unsynced>,
}

struct Unsynced {
    size: u64,
    /// The size of the real file at the last sync.
    real_size: u64,
    /// The least size that it has been truncated to since.
    cut_to: Option<u64>,
    /// Oldest first.
    writes: Vec<(u64, Vec<u8>)>,
}

impl File for FrailFile {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.unsynced).size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (unsynced, end) = (lock(&self.unsynced), offset.saturating_add(buffer.len() as u64));
        if end > unsynced.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let real_end = unsynced.real_size.min(unsynced.cut_to.unwrap_or(u64::MAX)).clamp(offset, end);
        let (real, hole) = buffer.split_at_mut((real_end - offset) as usize);
        if !real.is_empty() {
            self.real.read_at(offset, real)?;
        }
        hole.fill(0);
        for (at, bytes) in &unsynced.writes {
            let (from, to) = (offset.max(*at), end.min(at + bytes.len() as u64));
            if from < to {
                let within = |start: u64| (from - start) as usize..(to - start) as usize;
                buffer[within(offset)].copy_from_slice(&bytes[within(*at)]);
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let mut unsynced = lock(&self.unsynced);
        if fastrand::u32(..TEAR_ODDS) == 0 {
            self.real.write_at(offset, &bytes[..fastrand::usize(1..=bytes.len())])?;
        }
        unsynced.size = unsynced.size.max(offset + bytes.len() as u64);
        unsynced.writes.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn expect_random_reads(&self) {
        self.real.expect_random_reads();
    }

    fn prefetch(&self, offset: u64, length: u64) {
        self.real.prefetch(offset, length);
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut unsynced = lock(&self.unsynced);
        unsynced.cut_to = Some(unsynced.cut_to.map_or(size, |earlier| earlier.min(size)));
        unsynced.size = size;
        unsynced.writes.retain_mut(|(at, bytes)| {
            bytes.truncate(size.saturating_sub(*at) as usize);
            !bytes.is_empty()
        });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        if self.fail_syncs.load(Ordering::Relaxed) {
            return Err(io::Error::other("the disk failed to sync, as it was ordered to"));
        }
        let mut unsynced = lock(&self.unsynced);
        if let Some(cut_to) = unsynced.cut_to {
            self.real.truncate(cut_to)?;
            self.real.truncate(unsynced.size)?;
        }
        unsynced.writes.iter().try_for_each(|(at, bytes)| self.real.write_at(*at, bytes))?;
        *unsynced =
            Unsynced { size: unsynced.size, real_size: unsynced.size, cut_to: None, writes: Vec::new() };
        drop(unsynced);
        self.real.sync()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
