//! When requests are sent again, so that a backlog does not add to the overload that caused it.
//!
//! - `repeats.budget`. Retries and hedges are paid for by answers. So they add no more than a subnet has shown that it can serve.
//! - `repeats.in-turn`. Requests wait for that budget oldest first, and a new call waits behind its tenant's refused ones.
//! - `repeats.by-nonce`. A client's call waits for an earlier one that was turned away, since it could not run, and is sent
//!   as soon as that one gets through.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tess_crypto::PublicKey;
use tess_protocol::api::Tag;
use tess_protocol::{CellId, NodeSet, Nonce, SignedCall, TenantId, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Caller, Pending, Work};

/// For each call that gets through. They are on their way together, so a client's calls in flight grow by this factor.
const FOLLOWERS_MAX: usize = 8;
/// How soon a call that waits for an earlier one is looked at again, in case that one ends without an outcome.
const FOLLOWER_RECHECK: Duration = Duration::from_secs(2);

/// More than one, so that a backlog soon takes up any room that the subnet has. A third of what is sent is then refused.
const REPEATS_PER_CALL: f64 = 1.5;
/// A read that is repeated in vain costs a whole proof.
const REPEATS_PER_READ: f64 = 1.0;
/// Without answers, a budget grows by one repeat in this time.
const REPEAT_INTERVAL: Duration = Duration::from_millis(2);
const BUDGET_MAX: f64 = 4096.0;

/// After so many refusals in a row, it is probably the cell that has no room. Its calls must not hold up those to others.
const CELL_REFUSALS_MAX: u32 = 8;
/// Calls that have lost their turn get one repeat in so many. The others' part of [`REPEATS_PER_CALL`] must stay above one.
const OUT_OF_TURN_EVERY: u32 = 5;

type Turn = (PublicKey, CellId, Nonce);

fn turn_of(call: &SignedCall) -> Turn {
    (call.sender(), call.cell(), call.nonce())
}

/// Which requests share a budget and a queue. Nodes limit each tenant's calls by themselves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Reads,
    Calls(TenantId),
}

impl Class {
    fn of(work: &Work) -> Self {
        if let Work::Call { call, .. } = work { Self::Calls(call.cell().tenant) } else { Self::Reads }
    }
}

/// The requests that wait to be sent again, and the budgets for doing so.
#[derive(Default)]
pub(super) struct Retries {
    /// The calls that have been told to wait, and have not got through since.
    paused: BTreeMap<Turn, Tag>,
    /// How many calls to each cell have been refused since one got through.
    cell_refusals: FxHashMap<CellId, u32>,
    /// A class that is left out has its whole budget, and nothing waiting.
    queues: BTreeMap<Class, Queue>,
    counted_at: Time,
}

/// The requests that wait only for the budget.
#[derive(Default)]
struct Queue {
    /// By their serial numbers.
    in_turn: BTreeSet<u64>,
    out_of_turn: VecDeque<Tag>,
    sent: u32,
    /// How much of [`BUDGET_MAX`] is used up.
    spent: f64,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.in_turn.is_empty() && self.out_of_turn.is_empty()
    }

    fn earn(&mut self, repeats: f64) {
        self.spent = (self.spent - repeats).max(0.0);
    }

    /// The next request, if there is budget for one, and whether it was in turn.
    fn pop(&mut self) -> Option<(Tag, bool)> {
        if self.spent >= BUDGET_MAX {
            return None;
        }
        let is_others_turn = self.in_turn.is_empty() || self.sent.is_multiple_of(OUT_OF_TURN_EVERY);
        let other = self.out_of_turn.pop_front_if(|_| is_others_turn).map(|tag| (tag, false));
        other.or_else(|| Some((self.in_turn.pop_first()? as Tag, true)))
    }
}

impl Retries {
    pub(super) fn refused(&mut self, call: &SignedCall, tag: Tag) {
        *self.cell_refusals.entry(call.cell()).or_default() += 1;
        self.pause(call, tag);
    }

    fn pause(&mut self, call: &SignedCall, tag: Tag) {
        self.paused.insert(turn_of(call), tag);
    }

    pub(super) fn forget(&mut self, call: &SignedCall) {
        if self.paused.remove(&turn_of(call)).is_some() && self.paused.is_empty() {
            self.cell_refusals.clear();
        }
    }

    pub(super) fn deadline(&self) -> Time {
        if self.queues.values().all(Queue::is_empty) {
            Time::NEVER
        } else {
            self.counted_at + REPEAT_INTERVAL
        }
    }

    /// How many copies of the request may go out at once. Half of the budget is kept for single ones.
    pub(super) fn affordable(&self, work: &Work) -> usize {
        match self.queues.get(&Class::of(work)) {
            Some(queue) if queue.spent >= BUDGET_MAX || !queue.is_empty() => 0,
            Some(queue) if queue.spent >= BUDGET_MAX / 2.0 => 1,
            _ => usize::MAX,
        }
    }

    pub(super) fn spend(&mut self, work: &Work, copies: usize) {
        let queue = self.queues.entry(Class::of(work)).or_default();
        queue.sent = queue.sent.wrapping_add(copies as u32);
        queue.spent = (queue.spent + copies as f64).min(BUDGET_MAX + 1.0);
    }

    /// Pays for one more copy, if that can be afforded.
    pub(super) fn try_spend(&mut self, work: &Work) -> bool {
        let is_affordable = self.affordable(work) > 0;
        self.spend(work, is_affordable.into());
        is_affordable
    }

    pub(super) fn read_answered(&mut self) {
        self.queues.entry(Class::Reads).and_modify(|queue| queue.earn(REPEATS_PER_READ));
    }

