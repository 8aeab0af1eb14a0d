//! Who takes part.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tess_crypto::{Hash, PublicKey, SecretKey};
use tess_protocol::limits::SUBNET_NODES_MAX;
use tess_protocol::{Addresses, Member, NodeId, NodeIndex, SubnetId, encode};

/// The secrets that a node has before it has a network.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keys {
    pub voting: SecretKey,
    pub link: SecretKey,
}

/// What one participant tells the others of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// Whom to ring if the ceremony stops.
    pub name: String,
    pub subnet: SubnetId,
    pub peer: String,
    pub api: String,
    pub voting: PublicKey,
    pub link: PublicKey,
}

/// The order of its entries does not matter: a subnet's nodes are numbered in the order of their voting keys.
#[derive(Clone, Debug)]
pub struct Roster {
    pub(crate) operator: PublicKey,
    entries: BTreeMap<NodeId, Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RosterFile {
    operator: PublicKey,
    node: Vec<Entry>,
}

impl Keys {
    pub fn random() -> Result<Self> {
        Ok(Self { voting: SecretKey::from_seed(random_seed()?), link: SecretKey::from_seed(random_seed()?) })
    }
}

pub(crate) fn random_seed() -> Result<[u8; 32], getrandom::Error> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map(|()| seed)
}

impl Entry {
    /// The lines to append to a roster's file.
    pub fn to_toml(&self) -> Result<String> {
        Ok(format!("[[node]]\n{}", toml::to_string(self)?))
    }

    pub(crate) fn member(&self) -> Member {
        let addresses = Addresses { peer: self.peer.clone(), api: self.api.clone() };
        Member { name: self.name.clone(), voting: self.voting, link: self.link, addresses }
    }
}

impl Roster {
    pub fn parse(toml: &str) -> Result<Self> {
        let RosterFile { operator, node } = toml::from_str(toml)?;
        Self::new(operator, node)
    }

    pub fn new(operator: PublicKey, mut entries: Vec<Entry>) -> Result<Self> {
        ensure!(!entries.is_empty(), "it has no nodes");
        operator.refuse_small_order()?;
        let mut taken = BTreeSet::new();
        for Entry { name, peer, voting, link, .. } in &entries {
            voting.refuse_small_order()?;
            link.refuse_small_order()?;
            for claim in [name.clone(), peer.clone(), voting.to_string(), link.to_string()] {
                ensure!(
                    taken.insert(claim.clone()),
                    "`{claim}` of {name} is there twice; each node has its own"
                );
            }
        }

        entries.sort_by_key(|entry| (entry.subnet, entry.voting));
        let mut numbered = BTreeMap::new();
        for (subnet, members) in (0..).map(SubnetId).zip(entries.chunk_by(|a, b| a.subnet == b.subnet)) {
            ensure!(members[0].subnet == subnet, "subnet {subnet} has no nodes; number subnets from 0");
            let size = members.len();
            ensure!(
                size % 3 == 1 && size <= SUBNET_NODES_MAX,
                "subnet {subnet} has {size} nodes; a subnet has 1, 4, 7, 10, 13 and so on, up to {SUBNET_NODES_MAX}"
            );
            let ids = (0..).map(|index| NodeId { subnet, index: NodeIndex(index) });
            numbered.extend(ids.zip(members.iter().cloned()));
        }
        Ok(Self { operator, entries: numbered })
    }

    /// For operators to compare by ear. Participants whose rosters differ cannot connect.
    pub fn fingerprint(&self) -> Hash {
        let entries =
            self.entries.values().map(|it| (&it.name, it.subnet, &it.peer, &it.api, it.voting, it.link));
        Hash::of(&encode(&(b"tess/roster", self.operator, Vec::from_iter(entries))))
    }

    pub fn find(&self, keys: &Keys) -> Option<NodeId> {
        let public = (keys.voting.public(), keys.link.public());
        self.entries().find(|(_, entry)| (entry.voting, entry.link) == public).map(|(node, _)| node)
    }

    pub fn entry(&self, node: NodeId) -> Option<&Entry> {
        self.entries.get(&node)
    }

    pub fn entries(&self) -> impl Iterator<Item = (NodeId, &Entry)> {
        self.entries.iter().map(|(node, entry)| (*node, entry))
    }

    pub(crate) fn everyone(&self) -> Vec<NodeId> {
        self.entries.keys().copied().collect()
    }

    pub(crate) fn members(&self, subnet: SubnetId) -> Vec<NodeId> {
        self.entries.keys().copied().filter(|node| node.subnet == subnet).collect()
    }

    /// "alice (node 0.3)".
    pub(crate) fn name(&self, node: NodeId) -> String {
        format!("{} (node {node})", self.entry(node).map_or("nobody", |entry| &entry.name))
    }
}
