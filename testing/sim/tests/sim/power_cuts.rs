//! After a power cut of all nodes, any n - f resume by themselves. See `journal/serving-the-log.md`.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use tess_client::Receipt;
use tess_protocol::api::Phase;
use tess_protocol::manager::Quotas;
use tess_protocol::{CellId, Height, TenantId, encode};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim, Snapshots, Strategy, Ticket, WorkerKind};

use crate::neighbours::move_in;
use crate::stories::{SECOND, comes_back, metric};

/// A subnet of 13 that takes 20 calls a second.
struct Busy {
    sim: Sim,
    cell: CellId,
    calls: Vec<Ticket<Receipt>>,
}

impl Busy {
    /// Every node has a checkpoint, and will not finish another.
    fn with_slow_checkpoints() -> Self {
        let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
        let mut busy = Self { cell: sim.install_probe(0, 1), sim, calls: Vec::new() };
        busy.run_until(|sim| (0..13).all(|node| metric(sim, node, "tess_checkpoint_height") > 0));
        busy.sim.slow(0..13, WorkerKind::Checkpoint, 600 * SECOND);
        busy
    }

    fn run_until(&mut self, is_done: impl Fn(&Sim) -> bool) {
        let start = self.sim.now();
        while !is_done(&self.sim) {
            assert!(self.sim.now().since(start) < 60 * SECOND, "{}", self.sim.describe());
            let client = self.sim.new_client();
            self.calls.push(self.sim.begin_call(&client, self.cell, "add", &1u64));
            self.sim.run_for(SECOND / 20);
        }
    }

    /// The nodes miss all of consensus until each has adopted a snapshot, which leaves a gap in its log.
    fn force_snapshot(&mut self, nodes: &[usize]) {
        self.sim.deafen(nodes.iter().copied(), true);
        self.run_until(|sim| nodes.iter().all(|node| metric(sim, *node, "tess_snapshots_fetched_total") > 0));
        self.sim.deafen(nodes.iter().copied(), false);
        let end = self.sim.now() + 3 * SECOND;
        self.run_until(|sim| sim.now() >= end);
    }

    fn resumes_after_a_power_cut(mut self, survivors: &[usize]) {
        let saved = self.calls.iter().filter(|call| matches!(call.answer(), Some(Ok(_)))).count();
        self.sim.power_off(0..13);
        self.sim.heal(0..13);
        self.sim.start(survivors.iter().copied());

        let serve =
            |sim: &Sim| survivors.iter().all(|node| sim.status(*node).unwrap().phase == Phase::Serving);
        assert!(self.sim.run_until(15 * SECOND, serve), "{}", self.sim.describe());
        assert!(self.sim.read::<u64>(self.cell, b"count") >= Some(saved as u64));
    }
}

#[test]
fn a_subnet_resumes_though_every_log_has_a_gap_above_every_checkpoint() {
    for survivors in [9, 13].map(|count| Vec::from_iter(0..count)) {
        let mut busy = Busy::with_slow_checkpoints();

        survivors.chunks(4).for_each(|group| busy.force_snapshot(group));

        busy.resumes_after_a_power_cut(&survivors);
    }
}

/// Consensus can lead node 8 no further than the first gap, and the snapshots past the gaps were only in memory.
#[test]
fn a_subnet_with_gaps_in_its_logs_resumes_with_a_node_that_was_down_since_before_them() {
    let mut busy = Busy::with_slow_checkpoints();
    busy.sim.kill([8]);

    Vec::from_iter(0..8).chunks(3).for_each(|group| busy.force_snapshot(group));

    busy.resumes_after_a_power_cut(&Vec::from_iter(0..9));
}

#[test]
fn a_node_serves_the_blocks_that_its_slow_checkpoint_keeps_in_its_log() {
    let mut busy = Busy::with_slow_checkpoints();
    let (durable, end) = (metric(&busy.sim, 0, "tess_checkpoint_height"), busy.sim.now() + 30 * SECOND);
    busy.run_until(|sim| sim.now() >= end);

    let newest = Rc::new(Cell::new(None));
    let seen = newest.clone();
    busy.sim.meddle(move |sending| {
        if let PeerMessage::Blocks(blocks) = &sending.message {
            seen.set(blocks.first().map(|block| block.height));
        }
    });
    busy.sim.inject(1, 0, &PeerMessage::FetchBlocks(Height(durable + 2)));
    busy.sim.run_for(SECOND);

    assert_eq!(newest.get(), Some(Height(durable + 1)));
}

