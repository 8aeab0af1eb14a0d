//! Rules `flow.checkpoint`, `snapshot.when`, `catch-up.stalled` and `catch-up.slack`. A node that comes back to a subnet
//! whose execution is full cannot replay its way to the present.

use std::time::Duration;

use tess_protocol::CellId;
use tess_protocol::api::Phase;
use tess_replica::{PeerMessage, WorkerKind};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add, comes_back};

/// Each message burns about 15 million gas, and sets a timer for another.
const SPINNER: &str = r#"(module (import "tess" "set_timer" (func $timer (param i32 i32)))
    (memory (export "memory") 1) (global (export "__heap_base") i32 (i32.const 1024))
    (data (i32.const 8) "\01\00\00\00t")
    (func (export "call:go") (export "timer:t") (result i64) (local $turns i32)
        (loop
            (drop (memory.grow (i32.const -1)))
            (br_if 0 (i32.ne (i32.const 3000) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
        (call $timer (i32.const 0) (i32.const 17))
        (i64.const 1)))"#;

/// The last f nodes have just come back after being paused for so long.
fn after_a_pause(nodes: u8, away: Duration) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let spinner = sim.install(0, 2, &wat::parse_str(SPINNER).unwrap());
    (0..32).for_each(|_| sim.call::<()>(spinner, "go", &()));
    let (nodes, busy) = (usize::from(nodes), sim.metric(0, "tess_execution_microseconds_total"));
    sim.pause(nodes - nodes / 3..nodes);
    sim.run_for(away);
    let busy = Duration::from_micros(sim.metric(0, "tess_execution_microseconds_total") - busy);
    assert!(busy > away * 9 / 10, "execution was busy for only {busy:?}");
    sim.resume(nodes - nodes / 3..nodes);
    (sim, cell)
}

/// Bug 149. The crash comes at each point between two pins, and before or after the node has had time to act.
#[test]
fn a_busy_subnet_that_needs_a_node_which_was_away_answers_within_5_s() {
    for (nodes, away, back) in
        [(4, 8, 0), (4, 10, 3), (4, 12, 0), (4, 14, 3), (4, 16, 0), (4, 19, 0), (7, 12, 3)]
    {
        let (mut sim, cell) = after_a_pause(nodes, away * SECOND);
        sim.run_for(back * SECOND);

        sim.kill(0..usize::from(nodes) / 3);
        let began = sim.now();
        add(&mut sim, cell, 1);

        let waited = sim.now().since(began);
        assert!(waited < 5 * SECOND, "{waited:?}, with {nodes} nodes and {away} s away");
    }
}

/// It first serves within 10 s, and without a break from 12 s on.
#[test]
fn a_node_that_is_not_needed_serves_steadily_within_20_s() {
    for away in [3, 6, 9, 12, 18] {
        let (mut sim, _) = after_a_pause(4, away * SECOND);

        let returned = sim.now();
        comes_back(&mut sim, 3, 10 * SECOND);
        sim.run_for(12 * SECOND - sim.now().since(returned));

        let is_behind = |sim: &Sim| sim.status(3).unwrap().phase != Phase::Serving;
        assert!(!sim.run_until(14 * SECOND, is_behind), "{away} s away: {}", sim.describe());
    }
}

/// Rule `catch-up.slack`. To its peers, a node whose shares are late looks like a liar that claims to trail.
#[test]
fn a_peer_that_seems_to_trail_for_ever_costs_under_a_sixth_of_the_blocks() {
    let blocks = |delay: Duration| {
        let (mut sim, _) = after_a_pause(4, 3 * SECOND);
        sim.run_for(20 * SECOND);
        sim.meddle(move |sending| {
            if let (PeerMessage::HeaderShare(_), 3) = (&sending.message, sending.from) {
                sending.held_for = delay;
            }
        });
        let before = sim.status(0).unwrap().executed;
        sim.run_for(30 * SECOND);
        sim.status(0).unwrap().executed.above(before)
    };

    let (usual, beside_it) = (blocks(Duration::ZERO), blocks(2 * SECOND));

    assert!((usual * 5 / 6..usual).contains(&beside_it), "{beside_it} of {usual}");
}

/// Rule `snapshot.when`. No download ever ends here, as if all sources lied, so the pause is in vain. The replay alone takes 8 s.
#[test]
fn a_download_that_brings_nothing_lengthens_the_replay_by_under_a_half() {
    let (mut sim, cell) = after_a_pause(4, 8 * SECOND);
    sim.meddle(|sending| {
        if let PeerMessage::Piece(_) = &sending.message {
            sending.held_for = 600 * SECOND;
        }
    });

    sim.kill([0]);
    let began = sim.now();
    add(&mut sim, cell, 1);

    let waited = sim.now().since(began);
    assert_eq!(sim.metric(3, "tess_snapshots_fetched_total"), 0);
    assert!(waited < 12 * SECOND, "{waited:?}");
}

/// Each message of `go` writes so many new rows of 4 KB, and burns about 5,000 gas a turn. One of `repeat` also sets a timer for another.
pub(crate) fn writer(rows: u32, turns: u32) -> Vec<u8> {
    let text = format!(
        r#"(module (import "tess" "set_timer" (func $timer (param i32 i32)))
        (import "tess" "put" (func $put (param i32 i32 i32 i32)))
        (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
        (memory (export "memory") 1) (global (export "__heap_base") i32 (i32.const 8192))
        (data (i32.const 8) "\01\00\00\00t")
        (func $go (export "call:go") (result i64) (local $rows i32) (local $turns i32)
            (drop (call $get (i32.const 12) (i32.const 1) (i32.const 64) (i32.const 4)))
            (loop
                (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 1)))
                (call $put (i32.const 64) (i32.const 2) (i32.const 64) (i32.const 4000))
                (br_if 0 (i32.ne (i32.const {rows}) (local.tee $rows (i32.add (local.get $rows) (i32.const 1))))))
            (call $put (i32.const 12) (i32.const 1) (i32.const 64) (i32.const 4))
            (loop
                (drop (memory.grow (i32.const -1)))
                (br_if 0 (i32.ne (i32.const {turns}) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
            (i64.const 1))
        (func (export "call:repeat") (export "timer:t") (result i64)
            (call $timer (i32.const 0) (i32.const 17))
            (call $go)))"#
    );
    wat::parse_str(text).unwrap()
}

/// With enough memory that no checkpoint is written for want of it.
fn four_nodes() -> Sim {
    Sim::new(Setup { nodes: 4, real_signatures: false, memory_budget_bytes: 256 << 20, ..Setup::default() })
}

fn spin(sim: &mut Sim, timers: u32) {
    let spinner = sim.install(0, 2, &wat::parse_str(SPINNER).unwrap());
    (0..timers).for_each(|_| sim.call::<()>(spinner, "go", &()));
}

fn pause_the_last_node(sim: &mut Sim, away: Duration) {
    sim.pause([3]);
    sim.run_for(away);
    sim.resume([3]);
}

fn serves_within(sim: &mut Sim, limit: Duration) -> bool {
    sim.run_until(limit, |sim| sim.status(3).is_some_and(|status| status.phase == Phase::Serving))
}

/// Rule `catch-up.slack`. These blocks are under half full, but each takes longer than the quickest round. Without slack the
/// node takes 20 s.
#[test]
fn a_node_comes_back_to_a_subnet_that_smaller_blocks_keep_busy() {
    let mut sim = four_nodes();
    spin(&mut sim, 4);
    pause_the_last_node(&mut sim, 5 * SECOND);
    sim.run_for(SECOND);

    assert!(serves_within(&mut sim, 14 * SECOND), "{}", sim.describe());
}

/// Bug 149. Rule `flow.checkpoint` kept the node 1.5 s behind, which is more than the 12 heights of `serve.current`.
#[test]
fn a_node_with_a_slow_disk_comes_back_to_a_busy_subnet() {
    comes_back_with_slow_syncs(5, 4 * SLOW_SYNC);
}

/// A control. More timers make longer blocks, so that 1.5 s is only 10 heights.
#[test]
fn that_node_comes_back_if_the_blocks_are_fewer() {
    comes_back_with_slow_syncs(32, 4 * SLOW_SYNC);
}

/// A control. Rule `flow.checkpoint` slows a node only during a checkpoint.
#[test]
fn that_node_comes_back_if_only_its_log_is_slow() {
    comes_back_with_slow_syncs(5, Duration::ZERO);
}

/// Rule `flow.checkpoint`. Empty blocks lie between these bursts, and they count for `serve.current` too.
#[test]
fn a_node_with_slow_checkpoints_serves_throughout_bursts_of_costly_calls() {
    let mut sim = four_nodes();
    let (cell, client) = (sim.install(0, 2, &writer(1, 3_500)), sim.operator());
    sim.slow([3], WorkerKind::Checkpoint, 8 * SECOND);
    let is_behind = |sim: &Sim| sim.status(3).unwrap().phase != Phase::Serving;

    for _ in 0..60 {
        (0..7).for_each(|_| _ = sim.begin_call(&client, cell, "go", &()));
        assert!(!sim.run_until(SECOND / 2, is_behind), "{}", sim.describe());
    }
}

const SLOW_SYNC: Duration = Duration::from_millis(700);

fn comes_back_with_slow_syncs(timers: u32, checkpoint: Duration) {
    let mut sim = four_nodes();
    spin(&mut sim, timers);
    sim.slow([3], WorkerKind::Log, SLOW_SYNC);
    sim.slow([3], WorkerKind::Checkpoint, checkpoint);
    pause_the_last_node(&mut sim, 12 * SECOND);

    let serves = serves_within(&mut sim, 10 * SECOND);

    let lag = sim.status(0).unwrap().executed.above(sim.status(3).unwrap().executed);
    assert!(lag < 32, "the node does not even follow the others\n{}", sim.describe());
    assert!(serves, "the node with the slow disk stays behind, by {lag} blocks");
}

/// Bug 149. The control without the writes is the first test of this file.
#[test]
fn a_subnet_whose_busy_tenant_also_writes_answers_within_5_s_of_needing_a_node() {
    answers_beside_a_writer(32, 3_000);
}

/// A control. These timers write more, but leave execution nearly idle.
#[test]
fn that_subnet_answers_if_its_tenant_only_writes() {
    answers_beside_a_writer(4, 1);
}

fn answers_beside_a_writer(timers: u32, turns: u32) {
    let mut sim = four_nodes();
    let (cell, writer) = (sim.install_probe(0, 1), sim.install(0, 2, &writer(10, turns)));
    (0..timers).for_each(|_| sim.call::<()>(writer, "repeat", &()));
    let before = sim.metric(0, "tess_messages_total");
    pause_the_last_node(&mut sim, 16 * SECOND);
    let missed_bytes = (sim.metric(0, "tess_messages_total") - before) * 10 * 4_000;
    // So this is not bug 29.
    assert!(
        (35_000_000..60_000_000).contains(&missed_bytes),
        "a link should carry {missed_bytes} bytes in 1 s"
    );

    sim.kill([0]);
    let began = sim.now();
    add(&mut sim, cell, 1);

    let waited = sim.now().since(began);
    assert!(waited < 5 * SECOND, "a short download kept the busy subnet waiting for {waited:?}");
}

/// What is left of bug 149. The node has missed about 210 MB, which its link carries in 4 s.
#[test]
#[should_panic(expected = "a longer download kept the busy subnet waiting")]
fn that_subnet_answers_within_5_s_if_the_node_was_away_for_longer() {
    answers_within_5_s_after_an_absence_of(80);
}

/// Near that bug's threshold.
#[test]
fn that_subnet_answers_within_5_s_if_the_node_was_away_for_45_s() {
    answers_within_5_s_after_an_absence_of(45);
}

#[test]
fn that_subnet_answers_within_5_s_if_the_node_was_away_for_60_s() {
    answers_within_5_s_after_an_absence_of(60);
}

fn answers_within_5_s_after_an_absence_of(seconds: u32) {
    let mut sim = four_nodes();
    let (cell, writer) = (sim.install_probe(0, 1), sim.install(0, 2, &writer(10, 3_000)));
    (0..32).for_each(|_| sim.call::<()>(writer, "repeat", &()));
    pause_the_last_node(&mut sim, seconds * SECOND);

    sim.kill([0]);
    let began = sim.now();
    add(&mut sim, cell, 1);

    let waited = sim.now().since(began);
    assert!(waited < 10 * SECOND, "the wait has grown to {waited:?}");
    assert!(waited < 5 * SECOND, "a longer download kept the busy subnet waiting for {waited:?}");
}

/// Bug 149. Each download took so long that the next pin was as far ahead again, for as long as the tenant wrote.
#[test]
fn a_node_that_is_not_needed_comes_back_beside_a_busy_writer() {
    serves_beside_a_writer_within(30 * SECOND);
}

/// Bug 149. It took several downloads, each of whose pieces waited for a block at its source.
#[test]
fn a_node_beside_a_busy_writer_serves_within_10_s() {
    serves_beside_a_writer_within(10 * SECOND);
}

fn serves_beside_a_writer_within(limit: Duration) {
    let mut sim = four_nodes();
    let writer = sim.install(0, 2, &writer(10, 3_000));
    (0..32).for_each(|_| sim.call::<()>(writer, "repeat", &()));
    pause_the_last_node(&mut sim, 18 * SECOND);

    let serves = serves_within(&mut sim, limit);

    assert!(sim.metric(3, "tess_snapshot_received_bytes_total") > 0, "the story needs a download");
    assert!(serves, "the node is still behind the writer\n{}", sim.describe());
}

/// Bug 149. The timers write nothing, so there is no more to fetch than in the control.
#[test]
fn a_wiped_node_of_a_busy_subnet_serves_within_30_s() {
    serves_after_a_wipe(&[200], 32);
}

/// A control.
#[test]
fn that_wiped_node_serves_if_the_subnet_is_idle() {
    serves_after_a_wipe(&[200], 0);
}

/// Bug 149. A node of four could take only 12 MB a second, and then had the replay to make up.
#[test]
fn a_wiped_node_of_a_busy_subnet_with_320_mb_serves_within_30_s() {
    serves_after_a_wipe(&[200, 120], 32);
}

/// The state is spread over cells, since a writer's keys repeat after 260 MB.
fn serves_after_a_wipe(mb_of_cells: &[u32], timers: u32) {
    let mut sim = four_nodes();
    for (number, mb) in [1, 3].into_iter().zip(mb_of_cells) {
        let filler = sim.install(0, number, &writer(500, 1));
        (0..mb / 2).for_each(|_| sim.call::<()>(filler, "go", &()));
    }
    spin(&mut sim, timers);
    pause_the_last_node(&mut sim, 12 * SECOND);
    sim.wipe([3]);

    let serves = serves_within(&mut sim, 30 * SECOND);

    let fetched_mb = sim.metric(3, "tess_snapshot_received_bytes_total") / 1_000_000;
    assert!(fetched_mb > 0, "the story needs a download");
    assert!(serves, "the wiped node is still fetching, with {fetched_mb} MB");
}

/// The longest wait for a certificate in a minute, while every node is needed and one has a slow processor. Ten blocks fill the cache.
fn longest_wait_of_a_bare_quorum(checkpoint_write: Duration) -> Duration {
    let setup = Setup { nodes: 4, real_signatures: false, memory_budget_bytes: 8 << 20, ..Setup::default() };
    let mut sim = Sim::new(setup);
    let writer = sim.install(0, 2, &writer(20, 3_000));
    (0..32).for_each(|_| sim.call::<()>(writer, "repeat", &()));
    sim.slow([3], WorkerKind::State, SECOND);
    sim.slow([3], WorkerKind::Checkpoint, checkpoint_write);
    sim.kill([0]);

    let (mut longest, end) = (Duration::ZERO, sim.now() + 60 * SECOND);
    while sim.now() < end {
        let (last, since) = (sim.status(1).unwrap().certificate, sim.now());
        sim.run_until(60 * SECOND, |sim| sim.status(1).unwrap().certificate != last);
        longest = longest.max(sim.now().since(since));
    }
    longest
}

/// One speed can pass by its phase.
#[test]
fn a_bare_quorum_certifies_every_5_s_at_any_speed_of_disk_up_to_3_s_a_part() {
    let waits =
        [1_000, 1_500, 2_500, 3_000].map(|ms| longest_wait_of_a_bare_quorum(Duration::from_millis(ms)));
    println!("{waits:?}");
    assert!(waits.iter().all(|longest| *longest < 5 * SECOND), "{waits:?}");
}

#[test]
fn a_bare_quorum_with_a_slow_node_certifies_every_5_s() {
    let longest = longest_wait_of_a_bare_quorum(Duration::ZERO);
    assert!(longest < 5 * SECOND, "{longest:?}");
}

#[test]
fn a_bare_quorum_certifies_every_5_s_while_one_nodes_writes_outrun_its_disk() {
    let longest = longest_wait_of_a_bare_quorum(5 * SECOND);
    assert!(longest < 5 * SECOND, "bug 1901: {longest:?}");
}

#[test]
fn a_bare_quorum_certifies_every_5_s_while_one_nodes_disk_takes_2_s_for_each_part() {
    let longest = longest_wait_of_a_bare_quorum(2 * SECOND);
    assert!(longest < 5 * SECOND, "bug 1901: {longest:?}");
}
