//! Each cell's newest log lines, in the state, where its owner can read them like any other key.

use tess_protocol::encode;
use tess_protocol::keys::{self, LogLine};
use tess_routing::layout::{numbered, row_bytes};
use tess_routing::{Slot, Traffic};

pub(crate) const LINES_MAX: u64 = 64;

/// Lines count against the tenant's storage. One that would take it past its quota is dropped, so that a log
/// never makes a handler fail.
pub(crate) fn append(traffic: &mut Traffic, slot: Slot, text: String) {
    let (cell, row) = (traffic.id(slot), traffic.row(slot));
    let (number, line) =
        (row.logged, encode(&LogLine { height: traffic.height(), seq: row.summary.seq, text }));
    let key = numbered(keys::cell_logs(cell), number);
    let added = row_bytes(&key, &line);
    traffic.charge_row(cell.tenant, added);

    let oldest = number.checked_sub(LINES_MAX).map(|oldest| numbered(keys::cell_logs(cell), oldest));
    let freed = oldest.as_ref().and_then(|key| Some(row_bytes(key, traffic.state.get(key)?))).unwrap_or(0);
    let account = traffic.account(cell.tenant);
    if added > freed && !account.can_store(added - freed) {
        return;
    }
    account.usage.storage_bytes = (account.usage.storage_bytes + added).saturating_sub(freed);
    traffic.row_mut(slot).logged += 1;
    traffic.state.put(&key, &line);
    oldest.into_iter().for_each(|oldest| traffic.state.delete(&oldest));
}
