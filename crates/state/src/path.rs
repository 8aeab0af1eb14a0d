//! Names for the nodes on the way to a key, which are the same on every replica.

use tess_crypto::Hash;

use crate::State;
use crate::leaf::{BUCKET_BYTES_MAX, HEADER_BYTES};
use crate::position::Span;

/// About what a branch takes in memory, with the stubs of its children.
const BRANCH_BYTES: usize = 256;
/// A name spells out so many bytes of a key.
const SPELLED_BYTES: usize = 14;
/// Below those bytes come a flag, eight bits of the position, the side and the logarithm of the size.
const IS_HASHED: u128 = 1 << 15;
const POSITION_SHIFT: u32 = SIZE_BITS + 1;
const SIZE_BITS: u32 = 5;

/// Stands for a node's place in a subtree and its rough size. Rewriting a value leaves it as it was.
///
/// A cell chooses its keys, and would gain from nodes that share a name. So a name is the bits that all keys under the node
/// share, or a cryptographic hash if those are too many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NodeName(pub u128);

impl NodeName {
    #[inline]
    fn new(span: Span, prefix_len: usize, bytes: usize) -> Self {
        let position = usize::from(span.position.number()) - 16 * prefix_len;
        let (byte, bit) = (position / 16, position % 16);
        let place = if byte < SPELLED_BYTES {
            let shared_bits = 8 * byte + bit.saturating_sub(1);
            first_bytes(&span.anchor[prefix_len..]) & !(u128::MAX >> shared_bits)
                | (position << POSITION_SHIFT | span.side << SIZE_BITS) as u128
        } else {
            let (stem, last) = span.first_key_parts();
            hashed(&[stem, last.as_slice(), &span.position.number().to_le_bytes()])
        };
        Self(place | u128::from(bytes.next_power_of_two().ilog2()))
    }

    /// A name that no node has, for something else of that size.
    pub const fn reserved(bytes: u64) -> Self {
        Self(IS_HASHED | 1 << SIZE_BITS | bytes.ilog2() as u128)
    }

    /// The name for the same place in another subtree, so that several can share a list.
    pub fn in_subtree(self, prefix: &[u8]) -> Self {
        Self(hashed(&[prefix, &self.0.to_le_bytes()]) | u128::from(self.bytes().ilog2()))
    }

    /// About how much memory the node takes.
    pub fn bytes(self) -> u64 {
        1 << (self.0 % (1 << SIZE_BITS))
    }
}

/// The first 16 bytes, highest first, with zeros for those that are missing.
#[inline]
fn first_bytes(key: &[u8]) -> u128 {
    let (mut bytes, len) = ([0; 16], key.len().min(16));
    bytes[..len].copy_from_slice(&key[..len]);
    u128::from_be_bytes(bytes)
}

#[cold]
fn hashed(parts: &[&[u8]]) -> u128 {
    first_bytes(&Hash::of(&parts.concat()).0[..SPELLED_BYTES]) | IS_HASHED
}

impl State {
    /// Shows `visit` the nodes that a read of `key` needs, from its leaf upwards, while it returns true. It leaves out the top of
    /// the subtree whose keys share `prefix_len` bytes, and all above that. Returns the leaf's depth in the whole trie.
    ///
    /// Both depend only on the key and the state's contents. This adds nothing to [`State::levels_descended`].
    #[inline]
    pub fn visit_path(
        &mut self,
        key: &[u8],
        prefix_len: usize,
        mut visit: impl FnMut(NodeName) -> bool,
    ) -> u64 {
        let depth = self.attempt(|trie, root| {
            let Some(root) = *root else { return Ok(0) };
            let (leaf, _) = trie.seek(root, key)?;
            let (leaf, depth) = (trie.nodes.leaf(leaf), trie.path.len() as u64);
            trie.levels_descended -= depth;
            let (anchor, mut bytes) =
                (leaf.first_key(), leaf.bytes().len().max(HEADER_BYTES + BUCKET_BYTES_MAX));
            let mut steps =
                trie.path.iter().rev().take_while(|step| step.branch.position.byte() >= prefix_len);
            steps.all(|step| {
                let span = Span { anchor, position: step.branch.position, side: step.side };
                visit(NodeName::new(span, prefix_len, std::mem::replace(&mut bytes, BRANCH_BYTES)))
            });
            Ok(depth)
        });
        depth.unwrap_or(0)
    }
}
