//! P7 by the clients' clock. Block times cannot show every stall: rounds may go on while nothing is finalized, and
//! then their blocks, once they are, fill the gap.

use std::collections::HashMap;
use std::ops::Range;

use crate::batch::Batch;
use crate::blocks::{SKEW_US, STALL_US};
use crate::findings::{Findings, broken};
use crate::health::Health;
use crate::load::Record;
use crate::record::Reply;

/// The driver asks every node once a second.
pub(crate) const POLL_US: u64 = 1_000_000;

/// The driver must have been hearing from the subnet, or the stall might be its own.
pub(crate) fn check(record: &Record, verified: FirstVerified, health: &Health, findings: &Findings) {
    for (subnet, gap) in verified.gaps(record) {
        for during in health.overdue(subnet, gap, STALL_US) {
            if was_heard(
                record,
                health,
                subnet,
                during.start + STALL_US + SKEW_US..during.end.saturating_sub(POLL_US),
            ) {
                broken!(findings, Finalizing, "subnet {subnet} certified nothing new during {during:?} us");
            }
        }
    }
}

/// Whether the driver asked the subnet for its newest certificate, and got one, within that time. A delayed node may answer
/// later than the driver waits, so of such a node it is enough that it was asked.
pub(crate) fn was_heard(record: &Record, health: &Health, subnet: u16, during: Range<u64>) -> bool {
    record.asked.iter().any(|asked| {
        (asked.subnet, asked.height) == (subnet, None)
            && asked.asked_us > during.start
            && asked.answered_us < during.end
            && (matches!(asked.reply, Reply::Certified { .. })
                || health.was_delayed(subnet, asked.node, asked.asked_us..=asked.answered_us))
    })
}

/// The longest that a subnet had a sound quorum, and no client verified a new height of it.
pub(crate) fn longest_us(record: &Record, verified: FirstVerified, health: &Health) -> u64 {
    let stalls =
        verified.gaps(record).into_iter().flat_map(|(subnet, gap)| health.spans_with_quorum(subnet, gap));
    stalls.map(|stall| stall.end - stall.start).max().unwrap_or(0)
}

/// By subnet and height, when a client first verified that height.
#[derive(Default)]
pub(crate) struct FirstVerified(HashMap<(u16, u64), u64>);

impl FirstVerified {
    pub(crate) fn add(&mut self, batch: &Batch) {
        let outcomes = batch.calls.iter().filter_map(|call| call.outcome.as_ref());
        for outcome in outcomes.filter(|outcome| outcome.was_heard()) {
            self.note(outcome.subnet, outcome.certified_height, outcome.verified_us);
        }
        for answer in batch.reads.iter().filter_map(|read| read.answer.as_ref()) {
            self.note(answer.at.subnet, answer.at.height, answer.verified_us);
        }
    }

    fn note(&mut self, subnet: u16, height: u64, at_us: u64) {
        self.0.entry((subnet, height)).and_modify(|first| *first = at_us.min(*first)).or_insert(at_us);
    }

    /// For each subnet, the times from when a client verified a new height until one verified the next.
    fn gaps(mut self, record: &Record) -> Vec<(u16, Range<u64>)> {
        for asked in &record.asked {
            if let Reply::Certified { height, .. } = asked.reply {
                self.note(asked.subnet, height, asked.answered_us);
            }
        }
        let sightings = self.0.into_iter().map(|((subnet, height), at_us)| (subnet, at_us, height));
        let mut sightings: Vec<_> =
            sightings.filter(|(subnet, ..)| *subnet < record.run.world.subnets).collect();
        sightings.sort_unstable();

        let mut gaps = Vec::new();
        for sightings in sightings.chunk_by(|a, b| a.0 == b.0) {
            let (subnet, mut since_us, mut newest) = sightings[0];
            for &(_, at_us, height) in sightings {
                if height > newest {
                    gaps.push((subnet, since_us..at_us));
                    (since_us, newest) = (at_us, height);
                }
            }
        }
        gaps
    }
}
