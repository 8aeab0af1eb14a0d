//! Keeping to the memory budget: saved nodes are evicted, and checked when they are read back.
//!
//! Both happen in place, so every version that shares a node sees the change. A page is loaded and evicted whole. A twig is
//! opened one branch at a time, and the sides that are not taken stay ranges of it. The nodes that a checkpoint has written
//! inside a twig have no such range, and leave memory with its top. A branch is evicted only when nothing else holds those
//! nodes, and the pages and twigs below them are cold.
//!
//! Only the owner does either. A reader loads records for itself, and then offers them to the owner.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use tess_crypto::Hash;

use crate::arena::Arena;
use crate::slots::{Body, Branch, Content, NODE_BYTES, NodeId};
use crate::store::{PageNode, Record, Stored};
use crate::trie::Trie;
use crate::{Error, State, VersionNumber, lock};

/// The sweep passes slots in order, but must also look at each branch's children. They are asked for so many slots ahead.
const SWEEP_LOOKAHEAD: usize = 32;

/// The sweep takes a step for so many bytes that memory has grown by.
const STEP_BYTES: usize = 4;
/// It goes this slowly while unsaved nodes alone pass the budget, or two long laps have not got under it. Little can be evicted then.
const SLOW_STEP_BYTES: usize = 32;
const LONG_LAP_SLOTS: usize = 1 << 17;
/// Inner nodes lie no deeper than this below a stored one, unless their twig or page has split and could not tell them.
const INNER_LEVELS_MAX: usize = 128;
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

/// A byte of index saves more reads than a byte of rows, so the index may take most of the memory budget.
pub(crate) fn index_bytes_max(budget_bytes: usize) -> usize {
    budget_bytes / 4 * 3
}

/// A record that a reader has read and checked.
pub(crate) struct Loaded {
    pub(crate) node: Source,
    pub(crate) hash: Hash,
    pub(crate) stored: Stored,
    /// The nodes of a page of several buckets that the reader has opened, as bits.
    pub(crate) opened: u32,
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
    /// Inside a page of several buckets that the same read has loaded.
    InPage {
        load: u32,
        index: u8,
    },
}

impl Trie {
    /// Reads a cold node back. Its children come in cold.
    #[cold]
    pub(crate) fn warm(&mut self, id: NodeId) -> Result<Option<Branch>, Error> {
        if let Some(owner) = self.owner.clone() {
            return self.warm_in_fork(&owner, id).map(|()| self.nodes.branch(id));
        }
        let stored = self.nodes.slots.nodes().stored(id).unwrap_or(Stored::MISSING);
        let record = self.segments.open_node(&stored, self.nodes.hash(id), &mut self.reading)?;
        self.nodes.load_record(id, record, |_| None);
        self.count_index();
        Ok(self.nodes.branch(id))
    }

    /// A fork waits for the disk by itself, and takes the owner's place only to add the node.
    fn warm_in_fork(&mut self, owner: &Mutex<State>, id: NodeId) -> Result<(), Error> {
        lock(owner).collect();
        if let Body::Cold = self.nodes.body(id) {
            let pin = self.nodes.slots.table().pin();
            let stored = pin.nodes().stored(id).unwrap_or(Stored::MISSING);
            let record = pin.segments().open_node(&stored, self.nodes.hash(id), &mut self.reading)?;
            let nodes = &mut lock(owner).trie.nodes;
            if let Body::Cold = nodes.body(id) {
                nodes.load_record(id, record, |_| None);
            }
        }
        Ok(())
    }

    /// Takes in the records of one read, where their nodes are still cold.
    pub(crate) fn adopt(&mut self, loads: Vec<Loaded>, mark: Mark) {
        let mut branches = Vec::<Option<Branch>>::with_capacity(loads.len());
        for Loaded { node, hash, stored, opened, record } in loads {
            let id = match node {
                Source::InTable(id) => Some(id),
                Source::Child { parent, side } => {
                    branches[parent as usize].map(|branch| branch.children[usize::from(side)])
                }
                Source::InPage { .. } => None,
            };
            let nodes = &mut self.nodes;
            // The slot may hold another node by now, or the same one of another trie, whose records are others.
            let is_it = |id: &NodeId| nodes[*id].holders > 0 && nodes.hash(*id) == hash;
            let id = id.filter(is_it);
            if let Some((id, mut record)) = id.zip(record)
                && matches!(nodes.body(id), Body::Cold)
                && (!matches!(record, Record::Branch(..)) || nodes.slots.nodes().stored(id) == Some(stored))
            {
                // The allocator gives the room of an evicted leaf only to the thread that allocated it. So the owner allocates
                // those that it keeps, or each reading thread could come to hold as much memory as the whole cache.
                record.reallocate_leaves();
                nodes.load_record(id, record, |index| (opened >> index & 1 == 1).then_some(mark));
            }
            id.filter(|id| nodes.is_leaf(*id)).inspect(|leaf| nodes.slots.nodes().mark(*leaf, mark));
            branches.push(id.and_then(|id| nodes.branch(id)));
        }
    }

