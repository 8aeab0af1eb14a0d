//! Breaks things at random, within what the promises allow.
//!
//! Any number of nodes may be stopped, slowed or cut off. At most f of a subnet are *tainted* at once: lying,
//! twinned, on a clock that has jumped, miscomputing, or back from an old disk and not yet past the rounds that they may have forgotten.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use tess_protocol::api::Phase;
use tess_protocol::{Height, SubnetId};

use crate::dead_branch::DeadBranch;
use crate::handovers::HandoverStep;
use crate::setup::pick;
use crate::{Lie, LinkModel, Sim, Strategy, WorkerKind, strategies};

/// A clock that is further ahead is set right when its node is healed.
pub(crate) const SKEW_TOLERATED: Duration = Duration::from_millis(90);
const SKEW_MAX: Duration = Duration::from_secs(6);
/// A node refuses a stop that is much nearer than this.
const STOP_NOTICE: Duration = Duration::from_secs(11);
/// Nodes take votes for this many rounds ahead, so a key may have signed that far.
const ROUNDS_AHEAD: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    PowerCut,
    Pause,
    FullDisk,
    Partition,
    Isolate,
    Delay,
    Slow,
    Skew,
    ClockStep,
    DeadBranch,
    UpgradeStop,
    LinkModel,
    SaveDisk,
    Wipe,
    Rewind,
    Damage,
    Miscompute,
    Lie,
    Collude,
    ClockJump,
    Twin,
    /// No fault, and not among those that are drawn. See [`Nemesis::add_handovers`].
    Handover,
}

