//! A short shortage makes clients dial more, and the dials can keep the gateways short for good. Each scenario gives a
//! crowd of separate buyers such a trigger, and the crowd must calm down by itself.
//!
//! The replicas refuse buyers, because at launch size they have room for few of them, and would hide a collapse here.

mod cpu_limit;
mod scenario;

use std::thread;

use anyhow::Result;
use gatehouse_onsale::buyers::{Behaviour, Setup};
use gatehouse_onsale::trace::Kind;

use self::scenario::{Played, Scenario, Trigger};
use crate::{Drill, Figures};

/// A scenario uses about three cores, and runs beside as many others as the machine has room for.
const CORES_A_SCENARIO: usize = 8;

/// Adds a scenario's own figures.
type Judge = fn(&Played, &mut Figures) -> Result<()>;

/// The cores that each gateway is held to.
struct Limits {
    usual: f64,
    stall: f64,
    cold: f64,
}

impl Limits {
    /// `used` is what a gateway without a limit uses just before the trigger. Its mean would be too little, since
    /// most buyers arrive early.
    fn from_use(used: f64) -> Self {
        Self { usual: 2.25 * used, stall: 2.5 * used, cold: 1.3 * used }
    }
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    let usual = Scenario::usual(drill);
    drill.progress.show("finding the gateways' limit");
    let limits = match drill.choices.cores {
        Some(cores) => Limits { usual: cores, stall: cores, cold: cores / 2.0 },
        None => {
            Limits::from_use(usual.play(&drill.act("unlimited"), &mut figures, "unlimited", |_, _| Ok(()))?)
        }
    };
    figures.add("each gateway's limit", limits.usual, "cores");
    figures.add("its limit in a stall", limits.stall, "cores");
    figures.add("its limit in a cold start", limits.cold, "cores");

    let all = scenarios(&Scenario { cores: limits.usual, ..usual }, &limits);
    let all = Vec::from_iter(all.into_iter().map(|(name, scenario, judge)| (name, (scenario, judge))));
    let scenarios = drill.chosen(&all)?;

    let at_once = thread::available_parallelism().map_or(1, |cores| (cores.get() / CORES_A_SCENARIO).max(1));
    for group in scenarios.chunks(at_once) {
        drill.progress.show(&Vec::from_iter(group.iter().map(|(name, ..)| *name)).join(", "));
        let play = |(name, (scenario, judge)): &(&str, (Scenario, Judge))| {
            let mut figures = drill.figures();
            scenario.play(&drill.act(name), &mut figures, name, *judge).map(|_| figures)
        };
        let played: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> = group.iter().map(|scenario| scope.spawn(|| play(scenario))).collect();
            threads
                .into_iter()
                .map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
                .collect()
        });
        for one in played {
            figures.append(one?);
        }
    }
    Ok(figures)
}

/// The heaviest come last, so that they do not run beside those that are held to a row throughout.
fn scenarios(usual: &Scenario, limits: &Limits) -> Vec<(&'static str, Scenario, Judge)> {
    let with = |trigger| Scenario { trigger, ..usual.clone() };
    let redialling =
        Setup { behaviour: Behaviour { redials: true, ..Behaviour::default() }, ..usual.setup.clone() };
    let small = |gateways, setup: Setup| Scenario {
        setup: Setup { gateways: Some(gateways), ..setup },
        scale: usual.scale / 2.0,
        cores: 1.0,
        ..usual.clone()
    };
    vec![
        ("calm", usual.clone(), |played, figures| {
            figures.waits(&played.report, 1);
            played.dials(figures).in_full().at_most(1.1);
            Ok(())
        }),
        ("far", small(6, Setup { rtt_ms: Some(300), ..usual.setup.clone() }), |played, figures| {
            played.dials(figures).in_full().at_most(1.1);
            played.copies(figures).in_full().at_most(1.05);
            Ok(())
        }),
        (
            "faulty",
            Scenario {
                trigger: Trigger::Faults,
                turn_s: 2.0 * usual.turn_s,
                seconds: usual.seconds * 4 / 3,
                ..small(12, usual.setup.clone())
            },
            |played, figures| {
                figures.waits(&played.report, 2);
                figures.add("fresh reads", played.report.fresh_reads_percent, "%").in_full().at_least(99.0);
                // A run in which no buyer met a faulty gateway would show nothing.
                played.dials(figures).in_full().at_least(1.1);
                Ok(())
            },
        ),
        ("pause", with(Trigger::Pause), |played, figures| {
            played.recovery(5.0, figures)?;
            played.dials(figures).in_full().at_most(2.0);
            played.handshakes(figures).in_full().at_most(1.1);
            played.replica_dials(figures).in_full().at_most(0.0);
            Ok(())
        }),
        ("cold", Scenario { cores: limits.cold, is_cold: true, ..usual.clone() }, |played, figures| {
            let least = played.answered_percents()?.into_iter().skip(3).fold(f64::INFINITY, f64::min);
            figures.add("answered in the worst second after the third", least, "%").in_full().at_least(90.0);
            played.dials(figures).in_full().at_most(2.5);
            Ok(())
        }),
        (
            "stall",
            Scenario { cores: limits.stall, seconds: usual.seconds * 6 / 5, ..with(Trigger::Stall) },
            |played, figures| {
                played.recovery(5.0, figures)?;
                played.dials(figures).in_full().at_most(3.0);
                played.replica_dials(figures).in_full().at_most(0.01);
                Ok(())
            },
        ),
        ("redialling", Scenario { setup: redialling.clone(), ..with(Trigger::Pause) }, |played, figures| {
            played.dials(figures);
            played.recovery(8.0, figures)
        }),
        (
            "control",
            Scenario { setup: Setup { handshake_queue: false, ..redialling }, ..with(Trigger::Pause) },
            |played, figures| {
                // Without the gateways' queue and the client policy it must collapse, or the drill proves nothing.
                played.dials(figures);
                let left_s = played.report.seconds as f64 - played.trigger.end;
                figures.add("missed the second row for", played.recovery_s(), "s").in_full().at_least(left_s);
                let looks = &played.report.ops[&Kind::Look].p50_ms_each_second;
                let last_ms = looks.iter().rev().nth(2).copied().flatten().and_then(|wait| wait.ms());
                figures
                    .add("median look, 3 s before the end", last_ms.unwrap_or(f64::INFINITY), "ms")
                    .in_full()
                    .at_least(500.0);
                Ok(())
            },
        ),
    ]
}
