//! The notarized blocks that descend from the newest finalized one.

use std::collections::BTreeMap;
use std::{iter, mem};

use tess_protocol::{Block, BlockHash, Height};
use tess_signer::Notarized;

use crate::Quorum;

/// A block's height and hash.
pub(crate) type Place = (Height, BlockHash);

pub(crate) fn parent_of(block: &Block) -> Place {
    (block.height.minus(1), block.parent)
}

/// So many blocks of a chain are shown to those who judge payloads, beside the older ones that carry any.
const RECENT_BLOCKS: usize = 64;
/// A stretch of the chain with more blocks than this between two finalizations keeps its notarizations.
pub(crate) const UNMARKED_BLOCKS_MAX: usize = 16;

pub(crate) struct Tree {
    /// Each block's parent is here too, except the root's.
    blocks: BTreeMap<Place, Entry>,
    root: Place,
    /// The first block to have been seen at the greatest height.
    tip: Place,
}

struct Entry {
    block: Block,
    proof: Notarized,
    /// Missing if the block is only known to be notarized because a descendant is.
    notarization: Option<Quorum>,
    /// The nearest ancestor with a payload, which may be final by now.
    payload_below: Option<Place>,
}

impl Tree {
    pub(crate) fn new(root: Block, proof: Notarized) -> Self {
        let place = (root.height, root.hash());
        Self {
            blocks: [(place, Entry { block: root, proof, notarization: None, payload_below: None })].into(),
            root: place,
            tip: place,
        }
    }

    pub(crate) fn root(&self) -> Place {
        self.root
    }

    pub(crate) fn tip(&self) -> Place {
        self.tip
    }

    pub(crate) fn tip_block(&self) -> &Block {
        &self.blocks[&self.tip].block
    }

    /// Every block at `height`, in order of hash.
    pub(crate) fn at(&self, height: Height) -> impl Iterator<Item = (Place, &Block)> {
        let from = self.blocks.range((height, BlockHash::default())..);
        from.take_while(move |(place, _)| place.0 == height).map(|(place, entry)| (*place, &entry.block))
    }

    pub(crate) fn contains(&self, place: Place) -> bool {
        self.blocks.contains_key(&place)
    }

    pub(crate) fn get(&self, place: Place) -> Option<&Block> {
        self.blocks.get(&place).map(|entry| &entry.block)
    }

    pub(crate) fn proof(&self, place: Place) -> Option<Notarized> {
        self.blocks.get(&place).map(|entry| entry.proof)
    }

    pub(crate) fn notarization(&self, place: Place) -> Option<&Quorum> {
        self.blocks.get(&place)?.notarization.as_ref()
    }

    /// The chain from just above the root up to `place`.
    pub(crate) fn unfinalized(&self, place: Place) -> Vec<&Block> {
        let ancestors = iter::successors(self.get(place), |block| self.get(parent_of(block)));
        let mut chain: Vec<_> = ancestors.take_while(|block| block.height > self.root.0).collect();
        chain.reverse();
        chain
    }

    /// The same without its older empty blocks, so that a poll costs no more in a long outage.
    pub(crate) fn abridged(&self, place: Place) -> Vec<&Block> {
        let (mut chain, mut next) = (Vec::new(), Some(place));
        while let Some(entry) = next.filter(|it| it.0 > self.root.0).and_then(|it| self.blocks.get(&it)) {
            chain.push(&entry.block);
            next =
                if chain.len() < RECENT_BLOCKS { Some(parent_of(&entry.block)) } else { entry.payload_below };
        }
        chain.reverse();
        chain
    }

    /// The chain up to `place`, from just above the highest of the `known` blocks on it, or else the root. Each block
    /// comes with its notarization, if it has one.
    pub(crate) fn way_to(&self, place: Place, known: &[Place]) -> Vec<(&Block, Option<&Quorum>)> {
        let (mut way, mut next) = (Vec::new(), place);
        while let Some(entry) = self.blocks.get(&next).filter(|_| next != self.root && !known.contains(&next))
        {
            way.push((&entry.block, entry.notarization.as_ref()));
            next = parent_of(&entry.block);
        }
        way.reverse();
        way
    }

    /// The notarizations up to `place` that must outlive its finalization, for its chain to be served in runs.
    pub(crate) fn waypoints(&self, place: Place) -> Vec<Quorum> {
        let way = self.way_to(place, &[]);
        let is_long = way.len() > UNMARKED_BLOCKS_MAX;
        way.into_iter().filter_map(|(_, quorum)| quorum.filter(|_| is_long)).cloned().collect()
    }

    /// Adds a block whose parent is here.
    pub(crate) fn insert(&mut self, block: Block, proof: Notarized) {
        let place = (block.height, block.hash());
        let payload_below = self.blocks.get(&parent_of(&block)).and_then(|parent| {
            if parent.block.payload.is_empty() { parent.payload_below } else { Some(parent_of(&block)) }
        });
        self.blocks.entry(place).or_insert(Entry { block, proof, notarization: None, payload_below });
        if place.0 > self.tip.0 {
            self.tip = place;
        }
    }

    pub(crate) fn attach(&mut self, notarization: Quorum) {
        if let Some(entry) = self.blocks.get_mut(&(notarization.ballot.height, notarization.ballot.block)) {
            entry.notarization = Some(notarization);
        }
    }

    /// Makes `root` the root, keeping only what descends from it.
    pub(crate) fn reroot(&mut self, root: Block, proof: Notarized) {
        let old = mem::replace(self, Self::new(root, proof));
        for (place, entry) in old.blocks {
            if place.0 > self.root.0 && self.contains(parent_of(&entry.block)) {
                self.blocks.insert(place, entry);
                self.tip = place;
            }
        }
        if self.contains(old.tip) {
            self.tip = old.tip;
        }
    }
}
