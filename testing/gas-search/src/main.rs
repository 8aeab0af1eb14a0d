//! `cargo xtask gas-search`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use serde_json::Value;
use tess_failpoints::Failpoint;
use tess_gas_search::{Search, Storage, measure};
use tess_hostile::{Attack, Recipe, Statement};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What a unit of gas may take, with the state in memory.
const NS_PER_GAS_MAX: f64 = 3.0;

/// Searches for the modules and handlers that take most time for their gas.
///
/// It fails if one takes over 3 ns for a unit of gas, with the state in memory. It then makes a second pass in which the
/// disk is free, since a price that pays for no read could hide another that is too low.
#[derive(Parser)]
#[command(bin_name = "cargo xtask gas-search")]
struct Args {
    /// For all passes together
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many of the slowest to show for each stage
    #[arg(long, default_value_t = 3)]
    show: usize,
    /// Keep the state and the machine code in files, and restart with none of the state in memory
    #[arg(long)]
    disk: bool,
    /// Take one charge out, to see that the search finds what it is there for
    #[arg(long, value_name = "CHARGE")]
    without: Option<Charge>,
    /// Do not search, but measure this recipe, given as a search prints it
    #[arg(long, value_name = "JSON")]
    recipe: Option<String>,
    /// Do not search, but measure the attacks that the drills use
    #[arg(long, conflicts_with = "recipe")]
    attacks: bool,
}

/// A part of the price of a message.
#[derive(Clone, Copy, ValueEnum)]
enum Charge {
    Loading,
    Depth,
    OldValues,
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let without = args.without.map(|charge| match charge {
        Charge::Loading => Failpoint::FreeLoading,
        Charge::Depth => Failpoint::FreeDepth,
        Charge::OldValues => Failpoint::FreeOldValues,
    });
    let passes: &[_] = if args.disk { &[None] } else { &[None, Some(Failpoint::FreeDisk)] };
    let mut slowest = 0f64;
    for free_disk in passes {
        println!("{} the price of the disk:", if free_disk.is_some() { "Without" } else { "With" });
        tess_failpoints::set_only(without.into_iter().chain(*free_disk));
        slowest = slowest.max(pass(&args, Duration::from_secs(args.seconds) / passes.len() as u32)?);
    }
    println!("The slowest took {slowest:.2} ns for a unit of gas.");
    Ok(if slowest > NS_PER_GAS_MAX && !args.disk { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Returns the most time that a unit of gas took.
fn pass(args: &Args, search_for: Duration) -> Result<f64> {
    let storage = if args.disk { Storage::Disk } else { Storage::Memory };
    Ok(if let Some(recipe) = &args.recipe {
        let recipe: Recipe = serde_json::from_str(recipe).context("that is not a recipe")?;
        measure_each([recipe.attack("the recipe", 0)], storage)
    } else if args.attacks {
        measure_each(tess_hostile::attacks().into_iter().chain([tess_hostile::thousand_modules()]), storage)
    } else {
        search(args, storage, search_for)
    })
}

/// Returns the most time that a unit of gas took.
fn measure_each(attacks: impl IntoIterator<Item = Attack>, storage: Storage) -> f64 {
    let mut slowest = 0f64;
    for attack in attacks {
        println!("{}: {} modules of {} bytes", attack.name, attack.modules.len(), attack.modules[0].len());
        for (stage, cost) in measure(&attack, storage) {
            println!("  {:8} {cost}", format!("{stage:?}"));
            slowest = slowest.max(cost.ns_per_gas());
        }
    }
    slowest
}

/// Returns the most time that a unit of gas took.
fn search(args: &Args, storage: Storage, time: Duration) -> f64 {
    let (mut search, began, mut tried) = (Search::new(args.seed, storage, Statement::ALL), Instant::now(), 0);
    while began.elapsed() < time {
        search.step();
        tried += 1;
    }
    println!("Tried {tried} recipes.");
    let mut by_stage = BTreeMap::<_, Vec<_>>::new();
    search
        .findings()
        .into_iter()
        .for_each(|finding| by_stage.entry(finding.stage).or_default().push(finding));
    for finding in by_stage.values().flat_map(|findings| findings.iter().take(args.show)) {
        println!(
            "{:8} {} {}",
            format!("{:?}", finding.stage),
            finding.cost,
            without_defaults(&finding.recipe)
        );
    }
    search.findings().first().map_or(0.0, |finding| finding.cost.ns_per_gas())
}

fn without_defaults(recipe: &Recipe) -> Value {
    let [mut recipe, defaults] = [recipe, &Recipe::default()].map(|recipe| serde_json::json!(recipe));
    recipe
        .as_object_mut()
        .into_iter()
        .for_each(|fields| fields.retain(|name, value| defaults[name] != *value));
    recipe
}
