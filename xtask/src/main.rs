//! The project's chores, one module for each.

mod cargo;
mod drill;
mod onsale;
mod sim;
mod test;

use clap::Parser;

/// Builds, tests and runs Tessellate Commons.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check formatting and lints, then run every test
    Test,
    /// Watch a small on-sale, sized to this machine
    #[command(disable_help_flag = true)]
    Demo(onsale::Words),
    /// Run an on-sale on real nodes, check its record and report on it
    #[command(disable_help_flag = true)]
    Onsale(onsale::Words),
    /// Check the record of an on-sale again
    #[command(disable_help_flag = true)]
    Check(onsale::Words),
    /// Run a long scenario on real nodes, and hold its figures to their limits
    #[command(disable_help_flag = true)]
    Drill(onsale::Words),
    /// Search for broken promises in the simulator, seed by seed
    #[command(disable_help_flag = true)]
    Sim(onsale::Words),
}

fn main() -> anyhow::Result<()> {
    match Task::parse() {
        Task::Test => test::run(),
        Task::Sim(words) => sim::run(words),
        Task::Drill(words) => drill::run(words),
        Task::Demo(words) => onsale::run("demo", words),
        Task::Onsale(words) => onsale::run("onsale", words),
        Task::Check(words) => onsale::run("check", words),
    }
}
