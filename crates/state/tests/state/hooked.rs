//! A disk that calls a test's function during each read, or each write.

use std::io;
use std::sync::Arc;

use tess_disk::{Disk, File, MemoryDisk};

struct Hooked<T>(T, Arc<dyn Fn(Access, usize) + Send + Sync>);

#[derive(PartialEq)]
enum Access {
    Read,
    Write,
}

/// `hook` is given the length of each read.
pub(crate) fn hooked(disk: MemoryDisk, hook: impl Fn(usize) + Send + Sync + 'static) -> Arc<dyn Disk> {
    hooked_on(Access::Read, disk, hook)
}

/// The same for writes.
pub(crate) fn hooked_writes(disk: MemoryDisk, hook: impl Fn(usize) + Send + Sync + 'static) -> Arc<dyn Disk> {
    hooked_on(Access::Write, disk, hook)
}

fn hooked_on(
    wanted: Access,
    disk: MemoryDisk,
    hook: impl Fn(usize) + Send + Sync + 'static,
) -> Arc<dyn Disk> {
    Arc::new(Hooked(
        disk,
        Arc::new(move |access, bytes| {
            if access == wanted {
                hook(bytes)
            }
        }),
    ))
}

impl Disk for Hooked<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Hooked(self.0.open(name)?, self.1.clone())))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

impl File for Hooked<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1(Access::Read, buffer.len());
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1(Access::Write, bytes.len());
        self.0.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}
