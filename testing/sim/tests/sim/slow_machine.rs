//! The faults of `drill slow-machine`: f nodes are down, so every certificate needs one that computes at a quarter of the others' speed.

use std::time::Duration;

use probe::{Message, Op, script};
use tess_protocol::{CellId, TenantId, decode, encode};
use tess_replica::{PeerMessage, Speed};
use tess_sim::{Ending, Failpoint, Setup, Sim, WorkerKind};

use crate::neighbours::{PROBE, SHOP, move_in, whole_block};
use crate::stories::SECOND;

const SLOW: usize = 0;
const ACCEPTED_WAIT_MAX: Duration = Duration::from_secs(4);

/// Its method `burn` takes about so much `gas`, and so as many nanoseconds on a sound node. Each call of `start` sets a timer, which
/// burns as much and sets itself again.
fn costly_cell(gas: u32) -> Vec<u8> {
    let (turns, timer) = (gas / 5_000, encode(&(0u64, "go", [0u8; 0].to_vec())));
    let (text, length) = (String::from_iter(timer.iter().map(|byte| format!("\\{byte:02x}"))), timer.len());
    wat::parse_str(format!(
        r#"(module (import "tess" "set_timer" (func $set_timer (param i32 i32)))
            (memory 1) (global (export "__heap_base") i32 (i32.const 1024)) (data (i32.const 64) "{text}")
            (func $burn (export "call:burn") (result i64) (local $turns i32)
              (loop (drop (memory.grow (i32.const -1)))
                (br_if 0 (i32.ne (i32.const {turns}) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
              (i64.const 1))
            (func $start (export "call:start") (result i64) (call $set_timer (i32.const 64) (i32.const {length})) (i64.const 1))
            (func (export "timer:go") (result i64) (drop (call $burn)) (call $start)))"#
    ))
    .unwrap()
}

/// One subnet, and a tenant whose calls go once to each node in turn, of the first n - f.
struct Sale {
    sim: Sim,
    cells: [CellId; 2],
    quorum: usize,
    nodes: usize,
}

impl Sale {
    fn new(nodes: u8, call_gas: u32) -> Self {
        Self::with(Setup { nodes, ..Setup::default() }, call_gas)
    }

    fn with(setup: Setup, call_gas: u32) -> Self {
        let nodes = usize::from(setup.nodes);
        let mut sim = Sim::new(Setup { real_signatures: false, ..setup });
        let cells = move_in(&mut sim, 0, SHOP, whole_block(), &costly_cell(call_gas));
        Self { sim, cells, quorum: nodes - (nodes - 1) / 3, nodes }
    }

    fn kill_spare_nodes(&mut self) {
        self.sim.kill(self.quorum..self.nodes);
    }

    fn need_slow_node(&mut self) {
        self.sim.slow_cpu([SLOW], 4);
        self.kill_spare_nodes();
    }

    fn offer(&mut self, calls_per_s: u32, seconds: u32) {
        for turn in 0..(seconds * calls_per_s) as usize {
            let client = self.sim.new_client();
            let call = self.sim.sign(&client, self.cells[turn / self.quorum % 2], "burn", &[]);
            self.sim.try_once(turn % self.quorum, call);
            self.sim.run_for(SECOND / calls_per_s);
        }
    }
}

#[derive(Debug)]
struct Fates {
    answered: usize,
    refused: usize,
    /// Until a verdict or a refusal.
    longest: Duration,
    mean: Duration,
}

/// Of the calls since the last time. One that has not ended a second after the limit has waited until then.
fn fates(sim: &mut Sim) -> Fates {
    sim.run_for(ACCEPTED_WAIT_MAX + SECOND);
    let tries = sim.take_tries();
    let count = |ending| tries.iter().filter(|it| it.ending == ending).count();
    let longest = tries.iter().map(|it| it.waited).max().unwrap();
    let mean = tries.iter().map(|it| it.waited).sum::<Duration>() / tries.len() as u32;
    Fates { answered: count(Ending::Answered), refused: count(Ending::Refused), longest, mean }
}

/// The slow node can run about 1,150 of these calls a second, and the others four times as many.
#[test]
fn accepted_calls_end_within_4_s_and_keep_the_slow_node_busy_when_it_cannot_carry_the_load() {
    let mut sale = Sale::new(13, 200_000);
    sale.need_slow_node();

    sale.offer(3_000, 8);

    let fates = fates(&mut sale.sim);
    assert!(fates.longest < ACCEPTED_WAIT_MAX && fates.answered > 8 * 1_100, "{fates:?}");
}

/// 75 of these calls fill a block, which takes the slow node 0.6 s.
#[test]
fn so_do_calls_that_fill_a_block_in_no_time() {
    let mut sale = Sale::new(13, 2_000_000);
    sale.need_slow_node();

    sale.offer(300, 12);

    let fates = fates(&mut sale.sim);
    assert!(fates.longest < ACCEPTED_WAIT_MAX && fates.answered > 12 * 115, "{fates:?}");
}

/// Rule `flow.speed`. Timers pass no admission, so only `making.room` can keep their blocks from piling up.
#[test]
fn blocks_that_a_neighbours_timers_fill_do_not_pile_up_before_the_slow_node() {
    let mut sale = Sale::new(7, 40_000);
    let cells = move_in(&mut sale.sim, 0, TenantId(2), whole_block(), &costly_cell(5_000_000));
    for cell in cells.repeat(60) {
        let client = sale.sim.new_client();
        sale.sim.begin_call(&client, cell, "start", &());
    }
    sale.need_slow_node();
    sale.offer(50, 4);
    sale.sim.take_tries();

    sale.offer(50, 10);

    let fates = fates(&mut sale.sim);
    assert!(
        fates.longest < ACCEPTED_WAIT_MAX && fates.mean < SECOND * 5 / 2 && fates.refused == 0,
        "{fates:?}"
    );
}

/// The buys take half of what the slow node can run, and its own subnet's callers want twice as much as it can.
#[test]
fn chains_from_another_subnet_do_not_starve_behind_the_slow_subnets_own_callers() {
    let mut sim = Sim::new(Setup { subnets: 2, nodes: 4, real_signatures: false, ..Setup::default() });
    let [sections, [wallet, _]] = [0, 1].map(|subnet| move_in(&mut sim, subnet, SHOP, whole_block(), &PROBE));
    let burn = [Op::Burn(1_000_000)];
    let buy = [Op::Forward(Message::run(decode(&encode(&sections[0])).unwrap(), &burn, 0))];
    sim.slow_cpu([SLOW], 4);
    sim.kill([3]);

    for turn in 0..8 * 600 {
        let client = sim.new_client();
        match turn % 5 {
            0 => sim.try_once(4 + turn % 4, sim.sign(&client, wallet, "run", &script(&buy))),
            _ => sim.send_to(turn % 3, sim.sign(&client, sections[turn % 2], "run", &script(&burn))),
        }
        sim.run_for(SECOND / 600);
    }

    let fates = fates(&mut sim);
    assert!(fates.longest < ACCEPTED_WAIT_MAX && fates.refused == 0, "{fates:?}");
}

/// Rule `flow.relief`.
#[test]
fn a_slow_node_that_carries_the_load_is_spared_the_making_of_blocks_until_it_is_quick_again() {
    let mut sale = Sale::new(13, 200_000);
    let blocks_made_in_2_s = |sale: &mut Sale| {
        let before = sale.sim.status(1).unwrap().finalized;
        sale.offer(900, 2);
        let rounds = sale.sim.status(1).unwrap().rounds;
        rounds
            .iter()
            .filter(|it| it.height > before && it.winner.is_some_and(|it| it.0 == SLOW as u8))
            .count()
    };
    sale.need_slow_node();
    sale.offer(900, 1);

    assert_eq!(blocks_made_in_2_s(&mut sale), 0);
    sale.sim.heal([SLOW]);
    sale.offer(900, 3);
    assert!(blocks_made_in_2_s(&mut sale) > 0);

    let fates = fates(&mut sale.sim);
    assert!(fates.longest < SECOND / 2 && fates.refused == 0, "{fates:?}");
}

/// Rule `flow.speed`. The liars are the last to send their shares, and the delays make every call late.
#[test]
fn liars_who_claim_to_be_slow_turn_no_call_away() {
    let mut sale = Sale::new(13, 200_000);
    sale.sim.delay([SLOW], SECOND / 5);
    sale.sim.meddle(|sending| {
        if let (9.., PeerMessage::HeaderShare(share)) = (sending.from, &mut sending.message) {
            share.speed = Speed { micros_per_million_gas: u32::MAX, asks_for_relief: true };
            sending.held_for = SECOND / 6;
        }
    });

    sale.offer(2_000, 5);

    let fates = fates(&mut sale.sim);
    assert!(fates.longest < SECOND && fates.refused == 0, "{fates:?}");
}

#[test]
fn the_window_is_open_again_three_seconds_after_a_needed_node_has_paused_or_restarted() {
    for is_restart in [false, true] {
        let mut sale = Sale::new(7, 200_000);
        sale.kill_spare_nodes();
        sale.offer(2_000, 2);

        if is_restart {
            sale.sim.kill([SLOW])
        } else {
            sale.sim.pause([SLOW])
        }
        sale.offer(2_000, 2);
        if is_restart {
            sale.sim.start([SLOW])
        } else {
            sale.sim.resume([SLOW])
        }
        sale.offer(2_000, 3);
        sale.sim.take_tries();
        sale.offer(2_000, 1);

        let fates = fates(&mut sale.sim);
        assert!(fates.longest < SECOND / 2 && fates.refused == 0, "{fates:?}");
    }
}

impl Sale {
    /// The slow node falls behind while it is spare. The calls that are in blocks when the others go must wait until it has caught up.
    fn need_lagging_node(&mut self) {
        self.sim.slow_cpu([SLOW], 4);
        self.offer(300, 5);
        self.kill_spare_nodes();
        self.offer(300, 10);
    }
}

/// Rule `snapshot.when`. By their gas, its blocks would not be worth one.
#[test]
fn a_slow_node_that_lags_by_the_time_that_it_is_needed_fetches_a_snapshot() {
    let mut sale = Sale::new(7, 2_000_000);

    sale.need_lagging_node();

    assert!(sale.sim.metric(SLOW, "tess_snapshots_fetched_total") > 0);
}

/// Bug 29. Late pieces stand for a state whose changes take as long to fetch as to execute.
#[test]
#[should_panic(expected = "an accepted call is late")]
fn accepted_calls_end_within_4_s_when_the_slow_node_lags_by_the_time_that_it_is_needed() {
    let mut sale = Sale::new(4, 2_000_000);
    sale.sim.meddle(|sending| {
        if let PeerMessage::Piece(_) = sending.message {
            sending.held_for = 2 * SECOND;
        }
    });

    sale.need_lagging_node();

    let fates = fates(&mut sale.sim);
    assert!(fates.longest < ACCEPTED_WAIT_MAX, "an accepted call is late: {fates:?}");
}

/// The design that is switched off, and what it would gain.
#[test]
fn signing_without_executing_takes_the_slow_node_off_the_path() {
    let mut sale = Sale::with(
        Setup { nodes: 7, failpoint: Some(Failpoint::SignsUnexecuted), ..Setup::default() },
        2_000_000,
    );
    sale.need_slow_node();
    sale.offer(300, 3);
    sale.sim.take_tries();

    sale.offer(300, 3);

    // The slow node falls behind, and turns its own fifth of the calls away.
    let fates = fates(&mut sale.sim);
    assert!(fates.longest < SECOND && fates.answered >= 3 * 300 * 4 / 5, "{fates:?}");
}

/// Why it is off. Nodes 1 and 2 stand for f liars and f honest nodes that compute wrongly, and node 3 for f that are down.
#[test]
fn but_it_lets_one_wrong_node_fewer_certify_a_wrong_root() {
    let certifies_wrong_root = |failpoint| {
        let mut sale = Sale::with(Setup { nodes: 4, failpoint, ..Setup::default() }, 2_000_000);
        sale.kill_spare_nodes();
        sale.sim.slow([SLOW], WorkerKind::State, SECOND / 2);
        let first_wrong = sale.sim.status(1).unwrap().finalized.plus(4);
        sale.sim.follow_other_rules_from(first_wrong, 1..3);

        let certified = |sim: &Sim| sim.status(1).unwrap().certificate.map(|it| it.header.height);
        sale.sim.run_until(20 * SECOND, |sim| certified(sim) >= Some(first_wrong))
    };

    assert_eq!([None, Some(Failpoint::SignsUnexecuted)].map(certifies_wrong_root), [false, true]);
}
