//! Spreads a download's requests over the peers that hold the snapshot.
//!
//! **`snapshot.sources`.** A source gets as many open requests as it has answered in 250 ms, from three (one
//! for a suspect) to 32. An answer under 64 KiB counts as its fraction. The source with most places free is
//! asked next, and equals take turns, so a slow or lying one holds up only its own requests. A request goes
//! to a second source only when it is late. Awaited pieces are outside `peers.budget`.
//!
//! A response has 256 KiB or about 600 reads of the disk, each counted as 400 bytes if that is more. A source
//! serves askers in turn, each with at most 125 MB/s divided by n - f - 1, so the sources that a node can
//! count on fill 1 Gbit/s. It keeps an asker's last 64 requests. While over six wait, those that have waited
//! over a second go last.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_crypto::Hash;
use tess_failpoints::{Failpoint, probe};
use tess_peers::Peers;
use tess_protocol::{NodeIndex, NodeSet, Time};
use tess_state::{SNAPSHOT_RESPONSE_BYTES, SnapshotRequest, SnapshotResponse};

/// How many requests a node keeps open at a source. Between these two, it is as many as that source has answered in
/// [`RECENT`]. So their number grows until a link is full, and none waits there for much longer.
pub(crate) const PLACES_MIN: usize = 3;
pub(crate) const PLACES_MAX: usize = 32;
const RECENT: Duration = Duration::from_millis(250);
/// A shorter response earns only its fraction of a place. Otherwise small responses would split the work into ever smaller requests.
const PLACE_BYTES: usize = SNAPSHOT_RESPONSE_BYTES / 4;
/// However slowly the responses come, a request is late after this long.
const TIMEOUT_MAX: Duration = Duration::from_secs(8);

/// Rule `snapshot.sources`. Sends the requests of one snapshot until each has a response.
///
/// Every source has its own places for requests, so a slow or lying one holds up only those. Sources with equally many
/// requests take turns, so no answer can bring the next request back to the same liars. A response is large, so a request
/// goes to a second source only once it is late, and the first response counts.
pub(crate) struct PieceFetcher {
    root: Hash,
    faults: u32,
    unsent: VecDeque<SnapshotRequest>,
    /// By number.
    open: BTreeMap<u64, Open>,
    /// How many requests and responses there have been, and the count at each source's last.
    turns: u64,
    last_turn: BTreeMap<NodeIndex, u64>,
    /// When the last full response came, and the smoothed time between those.
    full_at: Option<Time>,
    spacing: Duration,
    /// When each of the recent true responses came, from whom, and its bytes up to [`PLACE_BYTES`].
    recent: VecDeque<(Time, NodeIndex, usize)>,
    deadline: Time,
}

struct Open {
    request: SnapshotRequest,
    asked: NodeSet,
    /// The source that was asked last, and in which turn.
    awaited: NodeIndex,
    turn: u64,
    tries: u32,
    /// When it was asked, or when it last answered an earlier request, behind which this one was waiting.
    since: Time,
}

impl PieceFetcher {
    pub(crate) fn new(root: Hash, faults: usize) -> Self {
        Self {
            root,
            faults: faults as u32,
            unsent: VecDeque::new(),
            open: BTreeMap::new(),
            turns: 0,
            last_turn: BTreeMap::new(),
            full_at: None,
            spacing: Duration::ZERO,
            recent: VecDeque::new(),
            deadline: Time::NEVER,
        }
    }

    /// How many requests `source` may have open.
    pub(crate) fn places(&self, now: Time, source: NodeIndex) -> usize {
        self.answered_recently(now, source).clamp(PLACES_MIN, PLACES_MAX)
    }

    fn answered_recently(&self, now: Time, source: NodeIndex) -> usize {
        let recent = self.recent.iter().filter(|(at, from, _)| *from == source && now.since(*at) < RECENT);
        recent.map(|(.., bytes)| bytes).sum::<usize>() / PLACE_BYTES
    }

    pub(crate) fn want(&mut self, requests: Vec<SnapshotRequest>) {
        self.unsent.extend(requests.into_iter().filter(|request| request.id().0 == self.root));
    }

    /// Whether this is the first response to a request, and from a peer that was asked.
    pub(crate) fn awaits(&self, from: NodeIndex, response: &SnapshotResponse) -> bool {
        let (root, number) = response.id();
        root == self.root && self.open.get(&number).is_some_and(|open| open.asked.contains(from))
    }

    /// Closes the request, and returns true, if it [`awaits`](Self::awaits) this response.
    pub(crate) fn accept(&mut self, now: Time, from: NodeIndex, response: &SnapshotResponse) -> bool {
        let closed = self.awaits(from, response).then(|| self.open.remove(&response.id().1)).flatten();
        let Some(closed) = closed else { return false };
        let behind = self.open.values_mut().filter(|open| open.awaited == from && open.turn > closed.turn);
        behind.for_each(|open| open.since = now);
        // Otherwise the slowest sources would have waited longest, and get a download's last requests one after another.
        self.take_turn(from);
        true
    }

