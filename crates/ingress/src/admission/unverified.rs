//! The calls that wait for their signatures to be checked (rule `admission.checks`).
//!
//! **`admission.checks`.** A call counts against its sender and its tenant only once its signature has been
//! checked. Until then it counts against its origin. Three classes share the checks equally: connections that
//! have sent a good call, those that have not, and calls that claim to be an owner's.
//!
//! A connection with `forged` forgeries and `good` good calls among its last few thousand is charged 1 +
//! forged / (good + 1) for each check. A forgery is answered with `BadSignature`, and closes nothing.
//! Signatures are checked once a round, just before the batch, or as soon as a full check waits.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_fair::{Account, ConnectionId, Cost, FairQueue};
use tess_protocol::Time;
use tess_protocol::api::Rejection;
use tess_protocol::manager::Width;

use super::check::{CheckedCalls, SignatureCheck, Unverified};
use super::queue::Standing;
use super::{BYTES_MAX, Refusal, WAIT_MAX};

/// A check starts as soon as so many calls wait. It takes a few milliseconds, so peers' batches never wait long behind it.
const FULL_CHECK_CALLS: usize = 256;
/// A forgery takes about this many times as long to check as a good signature in a batch.
const FORGERY_COST: usize = 4;
/// Checks that are not full start at least this far apart, because a signature in a small batch costs several times as much.
const CHECK_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// Rule `hints.turn`. The same just before this node makes a block, when each call that is checked in time saves a round.
pub const HURRIED_CHECK_INTERVAL: Duration = Duration::from_millis(3);
/// A connection's record covers about this many of its calls.
const RECORD_CALLS: u64 = 4096;

// Each class has an equal share, so opening new connections is no way round a bad record.
/// Connections that have sent a good call.
const PROVEN: Account = Account::new(0);
const UNPROVEN: Account = Account::new(1);
/// Calls that claim to be an owner's, from connections that have sent no forgery lately.
const OWNERS: Account = Account::new(2);

/// Shares the signature checks between origins. A connection's calls cost more as more of them turn out to be forged.
pub(super) struct UnverifiedCalls {
    calls: FairQueue<Unverified>,
    records: BTreeMap<ConnectionId, Record>,
    /// What the next check would cost, as far as is known. It is a whole check if the last one left calls behind.
    next_cost: usize,
    /// The most that one check takes.
    cost_max: usize,
    /// How many calls are being checked, if any are.
    checking: Option<usize>,
    started_at: Time,
    /// How long a check takes to come back, smoothed.
    turnaround: Duration,
    pub(super) is_hurried: bool,
}

/// How many of a connection's recent calls were good, and how many forged.
#[derive(Clone, Copy, Default)]
struct Record {
    good: u64,
    forged: u64,
}

impl UnverifiedCalls {
    pub(super) fn new() -> Self {
        Self {
            calls: FairQueue::new(BYTES_MAX),
            records: BTreeMap::new(),
            next_cost: 0,
            cost_max: FULL_CHECK_CALLS,
            checking: None,
            started_at: Time::default(),
            turnaround: Duration::ZERO,
            is_hurried: false,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(super) fn push(&mut self, call: Unverified, refusals: &mut Vec<Refusal>) {
        let record = *self.records.entry(call.from).or_default();
        let class = match record {
            Record { forged: 0, .. } if call.standing == Standing::Owner => OWNERS,
            Record { good: 0, .. } => UNPROVEN,
            _ => PROVEN,
        };
        self.next_cost += record.cost();
        let (path, cost) =
            (path(call.from, class), Cost { work: record.price(), bytes: call.call.bytes().len() });
        refusals.extend(self.calls.push(&path, call, cost).iter().map(|it| it.refuse(Rejection::Overloaded)));
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.records.remove(&connection);
        for class in [PROVEN, UNPROVEN, OWNERS] {
            self.calls.extract(&path(connection, class), |_| true);
        }
    }

    /// Checks run one at a time, which keeps calls in order. Larger ones lose less time between one and the next.
    pub(super) fn set_width(&mut self, width: Width) {
        self.cost_max = FULL_CHECK_CALLS * usize::from(width.cores.div_ceil(2));
    }

    pub(super) fn checking(&self) -> Option<usize> {
        self.checking
    }

    /// A check that is not full starts just in time for the next batch, so that there is one check a round.
    pub(super) fn next_check(&self, next_take: Time) -> Time {
        if self.checking.is_some() || self.calls.is_empty() {
            Time::NEVER
        } else if self.next_cost >= FULL_CHECK_CALLS {
            self.started_at
        } else if self.is_hurried {
            self.started_at + HURRIED_CHECK_INTERVAL / 2
        } else {
            let in_time = next_take - CHECK_INTERVAL_MIN.min(self.turnaround * 5 / 4);
            in_time.clamp(self.started_at + CHECK_INTERVAL_MIN, self.started_at + WAIT_MAX / 2)
        }
    }

    pub(super) fn start_check(&mut self, now: Time, refusals: &mut Vec<Refusal>) -> SignatureCheck {
        let mut check =
            SignatureCheck { trusted: Vec::new(), suspect: Vec::new(), is_hurried: self.is_hurried };
        let mut cost = 0;
        while cost < self.cost_max
            && let Some(unverified) = self.calls.pop()
        {
            if now.since(unverified.since) > WAIT_MAX {
                refusals.push(unverified.refuse(Rejection::Overloaded));
                continue;
            }
            let record = self.records[&unverified.from];
            cost += record.cost();
            if record.is_suspect() { &mut check.suspect } else { &mut check.trusted }.push(unverified);
        }
        (self.checking, self.started_at) = (Some(check.trusted.len() + check.suspect.len()), now);
        self.next_cost = if self.calls.is_empty() { 0 } else { FULL_CHECK_CALLS };
        check
    }

    pub(super) fn finish_check(&mut self, now: Time, checked: &CheckedCalls) {
        self.checking = None;
        self.turnaround = (7 * self.turnaround + now.since(self.started_at)) / 8;
        for (connection, is_genuine) in checked.verdicts() {
            self.records.entry(connection).and_modify(|record| record.add(is_genuine));
        }
    }
}

/// Named gateways come before the classes, so that they have their half whatever strangers claim.
fn path(connection: ConnectionId, class: Account) -> [Account; 4] {
    let [origin_class, address, connection] = connection.path();
    [origin_class, class, address, connection]
}

impl Record {
    fn is_suspect(&self) -> bool {
        self.forged > 0
    }

    /// What one of its calls takes of a check.
    fn cost(&self) -> usize {
        if self.is_suspect() { FORGERY_COST } else { 1 }
    }

    /// What one of its calls is charged. It grows without limit only if nearly all of them are forged, so a
    /// socket that real users share with a forger keeps a useful share.
    fn price(&self) -> u64 {
        1 + self.forged / (self.good + 1)
    }

    fn add(&mut self, is_genuine: bool) {
        *(if is_genuine { &mut self.good } else { &mut self.forged }) += 1;
        if self.good + self.forged > RECORD_CALLS {
            (self.good, self.forged) = (self.good / 2, self.forged / 2);
        }
    }
}
