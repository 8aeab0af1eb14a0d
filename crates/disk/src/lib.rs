//! What a replica needs from a disk, so that the same storage code runs on a real folder and on a
//! simulated one that loses power.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod bad_sectors;
mod batch;
mod deferred;
mod direct;
mod log;
mod memory;
mod real;
mod ring;
mod segment;
mod segment_marks;
mod unread;

use std::io;
use std::sync::Arc;

pub use batch::{ReadAt, read_many};
pub use deferred::Deferred;
pub use direct::Direct;
pub use log::{Log, OpenError, RECORD_BYTES_MAX, Recovered};
pub use memory::MemoryDisk;
pub use real::RealFile;
pub use unread::Unread;

/// A flat folder of files.
pub trait Disk: Send + Sync {
    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Opens a file, creating it empty if need be. Its name is durable once this returns.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Removes a file, durably. Handles that are still open keep working.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// How much more its files could take, if that is known. Others may use it up at any time.
    fn free_bytes(&self) -> io::Result<Option<u64>> {
        Ok(None)
    }
}

/// A power cut may keep, drop or tear anything written since the last [`File::sync`].
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;

    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`, or fails.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&self, size: u64) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// Whether the file has no name any longer, so that it is lost once it is closed.
    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// The same file, if it can be read past the page cache. It is for [`read_many`].
    fn direct(&self) -> Option<&Direct> {
        None
    }

    /// From now on a read takes no more from the disk than the pages that it needs.
    fn expect_random_reads(&self) {}

    /// Begins to bring these bytes into the cache, and does not wait. One thread can so have many reads at the disk.
    fn prefetch(&self, _offset: u64, _length: u64) {}

    /// Drops what has been written back from the cache, so that its memory can be used again.
    fn shelve(&self) {}

    /// Makes durable all that can be read from now on. To be called before reading what an earlier process wrote.
    ///
    /// A sync is not enough. After one has failed, Linux keeps the pages that it could not write, but marks them as
    /// clean, so they can be read and no later sync writes them. Writing them again would risk tearing bytes that
    /// were already durable, so they are dropped instead.
    fn settle(&self) -> io::Result<()> {
        self.sync()?;
        self.shelve();
        Ok(())
    }
}
