//! Rules `epoch.checked` and `start.other-subnets` (bugs 4000 and 4001). A subnet is restored from a backup and from safe copies that
//! are both older than a handover. Whoever shows it the proof of that, and whenever, it loses no call that it has saved since.

use std::ops::Range;
use std::time::Duration;

use tess_disk::{Disk, MemoryDisk};
use tess_protocol::epoch::EpochChange;
use tess_protocol::{CellId, Epoch, SubnetId};
use tess_sim::{SafeCopies, Setup, Sim};

use crate::restores::realign;
use crate::stories::{SECOND, add, add_at, comes_back};

const ALL: Range<usize> = 0..4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lost {
    Upgrade,
    /// The safe copies have the new shares.
    Resharing,
    ResharingAndShares,
}

const KINDS: [Lost; 3] = [Lost::Upgrade, Lost::Resharing, Lost::ResharingAndShares];

struct Disaster {
    sim: Sim,
    /// It holds 5 in the backup.
    cell: CellId,
    backup: MemoryDisk,
    proof: EpochChange,
    copies: SafeCopies,
}

/// Subnet 0 is down, with its old safe copies. Its lost chain ran for so long between the backup and the handover, with its clocks so far ahead.
fn disaster(seed: u64, subnets: u16, lost: Lost, before_handover: Duration, ahead: Duration) -> Disaster {
    let mut sim = Sim::new(Setup { seed, subnets, nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 5);
    let saved = sim.status(0).unwrap().finalized.0;
    assert!(sim.run_until(200 * SECOND, |sim| sim.metric(0, "tess_checkpoint_height") > saved));
    let (backup, height) = (sim.backup(0), sim.metric(0, "tess_checkpoint_height"));
    sim.skew(ALL, ahead);
    sim.run_for(before_handover);

    let older = sim.safe_copies();
    sim.begin_handover(0, (lost != Lost::Upgrade).then_some(&[]));
    let copies = if lost == Lost::Resharing { sim.safe_copies() } else { older };
    sim.run_for(10 * SECOND);
    let proof = sim.epoch_proof(0).unwrap();

    sim.kill(ALL);
    sim.unskew(ALL);
    sim.put_back(ALL, &copies);
    sim.allow_second_final_block();
    sim.forget_history(SubnetId(0), tess_protocol::Height(height).next());
    sim.run_for(5 * SECOND);
    Disaster { sim, cell, backup, proof, copies }
}

fn all_serve(sim: &mut Sim) {
    ALL.for_each(|node| comes_back(sim, node, 20 * SECOND));
}

fn epochs(sim: &Sim) -> Vec<Epoch> {
    ALL.map(|node| sim.known_epoch(node, 0)).collect()
}

fn show_for(sim: &mut Sim, proof: &EpochChange, seconds: u32) {
    for _ in 0..4 * seconds {
        sim.show_as_stranger(ALL, proof);
        sim.run_for(SECOND / 4);
    }
}

/// The new chain is past the handover's height or below it, and past its date or, since the clocks were set back, before it.
#[test]
fn a_lost_chains_proof_stops_no_node_through_restarts_wipes_and_restores() {
    let stories = [(0, 0), (300, 0), (300, 3600)].into_iter().flat_map(|it| KINDS.map(|lost| (lost, it)));
    for (seed, (lost, (before_handover, ahead))) in (0..).zip(stories) {
        println!("{lost:?}, {before_handover} s, {ahead} s");
        let Disaster { mut sim, cell, backup, proof, .. } =
            disaster(seed, 1, lost, before_handover * SECOND, ahead * SECOND);
        sim.restore(ALL, &backup);
        all_serve(&mut sim);
        sim.run_for(30 * SECOND);
        assert_eq!(add(&mut sim, cell, 100), 105);

        show_for(&mut sim, &proof, 10);
        sim.wipe([1]);
        show_for(&mut sim, &proof, 10);
        sim.restore([2], &backup);
        show_for(&mut sim, &proof, 10);
        sim.power_off(ALL);
        sim.start(0..2);
        show_for(&mut sim, &proof, 10);
        sim.start(ALL);

        all_serve(&mut sim);
        assert_eq!((add(&mut sim, cell, 1), epochs(&sim)), (106, vec![Epoch::FIRST; 4]));
    }
}

/// Each seed begins to show the proof a little later, from before the last node's start until after the first call.
#[test]
fn whenever_the_proof_comes_all_nodes_enter_its_epoch_or_none_does() {
    for lost in KINDS {
        let mut entered = Vec::new();
        for (seed, after_ms) in (0..).zip([0, 30, 60, 100, 200, 500]) {
            println!("{lost:?}, {after_ms} ms");
            let Disaster { mut sim, cell, backup, proof, .. } =
                disaster(seed, 1, lost, Duration::ZERO, Duration::ZERO);
            sim.restore(0..3, &backup);
            if after_ms == 0 {
                show_for(&mut sim, &proof, 5);
            }
            sim.restore([3], &backup);
            sim.run_for(Duration::from_millis(after_ms));

            show_for(&mut sim, &proof, 15);

            all_serve(&mut sim);
            assert_eq!(add(&mut sim, cell, 100), 105);
            assert_eq!(epochs(&sim), [sim.known_epoch(0, 0); 4]);
            entered.push(sim.known_epoch(0, 0) > Epoch::FIRST);
        }
        assert_eq!((entered[0], entered[5]), (lost != Lost::ResharingAndShares, false));
    }
}

/// Subnet 1 has been told of the lost order (rule `restore.witnessed`), so the streams wait for the operator.
fn line_up(sim: &mut Sim) {
    sim.submit_again(0);
    assert!(realign(sim));
}

fn assert_waiting(sim: &mut Sim) {
    sim.run_for(30 * SECOND);
    assert!(ALL.into_iter().all(|node| sim.metric(node, "tess_awaits_members") == 1), "{}", sim.describe());
}

#[test]
fn a_restored_subnet_learns_its_epoch_from_another_before_it_saves_a_call() {
    for (seed, lost, is_down) in
        [(0, Lost::Upgrade, false), (1, Lost::Resharing, false), (2, Lost::Resharing, true)]
    {
        let Disaster { mut sim, cell, backup, .. } = disaster(seed, 2, lost, Duration::ZERO, Duration::ZERO);
        let far = sim.install_probe(1, 1);
        sim.kill((4..8).filter(|_| is_down));

        sim.restore(ALL, &backup);

        if is_down {
            assert_waiting(&mut sim);
            sim.start(4..7);
        }
        all_serve(&mut sim);
        assert_eq!(epochs(&sim), [Epoch(1); 4]);
        assert_eq!(add(&mut sim, cell, 100), 105);
        line_up(&mut sim);
        assert_eq!(sim.call::<u64>(far, "run", &add_at(cell)), 106);
        assert_eq!(sim.call::<u64>(cell, "run", &add_at(far)), 1);
    }
}

#[test]
fn without_that_epochs_shares_it_waits_until_it_is_told_not_to_and_then_keeps_its_calls() {
    let Disaster { mut sim, cell, backup, proof, .. } =
        disaster(0, 2, Lost::ResharingAndShares, Duration::ZERO, Duration::ZERO);
    sim.restore(ALL, &backup);
    assert_waiting(&mut sim);

    sim.kill(ALL);
    ALL.for_each(|node| drop(sim.disk(node).open("do-not-wait-for-subnet-1").unwrap()));
    sim.start(ALL);

    all_serve(&mut sim);
    assert_eq!(add(&mut sim, cell, 100), 105);
    show_for(&mut sim, &proof, 10);
    assert_eq!((add(&mut sim, cell, 1), epochs(&sim)), (106, vec![Epoch::FIRST; 4]));
}

/// Bug 4461. The second backup is of a chain that went on without the handover, so no wait could lead into that epoch.
#[test]
fn it_does_not_wait_for_a_subnet_that_knows_only_another_chains_epoch() {
    for (seed, lost) in (0..).zip(KINDS) {
        let Disaster { mut sim, cell, backup, proof, .. } =
            disaster(seed, 2, lost, Duration::ZERO, Duration::ZERO);
        let impatient = backup.fork();
        impatient.open("do-not-wait-for-subnet-1").unwrap();
        sim.restore(ALL, &impatient);
        all_serve(&mut sim);
        assert_eq!(add(&mut sim, cell, 100), 105);
        let saved = sim.status(0).unwrap().finalized.0;
        assert!(sim.run_until(200 * SECOND, |sim| sim.metric(0, "tess_checkpoint_height") > saved));
        let (kept, height) = (sim.backup(0), sim.metric(0, "tess_checkpoint_height"));
        sim.kill(0..8);
        sim.forget_history(SubnetId(0), tess_protocol::Height(height).next());

        sim.restore(ALL, &kept);

        show_for(&mut sim, &proof, 5);
        assert_waiting(&mut sim);
        sim.start(4..8);
        all_serve(&mut sim);
        assert_eq!((add(&mut sim, cell, 1), epochs(&sim)), (106, vec![Epoch::FIRST; 4]));
    }
}

/// Bug 4462. The newcomer starts last, since its key folder has the proof here.
#[test]
fn it_learns_its_epoch_from_another_subnet_though_a_member_of_the_backup_has_left() {
    const STAYERS: [usize; 3] = [0, 2, 3];
    const LEAVER: usize = 8;
    let mut sim = Sim::new(Setup { subnets: 2, nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 5);
    let saved = sim.status(0).unwrap().finalized.0;
    assert!(sim.run_until(200 * SECOND, |sim| sim.metric(0, "tess_checkpoint_height") > saved));
    let (backup, height) = (sim.backup(0), sim.metric(0, "tess_checkpoint_height"));
    sim.begin_handover(0, Some(&[1]));
    let copies = sim.safe_copies();
    sim.run_for(10 * SECOND);
    sim.kill(ALL.chain([LEAVER]));
    sim.put_back(STAYERS, &copies);
    sim.allow_second_final_block();
    sim.forget_history(SubnetId(0), tess_protocol::Height(height).next());
    sim.run_for(5 * SECOND);

    sim.restore(STAYERS, &backup);

    sim.run_for(20 * SECOND);
    assert_eq!(STAYERS.map(|node| sim.known_epoch(node, 0)), [Epoch(1); 3]);
    assert!(STAYERS.iter().all(|node| sim.metric(*node, "tess_awaits_members") == 1));
    sim.restore([1], &backup);
    all_serve(&mut sim);
    assert_eq!(add(&mut sim, cell, 100), 105);
    let far = sim.install_probe(1, 1);
    line_up(&mut sim);
    assert_eq!(sim.call::<u64>(far, "run", &add_at(cell)), 106);
}

/// Bug 4300. Subnet 1 has gone back to old safe copies too, so nobody knew of the epoch at the restore.
#[test]
#[should_panic(expected = "subnet 1 no longer hears subnet 0")]
fn a_lost_chains_proof_misleads_no_other_subnet() {
    let Disaster { mut sim, cell, backup, proof, copies } =
        disaster(0, 2, Lost::Upgrade, Duration::ZERO, Duration::ZERO);
    sim.kill(4..8);
    sim.put_back(4..8, &copies);
    sim.start(4..8);
    let far = sim.install_probe(1, 1);
    sim.restore(ALL, &backup);
    all_serve(&mut sim);
    line_up(&mut sim);
    assert_eq!(sim.call::<u64>(cell, "run", &add_at(far)), 1);

    sim.show_as_stranger([4], &proof);
    sim.run_for(SECOND);

    let client = sim.new_client();
    sim.begin_call(&client, cell, "run", &add_at(far));
    sim.run_for(30 * SECOND);
    assert_eq!(sim.read(far, b"count"), Some(2u64), "subnet 1 no longer hears subnet 0");
}

/// What was left of bug 4462. The chain that has gone on without the handover is restored too, and its survivor is down for a while.
#[test]
fn restored_nodes_enter_no_lost_epoch_while_a_survivor_is_silent() {
    for (seed, lost) in (0..).zip([Lost::Upgrade, Lost::Resharing]) {
        let Disaster { mut sim, cell, backup, proof, .. } =
            disaster(seed, 1, lost, Duration::ZERO, Duration::ZERO);
        sim.restore(ALL, &backup);
        all_serve(&mut sim);
        sim.run_for(30 * SECOND);
        assert_eq!(add(&mut sim, cell, 100), 105);
        sim.kill(ALL);

        sim.restore(0..3, &backup);
        for _ in 0..80 {
            sim.show_as_stranger(0..3, &proof);
            sim.run_for(SECOND / 4);
        }
        sim.start([3]);

        assert_eq!(epochs(&sim), [Epoch::FIRST; 4]);
        all_serve(&mut sim);
        assert_eq!(add(&mut sim, cell, 1), 106);
    }
}

/// What is left of bug 4462. The silent survivor is the member that the lost epoch replaced.
#[test]
#[should_panic(expected = "they have entered the lost epoch")]
fn restored_nodes_enter_no_lost_epoch_while_the_member_that_it_replaced_is_silent() {
    const STAYERS: [usize; 3] = [0, 2, 3];
    const REPLACED: usize = 4;
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let saved = sim.status(0).unwrap().finalized.0;
    assert!(sim.run_until(200 * SECOND, |sim| sim.metric(0, "tess_checkpoint_height") > saved));
    let (backup, height) = (sim.backup(0), sim.metric(0, "tess_checkpoint_height"));
    sim.kill([1]);
    sim.begin_handover(0, Some(&[1]));
    let copies = sim.safe_copies();
    sim.run_for(10 * SECOND);
    let proof = sim.epoch_proof(0).unwrap();
    sim.kill(ALL);
    sim.put_back(STAYERS, &copies);
    sim.allow_second_final_block();
    sim.forget_history(SubnetId(0), tess_protocol::Height(height).next());
    sim.restore(STAYERS.into_iter().chain([REPLACED]), &backup);
    sim.run_for(30 * SECOND);
    assert_eq!(add(&mut sim, cell, 100), 100);
    sim.kill(STAYERS.into_iter().chain([REPLACED]));

    sim.restore(STAYERS, &backup);
    for _ in 0..80 {
        sim.show_as_stranger(STAYERS, &proof);
        sim.run_for(SECOND / 4);
    }

    assert_eq!(sim.known_epoch(0, 0), Epoch::FIRST, "they have entered the lost epoch");
}
