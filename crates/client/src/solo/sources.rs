//! The order in which a client tries gateways and replicas. See `docs/design/client-policy.md`.

use std::time::{Duration, Instant};

use tess_protocol::{Network, NodeId, SubnetId};

use super::dials::Tier;

const REPLICA_PREFERRED_FOR: Duration = Duration::from_secs(30);

/// A gateway by its place in the list, or a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Gateway(u16),
    Replica(NodeId),
}

/// Rule `sources.primary`. One client's sources, each list with the best first.
pub(super) struct Sources {
    gateways: Vec<Source>,
    /// Only for the subnets whose replicas it has needed.
    replicas: Vec<Replicas>,
}

struct Replicas {
    subnet: SubnetId,
    list: Vec<Source>,
    /// Until when they come before the gateways.
    first_until: Option<Instant>,
}

impl Source {
    pub(super) fn is_gateway(self) -> bool {
        matches!(self, Self::Gateway(_))
    }

    pub(super) fn tier(self) -> Tier {
        if self.is_gateway() { Tier::Ordinary } else { Tier::LastResort }
    }

    pub(super) fn serves(self, subnet: SubnetId) -> bool {
        !matches!(self, Self::Replica(node) if node.subnet != subnet)
    }
}

impl Sources {
    /// There must be at least one gateway.
    pub(super) fn shuffled(gateways: usize) -> Self {
        let mut gateways: Vec<_> = (0..gateways as u16).map(Source::Gateway).collect();
        fastrand::shuffle(&mut gateways);
        Self { gateways, replicas: Vec::new() }
    }

    pub(super) fn gateways(&self) -> &[Source] {
        &self.gateways
    }

    /// A subnet has no replicas until they have been listed.
    pub(super) fn of(&self, subnet: SubnetId, tier: Tier) -> &[Source] {
        match tier {
            Tier::Ordinary => &self.gateways,
            Tier::LastResort => self.replicas_of(subnet).map_or(&[], |replicas| &replicas.list),
        }
    }

    pub(super) fn list_replicas(&mut self, network: &Network, subnet: SubnetId) {
        if self.replicas_of(subnet).is_none() {
            let nodes = network.nodes().filter(|node| node.subnet == subnet);
            let mut list: Vec<_> = nodes.map(Source::Replica).collect();
            fastrand::shuffle(&mut list);
            self.replicas.push(Replicas { subnet, list, first_until: None });
        }
    }

    /// The better source has the lower rank.
    pub(super) fn rank(&self, now: Instant, source: Source) -> (u8, Option<usize>) {
        let replicas = if let Source::Replica(node) = source { self.replicas_of(node.subnet) } else { None };
        let (class, list) = match replicas {
            Some(it) if it.first_until.is_some_and(|until| now < until) => (0, &it.list),
            None => (1, &self.gateways),
            Some(it) => (2, &it.list),
        };
        (class, list.iter().position(|other| *other == source))
    }

    pub(super) fn promote(&mut self, now: Instant, source: Source, subnet: SubnetId) {
        let list = self.list_of(source);
        list.retain(|other| *other != source);
        list.insert(0, source);
        for replicas in self.replicas.iter_mut().filter(|replicas| replicas.subnet == subnet) {
            replicas.first_until = (!source.is_gateway()).then(|| now + REPLICA_PREFERRED_FOR);
        }
    }

    pub(super) fn demote(&mut self, source: Source) {
        let list = self.list_of(source);
        list.retain(|other| *other != source);
        list.push(source);
    }

    fn replicas_of(&self, subnet: SubnetId) -> Option<&Replicas> {
        self.replicas.iter().find(|replicas| replicas.subnet == subnet)
    }

    fn list_of(&mut self, source: Source) -> &mut Vec<Source> {
        let Source::Replica(node) = source else { return &mut self.gateways };
        let replicas = self.replicas.iter_mut().find(|replicas| replicas.subnet == node.subnet);
        &mut replicas.expect("a replica is asked only after its subnet's list has been made").list
    }
}