    fn is_refusing(&self, cell: CellId) -> bool {
        self.cell_refusals.get(&cell).is_some_and(|refusals| *refusals >= CELL_REFUSALS_MAX)
    }
}

impl Dispatcher {
    /// Parks a client's call if an earlier one of theirs has been turned away. Otherwise it hands the call back.
    pub(super) fn unless_following(&mut self, now: Time, tag: Tag, pending: Pending) -> Option<Pending> {
        let Work::Call { call, accepted: None, caller: Caller::Client { .. }, .. } = &pending.work else {
            return Some(pending);
        };
        let turn @ (client, cell, _) = turn_of(call);
        if self.retries.paused.range((client, cell, Nonce(0))..turn).next().is_none() {
            return Some(pending);
        }
        self.retries.pause(call, tag);
        self.park(tag, pending, now + FOLLOWER_RECHECK);
        None
    }

    /// Queues a client's new call if older ones of its tenant's wait for the budget. Otherwise it hands the call back.
    pub(super) fn unless_behind_others(&mut self, tag: Tag, pending: Pending) -> Option<Pending> {
        let others_wait = matches!(&pending.work, Work::Call { call, caller: Caller::Client { .. }, .. } if !call.cell().is_manager())
            && self.retries.queues.get(&Class::of(&pending.work)).is_some_and(|it| !it.in_turn.is_empty());
        if !others_wait {
            return Some(pending);
        }
        self.queue(tag, pending);
        None
    }

    /// Has a request wait for the budget. Its only timer is now its deadline.
    pub(super) fn queue(&mut self, tag: Tag, pending: Pending) {
        let call = if let Work::Call { call, .. } = &pending.work { Some(call) } else { None };
        let refused = call.filter(|call| self.retries.is_refusing(call.cell()));
        refused.inspect(|call| self.retries.pause(call, tag));
        let queue = self.retries.queues.entry(Class::of(&pending.work)).or_default();
        // An owner must reach its manager however long the queue is.
        if call.is_some_and(|call| call.cell().is_manager()) {
            queue.out_of_turn.push_front(tag);
        } else if refused.is_some() {
            queue.out_of_turn.push_back(tag);
        } else {
            queue.in_turn.insert(pending.serial);
        }
        self.park(tag, pending, Time::NEVER);
    }

    pub(super) fn send_retries(&mut self, now: Time) {
        let earned =
            now.since(std::mem::replace(&mut self.retries.counted_at, now)).div_duration_f64(REPEAT_INTERVAL);
        self.retries.queues.retain(|_, queue| {
            queue.earn(earned);
            queue.spent > 0.0 || !queue.is_empty()
        });
        let waiting = self.retries.queues.iter().filter(|(_, queue)| !queue.is_empty());
        for class in Vec::from_iter(waiting.map(|(class, _)| *class)) {
            while let Some((tag, is_in_turn)) = self.retries.queues.get_mut(&class).and_then(Queue::pop) {
                // It may have been answered meanwhile, or sent as a follower.
                let Entry::Occupied(entry) = self.pending.entry(tag) else { continue };
                if entry.get().waiting_on.is_empty() {
                    let pending = entry.remove();
                    self.take_turn(now, tag, pending, is_in_turn);
                }
            }
            if class != Class::Reads && !self.retries.queues[&class].is_empty() {
                self.health.note_backlog(now);
            }
        }
    }

    fn take_turn(&mut self, now: Time, tag: Tag, pending: Pending, is_in_turn: bool) {
        let Some(pending) = self.unless_following(now, tag, pending) else { return };
        // If the oldest always went first, a long overload would have every call sent just as its time ran out.
        let is_late = now.since(pending.started) > 9 * pending.deadline.since(now);
        if let Work::Call { call, .. } = &pending.work
            && is_in_turn
            && (is_late || self.retries.is_refusing(call.cell()))
        {
            self.retries.pause(call, tag);
            self.retries.queues.entry(Class::of(&pending.work)).or_default().out_of_turn.push_back(tag);
            self.pending.insert(tag, pending);
            return;
        }
        self.retries.spend(&pending.work, 1);
        self.health.count_request(now);
        self.send_to_next(now, tag, pending, 1);
    }

    /// `leader` has got through, when it had last been sent to `asked`. Its followers all go to one of those, so that they
    /// arrive in order, and not at the client's usual replica, which may be why the leader was late. They start afresh, so
    /// that if that one is of no use they move on at once, not after the pause that the outage taught them.
    pub(super) fn got_through(&mut self, now: Time, leader: &SignedCall, asked: NodeSet) {
        self.retries
            .queues
            .entry(Class::Calls(leader.cell().tenant))
            .and_modify(|it| it.earn(REPEATS_PER_CALL));
        self.retries.cell_refusals.remove(&leader.cell());
        self.retries.forget(leader);
        let (client, cell, nonce) = turn_of(leader);
        let later = (client, cell, nonce.next())..=(client, cell, Nonce(u64::MAX));
        let followers: Vec<_> =
            self.retries.paused.extract_if(later, |_, _| true).take(FOLLOWERS_MAX).collect();
        for (_, tag) in followers {
            if let Some(mut pending) = self.pending.remove(&tag) {
                (pending.tried, pending.reached, pending.copies) = (NodeSet::EMPTY, NodeSet::EMPTY, 0);
                let others = self.health.usable().minus(asked);
                let replica = self.health.choose(Kind::Call, pending.affinity, others, 1);
                self.send(now, tag, pending, replica);
            }
        }
    }
}
