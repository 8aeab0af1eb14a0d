//! States that are larger than the memory budget, and so are read from disk only now and then.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use probe::Op;
use tess_consensus::{Message, Step};
use tess_disk::Disk;
use tess_protocol::api::{Query, ReadAt, Request};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Height, NodeSet, encode};
use tess_replica::{PeerMessage, TestLimits, WorkerKind};
use tess_sim::{Sending, Setup, Sim};

use crate::stories::{SECOND, add, comes_back, with_and_without_a_write_buffer};

pub(crate) fn row(number: usize) -> (Vec<u8>, Vec<u8>) {
    (format!("row {number:03}").into(), format!("the value of row {number:03}. ").repeat(100).into())
}

/// Every node has a checkpoint with a thousand rows of 2 KB.
pub(crate) fn with_rows(nodes: u8) -> (Sim, CellId) {
    // So that the log is pruned, as that of any subnet is after its first 8 MiB.
    let test_limits = TestLimits { log_segment_bytes: Some(8 << 10), ..TestLimits::default() };
    let mut sim = Sim::new(Setup { nodes, test_limits, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    for first in (0..1000).step_by(5) {
        let script = Vec::from_iter((first..first + 5).map(row).map(|(key, value)| Op::Put(key, value)));
        sim.call::<()>(cell, "run", &script);
    }
    sim.run_for(40 * SECOND);
    (sim, cell)
}

/// Flips one bit on the node's disk, in a row of its own.
pub(crate) fn flip(sim: &Sim, node: usize) {
    flip_row(sim, node, 555 + node);
}

fn flip_row(sim: &Sim, node: usize, number: usize) {
    let (disk, (_, value), mut flipped) = (sim.disk(node), row(number), 0);
    for name in disk.list().unwrap().into_iter().filter(|name| name.starts_with("state-segment")) {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        if let Some(at) = bytes.windows(value.len()).position(|bytes| bytes == value) {
            file.write_at(at as u64, &[bytes[at] ^ 1]).and_then(|()| file.sync()).unwrap();
            flipped += 1;
        }
    }
    assert_eq!(flipped, 1);
}

/// Restarts the node with a flipped bit. It does not notice yet, and serves again.
fn rot(sim: &mut Sim, node: usize) {
    sim.kill([node]);
    flip(sim, node);
    sim.start([node]);
    comes_back(sim, node, 10 * SECOND);
}

/// Each node has served for ten minutes before the next is damaged, and every row is sound on all disks but one.
#[test]
fn disks_that_rot_one_after_another_do_not_stop_the_subnet() {
    let (mut sim, cell) = with_rows(4);
    for node in 0..4 {
        rot(&mut sim, node);
        sim.run_for(600 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), node as u64 + 1);
    }

    let (client, script) =
        (sim.new_client(), Vec::from_iter((0..4).map(|number| Op::Get(row(555 + number).0))));
    sim.let_client_give_up(false);
    let call = sim.begin_call(&client, cell, "run", &script);
    for _restart in 0..3 {
        if !sim.run_until(120 * SECOND, |_| call.answer().is_some()) {
            sim.kill(0..4);
            sim.start(0..4);
        }
    }

    let is_answered = sim.run_until(120 * SECOND, |_| call.answer().is_some());
    assert!(is_answered, "after three restarts of all nodes:\n{}", sim.describe());
}

/// The node has the row in memory, and nobody reads it.
#[test]
fn a_node_finds_rot_by_itself_and_fetches_little_more_than_the_rotten_record() {
    let (mut sim, _) = with_rows(4);
    flip(&sim, 0);

    assert!(sim.run_until(180 * SECOND, |sim| sim.metric(0, "tess_damaged_records_total") == 1));

    comes_back(&mut sim, 0, 3 * SECOND);
    let fetched = sim.metric(0, "tess_snapshot_received_bytes_total");
    assert!((2_000..100_000).contains(&fetched), "it fetched {fetched} bytes");
    sim.run_for(300 * SECOND);
    assert_eq!(sim.metric(0, "tess_states_distrusted_total"), 1);
}

/// The pieces that it asks for are lost, so it stays without a state while the others go on.
#[test]
fn a_node_that_has_found_rot_casts_no_vote_until_it_is_mended() {
    let (mut sim, cell) = with_rows(4);
    flip(&sim, 0);
    let votes = Rc::new(Cell::new(0));
    let counted = votes.clone();
    sim.meddle(move |sending| match (sending.from, &sending.message) {
        (0, PeerMessage::Consensus(_, Message::Vote(_))) => counted.update(|votes| votes + 1),
        (0, PeerMessage::FetchPiece(_)) => sending.to = NodeSet::EMPTY,
        _ => {}
    });
    assert!(sim.run_until(180 * SECOND, |sim| sim.metric(0, "tess_states_distrusted_total") == 1));
    sim.run_for(SECOND);
    votes.set(0);

    sim.run_for(10 * SECOND);

    assert_eq!(votes.get(), 0, "it has voted without a state");
    sim.meddle(|_| {});
    sim.kill([1]);
    assert_eq!(add(&mut sim, cell, 1), 1);
}

/// No node has a whole state, and none has had time to notice before one call reads all four rows.
#[test]
fn disks_that_rot_all_at_once_mend_each_other() {
    for later in 0..6 {
        let (mut sim, cell) = with_rows(4);
        add(&mut sim, cell, 1);
        sim.run_for(5 * later * SECOND);
        sim.kill(0..4);
        (0..4).for_each(|node| flip(&sim, node));
        sim.start(0..4);
        (0..4).for_each(|node| comes_back(&mut sim, node, 5 * SECOND));

        let script = Vec::from_iter((0..4).map(|number| Op::Get(row(555 + number).0)));
        let client = sim.new_client();
        let call = sim.begin_call(&client, cell, "run", &script);

        assert!(sim.run_until(30 * SECOND, |_| call.answer().is_some()), "{}", sim.describe());
        assert!(matches!(call.answer(), Some(Ok(_))));
        (0..4).for_each(|node| comes_back(&mut sim, node, 30 * SECOND));
        assert!((0..4).all(|node| sim.metric(node, "tess_states_distrusted_total") > 0));
        assert_eq!(add(&mut sim, cell, 1), 2);
    }
}

/// Every read fails on every node, from just before a call needs a cold row until `outage` later. The log has batches
/// that are in no checkpoint, and cannot be read back meanwhile either.
fn goes_on_after_failed_reads(nodes: u8, outage: Duration, has_rot: bool) {
    let ((mut sim, cell), all) = (with_rows(nodes), 0..usize::from(nodes));
    sim.kill(all.clone());
    sim.start(all.clone());
    all.clone().for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
    let (began, mut count) = (sim.now(), 0);
    while sim.now().since(began) < 40 * SECOND {
        count = add(&mut sim, cell, 1);
    }
    all.clone().filter(|_| has_rot).for_each(|node| flip(&sim, node));

    sim.fail_reads(all.clone(), true);
    let client = sim.new_client();
    let call = sim.begin_call(&client, cell, "run", &vec![Op::Get(row(333).0)]);
    sim.run_for(outage);
    assert!(all.clone().all(|node| sim.metric(node, "tess_states_distrusted_total") > 0));
    sim.fail_reads(all.clone(), false);

    assert!(sim.run_until(10 * SECOND, |_| call.answer().is_some()), "{}", sim.describe());
    assert!(matches!(call.answer(), Some(Ok(_))));
    all.for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    assert_eq!(add(&mut sim, cell, 1), count + 1);
}

#[test]
fn a_subnet_goes_on_after_all_its_reads_have_failed_for_a_while() {
    goes_on_after_failed_reads(4, SECOND, false);
    goes_on_after_failed_reads(4, 20 * SECOND, false);
}

#[test]
fn a_subnet_goes_on_after_failed_reads_though_each_disk_has_lasting_damage_too() {
    goes_on_after_failed_reads(4, SECOND, true);
}

#[test]
fn a_lone_node_goes_on_after_its_reads_have_failed_for_a_while() {
    goes_on_after_failed_reads(1, SECOND, false);
    goes_on_after_failed_reads(1, 20 * SECOND, false);
}

#[test]
fn a_lone_node_reports_rot_and_goes_on() {
    let (mut sim, cell) = with_rows(1);
    flip(&sim, 0);

    assert!(sim.run_until(180 * SECOND, |sim| sim.metric(0, "tess_damaged_records_total") == 1));

    assert_eq!(add(&mut sim, cell, 1), 1);
}

/// Every call rewrites all of a megabyte, so each version that a node keeps costs that much.
#[test]
fn a_subnet_replays_its_log_within_its_memory_budget() {
    for (setup, bytes_max) in with_and_without_a_write_buffer(4, 16 << 20) {
        replay_within(setup, bytes_max);
    }
}

fn replay_within(setup: Setup, bytes_max: usize) {
    let mut sim = Sim::new(setup);
    let cell = sim.install_probe(0, 1);
    let key = |number: u32, suffix: u8| [&number.to_be_bytes()[..], &[suffix]].concat();
    for first in (0..1000).step_by(10) {
        let script = Vec::from_iter((first..first + 10).map(|row| Op::Put(key(row, 0), vec![7; 900])));
        sim.call::<()>(cell, "run", &script);
    }
    let checkpoint = |sim: &Sim| sim.metric(0, "tess_checkpoint_height");
    let before = checkpoint(&sim);
    assert!(sim.run_until(60 * SECOND, |sim| checkpoint(sim) > before));
    for stamp in 0..70 {
        let script = Vec::from_iter((0..1000).map(|row| Op::Put(key(row, 1), vec![stamp])));
        sim.call::<()>(cell, "run", &script);
    }
    assert!(sim.status(0).unwrap().executed.0 > checkpoint(&sim) + 96, "the story needs a long replay");

    sim.kill(0..4);
    sim.start(0..4);

    let mut peak_bytes = 0;
    for _ in 0..5_000 {
        sim.run_for(SECOND / 1000);
        peak_bytes = peak_bytes.max(sim.resident_bytes(0));
    }
    comes_back(&mut sim, 0, SECOND);
    assert!(peak_bytes <= bytes_max + (2 << 20), "the replay took {} MiB", peak_bytes >> 20);
}

#[test]
fn a_restarted_nodes_cache_keeps_near_its_budget() {
    restart_under_rewrites(4 << 20, None);
}

#[test]
fn a_restarted_nodes_cache_keeps_near_its_budget_between_slow_checkpoints() {
    restart_under_rewrites(4 << 20, Some(SECOND / 5));
}

#[test]
fn a_cache_keeps_near_a_budget_that_two_blocks_fill() {
    restart_under_rewrites(1 << 20, Some(SECOND / 5));
}

fn restart_under_rewrites(budget: usize, checkpoint_delay: Option<Duration>) {
    let mut sim =
        Sim::new(Setup { nodes: 4, memory_budget_bytes: budget, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let peak_within = |sim: &mut Sim, seconds| {
        let write = |_| {
            let client = sim.new_client();
            sim.begin_call(&client, cell, "run", &vec![Op::Rewrite { values: 10, bytes: 60_000 }]);
            sim.run_for(SECOND / 8);
            sim.resident_bytes(3)
        };
        (0..seconds * 8).map(write).max().unwrap()
    };
    assert!(peak_within(&mut sim, 6) < 2 * budget, "bug 713");

    sim.kill([3]);
    peak_within(&mut sim, 6);
    sim.start([3]);
    checkpoint_delay.into_iter().for_each(|delay| sim.slow([3], WorkerKind::Checkpoint, delay));

    assert!(peak_within(&mut sim, 20) < 2 * budget, "bug 713");
}

/// Every call rewrites all of a megabyte, and a reader has the height after it retained, and asks for another page 24 calls later.
fn page_beside_writes(checkpoint_delay: Duration) {
    for (setup, bytes_max) in with_and_without_a_write_buffer(1, 16 << 20) {
        page_within(checkpoint_delay, setup, bytes_max);
    }
}

fn page_within(checkpoint_delay: Duration, setup: Setup, bytes_max: usize) {
    let mut sim = Sim::new(setup);
    let cell = sim.install_probe(0, 1);
    let key = |number: u32, suffix: u8| [&number.to_be_bytes()[..], &[suffix]].concat();
    for first in (0..1000).step_by(10) {
        let script = Vec::from_iter((first..first + 10).map(|row| Op::Put(key(row, 0), vec![7; 900])));
        sim.call::<()>(cell, "run", &script);
    }
    sim.slow([0], WorkerKind::Checkpoint, checkpoint_delay);
    let ranges = vec![KeyRange::only(keys::cell_data(cell, &key(0, 1)))];
    let (mut retained, mut peak_bytes) = (Vec::new(), 0);
    for stamp in 0..100u8 {
        let script = Vec::from_iter((0..1000).map(|row| Op::Put(key(row, 1), vec![stamp])));
        sim.call::<()>(cell, "run", &script);
        sim.run_for(SECOND / 4);
        let first = sim.begin_query(cell.subnet, ReadAt::Retained { min: Height::GENESIS }, ranges.clone());
        retained.push((sim.now(), sim.wait(&first)));
        peak_bytes = peak_bytes.max(sim.resident_bytes(0));

        let Some((asked, first)) = stamp.checked_sub(24).map(|earlier| &retained[usize::from(earlier)])
        else {
            continue;
        };
        assert!(sim.now().since(*asked) < 9 * SECOND, "the story is too slow");
        let next =
            sim.begin_query(cell.subnet, ReadAt::Exactly(first.certificate.header.height), ranges.clone());
        sim.run_until(SECOND, |_| next.answer().is_some());
        let next = next.answer().unwrap().as_ref().expect("a retained height was dropped early");
        assert_eq!(next.pages[0].entries, first.pages[0].entries);
    }
    assert!(peak_bytes <= bytes_max + (2 << 20), "the readers took {} MiB", peak_bytes >> 20);
}

#[test]
fn retained_heights_outlast_writes_that_would_fill_the_memory() {
    page_beside_writes(Duration::ZERO);
}

/// Here the writes during one checkpoint are enough to fill it.
#[test]
fn retained_heights_outlast_writes_that_outrun_the_checkpoints() {
    page_beside_writes(SECOND);
}

/// Has the node retain its newest certified height, or one that it has only just retained.
pub(crate) fn retain_at(sim: &mut Sim, node: usize, cell: CellId) {
    let ranges = vec![KeyRange::only(keys::cell_data(cell, b"count"))];
    let query = Query { subnet: cell.subnet, at: ReadAt::Retained { min: Height::GENESIS }, ranges };
    sim.ask_as_stranger(node, Request::Query(Default::default(), query));
}

/// Node 0 gets no batches for a few seconds, so it catches up by a snapshot while a reader is between two pages.
#[test]
fn a_retained_height_outlasts_the_adoption_of_a_snapshot() {
    let (mut sim, cell) = with_rows(4);
    add(&mut sim, cell, 1);
    sim.run_for(SECOND / 2);
    while sim.now().0 % 5_000_000 / 100_000 != 30 {
        sim.run_for(SECOND / 20);
    }
    let (height, asked) = (sim.status(0).unwrap().certificate.unwrap().header.height, sim.now());
    retain_at(&mut sim, 0, cell);
    sim.meddle(|sending| {
        if matches!(sending.message, PeerMessage::Batch(_) | PeerMessage::Batches(_)) {
            sending.to = sending.to.iter().filter(|node| node.0 != 0).collect();
        }
    });
    let client = sim.new_client();
    let call = sim.sign(&client, cell, "add", &encode(&1u64));
    sim.send_to(1, call);
    let has_adopted = sim.run_until(9 * SECOND, |sim| sim.metric(0, "tess_snapshots_fetched_total") > 0);
    assert!(has_adopted, "{}", sim.describe());
    comes_back(&mut sim, 0, 2 * SECOND);
    sim.kill(1..4);

    let ranges = vec![KeyRange::only(keys::cell_data(cell, b"count"))];
    let page = sim.begin_query(cell.subnet, ReadAt::Exactly(height), ranges);
    sim.run_until(3 * SECOND, |_| page.answer().is_some());

    assert!(sim.now().since(asked) < 10 * SECOND, "the story is too slow");
    let page = page.answer().unwrap().as_ref().expect("a retained height was dropped early");
    assert_eq!(page.certificate.header.height, height);
}

/// No node restarts, so each has freed the batches of the blocks between its checkpoint and its pins. The pins are then lost with the states.
#[test]
fn disks_that_rot_all_at_once_under_load_mend_each_other_without_a_restart() {
    for later in 0..6 {
        let (mut sim, cell) = with_rows(4);
        sim.kill(0..4);
        sim.start(0..4);
        (0..4).for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
        let (began, mut count) = (sim.now(), 0);
        while sim.now().since(began) < (30 + 5 * later) * SECOND {
            count = add(&mut sim, cell, 1);
        }
        (0..4).for_each(|node| flip(&sim, node));

        let script = Vec::from_iter((0..4).map(|number| Op::Get(row(555 + number).0)));
        let client = sim.new_client();
        let call = sim.begin_call(&client, cell, "run", &script);

        assert!(sim.run_until(30 * SECOND, |_| call.answer().is_some()), "{later}\n{}", sim.describe());
        (0..4).for_each(|node| comes_back(&mut sim, node, 30 * SECOND));
        assert!((0..4).all(|node| sim.metric(node, "tess_states_distrusted_total") > 0));
        assert_eq!(add(&mut sim, cell, 1), count + 1);
    }
}

/// The checkpoints are of different heights, and each row that is lost at all is sound on one disk alone. So no node can
/// complete any one peer's checkpoint from that peer.
#[test]
fn disks_that_have_lost_the_same_rows_mend_each_other_too() {
    let (mut sim, cell) = with_rows(4);
    sim.kill(0..4);
    sim.start(0..4);
    let (began, mut dice) = (sim.now(), fastrand::Rng::with_seed(0));
    while sim.now().since(began) < 40 * SECOND {
        add(&mut sim, cell, 1);
    }
    let lost = Vec::from_iter((0..1000).step_by(25));
    for number in &lost {
        let keeper = dice.usize(..4);
        (0..4).filter(|node| *node != keeper).for_each(|node| flip_row(&sim, node, *number));
    }

    let (client, script) = (sim.new_client(), Vec::from_iter(lost.iter().map(|it| Op::Get(row(*it).0))));
    let call = sim.begin_call(&client, cell, "run", &script);

    assert!(sim.run_until(30 * SECOND, |_| call.answer().is_some()), "{}", sim.describe());
    assert!(matches!(call.answer(), Some(Ok(_))));
    assert!((0..4).all(|node| sim.metric(node, "tess_states_distrusted_total") > 0));
}

/// Rules `flow.versions` and `pins.restart`. Many blocks become final at once, so certificates come for states that have
/// been freed. The subnet then needs a wiped node, and there is no later certificate until that node has a snapshot.
#[test]
fn a_node_that_is_short_of_memory_offers_a_state_that_it_still_has() {
    for seconds in 8..13 {
        let test_limits = TestLimits { log_segment_bytes: Some(2 << 10), ..TestLimits::default() };
        let mut sim = Sim::new(Setup {
            nodes: 4,
            memory_budget_bytes: 0,
            test_limits,
            real_signatures: false,
            ..Setup::default()
        });
        let cell = sim.install_probe(0, 1);
        add(&mut sim, cell, 1);
        sim.run_for(60 * SECOND);
        sim.meddle(|sending| {
            if matches!(&sending.message, PeerMessage::Consensus(_, Message::Vote(it)) if it.ballot.step == Step::Finalize) {
                sending.to = NodeSet::EMPTY;
            }
        });
        sim.run_for(seconds * SECOND);
        let tip = sim.status(1).unwrap().notarized;
        sim.meddle(|sending| {
            if matches!(sending.message, PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_)) {
                sending.held_for = SECOND / 5;
            }
        });
        assert!(sim.run_until(5 * SECOND, |sim| {
            (1..3).all(|node| sim.status(node).unwrap().certificate.unwrap().header.height >= tip)
        }));

        sim.kill([3]);
        sim.wipe([0]);

        comes_back(&mut sim, 0, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 2);
    }
}

fn lose_votes_to_finalize(sending: &mut Sending) {
    if matches!(&sending.message, PeerMessage::Consensus(_, Message::Vote(it)) if it.ballot.step == Step::Finalize)
    {
        sending.to = NodeSet::EMPTY;
    }
}

/// Rules `flow.versions` and `catch-up.log`. The same under load, where every certificate comes for a freed state. The pin
/// goes back to the last state that is held, so the batches after that are needed again.
#[test]
fn a_node_that_is_short_of_memory_keeps_the_batches_after_the_state_that_it_offers() {
    for tip in [154, 170, 182].map(Height) {
        let mut sim =
            Sim::new(Setup { nodes: 4, memory_budget_bytes: 0, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.let_client_give_up(false);
        add(&mut sim, cell, 1);
        sim.run_for(60 * SECOND);
        sim.delay(0..4, SECOND / 5);
        sim.meddle(lose_votes_to_finalize);
        while sim.status(1).unwrap().notarized < tip {
            let client = sim.new_client();
            sim.begin_call(&client, cell, "run", &Vec::<Op>::new());
            sim.run_for(SECOND / 5);
        }
        sim.heal(0..4);
        sim.meddle(move |sending| match &sending.message {
            PeerMessage::HeaderShare(share) if share.header.height > tip.minus(10) => {
                sending.to = if [1, 2].contains(&sending.from) { sending.to } else { NodeSet::EMPTY }
            }
            PeerMessage::Certificate(it) if it.header.height > tip.minus(10) => sending.to = NodeSet::EMPTY,
            PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_) => sending.held_for = SECOND / 2,
            _ => {}
        });
        sim.run_for(4 * SECOND);

        sim.kill([3]);
        sim.wipe([0]);
        sim.meddle(|_| {});

        comes_back(&mut sim, 0, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 2);
    }
}

/// Rules `flow.versions` and `pins.restart`. Two nodes each adopt a snapshot that empty blocks follow, and lose power before
/// they have saved it. They can lead a peer on only from there, so they must pin those states again as they replay hundreds
/// of blocks.
#[test]
fn a_node_that_is_short_of_memory_frees_no_state_that_it_must_pin_again() {
    for seed in [1, 4, 5, 8] {
        let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.let_client_give_up(false);
        sim.run_for(60 * SECOND);
        sim.slow(0..4, WorkerKind::Checkpoint, 6_000 * SECOND);
        for node in [1, 2] {
            sim.kill([node]);
            for _ in 0..5 {
                add(&mut sim, cell, 1);
                sim.run_for(8 * SECOND);
            }
            sim.meddle(lose_votes_to_finalize);
            sim.run_for(10 * SECOND + seed as u32 * SECOND / 2);
            let tip = sim.status(0).unwrap().notarized;
            sim.meddle(|_| {});
            assert!(sim.run_until(5 * SECOND, |sim| sim.status(0).unwrap().finalized >= tip));
            sim.meddle(lose_votes_to_finalize);
            sim.run_for(SECOND);
            sim.start([node]);
            sim.run_for(5 * SECOND);
            assert_eq!(sim.metric(node, "tess_snapshots_fetched_total"), 1);
            sim.meddle(|_| {});
            sim.run_for(5 * SECOND);
        }
        sim.meddle(|sending| {
            if matches!(sending.message, PeerMessage::HeaderShare(_) | PeerMessage::Piece(_)) {
                sending.to = NodeSet::EMPTY;
            }
        });
        let end = sim.status(0).unwrap().finalized.plus(300);
        assert!(sim.run_until(900 * SECOND, |sim| sim.status(0).unwrap().finalized >= end));
        let saved = [0, 1, 2].map(|node| sim.metric(node, "tess_checkpoint_height"));
        sim.power_off([1, 2]);
        sim.heal(0..4);
        sim.set_memory_budget(0);
        sim.start([1, 2]);
        assert!(
            sim.run_until(10 * SECOND, |sim| (1..3).all(|node| sim.status(node).unwrap().executed >= end))
        );

        sim.kill([3]);
        sim.wipe([0]);
        let offering = Rc::new(Cell::new([false; 3]));
        let noted = offering.clone();
        sim.meddle(move |sending| {
            if let PeerMessage::Snapshots(offers) = &sending.message {
                let mut offering = noted.get();
                offering[sending.from] |= offers.iter().any(|it| it.header.height.0 > saved[sending.from]);
                noted.set(offering);
            }
            if matches!(sending.message, PeerMessage::Piece(_)) {
                sending.to = NodeSet::EMPTY;
            }
        });
        sim.run_for(SECOND);
        assert_eq!(offering.get(), [false, true, true], "seed {seed}: an adopted state is not offered");

        sim.meddle(|_| {});
        comes_back(&mut sim, 0, 30 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 11);
    }
}

/// Every checkpoint has keys that the older ones lack, and so many rows are each sound on one disk only that mending takes many turns.
#[test]
fn rotten_disks_mend_each_other_though_that_takes_many_turns() {
    for nodes in [5, 7] {
        let ((mut sim, cell), mut dice) = (with_rows(nodes), fastrand::Rng::with_seed(1));
        let (nodes, began) = (usize::from(nodes), sim.now());
        sim.let_client_give_up(false);
        sim.kill(0..nodes);
        sim.start(0..nodes);
        while sim.now().since(began) < 60 * SECOND {
            let key = [row(dice.usize(..1000)).0, vec![b'x']].concat();
            sim.call::<()>(cell, "run", &vec![Op::Put(key, Vec::new())]);
        }
        let lost = Vec::from_iter((0..1000).step_by(7));
        for number in &lost {
            let keeper = dice.usize(..nodes);
            (0..nodes).filter(|node| *node != keeper).for_each(|node| flip_row(&sim, node, *number));
        }

        let (client, script) = (sim.new_client(), Vec::from_iter(lost.iter().map(|it| Op::Get(row(*it).0))));
        let call = sim.begin_call(&client, cell, "run", &script);

        assert!(sim.run_until(180 * SECOND, |_| call.answer().is_some()), "{}", sim.describe());
        assert!(matches!(call.answer(), Some(Ok(_))));
        assert!((0..nodes).all(|node| sim.metric(node, "tess_states_distrusted_total") > 0));
    }
}

/// Bug 134. Node 3 keeps its shares from node 1. Node 0's come over 48 heights late, though its votes and blocks are on time.
#[test]
fn a_node_that_gets_too_few_shares_in_time_still_frees_its_batches() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.meddle(|sending| match (&sending.message, sending.from) {
        (PeerMessage::HeaderShare(_), 0) => sending.held_for = 4 * SECOND,
        (PeerMessage::HeaderShare(_), 3) => {
            sending.to = sending.to.iter().filter(|node| node.0 != 1).collect()
        }
        _ => {}
    });

    for _ in 0..1_800 {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "run", &vec![Op::Put(vec![1], vec![7; 4_000])]);
        sim.run_for(SECOND / 20);
    }

    let [starved, other] = [1, 2].map(|node| sim.metric(node, "tess_batches_held_bytes"));
    assert!(other < 4_000_000, "{}", sim.describe());
    assert!(starved < 4_000_000, "it frees no batches, and holds {starved} bytes");
}

/// What is left of bug 4080. Both restarts come after a checkpoint, and the second when the outcomes have lapsed.
#[test]
#[should_panic(expected = "bug 4080")]
fn a_node_reads_no_more_before_it_listens_after_a_rush_than_later() {
    let mut sim = Sim::new(Setup { nodes: 1, real_signatures: false, ..Setup::default() });
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    for _ in 0..200 {
        (0..50).for_each(|_| _ = sim.begin_call(&client, cell, "run", &Vec::<Op>::new()));
        sim.run_for(SECOND / 10);
    }

    let [soon, later] = [40, 300].map(|seconds| {
        sim.run_for(seconds * SECOND);
        sim.kill([0]);
        sim.start([0]);
        let read_bytes = sim.resident_bytes(0);
        comes_back(&mut sim, 0, 5 * SECOND);
        read_bytes
    });

    assert!(soon <= 2 * later, "bug 4080: {soon} bytes, against {later}");
}
