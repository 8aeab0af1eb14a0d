//! **`bulk.one-budget`.** How fast a node may send what no round waits for: snapshots, backups and old batches.
//!
//! Votes share the node's link with that traffic, and wait in whatever queue it builds there. So while it flows, the node pings
//! its peers, and takes the rise in their round trips for the length of that queue. The rate grows while there is no queue, and
//! is cut when there is one, as in LEDBAT (RFC 6817).
//!
//! Snapshots, backups and replays share one rate, from 1 to 125 MB/s, which begins at 6. Meanwhile the node
//! pings its peers every 100 ms, or less often if they are far. A queue on its own link delays them all, so
//! the *queue* is the (f + 1)-th least rise in their round trips.
//!
//! - If the queue is under 12 ms and half the rate was used, the rate grows by 5%, or by half until its first
//!   cut.
//! - If the queue is over 25 ms three times in a row, the rate is cut by 30% or more, and again while the
//!   queue is no shorter.
//!
//! A *replay* is a request for batches from a peer that is 12 heights behind, while this node serves and is
//! not stalled. It may overdraw the rate by 100 ms, and is then sent on to another peer (`batches.fetch`). A
//! link that drops without queueing is shared by TCP alone.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_failpoints::probe;
use tess_peers::{RateLimiter, RoundTrip};
use tess_protocol::{NodeIndex, Time};

/// All that a link of 1 Gbit/s carries.
pub(crate) const BYTES_PER_S_MAX: u64 = 125_000_000;
/// Peers catch up in the end, however full the link is.
const BYTES_PER_S_MIN: u64 = 1_000_000;
const FIRST_BYTES_PER_S: u64 = 6_000_000;
/// It covers a poll that comes late.
const BURST: Duration = Duration::from_millis(5);

/// Below the first of these the link counts as free, and above the second as full.
const QUEUE_LOW: Duration = Duration::from_millis(12);
const QUEUE_HIGH: Duration = Duration::from_millis(25);
/// Replies and batches leave in bursts, and this node's thread may pause. So only a queue that so many pings in a row have met counts.
const FULL_PINGS: u32 = 3;
/// The rate after a ping, in percent of that before. It grows quickly until it is first cut.
const FIRST_GROWTH: u64 = 150;
const GROWTH: u64 = 105;
const CUT: u64 = 70;

const PING_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// Pings go on for this long after the last bulk, which is longer than the gap between two pieces at the least rate.
const PINGS_FOR: Duration = Duration::from_millis(500);
/// A peer that has answered no ping for this long is taken to be down.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// All that was learnt of the link is forgotten after this long without bulk traffic.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// A round trip counts as the shortest for at most twice this long, since routes change.
const BASE_SPAN: Duration = Duration::from_secs(30);

/// Old batches may overdraw the budget by this much, and so go ahead of pieces, which may not.
const OVERDRAFT: Duration = Duration::from_millis(100);

pub(crate) struct BulkBudget {
    faults: usize,
    limiter: RateLimiter,
    has_been_cut: bool,
    /// How many pings in a row have met a long queue, and what the last one met.
    full_pings: u32,
    last_queue: Duration,
    spent_at: Option<Time>,
    /// The ping that has yet to be judged.
    ping: Option<Ping>,
    /// Since that ping.
    spent_bytes: u64,
    paths: BTreeMap<NodeIndex, Path>,
}

#[derive(Clone, Copy)]
struct Ping {
    sent_at: Time,
    judged_at: Time,
}

/// What the pings have shown of the way to one peer and back.
struct Path {
    /// The shortest round trips of this span and of the one before.
    bases: [Duration; 2],
    span_began: Time,
    /// When the newest ping that it has answered was sent, and how long that took.
    answered: Time,
    round_trip: Duration,
}

impl BulkBudget {
    pub(crate) fn new(faults: usize) -> Self {
        Self {
            faults,
            limiter: RateLimiter::new(FIRST_BYTES_PER_S, BURST),
            has_been_cut: false,
            full_pings: 0,
            last_queue: Duration::ZERO,
            spent_at: None,
            ping: None,
            spent_bytes: 0,
            paths: BTreeMap::new(),
        }
    }

