//! One seed: a setup, a storm of faults under load, the healing of a bare quorum, and the audit.

use std::num::NonZeroUsize;
use std::time::Duration;

use fastrand::Rng;
use tess_crypto::Hash;
use tess_failpoints::{Failpoint, ProbeCounts, take_probe_counts};
use tess_protocol::api::{Phase, Status};
use tess_protocol::manager::Width;
use tess_protocol::{CellId, Epoch, Height, SubnetId, Time};

use crate::audit::audit;
use crate::nemesis::{Nemesis, faults, members};
use crate::operator::Operator;
use crate::scenarios::Scenario;
use crate::setup::pick;
use crate::workload::Workload;
use crate::{Lie, Setup, Sim};

/// The longest that a subnet with a quorum may go without finalizing, from the moment that it has one again.
pub(crate) const PAUSE_MAX: Duration = Duration::from_secs(5);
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
    SnapshotLowersMark,
    NoSyncBeforeVoting,
    NoDeduplication,
    FinalizedBatchesUnchecked,
    LogNotServed,
    SourcesDoNotTakeTurns,
    /// This one and the next cost only time, so it takes `--search` to notice them.
    MakerNotAsked,
    UnboundedAcceptance,
    /// Five of thirteen equivocate.
    FiveLiars,
}

