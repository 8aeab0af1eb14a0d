//! Many reads at once. A disk gives ten times as many reads a second when they come together.

use std::io;

use crate::{File, ring};

/// One read of a [`read_many`].
pub struct ReadAt<'a> {
    pub file: &'a dyn File,
    pub offset: u64,
    pub buffer: &'a mut [u8],
    /// What [`File::read_at`] would have returned. It is an error until the read has been made.
    pub result: io::Result<()>,
}

impl<'a> ReadAt<'a> {
    pub fn new(file: &'a dyn File, offset: u64, buffer: &'a mut [u8]) -> Self {
        Self { file, offset, buffer, result: Err(io::ErrorKind::WouldBlock.into()) }
    }
}

/// Makes all the reads, of any files, side by side, and returns when the last has ended. Each succeeds or fails by itself.
///
/// Real files are read through io_uring, past the page cache unless that has the bytes. Where the system refuses either, all reads
/// are announced with [`File::prefetch`] and then made in turn, which keeps the disk as busy for three times the CPU.
pub fn read_many(reads: &mut [ReadAt]) {
    reads.iter_mut().for_each(|read| read.result = Err(io::ErrorKind::WouldBlock.into()));
    ring::read(reads);
    let is_open =
        |read: &&mut ReadAt| matches!(&read.result, Err(it) if it.kind() == io::ErrorKind::WouldBlock);
    let rest = Vec::from_iter(reads.iter_mut().filter(is_open));
    rest.iter().skip(1).for_each(|read| read.file.prefetch(read.offset, read.buffer.len() as u64));
    rest.into_iter().for_each(|read| read.result = read.file.read_at(read.offset, read.buffer));
}
