//! Lets each client's calls through to each cell once, and in nonce order.

use tess_failpoints::Failpoint;
use tess_protocol::api::Rejection;
use tess_protocol::limits::NONCES_AHEAD_MAX;
use tess_protocol::{Nonce, SignedCall, keys};
use tess_state::FORESEEN_KEYS;

use crate::bounds::{CELL_INBOX_MAX, LOOKUP_GAS, ROW_GAS, TENANT_INBOX_MAX};
use crate::layout::{Rows, row_bytes};
use crate::{Body, Message, Slot, Traffic, WayBack};

impl Traffic {
    /// The calls' signatures must have been checked. Nothing else about them is trusted.
    pub fn take_calls(&mut self, calls: &[SignedCall]) {
        for calls in calls.chunks(FORESEEN_KEYS) {
            self.state.foresee(|foresight| {
                for call in calls {
                    foresight.expect([&keys::cell(call.cell())]);
                    foresight.expect([&keys::nonce(call.cell(), &call.sender())]);
                }
            });
            calls.iter().for_each(|call| self.take_call(call));
        }
    }

    fn take_call(&mut self, call: &SignedCall) {
        // Not charged to the tenant, or a faulty maker could spend its share by replaying old calls.
        self.gas_used += LOOKUP_GAS;
        let load = self.loads.entry(call.cell().tenant).or_default();
        load.calls += 1;
        load.call_bytes += call.bytes().len() as u64;
        load.gas += LOOKUP_GAS;
        if let Err(rejection) = self.try_call(call) {
            self.turned_away.push((call.id(), rejection));
        }
    }

    /// Rules U1 to U3. An error leaves the state as it was.
    fn try_call(&mut self, call: &SignedCall) -> Result<(), Rejection> {
        let (cell, client) = (call.cell(), call.sender());
        if cell.subnet != self.router.here {
            return Err(Rejection::WrongSubnet(self.router.here));
        }
        let slot = self.open_cell(cell).ok_or(Rejection::UnknownCell(cell))?;
        let key = keys::nonce(cell, &client);
        let stored: Option<Nonce> = self.state.read(&key);
        let next = stored.unwrap_or_default();
        if call.nonce() < next {
            return Err(Rejection::NonceUsed { next });
        }

        let account = self.router.account(cell.tenant).ok_or(Rejection::UnknownCell(cell))?;
        let added_bytes = if stored.is_none() { row_bytes(&key, &next.0.to_le_bytes()) } else { 0 };
        if cell.is_manager() && client != account.terms.owner {
            return Err(Rejection::NotOwner);
        }
        // Rule G9. Its manager still answers, so that its owner is told why.
        if account.controls.is_suspended && !cell.is_manager() {
            return Err(Rejection::Overloaded);
        }
        // The owner of a full tenant must still be able to reach its manager.
        if added_bytes > 0 && !cell.is_manager() && !account.can_store(added_bytes) {
            return Err(Rejection::TenantFull);
        }
        if call.nonce().0 - next.0 > NONCES_AHEAD_MAX {
            return Err(Rejection::NonceEarly { next });
        }
        if call.nonce() > next {
            return self.keep_early_call(call, next);
        }
        if self.cells[slot.0].waiting() >= CELL_INBOX_MAX || account.usage.waiting >= TENANT_INBOX_MAX {
            return Err(Rejection::Overloaded);
        }
        // A lying node's batches have not been through admission. Makers put each author's first bytes ahead of any
        // author's later ones, so the calls that this turns away are those of whoever sent most.
        let gas_accepted = self.gas_accepted.get(&cell.tenant).copied().unwrap_or(0);
        if !cell.is_manager()
            && gas_accepted >= self.router.gas_accepted_max(cell.tenant)
            && !Failpoint::UnboundedAcceptance.is_set()
        {
            return Err(Rejection::Overloaded);
        }

        if added_bytes > 0 {
            self.reserve_guest_nonce(call, added_bytes)?;
        }

        self.usage_mut(cell.tenant).storage_bytes += added_bytes;
        let (mut turn, mut next) = (Some(call.clone()), next);
        while let Some(call) = turn {
            self.accept(slot, call);
            next = next.next();
            turn = self.release_early_call(cell, client, next);
        }
        self.state.put(&key, &next.0.to_le_bytes());
        Ok(())
    }

    fn accept(&mut self, slot: Slot, call: SignedCall) {
        let to = self.id(slot);
        self.charge(to.tenant, ROW_GAS);
        if !to.is_manager() {
            *self.gas_accepted.entry(to.tenant).or_default() += self.row(slot).message_gas.get();
        }
        let receipt = self.outcomes.accept(call.id(), self.row(slot).summary.seq);
        self.router.ledger.calls_accepted += 1;
        let way_back = WayBack { steps: Vec::new(), client: Some(receipt) };
        self.enqueue(slot, Message { to, body: Body::Client(call), way_back });
    }
}
