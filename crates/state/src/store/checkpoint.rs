//! The half of a checkpoint that runs on the state's thread: it holds the tries that are being saved, hands the writer one part
//! at a time, and notes the places that come back.

use tess_failpoints::probe;

use super::encoder::{Append, Cleaning, Encoder};
use super::ending::Ending;
use super::part::{Checkpoint, Written};
use super::record::Place;
use super::{Store, cleaning};
use crate::State;
use crate::slots::NodeId;
use crate::snapshot::PartialTrie;
use crate::trie::Root;
use crate::{Error, Version, VersionNumber};

/// Each part frees memory, and may then have to wait for a block. So a checkpoint has about so many.
const PARTS: usize = 4;
const PART_BYTES_MIN: usize = 1 << 20;
/// A part is encoded in memory before it is written, so it is at most a quarter of the memory budget, within these.
const PART_BYTES_MAX: usize = 32 << 20;
const TIGHT_PART_BYTES: usize = 128 << 10;
/// Old versions may keep this much of removed files open, and twice the size of the files that remain.
const RETIRED_BYTES_SPARE: u64 = 256 << 20;
const FREE_SLOTS_MIN: usize = 4;

#[derive(Debug)]
#[must_use]
pub enum Progress {
    /// Write this next.
    More(Checkpoint),
    /// A restart will now find this version.
    Durable(VersionNumber),
    /// It is over and saved no version: it was for partial tries or a spill, or the state was reset meanwhile.
    Done,
}

pub(super) struct Job {
    goal: Goal,
    part_bytes: usize,
    cleaning: Cleaning,
    moved_bytes_max: usize,
}

/// The job holds its roots until it ends.
#[derive(Clone)]
pub(super) enum Goal {
    /// It `is_alone` if no partial trie has to be kept, and no later version can be using what a partial trie has saved.
    Version {
        version: VersionNumber,
        note: Vec<u8>,
        root: Root,
        is_alone: bool,
    },
    PartialTries(Vec<PartialTrie>),
    /// Versions that are written only so that they can be evicted. No manifest names them.
    Spill(Vec<NodeId>),
}

impl Goal {
    /// Whether saved nodes may be written again. Otherwise a saved parent could be left unaware of its child's new segment.
    fn may_move_nodes(&self) -> bool {
        matches!(self, Self::Version { is_alone: true, .. })
    }

    /// Rule `snapshot.pieces` compares a partial trie's size on the disk with what was fetched for it, so a partial trie is
    /// written as it came.
    fn may_pack(&self) -> bool {
        !matches!(self, Self::PartialTries(_))
    }

    fn roots(&self) -> Vec<NodeId> {
        match self {
            Self::Version { root, .. } => Vec::from_iter(*root),
            Self::PartialTries(partial_tries) => {
                partial_tries.iter().map(|partial_trie| partial_trie.root).collect()
            }
            Self::Spill(roots) => roots.clone(),
        }
    }
}

impl State {
    /// Begins to save a frozen version, whose handle may be dropped at once. `note` comes back from
    /// [`State::open`]. Nearly all of the work is in each part's `write`.
    pub fn checkpoint(&mut self, version: &Version, note: Vec<u8>) -> Result<Checkpoint, Error> {
        let (root, version) = (self.top_of(version)?, version.height());
        let store = self.idle_store()?;
        if version < store.floor {
            return Err(Error::OutOfOrder { version, newest: store.floor });
        }
        store.floor = version;
        let is_past_spills = version >= store.newest_at_spill;
        self.salvaged = None;
        self.partial_tries.discard_if_abandoned(&mut self.trie);
        probe!("checkpoint: a version is saved during a download", !self.partial_tries.tries.is_empty());
        self.begin(Goal::Version {
            version,
            note,
            root,
            is_alone: is_past_spills && self.partial_tries.tries.is_empty(),
        })
    }

    /// Begins to save what has been downloaded, beside the last version saved.
    pub(crate) fn checkpoint_partial_tries(&mut self) -> Result<Checkpoint, Error> {
        let newest = self.versions().next_back().unwrap_or(0);
        self.idle_store()?.newest_at_spill = newest;
        self.begin(Goal::PartialTries(self.partial_tries.tries.clone()))
    }

