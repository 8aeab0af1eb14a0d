//! Lets each client's calls through to each cell once, and in nonce order.

use std::collections::BTreeMap;

use tess_failpoints::Failpoint;
use tess_protocol::api::Rejection;
use tess_protocol::directory::Ownership;
use tess_protocol::limits::NONCES_AHEAD_MAX;
use tess_protocol::{NodeIndex, Nonce, SignedCall, Subnet, TenantId, keys};
use tess_state::FORESEEN_KEYS;

use crate::accept::author_shares::AuthorShares;
use crate::accept::passes::{Author, NONCE_ROW_BYTES};
use crate::bounds::{CELL_INBOX_MAX, LOOKUP_GAS, RESERVE_GAS, ROW_GAS, TENANT_INBOX_MAX};
use crate::layout::Rows;
use crate::{Account, BlockContext, Body, CellHandle, Message, ReturnStack};

/// Which limits on load a call is held to.
#[derive(Clone, Copy, PartialEq)]
enum Limits {
    /// Those of its cell too.
    OfTenant,
    OfCell,
}

impl BlockContext {
    /// Takes a block's calls, each batch with its author. Their signatures must have been checked. Nothing else about
    /// them is trusted.
    ///
    /// A lying author's calls have not been through admission, and a lying maker puts them first. So calls past their
    /// author's share of the tenant's gas wait until the others are in, and are turned away unless those have raised it,
    /// or their cell is lightly loaded.
    pub fn take_calls(&mut self, subnet: &Subnet, batches: &[(NodeIndex, &[SignedCall])]) {
        let (mut shares, mut excess) = (AuthorShares::new(subnet), Vec::new());
        for &(index, calls) in batches {
            let author = Author { index, nodes: subnet.members.len() as u32 };
            for calls in calls.chunks(FORESEEN_KEYS) {
                self.state.foresee(|foresight| {
                    for call in calls {
                        foresight.expect([&keys::cell(call.cell())]);
                        foresight.expect([&keys::nonce(call.cell(), &call.sender())]);
                    }
                });
                for call in calls {
                    self.count_call(call);
                    if !self.take_within_share(&mut shares, author, call) {
                        excess.push((author, call));
                    }
                }
            }
        }
        while !excess.is_empty() && shares.raise() {
            excess.retain(|(author, call)| !self.take_within_share(&mut shares, *author, call));
        }
        self.take_from_reserve(subnet, excess);
        self.forget_copies_without_a_pass(batches.iter().flat_map(|(_, calls)| *calls));
    }

    /// Rule U8. Takes calls that a limit of their whole tenant has kept out, if their own cells have little to do.
    /// Otherwise whoever loads one cell would shut out the callers of all the others.
    fn take_from_reserve(&mut self, subnet: &Subnet, mut calls: Vec<(Author, &SignedCall)>) {
        // The cheapest go first, or one call to each of a few costly cells would use the reserve up.
        calls.sort_by_cached_key(|(_, call)| {
            self.open_cell(call.cell()).map(|handle| self.row(handle).own_gas())
        });
        let (reserve, mut taken) = (subnet.author_share(RESERVE_GAS, []), BTreeMap::<_, u64>::new());
        for (author, call) in calls {
            // Early calls leave their cell lightly loaded, so they need a reserve of their own to bound them.
            let is_early = self.is_early(call);
            let taken = taken.entry((call.cell().tenant, author.index, is_early)).or_default();
            let handle =
                self.open_cell(call.cell()).filter(|handle| *taken < reserve && self.is_light(*handle));
            let Some(handle) = handle else {
                self.acceptance.rejected.push((call.id(), Rejection::Overloaded));
                continue;
            };
            let (accepted_before, gas) = (self.acceptance.calls_queued, self.row(handle).own_gas());
            match self.try_call(call, author, Limits::OfCell) {
                Ok(_) => *taken += gas * (self.acceptance.calls_queued - accepted_before).max(1),
                Err(rejection) => self.acceptance.rejected.push((call.id(), rejection)),
            }
        }
    }

    fn is_early(&mut self, call: &SignedCall) -> bool {
        call.nonce() > self.state.read(&keys::nonce(call.cell(), &call.sender())).unwrap_or_default()
    }

    fn count_call(&mut self, call: &SignedCall) {
        // Not charged to the tenant, or a faulty maker could spend its share by replaying old calls.
        self.meter.gas_used += LOOKUP_GAS;
        let load = self.meter.loads.entry(call.cell().tenant).or_default();
        load.calls += 1;
        load.call_bytes += call.bytes().len() as u64;
        load.gas += LOOKUP_GAS;
    }

    /// Returns false, and does nothing, if the author has had its share or the call's cell or tenant has no room.
    fn take_within_share(&mut self, shares: &mut AuthorShares, author: Author, call: &SignedCall) -> bool {
        let cell = call.cell();
        let is_exempt = cell.is_manager() || Failpoint::UnboundedAcceptance.is_set();
        if !is_exempt && shares.is_used_up(cell.tenant, author.index, || self.is_early(call)) {
            return false;
        }
        let accepted_before = self.acceptance.calls_queued;
        match self.try_call(call, author, Limits::OfTenant) {
            Ok(_) if is_exempt => {}
            Ok(handle) => {
                let is_accepted = self.acceptance.calls_queued > accepted_before;
                shares.charge(cell.tenant, author.index, self.call_gas(handle, call.method()), is_accepted);
            }
            Err(Rejection::Overloaded) if !is_exempt => return false,
            Err(rejection) => self.acceptance.rejected.push((call.id(), rejection)),
        }
        true
    }

