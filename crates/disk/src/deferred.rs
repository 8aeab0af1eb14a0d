//! Reads that are put off, so that one thread can make those of many tasks together.

use std::io;
use std::ops::Range;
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

impl Deferred {
    /// As [`File::read_at`], but bytes that have not been fetched are noted, and give [`io::ErrorKind::WouldBlock`].
    pub fn read_at(&self, file: &Arc<dyn File>, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_within(file, offset..offset.saturating_add(buffer.len() as u64), offset, buffer)
    }

    /// The same, but what is noted is all of `extent`, whose other bytes may be needed next.
    pub fn read_within(
        &self,
        file: &Arc<dyn File>,
        extent: Range<u64>,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let mut reads = self.lock();
        let mut extents = reads.extents.iter().enumerate();
        match extents.find_map(|(index, it)| Some((index, it.is_read, it.get(file, offset, buffer.len())?))) {
            Some((_, true, bytes)) => {
                buffer.copy_from_slice(bytes);
                return Ok(());
            }
            _ if reads.has_stopped => {}
            // Its fetch failed. The caller gets the error of a read of its own, which may be smaller.
            Some((index, ..)) if index < reads.fetched => {}
            None if reads.bytes < BYTES_MAX => {
                let bytes = vec![0; (extent.end - extent.start) as usize];
                reads.bytes += bytes.len();
                reads.extents.push(Extent {
                    file: file.clone(),
                    offset: extent.start,
                    bytes,
                    is_read: false,
                });
                return Err(io::ErrorKind::WouldBlock.into());
            }
            _ => return Err(io::ErrorKind::WouldBlock.into()),
        }
        drop(reads);
        file.read_at(offset, buffer)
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
