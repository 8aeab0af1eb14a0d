//! What the nodes of one subnet say to each other. A good round needs only proposals, votes, beacon shares and heartbeats.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::threshold;
use tess_protocol::{Block, BlockHash, Height, Time};
use tess_signer::RoundReport;

use crate::{BeaconPeriod, Heartbeat, Proposal, Quorum, Vote};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Proposal(Proposal),
    Vote(Vote),
    BeaconShare(BeaconPeriod, threshold::Share),
    Beacon(BeaconPeriod, threshold::Signature),
    Chain(Chain),
    SyncRequest(SyncRequest),
    SyncResponse(SyncResponse),
    Heartbeat(Heartbeat),
}

/// Consecutive blocks, oldest first, and a quorum for the last. The hashes carry its word back to the others. Skip
/// blocks between the first and the last may be [left out](crate::fill_gaps).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub blocks: Vec<Block>,
    pub quorum: Quorum,
}

impl Chain {
    /// Given that `last` holds of the last block, returns that it holds of each, oldest first. Returns `None` if the
    /// blocks do not lead up to the one that `last` is of.
    pub(crate) fn prove_each<P: Copy>(
        blocks: &[Block],
        last: P,
        of_parent: impl Fn(P, &Block) -> Option<P>,
    ) -> Option<Vec<P>> {
        let (mut proofs, mut proof) = (Vec::new(), last);
        for block in blocks.iter().rev() {
            proofs.push(proof);
            proof = of_parent(proof, block)?;
        }
        proofs.reverse();
        Some(proofs)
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
pub struct SyncRequest {
    pub position: Position,
    /// Chains can be large, so few peers at a time are asked for them.
    pub wants_chain: bool,
    /// Where the last chain from this peer ended. A long way goes on from there, since the asker's tip may be on another branch.
    pub received: (Height, BlockHash),
    /// Rule `start.ask-marks`. The nonce of the asker's start, while it still needs reports.
    pub nonce: Option<Time>,
}

/// Ends the answer to a [`SyncRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncResponse {
    pub position: Position,
    /// Rule `start.ask-marks`. Only for an asker that gave a nonce.
    pub round: Option<RoundReport>,
    /// Rule `start.first-height`. The sender's, unless it has yet to join.
    pub first_height: Option<Height>,
    /// Rule `epoch.linked`. The last first block to which the sender's chain has skipped. The replica fills it in and reads it.
    pub skipped_to: Option<Height>,
}
