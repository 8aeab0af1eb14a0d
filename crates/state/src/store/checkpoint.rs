//! The half of a checkpoint that runs on the state's thread: it holds the tries that are being saved, hands the writer one part
//! at a time, and notes the places that come back.

use tess_failpoints::probe;

use tess_crypto::Hash;

use super::Store;
use super::encoder::Indexing;
use super::ending::Ending;
use super::pages::PageLimits;
use super::part::{Checkpoint, Written};
use super::place::Place;
use crate::State;
use crate::slots::NodeId;
use crate::snapshot::PartialTrie;
use crate::trie::Root;
use crate::{Error, Version, VersionNumber};

/// Each part frees memory, and may then have to wait for a block. So a checkpoint has about so many.
const PARTS: usize = 4;
const PART_BYTES_MIN: usize = 1 << 20;
/// Nothing that a part saves can be evicted before it ends, so it is at most a quarter of the memory budget, within these.
const PART_BYTES_MAX: usize = 32 << 20;
const TIGHT_PART_BYTES: usize = 128 << 10;
/// Rule `flow.overdraft`. A checkpoint's last part and an old version's spill may both free nothing, so the overdraft must hold the
/// blocks of two writes. A quarter of a small budget does not.
const OVERDRAFT_BYTES: usize = 64 << 20;
/// Buckets share pages of this size once the state outgrows memory, which halves its index. Until then each has its own, so that
/// a change writes less.
const PAGE_BYTES: usize = 2 << 10;

#[derive(Debug)]
#[must_use]
pub enum Progress {
    /// Write this next.
    More(Checkpoint),
    /// A restart will now find this version.
    Durable(VersionNumber),
    /// It is over and saved no version: it was for partial tries, files or a spill, or the state was reset meanwhile.
    Done,
}

pub(super) struct Job {
    goal: Goal,
    part_bytes: usize,
    /// The version that is being written, unless the index has the twigs of a later one.
    indexed: Option<VersionNumber>,
    /// Those of the roots that are finished.
    places: Vec<(Hash, Place)>,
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
    /// The last manifest again, without the segments that the cleaner has replaced.
    Files,
}

