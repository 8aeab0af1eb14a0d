//! Rules `time.round-trip` and `time.lag`. How slow the network and the disks are at present, from one row for each node.
//!
//! A node's *lag* is the round trip to it and two of its syncs. Liars can claim any lag, so each use of it takes the one
//! that they cannot turn against that use. Only nodes that are still heard count, so nothing here outlasts its cause.
//!
//! **`time.lag`.** Each node tells the length of its syncs in its heartbeats. Only nodes that have been heard
//! in the last 4 s count.
//!
//! - The rank delay is at least twice this node's own lag, and twice that of the *quickest quorum*. Liars can
//!   raise this only while honest nodes are too few for a quorum, and it falls with the first heartbeat of
//!   one that returns.
//! - That quorum may hold liars who withhold their votes. So with over two rounds unfinalized, the delay is
//!   at least a *backoff*, but no more than 2.5 times the lag of the *slowest node*, which liars cannot
//!   lower.
//! - The backoff begins at 500 ms. With over f + 2 rounds unfinalized, 500 ms apply whatever the lags, and
//!   the backoff grows by a quarter in each round. Each finalization takes an eighth off it, and it goes on
//!   applying meanwhile. It is never above 500 ms or four lags of the quickest quorum, whichever is more. So
//!   a quick quorum has short turns, whatever came before.
//! - The timeout of an *uncontested* round (`vote.skip`) is worked out from 2.5 times the lag of the slowest
//!   node, if that is more than the rank delay.
//!
//! For `time.lead` and `serve.current`, a peer's lag rises by at most twice the time between two of its
//! heartbeats. To know its own lag, a node syncs half a rank delay before its turn if it has voted for
//! nothing by then, and a second after any sync of over 100 ms.

use std::time::Duration;

use tess_peers::RoundTrip;
use tess_protocol::{NodeIndex, Time};

use super::Timing;
use crate::clocks::Echo;

/// The usual limit on the age of a certificate leaves room for this much lag.
const USUAL_LAG_MAX: Duration = Duration::from_millis(250);
/// The most that one heartbeat adds to the lag that has lasted.
const LASTING_STEP_MAX: Duration = Duration::from_secs(2);
/// Claims are cut to this, which keeps the arithmetic in range.
const LAG_MAX: Duration = Duration::from_secs(600);

/// Measures every node's round trip and lag. Its summaries are as of the last [`update`](Self::update).
pub(crate) struct PeerTable {
    me: NodeIndex,
    faults: usize,
    quorum: usize,
    absent_after: Duration,
    nodes: Vec<Node>,
    round_trip: RoundTrip,
    of_quorum: Option<Duration>,
    of_slowest: Duration,
    lateness_of_quorum: Duration,
    /// The summaries hold until then, unless this node's sync changes. Most polls follow no heartbeat.
    summaries_expire: Time,
}

#[derive(Clone, Default)]
struct Node {
    heard_at: Option<Time>,
    /// Rule `time.round-trip`. Unlike the rest, this and the next two outlast an absence.
    smoothed: RoundTrip,
    /// The round trip that was last smoothed in, and a newer one that has yet to be.
    last_sample: Option<Duration>,
    new_sample: Option<Duration>,
    /// The last two.
    round_trips: [Duration; 2],
    ways_out: [Duration; 2],
    sync: Duration,
    /// What it says of its own round trip to a quorum.
    to_quorum: Duration,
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

impl PeerTable {
    pub(super) fn new(me: NodeIndex, nodes: usize, faults: usize, quorum: usize, timing: Timing) -> Self {
        Self {
            me,
            faults,
            quorum,
            absent_after: timing.absent_after(),
            nodes: vec![Node::default(); nodes],
            round_trip: RoundTrip::default(),
            of_quorum: None,
            of_slowest: Duration::ZERO,
            lateness_of_quorum: Duration::ZERO,
            summaries_expire: Time(0),
        }
    }

    /// Takes what a heartbeat says of its sender's disk, and the round trip that it showed, if any.
    pub(super) fn heard(&mut self, now: Time, from: NodeIndex, sync: Duration, echo: Option<Echo>) {
        self.summaries_expire = Time(0);
        let node = &mut self.nodes[usize::from(from.0)];
        if !node.is_heard(now, self.absent_after) {
            let Node { smoothed, last_sample, new_sample, .. } = *node;
            *node = Node { smoothed, last_sample, new_sample, ..Node::default() };
        }
        let waited = node.heard_at.replace(now).map_or(Duration::ZERO, |at| now.since(at));
        node.sync = sync;
        if let Some(Echo { round_trip, way_out }) = echo {
            node.new_sample = Some(round_trip);
            node.round_trips = [round_trip, node.round_trips[0]];
            node.ways_out = [way_out, node.ways_out[0]];
        }
        node.lasting = node.lag(Duration::min).min(node.lasting + LASTING_STEP_MAX.min(2 * waited));
    }

    pub(super) fn told_round_trip(&mut self, from: NodeIndex, to_quorum: Duration) {
        self.nodes[usize::from(from.0)].to_quorum = to_quorum;
    }

    /// Rule `makers.remote`. The median of the heard nodes' round trips to their quorums. It lies between two honest nodes'
    /// while a quorum is heard.
    pub(super) fn median_round_trip(&self, now: Time) -> Duration {
        let heard = self.nodes.iter().filter(|node| node.is_heard(now, self.absent_after));
        let mut round_trips: Vec<_> = heard.map(|node| node.to_quorum).collect();
        round_trips.sort_unstable();
        round_trips.get(round_trips.len() / 2).copied().unwrap_or(self.round_trip.mean)
    }

