//! The owner's accounts of nodes: they are counted, so that versions can share them and each is freed with the last version
//! that uses it.
//!
//! What the working copy has made since the last commit is *fresh*, and is not counted until the next. Whatever else it reaches
//! is held by the newest version. So a write touches no node but those on its path, and forks share no count.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut, Range};

use tess_crypto::Hash;

use crate::eviction::{Evictable, Queues, Ticket};
use crate::fork::WriterId;
use crate::leaf::Leaf;
use crate::slots::{Body, Branch, Content, NODE_BYTES, NodeId, Slots, Stamp};
use crate::store::{Place, Saved, Segments, Stored};
use crate::trimming::Trimming;
use crate::{Entry, VersionNumber};

/// A write takes a path's worth of vacant nodes at once, so they are asked for further ahead than that.
const VACANT_LOOKAHEAD: usize = 24;
/// The nodes of a written part have left the cache, so they are asked for so many ahead.
const SAVED_LOOKAHEAD: usize = 16;

/// What only the owner knows of a node. It is packed so that a slot fits one cache line.
#[derive(Default)]
#[repr(C, packed)]
pub(crate) struct Accounts {
    /// How many branches and roots point here. It is zero for a slot that is vacant or fresh.
    pub(crate) holders: u32,
    /// Its place in the queues for eviction, if it has one.
    pub(crate) ticket: Ticket,
    /// It is missing, or something under it is.
    pub(crate) incomplete: bool,
}

pub(crate) struct Arena {
    pub(crate) slots: Slots,
    vacant: Vec<NodeId>,
    /// The nodes that hashing or freeing has yet to visit.
    pub(crate) frontier: VecDeque<NodeId>,
    pub(crate) writer: WriterId,
    /// Every fresh node that this writer has made, and some that have been freed since.
    pub(crate) fresh: Vec<NodeId>,
    pub(crate) evictable: Evictable,
    pub(crate) trimming: Trimming,
    /// The node that the trie's path starts from, until that is freed or anything is evicted.
    pub(crate) path_top: Option<NodeId>,
    pub(crate) queues: Queues,
    /// The nodes that have been loaded, each after its parent, and are in no queue yet.
    pub(crate) loaded: Vec<NodeId>,
    pub(crate) budget_bytes: usize,
    /// So many unsaved bytes do not count against the budget.
    pub(crate) write_buffer_bytes: usize,
    /// The newest version, by which reservations lapse.
    pub(crate) newest: VersionNumber,
    resident_bytes: usize,
    /// The part of that which is below evicted branches.
    retired_bytes: usize,
    pub(crate) unsaved_bytes: usize,
    /// What the store's twigs and directories took when that was last looked at. It counts against the budget.
    pub(crate) index_bytes: usize,
    /// What has come into memory, or been saved, since the last eviction sweep.
    pub(crate) unswept_bytes: usize,
    /// The part of that for which there has been a sweep of leaves alone.
    pub(crate) leaves_swept_bytes: usize,
    /// How many steps the sweep has taken since memory was last within the budget.
    pub(crate) steps_over_budget: usize,
    /// The excess that was left after a whole lap in which reservations were void, or any less since.
    pub(crate) unreserved_excess_bytes: usize,
    /// The steps of such a lap so far.
    pub(crate) void_steps: usize,
}

impl Default for Arena {
    fn default() -> Self {
        Self {
            slots: Slots::default(),
            vacant: Vec::new(),
            frontier: VecDeque::new(),
            writer: WriterId::OWNER,
            evictable: Evictable::All,
            leaves_swept_bytes: 0,
            steps_over_budget: 0,
            unreserved_excess_bytes: 0,
            void_steps: 0,
            fresh: Vec::new(),
            trimming: Trimming::default(),
            path_top: None,
            queues: Queues::default(),
            loaded: Vec::new(),
            budget_bytes: usize::MAX,
            write_buffer_bytes: 0,
            newest: 0,
            resident_bytes: 0,
            retired_bytes: 0,
            unsaved_bytes: 0,
            index_bytes: 0,
            unswept_bytes: 0,
        }
    }
}

