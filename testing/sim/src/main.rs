//! What `cargo xtask sim` runs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use tess_crypto::Hash;
use tess_protocol::encode;
use tess_sim::{
    Contest, Control, Coverage, Evolution, Finding, Passed, Score, Strategy, Unscripted, describe,
    draws_handovers, search, search_ordeals, search_uneven, search_unscripted,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real replicas through the faults that each seed draws, and checks every promise.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Log as it runs: `info` shows faults and catch-ups, `trace` every message
    #[arg(long, value_name = "LEVEL")]
    trace: Option<tracing::Level>,
    /// Break a rule on purpose, to see that some seeds then fail
    #[arg(long)]
    control: Option<Control>,
    /// Search instead for the strategies of four liars that make clients wait longest, trying as many as `--seeds`
    #[arg(long)]
    search: bool,
    /// Use subnets of any size, with nodes at different distances, and demand progress while a quorum is connected
    #[arg(long, conflicts_with_all = ["search", "unscripted", "control"])]
    uneven: bool,
    /// Strike in the middle of recoveries: long outages, slow downloads, rot, restores and power cuts, one upon another
    #[arg(long, conflicts_with_all = ["search", "unscripted", "control", "uneven"])]
    ordeals: bool,
    /// Run only those of the seeds that order handovers, which is about one in three
    #[arg(long, conflicts_with_all = ["search", "unscripted", "control", "uneven", "ordeals"])]
    handovers: bool,
    /// Face an adversary that has no script, but draws what it does to each kind of message round by round
    #[arg(long, conflicts_with = "search")]
    unscripted: bool,
    /// The size of its subnets [default: 4 or 7]
    #[arg(long, requires = "unscripted", value_parser = clap::value_parser!(u8).range(4..=16))]
    nodes: Option<u8>,
    /// How many of their f faults are liars, while the rest lose their disks [default: mostly all]
    #[arg(long, requires = "unscripted")]
    liars: Option<usize>,
    /// The rules that it draws but does not follow, by the numbers that `--trace info` shows
    #[arg(long, requires = "unscripted", value_delimiter = ',', value_name = "RULES")]
    without: Vec<usize>,
}

/// The longest that liars may make the 99th percentile of calls wait.
const P99_MAX: Duration = Duration::from_millis(600);
/// A search that is stopped shows only what it has printed by then.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

fn main() -> ExitCode {
    let Options {
        seeds,
        first_seed,
        jobs,
        trace,
        control,
        search: is_for_strategies,
        uneven,
        ordeals,
        handovers,
        unscripted,
        nodes,
        liars,
        without,
    } = Options::parse();
    match trace {
        Some(level) => {
            tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).init()
        }
        // A finding is shown once, with its seed. A replay shows where in the code it came from.
        None => std::panic::set_hook(Box::new(|_| {})),
    }
    let threads = jobs.or(available_parallelism().ok()).map_or(1, usize::from);
    if is_for_strategies {
        let contest = Contest {
            seed: first_seed,
            failpoint: control.and_then(Control::failpoint),
            ..Contest::new(Strategy::HONEST)
        };
        return search_for_strategies(Evolution::new(contest, threads), seeds as usize);
    }
    let control_option = control.and_then(|control| control.to_possible_value());
    let mut mode = control_option.map_or(String::new(), |name| format!(" --control {}", name.get_name()));
    mode.extend(unscripted.then_some(" --unscripted"));
    mode.extend(uneven.then_some(" --uneven"));
    mode.extend(ordeals.then_some(" --ordeals"));
    mode.extend(nodes.map(|nodes| format!(" --nodes {nodes}")));
    mode.extend(liars.map(|liars| format!(" --liars {liars}")));

    let (start, mut passed, mut failed) = (Instant::now(), Vec::new(), 0);
    let mut progress_at = start;
    let report = |(seed, result)| {
        match result {
            Ok(trial) => passed.push((seed, trial)),
            Err(Finding { message, .. }) => {
                failed += 1;
                println!("seed {seed} failed. {message:.3000}");
                println!("replay: cargo xtask sim --seeds 1 --first-seed {seed}{mode} --trace info\n");
            }
        }
        if Instant::now() >= progress_at {
            progress_at = Instant::now() + PROGRESS_INTERVAL;
            let (passed, elapsed) = (passed.len(), start.elapsed());
            println!(
                "so far: {passed} passed, {failed} failed, in {elapsed:.0?}; the latest was seed {seed}"
            );
        }
        ControlFlow::Continue(())
    };
    let seeds = first_seed..first_seed.saturating_add(seeds);
    if unscripted {
        let (failpoint, left_out) = (control.and_then(Control::failpoint), without.into_iter().collect());
        search_unscripted(seeds, &Unscripted { nodes, liars, failpoint, left_out }, threads, report);
    } else if ordeals {
        search_ordeals(seeds, threads, report);
    } else if uneven {
        search_uneven(seeds, threads, report);
    } else {
        search(seeds.filter(|seed| !handovers || draws_handovers(*seed)), control, threads, report);
    }

    let mut coverage = Coverage::default();
    passed.iter().for_each(|(seed, trial)| coverage.add(*seed, &trial.probes));
    println!("{coverage}\n");

    let simulated: Duration = passed.iter().map(|(_, trial)| trial.simulated).sum();
    let calls: usize = passed.iter().map(|(_, trial)| trial.calls).sum();
    println!(
        "{} passed and {failed} failed in {:.0?} on {threads} threads: {calls} calls in {simulated:.0?} of simulated time",
        passed.len(),
        start.elapsed()
    );
    // A change that only moves code leaves this as it is.
    let digests: Vec<_> = passed.iter().map(|(seed, trial)| (*seed, trial.digest)).collect();
    println!("digest of all their messages: {}", Hash::of(&encode(&BTreeMap::from_iter(digests))));
    show_spread("the longest pause in finalizing", &passed, |trial| trial.longest_pause);
    show_spread("until all serve and are answered", &passed, |trial| trial.recovered_in);
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn search_for_strategies(mut evolution: Evolution, strategies: usize) -> ExitCode {
    let start = Instant::now();
    while evolution.tried() < strategies {
        let worst = evolution.advance().result.as_ref().map(|waits| format!("a p99 of {:.2?}", waits.p99));
        let worst = worst.unwrap_or("a broken promise".into());
        println!(
            "{} strategies tried in {:.0?}; the worst gives {worst}",
            evolution.tried(),
            start.elapsed()
        );
    }
    let worst = evolution.worst_simplified(5);
    for Score { contest, result } in &worst {
        println!("\nseed {}: {}", contest.seed, describe(&contest.strategy));
        match result {
            Ok(waits) => println!("{waits:.2?}"),
            Err(message) => println!("{message:.3000}"),
        }
    }
    if worst.iter().all(|score| score.p99() <= P99_MAX) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn show_spread(what: &str, passed: &[(u64, Passed)], wait: impl Fn(&Passed) -> Duration) {
    let mut waits: Vec<_> = passed.iter().map(|(seed, trial)| (wait(trial), *seed)).collect();
    waits.sort();
    if let Some((worst, seed)) = waits.last() {
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].0);
        println!("after healing, {what}: p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?} (seed {seed})");
    }
}
