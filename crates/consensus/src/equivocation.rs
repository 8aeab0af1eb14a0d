//! The one lie that can be proven to a stranger.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{Height, Network, NodeId, NodeIndex, SubnetId};

use crate::Proposal;
use crate::vote::NAMESPACE;

/// Two blocks by one maker at one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation(pub [Proposal; 2]);

impl Equivocation {
    pub fn maker(&self) -> NodeIndex {
        self.0[0].block.maker
    }

    pub fn height(&self) -> Height {
        self.0[0].block.height
    }

    /// Takes nothing but the network file.
    pub fn is_proven(&self, network: &Network, subnet: SubnetId) -> bool {
        let Some(maker) = network.member(NodeId { subnet, index: self.maker() }) else { return false };
        let is_made = |proposal @ Proposal { block, signature }: &Proposal| {
            let message = proposal.vote().ballot.message(network.id, subnet);
            (block.maker, block.height) == (self.maker(), self.height())
                && maker.voting.verify(NAMESPACE, &message, signature)
        };
        self.0[0].block != self.0[1].block && self.0.iter().all(is_made)
    }
}
