//! One pass over a record, keeping only the counts that the report is made from. The waits go to disk.

use std::collections::BTreeMap;

use anyhow::Result;
use rayon::prelude::*;

use super::samples::{Sample, Samples};
use crate::record::{Asked, CatchUp, Entry, GRACE_US, Outcome, Read, Record, Reply, Run, Verdict};
use crate::trace::{Kind, Sender};

const UNWRITTEN_SAMPLES_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct Tally {
    pub(super) ops: [OpTally; Kind::ALL.len()],
    pub(super) unheard_calls: u64,
    pub(super) bot_events: u64,
    pub(super) bot_calls_run: u64,
    pub(super) forged_calls: u64,
    /// By subnet and second: the lowest and highest of its nodes' newest heights.
    pub(super) heights: BTreeMap<(u16, u64), (u64, u64)>,
    pub(super) catch_ups: Vec<CatchUp>,
    /// By subnet and height: the first millisecond in which an outcome with a step there was verified.
    pub(super) verified_ms: BTreeMap<(u16, u64), u64>,
    unwritten: Vec<Sample>,
}

#[derive(Default)]
pub(super) struct OpTally {
    pub(super) succeeded: u64,
    pub(super) refused: u64,
    pub(super) busy: u64,
    /// By the second in which they were verified.
    pub(super) answers: BTreeMap<u64, u64>,
}

impl OpTally {
    fn note_answer(&mut self, verified_us: u64) {
        *self.answers.entry(verified_us / 1_000_000).or_default() += 1;
    }
}

impl Tally {
    pub(super) fn of(
        record: &Record,
        run: &Run,
        samples: &Samples,
        counts: impl Fn(&Entry) -> bool + Sync,
    ) -> Result<Self> {
        let tallies = record.readers()?.into_par_iter().map(|entries| {
            let mut tally = Self::default();
            for entry in entries {
                let entry = entry?;
                if counts(&entry) {
                    tally.add(run, entry);
                }
                if tally.unwritten.len() == UNWRITTEN_SAMPLES_MAX {
                    samples.append(&mut tally.unwritten)?;
                }
            }
            samples.append(&mut std::mem::take(&mut tally.unwritten))?;
            Ok(tally)
        });
        tallies.try_reduce(Self::default, |a, b| Ok(a.merge(b)))
    }

    fn add(&mut self, run: &Run, entry: Entry) {
        let sample = |kind, user, due_us, sent_us| Sample {
            kind,
            user,
            due_us,
            sent_us,
            verified_us: None,
            read_at: None,
        };
        match entry {
            Entry::Call(call) if call.sender == Sender::Person => {
                let verified_us = call.outcome.as_ref().map(|outcome| outcome.verified_us);
                self.unheard_calls += u64::from(verified_us == Some(Outcome::NEVER_HEARD_US));
                self.add_call(
                    run,
                    sample(call.op.kind(), call.user, call.due_us, call.sent_us),
                    call.outcome,
                );
            }
            Entry::Resend(resend) if resend.sender == Sender::Person => {
                self.add_call(
                    run,
                    sample(resend.kind, resend.user, resend.due_us, resend.sent_us),
                    resend.outcome,
                );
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

    fn add_call(&mut self, run: &Run, sample: Sample, outcome: Option<Outcome>) {
        let outcome = outcome.filter(|outcome| outcome.verified_us <= run.end_us + GRACE_US);
        let op = &mut self.ops[sample.kind as usize];
        self.unwritten
            .push(Sample { verified_us: outcome.as_ref().map(|outcome| outcome.verified_us), ..sample });
        let Some(Outcome { verified_us, verdict, steps, .. }) = outcome else { return };
        *if verdict.is_success() { &mut op.succeeded } else { &mut op.refused } += 1;
        op.busy += u64::from(verdict == Verdict::Busy);
        op.note_answer(verified_us);
        for step in steps {
            self.note_verified((run.world.subnet_of(step.cell).0, step.height), verified_us / 1_000);
        }
    }

    fn add_read(&mut self, run: &Run, Read { user, section, due_us, sent_us, answer, .. }: Read) {
        let answer = answer.filter(|answer| answer.verified_us <= run.end_us + GRACE_US);
        let kind = if section.is_some() { Kind::Look } else { Kind::Tickets };
        if let Some(answer) = &answer {
            self.ops[kind as usize].succeeded += 1;
            self.ops[kind as usize].note_answer(answer.verified_us);
        }
        let (verified_us, read_at) = answer.map(|it| (it.verified_us, (it.at.subnet, it.at.height))).unzip();
        self.unwritten.push(Sample { kind, user, due_us, sent_us, verified_us, read_at });
    }

    /// How many calls, or reads, were verified in each of the trace's seconds. Those of the grace are left out, since with them an
    /// overloaded sale would seem to answer at the rate that it was offered.
    pub(super) fn answers_each_second(&self, reads: bool, seconds: u64) -> Vec<u64> {
        let ops = || {
            Kind::ALL.into_iter().filter(|kind| kind.is_read() == reads).map(|kind| &self.ops[kind as usize])
        };
        (0..seconds).map(|second| ops().filter_map(|op| op.answers.get(&second)).sum()).collect()
    }

    fn note_verified(&mut self, block: (u16, u64), at_ms: u64) {
        self.verified_ms.entry(block).and_modify(|first| *first = at_ms.min(*first)).or_insert(at_ms);
    }

    fn widen(&mut self, at: (u16, u64), (low, high): (u64, u64)) {
        let span = self.heights.entry(at).or_insert((low, high));
        *span = (span.0.min(low), span.1.max(high));
    }

    fn merge(mut self, other: Self) -> Self {
        for (op, other) in self.ops.iter_mut().zip(other.ops) {
            op.succeeded += other.succeeded;
            op.refused += other.refused;
            op.busy += other.busy;
            other.answers.into_iter().for_each(|(second, n)| *op.answers.entry(second).or_default() += n);
        }
        self.unheard_calls += other.unheard_calls;
        self.bot_events += other.bot_events;
        self.bot_calls_run += other.bot_calls_run;
        self.forged_calls += other.forged_calls;
        other.heights.into_iter().for_each(|(at, span)| self.widen(at, span));
        self.catch_ups.extend(other.catch_ups);
        other.verified_ms.into_iter().for_each(|(block, at_ms)| self.note_verified(block, at_ms));
        self
    }
}
