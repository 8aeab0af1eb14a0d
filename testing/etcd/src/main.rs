//! The program behind `cargo xtask peers`.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use clap::Parser;
use gatehouse_peers::etcd::{self, Route};
use gatehouse_peers::{Cores, Load, MEMBERS, Search, Step, subnet};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// Where the searches begin, for each of the members' cores. This changes only how long they take.
const ETCD_CALLS_PER_S_A_CORE: u32 = 500;
const SUBNET_CALLS_PER_S_A_CORE: u32 = 2_000;

/// Finds the highest rate of holds with a p99 of 500 ms or less, for 13 members of etcd and for one subnet.
#[derive(Parser)]
#[command(bin_name = "cargo xtask peers")]
struct Peers {
    /// Gets peers.json, and the members' disks while they run.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The cores that the members share; half of them unless told. The driver gets the rest.
    #[arg(long)]
    cores: Option<usize>,
    /// How long each rate is measured, after 2 s of warm-up.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=100))]
    seconds: u32,
}

fn main() -> Result<()> {
    let peers = Peers::parse();
    let etcd = etcd::install(&env::current_exe()?.with_file_name("etcd"))?;
    tess_cluster::Binary::Tess.build()?;
    let cores = Cores::divide(peers.cores)?;
    let (member_cores, driver_cores) = cores.counts();
    println!("{MEMBERS} members on {member_cores} cores, and the driver on {driver_cores}");
    println!("                 calls/s  p50 ms  p99 ms  us a call a node  cores  driver late ms");

    let on_etcd = |route| {
        let (etcd, cores) = (&etcd, &cores);
        move |load, dir: &Path| etcd::step(etcd, route, load, cores, dir)
    };
    let mut search = Search::from(ETCD_CALLS_PER_S_A_CORE * member_cores);
    let to_all = peers.search("etcd, all", &mut search, on_etcd(Route::AllMembers))?;
    let to_leader = peers.search("etcd, leader", &mut search.beyond(), on_etcd(Route::Leader))?;
    let mut search = Search::from(SUBNET_CALLS_PER_S_A_CORE * member_cores);
    let subnet = peers.search("tessellate", &mut search, |load, dir| subnet::step(load, &cores, dir))?;

    let theirs = best(to_all.iter().chain(&to_leader)).context("etcd passed at no rate")?;
    let ours = best(&subnet).context("the subnet passed at no rate")?;
    let json = json!({
        "etcd": theirs,
        "tessellate": ours,
        "member_cores": member_cores,
        "driver_cores": driver_cores,
        "seconds": peers.seconds,
        "steps": {"etcd_to_all_members": to_all, "etcd_to_leader": to_leader, "tessellate": subnet},
    });
    fs::write(peers.out.join("peers.json"), serde_json::to_string_pretty(&json)? + "\n")?;
    println!(
        "{} calls/s against etcd's {}: {:.1} times the rate, at {:.2} of the CPU a call",
        ours.calls_per_s,
        theirs.calls_per_s,
        f64::from(ours.calls_per_s) / f64::from(theirs.calls_per_s),
        ours.cpu_us_per_call_per_node / theirs.cpu_us_per_call_per_node
    );
    Ok(())
}

impl Peers {
    fn search(
        &self,
        name: &str,
        search: &mut Search,
        step: impl Fn(Load, &Path) -> Result<Step>,
    ) -> Result<Vec<Step>> {
        let (dir, mut steps) = (self.out.join("peers-step"), Vec::new());
        while let Some(calls_per_s) = search.next_rate() {
            // There is one only if an earlier run broke off.
            let _ = fs::remove_dir_all(&dir);
            let step = step(Load { calls_per_s, seconds: self.seconds }, &dir)?;
            let Step {
                p50_ms, p99_ms, cpu_us_per_call_per_node: cost, cores, driver_lateness_ms: late, ..
            } = step;
            let verdict = if step.passed() { "passed" } else { "failed" };
            println!(
                "{name:14} {calls_per_s:9} {p50_ms:>7} {p99_ms:>7} {cost:17.1} {cores:6.1} {late:>15}  {verdict}"
            );
            search.note(calls_per_s, step.passed());
            steps.push(step);
        }
        Ok(steps)
    }
}

fn best<'a>(steps: impl IntoIterator<Item = &'a Step>) -> Option<&'a Step> {
    steps.into_iter().filter(|step| step.passed()).max_by_key(|step| step.calls_per_s)
}
