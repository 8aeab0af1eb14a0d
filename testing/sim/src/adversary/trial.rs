//! One seed of the unscripted search: a storm, then progress, then progress again after a power cut, and the audit.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use fastrand::Rng;
use tess_client::Receipt;
use tess_failpoints::{Failpoint, probe, take_probe_counts};
use tess_protocol::api::Phase;
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::{CellId, SignedCall, SubnetId, Time, Verdict, decode, encode};
use tess_replica::TestLimits;

use super::Adversary;
use super::forgery::Forger;
use super::rules::{Blow, SORTS, Sort};
use crate::audit::audit;
use crate::nemesis::{SKEW_TOLERATED, faults, members};
use crate::search::in_parallel;
use crate::setup::pick;
use crate::strategies::{self, SNAPSHOTS};
use crate::trial::{Pulse, drain, recover};
use crate::workload::Workload;
use crate::{Finding, Lie, LinkModel, Passed, Setup, Sim, Strategy, WorkerKind};

/// How long honest nodes may take to certify what a client has seen.
const LAG_MAX: Duration = Duration::from_secs(5);
/// What a forged call would add to a cell's count.
const FORGED: u64 = 1 << 40;

/// What is the same for all the seeds of a search.
#[derive(Clone, Debug, Default)]
pub struct Unscripted {
    /// If not given, most seeds have 4 and the others 7.
    pub nodes: Option<u8>,
    /// If not given, most seeds have f. The rest of the f faults are nodes that may lose their disks.
    pub liars: Option<usize>,
    pub failpoint: Option<Failpoint>,
    /// The numbers of the rules that are drawn but not followed, to find out which a failure needs.
    pub left_out: BTreeSet<usize>,
}

/// Like [`crate::search`].
pub fn search_unscripted(
    seeds: impl Iterator<Item = u64> + Send,
    unscripted: &Unscripted,
    threads: usize,
    mut report: impl FnMut((u64, Result<Passed, Finding>)) -> ControlFlow<()>,
) {
    in_parallel(
        seeds,
        threads,
        |seed| unscripted.trial(seed),
        |seed, result| report((seed, result.map_err(|message| Finding { seed, message }))),
    );
}

