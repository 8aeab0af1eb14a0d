//! Plays odd on-sales under hard faults on real nodes, and holds each record to the promises.
//!
//! It knows the system only from outside: it writes traces, runs a driver as a program, and reads records and logs.

mod beside;
mod figures;
mod lodger;
mod logs;
mod script;
mod squeeze;
mod traffic;
mod trials;

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

use crate::figures::{CATCH_UP_US_MAX, Figures, STALL_US_MAX};
use crate::trials::Trial;

const TRACE: &str = "trial.jsonl";

/// Play odd on-sales under hard faults, and hold each record to the promises
#[derive(Parser)]
#[command(bin_name = "cargo xtask gauntlet")]
struct Options {
    /// All of them, unless some are named
    trials: Vec<Trial>,
    /// Gets a folder for each trial, with its trace, record, report and logs
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Multiplies the crowd, which is about 1,000 events a second
    #[arg(long, default_value_t = 1)]
    load: u32,
    /// A folder with `gatehouse-onsale`, `tess` and `tess-rogue`. xtask builds them and sets this
    #[arg(long, env = "TESS_BINARIES", value_name = "DIR")]
    binaries: PathBuf,
    /// How this program runs itself, as the driver of one trial whose trace is in `out`
    #[arg(long, hide = true)]
    drive: bool,
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    if let (true, [trial]) = (options.drive, &options.trials[..]) {
        let (_, beside) = trial.script(options.seed, options.load).finish();
        return beside.drive(&options.out.join(TRACE), &options.out).map(|()| ExitCode::SUCCESS);
    }
    let trials = if options.trials.is_empty() { Trial::value_variants() } else { &options.trials };
    let mut code = ExitCode::SUCCESS;
    for trial in trials {
        let name = trial.name();
        match play(*trial, &options, &options.out.join(&name)) {
            Ok(figures) => println!("{name:<13} kept    {figures}"),
            Err(error) => {
                println!("{name:<13} FAILED  {error:#}");
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}

/// Waits are only reported, since they depend on the machine. No trial ends without a quorum, so all must be answered.
fn play(trial: Trial, options: &Options, out: &Path) -> Result<String> {
    fs::create_dir_all(out)?;
    let (trace, log_path) = (out.join(TRACE), out.join("driver.log"));
    let (lines, beside) = trial.script(options.seed, options.load).finish();
    fs::write(&trace, lines)?;

    let log = File::create(&log_path)?;
    let mut driver;
    if beside.is_empty() {
        driver = Command::new(options.binaries.join("gatehouse-onsale"));
        driver.arg("onsale").arg("--trace").arg(trace);
    } else {
        driver = Command::new(env::current_exe()?);
        driver.args(["--drive".into(), trial.name()]);
        driver.args([format!("--seed={}", options.seed), format!("--load={}", options.load)]);
    }
    driver.env("TESS_BINARIES", &options.binaries).arg("--out").arg(out).stdout(log.try_clone()?).stderr(log);
    let status = driver.status().context("cannot start the driver")?;
    ensure!(status.success(), "a promise was broken, or the run broke off: see {}", log_path.display());

    let figures = Figures::of(&out.join("record"))?;
    ensure!(figures.unanswered == 0 && figures.tickets_moved > 0, "{figures}");
    ensure!(figures.slowest_return_us() <= CATCH_UP_US_MAX, "a node did not catch up in time: {figures}");
    ensure!(figures.stall_us <= STALL_US_MAX, "a subnet with a quorum stalled: {figures}");

    let mut line = figures.to_string();
    match logs::check(&out.join("logs"))? {
        0 => ensure!(!matches!(trial, Trial::CutDownloads), "no download was cut: {figures}"),
        cut => line += &format!("; {cut} downloads cut"),
    }
    if beside.squeeze.is_some() {
        let log = fs::read_to_string(&log_path)?;
        line.extend(log.lines().filter(|it| it.starts_with("the squeezed shop")).map(|it| format!("; {it}")));
    }
    if !beside.orders.is_empty() {
        line += &format!("; {}", lodger::judge(out)?);
    }
    Ok(line)
}
