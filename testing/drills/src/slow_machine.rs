//! As many nodes are down as a subnet tolerates, so every certificate needs one that runs at a quarter of its speed.
//!
//! The sale's clients try again after a refusal, so their waits do not show how long an accepted call takes. A neighbour's
//! clients therefore send a few calls to each running node, once.

use std::time::Duration;

use anyhow::Result;
use gatehouse_onsale::record::{Call, Entry};
use gatehouse_onsale::{Conditions, Record, Standard};
use probe::Op;
use tess_cluster::Fault;
use tess_protocol::manager::Quotas;

use crate::flood::{Flood, Heard, Load};
use crate::gauges::Span;
use crate::neighbour::Neighbour;
use crate::{Drill, Figures, cold_state};

const SLOW_NODE: u8 = 0;
const SLOW: Fault = Fault::Throttle { cpu_percent: 25 };
const ACCEPTED_WAIT_MAX_S: f64 = 4.0;
const SINGLE_TRIES_PER_S: f64 = 50.0;
/// So little that Gatehouse's fair share stays nearly the whole subnet.
const NEIGHBOURS_GAS: u64 = 1_500_000;

struct Scenario {
    calls_per_s: f64,
    is_cold: bool,
    /// Whether the node is slow from the sale's start, and so lags by the time that it is needed.
    is_lagging: bool,
    /// Whether the slow node should carry that load, so that all calls must meet the second row.
    is_bearable: bool,
}

const LAUNCH: Scenario =
    Scenario { calls_per_s: 7_500.0, is_cold: false, is_lagging: false, is_bearable: true };
const TOO_MUCH: Scenario = Scenario { calls_per_s: 25_000.0, is_bearable: false, ..LAUNCH };
const SCENARIOS: [(&str, Scenario); 4] = [
    ("launch", LAUNCH),
    ("too-much", TOO_MUCH),
    ("lagging", Scenario { is_lagging: true, ..TOO_MUCH }),
    ("cold", Scenario { is_cold: true, is_bearable: false, ..LAUNCH }),
];

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, scenario) in drill.chosen(drill.pick(&SCENARIOS[..], &SCENARIOS[2..3]))? {
        figures.include(name, play(&drill.act(name), scenario)?);
    }
    Ok(figures)
}

fn play(drill: &Drill, scenario: &Scenario) -> Result<Figures> {
    let before_s = drill.pick(if scenario.is_lagging { 10 } else { 3 }, 1);
    let seconds = before_s + drill.choices.seconds.unwrap_or(drill.pick(30, 3));
    let (usual, conditions) = match scenario.is_cold {
        true => cold_state::world(drill, seconds),
        false => (Standard { cell_kib: 5, ..drill.standard(1, seconds) }, Conditions::default()),
    };
    let rate = drill.choices.rate.unwrap_or(drill.pick(scenario.calls_per_s, usual.calls_per_s()));
    let nodes = drill.choices.nodes.unwrap_or(usual.nodes);
    let world = Standard { nodes, ..usual }.world();
    let standard = Standard { scale: usual.scale * rate / usual.calls_per_s(), nodes, ..usual };

    // The node is healed as the sale ends, so that the clients' backlog has cleared within the 30 s that they wait.
    let (trouble, quorum) = (before_s as f64..seconds as f64, nodes - (nodes - 1) / 3);
    let faults = [
        Drill::fault(if scenario.is_lagging { 0.0 } else { trouble.start }, 0, [SLOW_NODE], SLOW),
        Drill::fault(trouble.start, 0, quorum..nodes, Fault::Kill),
        Drill::fault(trouble.end, 0, [SLOW_NODE], Fault::Heal),
    ];
    let (script, stage) = drill.stage_under(conditions, standard.trace_in(world)?.with(faults), |_| {})?;
    let neighbour =
        Neighbour::move_in(&stage, Quotas { assured_gas: NEIGHBOURS_GAS, ..Quotas::default() }, &[])?;
    let tries =
        Flood::new("single tries", Load::Calls(vec![Op::Add(1)]), trouble.clone(), SINGLE_TRIES_PER_S);
    let (tries, mut heard) = (Flood { nodes: 0..quorum.into(), patience_s: 30.0, ..tries }, Heard::default());
    stage.play(&script, &drill.sale_options(), |clock| {
        neighbour.runtime.block_on(tries.pour(neighbour.pool.verifier().clone(), clock)).map(|it| heard = it)
    })?;

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    let (longest, answered) = ordered_calls(&Record::within(&drill.out), &trouble)?;
    figures.add("offered", rate, "calls/s");
    figures.add(
        "answered while the slow node was needed",
        answered as f64 / (trouble.end - trouble.start),
        "calls/s",
    );
    figures
        .add("longest from a call's first block to its client", longest.as_secs_f64(), "s")
        .in_full()
        .at_most(ACCEPTED_WAIT_MAX_S);
    figures
        .add("single tries: longest until a verdict or a refusal", heard.longest_wait_s, "s")
        .in_full()
        .at_most(ACCEPTED_WAIT_MAX_S);
    figures.add("single tries: told to come again", 100.0 * heard.deferred as f64 / heard.sent as f64, "%");
    let unexplained = heard.ignored + heard.rejected + heard.failures;
    figures.add("single tries: told anything else, or nothing", unexplained as f64, "").at_most(0.0);
    if scenario.is_bearable {
        figures.waits(&report, 2);
    }
    Ok(figures)
}

/// The longest from the time of the block with a call's first step until its client had verified its last, and how many calls were
/// answered in that span.
fn ordered_calls(record: &Record, span: &Span) -> Result<(Duration, u64)> {
    let (start_us, mut longest_us, mut answered) = (record.run()?.start_unix_us, 0, 0);
    for entry in record.readers()?.into_iter().flatten() {
        if let Entry::Call(Call { outcome: Some(outcome), .. }) = entry?
            && let Some(began_us) = outcome.steps.iter().map(|step| step.time).min()
        {
            longest_us = longest_us.max((start_us + outcome.verified_us).saturating_sub(began_us));
            answered += u64::from(span.contains(&(outcome.verified_us as f64 / 1e6)));
        }
    }
    Ok((Duration::from_micros(longest_us), answered))
}
