//! Real files in a temporary folder.

use std::sync::Arc;
use std::{fs, io};

use tess_disk::{Disk, File};

pub(crate) struct Folder(tempfile::TempDir);

impl Folder {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self(tempfile::tempdir().unwrap()))
    }

    pub(crate) fn bytes(&self) -> u64 {
        let sizes = fs::read_dir(&self.0).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
        sizes.sum()
    }
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
        let mut names = names.collect::<io::Result<Vec<String>>>()?;
        names.sort();
        Ok(names)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.0.path().join(name);
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        fs::File::open(&self.0)?.sync_all()?;
        Ok(Arc::new(tess_disk::RealFile::from(file)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.path().join(name))?;
        fs::File::open(&self.0)?.sync_all()
    }
}