#[test]
fn old_batches_stay_in_memory_only_while_some_peer_has_not_executed_them() {
    let mut busy = Busy::with_slow_checkpoints();
    let most_held = |busy: &mut Busy, seconds| {
        let (most, end) = (Cell::new(0), busy.sim.now() + seconds * SECOND);
        busy.run_until(|sim| {
            most.set(most.get().max(metric(sim, 0, "tess_batches_held_bytes")));
            sim.now() >= end
        });
        most.get()
    };
    let with_all = most_held(&mut busy, 20);

    busy.sim.kill([12]);
    let with_one_away = most_held(&mut busy, 12);
    busy.sim.start([12]);
    comes_back(&mut busy.sim, 12, 10 * SECOND);

    assert!(with_one_away > 2 * with_all, "{with_one_away} bytes against {with_all}");
    assert_eq!(metric(&busy.sim, 12, "tess_snapshots_fetched_total"), 0);
}

/// Nodes 0 to 3 offer the last certificate after the cut, and serve none of its state.
#[test]
fn liars_that_offer_snapshots_do_not_keep_nodes_from_executing_their_own_logs() {
    let seconds_to_serve = |snapshots| {
        let mut busy = Busy::with_slow_checkpoints();
        let end = busy.sim.now() + 20 * SECOND;
        busy.run_until(|sim| sim.now() >= end);
        let Busy { mut sim, .. } = busy;
        let last = PeerMessage::Snapshots(vec![sim.status(4).unwrap().certificate.unwrap()]);
        sim.power_off(0..13);
        sim.heal(0..13);
        sim.slow(0..13, WorkerKind::State, SECOND / 50);
        sim.collude(&[0, 1, 2, 3], Strategy { snapshots, ..Strategy::HONEST });
        sim.start(4..13);
        if snapshots != Snapshots::Honest {
            sim.start(0..4);
            sim.slow(0..4, WorkerKind::State, 600 * SECOND);
            (0..4).for_each(|liar| sim.inject(4, liar, &last));
        }
        let start = sim.now();
        (4..13).for_each(|node| comes_back(&mut sim, node, 120 * SECOND));
        sim.now().since(start).as_secs_f64()
    };

    let alone = seconds_to_serve(Snapshots::Honest);
    for lie in [Snapshots::Silent, Snapshots::Gone] {
        let hindered = seconds_to_serve(lie);
        println!("{lie:?}: {hindered:.1} s against {alone:.1} s");
        assert!(hindered < 1.5 * alone, "{lie:?}: {hindered:.1} s against {alone:.1} s");
    }
}

/// Bug 92. A restart does all the work since the last checkpoint again.
#[test]
fn a_subnet_with_costly_blocks_answers_within_5_s_of_a_power_cut() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_costly_cell(0);
    for _ in 0..250 {
        for _ in 0..80 {
            let client = sim.new_client();
            sim.begin_call(&client, cell, "burn", &());
        }
        sim.run_for(SECOND / 10);
    }
    sim.call::<()>(cell, "burn", &());
    let reached = sim.status(0).unwrap().executed;
    sim.power_off(0..4);
    sim.start(0..4);

    let (client, start) = (sim.new_client(), sim.now());
    let call = sim.begin_call(&client, cell, "burn", &());
    let is_in_time = sim.run_until(5 * SECOND, |_| call.answer().is_some());
    let replaying = (0..4).filter(|node| sim.status(*node).unwrap().executed < reached).count();
    sim.wait(&call);

    let waited = sim.now().since(start);
    assert!(is_in_time || replaying > 1, "something else took {waited:?}");
    assert!(is_in_time, "the nodes are still replaying their logs after 5 s, and answer after {waited:?}");
}