    pub(crate) fn bytes_per_s(&self) -> u64 {
        self.limiter.per_second()
    }

    /// From when the next piece may be made.
    pub(crate) fn ready_at(&self) -> Time {
        self.limiter.ready_at()
    }

    pub(crate) fn allows_batches(&self, now: Time) -> bool {
        self.limiter.allows(now + OVERDRAFT)
    }

    /// Records that `bytes` are about to be sent, which were allowed at `allowed_at`.
    pub(crate) fn spend(&mut self, allowed_at: Time, bytes: usize) {
        if self.spent_at.is_some_and(|at| allowed_at.since(at) > IDLE_MAX) {
            *self = Self::new(self.faults);
        }
        self.limiter.spend(allowed_at, bytes as u64);
        self.spent_at = self.spent_at.max(Some(allowed_at));
        self.spent_bytes += bytes as u64;
    }

    /// `from` has answered the ping that was sent at `sent_at`.
    pub(crate) fn receive_pong(&mut self, now: Time, from: NodeIndex, sent_at: Time) {
        let round_trip = now.since(sent_at);
        let first = Path { bases: [round_trip; 2], span_began: now, answered: sent_at, round_trip };
        let path = self.paths.entry(from).or_insert(first);
        if now.since(path.span_began) >= BASE_SPAN {
            (path.bases, path.span_began) = ([round_trip, path.bases[0]], now);
        }
        path.bases[0] = path.bases[0].min(round_trip);
        (path.answered, path.round_trip) = (sent_at.min(now), round_trip);
    }

    /// Returns whether to ping all peers now.
    pub(crate) fn poll(&mut self, now: Time, round_trip: RoundTrip) -> bool {
        if let Some(ping) = self.ping.take_if(|ping| now >= ping.judged_at) {
            self.adjust_rate(now, ping.sent_at);
        }
        // Pings keep their own time. One that followed each piece would always meet that piece in the queue.
        let is_due = self.ping.is_none() && self.spent_at.is_some_and(|at| now.since(at) < PINGS_FOR);
        if is_due {
            let judged_at = now + PING_INTERVAL_MIN.max(round_trip.mean + 2 * QUEUE_HIGH);
            (self.ping, self.spent_bytes) = (Some(Ping { sent_at: now, judged_at }), 0);
        }
        is_due
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ping.map_or(Time::NEVER, |ping| ping.judged_at)
    }

    fn adjust_rate(&mut self, now: Time, pinged_at: Time) {
        let (queue, rate) = (self.queue(now, pinged_at), self.bytes_per_s());
        let sent = self.spent_bytes * 1_000_000 / (now.since(pinged_at).as_micros() as u64).max(1);
        // At a low rate, one piece lasts for several pings.
        let used = if self.limiter.allows(now) { sent } else { rate };
        self.full_pings = if queue > QUEUE_HIGH { self.full_pings + 1 } else { 0 };
        let is_draining = queue < std::mem::replace(&mut self.last_queue, queue);
        let rate = if self.full_pings == FULL_PINGS || self.full_pings > FULL_PINGS && !is_draining {
            probe!("bulk: the rate is cut for a queue on the link");
            self.has_been_cut = true;
            // A rate that was not used says nothing of the link, but one ping's worth of pieces is a rough measure.
            rate.min(used.max(rate / 2)) * CUT / 100
        } else if queue < QUEUE_LOW && used >= rate / 2 {
            rate * if self.has_been_cut { GROWTH } else { FIRST_GROWTH } / 100
        } else {
            rate
        };
        self.limiter.set_rate(rate.clamp(BYTES_PER_S_MIN, BYTES_PER_S_MAX));
    }

