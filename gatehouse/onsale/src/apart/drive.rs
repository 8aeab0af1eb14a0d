//! A machine that plays some of the users.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

use super::handover::{Handover, Sender};
use super::{Plan, RECORDS_WITHIN, time_until};
use crate::buyers::Buyers;
use crate::record::{Measured, Record, Run};
use crate::sale::{Options, Part, Sale};
use crate::{Script, Shop};

/// Hosts offer their bills every second, so one that is silent for this long is gone.
const HOSTS_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the part that it played. The one that leads is left with the whole record in `out`, ready to check.
pub fn drive(plan: &Plan, name: &str, start: SystemTime, options: Options, out: &Path) -> Result<Part> {
    let (drivers, progress) = (&plan.terms.machines.drivers, options.progress);
    let index = drivers.iter().position(|driver| driver == name);
    let index = index.with_context(|| format!("the plan's drivers are {drivers:?}, not `{name}`"))?;
    let part = Part { index: index as u32, count: drivers.len() as u32 };
    let (record, handover) = (Record::within(out), Handover { plan, start });
    let deadline = plan.end(start) + RECORDS_WITHIN;
    record.clear()?;

    progress.show("preparing the users and the trace");
    let conditions = &plan.terms.conditions;
    let (shop, script) = rayon::join(
        || Shop::new(&plan.folder, plan.terms.world),
        || Script::prepare_under(conditions.clone(), plan.trace()?, out),
    );
    let script = script?.with_needed_width();
    let (shop, began) = (shop?.under(&script.conditions), Instant::now());
    if part.leads() {
        shop.lay_out(progress)?;
        shop.add_costly_cells(&script.faults)?;
    }
    let layout_s = began.elapsed().as_secs_f64();
    let start_buyers =
        |setup| Buyers::start(setup, &std::env::current_exe()?, &plan.folder, &script, part, out);
    let buyers = plan.terms.buyers.as_ref().map(start_buyers).transpose()?;
    progress.clear();
    eprintln!("{name} is ready, with {} s to spare", time_until(start).as_secs());

    let options = Options { part, start: Some(start), ..options };
    let sale = Sale { shop: &shop, script: &script, cluster: None, links: None, options: &options };
    if !part.leads() {
        let bill = sale.play_with(buyers.as_ref(), &record, |_| Ok(()))?.measured;
        handover.send((Sender::Driver, name), || bill.clone(), &record.tapes()?, deadline)?;
        return Ok(part);
    }

    let mut parts = BTreeMap::new();
    let run = sale.play_with(buyers.as_ref(), &record, |_| {
        parts = handover.gather((Sender::Driver, &drivers[1..]), (record.dir(), "rec"), deadline)?;
        Ok(())
    })?;
    progress.show("gathering the hosts' bills and logs");
    let hosts = &plan.terms.machines.hosts;
    let logs = out.join("logs");
    fs::create_dir_all(&logs)?;
    let bills = handover.gather((Sender::Host, hosts), (&logs, "log"), SystemTime::now() + HOSTS_TIMEOUT)?;
    let missing: Vec<_> = drivers[1..].iter().filter(|driver| !parts.contains_key(*driver)).collect();
    ensure!(missing.is_empty(), "the record cannot be checked without the parts of {missing:?}");

    let (drivers, mut total) = (parts.values().chain([&run.measured]), total(hosts, &bills));
    total.driver_cpu_s = drivers.clone().map(|bill| bill.driver_cpu_s).sum();
    total.driver_names = plan.terms.machines.drivers.clone();
    total.cache_budget_mib = conditions.cache_budget_mib();
    total.buyers = drivers.clone().filter_map(|bill| bill.buyers).reduce(std::ops::Add::add);
    total.crashes.extend(drivers.flat_map(|bill| bill.crashes.clone()));
    let Measured { batched_check_us, build, .. } = run.measured;
    record.finish(&Run { measured: Measured { layout_s, batched_check_us, build, ..total }, ..run })?;
    Ok(part)
}

/// Processors differ, so each host's CPU time counts in its own yardsticks.
fn total(hosts: &[String], bills: &BTreeMap<String, Measured>) -> Measured {
    let (mut total, mut yardsticks) = (Measured::default(), 0.0);
    for host in hosts {
        let Some(bill) = bills.get(host) else {
            total.crashes.push(format!("host {host} is gone, and its nodes are missing from the costs"));
            continue;
        };
        total.cores += bill.cores;
        total.replica_cpu_s += bill.replica_cpu_s;
        total.disk_read_bytes += bill.disk_read_bytes;
        total.disk_written_bytes += bill.disk_written_bytes;
        total.node_peak_rss_mib = total.node_peak_rss_mib.max(bill.node_peak_rss_mib);
        total.crashes.extend(bill.crashes.iter().cloned());
        yardsticks += bill.replica_cpu_s / bill.yardstick_us;
    }
    Measured { yardstick_us: if yardsticks > 0.0 { total.replica_cpu_s / yardsticks } else { 0.0 }, ..total }
}