/// Each checkpoint takes twice as long as it takes the next to fall due. The subnet must not stop for it either.
#[test]
fn the_replay_is_as_short_when_checkpoints_are_slow() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_costly_cell(0);
    sim.slow(0..4, WorkerKind::Checkpoint, 8 * SECOND);
    sim.let_client_give_up(false);
    for _ in 0..270 {
        for _ in 0..80 {
            let client = sim.new_client();
            sim.begin_call(&client, cell, "burn", &());
        }
        sim.run_for(SECOND / 10);
        assert_eq!(sim.status(0).unwrap().phase, Phase::Serving, "{}", sim.describe());
    }
    crate::stories::assert_reached(&["flow: execution is slowed for a checkpoint"]);
    let reached = sim.status(0).unwrap().executed;
    sim.power_off(0..4);
    sim.start(0..4);

    let is_past = |sim: &Sim| sim.status(0).unwrap().certificate.is_some_and(|it| it.header.height > reached);
    assert!(sim.run_until(5 * SECOND, |sim| is_past(sim)), "the nodes are still replaying their logs");
}

/// Four nodes that have taken 800 costly calls a second for a while. The first few take so many seconds for a checkpoint.
fn busy_with_slow_checkpoints(checkpoint_s: &[u32], seconds: usize) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_costly_cell(0);
    (0..)
        .zip(checkpoint_s)
        .for_each(|(node, seconds)| sim.slow([node], WorkerKind::Checkpoint, *seconds * SECOND));
    for node in (0..4).cycle().take(10 * seconds) {
        for _ in 0..80 {
            let client = sim.new_client();
            sim.send_to(node, sim.sign(&client, cell, "burn", &[]));
        }
        sim.run_for(SECOND / 10);
    }
    crate::stories::assert_reached(&["flow: execution is slowed for a checkpoint"]);
    (sim, cell)
}

/// Slowing node 0 does not slow the subnet, which later has to wait for it.
#[test]
fn a_node_with_slow_checkpoints_keeps_up_and_can_make_up_the_quorum() {
    let (mut sim, cell) = busy_with_slow_checkpoints(&[30], 20);
    sim.kill([3]);
    let start = sim.now();

    sim.call::<()>(cell, "burn", &());

    assert!(sim.now().since(start) < 5 * SECOND, "it took {:?}", sim.now().since(start));
}

fn assert_replays_within_5_s(mut sim: Sim) {
    let reached = sim.status(3).unwrap().executed;
    sim.power_off(0..4);
    sim.start(0..4);

    let is_past = |sim: &Sim| sim.status(3).unwrap().certificate.is_some_and(|it| it.header.height > reached);
    assert!(sim.run_until(5 * SECOND, is_past), "the nodes are still replaying their logs");
}

/// The subnet pulls each of the nodes along in turn, and they must still slow it.
#[test]
fn the_replay_is_as_short_when_checkpoints_are_unevenly_slow() {
    for seconds in [27, 29] {
        assert_replays_within_5_s(busy_with_slow_checkpoints(&[8, 7, 6, 5], seconds).0);
    }
}

/// Rule `flow.rate`. Slowed execution alone would add a fifth of a second to the replay in each second.
#[test]
fn the_replay_is_as_short_when_checkpoints_take_a_minute() {
    assert_replays_within_5_s(busy_with_slow_checkpoints(&[60; 4], 50).0);
}

/// Rule `flow.rate`. The two fast nodes fill the blocks too. Without it, these replays took 5.2 to 7.5 s.
#[test]
fn the_replay_is_as_short_when_just_over_f_nodes_have_slow_checkpoints() {
    for seconds in [17, 19, 25, 27] {
        assert_replays_within_5_s(busy_with_slow_checkpoints(&[8, 8], seconds).0);
    }
}

const CHEAP_CELL: &str = r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 1024))
    (func (export "call:nothing") (result i64) (i64.const 1)))"#;

/// Sends 800 costly calls a second, spread over these nodes. Returns the gas that node 3 has run in each second.
fn flood(sim: &mut Sim, cell: CellId, nodes: Range<usize>, seconds: u64) -> u64 {
    let before = sim.metric(3, "tess_gas_total");
    for node in nodes.cycle().take(10 * seconds as usize) {
        for _ in 0..80 {
            let client = sim.new_client();
            sim.send_to(node, sim.sign(&client, cell, "burn", &[]));
        }
        sim.run_for(SECOND / 10);
    }
    (sim.metric(3, "tess_gas_total") - before) / seconds
}