impl Control {
    /// The rule that every node breaks, if that is what it takes.
    pub fn failpoint(self) -> Option<Failpoint> {
        match self {
            Self::LoweredQuorum => Some(Failpoint::LoweredQuorum),
            Self::NoFinalizationRule => Some(Failpoint::NoFinalizationRule),
            Self::SnapshotLowersMark => Some(Failpoint::SnapshotLowersMark),
            Self::NoSyncBeforeVoting => Some(Failpoint::NoSyncBeforeVoting),
            Self::NoDeduplication => Some(Failpoint::NoDeduplication),
            Self::FinalizedBatchesUnchecked => Some(Failpoint::FinalizedBatchesUnchecked),
            Self::LogNotServed => Some(Failpoint::LogNotServed),
            Self::SourcesDoNotTakeTurns => Some(Failpoint::SourcesDoNotTakeTurns),
            Self::MakerNotAsked => Some(Failpoint::MakerNotAsked),
            Self::UnboundedAcceptance => Some(Failpoint::UnboundedAcceptance),
            Self::FiveLiars => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passed {
    /// Of every message between nodes, and when it was sent.
    pub digest: Hash,
    pub simulated: Duration,
    pub calls: usize,
    /// The longest that any subnet went without finalizing, from the healing on.
    pub longest_pause: Duration,
    /// From the healing until every healed node served and every call was answered.
    pub recovered_in: Duration,
    pub probes: ProbeCounts,
}

/// Whether the only fault of this seed's storm is the dead branch, whose story other faults mostly spoil.
pub fn has_only_dead_branches(seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let (_setup, _workload) = (Setup::draw(&mut rng), rng.u64(..));
    Nemesis::has_only_dead_branches(Rng::with_seed(rng.u64(..)))
}

/// Whether this seed keeps a node down while the first nodes, which are two or more, say that their snapshots are gone.
pub fn has_gone_snapshots_first(seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let (setup, _workload, _nemesis) = (Setup::draw(&mut rng), rng.u64(..), rng.u64(..));
    Scenario::has_gone_snapshots_first(Rng::with_seed(rng.u64(..)), &setup)
}

/// One ordinary seed in seven has each of these widths, and the others have 1.
const WIDTHS: [u8; 2] = [2, Width::CORES_MAX];

/// # Panics
/// At the first broken promise.
pub fn trial(seed: u64, control: Option<Control>) -> Passed {
    // Each control has the seeds that are known to show it, in which nothing else should change.
    play(seed, control, control.is_none())
}

/// The seed's story at width 1, without handovers and without a write buffer, unless [`trial`] plays that one.
pub fn plain_trial(seed: u64) -> Option<Passed> {
    let setup = Setup::draw(&mut Rng::with_seed(seed));
    let is_short_of_memory = setup.memory_budget_bytes < Setup::default().memory_budget_bytes;
    let differs = width_of(setup.seed).is_some() || has_handovers(setup.seed) || is_short_of_memory;
    differs.then(|| play(seed, None, false))
}

fn width_of(seed: u64) -> Option<&'static u8> {
    WIDTHS.get((seed % 7) as usize)
}

/// Whether [`trial`] orders handovers among this seed's faults.
pub fn draws_handovers(seed: u64) -> bool {
    has_handovers(Setup::draw(&mut Rng::with_seed(seed)).seed)
}

fn has_handovers(seed: u64) -> bool {
    seed.is_multiple_of(3)
}

fn play(seed: u64, control: Option<Control>, may_reconfigure: bool) -> Passed {
    // A trial that failed on this thread has left its counts behind.
    take_probe_counts();
    let mut rng = Rng::with_seed(seed);
    let mut setup = Setup::draw(&mut rng);
    setup.failpoint = control.and_then(Control::failpoint);
    if !may_reconfigure {
        setup.test_limits.write_buffer_bytes = Some(0);
    }
    if control == Some(Control::FiveLiars) {
        (setup.subnets, setup.nodes) = (1, 13);
    }
    // A few calls a second would never fill two groups, so the wide seeds make groups of any two cells.
    let width = width_of(setup.seed).filter(|_| may_reconfigure);
    if width.is_some() {
        (setup.failpoint, setup.test_limits.cell_threads) =
            (Some(Failpoint::TinyGroups), Some(NonZeroUsize::MIN));
    }
    tracing::info!(?setup, ?width);
    let mut sim = Sim::new(setup);
    for (subnet, &cores) in (0..sim.setup.subnets).zip(width.into_iter().cycle()) {
        sim.set_width(subnet, Width { cores });
    }
    let mut workload = Workload::new(Rng::with_seed(rng.u64(..)), &mut sim);
    let mut nemesis = Nemesis::new(Rng::with_seed(rng.u64(..)), &mut sim);
    // Faults may last as long as a client would wait, so the workload's deadline counts from the healing instead.
    sim.let_client_give_up(false);
    if control == Some(Control::FiveLiars) {
        sim.lie(members(&sim, 0).take(faults(&sim) + 1), Lie::Equivocate);
    } else {
        let rng = Rng::with_seed(rng.u64(..));
        // Only one seed in forty can show that rule to be broken, so the others are not played out.
        if control == Some(Control::SourcesDoNotTakeTurns) && !Scenario::has_gone_snapshots(rng.clone(), &sim)
        {
            let (longest_pause, recovered_in, probes) = Default::default();
            let (digest, simulated) = (sim.digest, sim.elapsed());
            return Passed { digest, simulated, calls: 0, longest_pause, recovered_in, probes };
        }
        Scenario::play(rng, &mut sim, &mut workload, &mut nemesis);
    }

    if may_reconfigure && has_handovers(sim.setup.seed) {
        nemesis.add_handovers();
    }
    storm_and_audit(rng, sim, workload, nemesis)
}

pub(crate) fn storm_and_audit(
    mut rng: Rng,
    mut sim: Sim,
    mut workload: Workload,
    mut nemesis: Nemesis,
) -> Passed {
    let storm_ends = sim.elapsed() + Duration::from_secs(pick(&mut rng, &[4, 12, 12, 25, 25, 45]));
    while sim.elapsed() < storm_ends {
        nemesis.act(&mut sim);
        workload.act(&mut sim);
        sim.run_for(Duration::from_micros(rng.u64(1..20_000)));
    }
    let excused: Vec<_> =
        sim.network.subnet_ids().map(|id| sim.observer.excused_time(sim.now(), id)).collect();
    for subnet in sim.network.subnet_ids() {
        sim.observer.dating(subnet).heal(sim.now);
    }
    let healed = nemesis.relent(&mut sim);
    workload.finish(&mut sim);
    sim.let_client_give_up(true);

    let mut pulse = Pulse::new(&sim);
    let recovered_in = recover(&mut sim, &mut pulse, &healed, &workload);
    drain(&mut sim, &mut pulse, &healed);
    let dated = sim.network.subnet_ids().map(|id| sim.observer.dating(id).latest());
    let excused = Vec::from_iter(dated.zip(excused).map(|(dated, by_clocks)| dated.max(by_clocks)));
    check_block_time(&mut sim, &workload.cells, &excused);
    audit(&mut sim, &workload);
    Passed {
        digest: sim.digest,
        simulated: sim.elapsed(),
        calls: workload.calls.len(),
        longest_pause: pulse.longest_pause,
        recovered_in,
        probes: take_probe_counts(),
    }
}

/// Holds every subnet to finalizing, once it has been healed.
pub(crate) struct Pulse {
    /// For each subnet, the height to pass and when it began to wait for that.
    awaited: Vec<((Epoch, Height), Time)>,
    pub(crate) longest_pause: Duration,
    pub(crate) pause_max: Duration,
}

impl Pulse {
    pub(crate) fn new(sim: &Sim) -> Self {
        // Votes that were under way at the healing show nothing of what came after it.
        let begun =
            |subnet| (sim.observer.epoch(subnet), sim.observer.notarized(subnet).max(finalized(sim, subnet)));
        let awaited = sim.network.subnet_ids().map(|subnet| (begun(subnet), sim.now())).collect();
        Self { awaited, longest_pause: Duration::ZERO, pause_max: PAUSE_MAX }
    }

    pub(crate) fn step(&mut self, sim: &mut Sim) {
        sim.run_for(STEP);
        for (subnet, (height, since)) in sim.network.subnet_ids().zip(&mut self.awaited) {
            let pause = sim.now().since(*since);
            assert!(
                pause <= self.pause_max,
                "progress: subnet {subnet} has not finalized for {pause:?}\n{}",
                sim.describe()
            );
            self.longest_pause = self.longest_pause.max(pause);
            let reached = (sim.observer.epoch(subnet), finalized(sim, subnet));
            if reached > *height {
                (*height, *since) = (reached, sim.now());
            }
        }
    }
}

pub(crate) fn finalized(sim: &Sim, subnet: SubnetId) -> Height {
    match sim.setup.nodes {
        // It shows its votes to nobody.
        1 => sim.status(subnet.0.into()).map_or(Height::GENESIS, |status| status.finalized),
        _ => sim.observer.finalized(subnet),
    }
}

pub(crate) fn recover(sim: &mut Sim, pulse: &mut Pulse, healed: &[usize], workload: &Workload) -> Duration {
    let (start, mut operator) = (sim.now(), Operator::default());
    loop {
        pulse.step(sim);
        operator.free_bound_nodes(sim, healed);
        let waited = sim.now().since(start);
        if workload.unanswered().next().is_none() && all(sim, healed, |status| status.phase == Phase::Serving)
        {
            return waited;
        }
        assert!(
            waited < RECOVERY_MAX,
            "progress: {healed:?} were healed {waited:?} ago; unanswered: {:?}\n{}",
            workload.unanswered().take(3).collect::<Vec<_>>(),
            sim.describe()
        );
    }
}

pub(crate) fn drain(sim: &mut Sim, pulse: &mut Pulse, healed: &[usize]) {
    let (start, mut busy_at) = (sim.now(), sim.now());
    while sim.now().since(busy_at) < QUIET {
        pulse.step(sim);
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

/// Block time cannot go back with clocks that are set right. So a subnet may wait for real time to catch up, but only
/// with a date that one of its own blocks has reached, and that its own wrong clocks had `excused` by the healing (see also [`crate::dating`]).
/// Every subnet is checked again when the last excuse has run out, since block time might go wrong during the wait.
fn check_block_time(sim: &mut Sim, cells: &[CellId], excused: &[Time]) {
    let timely_from = |subnet: SubnetId| {
        let headers = sim.executed.iter().map(|(_, header)| header).filter(|header| header.subnet == subnet);
        let reached = headers.map(|header| header.time).fold(sim.now(), Time::max);
        reached.min(excused[usize::from(subnet.0)]) - BLOCK_AGE_MAX
    };
    let last = excused.iter().copied().fold(sim.now(), Time::max) - BLOCK_AGE_MAX;
    let mut checks: Vec<_> =
        cells.iter().flat_map(|cell| [(timely_from(cell.subnet), *cell), (last, *cell)]).collect();
    checks.sort_unstable();
    checks.dedup();
    for (timely_from, cell) in checks {
        sim.run_for(timely_from.since(sim.now()));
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
