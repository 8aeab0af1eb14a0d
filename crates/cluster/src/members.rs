//! Which of a folder's nodes are members now. The network file has only the founders, and the key folders have what came since.

use std::collections::{BTreeMap, BTreeSet};

use tess_node::KeyFolder;
use tess_protocol::epoch::EpochConfig;
use tess_protocol::{Addresses, Network, NodeId, SubnetId};
use tess_replica::KeyStore;

#[derive(Debug, Default)]
pub(crate) struct Changes {
    pub(crate) newest_epochs: BTreeMap<SubnetId, EpochConfig>,
    /// The seats that have gone to a node which is kept elsewhere.
    pub(crate) leavers: BTreeSet<NodeId>,
    /// The seats that have gone to a node which is kept in the founder's place.
    pub(crate) newcomers: BTreeMap<NodeId, Addresses>,
    pub(crate) has_added_subnets: bool,
}

impl Changes {
    /// A key folder that cannot be read is passed over, since its node says best what is wrong with it.
    pub(crate) fn read(founded: &Network, keys: impl Fn(NodeId) -> KeyFolder) -> Self {
        let (mut found, mut present) = (Self::default(), founded.clone());
        for change in founded.nodes().flat_map(|node| keys(node).changes().unwrap_or_default()) {
            let is_newer = present.subnet(change.subnet()).is_some_and(|it| it.epoch < change.config.epoch);
            if is_newer && change.is_genuine(founded) {
                present.advance(change.subnet(), &change.config);
                found.newest_epochs.insert(change.subnet(), change.config);
            }
        }
        for node in founded.nodes() {
            let founder = founded.member(node).map(|founder| founder.link);
            let Some(member) = present.member(node).filter(|it| Some(it.link) != founder) else { continue };
            if keys(node).identity_file().is_ok_and(|ours| ours.link.public() == member.link) {
                found.newcomers.insert(node, member.addresses.clone());
            } else {
                found.leavers.insert(node);
            }
        }
        let knows_more =
            |node| keys(node).founded(founded).is_ok_and(|it| it.subnets.len() > founded.subnets.len());
        Self { has_added_subnets: founded.nodes().any(knows_more), ..found }
    }
}
