//! Rule `disk.space` (bug 4460). Whatever clients write, a disk with room for the state and one block stops no node.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tess_consensus::Message;
use tess_disk::Disk;
use tess_protocol::api::{Phase, ReadAt, Response};
use tess_protocol::{CellId, Height, NodeId, NodeIndex, NodeSet};
use tess_replica::{PeerMessage, TestLimits};
use tess_sim::{Sending, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, assert_reached, comes_back};

const ALL: Range<usize> = 0..4;
const ROWS: u32 = 1_000;
const ROW_BYTES: u32 = 30_000;
const STATE_BYTES: u64 = (ROWS * ROW_BYTES) as u64;

/// `write(first, count, stamp)` puts so many rows of noise, which no checkpoint can pack.
const CELL: &str = r#"(module
    (import "tess" "put" (func $put (param i32 i32 i32 i32)))
    (memory 2) (data (i32.const 1024) "NOISE")
    (global (export "__heap_base") i32 (i32.const 65536))
    (func (export "call:write") (result i64) (local $done i32)
        (i32.store (i32.const 1024) (i32.load (i32.const 65648)))
        (loop
            (i32.store (i32.const 16) (i32.add (i32.load (i32.const 65640)) (local.get $done)))
            (call $put (i32.const 16) (i32.const 4) (i32.const 1024) (i32.const 30000))
            (br_if 0 (i32.ne (i32.load (i32.const 65644)) (local.tee $done (i32.add (local.get $done) (i32.const 1))))))
        (i64.const 1)))"#;

/// Four nodes whose disks have `percent` of the state's size.
fn filled(percent: u64) -> (Sim, CellId) {
    filled_from(Setup::default().seed, percent)
}

fn filled_from(seed: u64, percent: u64) -> (Sim, CellId) {
    let mut rng = fastrand::Rng::with_seed(0);
    let noise = String::from_iter((0..ROW_BYTES).map(|_| format!(r"\{:02x}", rng.u8(..))));
    let setup =
        Setup { seed, nodes: 4, real_signatures: false, memory_budget_bytes: 16 << 20, ..Setup::default() };
    let mut sim = Sim::new(setup);
    let cell = sim.install(0, 1, &wat::parse_str(CELL.replace("NOISE", &noise)).unwrap());
    (0..ROWS).step_by(50).for_each(|first| sim.call::<()>(cell, "write", &[first, 50, 0]));
    sim.run_for(5 * SECOND);
    sim.limit_disk(ALL, STATE_BYTES * percent / 100);
    (sim, cell)
}

/// So many clients make one call after another, of `WORDS` of arguments, which rewrites so many rows. Returns the number of replies.
fn rewrite<const WORDS: usize>(
    sim: &mut Sim,
    cell: CellId,
    clients: usize,
    rows: u32,
    time: Duration,
) -> usize {
    let (mut rng, end) = (fastrand::Rng::with_seed(sim.now().0), sim.now() + time);
    let (mut open, mut replies) = (Vec::new(), 0);
    while sim.now() < end {
        while open.len() < clients {
            let (client, mut args) = (sim.new_client(), [0; WORDS]);
            args[..3].copy_from_slice(&[rng.u32(..ROWS - rows), rows, rng.u32(..)]);
            open.push(sim.begin_call(&client, cell, "write", &args));
        }
        sim.run_for(SECOND / 50);
        replies +=
            open.extract_if(.., |it| it.answer().is_some()).filter(|it| it.answer().unwrap().is_ok()).count();
    }
    replies
}

#[test]
fn blocks_that_rewrite_a_third_of_the_state_stop_no_node_with_room_for_twice_the_state() {
    let (mut sim, cell) = filled(200);

    let replies = rewrite::<3>(&mut sim, cell, 10, 30, 8 * SECOND);

    assert!(replies >= 50, "{replies}");
    ALL.for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
}

#[test]
fn a_slow_cleaner_slows_the_clients_of_a_bare_quorum() {
    let (mut sim, cell) = filled(200);
    sim.kill([3]);
    sim.slow(0..3, WorkerKind::Cleaner, SECOND);

    let replies = rewrite::<3>(&mut sim, cell, 10, 30, 60 * SECOND);

    assert!(replies >= 30, "{replies}");
}

/// The pins alone would keep 15 s of these calls.
#[test]
fn the_log_of_large_calls_stops_no_node() {
    let (mut sim, cell) = filled(300);

    let replies = rewrite::<4_000>(&mut sim, cell, 64, 1, 15 * SECOND);

    assert!(replies as u64 * 16_000 > 2 * STATE_BYTES, "{replies}");
    ALL.for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
}

