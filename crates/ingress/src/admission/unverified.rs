//! The calls that wait for their signatures to be checked (rule V1).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tess_protocol::Time;
use tess_protocol::api::Rejection;

use super::check::{CheckedCalls, SignatureCheck, Unverified};
use super::{BYTES_MAX, Refusal, WAIT_MAX};

/// The size of one check. It takes a few milliseconds, so peers' batches never wait long behind it.
const CHECK_CALLS_MAX: usize = 256;
/// A forgery takes about this many times as long to check as a good signature in a batch.
const FORGERY_COST: usize = 4;
/// Checks that are not full start at least this far apart, because a signature in a small batch costs several times as much.
const CHECK_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// A connection's record covers about this many of its calls.
const RECORD_CALLS: u64 = 4096;

/// Shares the signature checks between connections, by weighted fair queueing.
///
/// A connection's weight falls with the share of its calls that were forged. Connections that have yet to send a good
/// call get half of the checks together, so opening new ones does not get round that.
pub(super) struct UnverifiedCalls<C> {
    connections: BTreeMap<C, Connection<C>>,
    /// The connections that have calls waiting and have sent a good one.
    proven: Turns<C>,
    /// The other connections that have calls waiting.
    unproven: Turns<C>,
    calls: usize,
    bytes: usize,
    /// What the next check would cost, as far as is known. It is a whole check if the last one left calls behind.
    next_cost: usize,
    is_checking: bool,
    started_at: Time,
    /// How long a check takes to come back, smoothed.
    turnaround: Duration,
}

/// One connection's waiting calls, and the record of those that were checked.
struct Connection<C> {
    calls: VecDeque<Unverified<C>>,
    bytes: usize,
    good: u64,
    forged: u64,
}

/// Connections in order of the virtual time of their next call. One whose calls have been dropped is skipped.
struct Turns<C> {
    order: BTreeSet<(u64, C)>,
    virtual_time: u64,
}

