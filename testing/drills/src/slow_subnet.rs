//! Some subnets are throttled, and then cut off until every stream to them is full.
//!
//! That each accepted message ran exactly once is the checker's finding: it replays every cell by its `seq`.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use gatehouse_onsale::record::{Entry, Verdict};
use gatehouse_onsale::trace::{Cell, Op, World};
use gatehouse_onsale::{Record, Report};
use tess_cluster::Fault;
use tess_protocol::SubnetId;
use tess_protocol::manager::Quotas;

use crate::gauges::{Gauges, Span};
use crate::{Drill, Figures};

const CPU_PERCENT: u8 = 10;
const ONE_OF_FOUR: Scenario =
    Scenario { subnets: 4, slow: 3..4, nodes_and_scale: None, calls_in_flight: 2_000 };
/// One machine has no CPU for 416 nodes at the usual pace.
const THREE_OF_32: Scenario =
    Scenario { subnets: 32, slow: 1..4, nodes_and_scale: Some((4, 0.16)), calls_in_flight: 60 };
const SHORT_SUBNETS_MAX: u16 = 5;

struct Scenario {
    subnets: u16,
    slow: Range<u16>,
    /// In the full form, if they are not the standard ones.
    nodes_and_scale: Option<(u8, f64)>,
    /// The default quota would take minutes of this load to fill.
    calls_in_flight: u32,
}

struct Plan {
    throttled_s: f64,
    cut_off: Span,
    recovered: Span,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, scenario) in drill.chosen(&[("one-of-four", ONE_OF_FOUR), ("three-of-32", THREE_OF_32)])? {
        figures.include(name, play(&drill.act(name), scenario)?);
    }
    Ok(figures)
}

fn play(drill: &Drill, scenario: &Scenario) -> Result<Figures> {
    let (subnets, slow) =
        (drill.pick(scenario.subnets, scenario.subnets.min(SHORT_SUBNETS_MAX)), &scenario.slow);
    let plan = drill.pick(
        Plan { throttled_s: 45.0, cut_off: 60.0..140.0, recovered: 160.0..172.0 },
        Plan { throttled_s: 0.0, cut_off: 1.0..9.0, recovered: 9.0..10.0 },
    );
    let mut standard = drill.standard(subnets, plan.recovered.end as u64);
    if let Some(nodes_and_scale) = drill.pick(scenario.nodes_and_scale, None) {
        (standard.nodes, standard.scale) = nodes_and_scale;
    }
    let strike = |at_s, fault: Fault| {
        Vec::from_iter(slow.clone().map(|subnet| Drill::fault(at_s, subnet, 0..standard.nodes, fault)))
    };
    let faults = [
        strike(plan.throttled_s, Fault::Throttle { cpu_percent: CPU_PERCENT }),
        strike(plan.cut_off.start, Fault::Heal),
        strike(plan.cut_off.start, Fault::Isolate),
        strike(plan.cut_off.end, Fault::Heal),
    ];
    let (script, stage) =
        drill.stage(standard.trace()?.with(faults.into_iter().flatten()), |options| options.admin = true)?;
    stage.shop.change_quotas(Quotas { calls_in_flight: scenario.calls_in_flight, ..stage.shop.quotas() })?;

    let mut gauges = Gauges::default();
    stage.play(&script, &drill.sale_options(), |clock| {
        gauges = Gauges::sample(&stage.cluster, clock, plan.recovered.end, Duration::from_millis(500));
        Ok(())
    })?;
    let mut figures = drill.figures();
    drill.conclude(stage, &mut figures)?;

    let (record, world) = (Record::within(&drill.out), script.world);
    let Dependents { calls, busy_on } = Dependents::of(&record, &world, slow)?;
    let filled = busy_on.iter().filter(|subnet| !slow.contains(&subnet.0)).count();
    figures
        .add("other subnets that answered `busy`", filled as f64, "")
        .in_full()
        .at_least(f64::from(subnets) - slow.len() as f64);
    let backlog = format!("tess_stream_backlog_slices{{to=\"{}\"}}", slow.start);
    let longest = |span| gauges.worst(|series| series.peak(span, |at| at.get(&backlog)));
    figures.add("longest stream to it", longest(&plan.cut_off), "slices");
    figures.add("longest stream to it, afterwards", longest(&plan.recovered), "slices");
    gauges.judge_memory(&plan.cut_off, &mut figures);

    let does_not_need_it = |entry: &Entry| match entry {
        Entry::Call(call) => !calls.contains(&call.event),
        Entry::Resend(resend) => !calls.contains(&resend.of),
        Entry::Read(read) => {
            !slow.contains(&world.subnet_of(read.section.map_or(world.wallet_of(read.user), Cell::Section)).0)
        }
        Entry::Certificate(_) | Entry::CatchUp(_) | Entry::Final(_) | Entry::WrongRoot(_) => false,
    };
    let mut elsewhere = drill.figures();
    elsewhere.waits(&Report::of_those(&record, does_not_need_it)?, 2);
    figures.include("events that do not need it", elsewhere);

    let is_late_enough = |entry: &Entry| entry.due_us() >= Some((plan.recovered.start * 1e6) as u64);
    let mut afterwards = drill.figures();
    afterwards.waits(&Report::of_those(&record, is_late_enough)?, 1);
    figures.include("all events afterwards", afterwards);
    Ok(figures)
}

/// The calls that need a slow subnet, and the subnets on which any of them was refused as busy.
#[derive(Default)]
struct Dependents {
    calls: HashSet<u64>,
    busy_on: BTreeSet<SubnetId>,
}

impl Dependents {
    fn of(record: &Record, world: &World, slow: &Range<u16>) -> Result<Self> {
        let mut dependents = Self::default();
        for entry in record.readers()?.into_iter().flatten() {
            let Entry::Call(call) = entry? else { continue };
            let first = call.op.cell(world, call.user);
            let cells = match call.op {
                Op::Buy { section, .. } => [first, Cell::Section(section), first],
                Op::Give { section, to, .. } => [first, Cell::Section(section), world.wallet_of(to)],
                Op::Hold { .. } | Op::Release { .. } | Op::Topup { .. } => [first; 3],
            };
            if cells.iter().any(|cell| slow.contains(&world.subnet_of(*cell).0)) {
                dependents.calls.insert(call.event);
                let is_busy = call.outcome.is_some_and(|outcome| outcome.verdict == Verdict::Busy);
                dependents.busy_on.extend(is_busy.then(|| world.subnet_of(first)));
            }
        }
        Ok(dependents)
    }
}