#[test]
fn a_node_returns_to_peers_whose_disks_are_short() {
    a_node_returns(filled(300));
}

#[test]
fn a_returning_node_frees_the_state_that_a_snapshot_has_replaced_before_it_executes() {
    a_node_returns(filled_from(2, 300));
}

#[test]
fn a_download_gives_up_its_earlier_targets_before_they_fill_the_disk() {
    a_node_returns(filled_from(15, 300));
}

fn a_node_returns((mut sim, cell): (Sim, CellId)) {
    sim.kill([3]);
    rewrite::<3>(&mut sim, cell, 4, 30, 25 * SECOND);

    sim.start([3]);
    rewrite::<3>(&mut sim, cell, 4, 30, 10 * SECOND);

    ALL.for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
}

fn lose_pieces(sending: &mut Sending) {
    if let PeerMessage::Piece(_) = sending.message {
        sending.to = NodeSet::EMPTY;
    }
}

/// For so long, no piece of a snapshot reaches node 3, while clients send large calls that change one row each.
fn download_hangs_under_large_calls(sim: &mut Sim, cell: CellId, time: Duration) {
    sim.meddle(lose_pieces);
    sim.start([3]);
    let replies = rewrite::<4_000>(sim, cell, 64, 1, time);
    assert!(replies as u64 * 16_000 > 3 * STATE_BYTES, "{replies}");
    sim.meddle(|_| {});
}

/// Bug 4580.
#[test]
fn the_calls_that_a_wiped_node_keeps_during_a_long_download_leave_room_for_the_state() {
    let (mut sim, cell) = filled(300);
    rewrite::<3>(&mut sim, cell, 1, 1, 25 * SECOND);
    sim.wipe([3]);
    sim.limit_disk([3], 3 * STATE_BYTES);

    download_hangs_under_large_calls(&mut sim, cell, 20 * SECOND);
    rewrite::<4_000>(&mut sim, cell, 16, 1, 5 * SECOND);

    comes_back(&mut sim, 3, 5 * SECOND);
    assert_reached(&["catch-up: spooled batches are given up for room"]);
}

/// Bug 4580. It then replays more calls than its log has room for.
#[test]
fn so_do_those_of_a_node_with_an_old_state() {
    let (mut sim, cell) = filled(400);
    sim.kill([3]);
    rewrite::<3>(&mut sim, cell, 1, 1, 25 * SECOND);

    download_hangs_under_large_calls(&mut sim, cell, 20 * SECOND);
    rewrite::<4_000>(&mut sim, cell, 16, 1, 5 * SECOND);

    comes_back(&mut sim, 3, 5 * SECOND);
}

/// Bug 4580. Node 0 signs headers but casts no vote, so every block needs that of node 3, which logs the calls first.
/// Once it refuses, the others log the calls again and again for blocks that lose (bug 4740).
#[test]
fn so_do_those_that_a_node_votes_for_meanwhile() {
    let (mut sim, cell) = filled(400);
    sim.kill([3]);
    rewrite::<3>(&mut sim, cell, 1, 1, 25 * SECOND);
    sim.start([3]);
    sim.meddle(|sending| match (sending.from, &sending.message) {
        (0, PeerMessage::Consensus(_, Message::Vote(_) | Message::Proposal(_) | Message::Chain(_))) => {
            sending.to = NodeSet::EMPTY
        }
        _ => lose_pieces(sending),
    });

    let replies = rewrite::<4_000>(&mut sim, cell, 128, 1, 25 * SECOND);
    sim.meddle(|_| {});

    assert!(replies as u64 * 16_000 > STATE_BYTES / 2, "{replies}");
    comes_back(&mut sim, 3, 5 * SECOND);
}

/// Bug 4580. Only a certificate lets a node prune its log.
#[test]
fn a_node_that_gets_no_certificate_does_not_fill_its_disk_with_its_log() {
    let (mut sim, cell) = filled(400);
    sim.meddle(|sending| {
        if let PeerMessage::HeaderShare(..) | PeerMessage::Certificate(..) | PeerMessage::Snapshots(..) =
            sending.message
        {
            sending.to = sending.to.without(NodeIndex(3));
        }
    });

    let replies = rewrite::<4_000>(&mut sim, cell, 64, 1, 20 * SECOND);
    sim.meddle(|_| {});
    rewrite::<4_000>(&mut sim, cell, 16, 1, 5 * SECOND);

    assert!(replies as u64 * 16_000 > 3 * STATE_BYTES, "{replies}");
    comes_back(&mut sim, 3, 5 * SECOND);
}

