//! The line Age of the second target: in a standard sale, memory, the time to restart and the bytes written for a call are
//! within a tenth in minutes 10 and 30.

use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::{Conditions, Standard};
use tess_cluster::{Cluster, Fault};

use super::DRIFT_PERCENT_MAX;
use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::{Drill, Figures, cold_state};

const MINUTES: [u32; 2] = [10, 30];
const SAMPLES_A_MINUTE: u32 = 60;
/// The state grows by a nonce for each new pair of a user and a cell, and a cache grows with it until it is full. The sale has a
/// hundredth of the launch's state, which fills this much as the launch's fills 2 GiB.
const SMALL_MEMORY_MIB: u32 = 256;
/// A restart's length depends on the time since a checkpoint, so each of the minutes has many, of f nodes in turn.
const RESTARTS_A_NODE: u8 = 3;

/// Means over one minute, and over the nodes that are never restarted.
#[derive(Clone, Copy, Default)]
struct Minute {
    memory_mb: f64,
    /// The part of that which is the state's cache, at the minute's end.
    cache_mb: f64,
    written_bytes: f64,
}

pub(super) fn run(drill: &Drill) -> Result<Figures> {
    run_under(drill, Conditions::default(), standard(drill))
}

pub(super) fn run_with_a_full_cache(drill: &Drill) -> Result<Figures> {
    run_under(
        drill,
        Conditions { memory_mib: Some(SMALL_MEMORY_MIB), ..Conditions::default() },
        standard(drill),
    )
}

/// The same in the world of the line State, whose stores are reclaiming space from the first minute.
pub(super) fn run_on_cold_state(drill: &Drill) -> Result<Figures> {
    let (standard, conditions) = cold_state::world(drill, standard(drill).seconds);
    run_under(drill, conditions, standard)
}

fn minute_s(drill: &Drill) -> f64 {
    drill.pick(60.0, 0.25)
}

fn standard(drill: &Drill) -> Standard {
    let usual = drill.standard(1, f64::ceil(f64::from(MINUTES[1]) * minute_s(drill)) as u64);
    Standard { scale: drill.pick(LAUNCH_SCALE_A_SUBNET, usual.scale), ..usual }
}

fn run_under(drill: &Drill, conditions: Conditions, standard: Standard) -> Result<Figures> {
    ensure!(standard.nodes >= 4, "a soak restarts nodes under load, and so needs at least four");
    let minute_s = minute_s(drill);
    let starts_s = MINUTES.map(|minute| f64::from(minute - 1) * minute_s);

    let restarted = (standard.nodes - 1) / 3;
    let turns = restarted * drill.pick(RESTARTS_A_NODE, 1);
    let restarts = starts_s.into_iter().flat_map(move |start_s| {
        (0..turns).flat_map(move |turn| {
            let (node, at_s) = (turn % restarted, start_s + minute_s * f64::from(turn) / f64::from(turns));
            [Drill::fault(at_s, 0, [node], Fault::Kill), Drill::fault(at_s + 0.1, 0, [node], Fault::Start)]
        })
    });
    let (script, stage) = drill.stage_under(conditions, standard.trace()?.with(restarts), |_| {})?;
    let mut minutes = [Minute::default(); 2];
    stage.play(&script, &drill.sale_options(), |clock| {
        minutes = starts_s.map(|start_s| Minute::watch(&stage.cluster, clock, restarted, start_s, minute_s));
        Ok(())
    })?;

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.add("calls answered", report.answered_calls_per_s, "a second");
    let restart_s = [false, true].map(|is_late| {
        let catch_ups =
            report.catch_ups.iter().filter(|it| (it.at_us as f64 / 1e6 >= starts_s[1]) == is_late);
        catch_ups.map(|it| it.seconds.unwrap_or(f64::INFINITY)).sum::<f64>() / f64::from(turns)
    });
    for (number, minute) in MINUTES.into_iter().zip(minutes) {
        figures.add(
            format!("memory beside the cache: minute {number}"),
            minute.memory_mb - minute.cache_mb,
            "MB",
        );
    }
    let calls = report.answered_calls_per_s * minute_s;
    for (what, unit, values) in [
        ("memory", "MB", minutes.map(|minute| minute.memory_mb)),
        ("restart", "s", restart_s),
        ("written for a call", "bytes", minutes.map(|minute| minute.written_bytes / calls)),
    ] {
        for (minute, value) in MINUTES.into_iter().zip(values) {
            figures.add(format!("{what}: minute {minute}"), value, unit);
        }
        let drift = 100.0 * (values[1] - values[0]).abs() / values[0];
        figures.add(format!("{what}: difference"), drift, "%").in_full().at_most(DRIFT_PERCENT_MAX);
    }
    Ok(figures)
}

impl Minute {
    fn watch(cluster: &Cluster, clock: Clock, restarted: u8, start_s: f64, minute_s: f64) -> Self {
        let sample = |number: u32| {
            let at_s = start_s + minute_s * f64::from(number) / f64::from(SAMPLES_A_MINUTE);
            thread::sleep(clock.instant((at_s * 1e6) as u64).saturating_duration_since(Instant::now()));
            let nodes = Vec::from_iter(cluster.usage().into_iter().filter(|it| it.node.index.0 >= restarted));
            let (memory, written) =
                nodes.iter().fold((0, 0), |sums, it| (sums.0 + it.rss_bytes, sums.1 + it.disk_written_bytes));
            [memory, written].map(|sum| sum as f64 / nodes.len() as f64)
        };
        let samples = Vec::from_iter((0..=SAMPLES_A_MINUTE).map(sample));
        let steady = cluster.running().into_iter().filter(|node| node.index.0 >= restarted);
        let cache_of = |node| cluster.metrics(node).ok()?.get("tess_state_cache_bytes").copied();
        let caches = Vec::from_iter(steady.filter_map(cache_of));
        Self {
            cache_mb: caches.iter().sum::<u64>() as f64 / caches.len() as f64 / 1e6,
            memory_mb: samples.iter().map(|[memory, _]| memory).sum::<f64>() / samples.len() as f64 / 1e6,
            written_bytes: samples[samples.len() - 1][1] - samples[0][1],
        }
    }
}
