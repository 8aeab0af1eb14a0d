//! Rule `nonce.lost`. A subnet that is restored from a backup forgets nonces, and its clients' next calls wait behind that gap.
//!
//! The gap is filled with calls that do nothing. Each takes a nonce that is known to have been used, so on a chain that has lost
//! nothing none of them can run. That is why any certified state may start this, however old it is.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tess_crypto::PublicKey;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::NONCES_AHEAD_MAX;
use tess_protocol::{CellId, Nonce, Time, decode};

use super::Dispatcher;
use super::job::{Caller, Job, Pending, Work};
use crate::{Client, Error, Reading, Receipt};

/// How long a call waits before its sender's nonce is read, and between two such reads.
const READ_INTERVAL: Duration = Duration::from_secs(3);
/// So many gaps are looked for or filled at once, which bounds what an outage or an overload adds.
const GAPS_MAX: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(30);

/// The gaps that a dispatcher is looking for or filling.
#[derive(Default)]
pub(super) struct LostNonces {
    /// A gap lives for as long as one of its requests does.
    gaps: BTreeMap<(PublicKey, CellId), Weak<Gap>>,
    /// Left by callbacks for the next tick.
    steps: Arc<Mutex<Vec<Step>>>,
}

struct Gap {
    client: Client,
    cell: CellId,
    /// It is fixed before the read, so that calls which end meanwhile are not taken for lost.
    end: Nonce,
    first_unsent: AtomicU64,
}

/// A gap may now be filled up to, but not including, this nonce.
type Step = (Arc<Gap>, u64);

impl Dispatcher {
    /// Reads the sender's nonce, if this is a call that has waited long, and not for an earlier one.
    pub(super) fn look_for_lost_nonces(&mut self, now: Time, pending: &mut Pending) {
        let Work::Call { call, caller, .. } = &pending.work else { return };
        let is_due = now >= pending.deadline.min(pending.nonce_read + READ_INTERVAL);
        let Some(client) = caller.signer_of(call).filter(|_| is_due) else { return };
        pending.nonce_read = now;
        let (LostNonces { gaps, steps }, cell) = (&mut self.lost_nonces, call.cell());
        let (key, end) = ((client.public(), cell), client.used_nonces(cell));
        gaps.retain(|_, gap| gap.strong_count() > 0);
        if end == Nonce(0) || call.nonce() > end || gaps.len() >= GAPS_MAX || gaps.contains_key(&key) {
            return;
        }
        let gap = Arc::new(Gap { client: client.clone(), cell, end, first_unsent: 0.into() });
        gaps.insert(key, Arc::downgrade(&gap));
        let steps = steps.clone();
        let done = Box::new(move |reading: Result<Reading, Error>| {
            let Ok(Reading { pages, .. }) = reading else { return };
            if let Ok(Nonce(next)) = pages[0].entries.first().map_or(Ok(Nonce(0)), |(_, row)| decode(row)) {
                // One goes alone, since only its verdict shows that the state was not merely old.
                gap.first_unsent.store(next, Ordering::Relaxed);
                steps.lock().push((gap, next + 1));
            }
        });
        let ranges = vec![KeyRange::only(keys::nonce(cell, &client.public()))];
        self.submit(now, Job::ReadAnyHeight { ranges, done }, now + TIMEOUT);
    }

    pub(super) fn fill_lost_nonces(&mut self, now: Time) {
        let steps = std::mem::take(&mut *self.lost_nonces.steps.lock());
        for (gap, until) in steps {
            let until = until.min(gap.end.0);
            for nonce in gap.first_unsent.fetch_max(until, Ordering::Relaxed)..until {
                let (client, gap, steps) = (gap.client.clone(), gap.clone(), self.lost_nonces.steps.clone());
                let Some(call) = client.filler_for(self.verifier.network().id, gap.cell, Nonce(nonce)) else {
                    continue;
                };
                let done = Box::new(move |ending: Result<Receipt, Error>| {
                    steps.lock().extend(ending.map(|_| (gap, nonce + NONCES_AHEAD_MAX)));
                });
                let caller = Caller::Client { client, done };
                self.start(now, now + TIMEOUT, Work::Call { call, is_repeat: true, accepted: None, caller });
            }
        }
    }
}
