//! A real file, for whichever shell has a real folder to keep it in.

use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;
use std::{fs, io};

use crate::{Direct, File};

pub struct RealFile {
    file: fs::File,
    /// It is opened by the first batch that reads the file.
    direct: OnceLock<Option<Direct>>,
}

impl From<fs::File> for RealFile {
    fn from(file: fs::File) -> Self {
        Self { file, direct: OnceLock::new() }
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.nlink() == 0)
    }

    fn direct(&self) -> Option<&Direct> {
        self.direct.get_or_init(|| Direct::open(&self.file)).as_ref()
    }

    fn expect_random_reads(&self) {
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    fn prefetch(&self, offset: u64, length: u64) {
        // No length would mean the rest of the file.
        if let length @ Some(_) = NonZero::new(length) {
            let _ = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::WillNeed);
        }
    }

    fn shelve(&self) {
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }
}
