//! Rule `serve.current`: no replica serves a state that is over 5 s old or 12 heights behind, unless the subnet is slow.

use std::time::Duration;

use tess_consensus::{Heartbeat, Message};
use tess_protocol::api::{Phase, ReadAt, Rejection, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Epoch, Height, NodeIndex, encode};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, comes_back};

const MS: Duration = Duration::from_millis(1);
/// A reading of the others' clocks may be a few milliseconds off.
const AGE_MAX: Duration = Duration::from_millis(5010);
const NEWEST: ReadAt = ReadAt::Newest { min: Height::GENESIS };

fn subnet(nodes: u8) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 1);
    (sim, cell)
}

/// The greatest age, by the true time, of a state that `node` serves in the next 20 s.
fn oldest_served(sim: &mut Sim, node: usize, mut each_step: impl FnMut(&mut Sim)) -> Duration {
    let ages = (0..2000).filter_map(|_| {
        each_step(sim);
        sim.run_for(10 * MS);
        let status = sim.status(node).filter(|status| status.phase == Phase::Serving)?;
        Some(sim.now().since(status.certificate?.header.time))
    });
    ages.max().unwrap_or_default()
}

/// Asks node 0 for a read 300 times in 30 s or more. Returns each refusal, or the state's true age when it was asked for.
fn ages_read(sim: &mut Sim, at: ReadAt) -> Vec<Result<Duration, Rejection>> {
    let node = sim.status(0).unwrap().node;
    let read = |_| {
        sim.run_for(100 * MS);
        let (asked, read) = (sim.now(), sim.begin_query_at(node, at));
        let Response::Read(_, answer) = sim.wait(&read) else { panic!("that is no answer to a read") };
        answer.map(|proof| asked.since(proof.certificate.header.time))
    };
    (0..300).map(read).collect()
}

#[test]
fn a_clock_that_is_set_back_does_not_make_a_state_younger() {
    let (mut sim, cell) = subnet(4);
    sim.slow([0], WorkerKind::State, 700 * MS);
    sim.run_for(5 * SECOND);
    add(&mut sim, cell, 1);
    sim.kill(1..3);
    sim.run_for(2 * SECOND);

    sim.jump_clock([0], -60);

    let age = oldest_served(&mut sim, 0, |_| {});
    assert!((4 * SECOND..AGE_MAX).contains(&age), "a state was served at the age of {age:?}");
}

#[test]
fn a_wiped_node_serves_no_old_height_while_it_has_yet_to_hear_from_f_peers() {
    let (mut sim, cell) = subnet(4);
    sim.meddle(|sending| {
        sending.to = if sending.from == 3 { sending.to.without(NodeIndex(0)) } else { sending.to }
    });
    sim.wipe([0]);
    sim.slow([0], WorkerKind::State, 300 * MS);

    let mut most_behind = 0;
    for _ in 0..400 {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "add", &1u64);
        sim.run_for(25 * MS);
        let certified =
            |node| sim.status(node).unwrap().certificate.map_or(Height::GENESIS, |it| it.header.height);
        if sim.status(0).unwrap().phase == Phase::Serving {
            most_behind = certified(1).above(certified(0)).max(most_behind);
        }
    }

    assert!(most_behind <= 12, "a state was served {most_behind} heights behind");
    sim.heal([0]);
    comes_back(&mut sim, 0, 10 * SECOND);
}

#[test]
fn liars_who_claim_to_be_slow_do_not_raise_the_limit_though_the_quorum_needs_them() {
    let (mut sim, _) = subnet(13);
    sim.kill([0, 1, 2, 3, 12]);

    let age = oldest_served(&mut sim, 4, |sim| claim_to_be_slow(sim, 4..12));

    assert!((4 * SECOND..AGE_MAX).contains(&age), "a state was served at the age of {age:?}");
}

#[test]
fn heartbeats_that_queued_up_while_a_node_was_paused_do_not_raise_the_limit() {
    let (mut sim, _) = subnet(4);
    sim.pause([0]);
    sim.run_for(4 * SECOND);
    sim.kill(1..4);
    sim.run_for(4 * SECOND);

    sim.resume([0]);

    let age = oldest_served(&mut sim, 0, |_| {});
    assert!(age < AGE_MAX, "a state was served at the age of {age:?}");
}

#[test]
fn a_nodes_own_distance_from_a_quick_subnet_does_not_raise_the_limit() {
    let (mut sim, _) = subnet(4);
    sim.delay([0], 3 * SECOND);
    sim.run_for(20 * SECOND);

    assert_eq!(sim.metric(0, "tess_stale_after_microseconds") / 1_000_000, 5);
}

/// Bug 1324.
#[test]
fn a_slow_subnet_that_can_answer_reads_within_5_s_answers_none_with_an_older_state() {
    assert_reads_are_answered_and_fresh(&[(600, 0), (850, 0), (0, 1100), (0, 1300)]);
}

#[test]
fn a_subnet_with_slow_links_or_syncs_under_a_second_answers_reads_and_none_with_an_older_state() {
    assert_reads_are_answered_and_fresh(&[(600, 0), (850, 0), (0, 825), (0, 975)]);
}

