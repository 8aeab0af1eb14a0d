//! A machine's key folder, which outlasts its data.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

use tess_protocol::epoch::{EpochChange, Membership};
use tess_protocol::{Epoch, Identity, Subnet, SubnetId};
use tess_replica::KeyStore;

pub(crate) struct MemoryKeyStore(Mutex<Contents>);

#[derive(Clone)]
pub(crate) struct Contents {
    /// Each with the first epoch that it is for.
    pub(crate) identities: Vec<Identity>,
    pub(crate) changes: BTreeMap<SubnetId, EpochChange>,
    /// The last subnet that is kept, or else its own. The simulator has their members.
    pub(crate) last_subnet: SubnetId,
    /// No change of epoch can be kept meanwhile.
    pub(crate) is_full: bool,
}

impl MemoryKeyStore {
    pub(crate) fn new(identity: Identity) -> Self {
        Self(Mutex::new(Contents {
            last_subnet: identity.node.subnet,
            identities: vec![identity],
            changes: BTreeMap::new(),
            is_full: false,
        }))
    }

    pub(crate) fn fork(&self) -> Self {
        Self(Mutex::new(self.contents().clone()))
    }

    pub(crate) fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("a panic ends the simulation")
    }

    pub(crate) fn epoch_of(&self, subnet: SubnetId) -> Epoch {
        self.contents().changes.get(&subnet).map_or(Epoch::FIRST, |change| change.config.epoch)
    }
}

impl KeyStore for MemoryKeyStore {
    fn changes(&self) -> io::Result<Vec<EpochChange>> {
        Ok(self.contents().changes.values().cloned().collect())
    }

    fn keep(&self, change: &EpochChange) -> io::Result<()> {
        assert!(
            change.config.epoch >= self.epoch_of(change.subnet()),
            "agreement: a node has gone back to an earlier epoch"
        );
        if self.contents().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.contents().changes.insert(change.subnet(), change.clone());
        Ok(())
    }

    fn keep_subnet(&self, id: SubnetId, _: &Membership) -> io::Result<()> {
        self.contents().last_subnet = id;
        Ok(())
    }

    fn replace_subnet(&self, id: SubnetId, _: &Membership) -> io::Result<()> {
        panic!("agreement: a state has other keys for subnet {id} than the simulator has dealt")
    }

    fn identity(&self, subnet: &Subnet) -> io::Result<Option<Identity>> {
        let identity = self.contents().identities.iter().find(|identity| identity.is_of(subnet)).cloned();
        Ok(identity.map(|identity| Identity { epoch: subnet.epoch, ..identity }))
    }

    fn erase_shares_before(&self, subnet: &Subnet) -> io::Result<()> {
        self.contents().identities.retain(|identity| identity.epoch > subnet.epoch || identity.is_of(subnet));
        Ok(())
    }
}
