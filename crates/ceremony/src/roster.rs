//! Who takes part.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZero;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tess_crypto::{Hash, PublicKey, SecretKey};
use tess_node::Places;
use tess_protocol::epoch::Change;
use tess_protocol::limits::SUBNET_NODES_MAX;
use tess_protocol::{Addresses, Member, Network, NodeId, NodeIndex, SubnetId, encode};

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

/// At a founding the order of its entries does not matter: a subnet's nodes are numbered in the order of their voting keys.
#[derive(Clone, Debug)]
pub struct Roster {
    pub(crate) purpose: Purpose,
    entries: BTreeMap<NodeId, Entry>,
    /// Where participants meet, if not only at their entries' addresses. The fingerprint leaves this out, since network files may differ.
    pub(crate) places: BTreeMap<NodeId, Places>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    Founding {
        operator: PublicKey,
    },
    /// A later ceremony of one subnet, and what sets it apart from others with the same members.
    Later {
        order: Hash,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RosterFile {
    operator: PublicKey,
    node: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AddedRosterFile {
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

    /// Fails unless others could dial both addresses.
    pub fn check_addresses(&self) -> Result<()> {
        let Self { name, peer, api, .. } = self;
        let form =
            "HOST:PORT, with a name or an address at which others reach it, and a port from 1 to 65535";
        ensure!(is_dialable(peer), "the peer address of {name} is {peer:?}. Write it as {form}");
        ensure!(
            is_dialable(self.member().addresses.api_socket()),
            "the API address of {name} is {api:?}. Write it as {form}. Only https:// may come before that"
        );
        Ok(())
    }

    pub(crate) fn member(&self) -> Member {
        let addresses = Addresses { peer: self.peer.clone(), api: self.api.clone() };
        Member { name: self.name.clone(), voting: self.voting, link: self.link, addresses }
    }
}

fn is_dialable(address: &str) -> bool {
    if let Ok(socket) = address.parse::<SocketAddr>() {
        return socket.port() > 0 && !socket.ip().is_unspecified();
    }
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_label = |label: &str| {
        !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    host.strip_suffix('.').unwrap_or(host).split('.').all(is_label)
        && host.contains(char::is_alphabetic)
        && port.parse::<NonZero<u16>>().is_ok()
}

pub(crate) fn with_port_offset(address: &str, port_offset: i32) -> Result<String> {
    let moved = address.rsplit_once(':').and_then(|(host, port)| {
        let port = u16::try_from(port.parse::<i32>().ok()?.checked_add(port_offset)?).ok()?;
        (port > 0).then(|| format!("{host}:{port}"))
    });
    moved.with_context(|| {
        format!("no port lies {port_offset} above that of {address:?}; agree on another --port-offset")
    })
}

/// A roster is joined from its members' files.
fn from_toml<T: serde::de::DeserializeOwned>(toml: &str) -> Result<T> {
    if let Some(line) = toml.lines().skip(1).position(|line| line.starts_with('\u{feff}')) {
        bail!(
            "line {} begins with a byte order mark, as a file may that was joined to it. Delete that",
            line + 2
        );
    }
    Ok(toml::from_str(toml)?)
}

impl Roster {
    pub fn parse(toml: &str) -> Result<Self> {
        let RosterFile { operator, node } = from_toml(toml)?;
        Self::new(operator, node)
    }

    /// The roster of the one subnet that is to follow those of `network`.
    pub fn parse_for(network: &Network, toml: &str) -> Result<Self> {
        let (AddedRosterFile { node }, next) = (from_toml(toml)?, SubnetId(network.subnets.len() as u16));
        if let Some(Entry { name, subnet, .. }) = node.iter().find(|entry| entry.subnet != next) {
            bail!("{name} is listed for subnet {subnet}, but the next subnet of this network is {next}");
        }
        let roster = Self::numbered(Purpose::Later { order: Hash::of(&network.id.0) }, next, node)?;
        Change::Roster(roster.entries.values().map(Entry::member).collect()).check_form()?;
        Ok(roster)
    }

    pub fn new(operator: PublicKey, entries: Vec<Entry>) -> Result<Self> {
        operator.refuse_small_order()?;
        Self::numbered(Purpose::Founding { operator }, SubnetId(0), entries)
    }

    fn numbered(purpose: Purpose, first: SubnetId, mut entries: Vec<Entry>) -> Result<Self> {
        ensure!(!entries.is_empty(), "it has no nodes");
        entries.iter().try_for_each(Entry::check_addresses)?;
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
        for (subnet, members) in (first.0..).map(SubnetId).zip(entries.chunk_by(|a, b| a.subnet == b.subnet))
        {
            ensure!(members[0].subnet == subnet, "subnet {subnet} has no nodes; number subnets from 0");
            let size = members.len();
            ensure!(
                size % 3 == 1 && size <= SUBNET_NODES_MAX,
                "subnet {subnet} has {size} nodes; a subnet has 1, 4, 7, 10, 13 and so on, up to {SUBNET_NODES_MAX}"
            );
            let ids = (0..).map(|index| NodeId { subnet, index: NodeIndex(index) });
            numbered.extend(ids.zip(members.iter().cloned()));
        }
        Ok(Self { purpose, entries: numbered, places: BTreeMap::new() })
    }

    /// One subnet's members, who keep their seats, with their peer ports moved by `port_offset`.
    pub(crate) fn of_seats(
        order: Hash,
        subnet: SubnetId,
        members: &[Member],
        port_offset: i32,
    ) -> Result<Self> {
        let entries = (0..).zip(members).map(|(index, member)| {
            let Member { name, voting, link, addresses: Addresses { peer, api } } = member.clone();
            let peer = with_port_offset(&peer, port_offset)?;
            Ok((NodeId { subnet, index: NodeIndex(index) }, Entry { name, subnet, peer, api, voting, link }))
        });
        Ok(Self {
            purpose: Purpose::Later { order },
            entries: entries.collect::<Result<_>>()?,
            places: BTreeMap::new(),
        })
    }

    /// For operators to compare by ear. Participants whose rosters differ cannot connect.
    pub fn fingerprint(&self) -> Hash {
        let entries =
            self.entries.values().map(|it| (&it.name, it.subnet, &it.peer, &it.api, it.voting, it.link));
        let (Purpose::Founding { operator: PublicKey(purpose) } | Purpose::Later { order: Hash(purpose) }) =
            self.purpose;
        Hash::of(&encode(&(b"tess/roster", purpose, Vec::from_iter(entries))))
    }

    pub fn find(&self, keys: &Keys) -> Option<NodeId> {
        let public = (keys.voting.public(), keys.link.public());
        self.entries().find(|(_, entry)| (entry.voting, entry.link) == public).map(|(node, _)| node)
    }

    pub fn entry(&self, node: NodeId) -> Option<&Entry> {
        self.entries.get(&node)
    }

    /// Where a participant listens, and is called.
    pub fn places(&self, node: NodeId) -> Option<Places> {
        self.places.get(&node).cloned().or_else(|| Some(self.entry(node)?.peer.clone().into()))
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
        let name = self.entry(node).map_or("nobody", |entry| &entry.name);
        format!(
            "{} (node {node})",
            if name.is_empty() { "a member" } else { name }.replace(char::is_control, "")
        )
    }
}