/// Four nodes with a costly cell, and another tenant's cheap one.
fn two_tenants() -> (Sim, CellId, CellId) {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let [cheap, _] =
        move_in(&mut sim, 0, TenantId(1), Quotas::default(), &wat::parse_str(CHEAP_CELL).unwrap());
    let costly = sim.install_costly_cell(0);
    (sim, costly, cheap)
}

/// Rule `flow.rate`. Only two nodes of the four are slow, so the others must learn of it from them.
#[test]
fn cheap_calls_are_answered_while_costly_ones_are_held_back_and_the_rate_returns_with_the_disks() {
    let (mut sim, costly, cheap) = two_tenants();
    sim.slow(0..2, WorkerKind::Checkpoint, 40 * SECOND);

    for _ in 0..12 {
        let calls = [(); 5].map(|()| {
            let client = sim.new_client();
            sim.begin_call(&client, cheap, "nothing", &())
        });
        flood(&mut sim, costly, 0..4, 3);
        assert!(calls.iter().all(|call| matches!(call.answer(), Some(Ok(_)))), "{}", sim.describe());
    }
    let held_back = flood(&mut sim, costly, 0..4, 4);
    sim.heal(0..2);
    flood(&mut sim, costly, 0..4, 5);

    let healed = flood(&mut sim, costly, 0..4, 2);
    assert!(
        (1_000_000..20_000_000).contains(&held_back) && healed > 300_000_000,
        "{held_back}, then {healed}"
    );
}

#[test]
fn a_liar_cannot_have_calls_held_back_by_saying_that_its_checkpoints_are_slow() {
    let (mut sim, costly, _) = two_tenants();
    for _ in 0..6 {
        (1..4).for_each(|node| sim.inject(0, node, &PeerMessage::Slowed(Some(0))));
        assert!(flood(&mut sim, costly, 1..4, 1) > 300_000_000);
    }
}

/// The same as [`flood`], while node 0 asks for no calls at all.
fn flood_beside_a_liar(sim: &mut Sim, cell: CellId, seconds: u64) -> u64 {
    let gas = (0..seconds).map(|_| {
        (1..4).for_each(|node| sim.inject(0, node, &PeerMessage::Slowed(Some(0))));
        flood(sim, cell, 1..4, 1)
    });
    gas.sum::<u64>() / seconds
}

/// Bug 1900.
#[test]
fn a_liar_and_a_hung_checkpoint_hold_calls_back_for_under_ten_minutes() {
    let (mut sim, costly, _) = two_tenants();
    sim.kill([0]);
    sim.slow([1], WorkerKind::Checkpoint, 6_000 * SECOND);
    flood_beside_a_liar(&mut sim, costly, 15);
    assert!(flood_beside_a_liar(&mut sim, costly, 5) < 20_000_000, "the story needs the lowest rate");

    let is_free = (0..116).any(|_| flood_beside_a_liar(&mut sim, costly, 5) > 150_000_000);

    assert!(is_free, "calls are still held back");
}

/// What is left of bug 1900. To the other nodes, this looks just like f + 1 slow disks.
#[test]
#[should_panic(expected = "bug 1900")]
fn a_liar_and_a_hung_checkpoint_do_not_bring_the_subnet_to_its_lowest_rate() {
    let (mut sim, costly, _) = two_tenants();
    sim.kill([0]);
    sim.slow([1], WorkerKind::Checkpoint, 600 * SECOND);
    flood_beside_a_liar(&mut sim, costly, 15);

    let gas = flood_beside_a_liar(&mut sim, costly, 5);

    assert!(gas >= 20_000_000, "bug 1900: {gas}");
}

