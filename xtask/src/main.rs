//! The project's chores, one module for each.

mod cargo;
mod deny;
mod fuzz;
mod onsale;
mod sim;
mod test;
mod web;

use clap::Parser;

/// Builds, tests and runs Tessellate Commons.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check formatting and lints, then run every test
    Test,
    /// Run only the tests of the TypeScript client and the web pages
    TestWeb,
    /// Watch a small on-sale, sized to this machine; then open the shop
    #[command(disable_help_flag = true)]
    Demo(onsale::Words),
    /// Open a shop with a storefront, a console and a crowd of buyers, and kill its nodes by hand
    #[command(disable_help_flag = true)]
    Shop(onsale::Words),
    /// Run an on-sale on real nodes, check its record and report on it
    #[command(disable_help_flag = true)]
    Onsale(onsale::Words),
    /// Check the record of an on-sale again
    #[command(disable_help_flag = true)]
    Check(onsale::Words),
    /// Plot what a call cost in some on-sales against their number of subnets
    #[command(disable_help_flag = true)]
    Growth(onsale::Words),
    /// Run a long scenario on real nodes, and hold its figures to their limits
    #[command(disable_help_flag = true)]
    Drill(onsale::Words),
    /// Play odd on-sales under hard faults, and hold each record to the promises
    #[command(disable_help_flag = true)]
    Gauntlet(onsale::Words),
    /// Measure one subnet and etcd in turn, on the same holds and the same cores
    #[command(disable_help_flag = true)]
    Peers(onsale::Words),
    /// Search for broken promises in the simulator, seed by seed
    #[command(disable_help_flag = true)]
    Sim(onsale::Words),
    /// Feed damaged bytes to all that reads from a peer, a client or a disk
    #[command(disable_help_flag = true)]
    Fuzz(onsale::Words),
}

fn main() -> anyhow::Result<()> {
    match Task::parse() {
        Task::Test => test::run(),
        Task::TestWeb => web::test(),
        Task::Sim(words) => sim::run(words),
        Task::Fuzz(words) => fuzz::run(words),
        Task::Drill(words) => onsale::become_program("gatehouse-drills", words),
        Task::Peers(words) => onsale::become_program("gatehouse-peers", words),
        Task::Gauntlet(words) => onsale::become_beside("gatehouse-gauntlet", &["gatehouse-onsale"], words),
        Task::Demo(words) => onsale::run_with_pages("demo", words),
        Task::Shop(words) => onsale::run_with_pages("shop", words),
        Task::Onsale(words) => onsale::run("onsale", words),
        Task::Growth(words) => onsale::run("growth", words),
        Task::Check(words) => onsale::run("check", words),
    }
}
