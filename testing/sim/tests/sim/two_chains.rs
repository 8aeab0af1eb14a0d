//! Rule `catch-up.same-chain` (bug 235). No node gives up its chain for another.

use std::time::Duration;

use tess_consensus::Message;
use tess_disk::Disk;
use tess_protocol::manager::END_RESTORE;
use tess_protocol::{CellId, Epoch, Header, Height, NodeSet, SubnetId, TenantId};
use tess_replica::{PeerMessage, WorkerKind};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add, comes_back};

/// Node 3 is down, with a count of 490. The others have gone back to before that call, or to nothing, and have run on for so long.
fn forked(seed: u64, is_founded_again: bool, time: Duration) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.run_for(5 * SECOND);
    sim.save_disk(0..3);
    let shared = if is_founded_again { Default::default() } else { sim.status(0).unwrap().finalized };
    add(&mut sim, cell, 490);
    // With an even seed, the call is in no checkpoint.
    sim.run_for(if seed.is_multiple_of(2) { 2 * SECOND } else { 70 * SECOND });
    sim.power_off(0..4);
    sim.run_for(3 * SECOND);

    sim.forget_history(SubnetId(0), shared.next());
    sim.allow_halt(3);
    if is_founded_again {
        sim.found(0..3)
    } else {
        sim.rewind(0..3)
    }
    sim.run_for(time);
    (sim, cell)
}

/// What node 3 has finalized and executed, and its last header.
fn replay_alone(sim: &mut Sim) -> (Height, Height, Option<Header>) {
    sim.partition([3]);
    sim.start([3]);
    sim.run_for(2 * SECOND);
    let replayed =
        (sim.status(3).unwrap().finalized, sim.status(3).unwrap().executed, sim.executed_headers(3).last());
    sim.kill([3]);
    sim.heal([3]);
    replayed
}

fn assert_stops_intact(sim: &mut Sim, seed: u64) {
    let before = replay_alone(sim);

    for starts in 1..=2 {
        sim.start([3]);
        let halts = sim.run_until(5 * SECOND, |sim| sim.halts(3).len() == starts);
        assert!(halts, "seed {seed}\n{}", sim.describe());
    }

    assert!(sim.halts(3).iter().all(|why| why.contains("are on another chain")));
    assert_eq!(replay_alone(sim), before);
}

/// The other chain is behind the node's, a little ahead of it, or has long been pruned past it.
#[test]
fn a_node_stops_with_its_state_intact_if_its_peers_are_on_another_chain() {
    for (seed, seconds) in (0..).zip([1, 1, 10, 10, 100, 100, 2000, 2000]) {
        for is_founded_again in [false, true] {
            let (mut sim, _) = forked(seed, is_founded_again, seconds * SECOND);
            assert_stops_intact(&mut sim, seed);
            sim.wipe([3]);
            comes_back(&mut sim, 3, 10 * SECOND);
        }
    }
}

/// The same, and the others have then changed their epoch, above the last block of node 3. For half of the seeds, that node took
/// part on another disk, so its key folder has the proof.
fn forked_and_handed_over(seed: u64, is_resharing: bool, time: Duration) -> Sim {
    let (mut sim, cell) = forked(seed, false, other_chains_time(seed));
    hand_over_without_the_disk(&mut sim, cell, seed, is_resharing, time);
    sim
}

fn other_chains_time(seed: u64) -> Duration {
    if seed.is_multiple_of(2) { 10 * SECOND } else { 90 * SECOND }
}

fn hand_over_without_the_disk(sim: &mut Sim, cell: CellId, seed: u64, is_resharing: bool, time: Duration) {
    let took_part = seed % 4 < 2;
    if took_part {
        sim.save_disk([3]);
        sim.wipe([3]);
    }
    add(sim, cell, 1);
    sim.begin_handover(0, is_resharing.then_some(&[]));
    sim.run_for(time);
    if took_part {
        sim.partition([3]);
        sim.rewind([3]);
        sim.kill([3]);
        sim.heal([3]);
    }
    assert_eq!(sim.known_epoch(0, 0), Epoch(1));
}

fn hold_offers_back(sim: &mut Sim, time: Duration) {
    let offers_from = sim.now() + time;
    sim.meddle(move |sending| {
        if sending.at < offers_from && matches!(sending.message, PeerMessage::Snapshots(_)) {
            sending.to = NodeSet::EMPTY;
        }
    });
}

