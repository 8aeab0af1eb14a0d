//! Rule `hints.turn`. A busy pool sends new calls to the replica that will make the next block, which saves them a batch's trip.
//!
//! Each replica speaks only for itself, and only a trusted one is heeded. A call that comes too late for the block goes into
//! that replica's next batch, like any other. See journal/hints.md.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tess_protocol::api::{HINTS_LAST, Request};
use tess_protocol::{NodeIndex, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Pending, Work};

/// Hints cost every replica a frame in each round, so a pool asks for them only while it sends so many calls in a second.
const BUSY_CALLS: u32 = 512;
const BUSY_WITHIN: Duration = Duration::from_secs(1);
/// A replica's invitations are heeded for one part in f + 1 of the time at most, and may run so far ahead of that.
const TURNS_AHEAD_MAX: Duration = Duration::from_secs(2);
/// A user's call that follows another to the same cell within this time goes the usual way, so that it cannot overtake.
const FOLLOWS_WITHIN: Duration = Duration::from_millis(100);

/// Whether the pool wants hints, and whose turn it is.
pub(super) struct Turns {
    /// The calls since a time.
    counted: (u32, Time),
    /// When hints were last asked for, if they have been.
    asked_at: Option<Time>,
    /// The replica that invited calls last, until when, and how many more.
    current: (NodeIndex, Time, u16),
    /// For each replica, when its turns so far will have been earned.
    earned_at: Vec<Time>,
    /// The affinities of the calls in the last span of [`FOLLOWS_WITHIN`] and in this one, and when this one ends.
    recent: ([FxHashSet<u64>; 2], Time),
}

impl Turns {
    pub(super) fn new(sources: usize) -> Self {
        let (counted, asked_at, current, recent) = Default::default();
        Self { counted, asked_at, current, earned_at: vec![Time::default(); sources], recent }
    }

    pub(super) fn expects_hints(&self, now: Time) -> bool {
        self.asked_at.is_some_and(|at| now.since(at) < HINTS_LAST)
    }

    /// Counts a call, and returns whether to ask for hints now.
    fn count_call(&mut self, now: Time) -> bool {
        let (calls, since) = &mut self.counted;
        if *calls == 0 || now.since(*since) > BUSY_WITHIN {
            (*calls, *since) = (0, now);
        }
        *calls = (*calls + 1) % BUSY_CALLS;
        let is_due = *calls == 0 && self.asked_at.is_none_or(|at| now.since(at) >= HINTS_LAST / 3);
        if is_due {
            self.asked_at = Some(now);
        }
        is_due
    }

    /// Notes a call, and returns whether its user has sent no other to that cell just before.
    fn is_first(&mut self, now: Time, affinity: u64) -> bool {
        let ([last, current], ends) = &mut self.recent;
        if now >= *ends {
            std::mem::swap(last, current);
            current.clear();
            *ends = now + FOLLOWS_WITHIN;
        }
        current.insert(affinity) && !last.contains(&affinity)
    }
}

impl Dispatcher {
    /// To be called for each request's first copy. Returns the replica to send it to, if it is a call that one has invited.
    pub(super) fn coming_maker(&mut self, now: Time, pending: &Pending) -> Option<NodeIndex> {
        if self.sources.are_gateways || !matches!(pending.work, Work::Call { .. }) {
            return None;
        }
        if self.turns.count_call(now) {
            self.health.usable().iter().for_each(|it| self.outboxes[usize::from(it.0)].push(Request::Hints));
        }
        let is_first = self.turns.expects_hints(now) && self.turns.is_first(now, pending.affinity);
        let (maker, until, calls) = &mut self.turns.current;
        if !is_first || now >= *until || !self.health.trusted(Kind::Call).contains(*maker) {
            return None;
        }
        *calls = calls.checked_sub(1)?;
        Some(*maker)
    }

    /// The answer comes back from the maker too, so one that is further away than another replica would save nothing.
    pub(super) fn note_turn(&mut self, now: Time, maker: NodeIndex, lasts: Duration, calls: u16) {
        let earned_at = &mut self.turns.earned_at[usize::from(maker.0)];
        if earned_at.since(now) < TURNS_AHEAD_MAX
            && self.health.trusted(Kind::Call).contains(maker)
            && self.health.is_as_near_as_any(maker)
        {
            *earned_at = now.max(*earned_at) + lasts * (self.sources.faults as u32 + 1);
            self.turns.current = (maker, now + lasts, calls);
        }
    }
}
