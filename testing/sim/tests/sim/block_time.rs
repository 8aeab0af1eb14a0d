//! Whether block time stays near real time (P14) beside wrong clocks, liars and slow nodes.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Heartbeat, Message};
use tess_protocol::{BlockHash, Epoch, Height, NodeIndex};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim, WorkerKind};

use crate::stories::SECOND;

const MS: Duration = Duration::from_millis(1);

/// Bug 190. There are never more than f wrong clocks at once.
#[test]
fn wrong_clocks_that_follow_each_other_closely_do_not_move_block_time() {
    for (nodes, gap_ms) in [(7, 0), (7, 1000), (13, 0), (13, 1000)] {
        let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
        let (all, f) = (usize::from(nodes), usize::from(nodes - 1) / 3);
        sim.jump_clock(0..f, 86_400);
        sim.run_for(8 * SECOND);
        sim.kill(0..f);
        sim.run_for(gap_ms * MS);

        sim.jump_clock(f..2 * f, 86_400);
        sim.run_for(15 * SECOND);

        let time = sim.status(all - 1).unwrap().certificate.unwrap().header.time;
        let error = Duration::from_micros(time.0.abs_diff(sim.now().0));
        assert!(error < 2 * SECOND, "P14: block time is {error:?} out, with {nodes} nodes");
    }
}

/// Bug 190. Three nodes start in turn with a fast clock, and each is set right before the next starts. Heartbeats are lost meanwhile.
#[test]
fn nodes_that_start_in_turn_with_a_fast_clock_do_not_add_up_their_votes() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    sim.run_for(5 * SECOND);
    let finalized = sim.status(0).unwrap().finalized;
    sim.run_until(5 * SECOND, |sim| sim.status(0).unwrap().finalized > finalized);
    let dated_ahead = pass_only_a_block_that_is_dated_ahead(&mut sim);

    for node in 0..3 {
        sim.kill([node]);
        sim.jump_clock([node], 86_400);
        sim.start([node]);
        if node == 0 {
            assert!(sim.run_until(5 * SECOND, |_| dated_ahead.get().is_some()));
        }
        sim.run_for(300 * MS);
        sim.jump_clock([node], 0);
    }
    sim.meddle(|_| {});
    sim.run_for(15 * SECOND);

    let time = sim.status(3).unwrap().certificate.unwrap().header.time;
    let error = Duration::from_micros(time.0.abs_diff(sim.now().0));
    assert!(error < 2 * SECOND, "P14: block time is {error:?} out");
}

/// Bug 4700. Nodes with true clocks are heard, but hear no heartbeat themselves, so theirs echo nothing. Under half of the clocks are fast.
#[test]
fn nodes_that_run_but_echo_nothing_leave_no_majority_to_fast_clocks() {
    for (nodes, fast, deaf) in [(7, 3, 2), (13, 5, 4), (13, 6, 3)] {
        let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
        let all = usize::from(nodes);
        sim.run_for(3 * SECOND);
        sim.kill(0..all);
        sim.jump_clock(0..fast, 3_600);
        sim.deafen(all - deaf..all, true);

        sim.start(0..all);
        sim.run_for(10 * SECOND);
        sim.deafen(all - deaf..all, false);
        sim.run_for(5 * SECOND);

        let time = sim.status(fast).unwrap().certificate.unwrap().header.time;
        let error = Duration::from_micros(time.0.abs_diff(sim.now().0));
        assert!(error < 2 * SECOND, "P14: block time is {error:?} out, with {nodes} nodes");
    }
}

/// All heartbeats are lost, and so are all other blocks and the votes for them. Returns that block's hash, once it is made.
fn pass_only_a_block_that_is_dated_ahead(sim: &mut Sim) -> Rc<OnceCell<BlockHash>> {
    let dated_ahead = Rc::new(OnceCell::new());
    let hash = dated_ahead.clone();
    sim.meddle(move |sending| {
        let PeerMessage::Consensus(_, message) = &sending.message else { return };
        let is_lost = match message {
            Message::Proposal(made) if made.block.time > sending.at + 60 * SECOND => {
                *hash.get_or_init(|| made.block.hash()) != made.block.hash()
            }
            Message::Vote(vote) => hash.get() != Some(&vote.ballot.block),
            other => matches!(other, Message::Proposal(_) | Message::Heartbeat(_)),
        };
        if is_lost {
            sending.to = Default::default();
        }
    });
    dated_ahead
}

