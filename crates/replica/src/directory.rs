//! The epochs that a replica knows of: the newest of each subnet, and those of its own whose blocks it may have to execute.

use std::collections::BTreeMap;
use std::sync::Arc;

use tess_protocol::epoch::{EpochChange, EpochConfig, Membership};
use tess_protocol::{Block, Certificate, Epoch, EpochEnd, Network, PROTOCOL_VERSION, Subnet, SubnetId};

/// All that it holds is certified, or is in a state that the replica has executed. No subnet ever goes back to an earlier epoch.
/// It is shared with the verifiers, and copied when it changes.
#[derive(Clone)]
pub(crate) struct Directory {
    here: SubnetId,
    /// Each subnet in the epoch that this replica has taken up.
    network: Arc<Network>,
    /// The newest proof of each subnet. That of its own is ahead of `network` until it has been kept.
    changes: BTreeMap<SubnetId, Arc<EpochChange>>,
    /// This subnet as the network file has it, and in each later epoch that has been seen since the start.
    founded: Subnet,
    later: BTreeMap<Epoch, Arc<(EpochConfig, Subnet)>>,
}

impl Directory {
    /// Returns `None` if the network file has no such subnet.
    pub(crate) fn new(network: Arc<Network>, here: SubnetId) -> Option<Self> {
        let founded = network.subnet(here)?.clone();
        Some(Self { here, network, changes: BTreeMap::new(), founded, later: BTreeMap::new() })
    }

    pub(crate) fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// This replica's subnet, in the epoch that it is in.
    pub(crate) fn subnet(&self) -> &Subnet {
        &self.network.subnets[usize::from(self.here.0)]
    }

    pub(crate) fn subnet_in(&self, epoch: Epoch) -> Option<&Subnet> {
        self.later.get(&epoch).map(|it| &it.1).or((epoch == self.founded.epoch).then_some(&self.founded))
    }

    /// Whether this release has the block's rules, and this replica the keys of its batches' authors.
    ///
    /// An epoch's first block is empty, and follows from the last. So it has the older version if that release stopped just before it.
    pub(crate) fn can_execute(&self, block: &Block) -> bool {
        let first = || self.change_of(self.here)?.last_block()?.first_of_next_epoch();
        let is_ours = block.version == PROTOCOL_VERSION
            || block.version < PROTOCOL_VERSION && first().is_some_and(|first| first == *block);
        is_ours && self.subnet_in(block.epoch).is_some()
    }

    /// Takes an epoch of this replica's subnet, which may be past or yet to come.
    pub(crate) fn note(&mut self, config: &EpochConfig) {
        self.later.insert(config.epoch, Arc::new((config.clone(), config.subnet(&self.founded))));
    }

    /// Moves a subnet on. Returns whether the epoch is a later one.
    pub(crate) fn advance(&mut self, subnet: SubnetId, config: &EpochConfig) -> bool {
        if subnet == self.here {
            self.note(config);
        }
        Arc::make_mut(&mut self.network).advance(subnet, config)
    }

    pub(crate) fn add_subnet(&mut self, id: SubnetId, membership: Membership) {
        Arc::make_mut(&mut self.network).add_subnet(id, membership);
    }

    /// Whether a proof of this epoch would be news.
    pub(crate) fn lacks(&self, subnet: SubnetId, epoch: Epoch) -> bool {
        let proven = self.changes.get(&subnet).map_or(Epoch::FIRST, |change| change.config.epoch);
        epoch > proven && self.network.subnet(subnet).is_some_and(|it| epoch >= it.epoch)
    }

    /// The caller has seen that it is genuine, and that it is news.
    pub(crate) fn record(&mut self, change: Arc<EpochChange>) {
        self.changes.insert(change.subnet(), change);
    }

    pub(crate) fn change_of(&self, subnet: SubnetId) -> Option<&Arc<EpochChange>> {
        self.changes.get(&subnet)
    }

    pub(crate) fn changes(&self) -> Vec<Arc<EpochChange>> {
        self.changes.values().cloned().collect()
    }

    pub(crate) fn proven_epochs(&self) -> Vec<(SubnetId, Epoch)> {
        self.changes.iter().map(|(subnet, change)| (*subnet, change.config.epoch)).collect()
    }

    /// The change that a certified block of this subnet makes, if it is a last block and that is news.
    pub(crate) fn change_by(&self, block: &Block, certificate: Certificate) -> Option<EpochChange> {
        let EpochEnd::Last(next) = block.end else { return None };
        let (config, _) = &**self.later.get(&next.epoch).filter(|_| self.lacks(self.here, next.epoch))?;
        (config.announcement() == next).then(|| EpochChange::new(config.clone(), certificate, block))
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::{Hash, SecretKey};
    use tess_protocol::{Addresses, Header, decode};

    use super::*;

    /// Bug 1056.
    #[test]
    fn of_an_older_versions_blocks_only_the_first_of_the_newest_epoch_is_executed() {
        let (here, nowhere) = (SubnetId(0), |_| Addresses { peer: String::new(), api: String::new() });
        let (network, _) = Network::deal([0; 32], SecretKey::from_seed([0; 32]).public(), 1, 4, nowhere);
        let mut directory = Directory::new(network.into(), here).unwrap();
        let version = PROTOCOL_VERSION - 1;
        let config = EpochConfig { epoch: Epoch(1), version, membership: None };
        let last = Block { version, end: EpochEnd::Last(config.announcement()), ..Block::default() };
        let header = Header {
            subnet: here,
            height: last.height,
            time: last.time,
            block: last.hash(),
            root: Hash::of(b""),
        };
        let certificate = Certificate { header, signature: decode(&[0; 48]).unwrap() };
        directory.advance(here, &config);
        directory.record(EpochChange::new(config, certificate, &last).into());

        let first = last.first_of_next_epoch().unwrap();
        let second = Block { version, ..first.skip_block() };

        assert_eq!([last, first, second].map(|block| directory.can_execute(&block)), [false, true, false]);
    }
}
