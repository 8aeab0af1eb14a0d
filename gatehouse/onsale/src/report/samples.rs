//! The timed events of a record, filed on disk by the second in which each was due. A long sale's do not fit in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::trace::Kind;

#[derive(Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) kind: Kind,
    pub(super) user: u32,
    pub(super) due_us: u64,
    pub(super) sent_us: u64,
    pub(super) verified_us: Option<u64>,
    /// The subnet and height of an answered read.
    pub(super) read_at: Option<(u16, u64)>,
}

pub(super) struct Samples {
    /// It has no name, and so vanishes however the process ends.
    file: File,
    /// For each second, the offset and length of each of its pieces.
    pieces: Mutex<BTreeMap<usize, Vec<(u64, usize)>>>,
}

impl Samples {
    pub(super) fn create(dir: &Path) -> Result<Self> {
        let file =
            tempfile::tempfile_in(dir).with_context(|| format!("could not write in {}", dir.display()))?;
        Ok(Self { file, pieces: Mutex::default() })
    }

    /// Leaves `samples` empty.
    pub(super) fn append(&self, samples: &mut Vec<Sample>) -> Result<()> {
        let second = |sample: &Sample| (sample.due_us / 1_000_000) as usize;
        samples.sort_unstable_by_key(second);
        for piece in samples.chunk_by(|a, b| second(a) == second(b)) {
            let (bytes, mut pieces) = (postcard::to_stdvec(piece)?, self.pieces.lock());
            pieces.entry(second(&piece[0])).or_default().push(((&self.file).stream_position()?, bytes.len()));
            (&self.file).write_all(&bytes)?;
        }
        samples.clear();
        Ok(())
    }

    /// Hands `take` each second that has any samples, in order.
    pub(super) fn each_second(&self, mut take: impl FnMut(usize, &[Sample])) -> Result<()> {
        for (second, pieces) in self.pieces.lock().iter() {
            let mut samples = Vec::new();
            for &(offset, length) in pieces {
                let mut bytes = vec![0; length];
                self.file.read_exact_at(&mut bytes, offset)?;
                samples.append(&mut postcard::from_bytes(&bytes)?);
            }
            take(*second, &samples);
        }
        Ok(())
    }
}
