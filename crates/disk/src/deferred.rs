//! Reads that are put off, so that one thread can make those of many tasks together.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{File, ReadAt, read_many};

/// Once a task has this much, no more is noted for it.
const BYTES_MAX: usize = 256 << 10;

/// The reads of one task that can be run again. Each run gets as far as the bytes that have been fetched for it allow, and notes
/// those that it lacks. The task's files must not change where it reads them.
#[derive(Default)]
pub struct Deferred(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    extents: Vec<Extent>,
    /// How many of them have been fetched. Those come first.
    fetched: usize,
    bytes: usize,
    has_stopped: bool,
}

struct Extent {
    file: Arc<dyn File>,
    offset: u64,
    bytes: Vec<u8>,
    is_read: bool,
}

impl Extent {
    fn get(&self, file: &Arc<dyn File>, offset: u64, length: usize) -> Option<&[u8]> {
        let start = offset.checked_sub(self.offset).filter(|_| Arc::ptr_eq(file, &self.file))?;
        self.bytes.get(usize::try_from(start).ok()?..)?.get(..length)
    }
}

enum Found<'a> {
    Bytes(&'a [u8]),
    Deferred,
    /// The caller must make the read itself. If its fetch failed, it gets the error that way.
    Direct,
}

impl Reads {
    fn find_or_note(&mut self, file: &Arc<dyn File>, offset: u64, length: usize) -> Found<'_> {
        match self.extents.iter().position(|it| it.get(file, offset, length).is_some()) {
            Some(index) if self.extents[index].is_read => {
                self.extents[index].get(file, offset, length).map_or(Found::Direct, Found::Bytes)
            }
            _ if self.has_stopped => Found::Direct,
            Some(index) if index < self.fetched => Found::Direct,
            None if self.bytes < BYTES_MAX => {
                self.bytes += length;
                self.extents.push(Extent { file: file.clone(), offset, bytes: vec![0; length], is_read: false });
                Found::Deferred
            }
            _ => Found::Deferred,
        }
    }
}

impl Deferred {
    /// As [`File::read_at`], but bytes that have not been fetched are noted, and give [`io::ErrorKind::WouldBlock`].
    pub fn read_at(&self, file: &Arc<dyn File>, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut reads = self.lock();
        match reads.find_or_note(file, offset, buffer.len()) {
            Found::Bytes(bytes) => {
                buffer.copy_from_slice(bytes);
                Ok(())
            }
            Found::Deferred => Err(io::ErrorKind::WouldBlock.into()),
            Found::Direct => {
                drop(reads);
                file.read_at(offset, buffer)
            }
        }
    }

    /// Whether that read would give [`io::ErrorKind::WouldBlock`]. It is noted all the same.
    pub fn defers(&self, file: &Arc<dyn File>, offset: u64, length: usize) -> bool {
        matches!(self.lock().find_or_note(file, offset, length), Found::Deferred)
    }

    /// From now on a read waits for the disk. It is for a task that needs too many runs, or too many bytes.
    pub fn stop_deferring(&self) {
        self.lock().has_stopped = true;
    }

    pub fn has_stopped(&self) -> bool {
        self.lock().has_stopped
    }

    /// Makes the noted reads of all these tasks in one batch.
    pub fn fetch<'a>(tasks: impl IntoIterator<Item = &'a Self>) {
        let mut tasks = Vec::from_iter(tasks.into_iter().map(Self::lock));
        let wanted = tasks.iter_mut().flat_map(|task| {
            let first = { task.fetched };
            task.fetched = task.extents.len();
            &mut task.extents[first..]
        });
        let (mut reads, flags): (Vec<_>, Vec<_>) =
            wanted.map(|it| (ReadAt::new(&*it.file, it.offset, &mut it.bytes), &mut it.is_read)).unzip();
        read_many(&mut reads);
        flags.into_iter().zip(reads).for_each(|(is_read, read)| *is_read = read.result.is_ok());
    }

    fn lock(&self) -> MutexGuard<'_, Reads> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