    /// Brings the index's share of the budget up to date.
    pub(crate) fn count_index(&mut self) {
        let bytes = self.segments.index.memory_bytes() + self.directory_bytes;
        self.nodes.unswept_bytes += 2 * bytes.saturating_sub(self.nodes.index_bytes);
        self.nodes.index_bytes = bytes;
        let (is_crowded, flag) =
            (!self.nodes.has_room_for_loads(Mark::USED), &self.segments.index.is_crowded);
        // A needless store would take the cache line away from the readers.
        if flag.load(Relaxed) != is_crowded {
            flag.store(is_crowded, Relaxed);
        }
    }
}

impl Arena {
    /// `mark_of` has the marks for the leaves of a page of several buckets, by their indices.
    fn load_record(&mut self, id: NodeId, record: Record, mark_of: impl Fn(usize) -> Option<Mark>) {
        let content = match record {
            Record::Branch(position, children) => {
                let children = children.map(|(hash, stored)| self.add_cold(hash, stored));
                Content::Branch(Branch { position, children })
            }
            Record::Leaf(leaf) => Content::Leaf(leaf),
            Record::Buckets(mut nodes) => {
                let content = |node, ids: &[NodeId]| match node {
                    PageNode::Leaf(leaf) => Content::Leaf(leaf),
                    PageNode::Branch(Branch { position, children }) => Content::Branch(Branch {
                        position,
                        children: children.map(|at| ids[usize::from(at)]),
                    }),
                };
                let ((_, top), mut ids) = (nodes.pop().expect("a page has a top"), ArrayVec::<_, 32>::new());
                for (hash, node) in nodes {
                    let inner = self.add_inner(hash, content(node, &ids));
                    mark_of(ids.len()).inspect(|mark| self.slots.nodes().mark(inner, *mark));
                    ids.push(inner);
                }
                content(top, &ids)
            }
        };
        if let Content::Branch(branch) = &content {
            branch.children.into_iter().for_each(|child| self[child].parent = id);
        }
        self.load(id, content);
    }

