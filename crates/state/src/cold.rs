//! Keeping to the memory budget: saved nodes are evicted, and checked when they are read back.
//!
//! Both happen in place, so every version that shares a node sees the change. A branch is evicted
//! only when its children are cold and nothing else holds them. So no record has two nodes in one
//! version's lineage, and moving a record means changing one place. Versions older than the last
//! checkpoint or spill are [exempt](Arena::detach), since nothing is moved for them.
//!
//! Only the owner does either. A reader loads records for itself, and then offers them to the owner.

use std::sync::Mutex;

use tess_crypto::Hash;

use crate::arena::Arena;
use crate::slots::{Body, Branch, Content, NodeId};
use crate::store::{Place, Record};
use crate::trie::Trie;
use crate::{Error, State, VersionNumber, lock};

/// The sweep passes slots in order, but must also look at each branch's children. They are asked for so many slots ahead.
const SWEEP_LOOKAHEAD: usize = 32;

/// The sweep takes a step for so many bytes that memory has grown by.
const STEP_BYTES: usize = 4;
/// It goes this slowly while unsaved nodes alone pass the budget, since it then finds little to evict.
const SLOW_STEP_BYTES: usize = 32;
/// A reservation that no block has used lapses after so many versions.
const RESERVED_VERSIONS: u8 = 16;
/// Nobody pays for reservations, so all are void while memory is this far over the budget.
const RESERVED_BYTES_MAX: usize = 128 << 20;

/// Why the sweep should pass a node by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mark(pub(crate) u8);

impl Mark {
    pub(crate) const NONE: Self = Self(0);
    /// It has been read since the sweep last passed.
    pub(crate) const USED: Self = Self(1);
    const RESERVED: u8 = 0x80;

    /// It was prefetched from this version, for a block that has yet to run. However small the cache, it stays until then.
    pub(crate) fn reserved_at(version: VersionNumber) -> Self {
        Self(Self::RESERVED | version as u8)
    }

    pub(crate) fn is_reservation(self) -> bool {
        self.0 >= Self::RESERVED
    }

    pub(crate) fn holds_at(self, newest: VersionNumber) -> bool {
        self.is_reservation() && (newest as u8).wrapping_sub(self.0) % Self::RESERVED < RESERVED_VERSIONS
    }
}

/// What may be evicted at the moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Evictable {
    All,
    /// The working copy has changes, and so may point at a branch's children without holding them.
    Leaves,
    /// Forks are running.
    Nothing,
}

/// A record that a reader has read and checked.
pub(crate) struct Loaded {
    pub(crate) node: Source,
    pub(crate) hash: Hash,
    pub(crate) place: Place,
    /// A place names its segment only by a slot, which may have been used again since.
    pub(crate) segment_number: Option<u64>,
    /// Absent if it is not worth keeping.
    pub(crate) record: Option<Record>,
}

/// Where a reader found a node.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    InTable(NodeId),
    /// One side of an earlier record of the same read.
    Child {
        parent: u32,
        side: u8,
    },
}

impl Trie {
    /// Reads a cold node back. Its children come in cold.
    #[cold]
    pub(crate) fn warm(&mut self, id: NodeId) -> Result<Option<Branch>, Error> {
        if let Some(owner) = self.owner.clone() {
            return self.warm_in_fork(&owner, id).map(|()| self.nodes.branch(id));
        }
        self.records_read += 1;
        let record = self.segments.read_in_run(
            self.nodes.slots.nodes().record(id),
            self.nodes.hash(id),
            &mut self.last_run,
        )?;
        self.nodes.load_record(id, record);
        Ok(self.nodes.branch(id))
    }

    /// A fork waits for the disk by itself, and takes the owner's place only to add the node.
    fn warm_in_fork(&mut self, owner: &Mutex<State>, id: NodeId) -> Result<(), Error> {
        lock(owner).collect();
        if let Body::Cold = self.nodes.body(id) {
            self.records_read += 1;
            let pin = self.nodes.slots.table().pin();
            let record = pin.segments().read_in_run(
                pin.nodes().record(id),
                self.nodes.hash(id),
                &mut self.last_run,
            )?;
            let nodes = &mut lock(owner).trie.nodes;
            if let Body::Cold = nodes.body(id) {
                nodes.load_record(id, record);
            }
        }
        Ok(())
    }

