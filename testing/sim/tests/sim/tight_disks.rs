//! Rule `disk.space` (bug 4460). Whatever clients write, a disk with room for the state and one block stops no node.

use std::ops::Range;
use std::time::Duration;

use tess_protocol::api::{ReadAt, Response};
use tess_protocol::{CellId, Height, NodeId, NodeIndex};
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::{SECOND, comes_back};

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

/// A reader retains so many heights, 6 s apart, and reads them for 30 s while the state is rewritten. Returns how many it still can.
fn heights_kept(retained: usize) -> usize {
    let (mut sim, cell) = filled(600);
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
    assert!([1, 4].map(heights_kept).iter().all(|kept| *kept > 0));
}

/// What is left of bug 4035.
#[test]
#[should_panic(expected = "a height has gone")]
fn four_long_reads_last_on_a_disk_of_six_times_the_state() {
    assert_eq!(heights_kept(4), 4, "a height has gone");
}