impl Content {
    #[inline]
    fn leaf_memory_bytes(&self) -> usize {
        match self {
            Self::Branch(_) => 0,
            Self::Leaf(leaf) => leaf.as_leaf().memory_bytes(),
        }
    }
}

impl Arena {
    /// For another thread to write the same table with.
    pub(crate) fn share(&self) -> Self {
        Self { slots: self.slots.share(), ..Self::default() }
    }

    /// Adds a node, held by the caller. A branch takes over the caller's hold on its children.
    pub(crate) fn add(&mut self, hash: Hash, content: Content) -> NodeId {
        let id = self.take_slot();
        self.slots.store(id, content);
        self.slots.set_hash(id, hash);
        let bytes = self.open_accounts(id);
        self.count_added(bytes);
        id
    }

    /// Adds a node to the working copy.
    ///
    /// Passed through memory, `content` could not be read back until every earlier write had reached the cache.
    #[inline(always)]
    pub(crate) fn add_fresh(&mut self, content: Content, original: Option<NodeId>) -> NodeId {
        let id = self.take_slot();
        self.slots.store(id, content);
        self.stamp(id, original.unwrap_or(id))
    }

    /// Adds a copy of the bucket `old` to the working copy, in which `entry` takes the place of some bytes of entries.
    #[inline(always)]
    pub(crate) fn add_spliced(&mut self, old: NodeId, replaced: Range<usize>, entry: Entry) -> NodeId {
        let id = self.take_slot();
        self.slots.store_spliced(id, old, replaced, entry);
        self.stamp(id, id)
    }

    #[inline(always)]
    fn stamp(&mut self, id: NodeId, original: NodeId) -> NodeId {
        self.slots.set_stamp(id, Some(Stamp { writer: self.writer, original }));
        self.fresh.push(id);
        id
    }

    /// Adds a node that is on disk, or missing.
    pub(crate) fn add_cold(&mut self, hash: Hash, stored: Stored) -> NodeId {
        let (id, incomplete) = (self.take_slot(), stored.is_incomplete());
        self.slots.store_cold(id, stored);
        self.slots.set_hash(id, hash);
        self[id] = Accounts { holders: 1, incomplete, ..Accounts::default() };
        self.resident_bytes += NODE_BYTES;
        self.unswept_bytes += 2 * NODE_BYTES;
        id
    }

    /// Adds a node from inside a page, held by the caller.
    pub(crate) fn add_inner(&mut self, hash: Hash, content: Content) -> NodeId {
        let id = self.add(hash, content);
        self.unsaved_bytes -= self.memory_bytes(id);
        self.slots.set_inner(id);
        id
    }

    #[inline(always)]
    fn take_slot(&mut self) -> NodeId {
        if self.vacant.is_empty() {
            self.slots.take_vacant(&mut self.vacant);
        }
        self.vacant.iter().nth_back(VACANT_LOOKAHEAD).into_iter().for_each(|soon| self.prefetch(*soon));
        self.vacant.pop().expect("the table has given some")
    }

    /// Lets the other writers have this one's vacant slots and blocks.
    pub(crate) fn return_vacant(&mut self) {
        self.slots.return_vacant(&mut self.vacant);
    }

    /// The memory of those.
    pub(crate) fn vacant_bytes(&self) -> usize {
        self.vacant.len() * NODE_BYTES + self.slots.vacant_block_bytes()
    }

    /// Gives a new node its one holder, and returns its size, which the owner must [count](Self::count_added).
    #[inline(always)]
    pub(crate) fn open_accounts(&mut self, id: NodeId) -> usize {
        self[id] = Accounts { holders: 1, ..Accounts::default() };
        self.memory_bytes(id)
    }

    pub(crate) fn count_added(&mut self, bytes: usize) {
        self.resident_bytes += bytes;
        self.unsaved_bytes += bytes;
        self.unswept_bytes += bytes;
    }

    /// Whether no version or other fork reaches the node, so that this writer may change it.
    #[inline(always)]
    pub(crate) fn is_own(&self, id: NodeId) -> bool {
        self.slots.stamp(id).is_some_and(|stamp| stamp.writer.wave() >= self.writer.wave())
    }

