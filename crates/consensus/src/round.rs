//! What a node has seen and signed at one height.

use tess_protocol::{Block, BlockHash, NodeIndex, Time};

use crate::tally::Tally;
use crate::{Ballot, Proposal, Step};

#[derive(Default)]
pub(crate) struct Round {
    /// The nodes in the order that the beacon gives this round; empty until that is known.
    pub(crate) shuffle: Vec<NodeIndex>,
    /// At most two for each maker: the second is proof that it lies.
    pub(crate) candidates: Vec<Candidate>,
    pub(crate) tally: Tally,
    pub(crate) promises: Promises,
}

/// A proposal whose signature is good.
pub(crate) struct Candidate {
    pub(crate) proposal: Proposal,
    pub(crate) hash: BlockHash,
    pub(crate) seen: Time,
    /// Whether its payload has been found invalid, which is final.
    pub(crate) is_invalid: bool,
}

impl Round {
    pub(crate) fn candidate(&self, hash: BlockHash) -> Option<&Candidate> {
        self.candidates.iter().find(|candidate| candidate.hash == hash)
    }

    pub(crate) fn candidate_mut(&mut self, hash: BlockHash) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.hash == hash)
    }

    pub(crate) fn made_by(&self, maker: NodeIndex) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(move |candidate| candidate.proposal.block.maker == maker)
    }

    /// The first block that this node voted for. One of its own making is here only once it is on disk.
    pub(crate) fn first_voted_for(&self) -> Option<&Block> {
        Some(&self.candidate(*self.promises.backed.first()?)?.proposal.block)
    }

    /// Rule N3.
    pub(crate) fn is_disqualified(&self, maker: NodeIndex) -> bool {
        self.made_by(maker).count() > 1
    }
}

/// What this node has signed at one height, sent or not. Safety rests on these few lines.
#[derive(Default)]
pub(crate) struct Promises {
    backed: Vec<BlockHash>,
    /// More than one only if peers have handed back lies. Each must be known, or it would be logged again and again.
    finalized: Vec<BlockHash>,
    pub(crate) has_proposed: bool,
}

impl Promises {
    pub(crate) fn includes(&self, ballot: Ballot) -> bool {
        match ballot.step {
            Step::Notarize => self.backed.contains(&ballot.block),
            Step::Finalize => self.finalized.contains(&ballot.block),
        }
    }

    /// Rule F1. Having backed a rival, we cannot promise that this block is alone at its height.
    pub(crate) fn may_finalize(&self, block: BlockHash) -> bool {
        !self.is_bound() && self.backed.iter().all(|backed| *backed == block)
    }

    /// Rule F2. Having promised that, we back no rival.
    pub(crate) fn may_back(&self, block: BlockHash) -> bool {
        self.finalized.iter().all(|finalized| *finalized == block)
    }

    pub(crate) fn is_bound(&self) -> bool {
        !self.finalized.is_empty()
    }

    /// Rules M2 and F2. A block of our own would be a rival too.
    pub(crate) fn may_propose(&self) -> bool {
        !self.has_proposed && !self.is_bound()
    }

    pub(crate) fn add(&mut self, ballot: Ballot) {
        match ballot.step {
            Step::Notarize => self.backed.push(ballot.block),
            Step::Finalize => self.finalized.push(ballot.block),
        }
    }
}