/// Of four nodes, one is cut off while its clock is this many seconds wrong, and then two others become fast.
fn lead_without_a_node(error_s: i64) -> Duration {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    sim.jump_clock([3], error_s);
    sim.run_for(5 * SECOND);
    sim.partition([3]);
    sim.jump_clock([3], 0);
    sim.run_for(6 * SECOND);

    sim.skew([0], 120 * SECOND);
    sim.skew([1], 3_600 * SECOND);
    sim.run_for(16 * SECOND);

    sim.status(2).unwrap().certificate.unwrap().header.time.since(sim.now())
}

/// Bug 361. The simulator's own check must allow the first case.
#[test]
fn a_silent_nodes_clock_stops_counting_only_if_it_was_outvoted() {
    assert!(lead_without_a_node(-60) > 100 * SECOND);
    assert!(lead_without_a_node(0) < 2 * SECOND);
}

/// Four nodes, each this far from the others, have the one fast clock in turn. Returns how far block time got ahead.
fn lead_after_turns(latency: Duration, turn: Duration) -> Duration {
    let latency_us = latency.as_micros() as u64;
    let link_model = LinkModel { latency_us: latency_us..=latency_us, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { nodes: 4, link_model, real_signatures: false, ..Setup::default() });
    sim.run_for(30 * SECOND);
    let mut lead = Duration::ZERO;
    for node in (0..4).cycle().take(200) {
        sim.jump_clock([node], 86_400);
        sim.run_for(turn);
        sim.jump_clock([node], 0);
        lead = lead.max(sim.status(0).unwrap().certificate.unwrap().header.time.since(sim.now()));
    }
    lead
}

/// Bug 271. Heartbeats of the last turns are still on their way when a node's own clock jumps.
#[test]
fn one_fast_clock_that_goes_round_a_distant_subnet_does_not_move_block_time() {
    for (latency_ms, turn_ms) in [(150, 50), (600, 200), (600, 1000), (1500, 500), (1500, 2000)] {
        let lead = lead_after_turns(latency_ms * MS, turn_ms * MS);
        assert!(lead < 2 * SECOND, "P14: block time was {lead:?} ahead, with turns of {turn_ms} ms");
    }
}

/// Messages to node 12 take five seconds. Four liars claim to be as far, so makers date their blocks ahead, but they tell
/// node 4 that they are near, so it does not wait for those dates. Returns the longest pause in ten minutes.
fn pause_while_liars_mislead_makers(liars_vote: bool) -> Duration {
    let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
    sim.run_for(5 * SECOND);
    let keys = Vec::from_iter((0..4).map(|liar| sim.take_over(liar)));
    sim.kill(0..4);
    let (delayed, ballots) = (Rc::new(RefCell::new(VecDeque::new())), Rc::new(RefCell::new(Vec::new())));
    let noted = (delayed.clone(), ballots.clone());
    sim.meddle(move |sending| {
        if sending.to.contains(NodeIndex(12)) {
            sending.to = sending.to.without(NodeIndex(12));
            noted.0.borrow_mut().push_back((sending.at + 5 * SECOND, sending.from, sending.message.clone()));
        }
        if let PeerMessage::Consensus(_, Message::Proposal(made)) = &sending.message {
            noted.1.borrow_mut().extend(liars_vote.then(|| made.vote().ballot));
        }
    });
    let (mut finalized, mut since, mut longest) = (Height::GENESIS, sim.now(), Duration::ZERO);
    for _ in 0..3000 {
        let (now, stretch, ready_at) = (sim.now(), Default::default(), Height::GENESIS);
        while let Some((_, from, message)) = delayed.borrow_mut().pop_front_if(|(due, ..)| *due <= now) {
            sim.inject(from, 12, &message);
        }
        let ballots = ballots.take();
        for (liar, node) in (0..4).flat_map(|liar| (4..13).map(move |node| (liar, node))) {
            let echoes = vec![if node == 4 { now } else { now - 5 * SECOND }; 13];
            let claim = Heartbeat {
                sent: now,
                wall: now,
                steady_ms: u32::MAX,
                making: None,
                round_trip_ms: 0,
                echoes,
                sync_ms: 0,
                stretch,
                ready_at,
            };
            let votes = ballots.iter().map(|ballot| Message::Vote(ballot.sign(&keys[liar])));
            for message in votes.chain([Message::Heartbeat(claim)]) {
                sim.inject(liar, node, &PeerMessage::Consensus(Epoch::FIRST, message));
            }
        }
        sim.run_for(200 * MS);
        longest = longest.max(sim.now().since(since));
        if sim.status(5).unwrap().finalized > finalized {
            (finalized, since) = (sim.status(5).unwrap().finalized, sim.now());
        }
    }
    println!("the longest pause was {longest:?}");
    assert!(tess_sim::take_probe_counts().contains_key("consensus: a slow maker dates its block ahead"));
    longest
}

