//! **`flow.rate`.** How few calls the subnet should admit while too many of its nodes wait for their checkpoints.
//!
//! Slowed execution would still lengthen the replay for as long as a checkpoint takes. So a slowed node that
//! is serving asks its peers, twice a second, to hold calls to a rate. The rate is 225 million gas a second.
//! It halves when the node's replay reaches 3.45 billion, and again for each 75 million more, down to 3.5
//! million. The node stops asking at 5 billion, when a restart would be late anyway. A hung checkpoint
//! reaches that after about eight minutes of load.
//!
//! While f + 1 nodes ask, each node takes the (f + 1)-th lowest rate as a ceiling on `admission.pace`.
//! Tenants and nodes each have their fair share of it, or their recent one. The ceiling is at least a quarter
//! of what the subnet has just been running, since timers and chains of calls need no admission. It never
//! keeps a node from admitting one call of each tenant in 3 s. What has been admitted runs as before.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_failpoints::probe;
use tess_protocol::{NodeIndex, Subnet, Time};

use crate::PeerMessage;
use crate::outbox::Outbox;

/// A slowed node repeats its rate this often, and is believed for long enough that a few repeats may be lost.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);
const LIFETIME: Duration = Duration::from_secs(2);

/// Tells peers the rate that this node's replay allows, and finds the rate that f + 1 nodes ask for.
///
/// A restart needs n - f nodes, so f may have long replays. And f liars cannot lower the rate below an honest node's.
pub(super) struct SlowCheckpoints {
    me: NodeIndex,
    faults: usize,
    own: Option<u64>,
    /// The gas a second that each slowed node has last asked for, and when. This node is among them.
    rates: BTreeMap<NodeIndex, (u64, Time)>,
}

impl SlowCheckpoints {
    pub(super) fn new(me: NodeIndex, subnet: &Subnet) -> Self {
        Self { me, faults: subnet.faults(), own: None, rates: BTreeMap::new() }
    }

    pub(super) fn set_own(&mut self, gas_per_s: Option<u64>) {
        self.own = gas_per_s;
    }

    /// What comes in this node's own name is from a backup, which has no say.
    pub(super) fn receive(&mut self, now: Time, from: NodeIndex, gas_per_s: Option<u64>) {
        if from != self.me {
            self.note(now, from, gas_per_s);
        }
    }

    fn note(&mut self, now: Time, node: NodeIndex, gas_per_s: Option<u64>) {
        self.rates.remove(&node);
        self.rates.extend(gas_per_s.map(|rate| (node, (rate, now))));
    }

    /// Returns the subnet's rate, if it has one. A node that is catching up asks for none, since its replay is long anyway.
    pub(super) fn poll(&mut self, now: Time, is_serving: bool, out: &mut Outbox) -> Option<u64> {
        let own = self.own.filter(|_| is_serving);
        if own != self.rates.get(&self.me).map(|(rate, _)| *rate) || now >= self.deadline() {
            self.note(now, self.me, own);
            out.broadcast(PeerMessage::Slowed(own));
        }
        self.rates.retain(|_, (_, at)| now.since(*at) < LIFETIME);
        let mut rates = Vec::from_iter(self.rates.values().map(|(rate, _)| *rate));
        rates.sort_unstable();
        probe!("flow: calls are held back for slow checkpoints", rates.len() > self.faults);
        rates.get(self.faults).copied()
    }

    pub(super) fn deadline(&self) -> Time {
        self.rates.get(&self.me).map_or(Time::NEVER, |(_, at)| *at + REPEAT_INTERVAL)
    }
}