    /// Begins to write what only these old versions hold, so that it can be evicted, if memory is getting short.
    /// They must be older than the last checkpoint. Write it like any checkpoint.
    pub fn spill(&mut self, versions: &[Version]) -> Result<Option<Checkpoint>, Error> {
        self.collect();
        let floor = self.idle_store()?.floor;
        let nodes = &self.trie.nodes;
        let old = versions.iter().filter(|version| version.height() < floor);
        let roots = old.filter_map(|version| self.top_of(version).ok()?);
        let roots = Vec::from_iter(roots.filter(|root| !nodes.is_saved(*root)));
        if roots.is_empty() || nodes.unsaved_bytes <= nodes.budget_bytes / 4 {
            return Ok(None);
        }
        probe!("checkpoint: an old version is spilled");
        self.begin(Goal::Spill(roots)).map(Some)
    }

    /// Begins to write the newest version, so that it can be evicted while none may become a checkpoint. What only older ones hold
    /// is freed with them. Write it like any checkpoint. A restart finds none of it.
    pub fn spill_newest(&mut self) -> Result<Option<Checkpoint>, Error> {
        let newest = self.versions().next_back().and_then(|height| self.version(height).ok());
        let Some(newest) = newest.filter(|it| self.is_unsaved(it)) else { return Ok(None) };
        self.idle_store()?.newest_at_spill = newest.height();
        let job = self.plan(Goal::Spill(Vec::from_iter(newest.top())))?;
        self.next_part(Job { part_bytes: self.part_bytes(), ..job }).map(Some)
    }

    /// Whether the version is held, and has nodes that cannot be evicted.
    pub fn is_unsaved(&self, version: &Version) -> bool {
        self.top_of(version).ok().flatten().is_some_and(|root| !self.trie.nodes.is_saved(root))
    }

    /// Whether old versions keep too much of the disk from being freed.
    pub fn is_short_of_disk(&mut self) -> bool {
        self.collect();
        let segments = &self.trie.segments;
        let retired_bytes: u64 = segments.retired().map(|segment| segment.bytes).sum();
        retired_bytes > 2 * segments.bytes() + RETIRED_BYTES_SPARE
            || segments.slots.iter().filter(|slot| slot.is_none()).count() < FREE_SLOTS_MIN
    }

    /// Whether old versions keep a new file from being begun, so that the last one grows and cannot be cleaned.
    pub fn is_out_of_slots(&mut self) -> bool {
        self.collect();
        let segments = &self.trie.segments;
        segments.slots.iter().all(Option::is_some) && segments.retired().next().is_some()
    }

    /// Closes the removed files that no version reads, where their ages alone would keep them. It looks at every node in memory.
    pub fn close_unused_segments(&mut self) {
        self.collect();
        if self.trie.segments.retired().next().is_some() {
            self.trie.segments.close_unused(self.trie.nodes.segments_in_use());
            self.trie.share_segments();
        }
    }

    /// Carries on once a part is written.
    pub fn checkpointed(&mut self, written: Written) -> Result<Progress, Error> {
        self.collect();
        let store = self.store.as_mut().ok_or(Error::NoDisk)?;
        store.writing = false;
        self.trie.segments.update(written.segments);
        self.trie.share_segments();
        let victims = written.ended.map(|ended| {
            (store.manifest, store.repair) = (ended.manifest, ended.repair);
            ended.victims
        });
        let Some(mut job) = store.job.take() else { return Ok(Progress::Done) };
        let encoded = written.encoded.inspect_err(|error| _ = self.failure.get_or_insert(error.clone()))?;
        self.mailbox.count_reads(encoded.records_read);
        self.trie.nodes.set_places(&encoded.places);
        job.cleaning = written.cleaning;
        let Some(victims) = victims else { return self.next_part(job).map(Progress::More) };

        job.goal.roots().into_iter().for_each(|root| self.trie.nodes.release(root));
        // No other goal cleans, so the last choice stands.
        if matches!(job.goal, Goal::Version { .. }) {
            // Cleaning goes by keys, so with ever new victims it would never reach the end of the old ones.
            let unfinished = if job.cleaning.bytes_left == 0 {
                job.cleaning.victims & store.saved_place().segments()
            } else {
                0
            };
            store.victims = if unfinished == 0 { victims } else { unfinished };
        }
        store.unsaved_bytes_before = self.trie.nodes.unsaved_bytes;
        let floor = store.floor.max(store.newest_at_spill);
        self.detach_versions_before(floor);
        self.close_retired_segments();
        self.attempt(|_, _| match job.goal {
            Goal::Version { version, .. } => Ok(Progress::Durable(version)),
            Goal::PartialTries(_) | Goal::Spill(_) => Ok(Progress::Done),
        })
    }

