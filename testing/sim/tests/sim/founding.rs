//! Rule `start.joining` (bug 234). Only founding begins a chain, and a wiped node still joins one by itself.

use std::ops::Range;
use std::time::Duration;

use tess_protocol::api::Phase;
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add, comes_back};

fn subnet(seed: u64, nodes: u8) -> (Sim, Range<usize>, usize) {
    let sim = Sim::new(Setup { seed, nodes, real_signatures: false, ..Setup::default() });
    (sim, 0..nodes.into(), usize::from(nodes - 1) / 3)
}

fn assert_waiting(sim: &mut Sim, nodes: Range<usize>) {
    sim.run_for(40 * SECOND);
    for node in nodes {
        assert!(sim.status(node).unwrap().phase != Phase::Serving, "{}", sim.describe());
        assert_eq!(sim.metric(node, "tess_joining"), 1);
    }
}

#[test]
fn a_quorum_that_starts_without_its_disks_waits_for_them() {
    for nodes in [1, 2, 4, 7, 13] {
        let (mut sim, all, faults) = subnet(0, nodes);
        let (cell, emptied) = (sim.install_probe(0, 1), faults..all.end);
        add(&mut sim, cell, 490);
        sim.power_off(all.clone());
        sim.save_disk(emptied.clone());

        sim.wipe(emptied.clone());

        assert_waiting(&mut sim, emptied.clone());
        assert!(emptied.clone().all(|node| sim.status(node).unwrap().notarized.0 == 0));
        sim.rewind(emptied);
        sim.start(all.clone());
        all.for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 491);
    }
}

/// The f nodes that keep their disks have missed a call. The others fetch that old state, and then lose power.
#[test]
fn empty_nodes_do_not_go_on_from_the_state_of_f_peers() {
    for nodes in [4, 7] {
        let (mut sim, all, faults) = subnet(0, nodes);
        let (cell, emptied) = (sim.install_probe(0, 1), faults..all.end);
        sim.run_for(60 * SECOND);
        sim.kill(0..faults);
        add(&mut sim, cell, 490);
        sim.power_off(all.clone());
        sim.save_disk(emptied.clone());

        sim.wipe(emptied.clone());
        for _ in 0..2 {
            sim.start(all.clone());
            assert_waiting(&mut sim, emptied.clone());
            sim.power_off(all.clone());
        }

        sim.rewind(emptied);
        assert_eq!(add(&mut sim, cell, 1), 491);
    }
}

#[test]
fn f_liars_that_report_the_first_round_start_no_empty_node() {
    let (mut sim, all, faults) = subnet(0, 7);
    sim.install_probe(0, 1);
    sim.kill(all.clone());

    sim.wipe(faults..all.end);
    (0..faults).for_each(|liar| (faults..all.end).for_each(|node| sim.report_first_round(liar, node)));

    assert_waiting(&mut sim, faults..all.end);
}

/// The last f nodes are down, so the wiped ones are needed for the first block. Each seed wipes them a little later.
#[test]
fn f_nodes_that_are_wiped_in_a_networks_first_moments_rejoin() {
    for (seed, nodes) in (0..30).flat_map(|seed| [(seed, 4), (seed, 7)]) {
        let (mut sim, all, faults) = subnet(seed, nodes);
        sim.kill(all.end - faults..all.end);
        sim.run_for(Duration::from_millis(2 * seed * seed));

        sim.wipe(0..faults);

        (0..all.end - faults).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    }
}

/// Node 0 of the four has been wiped, so it joins while the others found.
#[test]
fn founding_and_joining_survive_a_power_cut_at_each_write() {
    for nodes in [1, 4] {
        let is_cut_short = |operations: &u64| {
            let (mut sim, all, faults) = subnet(*operations, nodes);
            sim.wipe(0..faults);
            sim.fill_disk(all.clone(), *operations);
            let serves = |sim: &Sim, node| sim.status(node).is_some_and(|it| it.phase == Phase::Serving);
            let is_founded = sim.run_until(5 * SECOND, |sim| all.clone().all(|node| serves(sim, node)));

            sim.power_off(all.clone());

            sim.start(all.clone());
            all.for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
            !is_founded
        };
        assert!((0..).take_while(is_cut_short).count() > 10);
    }
}