/// The limit is that of a slow subnet: 5 s, and twenty times the delay.
#[test]
fn liars_cannot_stop_a_subnet_by_having_its_makers_date_blocks_ahead() {
    assert!(pause_while_liars_mislead_makers(false) < 105 * SECOND);
}

/// The maker and the liars are f + 1 voters. The simulator checks the date of every block as it is notarized.
#[test]
fn liars_cannot_have_a_block_that_is_dated_ahead_notarized_before_its_date() {
    assert!(pause_while_liars_mislead_makers(true) < 105 * SECOND);
}

/// Rule `time.doubt` must cost no progress. For ten minutes, no node hears more than one clock besides its own. Then five honest nodes
/// of seven meet again, beside two liars that send nothing.
#[test]
fn nodes_that_have_long_heard_few_clocks_vote_promptly_once_a_bare_quorum_meets() {
    for latency in [15, 400] {
        let mut sim = Sim::new(Setup { nodes: 7, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.calm(LinkModel { latency_us: latency * 1000..=latency * 1000, ..LinkModel::default() });
        sim.run_for(10 * SECOND);
        sim.kill([5, 6]);
        sim.partition([0, 1]);
        sim.partition([2, 3]);
        sim.run_for(600 * SECOND);
        let before = sim.status(0).unwrap().notarized;

        sim.partition(0..5);

        let has_finalized = sim.run_until(5 * SECOND, |sim| sim.status(0).unwrap().finalized > before);
        assert!(has_finalized, "with trips of {latency} ms: {}", sim.describe());
        assert_eq!(sim.call::<u64>(cell, "add", &1u64), 1);
    }
}

/// Prints how long calls wait on slow subnets: four calls a second for two minutes, on three seeds.
#[test]
#[ignore = "a measurement"]
fn survey_of_slow_subnets() {
    // Nodes, how many are down, the latency in ms, the loss in 1,000, and a sync in ms.
    for (nodes, down, latency, loss, sync) in [
        (7, 0, 15..=15, 0, 0),
        (7, 0, 400..=400, 0, 0),
        (7, 2, 900..=900, 0, 0),
        (7, 0, 2000..=2000, 0, 0),
        (7, 2, 2000..=2000, 0, 0),
        (4, 1, 4000..=4000, 0, 0),
        (7, 0, 100..=2000, 0, 0),
        (7, 2, 100..=4000, 0, 0),
        (7, 0, 700..=700, 100, 0),
        (7, 2, 700..=700, 100, 0),
        (7, 0, 1500..=1500, 300, 0),
        (7, 2, 15..=15, 0, 600),
        (7, 0, 15..=15, 0, 1000),
        (7, 2, 15..=15, 0, 2000),
        (7, 2, 700..=700, 0, 1000),
    ] {
        let (mut waits, mut failed, mut pause) = (Vec::new(), 0, Duration::ZERO);
        for seed in 0..3 {
            let latency_us = latency.start() * 1000..=latency.end() * 1000;
            let link_model = LinkModel { latency_us, loss_per_mille: loss, ..LinkModel::default() };
            let mut sim = Sim::new(Setup { seed, nodes, real_signatures: false, ..Setup::default() });
            let cell = sim.install_probe(0, 1);
            sim.calm(link_model);
            sim.kill(0..down);
            sim.slow(down..usize::from(nodes), WorkerKind::Log, sync * MS);
            let (mut waiting, mut finalized, mut since) = (Vec::new(), Height::GENESIS, sim.now());
            for step in 0..800 {
                if step < 480 {
                    let client = sim.new_client();
                    waiting.push((sim.now(), sim.begin_call(&client, cell, "add", &1u64)));
                }
                sim.run_for(250 * MS);
                let done = waiting.extract_if(.., |(_, it)| matches!(it.answer(), Some(Ok(_))));
                waits.extend(done.map(|(sent, _)| sim.now().since(sent)));
                pause = pause.max(sim.now().since(since));
                if sim.status(down).unwrap().finalized > finalized {
                    (finalized, since) = (sim.status(down).unwrap().finalized, sim.now());
                }
            }
            failed += waiting.len();
        }
        let mean = waits.iter().sum::<Duration>() / waits.len().max(1) as u32;
        println!(
            "{nodes} nodes, {down} down, {latency:?} ms, loss {loss}, sync {sync}: mean {mean:.2?}, longest {:.1?}, pause {pause:.1?}, {failed} unanswered",
            waits.iter().max().copied().unwrap_or_default()
        );
    }
}
