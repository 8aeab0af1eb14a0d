//! Where nodes live: one cache line each, named by index, and counted, so that versions can share
//! them and each is freed with the last version that uses it.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use prefetch_index::prefetch_index;
use tess_crypto::Hash;

use crate::leaf::{Leaf, Spares};
use crate::position::Position;
use crate::store::Place;

/// How many vacant nodes are added at a time.
const GROWTH_NODES: usize = 1024;
/// Moving a large arena would hold up a block. So at this size it reserves address space for twice what its budget
/// has room for. That takes no memory until it is used.
const RESERVING_FROM_NODES: usize = 1 << 16;
const RESERVED_NODES_MAX: usize = 1 << 26;
/// A write takes a path's worth of vacant nodes at once, so they are asked for further ahead than that.
const VACANT_LOOKAHEAD: usize = 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(u32);

#[derive(Clone, Copy)]
pub(crate) struct Branch {
    pub(crate) position: Position,
    pub(crate) children: [NodeId; 2],
}

pub(crate) enum Body {
    Branch(Branch),
    Leaf(Leaf),
    /// Evicted, with all that is under it.
    Cold,
    /// Not yet downloaded. Only drafts have these.
    Missing,
    Vacant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    /// Changed since the last commit: it has no hash yet, and only the working copy holds it.
    Fresh,
    Hashed,
    /// It has a place, in a part that is not yet on disk.
    Writing,
    Saved,
}

/// How much of a node the witness being built must show.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Show {
    Hash,
    /// All but a blob's value.
    Keys,
    Values,
}

#[repr(align(64))]
pub(crate) struct Node {
    pub(crate) hash: Hash,
    pub(crate) body: Body,
    /// How many branches and roots point here.
    pub(crate) holders: u32,
    pub(crate) status: Status,
    pub(crate) show: Show,
    /// Read since the eviction sweep last passed.
    pub(crate) used: bool,
    /// It is missing, or something under it is.
    pub(crate) incomplete: bool,
}

const _: () = assert!(size_of::<Node>() == 64);

impl Node {
    fn new(body: Body) -> Self {
        Self {
            hash: Hash::default(),
            body,
            holders: 1,
            status: Status::Fresh,
            show: Show::Hash,
            used: false,
            incomplete: false,
        }
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of::<Place>() + self.leaf().map_or(0, Leaf::memory_bytes)
    }

    pub(crate) fn branch(&self) -> Option<Branch> {
        match self.body {
            Body::Branch(branch) => Some(branch),
            _ => None,
        }
    }

    pub(crate) fn leaf(&self) -> Option<&Leaf> {
        match &self.body {
            Body::Leaf(leaf) => Some(leaf),
            _ => None,
        }
    }
}

pub(crate) struct Arena {
    nodes: Vec<Node>,
    /// Apart from the nodes, because reads and writes of warm ones never need them.
    places: Vec<Place>,
    vacant: Vec<NodeId>,
    releasing: VecDeque<NodeId>,
    /// Every fresh node of the working copy, and some that have been freed since.
    pub(crate) fresh: Vec<NodeId>,
    pub(crate) spares: Spares,
    /// The node that the trie's path starts from, until that is freed or anything is evicted.
    pub(crate) path_top: Option<NodeId>,
    /// Where the eviction sweep is.
    hand: usize,
    pub(crate) budget_bytes: usize,
    pub(crate) resident_bytes: usize,
    pub(crate) unsaved_bytes: usize,
    /// What has come into memory, or been saved, since the last eviction sweep.
    pub(crate) unswept_bytes: usize,
}

impl Default for Arena {
    fn default() -> Self {
        Self {
            nodes: Vec::new(),
            places: Vec::new(),
            vacant: Vec::new(),
            releasing: VecDeque::new(),
            fresh: Vec::new(),
            spares: Spares::default(),
            path_top: None,
            hand: 0,
            budget_bytes: usize::MAX,
            resident_bytes: 0,
            unsaved_bytes: 0,
            unswept_bytes: 0,
        }
    }
}

impl Arena {
    /// Adds a fresh node, held by the caller. A branch takes over the caller's hold on its children.
    ///
    /// Passed through memory, `body` could not be read back until every earlier write had reached the cache.
    #[inline(always)]
    pub(crate) fn add(&mut self, body: Body) -> NodeId {
        let id = self.vacant.pop().unwrap_or_else(|| self.grow());
        self.vacant.iter().nth_back(VACANT_LOOKAHEAD).into_iter().for_each(|soon| self.prefetch(*soon));
        let node = Node::new(body);
        self.resident_bytes += node.memory_bytes();
        self.unsaved_bytes += node.memory_bytes();
        self.unswept_bytes += node.memory_bytes();
        // The vacant node owns nothing, and looking at it to drop it would wait for a cache miss.
        std::mem::forget(std::mem::replace(&mut self[id], node));
        id
    }

    /// Adds a node that the next commit must hash.
    #[inline(always)]
    pub(crate) fn add_fresh(&mut self, body: Body) -> NodeId {
        let id = self.add(body);
        self.fresh.push(id);
        id
    }

