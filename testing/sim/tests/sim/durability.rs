//! No saved call is lost, even with more faults than a subnet can serve through. See `journal/disagreement.md`.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tess_disk::Disk;
use tess_protocol::api::Phase;
use tess_protocol::{CellId, Height};
use tess_replica::{PeerMessage, TestLimits};
use tess_sim::{Lie, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, assert_reached, comes_back, metric};

const SAVED: u64 = 100;

/// Saves calls for over a minute, so that every node has written checkpoints and pruned its log.
fn with_saved_calls(nodes: u8) -> (Sim, CellId) {
    let test_limits = TestLimits { log_segment_bytes: Some(8 << 10), ..TestLimits::default() };
    let mut sim = Sim::new(Setup { nodes, test_limits, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    for _ in 0..SAVED {
        add(&mut sim, cell, 1);
        sim.run_for(SECOND / 2);
    }
    (sim, cell)
}

fn state_files(sim: &Sim, node: usize) -> Vec<String> {
    sim.disk(node).list().unwrap().into_iter().filter(|name| name.starts_with("state-")).collect()
}

fn count_after_a_power_cut(sim: &mut Sim, cell: CellId, nodes: usize) -> u64 {
    sim.power_off(0..nodes);
    sim.heal(0..nodes);
    sim.start(0..nodes);
    add(sim, cell, 0)
}

/// Bug 700. Over f nodes have signed one wrong header, which f liars could have made a certificate. So only the operator can free them.
fn disown_once_bound(sim: &mut Sim, wrong: Range<usize>) {
    let is_bound = |sim: &Sim, node| metric(sim, node, "tess_replay_contradicted") == 1;
    sim.run_for(10 * SECOND);
    assert!((0..13).all(|node| !is_bound(sim, node) || wrong.contains(&node)), "{}", sim.describe());
    let bound = Vec::from_iter(wrong.filter(|node| is_bound(sim, *node)));
    sim.disown_headers(bound);
}

fn count_once_the_five_are_put_right(sim: &mut Sim, cell: CellId) -> u64 {
    sim.power_off(0..13);
    sim.heal(0..13);
    sim.start(0..13);
    disown_once_bound(sim, 0..5);
    add(sim, cell, 0)
}

/// Five nodes execute by other rules than the other eight, as in a rolling upgrade that nothing refused.
fn split_five_to_eight() -> (Sim, CellId) {
    let (mut sim, cell) = with_saved_calls(13);
    sim.follow_other_rules(0..5);
    sim.run_for(30 * SECOND);
    for node in 0..13 {
        assert_eq!(metric(&sim, node, "tess_root_disputed"), 1, "{}", sim.describe());
        assert_eq!(sim.status(node).unwrap().phase, Phase::Behind);
    }
    (sim, cell)
}

#[test]
fn a_subnet_that_splits_five_to_eight_stops_and_keeps_every_saved_call() {
    let (mut sim, cell) = split_five_to_eight();
    let files: Vec<_> = (0..13).map(|node| state_files(&sim, node)).collect();

    sim.run_for(300 * SECOND);

    assert!((0..13).all(|node| !files[node].is_empty() && state_files(&sim, node) == files[node]));
    assert_eq!(count_once_the_five_are_put_right(&mut sim, cell), SAVED);
}

/// Bug 3440. Node 0 has fetched the state afresh, and got the subnet's last certified block wrong. No later snapshot will ever come.
#[test]
fn a_split_is_reported_though_one_of_the_five_has_just_failed_its_last_repair() {
    let (mut sim, cell) = with_saved_calls(13);
    sim.follow_other_rules([0]);
    while metric(&sim, 0, "tess_snapshots_fetched_total") == 0 {
        sim.run_for(SECOND / 20);
    }
    add(&mut sim, cell, 1);

    sim.follow_other_rules(1..5);

    sim.run_for(30 * SECOND);
    for node in 0..13 {
        assert_eq!(metric(&sim, node, "tess_root_disputed"), 1, "node {node}\n{}", sim.describe());
    }
    assert_eq!(count_once_the_five_are_put_right(&mut sim, cell), SAVED + 1);
}

#[test]
fn it_goes_on_once_a_quorum_agrees_without_the_others_being_restarted() {
    let (mut sim, cell) = split_five_to_eight();

    sim.kill([0]);
    sim.start([0]);
    disown_once_bound(&mut sim, 0..1);

    assert_eq!(add(&mut sim, cell, 1), SAVED + 1);
    assert!((5..13).all(|node| metric(&sim, node, "tess_root_disputed") == 0));
}

/// Neither root can ever be certified, since no node signs a second header at a height.
#[test]
fn a_subnet_that_splits_seven_to_six_certifies_a_later_height_once_the_operator_has_put_it_right() {
    for wrong in [0..6, 0..7] {
        let (mut sim, cell) = with_saved_calls(13);
        sim.follow_other_rules(wrong.clone());
        let client = sim.new_client();
        let waiting = sim.begin_call(&client, cell, "add", &1u64);
        sim.run_for(30 * SECOND);
        assert!((0..13).all(|node| metric(&sim, node, "tess_root_disputed") == 1), "{}", sim.describe());
        assert!(waiting.answer().is_none());
        let disputed = sim.status(12).unwrap().executed;

        sim.kill(wrong.clone());
        sim.start(wrong.clone());
        disown_once_bound(&mut sim, wrong);

        assert!(sim.wait(&waiting).certificate.header.height > disputed);
        assert_eq!(count_after_a_power_cut(&mut sim, cell, 13), SAVED + 1);
    }
}

#[test]
fn five_nodes_that_miscompute_one_block_alike_all_repair_themselves() {
    let (mut sim, cell) = with_saved_calls(13);

    sim.miscompute(0..5);

    let client = sim.new_client();
    let waiting = sim.begin_call(&client, cell, "add", &1u64);
    sim.run_for(3 * SECOND);
    assert!((0..5).all(|node| metric(&sim, node, "tess_states_distrusted_total") == 1));
    disown_once_bound(&mut sim, 0..5);
    sim.wait(&waiting);
    assert_eq!(add(&mut sim, cell, 0), SAVED + 1);
}

#[test]
fn one_wrong_node_whose_header_four_liars_repeat_repairs_itself_and_harms_no_other() {
    let (mut sim, cell) = with_saved_calls(13);
    sim.lie(9..13, Lie::Echo);

    sim.miscompute([0]);

    assert_eq!(add(&mut sim, cell, 1), SAVED + 1);
    assert!((1..9).any(|node| metric(&sim, node, "tess_states_distrusted_total") > 0), "nobody was misled");
    assert!((1..9).all(|node| metric(&sim, node, "tess_snapshots_fetched_total") == 0));
    sim.heal(9..13);
    sim.wipe(9..13);
    assert_eq!(count_after_a_power_cut(&mut sim, cell, 13), SAVED + 1);
}

#[test]
fn liars_alone_cannot_make_a_node_doubt_its_state() {
    let (mut sim, cell) = with_saved_calls(13);
    sim.lie(9..13, Lie::Corrupt);
    sim.meddle(|sending| match &mut sending.message {
        PeerMessage::HeaderShare(signed) if sending.from >= 9 => signed.header.root = Default::default(),
        PeerMessage::HeaderShare(_) => sending.held_for = SECOND / 10,
        _ => {}
    });

    (0..20).for_each(|_| _ = add(&mut sim, cell, 1));

    assert!((0..9).all(|node| metric(&sim, node, "tess_states_distrusted_total") == 0));
}

#[test]
fn a_node_that_is_wrong_twice_in_a_bare_quorum_fetches_the_state_again() {
    let (mut sim, _) = with_saved_calls(4);
    sim.kill([3]);

    sim.follow_other_rules([0]);

    assert!(sim.run_until(20 * SECOND, |sim| metric(sim, 0, "tess_snapshots_fetched_total") > 0));
    assert!((1..3).all(|node| metric(&sim, node, "tess_states_distrusted_total") == 0));
}

/// Bug 3661.
#[test]
fn a_node_in_a_bare_quorum_goes_on_repairing_itself_however_often_it_goes_wrong() {
    for (nodes, times) in [(4, 2), (4, 3), (4, 5), (7, 4)] {
        let (mut sim, cell) = with_saved_calls(nodes);
        let nodes = usize::from(nodes);
        sim.kill(nodes - nodes / 3..nodes);

        sim.miscompute_often([0], times);

        let is_mended = |sim: &Sim| {
            metric(sim, 0, "tess_states_distrusted_total") >= u64::from(times)
                && sim.status(0).unwrap().phase == Phase::Serving
        };
        assert!(sim.run_until(120 * SECOND, is_mended), "{times} times\n{}", sim.describe());
        assert_eq!(add(&mut sim, cell, 1), SAVED + 1);
    }
}

#[test]
fn a_fault_in_every_disks_reads_at_once_deletes_nothing() {
    let (mut sim, cell) = with_saved_calls(4);
    sim.kill(0..4);
    let flip = |sim: &Sim| {
        for node in 0..4 {
            let segments = state_files(sim, node).into_iter().filter(|name| name.contains("segment"));
            for file in segments.map(|name| sim.disk(node).open(&name).unwrap()) {
                let mut bytes = vec![0; file.size().unwrap() as usize];
                file.read_at(0, &mut bytes).unwrap();
                bytes.iter_mut().for_each(|byte| *byte ^= 1);
                file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
            }
        }
    };
    let files: Vec<_> = (0..4).map(|node| state_files(&sim, node)).collect();
    flip(&sim);

    sim.start(0..4);
    sim.run_for(60 * SECOND);

    assert!((0..4).all(|node| sim.status(node).unwrap().certificate.is_none()));
    assert!((0..4).all(|node| state_files(&sim, node) == files[node]));
    sim.kill(0..4);
    flip(&sim);
    assert_eq!(count_after_a_power_cut(&mut sim, cell, 4), SAVED);
}

/// Machines are replaced as docs/operate/repairs.md says: f at most, and all of a group serve before the next is begun.
/// The power goes as the last group is wiped.
fn count_after_replacing(nodes: u8, slow_lane: WorkerKind, slowness: Duration) -> u64 {
    let (mut sim, cell) = with_saved_calls(nodes);
    let (nodes, faults) = (usize::from(nodes), usize::from(nodes / 3));
    sim.slow(0..nodes, slow_lane, slowness);
    for group in Vec::from_iter(0..nodes - faults).chunks(faults) {
        sim.wipe(group.iter().copied());
        let started = sim.now();
        while !group.iter().all(|node| sim.status(*node).unwrap().phase == Phase::Serving) {
            assert!(sim.now().since(started) < 60 * SECOND, "{}", sim.describe());
            let client = sim.new_client();
            sim.begin_call(&client, cell, "add", &0u64);
            sim.run_for(SECOND / 40);
        }
    }
    sim.wipe(nodes - faults..nodes);
    count_after_a_power_cut(&mut sim, cell, nodes)
}

#[test]
fn a_node_that_serves_again_has_the_state_on_its_disk() {
    for (nodes, seconds) in [(4, 0), (4, 1), (4, 2), (4, 5), (13, 0), (13, 2), (13, 5)] {
        assert_eq!(count_after_replacing(nodes, WorkerKind::Checkpoint, seconds * SECOND), SAVED);
    }
    assert_eq!(count_after_replacing(4, WorkerKind::Log, SECOND / 4), SAVED);
}

/// Every clock is a day ahead for one call, and block time then stands still for a day.
fn with_block_time_far_ahead() -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.skew(0..4, 86_400 * SECOND);
    add(&mut sim, cell, 1);
    sim.unskew(0..4);
    (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    (sim, cell)
}

#[test]
fn the_pins_move_on_while_block_time_stands_still() {
    let (mut sim, cell) = with_block_time_far_ahead();
    let before = sim.status(1).unwrap().executed;
    while sim.status(1).unwrap().executed < before.plus(520) {
        add(&mut sim, cell, 1);
    }

    let newest = Rc::new(Cell::new(Height::GENESIS));
    let seen = newest.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Snapshots(pins) = &sending.message {
            seen.set(pins.last().unwrap().header.height);
        }
    });
    sim.inject(0, 1, &PeerMessage::FetchSnapshots);
    sim.run_for(SECOND);
    assert!(newest.get() > before.plus(200));
    assert_reached(&["pruning: a pin is taken while block time stands still"]);
}