const FAULTS: [Fault; 22] = {
    use Fault::*;
    [
        Kill,
        PowerCut,
        Pause,
        FullDisk,
        Partition,
        Isolate,
        Delay,
        Slow,
        Skew,
        ClockStep,
        DeadBranch,
        UpgradeStop,
        LinkModel,
        SaveDisk,
        Wipe,
        Rewind,
        Damage,
        Miscompute,
        Lie,
        Collude,
        ClockJump,
        Twin,
    ]
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Taint {
    /// Until it is healed.
    Active,
    /// Until it serves again, above this height.
    Fading(Height),
    /// Damage may lie unread on a disk for any time.
    Lasting,
}

pub(crate) struct Nemesis {
    rng: Rng,
    /// Each trial has only some kinds of fault, since a bug that needs one kind often is hidden by the others.
    kinds: Vec<Fault>,
    gap_ms_max: u64,
    /// How long faults last, at most.
    span_ms_max: u64,
    strikes_at: Duration,
    repairs: Vec<(Duration, Fault, Vec<usize>)>,
    tainted: BTreeMap<usize, Taint>,
    dead_branch: Option<DeadBranch>,
    /// The power is cut as soon as this node is at this step of a handover. Some steps are too short to be hit by chance.
    cut_at: Option<(usize, HandoverStep)>,
    /// Liars that stay tainted, and that the others must usually recover among, with what they then do.
    recruits: BTreeMap<usize, Lie>,
}

impl Nemesis {
    fn draw_kinds(rng: &mut Rng) -> Vec<Fault> {
        let share = pick(rng, &[0.15, 0.3, 0.5, 1.0]);
        let mut kinds: Vec<_> = FAULTS.into_iter().filter(|_| rng.f64() < share).collect();
        kinds.push(pick(rng, &FAULTS));
        // One kind stands for all the strategies there are, so it gets more seeds than the others.
        kinds.extend(rng.bool().then_some(Fault::Collude));
        kinds
    }

    /// Whether the nemesis with this `rng` leads nodes down dead branches, and does nothing else.
    pub(crate) fn has_only_dead_branches(mut rng: Rng) -> bool {
        Self::draw_kinds(&mut rng).iter().all(|kind| *kind == Fault::DeadBranch)
    }

    pub(crate) fn new(mut rng: Rng, sim: &mut Sim) -> Self {
        let kinds = Self::draw_kinds(&mut rng);
        if kinds.contains(&Fault::Collude) {
            sim.install_costly_cell(0);
        }
        let (gap_ms_max, span_ms_max) =
            (pick(&mut rng, &[400, 2_000, 6_000]), pick(&mut rng, &[500, 4_000, 25_000]));
        tracing::info!(?kinds, gap_ms_max, span_ms_max);

        sim.setup.link_model = LinkModel::draw(&mut rng);
        for node in 0..sim.nodes.len() {
            sim.skew([node], SKEW_TOLERATED.mul_f64(rng.f64()));
        }
        sim.save_disk(0..sim.nodes.len());
        let (repairs, tainted, recruits) = Default::default();
        Self {
            rng,
            kinds,
            gap_ms_max,
            span_ms_max,
            strikes_at: sim.elapsed(),
            repairs,
            tainted,
            dead_branch: None,
            cut_at: None,
            recruits,
        }
    }

    /// From now on, about one strike in three begins a handover. A newcomer counts among the tainted.
    pub(crate) fn add_handovers(&mut self) {
        self.kinds.extend(vec![Fault::Handover; self.kinds.len().div_ceil(2)]);
    }

    /// Has these nodes follow a strategy to the end of the trial. No others of their subnet may be tainted.
    pub(crate) fn recruit(&mut self, sim: &mut Sim, nodes: &[usize], strategy: Strategy) {
        tracing::info!(?nodes, "recruiting: {}", strategies::describe(&strategy));
        sim.collude(&self.taint(sim, nodes, Some(Taint::Active)), strategy);
        self.recruits = nodes.iter().filter_map(|node| Some((*node, sim.nodes[*node].lie?))).collect();
    }

    pub(crate) fn act(&mut self, sim: &mut Sim) {
        let now = sim.elapsed();
        let due: Vec<_> = self.repairs.extract_if(.., |(at, ..)| *at <= now).collect();
        for (_, fault, nodes) in due {
            tracing::info!(?now, ?nodes, "{fault:?} ends");
            nodes.into_iter().for_each(|node| self.repair(sim, fault, node));
        }
        if self.dead_branch.take_if(|branch| !branch.act(sim)).is_some() {
            sim.meddler = None;
        }
        if let Some((node, step)) =
            self.cut_at.take_if(|(node, step)| sim.handover_step(*node) == Some(*step))
        {
            let (subnet, share) =
                (sim.nodes[node].identity.node.subnet.0, pick(&mut self.rng, &[0.0, 0.5, 1.0]));
            let nodes =
                Vec::from_iter(members(sim, subnet).filter(|other| *other == node || self.rng.f64() < share));
            tracing::info!(?now, ?nodes, ?step, "PowerCut in a handover");
            sim.power_off(nodes.clone());
            let ends = now + self.millis(self.span_ms_max);
            self.repairs.push((ends, Fault::PowerCut, nodes));
        }
        if now >= self.strikes_at {
            self.forgive(sim);
            let fault = pick(&mut self.rng, &self.kinds);
            let nodes = self.victims(sim, fault);
            tracing::info!(?now, ?nodes, "{fault:?}");
            self.strike(sim, fault, nodes.clone());
            let notice = if fault == Fault::UpgradeStop { STOP_NOTICE } else { Duration::ZERO };
            let ends = now + notice + self.millis(self.span_ms_max);
            self.repairs.push((ends, fault, nodes));
            self.strikes_at = now + self.millis(self.gap_ms_max);
        }
    }

    /// Calms the link model and heals a quorum of each subnet, or now and then all of it. The others stay as they are,
    /// or stop. Returns the healed.
    pub(crate) fn relent(mut self, sim: &mut Sim) -> Vec<usize> {
        sim.calm(LinkModel::default());
        sim.meddler = None;
        let mut healed = Vec::new();
        for subnet in 0..sim.setup.subnets {
            let mut nodes: Vec<_> = members(sim, subnet).collect();
            self.rng.shuffle(&mut nodes);
            nodes.sort_by_key(|node| self.recruits.contains_key(node));
            let left = nodes.split_off(nodes.len() - if self.rng.u8(0..5) == 0 { 0 } else { faults(sim) });
            let stopped: Vec<_> = left
                .iter()
                .copied()
                .filter(|node| self.rng.bool() && !self.recruits.contains_key(node))
                .collect();
            tracing::info!(now = ?sim.elapsed(), healed = ?nodes, ?left, ?stopped, "relenting");
            sim.kill(stopped);
            for (&node, &lie) in self.recruits.iter().filter(|(node, _)| left.contains(node)) {
                sim.heal([node]);
                sim.resume([node]);
                sim.start([node]);
                sim.lie([node], lie);
            }
            healed.extend(nodes);
        }
        let leavers = Vec::from_iter(healed.iter().flat_map(|node| sim.nodes[*node].leavers.clone()));
        for &node in healed.iter().chain(&leavers) {
            sim.kill(sim.nodes[node].twin);
            sim.heal([node]);
            sim.resume([node]);
            if sim.nodes[node].skew > SKEW_TOLERATED {
                sim.unskew([node]);
            }
            if sim.nodes[node].stop_at.take().is_some() || sim.nodes[node].disk_fails {
                sim.kill([node]);
            }
            sim.start([node]);
        }
        healed
    }

    fn victims(&mut self, sim: &Sim, fault: Fault) -> Vec<usize> {
        let mut nodes: Vec<_> = members(sim, self.rng.u16(..sim.setup.subnets)).collect();
        self.rng.shuffle(&mut nodes);
        let (all, faults) = (nodes.len(), faults(sim));
        if fault == Fault::UpgradeStop {
            return nodes;
        }
        if !matches!(
            fault,
            Fault::Wipe
                | Fault::Rewind
                | Fault::Damage
                | Fault::Miscompute
                | Fault::Lie
                | Fault::Collude
                | Fault::ClockJump
                | Fault::Twin
                | Fault::Handover
        ) {
            let any = self.rng.usize(1..=all);
            nodes.truncate(pick(&mut self.rng, &[1, 1, faults.max(1), faults.max(1), any, all]));
            return nodes;
        }
        let mut room = faults - nodes.iter().filter(|node| self.tainted.contains_key(node)).count();
        nodes.retain(|node| {
            self.tainted.contains_key(node) || room.checked_sub(1).inspect(|left| room = *left).is_some()
        });
        nodes.truncate(pick(&mut self.rng, &[1, faults]));
        nodes
    }

    fn strike(&mut self, sim: &mut Sim, fault: Fault, nodes: Vec<usize>) {
        let victims = nodes.iter().copied();
        match fault {
            Fault::Kill => sim.kill(victims),
            Fault::PowerCut => sim.power_off(victims),
            Fault::Pause => sim.pause(victims),
            Fault::FullDisk => victims.for_each(|node| sim.fill_disk([node], self.rng.u64(0..40))),
            Fault::Partition => {
                // Twins do most harm when each has its own audience.
                let twins = sim.nodes.iter().filter_map(|node| node.twin).filter(|_| self.rng.bool());
                sim.partition(victims.chain(twins).collect::<Vec<_>>());
            }
            Fault::Isolate => sim.isolate(victims),
            Fault::Delay => sim.delay(victims, self.millis(800)),
            Fault::Slow => {
                match pick(
                    &mut self.rng,
                    &[WorkerKind::Log, WorkerKind::Verifier, WorkerKind::State, WorkerKind::Checkpoint],
                ) {
                    WorkerKind::Checkpoint => sim.slow(victims, WorkerKind::Checkpoint, self.millis(5_000)),
                    lane => sim.slow(victims, lane, self.millis(1_000)),
                }
            }
            Fault::Skew => {
                for node in victims {
                    sim.skew([node], self.millis(2_000).min(SKEW_MAX.saturating_sub(sim.nodes[node].skew)));
                }
            }
            // As from a time server that many nodes share. Unlike a `ClockJump`, it may strike a majority.
            Fault::ClockStep => match pick(&mut self.rng, &[-600, -60, 60, 120]) {
                ahead @ 0.. => sim.skew(victims, Duration::from_secs(ahead as u64)),
                behind => sim.jump_clock(victims, behind),
            },
            Fault::DeadBranch if self.dead_branch.is_none() => {
                self.dead_branch = Some(DeadBranch::begin(sim, nodes[0], self.rng.u64(2..=4)));
            }
            Fault::DeadBranch => {}
            Fault::UpgradeStop => sim.stop_for_upgrade(victims, Some(sim.now() + STOP_NOTICE)),
            Fault::LinkModel => sim.setup.link_model = LinkModel::draw(&mut self.rng),
            Fault::SaveDisk => sim.save_disk(victims),
            Fault::Wipe => sim.wipe(self.taint(sim, &nodes, None)),
            Fault::Rewind => sim.rewind(self.taint(sim, &nodes, None)),
            Fault::Damage => sim.damage(self.taint(sim, &nodes, Some(Taint::Lasting))),
            Fault::Miscompute => sim.miscompute(self.taint(sim, &nodes, None)),
            Fault::Lie => {
                for node in self.taint(sim, &nodes, Some(Taint::Active)) {
                    sim.lie(
                        [node],
                        pick(&mut self.rng, &[Lie::Equivocate, Lie::Mute, Lie::Corrupt, Lie::Forge]),
                    );
                }
            }
            Fault::Collude => {
                let strategy = strategies::draw(&mut self.rng);
                tracing::info!("strategy: {}", strategies::describe(&strategy));
                sim.collude(&self.taint(sim, &nodes, Some(Taint::Active)), strategy);
            }
            Fault::ClockJump => {
                let seconds = pick(&mut self.rng, &[-86_400, -30, -2, 2, 30, 3_600, 86_400]);
                sim.jump_clock(self.taint(sim, &nodes, Some(Taint::Active)), seconds);
            }
            Fault::Twin => {
                self.taint(sim, &nodes, Some(Taint::Active)).into_iter().for_each(|node| _ = sim.twin(node))
            }
            Fault::Handover => {
                let any = self.rng.u16(..sim.setup.subnets);
                let subnet = nodes.first().map_or(any, |node| sim.nodes[*node].identity.node.subnet.0);
                let replaced =
                    pick(&mut self.rng, &[None, Some(&[][..]), Some(&nodes[..]), Some(&nodes[..])]);
                if !sim.is_handing_over(subnet) {
                    self.taint(sim, replaced.unwrap_or_default(), Some(Taint::Lasting));
                    let epoch = sim.begin_handover(subnet, replaced);
                    tracing::info!(subnet, ?replaced, %epoch, "a handover is ordered");
                    if self.rng.bool() {
                        self.cut_at = Some((
                            self.rng.usize(members(sim, subnet)),
                            pick(&mut self.rng, &HandoverStep::ALL),
                        ));
                    }
                }
            }
        }
    }

    fn repair(&mut self, sim: &mut Sim, fault: Fault, node: usize) {
        match fault {
            Fault::Kill | Fault::PowerCut | Fault::FullDisk => sim.start([node]),
            Fault::Pause => sim.resume([node]),
            Fault::Partition => {
                [Some(node), sim.nodes[node].twin]
                    .into_iter()
                    .flatten()
                    .for_each(|node| sim.nodes[node].side = 0);
            }
            Fault::Isolate => sim.nodes[node].isolated = false,
            Fault::Delay => sim.delay([node], Duration::ZERO),
            Fault::ClockStep => {
                sim.unskew([node]);
                sim.jump_clock([node], 0);
            }
            // The operator calls the upgrade off.
            Fault::UpgradeStop => sim.stop_for_upgrade([node], None),
            Fault::Slow => sim.nodes[node].slowness.clear(),
            // Half of them go on to the end.
            Fault::Lie | Fault::Collude | Fault::ClockJump | Fault::Twin
                if self.rng.bool() && !self.recruits.contains_key(&node) =>
            {
                sim.kill(sim.nodes[node].twin);
                sim.heal([node]);
                self.tainted.entry(node).and_modify(|taint| {
                    if *taint == Taint::Active {
                        *taint = fading(sim, node);
                    }
                });
            }
            _ => {}
        }
    }

    /// `None` is a taint that starts to fade at once.
    fn taint(&mut self, sim: &Sim, nodes: &[usize], taint: Option<Taint>) -> Vec<usize> {
        for &node in nodes {
            let taint = match self.tainted.get(&node) {
                Some(Taint::Lasting) => Taint::Lasting,
                Some(Taint::Active) => taint.unwrap_or(Taint::Active),
                _ => taint.unwrap_or(fading(sim, node)),
            };
            self.tainted.insert(node, taint);
        }
        nodes.to_vec()
    }

    fn forgive(&mut self, sim: &mut Sim) {
        self.tainted.retain(|node, taint| {
            let Taint::Fading(height) = *taint else { return true };
            let is_back = sim.status(*node).is_some_and(|status| {
                status.phase == Phase::Serving
                    && status.certificate.is_some_and(|certificate| certificate.header.height > height)
            });
            sim.nodes[*node].may_diverge &= !is_back;
            !is_back
        });
    }

    fn millis(&mut self, max: u64) -> Duration {
        Duration::from_millis(self.rng.u64(0..=max))
    }
}

fn fading(sim: &Sim, node: usize) -> Taint {
    Taint::Fading(sim.observer.notarized(sim.nodes[node].identity.node.subnet).plus(ROUNDS_AHEAD))
}

pub(crate) fn members(sim: &Sim, subnet: u16) -> Range<usize> {
    let size = usize::from(sim.setup.nodes);
    usize::from(subnet) * size..usize::from(subnet + 1) * size
}

pub(crate) fn faults(sim: &Sim) -> usize {
    sim.network.subnet(SubnetId(0)).map_or(0, |subnet| subnet.faults())
}
