//! Names for the leaves of the trie, which are the same on every replica.

use tess_crypto::Hash;

use crate::State;
use crate::leaf::{BUCKET_BYTES_MAX, HEADER_BYTES};
use crate::position::Span;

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
    /// The name of the leaf that a read of `key` needs, and its depth in the whole trie. It has no name unless it lies below the
    /// top of the subtree whose keys share `prefix_len` bytes.
    ///
    /// Both depend only on the key and the state's contents. This adds nothing to [`State::levels_descended`].
    #[inline]
    pub fn leaf_of(&mut self, key: &[u8], prefix_len: usize) -> (Option<NodeName>, u64) {
        let found = self.attempt(|trie, root| {
            let Some(root) = *root else { return Ok((None, 0)) };
            let (leaf, _) = trie.seek(root, key)?;
            let (leaf, depth) = (trie.nodes.leaf(leaf), trie.path.len() as u64);
            trie.levels_descended -= depth;
            let step = trie.path.last().filter(|step| step.branch.position.byte() >= prefix_len);
            let name = step.map(|step| {
                let span = Span { anchor: leaf.first_key(), position: step.branch.position, side: step.side };
                NodeName::new(span, prefix_len, leaf.bytes().len().max(HEADER_BYTES + BUCKET_BYTES_MAX))
            });
            Ok((name, depth))
        });
        found.unwrap_or((None, 0))
    }
}