#[test]
fn a_node_that_is_cut_off_stops_serving_though_block_time_is_ahead() {
    let (mut sim, _) = with_block_time_far_ahead();

    sim.partition([1]);

    assert!(sim.run_until(6 * SECOND, |sim| sim.status(1).unwrap().phase == Phase::Behind));
}

#[test]
fn a_node_that_can_never_execute_as_the_subnet_does_waits_for_snapshots_and_does_not_spin() {
    // So young that the node could execute every block again from the empty state.
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);

    sim.follow_other_rules([0]);

    while sim.elapsed() < 20 * SECOND {
        add(&mut sim, cell, 1);
    }
    // Three ways of repair, and then one try for each pin.
    assert!((4..=3 + 5).contains(&metric(&sim, 0, "tess_states_distrusted_total")));
    assert!(metric(&sim, 0, "tess_snapshots_fetched_total") >= 2);
    assert_reached(&[
        "recovery: a wrong state is forgotten",
        "recovery: execution waits for a snapshot past a wrong block",
    ]);
}

/// Bug 705. The logs of so many nodes of four are removed, after a call that no checkpoint has.
fn without_logs(nodes: usize) -> (Sim, CellId) {
    let (mut sim, cell) = with_saved_calls(4);
    add(&mut sim, cell, 1);
    sim.kill(0..4);
    for node in 0..nodes {
        let disk = sim.disk(node);
        let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
        logs.for_each(|name| disk.remove(&name).unwrap());
        sim.excuse_forgotten_votes(node);
    }
    sim.start(0..4);
    (sim, cell)
}

