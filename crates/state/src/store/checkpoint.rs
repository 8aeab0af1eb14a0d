//! The half of a checkpoint that runs on the state's thread: giving unsaved nodes their places and encoding the branches,
//! a bounded part at a time. The writer copies the leaves, which are most of the bytes.

use tess_failpoints::probe;

use super::lookahead::Lookahead;
use super::manifest::{SavedVersion, SegmentEntry};
use super::part::{Append, Checkpoint, Ending, PlacedLeaf, Written};
use super::record::{Place, Record};
use super::runs::OpenRuns;
use super::{Store, cleaning, packing, segments};
use crate::State;
use crate::arena::Status;
use crate::leaf::Leaf;
use crate::slots::NodeId;
use crate::snapshot::PartialTrie;
use crate::trie::{Root, Trie};
use crate::{Error, Version, VersionNumber};

/// Within these, a part is a 64th of the memory budget.
const PART_BYTES_MIN: usize = 16 << 10;
const PART_BYTES_MAX: usize = 1 << 20;
/// A part may have to wait for a block, so a large checkpoint has larger parts, and about so many.
const PARTS: usize = 8;
/// When memory is short, keeping up matters more than a short pause.
const HURRY: usize = 8;
/// A part of a checkpoint that is late. It holds the state's thread about as long as a block does.
const HURRIED_PART_BYTES: usize = 32 << 20;
/// Old versions may keep this much of removed files open, and twice the size of the files that remain.
const RETIRED_BYTES_SPARE: u64 = 256 << 20;
/// While other threads read ahead, a part ends once it has waited for so many records.
const PART_READS_MAX: u64 = 64;
const FREE_SLOTS_MIN: usize = 4;
/// The nodes of a written part have left the cache, so they are asked for so many ahead.
const SAVED_LOOKAHEAD: usize = 24;

#[derive(Debug)]
#[must_use]
pub enum Progress {
    /// Write this next.
    More(Checkpoint),
    /// A restart will now find this version.
    Durable(VersionNumber),
    /// It is over and saved no version: it was for partial tries or old versions, or the state was reset meanwhile.
    Done,
}

pub(super) struct Job {
    goal: Goal,
    pending: Vec<Visit>,
    runs: OpenRuns,
    /// The nodes in the part that is being written.
    in_part: Vec<NodeId>,
    /// What was unsaved when it began. That includes old versions' nodes, so it is never less than it has to save.
    unsaved_bytes: usize,
    /// Saved nodes in these segments are written again.
    victims: u64,
    /// The bytes of the saved records that have been written again for that.
    moved_bytes: usize,
    /// Cleaning stops at this, and the next checkpoint goes on with it.
    moved_bytes_max: usize,
}

/// It holds its roots until the job ends.
enum Goal {
    /// It `is_alone` if no partial trie has to be kept, and no later version can be using what a partial trie has saved.
    Version {
        version: VersionNumber,
        note: Vec<u8>,
        root: Root,
        is_alone: bool,
    },
    PartialTries(Vec<PartialTrie>),
    /// Old versions, which are written only so that they can be evicted. No manifest names them.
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

enum Visit {
    Enter(NodeId),
    /// Its children have places by now, or are in open runs.
    Write(NodeId),
    /// All under a root has been visited.
    CloseRuns,
}

impl State {
    /// Begins to save a frozen version, whose handle may be dropped at once. `note` comes back from
    /// [`State::open`]. Each part takes about a millisecond here, and the rest in its `write`.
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
        let roots = Vec::from_iter(roots.filter(|root| nodes[*root].status != Status::Saved));
        if roots.is_empty() || nodes.unsaved_bytes <= nodes.budget_bytes / 4 {
            return Ok(None);
        }
        probe!("checkpoint: an old version is spilled");
        self.begin(Goal::Spill(roots)).map(Some)
    }

