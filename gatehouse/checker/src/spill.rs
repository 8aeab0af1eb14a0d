//! Scratch space on disk, and reading values back from any file through a small buffer.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{FallocateFlags, fallocate};
use serde::de::DeserializeOwned;

const PAGE_BYTES: u64 = 4 << 10;
/// Less is not worth a hole of its own.
const FREED_BYTES_MIN: u64 = 32 << 10;

/// A file without a name, which vanishes however the process ends.
pub(crate) struct Spill {
    file: File,
    end: AtomicU64,
}

impl Spill {
    /// It goes beside the record unless that folder is read-only, because the usual temporary folder may be in memory.
    pub(crate) fn create(dir: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(dir).or_else(|_| tempfile::tempfile());
        Ok(Self { file: file.context("cannot create a scratch file")?, end: AtomicU64::new(0) })
    }

    /// Returns where the bytes went.
    pub(crate) fn append(&self, bytes: &[u8]) -> Result<Range<u64>> {
        let start = self.end.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, start).context("cannot write the scratch file")?;
        Ok(start..start + bytes.len() as u64)
    }

    /// If it `frees`, what has been read goes back to the file system.
    pub(crate) fn read<T: DeserializeOwned>(
        &self,
        extent: Range<u64>,
        chunk_bytes: usize,
        frees: bool,
    ) -> impl Iterator<Item = Result<T>> {
        let kept_from = frees.then(|| extent.start.next_multiple_of(PAGE_BYTES));
        decode(Extent { file: &self.file, rest: extent, kept_from }, chunk_bytes)
    }
}

struct Extent<'a> {
    file: &'a File,
    rest: Range<u64>,
    /// The first page that has not been freed, if any are to be.
    kept_from: Option<u64>,
}

impl Read for Extent<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self { file, rest, kept_from } = self;
        let count = buffer.len().min((rest.end - rest.start) as usize);
        file.read_exact_at(&mut buffer[..count], rest.start)?;
        rest.start += count as u64;
        let end = rest.start / PAGE_BYTES * PAGE_BYTES;
        if let Some(start) = kept_from.as_mut().filter(|start| end >= **start + FREED_BYTES_MIN) {
            // Where a file cannot have holes, the check only needs more room.
            _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, *start, end - *start);
            *start = end;
        }
        Ok(count)
    }
}

/// The postcard values in `source`, one after another.
pub(crate) fn decode<T: DeserializeOwned>(
    mut source: impl Read,
    chunk_bytes: usize,
) -> impl Iterator<Item = Result<T>> {
    let (mut bytes, mut start) = (Vec::new(), 0);
    let mut next = move || loop {
        match postcard::take_from_bytes(&bytes[start..]) {
            Ok((value, rest)) => {
                start = bytes.len() - rest.len();
                return Ok(Some(value));
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => bytes.drain(..std::mem::take(&mut start)),
            Err(error) => bail!("an entry is malformed: {error}"),
        };
        bytes.reserve_exact(chunk_bytes);
        if source.by_ref().take(chunk_bytes as u64).read_to_end(&mut bytes)? == 0 {
            ensure!(bytes.is_empty(), "it ends in the middle of an entry");
            return Ok(None);
        }
    };
    std::iter::from_fn(move || next().transpose())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_last_reading_frees_its_extent_and_spares_its_neighbours() {
        let spill = Spill::create(&std::env::temp_dir()).unwrap();
        let [before, middle, after] =
            [1_001, 4 << 20, 1_001].map(|bytes| spill.append(&vec![7; bytes]).unwrap());
        let sevens = |extent, frees| {
            spill.read::<u8>(extent, 16 << 10, frees).filter(|it| matches!(it, Ok(7))).count()
        };

        assert_eq!(sevens(middle, true), 4 << 20);

        assert!(spill.file.metadata().unwrap().blocks() * 512 < 1 << 20);
        assert_eq!([before, after].map(|extent| sevens(extent, false)), [1_001; 2]);
    }
}