#[test]
fn nodes_that_have_all_lost_their_logs_serve_no_old_state() {
    let (mut sim, _) = without_logs(4);

    for _ in 0..2 {
        sim.run_for(20 * SECOND);
        assert!((0..4).all(|node| metric(&sim, node, "tess_joining") == 1));
        assert!((0..4).all(|node| sim.status(node).unwrap().phase != Phase::Serving));
        sim.power_off(0..4);
        sim.start(0..4);
    }
}

#[test]
fn two_nodes_that_have_lost_their_logs_come_back_beside_two_that_have_not() {
    let (mut sim, cell) = without_logs(2);

    assert_eq!(add(&mut sim, cell, 0), SAVED + 1);
}

/// Bug 705. Every node loses its segments from some point on, and with them the last call.
#[test]
fn nodes_that_have_all_lost_their_newest_segments_serve_no_old_state() {
    for (nodes, kept_share) in [(4, 1), (4, 2), (4, 4), (1, 1), (1, 4)] {
        let test_limits = TestLimits { log_segment_bytes: Some(1000), ..TestLimits::default() };
        let mut sim =
            Sim::new(Setup { nodes: nodes as u8, real_signatures: false, test_limits, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.run_for(20 * SECOND);
        let segments = |sim: &Sim, node| {
            Vec::from_iter(sim.disk(node).list().unwrap().into_iter().filter(|name| name.starts_with("log-")))
        };
        let before = Vec::from_iter((0..nodes).map(|node| segments(&sim, node)));
        add(&mut sim, cell, 1);
        sim.kill(0..nodes);
        for (node, before) in before.into_iter().enumerate() {
            let first_lost = &before[(before.len() - 1) / kept_share];
            let lost = segments(&sim, node).into_iter().filter(|name| name >= first_lost);
            lost.for_each(|name| sim.disk(node).remove(&name).unwrap());
            sim.excuse_forgotten_votes(node);
        }

        for _ in 0..2 {
            sim.start(0..nodes);
            sim.run_for(10 * SECOND);
            assert!((0..nodes).all(|node| metric(&sim, node, "tess_joining") == 1));
            assert!((0..nodes).all(|node| sim.status(node).unwrap().phase != Phase::Serving));
            sim.power_off(0..nodes);
        }
    }
}

/// Bug 1322.
#[test]
fn a_subnet_goes_on_once_its_lost_logs_are_put_back() {
    for (nodes, is_pruned) in [(4, false), (4, true), (1, false), (1, true)] {
        let (mut sim, cell) = if is_pruned {
            with_saved_calls(nodes as u8)
        } else {
            let mut sim = Sim::new(Setup { nodes: nodes as u8, real_signatures: false, ..Setup::default() });
            let cell = sim.install_probe(0, 1);
            (sim, cell)
        };
        let saved = add(&mut sim, cell, 1);
        sim.kill(0..nodes);
        let mut logs = Vec::new();
        for node in 0..nodes {
            let disk = sim.disk(node);
            for name in disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")) {
                let file = disk.open(&name).unwrap();
                let mut bytes = vec![0; file.size().unwrap() as usize];
                file.read_at(0, &mut bytes).unwrap();
                disk.remove(&name).unwrap();
                logs.push((node, name, bytes));
            }
        }
        sim.start(0..nodes);
        sim.run_for(4 * SECOND);
        assert!((0..nodes).all(|node| metric(&sim, node, "tess_joining") == 1));
        sim.kill(0..nodes);

        for (node, name, bytes) in logs {
            let file = sim.disk(node).open(&name).unwrap();
            file.truncate(0).and_then(|()| file.write_at(0, &bytes)).and_then(|()| file.sync()).unwrap();
        }
        sim.start(0..nodes);

        assert_eq!(add(&mut sim, cell, 1), saved + 1);
    }
}
