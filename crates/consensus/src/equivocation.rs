//! The one lie that can be proven to a stranger.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{Height, Network, NodeIndex, SubnetId};

use crate::Proposal;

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
        let is_made = |proposal @ Proposal { block, .. }: &Proposal| {
            (block.maker, block.height) == (self.maker(), self.height())
                && proposal.is_genuine(network, subnet)
        };
        self.0[0].block != self.0[1].block && self.0.iter().all(is_made)
    }
}