    /// Takes in the records of one read, where their nodes are still cold and have not moved.
    pub(crate) fn adopt(&mut self, loads: Vec<Loaded>, mark: Mark) {
        let mut branches = Vec::<Option<Branch>>::with_capacity(loads.len());
        for Loaded { node, hash, place, segment_number, record } in loads {
            let id = match node {
                Source::InTable(id) => Some(id),
                Source::Child { parent, side } => {
                    branches[parent as usize].map(|branch| branch.children[usize::from(side)])
                }
            };
            let nodes = &mut self.nodes;
            // The slot may hold another node by now.
            let is_it = |id: &NodeId| nodes[*id].holders > 0 && nodes.hash(*id) == hash;
            let id = id.filter(is_it);
            if let Some((id, mut record)) = id.zip(record)
                && matches!(nodes.body(id), Body::Cold)
                && nodes.slots.nodes().record(id).record() == place.record()
                && self.segments.number_of(place) == segment_number
            {
                // The allocator gives the room of an evicted leaf only to the thread that allocated it. So the owner allocates
                // those that it keeps, or each reading thread could come to hold as much memory as the whole cache.
                if let Record::Leaf(leaf) = &mut record {
                    *leaf = leaf.as_leaf().to_owned_leaf();
                }
                nodes.load_record(id, record);
            }
            id.filter(|id| nodes.is_leaf(*id)).inspect(|leaf| nodes.slots.nodes().mark(*leaf, mark));
            branches.push(id.and_then(|id| nodes.branch(id)));
        }
    }
}

impl Arena {
    fn load_record(&mut self, id: NodeId, record: Record) {
        let content = match record {
            Record::Branch(position, children) => {
                let children = children.map(|(hash, place)| self.add_cold(hash, place));
                Content::Branch(Branch { position, children })
            }
            Record::Leaf(leaf) => Content::Leaf(leaf),
        };
        self.load(id, content);
    }

    /// Sweeps round like a clock's hand, evicting what has not been used since it last passed.
    /// It gives up once it has done work in proportion to the growth since the last sweep.
    #[inline]
    pub(crate) fn evict_to_budget(&mut self) {
        if self.excess_bytes() == 0 {
            (self.unswept_bytes, self.leaves_swept_bytes) = (0, 0);
            return;
        }
        let grown_bytes = match self.evictable {
            Evictable::All => {
                self.leaves_swept_bytes = 0;
                std::mem::take(&mut self.unswept_bytes)
            }
            // A small excess can wait for the commit.
            Evictable::Leaves if self.excess_bytes() > self.slack_bytes() => {
                self.unswept_bytes - std::mem::replace(&mut self.leaves_swept_bytes, self.unswept_bytes)
            }
            _ => return,
        };
        let is_crowded = self.charged_unsaved_bytes() > self.budget_bytes;
        let step_bytes = if is_crowded { SLOW_STEP_BYTES } else { STEP_BYTES };
        self.sweep((grown_bytes / step_bytes).min(2 * self.slots.capacity()));
        self.reclaim();
    }

    fn sweep(&mut self, steps: usize) {
        self.path_top = None;
        let newest = (self.excess_bytes() < RESERVED_BYTES_MAX).then_some(self.newest);
        let mut ahead = (0..SWEEP_LOOKAHEAD.min(steps)).fold(self.hand, |id, _| Some(self.slots.after(id)));
        for step in 0..steps {
            let soon = *ahead.insert(self.slots.after(ahead));
            if let Some(branch) = self.branch(soon).filter(|_| self.is_saved(soon)) {
                branch.children.into_iter().for_each(|child| self.prefetch(child));
            }
            let id = *self.hand.insert(self.slots.after(self.hand));
            if !self.is_saved(id) {
                continue;
            }
            for child in self.branch(id).into_iter().flat_map(|branch| branch.children) {
                // A needless store would take the cache line away from the readers.
                if { self[child].parent } != id {
                    self[child].parent = id;
                }
            }
            // A lap takes about one level off an unused path, so the branches that most keys share stay longest. That is too slow
            // for deep paths, so a sweep that has used up half of its steps evicts upwards as far as it can.
            let mut next = Some(id);
            while let Some(id) = next.filter(|id| self.evict_if_unused(*id, newest)) {
                if self.excess_bytes() == 0 {
                    return;
                }
                next = (step >= steps / 2).then_some(self[id].parent);
            }
        }
    }

