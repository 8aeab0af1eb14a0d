//! Faults that take several steps in the right order, which the nemesis would hardly ever hit upon by itself.
//!
//! Some trials begin with one. The seed draws who is struck and when, and the other faults may go on meanwhile.

use std::time::Duration;

use fastrand::Rng;
use tess_liar::{Snapshots, Strategy, Streams};

use crate::nemesis::{Nemesis, faults};
use crate::setup::pick;
use crate::strategies::SNAPSHOTS;
use crate::workload::Workload;
use crate::{Setup, Sim, WorkerKind};

const SECOND: Duration = Duration::from_secs(1);

/// Plays one scenario on one subnet, while the workload runs.
pub(crate) struct Scenario<'a> {
    sim: &'a mut Sim,
    workload: &'a mut Workload,
    nemesis: &'a mut Nemesis,
    rng: Rng,
    has_other_faults: bool,
    /// The nodes of the subnet.
    nodes: Vec<usize>,
}

impl<'a> Scenario<'a> {
    /// Whether the trial with this `rng` keeps a node down among liars that say they no longer hold their snapshots.
    pub(crate) fn has_gone_snapshots(mut rng: Rng, sim: &Sim) -> bool {
        let (mut nodes, _, kind) = Self::draw(&mut rng, &sim.setup);
        (2..4).contains(&kind) && matches!(draw_liars(&mut rng, &mut nodes).snapshots, Snapshots::Gone)
    }

    /// Whether besides those liars are the first nodes, and at least two, and nothing else fails meanwhile.
    pub(crate) fn has_gone_snapshots_first(mut rng: Rng, setup: &Setup) -> bool {
        let (mut nodes, has_other_faults, kind) = Self::draw(&mut rng, setup);
        let is_gone = matches!(draw_liars(&mut rng, &mut nodes).snapshots, Snapshots::Gone);
        (2..4).contains(&kind) && is_gone && nodes.is_sorted() && nodes.len() >= 7 && !has_other_faults
    }

    fn draw(rng: &mut Rng, setup: &Setup) -> (Vec<usize>, bool, u8) {
        let size = usize::from(setup.nodes);
        let first = usize::from(rng.u16(..setup.subnets)) * size;
        ((first..first + size).collect(), rng.bool(), rng.u8(0..16))
    }

    /// Does nothing in most trials. No node may have been tainted yet.
    pub(crate) fn play(mut rng: Rng, sim: &'a mut Sim, workload: &'a mut Workload, nemesis: &'a mut Nemesis) {
        let (nodes, has_other_faults, kind) = Self::draw(&mut rng, &sim.setup);
        let mut scenario = Self { sim, workload, nemesis, rng, has_other_faults, nodes };
        match kind {
            _ if faults(scenario.sim) == 0 => {}
            0..2 => scenario.gaps_and_power_cuts(),
            2..4 => scenario.straggler_among_liars(),
            4 => {
                scenario.recruit_liars();
                scenario.gaps_and_power_cuts();
            }
            _ => {}
        }
    }

    /// Groups of nodes adopt snapshots in turn while checkpoints are slow, and then all lose power.
    fn gaps_and_power_cuts(&mut self) {
        let lead_up = pick(&mut self.rng, &[1, 5, 30]) * SECOND;
        self.run_for_up_to(lead_up);
        let (mut nodes, slowness) = (self.nodes.clone(), pick(&mut self.rng, &[2, 12, 600, 600]) * SECOND);
        self.rng.shuffle(&mut nodes);
        let absent = nodes.split_off(nodes.len() - self.rng.usize(..faults(self.sim)));
        tracing::info!(?nodes, ?absent, ?slowness, "forcing snapshots");
        self.sim.kill(absent.iter().copied());
        self.sim.slow(self.nodes.clone(), WorkerKind::Checkpoint, slowness);

        for group in nodes.chunks(faults(self.sim) - absent.len()).take(5) {
            let fetched = |sim: &Sim, node: &usize| sim.metric(*node, "tess_snapshots_fetched_total");
            let before: Vec<_> = group.iter().map(|node| fetched(self.sim, node)).collect();
            self.sim.deafen(group.iter().copied(), true);
            self.run_until(7 * SECOND, |sim| {
                group.iter().zip(&before).all(|(node, had)| fetched(sim, node) > *had)
            });
            self.sim.deafen(group.iter().copied(), false);
            self.run_for_up_to(2 * SECOND);
        }
        // A second cut falls in the recovery from the first.
        for _ in 0..self.rng.u8(1..=2) {
            tracing::info!(now = ?self.sim.elapsed(), "cutting the power");
            self.sim.power_off(self.nodes.clone());
            self.sim.slow(self.nodes.clone(), WorkerKind::Checkpoint, Duration::ZERO);
            self.sim.start(self.nodes.clone());
            self.run_for_up_to(3 * SECOND);
        }
    }

    /// A node goes down, and its peers prune the blocks that it lacks. Once healed, it must get a snapshot past f liars.
    fn straggler_among_liars(&mut self) {
        let straggler = self.recruit_liars();
        let executed = self.sim.status(straggler).map_or(0, |status| status.executed.0);
        tracing::info!(straggler, "keeping a node down");
        self.sim.kill([straggler]);
        self.run_until(20 * SECOND, |_| false);
        let peers: Vec<_> = self.nodes.iter().copied().filter(|node| *node != straggler).collect();
        self.run_until(20 * SECOND, |sim| {
            peers.iter().all(|peer| sim.metric(*peer, "tess_checkpoint_height") > executed)
        });
    }

    /// Has f nodes attack snapshots and streams from now on, and returns another node. The liars are often the first
    /// or the last, since code that breaks ties by index favours those.
    fn recruit_liars(&mut self) -> usize {
        let mut nodes = self.nodes.clone();
        let strategy = draw_liars(&mut self.rng, &mut nodes);
        let (liars, others) = nodes.split_at(faults(self.sim));
        self.nemesis.recruit(self.sim, liars, strategy);
        pick(&mut self.rng, others)
    }

    fn run_for_up_to(&mut self, longest: Duration) {
        let duration = longest.mul_f64(self.rng.f64());
        self.run_until(duration, |_| false);
    }

    fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Sim) -> bool) {
        let end = self.sim.elapsed() + limit;
        while self.sim.elapsed() < end && !is_done(self.sim) {
            if self.has_other_faults {
                self.nemesis.act(self.sim);
            }
            self.workload.act(self.sim);
            self.sim.run_for(Duration::from_micros(self.rng.u64(1..50_000)));
        }
    }
}

/// Puts the liars first among `nodes`, and returns what they do.
fn draw_liars(rng: &mut Rng, nodes: &mut [usize]) -> Strategy {
    match rng.u8(0..4) {
        0 => rng.shuffle(nodes),
        1 => nodes.reverse(),
        _ => {}
    }
    let streams = pick(rng, &[Streams::Honest, Strategy::STARVE.streams]);
    Strategy { snapshots: pick(rng, &SNAPSHOTS), streams, ..Strategy::HONEST }
}
