//! The round-trip time to a quorum, smoothed as in TCP (RFC 6298).

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{NodeIndex, NodeSet};

/// A timeout allows this much for the peer's own work, however steady the network is.
const PROCESSING: Duration = Duration::from_millis(10);

/// Timeouts double with each try, but stop growing here, so that the end of an outage is noticed soon.
const BACKOFF_MAX: Duration = Duration::from_secs(1);

/// `timeout`, doubled for each of the earlier `tries`.
pub fn backoff(timeout: Duration, tries: u32) -> Duration {
    timeout.saturating_mul(2u32.saturating_pow(tries)).min(timeout.max(BACKOFF_MAX))
}

/// A smoothed round-trip time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundTrip {
    /// The usual time from a question to its answer.
    pub mean: Duration,
    /// How far one round trip usually is from the mean.
    pub deviation: Duration,
}

impl Default for RoundTrip {
    /// What is assumed of a peer until it has been measured.
    fn default() -> Self {
        Self { mean: Duration::from_millis(30), deviation: Duration::from_millis(5) }
    }
}

impl RoundTrip {
    /// How long to wait for an answer before presuming that it will not come.
    pub fn timeout(self) -> Duration {
        self.mean + 4 * self.deviation + PROCESSING
    }

    /// How long to wait after so many earlier tries, for something that no one peer can be asked for.
    pub fn backoff(self, tries: u32) -> Duration {
        backoff(self.timeout(), tries)
    }

    /// A sample counts for at most two timeouts, so one pause of many seconds teaches little. A network that stays
    /// slow is still learned quickly, because each such sample more than doubles the timeout.
    fn update(&mut self, sample: Duration) {
        let sample = sample.min(2 * self.timeout());
        self.deviation = (3 * self.deviation + sample.abs_diff(self.mean)) / 4;
        self.mean = (3 * self.mean + sample) / 4;
    }
}

/// Keeps a [`RoundTrip`] for each peer, and reports that of the slowest peer in the quickest quorum.
///
/// The f slowest peers are left out. So f liars cannot raise the estimate above that of some honest peer.
pub struct RoundTripEstimator {
    peers: BTreeMap<NodeIndex, RoundTrip>,
    last_samples: BTreeMap<NodeIndex, Duration>,
    faults: usize,
    estimate: RoundTrip,
}

impl RoundTripEstimator {
    /// Up to `faults` of `peers` may lie.
    pub fn new(peers: NodeSet, faults: usize) -> Self {
        let peers = peers.iter().map(|peer| (peer, RoundTrip::default())).collect();
        Self { peers, last_samples: BTreeMap::new(), faults, estimate: RoundTrip::default() }
    }

    /// Records that one question to `peer` was answered after `took`.
    pub fn sample(&mut self, peer: NodeIndex, took: Duration) {
        let Some(round_trip) = self.peers.get_mut(&peer) else { return };
        round_trip.update(took);
        // Long timers make samples rare, so smoothing would take many seconds to forget a slow spell that has ended.
        let recent = self.last_samples.insert(peer, took).unwrap_or(took).max(took).max(PROCESSING);
        if 6 * recent < round_trip.timeout() {
            *round_trip = RoundTrip { mean: recent, deviation: recent / 2 };
        }
        self.estimate = RoundTrip {
            mean: self.greatest_honest(|peer| peer.mean),
            deviation: self.greatest_honest(|peer| peer.deviation),
        };
    }

    /// The estimate that timers follow.
    pub fn estimate(&self) -> RoundTrip {
        self.estimate
    }

    /// The greatest value that is left once the f greatest are dropped.
    fn greatest_honest(&self, value: fn(&RoundTrip) -> Duration) -> Duration {
        let mut values: Vec<_> = self.peers.values().map(value).collect();
        let place = values.len().saturating_sub(self.faults + 1);
        *values.select_nth_unstable(place).1
    }
}
