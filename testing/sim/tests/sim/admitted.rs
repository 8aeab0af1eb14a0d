//! A connected subnet goes on however slow its network or its disks are (rule `time.lag`), and reaches an upgrade's stop (`signer.stop`).

use std::time::Duration;

use tess_protocol::{CellId, NodeIndex};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, metric};

const STEP: Duration = Duration::from_millis(100);

fn subnet_of(nodes: u8) -> Sim {
    Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() })
}

/// What a span of two calls a second came to.
#[derive(Debug, Default)]
struct Service {
    longest_pause_in_finalizing: Duration,
    longest_time_without_an_answer: Duration,
    sent: usize,
    answered: usize,
}

fn serve(sim: &mut Sim, cell: CellId, seconds: u32) -> Service {
    sim.let_client_give_up(false);
    let (mut service, mut calls) = (Service::default(), Vec::new());
    let finalized = |sim: &Sim| sim.status(0).unwrap().finalized;
    let (mut height, mut finalized_at, mut answered_at) = (finalized(sim), sim.now(), sim.now());
    for step in 0..seconds * 10 {
        if step % 5 == 0 {
            let client = sim.new_client();
            calls.push(sim.begin_call(&client, cell, "add", &1u64));
        }
        sim.run_for(STEP);
        if finalized(sim) > height {
            (height, finalized_at) = (finalized(sim), sim.now());
        }
        let answered = calls.iter().filter(|call| call.answer().is_some()).count();
        if answered > std::mem::replace(&mut service.answered, answered) {
            answered_at = sim.now();
        }
        let Service { longest_pause_in_finalizing: pause, longest_time_without_an_answer: silence, .. } =
            &mut service;
        *pause = sim.now().since(finalized_at).max(*pause);
        *silence = sim.now().since(answered_at).max(*silence);
    }
    service.sent = calls.len();
    println!("{service:?}");
    service
}

/// No node lies, and no message is lost. The limit of 20 s is that of the consensus test with 800 ms each way.
fn keeps_going_when_slow(slow_down: impl FnOnce(&mut Sim)) {
    let mut sim = subnet_of(13);
    let cell = sim.install_probe(0, 1);
    slow_down(&mut sim);

    let service = serve(&mut sim, cell, 120);

    assert!(service.longest_pause_in_finalizing < 20 * SECOND, "{service:?}");
    assert!(service.answered > service.sent / 2, "{service:?}");
}

#[test]
fn control_thirteen_connected_nodes_go_on_when_messages_take_800_ms() {
    keeps_going_when_slow(|sim| sim.delay(0..13, SECOND * 4 / 5));
}

#[test]
fn thirteen_connected_nodes_go_on_when_messages_take_1200_ms() {
    keeps_going_when_slow(|sim| sim.delay(0..13, SECOND * 6 / 5));
}

/// A node seals one batch a round, so here a call must be let wait for longer than the usual 400 ms.
#[test]
fn a_slow_subnet_that_is_nearly_idle_refuses_no_call_as_overloaded() {
    let mut sim = subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.delay(0..4, SECOND * 6 / 5);
    sim.run_for(60 * SECOND);

    let service = serve(&mut sim, cell, 60);

    let refused = |node| sim.metric(node, r#"tess_refusals_total{request="call",reason="overloaded"}"#);
    assert_eq!((0..4).map(refused).sum::<u64>(), 0, "{service:?}");
    assert!(service.answered > service.sent / 2, "{service:?}");
}

#[test]
fn thirteen_connected_nodes_go_on_when_syncs_take_1500_ms() {
    keeps_going_when_slow(|sim| sim.slow(0..13, WorkerKind::Log, SECOND * 3 / 2));
}

#[test]
fn nine_connected_nodes_go_on_when_the_messages_of_one_take_3_s() {
    keeps_going_when_slow(|sim| {
        sim.kill(9..13);
        sim.delay([8], 3 * SECOND);
    });
}

#[test]
fn nine_connected_nodes_go_on_when_the_syncs_of_one_take_3_s() {
    keeps_going_when_slow(|sim| {
        sim.kill(9..13);
        sim.slow([8], WorkerKind::Log, 3 * SECOND);
    });
}

fn reaches_the_stop_with_four_down(one_restarts: bool) {
    let mut sim = subnet_of(13);
    let cell = sim.install_probe(0, 1);
    let stop_at = sim.now() + 15 * SECOND;
    sim.stop_for_upgrade(0..13, Some(stop_at));
    add(&mut sim, cell, 5);
    sim.kill(9..13);
    // Node 0's shares of the stop's header are slow to come and go, until it has executed that block.
    sim.meddle(move |sending| {
        if matches!(&sending.message, PeerMessage::HeaderShare(share) if share.header.time >= stop_at) {
            sending.to =
                if sending.from == 0 { Default::default() } else { sending.to.without(NodeIndex(0)) };
        }
    });
    assert!(sim.run_until(30 * SECOND, |sim| sim.executed_headers(0).any(|header| header.time >= stop_at)));
    sim.kill(one_restarts.then_some(0));
    sim.meddle(|_| {});
    sim.start([0]);

    let stopped = |sim: &Sim| (0..9).map(|node| metric(sim, node, "tess_stopped_for_upgrade")).sum::<u64>();
    assert!(sim.run_until(60 * SECOND, |sim| stopped(sim) == 9), "{}", sim.describe());
}

#[test]
fn control_an_upgrades_stop_is_reached_though_four_nodes_are_down() {
    reaches_the_stop_with_four_down(false);
}

#[test]
fn an_upgrades_stop_is_reached_though_four_nodes_are_down_and_one_restarts() {
    reaches_the_stop_with_four_down(true);
}