    /// Adds a node that is on disk, or missing.
    pub(crate) fn add_cold(&mut self, hash: Hash, place: Place) -> NodeId {
        let id = self.add(if place == Place::MISSING { Body::Missing } else { Body::Cold });
        (self[id].hash, self[id].incomplete) = (hash, place.is_incomplete());
        self.set_place(id, place);
        self.set_status(id, Status::Saved);
        id
    }

    #[cold]
    fn grow(&mut self) -> NodeId {
        let (first, end) = (self.capacity(), self.capacity() + GROWTH_NODES);
        if first == RESERVING_FROM_NODES {
            let room = (self.budget_bytes / size_of::<Node>() * 2).min(RESERVED_NODES_MAX);
            // Without the space, they grow by moving.
            _ = (self.nodes.try_reserve(room), self.places.try_reserve(room));
        }
        self.nodes.resize_with(end, || Node::new(Body::Vacant));
        self.places.resize(end, Place::default());
        self.vacant.extend((first as u32 + 1..end as u32).rev().map(NodeId));
        NodeId(first as u32)
    }

    #[inline]
    pub(crate) fn prefetch(&self, NodeId(index): NodeId) {
        prefetch_index(&self.nodes, index as usize);
    }

    pub(crate) fn prefetch_with_place(&self, id @ NodeId(index): NodeId) {
        self.prefetch(id);
        prefetch_index(&self.places, index as usize);
    }

    pub(crate) fn capacity(&self) -> usize {
        self.nodes.len()
    }

    pub(crate) fn advance_hand(&mut self) -> NodeId {
        self.hand = if self.hand + 1 < self.capacity() { self.hand + 1 } else { 0 };
        NodeId(self.hand as u32)
    }

    #[inline]
    pub(crate) fn set_status(&mut self, id: NodeId, status: Status) {
        let bytes = self[id].memory_bytes();
        if std::mem::replace(&mut self[id].status, status) == Status::Saved {
            self.unsaved_bytes += bytes;
        }
        if status == Status::Saved {
            self.unsaved_bytes -= bytes;
            self.unswept_bytes += bytes;
        }
    }

    /// Brings a saved node into memory, or takes it out.
    pub(crate) fn swap_body(&mut self, id: NodeId, body: Body) {
        self.resident_bytes -= self[id].memory_bytes();
        self[id].body = body;
        self.resident_bytes += self[id].memory_bytes();
        self.unswept_bytes += self[id].leaf().map_or(0, Leaf::memory_bytes);
    }

    /// Of a node that is saved or being written.
    pub(crate) fn place(&self, NodeId(index): NodeId) -> Place {
        self.places[index as usize]
    }

    pub(crate) fn set_place(&mut self, NodeId(index): NodeId, place: Place) {
        self.places[index as usize] = place;
    }

    /// The segments that any node in memory, or anything under it, may be read from.
    pub(crate) fn segments_in_use(&self) -> u64 {
        let is_placed =
            |node: &Node| node.holders > 0 && matches!(node.status, Status::Writing | Status::Saved);
        let placed = self.nodes.iter().zip(&self.places).filter(|(node, _)| is_placed(node));
        placed.fold(0, |segments, (_, place)| segments | place.segments())
    }

    /// Tells without reading the disk.
    pub(crate) fn is_leaf(&self, id: NodeId) -> bool {
        match self[id].body {
            Body::Leaf(_) => true,
            Body::Cold => self.place(id).is_leaf(),
            _ => false,
        }
    }

    pub(crate) fn hold(&mut self, id: NodeId) -> NodeId {
        self[id].holders += 1;
        id
    }

    /// Gives up one hold. Breadth first, so that the cache misses overlap.
    pub(crate) fn release(&mut self, id: NodeId) {
        self.releasing.push_back(id);
        while let Some(id) = self.releasing.pop_front() {
            let node = &mut self[id];
            node.holders -= 1;
            if node.holders > 0 {
                continue;
            }
            let (bytes, saved) = (node.memory_bytes(), node.status == Status::Saved);
            match std::mem::replace(&mut node.body, Body::Vacant) {
                Body::Branch(Branch { children: [left, right], .. }) => {
                    for child in [left, right] {
                        self.prefetch(child);
                        self.releasing.push_back(child);
                    }
                }
                Body::Leaf(leaf) => self.spares.keep(leaf),
                _ => {}
            }
            self.resident_bytes -= bytes;
            self.unsaved_bytes -= if saved { 0 } else { bytes };
            self.path_top.take_if(|top| *top == id);
            self.vacant.push(id);
        }
    }

    /// The leaf that a descent has just ended at.
    pub(crate) fn leaf(&self, id: NodeId) -> &Leaf {
        self[id].leaf().expect("a descent ends at a leaf in memory")
    }
}

impl Index<NodeId> for Arena {
    type Output = Node;

    #[inline]
    fn index(&self, NodeId(index): NodeId) -> &Node {
        &self.nodes[index as usize]
    }
}

impl IndexMut<NodeId> for Arena {
    #[inline]
    fn index_mut(&mut self, NodeId(index): NodeId) -> &mut Node {
        &mut self.nodes[index as usize]
    }
}