    /// Evicts the node of any slot, if it may go and has no mark, and returns whether it did.
    fn evict_if_unused(&mut self, id: NodeId, newest: Option<VersionNumber>) -> bool {
        if !self.is_saved(id) {
            return false;
        }
        if self.slots.take_mark(id, newest) {
            self.compact(id);
            return false;
        }
        let is_stub =
            |id: &NodeId| matches!(self.body(*id), Body::Cold | Body::Missing) && self[*id].holders == 1;
        let may_go = match self.body(id) {
            Body::Leaf(leaf) => {
                self.compaction_credit_bytes =
                    self.slack_bytes().min(self.compaction_credit_bytes + leaf.memory_bytes());
                true
            }
            Body::Branch(branch) => self.evictable == Evictable::All && branch.children.iter().all(is_stub),
            _ => false,
        };
        if may_go {
            self.evict(id);
        }
        may_go
    }

    /// A leaf that stays while its neighbours are evicted keeps a whole page of the allocator from leaves of other sizes.
    /// Allocated anew, those that stay come to share pages.
    fn compact(&mut self, id: NodeId) {
        if let Some(leaf) = self.warm_leaf(id)
            && let Some(left) = self.compaction_credit_bytes.checked_sub(leaf.memory_bytes())
        {
            self.compaction_credit_bytes = left;
            self.slots.reallocate(id);
        }
    }

    /// Evicts the saved subtrees that only this root holds, though they may share nodes with later versions. Otherwise each path
    /// that has changed since would stay in memory twice, for as long as the root is held.
    ///
    /// The root's version must be older than the last checkpoint or spill. What it reads back are second nodes for records that
    /// cleaning may move, which is harmless only because no checkpoint of it cleans, and the old files stay open for it.
    pub(crate) fn detach(&mut self, root: NodeId) {
        self.frontier.push_back(root);
        while let Some(id) = self.frontier.pop_front() {
            match self.branch(id).filter(|_| self[id].holders == 1) {
                Some(_) if self.is_saved(id) => self.evict(id),
                Some(branch) => self.extend_frontier(branch),
                None => {}
            }
        }
        self.slots.end_era(None);
        self.reclaim();
    }

    /// Gives back most of the memory of an arena that only old readers still use.
    pub(crate) fn evict_all_leaves(&mut self) {
        for id in self.slots.ids() {
            if self.is_saved(id) && self.warm_leaf(id).is_some() {
                self.evict(id);
            }
        }
        self.reclaim();
    }

    /// The unsaved bytes that the write buffer has no room for, and that count against the budget.
    pub(crate) fn charged_unsaved_bytes(&self) -> usize {
        self.unsaved_bytes.saturating_sub(self.write_buffer_bytes)
    }

    /// What the budget limits.
    #[inline]
    pub(crate) fn cache_bytes(&self) -> usize {
        self.resident_bytes().saturating_sub(self.unsaved_bytes.min(self.write_buffer_bytes))
    }

    #[inline]
    fn excess_bytes(&self) -> usize {
        self.cache_bytes().saturating_sub(self.budget_bytes)
    }

    /// So much over the budget is not worth any extra work.
    #[inline]
    pub(crate) fn slack_bytes(&self) -> usize {
        self.budget_bytes / 16
    }

    /// Whether to take in what a reader has loaded. During a block not all of it could be evicted again, and on a slow disk a
    /// block can last long.
    pub(crate) fn has_room_for_loads(&self, mark: Mark) -> bool {
        let excess_bytes_max = if mark.is_reservation() { RESERVED_BYTES_MAX } else { self.slack_bytes() };
        self.evictable == Evictable::All || self.excess_bytes() <= excess_bytes_max
    }

    /// Whether unsaved nodes take up half of the budget.
    pub(crate) fn is_pressed(&self) -> bool {
        self.unsaved_bytes > self.budget_bytes / 2
    }
}
