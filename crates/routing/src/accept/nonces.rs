//! Lets each client's calls through to each cell once, and in nonce order.
//!
//! **`calls.refused`.** A call is turned away if this subnet lacks its cell, if 16,384 messages wait for that
//! cell, if it is to a manager and from neither an owner nor a delegate, or if its tenant is suspended.
//!
//! **`nonces.full`.** A client's first call to a cell stores a nonce of 64 bytes. If the tenant has no room
//! for that, the call is on trial (`quota.trial`), and gets `TenantFull` unless its handler frees as much.

use tess_protocol::api::Rejection;
use tess_protocol::directory::Ownership;
use tess_protocol::limits::NONCES_AHEAD_MAX;
use tess_protocol::{Nonce, SignedCall, keys};

use super::calls::BlockCall;
use super::passes::{Author, NONCE_ROW_BYTES};
use crate::bounds::{CELL_INBOX_MAX, ROW_GAS};
use crate::layout::Rows;
use crate::{BlockContext, Body, CellHandle, Message, ReturnStack};

impl BlockContext {
    pub(super) fn is_early(&mut self, call: &SignedCall) -> bool {
        call.nonce() > self.state.read(&keys::nonce(call.cell(), &call.sender())).unwrap_or_default()
    }

    pub(super) fn open_callee(&mut self, call: &SignedCall) -> Result<CellHandle, Rejection> {
        let cell = call.cell();
        if cell.subnet != self.router.here {
            return Err(Rejection::WrongSubnet(self.router.here));
        }
        self.open_living_cell(cell).ok_or(Rejection::UnknownCell(cell))
    }

    /// Rules `nonces.next`, `calls.refused`, `calls.resend` and `nonces.early`. Returns how many calls have joined the
    /// inbox, which is none if this one is early or left to the block. An error leaves the state as it was. Without
    /// `has_room` a call whose turn has come is turned away.
    pub(super) fn try_call(
        &mut self,
        handle: CellHandle,
        BlockCall { signed: call, author, position, .. }: BlockCall,
        has_room: bool,
    ) -> Result<u64, Rejection> {
        let (cell, client) = (call.cell(), call.sender());
        let key = keys::nonce(cell, &client);
        let stored: Option<Nonce> = self.state.read(&key);
        let next = stored.unwrap_or_default();
        if call.nonce() < next {
            return Err(Rejection::NonceUsed { next });
        }

        if self.group.is_some() && self.leaves_to_block(call, position, stored) {
            return Ok(0);
        }

        let account = self.router.account(cell.tenant).ok_or(Rejection::UnknownCell(cell))?;
        let signs = |ownership: Ownership| ownership.signers.keys.contains(&client);
        if cell.is_manager()
            && client != account.terms.owner
            && !self.state.read(&Ownership::key(cell.tenant)).is_some_and(signs)
            // Rule `restore.governors`.
            && !(cell.tenant == tess_protocol::TenantId::OPERATOR
                && self.router.later_delegation(&mut self.state).is_some_and(|it| it.delegate == client))
        {
            return Err(Rejection::NotOwner);
        }
        // Rule `gas.operator`. Admission refuses a suspended tenant's manager too, and a call that was already on its way fails there.
        if account.controls.is_suspended && !cell.is_manager() {
            return Err(Rejection::Suspended);
        }
        // Rule `import.closed`.
        if account.is_importing && !cell.is_manager() {
            return Err(Rejection::Importing);
        }
        // Rule `calls.paused`.
        if account.pauses.cover(cell.number, &self.row(handle).summary.module, self.time())
            && !cell.is_manager()
        {
            return Err(Rejection::Paused);
        }
        self.check_pass(account, call)?;
        // The owner of a full tenant must still be able to reach its manager.
        let lacks_storage = stored.is_none() && !cell.is_manager() && !account.can_store(NONCE_ROW_BYTES);
        if lacks_storage && call.nonce() > next {
            return Err(Rejection::TenantFull);
        }
        if call.nonce().0 - next.0 > NONCES_AHEAD_MAX {
            return Err(Rejection::NonceEarly { next });
        }
        if call.nonce() > next {
            return self.keep_early_call(call, next).map(|()| 0);
        }
        if !has_room || self.row(handle).inbox.load() >= CELL_INBOX_MAX {
            return Err(Rejection::Overloaded);
        }

        // Rules `nonces.full` and `quota.trial`.
        if lacks_storage || self.has_many_waiting(cell) {
            if stored.is_none() {
                self.acceptance.first_calls_on_trial.insert(call.id(), author);
            }
            self.queue(handle, call.clone(), ReturnStack::default());
            return Ok(1);
        }
        if stored.is_none() {
            self.store_first_nonce(call, author)?;
        }
        let (mut turn, mut next, mut position) = (Some(call.without_pass()), next, Some(position));
        while let Some(call) = turn {
            let return_stack = self.accept(handle, &call, position.take());
            self.queue(handle, call, return_stack);
            next = next.next();
            turn = self.release_early_call(cell, client, next);
        }
        self.state.put(&key, &next.0.to_le_bytes());
        Ok(next.0 - call.nonce().0)
    }

    /// Counts the row of a client's first nonce for the cell.
    pub(super) fn store_first_nonce(&mut self, call: &SignedCall, author: Author) -> Result<(), Rejection> {
        let bytes = self.reserve_guest_nonce(call, author)?;
        self.usage_mut(call.cell().tenant).storage_bytes += bytes;
        Ok(())
    }

    pub(super) fn accept(
        &mut self,
        handle: CellHandle,
        call: &SignedCall,
        position: Option<u32>,
    ) -> ReturnStack {
        let tenant = self.id(handle).tenant;
        self.charge(tenant, ROW_GAS);
        let receipt = self.outcomes.accept(position, call.id(), self.row(handle).summary.seq);
        ReturnStack { client: Some(receipt.typed_if(call.args_type().is_some())), ..ReturnStack::default() }
    }

    /// With an empty return stack, the call is on trial.
    #[inline]
    pub(super) fn queue(&mut self, handle: CellHandle, call: SignedCall, return_stack: ReturnStack) {
        let to = self.id(handle);
        self.enqueue(handle, Message { to, body: Body::Client(call), return_stack });
    }
}
