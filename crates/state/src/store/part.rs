//! The half of a checkpoint that encodes nodes and waits for the disk, away from the state's thread.

use std::sync::Arc;
use std::{fmt, io};

use tess_crypto::Hash;
use tess_disk::Disk;

use super::encoder::{Encoder, Indexing, Saved};
use super::ending::{Ended, Ending};
use super::pages::{self, Earlier, PageLimits};
use super::place::Place;
use super::repair::RepairRecord;
use super::segments::{Appender, Segments};
use super::space::free_bytes;
use crate::Pool;
use crate::slots::{NodeId, Table};

/// A part that is limited to less than this is not worth handing to other threads.
const SHARED_BYTES_MIN: usize = 2 << 20;

/// One part of a checkpoint. Write it, and hand the result to [`crate::State::checkpointed`].
#[must_use]
pub struct Checkpoint {
    pub(super) disk: Arc<dyn Disk>,
    /// It must be durable before a segment is begun beside a damaged checkpoint.
    pub(super) first_repair_record: Option<Box<RepairRecord>>,
    pub(super) segments: Box<Segments>,
    pub(super) table: Arc<Table>,
    /// The state holds them until the checkpoint is over.
    pub(super) roots: Vec<NodeId>,
    /// Those of the first roots, which earlier parts have finished.
    pub(super) places: Vec<(Hash, Place)>,
    pub(super) limits: PageLimits,
    pub(super) indexing: Indexing,
    /// It is used if this part turns out to be the last.
    pub(super) ending: Box<Ending>,
}

/// Proof that a [`Checkpoint`] is on disk.
#[must_use]
pub struct Written {
    pub(super) segments: Box<Segments>,
    pub(super) saved: Box<Saved>,
    pub(super) places: Vec<(Hash, Place)>,
    /// From the last part.
    pub(super) ended: Option<Box<Ended>>,
    pub(super) free_bytes: Option<u64>,
}

impl Checkpoint {
    /// About the most that it will write.
    pub fn planned_bytes(&self) -> usize {
        self.limits.part_bytes
    }

    /// Encodes, writes and syncs. After a failure the state can take no more checkpoints.
    pub fn write(self) -> io::Result<Written> {
        self.write_with(None)
    }

    /// The same, with a large part's ranges of keys encoded in so many tasks of `pool`.
    pub fn write_on(self, pool: &dyn Pool, tasks: usize) -> io::Result<Written> {
        let is_large = self.limits.part_bytes >= SHARED_BYTES_MIN;
        self.write_with((is_large && tasks > 1).then_some((pool, tasks)))
    }

    fn write_with(self, pool: Option<(&dyn Pool, usize)>) -> io::Result<Written> {
        let Self { disk, mut segments, table, roots, mut places, limits, indexing, .. } = self;
        self.first_repair_record.iter().try_for_each(|record| record.write(&*disk))?;
        let (mut saved, mut earlier, mut limits) = (Box::<Saved>::default(), Earlier::new(), limits);
        for root in &roots[places.len()..] {
            let hash = table.pin().nodes().hash(*root);
            let mut place = table.pin().nodes().stored(*root).and_then(|stored| stored.place());
            if place.is_none() && limits.part_bytes > 0 {
                let (index, bytes_before) =
                    (segments.index.clone(), segments.appended_bytes.iter().sum::<u64>());
                let mut encoder = Encoder::new(Appender::new(&mut segments, &*disk), &index, indexing);
                pages::encode(&table, (*root, &earlier), limits, pool, |stretch| encoder.add(stretch))?;
                let (of_root, root_place) = encoder.finish()?;
                let bytes = segments.appended_bytes.iter().sum::<u64>() - bytes_before;
                limits.part_bytes = limits.part_bytes.saturating_sub(bytes as usize);
                // Roots may share unsaved nodes.
                if places.len() + 1 < roots.len() {
                    earlier.extend(of_root.tops.iter().map(|(id, place)| (*id, Some(*place))));
                    earlier.extend(of_root.inner.iter().map(|id| (*id, None)));
                }
                place = root_place;
                saved.extend(of_root);
            }
            let Some(place) = place else { break };
            places.push((hash, place));
        }
        let ended = (places.len() == roots.len()).then(|| self.ending.write(&*disk, &places, &segments));
        Ok(Written {
            segments,
            saved,
            places,
            ended: ended.transpose()?.map(Box::new),
            free_bytes: free_bytes(&*disk),
        })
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
