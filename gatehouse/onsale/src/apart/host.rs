//! A machine that runs nodes: it starts its own, strikes them by the wall clock, and keeps their bill.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use tess_cluster::{Cluster, Options, PageCacheEvictor};

use super::barrier::Barrier;
use super::handover::{Handover, Sender};
use super::{BILLS_WITHIN, Plan, time_until};
use crate::record::Measured;
use crate::stage::{NODES_FOLDER, Nodes};
use crate::{Stage, cost};

/// The bill is saved this often, so a power cut loses no more of it.
const BILLING_PERIOD: Duration = Duration::from_secs(1);
/// Cold files are first evicted this long before the sale, so that the layout is not slowed.
const COLD_AHEAD: Duration = Duration::from_secs(2);

/// Returns when the first driver needs the nodes no longer. Before `start`, or without one, it begins with empty disks. After it, it
/// resumes those in `data`, and leaves out the faults that are past.
pub fn host(plan: &Plan, name: &str, start: Option<SystemTime>, data: &Path) -> Result<()> {
    plan.check_start(start)?;
    let (terms, folder) = (&plan.terms, data.join(NODES_FOLDER));
    let bill_file = folder.join("bill.json");
    if start.is_none_or(|start| !time_until(start).is_zero()) {
        // Usually there is none, and what cannot be removed fails later with a better message.
        let _ = fs::remove_dir_all(&folder);
        plan.folder.copy_for(name, &folder)?;
        let (cores, yardstick_us) = (cost::cores(), cost::yardstick().as_secs_f64() * 1e6);
        save(&Measured { cores, yardstick_us, ..Measured::default() }, &bill_file)?;
    }
    let saved = fs::read(&bill_file).context("the sale has begun, and there are no nodes here to resume")?;
    let earlier: Measured = serde_json::from_slice(&saved)?;

    if terms.conditions.cold {
        PageCacheEvictor::check(&folder)?;
    }
    let options = Stage::options_for(terms.world, &terms.conditions, &terms.faults)?;
    let named_gateways =
        plan.listed_gateways()?.iter().flat_map(|it| &it.addresses).map(|it| it.ip()).collect();
    let options = Options { only_host: Some(name.into()), pace: terms.pace, named_gateways, ..options };
    let nodes = Nodes { cluster: Arc::new(Cluster::open(&folder, options)?), out: data.to_owned() };
    let cluster = &*nodes.cluster;
    let start = start.map_or_else(|| Barrier::opening(plan, (Sender::Host, name)), Ok)?;
    println!("{name}: the sale opens in {} s", time_until(start).as_secs());
    let past = start.elapsed().unwrap_or_default();
    let faults = &terms.faults[terms.faults.partition_point(|it| Duration::from_micros(it.at_us) < past)..];

    let _cold = terms.conditions.cold.then(|| {
        thread::sleep(time_until(start - COLD_AHEAD));
        cluster.keep_cold()
    });
    let mut bill = thread::scope(|scope| {
        let striking = scope.spawn(|| cluster.follow(start, faults));
        let bill = keep_bill(cluster, &earlier, start..plan.end(start), &bill_file);
        striking.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(bill)
    })?;
    let up_to_date = || {
        bill.crashes = crashes(cluster, &earlier);
        bill.clone()
    };
    let logs = Vec::from_iter(plan.folder.nodes_on(name).into_iter().map(|node| cluster.folder().log(node)));
    Handover { plan, start }.send((Sender::Host, name), up_to_date, &logs, plan.end(start) + BILLS_WITHIN)?;

    let Measured { replica_cpu_s, node_peak_rss_mib, yardstick_us, crashes, .. } = bill;
    println!(
        "{name}: {replica_cpu_s:.1} s of CPU over the trace, at most {node_peak_rss_mib:.0} MiB a node, \
         a yardstick of {yardstick_us:.1} us"
    );
    ensure!(crashes.is_empty(), "{}", crashes.join("\n"));
    Ok(())
}

/// Adds to `earlier` what the nodes use during the sale.
fn keep_bill(
    cluster: &Cluster,
    earlier: &Measured,
    sale: std::ops::Range<SystemTime>,
    file: &Path,
) -> Result<Measured> {
    thread::sleep(time_until(sale.start));
    let (before, mut bill) = (cluster.usage(), earlier.clone());
    while !time_until(sale.end).is_zero() {
        thread::sleep(time_until(sale.end).min(BILLING_PERIOD));
        let used = Measured::of_nodes(&before, &cluster.usage());
        bill.replica_cpu_s = earlier.replica_cpu_s + used.replica_cpu_s;
        bill.disk_read_bytes = earlier.disk_read_bytes + used.disk_read_bytes;
        bill.disk_written_bytes = earlier.disk_written_bytes + used.disk_written_bytes;
        bill.node_peak_rss_mib = earlier.node_peak_rss_mib.max(used.node_peak_rss_mib);
        bill.crashes = crashes(cluster, earlier);
        save(&bill, file)?;
    }
    Ok(bill)
}

fn crashes(cluster: &Cluster, earlier: &Measured) -> Vec<String> {
    let exits = cluster.unexpected_exits();
    earlier.crashes.iter().cloned().chain(exits.iter().map(ToString::to_string)).collect()
}

fn save(bill: &Measured, path: &Path) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(bill)?)?;
    file.sync_all()?;
    Ok(fs::rename(draft, path)?)
}
