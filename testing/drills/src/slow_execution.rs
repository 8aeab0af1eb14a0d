//! Costly calls at three times what execution can run.
//!
//! At the usual pace a block's gas runs out before its time does, so the excess waits in inboxes. With unpaced
//! rounds consensus really is the faster, and the excess is finalized blocks. The drill does both.

use std::time::Duration;

use anyhow::Result;
use gatehouse_onsale::record::Entry;
use gatehouse_onsale::{Record, Report};
use probe::Op;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::Quotas;

use crate::flood::{Flood, Heard, Load};
use crate::gauges::{CERTIFIED, FINALIZED, Gauges, Span};
use crate::neighbour::Neighbour;
use crate::{Drill, Figures};

const CALL_GAS: u64 = 2_000_000;
/// Keeps every block full while the capacity is measured.
const BLOCKS_UNDER_WAY: u64 = 8;
const OVERLOAD_FACTOR: f64 = 3.0;

/// Rule `making.room` allows a lag of two blocks with payloads. Empty blocks, and a node that is slower than the rest, add to that.
const GAP_MAX: f64 = 16.0;
const USEFUL_PERCENT_MIN: f64 = 80.0;

const QUORUM_EXECUTED: &str = "tess_quorum_executed_height";

struct Plan {
    measuring: Span,
    overload: Span,
    /// Useful work is counted in windows of this length.
    window_s: f64,
    recovered: Span,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let plan = drill.pick(
        Plan { measuring: 40.0..55.0, overload: 60.0..140.0, window_s: 5.0, recovered: 160.0..172.0 },
        Plan { measuring: 0.0..2.0, overload: 2.0..5.0, window_s: 1.0, recovered: 5.0..6.0 },
    );
    let mut figures = drill.figures();
    for &(name, busy_ms) in &[("paced", None), ("unpaced", Some(0))][drill.pick(0, 1)..] {
        figures.include(name, sale(&drill.act(name), &plan, busy_ms)?);
    }
    Ok(figures)
}

fn sale(drill: &Drill, plan: &Plan, busy_ms: Option<u64>) -> Result<Figures> {
    let trace = drill.standard(1, plan.recovered.end as u64).trace()?;
    let (script, stage) =
        drill.stage(trace, |options| (options.pace.busy_ms, options.admin) = (busy_ms, true))?;
    // With less it would be held to a part of each block, and execution would never be stretched.
    let neighbour =
        Neighbour::move_in(&stage, Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() }, &[])?;

    let (mut gauges, mut heard) = Default::default();
    stage.play(&script, &drill.sale_options(), |clock| {
        let (verifier, costly) =
            (neighbour.pool.verifier(), Load::Calls(vec![Op::Burn(CALL_GAS), Op::Add(1)]));
        let floods = async {
            let under_way_max = (BLOCKS_UNDER_WAY * BLOCK_GAS_MAX / CALL_GAS) as usize;
            let flood = Flood::new("measuring", costly.clone(), plan.measuring.clone(), 10_000.0);
            let measured =
                Flood { under_way_max, patience_s: 60.0, ..flood }.pour(verifier.clone(), clock).await?;
            let capacity = rates(&measured, &plan.measuring, plan.window_s).fold(1.0, f64::max);
            let flood = Flood::new("overload", costly, plan.overload.clone(), OVERLOAD_FACTOR * capacity);
            let overload = Flood { patience_s: 60.0, ..flood }.pour(verifier.clone(), clock).await?;
            anyhow::Ok((capacity, measured, overload))
        };
        std::thread::scope(|scope| {
            let cluster = &stage.cluster;
            scope.spawn(|| {
                gauges = Gauges::sample(cluster, clock, plan.recovered.end, Duration::from_millis(100))
            });
            neighbour.runtime.block_on(floods).map(|floods| heard = floods)
        })
    })?;
    let (gauges, (capacity, measured, overload)): (Gauges, (f64, Heard, Heard)) = (gauges, heard);
    let ran = neighbour.count(0)?;

    let mut figures = drill.figures();
    drill.conclude(stage, &mut figures)?;
    let seconds = plan.overload.end - plan.overload.start;
    figures.add("capacity", capacity, "calls/s");
    figures.add("offered", overload.sent as f64 / seconds / capacity, "times").in_full().at_least(2.99);
    figures.add("told to send it again later", overload.deferred as f64, "").in_full().at_least(1.0);
    let unexplained = overload.ignored + overload.rejected + overload.failures;
    figures.add("told anything else, or nothing", unexplained as f64, "").at_most(0.0);
    let replies = (measured.replies.len() + overload.replies.len()) as u64;
    figures.add("difference of calls run and replies", ran.abs_diff(replies) as f64, "").at_most(0.0);

    let useful = || rates(&overload, &plan.overload, plan.window_s);
    let percent = 100.0 * useful().fold(f64::INFINITY, f64::min) / useful().fold(capacity, f64::max);
    figures
        .add("useful work, worst window against best", percent, "%")
        .in_full()
        .at_least(USEFUL_PERCENT_MIN);
    let whole = 0.0..plan.recovered.end;
    for (name, height) in
        [("executed by a quorum", QUORUM_EXECUTED), ("certified at the slowest node", CERTIFIED)]
    {
        let gap = gauges.worst(|series| series.peak(&whole, |at| at.get(FINALIZED) - at.get(height)));
        figures.add(format!("most heights finalized and not {name}"), gap, "").in_full().at_most(GAP_MAX);
    }
    gauges.judge_memory(&plan.overload, &mut figures);

    let is_late_enough = |entry: &Entry| entry.due_us() >= Some((plan.recovered.start * 1e6) as u64);
    let mut afterwards = drill.figures();
    afterwards.waits(&Report::of_those(&Record::within(&drill.out), is_late_enough)?, 1);
    figures.include("afterwards", afterwards);
    Ok(figures)
}

/// Replies a second, in each window of the span but the first, in which the pipeline fills.
fn rates(heard: &Heard, span: &Span, window_s: f64) -> impl Iterator<Item = f64> {
    let before = |at_s: f64| heard.replies.partition_point(|reply| *reply < at_s);
    let starts = (1..).map(move |window| span.start + f64::from(window) * window_s);
    let starts = starts.take_while(move |start| start + window_s <= span.end);
    starts.map(move |start| (before(start + window_s) - before(start)) as f64 / window_s)
}
