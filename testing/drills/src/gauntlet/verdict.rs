//! What every trial is held to, beyond what every drill is. Waits are only reported, since they depend on the machine.

use anyhow::Result;
use gatehouse_onsale::record::{Entry, GRACE_US, Run};
use gatehouse_onsale::trace::{Cell, Kind, Op, Sender, World};
use gatehouse_onsale::{Record, Report};
use tess_cluster::Fault;

use crate::{Drill, Figures};

/// The longest that any node is allowed. The checker excuses a subnet for as long as its wiped nodes stay behind.
pub(super) const CATCH_UP_US_MAX: u64 = 30_000_000;
/// A subnet finalizes again within this time of getting its quorum back.
const STALL_US_MAX: u64 = 5_000_000;
/// New events meet the target within this time of any repair.
const RECOVERY_US: u64 = 20_000_000;

pub(super) fn judge(drill: &Drill, report: &Report, figures: &mut Figures) -> Result<()> {
    let record = Record::within(&drill.out);
    let run = record.run()?;
    figures.add("unanswered events, counted again", unanswered(&record, &run)? as f64, "").at_most(0.0);
    let moved = report.ops[&Kind::Buy].succeeded + report.ops[&Kind::Give].succeeded;
    figures.add("sales and gifts", moved as f64, "").at_least(1.0);
    figures.add("refused as busy", report.ops.values().map(|op| op.busy as f64).sum(), "");
    figures.add("fresh reads", report.fresh_reads_percent, "%");
    let stall_us = gatehouse_checker::longest_stall_us(record.dir())?;
    figures.add("longest stall with a quorum", seconds(stall_us), "s").at_most(seconds(STALL_US_MAX));
    let names = ["slowest return with a disk", "slowest return from a wipe or rewind"];
    for (name, us) in names.into_iter().zip(slowest_returns_us(&record, &run)?) {
        figures.add(name, seconds(us), "s").at_most(seconds(CATCH_UP_US_MAX));
    }

    let was_struck = |cell| run.faults.iter().any(|it| it.scheduled.subnet == run.world.subnet_of(cell));
    let is_bystander = |entry: &Entry| !needed_cells(&run.world, entry).into_iter().any(was_struck);
    figures.add(
        "bystanders' worst p99, of the second row",
        drill.percent_of_row_among(2, is_bystander)?,
        "%",
    );
    let last_fault_us = run.faults.iter().map(|it| it.applied_us).filter(|at| *at < run.end_us).max();
    let aftermath = seconds(last_fault_us.unwrap_or(0) + RECOVERY_US)..f64::INFINITY;
    figures.add("the aftermath's worst p99, of the second row", drill.percent_of_row(2, &aftermath)?, "%");
    figures.add("the driver's worst lateness", report.driver_lateness.max_ms.ms().unwrap_or(0.0), "ms");
    Ok(())
}

/// It is worked out from the record, so that the driver's report is not taken on trust.
fn unanswered(record: &Record, run: &Run) -> Result<u64> {
    let mut count = 0;
    for entry in record.readers()?.into_iter().flatten() {
        let (sender, verified_us) = match entry? {
            Entry::Call(call) => (call.sender, call.outcome.map(|it| it.verified_us)),
            Entry::Resend(resend) => (resend.sender, resend.outcome.map(|it| it.verified_us)),
            Entry::Read(read) => (read.sender, read.answer.map(|it| it.verified_us)),
            _ => continue,
        };
        count +=
            u64::from(sender == Sender::Person && verified_us.is_none_or(|at| at > run.end_us + GRACE_US));
    }
    Ok(count)
}

/// Of the nodes that kept their disks, and of the others. A node that never served counts for as long as it was watched.
fn slowest_returns_us(record: &Record, run: &Run) -> Result<[u64; 2]> {
    let mut slowest_us = [0; 2];
    for entry in record.readers()?.into_iter().flatten() {
        if let Entry::CatchUp(catch_up) = entry? {
            let applied = &run.faults[catch_up.fault as usize];
            let took_us = catch_up.served_us.unwrap_or(catch_up.until_us).saturating_sub(applied.began_us);
            let kind = usize::from(matches!(applied.scheduled.fault, Fault::Wipe | Fault::Rewind));
            slowest_us[kind] = slowest_us[kind].max(took_us);
        }
    }
    Ok(slowest_us)
}

fn needed_cells(world: &World, entry: &Entry) -> Vec<Cell> {
    match entry {
        Entry::Call(call) => {
            let called = call.op.cell(world, call.user);
            match call.op {
                Op::Buy { section, .. } => vec![called, Cell::Section(section)],
                Op::Give { section, to, .. } => vec![called, Cell::Section(section), world.wallet_of(to)],
                _ => vec![called],
            }
        }
        Entry::Read(read) => vec![read.section.map_or(world.wallet_of(read.user), Cell::Section)],
        // A resend does not name its cells, so it is taken to need every subnet.
        _ => (0..world.subnets.into()).map(Cell::Section).collect(),
    }
}

fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}
