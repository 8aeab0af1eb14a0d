//! In mid-sale, a network changes its governors, members, subnets and release. Every step goes through `tess`.

mod added_subnet;
mod governors;
mod members;
mod release;

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use gatehouse_onsale::Stage;
use gatehouse_onsale::report::Report;
use gatehouse_onsale::sale::Clock;
use tess_cluster::{Binary, Cluster, Folder};
use tess_protocol::NodeId;
use tess_protocol::api::Phase;

use crate::nodes::eventually;
use crate::{Drill, Figures};

const WAIT_MS_MAX: f64 = 2_500.0;

type Scenario = fn(&Drill, &mut Figures) -> Result<()>;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut all = drill.figures();
    let scenarios: [(_, Scenario); _] = [
        ("members", members::replace_all),
        ("lost-machines", members::restore_lost_machines),
        ("release", release::run),
    ];
    for (name, scenario) in drill.chosen(&scenarios)? {
        let mut figures = drill.figures();
        scenario(&drill.act(name), &mut figures)?;
        all.include(name, figures);
    }
    Ok(all)
}

fn add_longest_waits(report: &Report, figures: &mut Figures) {
    for (kind, op) in report.ops.iter().filter(|(_, op)| op.count > 0) {
        let longest = op.waits.max_ms.ms().unwrap_or(f64::INFINITY);
        figures.add(format!("{}: longest wait", kind.name()), longest, "ms").in_full().at_most(WAIT_MS_MAX);
    }
}

fn sale(
    drill: &Drill,
    seconds: u64,
    figures: &mut Figures,
    change: impl FnOnce(&Stage, Clock, &mut Figures) -> Result<()> + Send,
) -> Result<Report> {
    let seconds = drill.pick(seconds, 15);
    let (script, stage) = drill.stage(drill.standard(2, seconds).trace()?, |_| {})?;
    stage.play(&script, &drill.sale_options(), |clock| {
        sleep(clock.instant(1_000_000).saturating_duration_since(Instant::now()));
        change(&stage, clock, figures)?;
        figures
            .add("all changes are made after", clock.now_us() as f64 / 1e6, "s")
            .in_full()
            .at_most(seconds as f64);
        Ok(())
    })?;
    drill.conclude(stage, figures)
}

/// Until each of these nodes has served with that value of a metric.
fn wait_for(
    cluster: &Cluster,
    mut nodes: impl Iterator<Item = NodeId>,
    metric: &str,
    value: u64,
) -> Result<()> {
    cluster.settle();
    nodes.try_for_each(|node| {
        eventually(&format!("node {node} serving with {metric} at {value}"), || {
            Ok(cluster
                .status(node)
                .is_ok_and(|it| it.phase == Phase::Serving && it.metric(metric) == Some(value)))
        })
    })
}

fn tess(folder: &Folder, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<String> {
    tess_in(folder.path(), words)
}

fn tess_in(folder: &Path, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<String> {
    output_of(
        Command::new(Binary::Tess.build()?.canonicalize()?)
            .current_dir(folder)
            .args(words)
            .args(["--dir", "."]),
    )
}

fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Has every operator take the same step at once.
fn all_at_once<T: Sync, R: Send>(operators: &[T], step: impl Fn(&T) -> Result<R> + Sync) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(operators.iter().map(|operator| scope.spawn(|| step(operator))));
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
    })
}
