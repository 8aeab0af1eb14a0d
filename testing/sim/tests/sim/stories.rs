use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::api::Phase;
use tess_protocol::{CellId, decode, encode};
use tess_sim::{Lie, Setup, Sim};

pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) fn add(sim: &mut Sim, cell: CellId, n: u64) -> u64 {
    sim.call(cell, "add", &n)
}

/// A script that has its probe add one at another.
pub(crate) fn add_at(cell: CellId) -> Vec<Op> {
    vec![Op::Forward(Message::new(decode(&encode(&cell)).unwrap(), "add", encode(&1u64), 0))]
}

pub(crate) fn metric(sim: &Sim, node: usize, name: &str) -> u64 {
    let metrics = sim.status(node).unwrap().metrics;
    metrics.into_iter().find_map(|(known, value)| (known == name).then_some(value)).unwrap_or(0)
}

/// For a branch that random seeds do not reach, shows that this story has.
pub(crate) fn assert_reached(probes: &[&str]) {
    let counts = tess_sim::take_probe_counts();
    assert!(probes.iter().all(|probe| counts.contains_key(probe)), "{probes:?} are not all in {counts:#?}");
}

pub(crate) fn comes_back(sim: &mut Sim, node: usize, within: Duration) {
    let serves = |sim: &Sim| sim.status(node).is_some_and(|status| status.phase == Phase::Serving);
    assert!(sim.run_until(within, serves), "{}", sim.describe());
}

#[test]
fn subnets_of_every_small_size_run_calls() {
    for nodes in [1, 2, 3, 4, 5, 6, 7, 13] {
        let mut sim = Sim::subnet_of(nodes);
        let cell = sim.install_probe(0, 1);
        assert_eq!((add(&mut sim, cell, 2), add(&mut sim, cell, 3)), (2, 5));
        assert_eq!(sim.read(cell, b"count"), Some(5u64));
    }
}

#[test]
fn a_saved_call_outlives_a_power_cut() {
    let mut sim = Sim::subnet_of(13);
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 5);

    sim.power_off(0..13);
    sim.start(0..9);

    assert_eq!(sim.read(cell, b"count"), Some(5u64));
}

#[test]
fn the_same_bytes_get_the_one_outcome_even_after_a_long_outage() {
    let mut sim = Sim::subnet_of(4);
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    let call = sim.sign(&client, cell, "add", &encode(&5u64));
    let first = sim.send(&client, call.clone());
    let first = sim.wait(&first);
    sim.run_for(55 * SECOND);

    sim.power_off(0..4);
    sim.run_for(600 * SECOND);
    sim.start(0..4);

    let again = sim.send(&client, call);
    let again = sim.wait(&again);
    assert_eq!((again.height, again.verdict), (first.height, first.verdict));
}

#[test]
fn a_wiped_node_returns_by_snapshot_and_makes_up_the_quorum() {
    let mut sim = Sim::subnet_of(13);
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 5);
    sim.run_for(40 * SECOND);

    sim.kill(0..4);
    sim.wipe([4]);

    comes_back(&mut sim, 4, 5 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 6);
}

#[test]
fn a_node_on_an_old_disk_catches_up() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.run_for(20 * SECOND);
    sim.save_disk([0]);
    add(&mut sim, cell, 5);
    sim.run_for(60 * SECOND);

    sim.rewind([0]);
    comes_back(&mut sim, 0, 5 * SECOND);

    sim.kill([1]);
    assert_eq!(add(&mut sim, cell, 1), 6);
}

#[test]
fn calls_cross_subnets_past_four_liars_at_each_end() {
    for lie in [Lie::Equivocate, Lie::Mute, Lie::Corrupt] {
        let mut sim = Sim::subnets(2, 13);
        let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));

        sim.lie((0..4).chain(17..21), lie);

        for count in 1..=8 {
            assert_eq!(sim.call::<u64>(here, "run", &add_at(there)), count, "{lie:?}");
        }
    }
}

#[test]
fn a_stream_waits_out_a_cut() {
    let mut sim = Sim::subnets(2, 4);
    let (here, there, client) = (sim.install_probe(0, 1), sim.install_probe(1, 1), sim.new_client());
    sim.isolate(4..8);
    let script = add_at(there);
    let calls: Vec<_> = (0..20).map(|_| sim.begin_call(&client, here, "run", &script)).collect();
    sim.run_for(30 * SECOND);
    assert!(calls.iter().all(|call| call.answer().is_none()));

    sim.heal(4..8);

    calls.iter().for_each(|call| _ = sim.wait(call));
    assert_eq!(sim.read(there, b"count"), Some(20u64));
}

#[test]
fn a_cell_gets_randomness() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);

    sim.call::<()>(cell, "run", &vec![Op::Random(7)]);
    sim.run_for(SECOND);

    assert_eq!(sim.read(cell, b"record_count"), Some(1u64));
}

#[test]
fn four_nodes_cannot_vouch_for_a_forged_call() {
    let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);

    sim.lie(0..4, Lie::Forge);

    for count in 1..=20 {
        assert_eq!(add(&mut sim, cell, 1), count);
    }
    assert_eq!(sim.read(cell, b"count"), Some(20u64));
}

/// Nodes with this memory budget: with the shipped write buffer, and with none, which leaves them shorter of memory. Each comes
/// with what their states may then take up (rule `state.memory`).
pub(crate) fn with_and_without_a_write_buffer(nodes: u8, memory_budget_bytes: usize) -> [(Setup, usize); 2] {
    let shipped = Setup { nodes, memory_budget_bytes, real_signatures: false, ..Setup::default() };
    let mut unbuffered = shipped.clone();
    unbuffered.test_limits.write_buffer_bytes = Some(0);
    [(shipped, memory_budget_bytes + memory_budget_bytes / 4), (unbuffered, memory_budget_bytes)]
}
