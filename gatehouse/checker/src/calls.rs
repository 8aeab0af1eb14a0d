//! What can be told from the calls themselves, without a model: routes, nonces, forgeries, resends, `busy`.

use std::collections::HashMap;

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::health::{DRAIN_US, Health};
use crate::record::{Call, Kind, Outcome, Resend, Sender, Verdict};

const RESEND_WINDOW_US: u64 = 60_000_000;
/// How long after the trace's end the driver is sure to be listening.
const PATIENCE_US: u64 = 30_000_000;

/// A call is saved once its client holds the outcome, even if only a resend fetched it.
pub(crate) fn adopt_outcomes_of_resends(batch: &mut Batch) {
    for resend in &batch.resends {
        if let (Some(outcome), Some(position)) = (&resend.outcome, batch.position_of(resend.of)) {
            batch.calls[position].outcome.get_or_insert_with(|| outcome.clone());
        }
    }
}

/// P4. Reports and drops each outcome whose steps are not those of its op and verdict.
pub(crate) fn check_routes(batch: &mut Batch, findings: &Findings) {
    let world = &batch.run.world;
    batch.calls.iter_mut().for_each(|call| {
        let Some(Outcome { verdict, steps, subnet, certified_height, .. }) = &call.outcome else { return };
        let mut route = call.route(world);
        match (call.op.kind(), verdict) {
            (Kind::Buy, Verdict::Limit | Verdict::Funds | Verdict::Busy)
            | (Kind::Give, Verdict::NotOwner | Verdict::Busy) => route.truncate(1),
            (Kind::Hold | Kind::Buy, Verdict::Done | Verdict::Taken)
            | (Kind::Hold, Verdict::Limit)
            | (Kind::Release | Kind::Give, Verdict::Done)
            | (Kind::Topup, Verdict::Balance(_)) => {}
            _ => broken!(findings, Refusals, "{call} ended as {verdict:?}, which its op never may"),
        }
        if !steps.iter().map(|step| step.cell).eq(route.iter().copied()) {
            broken!(findings, ExactlyOnce, "{call}, {verdict:?}, should visit {route:?} but ran {steps:?}");
            (call.outcome, call.accepted) = (None, false);
        } else if *subnet != world.subnet_of(route[0]) || *certified_height < steps[steps.len() - 1].height {
            broken!(
                findings,
                Saved,
                "{call} ran {steps:?}, which height {certified_height} of subnet {subnet} cannot prove"
            );
        }
    });
}

pub(crate) fn check(batch: &Batch, health: &Health, findings: &Findings) {
    let world = &batch.run.world;
    let mut lanes: Vec<_> = batch.calls.iter().map(|call| ((call.user, call.cell(world)), call)).collect();
    lanes.sort_by_key(|(lane, _)| *lane);
    lanes
        .chunk_by(|a, b| a.0 == b.0)
        .for_each(|lane| check_nonces(lane.iter().map(|(_, call)| *call), findings));
    drop(lanes);

    batch.calls.iter().for_each(|call| check_busy(call, batch, health, findings));
    check_resends(batch, health, findings);
}

/// P3, P9 and P10, for one user's calls to one cell, in trace order.
fn check_nonces<'a>(lane: impl Iterator<Item = &'a Call>, findings: &Findings) {
    let mut next_nonce = 0;
    let mut previous: Option<&Call> = None;
    let mut forged_nonces = Vec::new();
    for call in lane {
        if call.nonce != next_nonce {
            broken!(findings, WholeRecord, "{call} should have carried nonce {next_nonce}");
        }
        if call.sender == Sender::Forger {
            if call.accepted || call.outcome.is_some() {
                broken!(findings, Forgery, "{call} was let in, with the outcome {:?}", call.outcome);
            }
            forged_nonces.push(call.nonce);
            continue;
        }
        next_nonce = call.nonce.saturating_add(1);
        if call.accepted && call.outcome.is_none() {
            broken!(findings, Answered, "{call} took its nonce, and had no outcome when all was at rest");
        }
        let (Some(earlier), Some(step)) = (previous.replace(call), call.steps().first()) else { continue };
        match earlier.steps().first() {
            Some(before) if before.seq < step.seq => {}
            Some(before) => {
                broken!(findings, NonceOrder, "{call} ran as {step:?}, but {earlier} as {before:?}");
            }
            None if forged_nonces.contains(&earlier.nonce) => {
                broken!(findings, Forgery, "{call} ran, but not {earlier}, whose nonce a forger had tried");
            }
            None => broken!(findings, NonceOrder, "{call} ran, but {earlier} has no outcome"),
        }
    }
}

/// P18. That no other refusal came first is for the wallet's model to say.
fn check_busy(call: &Call, batch: &Batch, health: &Health, findings: &Findings) {
    let Some(outcome) = call.outcome.as_ref().filter(|outcome| outcome.verdict == Verdict::Busy) else {
        return;
    };
    let world = &batch.run.world;
    // Block time may be off either way, but the refusal was certainly between sending and verifying.
    let said_us = batch.run.driver_us(outcome.steps[0].time);
    let earliest_us = call.sent_us.max(said_us.saturating_sub(crate::blocks::SKEW_US));
    let latest_us = outcome.verified_us.min(said_us.saturating_add(crate::blocks::SKEW_US));
    let during = earliest_us.saturating_sub(DRAIN_US)..=latest_us;
    if !call.route(world).iter().any(|cell| health.was_in_trouble(world.subnet_of(*cell), during.clone())) {
        broken!(findings, Busy, "{call} was refused at {said_us} us, with every subnet that it needs sound");
    }
}

/// P11.
fn check_resends(batch: &Batch, health: &Health, findings: &Findings) {
    let mut resends: Vec<&Resend> = batch.resends.iter().collect();
    resends.sort_unstable_by_key(|resend| resend.event);
    let mut calls = batch.calls.iter().filter(|call| call.sender != Sender::Forger).peekable();
    let mut latest: HashMap<u32, &Call> = HashMap::new();
    for resend in resends {
        while let Some(call) = calls.next_if(|call| call.event < resend.event) {
            latest.insert(call.user, call);
        }
        match latest.get(&resend.user) {
            Some(call) if (call.event, call.op.kind()) == (resend.of, resend.kind) => {
                check_resend(resend, call, batch, health, findings);
            }
            _ => broken!(findings, WholeRecord, "{resend:?} does not repeat its user's latest call"),
        }
    }
}

fn check_resend(resend: &Resend, call: &Call, batch: &Batch, health: &Health, findings: &Findings) {
    let (run, event) = (batch.run, resend.event);
    let Some(first) = &call.outcome else { return };
    let ended = first.steps[first.steps.len() - 1];
    if let Some(again) = &resend.outcome {
        let same =
            (again.subnet, &again.verdict, &again.steps) == (first.subnet, &first.verdict, &first.steps);
        if !same || again.certified_height < ended.height {
            broken!(findings, Resend, "{call} got {first:?}, and its resend, event {event}, got {again:?}");
        }
    } else if resend.sender == Sender::Person {
        // A slow answer is only a wait. It is a broken promise if a sound subnet had ample time to give it.
        let from_us = resend.sent_us.max(first.verified_us);
        let until_us = from_us.saturating_add(DRAIN_US);
        if resend.sent_us.saturating_sub(run.driver_us(ended.time)) <= RESEND_WINDOW_US
            && until_us <= run.end_us.saturating_add(PATIENCE_US)
            && health.had_quorum(run.world.subnet_of(ended.cell), from_us..=until_us)
        {
            broken!(findings, Resend, "{call} has an outcome, which its resend, event {event}, never got");
        }
    }
}
