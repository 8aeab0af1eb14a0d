use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tess_crypto::threshold::{self, Group, SecretShare};
use tess_crypto::{Hash, PublicKey, SecretKey};

use crate::limits::SUBNET_NODES_MAX;
use crate::{Certificate, Epoch, Header, Malformed, NetworkId, NodeId, NodeIndex, NodeSet, SubnetId, encode};

/// The network file: all that a client or a node has to trust.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    pub id: NetworkId,
    /// The owner of tenant 0, who admits the others.
    pub operator: PublicKey,
    pub subnets: Vec<Subnet>,
    /// How many of those, at the end, the governors have added. The network file has none of them.
    #[serde(skip)]
    pub added: usize,
    /// Where clients may connect in place of the replicas, in the form of [`Addresses::api`]. None is trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<String>,
    /// Where else the holders of some seats may be. None is trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_addresses: Vec<OtherAddresses>,
}

/// Addresses that count beside those of a seat's founder, until the seat is known to have changed hands. The seat may be of an added subnet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherAddresses {
    pub node: NodeId,
    #[serde(flatten)]
    pub addresses: Addresses,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subnet {
    /// The epoch that these keys are for. The network file holds those of the first.
    #[serde(skip)]
    pub epoch: Epoch,
    /// Signs the random beacon. Takes f + 1 shares.
    pub beacon: Group,
    /// Signs headers. Takes n - f shares.
    pub certifying: Group,
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Member {
    /// Whose node it is. It may be empty.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// Signs blocks and votes.
    pub voting: PublicKey,
    /// Proves who is at the end of a TLS link.
    pub link: PublicKey,
    #[serde(flatten)]
    pub addresses: Addresses,
}

/// Each is `host:port`. An API that is served over TLS is `https://host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Addresses {
    pub peer: String,
    pub api: String,
}

/// One node's secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub network: NetworkId,
    pub node: NodeId,
    /// Like [`Subnet::epoch`].
    #[serde(skip)]
    pub epoch: Epoch,
    pub voting: SecretKey,
    pub link: SecretKey,
    pub beacon: SecretShare,
    pub certifying: SecretShare,
}

impl Network {
    /// Makes every key of a network from one seed. Whoever knows it can sign for every subnet, so this is for
    /// local networks and tests.
    pub fn deal(
        seed: [u8; 32],
        operator: PublicKey,
        subnets: u16,
        nodes: u8,
        addresses: impl Fn(NodeId) -> Addresses,
    ) -> (Self, Vec<Identity>) {
        let derive =
            |purpose: &str, subnet: u16, index: u8| Hash::of(&encode(&(seed, purpose, subnet, index))).0;
        let id = NetworkId(*derive("network", 0, 0).first_chunk().expect("a hash is longer than an id"));
        let (mut network, mut identities) = (
            Self {
                id,
                operator,
                subnets: Vec::new(),
                added: 0,
                gateways: Vec::new(),
                other_addresses: Vec::new(),
            },
            Vec::new(),
        );
        let (n, f) = (usize::from(nodes), faults_tolerated(nodes.into()));

        for subnet in 0..subnets {
            let (beacon, beacon_shares) = threshold::deal(derive("beacon", subnet, 0), n, f + 1);
            let (certifying, certifying_shares) = threshold::deal(derive("certifying", subnet, 0), n, n - f);
            let mut members = Vec::new();
            for ((index, beacon), certifying) in (0..nodes).zip(beacon_shares).zip(certifying_shares) {
                let node = NodeId { subnet: SubnetId(subnet), index: NodeIndex(index) };
                let voting = SecretKey::from_seed(derive("voting", subnet, index));
                let link = SecretKey::from_seed(derive("link", subnet, index));
                members.push(Member {
                    name: String::new(),
                    voting: voting.public(),
                    link: link.public(),
                    addresses: addresses(node),
                });
                identities.push(Identity {
                    epoch: Epoch::FIRST,
                    network: id,
                    node,
                    voting,
                    link,
                    beacon,
                    certifying,
                });
            }
            network.subnets.push(Subnet { epoch: Epoch::FIRST, beacon, certifying, members });
        }
        (network, identities)
    }

    /// Signs as the header's subnet, for whoever has [dealt](Self::deal) its keys. `None` if `identities` has too few of them.
    pub fn certify(&self, header: Header, identities: &[Identity]) -> Option<Certificate> {
        let mut shares = threshold::Shares::new(&header.message(self.id));
        for identity in identities.iter().filter(|it| it.node.subnet == header.subnet) {
            shares.add(identity.node.index.0.into(), shares.sign(&identity.certifying));
        }
        let combiner = threshold::Combiner::new(&self.subnet(header.subnet)?.certifying).ok()?;
        Some(Certificate { header, signature: combiner.combine(&mut shares, |_| false)? })
    }

