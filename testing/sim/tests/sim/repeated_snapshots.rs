//! Rules `checkpoint.turns`, `snapshot.when` and `catch-up.slack`. A node must not fetch snapshot after snapshot, and never serve.

use std::time::Duration;

use probe::Op;
use tess_crypto::Hash;
use tess_protocol::NodeSet;
use tess_protocol::api::Phase;
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim, WorkerKind};

use crate::busy_returns::writer;
use crate::stories::{SECOND, add, comes_back, metric};

fn four_nodes(memory_mib: usize) -> Setup {
    Setup { nodes: 4, real_signatures: false, memory_budget_bytes: memory_mib << 20, ..Setup::default() }
}

/// Bug 707.
#[test]
fn a_node_on_a_slow_disk_saves_one_snapshot_before_it_has_fetched_the_next() {
    for write_ms in [2_500, 3_000, 4_000] {
        let mut sim = Sim::new(four_nodes(32));
        let mut cells =
            [1, 2, 3, 4].map(|number| sim.install_probe(0, number)).into_iter().cycle().take(1_500);
        let write = |sim: &mut Sim, cell| {
            let client = sim.new_client();
            sim.begin_call(&client, cell, "run", &vec![Op::Rewrite { values: 10, bytes: 60_000 }]);
            sim.run_for(SECOND / 12);
        };
        sim.kill([3]);
        cells.by_ref().take(300).for_each(|cell| write(&mut sim, cell));
        sim.slow([3], WorkerKind::Checkpoint, Duration::from_millis(write_ms));
        sim.start([3]);

        while metric(&sim, 3, "tess_checkpoint_height") == 0 {
            assert!(metric(&sim, 3, "tess_snapshots_fetched_total") < 2, "bug 707");
            write(&mut sim, cells.next().unwrap());
        }
    }
}

/// A tenant's timers keep execution full, and write 2.5 MB a second. Node 3 has just come back.
fn beside_a_busy_writer(link_mbit_s: u32, away: Duration) -> Sim {
    let link_model = LinkModel { link_mbit_s, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { link_model, ..four_nodes(256) });
    let writer = sim.install(0, 2, &writer(10, 3_000));
    (0..32).for_each(|_| sim.call::<()>(writer, "repeat", &()));
    sim.pause([3]);
    sim.run_for(away);
    sim.resume([3]);
    sim.run_for(SECOND);
    sim
}

/// Bug 707. The checkpoint that the second snapshot will need must not take the place of the first one's.
#[test]
fn a_snapshot_is_saved_though_the_next_download_never_ends() {
    let mut sim = Sim::new(four_nodes(256));
    let writer = sim.install(0, 2, &writer(10, 3_000));
    (0..32).for_each(|_| sim.call::<()>(writer, "repeat", &()));
    sim.kill([3]);
    sim.run_for(30 * SECOND);
    sim.slow([3], WorkerKind::Checkpoint, 55 * SECOND);
    sim.start([3]);
    assert!(sim.run_until(30 * SECOND, |sim| metric(sim, 3, "tess_snapshots_fetched_total") == 1));
    let adopted = sim.status(3).unwrap().executed.0;

    // The writer is still busy with the download, while the peers prune the blocks that the node lacks.
    sim.partition([3]);
    sim.run_for(40 * SECOND);
    sim.meddle(|sending| {
        if let PeerMessage::Piece(_) = sending.message {
            sending.to = NodeSet::EMPTY;
        }
    });
    sim.heal([3]);
    assert!(metric(&sim, 3, "tess_checkpoint_height") < adopted, "the story needs a slower disk");

    let is_saved = sim.run_until(20 * SECOND, |sim| metric(sim, 3, "tess_checkpoint_height") >= adopted);

    assert!(metric(&sim, 3, "tess_snapshot_target_height") > adopted, "the story needs a second download");
    assert!(is_saved, "{}", sim.describe());
}