    /// A queue on this node's own link delays every peer's answer, and one on a peer's link only that peer's. So this is the
    /// least delay, once f are left out that liars may have made up.
    fn queue(&self, now: Time, pinged_at: Time) -> Duration {
        let delay = |path: &Path| {
            let unanswered_for =
                if path.answered < pinged_at { now.since(pinged_at) } else { Duration::ZERO };
            path.round_trip.max(unanswered_for).saturating_sub(path.bases[0].min(path.bases[1]))
        };
        let alive = self.paths.values().filter(|path| pinged_at.since(path.answered) < SILENCE_MAX);
        let mut delays: Vec<_> = alive.map(delay).collect();
        delays.sort_unstable();
        // If all have fallen silent, the rate stays as it is.
        let unknown = if self.paths.is_empty() { Duration::ZERO } else { QUEUE_LOW };
        delays.get(self.faults).or(delays.last()).copied().unwrap_or(unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const PIECE_BYTES: usize = 256 << 10;

    /// A node of 13 that always has pieces to send, over a link that has `free(second)` bytes a second to spare. A peer's answer
    /// takes `answer(peer, true round trip)`. Returns the bytes a second that it sent and the mean queue, in the last 10 of 20 s.
    fn run(free: impl Fn(u64) -> u64, answer: impl Fn(u8, Duration) -> Duration) -> (u64, Duration) {
        let (mut budget, start) = (BulkBudget::new(4), Time(0) + IDLE_MAX);
        let (mut queued, mut sent, mut queues, mut pongs) = (0, 0, Duration::ZERO, Vec::new());
        for ms in 0..20_000 {
            let (now, free) = (start + ms * MS, free(u64::from(ms) / 1000));
            queued -= queued.min(free / 1000);
            let queue = Duration::from_micros(queued * 1_000_000 / free);
            for (_, peer, sent_at) in pongs.extract_if(.., |(due, ..): &mut (Time, _, _)| *due <= now) {
                budget.receive_pong(now, peer, sent_at);
            }
            if budget.poll(now, RoundTrip::default()) {
                pongs.extend((1..13).map(|peer| (now + answer(peer, 30 * MS + queue), NodeIndex(peer), now)));
            }
            let bytes = if budget.ready_at() <= now { PIECE_BYTES } else { 0 };
            if bytes > 0 {
                budget.spend(now, bytes);
            }
            // The first ping leaves with the first piece, and overtakes it.
            queued += bytes as u64 * u64::from(ms > 0);
            if ms >= 10_000 {
                (sent, queues) = (sent + bytes as u64, queues + queue);
            }
        }
        (sent / 10, queues / 10_000)
    }

    #[test]
    fn bulk_takes_most_of_what_a_link_has_to_spare_and_keeps_its_queue_short() {
        for free in [6_000_000, 30_000_000, 100_000_000] {
            let (sent, queue) = run(|_| free, |_, round_trip| round_trip);

            println!("{sent} of {free}, with a queue of {queue:?}");
            assert!(sent > free * 7 / 10 && queue < 30 * MS, "{sent} of {free}, with a queue of {queue:?}");
        }
    }

    #[test]
    fn bulk_gives_way_when_other_traffic_grows() {
        let (sent, queue) = run(|second| if second < 7 { 30_000_000 } else { 6_000_000 }, |_, it| it);

        assert!(sent <= 6_000_000 && queue < 30 * MS, "{sent}, with a queue of {queue:?}");
    }

    #[test]
    fn four_liars_can_neither_hide_a_queue_nor_make_one_up() {
        let honest = run(|_| 30_000_000, |_, round_trip| round_trip);

        let hidden = run(|_| 30_000_000, |peer, round_trip| if peer <= 4 { 30 * MS } else { round_trip });
        let late = std::cell::Cell::new(Duration::ZERO);
        let made_up = run(
            |_| 30_000_000,
            |peer, round_trip| {
                round_trip + if peer <= 4 { late.replace(late.get() + MS) } else { Duration::ZERO }
            },
        );

        assert_eq!((hidden, made_up), (honest, honest));
    }
}
