//! **`quota.trial`.** While many calls wait for room, a new one is run and undone first, and accepted only if it need not wait.
//!
//! As many calls may wait as may be in flight, but at least 64, and at most 4,096 for a cell and 16,384 for a
//! tenant. Further calls are *on trial*: they join the inbox without taking their nonces, and are run and
//! undone. One that would wait, or finds no gas, gets `Overloaded`. Any other is accepted and run at once, so
//! a call that needs no room is not turned away.

use tess_protocol::api::Rejection;
use tess_protocol::{Caller, Nonce, SignedCall, keys};

use super::passes::NONCE_ROW_BYTES;
use crate::layout::Rows;
use crate::{BlockContext, CellHandle, ReturnStack};

impl BlockContext {
    /// Rule `quota.trial`. Whether a call that is on trial may be run, now that its turn has come. Much can have changed
    /// since it was queued.
    pub fn begin_trial(&mut self, call: &SignedCall) -> Result<(), Rejection> {
        let (cell, client) = (call.cell(), call.sender());
        let next: Nonce = self.state.read(&keys::nonce(cell, &client)).unwrap_or_default();
        if call.nonce() < next {
            Err(Rejection::NonceUsed { next })
        } else if self.account(cell.tenant).controls.is_suspended {
            Err(Rejection::Suspended)
        } else if self.router.waiting.is_behind(cell, Caller::Client(client), u64::MAX) {
            Err(Rejection::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Accepts a call whose trial has shown that it need not wait. It must be run at once, while that is still true.
    /// Rule `nonces.full`. `freed_bytes` is the storage that the trial would have freed.
    pub fn pass_trial(
        &mut self,
        handle: CellHandle,
        call: &SignedCall,
        freed_bytes: u64,
    ) -> Result<ReturnStack, Rejection> {
        let (cell, client, next) = (call.cell(), call.sender(), call.nonce().next());
        let (key, value) = (keys::nonce(cell, &client), next.0.to_le_bytes());
        if let Some(author) = self.acceptance.first_calls_on_trial.get(&call.id()).copied() {
            if freed_bytes < NONCE_ROW_BYTES && !self.account(cell.tenant).can_store(NONCE_ROW_BYTES) {
                return Err(Rejection::TenantFull);
            }
            self.store_first_nonce(call, author)?;
        }
        self.state.put(&key, &value);
        if let Some(early) = self.release_early_call(cell, client, next) {
            self.acceptance.early_on_trial.insert(early.id());
            self.queue(handle, early, ReturnStack::default());
        }
        Ok(self.accept(handle, call, None))
    }

    /// Ends the trial of a call that has not passed it.
    pub fn reject(&mut self, call: &SignedCall, why: Rejection) {
        self.acceptance.rejected.push((call.id(), why));
    }
}
