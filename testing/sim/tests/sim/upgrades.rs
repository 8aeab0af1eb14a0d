//! An upgrade's stop block has no later height, so its own header must be certified, whoever restarts (rule `signer.stop`).

use std::cell::Cell;
use std::rc::Rc;

use tess_consensus::{Message, Step};
use tess_protocol::{CellId, Height, NodeSet};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, metric};

/// Seven nodes that will stop in 15 s, and a counter at 5.
fn about_to_stop() -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes: 7, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.stop_for_upgrade(0..7, Some(sim.now() + 15 * SECOND));
    add(&mut sim, cell, 5);
    (sim, cell)
}

fn stopped(sim: &Sim) -> u64 {
    (0..7).map(|node| metric(sim, node, "tess_stopped_for_upgrade")).sum()
}

/// These nodes execute the stop block, but lose power before they hear a share of its header.
fn cut_power_at_the_stop(sim: &mut Sim, nodes: NodeSet) {
    sim.run_for(10 * SECOND);
    sim.meddle(move |sending| {
        if matches!(
            sending.message,
            PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_) | PeerMessage::Snapshots(_)
        ) {
            sending.to = sending.to.minus(nodes);
        }
    });
    sim.run_for(10 * SECOND);
    sim.power_off(nodes.iter().map(|node| node.0.into()));
    sim.meddle(|_| {});
    sim.start(0..7);
    sim.run_for(20 * SECOND);
}

#[test]
fn nodes_that_lose_power_at_the_stop_take_its_certificate_from_a_peer() {
    let (mut sim, _) = about_to_stop();

    cut_power_at_the_stop(&mut sim, (0..6).map(tess_protocol::NodeIndex).collect());

    assert_eq!(stopped(&sim), 7, "{}", sim.describe());
}

#[test]
fn if_all_do_they_stop_all_the_same_and_the_operator_can_move_the_stop() {
    let (mut sim, cell) = about_to_stop();
    cut_power_at_the_stop(&mut sim, (0..7).map(tess_protocol::NodeIndex).collect());
    assert_eq!(stopped(&sim), 7, "{}", sim.describe());

    sim.stop_for_upgrade(0..7, Some(sim.now() + 15 * SECOND));

    assert_eq!(add(&mut sim, cell, 1), 6);
    assert!(sim.run_until(20 * SECOND, |sim| stopped(sim) == 7), "{}", sim.describe());
}

#[test]
fn a_stop_is_reached_by_nodes_that_restart_before_they_have_executed_its_block() {
    let (mut sim, _) = about_to_stop();
    sim.run_for(10 * SECOND);
    sim.slow(0..7, WorkerKind::State, 60 * SECOND);
    sim.run_for(15 * SECOND);
    assert_eq!(stopped(&sim), 0);

    sim.power_off(0..7);
    sim.heal(0..7);
    sim.start(0..5);

    let has_stopped = |sim: &Sim, node| metric(sim, node, "tess_stopped_for_upgrade") == 1;
    assert!(
        sim.run_until(10 * SECOND, |sim| (0..5).all(|node| has_stopped(sim, node))),
        "{}",
        sim.describe()
    );
}

/// Bug 26. The next release goes on from the stop's block, and so finalizes other blocks at these heights.
#[test]
fn no_height_is_finalized_that_the_next_release_will_use_again() {
    let (mut sim, _) = about_to_stop();
    assert!(sim.run_until(30 * SECOND, |sim| stopped(sim) == 7));

    sim.run_for(10 * SECOND);

    let status = sim.status(0).unwrap();
    assert!(status.finalized == status.executed, "heights above the stop are final");
}

/// No vote to finalize gets through from before the stop until long after it. Returns the highest block that any node
/// then votes to confirm.
fn split_the_rounds_at_the_stop(sim: &mut Sim) -> Rc<Cell<Height>> {
    sim.run_for(10 * SECOND);
    sim.meddle(|sending| {
        if matches!(&sending.message, PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.step.is_to_finalize()) {
            sending.to = NodeSet::EMPTY;
        }
    });
    sim.run_for(30 * SECOND);
    assert_eq!(stopped(sim), 0);
    let highest = Rc::new(Cell::new(Height::GENESIS));
    let noted = highest.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, Message::Vote(vote)) = &sending.message
            && vote.ballot.step == Step::Confirm
        {
            noted.set(noted.get().max(vote.ballot.height));
        }
    });
    highest
}

#[test]
fn a_stop_that_is_finalized_through_a_distant_descendant_is_still_the_last_final_block() {
    for restarts in [false, true] {
        let (mut sim, _) = about_to_stop();
        let highest_confirmed = split_the_rounds_at_the_stop(&mut sim);
        sim.power_off(if restarts { 0..7 } else { 5..7 });
        sim.start(0..5);

        let has_stopped = |sim: &Sim, node| metric(sim, node, "tess_stopped_for_upgrade") == 1;
        assert!(
            sim.run_until(10 * SECOND, |sim| (0..5).all(|node| has_stopped(sim, node))),
            "{}",
            sim.describe()
        );
        sim.start(5..7);
        assert!(sim.run_until(20 * SECOND, |sim| stopped(sim) == 7), "{}", sim.describe());

        let stop = sim.status(0).unwrap().executed;
        assert!(sim.status(0).unwrap().notarized > stop.plus(16), "the stop's round was still open");
        assert!((0..7).all(|node| sim.status(node).unwrap().finalized == stop), "{}", sim.describe());
        assert_eq!(highest_confirmed.get(), stop);
    }
}