    /// Only true pieces earn places.
    pub(crate) fn took(&mut self, now: Time, from: NodeIndex, bytes: usize) {
        self.recent.retain(|(at, ..)| now.since(*at) < RECENT);
        self.recent.push_back((now, from, bytes.min(PLACE_BYTES)));
        if bytes >= SNAPSHOT_RESPONSE_BYTES / 2
            && let Some(before) = self.full_at.replace(now)
        {
            let gap = now.since(before).min(TIMEOUT_MAX / 8);
            self.spacing = if self.spacing.is_zero() { gap } else { (7 * self.spacing + gap) / 8 };
        }
    }

    /// The requests to send now. While the download fills the links, an answer may take `busy_timeout`.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        sources: NodeSet,
        busy_timeout: Duration,
        peers: &mut Peers,
    ) -> Vec<(NodeIndex, SnapshotRequest)> {
        let mut requests = Vec::new();
        let timeout = self.timeout(sources, busy_timeout, peers);
        let late =
            self.open.iter().filter(|(_, open)| open.due(timeout, self.faults) <= now && !sources.is_empty());
        let late: Vec<_> = late.map(|(number, open)| (*number, open.awaited)).collect();
        late.iter().for_each(|(_, awaited)| peers.health.failed(now, *awaited));
        let suspects = peers.health.suspects(now);

        for (number, _) in late {
            let Some(Open { request, asked, tries, .. }) = self.open.remove(&number) else { continue };
            let untried = sources.minus(asked);
            probe!("catch-up: a request for pieces goes to a second source");
            // Once all have been asked, only their turns can bring it to each again.
            let next = self
                .least_busy(now, untried, suspects)
                .or_else(|| sources.iter().min_by_key(|it| self.last_turn.get(it)));
            requests.extend(next.map(|source| self.ask(now, source, request, asked, tries)));
        }
        while !self.unsent.is_empty() {
            let free = sources.iter().filter(|source| self.has_place(now, *source, suspects)).collect();
            let Some(source) = self.least_busy(now, free, suspects) else { break };
            requests.extend(self.unsent.pop_front().map(|it| self.ask(now, source, it, NodeSet::EMPTY, 0)));
        }

        let timeout = self.timeout(sources, busy_timeout, peers);
        let first_due = self
            .open
            .values()
            .map(|open| open.due(timeout, self.faults))
            .min()
            .filter(|_| !sources.is_empty());
        self.deadline = first_due.unwrap_or(Time::NEVER);
        requests
    }

    pub(crate) fn deadline(&self) -> Time {
        self.deadline
    }

    fn timeout(&self, sources: NodeSet, busy_timeout: Duration, peers: &Peers) -> Duration {
        // On a slow link an answer waits behind all the others. Asking again for each would only fill the link with copies.
        let transfer = (2 * self.open.len() as u32 * self.spacing).min(TIMEOUT_MAX);
        // Near the end each request waits for the one before, so a liar that answers late must not cost much.
        let quick = peers.round_trip().backoff(1);
        transfer.max(if self.open.len() <= sources.len() {
            quick.min(busy_timeout)
        } else {
            busy_timeout.max(quick)
        })
    }

    /// A suspect may be silent, so it has one place until it has earned more.
    fn has_place(&self, now: Time, source: NodeIndex, suspects: NodeSet) -> bool {
        let places_min = if suspects.contains(source) { 1 } else { PLACES_MIN };
        self.load(source) < self.answered_recently(now, source).clamp(places_min, PLACES_MAX)
    }

    fn load(&self, source: NodeIndex) -> usize {
        self.open.values().filter(|open| open.asked.contains(source)).count()
    }

    /// The source with the most places free, so that a download's last requests go to those that have sent most.
    fn least_busy(&self, now: Time, sources: NodeSet, suspects: NodeSet) -> Option<NodeIndex> {
        sources.iter().min_by_key(|it| {
            (
                suspects.contains(*it),
                self.load(*it) + PLACES_MAX - self.answered_recently(now, *it).min(PLACES_MAX),
                self.last_turn.get(it),
            )
        })
    }

    fn take_turn(&mut self, source: NodeIndex) {
        self.turns += 1;
        if !Failpoint::SourcesDoNotTakeTurns.is_set() {
            self.last_turn.insert(source, self.turns);
        }
    }

    fn ask(
        &mut self,
        now: Time,
        source: NodeIndex,
        request: SnapshotRequest,
        mut asked: NodeSet,
        tries: u32,
    ) -> (NodeIndex, SnapshotRequest) {
        self.take_turn(source);
        asked.insert(source);
        let open = Open {
            request: request.clone(),
            asked,
            awaited: source,
            turn: self.turns,
            tries: tries + 1,
            since: now,
        };
        self.open.insert(request.id().1, open);
        (source, request)
    }
}

impl Open {
    /// Liars can explain `faults` timeouts, so only later ones lengthen the next.
    fn due(&self, timeout: Duration, faults: u32) -> Time {
        self.since + tess_peers::backoff(timeout, self.tries.saturating_sub(faults + 1))
    }
}
