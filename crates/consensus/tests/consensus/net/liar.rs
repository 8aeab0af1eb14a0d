//! Ways for a node to lie, as changes to what an honest one would send.

use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal, Timing};
use tess_protocol::{Block, Height, Identity, NodeIndex, NodeSet};

use super::process::{FORGED, WITHHELD};
use super::{Audit, secs};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lie {
    /// Makes different blocks for different peers, and signs every block that it sees.
    Equivocate,
    /// Makes empty blocks, on time.
    Mute,
    /// Keeps to the idle pace, whatever the load.
    Dawdle,
    /// Dates its blocks as early as their parents allow.
    Backdate,
    Postdate,
    /// Names a batch that it never sends.
    Withhold,
    /// Spoils its votes, shares, chains and payloads, and claims to be far ahead.
    Corrupt,
}

impl Lie {
    pub(crate) const ALL: [Self; 7] = [
        Self::Equivocate,
        Self::Mute,
        Self::Dawdle,
        Self::Backdate,
        Self::Postdate,
        Self::Withhold,
        Self::Corrupt,
    ];

    pub(super) fn on_seeing(self, message: &Message, liar: &Identity) -> Vec<(NodeSet, Message)> {
        match (self, message) {
            (Self::Equivocate, Message::Proposal(proposal)) => sign_both_ways(&proposal.block, liar),
            _ => Vec::new(),
        }
    }

    pub(super) fn distort(
        self,
        to: NodeSet,
        mut message: Message,
        liar: &Identity,
        audit: &Audit,
    ) -> Vec<(NodeSet, Message)> {
        match (self, &mut message) {
            (_, Message::Proposal(Proposal { block, .. })) if block.maker == liar.node.index => {
                return self.propose(to, block.clone(), liar, audit);
            }
            (Self::Corrupt, Message::Vote(vote)) => vote.signature.0[40] ^= 1,
            (Self::Corrupt, Message::BeaconShare(_, share)) => share.0[40] ^= 1,
            (Self::Corrupt, Message::Chain(chain)) => {
                chain.blocks.iter_mut().for_each(|block| block.payload.gas += 1)
            }
            (Self::Corrupt, Message::SyncResponse(report)) => report.position.notarized = Height(u64::MAX),
            _ => {}
        }
        vec![(to, message)]
    }

    fn propose(self, to: NodeSet, honest: Block, liar: &Identity, audit: &Audit) -> Vec<(NodeSet, Message)> {
        let (mut block, tick) = (honest.clone(), Duration::from_micros(1));
        match self {
            Self::Dawdle if block.time < audit.time_of(block.parent) + Timing::default().idle_pace => {
                return Vec::new();
            }
            Self::Mute | Self::Dawdle => {}
            Self::Equivocate => block.time = block.time + tick,
            Self::Backdate => block.time = audit.time_of(block.parent) + tick,
            Self::Postdate => block.time = block.time + secs(10),
            Self::Withhold => block.payload.batches = vec![WITHHELD],
            Self::Corrupt => block.payload.batches = vec![FORGED],
        }
        let proposal = |block: &Block| Message::Proposal(Proposal::sign(block.clone(), liar));
        if self != Self::Equivocate {
            return vec![(to, proposal(&block))];
        }
        let odd: NodeSet = to.iter().filter(|node| node.0 % 2 == 1).collect();
        let proposals = vec![(odd, proposal(&block)), (to.minus(odd), proposal(&honest))];
        [proposals, sign_both_ways(&block, liar), sign_both_ways(&honest, liar)].concat()
    }
}

fn sign_both_ways(block: &Block, liar: &Identity) -> Vec<(NodeSet, Message)> {
    let everyone = (0..64).map(NodeIndex).collect();
    let ballots = [Ballot::notarize, Ballot::finalize, Ballot::confirm]
        .map(|ballot| ballot(block.height, block.hash()));
    ballots.map(|ballot| (everyone, Message::Vote(ballot.sign(liar)))).into()
}
