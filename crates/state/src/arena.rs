//! The owner's accounts of nodes: they are counted, so that versions can share them and each is freed with the last version
//! that uses it.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use prefetch_index::prefetch_index;
use tess_crypto::Hash;

use crate::leaf::{Leaf, Spares};
use crate::slots::{Body, Branch, Content, NodeId, Slots, chunk_nodes};
use crate::store::{Place, Segments};

/// A write takes a path's worth of vacant nodes at once, so they are asked for further ahead than that.
const VACANT_LOOKAHEAD: usize = 24;
/// What a node takes besides its leaf.
const NODE_BYTES: usize = 64 + size_of::<Place>();

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Status {
    /// Changed since the last commit: it has no hash yet, and only the working copy holds it.
    #[default]
    Fresh,
    Hashed,
    /// It has a place, in a part that is not yet on disk.
    Writing,
    Saved,
}

/// What only the owner knows of a node.
#[derive(Default)]
pub(crate) struct Accounts {
    /// How many branches and roots point here.
    pub(crate) holders: u32,
    pub(crate) status: Status,
    /// It is missing, or something under it is.
    pub(crate) incomplete: bool,
}

pub(crate) struct Arena {
    pub(crate) slots: Slots,
    /// By chunk. They are apart from the nodes, because reads and writes of warm ones never need them.
    places: Vec<Vec<Place>>,
    vacant: Vec<NodeId>,
    releasing: VecDeque<NodeId>,
    /// Every fresh node of the working copy, and some that have been freed since.
    pub(crate) fresh: Vec<NodeId>,
    pub(crate) spares: Spares,
    /// The node that the trie's path starts from, until that is freed or anything is evicted.
    pub(crate) path_top: Option<NodeId>,
    /// Where the eviction sweep is.
    hand: Option<NodeId>,
    pub(crate) budget_bytes: usize,
    pub(crate) resident_bytes: usize,
    pub(crate) unsaved_bytes: usize,
    /// What has come into memory, or been saved, since the last eviction sweep.
    pub(crate) unswept_bytes: usize,
}