impl Unscripted {
    /// # Panics
    /// At the first broken promise.
    pub fn trial(&self, seed: u64) -> Passed {
        take_probe_counts();
        let mut rng = Rng::with_seed(seed);
        let mut sim = Sim::new(self.draw_setup(&mut rng));
        let mut workload = Workload::new(rng.fork(), &mut sim);
        let is_long = rng.u8(0..4) == 0;
        workload.gap_ms_max = pick(&mut rng, &[60, 150, 150, 400, 2_000]) * if is_long { 5 } else { 1 };
        sim.let_client_give_up(false);
        let mut adversary = self.draw_adversary(&mut rng, &mut sim, &workload);
        adversary.sorts.extend(is_long.then_some([Sort::Strike; 3]).into_iter().flatten());
        let (honest, liars) = (adversary.honest.clone(), adversary.liars.clone());
        let sound: Vec<_> = honest.iter().copied().filter(|node| !adversary.frail.contains(node)).collect();
        let round_max = adversary.round_max;
        sim.adversary = Some(adversary);

        let mut storm = Storm {
            repairs: Vec::new(),
            honest: honest.clone(),
            sound: sound.clone(),
            is_long,
            long_ends: sim.now,
        };
        let seconds = if is_long { rng.u64(15..50) } else { pick(&mut rng, &[2, 4, 4, 4, 8, 8]) };
        let ends = sim.now + Duration::from_secs(seconds).max(2 * round_max);
        while sim.now < ends {
            workload.act(&mut sim);
            storm.step(&mut sim);
        }
        storm.repair(&mut sim, Time::NEVER);

        // The network is timely from here on. The liars fall silent, keep the rules that they have, or go on drawing.
        let (liars_stop, liars_draw) = pick(&mut rng, &[(true, false), (false, false), (false, true)]);
        tracing::info!(now = ?sim.elapsed(), liars_stop, liars_draw, "relenting");
        sim.with_adversary(|adversary, _| {
            adversary.sorts.retain(|sort| liars_draw && sort.is_of_liars());
            adversary.rules.retain(|rule| !liars_stop && rule.is_of_liars(&liars));
            adversary.rules.iter_mut().filter(|_| !liars_draw).for_each(|rule| rule.rounds = u32::MAX);
            adversary.held.values_mut().for_each(|held| held.due = Time(0));
        });
        if liars_stop {
            sim.kill(liars.iter().copied());
        }
        sim.setup.link_model = LinkModel::default();
        sim.run_for(sim.last_arrival().since(sim.now));
        if rng.u8(0..3) == 0 {
            tracing::info!("cutting the power, and wiping the frail");
            sim.power_off(honest.iter().copied());
            sim.wipe(honest.iter().copied().filter(|node| !sound.contains(node)));
            sim.start(honest.iter().copied());
        }
        workload.finish(&mut sim);

        let healed: Vec<_> = honest.iter().copied().chain(members(&sim, 0).end..sim.network_size()).collect();
        let mut pulse = Pulse::new(&sim);
        let recovered_in = recover(&mut sim, &mut pulse, &healed, &workload);
        if !liars_stop && !liars.is_empty() {
            // Liars alone can keep no honest node from serving.
            for _ in 0..pick(&mut rng, &[0, 30, 80, 150]) {
                workload.act(&mut sim);
                pulse.step(&mut sim);
                for &node in &sound {
                    let serves = sim.status(node).is_some_and(|status| status.phase == Phase::Serving);
                    assert!(serves, "progress: node {node} has stopped serving\n{}", sim.describe());
                }
            }
            workload.finish(&mut sim);
        }
        call_all(&mut sim, &workload, &honest);
        check_trust(&sim, &sound);

        tracing::info!(now = ?sim.elapsed(), "cutting the power");
        sim.kill(liars);
        sim.with_adversary(|adversary, _| (adversary.rules, adversary.sorts) = Default::default());
        sim.power_off(honest.iter().copied());
        sim.start(honest.iter().copied());
        let longest_pause = pulse.longest_pause;
        let mut pulse = Pulse::new(&sim);
        recover(&mut sim, &mut pulse, &healed, &workload);
        call_all(&mut sim, &workload, &honest);
        drain(&mut sim, &mut pulse, &healed);
        sim.let_client_give_up(true);
        audit(&mut sim, &workload);
        check_trust(&sim, &sound);
        Passed {
            digest: sim.digest,
            simulated: sim.elapsed(),
            calls: workload.calls.len(),
            longest_pause: longest_pause.max(pulse.longest_pause),
            recovered_in,
            probes: take_probe_counts(),
        }
    }

    fn draw_setup(&self, rng: &mut Rng) -> Setup {
        let nodes = pick(rng, &[4, 4, 4, 7]);
        let mut setup = Setup {
            seed: rng.u64(..),
            subnets: pick(rng, &[1, 1, 1, 1, 2]),
            nodes: self.nodes.unwrap_or(nodes),
            real_signatures: false,
            failpoint: self.failpoint,
            ..Setup::default()
        };
        if rng.u8(0..4) == 0 {
            setup.memory_budget_bytes = pick(rng, &[0, 64 << 10]);
            setup.test_limits = TestLimits { log_segment_bytes: Some(2 << 10), ..TestLimits::default() };
        }
        tracing::info!(?setup);
        setup
    }

