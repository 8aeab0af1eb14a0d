//! The program behind `cargo xtask onsale`, `check` and `demo`, and each machine's part in a sale on several.

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use clap::Parser;
use gatehouse_onsale::apart::{self, Machines, Plan};
use gatehouse_onsale::buyers::{self, Buyers, Setup};
use gatehouse_onsale::report::plot::{self, Plot};
use gatehouse_onsale::timeline::Timeline;
use gatehouse_onsale::trace::{self, Trace};
use gatehouse_onsale::{Conditions, OpenShop, Progress, Schedule, Script, Stage, Standard, conclude, sale};
use tess_client::Upstream;
use tess_cluster::{Cores, Pace};

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// For `--warm`.
const WARM_UP: Duration = Duration::from_secs(20);

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run an on-sale on real nodes, check its record and report on it
    Onsale(Box<Onsale>),
    /// Check a saved record again, and rewrite its reports
    Check { dir: PathBuf },
    /// Show where a run's time went. Its nodes must have had TESS_LOG=info,timeline=debug
    Timeline { dir: PathBuf },
    /// Plot the reports of some runs
    Plot {
        plot: Plot,
        #[arg(long, value_name = "SVG")]
        out: PathBuf,
        /// Those in one folder make one line.
        #[arg(required = true)]
        runs: Vec<PathBuf>,
    },
    /// Describe an on-sale on separate machines, and deal its network's keys
    Plan {
        /// Gets the plan, which every machine needs.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        machines: Machines,
        #[command(flatten)]
        load: Box<Load>,
    },
    /// Run this machine's nodes of a plan until the sale is over; after a power cut, resume them
    Host {
        #[command(flatten)]
        role: Role,
        /// Holds the nodes' disks during the sale, and their logs after it.
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Run this machine's gateways of a plan until the sale is over
    Gateways {
        #[command(flatten)]
        role: Role,
    },
    /// Play this machine's share of a plan's users; on the first driver, also check and report
    Drive {
        #[command(flatten)]
        role: Role,
        /// Gets the record; on the first driver, all of it, and the reports.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Has the first driver only gather the record, for `check` to check later.
        #[arg(long)]
        no_check: bool,
        #[command(flatten, next_help_heading = "Tuning")]
        tuning: Tuning,
    },
    /// Watch a small on-sale, sized to this machine, in which nodes crash; then open the shop
    Demo {
        #[arg(long, value_name = "DIR", default_value = "out/demo")]
        out: PathBuf,
    },
    /// Open a shop with a storefront, a console and a crowd of buyers, and kill its nodes by hand
    Shop {
        #[arg(long, value_name = "DIR", default_value = "out")]
        out: PathBuf,
        #[command(flatten)]
        shop: OpenShop,
    },
    /// Play some buyers, as a driver says on standard input
    #[command(hide = true)]
    Player,
}

#[derive(clap::Args)]
struct Onsale {
    /// Gets the record, the nodes' logs, report.json and report.html.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Only writes the trace to DIR/trace.jsonl.
    #[arg(long)]
    write_trace: bool,
    /// Keeps this many cores for the gateways alone.
    #[arg(long, value_name = "N", requires = "buyers")]
    gateway_cores: Option<usize>,
    #[command(flatten)]
    load: Load,
    #[command(flatten, next_help_heading = "Tuning")]
    tuning: Tuning,
}

#[derive(clap::Args)]
struct Load {
    /// Plays this trace instead of the standard one.
    #[arg(long, value_name = "FILE", conflicts_with = "Standard")]
    trace: Option<PathBuf>,
    /// The time from one block to the next under load.
    #[arg(long)]
    pace_ms: Option<u64>,
    /// Plays every user as a separate client, with a TLS connection of its own to a gateway.
    #[arg(long)]
    buyers: bool,
    /// How many gateways serve each driver's buyers, or run on each gateway host [default: 3, or 1 on a gateway host]
    #[arg(long, requires = "buyers", value_parser = clap::value_parser!(u16).range(1..))]
    gateways: Option<u16>,
    /// Holds a quarter of the gateways, drawn from the seed, to a quarter of their speed. With `--faults` none then lies or crashes.
    #[arg(long, requires = "buyers")]
    slow_gateways: bool,
    /// Has every user connect in the 20 s before the sale, as an open page would.
    #[arg(long, requires = "buyers")]
    warm: bool,
    #[command(flatten, next_help_heading = "Conditions")]
    conditions: Conditions,
    #[command(flatten, next_help_heading = "The standard trace")]
    standard: Standard,
}

