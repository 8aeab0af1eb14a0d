//! Full blocks over capped links, while as many makers as may be faulty are crashed, then late, then equivocating.

use std::time::Duration;

use anyhow::Result;
use probe::Op;
use tess_cluster::{Binary, Fault, Lie};
use tess_protocol::limits::{ARGS_BYTES_MAX, BLOCK_BYTES_MAX, BLOCK_GAS_MAX};
use tess_protocol::manager::Quotas;
use tess_protocol::{NodeIndex, NodeSet, SubnetId};

use crate::flood::{Flood, Load};
use crate::gauges::{FINALIZED, Gauges, NOTARIZED, Series, Span};
use crate::neighbour::Neighbour;
use crate::{Drill, Figures};

const LINK_MBIT_S: u32 = 200;
/// More than admission lets in.
const PADDED_CALLS_PER_S: f64 = 1_200.0;
/// Full blocks at this pace take three quarters of each sound node's link.
const FULL_PACE_MS: u64 = 150;
const RANK_DELAY_MS: u64 = 150;
/// That pace is 100 ms longer than the usual one, and hides as much of a maker's lateness.
const FULL_LATE_MS: u64 = RANK_DELAY_MS + 100;

const PAUSE_S_MAX: f64 = 2.0;
/// Rule `making.depth`'s bound on the unfinalized blocks that carry calls. The drill holds the empty ones to it too.
const UNFINALIZED_MAX: f64 = 16.0;
const TRAFFIC_FACTOR_MAX: f64 = 1.5;
const FULL_PERCENT_MIN: f64 = 90.0;

const SENT: &str = "tess_peer_sent_bytes_total";
const CARRIED: &str = "tess_finalized_bytes_total";

/// Admission keeps honest nodes' blocks from being full (rules `admission.window` and `batches.seal`), and at the usual pace
/// these links could not carry full ones. So the faults are played twice.
#[derive(Clone, Copy, PartialEq)]
enum Blocks {
    /// At the usual pace, with as many bytes as admission lets in.
    Usual,
    /// At [`FULL_PACE_MS`], and the sound nodes also seal batches of their own, past admission.
    Full,
}

struct Weakness {
    name: &'static str,
    during: Span,
    fault: Fault,
    repair: Fault,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, blocks) in [("usual-blocks", Blocks::Usual), ("full-blocks", Blocks::Full)] {
        figures.include(name, compare(&drill.act(name), blocks)?);
    }
    Ok(figures)
}

/// Plays one sale without faults, and then the same with them.
fn compare(drill: &Drill, blocks: Blocks) -> Result<Figures> {
    let unit_s = drill.pick(5.0, 0.5);
    let weakness = |name, from: f64, fault, repair| {
        let during = from * unit_s..(from + 3.0) * unit_s;
        Weakness { name, during, fault, repair }
    };
    let late_ms = if blocks == Blocks::Full { FULL_LATE_MS } else { RANK_DELAY_MS };
    let weaknesses = [
        weakness("crashed", 1.0, Fault::Kill, Fault::Start),
        weakness("late", 7.0, Fault::Delay { ms: late_ms }, Fault::Heal),
        weakness("equivocating", 11.0, Fault::Lie { how: Lie::Equivocate }, Fault::Heal),
    ];
    let whole = unit_s..16.0 * unit_s;

    let mut figures = drill.figures();
    let calm = sale(drill, "without-faults", blocks, &whole, &[], &mut figures)?;
    let struck = sale(drill, "with-faults", blocks, &whole, &weaknesses, &mut figures)?;

    let block_bytes = |series: &Series| series.gain(&whole, CARRIED) / series.gain(&whole, FINALIZED);
    let full_percent = 100.0 * calm.worst(block_bytes) / BLOCK_BYTES_MAX as f64;
    let fullness = figures.add("without faults, blocks were full to", full_percent, "%");
    if blocks == Blocks::Full {
        fullness.in_full().at_least(FULL_PERCENT_MIN);
    }
    figures.add("without faults, bytes sent for each finalized", traffic(&calm, &whole), "");

    let spans = weaknesses.iter().map(|weakness| (weakness.name, &weakness.during));
    for (name, span) in spans.chain([("throughout", &whole)]) {
        let mut part = drill.figures();
        judge(&struck, span, traffic(&calm, span), drill, &mut part);
        figures.include(name, part);
    }
    Ok(figures)
}