    /// Whether the version is held, and has nodes that cannot be evicted.
    pub fn is_unsaved(&self, version: &Version) -> bool {
        self.top_of(version).ok().flatten().is_some_and(|root| self.trie.nodes[root].status != Status::Saved)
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
        for (slot, file) in written.files {
            if let Some(segment) = &mut self.trie.segments.slots[slot] {
                segment.file = Some(file);
            }
        }
        self.trie.share_segments();
        let Some(mut job) = store.job.take() else { return Ok(Progress::Done) };
        while let Some(id) = job.in_part.pop() {
            job.in_part.iter().nth_back(SAVED_LOOKAHEAD).inspect(|soon| self.trie.nodes.prefetch(**soon));
            self.trie.nodes.set_status(id, Status::Saved);
        }
        let Some(victims) = written.victims else { return self.next_part(job).map(Progress::More) };

        job.goal.roots().into_iter().for_each(|root| self.trie.nodes.release(root));
        // No other goal cleans, so the last choice stands.
        if matches!(job.goal, Goal::Version { .. }) {
            // Cleaning goes by keys, so with ever new victims it would never reach the end of the old ones.
            let unfinished = if job.moved_bytes >= job.moved_bytes_max {
                job.victims & store.saved_place().segments()
            } else {
                0
            };
            store.victims = if unfinished == 0 { victims } else { unfinished };
        }
        store.unsaved_bytes_before = self.trie.nodes.unsaved_bytes;
        let floor = store.floor;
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
        self.collect();
        self.is_checkpointing() && self.trie.nodes.unsaved_bytes > self.trie.nodes.budget_bytes
    }

    /// Has the rest of the checkpoint under way written in the largest parts.
    ///
    /// Each part waits for the blocks before it, so with parts of one size the busiest node would save most slowly.
    pub fn hurry_checkpoint(&mut self) {
        self.store.iter_mut().for_each(|store| store.is_hurried = true);
    }

    fn idle_store(&mut self) -> Result<&mut Store, Error> {
        let store = self.store.as_mut().ok_or(Error::NoDisk)?;
        if store.writing { Err(Error::Checkpointing) } else { Ok(store) }
    }

    fn begin(&mut self, goal: Goal) -> Result<Checkpoint, Error> {
        let (changed_bytes, store) = (self.changed_bytes(), self.idle_store()?);
        store.is_hurried = false;
        let saved = store.saved_place();
        let moved_bytes_max = cleaning::bytes_to_move(changed_bytes, &self.trie.segments, saved);
        let victims = self.idle_store()?.victims;
        let victims = if goal.may_move_nodes() { victims } else { 0 };
        probe!("checkpoint: segments are cleaned", victims != 0);
        let roots = goal.roots().into_iter();
        let pending =
            roots.flat_map(|root| [Visit::CloseRuns, Visit::Enter(self.trie.nodes.hold(root))]).collect();
        let (runs, in_part, moved_bytes) = Default::default();
        self.next_part(Job {
            goal,
            pending,
            runs,
            in_part,
            unsaved_bytes: self.trie.nodes.unsaved_bytes,
            victims,
            moved_bytes,
            moved_bytes_max,
        })
    }

    fn next_part(&mut self, mut job: Job) -> Result<Checkpoint, Error> {
        let mut next_number = self.idle_store()?.manifest.next_segment_number;
        let usual = (self.trie.nodes.budget_bytes / 64).clamp(PART_BYTES_MIN, PART_BYTES_MAX);
        let bytes_max = match (self.idle_store()?.is_hurried, self.trie.nodes.is_pressed()) {
            (true, _) => HURRIED_PART_BYTES,
            (false, true) if matches!(job.goal, Goal::Spill(_)) => HURRY * PART_BYTES_MAX,
            (false, true) => HURRY * usual,
            (false, false) => (job.unsaved_bytes / PARTS).clamp(usual, HURRY * usual),
        };
        // Nobody can have read ahead for the first part.
        let is_paced = (self.idle_store()?.is_read_ahead || job.moved_bytes == 0) && job.is_cleaning();
        let last_read = if is_paced { self.trie.records_read + PART_READS_MAX } else { u64::MAX };
        let appends = self.attempt(|trie, _| {
            let mut slots = Vec::from(trie.segments.for_appending(&mut next_number));
            slots.dedup();
            let end_of = |slot: usize| trie.segments.slots[slot].as_ref().map_or(0, |segment| segment.bytes);
            let mut appends = Vec::from_iter(slots.into_iter().map(|slot| Append::new(slot, end_of(slot))));
            job.encode_part(trie, &mut appends, bytes_max, last_read)?;
            for append in &appends {
                trie.segments.slots[append.slot].iter_mut().for_each(|it| it.bytes = append.end);
            }
            Ok(appends)
        })?;
        let store = self.store.as_mut().ok_or(Error::NoDisk)?;
        store.manifest.next_segment_number = next_number;
        let unrecorded = store.repair.as_mut().filter(|repair| !repair.is_recorded);
        let first_repair_record = unrecorded.map(|repair| Box::new(repair.advance(&store.manifest)));
        let ending = job.pending.is_empty().then(|| Box::new(store.end(&job.goal, &mut self.trie)));
        let moved_bytes_max = job.moved_bytes_max;
        (store.job, store.writing) = (Some(job), true);
        let (disk, segments) = (store.disk.clone(), self.trie.segments.clone());
        let table = self.trie.nodes.slots.table().clone();
        Ok(Checkpoint { disk, first_repair_record, segments, table, appends, moved_bytes_max, ending })
    }
}

