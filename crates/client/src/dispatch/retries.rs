//! When calls that were turned away are sent again.
//!
//! Each first waits out its own pause. Two more rules keep a large backlog from adding to the overload that caused it.
//! Retries are limited to a multiple of the answers, oldest first. And a client's call waits for an earlier one that was
//! turned away, since it could not run, and is sent as soon as that one gets through.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_protocol::api::Tag;
use tess_protocol::{CellId, NodeSet, Nonce, SignedCall, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Caller, Pending, Work};

/// For each call that gets through. They are on their way together, so a client's calls in flight grow by this factor.
const FOLLOWERS_MAX: usize = 8;
/// How soon a call that waits for an earlier one is looked at again, in case that one ends without an outcome.
const FOLLOWER_RECHECK: Duration = Duration::from_secs(2);

/// More than one, so that a backlog soon takes up any room that the subnet has.
const RETRIES_PER_ANSWER: f64 = 2.0;
/// Without answers, the budget grows by one retry in this time.
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
const BUDGET_MAX: f64 = 4096.0;

type Turn = (PublicKey, CellId, Nonce);

fn turn_of(call: &SignedCall) -> Turn {
    (call.sender(), call.cell(), call.nonce())
}

/// The calls that wait to be sent again, and the budget for doing so.
#[derive(Default)]
pub(super) struct Retries {
    /// The calls that have been told to wait, and have not got through since.
    paused: BTreeMap<Turn, Tag>,
    /// Those whose pause is over, and that wait for the budget.
    due: VecDeque<Tag>,
    /// How much of [`BUDGET_MAX`] was used up at `counted_at`.
    spent: f64,
    counted_at: Time,
}

impl Retries {
    pub(super) fn pause(&mut self, call: &SignedCall, tag: Tag) {
        self.paused.insert(turn_of(call), tag);
    }

    pub(super) fn forget(&mut self, call: &SignedCall) {
        self.paused.remove(&turn_of(call));
    }

    pub(super) fn deadline(&self) -> Time {
        if self.due.is_empty() { Time::NEVER } else { self.counted_at + RETRY_INTERVAL }
    }

    fn earn(&mut self, retries: f64) {
        self.spent = (self.spent - retries).max(0.0);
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

    /// Queues a call whose pause is over. Its only timer is now its deadline.
    pub(super) fn queue_retry(&mut self, tag: Tag, pending: Pending) {
        self.retries.due.push_back(tag);
        self.park(tag, pending, Time::NEVER);
    }

    pub(super) fn send_retries(&mut self, now: Time) {
        let elapsed = now.since(std::mem::replace(&mut self.retries.counted_at, now));
        self.retries.earn(elapsed.div_duration_f64(RETRY_INTERVAL));
        while self.retries.spent < BUDGET_MAX
            && let Some(tag) = self.retries.due.pop_front()
        {
            // It may have been answered meanwhile, or sent as a follower.
            let is_queued = self.pending.get(&tag).is_some_and(|it| it.waiting_on.is_empty());
            if is_queued && let Some(pending) = self.pending.remove(&tag) {
                self.retries.spent += 1.0;
                self.send_to_next(now, tag, pending, 1);
            }
        }
    }

    /// `leader` has got through, when it had last been sent to `asked`. Its followers all go to one of those, so that they
    /// arrive in order, and not at the client's usual replica, which may be why the leader was late. They start afresh, so
    /// that if that one is of no use they move on at once, not after the pause that the outage taught them.
    pub(super) fn got_through(&mut self, now: Time, leader: &SignedCall, asked: NodeSet) {
        self.retries.earn(RETRIES_PER_ANSWER);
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
