//! What a node has seen and voted for at one height.

use tess_protocol::{Block, BlockHash, NodeIndex, Time};

use tess_signer::Confirmable;

use crate::Proposal;
use crate::tally::Tally;

#[derive(Default)]
pub(crate) struct Round {
    /// The nodes in the order that the beacon gives this round; empty until that is known.
    pub(crate) shuffle: Vec<NodeIndex>,
    /// At most two for each maker: the second is proof that it lies.
    pub(crate) candidates: Vec<Candidate>,
    pub(crate) tally: Tally,
    /// The blocks that this node has voted to notarize since it started, and when, in order. A vote may still be unsynced.
    pub(crate) voted_for: Vec<(BlockHash, Time)>,
    /// Whether this node has made a block, which is among the candidates only once it is on disk.
    pub(crate) has_made: bool,
    /// Rule `final.confirm`. Proof of a quorum's votes to finalize, and whether this node has answered it with its vote to confirm.
    pub(crate) finalization: Option<Confirmable>,
    pub(crate) has_confirmed: bool,
    /// Rule `final.unanimous`. When a quorum's votes to finalize were first here.
    pub(crate) quorum_since: Option<Time>,
}

/// A proposal whose signature is good.
pub(crate) struct Candidate {
    pub(crate) proposal: Proposal,
    pub(crate) hash: BlockHash,
    pub(crate) seen: Time,
    /// The same, or when its maker announced it.
    pub(crate) heard_of: Time,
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
        Some(&self.candidate(self.voted_for.first()?.0)?.proposal.block)
    }

    pub(crate) fn voted_at(&self, hash: BlockHash) -> Option<Time> {
        self.voted_for.iter().find_map(|(voted_for, at)| (*voted_for == hash).then_some(*at))
    }

    /// Rule `vote.equivocation`.
    pub(crate) fn is_disqualified(&self, maker: NodeIndex) -> bool {
        self.made_by(maker).count() > 1
    }
}