/// Bug 4463. The handover's proof fits the node's blocks by height and date, so it enters that epoch.
#[test]
fn a_node_keeps_its_state_though_the_other_chain_has_changed_its_epoch() {
    for (seed, seconds) in (0..).zip([10, 10, 10, 10, 40, 40, 40, 40, 400, 400]) {
        for is_resharing in [false, true] {
            println!("seed {seed}, {is_resharing}");
            let mut sim = forked_and_handed_over(seed, is_resharing, seconds * SECOND);
            let (_, executed, header) = replay_alone(&mut sim);
            // Its peers' blocks come before their offers, and those before it has computed a root from such a block.
            sim.slow([3], WorkerKind::State, SECOND);
            hold_offers_back(&mut sim, SECOND);

            sim.start([3]);
            assert!(sim.run_until(30 * SECOND, |sim| !sim.halts(3).is_empty()), "{}", sim.describe());

            assert!(sim.halts(3)[0].contains("are on another chain"));
            sim.slow([3], WorkerKind::State, Duration::ZERO);
            let after = replay_alone(&mut sim);
            assert_eq!((after.1, after.2), (executed, header));
        }
    }
}

/// Bug 4463. With that block in its log, the folder would open only with the other chain's keys.
#[test]
fn a_node_logs_no_handover_of_the_other_chain() {
    let mut sim = forked_and_handed_over(2, true, 10 * SECOND);
    let ((finalized, ..), copies) = (replay_alone(&mut sim), sim.safe_copies());
    hold_offers_back(&mut sim, 6 * SECOND);

    sim.start([3]);
    assert!(sim.run_until(30 * SECOND, |sim| !sim.halts(3).is_empty()));

    sim.put_back([3], &copies);
    assert_eq!(replay_alone(&mut sim).0, finalized, "its log has the other chain's handover");
}

/// Bug 4463. The node runs until it stops by itself, or is stopped first. The operators then keep its chain, by the manual's steps.
#[test]
fn a_lost_chain_is_brought_back_from_a_disk_that_has_run_beside_the_other_chains_epoch() {
    for (seed, milliseconds) in (0..).zip([30_000; 4].into_iter().chain([5_000; 4])) {
        for is_resharing in [false, true] {
            println!("seed {seed}, {is_resharing}");
            let (mut sim, cell) = forked(seed, false, other_chains_time(seed));
            let copies = sim.safe_copies();
            hand_over_without_the_disk(&mut sim, cell, seed, is_resharing, 10 * SECOND);
            hold_offers_back(&mut sim, 6 * SECOND);
            sim.start([3]);
            sim.run_until(Duration::from_millis(milliseconds), |sim| !sim.halts(3).is_empty());

            sim.kill(0..4);
            sim.meddle(|_| {});
            sim.put_back(0..4, &copies);
            sim.allow_second_final_block();
            sim.forget_history(SubnetId(0), Height(1));
            let copy = sim.copy_of_disk(3);
            copy.open("restored").unwrap();
            sim.restore(0..3, &copy);
            sim.start([3]);

            (0..4).for_each(|node| comes_back(&mut sim, node, 20 * SECOND));
            assert_eq!(add(&mut sim, cell, 1), 491);
            // It passes the heights of the other chain.
            sim.run_for(120 * SECOND);
            assert_eq!(add(&mut sim, cell, 1), 492);
        }
    }
}

/// The lost blocks are dated ahead, at a time through which the other chain then runs without a gap.
#[test]
fn a_node_keeps_its_chain_though_the_clocks_were_set_back_for_the_other() {
    for seed in 0..2 {
        let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
        sim.run_for(5 * SECOND);
        sim.save_disk(0..3);
        let shared = sim.status(0).unwrap().finalized;
        sim.power_off(0..4);
        sim.skew(0..4, 400 * SECOND);
        sim.start(0..4);
        sim.run_for(if seed == 0 { 300 * SECOND } else { 20 * SECOND });
        sim.power_off(0..4);
        sim.unskew(0..4);

        sim.forget_history(SubnetId(0), shared.next());
        sim.allow_halt(3);
        sim.rewind(0..3);
        sim.run_for(800 * SECOND);

        assert_stops_intact(&mut sim, seed);
    }
}

#[test]
fn a_node_keeps_its_chain_though_the_other_has_since_stood_still_very_often() {
    let (mut sim, _) = forked(0, false, 10 * SECOND);
    for _ in 0..300 {
        sim.pause(0..3);
        sim.run_for(30 * SECOND);
        sim.resume(0..3);
        sim.run_for(5 * SECOND);
    }

    assert_stops_intact(&mut sim, 0);
}

/// Node 3 hears no offers, so it goes on offering its higher state, as a liar could.
#[test]
fn one_peer_with_a_lost_chain_neither_stops_a_restored_node_nor_leads_it_away() {
    let (mut sim, _) = forked(1, false, 5 * SECOND);
    sim.meddle(|sending| {
        if sending.from != 3 && matches!(sending.message, PeerMessage::Snapshots(_)) {
            sending.to = NodeSet::EMPTY;
        }
    });
    sim.power_off(0..3);

    sim.start([0, 3]);
    sim.run_for(10 * SECOND);

    assert!(sim.metric(3, "tess_checkpoint_height") > sim.status(0).unwrap().executed.0);
    sim.start(0..3);
    (0..3).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
}

