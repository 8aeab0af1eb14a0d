//! The program behind `cargo xtask onsale`, `check` and `demo`.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use gatehouse_onsale::sale::{self, Part, Sale};
use gatehouse_onsale::trace::{self, Trace};
use gatehouse_onsale::{OpenShop, Progress, Record, Schedule, Script, Shop, Stage, Standard, conclude};
use tess_client::{Hedging, Policy};
use tess_cluster::Folder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run an on-sale on real nodes, check its record and report on it
    Onsale(Box<Onsale>),
    /// Check a saved record again, and rewrite its reports
    Check { dir: PathBuf },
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
}

#[derive(clap::Args)]
struct Onsale {
    /// Gets the record, the nodes' logs, report.json and report.html.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Plays this trace instead of the standard one.
    #[arg(long, value_name = "FILE", conflicts_with = "Standard")]
    trace: Option<PathBuf>,
    /// Only writes the trace to DIR/trace.jsonl.
    #[arg(long, conflicts_with = "attach")]
    write_trace: bool,
    #[command(flatten, next_help_heading = "The standard trace")]
    standard: Standard,
    #[command(flatten, next_help_heading = "Tuning")]
    tuning: Tuning,
    #[command(flatten, next_help_heading = "On a network that is already running")]
    remote: Remote,
}

#[derive(Default, clap::Args)]
struct Tuning {
    /// The time from one block to the next under load.
    #[arg(long, conflicts_with = "attach")]
    pace_ms: Option<u64>,
    /// How clients get past a replica that does not answer.
    #[arg(long)]
    hedging: Option<Hedge>,
    /// How long requests gather before they are sent together.
    #[arg(long)]
    linger_ms: Option<u64>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Hedge {
    OneAtATime,
    FanOut,
    Always,
}

#[derive(clap::Args)]
struct Remote {
    /// The network's folder. Its launchers apply the faults, and measure the nodes.
    #[arg(long, value_name = "DIR", requires = "role")]
    attach: Option<PathBuf>,
    /// Only lays out the world, which must be done once before the sale.
    #[arg(long, requires = "attach", group = "role")]
    lay_out: bool,
    /// When the first event is due, in seconds since the Unix epoch.
    #[arg(long, value_name = "SECONDS", requires = "attach", group = "role")]
    start: Option<u64>,
    /// Plays only this share of the users. Gather all parts' files in one DIR/record, then run `check`.
    #[arg(long, value_name = "I/N", requires = "start")]
    part: Option<Part>,
}

fn main() -> ExitCode {
    let progress = Progress::for_stderr();
    let passed = match Task::parse() {
        Task::Onsale(onsale) => onsale.run(progress),
        Task::Check { dir } => check(&dir, progress),
        Task::Demo { out } => demo(&out, progress),
        Task::Shop { out, shop } => shop.run(&out, progress).map(|()| ExitCode::SUCCESS),
    };
    passed.unwrap_or_else(|error| {
        progress.clear();
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

impl Onsale {
    fn run(&self, progress: Progress) -> Result<ExitCode> {
        let trace = self.trace()?;
        if self.write_trace {
            std::fs::create_dir_all(&self.out)?;
            trace::write(trace, BufWriter::new(File::create(self.out.join("trace.jsonl"))?))?;
            return Ok(ExitCode::SUCCESS);
        }
        let Some(network) = &self.remote.attach else {
            return local(trace, &self.tuning, &self.out, progress);
        };
        let shop = Shop::new(&Folder::open(network)?, trace.world)?;
        if self.remote.lay_out {
            shop.lay_out(progress)?;
            progress.clear();
            return Ok(ExitCode::SUCCESS);
        }

        let part = self.remote.part.unwrap_or_default();
        let start = self.remote.start.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds));
        let options = sale::Options { part, start, ..self.tuning.sale_options(progress) };
        let (script, record) = (Script::prepare(trace, &self.out)?, Record::within(&self.out));
        let run = Sale { shop: &shop, script: &script, cluster: None, options: &options }
            .play(&record, |_| Ok(()))?;
        if part.leads() {
            record.finish(&run)?;
        }
        if part.count == 1 {
            return check(&self.out, progress);
        }
        progress.clear();
        let Part { index, count } = part;
        println!(
            "part {index}/{count} is recorded, unchecked; it used {:.1} s of CPU",
            run.measured.driver_cpu_s
        );
        Ok(ExitCode::SUCCESS)
    }

    fn trace(&self) -> Result<Trace> {
        let Some(path) = &self.trace else { return self.standard.trace() };
        let file = File::open(path).with_context(|| format!("could not open {}", path.display()))?;
        trace::Reader::open(BufReader::new(file))
    }
}

impl Tuning {
    fn sale_options(&self, progress: Progress) -> sale::Options {
        let hedging = self.hedging.map_or(Hedging::default(), |hedge| match hedge {
            Hedge::OneAtATime => Hedging::OneAtATime,
            Hedge::FanOut => Hedging::FanOut,
            Hedge::Always => Hedging::Always,
        });
        let usual = sale::Options::default();
        let linger = self.linger_ms.map_or(usual.linger, Duration::from_millis);
        sale::Options { policy: Policy { hedging, ..usual.policy }, linger, progress, ..usual }
    }
}

fn local(trace: Trace, tuning: &Tuning, out: &Path, progress: Progress) -> Result<ExitCode> {
    progress.show("preparing the trace");
    let script = Script::prepare(trace, out)?;
    progress.show("building the node");
    let mut options = Stage::cluster_options(&script)?;
    options.pace.busy_ms = tuning.pace_ms;
    Stage::set(&script, options, out, progress)?.play(&script, &tuning.sale_options(progress), |_| Ok(()))?;
    check(out, progress)
}

fn check(dir: &Path, progress: Progress) -> Result<ExitCode> {
    progress.show("checking the record");
    let report = conclude(dir)?;
    progress.clear();
    println!("report: {}\n{report}", dir.join("report.html").display());
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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
    let passed = local(standard.trace()?, &Tuning::default(), out, progress)?;
    OpenShop::default().run(out, progress)?;
    Ok(passed)
}
