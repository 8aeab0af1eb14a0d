//! P7 as a buyer sees it. A subnet can go on finalizing blocks that hold nobody's calls.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::health::{DRAIN_US, Health};
use crate::load::Record;
use crate::record::Sender;
use crate::sorter::{Sortable, Sorter, Writer};
use crate::stalls::{POLL_US, was_heard};

/// How long a subnet with a quorum may answer no person's call while some are waiting.
const STARVATION_US: u64 = 7_000_000;

/// One person's call.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wait {
    subnet: u16,
    /// It is `u64::MAX` if the call never was.
    answered_us: u64,
    sent_us: u64,
    other_subnets: Vec<u16>,
}

impl Sortable for Wait {
    type Key = u64;

    fn group(&self) -> u64 {
        self.subnet.into()
    }

    fn key(&self) -> u64 {
        self.answered_us
    }
}

struct Silence {
    subnet: u16,
    during: Range<u64>,
    /// The `answered_us` of the call that ended it.
    next_us: u64,
    /// Of the calls that were still waiting for this subnet then. It is `u64::MAX` if there were none.
    first_sent_us: AtomicU64,
}

pub(crate) fn note_waits(batch: &Batch, waits: &mut Writer<Wait>) -> Result<()> {
    let world = &batch.run.world;
    batch.calls.iter().filter(|call| call.sender == Sender::Person).try_for_each(|call| {
        let subnet = world.subnet_of(call.cell(world));
        let subnets = call.route(world).into_iter().map(|cell| world.subnet_of(cell));
        let heard = call.outcome.as_ref().filter(|outcome| outcome.was_heard());
        let answered_us = heard.map_or(u64::MAX, |outcome| outcome.verified_us);
        waits.push(&Wait {
            subnet,
            answered_us,
            sent_us: call.sent_us,
            other_subnets: subnets.filter(|other| *other != subnet).collect(),
        })
    })
}

pub(crate) fn check(
    record: &Record,
    waits: &Sorter<Wait>,
    health: &Health,
    findings: &Findings,
) -> Result<()> {
    let silences = silences(record, waits)?;
    if silences.is_empty() {
        return Ok(());
    }
    waits.each_shard(|waits| {
        for wait in waits {
            let wait = wait?;
            let outlasted =
                silences.iter().filter(|it| it.subnet == wait.subnet && it.next_us <= wait.answered_us);
            for silence in outlasted.filter(|silence| !wait.is_for_another(health, silence.during.end)) {
                silence.first_sent_us.fetch_min(wait.sent_us, Ordering::Relaxed);
            }
        }
        Ok(())
    })?;
    for Silence { subnet, during, first_sent_us, .. } in silences {
        let waited = first_sent_us.into_inner().clamp(during.start, during.end)..during.end;
        for during in health.overdue(subnet, waited, STARVATION_US - 1) {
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
    Ok(())
}

/// The long stretches in which a subnet answered no person's call.
fn silences(record: &Record, waits: &Sorter<Wait>) -> Result<Vec<Silence>> {
    let silences = Mutex::new(Vec::new());
    waits.each_shard(|waits| {
        let mut latest_us = vec![0; record.run.world.subnets.into()];
        for wait in waits {
            let Wait { subnet, answered_us: next_us, .. } = wait?;
            // A call that was never answered has waited at least until the end of the trace.
            let until_us = if next_us == u64::MAX { record.run.end_us } else { next_us };
            let since_us = std::mem::replace(&mut latest_us[usize::from(subnet)], until_us);
            if until_us >= since_us + STARVATION_US {
                silences.lock().push(Silence {
                    subnet,
                    during: since_us..until_us,
                    next_us,
                    first_sent_us: u64::MAX.into(),
                });
            }
        }
        Ok(())
    })?;
    Ok(silences.into_inner())
}

impl Wait {
    /// Whether the call needs a second subnet, and trouble at either end may have held up the stream between them.
    fn is_for_another(&self, health: &Health, until_us: u64) -> bool {
        let during = self.sent_us.saturating_sub(DRAIN_US)..=until_us;
        !self.other_subnets.is_empty()
            && self
                .other_subnets
                .iter()
                .chain([&self.subnet])
                .any(|subnet| health.was_in_trouble(*subnet, during.clone()))
    }
}