    /// Frees a node that has left the working copy, but not its children, if it is this writer's own.
    #[inline(always)]
    pub(crate) fn discard(&mut self, id: NodeId) {
        if self.is_own(id) {
            self.free(id);
        }
    }

    /// Frees the nodes that this writer has made and that are still fresh.
    pub(crate) fn free_fresh(&mut self) {
        while let Some(id) = self.fresh.pop() {
            self.fresh.iter().nth_back(VACANT_LOOKAHEAD).into_iter().for_each(|soon| self.prefetch(*soon));
            // The slot may have passed to another writer.
            if self.slots.stamp(id).is_some_and(|stamp| stamp.writer.index() == self.writer.index()) {
                self.free(id);
            }
        }
    }

    /// Returns the node's branch, if it had one in memory.
    #[inline(always)]
    fn free(&mut self, id: NodeId) -> Option<Branch> {
        self.path_top.take_if(|top| *top == id);
        self.vacant.push(id);
        self.slots.vacate(id)
    }

    #[inline]
    pub(crate) fn body(&self, id: NodeId) -> Body<'_> {
        self.slots.body(id)
    }

    #[inline]
    pub(crate) fn hash(&self, id: NodeId) -> Hash {
        self.slots.hash(id)
    }

    /// `None` unless it is a branch in memory.
    #[inline]
    pub(crate) fn branch(&self, id: NodeId) -> Option<Branch> {
        match self.body(id) {
            Body::Branch(branch) => Some(branch),
            _ => None,
        }
    }

    /// `None` unless it is a leaf in memory.
    #[inline]
    pub(crate) fn warm_leaf(&self, id: NodeId) -> Option<Leaf<'_>> {
        match self.body(id) {
            Body::Leaf(leaf) => Some(leaf),
            _ => None,
        }
    }

    /// The leaf that a descent has just ended at.
    #[inline]
    pub(crate) fn leaf(&self, id: NodeId) -> Leaf<'_> {
        self.warm_leaf(id).expect("a descent ends at a leaf in memory")
    }

    /// Tells without reading the disk.
    pub(crate) fn is_leaf(&self, id: NodeId) -> bool {
        self.slots.nodes().is_leaf(id)
    }

    pub(crate) fn is_missing(&self, id: NodeId) -> bool {
        matches!(self.body(id), Body::Missing)
    }

    #[inline]
    pub(crate) fn memory_bytes(&self, id: NodeId) -> usize {
        NODE_BYTES + self.warm_leaf(id).map_or(0, Leaf::memory_bytes)
    }

    #[inline]
    pub(crate) fn prefetch(&self, id: NodeId) {
        self.slots.prefetch(id);
    }

    /// Of any slot.
    #[inline]
    pub(crate) fn is_saved(&self, id: NodeId) -> bool {
        self[id].holders > 0 && self.slots.is_saved(id)
    }

    /// Of a node that is not shared, and is about to change.
    pub(crate) fn set_unsaved(&mut self, id: NodeId) {
        if self.slots.is_saved(id) {
            self.unsaved_bytes += self.memory_bytes(id);
            self.slots.set_unsaved(id);
        }
    }

    /// Notes what a part of a checkpoint has made of the nodes that were unsaved.
    pub(crate) fn set_saved(&mut self, Saved { tops, inner, .. }: &Saved) {
        let mut bytes = 0;
        for (index, (id, place)) in tops.iter().enumerate() {
            tops.get(index + SAVED_LOOKAHEAD)
                .inspect(|(soon, _)| self.slots.nodes().prefetch_with_place(*soon));
            bytes += self.memory_bytes(*id);
            self.slots.set_place(*id, *place);
            self.put_on_trial(*id);
        }
        for (index, id) in inner.iter().enumerate() {
            inner.get(index + SAVED_LOOKAHEAD).inspect(|soon| self.prefetch(**soon));
            bytes += self.memory_bytes(*id);
            self.slots.set_inner(*id);
        }
        self.unsaved_bytes -= bytes;
        self.unswept_bytes += bytes;
    }

    /// Gives a saved node a place, unless it has one or has left its slot, and returns whether it did.
    pub(crate) fn raise(&mut self, id: NodeId, hash: Hash, place: Place) -> bool {
        let lacks_it = self.is_saved(id) && !self.slots.has_place(id) && self.hash(id) == hash;
        if lacks_it {
            self.slots.set_place(id, place);
            self.put_on_trial(id);
        }
        lacks_it
    }

    /// Brings a cold node into memory.
    pub(crate) fn load(&mut self, id: NodeId, content: Content) {
        self.resident_bytes += content.leaf_memory_bytes();
        self.unswept_bytes += content.leaf_memory_bytes();
        self.slots.store(id, content);
        self.loaded.push(id);
    }

    /// Takes a stored node out of memory. A branch's hold on its children ends once no reader can have them, but the memory
    /// that goes with each stops counting at once, so that a slow reader does not make more be evicted.
    pub(crate) fn evict(&mut self, id: NodeId, child_bytes: [u32; 2]) {
        let leaf_bytes = self.memory_bytes(id) - NODE_BYTES;
        self.resident_bytes -= leaf_bytes;
        self.note_freed(leaf_bytes);
        self.retired_bytes += (child_bytes[0] + child_bytes[1]) as usize;
        self.slots.evict(id, child_bytes);
    }

    /// Frees what has been evicted, unless a reader may still have it.
    pub(crate) fn reclaim(&mut self) {
        let mut unheld = Vec::new();
        self.slots.reclaim(self.slack_bytes(), &mut unheld);
        self.retired_bytes -= unheld.iter().map(|(_, bytes)| *bytes as usize).sum::<usize>();
        self.frontier.extend(unheld.into_iter().map(|(id, _)| id));
        let freed = self.release_frontier(usize::MAX);
        self.count_freed(freed);
    }

    pub(crate) fn share_segments(&mut self, segments: &Segments) {
        self.slots.share_segments(segments);
        self.reclaim();
    }

    #[inline]
    pub(crate) fn resident_bytes(&self) -> usize {
        self.resident_bytes.saturating_sub(self.retired_bytes)
    }

    #[inline]
    pub(crate) fn hold(&mut self, id: NodeId) -> NodeId {
        self[id].holders += 1;
        id
    }

    /// Gives up one hold.
    pub(crate) fn release(&mut self, id: NodeId) {
        self.frontier.push_back(id);
        let freed = self.release_frontier(usize::MAX);
        self.count_freed(freed);
    }

    /// Gives up a hold on each node of the frontier, until that is empty or has grown to `frontier_max`. It goes breadth first,
    /// so that the cache misses overlap.
    pub(crate) fn release_frontier(&mut self, frontier_max: usize) -> Freed {
        let mut freed = Freed::default();
        while self.frontier.len() < frontier_max
            && let Some(id) = self.frontier.pop_front()
        {
            let accounts = &mut self[id];
            accounts.holders -= 1;
            if accounts.holders > 0 {
                continue;
            }
            let (is_saved, bytes) = (self.slots.is_saved(id), self.memory_bytes(id));
            freed.bytes += bytes;
            freed.unsaved_bytes += if is_saved { 0 } else { bytes };
            if let Some(branch) = self.free(id) {
                self.extend_frontier(branch);
            }
        }
        freed
    }

    #[inline(always)]
    pub(crate) fn extend_frontier(&mut self, branch: Branch) {
        for child in branch.children {
            self.prefetch(child);
            self.frontier.push_back(child);
        }
    }

    pub(crate) fn count_freed(&mut self, freed: Freed) {
        self.resident_bytes -= freed.bytes;
        self.unsaved_bytes -= freed.unsaved_bytes;
        self.note_freed(freed.bytes);
    }
}

/// Memory that the owner must [take off its counts](Arena::count_freed).
#[derive(Default)]
#[must_use]
pub(crate) struct Freed {
    pub(crate) bytes: usize,
    unsaved_bytes: usize,
}

impl Index<NodeId> for Arena {
    type Output = Accounts;

    #[inline]
    fn index(&self, id: NodeId) -> &Accounts {
        self.slots.accounts(id)
    }
}

impl IndexMut<NodeId> for Arena {
    #[inline]
    fn index_mut(&mut self, id: NodeId) -> &mut Accounts {
        self.slots.accounts_mut(id)
    }
}
