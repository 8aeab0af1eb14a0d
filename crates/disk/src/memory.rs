//! A disk in memory that does, on request, the worst that [`File`] allows.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::{Disk, File};

const SECTOR_BYTES: usize = 512;

/// A simulated disk. Clones are handles to the same disk; [`Self::fork`] makes another.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

#[derive(Default)]
struct Folder {
    files: BTreeMap<String, Arc<Mutex<Contents>>>,
    /// They take room for as long as they are open.
    removed: Vec<Weak<Mutex<Contents>>>,
    power_cuts: u64,
    reads: u64,
    syncs: u64,
    reads_fail: bool,
    /// How many more changes and syncs succeed; `None` on a healthy disk.
    operations_left: Option<u64>,
    capacity_bytes: Option<u64>,
}

#[derive(Clone, Default)]
struct Contents {
    /// What a read sees: `synced`, with `unsynced` applied, and whatever a failed sync has left in the cache.
    current: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Change>,
    /// Any read that includes this byte fails.
    unreadable: Option<u64>,
}

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate { size: usize },
}

struct MemoryFile {
    disk: MemoryDisk,
    contents: Arc<Mutex<Contents>>,
    power_cuts: u64,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Keeps, drops or tears each unsynced change, as `seed` decides. Files that were open belong
    /// to a process that died, and fail from now on.
    pub fn power_cut(&self, seed: u64) {
        let mut dice = Dice::new(seed);
        let mut folder = lock(&self.0);
        folder.power_cuts += 1;
        for contents in folder.files.values() {
            lock(contents).lose_power(&mut dice);
        }
    }

    pub fn reads(&self) -> u64 {
        lock(&self.0).reads
    }

    /// How many times one of its files has been synced.
    pub fn syncs(&self) -> u64 {
        lock(&self.0).syncs
    }

    /// An independent, healthy disk with the same contents, unsynced changes included.
    pub fn fork(&self) -> Self {
        let copy = |contents: &Mutex<Contents>| Arc::new(Mutex::new(lock(contents).clone()));
        let files =
            lock(&self.0).files.iter().map(|(name, contents)| (name.clone(), copy(contents))).collect();
        Self(Arc::new(Mutex::new(Folder { files, ..Folder::default() })))
    }

    /// Changes one stored byte, chosen evenly by `seed`. Returns its file's name, unless the disk
    /// is empty.
    pub fn damage(&self, seed: u64) -> Option<String> {
        let mut dice = Dice::new(seed);
        let mut offset = dice.below(self.bytes_used().max(1) as usize);
        let flip = 1 + dice.below(255) as u8;
        for (name, contents) in &lock(&self.0).files {
            let contents = &mut *lock(contents);
            if offset < contents.current.len() {
                for bytes in [&mut contents.current, &mut contents.synced] {
                    if let Some(byte) = bytes.get_mut(offset) {
                        *byte ^= flip;
                    }
                }
                return Some(name.clone());
            }
            offset -= contents.current.len();
        }
        None
    }

    /// Lets this many more creations, removals, writes, truncations and syncs succeed. The rest
    /// fail as on a full disk, until [`Self::repair`]. A failed write leaves its first half behind.
    /// After a failed sync, as on Linux, what was written can still be read, but no later sync makes it durable.
    pub fn fail_after(&self, operations: u64) {
        lock(&self.0).operations_left = Some(operations);
    }

    /// Makes every read fail, or work again. No byte is harmed.
    pub fn fail_reads(&self, reads_fail: bool) {
        lock(&self.0).reads_fail = reads_fail;
    }

    /// Makes one byte of a file unreadable until it is cut off, as a bad sector does.
    pub fn make_unreadable(&self, name: &str, offset: u64) {
        lock(&lock(&self.0).files[name]).unreadable = Some(offset);
    }

    /// Undoes every [`Self::make_unreadable`].
    pub fn make_readable(&self) {
        lock(&self.0).files.values().for_each(|contents| lock(contents).unreadable = None);
    }

    pub fn repair(&self) {
        lock(&self.0).operations_left = None;
    }

    pub fn bytes_used(&self) -> u64 {
        lock(&self.0).bytes_used()
    }

    /// From now on a write fails, and changes nothing, if it would take the files, with or without names, past this size.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.0).capacity_bytes = bytes;
    }
}

impl Folder {
    fn bytes_used(&self) -> u64 {
        self.files.values().map(|contents| lock(contents).current.len() as u64).sum()
    }

