//! A machine that runs gateways, which every buyer of every driver knows.

use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::barrier::Barrier;
use super::handover::{Handover, Sender};
use super::{BILLS_WITHIN, Plan};
use crate::buyers::{Fleet, Machine};
use crate::cost;
use crate::record::Measured;
use crate::sale::Clock;

/// Returns when the first driver has taken its bill.
pub fn gateways(plan: &Plan, name: &str, start: Option<SystemTime>) -> Result<()> {
    plan.check_start(start)?;
    let (terms, hosts) = (&plan.terms, &plan.terms.machines.gateway_hosts);
    let index = hosts.iter().position(|host| host == name);
    let index = index.with_context(|| format!("the plan's gateway hosts are {hosts:?}, not `{name}`"))?;
    let setup = terms.buyers.as_ref().context("the plan has no buyers")?;
    let yardstick_us = cost::yardstick().as_secs_f64() * 1e6;
    let (users, shared_tls) = (terms.world.users.into(), Some(plan.gateways_tls()));
    let machine = Machine { host: name.into(), index, count: hosts.len(), users, shared_tls };
    let fleet =
        Fleet::start_with(&plan.folder, &setup.binary()?, plan.gateways_a_host(), setup, None, machine)?;
    let start = start.map_or_else(|| Barrier::opening(plan, (Sender::Gateways, name)), Ok)?;
    let clock =
        Clock::starting_at(start).context("the time to start passed before the gateways were ready")?;
    eprintln!("{name} is ready, with {} s to spare", (clock.instant(0) - Instant::now()).as_secs());

    let fleet = Mutex::new(fleet);
    let usage = Fleet::serve_sale(&fleet, setup, clock, terms.end_us)?.in_yardsticks(yardstick_us);
    let mut fleet = fleet.into_inner();
    let logs = Vec::from_iter(fleet.gateways().iter().map(|gateway| gateway.log()));
    let mut bill = || {
        let crashes = fleet.gateways().iter_mut().filter_map(|gateway| gateway.exit()).collect();
        Measured { buyers: Some(usage), crashes, ..Measured::default() }
    };
    Handover { plan, start }.send(
        (Sender::Gateways, name),
        &mut bill,
        &logs,
        plan.end(start) + BILLS_WITHIN,
    )?;

    println!(
        "{name}: {:.1} s of CPU over the trace, a yardstick of {yardstick_us:.1} us",
        usage.gateway_cpu_s
    );
    let crashes = bill().crashes;
    ensure!(crashes.is_empty(), "{}", crashes.join("\n"));
    Ok(())
}
