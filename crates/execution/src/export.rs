//! What an export needs of the rows that are the replicas' own business.

use tess_protocol::catalog::CellEntry;
use tess_protocol::import::Part;
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Malformed, decode};
use tess_routing::{CellRow, MethodHistory, TimerCount, layout};

use crate::timers::TimerRow;

/// Where the manager's tenant has its timers, their counts, and its cells' former methods.
pub fn ranges(manager: CellId) -> [KeyRange; 3] {
    let of_all_cells = |key: fn(CellId, &str) -> Vec<u8>| {
        KeyRange::new(key(manager, ""), KeyRange::under(key(CellId { number: u32::MAX, ..manager }, "")).end)
    };
    [
        KeyRange::under(layout::timers(manager.tenant)),
        of_all_cells(layout::timer_count),
        of_all_cells(layout::former_method),
    ]
}

pub fn timer(row: &[u8]) -> Result<Part, Malformed> {
    let (at, cell, handler, args): TimerRow = decode(row)?;
    Ok(Part::Timer { number: cell.number, at, handler: handler.into(), args })
}

/// It includes the timers that have fallen due, and wait in some queue.
pub fn timer_count(row: &[u8]) -> Result<u64, Malformed> {
    Ok(decode::<TimerCount>(row)?.count)
}

pub fn former_method(manager: CellId, key: &[u8], row: &[u8]) -> Result<Part, Malformed> {
    let (cell, method) = key.split_at(layout::former_method(manager, "").len().min(key.len()));
    let (number, method) = (tess_protocol::catalog::number_in(cell), String::from_utf8_lossy(method).into());
    Ok(Part::FormerMethod { number, method, types: decode(row)? })
}

/// Also returns whether the cell awaits an answer, even in a chain that another tenant began.
pub fn cell(number: u32, entry: CellEntry, row: &[u8]) -> Result<(Part, bool), Malformed> {
    let row: CellRow = decode(row)?;
    let (is_waiting, MethodHistory { is_complete, typed_only }) = (row.has_calls_in_flight(), row.methods);
    Ok((
        Part::Cell { number, entry, seq: row.summary.seq, knows_all_methods: is_complete, typed_only },
        is_waiting,
    ))
}
