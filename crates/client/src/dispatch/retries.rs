//! When requests are sent again, so that a backlog does not add to the overload that caused it.
//!
//! **`repeats.budget`.** Hedges and retries are paid for by answers: one for each read, and one and a half
//! for each call. So they add no more than a subnet has shown that it can serve. Reads have one budget for
//! each subnet, and each tenant's calls have another. Each budget holds 4,096, and gains 500 a second in any
//! case. Reads that share a request earn once, and a copy of a read costs one for each 16 KiB that answers
//! have lately had. After 5 s without an answer, a call is hedged without the budget, and a read queues for
//! it. A gateway that has none left passes `Overloaded` on at once.
//!
//! **`repeats.by-nonce`.** A call waits while an earlier one of its client's to that cell has been refused,
//! since it could not run. Each call that gets through releases eight.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tess_crypto::PublicKey;
use tess_protocol::api::Tag;
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::PAGE_BYTES_MIN;
use tess_protocol::{CellId, NodeSet, Nonce, SignedCall, TenantId, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Caller, Pending, Work};

/// For each call that gets through. They are on their way together, so a client's calls in flight grow by this factor.
const FOLLOWERS_MAX: usize = 8;
/// How soon a call that waits for an earlier one is looked at again, in case that one ends without an outcome.
const FOLLOWER_RECHECK: Duration = Duration::from_secs(2);

/// More than one, so that the calls that an outage has left soon take up any room that the subnet has.
const REPEATS_PER_CALL: f64 = 1.5;
/// A read that is repeated in vain costs a whole proof.
const REPEATS_PER_READ: f64 = 1.0;
/// Without answers, a budget grows by one repeat in this time.
const REPEAT_INTERVAL: Duration = Duration::from_millis(2);
const BUDGET_MAX: f64 = 4096.0;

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
    /// A class that is left out has its whole budget, and nothing waiting.
    queues: BTreeMap<Class, Queue>,
    /// How many calls have joined those.
    queued_calls: u64,
    /// The place and tag of the last read that was queued for some ranges, by their hash. It may have left since.
    queued_reads: FxHashMap<u64, (u64, Tag)>,
    /// A moving average of the answers to reads.
    read_bytes: usize,
    counted_at: Time,
}

/// The requests that wait only for the budget.
#[derive(Default)]
struct Queue {
    /// Each with its place in line.
    waiting: BTreeSet<(u64, Tag)>,
    /// How much of [`BUDGET_MAX`] is used up.
    spent: f64,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn earn(&mut self, repeats: f64) {
        self.spent = (self.spent - repeats).max(0.0);
    }

    /// The next request, if there is budget for one.
    fn pop(&mut self) -> Option<Tag> {
        (self.spent < BUDGET_MAX).then(|| self.waiting.pop_first())?.map(|(_, tag)| tag)
    }
}

impl Retries {
    pub(super) fn pause(&mut self, call: &SignedCall, tag: Tag) {
        self.paused.insert(turn_of(call), tag);
    }

    pub(super) fn forget(&mut self, call: &SignedCall) {
        if !self.paused.is_empty() {
            self.paused.remove(&turn_of(call));
        }
    }