impl<C: Copy + Ord> UnverifiedCalls<C> {
    pub(super) fn new() -> Self {
        Self {
            connections: BTreeMap::new(),
            proven: Turns { order: BTreeSet::new(), virtual_time: 0 },
            unproven: Turns { order: BTreeSet::new(), virtual_time: 0 },
            calls: 0,
            bytes: 0,
            next_cost: 0,
            is_checking: false,
            started_at: Time::default(),
            turnaround: Duration::ZERO,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.calls
    }

    pub(super) fn push(&mut self, call: Unverified<C>, refusals: &mut Vec<Refusal<C>>) {
        let (id, bytes) = (call.from, call.call.bytes().len());
        let connection = self.connections.entry(id).or_insert_with(Connection::new);
        if connection.calls.is_empty() {
            connection.take_turn(id, &mut self.proven, &mut self.unproven);
        }
        self.next_cost += connection.cost();
        connection.calls.push_back(call);
        connection.bytes += bytes;
        (self.calls, self.bytes) = (self.calls + 1, self.bytes + bytes);
        if self.bytes > BYTES_MAX {
            self.shed(refusals);
        }
    }

    /// Refuses the calls of the connections with the longest way to go. It frees a quarter, so that it sorts rarely.
    fn shed(&mut self, refusals: &mut Vec<Refusal<C>>) {
        let mut connections: Vec<_> = self.connections.values_mut().filter(|it| it.bytes > 0).collect();
        connections.sort_by_key(|it| Reverse((it.bytes as u64 * it.price(), it.good == 0)));
        for connection in connections {
            while self.bytes > BYTES_MAX / 4 * 3
                && let Some(unverified) = connection.calls.pop_back()
            {
                let bytes = unverified.call.bytes().len();
                connection.bytes -= bytes;
                (self.calls, self.bytes) = (self.calls - 1, self.bytes - bytes);
                refusals.push(unverified.refuse(Rejection::Overloaded));
            }
        }
        self.drop_idle_turns();
    }

    fn drop_idle_turns(&mut self) {
        let is_waiting = |(_, id): &(u64, C)| self.connections.get(id).is_some_and(|it| !it.calls.is_empty());
        self.proven.order.retain(is_waiting);
        self.unproven.order.retain(is_waiting);
    }

    pub(super) fn forget(&mut self, id: C) {
        if let Some(connection) = self.connections.remove(&id) {
            self.calls -= connection.calls.len();
            self.bytes -= connection.bytes;
        }
        if self.proven.order.len() + self.unproven.order.len() > 2 * self.connections.len() {
            self.drop_idle_turns();
        }
    }

    pub(super) fn is_checking(&self) -> bool {
        self.is_checking
    }

    /// A check that is not full starts just in time for the next batch, so that there is one check a round.
    pub(super) fn next_check(&self, next_take: Time) -> Time {
        if self.is_checking || self.calls == 0 {
            Time::NEVER
        } else if self.next_cost >= CHECK_CALLS_MAX {
            self.started_at
        } else {
            let in_time = next_take - CHECK_INTERVAL_MIN.min(2 * self.turnaround);
            in_time.clamp(self.started_at + CHECK_INTERVAL_MIN, self.started_at + WAIT_MAX / 2)
        }
    }

    pub(super) fn start_check(&mut self, now: Time, refusals: &mut Vec<Refusal<C>>) -> SignatureCheck<C> {
        (self.is_checking, self.started_at) = (true, now);
        let mut check = SignatureCheck { trusted: Vec::new(), suspect: Vec::new() };
        let (mut proven_cost, mut unproven_cost) = (0, 0);
        while self.calls > 0 && proven_cost + unproven_cost < CHECK_CALLS_MAX {
            let is_provens_turn = self.unproven.order.is_empty()
                || !self.proven.order.is_empty() && proven_cost <= unproven_cost;
            let (turns, cost) = match is_provens_turn {
                true => (&mut self.proven, &mut proven_cost),
                false => (&mut self.unproven, &mut unproven_cost),
            };
            let Some(id) = turns.next() else { break };
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let Some(unverified) = connection.calls.pop_front() else { continue };
            let bytes = unverified.call.bytes().len();
            connection.bytes -= bytes;
            (self.calls, self.bytes) = (self.calls - 1, self.bytes - bytes);
            if !connection.calls.is_empty() {
                connection.take_turn(id, &mut self.proven, &mut self.unproven);
            }

            if now.since(unverified.since) > WAIT_MAX {
                refusals.push(unverified.refuse(Rejection::Overloaded));
                continue;
            }
            *cost += connection.cost();
            if connection.is_suspect() { &mut check.suspect } else { &mut check.trusted }.push(unverified);
        }
        self.next_cost = if self.calls > 0 { CHECK_CALLS_MAX } else { 0 };
        check
    }

    pub(super) fn finish_check(&mut self, now: Time, checked: &CheckedCalls<C>) {
        self.is_checking = false;
        self.turnaround = (7 * self.turnaround + now.since(self.started_at)) / 8;
        for (id, is_genuine) in checked.verdicts() {
            if let Some(connection) = self.connections.get_mut(&id) {
                connection.record(is_genuine);
            }
        }
    }
}

impl<C: Copy + Ord> Connection<C> {
    fn new() -> Self {
        Self { calls: VecDeque::new(), bytes: 0, good: 0, forged: 0 }
    }

    fn is_suspect(&self) -> bool {
        self.forged > 0
    }

    /// What one of its calls takes of a check.
    fn cost(&self) -> usize {
        if self.is_suspect() { FORGERY_COST } else { 1 }
    }

    /// The virtual time that one of its calls takes. It grows without limit only if nearly all of them are forged, so a
    /// socket that real users share with a forger keeps a useful share.
    fn price(&self) -> u64 {
        1 + self.forged / (self.good + 1)
    }

    fn take_turn(&self, id: C, proven: &mut Turns<C>, unproven: &mut Turns<C>) {
        let turns = if self.good > 0 { proven } else { unproven };
        turns.order.insert((turns.virtual_time + self.price(), id));
    }

    fn record(&mut self, is_genuine: bool) {
        *(if is_genuine { &mut self.good } else { &mut self.forged }) += 1;
        if self.good + self.forged > RECORD_CALLS {
            (self.good, self.forged) = (self.good / 2, self.forged / 2);
        }
    }
}

impl<C: Copy + Ord> Turns<C> {
    fn next(&mut self) -> Option<C> {
        let (virtual_time, id) = self.order.pop_first()?;
        self.virtual_time = virtual_time;
        Some(id)
    }
}