/// What was left of bug 4460. The node gets no lease, and only two thirds of each state, so its target keeps changing.
#[test]
fn the_repair_of_a_damaged_state_under_load_does_not_fill_the_disk() {
    let (mut sim, cell) = filled(400);
    rewrite::<3>(&mut sim, cell, 1, 1, 35 * SECOND);
    let disk = sim.disk(3);
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("state-segment-")) {
        let file = disk.open(name).unwrap();
        let at = file.size().unwrap() / 2;
        file.write_at(at, &[0; 8]).and_then(|()| file.sync()).unwrap();
    }
    sim.meddle(lose_pieces);
    assert!(sim.run_until(120 * SECOND, |sim| sim.metric(3, "tess_states_distrusted_total") > 0));
    let rewritten_at = sim.now() + 22 * SECOND;
    let mut pieces = BTreeMap::<_, u64>::new();
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::KeepSnapshot(_) => sending.to = NodeSet::EMPTY,
        PeerMessage::Piece(_) if sending.at < rewritten_at => sending.to = NodeSet::EMPTY,
        PeerMessage::Piece(piece)
            if *pieces.entry(piece.id().0).and_modify(|it| *it += 1).or_default() > 80 =>
        {
            sending.to = NodeSet::EMPTY
        }
        _ => {}
    });

    rewrite::<3>(&mut sim, cell, 2, 30, 50 * SECOND);

    sim.meddle(|_| {});
    comes_back(&mut sim, 3, 10 * SECOND);
    assert_reached(&["recovery: a damaged checkpoint is salvaged"]);
}

/// What is left of bug 4580. The node follows consensus, and only a checkpoint lets it prune the blocks. The calls are large,
/// since it writes its log only once megabytes have gathered.
#[test]
#[should_panic(expected = "bug 4580")]
fn the_log_of_a_node_whose_download_never_ends_stops_growing() {
    let test_limits = TestLimits { log_segment_bytes: Some(8 << 10), ..TestLimits::default() };
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, test_limits, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    for _ in 0..240 {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "run", &0u32);
        sim.run_for(SECOND / 2);
    }
    sim.meddle(lose_pieces);
    sim.wipe([3]);

    let [earlier, later] = [(); 2].map(|()| {
        rewrite::<4_000>(&mut sim, cell, 16, 1, 10 * SECOND);
        sim.disk_bytes(3)
    });
    assert_eq!(sim.status(3).unwrap().phase, Phase::Syncing);

    assert!(later < earlier * 3 / 2, "bug 4580: {earlier} bytes, and then {later}");
}

/// A reader retains so many heights, 6 s apart, and reads them for 30 s while the state is rewritten. Returns how many it still can.
fn heights_kept(retained: usize, percent: u64) -> usize {
    let (mut sim, cell) = filled(percent);
    let read = |sim: &mut Sim, at| {
        let ticket = sim.begin_query_at(NodeId { subnet: cell.subnet, index: NodeIndex(0) }, at);
        let Response::Read(_, answer) = sim.wait(&ticket) else { panic!("that is no answer to a read") };
        answer.ok().map(|proof| proof.certificate.header.height)
    };
    let mut heights = Vec::new();
    for turn in 0..5 {
        if turn < retained {
            heights.push(read(&mut sim, ReadAt::Retained { min: Height::GENESIS }).unwrap());
        }
        rewrite::<3>(&mut sim, cell, 2, 60, 6 * SECOND);
        heights.retain(|height| read(&mut sim, ReadAt::Exactly(*height)).is_some());
    }
    heights.len()
}

/// Bug 4035.
#[test]
fn one_long_read_lasts_on_a_disk_of_six_times_the_state_however_that_is_rewritten() {
    assert!([1, 4].into_iter().all(|retained| heights_kept(retained, 600) > 0));
}

/// Bug 4035. Here the disk fills unless heights end, and the last is lost unless it is spared and the pins go first.
#[test]
fn one_of_four_long_reads_lasts_on_a_disk_that_has_room_for_no_more() {
    assert_eq!(heights_kept(4, 350), 1);
}

/// What is left of bug 4035.
#[test]
#[should_panic(expected = "a height has gone")]
fn four_long_reads_last_on_a_disk_of_six_times_the_state() {
    assert_eq!(heights_kept(4, 600), 4, "a height has gone");
}