    /// Rules U1 to U3. An error leaves the state as it was.
    fn try_call(
        &mut self,
        call: &SignedCall,
        author: Author,
        limits: Limits,
    ) -> Result<CellHandle, Rejection> {
        let (cell, client) = (call.cell(), call.sender());
        if cell.subnet != self.router.here {
            return Err(Rejection::WrongSubnet(self.router.here));
        }
        let handle = self.open_living_cell(cell).ok_or(Rejection::UnknownCell(cell))?;
        let key = keys::nonce(cell, &client);
        let stored: Option<Nonce> = self.state.read(&key);
        let next = stored.unwrap_or_default();
        if call.nonce() < next {
            return Err(Rejection::NonceUsed { next });
        }

        let account = self.router.account(cell.tenant).ok_or(Rejection::UnknownCell(cell))?;
        let added_bytes = if stored.is_none() { NONCE_ROW_BYTES } else { 0 };
        let signs = |ownership: Ownership| ownership.signers.keys.contains(&client);
        if cell.is_manager()
            && client != account.terms.owner
            && !self.state.read(&Ownership::key(cell.tenant)).is_some_and(signs)
        {
            return Err(Rejection::NotOwner);
        }
        // Rule G9. Admission refuses a suspended tenant's manager too, and a call that was already on its way fails there.
        if account.controls.is_suspended && !cell.is_manager() {
            return Err(Rejection::Suspended);
        }
        self.check_pass(account, call)?;
        // The owner of a full tenant must still be able to reach its manager.
        if added_bytes > 0 && !cell.is_manager() && !account.can_store(added_bytes) {
            return Err(Rejection::TenantFull);
        }
        if call.nonce().0 - next.0 > NONCES_AHEAD_MAX {
            return Err(Rejection::NonceEarly { next });
        }
        if call.nonce() > next {
            return self.keep_early_call(call, next).map(|()| handle);
        }
        // No load on its tenant keeps an owner from its manager.
        let needs_tenants_room = limits == Limits::OfTenant && !cell.is_manager();
        if self.cells[handle].waiting() >= CELL_INBOX_MAX
            || (needs_tenants_room && !self.tenant_has_room(cell.tenant, account))
        {
            return Err(Rejection::Overloaded);
        }

        if self.has_many_waiting(cell) {
            if stored.is_none() {
                self.acceptance.first_calls_on_trial.insert(call.id(), author);
            }
            self.queue(handle, call.clone(), ReturnStack::default());
            return Ok(handle);
        }
        if stored.is_none() {
            self.store_first_nonce(call, author)?;
        }
        let (mut turn, mut next) = (Some(call.clone()), next);
        while let Some(call) = turn {
            let return_stack = self.accept(handle, &call);
            self.queue(handle, call, return_stack);
            next = next.next();
            turn = self.release_early_call(cell, client, next);
        }
        self.state.put(&key, &next.0.to_le_bytes());
        Ok(handle)
    }

    /// Counts the row of a client's first nonce for the cell.
    pub(super) fn store_first_nonce(&mut self, call: &SignedCall, author: Author) -> Result<(), Rejection> {
        let bytes = self.reserve_guest_nonce(call, author)?;
        self.usage_mut(call.cell().tenant).storage_bytes += bytes;
        Ok(())
    }

    /// Rule U2.
    fn tenant_has_room(&self, tenant: TenantId, account: &Account) -> bool {
        let gas_accepted = self.acceptance.gas_accepted.get(&tenant).copied().unwrap_or(0);
        account.usage.waiting < TENANT_INBOX_MAX
            && (gas_accepted < self.router.gas_accepted_max(tenant)
                || Failpoint::UnboundedAcceptance.is_set())
    }

    pub(super) fn accept(&mut self, handle: CellHandle, call: &SignedCall) -> ReturnStack {
        let tenant = self.id(handle).tenant;
        self.charge(tenant, ROW_GAS);
        let receipt = self.outcomes.accept(call.id(), self.row(handle).summary.seq);
        self.router.counters.calls_accepted += 1;
        ReturnStack { client: Some(receipt.typed_if(call.args_type().is_some())), ..ReturnStack::default() }
    }

    /// With an empty return stack, the call is on trial.
    pub(super) fn queue(&mut self, handle: CellHandle, call: SignedCall, return_stack: ReturnStack) {
        let to = self.id(handle);
        if !to.is_manager() {
            let gas = self.call_gas(handle, call.method());
            *self.acceptance.gas_accepted.entry(to.tenant).or_default() += gas;
        }
        self.acceptance.calls_queued += 1;
        self.enqueue(handle, Message { to, body: Body::Client(call), return_stack });
    }
}