impl Default for Arena {
    fn default() -> Self {
        Self {
            slots: Slots::default(),
            places: Vec::new(),
            vacant: Vec::new(),
            releasing: VecDeque::new(),
            fresh: Vec::new(),
            spares: Spares::default(),
            path_top: None,
            hand: None,
            budget_bytes: usize::MAX,
            resident_bytes: 0,
            unsaved_bytes: 0,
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
    /// Adds a fresh node, held by the caller. A branch takes over the caller's hold on its children.
    ///
    /// Passed through memory, `content` could not be read back until every earlier write had reached the cache.
    #[inline(always)]
    pub(crate) fn add(&mut self, content: Content) -> NodeId {
        let id = self.take_slot(NODE_BYTES + content.leaf_memory_bytes());
        self.slots.store(id, content);
        id
    }

    /// Adds a node that the next commit must hash.
    #[inline(always)]
    pub(crate) fn add_fresh(&mut self, content: Content) -> NodeId {
        let id = self.add(content);
        self.fresh.push(id);
        id
    }

    /// Adds a node that is on disk, or missing.
    pub(crate) fn add_cold(&mut self, hash: Hash, place: Place) -> NodeId {
        let id = self.take_slot(NODE_BYTES);
        self.slots.store_cold(id, place);
        self.slots.set_hash(id, hash);
        self[id].incomplete = place.is_incomplete();
        self.set_place(id, place);
        self.set_status(id, Status::Saved);
        id
    }

    #[inline(always)]
    fn take_slot(&mut self, bytes: usize) -> NodeId {
        let id = self.vacant.pop().unwrap_or_else(|| self.grow());
        self.vacant.iter().nth_back(VACANT_LOOKAHEAD).into_iter().for_each(|soon| self.prefetch(*soon));
        self.resident_bytes += bytes;
        self.unsaved_bytes += bytes;
        self.unswept_bytes += bytes;
        self[id] = Accounts { holders: 1, status: Status::Fresh, incomplete: false };
        id
    }

    #[cold]
    fn grow(&mut self) -> NodeId {
        let mut ids = self.slots.grow();
        let first = ids.next().expect("growing adds slots");
        if first.offset() == 0 {
            self.places.push(Vec::with_capacity(chunk_nodes(first.chunk())));
        }
        self.places[first.chunk()].resize(first.offset() + 1 + ids.len(), Place::default());
        self.vacant.extend(ids.rev());
        first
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
    fn memory_bytes(&self, id: NodeId) -> usize {
        NODE_BYTES + self.warm_leaf(id).map_or(0, Leaf::memory_bytes)
    }

    #[inline]
    pub(crate) fn prefetch(&self, id: NodeId) {
        self.slots.prefetch(id);
    }

    pub(crate) fn prefetch_with_place(&self, id: NodeId) {
        self.prefetch(id);
        prefetch_index(&self.places[id.chunk()], id.offset());
    }

    pub(crate) fn capacity(&self) -> usize {
        self.places.iter().map(Vec::len).sum()
    }

    pub(crate) fn advance_hand(&mut self) -> NodeId {
        *self.hand.insert(self.slots.after(self.hand))
    }

    #[inline]
    pub(crate) fn set_status(&mut self, id: NodeId, status: Status) {
        match [std::mem::replace(&mut self[id].status, status), status].map(|it| it == Status::Saved) {
            [true, false] => self.unsaved_bytes += self.memory_bytes(id),
            [false, true] => {
                self.unsaved_bytes -= self.memory_bytes(id);
                self.unswept_bytes += self.memory_bytes(id);
            }
            _ => {}
        }
    }

    /// Brings a cold node into memory.
    pub(crate) fn load(&mut self, id: NodeId, content: Content) {
        self.resident_bytes += content.leaf_memory_bytes();
        self.unswept_bytes += content.leaf_memory_bytes();
        self.slots.store(id, content);
        self.slots.nodes().mark_used(id);
    }

    /// Takes a saved node out of memory. A branch's children must be cold or missing, and have no other holder.
    pub(crate) fn evict(&mut self, id: NodeId) {
        self.resident_bytes -= self.memory_bytes(id) - NODE_BYTES;
        for child in self.branch(id).into_iter().flat_map(|branch| branch.children) {
            self[child].holders = 0;
            self.resident_bytes -= NODE_BYTES;
        }
        self.slots.evict(id, self.place(id));
    }

    /// Frees what has been evicted, unless a reader may still have it.
    pub(crate) fn reclaim(&mut self) {
        self.slots.reclaim(&mut self.vacant);
    }

    pub(crate) fn share_segments(&mut self, segments: &Segments) {
        self.slots.share_segments(segments, &mut self.vacant);
    }

    /// Of a node that is saved or being written.
    pub(crate) fn place(&self, id: NodeId) -> Place {
        self.places[id.chunk()][id.offset()]
    }

    pub(crate) fn set_place(&mut self, id: NodeId, place: Place) {
        self.places[id.chunk()][id.offset()] = place;
    }

    /// The segments that any node in memory, or anything under it, may be read from.
    pub(crate) fn segments_in_use(&self) -> u64 {
        let is_placed = |id: &NodeId| {
            self[*id].holders > 0 && matches!(self[*id].status, Status::Writing | Status::Saved)
        };
        self.slots.ids().filter(is_placed).fold(0, |segments, id| segments | self.place(id).segments())
    }

    #[inline]
    pub(crate) fn hold(&mut self, id: NodeId) -> NodeId {
        self[id].holders += 1;
        id
    }

    /// Gives up one hold. Breadth first, so that the cache misses overlap.
    pub(crate) fn release(&mut self, id: NodeId) {
        self.releasing.push_back(id);
        while let Some(id) = self.releasing.pop_front() {
            let accounts = &mut self[id];
            accounts.holders -= 1;
            if accounts.holders > 0 {
                continue;
            }
            let (saved, mut bytes) = (accounts.status == Status::Saved, NODE_BYTES);
            match self.slots.vacate(id) {
                Some(Content::Branch(Branch { children: [left, right], .. })) => {
                    for child in [left, right] {
                        self.prefetch(child);
                        self.releasing.push_back(child);
                    }
                }
                Some(Content::Leaf(leaf)) => {
                    bytes += leaf.as_leaf().memory_bytes();
                    self.spares.keep(leaf);
                }
                None => {}
            }
            self.resident_bytes -= bytes;
            self.unsaved_bytes -= if saved { 0 } else { bytes };
            self.path_top.take_if(|top| *top == id);
            self.vacant.push(id);
        }
    }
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