    /// Reading them back costs time, so it waits until memory is nearly full.
    fn detach_versions_before(&mut self, floor: VersionNumber) {
        let nodes = &self.trie.nodes;
        if nodes.resident_bytes() > nodes.budget_bytes / 8 * 7 {
            let end = self.newest.as_ref().map_or(0, Version::height).min(floor);
            for height in self.versions().filter(|height| *height < end) {
                self.version(height)
                    .iter()
                    .filter_map(Version::top)
                    .for_each(|root| self.trie.nodes.detach(root));
            }
        }
    }

    /// Only one checkpoint can be under way.
    pub fn is_checkpointing(&self) -> bool {
        self.store.as_ref().is_some_and(|store| store.writing)
    }

    /// How much has changed since the last checkpoint.
    pub fn changed_bytes(&mut self) -> usize {
        self.collect();
        let before = self.store.as_ref().map_or(usize::MAX, |store| store.unsaved_bytes_before);
        self.trie.nodes.unsaved_bytes.saturating_sub(before)
    }

    /// Whether unsaved nodes, which cannot be evicted, are pressing on the memory budget.
    pub fn wants_checkpoint(&mut self) -> bool {
        self.collect();
        let nodes = &self.trie.nodes;
        // Old versions can hold unsaved nodes that no checkpoint will take, so ask for growth too.
        let grown = |store: &Store| nodes.unsaved_bytes > store.unsaved_bytes_before + nodes.budget_bytes / 8;
        self.store.as_ref().is_some_and(|store| !store.writing && grown(store)) && nodes.is_pressed()
    }

    /// Whether writes have outrun the checkpoint under way, so that more of them would break the memory budget.
    pub fn is_outrun(&mut self) -> bool {
        self.is_full_of_unsaved() && self.is_checkpointing()
    }

    /// Whether nodes that cannot be evicted pass the memory budget by themselves.
    pub fn is_full_of_unsaved(&mut self) -> bool {
        self.collect();
        self.trie.nodes.charged_unsaved_bytes() > self.trie.nodes.budget_bytes
    }

    fn idle_store(&mut self) -> Result<&mut Store, Error> {
        let store = self.store.as_mut().ok_or(Error::NoDisk)?;
        if store.writing { Err(Error::Checkpointing) } else { Ok(store) }
    }

    fn begin(&mut self, goal: Goal) -> Result<Checkpoint, Error> {
        let job = self.plan(goal)?;
        self.next_part(job)
    }

    fn part_bytes(&self) -> usize {
        let nodes = &self.trie.nodes;
        let most_bytes = (nodes.budget_bytes / 4).clamp(TIGHT_PART_BYTES, PART_BYTES_MAX);
        (nodes.unsaved_bytes / PARTS).max(PART_BYTES_MIN).min(most_bytes)
    }

    fn plan(&mut self, goal: Goal) -> Result<Job, Error> {
        let (changed_bytes, store) = (self.changed_bytes(), self.idle_store()?);
        let saved = store.saved_place();
        let moved_bytes_max = cleaning::bytes_to_move(changed_bytes, &self.trie.segments, saved);
        let victims = self.idle_store()?.victims;
        let victims = if goal.may_move_nodes() { victims } else { 0 };
        probe!("checkpoint: segments are cleaned", victims != 0);
        let nodes = &mut self.trie.nodes;
        goal.roots().into_iter().for_each(|root| _ = nodes.hold(root));
        let part_bytes = match goal {
            Goal::Spill(_) => PART_BYTES_MAX,
            _ => self.part_bytes(),
        };
        let cleaning = Cleaning { victims, bytes_left: moved_bytes_max };
        Ok(Job { goal, part_bytes, cleaning, moved_bytes_max })
    }