/// Bug 620. These links bring the state's changes about as fast as they are made, so downloads gain no ground. The replay gains
/// only what the subnet leaves it.
#[test]
fn a_node_that_no_snapshot_brings_near_a_full_subnet_still_catches_up() {
    for (link_mbit_s, away) in [(16, 5), (20, 5), (24, 10)] {
        comes_back(&mut beside_a_busy_writer(link_mbit_s, away * SECOND), 3, 60 * SECOND);
    }
}

/// Bug 620. Each of these downloads loses its race by a few seconds.
#[test]
fn a_node_whose_replay_has_won_a_short_race_fetches_no_more() {
    let mut sim = beside_a_busy_writer(16, 5 * SECOND);
    sim.meddle(|sending| {
        if let PeerMessage::Piece(_) = sending.message {
            sending.held_for = SECOND / 2;
        }
    });

    comes_back(&mut sim, 3, 90 * SECOND);

    assert_eq!(tess_sim::take_probe_counts().get("catch-up: execution overtakes a download"), Some(&1));
}

/// Bug 620. The simulator's disk takes no time, so only the requests can be seen here.
#[test]
fn a_replay_asks_for_rows_ahead_of_nearly_every_block() {
    let mut sim = Sim::new(four_nodes(256));
    let cell = sim.install_probe(0, 1);
    sim.kill([3]);
    (0..20).for_each(|_| _ = add(&mut sim, cell, 1));
    tess_sim::take_probe_counts();

    sim.start([3]);
    comes_back(&mut sim, 3, 10 * SECOND);

    let asked = tess_sim::take_probe_counts().remove("catch-up: a replay's rows are asked for ahead of it");
    assert!(asked >= Some(18), "{asked:?}");
}

/// What is left of bug 620. The slack is less than what the node loses on each block.
#[test]
#[should_panic(expected = "bug 620")]
fn a_node_that_executes_more_slowly_than_a_full_subnet_still_comes_to_serve() {
    let mut sim = beside_a_busy_writer(16, 5 * SECOND);
    sim.slow([3], WorkerKind::State, SECOND / 5);

    let serves = sim.run_until(60 * SECOND, |sim| sim.status(3).is_some_and(|it| it.phase == Phase::Serving));

    assert!(serves, "bug 620\n{}", sim.describe());
}

/// Rule `snapshot.gains`. The first snapshot comes quickly, and then the sources fall behind.
#[test]
fn a_further_download_that_is_slower_than_the_replay_is_given_up_and_not_begun_again() {
    let mut sim = beside_a_busy_writer(30, 10 * SECOND);
    assert!(sim.run_until(30 * SECOND, |sim| metric(sim, 3, "tess_snapshots_fetched_total") == 1));
    sim.meddle(|sending| {
        if let PeerMessage::Piece(_) = sending.message {
            sending.held_for = SECOND / 2;
        }
    });
    sim.slow([3], WorkerKind::State, SECOND / 10);
    let target = |sim: &Sim| metric(sim, 3, "tess_snapshot_target_height");
    assert!(sim.run_until(10 * SECOND, |sim| target(sim) > 0), "the story needs a second download");
    let second = target(&sim);

    assert!(sim.run_until(20 * SECOND, |sim| target(sim) != second));

    assert!(target(&sim) == 0 && sim.status(3).unwrap().executed.0 < second, "{}", sim.describe());
    sim.heal([3]);
    comes_back(&mut sim, 3, 90 * SECOND);
    assert_eq!(metric(&sim, 3, "tess_snapshots_fetched_total"), 1);
}

