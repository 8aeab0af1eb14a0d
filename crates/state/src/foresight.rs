//! Fetching the ways to several keys into the processor's cache at once.
//!
//! One descent is a chain of cache misses, each waiting for the one before. Several descents in step wait together.

use crate::State;
use crate::arena::Body;

/// About as many misses as a core can have outstanding.
pub const FORESEEN_KEYS: usize = 16;

impl State {
    /// A hint that these keys are about to be read or written. It changes nothing, and does not touch the disk.
    pub fn foresee(&self, keys: &[impl AsRef<[u8]>]) {
        let (Some(root), nodes) = (self.working, &self.trie.nodes) else { return };
        let mut walkers: Vec<_> = keys.iter().map(|key| (root, key.as_ref())).collect();
        while !walkers.is_empty() {
            walkers.retain_mut(|(id, key)| match &nodes[*id].body {
                Body::Branch(branch) => {
                    // A write needs the sibling too, for its count and its hash.
                    branch.children.iter().for_each(|child| nodes.prefetch(*child));
                    *id = branch.children[branch.position.side(key)];
                    true
                }
                Body::Leaf(leaf) => {
                    leaf.prefetch();
                    false
                }
                _ => false,
            });
        }
    }
}
