//! The notarized blocks that descend from the newest finalized one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::{iter, mem};

use tess_protocol::{Block, BlockHash, Height};
use tess_signer::Notarized;

use crate::{Chain, Quorum, gaps};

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
    /// Each block's parent is here too, except the root's and those of `above_gaps`.
    blocks: BTreeMap<Place, Entry>,
    root: Place,
    /// The first block to have been seen at the greatest height.
    tip: Place,
    /// Rule `vote.outage`. The skip blocks that are let go once they are no longer recent.
    transient: BTreeSet<Place>,
    /// The blocks whose parents have been let go.
    above_gaps: BTreeSet<Place>,
}

struct Entry {
    block: Block,
    proof: Notarized,
    /// Missing if the block is only known to be notarized because a descendant is.
    notarization: Option<Quorum>,
    /// The nearest ancestor with a payload, which may be final by now.
    payload_below: Option<Place>,
    /// The nearest ancestor that is not transient. All blocks between are skip blocks.
    base: Place,
}

impl Tree {
    pub(crate) fn new(root: Block, proof: Notarized) -> Self {
        assert!(proof.is_of(&root), "the root's proof is of another block");
        let place = (root.height, root.hash());
        let entry = Entry { block: root, proof, notarization: None, payload_below: None, base: place };
        Self {
            blocks: [(place, entry)].into(),
            transient: BTreeSet::new(),
            above_gaps: BTreeSet::new(),
            root: place,
            tip: place,
        }
    }

    pub(crate) fn root(&self) -> Place {
        self.root
    }

    pub(crate) fn root_block(&self) -> &Block {
        &self.blocks[&self.root].block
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

    /// The chain from just above the root up to `place`, which must have no gaps.
    pub(crate) fn unfinalized(&self, place: Place) -> Vec<&Block> {
        let ancestors = iter::successors(self.get(place), |block| self.get(parent_of(block)));
        let mut chain: Vec<_> = ancestors.take_while(|block| block.height > self.root.0).collect();
        chain.reverse();
        chain
    }

    /// The same without its older empty blocks, so that a poll costs no more in a long outage.
    pub(crate) fn abridged(&self, place: Place) -> Vec<&Block> {
        let (mut chain, mut next) = (Vec::new(), Some(place));
        while let Some(place) = next.filter(|it| it.0 > self.root.0)
            && let Some(entry) = self.blocks.get(&place)
        {
            chain.push(&entry.block);
            let is_recent = chain.len() < RECENT_BLOCKS && !self.above_gaps.contains(&place);
            next = if is_recent { Some(parent_of(&entry.block)) } else { entry.payload_below };
        }
        chain.reverse();
        chain
    }

    /// The chain up to `place`, from just above the highest of the `known` blocks on it, or else the root. Each block
    /// comes with its notarization, if it has one. A chain that would begin with a gap begins with the block below it.
    pub(crate) fn way_to(&self, place: Place, known: &[Place]) -> Vec<(&Block, Option<&Quorum>)> {
        let (mut way, mut next) = (Vec::new(), place);
        while let Some(entry) = self.blocks.get(&next).filter(|_| next != self.root && !known.contains(&next))
        {
            way.push((&entry.block, entry.notarization.as_ref()));
            next = Some(parent_of(&entry.block)).filter(|it| self.contains(*it)).unwrap_or(entry.base);
        }
        if way.last().is_some_and(|(first, _)| parent_of(first) != next) {
            way.extend(self.get(next).map(|base| (base, None)));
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

    pub(crate) fn is_transient(&self, place: Place) -> bool {
        self.transient.contains(&place)
    }

    /// The nearest block at or below `place` that is not transient.
    pub(crate) fn base_of(&self, place: Place) -> Place {
        if self.transient.contains(&place) { self.blocks[&place].base } else { place }
    }

    /// Adds a block whose parent is here. Only a skip block may be transient.
    pub(crate) fn insert(&mut self, block: Block, proof: Notarized, is_transient: bool) {
        let (place, base) = ((block.height, block.hash()), self.base_of(parent_of(&block)));
        if self.contains(place) {
            return;
        }
        assert!(proof.is_of(&block), "a notarized block's proof is of another");
        assert!(
            block.is_skip_block() || !is_transient,
            "a made block cannot be built again once it is let go"
        );
        let payload_below = self.blocks.get(&parent_of(&block)).and_then(|parent| {
            if parent.block.payload.is_empty() { parent.payload_below } else { Some(parent_of(&block)) }
        });
        self.blocks.insert(place, Entry { block, proof, notarization: None, payload_below, base });
        self.transient.extend(is_transient.then_some(place));
        if place.0 > self.tip.0 {
            self.tip = place;
        }
    }

    /// Lets go of the transient blocks that are no longer recent.
    pub(crate) fn thin(&mut self) {
        let recent = self.tip.0.minus(RECENT_BLOCKS as u64);
        while let Some(place) = self.transient.first().copied().filter(|place| place.0 < recent) {
            self.transient.remove(&place);
            self.above_gaps.remove(&place);
            self.blocks.remove(&place);
            let children = self.at(place.0.next()).filter(|(_, child)| child.parent == place.1);
            let children: Vec<_> = children.map(|(child, _)| child).collect();
            self.above_gaps.extend(children);
        }
    }

    /// The blocks above those gaps that lack any of these heights.
    fn gaps_at(&self, heights: &RangeInclusive<Height>) -> Vec<Place> {
        let spans = |top: &&Place| self.blocks[*top].base.0 < *heights.end() && top.0 > *heights.start();
        self.above_gaps.iter().filter(spans).copied().collect()
    }

    /// How many blocks [`refill`](Self::refill) would build.
    pub(crate) fn missing(&self, heights: &RangeInclusive<Height>) -> u64 {
        self.gaps_at(heights).iter().map(|top| top.0.above(self.blocks[top].base.0)).sum()
    }

    /// Fills the gaps that lack any of these heights, until the tree is next [thinned](Self::thin).
    pub(crate) fn refill(&mut self, heights: &RangeInclusive<Height>) {
        for top in self.gaps_at(heights) {
            self.above_gaps.remove(&top);
            let Entry { block, proof, base, .. } = &self.blocks[&top];
            let blocks: Vec<_> = gaps::skip_blocks(&self.blocks[base].block, top.0).collect();
            let proofs =
                proof.of_parent(block).and_then(|it| Chain::prove_each(&blocks, it, Notarized::of_parent));
            for (block, proof) in blocks.into_iter().zip(proofs.expect("a gap had only skip blocks")) {
                self.insert(block, proof, true);
            }
        }
    }

    pub(crate) fn attach(&mut self, notarization: Quorum) {
        if let Some(entry) = self.blocks.get_mut(&(notarization.ballot.height, notarization.ballot.block)) {
            entry.notarization = Some(notarization);
        }
    }

    /// Makes `root` the root, keeping only what descends from it.
    pub(crate) fn reroot(&mut self, root: Block, proof: Notarized) {
        self.refill(&(root.height..=root.height));
        let old = mem::replace(self, Self::new(root, proof));
        for (place, mut entry) in old.blocks {
            let is_above_gap = old.above_gaps.contains(&place);
            let below = if is_above_gap { entry.base } else { parent_of(&entry.block) };
            if place.0 > self.root.0 && self.contains(below) {
                entry.base = self.base_of(below);
                self.blocks.insert(place, entry);
                self.transient.extend(old.transient.get(&place));
                self.above_gaps.extend(is_above_gap.then_some(place));
                self.tip = place;
            }
        }
        if self.contains(old.tip) {
            self.tip = old.tip;
        }
    }
}
