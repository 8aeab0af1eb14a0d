//! Each subnet's chain, as far as outcomes, reads and certificates show it: P2, P7, P13 and P14.

use std::collections::{BTreeSet, HashMap};

use parking_lot::Mutex;

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::health::Health;
use crate::load::Record;
use crate::record::{Asked, Reply, Run, WrongRoot};

/// How far block time may be from real time.
pub(crate) const SKEW_US: u64 = 2_000_000;
/// How long a subnet that has a quorum may go without finalizing.
pub(crate) const STALL_US: u64 = 5_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Block {
    subnet: u16,
    height: u64,
    time: u64,
}

/// `seen` has the blocks of all outcomes and reads.
pub(crate) fn check(record: &Record, mut seen: BTreeSet<Block>, health: &Health, findings: &Findings) {
    check_certificates(record, health, findings);
    check_own_roots(record, findings);
    check_certified_times(record, findings);

    seen.extend(record.asked.iter().filter_map(|asked| match asked.reply {
        Reply::Certified { height, time, .. } => Some(Block { subnet: asked.subnet, height, time }),
        _ => None,
    }));
    let blocks = Vec::from_iter(seen);
    for pair in blocks.windows(2).filter(|pair| pair[0].subnet == pair[1].subnet) {
        let (Block { subnet, height, time }, next) = (pair[0], pair[1]);
        if height == next.height {
            broken!(findings, OneChain, "subnet {subnet} has times {time} and {} at {height}", next.time);
        } else if next.time < time {
            let back = time - next.time;
            broken!(findings, TimeRises, "subnet {subnet}: {} is {back} us before {height}", next.height);
        }
    }
    check_finalizing(record, &blocks, health, findings);
}

/// Checks the times of a batch's blocks, and notes the blocks.
pub(crate) fn check_batch(batch: &Batch, seen: &Mutex<BTreeSet<Block>>, findings: &Findings) {
    check_real_time(batch, findings);
    let (world, steps) = (&batch.run.world, batch.calls.iter().flat_map(|call| call.steps()));
    let answers = batch.reads.iter().filter_map(|read| Some(&read.answer.as_ref()?.at));
    let reads = answers.chain(batch.finals.iter().map(|last| last.at()));
    let blocks: BTreeSet<_> = steps
        .map(|step| Block { subnet: world.subnet_of(step.cell), height: step.height, time: step.time })
        .chain(reads.map(|at| Block { subnet: at.subnet, height: at.height, time: at.time }))
        .collect();
    seen.lock().extend(blocks);
}

fn check_certificates(record: &Record, health: &Health, findings: &Findings) {
    let mut first_seen = HashMap::new();
    for &Asked { subnet, node, height: wanted, asked_us, answered_us, ref reply } in &record.asked {
        match *reply {
            Reply::Certified { height, block, root, .. } => {
                let (other, first) = *first_seen.entry((subnet, height)).or_insert((node, (block, root)));
                if first != (block, root) {
                    let what = if first.0 == block { "roots" } else { "blocks" };
                    broken!(
                        findings,
                        OneChain,
                        "subnet {subnet}, {height}: nodes {other} and {node} show two {what}"
                    );
                }
                if wanted.is_some_and(|wanted| wanted != height) {
                    broken!(
                        findings,
                        WholeRecord,
                        "height {height} was recorded as the answer for {wanted:?}"
                    );
                }
            }
            Reply::Invalid if !health.was_lying(subnet, node, asked_us..=answered_us) => {
                broken!(
                    findings,
                    OneChain,
                    "honest node {subnet}.{node} gave a false certificate at {asked_us} us"
                );
            }
            Reply::Invalid | Reply::Nothing | Reply::Silent => {}
        }
    }
}

/// A replica that computes another root repairs itself and then shows its peers' certificates, so only its own count
/// of such roots gives it away. No lie excuses one: a liar alters what it sends, and executes as the others do.
fn check_own_roots(record: &Record, findings: &Findings) {
    for WrongRoot { subnet, node, seen_us, .. } in record.wrong_roots.iter().filter(|wrong| !wrong.damaged) {
        broken!(findings, OneChain, "node {subnet}.{node} had computed another root by {seen_us} us");
    }
}

/// A block was made after the calls that it runs were sent, and before anyone verified it.
fn check_real_time(batch: &Batch, findings: &Findings) {
    let run = batch.run;
    batch.calls.iter().for_each(|call| {
        let Some(outcome) = &call.outcome else { return };
        for step in &outcome.steps {
            let behind = run.start_unix_us.saturating_add(call.sent_us).saturating_sub(step.time);
            if behind > SKEW_US {
                broken!(findings, TimeIsReal, "{call} ran in {}, {behind} us before it was sent", step.cell);
            }
            if let Some(ahead) = too_far_ahead(run, step.time, outcome.verified_us) {
                broken!(
                    findings,
                    TimeIsReal,
                    "{call} ran in {}, {ahead} us after it was verified",
                    step.cell
                );
            }
        }
    });
    batch.reads.iter().for_each(|read| {
        if let Some(ahead) = read.answer.as_ref().and_then(|a| too_far_ahead(run, a.at.time, a.verified_us)) {
            broken!(findings, TimeIsReal, "event {} read a block {ahead} us in the future", read.event);
        }
    });
}

fn check_certified_times(record: &Record, findings: &Findings) {
    for asked in &record.asked {
        if let Reply::Certified { height, time, .. } = asked.reply
            && let Some(ahead) = too_far_ahead(&record.run, time, asked.answered_us)
        {
            broken!(findings, TimeIsReal, "subnet {} certified {height} {ahead} us early", asked.subnet);
        }
    }
}

fn too_far_ahead(run: &Run, time: u64, verified_us: u64) -> Option<u64> {
    Some(run.driver_us(time).saturating_sub(verified_us)).filter(|ahead| *ahead > SKEW_US)
}

/// Whenever the driver asked a subnet that had long had a quorum, the record must show a recent block.
fn check_finalizing(record: &Record, blocks: &[Block], health: &Health, findings: &Findings) {
    let times: BTreeSet<(u16, u64)> =
        blocks.iter().map(|b| (b.subnet, record.run.driver_us(b.time))).collect();
    let mut stalls = BTreeSet::new();
    for asked in record.asked.iter().filter(|asked| asked.height.is_none()) {
        let Some(from_us) = asked.asked_us.checked_sub(STALL_US + SKEW_US) else { continue };
        let (subnet, until_us) = (asked.subnet, asked.answered_us.max(asked.asked_us));
        let newest = times.range((subnet, 0)..=(subnet, until_us)).next_back().map_or(0, |(_, time)| *time);
        if newest < from_us
            && health.had_quorum(subnet, from_us..=until_us)
            && stalls.insert((subnet, newest))
        {
            broken!(findings, Finalizing, "subnet {subnet} shows no block from {newest} us to {until_us} us");
        }
    }
}