    fn draw_adversary(&self, rng: &mut Rng, sim: &mut Sim, workload: &Workload) -> Adversary {
        let mut honest: Vec<_> = members(sim, 0).collect();
        rng.shuffle(&mut honest);
        let fewer = rng.usize(..faults(sim));
        let count = pick(rng, &[faults(sim), faults(sim), faults(sim), faults(sim), fewer]);
        let count = self.liars.map_or(count, |liars| liars.min(faults(sim)));
        let mut liars = honest.split_off(honest.len() - count);
        let frail = honest[honest.len() - (faults(sim) - count)..].to_vec();
        let keys = liars.iter().map(|liar| sim.take_over(*liar)).collect();
        let has_twins = rng.u8(0..4) == 0;
        liars.extend(liars.clone().into_iter().filter(|_| has_twins).map(|liar| sim.twin(liar)));
        liars.iter().for_each(|liar| sim.distrust(*liar));
        // The replica within a liar may follow a script besides.
        match rng.u8(0..16) {
            0 => sim.lie(liars.iter().copied(), Lie::Corrupt),
            1..3 if count > 0 => {
                let strategy = Strategy { snapshots: pick(rng, &SNAPSHOTS), ..Strategy::HONEST };
                sim.collude(&liars[..count], strategy);
            }
            3 if count > 0 => sim.collude(&liars[..count], strategies::draw(rng)),
            _ => {}
        }
        sim.save_disk(frail.iter().chain(&liars).copied());

        sim.delay([honest[0]], Duration::from_millis(pick(rng, &[0, 0, 0, 10, 30, 30, 100, 200])));
        honest.iter().for_each(|node| sim.skew([*node], SKEW_TOLERATED.mul_f64(rng.f64())));
        sim.setup.link_model = LinkModel {
            latency_us: pick(rng, &[100..=2_000, 14_000..=16_000, 14_000..=16_000, 1_000..=40_000]),
            work_us: pick(rng, &[10..=100, 200..=3_000, 200..=3_000, 100..=20_000]),
            reorders: rng.u8(0..3) == 0,
            ..LinkModel::default()
        };

        let client = sim.new_client();
        let cell = workload.cells[0];
        let strange = [
            CellId { number: 77, ..cell },
            CellId { number: 0, ..cell },
            CellId { subnet: SubnetId(1), ..cell },
        ];
        let cells = [cell; 8].into_iter().chain(strange);
        let calls = cells.map(|cell| sim.sign(&client, cell, "add", &encode(&1u64))).collect();
        let large = sim.sign(&client, cell, "add", &[0; ARGS_BYTES_MAX]);
        let victim = sim.new_client();
        let mut forged = sim.sign(&victim, cell, "add", &encode(&FORGED)).bytes().to_vec();
        forged[0] ^= 1;
        let forged = SignedCall::parse(forged.into()).expect("it is well formed");
        let (nodes, quorum) = (usize::from(sim.setup.nodes), sim.network.subnets[0].quorum());
        let equivocates = rng.u8(0..3) == 0;
        let share = pick(rng, &[0.4, 0.7, 1.0]);
        let mut sorts: Vec<_> = SORTS.into_iter().filter(|_| rng.f64() < share).collect();
        sorts.extend(has_twins.then_some(Sort::Split));
        sorts.extend((!frail.is_empty()).then_some(Sort::Strike));
        sorts.retain(|sort| !(liars.is_empty() && sort.is_of_liars()));
        let rate = pick(rng, &[0.2, 0.5, 1.0, 2.0]);
        tracing::info!(?honest, ?liars, ?frail, equivocates, ?sorts, rate, link_model = ?sim.setup.link_model);
        let mut adversary = Adversary {
            rng: rng.fork(),
            forger: Forger {
                keys,
                nodes,
                quorum,
                equivocates,
                calls,
                large,
                forged,
                memory: Default::default(),
            },
            honest,
            liars,
            frail,
            sorts,
            rate,
            rules: Vec::new(),
            drawn: 0,
            left_out: self.left_out.clone(),
            round: (sim.observer.notarized(SubnetId(0)), sim.now),
            round_max: Duration::from_millis(pick(rng, &[400, 400, 400, 400, 400, 400, 3_000, 22_000])),
            writes: Default::default(),
            held: Default::default(),
            blows: Vec::new(),
        };
        // A habit that lasts makes a coincidence of several rounds far likelier.
        (0..rng.u8(0..=5)).for_each(|_| adversary.draw(Some(u32::MAX)));
        adversary
    }
}

/// Deals the blows that the rules have called for, between turns, and ends them.
struct Storm {
    honest: Vec<usize>,
    /// Those of them that never lose their disks.
    sound: Vec<usize>,
    repairs: Vec<(Time, usize)>,
    is_long: bool,
    long_ends: Time,
}

