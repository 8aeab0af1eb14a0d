//! A network file, with the signature of every node in it.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tess_crypto::{Hash, Signature};
use tess_protocol::{Identity, Network, NetworkId, NodeId, encode};

const NAMESPACE: &[u8] = b"tess/charter";

/// Its JSON is a network file: nodes and clients pass over the one field that it adds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedGenesis {
    #[serde(flatten)]
    pub network: Network,
    /// One from each node, in order. A network whose keys were dealt has none.
    #[serde(default)]
    pub sign_offs: Vec<Signature>,
}

impl SignedGenesis {
    /// Covers every key, and no address, so that a node can move.
    pub fn fingerprint(&self) -> Hash {
        fingerprint(&self.network)
    }

    /// Shows that the holders of these voting keys agreed to this file. Whether they are the right people is for
    /// the reader to know.
    pub fn verify(&self) -> Result<()> {
        let (network, signed) = (&self.network, self.sign_offs.len());
        let (nodes, fingerprint) = (network.nodes().count(), self.fingerprint());
        ensure!(signed == nodes, "it has {signed} sign-offs for {nodes} nodes");
        ensure!(network.id == id_of(fingerprint), "its keys have been changed since it was signed");
        for (node, signature) in network.nodes().zip(&self.sign_offs) {
            ensure!(is_signed_by(network, node, fingerprint, signature), "node {node} did not sign it");
        }
        Ok(())
    }
}

pub(crate) fn fingerprint(network: &Network) -> Hash {
    let subnets = network.subnets.iter().map(|subnet| {
        let members = subnet.members.iter().map(|member| (member.voting, member.link));
        (&subnet.beacon, &subnet.certifying, Vec::from_iter(members))
    });
    Hash::of(&encode(&(NAMESPACE, network.operator, Vec::from_iter(subnets))))
}

/// Two ceremonies on one roster get different ids, so that no vote in one network counts in the other.
pub(crate) fn id_of(fingerprint: Hash) -> NetworkId {
    NetworkId(*fingerprint.0.first_chunk().expect("a hash is longer than an id"))
}

pub(crate) fn sign(identity: &Identity, fingerprint: Hash) -> Signature {
    identity.voting.sign(NAMESPACE, &fingerprint.0)
}

pub(crate) fn is_signed_by(
    network: &Network,
    node: NodeId,
    fingerprint: Hash,
    signature: &Signature,
) -> bool {
    network.member(node).is_some_and(|member| member.voting.verify(NAMESPACE, &fingerprint.0, signature))
}