/// The weak nodes are the first few.
fn weak_nodes(drill: &Drill) -> u8 {
    drill.standard(1, 0).world().faults_tolerated() as u8
}

fn sound_nodes(drill: &Drill) -> NodeSet {
    (weak_nodes(drill)..drill.standard(1, 0).world().nodes).map(NodeIndex).collect()
}

fn sale(
    drill: &Drill,
    name: &str,
    blocks: Blocks,
    whole: &Span,
    weaknesses: &[Weakness],
    figures: &mut Figures,
) -> Result<Gauges> {
    let act = drill.act(name);
    let strike = |at_s, fault| Drill::fault(at_s, 0, 0..weak_nodes(drill), fault);
    let faults = weaknesses
        .iter()
        .flat_map(|it| [strike(it.during.start, it.fault), strike(it.during.end, it.repair)]);
    let trace = act.standard(1, whole.end as u64).trace()?.with(faults.collect::<Vec<_>>());
    let rogue = Binary::Rogue.build()?;
    let (script, stage) = act.stage(trace, |options| {
        (options.binary, options.bandwidth_mbit_s, options.admin) = (rogue, Some(LINK_MBIT_S), true);
        if blocks == Blocks::Full {
            options.pace.busy_ms = Some(FULL_PACE_MS);
        }
    })?;
    // With less, ingress would hold it to a part of each block.
    let neighbour =
        Neighbour::move_in(&stage, Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() }, &[])?;

    // A script's reply is that of its last op, so the padding goes no further than the block.
    let padded = Load::Calls(vec![Op::Reply(vec![0; ARGS_BYTES_MAX - 64]), Op::Add(1)]);
    let flood = Flood::new("padding", padded, 0.0..whole.end, act.pick(PADDED_CALLS_PER_S, 50.0));
    let mut gauges = Gauges::default();
    stage.play(&script, &act.sale_options(), |clock| {
        let pouring = neighbour.runtime.spawn(flood.pour(neighbour.pool.verifier().clone(), clock));
        // The record is not told of this, so the checker demands of these nodes all that it does of honest ones.
        let stuffers = if blocks == Blocks::Full { sound_nodes(drill) } else { NodeSet::EMPTY };
        stage.cluster.apply(SubnetId(0), stuffers, Fault::Lie { how: Lie::Brim })?;
        gauges = Gauges::sample(&stage.cluster, clock, whole.end, Duration::from_millis(50));
        stage.cluster.apply(SubnetId(0), stuffers, Fault::Heal)?;
        neighbour.runtime.block_on(pouring)?.map(drop)
    })?;

    let mut own = act.figures();
    act.conclude(stage, &mut own)?;
    figures.include(name, own);
    Ok(gauges)
}

/// Bytes that all nodes sent to each other, for each byte of the batches finalized.
fn traffic(gauges: &Gauges, span: &Span) -> f64 {
    let sent: f64 = gauges.nodes().map(|(_, series)| series.gain(span, SENT)).sum();
    sent / carried(gauges, span)
}

/// By the last node, which is never struck.
fn carried(gauges: &Gauges, span: &Span) -> f64 {
    gauges.nodes().last().map_or(0.0, |(_, series)| series.gain(span, CARRIED))
}

fn judge(gauges: &Gauges, span: &Span, calm_traffic: f64, drill: &Drill, figures: &mut Figures) {
    let worst = |figure: &dyn Fn(&Series) -> f64| {
        let sound = gauges.nodes().skip(weak_nodes(drill).into());
        sound.map(|(_, series)| figure(series)).fold(0.0, f64::max)
    };
    for (name, height) in [("finalization", FINALIZED), ("rounds", NOTARIZED)] {
        let pause_s = worst(&|series| series.longest_pause(span, height));
        figures.add(format!("longest pause in {name}"), pause_s, "s").in_full().at_most(PAUSE_S_MAX);
    }
    let unfinalized = worst(&|series| series.peak(span, |at| at.get(NOTARIZED) - at.get(FINALIZED)));
    figures.add("most heights unfinalized", unfinalized, "").in_full().at_most(UNFINALIZED_MAX);
    figures.add("finalized", carried(gauges, span) / 1e6 / (span.end - span.start), "MB/s");
    let factor = traffic(gauges, span) / calm_traffic;
    figures.add("bytes sent for each finalized", factor, "times").in_full().at_most(TRAFFIC_FACTOR_MAX);
}
