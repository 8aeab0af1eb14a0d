//! A trial of a subnet of any size, whose nodes are at different distances and have disks of different speeds.
//!
//! It demands progress *during* faults. A quorum of honest nodes stays up and connected, however slow, while the others
//! lie or are down. The usual storm and audit follow.

use std::ops::ControlFlow;
use std::time::Duration;

use fastrand::Rng;
use tess_failpoints::take_probe_counts;
use tess_protocol::SubnetId;

use crate::nemesis::{Nemesis, faults};
use crate::search::in_parallel;
use crate::setup::pick;
use crate::trial::{PAUSE_MAX, finalized, storm_and_audit};
use crate::workload::Workload;
use crate::{Finding, LinkModel, Passed, Setup, Sim, Strategy, WorkerKind, strategies};

/// A pause may be this many times the slowest honest node's delay and sync longer, as for the checker of an on-sale.
const PAUSE_PER_DELAY: u32 = 20;
const SPELLS: usize = 3;

/// Like [`search`](crate::search), with uneven trials.
pub fn search_uneven(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    mut report: impl FnMut((u64, Result<Passed, Finding>)) -> ControlFlow<()>,
) {
    let finding = |seed| move |message| Finding { seed, message };
    in_parallel(seeds, threads, trial, |seed, result| report((seed, result.map_err(finding(seed)))));
}

fn trial(seed: u64) -> Passed {
    take_probe_counts();
    let mut rng = Rng::with_seed(seed);
    let nodes = pick(&mut rng, &[2, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 9, 12, 13, 14]);
    let setup = Setup { seed: rng.u64(..), nodes, real_signatures: false, ..Setup::default() };
    tracing::info!(?setup);
    let mut sim = Sim::new(setup);
    let mut workload = Workload::new(Rng::with_seed(rng.u64(..)), &mut sim);
    let mut nemesis = Nemesis::new(Rng::with_seed(rng.u64(..)), &mut sim);
    let link_model = std::mem::take::<LinkModel>(&mut sim.setup.link_model);
    sim.let_client_give_up(false);

    let mut honest = Vec::from_iter(0..nodes.into());
    rng.shuffle(&mut honest);
    let faulty = honest.split_off(honest.len() - faults(&sim));
    if !faulty.is_empty() && rng.bool() {
        if sim.costly_calls.is_empty() {
            sim.install_costly_cell(0);
        }
        // A flood takes minutes to simulate for each minute that it lasts, and these spells are long.
        nemesis.recruit(&mut sim, &faulty, Strategy { flood: None, ..strategies::draw(&mut rng) });
    } else {
        sim.kill(faulty.iter().copied().filter(|_| rng.u8(0..4) > 0).collect::<Vec<_>>());
    }

    // What was sent in one spell may arrive in the next, so a pause is judged by the slowest spell that it touches.
    let (mut height, mut since, mut slowest) = (finalized(&sim, SubnetId(0)), sim.now(), Duration::ZERO);
    for _ in 0..SPELLS {
        let spell = slow_down(&mut rng, &mut sim, &honest);
        let (began, before) = (sim.now(), slowest);
        slowest = slowest.max(spell);
        while sim.now().since(began) < 3 * PAUSE_MAX + PAUSE_PER_DELAY * slowest {
            workload.act(&mut sim);
            sim.run_for(Duration::from_micros(rng.u64(1..200_000)));
            let pause = sim.now().since(since);
            assert!(
                pause <= PAUSE_MAX + PAUSE_PER_DELAY * slowest,
                "progress: a quorum that is {slowest:?} slow has not finalized for {pause:?}\n{}",
                sim.describe()
            );
            if finalized(&sim, SubnetId(0)) > height {
                (height, since) = (finalized(&sim, SubnetId(0)), sim.now());
                slowest = if sim.now().since(began) > 4 * before { spell } else { slowest };
            }
        }
    }

    sim.heal(honest);
    sim.start(faulty);
    sim.setup.link_model = link_model;
    storm_and_audit(rng, sim, workload, nemesis)
}

/// Gives some of the `nodes` new distances or disks. Returns the most that one adds to a message and a sync.
fn slow_down(rng: &mut Rng, sim: &mut Sim, nodes: &[usize]) -> Duration {
    let (delay_ms, sync_ms) =
        pick(rng, &[(0, 0), (100, 0), (300, 0), (300, 0), (2_000, 0), (0, 200), (0, 1_500), (600, 600)]);
    let slowed = pick(rng, &[1, 2, nodes.len() / 2, nodes.len()]);
    let first = rng.usize(..nodes.len());
    let mut slowest = Duration::ZERO;
    for (place, node) in nodes.iter().cycle().skip(first).take(nodes.len()).enumerate() {
        let mut draw =
            |most: u64| Duration::from_millis(if place < slowed { rng.u64(most / 4..=most) } else { 0 });
        let (delay, sync) = (draw(delay_ms), draw(sync_ms));
        tracing::info!(now = ?sim.elapsed(), node, ?delay, ?sync, "a new spell");
        sim.delay([*node], delay);
        sim.slow([*node], WorkerKind::Log, sync);
        slowest = slowest.max(delay + sync);
    }
    slowest
}
