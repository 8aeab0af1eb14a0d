use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use clap::builder::PossibleValuesParser;
use tess_fuzz::{Plan, Report, SUBJECTS, fuzz};

/// Feeds damaged bytes to all that reads from a peer, a client or a disk.
#[derive(Parser)]
#[command(bin_name = "cargo xtask fuzz")]
struct Args {
    /// What to fuzz [default: everything]
    #[arg(value_parser = PossibleValuesParser::new(SUBJECTS.iter().map(|subject| subject.name)))]
    targets: Vec<String>,
    /// For each target
    #[arg(long, default_value_t = 100_000)]
    inputs: u64,
    /// Give up on a target's remaining inputs after this long
    #[arg(long)]
    seconds: Option<u64>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many targets to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
}

fn main() -> ExitCode {
    let Args { targets, inputs, seconds, seed, jobs } = Args::parse();
    let time_max = seconds.map_or(Duration::MAX, Duration::from_secs);
    let plan = Plan { seed, inputs, time_max, patience: Duration::from_secs(60) };
    let chosen =
        SUBJECTS.iter().filter(|it| targets.is_empty() || targets.iter().any(|name| name == it.name));
    let queue = Mutex::new(chosen);
    let next = || queue.lock().expect("nothing panics while holding it").next();

    let work = || {
        let mut findings = 0;
        while let Some(subject) = next() {
            let began = Instant::now();
            let result = fuzz(*subject, plan).inspect_err(|_| findings += 1);
            let (name, seconds) = (subject.name, began.elapsed().as_secs());
            match result {
                Ok(Report { inputs, accepted, peak_bytes }) => println!(
                    "{name:18} {inputs:>9} inputs {accepted:>9} accepted {:>6} KiB at most {seconds:>5} s",
                    peak_bytes >> 10
                ),
                Err(finding) => println!("{name:18} FAILED with seed {seed} {finding}"),
            }
        }
        findings
    };
    let jobs = jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let findings: u32 = thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().map(|worker| worker.join().expect("findings are caught")).sum()
    });
    if findings == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
