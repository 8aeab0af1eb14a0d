//! Decides when each request for a piece of a snapshot is served.
//!
//! **`catch-up.stalled`.** A node is *stalled* if it can execute nothing, and work has waited half a second
//! for a certificate. The subnet may need the peer that is fetching, so the node says so, offers its newest
//! state too, and lets one peer have its whole rate. It offers that state in any case once it is 2.5 s old.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_failpoints::probe;
use tess_peers::RateLimiter;
use tess_protocol::{NodeIndex, NodeSet, Subnet, Time};
use tess_state::{SNAPSHOT_RESPONSE_BYTES, SnapshotRequest};

use crate::recovery::bulk_budget::{BYTES_PER_S_MAX, BulkBudget};
use crate::recovery::piece_fetcher::{PLACES_MAX, PLACES_MIN};

/// Rule `catch-up.stalled`. A subnet is stalled once work has waited this long, and no certificate has come.
const STALL: Duration = Duration::from_millis(500);
/// A read from the disk counts for this many bytes, which is about what it brings for a response of whole subtrees.
const READ_BYTES: u64 = 400;
/// A timer may fire a millisecond late, which is a quarter of a response's time.
const BURST: Duration = Duration::from_micros(1_500);
/// A peer gets no more responses than this, which keeps its questions within their budget (rule `peers.budget`).
const RESPONSES_PER_S_MAX: u64 = 450;
/// A download keeps as many requests open as its source answers in a quarter of this, but at least [`PLACES_MIN`].
const STALE: Duration = Duration::from_secs(1);

/// Rule `snapshot.sources`. Queues each asker's requests, and hands them to a worker one at a time, in turn, as the [`BulkBudget`] allows.
pub(crate) struct SnapshotServer {
    /// A backup asks in this node's own name.
    me: NodeIndex,
    pub(crate) budget: BulkBudget,
    /// What one peer may have. The sources that it can count on then give it [`BYTES_PER_S_MAX`] between them.
    peer_bytes_per_s: u64,
    askers: BTreeMap<NodeIndex, Asker>,
    /// When the request that is with the worker was handed over.
    serving_since: Option<Time>,
    /// Since when this node has waited for a certificate, with nothing to execute.
    waiting_since: Option<Time>,
    /// The peers for which a worker is proving a state's time gaps.
    proving: NodeSet,
}

struct Asker {
    /// With the time of each one's arrival.
    waiting: VecDeque<(Time, SnapshotRequest)>,
    rate: RateLimiter,
    served_at: Time,
}

impl SnapshotServer {
    pub(crate) fn new(me: NodeIndex, subnet: &Subnet) -> Self {
        Self {
            me,
            budget: BulkBudget::new(subnet.faults()),
            peer_bytes_per_s: BYTES_PER_S_MAX / (subnet.quorum() as u64 - 1).max(1),
            askers: BTreeMap::new(),
            serving_since: None,
            waiting_since: None,
            proving: NodeSet::EMPTY,
        }
    }

    /// Says whether this node is waiting for a certificate. Each that comes ends the wait.
    pub(crate) fn set_waiting(&mut self, now: Time, is_waiting: bool) {
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
    }

    /// Rule `catch-up.stalled`. No call is being answered, and the asker may be the node that is needed.
    pub(crate) fn is_stalled(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now.since(since) >= STALL)
    }

    /// There is room for a peer's own requests and as many that it has taken from other sources. Past that, the oldest is dropped.
    pub(crate) fn receive(&mut self, now: Time, from: NodeIndex, request: SnapshotRequest) {
        let asker = self.askers.entry(from).or_insert_with(|| Asker {
            waiting: VecDeque::new(),
            rate: RateLimiter::new(self.peer_bytes_per_s, BURST),
            served_at: Time(0),
        });
        asker.waiting.push_back((now, request));
        if asker.waiting.len() > 2 * PLACES_MAX {
            asker.waiting.pop_front();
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

    /// The request to serve now, if any. It must be followed by [`SnapshotServer::served`].
    pub(crate) fn take_due(&mut self, now: Time) -> Option<(NodeIndex, SnapshotRequest)> {
        if now < self.next_due() {
            probe!("catch-up: a source waits for its rate", self.next_due() != Time::NEVER);
            return None;
        }
        let due = self.askers.iter_mut().filter(|(_, asker)| asker.due() <= now);
        let (peer, asker) = due.min_by_key(|(_, asker)| asker.served_at)?;
        (asker.served_at, self.serving_since) = (now, Some(now));
        Some((*peer, asker.take_next(now)?))
    }

    /// The link is charged for the bytes, and the peer for the work. A small response can take as much as a quarter of a full one.
    pub(crate) fn served(&mut self, now: Time, peer: NodeIndex, bytes: usize, reads: u64) {
        let began = self.serving_since.take().unwrap_or(now);
        self.budget.spend(began, bytes);
        let rate = if self.is_stalled(now) { BYTES_PER_S_MAX } else { self.peer_bytes_per_s };
        if let Some(asker) = self.askers.get_mut(&peer).filter(|_| peer != self.me) {
            let work = (bytes.max(SNAPSHOT_RESPONSE_BYTES / 4) as u64).max(READ_BYTES * reads);
            asker.rate.set_rate(rate);
            asker.rate.spend(began, work.max(rate / RESPONSES_PER_S_MAX));
        }
    }

    fn next_due(&self) -> Time {
        let first = self.askers.values().map(Asker::due).min().filter(|_| self.serving_since.is_none());
        first.unwrap_or(Time::NEVER).max(self.budget.ready_at())
    }

    pub(crate) fn deadline(&self) -> Time {
        self.next_due().min(self.budget.deadline())
    }
}

impl Asker {
    /// The oldest request, unless the queue is both long and stale. No download that keeps pace with this source leaves such a
    /// queue, so nobody may be waiting for it. Its stale requests then go last, the newest first.
    fn take_next(&mut self, now: Time) -> Option<SnapshotRequest> {
        let is_long = self.waiting.len() > 2 * PLACES_MIN;
        let stale = self.waiting.partition_point(|(arrived, _)| is_long && now.since(*arrived) > STALE);
        self.waiting.remove(stale).or_else(|| self.waiting.pop_back()).map(|(_, request)| request)
    }

    fn due(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.rate.ready_at() }
    }
}
