//! A real file, for whichever shell has a real folder to keep it in.

use std::num::NonZero;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::{fs, io};

use crate::File;

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(self.metadata()?.nlink() == 0)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn expect_random_reads(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }

    fn prefetch(&self, offset: u64, length: u64) {
        // No length would mean the rest of the file.
        if let length @ Some(_) = NonZero::new(length) {
            let _ = rustix::fs::fadvise(self, offset, length, rustix::fs::Advice::WillNeed);
        }
    }

    fn shelve(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }
}
