//! No quota is passed, and nothing is refused for one that was not reached.
//!
//! The record does not order two cells' messages within a block. Where that leaves a doubt, the system has the
//! benefit of it.

use std::collections::BTreeMap;

use gatehouse_diary::{Errand, Note};
use tess_cell::CellId;
use tess_protocol::manager::Quotas;

use super::check::{QUOTAS, Violations};
use super::{Act, Call, DIARIES, Record};

/// More than a line takes, with its key and its row.
const LINE_BYTES_MAX: u64 = 160;
/// More than the cells' rows and the clients' nonces take.
const SUNDRY_BYTES_MAX: u64 = 16 << 10;

/// A cell sent a call to another (+1), or ran the answer (-1).
struct Flight {
    cell: CellId,
    destination: u16,
    seq: u64,
    height: u64,
    change: i64,
}

/// The lodger's quotas on one subnet, each with the height at which it was granted.
struct Grants(Vec<(u64, Quotas)>);

impl Grants {
    /// The least and the most that a quota was during a block.
    fn during(&self, height: u64, quota: fn(&Quotas) -> u64) -> (u64, u64) {
        let first = self.0.partition_point(|(at, _)| *at < height).saturating_sub(1);
        let values = self.0[first..].iter().take_while(|(at, _)| *at <= height).map(|(_, it)| quota(it));
        values.fold((u64::MAX, 0), |(least, most), value| (least.min(value), most.max(value)))
    }
}

pub(super) fn check(record: &Record, found: &mut Violations) {
    for subnet in record.diaries.keys().filter(|cell| cell.number == 1).map(|cell| cell.subnet) {
        let here = record.calls.iter().filter(|call| call.order.cell.subnet == subnet);
        let mut calls: Vec<_> = here.filter_map(|call| Some((call.outcome()?.height, call))).collect();
        calls.sort_by_key(|(height, _)| *height);

        let granted = calls.iter().filter_map(|(height, call)| match call.order.act {
            Act::Admit(quotas) if call.succeeded() => Some((*height, quotas)),
            _ => None,
        });
        let grants = Grants([(0, Quotas::default())].into_iter().chain(granted).collect());
        check_cells(&calls, &grants, found);
        check_storage(record, subnet, &calls, &grants, found);
        check_flights(&flights(record, subnet), &calls, &grants, found);
    }
}

fn check_cells(calls: &[(u64, &Call)], grants: &Grants, found: &mut Violations) {
    let mut cells = u64::from(DIARIES);
    for &(height, call) in calls.iter().filter(|(_, call)| matches!(call.order.act, Act::Create)) {
        let (least, most) = grants.during(height, |quotas| quotas.cells.into());
        if if call.succeeded() { cells >= most } else { cells < least } {
            found.push((QUOTAS, format!("{call:?} found {cells} cells, of {least} to {most}")));
        }
        cells += u64::from(call.succeeded());
    }
}

fn check_storage(
    record: &Record,
    subnet: u16,
    calls: &[(u64, &Call)],
    grants: &Grants,
    found: &mut Violations,
) {
    let bytes = |call: &Call| match call.order.act {
        Act::Errand(Errand::Store(bytes)) => bytes.into(),
        Act::Deploy { .. } => record.module_bytes,
        _ => 0,
    };
    let mut stored = record.module_bytes;
    for block in calls.chunk_by(|a, b| a.0 == b.0) {
        let (height, block) = (block[0].0, block.iter().map(|(_, call)| *call));
        let (least, most) = grants.during(height, |quotas| quotas.storage_bytes);
        let added: u64 = block.clone().filter(|call| call.succeeded()).map(bytes).sum();
        stored += added;
        if added > 0 && stored > most {
            found.push((
                QUOTAS,
                format!("subnet {subnet} stored {stored} bytes of {most} at height {height}"),
            ));
        }

        let diaries = record.diaries.iter().filter(|(cell, _)| cell.subnet == subnet);
        let lines =
            diaries.map(|(_, diary)| diary.lines.partition_point(|line| line.height <= height) as u64);
        let used_max = stored + lines.sum::<u64>() * LINE_BYTES_MAX + SUNDRY_BYTES_MAX;
        for call in block.filter(|call| call.was_over_quota() && !matches!(call.order.act, Act::Create)) {
            if used_max + bytes(call) <= least {
                found.push((QUOTAS, format!("{call:?} found at most {used_max} bytes used, of {least}")));
            }
        }
    }
}

/// In order of height, and within it each cell's in its own order.
fn flights(record: &Record, subnet: u16) -> Vec<Flight> {
    let mut flights = Vec::new();
    for (&cell, diary) in record.diaries.iter().filter(|(cell, _)| cell.subnet == subnet) {
        for line in &diary.lines {
            let change = match line.note {
                Note::Ran | Note::Woke => 1,
                Note::Welcomed | Note::Rebuffed | Note::Drew(_) => -1,
                Note::Set(_) | Note::Visited | Note::Upgraded => continue,
            };
            let Some(destination) = record.calls[line.tag as usize].destination() else { continue };
            flights.push(Flight { cell, destination, seq: line.seq, height: line.height, change });
        }
    }
    flights.sort_by_key(|flight| flight.height);
    flights
}

fn check_flights(flights: &[Flight], calls: &[(u64, &Call)], grants: &Grants, found: &mut Violations) {
    let cell_quota = |height| grants.during(height, |quotas| quotas.cell_calls_in_flight.into());
    let tenant_quota = |height| grants.during(height, |quotas| quotas.calls_in_flight.into());
    let mut of_cell = BTreeMap::<(CellId, u16), i64>::new();
    for block in flights.chunk_by(|a, b| a.height == b.height) {
        let height = block[0].height;
        for &Flight { cell, destination, change, .. } in block {
            let count = of_cell.entry((cell, destination)).or_default();
            *count += change;
            if change > 0 && *count > cell_quota(height).1 as i64 {
                found.push((QUOTAS, format!("{cell:?} had {count} calls in flight at height {height}")));
            }
        }
        for sent in block.iter().filter(|flight| flight.change > 0) {
            let count: i64 =
                of_cell.iter().filter(|((_, to), _)| *to == sent.destination).map(|it| it.1).sum();
            if count > tenant_quota(height).1 as i64 {
                found.push((QUOTAS, format!("the tenant had {count} calls in flight at height {height}")));
            }
        }
    }

    for &(height, call) in calls.iter().filter(|(_, call)| call.was_busy()) {
        let seq = call.outcome().map_or(0, |outcome| outcome.seq);
        let that_way = || flights.iter().filter(|flight| Some(flight.destination) == call.destination());
        let own = that_way().filter(|it| it.cell == call.order.cell && it.seq < seq);
        let all = that_way().filter(|it| it.height < height || (it.height == height && it.change > 0));
        let (own, all): (i64, i64) = (own.map(|it| it.change).sum(), all.map(|it| it.change).sum());
        if own < cell_quota(height).0 as i64 && all < tenant_quota(height).0 as i64 {
            found.push((
                QUOTAS,
                format!("{call:?} found {own} of its cell's calls in flight, and {all} in all"),
            ));
        }
    }
}
