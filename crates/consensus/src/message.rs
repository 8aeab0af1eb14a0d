//! What the nodes of one subnet say to each other. A good round needs only proposals, votes, beacon shares and heartbeats.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::threshold;
use tess_protocol::{Block, BlockHash, Height, Time};

use crate::{Heartbeat, Proposal, Quorum, Term, Vote};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Proposal(Proposal),
    Vote(Vote),
    BeaconShare(Term, threshold::Share),
    Beacon(Term, threshold::Signature),
    Chain(Chain),
    Ask(Ask),
    Report(Report),
    Heartbeat(Heartbeat),
}

/// Consecutive blocks, oldest first, and a quorum for the last. The hashes carry its word back to the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub blocks: Vec<Block>,
    pub quorum: Quorum,
}

impl Chain {
    /// Whether the blocks really lead up to the one that the quorum names.
    pub(crate) fn is_linked(&self) -> bool {
        let mut expected = (self.quorum.ballot.height, self.quorum.ballot.block);
        self.blocks.iter().rev().all(|block| {
            let found = (block.height, block.hash());
            found == std::mem::replace(&mut expected, (block.height.minus(1), block.parent))
        })
    }
}

/// How far a node says it has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// It can serve the finalized blocks above this height.
    pub forgotten: Height,
    pub finalized: Height,
    pub notarized: Height,
    /// The notarized block that it would extend.
    pub tip: BlockHash,
}

/// "Here I am. What have I missed?"
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    pub position: Position,
    /// Chains can be large, so few peers at a time are asked for them.
    pub wants_chain: bool,
    /// When the asker started, if it is still recovering.
    pub started: Option<Time>,
}

/// Ends the answer to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub position: Position,
    /// Copied from the question, so that an answer to an earlier life of the asker is not counted.
    pub started: Option<Time>,
    /// What a recovering asker has itself signed, in rounds that may still be open.
    pub your_proposals: Vec<Proposal>,
    pub your_votes: Vec<Vote>,
}
