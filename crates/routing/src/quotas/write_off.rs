//! **`realign.write-off`.** After a restore, the calls that are in flight cease to count against quotas.
//!
//! A cell's calls are only counted, so nothing says which ones the restore has lost. A lost chain holds a place at each cell of its return
//! stack, on any subnet. So all are written off, everywhere. Their cells still await them, since most will be answered.
//!
//! The write-off begins once `realign` has moved a stream, and reaches each subnet as the streams' heads
//! bring it the news. A block does it for 128 cells. Those cells still await the answers, for `delete.drain`
//! and `types.upgrade`.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, TenantId, Time, keys};

use crate::BlockContext;
use crate::bounds::{ROW_GAS, WRITTEN_OFF_CELLS_MAX};
use crate::layout::{self, Rows};
use crate::quotas::in_flight::InFlight;

/// One row, once any subnet has been restored.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WriteOff {
    /// The block time of the last realignment that this subnet has heard of.
    pub(crate) realigned_at: Time,
    /// The key from which cells have yet to be visited.
    next_key: Option<Vec<u8>>,
}

impl BlockContext {
    /// Begins a write-off, unless that realignment is known already.
    pub(crate) fn note_realignment(&mut self, realigned_at: Time) {
        if realigned_at <= self.router.write_off.realigned_at {
            return;
        }
        self.router.write_off = WriteOff { realigned_at, next_key: Some(keys::cells_of(TenantId(0))) };
        self.state.write(&layout::write_off(), &self.router.write_off);
        let callers = self.router.accounts().filter(|(_, account)| !account.usage.in_flight.is_empty());
        for tenant in Vec::from_iter(callers.map(|(tenant, _)| tenant)) {
            self.usage_mut(tenant).in_flight = InFlight::default();
        }
        // The news travels in the streams' heads, and an idle stream's head is not fetched.
        for peer in Vec::from_iter(self.router.streams.keys().copied()) {
            self.streams.outboxes.entry(peer).or_default().begin_slice();
        }
    }

    /// Visits the next cells. Call it before any cell runs.
    pub fn write_off_calls(&mut self) {
        let Some(mut key) = self.router.write_off.next_key.take() else { return };
        let (subnet, end) = (self.router.here, KeyRange::under(keys::cells_of(TenantId(u16::MAX))).end);
        let cell_of = |key: &[u8]| {
            Some(CellId {
                subnet,
                tenant: keys::parse_cell_tenant(key)?,
                number: keys::parse_cell_number(key)?,
            })
        };
        let mut visited = 0;
        while let Some(cell) = self.state.next(&key, &end).and_then(|(key, _)| cell_of(key)) {
            if visited == WRITTEN_OFF_CELLS_MAX {
                self.router.write_off.next_key = Some(key);
                break;
            }
            if let Some(handle) = self.open_cell(cell).filter(|it| !self.row(*it).in_flight.is_empty()) {
                let row = self.row_mut(handle);
                row.in_flight_for_others.join(&InFlight::default(), &std::mem::take(&mut row.in_flight));
            }
            key =
                KeyRange::under([&keys::cells_of(cell.tenant)[..], &cell.number.to_be_bytes()].concat()).end;
            visited += 1;
        }
        self.meter.gas_used += visited * ROW_GAS;
        self.state.write(&layout::write_off(), &self.router.write_off);
    }
}
