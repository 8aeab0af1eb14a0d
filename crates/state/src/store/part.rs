//! The half of a checkpoint that encodes nodes and waits for the disk, away from the state's thread.

use std::sync::Arc;
use std::{fmt, io};

use tess_disk::Disk;

use super::encoder::{Cleaning, Encoded, Encoder};
use super::ending::{Ended, Ending};
use super::repair::RepairRecord;
use super::segments::{self, Segments};
use crate::Error;
use crate::slots::{NodeId, Table};

/// A file is synced after so much, since a sync of the log may have to wait behind it.
const SYNC_BYTES: usize = 2 << 20;

/// One part of a checkpoint. Write it, and hand the result to [`crate::State::checkpointed`].
#[must_use]
pub struct Checkpoint {
    pub(super) disk: Arc<dyn Disk>,
    /// It must be durable before a segment is begun beside a damaged checkpoint.
    pub(super) first_repair_record: Option<Box<RepairRecord>>,
    pub(super) segments: Segments,
    pub(super) table: Arc<Table>,
    /// The state holds them until the checkpoint is over.
    pub(super) roots: Vec<NodeId>,
    pub(super) encoder: Encoder,
    /// It is used if this part turns out to be the last.
    pub(super) ending: Box<Ending>,
}

/// Proof that a [`Checkpoint`] is on disk, or has met a record that it could not read.
#[must_use]
pub struct Written {
    pub(super) segments: Segments,
    pub(super) encoded: Result<Encoded, Error>,
    pub(super) cleaning: Cleaning,
    /// From the last part.
    pub(super) ended: Option<Box<Ended>>,
}

impl Checkpoint {
    /// Encodes, writes and syncs. After a failure the state can take no more checkpoints.
    pub fn write(self) -> io::Result<Written> {
        let Self { disk, first_repair_record, mut segments, table, roots, mut encoder, ending } = self;
        // Evicted nodes are not freed while the table is pinned, so the pin ends before any write can be slow.
        let encoded = encoder.encode(&table.pin(), &roots);
        first_repair_record.iter().try_for_each(|record| record.write(&*disk))?;
        for append in encoder.appends {
            let segment = segments.slots[append.slot].as_mut().expect("a part has its segments");
            let file = match &segment.file {
                Some(file) => file,
                None => segment.file.insert(segments::open(&*disk, segment.number)?),
            };
            for bytes in append.bytes.chunks(SYNC_BYTES).filter(|_| encoded.is_ok()) {
                file.write_at(segment.bytes, bytes)?;
                file.sync()?;
                segment.bytes += bytes.len() as u64;
            }
        }
        let mut ended = None;
        if let Some(encoded) = encoded.as_ref().ok().filter(|encoded| encoded.roots.len() == roots.len()) {
            let hashes = roots.iter().map(|root| table.pin().nodes().hash(*root));
            let roots = Vec::from_iter(hashes.zip(encoded.roots.iter().copied()));
            ended = Some(Box::new(ending.write(&*disk, &roots, &mut segments)?));
        }
        Ok(Written { segments, encoded, cleaning: encoder.cleaning, ended })
    }
}

impl Written {
    /// Whether this part has replaced the last checkpoint's manifest, and any that was passed over.
    pub fn has_manifest(&self) -> bool {
        self.ended.as_ref().is_some_and(|ended| ended.has_manifest)
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Checkpoint")
    }
}

impl fmt::Debug for Written {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Written")
    }
}
