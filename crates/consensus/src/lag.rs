//! Rule T4. How slow the network and the disks are at present, and how much of that the timers allow for.
//!
//! A node's *lag* is the round trip to it and two of its syncs. Liars can claim any lag, so each use of it takes the one
//! that they cannot turn against that use. Only nodes that are still heard count, so nothing here outlasts its cause.

use std::time::Duration;

use tess_protocol::{NodeIndex, Time};
use tess_signer::Committee;

use crate::clocks::Echo;
use crate::timing::RANK_DELAY_MAX;

/// Beyond the idle pace, a node that is up sends a heartbeat at least once a second (C3). It is absent after this.
pub(crate) const ABSENT_AFTER: Duration = Duration::from_millis(2500);
/// The usual limit on the age of a certificate leaves room for this much lag.
const USUAL_LAG_MAX: Duration = Duration::from_millis(250);
/// The most that one heartbeat adds to the lag that has lasted.
const LASTING_STEP_MAX: Duration = Duration::from_secs(2);
/// Claims are cut to this, which keeps the arithmetic in range.
const LAG_MAX: Duration = Duration::from_secs(600);
/// Any two nodes' quickest quorums share an honest node. So news of a round, and then a block, can pass through that
/// node within this many lags of the quickest quorum.
const RELAYED_LAGS: u32 = 4;

/// Measures every node's lag, and keeps the backoff.
pub(crate) struct Lags {
    me: NodeIndex,
    quorum: usize,
    absent_after: Duration,
    nodes: Vec<Node>,
    of_quorum: Option<Duration>,
    of_slowest: Duration,
    lateness_of_quorum: Duration,
    backoff: Duration,
}

#[derive(Clone, Default)]
struct Node {
    heard_at: Option<Time>,
    /// The last two.
    round_trips: [Duration; 2],
    ways_out: [Duration; 2],
    sync: Duration,
    /// Its lag, as far as that has lasted. Heartbeats that have queued up during a pause or a partition show long round
    /// trips, but they arrive all at once, and this rises only with the time between them.
    lasting: Duration,
}

impl Node {
    fn lag(&self, choose: fn(Duration, Duration) -> Duration) -> Duration {
        (choose(self.round_trips[0], self.round_trips[1]) + 2 * self.sync).min(LAG_MAX)
    }

    fn is_heard(&self, now: Time, within: Duration) -> bool {
        self.heard_at.is_some_and(|at| now.since(at) < within)
    }
}

impl Lags {
    pub(crate) fn new(committee: &Committee, idle_pace: Duration) -> Self {
        Self {
            me: committee.me,
            quorum: committee.quorum(),
            absent_after: idle_pace + ABSENT_AFTER,
            nodes: vec![Node::default(); committee.size],
            of_quorum: None,
            of_slowest: Duration::ZERO,
            lateness_of_quorum: Duration::ZERO,
            backoff: Duration::ZERO,
        }
    }

    /// Takes what a heartbeat says of its sender's disk, and the round trip that it showed, if any.
    pub(crate) fn heard(&mut self, now: Time, from: NodeIndex, sync: Duration, echo: Option<Echo>) {
        let index = usize::from(from.0);
        if !self.nodes[index].is_heard(now, self.absent_after) {
            self.nodes[index] = Node::default();
        }
        let node = &mut self.nodes[index];
        let waited = node.heard_at.replace(now).map_or(Duration::ZERO, |at| now.since(at));
        node.sync = sync;
        if let Some(Echo { round_trip, way_out }) = echo {
            node.round_trips = [round_trip, node.round_trips[0]];
            node.ways_out = [way_out, node.ways_out[0]];
        }
        node.lasting = node.lag(Duration::min).min(node.lasting + LASTING_STEP_MAX.min(2 * waited));
    }

    /// To be called at every poll.
    pub(crate) fn update(&mut self, now: Time, own_sync: Duration) {
        let own = &mut self.nodes[usize::from(self.me.0)];
        (own.heard_at, own.sync) = (Some(now), own_sync);
        let heard = self.nodes.iter().filter(|node| node.is_heard(now, self.absent_after));
        self.of_slowest = heard.clone().map(|node| node.lag(Duration::max)).max().unwrap_or_default();
        let quickest_first = |lag: fn(&Node) -> Duration| {
            let mut lags: Vec<_> = heard.clone().map(lag).collect();
            lags.sort_unstable();
            lags
        };
        self.of_quorum = quickest_first(|node| node.lag(Duration::min)).get(self.quorum - 1).copied();

        // This node's own lasting lag stays zero, since a pause of its own looks like a slow sync. It counts only where
        // no quorum can do without this node.
        let lasting = quickest_first(|node| node.lasting);
        let own = Some(2 * own_sync).filter(|_| lasting.len() == self.quorum);
        let lag = lasting.get(self.quorum - 1).copied().max(own);
        self.lateness_of_quorum = lag.unwrap_or_default().saturating_sub(USUAL_LAG_MAX);
    }

    pub(crate) fn hears_quorum(&self) -> bool {
        self.of_quorum.is_some()
    }

    /// How long this node's messages take to reach so many nodes, itself included, or zero if fewer are heard.
    pub(crate) fn time_to_reach(&self, now: Time, nodes: usize) -> Duration {
        let heard = self.nodes.iter().filter(|node| node.is_heard(now, self.absent_after));
        let mut times: Vec<_> =
            heard.map(|node| node.ways_out[0].max(node.ways_out[1]).min(node.lasting)).collect();
        times.sort_unstable();
        times.get(nodes - 1).copied().unwrap_or_default()
    }

    /// By how much the lag of the quickest quorum exceeds the usual, or zero if none is heard. Liars can raise it while
    /// honest nodes are too few.
    pub(crate) fn lateness_of_quorum(&self) -> Duration {
        self.lateness_of_quorum
    }

    /// A rank delay that suits this node and the quickest quorum. Liars can raise it only while honest nodes are too few.
    pub(crate) fn delay_for_quorum(&self) -> Duration {
        let own = self.nodes[usize::from(self.me.0)].lag(Duration::min);
        2 * self.of_quorum.unwrap_or_default().max(own)
    }

    /// A rank delay that suits every node that is heard. Liars cannot lower it.
    pub(crate) fn delay_for_all(&self) -> Duration {
        self.of_slowest * 5 / 2
    }

    /// The backoff, as far as any node could need it and the quickest quorum can bear it. Whatever has lengthened it, a
    /// quick quorum therefore never waits long for a maker, and nothing has to put it back.
    pub(crate) fn backoff(&self) -> Duration {
        let bearable = RANK_DELAY_MAX.max(RELAYED_LAGS * self.of_quorum.unwrap_or_default());
        self.backoff.min(self.delay_for_all()).min(bearable)
    }

    /// Lengthens the backoff after a round that liars alone do not explain.
    pub(crate) fn back_off(&mut self) {
        self.backoff = (self.backoff() * 5 / 4).max(RANK_DELAY_MAX);
    }

    pub(crate) fn finalized(&mut self) {
        self.backoff = self.backoff * 7 / 8;
    }
}
