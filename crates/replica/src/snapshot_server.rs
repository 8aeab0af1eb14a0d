//! Serves pieces of snapshots, slowly enough that calls do not wait for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_failpoints::probe;
use tess_peers::RateLimiter;
use tess_protocol::{NodeIndex, NodeSet, Time};
use tess_state::{SNAPSHOT_RESPONSE_BYTES, SnapshotRequest};

/// What one node sends one other. Nine such sources bring the 250 MB of a subnet at launch in five seconds, and each
/// spends about 2% of its state worker's time on each node that it serves.
pub(crate) const SOURCE_BYTES_PER_S: u64 = 6_000_000;
/// How many requests a node has open at each source. They keep it near its rate up to a round trip of 130 ms.
pub(crate) const REQUESTS_PER_SOURCE: usize = 3;
/// Rule J12. The same two while the subnet is stalled. The rate is that of a link of 1 Gbit/s.
const STALLED_BYTES_PER_S: u64 = 120_000_000;
pub(crate) const STALLED_REQUESTS_PER_SOURCE: usize = 16;
/// Rule J12. A subnet is stalled once work has waited this long, and no certificate has come.
const STALL: Duration = Duration::from_millis(500);
/// A read from the disk counts for this many bytes, which is about what it brings for a response of whole subtrees.
const READ_BYTES: u64 = 400;

/// Queues each peer's requests, and hands them to a worker one at a time, at a limited rate.
pub(crate) struct SnapshotServer {
    /// A backup asks in this node's own name, and is not slowed.
    me: NodeIndex,
    clients: BTreeMap<NodeIndex, Client>,
    /// Since when this node has waited for a certificate, with nothing to execute.
    waiting_since: Option<Time>,
    /// The peers for which a worker is proving a state's time gaps.
    proving: NodeSet,
}

struct Client {
    /// With when each came.
    waiting: VecDeque<(Time, SnapshotRequest)>,
    /// When the request that is with a worker came. It is charged from then, so the requests that have waited for
    /// the same block can follow it at once.
    serving_since: Option<Time>,
    rate: RateLimiter,
}

impl SnapshotServer {
    pub(crate) fn new(me: NodeIndex) -> Self {
        Self { me, clients: BTreeMap::new(), waiting_since: None, proving: NodeSet::EMPTY }
    }

    /// Says whether this node is waiting for a certificate. Each that comes ends the wait.
    pub(crate) fn set_waiting(&mut self, now: Time, is_waiting: bool) {
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
    }

    /// Rule J12. No call is being answered, so there is none to leave room for, and the asker may be the node that is needed.
    pub(crate) fn is_stalled(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now.since(since) >= STALL)
    }

    /// There is room for a peer's own requests and as many that it has taken from other sources. More are dropped.
    pub(crate) fn receive(&mut self, now: Time, from: NodeIndex, request: SnapshotRequest) {
        let places = if self.is_stalled(now) { STALLED_REQUESTS_PER_SOURCE } else { REQUESTS_PER_SOURCE };
        let client = self.clients.entry(from).or_insert_with(|| Client {
            waiting: VecDeque::new(),
            serving_since: None,
            rate: RateLimiter::new(SOURCE_BYTES_PER_S, Duration::ZERO),
        });
        if client.waiting.len() < 2 * places {
            client.waiting.push_back((now, request));
        } else {
            probe!("catch-up: a source drops a request for pieces");
        }
    }

    /// Returns whether the peer may have a proof of time gaps made, which it may one at a time.
    pub(crate) fn begin_proof(&mut self, peer: NodeIndex) -> bool {
        self.proving.insert(peer)
    }

    pub(crate) fn end_proof(&mut self, peer: NodeIndex) {
        self.proving = self.proving.without(peer);
    }

    /// The requests to serve now. Each must be followed by [`SnapshotServer::served`].
    pub(crate) fn take_due(&mut self, now: Time) -> impl Iterator<Item = (NodeIndex, SnapshotRequest)> {
        self.clients.iter_mut().filter(move |(_, client)| client.due() <= now).filter_map(
            move |(peer, client)| {
                let (came, request) = client.waiting.pop_front()?;
                client.serving_since = Some(came);
                Some((*peer, request))
            },
        )
    }

    /// A small response can take as much work as a quarter of a full one, so none counts for less.
    pub(crate) fn served(&mut self, now: Time, peer: NodeIndex, bytes: usize, reads: u64) {
        // At the higher rate each counts as a full one, which keeps a peer's questions within its budget (rule A4).
        let (rate, bytes_min) = match self.is_stalled(now) {
            true => (STALLED_BYTES_PER_S, SNAPSHOT_RESPONSE_BYTES),
            false => (SOURCE_BYTES_PER_S, SNAPSHOT_RESPONSE_BYTES / 4),
        };
        let Some(client) = self.clients.get_mut(&peer) else { return };
        if let Some(began) = client.serving_since.take().filter(|_| peer != self.me) {
            client.rate.set_rate(rate);
            client.rate.spend(began, (bytes.max(bytes_min) as u64).max(READ_BYTES * reads));
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.clients.values().map(Client::due).min().unwrap_or(Time::NEVER)
    }
}

impl Client {
    fn due(&self) -> Time {
        if self.serving_since.is_some() || self.waiting.is_empty() {
            Time::NEVER
        } else {
            self.rate.ready_at()
        }
    }
}