    /// Checks what the file's syntax cannot: that each subnet's sizes and thresholds fit together, that
    /// no member has a key for which anyone could sign, and that the gateways' addresses can be dialled.
    pub fn validate(&self) -> Result<(), Malformed> {
        for gateway in &self.gateways {
            crate::ApiAddress::parse(gateway)
                .map_err(|Malformed(why)| Malformed(format!("among the gateways, {why}")))?;
        }
        for (id, subnet) in self.subnets.iter().enumerate() {
            let n = subnet.members.len();
            if !(1..=SUBNET_NODES_MAX).contains(&n) {
                return Err(Malformed(format!(
                    "subnet {id} has {n} nodes; a subnet has 1 to {SUBNET_NODES_MAX}"
                )));
            }
            if !subnet.has_fitting_groups() {
                return Err(Malformed(format!("the threshold keys of subnet {id} do not fit its {n} nodes")));
            }
            for key in subnet.members.iter().flat_map(Member::keys) {
                key.refuse_small_order().map_err(|why| Malformed(format!("in subnet {id}, {why}")))?;
            }
        }
        Ok(())
    }

    pub fn subnet(&self, id: SubnetId) -> Option<&Subnet> {
        self.subnets.get(usize::from(id.0))
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.subnet(node.subnet)?.member(node.index)
    }

    /// All that this file gives for a seat.
    pub fn addresses_of(&self, node: NodeId) -> impl Iterator<Item = &Addresses> {
        let others = self.other_addresses.iter().filter(move |it| it.node == node);
        others.map(|it| &it.addresses).chain(self.member(node).map(|it| &it.addresses))
    }

    pub fn subnet_ids(&self) -> impl Iterator<Item = SubnetId> + use<> {
        (0..self.subnets.len() as u16).map(SubnetId)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let subnets = self.subnet_ids().zip(&self.subnets);
        subnets.flat_map(|(subnet, of)| of.everyone().iter().map(move |index| NodeId { subnet, index }))
    }
}

impl Member {
    /// The two keys that make a node who it is. It keeps them for life.
    pub fn keys(&self) -> [PublicKey; 2] {
        [self.voting, self.link]
    }
}

impl Identity {
    /// Whether these are the secrets of a member of `subnet`. They can serve for several epochs.
    pub fn is_of(&self, subnet: &Subnet) -> bool {
        let (seat, keys) = (usize::from(self.node.index.0), [self.voting.public(), self.link.public()]);
        subnet.members.get(seat).is_some_and(|member| member.keys() == keys)
            && subnet.beacon.members.get(seat) == Some(&self.beacon.public())
            && subnet.certifying.members.get(seat) == Some(&self.certifying.public())
    }
}

impl Addresses {
    /// The API's `host:port`.
    pub fn api_socket(&self) -> &str {
        self.api.strip_prefix("https://").unwrap_or(&self.api)
    }

    pub fn api_uses_tls(&self) -> bool {
        self.api != self.api_socket()
    }
}

impl Subnet {
    /// f: how many nodes may crash or lie.
    pub fn faults(&self) -> usize {
        faults_tolerated(self.members.len())
    }

    /// n - f: any two sets of this size share an honest node.
    pub fn quorum(&self) -> usize {
        self.members.len() - self.faults()
    }

    pub(crate) fn has_fitting_groups(&self) -> bool {
        let fits = |group: &Group, threshold| {
            (group.members.len(), group.threshold) == (self.members.len(), threshold)
        };
        fits(&self.beacon, self.faults() + 1) && fits(&self.certifying, self.quorum())
    }

    /// Rule `batches.share`. How much of one block's `capacity` each author may have, given what each of them `takes`: an equal part,
    /// or twice what the (f + 1)-th busiest takes if that is more. So f liars cannot raise it, and any f + 1 authors
    /// can fill the block.
    pub fn unpooled_share(&self, capacity: u64, takes: impl IntoIterator<Item = u64>) -> u64 {
        let mut takes: Vec<_> = takes.into_iter().collect();
        takes.sort_unstable();
        let honest = takes.iter().rev().nth(self.faults()).copied().unwrap_or(0);
        (capacity / self.members.len() as u64).max(2 * honest)
    }

    /// That, or more if the f busiest authors pool their equal parts, since one key's calls to one cell all come through one author.
    /// Any f authors together get no more by pooling.
    pub fn author_share(&self, capacity: u64, takes: impl IntoIterator<Item = u64>) -> u64 {
        let mut takes: Vec<_> = takes.into_iter().collect();
        takes.sort_unstable();
        let busiest = &takes[takes.len().saturating_sub(self.faults())..];
        let (mut left, mut level) = (self.faults() as u64 * self.unpooled_share(capacity, []), 0);
        for (index, take) in busiest.iter().enumerate() {
            level = left / (busiest.len() - index) as u64;
            left -= level.min(*take);
        }
        level.max(self.unpooled_share(capacity, takes))
    }

    pub fn member(&self, index: NodeIndex) -> Option<&Member> {
        self.members.get(usize::from(index.0))
    }

    pub fn everyone(&self) -> NodeSet {
        (0..self.members.len() as u8).map(NodeIndex).collect()
    }
}

fn faults_tolerated(nodes: usize) -> usize {
    nodes.saturating_sub(1) / 3
}
