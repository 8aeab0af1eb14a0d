//! The memory budget, and bringing [evicted](crate::eviction) nodes back.
//!
//! That happens in place, so every version that shares a node sees the change. A page is loaded whole. A twig is opened one
//! branch at a time, and the sides that are not taken stay ranges of it.
//!
//! Only the owner does it. A reader loads records for itself, and then offers them to the owner.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use tess_crypto::Hash;

use crate::arena::Arena;
use crate::eviction::{Evictable, Mark, RESERVED_BYTES_MAX};
use crate::slots::{Body, Branch, Content, NodeId};
use crate::store::{PageNode, Record, Stored};
use crate::trie::Trie;
use crate::{Error, State, lock};

/// More than the nodes that a full block of the sale adds.
const HEADROOM_BYTES_MAX: usize = 32 << 20;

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
        self.nodes.load_record(id, record, Mark::USED, 0);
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
                nodes.load_record(id, record, Mark::USED, 0);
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
                // The read that loaded a page does not show that it will be used again.
                nodes.load_record(id, record, if mark.is_reservation() { mark } else { Mark::NONE }, opened);
            } else if let Some(leaf) = id.filter(|id| nodes.warm_leaf(*id).is_some()) {
                nodes.slots.nodes().mark(leaf, mark);
            }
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
    /// A page of one leaf gets the mark. In a page of several buckets, the `opened` nodes do, which are given as bits.
    fn load_record(&mut self, id: NodeId, record: Record, mark: Mark, opened: u32) {
        let is_new = !matches!(record, Record::Branch(..)) && !self.queues.was_evicted_lately(self.hash(id));
        let note_leaf = |this: &mut Self, leaf, mark| {
            this.slots.set_on_trial(leaf, is_new);
            this.slots.nodes().mark(leaf, if is_new || mark != Mark::NONE { mark } else { Mark::USED });
        };
        let content = match record {
            Record::Branch(position, children) => {
                let children = children.map(|(hash, stored)| self.add_cold(hash, stored));
                Content::Branch(Branch { position, children })
            }
            Record::Leaf(leaf) => {
                note_leaf(self, id, mark);
                Content::Leaf(leaf)
            }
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
                    if self.is_leaf(inner) {
                        note_leaf(self, inner, if opened >> ids.len() & 1 == 1 { mark } else { Mark::NONE });
                    }
                    ids.push(inner);
                }
                content(top, &ids)
            }
        };
        self.load(id, content);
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

    /// What should be evicted. Sweeps come before a block's nodes do, so they leave room for those.
    #[inline]
    pub(crate) fn excess_bytes(&self) -> usize {
        self.cache_bytes().saturating_sub(self.budget_bytes - self.slack_bytes().min(HEADROOM_BYTES_MAX))
    }

    /// So much over the budget is not worth any extra work.
    #[inline]
    pub(crate) fn slack_bytes(&self) -> usize {
        self.budget_bytes / 16
    }

    /// Whether to take in what a reader has loaded. During a block not all of it could be evicted again, and on a slow disk a
    /// block can last long.
    pub(crate) fn has_room_for_loads(&self, mark: Mark) -> bool {
        self.evictable == Evictable::All
            || self.excess_bytes() <= self.slack_bytes()
            || (mark.is_reservation() && self.reserved_excess_bytes() <= RESERVED_BYTES_MAX)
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
        self.excess_bytes() > self.pinned_excess_bytes_max() && self.unsaved_bytes > self.room_bytes() / 4
    }

    /// It leaves room for reservations.
    pub(crate) fn pinned_excess_bytes_max(&self) -> usize {
        (self.budget_bytes / 2).min(RESERVED_BYTES_MAX + self.slack_bytes())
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
