//! The one lie that can be proven to a stranger.
//!
//! **`vote.equivocation`.** Two blocks by one maker at one height disqualify it for that round under
//! `vote.best`. Send both to everyone. Log the first such proof against each maker. A maker's vote for its
//! own block, in a notarization or alone, counts as making it.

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
            // An honest maker may sign a height once in each version and epoch.
            (block.maker, block.height, block.version, block.epoch)
                == (self.maker(), self.height(), self.0[0].block.version, self.0[0].block.epoch)
                && proposal.is_genuine(network, subnet)
        };
        self.0[0].block != self.0[1].block && self.0.iter().all(is_made)
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::{Addresses, Block, Epoch, PROTOCOL_VERSION, Time, encode};
    use tess_signer::Ballot;

    use super::*;

    /// Bug 158.
    #[test]
    fn a_proof_outlasts_an_upgrade_but_one_block_of_each_version_is_none() {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, identities) = Network::deal([7; 32], operator, 1, 1, |_| Addresses::default());
        let made = |(version, epoch): (u16, Epoch), time| {
            let block = Block { version, epoch, time: Time(time), ..Block::default() };
            let ballot = Ballot::notarize(block.height, block.hash());
            let message = match version {
                9 => encode(&(version, network.id, SubnetId(0), ballot)),
                _ => encode(&(version, network.id, SubnetId(0), epoch, ballot)),
            };
            Proposal { block, signature: identities[0].voting.sign(b"tess/vote", &message) }
        };
        let is_proven =
            |first, second| Equivocation([made(first, 1), made(second, 2)]).is_proven(&network, SubnetId(0));
        let (old, new) = ((9, Epoch::FIRST), (PROTOCOL_VERSION, Epoch::FIRST));
        let next = (PROTOCOL_VERSION, Epoch(1));

        assert!(is_proven(new, new) && is_proven(old, old) && is_proven(next, next));
        assert!(!is_proven(old, new) && !is_proven(new, next));
    }
}
