//! An upgrade's stop block has no later height, so its own header must be certified, whoever restarts (rule S9).

use tess_protocol::{CellId, NodeSet};
use tess_replica::PeerMessage;
use tess_sim::{Lane, Setup, Sim};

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
    sim.slow(0..7, Lane::State, 60 * SECOND);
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
#[should_panic(expected = "heights above the stop are final")]
fn no_height_is_finalized_that_the_next_release_will_use_again() {
    let (mut sim, _) = about_to_stop();
    assert!(sim.run_until(30 * SECOND, |sim| stopped(sim) == 7));

    sim.run_for(10 * SECOND);

    let status = sim.status(0).unwrap();
    assert!(status.finalized == status.executed, "heights above the stop are final");
}