impl Storm {
    fn step(&mut self, sim: &mut Sim) {
        let has_blows = |sim: &Sim| sim.adversary.as_ref().is_some_and(|it| !it.blows.is_empty());
        sim.run_until(Duration::from_millis(5), has_blows);
        let blows = sim.with_adversary(|adversary, _| std::mem::take(&mut adversary.blows));
        for (blow, node, span) in blows.unwrap_or_default() {
            tracing::info!(now = ?sim.elapsed(), node, ?span, "{blow:?}");
            check_trust(sim, &self.sound);
            // One node at a time stays away for long, while the others can go on and forget what it lacks.
            let is_long = self.is_long && blow != Blow::Blackout && sim.now >= self.long_ends;
            let span = if is_long { (30 * span).min(Duration::from_secs(25)) } else { span };
            if is_long {
                self.long_ends = sim.now + span;
            } else if self.repairs.iter().any(|(_, struck)| *struck == node) {
                continue;
            }
            for node in if blow == Blow::Blackout { self.honest.clone() } else { vec![node] } {
                match blow {
                    Blow::Wipe => sim.wipe([node]),
                    Blow::Rewind => sim.rewind([node]),
                    Blow::Damage => sim.damage([node]),
                    Blow::Miscompute => sim.miscompute([node]),
                    Blow::ClockJump(seconds) => sim.jump_clock([node], seconds),
                    Blow::SaveDisk => sim.save_disk([node]),
                    Blow::FullDisk(operations) => sim.fill_disk([node], operations),
                    Blow::Kill => sim.kill([node]),
                    Blow::PowerCut | Blow::Blackout => sim.power_off([node]),
                    Blow::Pause => sim.pause([node]),
                    Blow::Deafness => sim.deafen([node], true),
                    Blow::Slow(lane @ WorkerKind::Checkpoint) => sim.slow([node], lane, span.min(LAG_MAX)),
                    Blow::Slow(lane) => sim.slow([node], lane, (span / 4).min(Duration::from_secs(1))),
                }
                self.repairs.push((sim.now + span, node));
            }
        }
        self.repair(sim, sim.now);
    }

    fn repair(&mut self, sim: &mut Sim, due_by: Time) {
        for (_, node) in self.repairs.extract_if(.., |(at, _)| *at <= due_by) {
            sim.nodes[node].slowness.clear();
            sim.jump_clock([node], 0);
            sim.deafen([node], false);
            sim.resume([node]);
            sim.kill(sim.nodes[node].disk_fails.then_some(node));
            sim.start([node]);
        }
    }
}

/// A new call is answered, and every honest node comes to certify it.
fn call_all(sim: &mut Sim, workload: &Workload, honest: &[usize]) {
    sim.let_client_give_up(true);
    let client = sim.new_client();
    let ticket = sim.begin_call(&client, workload.cells[0], "add", &1u64);
    let Receipt { height, verdict, .. } = sim.wait(&ticket);
    let Verdict::Replied(count) = verdict else { panic!("outcomes: a call ended in {verdict:?}") };
    assert!(decode::<u64>(&count).is_ok_and(|count| count < FORGED), "nonces: a forged call has run");
    for node in honest {
        let certificate = |sim: &Sim| sim.status(*node).and_then(|status| status.certificate);
        let ends = sim.now + LAG_MAX;
        while certificate(sim).is_none_or(|it| it.header.height < height) {
            assert!(sim.now < ends, "progress: node {node} does not certify {height}\n{}", sim.describe());
            sim.run_for(Duration::from_millis(50));
        }
    }
}

/// An honest node with a sound disk never doubts its state, and never takes another for a liar.
fn check_trust(sim: &Sim, sound: &[usize]) {
    for &node in sound.iter().filter(|node| !sim.nodes[**node].disk_fails) {
        assert!(
            sim.metric(node, "tess_states_distrusted_total") == 0,
            "trust: node {node} distrusts its state"
        );
        for liar in sim.status(node).into_iter().flat_map(|status| status.liars) {
            probe!("adversary: a liar is caught");
            assert!(!sound.contains(&liar.0.into()), "trust: node {node} takes node {liar} for a liar");
        }
    }
}

impl Sim {
    /// Twins are not counted.
    fn network_size(&self) -> usize {
        usize::from(self.setup.subnets) * usize::from(self.setup.nodes)
    }
}