/// Bug 269. Each group of f forges its offers while the last node is behind, and is sound again before the next begins.
#[test]
fn liars_of_different_times_do_not_add_up_to_stop_a_node() {
    for nodes in [4, 7] {
        let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
        let last = usize::from(nodes - 1);
        sim.run_for(20 * SECOND);
        for liars in [0..last / 3, last / 3..2 * last / 3] {
            let forgers = liars.clone();
            sim.meddle(move |sending| match &mut sending.message {
                PeerMessage::Snapshots(offers) if forgers.contains(&sending.from) => {
                    offers.iter_mut().for_each(|offer| offer.header.time = sending.at + 1000 * SECOND)
                }
                _ => {}
            });
            sim.partition(liars.chain([last]));
            sim.run_for(10 * SECOND);
            sim.heal(0..=last);
        }
        sim.meddle(|_| {});

        comes_back(&mut sim, last, 10 * SECOND);
    }
}

/// Node 3 has stopped at the very end of an epoch, with a count of 490. The others have been restored from before that call, have
/// skipped to the next epoch, and have saved a call there.
fn stopped_at_a_last_block(seed: u64, is_resharing: bool) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let saved = sim.status(0).unwrap().finalized.0;
    assert!(sim.run_until(200 * SECOND, |sim| sim.metric(0, "tess_checkpoint_height") > saved));
    let (backup, height) = (sim.backup(0), sim.metric(0, "tess_checkpoint_height"));
    add(&mut sim, cell, 490);
    // With an even seed, it has logged a mark of the next epoch.
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(Epoch(1), message) = &sending.message
            && (seed % 2 == 1 || !matches!(message, Message::SyncRequest(_) | Message::SyncResponse(_)))
        {
            sending.to = NodeSet::EMPTY;
        }
    });
    sim.begin_handover(0, is_resharing.then_some(&[]));
    sim.run_for(10 * SECOND);
    assert_eq!(sim.known_epoch(3, 0), Epoch(1));
    sim.kill(0..4);
    sim.meddle(|_| {});

    sim.allow_second_final_block();
    sim.forget_history(SubnetId(0), Height(height).next());
    sim.allow_halt(3);
    backup.open("do-not-wait-for-0.3").unwrap();
    sim.restore(0..3, &backup);
    (0..3).for_each(|node| comes_back(&mut sim, node, 30 * SECOND));
    assert_eq!(add(&mut sim, cell, 7), 7);
    (sim, cell)
}

/// What was left of bug 4463. The other chain's blocks follow the node's own, hash by hash, and may lead to a further epoch.
#[test]
fn a_lost_chain_is_brought_back_from_a_disk_that_stopped_at_the_last_block_of_an_epoch() {
    for (seed, milliseconds) in (0..).zip([30_000; 4].into_iter().chain([5_000; 4])) {
        for is_resharing in [false, true] {
            println!("seed {seed}, {is_resharing}");
            let (mut sim, cell) = stopped_at_a_last_block(seed, is_resharing);
            let (before, copies) = (replay_alone(&mut sim), sim.safe_copies());
            if seed % 4 >= 2 {
                sim.submit_again(0);
                let end = sim.begin_call(
                    &sim.operator(),
                    CellId::manager(SubnetId(0), TenantId::OPERATOR),
                    END_RESTORE,
                    &(),
                );
                sim.wait(&end);
                sim.begin_handover(0, Some(&[]));
                sim.run_for(10 * SECOND);
                assert_eq!(sim.known_epoch(0, 0), Epoch(2));
            }
            hold_offers_back(&mut sim, 6 * SECOND);
            sim.start([3]);
            let halts = sim.run_until(Duration::from_millis(milliseconds), |sim| !sim.halts(3).is_empty());
            assert!(halts || milliseconds < 6_000, "{}", sim.describe());

            sim.kill(0..4);
            sim.meddle(|_| {});
            sim.put_back(0..4, &copies);
            assert_eq!(replay_alone(&mut sim), before, "its log has the other chain's blocks");
            sim.forget_history(SubnetId(0), Height(1));
            let copy = sim.copy_of_disk(3);
            copy.open("restored").unwrap();
            sim.restore(0..3, &copy);
            sim.start([3]);

            (0..4).for_each(|node| comes_back(&mut sim, node, 20 * SECOND));
            assert_eq!(add(&mut sim, cell, 1), 491);
        }
    }
}