/// Rule `flow.rate` at its worst: one node's checkpoint never ends, a liar asks for no calls at all, and strangers flood the
/// operator's own tenant.
#[test]
fn under_the_lowest_rate_the_owner_and_other_tenants_are_served_and_it_ends_with_the_lie() {
    let (mut sim, costly, cheap) = two_tenants();
    sim.kill([0]);
    sim.slow([1], WorkerKind::Checkpoint, 600 * SECOND);
    flood_beside_a_liar(&mut sim, costly, 15);

    for _ in 0..4 {
        let (operator, client) = (sim.operator(), sim.new_client());
        let calls =
            [sim.begin_call(&operator, costly, "burn", &()), sim.begin_call(&client, cheap, "nothing", &())];
        let gas = flood_beside_a_liar(&mut sim, costly, 4);
        assert!((1_000_000..20_000_000).contains(&gas), "{gas}");
        assert!(calls.iter().all(|call| matches!(call.answer(), Some(Ok(_)))), "{}", sim.describe());
    }

    flood(&mut sim, costly, 1..4, 3);
    assert!(flood(&mut sim, costly, 1..4, 4) > 150_000_000, "slowed execution runs 225 million");
}

/// Rule `flow.rate`. Each call runs out of gas, which takes several seconds of the lowest rate.
#[test]
fn under_the_lowest_rate_a_call_that_costs_far_more_is_served() {
    let (mut sim, costly, _) = two_tenants();
    let module = r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 1024))
        (func (export "call:toil") (result i64) (local $turns i32)
          (loop (drop (memory.grow (i32.const -1)))
            (br_if 0 (i32.ne (i32.const 7000) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
          (i64.const 1)))"#;
    let [heavy, _] = move_in(&mut sim, 0, TenantId(2), Quotas::default(), &wat::parse_str(module).unwrap());
    sim.slow(0..2, WorkerKind::Checkpoint, 600 * SECOND);
    flood(&mut sim, costly, 0..4, 20);

    for _ in 0..6 {
        let client = sim.new_client();
        let call = sim.begin_call(&client, heavy, "toil", &());
        let gas = flood(&mut sim, costly, 0..4, 4);
        assert!(gas < 30_000_000, "{gas}");
        assert!(matches!(call.answer(), Some(Ok(_))), "{}", sim.describe());
    }
}

/// Begins a chain of calls that never ends, in which each step takes a million gas.
fn begin_endless_chain(sim: &mut Sim, cheap: CellId) {
    let forward = encode(&(
        3u8,
        CellId { tenant: TenantId::OPERATOR, number: 5, ..cheap },
        "none",
        [0u8; 0].to_vec(),
        "again",
        [0u8; 0].to_vec(),
    ));
    let text: String = forward.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let module = format!(
        r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 1024)) (data (i32.const 0) "{text}")
        (func (export "call:ring") (export "answer:again") (result i64) (local $turns i32)
          (loop (drop (memory.grow (i32.const -1)))
            (br_if 0 (i32.ne (i32.const 200) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
          (i64.const {})))"#,
        forward.len()
    );
    let (cell, client) = (sim.install(0, 5, &wat::parse_str(module).unwrap()), sim.new_client());
    sim.send_to(0, sim.sign(&client, cell, "ring", &[]));
}

/// Rule `flow.rate`. The chain takes the rate that the slowed nodes ask for to its lowest.
#[test]
fn an_endless_chain_does_not_have_another_tenants_calls_held_back_in_vain() {
    let (mut sim, _, cheap) = two_tenants();
    sim.slow(0..4, WorkerKind::Checkpoint, 60 * SECOND);
    begin_endless_chain(&mut sim, cheap);
    sim.run_for(12 * SECOND);
    crate::stories::assert_reached(&["flow: calls are held back for slow checkpoints"]);

    let mut calls = Vec::new();
    for _ in 0..400 {
        let client = sim.new_client();
        calls.push(sim.begin_call(&client, cheap, "nothing", &()));
        sim.run_for(SECOND / 100);
    }

    let are_answered = |_: &Sim| calls.iter().all(|call| matches!(call.answer(), Some(Ok(_))));
    assert!(sim.run_until(5 * SECOND, are_answered), "{}", sim.describe());
}

/// What is left of bug 92. Work that needs no admission adds a fifth of a second to the replay in each second.
#[test]
#[should_panic(expected = "the nodes are still replaying their logs")]
fn the_replay_is_as_short_when_a_chain_of_calls_runs_through_a_slow_checkpoint() {
    let (mut sim, _, cheap) = two_tenants();
    sim.slow(0..4, WorkerKind::Checkpoint, 60 * SECOND);
    begin_endless_chain(&mut sim, cheap);
    sim.run_for(30 * SECOND);
    assert_replays_within_5_s(sim);
}
