//! Bots and forgers do not listen for outcomes, so the driver looks for theirs in the subnet's certified log.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tess_client::{ConnectionPool, OutcomeLog, Receipt};
use tess_protocol::{CallId, Height, SubnetId, Time, Verdict};

use super::ledger::Open;
use crate::record::Call;
use crate::shop;

const PAUSE: Duration = Duration::from_millis(200);

/// One subnet's. Calls that never ran are written down when this is dropped.
#[derive(Default)]
pub(crate) struct Unheard {
    /// In pieces, so that no growing table stalls a lane for long.
    calls: [Mutex<FxHashMap<CallId, Box<Open<Call>>>>; 32],
    position: Mutex<Position>,
}

/// How far the log has been followed.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    pub(super) read_below: Height,
    pub(super) read_until: Time,
    /// The block time of the newest outcome, whoever's it was.
    pub(super) latest: Time,
    pub(super) is_caught_up: bool,
    /// Whether outcomes were pruned before they were read.
    pub(super) has_missed_some: bool,
    /// Calls that were accepted, and have yet to get their verdict.
    pub(super) under_way: u64,
    /// Calls that have got their verdict.
    pub(super) heard: u64,
}

impl Unheard {
    pub(super) fn expect(&self, id: CallId, call: Open<Call>) {
        self.piece(id).lock().insert(id, Box::new(call));
    }

    /// An id leaves out the signature, so a user's own call can share one with an earlier forgery. From now on
    /// an outcome is the user's.
    pub(super) fn supersede(&self, id: CallId) {
        self.piece(id).lock().remove(&id);
    }

    pub(super) fn position(&self) -> Position {
        *self.position.lock()
    }

    /// Never returns.
    pub(super) async fn follow(&self, pool: &ConnectionPool, subnet: SubnetId) {
        let mut log = OutcomeLog::new(subnet, pool.verifier().newest(subnet));
        loop {
            let receipts = log.next_with_gap(pool).await;
            let is_idle = receipts.is_err() || log.is_caught_up();
            if let Ok((receipts, gap)) = receipts {
                let mut position = self.position();
                // The first read may begin among the outcomes of laying out the shop, which nobody needs.
                position.has_missed_some |= gap.is_some() && position.read_below > Height::GENESIS;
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
    }

    fn hear(&self, receipt: Receipt, position: &mut Position) {
        position.latest = receipt.time;
        let mut calls = self.piece(receipt.call).lock();
        if receipt.verdict == Verdict::Accepted {
            if let Some(open) = calls.get_mut(&receipt.call) {
                open.parts().0.accepted = true;
                position.under_way += 1;
            }
        } else if let Some(mut open) = calls.remove(&receipt.call) {
            let (call, ledger) = open.parts();
            position.under_way -= u64::from(call.accepted);
            position.heard += 1;
            call.outcome =
                Some(shop::outcome(&ledger.world, call.user, &call.op, &receipt, ledger.clock.now_us()));
        }
    }

    fn piece(&self, id: CallId) -> &Mutex<FxHashMap<CallId, Box<Open<Call>>>> {
        &self.calls[usize::from(id.0.0[0]) % self.calls.len()]
    }
}
