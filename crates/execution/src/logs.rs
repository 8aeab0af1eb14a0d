//! Each cell's newest log lines, in the state, where its owner can read them like any other key.

use tess_protocol::keys::{self, LogLine};
use tess_routing::layout::{Rows, numbered};
use tess_routing::{Slot, Traffic};

pub(crate) const LINES_MAX: u64 = 64;

pub(crate) fn append(traffic: &mut Traffic, slot: Slot, text: String) {
    let (cell, height) = (traffic.id(slot), traffic.height());
    let row = traffic.row_mut(slot);
    let (number, line) = (row.logged, LogLine { height, seq: row.summary.seq, text });
    row.logged += 1;
    let bytes = traffic.state.write(&numbered(keys::cell_logs(cell), number), &line);
    traffic.charge_row(cell.tenant, bytes);
    if let Some(oldest) = number.checked_sub(LINES_MAX) {
        traffic.state.delete(&numbered(keys::cell_logs(cell), oldest));
    }
}
