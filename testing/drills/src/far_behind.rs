//! One node misses 50,000 heights, in which half of 250 MB of state changes, and another the last 5,000 of them.
//! Under load they come back one after the other, and then a third is wiped.
//!
//! Every second row changes, which leaves no subtree of two rows as it was: the worst half for a snapshot.

use std::time::{Duration, Instant};

use anyhow::Result;
use gatehouse_onsale::trace::World;
use gatehouse_onsale::{Progress, Report, Stage};
use tess_cluster::{Cluster, Fault, Pace};

use crate::archive::Archive;
use crate::nodes::{self, TIMEOUT};
use crate::{Drill, Figures};

const CATCH_UP_S_MAX: f64 = 30.0;
/// The gap is built in this many equal parts. The node that is less far behind misses only the last.
const TENTHS: u32 = 10;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let turn_s = drill.pick(CATCH_UP_S_MAX + 1.0, 3.0);
    let standard = drill.standard(1, (3.5 * turn_s) as u64);
    let [far, near, wiped, witness] = [0, 1, 2, 3];
    let trace =
        standard.trace_in(World { cell_kib: 0, nodes: drill.pick(13, 7), ..standard.world() })?.with([
            // They are stopped by then, but the record must say so.
            Drill::fault(0.0, 0, [near, far], Fault::Kill),
            Drill::fault(0.5 * turn_s, 0, [far], Fault::Start),
            Drill::fault(1.5 * turn_s, 0, [near], Fault::Start),
            Drill::fault(2.5 * turn_s, 0, [wiped], Fault::Wipe),
        ]);
    let (script, stage) = drill.stage(trace, |_| {})?;
    let (cluster, mut figures) = (&*stage.cluster, drill.figures());
    let archive = Archive::lay_out(&stage, drill.pick(250_000_000, 5_000_000), drill.progress)?;

    let usual = Stage::cluster_options(&script)?;
    let pace = Pace { busy_ms: Some(0), idle_ms: Some(0), ..usual.pace };
    retune(cluster, &tess_cluster::Options { rtt: Duration::ZERO, pace, ..usual.clone() })?;
    let (heights, began) = (drill.pick(50_000, 200), Instant::now());
    nodes::wait_for_checkpoint(cluster, far)?;
    let far_from = stop(cluster, far, witness)?;
    let mut near_from = 0;
    for tenth in 0..TENTHS {
        if tenth == TENTHS - 1 {
            near_from = stop(cluster, near, witness)?;
        }
        let until = near_from.max(far_from + u64::from(tenth) * heights / 10) + heights / 10;
        let shelves = archive.shelves() * tenth / TENTHS..archive.shelves() * (tenth + 1) / TENTHS;
        archive.revise_shelves(shelves, 2, 2, Progress::Hidden)?;
        reach(cluster, witness, until)?;
        drill.progress.show(&format!("building the gap: {} of {heights} heights", until - far_from));
    }
    let end = nodes::height(cluster, witness)?;
    figures.add("far: heights missed", (end - far_from) as f64, "").at_least(heights as f64);
    figures.add("near: heights missed", (end - near_from) as f64, "").at_least(heights as f64 / 10.0);
    figures.add("building the gap took", began.elapsed().as_secs_f64(), "s");

    retune(cluster, &usual)?;
    stage.play(&script, &drill.sale_options(), |_| Ok(()))?;
    let snapshots = nodes::metric(cluster, far, "tess_snapshots_fetched_total")?;
    figures.add("far: snapshots fetched", snapshots as f64, "").in_full().at_least(1.0);

    let report = drill.conclude(stage, &mut figures)?;
    let [wiped_s, near_s, far_s] = [wiped, near, far].map(|node| catch_up_s(&report, node));
    figures.add("wiped: serving after", wiped_s, "s").in_full().at_most(CATCH_UP_S_MAX);
    figures.add("near: serving after", near_s, "s").in_full().at_most(CATCH_UP_S_MAX);
    figures.add("far: serving after", far_s, "s").in_full().at_most(CATCH_UP_S_MAX);
    figures.add("far, over the slower of those", far_s / near_s.max(wiped_s), "times").in_full().at_most(2.0);
    figures.waits(&report, 2);
    Ok(figures)
}

fn retune(cluster: &Cluster, options: &tess_cluster::Options) -> Result<()> {
    cluster.retune(options)?;
    cluster.wait_ready(TIMEOUT, |_, _| {})
}

/// Returns a height that the node cannot have passed.
fn stop(cluster: &Cluster, node: u8, witness: u8) -> Result<u64> {
    nodes::strike(cluster, node, Fault::Kill)?;
    Ok(cluster.status(nodes::node(witness))?.notarized.0 + 1)
}

/// However long that takes, so long as the height keeps rising.
fn reach(cluster: &Cluster, node: u8, height: u64) -> Result<()> {
    loop {
        let before = nodes::height(cluster, node)?;
        if before >= height {
            return Ok(());
        }
        nodes::eventually("another block", || Ok(nodes::height(cluster, node)? > before))?;
    }
}

fn catch_up_s(report: &Report, node: u8) -> f64 {
    let catch_up = report.catch_ups.iter().find(|catch_up| catch_up.node == node);
    catch_up.and_then(|catch_up| catch_up.seconds).unwrap_or(f64::INFINITY)
}
