//! P7 as a buyer sees it. A subnet can go on finalizing blocks that hold nobody's calls.

use std::ops::Range;

use crate::findings::{Findings, broken};
use crate::health::{DRAIN_US, Health};
use crate::load::Record;
use crate::record::{Call, Sender};
use crate::stalls::{POLL_US, was_heard};

/// How long a subnet with a quorum may answer no person's call while some are waiting.
const STARVATION_US: u64 = 7_000_000;

pub(crate) fn check(record: &Record, health: &Health, findings: &Findings) {
    for subnet in 0..record.run.world.subnets {
        let silences = silences(record, health, subnet).into_iter();
        for during in silences.flat_map(|silence| health.overdue(subnet, silence, STARVATION_US - 1)) {
            // The driver must have been hearing from the subnet, or the silence might be its own.
            let middle = during.start + STARVATION_US / 2..during.end.saturating_sub(POLL_US);
            if was_heard(record, health, subnet, middle) {
                broken!(
                    findings,
                    Finalizing,
                    "subnet {subnet} answered no waiting call during {during:?} us"
                );
            }
        }
    }
}

/// The long stretches in which some person's call was waiting for this subnet, and none was answered.
fn silences(record: &Record, health: &Health, subnet: u16) -> Vec<Range<u64>> {
    let world = &record.run.world;
    let is_ours = |call: &&Call| call.sender == Sender::Person && world.subnet_of(call.cell(world)) == subnet;
    let mut calls: Vec<_> =
        record.calls.iter().filter(is_ours).map(|call| (answered_us(call), call)).collect();
    calls.sort_unstable_by_key(|(answered_us, _)| *answered_us);

    let (mut silences, mut since_us) = (Vec::new(), 0);
    for (position, &(next_us, _)) in calls.iter().enumerate() {
        // A call that was never answered has waited at least until the end of the trace.
        let until_us = if next_us == u64::MAX { record.run.end_us } else { next_us };
        if until_us >= since_us + STARVATION_US {
            let waiting = calls[position..].iter().map(|(_, call)| *call);
            let waiting = waiting.filter(|call| !waits_for_another(record, health, call, until_us));
            let first_sent_us = waiting.map(|call| call.sent_us).min();
            silences.extend(first_sent_us.map(|sent_us| sent_us.max(since_us)..until_us));
        }
        since_us = until_us;
    }
    silences
}

fn answered_us(call: &Call) -> u64 {
    call.outcome.as_ref().map_or(u64::MAX, |outcome| outcome.verified_us)
}

/// Whether the call needs a second subnet, and trouble at either end may have held up the stream between them.
fn waits_for_another(record: &Record, health: &Health, call: &Call, until_us: u64) -> bool {
    let world = &record.run.world;
    let subnets: Vec<_> = call.route(world).into_iter().map(|cell| world.subnet_of(cell)).collect();
    let during = call.sent_us.saturating_sub(DRAIN_US)..=until_us;
    subnets.iter().any(|subnet| *subnet != subnets[0])
        && subnets.iter().any(|subnet| health.was_in_trouble(*subnet, during.clone()))
}