    /// Sweeps round like a clock's hand, evicting what has not been used since it last passed.
    /// It gives up once it has done work in proportion to the growth since the last sweep.
    #[inline]
    pub(crate) fn evict_to_budget(&mut self) {
        if self.excess_bytes() == 0 {
            (self.unswept_bytes, self.leaves_swept_bytes, self.steps_over_budget) = (0, 0, 0);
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
        let two_laps = 2 * self.slots.capacity();
        let is_crowded = self.charged_unsaved_bytes() > self.room_bytes()
            || (self.steps_over_budget >= two_laps && self.slots.capacity() >= LONG_LAP_SLOTS);
        let steps = (grown_bytes / if is_crowded { SLOW_STEP_BYTES } else { STEP_BYTES }).min(two_laps);
        self.sweep(steps);
        self.steps_over_budget = if self.excess_bytes() == 0 { 0 } else { self.steps_over_budget + steps };
        self.reclaim();
    }

    fn sweep(&mut self, steps: usize) {
        self.path_top = None;
        let newest = (self.excess_bytes() < RESERVED_BYTES_MAX).then_some(self.newest);
        let mut ahead = (0..SWEEP_LOOKAHEAD.min(steps)).fold(self.hand, |id, _| Some(self.slots.after(id)));
        for _ in 0..steps {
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
            // Opening a twig again takes no read, so a path goes with its page, as far up as no other page shares it.
            let mut next = Some(id).filter(|id| self.slots.is_stored(*id));
            while let Some(id) = next.filter(|id| self.evict_if_unused(*id, newest)) {
                if self.excess_bytes() == 0 {
                    return;
                }
                next = self.stored_parent(id);
            }
        }
    }

    /// The nearest stored node above, by the sweep's hints.
    fn stored_parent(&self, id: NodeId) -> Option<NodeId> {
        let parents = std::iter::successors(Some(self[id].parent), |id| Some(self[*id].parent));
        parents
            .take(INNER_LEVELS_MAX)
            .take_while(|id| self.is_saved(*id))
            .find(|id| self.slots.is_stored(*id))
    }

    /// Evicts a stored node, if it may go and nothing that would go with it has a mark, and returns whether it did.
    fn evict_if_unused(&mut self, id: NodeId, newest: Option<VersionNumber>) -> bool {
        let is_marked = self.slots.take_mark(id, newest);
        let child_bytes = match self.body(id) {
            Body::Leaf(_) if is_marked => None,
            Body::Leaf(_) => Some([0; 2]),
            Body::Branch(_) if self.evictable != Evictable::All => None,
            Body::Branch(branch) => self.unused_child_bytes(branch, newest, 0).filter(|_| !is_marked),
            _ => None,
        };
        let Some(child_bytes) = child_bytes else { return false };
        self.evict(id, child_bytes);
        true
    }

    /// The memory that is freed with each child of a branch that is evicted, unless any of it must stay. It takes the marks of
    /// inner leaves.
    fn unused_child_bytes(
        &mut self,
        branch: Branch,
        newest: Option<VersionNumber>,
        depth: usize,
    ) -> Option<[u32; 2]> {
        let is_in_memory = |id: NodeId| !matches!(self.body(id), Body::Cold | Body::Missing);
        if depth > INNER_LEVELS_MAX
            || branch.children.iter().any(|id| self.slots.is_stored(*id) && is_in_memory(*id))
        {
            return None;
        }
        let mut unused_bytes = |id| {
            let below = match self.branch(id) {
                Some(branch) => self.unused_child_bytes(branch, newest, depth + 1)?,
                None if self.warm_leaf(id).is_some() && self.slots.take_mark(id, newest) => return None,
                None => [0; 2],
            };
            (self[id].holders == 1).then(|| below[0] + below[1] + self.memory_bytes(id) as u32)
        };
        let [left, right] = branch.children.map(&mut unused_bytes);
        Some([left?, right?])
    }

    /// Evicts the saved subtrees that only this root holds, though they may share nodes with later versions. Otherwise each path
    /// that has changed since would stay in memory twice, for as long as the root is held.
    ///
    /// The root's version must be older than the last checkpoint or spill.
    pub(crate) fn detach(&mut self, root: NodeId) {
        self.frontier.push_back(root);
        while let Some(id) = self.frontier.pop_front() {
            match self.branch(id).filter(|_| self[id].holders == 1) {
                Some(_) if self.slots.is_stored(id) => self.evict(id, [NODE_BYTES as u32; 2]),
                Some(branch) => self.extend_frontier(branch),
                None => {}
            }
        }
        self.slots.end_era(None);
        self.reclaim();
    }

    /// Gives back most of the memory of an arena that only old readers still use.
    pub(crate) fn evict_all_pages(&mut self) {
        for id in self.slots.ids() {
            if !self.is_saved(id) || !self.slots.nodes().stored(id).is_some_and(|stored| stored.is_page()) {
                continue;
            }
            match self.body(id) {
                Body::Leaf(_) => self.evict(id, [0; 2]),
                Body::Branch(_) => self.evict(id, [NODE_BYTES as u32; 2]),
                _ => {}
            }
        }
        self.give_back_vacant();
    }

    /// The unsaved bytes that the write buffer has no room for, and that count against the budget.
    pub(crate) fn charged_unsaved_bytes(&self) -> usize {
        self.unsaved_bytes.saturating_sub(self.write_buffer_bytes)
    }

    /// What the budget limits.
    #[inline]
    pub(crate) fn cache_bytes(&self) -> usize {
        self.resident_bytes().saturating_sub(self.unsaved_bytes.min(self.write_buffer_bytes))
            + self.index_bytes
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

    /// What the index leaves of the budget for nodes.
    pub(crate) fn room_bytes(&self) -> usize {
        self.budget_bytes - self.index_bytes.min(index_bytes_max(self.budget_bytes))
    }

    /// Whether unsaved nodes keep the cache far over its budget. Each also keeps saved nodes from being evicted: the rest of its
    /// page, and the stubs beside its path. Those are not counted, so this goes by the excess (bug 3101).
    ///
    /// Reservations and old versions can cause an excess too, which no checkpoint would end. So much must be unsaved as well.
    pub(crate) fn is_pinned_over_budget(&self) -> bool {
        self.excess_bytes() > self.budget_bytes / 2 && self.charged_unsaved_bytes() > self.room_bytes() / 4
    }

    /// Whether the cache has most of its budget, or unsaved nodes are [pressing](Self::is_pressed) on it.
    #[inline]
    pub(crate) fn is_nearly_full(&self) -> bool {
        self.resident_bytes() + self.index_bytes > self.budget_bytes / 8 * 7 || self.is_pressed()
    }

    /// Whether unsaved nodes take up half of their [room](Self::room_bytes).
    pub(crate) fn is_pressed(&self) -> bool {
        self.unsaved_bytes > self.room_bytes() / 2
    }
}
