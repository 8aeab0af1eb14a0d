//! Rule `time.clocks`: with a connected quorum and one wrong clock, a subnet finalizes, and no node ever serves an old state.

use std::time::Duration;

use tess_protocol::api::Phase;
use tess_protocol::{CellId, Height, Time};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add};

const STEP: Duration = Duration::from_millis(100);
/// A reading of the others' clocks may be a few milliseconds off, and a crystal that loses a tenth counts 5.6 s as 5.
const AGE_MAX: Duration = Duration::from_millis(5010);
const AGE_MAX_WITH_DRIFT: Duration = Duration::from_millis(5800);

/// A subnet in which node 0 has the wrong clock.
struct Watched {
    sim: Sim,
    cell: CellId,
    nodes: usize,
    /// The simulator's own time is node 0's crystal. It has lost this much against the true time, which the other clocks show.
    lost: Duration,
    finalized: (Height, Time),
    /// Whether node 0 is paused or cut off, so that there may be no quorum.
    is_away: bool,
    is_paused: bool,
}

impl Watched {
    fn new(seed: u64, nodes: usize) -> Self {
        let mut sim =
            Sim::new(Setup { seed, nodes: nodes as u8, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.run_for(3 * SECOND);
        let finalized = (Height::GENESIS, sim.now());
        Self { sim, cell, nodes, lost: Duration::ZERO, finalized, is_away: false, is_paused: false }
    }

    fn run(&mut self, steps: u32) {
        for _ in 0..steps {
            self.sim.run_for(STEP);
            let (now, finalized) = (self.sim.now(), self.sim.status(1).unwrap().finalized);
            if finalized > self.finalized.0 || self.is_away {
                self.finalized = (finalized, now);
            }
            assert!(
                now.since(self.finalized.1) <= 5 * SECOND,
                "P7: nothing is finalized\n{}",
                self.sim.describe()
            );
            let statuses = (usize::from(self.is_paused)..self.nodes).filter_map(|node| self.sim.status(node));
            for status in statuses.filter(|status| status.phase == Phase::Serving) {
                let age = (now + self.lost).since(status.certificate.unwrap().header.time);
                let limit = if self.lost.is_zero() { AGE_MAX } else { AGE_MAX_WITH_DRIFT };
                assert!(age < limit, "{} serves a state that is {age:?} old", status.node);
            }
        }
    }

    fn drift(&mut self, steps: u32, loss_a_step: Duration) {
        for _ in 0..steps {
            self.sim.skew(1..self.nodes, loss_a_step);
            self.lost += loss_a_step;
            self.run(1);
        }
    }

    fn step_between(&mut self, errors_s: [i64; 2], steps: u32, times: u32) {
        for error_s in (0..times).flat_map(|_| errors_s) {
            self.sim.jump_clock([0], error_s);
            self.run(steps);
        }
    }

    /// Node 0 is paused, and wakes cut off, with some blocks waiting for it and its clock so far out.
    fn sleep(&mut self, steps: u32, error_s: i64) {
        (self.is_away, self.is_paused) = (true, true);
        self.sim.pause([0]);
        self.call();
        self.run(20);
        self.sim.partition([0]);
        self.run(steps);
        self.sim.jump_clock([0], error_s);
        self.sim.resume([0]);
        self.is_paused = false;
        self.run(60);
        self.sim.heal([0]);
        self.sim.jump_clock([0], error_s);
        self.is_away = false;
    }

    fn call(&mut self) {
        let client = self.sim.new_client();
        self.sim.begin_call(&client, self.cell, "add", &0u64);
    }
}

/// Bug 703.
#[test]
fn a_dead_nodes_clock_does_not_vote_for_a_crystal_that_drifts() {
    let mut subnet = Watched::new(0, 4);
    subnet.sim.kill([3]);

    subnet.drift(600, STEP / 10);

    subnet.run(100);
    assert_eq!(add(&mut subnet.sim, subnet.cell, 1), 1);
}

/// Bug 703. Once one of the two slow nodes is dead, only one clock in the quorum is wrong.
#[test]
fn a_dead_nodes_clock_does_not_vote_for_one_that_was_as_slow() {
    let mut subnet = Watched::new(0, 4);
    subnet.sim.jump_clock([0, 3], -60);
    subnet.sim.run_for(10 * SECOND);

    subnet.sim.kill(1..4);
    subnet.sim.run_for(5 * SECOND);
    subnet.sim.start(1..3);

    subnet.finalized.1 = subnet.sim.now();
    subnet.run(200);
    assert_eq!(add(&mut subnet.sim, subnet.cell, 1), 1);
}

/// Bug 704.
#[test]
fn a_node_that_wakes_cut_off_with_its_clock_set_back_serves_nothing_old() {
    let mut subnet = Watched::new(0, 4);

    subnet.sleep(230, -25);

    assert_eq!(subnet.sim.status(0).unwrap().phase, Phase::Behind);
}

/// Node 0's machine stands still for a minute with its monotonic clock, and wakes cut off. This is a second later.
fn after_a_frozen_minute(is_wall_clock_set: bool) -> Sim {
    let Watched { mut sim, cell, .. } = Watched::new(0, 4);
    add(&mut sim, cell, 1);
    sim.partition([0]);
    sim.skew(usize::from(!is_wall_clock_set)..4, 60 * SECOND);
    sim.run_for(SECOND);
    sim
}

/// Bug 171.
#[test]
fn a_node_whose_wall_clock_alone_shows_a_pause_serves_nothing_old() {
    assert_eq!(after_a_frozen_minute(true).status(0).unwrap().phase, Phase::Behind);
}

/// No node can tell this from a run without the pause: see `journal/bugs/bug-171-suspended-machines.md`.
#[test]
fn a_node_whose_clocks_all_hide_a_pause_cannot_prove_the_time() {
    let mut sim = after_a_frozen_minute(false);
    let shown = sim.status(0).unwrap().certificate.unwrap().header;
    assert_eq!(sim.status(0).unwrap().phase, Phase::Serving);

    let request = sim.begin_time_request(shown.subnet);

    let proved = sim.wait(&request).proof.certificate.header;
    assert!(proved.height > shown.height && proved.time.since(shown.time) > 3 * SECOND, "{proved:?}");
    sim.run_for(5 * SECOND);
    assert_eq!(sim.status(0).unwrap().phase, Phase::Behind);
}

#[test]
fn a_connected_node_whose_clock_jumps_ahead_serves_again_within_2_s() {
    let mut subnet = Watched::new(0, 4);
    subnet.sim.kill([3]);

    subnet.sim.jump_clock([0], 86_400);
    subnet.call();
    subnet.run(20);

    for _ in 0..100 {
        assert_eq!(subnet.sim.status(0).unwrap().phase, Phase::Serving);
        subnet.run(1);
    }
}

/// Bug 709.
#[test]
fn a_slow_clock_that_keeps_stepping_does_not_stop_a_bare_quorum() {
    let mut subnet = Watched::new(0, 4);
    subnet.sim.kill([3]);

    subnet.step_between([-60, -61], 4, 50);

    assert_eq!(add(&mut subnet.sim, subnet.cell, 1), 1);
}

#[test]
fn one_clock_that_drifts_steps_and_sleeps_at_random_beside_f_dead_nodes_does_no_harm() {
    for seed in 0..16 {
        println!("seed {seed}");
        let mut rng = fastrand::Rng::with_seed(seed);
        let nodes = rng.choice([4, 4, 4, 7, 13]).unwrap();
        let mut subnet = Watched::new(seed, nodes);
        for _ in 0..12 {
            let errors_s = [0; 2]
                .map(|_| rng.choice([-86_400, -61, -60, -25, -2, -1, 0, 0, 0, 1, 2, 60, 86_400]).unwrap());
            let mortal = nodes - nodes / 3..nodes;
            match rng.u8(..8) {
                0 | 1 => subnet.sim.kill(mortal),
                2 => subnet.sim.start(mortal),
                3 => subnet.drift(rng.u32(..200), STEP / rng.u32(10..100)),
                4 | 5 => subnet.step_between(errors_s, rng.u32(1..12), rng.u32(1..20)),
                6 => subnet.sleep(rng.u32(..250), errors_s[0]),
                _ => subnet.call(),
            }
            subnet.run(rng.u32(..70));
        }
        assert_eq!(add(&mut subnet.sim, subnet.cell, 1), 1);
    }
}
