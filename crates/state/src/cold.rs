//! Keeping to the memory budget: saved nodes are evicted, and checked when they are read back.
//!
//! Both happen in place, so every version that shares a node sees the change. A branch is evicted
//! only when its children are cold and nothing else holds them. So no record has two nodes in one
//! version's lineage, and moving a record means changing one place.

use crate::Error;
use crate::arena::{Arena, Body, Branch, NodeId, Status};
use crate::store::Record;
use crate::trie::Trie;

impl Trie {
    /// Reads a cold node back. Its children come in cold.
    #[cold]
    pub(crate) fn warm(&mut self, id: NodeId) -> Result<Option<Branch>, Error> {
        let place = self.nodes.place(id);
        self.records_read += 1;
        let record = self.segments.read_in_run(place, self.nodes[id].hash, &mut self.last_run)?;
        let body = match record {
            Record::Branch(position, children) => {
                let children = children.map(|(hash, place)| self.nodes.add_cold(hash, place));
                Body::Branch(Branch { position, children })
            }
            Record::Leaf(leaf) => Body::Leaf(leaf),
        };
        self.nodes.swap_body(id, body);
        self.nodes[id].used = true;
        Ok(self.nodes[id].branch())
    }
}

impl Arena {
    /// Sweeps round like a clock's hand, evicting what has not been used since it last passed.
    /// It gives up once it has done work in proportion to the growth since the last sweep.
    #[inline]
    pub(crate) fn evict_to_budget(&mut self) {
        let steps = std::mem::take(&mut self.unswept_bytes) / 4;
        if self.resident_bytes > self.budget_bytes {
            self.sweep(steps.min(2 * self.capacity()));
        }
    }

    fn sweep(&mut self, steps: usize) {
        self.path_top = None;
        for _ in 0..steps {
            let id = self.advance_hand();
            let node = &mut self[id];
            if node.status != Status::Saved || std::mem::take(&mut node.used) {
                continue;
            }
            let is_stub =
                |id: &NodeId| matches!(self[*id].body, Body::Cold | Body::Missing) && self[*id].holders == 1;
            match self[id].body {
                Body::Leaf(_) => {}
                Body::Branch(Branch { children, .. }) if children.iter().all(is_stub) => {
                    children.into_iter().for_each(|child| self.release(child));
                }
                _ => continue,
            }
            self.swap_body(id, Body::Cold);
            if self.resident_bytes <= self.budget_bytes {
                return;
            }
        }
    }

    /// Whether unsaved nodes take up half of the budget.
    pub(crate) fn is_pressed(&self) -> bool {
        self.unsaved_bytes > self.budget_bytes / 2
    }
}