    fn next_part(&mut self, job: Job) -> Result<Checkpoint, Error> {
        self.attempt(|_, _| Ok(()))?;
        let (store, trie) = (self.store.as_mut().ok_or(Error::NoDisk)?, &mut self.trie);
        let mut slots = Vec::from(trie.segments.for_appending(&mut store.manifest.next_segment_number));
        slots.dedup();
        let end_of = |slot: usize| trie.segments.slots[slot].as_ref().map_or(0, |segment| segment.bytes);
        let encoder = Encoder {
            appends: slots
                .into_iter()
                .map(|slot| Append { slot, offset: end_of(slot), bytes: Vec::new() })
                .collect(),
            bytes_max: job.part_bytes,
            memory_bytes_max: (trie.nodes.budget_bytes / 8).max(PART_BYTES_MAX),
            cleaning: job.cleaning,
            may_move_nodes: job.goal.may_move_nodes(),
            may_pack: job.goal.may_pack(),
        };
        let unrecorded = store.repair.as_mut().filter(|repair| !repair.is_recorded);
        let first_repair_record = unrecorded.map(|repair| Box::new(repair.advance(&store.manifest)));
        let ending = Box::new(Ending {
            goal: job.goal.clone(),
            manifest: store.manifest.clone(),
            repair: store.repair.clone(),
            in_use: match job.goal {
                Goal::Version { is_alone: true, .. } | Goal::Spill(_) => 0,
                // Finding out takes a look at every node in memory, so it waits until a manifest has left a segment unused.
                _ if trie.segments.sealed() & !store.manifest.needed_segments() == 0 => u64::MAX,
                _ => trie.nodes.segments_in_use(),
            },
            moved_bytes_max: job.moved_bytes_max,
        });
        let (disk, segments) = (store.disk.clone(), trie.segments.clone());
        let (table, roots) = (trie.nodes.slots.table().clone(), job.goal.roots());
        (store.job, store.writing) = (Some(job), true);
        Ok(Checkpoint { disk, first_repair_record, segments, table, roots, encoder, ending })
    }
}

impl Store {
    /// That of the last checkpoint's root.
    fn saved_place(&self) -> Place {
        self.manifest.saved.as_ref().and_then(|saved| saved.root).unwrap_or_default().1
    }

    pub(super) fn is_saving_a_version(&self) -> bool {
        self.job.as_ref().is_some_and(|job| matches!(job.goal, Goal::Version { .. }))
    }

    /// Whether a part from before a reset is still out, and may yet replace the last checkpoint.
    pub(super) fn has_abandoned_part(&self) -> bool {
        self.writing && self.job.is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tess_disk::MemoryDisk;

    use super::super::record::{OFFSET_END, SLOTS};
    use super::super::segments::{self, Segment};
    use super::*;

    /// Writes a checkpoint when so many slots are taken, each by a segment that has no room left.
    fn checkpoint_beside(full_segments: usize) -> Result<State, Error> {
        let disk = Arc::new(MemoryDisk::new());
        let (mut state, _) = State::open(disk.clone(), usize::MAX)?;
        for slot in 0..full_segments {
            let file = Some(segments::open(&*disk, slot as u64 + 1)?);
            let segment = Segment { number: slot as u64 + 1, bytes: OFFSET_END, file, retired_by: None };
            (state.trie.segments.slots[slot], state.trie.segments.active) = (Some(segment), [Some(slot); 2]);
        }
        state.put(b"one", b"row");
        let version = state.commit(1)?;
        let written = state.checkpoint(&version, Vec::new())?.write()?;
        state.checkpointed(written).map(|_| state)
    }

    #[test]
    fn no_record_is_put_at_an_offset_that_a_place_cannot_name() {
        assert!(matches!(checkpoint_beside(SLOTS), Err(Error::Disk(_))));
        assert_eq!(checkpoint_beside(SLOTS - 1).unwrap().store.unwrap().saved_place().slot(), SLOTS - 1);
    }
}
