//! The project's chores.

mod cargo;
mod cores;
mod deny;
mod programs;
mod ruff;
mod steps;
mod test;
mod train;
mod version;
mod web;

use clap::{Parser, Subcommand};

use crate::programs::{Profile, Words};

/// Builds, tests and runs Tessellate Commons.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
struct Arguments {
    /// Build the nodes and drivers without link-time optimisation, which saves minutes and costs up to 5% of their speed
    #[arg(long)]
    quick: bool,
    #[command(subcommand)]
    task: Task,
}

#[derive(Subcommand)]
enum Task {
    /// Check formatting and lints, then run every test
    Test,
    /// Run only the tests of the TypeScript client and the web pages
    TestWeb,
    /// Check the signer's model at every size, the slowest included
    Model,
    /// Raise the protocol version, and record its fixture
    RaiseVersion,
    /// Build the programs with a profile of some sales on this machine, into target/trained
    Train,
    /// Watch a small on-sale, sized to this machine; then open the shop
    Demo(Words),
    /// Open a shop with a storefront, a console and a crowd of buyers, and kill its nodes by hand
    Shop(Words),
    /// Run an on-sale on real nodes, check its record and report on it
    Onsale(Words),
    /// Check the record of an on-sale again
    Check(Words),
    /// Show where an on-sale's time went, step by step and machine by machine
    Timeline(Words),
    /// Plot the reports of some on-sales: costs against subnets, or waits against load
    Plot(Words),
    /// Run a long scenario on real nodes, and hold its figures to their limits
    Drill(Words),
    /// Play odd on-sales under hard faults, and hold each record to the promises
    Gauntlet(Words),
    /// Measure one subnet and etcd in turn, on the same holds and the same cores
    Peers(Words),
    /// Search for broken promises in the simulator, seed by seed
    Sim(Words),
    /// Feed damaged bytes to all that reads from a peer, a client or a disk
    Fuzz(Words),
    /// Search for the modules and handlers that take most time for their gas
    GasSearch(Words),
}

fn main() -> anyhow::Result<()> {
    let Arguments { quick, task } = Arguments::parse();
    let profile = if quick { Profile::QUICK } else { Profile::FASTEST };
    match task {
        Task::Test => test::run(),
        Task::TestWeb => web::test(),
        Task::Model => cargo::run(&mut cargo::command(
            "test --package tess-signer -- --include-ignored --nocapture rules:: handover::",
        )),
        Task::RaiseVersion => version::raise(),
        Task::Train => train::run(),
        Task::Sim(words) => programs::become_search("tess-sim", words),
        Task::Fuzz(words) => programs::become_search("tess-fuzz", words),
        Task::GasSearch(words) => programs::become_search("tess-gas-search", words),
        Task::Drill(words) => programs::drill(profile, words),
        Task::Peers(words) => programs::become_program(profile, "gatehouse-peers", words),
        Task::Gauntlet(words) => programs::gauntlet(profile, words),
        Task::Demo(words) => programs::onsale_with_pages(Profile::QUICK, "demo", words),
        Task::Shop(words) => programs::onsale_with_pages(Profile::QUICK, "shop", words),
        Task::Onsale(words) => programs::onsale(profile, "onsale", words),
        Task::Timeline(words) => programs::onsale(profile, "timeline", words),
        Task::Plot(words) => programs::onsale(profile, "plot", words),
        Task::Check(words) => programs::onsale(profile, "check", words),
    }
}