#[test]
fn such_a_stop_can_be_called_off_one_node_at_a_time() {
    let (mut sim, cell) = about_to_stop();
    split_the_rounds_at_the_stop(&mut sim);
    assert!(sim.run_until(10 * SECOND, |sim| stopped(sim) == 7), "{}", sim.describe());

    for node in 0..5 {
        sim.run_for(3 * SECOND);
        sim.stop_for_upgrade([node], None);
    }

    assert_eq!(add(&mut sim, cell, 1), 6);
}

/// Some nodes see the stop's block confirmed and so stop voting. The others have lost every such vote, and restart.
#[test]
fn a_bare_quorum_reaches_a_stop_that_only_some_of_it_saw_confirmed() {
    for (informed, all_restart) in [(0, true), (1, false), (1, true), (3, false), (4, true)] {
        let (mut sim, cell) = about_to_stop();
        sim.run_for(10 * SECOND);
        sim.meddle(move |sending| {
            sending.break_unanimity();
            let step = match &sending.message {
                PeerMessage::Consensus(_, Message::Vote(vote)) => vote.ballot.step,
                PeerMessage::Consensus(_, Message::Chain(chain)) => chain.quorum.ballot.step,
                _ => return,
            };
            if step == Step::Confirm {
                sending.to = sending.to.iter().filter(|node| usize::from(node.0) < informed).collect();
            }
        });
        sim.run_for(8 * SECOND);
        sim.power_off(if all_restart { 0..7 } else { informed..7 });
        sim.meddle(|_| {});
        sim.start(0..5);

        let has_stopped = |sim: &Sim, node| metric(sim, node, "tess_stopped_for_upgrade") == 1;
        let have_stopped = |sim: &Sim| (0..5).all(|node| has_stopped(sim, node));
        assert!(sim.run_until(10 * SECOND, have_stopped), "{informed}: {}", sim.describe());
        sim.stop_for_upgrade(0..5, None);
        assert_eq!(add(&mut sim, cell, 1), 6);
    }
}

/// An empty disk refuses a stop that is past, so the node runs without one.
#[test]
fn a_node_that_is_wiped_at_a_stop_finalizes_nothing_above_it_and_helps_to_go_on() {
    let (mut sim, cell) = about_to_stop();
    assert!(sim.run_until(30 * SECOND, |sim| stopped(sim) == 7));
    let stop = sim.status(0).unwrap().executed;
    sim.wipe([0]);
    sim.run_for(20 * SECOND);
    assert!((0..7).all(|node| sim.status(node).unwrap().finalized == stop), "{}", sim.describe());

    sim.power_off([6]);
    sim.stop_for_upgrade(0..5, None);

    assert_eq!(add(&mut sim, cell, 1), 6);
}

/// Clocks that ran ahead have dated the chain past the stop, and no checkpoint has those blocks yet. The next release would discard them.
#[test]
fn a_stop_that_the_log_has_passed_is_refused() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.skew(0..4, 60 * SECOND);
    assert_eq!([1, 2, 3].map(|_| add(&mut sim, cell, 1)), [1, 2, 3]);
    let saved = sim.status(0).unwrap().certificate.unwrap().header.height;
    sim.unskew(0..4);

    sim.stop_for_upgrade(0..4, Some(sim.now() + 11 * SECOND));
    sim.run_for(20 * SECOND);

    for node in (0..4).filter(|node| sim.metric(*node, "tess_stopped_for_upgrade") == 1) {
        let stop = sim.metric(node, "tess_checkpoint_height");
        assert!(stop >= saved.0, "X36: node {node} has stopped at {stop}, below the saved height {saved}");
    }
    assert_eq!(add(&mut sim, cell, 1), 4);
}

/// Bug 212. The node is wrong from the stop's block on, and then comes back right, with a disk from before it.
#[test]
fn a_node_that_was_wrong_at_the_stop_signs_no_second_header_after_a_rewind() {
    let (mut sim, _) = about_to_stop();
    let stop = sim.now() + 15 * SECOND;
    sim.stop_for_upgrade(0..7, Some(stop));
    sim.run_for(stop.since(sim.now()));
    sim.save_disk([0]);
    sim.follow_other_rules([0]);
    sim.run_for(30 * SECOND);
    // A node that fetched the stop's state would not execute that block again.
    sim.meddle(|sending| {
        if matches!(sending.message, PeerMessage::Snapshots(_)) {
            sending.to = Default::default();
        }
    });

    sim.rewind([0]);

    sim.run_for(30 * SECOND);
}
