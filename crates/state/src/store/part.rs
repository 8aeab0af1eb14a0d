//! The half of a checkpoint that waits for the disk, away from the state's thread.

use std::sync::Arc;
use std::{fmt, io};

use tess_disk::{Disk, File};

use super::manifest::Manifest;
use super::repair::RepairRecord;
use super::segments::{self, Segments};
use super::{cleaning, packing};
use crate::slots::{Body, NodeId, Table};
use crate::wire::Tip;

/// Records are gathered and written so much at a time, which stays in the processor's cache.
const WRITE_BYTES: usize = 128 << 10;
/// A file is synced after so much, since a sync of the log may have to wait behind it.
const SYNC_BYTES: u64 = 2 << 20;
/// How many leaves ahead their bytes are asked for. Their nodes are asked for twice as far ahead.
const LOOKAHEAD: usize = 4;

/// One part of a checkpoint. Write it, and hand the result to [`crate::State::checkpointed`].
#[must_use]
pub struct Checkpoint {
    pub(super) disk: Arc<dyn Disk>,
    /// It must be durable before a segment is begun beside a damaged checkpoint.
    pub(super) first_repair_record: Option<Box<RepairRecord>>,
    pub(super) segments: Segments,
    pub(super) table: Arc<Table>,
    pub(super) appends: Vec<Append>,
    pub(super) moved_bytes_max: usize,
    pub(super) ending: Option<Box<Ending>>,
}

/// The records that a part adds to one segment.
pub(super) struct Append {
    pub(super) slot: usize,
    pub(super) offset: u64,
    /// Where the next record goes.
    pub(super) end: u64,
    pub(super) branches: Vec<u8>,
    /// The checkpoint holds them in memory until the part is written.
    pub(super) leaves: Vec<PlacedLeaf>,
}

pub(super) struct PlacedLeaf {
    pub(super) id: NodeId,
    /// How much of [`Append::branches`] comes before it.
    pub(super) branch_bytes: u32,
    pub(super) is_packed: bool,
}

impl Append {
    pub(super) fn new(slot: usize, offset: u64) -> Self {
        Self { slot, offset, end: offset, branches: Vec::new(), leaves: Vec::new() }
    }

    fn write(&self, table: &Table, file: &dyn File) -> io::Result<()> {
        let (mut buffer, mut leaves, mut branch_bytes) = (Vec::new(), &self.leaves[..], 0);
        let (mut written, mut synced) = (self.offset, self.offset);
        while written < self.end {
            buffer.clear();
            self.gather(table, &mut leaves, &mut branch_bytes, &mut buffer);
            assert!(
                !buffer.is_empty() && buffer.len() as u64 <= self.end - written,
                "records fill their places"
            );
            file.write_at(written, &buffer)?;
            written += buffer.len() as u64;
            if written == self.end || written - synced >= SYNC_BYTES {
                file.sync()?;
                synced = written;
            }
        }
        Ok(())
    }

    /// Copies the next records, which begin at the first of `leaves` and after `branch_bytes`, and moves those two on.
    fn gather(&self, table: &Table, leaves: &mut &[PlacedLeaf], branch_bytes: &mut usize, out: &mut Vec<u8>) {
        let pin = table.pin();
        let leaf = |id| match pin.nodes().body(id) {
            Body::Leaf(leaf) => leaf,
            _ => unreachable!("a leaf that is being written stays in memory"),
        };
        while out.len() < WRITE_BYTES {
            let next_leaf_at = leaves.first().map_or(self.branches.len(), |next| next.branch_bytes as usize);
            out.extend_from_slice(
                &self.branches[std::mem::replace(branch_bytes, next_leaf_at)..next_leaf_at],
            );
            let Some(next) = leaves.split_off_first() else { return };
            leaves.get(2 * LOOKAHEAD).inspect(|later| pin.nodes().prefetch(later.id));
            leaves.get(LOOKAHEAD).inspect(|soon| leaf(soon.id).prefetch());
            match Tip::whole(leaf(next.id)) {
                Tip::Bucket(run) if next.is_packed => packing::pack(run, out),
                whole => whole.write(out),
            }
        }
    }
}

/// What the last part does besides.
pub(super) struct Ending {
    /// Absent for old versions, and for a download's partial tries while a manifest would overwrite that of a damaged checkpoint.
    pub(super) manifest: Option<Manifest>,
    /// Stands in for the manifest in the latter case.
    pub(super) repair_record: Option<RepairRecord>,
    /// The files that nothing needs once the manifest is written.
    pub(super) replaced: Vec<String>,
}

/// Proof that a [`Checkpoint`] is on disk.
#[must_use]
pub struct Written {
    /// By their slots.
    pub(super) files: Vec<(usize, Arc<dyn File>)>,
    /// From the last part: the segments that the next checkpoint should empty.
    pub(super) victims: Option<u64>,
}

impl Checkpoint {
    /// Whether this part replaces the last checkpoint's manifest, and any that was passed over.
    pub fn writes_manifest(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| ending.manifest.is_some())
    }

    /// Writes and syncs. After a failure the state can take no more checkpoints.
    pub fn write(mut self) -> io::Result<Written> {
        self.first_repair_record.iter().try_for_each(|record| record.write(&*self.disk))?;
        let mut files = Vec::new();
        for append @ Append { slot, .. } in &self.appends {
            let segment = self.segments.slots[*slot].as_mut().expect("a part has its segments");
            let file = match &segment.file {
                Some(file) => file.clone(),
                None => segment.file.insert(self.disk.open(&segments::file_name(segment.number))?).clone(),
            };
            append.write(&self.table, &*file)?;
            files.push((*slot, file));
        }
        let Some(ending) = self.ending else {
            return Ok(Written { files, victims: None });
        };
        ending.manifest.iter().try_for_each(|manifest| manifest.write(&*self.disk))?;
        ending.repair_record.iter().try_for_each(|record| record.write(&*self.disk))?;
        ending.replaced.iter().try_for_each(|name| self.disk.remove(name))?;
        // What a download has spilled would pass for garbage.
        let alone = ending.manifest.filter(|manifest| manifest.partial_tries.is_empty());
        let root = alone.and_then(|manifest| manifest.saved?.root);
        let victims = root
            .map_or(0, |(_, place)| cleaning::choose_victims(&self.segments, place, self.moved_bytes_max));
        Ok(Written { files, victims: Some(victims) })
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Checkpoint({} bytes)",
            self.appends.iter().map(|append| append.end - append.offset).sum::<u64>()
        )
    }
}

impl fmt::Debug for Written {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Written")
    }
}