impl Job {
    fn is_cleaning(&self) -> bool {
        self.victims != 0 && self.moved_bytes < self.moved_bytes_max
    }

    /// While it cleans, its victims, how much more it may move, and the subtrees that it has yet to enter, the next last.
    pub(super) fn left_to_clean(&self) -> Option<(u64, usize, Vec<NodeId>)> {
        self.is_cleaning().then(|| (self.victims, self.moved_bytes_max - self.moved_bytes, self.unentered()))
    }

    fn unentered(&self) -> Vec<NodeId> {
        let visits = self.pending.iter();
        visits.filter_map(|visit| if let Visit::Enter(id) = visit { Some(*id) } else { None }).collect()
    }

    /// Encodes nodes, children first: leaves for the first of `appends`, and branches for the last.
    /// While it cleans, it stops when the count of reads comes to `last_read`.
    fn encode_part(
        &mut self,
        trie: &mut Trie,
        appends: &mut [Append],
        bytes_max: usize,
        last_read: u64,
    ) -> Result<(), Error> {
        let mut lookahead =
            Lookahead::new(self.unentered(), if self.is_cleaning() { self.victims } else { 0 });
        let (mut ready, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max && (trie.records_read < last_read || !self.is_cleaning()) {
            match self.pending.pop() {
                Some(Visit::Enter(id)) => self.enter(trie, id, &mut lookahead)?,
                Some(Visit::Write(id)) => match trie.nodes.branch(id) {
                    Some(branch) => {
                        self.runs.add(trie, (id, branch.children), self.goal.may_move_nodes(), &mut ready)
                    }
                    None => ready.push(id),
                },
                Some(Visit::CloseRuns) => self.runs.close(&mut ready),
                None => break,
            }
            for id in ready.drain(..) {
                let Append { slot, end, branches, leaves, .. } =
                    &mut appends[if trie.nodes.is_leaf(id) { 0 } else { appends.len() - 1 }];
                let (nodes, start) = (&mut trie.nodes, branches.len());
                let (place, length) = if let Some(branch) = nodes.branch(id) {
                    let children = branch.children.map(|child| (nodes.hash(child), nodes.place(child)));
                    (
                        Record::write_branch((*slot, *end), branch.position, &children, branches),
                        branches.len() - start,
                    )
                } else {
                    let whole = nodes.slots.nodes().leaf_record_bytes(id);
                    let bucket = Some(nodes.leaf(id)).filter(|leaf| leaf.is_bucket() && self.goal.may_pack());
                    let length =
                        bucket.and_then(Leaf::run).map_or(whole, |run| packing::packed_bytes(run).min(whole));
                    leaves.push(PlacedLeaf { id, branch_bytes: start as u32, is_packed: length < whole });
                    (Place::new(*slot, *end, length, &[]), length)
                };
                nodes.set_place(id, place.ok_or_else(|| Error::Disk("its last segment is full".into()))?);
                nodes.set_status(id, Status::Writing);
                self.in_part.push(id);
                *end += length as u64;
                bytes += length;
            }
        }
        Ok(())
    }

    fn enter(&mut self, trie: &mut Trie, id: NodeId, lookahead: &mut Lookahead) -> Result<(), Error> {
        match trie.nodes[id].status {
            Status::Writing => return Ok(()),
            Status::Saved if !self.is_cleaning() => {
                return Ok(());
            }
            Status::Saved if trie.nodes.place(id).segments() & self.victims == 0 => return Ok(()),
            Status::Saved => self.moved_bytes += trie.nodes.place(id).own_bytes(),
            Status::Unsaved => {}
        }
        lookahead.step(&trie.nodes);
        let branch = trie.open(id)?;
        // An unsaved node is not evicted, so the ids in `pending` stay good between parts.
        trie.nodes.set_status(id, Status::Unsaved);
        self.pending.push(Visit::Write(id));
        self.pending.extend(branch.iter().flat_map(|branch| branch.children).rev().map(Visit::Enter));
        Ok(())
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

    /// Whether the manifest may name records that are not on the disk yet.
    pub(super) fn is_ending(&self) -> bool {
        self.writing && self.job.as_ref().is_none_or(|job| job.pending.is_empty())
    }

    /// Moves the manifest on to a goal whose nodes all have places, and retires the segments that nothing needs.
    fn end(&mut self, goal: &Goal, trie: &mut Trie) -> Ending {
        let manifest = &mut self.manifest;
        let saved = |id: NodeId| (trie.nodes.hash(id), trie.nodes.place(id));
        let mut replaced = Vec::new();
        match goal {
            Goal::Version { version, note, root, is_alone } => {
                manifest.saved =
                    Some(SavedVersion { version: *version, note: note.clone(), root: root.map(saved) });
                manifest.partial_tries.retain(|_| !is_alone);
                replaced.extend(self.repair.take().into_iter().flat_map(|repair| repair.files));
            }
            Goal::PartialTries(partial_tries) => {
                let entry = |partial_trie: &PartialTrie| {
                    (saved(partial_trie.root).0, saved(partial_trie.root).1, partial_trie.fetched_bytes)
                };
                manifest.partial_tries = partial_tries.iter().map(entry).collect();
            }
            Goal::Spill(_) => return Ending { manifest: None, repair_record: None, replaced },
        }
        let roots = manifest.saved.iter().filter_map(|saved| Some(saved.root?.1));
        let roots = roots.chain(manifest.partial_tries.iter().map(|(_, place, _)| *place));
        let mut needed = roots.fold(0, |needed, place| needed | place.segments());
        if let Some(repair) = &self.repair {
            let found =
                manifest.segments.iter().filter(|entry| entry.number < repair.record.first_own_segment);
            needed = found.fold(needed, |needed, entry| needed | 1 << entry.slot);
        }
        let retired = match goal {
            Goal::Version { version, is_alone: true, .. } => trie.segments.retire(needed, *version),
            _ => trie.segments.retire(needed | trie.nodes.segments_in_use(), 0),
        };
        probe!(
            "pruning: a checkpoint removes segments",
            !retired.is_empty() && matches!(goal, Goal::Version { .. })
        );
        probe!(
            "pruning: a download removes segments",
            !retired.is_empty() && matches!(goal, Goal::PartialTries(_))
        );
        replaced.extend(retired.into_iter().map(segments::file_name));
        manifest.segments = (trie.segments.live())
            .map(|(slot, segment)| SegmentEntry {
                slot: slot as u8,
                number: segment.number,
                bytes: segment.bytes,
            })
            .collect();
        if let Some(repair) = &mut self.repair {
            probe!("checkpoint: partial tries are saved beside a damaged checkpoint");
            return Ending { manifest: None, repair_record: Some(repair.advance(manifest)), replaced };
        }
        manifest.sequence += 1;
        replaced.retain(|name| name != manifest.file_name());
        Ending { manifest: Some(manifest.clone()), repair_record: None, replaced }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tess_disk::MemoryDisk;

    use super::super::record::{OFFSET_END, SLOTS};
    use super::super::segments::Segment;
    use super::*;

    /// Begins a checkpoint when so many slots are taken, each by a segment that has no room left.
    fn checkpoint_beside(full_segments: usize) -> Result<Checkpoint, Error> {
        let (mut state, _) = State::open(Arc::new(MemoryDisk::new()), usize::MAX)?;
        for slot in 0..full_segments {
            let segment = Segment { number: slot as u64, bytes: OFFSET_END, file: None, retired_by: None };
            (state.trie.segments.slots[slot], state.trie.segments.active) = (Some(segment), [Some(slot); 2]);
        }
        state.put(b"one", b"row");
        let version = state.commit(1)?;
        state.checkpoint(&version, Vec::new())
    }

    #[test]
    fn no_record_is_put_at_an_offset_that_a_place_cannot_name() {
        assert!(matches!(checkpoint_beside(SLOTS), Err(Error::Disk(_))));
        assert_eq!(checkpoint_beside(SLOTS - 1).unwrap().appends[0].slot, SLOTS - 1);
    }
}