#[derive(Default, clap::Args)]
struct Tuning {
    /// How long requests gather before they are sent together.
    #[arg(long)]
    linger_ms: Option<u64>,
    /// Which replicas of a subnet each of the driver's threads uses.
    #[arg(long, value_enum, default_value_t)]
    replicas: Replicas,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum Replicas {
    /// One for every 3,000 events a second, and at least 128 over all subnets while their rounds are quick.
    #[default]
    ByTraffic,
    /// f + 1, in rotation.
    Few,
    All,
}

/// One machine's place in a plan.
#[derive(clap::Args)]
struct Role {
    /// The folder that `plan` wrote.
    plan: PathBuf,
    /// This machine's name in the plan.
    name: String,
    /// When the sale opens, in seconds since the Unix epoch. The world must be laid out by then [default: as soon as all
    /// machines are ready]
    #[arg(long, value_name = "SECONDS")]
    start: Option<u32>,
}

fn main() -> ExitCode {
    let progress = Progress::for_stderr();
    let passed = match Task::parse() {
        Task::Onsale(onsale) => onsale.run(progress),
        Task::Check { dir } => check(&dir, progress),
        Task::Timeline { dir } => Timeline::of(&dir).map(|it| print!("{it}")).map(|()| ExitCode::SUCCESS),
        Task::Plot { plot, out, runs } => plot::draw(plot, &runs, &out).map(|()| ExitCode::SUCCESS),
        Task::Plan { out, machines, load } => load.plan(machines, &out),
        Task::Host { role, data } => role.host(&data),
        Task::Gateways { role } => role.gateways(),
        Task::Drive { role, out, no_check, tuning } => {
            role.drive(tuning.sale_options(progress), &out, !no_check)
        }
        Task::Demo { out } => demo(&out, progress),
        Task::Shop { out, shop } => shop.run(&out, progress).map(|()| ExitCode::SUCCESS),
        Task::Player => buyers::run_player().map(|()| ExitCode::SUCCESS),
    };
    passed.unwrap_or_else(|error| {
        progress.clear();
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

impl Onsale {
    fn run(&self, progress: Progress) -> Result<ExitCode> {
        let trace = self.load.trace.as_deref().map_or_else(|| self.load.standard.trace(), Trace::read)?;
        if self.write_trace {
            std::fs::create_dir_all(&self.out)?;
            trace::write(trace, BufWriter::new(File::create(self.out.join("trace.jsonl"))?))?;
            return Ok(ExitCode::SUCCESS);
        }
        let conditions = self.load.conditions.clone().sized_for(&trace.world);
        let own_cores = self.gateway_cores.map(Cores::set_aside).transpose()?;
        let buyers = self.load.buyers().map(|setup| Setup { own_cores, ..setup });
        local(trace, conditions, self.load.pace(), buyers, &self.tuning, &self.out, progress)
    }
}

impl Load {
    fn pace(&self) -> Pace {
        Pace { busy_ms: self.pace_ms, ..Pace::default() }
    }

    fn buyers(&self) -> Option<Setup> {
        let (gateways, faults_us) = (self.gateways.map(usize::from), self.standard.faults_us());
        self.buyers.then(|| Setup {
            gateways,
            faults_us: faults_us.filter(|_| !self.slow_gateways),
            slow_seed: self.slow_gateways.then_some(self.standard.seed),
            warm_up: self.warm.then_some(WARM_UP),
            ..Setup::default()
        })
    }

    fn plan(self, machines: Machines, out: &Path) -> Result<ExitCode> {
        let (pace, buyers) = (self.pace(), self.buyers());
        let plan =
            Plan::write(out, machines, self.standard, self.trace.as_deref(), self.conditions, pace, buyers)?;
        let (fewest, most) = plan.nodes_a_host();
        println!("Each host gets {fewest} to {most} nodes. Copy {} to every machine.", out.display());
        Ok(ExitCode::SUCCESS)
    }
}

impl Role {
    fn start(&self) -> Option<SystemTime> {
        self.start.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()))
    }

    fn host(&self, data: &Path) -> Result<ExitCode> {
        apart::host(&Plan::open(&self.plan)?, &self.name, self.start(), data).map(|()| ExitCode::SUCCESS)
    }

    fn gateways(&self) -> Result<ExitCode> {
        apart::gateways(&Plan::open(&self.plan)?, &self.name, self.start()).map(|()| ExitCode::SUCCESS)
    }

    fn drive(&self, options: sale::Options, out: &Path, checks: bool) -> Result<ExitCode> {
        let progress = options.progress;
        let part = apart::drive(&Plan::open(&self.plan)?, &self.name, self.start(), options, out)?;
        progress.clear();
        if part.leads() && checks { check(out, progress) } else { Ok(ExitCode::SUCCESS) }
    }
}

impl Tuning {
    fn sale_options(&self, progress: Progress) -> sale::Options {
        let usual = sale::Options::default();
        let linger = self.linger_ms.map_or(usual.linger, Duration::from_millis);
        let upstream = match self.replicas {
            Replicas::ByTraffic => Upstream::ReplicasByTraffic,
            Replicas::Few => Upstream::FewReplicas,
            Replicas::All => Upstream::AllReplicas,
        };
        sale::Options { linger, upstream, progress, ..usual }
    }
}

fn local(
    trace: Trace,
    conditions: Conditions,
    pace: Pace,
    buyers: Option<Setup>,
    tuning: &Tuning,
    out: &Path,
    progress: Progress,
) -> Result<ExitCode> {
    progress.show("preparing the trace");
    let script = Script::prepare_under(conditions, trace, out)?.with_needed_width();
    progress.show("building the node");
    let options = tess_cluster::Options { pace, ..Stage::cluster_options(&script)? };
    let (stage, options) = (Stage::set(&script, options, out, progress)?, tuning.sale_options(progress));
    let start_buyers = |setup| {
        progress.show("starting the gateways and the buyers");
        Buyers::start(&setup, &std::env::current_exe()?, stage.cluster.folder(), &script, options.part, out)
    };
    let buyers = buyers.map(start_buyers).transpose()?;
    stage.play_with(buyers.as_ref(), &script, &options, |_| Ok(()))?;
    drop((buyers, stage, script));
    check(out, progress)
}

fn check(dir: &Path, progress: Progress) -> Result<ExitCode> {
    progress.show("checking the record");
    let report = conclude(dir)?;
    progress.clear();
    println!("report: {}\n{report}", dir.join("report.html").display());
    Ok(if report.passes() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn demo(out: &Path, progress: Progress) -> Result<ExitCode> {
    let cores = std::thread::available_parallelism()?.get();
    let (subnets, nodes) = ((cores / 8).clamp(2, 4) as u16, if cores >= 8 { 13 } else { 4 });
    let scale = 0.0015 * cores.min(32) as f64;
    let standard =
        Standard { scale, subnets, nodes, seconds: 35, faults: Some(Schedule::Crash), ..Default::default() };
    let world = standard.world();
    println!(
        "Tickets go on sale to {} users, on {subnets} subnets of {nodes} nodes, for 35 s. After 10 s, {} of each \
         subnet's nodes are killed; at 20 s they start again.",
        world.users,
        world.faults_tolerated()
    );
    let passed = local(
        standard.trace()?,
        Conditions::default(),
        Pace::default(),
        None,
        &Tuning::default(),
        out,
        progress,
    )?;
    OpenShop::default().run(out, progress)?;
    Ok(passed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gateways_of_separate_buyers_get_the_machines_cores_by_default() {
        let task = Task::parse_from(["xtask", "onsale", "--buyers", "--out", "out"]);
        let Task::Onsale(onsale) = task else { panic!("it is another task") };
        let setup = onsale.load.buyers().unwrap();

        assert_eq!([2, 8, 32].map(|cores| setup.threads_each(cores, 3)), [1, 2, 8]);
        assert_eq!(setup.threads_each(32, 16), 2);
    }
}
