//! A source subnet without replicas: its state, its stream to one other subnet, and all its keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::{SecretKey, Signature};
use tess_protocol::{
    Addresses, BlockHash, CertifiedSlice, Endorsement, Header, Height, Identity, Network, NodeId, NodeIndex,
    SubnetId, Time, encode, keys,
};
use tess_routing::{StreamHead, layout};
use tess_state::{State, Version};
use tess_streams::EndorsedState;

pub(crate) const SOURCE: SubnetId = SubnetId(0);
pub(crate) const DESTINATION: SubnetId = SubnetId(1);
pub(crate) const START: Time = Time(1_800_000_000_000_000);
pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) fn node(subnet: SubnetId, index: u8) -> NodeId {
    NodeId { subnet, index: NodeIndex(index) }
}

/// Subnet 0 of a network of two subnets of 13.
pub(crate) struct SourceSubnet {
    pub(crate) network: Arc<Network>,
    pub(crate) identities: Vec<Identity>,
    pub(crate) state: State,
    pub(crate) versions: BTreeMap<Height, Version>,
    pub(crate) head: StreamHead,
    pub(crate) header: Header,
}

impl SourceSubnet {
    pub(crate) fn new() -> Self {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, identities) = Network::deal([0; 32], operator, 2, 13, |_| Addresses::default());
        let (block, root) = (BlockHash::default(), Default::default());
        let header = Header { subnet: SOURCE, height: Height::GENESIS, time: START, block, root };
        Self {
            network: Arc::new(network),
            identities,
            state: State::in_memory(),
            versions: BTreeMap::new(),
            head: StreamHead::default(),
            header,
        }
    }

    /// Executes a block that adds this many slices of this size to the stream.
    pub(crate) fn append(&mut self, slices: u64, bytes: usize) -> Header {
        for _ in 0..slices {
            self.state.put(&layout::numbered(layout::slices(DESTINATION), self.head.sent), &vec![7; bytes]);
            self.head.sent += 1;
        }
        self.state.put(&[keys::stream(DESTINATION), vec![0]].concat(), &encode(&self.head));
        let height = self.header.height.next();
        self.versions.insert(height, self.state.commit(height.0).unwrap());
        self.header = Header { height, root: self.versions[&height].root(), ..self.header };
        self.header
    }

    pub(crate) fn signature(&self, signer: u8, header: Header) -> Signature {
        self.identities[usize::from(signer)].voting.sign(
            Endorsement::NAMESPACE,
            &Endorsement::message(self.network.id, self.network.subnets[0].epoch, &header),
        )
    }

    pub(crate) fn endorsement_by(&self, signers: impl Iterator<Item = u8> + Clone) -> Endorsement {
        let signatures = signers.clone().map(|signer| self.signature(signer, self.header)).collect();
        Endorsement {
            header: self.header,
            epoch: self.network.subnets[0].epoch,
            signers: signers.map(NodeIndex).collect(),
            signatures,
        }
    }

    pub(crate) fn endorsed(&self) -> EndorsedState {
        EndorsedState {
            endorsement: Arc::new(self.endorsement_by(0..9)),
            heads: vec![(DESTINATION, self.head)],
        }
    }

    /// What an honest node would send now for a request from slice `from`.
    pub(crate) fn certified(&mut self, from: u64) -> CertifiedSlice {
        let (witness, _) =
            tess_routing::pack(&self.versions[&self.header.height], DESTINATION, from).unwrap();
        CertifiedSlice { endorsement: self.endorsement_by(0..9), witness: witness.into() }
    }

    /// The same, with a signature that does not verify.
    pub(crate) fn forged(&mut self, from: u64) -> CertifiedSlice {
        let mut slice = self.certified(from);
        slice.endorsement.signatures[8].0[0] ^= 1;
        slice
    }
}
