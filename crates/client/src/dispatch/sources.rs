//! The servers that a dispatcher can ask.

use tess_protocol::limits::SUBNET_NODES_MAX;
use tess_protocol::{Subnet, Time};

/// A gateway's default `linger_ms`.
const BURST_US: u64 = 8_000;

/// A subnet's replicas, or some gateways. Either way they are numbered from 0.
#[derive(Clone, Copy, Debug)]
pub struct Sources {
    pub(crate) count: usize,
    /// The same with the spares.
    pub(super) listed: usize,
    /// How many of them a request must be able to get past.
    pub(super) faults: usize,
    /// How many must give the same rejection before it is believed.
    pub(super) rejecters_min: usize,
    /// How many of them get new requests at any one time.
    pub(super) active: Active,
    /// Decides which are used first, and which of those a user is given. If pools chose alike, a request that its
    /// sender hedges to another gateway would meet the same faulty replica again.
    pub(super) seed: u64,
    pub(crate) are_gateways: bool,
    /// Whether more gateways are listed than have a place among the sources.
    pub(crate) has_spares: bool,
}

/// How many sources get new requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Active {
    Fixed(usize),
    /// As many as the traffic can fill frames for, and at least this many while the subnet's blocks are quick.
    ByTraffic(usize),
}

impl Sources {
    pub fn all_replicas(subnet: &Subnet) -> Self {
        let (count, faults) = (subnet.members.len(), subnet.faults());
        Self {
            count,
            listed: count,
            faults,
            rejecters_min: faults + 1,
            active: Active::Fixed(count),
            seed: 0,
            are_gateways: false,
            has_spares: false,
        }
    }

    /// New requests go to f + 1 replicas at a time, which makes frames fewer and fuller. One of those is honest, and
    /// its answers are the evidence on which the others' requests are hedged. Those that are far away get only samples.
    pub fn few_replicas(subnet: &Subnet, seed: u64) -> Self {
        let all = Self::all_replicas(subnet);
        Self { active: Active::Fixed(all.faults + 1), seed, ..all }
    }

    /// New requests go to more replicas as they become many, and to `least` in any case while the subnet's blocks are
    /// quick. So a client that spreads its traffic over many subnets does not send a frame for every request.
    pub fn replicas_by_traffic(subnet: &Subnet, seed: u64, least: usize) -> Self {
        Self { active: Active::ByTraffic(least.max(1)), ..Self::few_replicas(subnet, seed) }
    }

    /// Gateways that get past faulty replicas themselves, so one at a time is enough.
    pub fn gateways(count: usize, seed: u64) -> Self {
        Self {
            count,
            listed: count,
            faults: 0,
            rejecters_min: 1,
            active: Active::Fixed(1),
            seed,
            are_gateways: true,
            has_spares: false,
        }
    }

    /// Anyone's gateways. Of three or more, one is expected to be dead or lying, and all but one may be.
    pub fn untrusted_gateways(listed: usize, seed: u64) -> Self {
        let (count, has_spares) = (listed.min(SUBNET_NODES_MAX), listed > SUBNET_NODES_MAX);
        Self {
            faults: usize::from(count >= 3),
            rejecters_min: count,
            listed,
            has_spares,
            ..Self::gateways(count, seed)
        }
    }

    /// For a gateway's pool of a few replicas, the number of its present burst. The reads of one go the same way, and so share a frame.
    pub(super) fn burst(&self, now: Time) -> Option<u64> {
        (matches!(self.active, Active::Fixed(few) if few < self.count) && !self.are_gateways)
            .then_some(now.0 / BURST_US)
    }

    /// How many must show their newest certificate before the newest of those is taken for the subnet's. An honest
    /// replica may lag, so f + 1 honest ones are needed. An honest gateway asks a replica that keeps up.
    pub(crate) fn witnesses(&self) -> usize {
        if self.are_gateways { self.faults + 1 } else { 2 * self.faults + 1 }
    }

    /// How many will do if the others cannot be reached. One of f + 1 replicas is honest. No number of gateways need
    /// include an honest one, and all but one of them may be down.
    pub(crate) fn witnesses_min(&self) -> usize {
        if self.are_gateways { 1 } else { self.faults + 1 }
    }
}
