//! Which gateway or replica a buyer asks. The numbered rules are those of `docs/client-policy.md`.

use std::time::{Duration, Instant};

use tess_protocol::{Network, NodeId, SubnetId};

const GATEWAYS_A_HEDGE: usize = 2;
const GATEWAYS_TRIED_MAX: usize = 7;
const REPLICA_PRIMARY_FOR: Duration = Duration::from_secs(30);

/// A gateway by its place in the list, or a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Gateway(u16),
    Replica(NodeId),
}

/// One buyer's sources, each list with the best first.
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
    fn is_gateway(&self) -> bool {
        matches!(self, Self::Gateway(_))
    }
}

impl Sources {
    /// Rule C2. There must be at least one gateway.
    pub(super) fn shuffled(gateways: usize) -> Self {
        let mut gateways: Vec<_> = (0..gateways as u16).map(Source::Gateway).collect();
        fastrand::shuffle(&mut gateways);
        Self { gateways, replicas: Vec::new() }
    }

    /// Rule C3.
    pub(super) fn primary(&self, now: Instant, subnet: SubnetId) -> Source {
        self.direct(now, subnet).map_or(self.gateways[0], |replicas| replicas.list[0])
    }

    pub(super) fn is_primary(&self, now: Instant, source: Source) -> bool {
        match source {
            Source::Gateway(_) => source == self.gateways[0],
            Source::Replica(node) => source == self.primary(now, node.subnet),
        }
    }

    /// Rule C4.
    pub(super) fn promote(&mut self, now: Instant, source: Source, subnet: SubnetId) {
        let list = self.list_of(source);
        list.retain(|other| *other != source);
        list.insert(0, source);
        for replicas in self.replicas.iter_mut().filter(|replicas| replicas.subnet == subnet) {
            replicas.first_until = (!source.is_gateway()).then(|| now + REPLICA_PRIMARY_FOR);
        }
    }

    /// Rule C2.
    pub(super) fn demote(&mut self, source: Source) {
        let list = self.list_of(source);
        list.retain(|other| *other != source);
        list.push(source);
    }

    /// Rule H6. The gateways that a request has yet to try, or else the replicas, best first.
    pub(super) fn untried(
        &mut self,
        now: Instant,
        network: &Network,
        subnet: SubnetId,
        tried: &[Source],
    ) -> Vec<Source> {
        let new_in = |list: &[Source]| Vec::from_iter(list.iter().copied().filter(|it| !tried.contains(it)));
        let mut gateways = new_in(&self.gateways);
        if self.gateways.len() - gateways.len() >= GATEWAYS_TRIED_MAX {
            gateways.clear();
        }
        if !gateways.is_empty() && self.direct(now, subnet).is_none() {
            return gateways;
        }
        if !self.replicas.iter().any(|replicas| replicas.subnet == subnet) {
            let mut list: Vec<_> =
                network.nodes().filter(|node| node.subnet == subnet).map(Source::Replica).collect();
            fastrand::shuffle(&mut list);
            self.replicas.push(Replicas { subnet, list, first_until: None });
        }
        let replicas = self.replicas.iter().find(|replicas| replicas.subnet == subnet);
        replicas.map(|replicas| new_in(&replicas.list)).filter(|list| !list.is_empty()).unwrap_or(gateways)
    }

    /// Rules H2, H6 and F4. How many sources of this one's kind a hedge goes to.
    pub(super) fn hedge_width(source: Source, faults: usize, is_comparing: bool) -> usize {
        if source.is_gateway() { GATEWAYS_A_HEDGE } else { (faults << usize::from(is_comparing)).max(1) }
    }

    /// Rule F4. Whether these are enough to compare: f + 1 replicas, or three gateways, or two if the third is late.
    pub(super) fn are_enough(
        &self,
        sources: impl Iterator<Item = Source>,
        faults: usize,
        is_third_late: bool,
    ) -> bool {
        let (gateways, replicas): (Vec<_>, Vec<_>) = sources.partition(Source::is_gateway);
        gateways.len() >= if is_third_late || self.gateways.len() < 3 { 2 } else { 3 }
            || replicas.len() > faults
    }

    fn direct(&self, now: Instant, subnet: SubnetId) -> Option<&Replicas> {
        self.replicas.iter().find(|it| it.subnet == subnet && it.first_until.is_some_and(|until| now < until))
    }

    fn list_of(&mut self, source: Source) -> &mut Vec<Source> {
        let Source::Replica(node) = source else { return &mut self.gateways };
        let replicas = self.replicas.iter_mut().find(|replicas| replicas.subnet == node.subnet);
        &mut replicas.expect("a replica is asked only after its subnet's list has been made").list
    }
}
