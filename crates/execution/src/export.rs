//! What an export needs of the rows that are the replicas' own business.

use tess_protocol::catalog::CellEntry;
use tess_protocol::import::Part;
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Malformed, SubnetId, TenantId, Time, decode};
pub use tess_routing::idle::{held_messages, waiting_callee, waiting_calls};
use tess_routing::{Body, CellRow, GuestNonces, Message, MethodHistory, Usage, layout};

use crate::timers::{TimerRow, ticket_in};

/// Where the manager's tenant has its timers, and its cells' former methods.
pub fn ranges(manager: CellId) -> [KeyRange; 2] {
    let [first, last] = [0, u32::MAX].map(|number| layout::former_method(CellId { number, ..manager }, ""));
    [KeyRange::under(layout::timers(manager.tenant)), KeyRange::new(first, KeyRange::under(last).end)]
}

pub fn timer(row: &[u8]) -> Result<Part, Malformed> {
    let (at, cell, handler, args): TimerRow = decode(row)?;
    Ok(Part::Timer { number: cell.number, at, handler: handler.into(), args })
}

/// If the held message is a deferred timer, its ticket and a timer that is due before all that had yet to fall due.
pub fn deferred_timer(key: &[u8], row: &[u8]) -> Result<Option<(u64, Part)>, Malformed> {
    let Message { to, body: Body::Timer { handler, args }, .. } = decode(row)? else { return Ok(None) };
    let timer = Part::Timer { number: to.number, at: Time::default(), handler: handler.into(), args };
    Ok(Some((ticket_in(key), timer)))
}

/// The row that [`grace`] reads.
pub fn usage(tenant: TenantId) -> KeyRange {
    KeyRange::only(layout::usage(tenant))
}

/// Rule `gas.operator`. The gas that a suspended tenant has left, and when it got that. Any handler that runs changes this,
/// but a call that fails for the suspension does not.
pub fn grace(row: &[u8]) -> Result<(u64, Time), Malformed> {
    decode(row).map(|usage: Usage| (usage.grace_gas, usage.renewed_at))
}

pub fn former_method(manager: CellId, key: &[u8], row: &[u8]) -> Result<Part, Malformed> {
    let (cell, method) = key.split_at(layout::former_method(manager, "").len().min(key.len()));
    let (number, method) = (tess_protocol::catalog::number_in(cell), String::from_utf8_lossy(method).into());
    Ok(Part::FormerMethod { number, method, types: decode(row)? })
}

/// From a cell's row, how many of its calls to each of these subnets have yet to be answered.
pub fn calls_awaiting(row: &[u8], subnets: &[SubnetId]) -> Result<Vec<u64>, Malformed> {
    decode(row).map(|row: CellRow| subnets.iter().map(|subnet| row.calls_awaiting(*subnet)).collect())
}

/// From a cell's row.
pub fn guest_nonces(row: &[u8]) -> Result<GuestNonces, Malformed> {
    decode(row).map(|row: CellRow| row.life.guest_nonces)
}

/// A manager, or a deleted cell that is draining, has no entry and gives no part. Also returns whether the row is that of an idle cell.
pub fn cell(number: u32, entry: Option<CellEntry>, row: &[u8]) -> Result<(Option<Part>, bool), Malformed> {
    let row: CellRow = decode(row)?;
    let (is_idle, MethodHistory { is_complete, typed_only }) = (row.is_idle(), row.methods);
    let part = |entry| Part::Cell {
        number,
        entry,
        seq: row.summary.seq,
        knows_all_methods: is_complete,
        typed_only,
    };
    Ok((entry.map(part), is_idle))
}
