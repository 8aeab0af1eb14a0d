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
            // An upgrade discards the blocks above its stop, so an honest maker may sign a height once in each version.
            (block.maker, block.height, block.version)
                == (self.maker(), self.height(), self.0[0].block.version)
                && proposal.is_genuine(network, subnet)
        };
        self.0[0].block != self.0[1].block && self.0.iter().all(is_made)
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::{Addresses, Block, PROTOCOL_VERSION, Time, encode};
    use tess_signer::Ballot;

    use super::*;

    /// Bug 158.
    #[test]
    fn a_proof_outlasts_an_upgrade_but_one_block_of_each_version_is_none() {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, identities) = Network::deal([7; 32], operator, 1, 1, |_| Addresses::default());
        let made = |version: u16, time| {
            let block = Block { version, time: Time(time), ..Block::default() };
            let message =
                encode(&(version, network.id, SubnetId(0), Ballot::notarize(block.height, block.hash())));
            Proposal { block, signature: identities[0].voting.sign(b"tess/vote", &message) }
        };
        let is_proven =
            |first, second| Equivocation([made(first, 1), made(second, 2)]).is_proven(&network, SubnetId(0));
        let (old, new) = (PROTOCOL_VERSION - 1, PROTOCOL_VERSION);

        assert!(is_proven(new, new) && is_proven(old, old));
        assert!(!is_proven(old, new));
    }
}
