//! An upgrade's stop block has no later height, and a node that restarts signs no header that it may have signed before.

use tess_protocol::{CellId, NodeSet};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim};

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
fn if_all_do_the_operator_moves_the_stop_and_nothing_is_lost() {
    let (mut sim, cell) = about_to_stop();
    cut_power_at_the_stop(&mut sim, (0..7).map(tess_protocol::NodeIndex).collect());
    assert_eq!(stopped(&sim), 0);

    sim.stop_for_upgrade(0..7, Some(sim.now() + 15 * SECOND));

    assert_eq!(add(&mut sim, cell, 1), 6);
    assert!(sim.run_until(20 * SECOND, |sim| stopped(sim) == 7), "{}", sim.describe());
}
