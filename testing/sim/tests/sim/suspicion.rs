//! Rules `restore.suspected` and `start.first-height`. A restore is suspected for good if, and only if, blocks may have been lost.

use std::ops::Range;
use std::time::Duration;

use tess_consensus::Message;
use tess_disk::MemoryDisk;
use tess_protocol::manager::END_RESTORE;
use tess_protocol::{CellId, SubnetId, TenantId};
use tess_replica::{PeerMessage, mark_copied};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, comes_back};

fn subnet(seed: u64, nodes: u8) -> (Sim, Range<usize>, usize) {
    let mut sim = Sim::new(Setup { seed, nodes, real_signatures: false, ..Setup::default() });
    sim.run_for(3 * SECOND);
    (sim, 0..nodes.into(), usize::from(nodes - 1) / 3)
}

fn suspects(sim: &Sim, node: usize) -> bool {
    sim.metric(node, "tess_suspects_restore") == 1
}

fn wipe_in_turn(sim: &mut Sim, nodes: Range<usize>) {
    for node in nodes {
        sim.wipe([node]);
        comes_back(sim, node, 10 * SECOND);
    }
}

/// Returns for how long node 0 serves before the suspicion ends that the outage has raised.
fn restart_all(sim: &mut Sim, all: Range<usize>) -> Duration {
    sim.power_off(all.clone());
    sim.run_for(20 * SECOND);
    sim.start(all);
    comes_back(sim, 0, 10 * SECOND);
    let serving = sim.now();
    assert!(sim.run_until(30 * SECOND, |sim| !suspects(sim, 0)), "{}", sim.describe());
    sim.now().since(serving)
}

/// Bug 4046.
#[test]
fn wipes_in_turn_raise_no_suspicion_and_leave_a_subnet_that_needs_no_operator() {
    for (seed, nodes) in (0..4).flat_map(|seed| [(seed, 4), (seed, 7)]) {
        let (mut sim, all, _) = subnet(seed, nodes);

        (0..3).for_each(|_| wipe_in_turn(&mut sim, all.clone()));

        assert!(!sim.run_until(30 * SECOND, |sim| suspects(sim, 0)), "seed {seed}");
        restart_all(&mut sim, all);
    }
}

#[test]
fn liars_that_tell_no_first_height_keep_no_new_disk_from_vouching() {
    let (mut sim, all, faults) = subnet(0, 7);
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, Message::SyncResponse(report)) = &mut sending.message {
            report.first_height.take_if(|_| sending.from < faults);
        }
    });

    (0..2).for_each(|_| wipe_in_turn(&mut sim, all.clone()));

    sim.run_for(SECOND);
    restart_all(&mut sim, all);
    assert!(!sim.run_until(30 * SECOND, |sim| suspects(sim, 0)));
}

#[test]
fn after_a_restart_of_all_nodes_the_suspicion_ends_within_a_second() {
    for (seed, nodes) in (0..3).flat_map(|seed| [(seed, 4), (seed, 13)]) {
        let (mut sim, all, _) = subnet(seed, nodes);
        let lasted = restart_all(&mut sim, all);
        println!("{nodes} nodes: {lasted:?}");
        assert!(lasted < SECOND, "seed {seed}: {lasted:?}");
    }
}

/// The last f nodes have their disks, and vouch as liars would. Some seeds let one of them make the first block.
#[test]
fn f_makers_that_vouch_neither_hide_a_restore_nor_end_the_suspicion() {
    for (seed, nodes) in (0..6).flat_map(|seed| [(seed, 4), (seed, 7)]) {
        let (mut sim, all, faults) = subnet(seed, nodes);
        let (restored, survivors) = (0..all.end - faults, all.end - faults..all.end);
        sim.run_for(70 * SECOND);
        sim.power_off(all.clone());
        let backup = sim.backup(0);
        sim.run_for(6 * SECOND);
        let stopped = sim.now();

        sim.start(survivors);
        sim.restore(restored, &backup);

        let is_past = |sim: &Sim| sim.executed_headers(0).last().is_some_and(|it| it.time > stopped);
        assert!(sim.run_until(20 * SECOND, is_past), "{}", sim.describe());
        sim.run_for(SECOND / 10);
        assert!(!sim.run_until(40 * SECOND, |sim| !suspects(sim, 0)), "seed {seed}");
        wipe_in_turn(&mut sim, 0..1);
        assert!(!sim.run_until(20 * SECOND, |sim| !suspects(sim, 1)), "seed {seed}");

        let manager = CellId::manager(SubnetId(0), TenantId::OPERATOR);
        let end = sim.begin_call(&sim.operator(), manager, END_RESTORE, &());
        sim.wait(&end);
        wipe_in_turn(&mut sim, all.clone());
        assert!(!sim.run_until(20 * SECOND, |sim| suspects(sim, 0)), "seed {seed}");
        restart_all(&mut sim, all);
    }
}

fn end_restore(sim: &mut Sim) {
    let end =
        sim.begin_call(&sim.operator(), CellId::manager(SubnetId(0), TenantId::OPERATOR), END_RESTORE, &());
    sim.wait(&end);
}

fn start_on_copies(sim: &mut Sim, copies: Vec<MemoryDisk>) {
    for (node, copy) in copies.iter().enumerate() {
        mark_copied(copy).unwrap();
        sim.restore([node], copy);
    }
    (0..copies.len()).for_each(|node| comes_back(sim, node, 20 * SECOND));
}

/// Bug 4646. Over f of the copies are from before the subnet's last `end_restore`, and the others from after it.
#[test]
fn copies_of_different_ages_count_as_a_restore_until_the_operator_ends_it() {
    for (seed, nodes) in (0..4).flat_map(|seed| [(seed, 4), (seed, 7)]) {
        let (mut sim, all, faults) = subnet(seed, nodes);
        let copy = |sim: &Sim, nodes: Range<usize>| Vec::from_iter(nodes.map(|node| sim.copy_of_disk(node)));
        sim.kill(all.clone());
        let (older, moved) = (copy(&sim, 0..faults + 1), copy(&sim, all.clone()));
        start_on_copies(&mut sim, moved);
        sim.run_for(10 * SECOND);
        end_restore(&mut sim);
        sim.run_for(10 * SECOND);
        sim.kill(all.clone());
        let newer = copy(&sim, faults + 1..all.end);
        sim.run_for(10 * SECOND);

        start_on_copies(&mut sim, older.into_iter().chain(newer).collect());

        sim.run_for(20 * SECOND);
        assert!(!sim.run_until(20 * SECOND, |sim| !suspects(sim, 0)), "seed {seed}, {nodes} nodes");
        end_restore(&mut sim);
        sim.run_for(2 * SECOND);
        assert!(!sim.run_until(20 * SECOND, |sim| suspects(sim, 0)), "seed {seed}, {nodes} nodes");
    }
}
