//! Four nodes with 4 GB of state each, in 1 GB of memory. Calls rewrite rows drawn evenly from all of it, at 2,000
//! a second, and the standard on-sale runs beside them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc;
use std::time::Instant;
use std::{fs, thread};

use anyhow::Result;
use gatehouse_onsale::Standard;
use gatehouse_onsale::report::{Waits, first_row_ms};
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::trace::Kind;
use tess_cluster::Fault;

use crate::archive::Archive;
use crate::nodes::{self, TIMEOUT};
use crate::{Drill, Figures};

const MEMORY_MB_MAX: f64 = 1_000.0;

/// One call, and the edition that it was told it had written.
struct Revision {
    row: u32,
    due_us: u64,
    sent_us: u64,
    ended_us: u64,
    edition: Result<u64>,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    // Long enough for the memory to fill with rows, and for several checkpoints on each node.
    let standard = Standard { nodes: 4, ..drill.standard(1, drill.pick(120, 5)) };
    let (script, stage) =
        drill.stage(standard.trace()?, |options| options.memory_budget_mib = Some(drill.pick(512, 4)))?;
    let state_bytes = drill.pick(4_000_000_000, 20_000_000);
    let archive = Archive::lay_out(&stage, state_bytes, drill.progress)?;

    let mut revisions = Vec::new();
    stage.play(&script, &drill.sale_options(), |clock| {
        revisions = revise_evenly(&archive, clock, drill.pick(2_000.0, 100.0), script.end_us)?;
        Ok(())
    })?;

    let mut figures = drill.figures();
    let disk_bytes = (0..4).map(|index| stage.cluster.disk_bytes(nodes::node(index)));
    figures.add("least on a node's disk", disk_bytes.min().unwrap_or(0) as f64 / 1e6, "MB");
    let peak_bytes = stage.cluster.usage().iter().map(|usage| usage.peak_rss_bytes).max().unwrap_or(0);
    figures.add("peak memory, filling included", peak_bytes as f64 / 1e6, "MB").at_most(MEMORY_MB_MAX);

    nodes::strike(&stage.cluster, 0, Fault::Kill)?;
    let killed = Instant::now();
    nodes::strike(&stage.cluster, 0, Fault::Start)?;
    stage.cluster.wait_ready(TIMEOUT, |_, _| {})?;
    figures.add("from start to serving", killed.elapsed().as_secs_f64(), "s").in_full().at_most(10.0);

    let report = drill.conclude(stage, &mut figures)?;
    judge(&revisions, &mut figures);
    save_waits(&revisions, &drill.out.join("revisions.csv"))?;
    figures.waits(&report, 1);
    Ok(figures)
}

/// Open loop, with random arrivals.
fn revise_evenly(archive: &Archive, clock: Clock, calls_per_s: f64, end_us: u64) -> Result<Vec<Revision>> {
    let (mut rng, mut due_us) = (fastrand::Rng::with_seed(1), 0);
    let (ended, revisions) = mpsc::channel();
    loop {
        due_us += (-1e6 / calls_per_s * (1.0 - rng.f64()).ln()) as u64;
        if due_us >= end_us {
            drop(ended);
            return Ok(revisions.into_iter().collect());
        }
        thread::sleep(clock.instant(due_us).saturating_duration_since(Instant::now()));
        let (user, row, sent_us, ended) =
            (rng.u32(..), rng.u32(..archive.rows), clock.now_us(), ended.clone());
        archive.revise_row(user, row, move |edition| {
            let _ = ended.send(Revision { row, due_us, sent_us, ended_us: clock.now_us(), edition });
        })?;
    }
}

fn judge(revisions: &[Revision], figures: &mut Figures) {
    let (mut waits, mut editions) = (Waits::default(), BTreeMap::<_, Vec<_>>::new());
    for Revision { row, due_us, ended_us, edition, .. } in revisions {
        waits.add(*due_us, edition.is_ok().then_some(*ended_us));
        editions.entry(*row).or_default().extend(edition.as_ref().ok().copied());
    }
    figures.add("revisions", revisions.len() as f64, "");
    let errors = revisions.iter().filter_map(|revision| revision.edition.as_ref().err());
    figures.none_of("revisions that failed", errors.map(|error| format!("{error:#}")));

    // The filling wrote edition 1. Any other sequence means a write that was lost, or made twice.
    editions.values_mut().for_each(|editions| editions.sort_unstable());
    editions.retain(|_, editions| !editions.iter().copied().eq((2..).take(editions.len())));
    figures.none_of("rows out of sequence", editions.iter().map(|(row, seen)| format!("{row}: {seen:?}")));

    let spread = waits.spread();
    let [p50_ms, p99_ms] =
        [spread.p50_ms, spread.worst_window_p99_ms].map(|wait| wait.ms().unwrap_or(f64::INFINITY));
    figures.add("revise: p50", p50_ms, "ms");
    let target_ms = first_row_ms(Kind::Hold) as f64;
    figures.add("revise: p99 in the worst window", p99_ms, "ms").in_full().at_most(target_ms);
}

fn save_waits(revisions: &[Revision], path: &Path) -> Result<()> {
    let lines = revisions.iter().map(|it| format!("{},{},{}\n", it.due_us, it.sent_us, it.ended_us));
    Ok(fs::write(path, format!("due_us,sent_us,ended_us\n{}", lines.collect::<String>()))?)
}