    /// To be called at every poll.
    pub(super) fn update(&mut self, now: Time, own_sync: Duration) {
        let own = &mut self.nodes[usize::from(self.me.0)];
        own.heard_at = Some(now);
        if std::mem::replace(&mut own.sync, own_sync) != own_sync || now >= self.summaries_expire {
            self.summarize(now, own_sync);
        }
    }

    fn summarize(&mut self, now: Time, own_sync: Duration) {
        self.smooth_samples();
        self.nodes[usize::from(self.me.0)].to_quorum = self.round_trip.mean;
        let heard = self.nodes.iter().filter(|node| node.is_heard(now, self.absent_after));
        self.summaries_expire =
            heard.clone().filter_map(|node| node.heard_at).fold(now, Time::min) + self.absent_after;
        self.of_slowest = heard.clone().map(|node| node.lag(Duration::max)).max().unwrap_or_default();
        let quickest_first = |lag: fn(&Node) -> Duration| {
            let mut lags = Vec::with_capacity(self.nodes.len());
            lags.extend(heard.clone().map(lag));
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

    /// Rule `time.round-trip`. The f slowest peers are left out, so liars cannot raise the estimate above that of some honest peer.
    fn smooth_samples(&mut self) {
        if self.nodes.iter().all(|node| node.new_sample.is_none()) {
            return;
        }
        for node in &mut self.nodes {
            if let Some(sample) = node.new_sample.take() {
                node.smoothed.sample(sample, node.last_sample.replace(sample));
            }
        }
        let greatest_honest = |value: fn(&RoundTrip) -> Duration| {
            let mut values: Vec<_> = self.nodes.iter().map(|node| value(&node.smoothed)).collect();
            values.swap_remove(self.me.0.into());
            let place = values.len().saturating_sub(self.faults + 1);
            *values.select_nth_unstable(place).1
        };
        self.round_trip =
            RoundTrip { mean: greatest_honest(|it| it.mean), deviation: greatest_honest(|it| it.deviation) };
    }

    /// Rule `time.round-trip`. The estimate that timers follow: that of the slowest peer in the quickest quorum.
    pub(super) fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    pub(super) fn round_trip_to(&self, node: NodeIndex) -> Duration {
        if node == self.me { Duration::ZERO } else { self.nodes[usize::from(node.0)].smoothed.mean }
    }

    /// The lag of the quickest quorum, if one is heard.
    pub(crate) fn lag_of_quorum(&self) -> Option<Duration> {
        self.of_quorum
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
    pub(super) fn lateness_of_quorum(&self) -> Duration {
        self.lateness_of_quorum
    }

    /// A rank delay that suits this node and the quickest quorum. Liars can raise it only while honest nodes are too few.
    pub(super) fn delay_for_quorum(&self) -> Duration {
        let own = self.nodes[usize::from(self.me.0)].lag(Duration::min);
        2 * self.of_quorum.unwrap_or_default().max(own)
    }

    /// A rank delay that suits every node that is heard. Liars cannot lower it.
    pub(super) fn delay_for_all(&self) -> Duration {
        self.of_slowest * 5 / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Of node 12, so that its peers are 0 to 11.
    fn table() -> PeerTable {
        PeerTable::new(NodeIndex(12), 13, 4, 9, Timing::default())
    }

    fn sample(table: &mut PeerTable, peer: u8, round_trip: Duration) {
        let echo = Echo { round_trip, way_out: round_trip / 2 };
        table.heard(Time(1), NodeIndex(peer), Duration::ZERO, Some(echo));
        table.update(Time(1), Duration::ZERO);
    }

    /// Twenty samples from each peer.
    fn measure(table: &mut PeerTable, took: impl Fn(u8, u64) -> Duration) {
        for (turn, peer) in (0..20).flat_map(|turn| (0..12).map(move |peer| (turn, peer))) {
            sample(table, peer, took(peer, turn));
        }
    }

    /// Seed 1275 of 0a81d84. Rounds took half a second for long after the network was quick again.
    #[test]
    fn a_slow_spell_is_forgotten_after_two_quick_samples() {
        let mut table = table();
        measure(&mut table, |_, _| ms(1400));

        (0..24).for_each(|peer| sample(&mut table, peer % 12, ms(30)));

        assert!(table.round_trip().timeout() <= ms(100));
    }

    #[test]
    fn four_liars_cannot_raise_the_estimate_but_five_slow_peers_do() {
        let timeout_with = |slow: u8| {
            let mut table = table();
            measure(&mut table, |peer, turn| if peer < slow { ms(900 * (turn % 2)) } else { ms(30) });
            table.round_trip().timeout()
        };

        assert_eq!(timeout_with(4), timeout_with(0));
        assert!(timeout_with(5) > ms(500));
    }

    #[test]
    fn a_slow_network_is_learned_and_one_long_pause_is_not() {
        let mut table = table();
        measure(&mut table, |_, _| ms(150));
        assert!(table.round_trip().mean.abs_diff(ms(150)) < ms(2));

        (0..12).for_each(|peer| sample(&mut table, peer, ms(60_000)));

        assert!(table.round_trip().timeout() < ms(500));
    }
}
