//! Which peers have failed this node lately.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{NodeIndex, NodeSet, Time};

/// Each failure makes its peer a suspect for this much longer.
const PENALTY: Duration = Duration::from_secs(8);
/// However often a peer has failed, it is forgiven this long after the last time.
const PENALTY_MAX: Duration = Duration::from_secs(16);

/// A record of peers' failures, such as a question left unanswered or an answer that was false.
///
/// Only time forgives a failure. A good answer does not, since a liar could give one whenever it suited.
/// A suspect should be tried last rather than never: it may have been repaired, and may be the only one left.
#[derive(Clone, Debug, Default)]
pub struct PeerHealth {
    forgiven_at: BTreeMap<NodeIndex, Time>,
}

impl PeerHealth {
    /// Records one failure by `peer`.
    pub fn failed(&mut self, now: Time, peer: NodeIndex) {
        let forgiven_at = self.forgiven_at.entry(peer).or_default();
        *forgiven_at = (now.max(*forgiven_at) + PENALTY).min(now + PENALTY_MAX);
    }

    /// Whether `peer` has a failure that is not yet forgiven.
    pub fn is_suspect(&self, now: Time, peer: NodeIndex) -> bool {
        !self.penalty(now, peer).is_zero()
    }

    /// The peers that have a failure that is not yet forgiven.
    pub fn suspects(&self, now: Time) -> NodeSet {
        self.forgiven_at.iter().filter(|(_, at)| **at > now).map(|(peer, _)| *peer).collect()
    }

    /// `peers`, healthiest first. Those without failures are rotated by `turn`, so that work can be spread over them.
    pub fn best_first(&self, now: Time, peers: NodeSet, turn: usize) -> Vec<NodeIndex> {
        let mut peers: Vec<_> = peers.iter().collect();
        peers.sort_by_key(|peer| self.penalty(now, *peer));
        let healthy = peers.partition_point(|peer| !self.is_suspect(now, *peer));
        peers[..healthy].rotate_left(turn.checked_rem(healthy).unwrap_or(0));
        peers
    }

    fn penalty(&self, now: Time, peer: NodeIndex) -> Duration {
        self.forgiven_at.get(&peer).map_or(Duration::ZERO, |at| at.since(now))
    }
}
