//! Plays odd on-sales under hard faults on real nodes, and holds each record to the promises.
//!
//! It knows the system only by its documents: it writes traces, runs the driver as a program, and reads records.

mod figures;
mod script;
mod traffic;
mod trials;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

use crate::figures::Figures;
use crate::trials::Trial;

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
}

fn main() -> ExitCode {
    let options = Options::parse();
    let trials = if options.trials.is_empty() { Trial::value_variants() } else { &options.trials };
    let mut code = ExitCode::SUCCESS;
    for trial in trials {
        let name = trial.to_possible_value().expect("no trial is hidden").get_name().to_owned();
        match play(*trial, &options, &options.out.join(&name)) {
            Ok(figures) => println!("{name:<13} kept    {figures}"),
            Err(error) => {
                println!("{name:<13} FAILED  {error:#}");
                code = ExitCode::FAILURE;
            }
        }
    }
    code
}

/// Waits are only reported, since they depend on the machine. No trial ends without a quorum, so all must be answered.
fn play(trial: Trial, options: &Options, out: &Path) -> Result<Figures> {
    fs::create_dir_all(out)?;
    let (trace, log_path) = (out.join("trial.jsonl"), out.join("driver.log"));
    fs::write(&trace, trial.trace(options.seed, options.load))?;

    let log = File::create(&log_path)?;
    let mut driver = Command::new(options.binaries.join("gatehouse-onsale"));
    driver.env("TESS_BINARIES", &options.binaries);
    driver.arg("onsale").arg("--trace").arg(trace).arg("--out").arg(out).stdout(log.try_clone()?).stderr(log);
    let status = driver.status().context("cannot start the driver")?;
    ensure!(status.success(), "a promise was broken, or the run broke off: see {}", log_path.display());

    let figures = Figures::of(&out.join("record"))?;
    ensure!(figures.unanswered == 0 && figures.tickets_moved > 0, "{figures}");
    Ok(figures)
}
