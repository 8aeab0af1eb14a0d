//! A cell is *idle* if no queue has a message for it, and no answer is on its way. Only then may it be removed or exported.
//!
//! That takes its own row, the calls that wait, and the held queues. A block has indexes of the last two, and an export reads their rows.

use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Malformed, TenantId, decode};

use crate::queues::held::Kind;
use crate::queues::waiting::Place;
use crate::{BlockContext, CellHandle, CellRow, layout};

impl CellRow {
    /// How many of its calls to that subnet have yet to be answered.
    pub fn calls_awaiting(&self, subnet: tess_protocol::SubnetId) -> u64 {
        self.in_flight.towards(subnet) + self.in_flight_for_others.towards(subnet)
    }

    pub fn is_idle(&self) -> bool {
        self.inbox.is_empty() && !self.has_calls_in_flight()
    }
}

impl BlockContext {
    pub(crate) fn is_idle(&mut self, handle: CellHandle) -> bool {
        let cell = self.id(handle);
        self.row(handle).is_idle()
            && !self.router.waiting.has_calls_for(cell)
            && !Kind::ALL.into_iter().any(|kind| self.holds(cell, kind))
    }
}

/// It has a row for each call that waits, of any tenant.
pub fn waiting_calls() -> KeyRange {
    KeyRange::under(layout::waiting_places())
}

/// The cell that one of those is for.
pub fn waiting_callee(row: &[u8]) -> Result<CellId, Malformed> {
    Ok(decode::<Place>(row)?.cell)
}

/// It has each of the tenant's held or deferred [`crate::Message`]s.
pub fn held_messages(tenant: TenantId) -> KeyRange {
    KeyRange::new(layout::held(tenant, 0), layout::held(tenant, u8::MAX))
}