/// Each certificate comes in under 5 s, but passes that age before the next comes, or would if the subnet stopped.
fn assert_reads_are_answered_and_fresh(delays_and_syncs_ms: &[(u32, u32)]) {
    for &(delay_ms, sync_ms) in delays_and_syncs_ms {
        let (mut sim, cell) = subnet(4);
        sim.delay(0..4, delay_ms * MS);
        sim.slow(0..4, WorkerKind::Log, sync_ms * MS);
        sim.run_for(60 * SECOND);
        add(&mut sim, cell, 1);
        assert_eq!(sim.read::<u64>(cell, b"count"), Some(2));

        let oldest = ages_read(&mut sim, NEWEST).into_iter().flatten().max().unwrap();
        assert!(oldest < AGE_MAX, "{oldest:?} with messages of {delay_ms} ms and syncs of {sync_ms} ms");
    }
}

/// A state is four syncs old when it is certified, or five if the header's must wait for another.
#[test]
fn a_subnet_with_slower_disks_still_answers_calls_and_serves_no_older_state() {
    for sync_ms in [1100, 1300] {
        let (mut sim, cell) = subnet(4);
        sim.slow(0..4, WorkerKind::Log, sync_ms * MS);
        sim.run_for(60 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 2);

        let oldest = ages_read(&mut sim, NEWEST).into_iter().flatten().max();
        assert!(oldest < Some(AGE_MAX), "{oldest:?} with syncs of {sync_ms} ms");
    }
}

/// No certificate of this subnet is ever under 5 s old. It has answered two calls.
fn very_slow_subnet() -> (Sim, CellId) {
    let (mut sim, cell) = subnet(4);
    sim.delay(0..4, 2 * SECOND);
    sim.run_for(60 * SECOND);
    add(&mut sim, cell, 1);
    (sim, cell)
}

#[test]
fn a_subnet_that_has_no_state_under_5_s_old_answers_reads_that_allow_any_age() {
    let (mut sim, cell) = very_slow_subnet();
    sim.run_for(500 * MS);

    let count = vec![KeyRange::only(keys::cell_data(cell, b"count"))];
    let read = sim.begin_query(cell.subnet, ReadAt::AnyAge { min: Height::GENESIS }, count);

    assert_eq!(sim.wait(&read).pages[0].entries[0].1, encode(&2u64));
}

/// Bug 94.
#[test]
fn a_slow_subnet_answers_calls_and_serves_no_state_that_is_over_5_s_old() {
    let (mut sim, _) = very_slow_subnet();

    let ages = ages_read(&mut sim, ReadAt::AnyAge { min: Height::GENESIS });
    let youngest = ages.into_iter().map(Result::unwrap).min().unwrap();
    assert!(youngest > AGE_MAX, "the subnet is not slow enough: a certificate took {youngest:?}");

    for at in [NEWEST, ReadAt::Retained { min: Height::GENESIS }] {
        for age in ages_read(&mut sim, at) {
            assert_eq!(age, Err(Rejection::Unavailable), "a slow subnet serves old states");
        }
    }
}

/// Nodes 0 to 3 say that their messages and their syncs take a minute.
pub(crate) fn claim_to_be_slow(sim: &mut Sim, to: std::ops::Range<usize>) {
    let (now, stretch, ready_at) = (sim.now(), Default::default(), Height::GENESIS);
    let echoes = vec![now - 60 * SECOND; 13];
    let heartbeat = Heartbeat {
        sent: now,
        wall: now,
        steady_ms: u32::MAX,
        making: None,
        round_trip_ms: 0,
        echoes,
        sync_ms: 60_000,
        stretch,
        ready_at,
    };
    let message = PeerMessage::Consensus(Epoch::FIRST, Message::Heartbeat(heartbeat));
    (0..4).for_each(|liar| to.clone().for_each(|node| sim.inject(liar, node, &message)));
}

/// Of 1,200 reads, while syncs take 0.75 s, and any worker's turn up to so much longer.
fn reads_refused_beside_uneven_syncs(spread_ms: u64) -> usize {
    let refused = |seed| {
        let link_model = LinkModel { work_us: 100..=spread_ms * 1_000, ..LinkModel::default() };
        let setup = Setup { seed, nodes: 4, real_signatures: false, link_model, ..Setup::default() };
        let mut sim = Sim::new(Setup { sync_time: 750 * MS, ..setup });
        sim.run_for(60 * SECOND);
        ages_read(&mut sim, NEWEST).iter().filter(|read| read.is_err()).count()
    };
    (0..4).map(refused).sum()
}

#[test]
fn slow_syncs_that_are_even_cost_no_read() {
    assert_eq!(reads_refused_beside_uneven_syncs(1), 0);
}

#[test]
#[should_panic(expected = "bug 1324")]
fn slow_syncs_that_differ_cost_no_read() {
    assert_eq!(reads_refused_beside_uneven_syncs(60), 0, "bug 1324");
}
