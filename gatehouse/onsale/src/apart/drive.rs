//! A machine that plays some of the users.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context, Result};

use super::barrier::Barrier;
use super::handover::{Handover, Sender};
use super::{ENDS_WITHIN, Plan, RECORDS_WITHIN, time_until};
use crate::buyers::Buyers;
use crate::record::{Measured, Record, Run};
use crate::sale::{Options, Part, Sale};
use crate::{Report, Script, Shop};

/// Hosts offer their bills every second, so one that is silent for this long is gone. They also send their logs meanwhile.
const HOSTS_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the first driver waits for the others once it is at rest, and again after its final reads. All the machines stand idle meanwhile.
const STRAGGLERS_WITHIN: Duration = Duration::from_secs(60);
/// How long the sale waits for a node that the layout has left behind.
const CURRENT_WITHIN: Duration = Duration::from_secs(180);
/// From when all are ready until the sale opens. The nodes finish what the layout left them to do, and the drivers connect.
const SETTLING: Duration = Duration::from_secs(8);

/// Returns the part that it played. The one that leads is left with all the parts that it could gather in `out`.
pub fn drive(
    plan: &Plan,
    name: &str,
    start: Option<SystemTime>,
    options: Options,
    out: &Path,
) -> Result<Part> {
    plan.check_start(start)?;
    let (drivers, progress) = (&plan.terms.machines.drivers, options.progress);
    let index = drivers.iter().position(|driver| driver == name);
    let index = index.with_context(|| format!("the plan's drivers are {drivers:?}, not `{name}`"))?;
    let (part, record) = (Part { index: index as u32, count: drivers.len() as u32 }, Record::within(out));
    record.clear()?;

    progress.show("preparing the users and the trace");
    let (conditions, began) = (&plan.terms.conditions, Instant::now());
    let note = |what: &str| progress.show(&format!("{what} after {:.1} s", began.elapsed().as_secs_f64()));
    // A long trace takes as long to draw as its world to lay out, and only one core.
    let (script, shop, mut barrier, layout_s) = thread::scope(|scope| {
        let script = scope.spawn(|| {
            Script::prepare_for(part, conditions.clone(), plan.trace()?, out)
                .inspect(|_| note("the trace is ready"))
        });
        let shop = Shop::for_part(&plan.folder, plan.terms.world, part)?.under(conditions);
        note("the users are ready");
        let mut barrier = Barrier::join(plan, (Sender::Driver, name), start.is_none())?;
        note("all machines have come");
        let began = Instant::now();
        shop.lay_out(progress)?;
        note("its subnets are laid out");
        for node in shop.wait_until_current(CURRENT_WITHIN, progress)? {
            eprintln!(
                "warning: node {node} lacks some of the layout, and so begins the sale as a faulty one"
            );
        }
        barrier.wait().context("the world was not laid out")?;
        if part.leads() {
            shop.add_costly_cells(&plan.terms.faults)?;
        }
        let layout_s = began.elapsed().as_secs_f64();
        let script = script.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        anyhow::Ok((script, shop, barrier, layout_s))
    })?;
    let (program, listed) = (std::env::current_exe()?, plan.listed_gateways()?);
    let start_buyers = |setup| Buyers::start_with(listed, setup, &program, &plan.folder, &script, part, out);
    let buyers = plan.terms.buyers.as_ref().map(start_buyers).transpose()?;
    let agreed = barrier.wait_and_add(SETTLING + buyers.as_ref().map_or(Duration::ZERO, Buyers::warm_up))?;
    let start = start.unwrap_or(agreed);
    barrier.open(STRAGGLERS_WITHIN)?;
    progress.clear();
    eprintln!("{name} is ready, with {} s to spare", time_until(start).as_secs());

    let options = Options { part, start: Some(start), ends_within: Some(ENDS_WITHIN), ..options };
    let sale = Sale { shop: &shop, script: &script, cluster: None, links: None, options: &options };
    // A driver that has failed spoils the record, but the others' waits and the hosts' logs are still worth having.
    let mut wait_for_drivers = || _ = barrier.wait().inspect_err(|error| eprintln!("warning: {error:#}"));
    let run = sale.play_with(buyers.as_ref(), &record, |_| {
        wait_for_drivers();
        Ok(())
    })?;
    note("the final reads are made");
    wait_for_drivers();
    record.finish(&run)?;
    eprintln!("{name}'s own users:\n{}", Report::of_those(&record, |_| true)?);

    let (handover, deadline) = (Handover { plan, start }, SystemTime::now() + RECORDS_WITHIN);
    if !part.leads() {
        handover.send((Sender::Driver, name), || run.measured.clone(), &record.tapes()?, deadline)?;
        return Ok(part);
    }
    progress.show("gathering the hosts' bills and logs");
    let (hosts, logs) = (&plan.terms.machines.hosts, out.join("logs"));
    fs::create_dir_all(&logs)?;
    let bills = handover.gather((Sender::Host, hosts), (&logs, "log"), SystemTime::now() + HOSTS_TIMEOUT)?;
    let (gateway_hosts, soon) = (&plan.terms.machines.gateway_hosts, SystemTime::now() + HOSTS_TIMEOUT);
    let gateways = handover.gather((Sender::Gateways, gateway_hosts), (&logs, "gateway-log"), soon)?;
    note("the hosts are done");
    let others = Vec::from_iter(drivers[1..].iter().filter(|driver| barrier.has_driver(driver)).cloned());
    let parts = handover.gather((Sender::Driver, &others), (record.dir(), "rec"), deadline)?;
    note("the records are gathered");
    let lost = drivers[1..].iter().filter(|driver| !parts.contains_key(*driver));

    let (drivers, mut total) = (parts.values().chain([&run.measured]), total(hosts, &bills));
    total.driver_cpu_s = drivers.clone().map(|bill| bill.driver_cpu_s).sum();
    total.missing = lost.map(|driver| format!("the part of driver {driver}")).collect();
    total.missing.extend(drivers.clone().flat_map(|bill| bill.missing.clone()));
    total.driver_names = plan.terms.machines.drivers.clone();
    total.cache_budget_mib = conditions.cache_budget_mib();
    let others = drivers.chain(gateways.values());
    total.buyers = others.clone().filter_map(|bill| bill.buyers).reduce(std::ops::Add::add);
    total.crashes.extend(others.flat_map(|bill| bill.crashes.clone()));
    let gone = gateway_hosts.iter().filter(|host| !gateways.contains_key(*host));
    total
        .crashes
        .extend(gone.map(|host| format!("gateway host {host} is gone, and is missing from the costs")));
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
