//! The calls whose clients have not heard an outcome, and the search for those outcomes in the subnet's certified log.
//!
//! The checker needs the outcome of every call that ran. Bots and forgers do not listen for theirs, and the client of a
//! person can be so far behind that the outcome is pruned before it asks (journal/bugs/bug-500-unheard-outcomes.md).

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tess_client::{ConnectionPool, OutcomeLog, Receipt};
use tess_protocol::{CallId, Height, SubnetId, Time, Verdict};

use super::ledger::{Ledger, Open};
use crate::record::{Call, Outcome};
use crate::shop;
use crate::trace::Sender;

const PAUSE: Duration = Duration::from_millis(200);
/// A call is looked for in the log after once to twice this wait, which leaves most of its outcome's lifetime.
const OVERDUE: Duration = Duration::from_secs(15);

/// One subnet's. The calls that are left are written down when this is dropped.
#[derive(Default)]
pub(crate) struct Unheard {
    /// In pieces, so that no growing table stalls a lane for long.
    calls: [Mutex<FxHashMap<CallId, Box<Open<Call>>>>; 32],
    position: Mutex<Position>,
}

/// How far the log has been followed.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    /// The newest height that the driver knew when the sale began.
    first: Height,
    pub(super) read_below: Height,
    pub(super) read_until: Time,
    /// The block time of the newest outcome, whoever's it was.
    pub(super) latest: Time,
    pub(super) is_caught_up: bool,
    /// Whether outcomes were pruned before they were read.
    pub(super) has_missed_some: bool,
    /// Bots' calls that were accepted, and have yet to get their verdict.
    pub(super) under_way: u64,
    /// Calls whose verdict was found in the log.
    pub(super) heard: u64,
}

impl Unheard {
    /// An id leaves out the signature, so a user's own call can share one with an earlier forgery. It then
    /// replaces that, since from now on an outcome is the user's.
    pub(super) fn expect(&self, id: CallId, call: Open<Call>) {
        self.piece(id).lock().insert(id, Box::new(call));
    }

    /// Hands back a call whose client has heard its outcome.
    pub(super) fn take(&self, id: CallId) -> Option<Box<Open<Call>>> {
        self.piece(id).lock().remove(&id)
    }

    /// The call's client has stopped waiting without an outcome, so only the log can tell whether it runs.
    pub(super) fn give_up(&self, id: CallId, was_accepted: bool) {
        if let Some(open) = self.piece(id).lock().get_mut(&id) {
            open.parts().0.accepted |= was_accepted;
            open.stop_waiting();
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.iter().all(|piece| piece.lock().is_empty())
    }

    pub(super) fn position(&self) -> Position {
        *self.position.lock()
    }

    /// Reads the log throughout if the sale `has_bots` or forgers, and otherwise while a call is overdue. Never returns.
    pub(super) async fn follow(&self, pool: &ConnectionPool, subnet: SubnetId, has_bots: bool) {
        let from_now = || OutcomeLog::new(subnet, pool.verifier().newest(subnet));
        let mut log = from_now();
        self.position.lock().first = log.read_below();
        loop {
            let (period_began, from_then) = (Instant::now(), from_now());
            tokio::time::sleep(if has_bots { Duration::ZERO } else { OVERDUE }).await;
            if has_bots || self.has_any_sent_before(period_began) {
                while has_bots || self.has_any_sent_before(Instant::now() - OVERDUE) || !log.is_caught_up() {
                    self.read(pool, &mut log).await;
                }
            } else {
                log = from_then;
            }
        }
    }

    fn has_any_sent_before(&self, instant: Instant) -> bool {
        let is_older = |(call, ledger): (&mut Call, &Ledger)| ledger.clock.instant(call.sent_us) < instant;
        self.calls.iter().any(|piece| piece.lock().values_mut().any(|open| is_older(open.parts())))
    }

    /// Reads one page, and pauses if there is no other.
    async fn read(&self, pool: &ConnectionPool, log: &mut OutcomeLog) {
        let began_at = log.read_below();
        let receipts = log.next_with_gap(pool).await;
        let is_idle = receipts.is_err() || log.is_caught_up();
        if let Ok((receipts, gap)) = receipts {
            let mut position = self.position();
            // A read from the sale's first height may begin among the outcomes of laying out the shop, which nobody needs.
            position.has_missed_some |= gap.is_some() && began_at > position.first;
            receipts.into_iter().for_each(|receipt| self.hear(receipt, &mut position));
            *self.position.lock() = Position {
                read_below: log.read_below(),
                read_until: log.read_until(),
                is_caught_up: log.is_caught_up(),
                ..position
            };
        }
        if is_idle {
            tokio::time::sleep(PAUSE).await;
        }
    }

    fn hear(&self, receipt: Receipt, position: &mut Position) {
        position.latest = receipt.time;
        let mut calls = self.piece(receipt.call).lock();
        let Some((call, ledger)) = calls.get_mut(&receipt.call).map(|open| open.parts()) else { return };
        let is_bot = call.sender != Sender::Person;
        if receipt.verdict == Verdict::Accepted {
            call.accepted = true;
            position.under_way += u64::from(is_bot);
            return;
        }
        // A person's client may yet hear the outcome, and replace this one.
        let verified_us = if is_bot { ledger.clock.now_us() } else { Outcome::NEVER_HEARD_US };
        call.outcome = Some(shop::outcome(&ledger.world, call.user, &call.op, &receipt, verified_us));
        position.heard += 1;
        if is_bot {
            position.under_way -= u64::from(call.accepted);
            calls.remove(&receipt.call);
        }
    }

    fn piece(&self, id: CallId) -> &Mutex<FxHashMap<CallId, Box<Open<Call>>>> {
        &self.calls[usize::from(id.0.0[0]) % self.calls.len()]
    }
}
