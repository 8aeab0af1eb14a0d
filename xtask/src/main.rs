//! The project's chores, one module for each.

mod cargo;
mod test;

use clap::Parser;

/// Builds, tests and runs Tessellate Commons.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check formatting and lints, then run every test
    Test,
}

fn main() -> anyhow::Result<()> {
    match Task::parse() {
        Task::Test => test::run(),
    }
}
