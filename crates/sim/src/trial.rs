//! One seed: a setup, a storm of faults under load, the healing of a bare quorum, and the audit.

use std::time::Duration;

use fastrand::Rng;
use tess_consensus::Flaw;
use tess_crypto::Hash;
use tess_protocol::api::{Phase, Status};
use tess_protocol::{CellId, SubnetId};

use crate::audit::audit;
use crate::nemesis::{Nemesis, faults, members};
use crate::setup::pick;
use crate::workload::Workload;
use crate::{Lie, Setup, Sim};

/// From the healing until every healed node serves and every call is answered: the deadline for a wiped node.
const RECOVERY_MAX: Duration = Duration::from_secs(30);
/// From then until the last messages have run and been acknowledged.
const DRAINING_MAX: Duration = Duration::from_secs(20);
/// Longer than a message's way there and back, so that no answer can be under way when nothing has been seen to be.
const QUIET: Duration = Duration::from_secs(2);
const BLOCK_AGE_MAX: Duration = Duration::from_secs(2);
const STEP: Duration = Duration::from_millis(100);

/// A rule broken on purpose. Some seed must then fail, or the trials prove nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Control {
    LoweredQuorum,
    NoFinalizationRule,
    NoSyncBeforeVoting,
    NoDeduplication,
    /// Five of thirteen equivocate.
    FiveLiars,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passed {
    /// Of every message between nodes, and when it was sent.
    pub digest: Hash,
    pub simulated: Duration,
    pub calls: usize,
    /// From the healing until every subnet had finalized a block.
    pub resumed_in: Duration,
    /// From the healing until every healed node served and every call was answered.
    pub recovered_in: Duration,
}

/// # Panics
/// At the first broken promise.
pub fn trial(seed: u64, control: Option<Control>) -> Passed {
    let mut rng = Rng::with_seed(seed);
    let mut setup = Setup::draw(&mut rng);
    match control {
        Some(Control::LoweredQuorum) => setup.timing.flaw = Some(Flaw::LoweredQuorum),
        Some(Control::NoFinalizationRule) => setup.timing.flaw = Some(Flaw::NoFinalizationRule),
        Some(Control::NoSyncBeforeVoting) => setup.timing.flaw = Some(Flaw::NoSyncBeforeVoting),
        Some(Control::NoDeduplication) => setup.rigging.repeats_slices = true,
        Some(Control::FiveLiars) => (setup.subnets, setup.nodes) = (1, 13),
        None => {}
    }
    tracing::info!(?setup);
    let mut sim = Sim::new(setup);
    let mut workload = Workload::new(Rng::with_seed(rng.u64(..)), &mut sim);
    let mut nemesis = Nemesis::new(Rng::with_seed(rng.u64(..)), &mut sim);
    if control == Some(Control::FiveLiars) {
        sim.lie(members(&sim, 0).take(faults(&sim) + 1), Lie::Equivocate);
    }

    let storm_ends = sim.elapsed() + Duration::from_secs(pick(&mut rng, &[4, 12, 12, 25, 25, 45]));
    while sim.elapsed() < storm_ends {
        nemesis.act(&mut sim);
        workload.act(&mut sim);
        sim.run_for(Duration::from_micros(rng.u64(1..20_000)));
    }
    let latest_clock = sim.nodes.iter().map(|node| sim.now() + node.skew).max().unwrap_or_default();
    let healed = nemesis.relent(&mut sim);
    workload.finish(&mut sim);

    let (resumed_in, recovered_in) = recover(&mut sim, &healed, &workload);
    drain(&mut sim, &healed);
    // Block time cannot go back with the clocks that were set right.
    sim.run_for(latest_clock.since(sim.now()));
    check_block_time(&mut sim, &workload.cells);
    audit(&mut sim, &workload);
    Passed {
        digest: sim.digest,
        simulated: sim.elapsed(),
        calls: workload.calls.len(),
        resumed_in,
        recovered_in,
    }
}

fn recover(sim: &mut Sim, healed: &[usize], workload: &Workload) -> (Duration, Duration) {
    let finalized =
        |sim: &Sim| (0..sim.setup.subnets).map(|id| sim.observer.finalized(SubnetId(id))).collect();
    let (start, before): (_, Vec<_>) = (sim.now(), finalized(sim));
    let mut resumed_in = Duration::ZERO;
    loop {
        sim.run_for(STEP);
        let waited = sim.now().since(start);
        if sim.setup.nodes > 1 && before.iter().zip(finalized(sim)).any(|(before, now)| *before == now) {
            resumed_in = waited;
        }
        if workload.unanswered().next().is_none() && all(sim, healed, |status| status.phase == Phase::Serving)
        {
            return (resumed_in, waited);
        }
        assert!(
            waited < RECOVERY_MAX,
            "progress: {healed:?} were healed {waited:?} ago; unanswered: {:?}\n{}",
            workload.unanswered().take(3).collect::<Vec<_>>(),
            sim.describe()
        );
    }
}

fn drain(sim: &mut Sim, healed: &[usize]) {
    let (start, mut busy_at) = (sim.now(), sim.now());
    while sim.now().since(busy_at) < QUIET {
        sim.run_for(STEP);
        if !all(sim, healed, |status| status.phase == Phase::Serving && status.backlogs.is_empty()) {
            busy_at = sim.now();
        }
        assert!(
            busy_at.since(start) < DRAINING_MAX,
            "progress: {healed:?} never come to rest\n{}",
            sim.describe()
        );
    }
}

fn check_block_time(sim: &mut Sim, cells: &[CellId]) {
    for &cell in cells {
        let (client, sent) = (sim.new_client(), sim.now());
        let ticket = sim.begin_call(&client, cell, "add", &1u64);
        let receipt = sim.wait(&ticket);
        let is_timely = sent.since(receipt.time).max(receipt.time.since(sim.now())) <= BLOCK_AGE_MAX;
        assert!(is_timely, "time: a call sent at {sent:?} ran at {:?}", receipt.time);
    }
}

fn all(sim: &Sim, nodes: &[usize], test: impl Fn(Status) -> bool) -> bool {
    nodes.iter().all(|node| sim.status(*node).is_some_and(&test))
}
