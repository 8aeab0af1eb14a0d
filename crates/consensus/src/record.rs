//! What a node writes to its log.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{Block, Height};

use crate::{Chain, Equivocation, Proposal, Vote};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// This node's vote to notarize a block, which may be of its own making.
    Backed(Proposal, Vote),
    /// This node's vote to finalize, or a forgotten vote that a peer handed back.
    Voted(Vote),
    /// A notarization or a finalization, with those of its blocks that no earlier record of this kind holds.
    Adopted(Chain),
    /// The first proof against that maker.
    Equivocation(Box<Equivocation>),
}

impl Record {
    /// The highest height that the record speaks of.
    pub fn height(&self) -> Height {
        match self {
            Self::Backed(_, vote) | Self::Voted(vote) => vote.ballot.height,
            Self::Adopted(chain) => chain.quorum.ballot.height,
            Self::Equivocation(proof) => proof.height(),
        }
    }

    /// The block whose batches must be in the log before this record.
    pub fn vouches_for(&self) -> Option<&Block> {
        match self {
            Self::Backed(proposal, _) => Some(&proposal.block),
            _ => None,
        }
    }

    /// The vote of this node's own that the record holds.
    pub fn vote(&self) -> Option<Vote> {
        match self {
            Self::Backed(_, vote) | Self::Voted(vote) => Some(*vote),
            _ => None,
        }
    }
}