    /// When there may next be budget for a request that waits here, or credit for one in a backlog.
    pub(super) fn deadline(&self, has_backlog: bool) -> Time {
        if !has_backlog && self.queues.values().all(Queue::is_empty) {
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
        let is_read = matches!(work, Work::Read { .. });
        let price = if is_read { (self.read_bytes as f64 / PAGE_BYTES_MIN as f64).max(1.0) } else { 1.0 };
        let queue = self.queues.entry(Class::of(work)).or_default();
        queue.spent = (queue.spent + price * copies as f64).min(queue.spent.max(BUDGET_MAX + price));
    }

    /// Pays for one more copy, if that can be afforded.
    pub(super) fn try_spend(&mut self, work: &Work) -> bool {
        let is_affordable = self.affordable(work) > 0;
        self.spend(work, is_affordable.into());
        is_affordable
    }

    pub(super) fn read_answered(&mut self, bytes: usize) {
        self.read_bytes = (15 * self.read_bytes + bytes) / 16;
        self.queues.entry(Class::Reads).and_modify(|queue| queue.earn(REPEATS_PER_READ));
    }
}

impl Dispatcher {
    /// Parks a client's call if an earlier one of theirs has been turned away. Otherwise it hands the call back.
    pub(super) fn unless_following(
        &mut self,
        now: Time,
        tag: Tag,
        pending: Box<Pending>,
    ) -> Option<Box<Pending>> {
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

    /// Has a request wait for the budget. Its only timer is now its deadline.
    pub(super) fn queue(&mut self, mut tag: Tag, mut pending: Box<Pending>) {
        let mut place = match &pending.work {
            // An owner must reach its manager however long the queue is.
            Work::Call { call, .. } if call.cell().is_manager() => 0,
            // The oldest may be to a cell that never has room, so calls go to the back.
            Work::Call { call, accepted, .. } => {
                if accepted.is_none() {
                    self.retries.pause(call, tag);
                }
                self.retries.queued_calls += 1;
                self.retries.queued_calls
            }
            _ => pending.serial,
        };
        if let Some((ranges, _)) = self.shareable(&pending.work) {
            let hash = FxBuildHasher.hash_one(ranges);
            if let Some((other_place, other)) = self.take_queued_read(hash, ranges) {
                ((tag, pending), place) = (self.merge([(tag, pending), other]), place.min(other_place));
            }
            self.retries.queued_reads.insert(hash, (place, tag));
        }
        self.retries.queues.entry(Class::of(&pending.work)).or_default().waiting.insert((place, tag));
        self.park(tag, pending, Time::NEVER);
    }

    /// Takes a read of these ranges out of the queue, with its place there.
    fn take_queued_read(&mut self, hash: u64, ranges: &[KeyRange]) -> Option<(u64, (Tag, Box<Pending>))> {
        let (place, tag) = *self.retries.queued_reads.get(&hash)?;
        let read = self.pending.get(&tag).filter(|read| read.waiting_on.is_empty())?;
        self.shareable(&read.work).filter(|(theirs, _)| *theirs == ranges)?;
        self.retries.queues.get_mut(&Class::Reads)?.waiting.take(&(place, tag))?;
        Some((place, self.pending.remove_entry(&tag)?))
    }

    /// Takes out a request whose turn has come, unless it has been answered or sent meanwhile, or must now follow another.
    pub(super) fn take_unsent(&mut self, now: Time, tag: Tag) -> Option<Box<Pending>> {
        let Entry::Occupied(entry) = self.pending.entry(tag) else { return None };
        let pending = entry.get().waiting_on.is_empty().then(|| entry.remove())?;
        self.unless_following(now, tag, pending)
    }

    pub(super) fn send_retries(&mut self, now: Time) {
        let earned =
            now.since(std::mem::replace(&mut self.retries.counted_at, now)).div_duration_f64(REPEAT_INTERVAL);
        self.retries.queues.retain(|_, queue| {
            queue.earn(earned);
            queue.spent > 0.0 || !queue.is_empty()
        });
        if !self.retries.queued_reads.is_empty()
            && self.retries.queues.get(&Class::Reads).is_none_or(Queue::is_empty)
        {
            self.retries.queued_reads = FxHashMap::default();
        }
        let waiting = self.retries.queues.iter().filter(|(_, queue)| !queue.is_empty());
        for class in Vec::from_iter(waiting.map(|(class, _)| *class)) {
            while let Some(tag) = self.retries.queues.get_mut(&class).and_then(Queue::pop) {
                let Some(pending) = self.take_unsent(now, tag) else { continue };
                self.retries.spend(&pending.work, 1);
                self.health.count_request(now);
                self.send_to_next(now, tag, pending, 1);
            }
            if class != Class::Reads && !self.retries.queues[&class].is_empty() {
                self.health.note_backlog(now);
            }
        }
    }

    /// `leader` has got through, when it had last been `sent` to `asked`. Its followers all go to one of those, so that they
    /// arrive in order, and not at the client's usual replica, which may be why the leader was late. They start afresh, so
    /// that if that one is of no use they move on at once, not after the pause that the outage taught them.
    pub(super) fn got_through(&mut self, now: Time, leader: &SignedCall, sent: Time, asked: NodeSet) {
        self.retries
            .queues
            .entry(Class::Calls(leader.cell().tenant))
            .and_modify(|it| it.earn(REPEATS_PER_CALL));
        self.backlogs.entry(leader.cell().tenant).and_modify(|it| it.admitted(sent, leader.cell(), asked));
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
