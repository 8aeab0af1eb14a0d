//! The program behind `cargo xtask drill`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use gatehouse_drills::{Choices, Drill, Form, Name};
use gatehouse_onsale::Progress;

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// Runs a long scenario on real nodes. Exits with 1 if a figure misses its limit.
#[derive(Parser)]
#[command(bin_name = "cargo xtask drill")]
struct Command {
    name: Name,
    /// Gets figures.json, the record, its reports and the nodes' logs.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Runs the small form that the tests run, in which speed is not judged.
    #[arg(long)]
    short: bool,
    #[command(flatten)]
    choices: Choices,
}

fn main() -> ExitCode {
    let Command { name, out, short, choices } = Command::parse();
    let form = if short { Form::Short } else { Form::Full };
    let drill = Drill { out, form, progress: Progress::for_stderr(), choices };
    let figures = name.run(&drill);
    drill.progress.clear();
    match figures {
        Ok(figures) => {
            println!("{figures}");
            if figures.are_met() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
