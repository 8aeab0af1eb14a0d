//! Cutting a witness down to some of its keys, without the state that it came from.

use tess_crypto::Hash;

use crate::hashing;
use crate::position::Position;
use crate::wire::{self, Fold, Malformed, Tip};

/// A witness with the hash of every node, from which any number of smaller witnesses can be made without hashing.
pub struct Pruner<'a> {
    /// Children come before their parent, so the root is last.
    nodes: Vec<(Hash, Shape<'a>)>,
}

enum Shape<'a> {
    Tip(Tip<'a>),
    Branch(Position, [usize; 2]),
}

impl<'a> Pruner<'a> {
    pub fn new(witness: &'a [u8]) -> Result<Self, Malformed> {
        let mut pruner = Self { nodes: Vec::with_capacity(64) };
        wire::fold(witness, &mut pruner)?;
        Ok(pruner)
    }

    /// A witness with the same root that shows only the leaves of `keys`.
    ///
    /// The keys must be sorted, and the original must show them, or the result may not be a valid witness.
    pub fn keep(&self, keys: &[&[u8]]) -> Vec<u8> {
        let (mut out, mut unwritten) = (Vec::with_capacity(2048), vec![(self.nodes.len() - 1, keys)]);
        while let Some((node, keys)) = unwritten.pop() {
            match &self.nodes[node] {
                (hash, _) if keys.is_empty() => Tip::Pruned(*hash).write(&mut out),
                (_, Shape::Tip(tip)) => tip.write(&mut out),
                (_, Shape::Branch(position, [left, right])) => {
                    wire::write_branch(*position, &mut out);
                    let (low, high) = keys.split_at(keys.partition_point(|key| position.side(key) == 0));
                    unwritten.extend([(*right, high), (*left, low)]);
                }
            }
        }
        out
    }

    fn push(&mut self, hash: Hash, shape: Shape<'a>) -> usize {
        self.nodes.push((hash, shape));
        self.nodes.len() - 1
    }
}

impl<'a> Fold<'a> for Pruner<'a> {
    type Output = usize;

    fn tip(&mut self, tip: Tip<'a>) -> usize {
        self.push(tip.hash(), Shape::Tip(tip))
    }

    fn branch(&mut self, position: Position, sides: [usize; 2]) -> usize {
        let hash = hashing::branch(position, sides.map(|side| self.nodes[side].0));
        self.push(hash, Shape::Branch(position, sides))
    }
}
