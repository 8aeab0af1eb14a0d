//! Twenty minutes of calls that rewrite existing keys. Memory and disk must level off.
//!
//! Both rise and fall with each checkpoint, so a quarter is judged by its mean and by its peak, node by node.

use std::fmt::Write;
use std::time::Instant;
use std::{fs, thread};

use anyhow::Result;
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::trace::{Action, Event, Line, Op, Trace, World};
use tess_cluster::Cluster;

use super::DRIFT_PERCENT_MAX;
use crate::{Drill, Figures};

/// Few enough that each has all its nonces and tickets well before the second quarter.
const USERS_MAX: u32 = 10_000;

/// Megabytes, for each second and node.
#[derive(Default)]
struct Samples {
    memory: Vec<Vec<f64>>,
    disk: Vec<Vec<f64>>,
}

pub(super) fn run(drill: &Drill) -> Result<Figures> {
    let standard = drill.standard(1, drill.pick(20 * 60, 8));
    let world = World { users: standard.world().users.min(USERS_MAX), ..standard.world() };
    let (script, stage) = drill.stage(of_regulars(standard.trace_in(world)?), |_| {})?;

    let mut samples = Samples::default();
    stage.play(&script, &drill.sale_options(), |clock| {
        samples = Samples::take(&stage.cluster, clock, standard.seconds);
        Ok(fs::write(drill.out.join("samples.csv"), samples.csv()?)?)
    })?;

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.add("calls answered", report.answered_calls_per_s, "a second");
    compare_quarters("memory", &samples.memory, &mut figures);
    compare_quarters("disk", &samples.disk, &mut figures);
    Ok(figures)
}

/// A user's first call to a cell adds a nonce to the state, so each calls only the hot section and one other.
fn of_regulars(Trace { world, lines }: Trace) -> Trace {
    let lines = lines.map(move |mut line| {
        if let Ok(Line::Event(Event { user, action: Action::Call(op), .. })) = &mut line
            && let Op::Hold { section, .. }
            | Op::Release { section, .. }
            | Op::Buy { section, .. }
            | Op::Give { section, .. } = op
            && *section != 0
        {
            *section = *user % world.sections;
        }
        line
    });
    Trace { world, lines: Box::new(lines) }
}

impl Samples {
    fn take(cluster: &Cluster, clock: Clock, seconds: u64) -> Self {
        let mut samples = Self::default();
        for second in 0..seconds {
            thread::sleep(clock.instant(second * 1_000_000).saturating_duration_since(Instant::now()));
            let nodes = cluster.usage();
            samples.memory.push(nodes.iter().map(|usage| usage.rss_bytes as f64 / 1e6).collect());
            samples
                .disk
                .push(nodes.iter().map(|usage| cluster.disk_bytes(usage.node) as f64 / 1e6).collect());
        }
        samples
    }

    fn csv(&self) -> Result<String> {
        let mut text = String::from("second,node,memory_mb,disk_mb\n");
        for (second, (memory, disk)) in self.memory.iter().zip(&self.disk).enumerate() {
            for (node, (memory, disk)) in memory.iter().zip(disk).enumerate() {
                writeln!(text, "{second},{node},{memory:.1},{disk:.1}")?;
            }
        }
        Ok(text)
    }
}

fn compare_quarters(what: &str, samples: &[Vec<f64>], figures: &mut Figures) {
    let quarter = |index: usize, node: usize| {
        let seconds = &samples[index * samples.len() / 4..(index + 1) * samples.len() / 4];
        let values = seconds.iter().map(|nodes| nodes[node]);
        [values.clone().sum::<f64>() / seconds.len() as f64, values.fold(0.0, f64::max)]
    };
    for (index, measure) in ["mean", "peak"].into_iter().enumerate() {
        let drift = |(second, last): &(f64, f64)| 100.0 * (last - second).abs() / second;
        let nodes = (0..samples[0].len()).map(|node| (quarter(1, node)[index], quarter(3, node)[index]));
        let worst = nodes.max_by(|a, b| drift(a).total_cmp(&drift(b))).expect("a subnet has nodes");
        let name = |figure| format!("{measure} {what}, worst node: {figure}");
        figures.add(name("second quarter"), worst.0, "MB");
        figures.add(name("last quarter"), worst.1, "MB");
        figures.add(name("difference"), drift(&worst), "%").in_full().at_most(DRIFT_PERCENT_MAX);
    }
}
