//! Rule `epoch.left-behind`. A disk is made to look as if the release before had handed it over, far from the last block.

use std::sync::Arc;

use tess_disk::{Disk, Log};
use tess_protocol::api::Phase;
use tess_protocol::{CellId, Height, PROTOCOL_VERSION, SubnetId};
use tess_replica::{DiskVersion, LEFT_BEHIND, LOST_NOTHING};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add, comes_back};

/// The shell would keep the old files until the mark [`LOST_NOTHING`] is there.
fn switch_release(sim: &mut Sim, node: usize) {
    let disk = Arc::new(sim.disk(node));
    // A checkpoint of this version would show that the disk is not older.
    disk.list().unwrap().iter().filter(|it| it.starts_with("state-")).for_each(|it| disk.remove(it).unwrap());
    let (_, found) = Log::open(disk.clone()).unwrap();
    Log::remove(&*disk).unwrap();
    let mut log = Log::open(disk.clone()).unwrap().0.with_writer(PROTOCOL_VERSION - 1);
    found.records.iter().for_each(|record| log.append(u64::MAX, record));
    log.sync().unwrap();
    disk.remove(&format!("protocol-{PROTOCOL_VERSION}")).unwrap();
    disk.open(&format!("protocol-{}", PROTOCOL_VERSION - 1)).unwrap();
    DiskVersion::hand_to(&*disk, PROTOCOL_VERSION).unwrap();
    sim.start([node]);
}

fn marks(sim: &Sim, node: usize) -> Vec<String> {
    let names = sim.disk(node).list().unwrap().into_iter();
    names.filter(|name| [LEFT_BEHIND, LOST_NOTHING].contains(&name.as_str())).collect()
}

fn with_counter() -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 5);
    (sim, cell)
}

/// Long enough for the peers to prune their logs, since none of a later version could lead the node on by blocks.
fn move_on(sim: &mut Sim) {
    sim.run_for(2000 * SECOND);
}

#[test]
fn the_old_files_of_a_node_that_has_only_missed_an_upgrade_are_needless() {
    let (mut sim, cell) = with_counter();
    add(&mut sim, cell, 500);
    sim.run_for(SECOND);
    sim.power_off(0..4);
    sim.run_for(60 * SECOND);
    sim.start(0..3);
    move_on(&mut sim);

    switch_release(&mut sim, 3);

    comes_back(&mut sim, 3, 20 * SECOND);
    assert_eq!(marks(&sim, 3), [LOST_NOTHING]);
}

/// Bugs 4640 and 4641. Disks that go back by themselves leave no record of a restore in the state.
#[test]
fn they_stay_if_the_peers_lack_its_newest_block_though_no_restore_is_recorded() {
    let (mut sim, cell) = with_counter();
    sim.save_disk(0..3);
    let shared = sim.status(0).unwrap().finalized;
    add(&mut sim, cell, 500);
    sim.run_for(SECOND);
    sim.power_off(0..4);
    sim.run_for(3 * SECOND);
    sim.forget_history(SubnetId(0), shared.next());
    sim.rewind(0..3);
    move_on(&mut sim);

    switch_release(&mut sim, 3);

    comes_back(&mut sim, 3, 20 * SECOND);
    assert_eq!(marks(&sim, 3), [""; 0]);
}

/// Node 3 is down at a handover, with a call in its log. The others are then restored from a backup that has that call or lacks it.
fn restored_beside_a_survivor(backup_has_all: bool) -> (Sim, CellId) {
    let (mut sim, cell) = with_counter();
    sim.run_for(70 * SECOND);
    let mut backup = sim.backup(0);
    add(&mut sim, cell, 500);
    sim.run_for(SECOND);
    sim.kill([3]);
    if backup_has_all {
        sim.run_for(70 * SECOND);
        backup = sim.backup(0);
    }
    sim.hand_over(0, None);
    sim.run_for(5 * SECOND);
    sim.power_off(0..3);
    sim.allow_second_final_block();
    sim.forget_history(SubnetId(0), Height(1));

    switch_release(&mut sim, 3);
    sim.restore(0..3, &backup);
    (sim, cell)
}

/// Bug 4642.
#[test]
fn restored_nodes_do_not_skip_past_calls_that_a_survivors_upgrade_has_discarded() {
    let (mut sim, cell) = restored_beside_a_survivor(false);

    sim.run_for(120 * SECOND);

    assert!((0..4).all(|node| sim.status(node).unwrap().phase != Phase::Serving), "{}", sim.describe());
    assert_eq!(marks(&sim, 3), [LEFT_BEHIND]);
    // The manual's way to give those calls up.
    sim.wipe([3]);
    (0..4).for_each(|node| comes_back(&mut sim, node, 30 * SECOND));
    assert_eq!(add(&mut sim, cell, 1), 6);
}

#[test]
fn they_skip_unasked_if_their_backup_has_all_of_its_blocks() {
    let (mut sim, cell) = restored_beside_a_survivor(true);

    (0..4).for_each(|node| comes_back(&mut sim, node, 30 * SECOND));

    assert_eq!(add(&mut sim, cell, 1), 506);
    assert_eq!(marks(&sim, 3), [LOST_NOTHING]);
}
