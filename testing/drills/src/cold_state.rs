//! The line State of the second target: one subnet's share of the launch, on live rows that the page cache does not hold.
//!
//! Thirteen nodes share one disk here, so the state and the cache's budget are both a sixteenth of the line's.

use std::thread;
use std::time::Instant;

use anyhow::Result;
use gatehouse_onsale::{Conditions, Standard};
use tess_cluster::Fault;

use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::{Drill, Figures, disk_reads, probe_disk};

/// 25 GB in 5,000 cells, with 2 GiB of cache.
const CELL_KIB: u32 = 4_880;
const CACHE_MIB: u32 = 2_048;
const SHRINKAGE: u32 = 16;
/// What a node of 4 GiB has beside that cache.
const REST_MIB_MAX: f64 = 2_048.0;
/// The price of the disk fills blocks of one core's gas.
const WIDTH: u8 = 4;
/// An eighth of the line's 14 million.
const USERS: u32 = 1_750_000;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let usual = drill.standard(1, drill.pick(90, 6));
    let standard = Standard {
        scale: drill.pick(LAUNCH_SCALE_A_SUBNET, usual.scale),
        users: drill.pick(Some(USERS), None),
        cell_kib: drill.pick(CELL_KIB / SHRINKAGE, 100),
        nodes: drill.choices.nodes.unwrap_or(usual.nodes),
        ..usual
    };
    let memory_mib = Some(drill.pick(CACHE_MIB / SHRINKAGE, 1));
    let conditions =
        Conditions { live: true, cold: true, memory_mib, width: Some(WIDTH), ..Conditions::default() };
    let half_s = standard.seconds as f64 / 2.0;
    let restart =
        [Drill::fault(half_s, 0, [1], Fault::Kill), Drill::fault(half_s + 0.1, 0, [1], Fault::Start)];

    let (script, stage) = drill.stage_under(conditions, standard.trace()?.with(restart), |_| {})?;
    let mut reads = [None; 2];
    stage.play(&script, &drill.sale_options(), |clock| {
        reads = [0, standard.seconds].map(|second| {
            thread::sleep(clock.instant(second * 1_000_000).saturating_duration_since(Instant::now()));
            disk_reads(&drill.out)
        });
        Ok(())
    })?;

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 1);
    figures.catch_ups(&report);
    figures
        .add("a node's memory beside its cache", report.node_rest_mib.unwrap_or(0.0), "MiB")
        .at_most(REST_MIB_MAX);
    let node_s = f64::from(standard.nodes) * standard.seconds as f64;
    figures.add("read from a node's disk", report.measured.disk_read_bytes as f64 / node_s / 1e6, "MB/s");
    let written = report.measured.disk_written_bytes as f64 / node_s / report.answered_calls_per_s;
    figures.add("written for a call, by each node", written, "bytes");
    if let [Some(before), Some(after)] = reads {
        figures.add("reads of the disk", (after - before) as f64 / standard.seconds as f64, "a second");
        figures.add("reads that the disk can make", probe_disk(&drill.out)?, "a second");
    }
    Ok(figures)
}
