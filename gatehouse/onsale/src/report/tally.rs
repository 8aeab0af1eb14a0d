//! One pass over a record, keeping only the numbers that the report is made from.

use std::collections::BTreeMap;

use anyhow::Result;
use rayon::prelude::*;

use super::waits::Waits;
use crate::record::{Asked, CatchUp, Entry, GRACE_US, Outcome, Read, Record, Reply, Run, Verdict};
use crate::trace::{Kind, Sender};

#[derive(Default)]
pub(super) struct Tally {
    pub(super) ops: [OpTally; Kind::ALL.len()],
    pub(super) sites: Vec<[Waits; Kind::ALL.len()]>,
    /// From due to sent.
    pub(super) lateness: Waits,
    pub(super) bot_events: u64,
    pub(super) bot_calls_run: u64,
    pub(super) forged_calls: u64,
    /// By subnet and second: the lowest and highest of its nodes' newest heights.
    pub(super) heights: BTreeMap<(u16, u64), (u64, u64)>,
    pub(super) catch_ups: Vec<CatchUp>,
    /// By subnet and millisecond: the highest height at which a step of an outcome verified then had run.
    verified: Vec<Vec<u64>>,
    /// The subnet, height and due millisecond of each answered read.
    reads: Vec<(u16, u64, u32)>,
}

#[derive(Default)]
pub(super) struct OpTally {
    pub(super) waits: Waits,
    pub(super) succeeded: u64,
    pub(super) refused: u64,
    pub(super) busy: u64,
}

impl Tally {
    pub(super) fn of(record: &Record, run: &Run, counts: impl Fn(&Entry) -> bool + Sync) -> Result<Self> {
        let tallies = record.readers()?.into_par_iter().map(|entries| {
            let mut tally = Self::default();
            for entry in entries {
                let entry = entry?;
                if counts(&entry) {
                    tally.add(run, entry);
                }
            }
            Ok(tally)
        });
        tallies.try_reduce(Self::default, |a, b| Ok(a.merge(b)))
    }

    fn add(&mut self, run: &Run, entry: Entry) {
        match entry {
            Entry::Call(call) if call.sender == Sender::Person => {
                self.add_call(run, call.user, call.op.kind(), call.due_us, call.sent_us, call.outcome);
            }
            Entry::Resend(resend) if resend.sender == Sender::Person => {
                self.add_call(run, resend.user, resend.kind, resend.due_us, resend.sent_us, resend.outcome);
            }
            Entry::Read(read) if read.sender == Sender::Person => self.add_read(run, read),
            Entry::Call(call) if call.sender == Sender::Forger => self.forged_calls += 1,
            Entry::Call(call) => {
                self.bot_events += 1;
                self.bot_calls_run += u64::from(call.outcome.is_some());
            }
            Entry::Resend(_) | Entry::Read(_) => self.bot_events += 1,
            Entry::Certificate(Asked {
                subnet,
                height: None,
                asked_us,
                reply: Reply::Certified { height, .. },
                ..
            }) => self.widen((subnet, asked_us / 1_000_000), (height, height)),
            Entry::CatchUp(catch_up) => self.catch_ups.push(catch_up),
            Entry::Certificate(_) | Entry::Final(_) | Entry::WrongRoot(_) => {}
        }
    }

    fn add_call(
        &mut self,
        run: &Run,
        user: u32,
        kind: Kind,
        due_us: u64,
        sent_us: u64,
        outcome: Option<Outcome>,
    ) {
        let outcome = outcome.filter(|outcome| outcome.verified_us <= run.end_us + GRACE_US);
        self.lateness.add(due_us, Some(sent_us));
        let op = self.add_wait(run, user, kind, due_us, outcome.as_ref().map(|outcome| outcome.verified_us));
        let Some(Outcome { verified_us, verdict, steps, .. }) = outcome else { return };
        *if verdict.is_success() { &mut op.succeeded } else { &mut op.refused } += 1;
        op.busy += u64::from(verdict == Verdict::Busy);
        for step in steps {
            self.raise(run.world.subnet_of(step.cell).0.into(), (verified_us / 1_000) as usize, step.height);
        }
    }

    fn add_read(&mut self, run: &Run, read: Read) {
        let answer = read.answer.filter(|answer| answer.verified_us <= run.end_us + GRACE_US);
        self.lateness.add(read.due_us, Some(read.sent_us));
        let kind = if read.section.is_some() { Kind::Look } else { Kind::Tickets };
        let op = self.add_wait(
            run,
            read.user,
            kind,
            read.due_us,
            answer.as_ref().map(|answer| answer.verified_us),
        );
        if let Some(answer) = answer {
            op.succeeded += 1;
            self.reads.push((answer.at.subnet, answer.at.height, (read.due_us / 1_000) as u32));
        }
    }

    fn add_wait(
        &mut self,
        run: &Run,
        user: u32,
        kind: Kind,
        due_us: u64,
        ended_us: Option<u64>,
    ) -> &mut OpTally {
        if let Some(site) = run.conditions.site_of(user) {
            super::slot(&mut self.sites, site)[kind as usize].add(due_us, ended_us);
        }
        self.ops[kind as usize].waits.add(due_us, ended_us);
        &mut self.ops[kind as usize]
    }

    fn raise(&mut self, subnet: usize, at_ms: usize, height: u64) {
        let highest = super::slot(super::slot(&mut self.verified, subnet), at_ms);
        *highest = height.max(*highest);
    }

    fn widen(&mut self, at: (u16, u64), (low, high): (u64, u64)) {
        let span = self.heights.entry(at).or_insert((low, high));
        *span = (span.0.min(low), span.1.max(high));
    }

    fn merge(mut self, other: Self) -> Self {
        for (op, other) in self.ops.iter_mut().zip(other.ops) {
            op.waits.merge(other.waits);
            op.succeeded += other.succeeded;
            op.refused += other.refused;
            op.busy += other.busy;
        }
        for (site, ops) in other.sites.into_iter().enumerate() {
            super::slot(&mut self.sites, site)
                .iter_mut()
                .zip(ops)
                .for_each(|(ours, theirs)| ours.merge(theirs));
        }
        self.lateness.merge(other.lateness);
        self.bot_events += other.bot_events;
        self.bot_calls_run += other.bot_calls_run;
        self.forged_calls += other.forged_calls;
        other.heights.into_iter().for_each(|(at, span)| self.widen(at, span));
        self.catch_ups.extend(other.catch_ups);
        for (subnet, heights) in other.verified.into_iter().enumerate() {
            heights.into_iter().enumerate().for_each(|(at_ms, height)| self.raise(subnet, at_ms, height));
        }
        self.reads.extend(other.reads);
        self
    }

    /// Reads at or above every step on their subnet that anyone had verified `allowance_ms` before they were
    /// due. That is stricter than it need be: it counts steps in cells other than the one read.
    pub(super) fn fresh_reads(&mut self, allowance_ms: u32) -> u64 {
        for heights in &mut self.verified {
            (1..heights.len()).for_each(|at_ms| heights[at_ms] = heights[at_ms].max(heights[at_ms - 1]));
        }
        let owed = |subnet: u16, due_ms: u32| {
            let heights = self.verified.get(usize::from(subnet))?;
            heights.get(due_ms.checked_sub(allowance_ms)? as usize).or(heights.last())
        };
        let fresh =
            self.reads.iter().filter(|(subnet, height, due_ms)| Some(height) >= owed(*subnet, *due_ms));
        fresh.count() as u64
    }
}
