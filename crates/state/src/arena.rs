//! Where nodes live: one cache line each, named by index, and counted, so that versions can share
//! them and each is freed with the last version that uses it.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use tess_crypto::Hash;

use crate::leaf::Leaf;
use crate::position::Position;

/// The arena grows a chunk at a time, since moving all of it would hold up a block.
const CHUNK_NODES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(u32);

#[derive(Clone, Copy)]
pub(crate) struct Branch {
    pub(crate) position: Position,
    pub(crate) children: [NodeId; 2],
}

pub(crate) enum Body {
    Branch(Branch),
    Leaf(Leaf),
    Vacant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    /// Changed since the last commit: it has no hash yet, and only the working copy holds it.
    Fresh,
    Hashed,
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
}

const _: () = assert!(size_of::<Node>() == 64);

impl Node {
    fn new(body: Body) -> Self {
        Self { hash: Hash::default(), body, holders: 1, status: Status::Fresh, show: Show::Hash }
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

#[derive(Default)]
pub(crate) struct Arena {
    chunks: Vec<Box<[Node; CHUNK_NODES]>>,
    vacant: Vec<NodeId>,
    releasing: VecDeque<NodeId>,
}

impl Arena {
    /// Adds a fresh node, held by the caller. A branch takes over the caller's hold on its children.
    pub(crate) fn add(&mut self, body: Body) -> NodeId {
        let id = self.vacant.pop().unwrap_or_else(|| self.grow());
        self[id] = Node::new(body);
        id
    }

    #[cold]
    fn grow(&mut self) -> NodeId {
        let first = (self.chunks.len() * CHUNK_NODES) as u32;
        self.chunks.push(Box::new(std::array::from_fn(|_| Node::new(Body::Vacant))));
        self.vacant.extend((first + 1..first + CHUNK_NODES as u32).rev().map(NodeId));
        NodeId(first)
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
            if node.holders == 0 {
                if let Body::Branch(branch) = std::mem::replace(&mut node.body, Body::Vacant) {
                    self.releasing.extend(branch.children);
                }
                self.vacant.push(id);
            }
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
        &self.chunks[index as usize / CHUNK_NODES][index as usize % CHUNK_NODES]
    }
}

impl IndexMut<NodeId> for Arena {
    #[inline]
    fn index_mut(&mut self, NodeId(index): NodeId) -> &mut Node {
        &mut self.chunks[index as usize / CHUNK_NODES][index as usize % CHUNK_NODES]
    }
}
