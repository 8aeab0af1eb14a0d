//! Stalls that were first seen on real processes. In each, over two thirds of the nodes are up, honest and connected.

use std::time::Duration;

use tess_protocol::CellId;
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add};

fn subnet(nodes: u8) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 1);
    (sim, cell)
}

/// The limit is far above any target. It only tells a slow subnet from one that has stopped.
fn answers_a_call(mut sim: Sim, cell: CellId) {
    sim.run_for(30 * SECOND);
    sim.let_client_give_up(false);
    let (client, before) = (sim.new_client(), sim.describe());
    let ticket = sim.begin_call(&client, cell, "add", &1u64);
    let is_answered = sim.run_until(180 * SECOND, |_| ticket.answer().is_some());
    assert!(is_answered, "no answer in 180 s. Before:\n{before}After:\n{}", sim.describe());
}

/// The last f nodes are down, and the first few have clocks that are an hour behind.
fn with_slow_clocks(nodes: u8, slow: usize) {
    let ((mut sim, cell), n) = (subnet(nodes), usize::from(nodes));
    sim.kill(n - (n - 1) / 3..n);
    sim.run_for(SECOND);
    sim.jump_clock(0..slow, -3600);
    answers_a_call(sim, cell);
}

#[test]
fn control_two_slow_clocks_of_13_do_not_stop_a_bare_quorum() {
    with_slow_clocks(13, 2);
}

#[test]
fn three_slow_clocks_of_13_do_not_stop_a_bare_quorum() {
    with_slow_clocks(13, 3);
}

#[test]
fn one_slow_clock_of_four_does_not_stop_a_bare_quorum() {
    with_slow_clocks(4, 1);
}

#[test]
fn one_slow_clock_does_not_stop_a_bare_quorum_whose_round_trips_are_too_long_to_read_it() {
    let (mut sim, cell) = subnet(4);
    sim.kill([3]);
    sim.delay(0..3, Duration::from_millis(600));
    sim.run_for(5 * SECOND);
    sim.jump_clock([0], -3600);
    answers_a_call(sim, cell);
}

fn with_delay(ms: u64) {
    let (mut sim, cell) = subnet(13);
    sim.delay(0..13, Duration::from_millis(ms));
    answers_a_call(sim, cell);
}

#[test]
fn control_a_subnet_whose_messages_take_700_ms_answers() {
    with_delay(700);
}

#[test]
fn a_subnet_whose_messages_take_1200_ms_answers() {
    with_delay(1200);
}

#[test]
fn a_subnet_whose_messages_or_syncs_take_8_s_answers() {
    with_delay(8000);
    with_syncs(8000);
}

fn with_syncs(ms: u64) {
    let (mut sim, cell) = subnet(13);
    sim.slow(0..13, WorkerKind::Log, Duration::from_millis(ms));
    answers_a_call(sim, cell);
}

#[test]
fn control_a_subnet_whose_syncs_take_500_ms_answers() {
    with_syncs(500);
}

#[test]
fn a_subnet_whose_syncs_take_2_s_answers() {
    with_syncs(2000);
}

/// Node 0 is away while this much state is written. It returns as node 3 crashes, so three are connected throughout.
fn changing_the_guard_after(megabytes: u32) {
    let (mut sim, cell) = subnet(4);
    sim.kill([0]);
    for _ in 0..megabytes * 5 / 2 {
        let (client, fill) = (sim.new_client(), vec![probe::Op::Fill { values: 200, bytes: 2_000 }]);
        let ticket = sim.begin_call(&client, cell, "run", &fill);
        sim.wait(&ticket);
    }
    sim.run_for(70 * SECOND);

    sim.start([0]);
    sim.kill([3]);

    let (before, began) = (sim.status(1).unwrap().finalized, sim.elapsed());
    sim.run_until(180 * SECOND, |sim| sim.status(1).unwrap().finalized > before.next());
    let stall = sim.elapsed() - began;
    assert!(stall <= 5 * SECOND, "nothing was finalized for {stall:?}");
}

#[test]
fn control_a_node_that_missed_10_mb_makes_up_the_quorum_within_5_s() {
    changing_the_guard_after(10);
}

#[test]
fn a_node_that_missed_125_mb_makes_up_the_quorum_within_5_s() {
    changing_the_guard_after(125);
}
