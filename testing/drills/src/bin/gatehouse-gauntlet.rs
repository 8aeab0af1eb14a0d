//! The program behind `cargo xtask gauntlet`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use gatehouse_drills::{Choices, Drill, Form, Trial};
use gatehouse_onsale::Progress;

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// Plays odd on-sales under hard faults, and holds each record to the promises. Exits with 1 if any trial fails.
#[derive(Parser)]
#[command(bin_name = "cargo xtask gauntlet")]
struct Command {
    /// All of them, unless some are named
    trials: Vec<Trial>,
    /// Gets a folder for each trial, with its trace, figures, record, report and logs
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Multiplies the crowd, which is about 1,000 events a second
    #[arg(long, default_value_t = 1)]
    load: u32,
}

fn main() -> ExitCode {
    let Command { trials, out, seed, load } = Command::parse();
    let mut code = ExitCode::SUCCESS;
    for trial in if trials.is_empty() { Trial::value_variants() } else { &trials } {
        let (name, choices) = (trial.name(), Choices::default());
        let drill = Drill { out: out.join(&name), form: Form::Full, progress: Progress::Hidden, choices };
        let (is_kept, details) = match trial.run(&drill, seed, load) {
            Ok(figures) => (figures.are_met(), figures.to_string()),
            Err(error) => (false, format!("{error:#}")),
        };
        println!("{name:<13} {}", if is_kept { "kept" } else { "FAILED" });
        details.lines().for_each(|line| println!("    {line}"));
        if !is_kept {
            code = ExitCode::FAILURE;
        }
    }
    code
}