impl Goal {
    /// Whether a saved node may be given a place. Otherwise a later version could have it below a record that names another.
    fn may_raise_nodes(&self) -> bool {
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
            Self::Files => Vec::new(),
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
        (store.floor, store.logged_bytes) = (version, 0);
        let is_past_spills = version >= store.newest_at_spill;
        self.publish_old_disk_bytes();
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
        self.idle_store()?.note_spill(newest);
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
        let is_due = !roots.is_empty() && nodes.unsaved_bytes > nodes.room_bytes() / 4;
        let fits = self.space().fits(0);
        let unsaved = versions.iter().filter(|version| version.height() < floor && self.is_unsaved(version));
        self.table.lock().unspillable = unsaved.map(Version::height).filter(|_| is_due && !fits).collect();
        if !is_due || !fits {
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
        self.idle_store()?.note_spill(newest.height());
        let job = self.plan(Goal::Spill(Vec::from_iter(newest.top())));
        self.next_part(Job { part_bytes: self.part_bytes(), indexed: Some(newest.height()), ..job }).map(Some)
    }

    /// Whether the version is held, and has nodes that cannot be evicted.
    pub fn is_unsaved(&self, version: &Version) -> bool {
        self.top_of(version).ok().flatten().is_some_and(|root| !self.trie.nodes.is_saved(root))
    }

    /// Begins to remove the files that cleaning has replaced, if there are any and no checkpoint is under way, which would do
    /// that too. Write it like any checkpoint.
    pub fn release_files(&mut self) -> Result<Option<Checkpoint>, Error> {
        let has_work = |store: &Store| !store.cleaner.replaced.is_empty() || self.needs_replaced_room();
        let is_due = self.store.as_ref().is_some_and(|store| !store.writing && has_work(store));
        is_due.then(|| self.begin(Goal::Files)).transpose()
    }

    /// Carries on once a part is written.
    pub fn checkpointed(&mut self, written: Written) -> Result<Progress, Error> {
        self.collect();
        let is_short = self.is_short_of_room();
        let store = self.store.as_mut().ok_or(Error::NoDisk)?;
        (store.writing, store.free_bytes) = (false, written.free_bytes);
        self.trie.segments.take_appends(*written.segments);
        let has_ended = written.ended.is_some();
        if let Some(ended) = written.ended {
            // No round could clean the segments that the repair has kept.
            let is_repaired = store.repair.is_some() && ended.repair.is_none();
            // Rule `disk.space`. The live data is estimated by the largest root, so it does not show what the others leave behind.
            let has_fewer_roots = ended.manifest.partial_tries.len() < store.manifest.partial_tries.len();
            if is_repaired || (is_short && has_fewer_roots) {
                store.cleaner.last_round = None;
            }
            (store.manifest, store.repair) = (ended.manifest, ended.repair);
            store.cleaner.replaced.drain(..ended.removed);
        }
        let Some(mut job) = store.job.take() else {
            self.trie.segments.active = [None; 2];
            self.trie.share_segments();
            return Ok(Progress::Done);
        };
        self.trie.share_segments();
        self.trie.nodes.set_saved(&written.saved);
        if job.goal.may_raise_nodes() {
            let raised = written
                .saved
                .raised
                .iter()
                .filter(|(id, hash, place)| self.trie.nodes.raise(*id, *hash, *place));
            store.cleaner.raised.extend(raised.map(|(.., place)| (store.floor, *place)));
        }
        job.places = written.places;
        if !has_ended {
            return self.next_part(job).map(Progress::More);
        }

        if let Some(version) = job.indexed {
            let spilled = job.places.first().filter(|_| matches!(job.goal, Goal::Spill(_)));
            store.indexed_spill = spilled.map(|(_, root)| (version, *root));
        }
        job.goal.roots().into_iter().for_each(|root| self.trie.nodes.release(root));
        match job.goal {
            Goal::Files => return self.attempt(|_, _| Ok(Progress::Done)),
            Goal::Version { version, is_alone, .. } => {
                (store.covered_from, store.follows_manifest) = (is_alone.then_some(version), true);
                let oldest = self.table.lock().by_height.keys().next().copied();
                store.cleaner.forget_raised_up_to(oldest.unwrap_or(VersionNumber::MAX));
            }
            Goal::PartialTries(_) | Goal::Spill(_) => {}
        }
        store.unsaved_bytes_before = self.trie.nodes.unsaved_bytes;
        let floor = store.floor.max(store.newest_at_spill);
        self.detach_versions_before(floor);
        self.publish_old_disk_bytes();
        self.attempt(|_, _| match job.goal {
            Goal::Version { version, .. } => Ok(Progress::Durable(version)),
            _ => Ok(Progress::Done),
        })
    }

    /// Reading them back costs time, so it waits until memory is nearly full.
    fn detach_versions_before(&mut self, floor: VersionNumber) {
        let nodes = &self.trie.nodes;
        if nodes.resident_bytes() + nodes.index_bytes > nodes.budget_bytes / 8 * 7 {
            let end = self.newest.as_ref().map_or(0, Version::height).min(floor);
            for height in self.versions().filter(|height| *height < end) {
                self.version(height)
                    .iter()
                    .filter_map(Version::top)
                    .for_each(|root| self.trie.nodes.detach(root));
            }
        }
    }

    /// The size of what has been saved, if that is larger than the memory budget.
    pub fn saved_bytes_if_over_budget(&self) -> Option<u64> {
        let saved = |store: &Store| store.manifest.estimated_bytes().max(store.manifest.old_live_bytes);
        self.store.as_ref().map(saved).filter(|bytes| *bytes > self.trie.nodes.budget_bytes as u64)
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

    /// Whether unsaved nodes, which cannot be evicted, are pressing on the memory budget or on the disk's room.
    pub fn wants_checkpoint(&mut self) -> bool {
        self.collect();
        let nodes = &self.trie.nodes;
        // Old versions can hold unsaved nodes that no checkpoint will take, so ask for growth too.
        let grown = |store: &Store| nodes.unsaved_bytes > store.unsaved_bytes_before + nodes.budget_bytes / 8;
        let is_pressed = self.store.as_ref().is_some_and(grown) && nodes.is_pressed();
        !self.is_checkpointing() && (is_pressed || self.needs_checkpoint_for_room()) && !self.awaits_room()
    }

    /// Whether writes have outrun the checkpoint under way, so that more of them would break the memory budget, or the
    /// cleaner, so that they would fill the disk.
    pub fn is_outrun(&mut self) -> bool {
        (self.is_full_of_unsaved() && self.is_checkpointing()) || self.has_outrun_disk()
    }

    /// Whether nodes that cannot be evicted pass the memory budget by themselves.
    pub fn is_full_of_unsaved(&mut self) -> bool {
        self.collect();
        let nodes = &self.trie.nodes;
        nodes.charged_unsaved_bytes() > nodes.room_bytes() || nodes.is_pinned_over_budget()
    }

    /// Whether a state that is [full](Self::is_full_of_unsaved) has passed its limits by less than its overdraft. The disk has none.
    pub fn can_overdraw(&self) -> bool {
        let nodes = &self.trie.nodes;
        let overdraft_bytes = OVERDRAFT_BYTES.clamp(nodes.budget_bytes / 4, nodes.budget_bytes / 2);
        nodes.charged_unsaved_bytes().saturating_sub(nodes.room_bytes()) < overdraft_bytes
            && nodes.excess_bytes() < nodes.pinned_excess_bytes_max() + overdraft_bytes
            && !self.has_outrun_disk()
    }

    fn idle_store(&mut self) -> Result<&mut Store, Error> {
        let store = self.store.as_mut().ok_or(Error::NoDisk)?;
        if store.writing { Err(Error::Checkpointing) } else { Ok(store) }
    }

    fn begin(&mut self, goal: Goal) -> Result<Checkpoint, Error> {
        let job = self.plan(goal);
        self.next_part(job)
    }

    fn part_bytes(&self) -> usize {
        let nodes = &self.trie.nodes;
        let most_bytes = (nodes.budget_bytes / 4).clamp(TIGHT_PART_BYTES, PART_BYTES_MAX);
        (nodes.unsaved_bytes / PARTS).max(PART_BYTES_MIN).min(most_bytes)
    }

    fn plan(&mut self, goal: Goal) -> Job {
        goal.roots().into_iter().for_each(|root| _ = self.trie.nodes.hold(root));
        let part_bytes = match goal {
            Goal::Spill(_) => PART_BYTES_MAX,
            _ => self.part_bytes(),
        };
        let spilled = self.store.as_ref().and_then(|store| store.indexed_spill).map_or(0, |(it, _)| it);
        let indexed = match goal {
            Goal::Version { version, .. } if version >= spilled => Some(version),
            _ => None,
        };
        Job { goal, part_bytes, indexed, places: Vec::new() }
    }

    fn next_part(&mut self, job: Job) -> Result<Checkpoint, Error> {
        self.attempt(|_, _| Ok(()))?;
        let (store, trie) = (self.store.as_mut().ok_or(Error::NoDisk)?, &mut self.trie);
        let state_bytes = store.manifest.estimated_bytes().max(store.manifest.old_live_bytes);
        let state_bytes = state_bytes.max(trie.nodes.charged_unsaved_bytes() as u64 / 2);
        let limits = PageLimits {
            part_bytes: job.part_bytes,
            page_bytes: if state_bytes > trie.nodes.budget_bytes as u64 / 2 { PAGE_BYTES } else { 0 },
            may_pack: job.goal.may_pack(),
        };
        let indexing = store.indexing(&job);
        let unrecorded = store.repair.as_mut().filter(|repair| !repair.is_recorded);
        let first_repair_record = unrecorded.map(|repair| Box::new(repair.advance(&store.manifest)));
        let ending = Box::new(Ending {
            goal: job.goal.clone(),
            manifest: store.manifest.clone(),
            repair: store.repair.clone(),
            replaced: store.cleaner.replaced.iter().map(|(number, _)| *number).collect(),
        });
        let (disk, segments) = (store.disk.clone(), Box::new(trie.segments.clone()));
        let (table, roots, places) = (trie.nodes.slots.table().clone(), job.goal.roots(), job.places.clone());
        (store.job, store.writing) = (Some(job), true);
        Ok(Checkpoint { disk, first_repair_record, segments, table, roots, places, limits, indexing, ending })
    }
}

impl Store {
    fn indexing(&self, job: &Job) -> Indexing {
        let saved = self.manifest.saved_root().filter(|_| self.follows_manifest);
        match (&job.goal, self.indexed_spill) {
            (Goal::PartialTries(_), _) => Indexing::Replace(None),
            _ if job.indexed.is_none() => Indexing::Skip,
            (_, Some((_, spilled))) => Indexing::Replace(Some(spilled)),
            (Goal::Version { .. }, None) => saved.map_or(Indexing::Replace(None), Indexing::Follow),
            (_, None) => Indexing::Replace(saved),
        }
    }

    /// Nodes are about to be written that the versions up to `newest` may use, and that no saved version has.
    fn note_spill(&mut self, newest: VersionNumber) {
        (self.newest_at_spill, self.covered_from) = (newest, None);
    }

    /// The roots that are being written, unless the manifest [covers](Self::covered_from) them.
    pub(super) fn uncovered_roots(&self) -> Vec<NodeId> {
        match &self.job {
            Some(Job { goal: Goal::Version { .. }, .. }) if self.covered_from.is_some() => Vec::new(),
            job => job.iter().flat_map(|job| job.goal.roots()).collect(),
        }
    }

    pub(super) fn is_saving_a_version(&self) -> bool {
        self.job.as_ref().is_some_and(|job| matches!(job.goal, Goal::Version { .. }))
    }

    /// Whether a part from before a reset is still out, and may yet replace the last checkpoint.
    pub(super) fn has_abandoned_part(&self) -> bool {
        self.writing && self.job.is_none()
    }
}
