//! Names for the nodes on the way to a key, which are the same on every replica.

use std::ops::ControlFlow;

use tess_crypto::Hash;

use crate::State;
use crate::leaf::{BUCKET_BYTES_MAX, HEADER_BYTES};
use crate::position::Span;
use crate::walk::Walk;

/// About what a branch takes in memory, with the stubs of its children.
const BRANCH_BYTES: usize = 256;
/// So many low bits of a name give the node's size.
const SIZE_BITS: u32 = 5;

/// Stands for a node's place in the trie and its rough size. Rewriting a value leaves it as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeName(pub u64);

impl NodeName {
    /// The hash is a cryptographic one, since a cell chooses its keys and would gain from nodes that share a name.
    fn new(span: Span, bytes: usize) -> Self {
        let mut place = span.first_key();
        place.extend(span.position.number().to_le_bytes());
        let Hash(hash) = Hash::of(&place);
        let number = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        Self(number << SIZE_BITS | u64::from(bytes.next_power_of_two().ilog2()))
    }

    /// About how much memory the node takes.
    pub fn bytes(self) -> u64 {
        1 << (self.0 % (1 << SIZE_BITS))
    }
}

impl State {
    /// Shows `visit` the nodes that a read of `key` needs, from its leaf upwards, until that breaks. Returns the leaf's depth.
    ///
    /// Both depend only on the key and the state's contents. This adds nothing to [`State::levels_descended`].
    pub fn visit_path(&mut self, key: &[u8], mut visit: impl FnMut(NodeName) -> ControlFlow<()>) -> u64 {
        let depth = self.attempt(|trie, root| {
            let Some(root) = *root else { return Ok(0) };
            let leaf = trie.descend(root, key)?;
            let (leaf, depth) = (trie.nodes.leaf(leaf), trie.path.len() as u64);
            trie.levels_descended -= depth;
            let (anchor, mut bytes) =
                (leaf.first_key(), leaf.bytes().len().max(HEADER_BYTES + BUCKET_BYTES_MAX));
            _ = trie.path.iter().rev().try_for_each(|step| {
                let span = Span { anchor, position: step.branch.position, side: step.side };
                visit(NodeName::new(span, std::mem::replace(&mut bytes, BRANCH_BYTES)))
            });
            Ok(depth)
        });
        depth.unwrap_or(0)
    }
}
