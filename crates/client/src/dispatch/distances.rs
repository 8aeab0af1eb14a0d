//! How far away each replica is, so that a pool which uses only some can choose the nearest.
//!
//! **`replicas.nearest`.** A pool that uses only some replicas, as a gateway does, takes the nearest that it
//! trusts. Those within 50 ms of each other count as equally near, and take turns of 10 s. It pings all
//! replicas at gaps that double from 100 ms to 10 s, and at most once in 64 requests.
//!
//! - A request to a further replica is hedged that much later, but no later than one to the furthest of the
//!   nearest n - f.
//! - If fewer than f + 1 replicas are near, only one request in 128 goes to a further one. Its answer shows
//!   that the subnet works if the near ones fall silent. For 2 s after a request was long overdue, it is one
//!   in 32.
//! - When the first pings have shown which replicas are near, each request that waits at a further one is
//!   sent to a near one too.
//! - A pool that trusts none of the nearest uses at least f + 1 others, since any f + 1 authors can fill a
//!   block (`batches.share`).

use std::time::Duration;

use tess_protocol::api::Tag;
use tess_protocol::{NodeIndex, NodeSet, Time};

/// Replicas whose round trips differ by less than this count as equally near, and so share the load.
const ZONE_WIDTH: Duration = Duration::from_millis(50);
/// The first pings include their connections' handshakes, so surveys begin close together. The gap then doubles.
const SURVEY_GAP_MIN: Duration = Duration::from_millis(100);
const SURVEY_GAP_MAX: Duration = Duration::from_secs(10);
/// A survey connects to every replica, so it takes this many requests to pay for one.
const SURVEY_REQUESTS: u32 = 64;

/// Measures the round trip to every source, with *surveys* that ping them all.
pub(super) struct Distances {
    sources: Vec<Distance>,
    /// The shortest of their round trips.
    nearest: Option<Duration>,
    /// Since the last survey.
    requests: u32,
    gap: Duration,
    next_survey: Time,
    /// When all that are as near as the first to answer will have answered too. It is `NEVER` again once that has been acted on.
    sorted_at: Time,
}

#[derive(Clone, Default)]
struct Distance {
    round_trip: Option<Duration>,
    /// The ping that has yet to be answered, and when it was sent.
    ping: Option<(Tag, Time)>,
}

impl Distances {
    pub(super) fn new(sources: usize) -> Self {
        let sources = vec![Distance::default(); sources];
        Self {
            sources,
            nearest: None,
            requests: 0,
            gap: SURVEY_GAP_MIN,
            next_survey: Time::default(),
            sorted_at: Time::NEVER,
        }
    }

    /// Counts a request, and returns whether a survey is due.
    pub(super) fn count_request(&mut self, now: Time) -> bool {
        self.requests = self.requests.saturating_add(1);
        self.requests >= SURVEY_REQUESTS && now >= self.next_survey
    }

    /// Returns the sources to ping under `tag`.
    pub(super) fn survey(&mut self, now: Time, tag: Tag, usable: NodeSet) -> NodeSet {
        (self.requests, self.next_survey) = (0, now + self.gap);
        self.gap = SURVEY_GAP_MAX.min(2 * self.gap);
        let mut pinged = NodeSet::EMPTY;
        for source in usable.iter() {
            let ping = &mut self.sources[usize::from(source.0)].ping;
            if ping.is_none_or(|(_, sent)| now.since(sent) >= SURVEY_GAP_MAX) {
                *ping = Some((tag, now));
                pinged.insert(source);
            }
        }
        pinged
    }

    /// Returns whether `tag` was that of a ping. Load only ever adds to a round trip, so an estimate falls at once and rises slowly.
    pub(super) fn answered(&mut self, now: Time, from: NodeIndex, tag: Tag) -> bool {
        let Distance { round_trip, ping } = &mut self.sources[usize::from(from.0)];
        let Some((_, sent)) = ping.take_if(|(asked, _)| *asked == tag) else { return false };
        *round_trip =
            Some(now.since(sent).min(round_trip.map_or(Duration::MAX, |last| last + ZONE_WIDTH / 4)));
        if self.nearest.is_none() {
            self.sorted_at = now + ZONE_WIDTH;
        }
        self.nearest = self.sources.iter().filter_map(|source| source.round_trip).min();
        true
    }

    /// The sources that the first survey has found to be further away than others, the first time that is known.
    pub(super) fn take_outdistanced(&mut self, now: Time) -> NodeSet {
        if now < self.sorted_at {
            return NodeSet::EMPTY;
        }
        self.sorted_at = Time::NEVER;
        let sources = (0..self.sources.len() as u8).map(NodeIndex);
        sources.filter(|source| self.is_far(*source)).collect()
    }

    /// Whether it is known to be further away than another, or has not answered though another has.
    pub(super) fn is_far(&self, source: NodeIndex) -> bool {
        self.nearest.is_some() && self.beyond_nearest(source) != Some(Duration::ZERO)
    }

    /// Whether it is no further than the nearest, but for what one slow ping can add. That holds for all before any has answered.
    pub(super) fn is_as_near_as_any(&self, source: NodeIndex) -> bool {
        let round_trip = self.sources[usize::from(source.0)].round_trip.unwrap_or(Duration::MAX);
        self.nearest.is_none_or(|nearest| round_trip <= nearest + ZONE_WIDTH / 3)
    }

    /// Sorts the nearest first, and keeps the order of those that are equally near. One that has never answered is last.
    pub(super) fn sort(&self, sources: &mut [NodeIndex]) {
        sources.sort_by_key(|source| self.beyond_nearest(*source).unwrap_or(Duration::MAX));
    }

    /// By how much this source's round trip is longer than the shortest, in whole zones.
    pub(super) fn beyond_nearest(&self, source: NodeIndex) -> Option<Duration> {
        let excess = self.sources.get(usize::from(source.0))?.round_trip? - self.nearest?;
        Some(ZONE_WIDTH * excess.div_duration_f32(ZONE_WIDTH) as u32)
    }
}