    fn free_bytes(&self) -> Option<u64> {
        let nameless = self.removed.iter().filter_map(Weak::upgrade).map(|it| lock(&it).current.len() as u64);
        self.capacity_bytes.map(|capacity| capacity.saturating_sub(self.bytes_used() + nameless.sum::<u64>()))
    }

    fn spend_operation(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.operations_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).files.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut folder = lock(&self.0);
        if !folder.files.contains_key(name) {
            folder.spend_operation()?;
        }
        let contents = folder.files.entry(name.to_owned()).or_default().clone();
        Ok(Arc::new(MemoryFile { disk: self.clone(), contents, power_cuts: folder.power_cuts }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = lock(&self.0);
        folder.spend_operation()?;
        let contents = folder.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        folder.removed.retain(|it| it.strong_count() > 0);
        folder.removed.push(Arc::downgrade(&contents));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<Option<u64>> {
        Ok(lock(&self.0).free_bytes())
    }
}

impl MemoryFile {
    fn folder(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let folder = lock(&self.disk.0);
        if folder.power_cuts != self.power_cuts {
            return Err(io::Error::other("this file was opened before the power cut; open it again"));
        }
        Ok(folder)
    }

    fn change(&self, change: Change) {
        let mut contents = lock(&self.contents);
        change.apply(&mut contents.current);
        contents.unsynced.push(change);
    }
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        let _folder = self.folder()?;
        Ok(lock(&self.contents).current.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut folder = self.folder()?;
        folder.reads += 1;
        let contents = lock(&self.contents);
        let is_read = |byte: u64| byte.checked_sub(offset).is_some_and(|index| index < buffer.len() as u64);
        if folder.reads_fail || contents.unreadable.is_some_and(is_read) {
            return Err(io::Error::other("the read has failed"));
        }
        let bytes = contents.current.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.folder()?;
        let growth = (offset + bytes.len() as u64).saturating_sub(lock(&self.contents).current.len() as u64);
        if folder.free_bytes().is_some_and(|free| growth > free) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let result = folder.spend_operation();
        let written = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        self.change(Change::Write { offset: offset as usize, bytes: written.to_vec() });
        result
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut folder = self.folder()?;
        folder.spend_operation()?;
        self.change(Change::Truncate { size: size as usize });
        lock(&self.contents).unreadable.take_if(|byte| *byte >= size);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.folder()?;
        let Contents { synced, unsynced, .. } = &mut *lock(&self.contents);
        let changes = std::mem::take(unsynced);
        folder.syncs += 1;
        folder.spend_operation()?;
        changes.iter().for_each(|change| change.apply(synced));
        Ok(())
    }

    fn shelve(&self) {
        let Contents { current, synced, unsynced, .. } = &mut *lock(&self.contents);
        current.clone_from(synced);
        unsynced.iter().for_each(|change| change.apply(current));
    }
}

impl Contents {
    fn lose_power(&mut self, dice: &mut Dice) {
        // Left to a throw for each change, losing all of many would hardly ever be tried.
        if dice.below(4) == 0 {
            self.unsynced.clear();
        }
        for change in self.unsynced.drain(..) {
            match (dice.below(3), change) {
                (0, _) => {}
                (1, Change::Write { offset, bytes }) => tear(&mut self.synced, offset, bytes, dice),
                (_, change) => change.apply(&mut self.synced),
            }
        }
        self.current.clone_from(&self.synced);
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write(file, *offset, bytes),
            Self::Truncate { size } => file.resize(*size, 0),
        }
    }
}

/// A torn write stops short, or lands in any subset of its sectors, some of them garbled.
fn tear(file: &mut Vec<u8>, offset: usize, mut bytes: Vec<u8>, dice: &mut Dice) {
    if dice.below(2) == 0 {
        return write(file, offset, &bytes[..dice.below(bytes.len() + 1)]);
    }
    let mut start = 0;
    while start < bytes.len() {
        let end = bytes.len().min(start + SECTOR_BYTES - (offset + start) % SECTOR_BYTES);
        let fate = dice.below(8);
        if fate == 0 {
            dice.0.fill(&mut bytes[start..end]);
        }
        if fate < 6 {
            write(file, offset + start, &bytes[start..end]);
        }
        start = end;
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if !bytes.is_empty() {
        file.resize(file.len().max(offset + bytes.len()), 0);
        file[offset..][..bytes.len()].copy_from_slice(bytes);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Seeded choices that no library upgrade can change.
struct Dice(blake3::OutputReader);

impl Dice {
    fn new(seed: u64) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    fn below(&mut self, bound: usize) -> usize {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        (u64::from_le_bytes(bytes) % bound as u64) as usize
    }
}