/// Rule `snapshot.cold`. The same blocks are worth a download to a node whose state fits its memory.
#[test]
fn a_node_whose_blocks_read_much_from_the_disk_replays_a_short_absence() {
    const ROWS: u32 = 6_000;
    let has_fetched = [256, 2].map(|memory_mib| {
        let mut sim = Sim::new(four_nodes(memory_mib));
        let cell = sim.install_probe(0, 1);
        let mut keys = (0..ROWS).map(|row| Vec::from((row * 7_919 % ROWS).to_be_bytes())).cycle();
        for _ in 0..ROWS / 15 + 1 {
            let put = |key: Vec<u8>| Op::Put(key.clone(), Hash::of(&key).0.repeat(32));
            sim.call::<()>(cell, "run", &Vec::from_iter(keys.by_ref().take(15).map(put)));
        }
        let mut run = |sim: &mut Sim, calls| {
            let mut has_fetched = false;
            for _ in 0..calls {
                let ops = keys.by_ref().take(300).map(Op::Get).chain([Op::Burn(10_000_000)]);
                let client = sim.new_client();
                sim.begin_call(&client, cell, "run", &Vec::from_iter(ops));
                sim.run_for(SECOND / 24);
                has_fetched |= sim.status(3).is_some_and(|status| status.phase == Phase::Syncing);
            }
            has_fetched
        };
        run(&mut sim, 48);
        sim.pause([3]);
        run(&mut sim, 14 * 24);
        sim.resume([3]);
        let has_fetched = run(&mut sim, 48);
        comes_back(&mut sim, 3, 8 * SECOND);
        has_fetched
    });

    assert_eq!(has_fetched, [true, false]);
}

/// Each call of `go` rewrites the next 50 of 8,192 rows of 1,100 bytes, in a scattered order.
const REWRITER: &str = r#"(module (import "tess" "put" (func $put (param i32 i32 i32 i32)))
    (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1) (global (export "__heap_base") i32 (i32.const 8192))
    (func (export "call:go") (result i64) (local $rows i32)
        (drop (call $get (i32.const 12) (i32.const 1) (i32.const 64) (i32.const 4)))
        (loop
            (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 7919)))
            (i32.store (i32.const 32) (i32.and (i32.load (i32.const 64)) (i32.const 8191)))
            (call $put (i32.const 32) (i32.const 2) (i32.const 64) (i32.const 1100))
            (br_if 0 (i32.ne (i32.const 50) (local.tee $rows (i32.add (local.get $rows) (i32.const 1))))))
        (call $put (i32.const 12) (i32.const 1) (i32.const 64) (i32.const 4))
        (i64.const 1)))"#;

/// All of the state changes while it is copied, so a second download would take as long as the first. The wiped node replays at
/// under one and a half times the subnet's speed.
fn assert_a_wiped_cold_node_fetches_once(once_fetched: impl FnOnce(&mut Sim)) {
    let mut sim = Sim::new(four_nodes(2));
    let cell = sim.install(0, 1, &wat::parse_str(REWRITER).unwrap());
    let run_until = |sim: &mut Sim, seconds: u32, is_done: &dyn Fn(&Sim) -> bool| {
        (0..12 * seconds).any(|_| {
            let client = sim.new_client();
            sim.begin_call(&client, cell, "go", &());
            sim.run_for(SECOND / 12);
            is_done(sim)
        })
    };
    run_until(&mut sim, 20, &|_| false);
    sim.calm(LinkModel { link_mbit_s: 4, ..LinkModel::default() });
    sim.wipe([3]);
    let began = sim.now();
    let has_fetched = |sim: &Sim| metric(sim, 3, "tess_snapshots_fetched_total") == 1;
    assert!(run_until(&mut sim, 90, &has_fetched), "{}", sim.describe());
    assert!(sim.now().since(began) > 25 * SECOND, "the story needs a longer download");
    sim.slow([3], WorkerKind::State, Duration::from_millis(140));
    once_fetched(&mut sim);

    let phase = |sim: &Sim| sim.status(3).unwrap().phase;
    run_until(&mut sim, 150, &|sim| phase(sim) != Phase::Behind);

    assert_eq!(phase(&sim), Phase::Serving, "{}", sim.describe());
}

/// Rule `snapshot.cold`.
#[test]
fn a_wiped_node_of_a_cold_subnet_fetches_once_and_then_replays_until_it_serves() {
    assert_a_wiped_cold_node_fetches_once(|_| {});
}

/// Rule `snapshot.cold`. A race would only keep the subnet waiting for longer.
#[test]
fn so_it_does_while_the_subnet_waits_for_its_share() {
    assert_a_wiped_cold_node_fetches_once(|sim| sim.kill([0]));
}
