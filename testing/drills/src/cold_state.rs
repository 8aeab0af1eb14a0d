//! The line State of the second target: one subnet's share of the launch, on live rows that the page cache does not hold, in
//! stores that are reclaiming space.
//!
//! Thirteen nodes need thirteen disks. So that a few can share one, the state and the cache's budget are by default a sixteenth
//! of the line's.

use std::thread;
use std::time::Instant;

use anyhow::Result;
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::{Conditions, Standard};
use tess_cluster::{Cluster, Fault};

use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::{Drill, Figures, disk_reads, nodes, probe_disk};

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
/// What a call may take of a node's disk, with the clients' reads that come with it.
const READ_BYTES_MAX: f64 = 8_000.0;
const WRITTEN_BYTES_MAX: f64 = 5_000.0;
/// The sale itself adds nonces and tickets, and files go in whole segments.
const LAST_THIRD_GROWTH_PERCENT_MAX: f64 = 10.0;

pub(crate) fn world(drill: &Drill, seconds: u64) -> (Standard, Conditions) {
    let (usual, shrinkage) = (drill.standard(1, seconds), drill.choices.shrinkage.unwrap_or(SHRINKAGE));
    let standard = Standard {
        scale: drill.pick(LAUNCH_SCALE_A_SUBNET, usual.scale),
        users: drill.pick(Some(USERS), None),
        cell_kib: drill.pick(CELL_KIB / shrinkage, 100),
        nodes: drill.choices.nodes.unwrap_or(usual.nodes),
        ..usual
    };
    let (memory_mib, width) = (Some(drill.pick(CACHE_MIB / shrinkage, 1)), Some(WIDTH));
    (standard, Conditions { live: true, cold: true, aged: true, memory_mib, width, ..Conditions::default() })
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let (standard, conditions) = world(drill, drill.choices.seconds.unwrap_or(drill.pick(300, 6)));
    // A lone node's restart would stop the sale.
    let restart_s = standard.seconds as f64 / 2.0;
    let restart = [(restart_s, Fault::Kill), (restart_s + 0.1, Fault::Start)]
        .map(|(at_s, fault)| Drill::fault(at_s, 0, [1], fault));
    let restart = restart.into_iter().filter(move |_| standard.nodes > 1);

    let (script, stage) = drill.stage_under(conditions, standard.trace()?.with(restart), |_| {})?;
    let mut samples = Vec::new();
    stage.play(&script, &drill.sale_options(), |clock| {
        samples.extend((0..=standard.seconds).map(|second| Sample::at(drill, &stage.cluster, clock, second)));
        Ok(())
    })?;

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 1);
    figures.catch_ups(&report);
    figures
        .add("a node's memory beside its cache", report.node_rest_mib.unwrap_or(0.0), "MiB")
        .at_most(REST_MIB_MAX);
    let node_calls = f64::from(standard.nodes) * standard.seconds as f64 * report.answered_calls_per_s;
    let [read, written] = [report.measured.disk_read_bytes, report.measured.disk_written_bytes];
    figures
        .add("read for a call, by each node", read as f64 / node_calls, "bytes")
        .in_full()
        .at_most(READ_BYTES_MAX);
    figures
        .add("written for a call, by each node", written as f64 / node_calls, "bytes")
        .in_full()
        .at_most(WRITTEN_BYTES_MAX);

    let peaks = Vec::from_iter(
        samples[1..]
            .chunks(standard.seconds as usize / 3)
            .map(|third| third.iter().map(|it| it.file_bytes).max()),
    );
    let [middle, last] = [1, 2].map(|third| peaks[third].unwrap_or(0) as f64);
    figures.add("a node's files at their largest, in the last third", last / 1e6, "MB");
    figures
        .add("that, over the middle third's", 100.0 * (last / middle - 1.0), "%")
        .in_full()
        .at_most(LAST_THIRD_GROWTH_PERCENT_MAX);
    if let [Some(before), Some(after)] = [0, samples.len() - 1].map(|index| samples[index].device_reads) {
        figures.add(
            "reads of the disk, by any process, for a call and node",
            (after - before) as f64 / node_calls,
            "",
        );
        figures.add("reads that the disk can make", probe_disk(&drill.out)?, "a second");
    }
    Ok(figures)
}

struct Sample {
    /// Of the first node, which is never restarted.
    file_bytes: u64,
    device_reads: Option<u64>,
}

impl Sample {
    fn at(drill: &Drill, cluster: &Cluster, clock: Clock, second: u64) -> Self {
        thread::sleep(clock.instant(second * 1_000_000).saturating_duration_since(Instant::now()));
        Self { file_bytes: cluster.disk_bytes(nodes::node(0)), device_reads: disk_reads(&drill.out) }
    }
}
