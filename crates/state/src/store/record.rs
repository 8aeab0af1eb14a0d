//! What opening a cold node gives, and the records of pages.
//!
//! A *page* is a subtree that is read and written as one: a leaf, or a few buckets. A leaf is written as in a witness, or
//! [packed](packing) if that is shorter. A page of several buckets is each one's record after its length, and its branches follow
//! from their keys. A page's hash is its checksum.

use tess_crypto::Hash;

use super::packing;
use super::place::Stored;
use crate::hashing;
use crate::leaf::{Leaf, OwnedLeaf, POOLED_BYTES_MAX};
use crate::position::Position;
use crate::slots::Branch;
use crate::wire::{Reader, Tip};

/// A page of several buckets has at most so many rows. Small rows change often for their bytes, so they stay in single buckets.
pub(super) const PAGE_ROWS_MAX: usize = 16;

pub(crate) enum Record {
    Branch(Position, [(Hash, Stored); 2]),
    Leaf(OwnedLeaf),
    /// The nodes of a page of several buckets, each after its children.
    Buckets(Vec<(Hash, PageNode)>),
}

pub(crate) enum PageNode {
    Leaf(OwnedLeaf),
    Branch(Branch<u8>),
}

impl Record {
    pub(super) fn write_page(leaves: &[Leaf], may_pack: bool, out: &mut Vec<u8>) {
        if let [only] = leaves {
            return write_leaf(*only, may_pack, out);
        }
        for leaf in leaves {
            out.extend([0; 2]);
            let start = out.len();
            write_leaf(*leaf, may_pack, out);
            let length = (out.len() - start) as u16;
            out[start - 2..start].copy_from_slice(&length.to_le_bytes());
        }
    }

    /// The caller must still check the node's hash.
    pub(super) fn read_leaf(bytes: &[u8]) -> Option<Self> {
        read_leaf(bytes).map(Self::Leaf)
    }

    /// As above.
    pub(super) fn read_buckets(mut bytes: &[u8]) -> Option<Self> {
        let mut leaves = Vec::new();
        while let Some((length, rest)) = bytes.split_first_chunk().filter(|_| leaves.len() < PAGE_ROWS_MAX) {
            let record;
            (record, bytes) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
            leaves.push(read_leaf(record)?);
        }
        let partings = leaves
            .windows(2)
            .map(|pair| Position::parting(pair[0].as_leaf().first_key(), pair[1].as_leaf().first_key()));
        let partings = partings.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        let mut nodes = Vec::with_capacity(2 * leaves.len());
        build(&mut leaves.into_iter(), &partings, &mut nodes)?;
        Some(Self::Buckets(nodes))
    }

    pub(super) fn hash(&mut self) -> Hash {
        match self {
            Self::Branch(position, [left, right]) => hashing::branch(*position, [left.0, right.0]),
            Self::Leaf(leaf) => leaf.seal(),
            Self::Buckets(nodes) => nodes[nodes.len() - 1].0,
        }
    }

    /// Replaces its large leaves by copies that this thread has allocated. The table copies the others itself.
    pub(crate) fn reallocate_leaves(&mut self) {
        if let Self::Leaf(leaf) = self
            && leaf.as_leaf().bytes().len() > POOLED_BYTES_MAX
        {
            *leaf = leaf.as_leaf().to_owned_leaf();
        }
    }

    /// In the order of their keys.
    pub(crate) fn leaves(&self) -> impl Iterator<Item = Leaf<'_>> {
        let (only, nodes) = match self {
            Self::Branch(..) => (None, &[][..]),
            Self::Leaf(leaf) => (Some(leaf), &[][..]),
            Self::Buckets(nodes) => (None, &nodes[..]),
        };
        let buckets = nodes.iter().filter_map(|(_, node)| match node {
            PageNode::Leaf(leaf) => Some(leaf),
            PageNode::Branch(_) => None,
        });
        buckets.chain(only).map(OwnedLeaf::as_leaf)
    }
}

/// Adds the subtree of the next leaves, which have these partings between them, and returns the index of its top.
fn build(
    leaves: &mut impl Iterator<Item = OwnedLeaf>,
    partings: &[Position],
    nodes: &mut Vec<(Hash, PageNode)>,
) -> Option<u8> {
    let node = match partings.iter().copied().enumerate().min_by_key(|(_, position)| *position) {
        None => leaves.next().map(|mut leaf| (leaf.seal(), PageNode::Leaf(leaf)))?,
        Some((at, position)) => {
            let children =
                [build(leaves, &partings[..at], nodes)?, build(leaves, &partings[at + 1..], nodes)?];
            let hash = hashing::branch(position, children.map(|child| nodes[usize::from(child)].0));
            (hash, PageNode::Branch(Branch { position, children }))
        }
    };
    nodes.push(node);
    Some(nodes.len() as u8 - 1)
}

fn write_leaf(leaf: Leaf, may_pack: bool, out: &mut Vec<u8>) {
    let start = out.len();
    if let Some(run) = leaf.run().filter(|_| may_pack) {
        packing::pack(run, out);
        if out.len() - start <= run.len() {
            return;
        }
        out.truncate(start);
    }
    Tip::whole(leaf).write(out);
}

fn read_leaf(bytes: &[u8]) -> Option<OwnedLeaf> {
    match bytes.split_first()? {
        (&packing::TAG, packed) => packing::unpack(packed),
        (tag, rest) => Reader(rest).tip(*tag).ok()?.to_leaf(),
    }
}
