//! The CPU time that one busy gateway takes for a connection, a read and a call.
//!
//! The sale has phases with a pause after each: every buyer connects and looks once, then they only read, then they only
//! call, and then they do both. The rates are those of an eighth of the launch.

use std::thread;
use std::time::Instant;

use anyhow::Result;
use gatehouse_onsale::Standard;
use gatehouse_onsale::buyers::Setup;
use gatehouse_onsale::trace::{Action, Event, Sender};

use super::{events_of, play, set_cores_aside};
use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::{Drill, Figures};

const GATEWAY_CORES: usize = 4;
const PHASES: usize = 4;
/// The answers of a phase come within this time of its end.
const PAUSE_US: u64 = 1_000_000;

/// What the gateway had used and counted at the start of a phase.
#[derive(Clone, Copy)]
struct Sample {
    cpu_us: f64,
    reads: u64,
    fetches: u64,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    let (scale, users, seconds, subnets) =
        drill.pick((LAUNCH_SCALE_A_SUBNET, 16_000, 4, 8), (0.001, 100, 1, 1));
    let standard = Standard {
        scale,
        subnets,
        nodes: drill.choices.nodes.unwrap_or(4),
        users: Some(users),
        seconds: 2 * seconds,
        cell_kib: 1,
        ..Standard::default()
    };
    let phases = phases(&standard, seconds * 1_000_000)?;
    let counts = phases.each_ref().map(|events| events.len() as f64);
    let starts_us = (0..=PHASES as u64).map(|phase| phase * (seconds * 1_000_000 + PAUSE_US));
    let shifted = phases.into_iter().zip(starts_us.clone()).flat_map(|(events, start_us)| {
        events.into_iter().map(move |event| Event { at_us: start_us + event.at_us, ..event })
    });

    let own_cores =
        set_cores_aside(drill, drill.choices.cores.map_or(GATEWAY_CORES, |cores| cores as usize))?;
    // All its buyers fit into one process.
    let setup = Setup {
        gateways: Some(1),
        gateway_places: Some(17_000),
        own_cores,
        replicas_refuse: true,
        ..Setup::default()
    };
    let mut samples = Vec::new();
    let (report, _) =
        play(drill, (standard.world(), shifted.collect()), &setup, &mut figures, |buyers, clock| {
            for start_us in starts_us {
                thread::sleep(clock.instant(start_us).saturating_duration_since(Instant::now()));
                let mut fleet = buyers.fleet();
                let (cpu, metrics) = (fleet.usage().cpu, fleet.gateways()[0].metrics()?);
                let [reads, fetches] =
                    ["reads", "fetches"].map(|name| metrics[&format!("tess_gateway_{name}_total")]);
                samples.push(Sample { cpu_us: cpu.as_secs_f64() * 1e6, reads, fetches });
            }
            Ok(())
        })?;

    let [first_look, read, call, event] =
        std::array::from_fn(|it| (samples[it + 1].cpu_us - samples[it].cpu_us) / counts[it]);
    let yardstick_us = report.measured.yardstick_us;
    figures.add("a yardstick", yardstick_us, "µs");
    for (name, us, most) in
        [("a connection", first_look - read, 11.0), ("a read", read, 1.2), ("a call", call, 2.0)]
    {
        figures.add(name, us, "µs");
        figures.add(name, us / yardstick_us, "yardsticks").in_full().at_most(most);
    }
    figures.add("an event of the mix", event, "µs");
    let (before, after) = (samples[PHASES - 1], samples[PHASES]);
    let fetched = (after.fetches - before.fetches) as f64 / (after.reads - before.reads) as f64;
    figures.add("reads of the mix that were fetched", 100.0 * fetched, "%");
    figures.add("fresh reads", report.fresh_reads_percent, "%").in_full().at_least(99.0);
    Ok(figures)
}

/// Each begins at time 0. The standard trace is twice as long as a phase: its first half is parted into reads and calls.
fn phases(standard: &Standard, length_us: u64) -> Result<[Vec<Event>; PHASES]> {
    let (first, second): (Vec<_>, Vec<_>) = events_of(standard)?
        .filter(|event| event.action != Action::Resend)
        .partition(|event| event.at_us < length_us);
    let (calls, reads): (Vec<_>, Vec<_>) =
        first.into_iter().partition(|event| matches!(event.action, Action::Call(_)));
    let users = standard.world().users;
    let first_looks = (0..users).zip(reads.iter().cycle()).map(|(user, read)| Event {
        at_us: length_us * u64::from(user) / u64::from(users),
        user,
        sender: Sender::Person,
        action: read.action.clone(),
    });
    let mix = second.into_iter().map(|event| Event { at_us: event.at_us - length_us, ..event });
    Ok([first_looks.collect(), reads, calls, mix.collect()])
}
