//! Whether a subnet finalizes every 5 s while more than two thirds of it are honest and connected (P7): after an
//! outage, with wrong clocks, and with slow disks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal, Step};
use tess_protocol::api::Phase;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{Batch, Block, BlockHash, Epoch, Height, Identity, Payload, encode};
use tess_replica::PeerMessage;
use tess_sim::{Sending, Setup, Sim, WorkerKind};

use crate::staleness::claim_to_be_slow;
use crate::stories::{SECOND, add};

fn subnet(seed: u64, nodes: u8) -> Sim {
    Sim::new(Setup { seed, nodes, real_signatures: false, ..Setup::default() })
}

/// How long it takes until `node` finalizes a block above every one that it has now.
fn time_to_finalize(sim: &mut Sim, node: usize, limit: Duration) -> Option<Duration> {
    let (began, before) = (sim.now(), sim.status(node).unwrap().notarized);
    while sim.status(node).unwrap().finalized <= before {
        sim.run_for(SECOND / 20);
        (sim.now().since(began) < limit).then_some(())?;
    }
    Some(sim.now().since(began))
}

/// One honest node is down until `is_done`. Meanwhile the liars vote only for skip blocks, once all the
/// others have. Returns the liars' keys, and the newest notarized block.
fn skip_rounds(sim: &mut Sim, lies: bool, is_done: impl Fn(&Sim) -> bool) -> (Vec<Identity>, Block) {
    let heard = Rc::new(RefCell::new((BTreeMap::new(), BTreeMap::<Ballot, BTreeSet<usize>>::new())));
    let noted = heard.clone();
    sim.meddle(move |sending: &mut Sending| match &sending.message {
        PeerMessage::Consensus(_, Message::Proposal(made)) => {
            noted.borrow_mut().0.insert(made.block.height, made.block.clone());
        }
        PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.step == Step::Notarize => {
            noted.borrow_mut().1.entry(vote.ballot).or_default().insert(sending.from);
        }
        _ => {}
    });
    sim.run_for(5 * SECOND);
    let keys = Vec::from_iter((0..4).map(|liar| sim.take_over(liar)));
    sim.kill([0, 1, 2, 3, 12]);
    let mut tip = heard.borrow().0[&sim.status(4).unwrap().notarized].clone();
    // A vote for a far height keeps a liar from ever counting as silent.
    keys.iter().for_each(|key| vote(sim, key, Ballot::notarize(Height(1 << 40), BlockHash::default())));
    while !is_done(sim) {
        sim.run_for(SECOND / 20);
        let skip = Ballot::notarize(tip.height.next(), tip.skip_block().hash());
        if lies && heard.borrow().1.get(&skip).is_some_and(|voters| voters.len() == 8) {
            vote(sim, &keys[0], skip);
            tip = tip.skip_block();
            sim.run_for(SECOND / 20);
        }
    }
    (keys, tip)
}

fn tell_all(sim: &mut Sim, liar: &Identity, message: &PeerMessage) {
    (4..12).for_each(|node| sim.inject(liar.node.index.0.into(), node, message));
}

fn vote(sim: &mut Sim, liar: &Identity, ballot: Ballot) {
    tell_all(sim, liar, &PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(liar))));
}

/// When the ninth honest node is back, the liars say nothing more.
fn pause_after_skipped_rounds(seed: u64, lies: bool) -> Option<Duration> {
    let mut sim = subnet(seed, 13);
    skip_rounds(&mut sim, lies, |sim| sim.elapsed() >= (605 + seed as u32 * 10) * SECOND);

    sim.start([12]);

    let pause = time_to_finalize(&mut sim, 4, 120 * SECOND);
    println!("seed {seed}: {pause:?}");
    pause
}

#[test]
fn control_a_subnet_finalizes_soon_after_ten_minutes_in_which_liars_ended_no_round() {
    assert!(pause_after_skipped_rounds(0, false).is_some_and(|it| it < 5 * SECOND));
}

#[test]
fn liars_cannot_leave_long_timers_behind_them() {
    let pauses = Vec::from_iter((0..3).map(|seed| pause_after_skipped_rounds(seed, true)));
    assert!(pauses.iter().all(|it| it.is_some_and(|it| it < 5 * SECOND)), "P7: {pauses:?}");
}

/// The liars go on claiming to be slow, and are never silent. While they were needed, the timers followed them.
#[test]
fn liars_cannot_leave_long_timers_by_claiming_to_be_slow() {
    for seed in 0..4 {
        let mut sim = subnet(seed, 13);
        skip_rounds(&mut sim, true, |sim| sim.elapsed() >= 60 * SECOND);
        for _ in 0..20 {
            claim_to_be_slow(&mut sim, 4..12);
            sim.run_for(SECOND);
        }
        let (began, before) = (sim.now(), sim.status(4).unwrap().notarized);

        sim.start([12]);

        while sim.status(4).unwrap().finalized <= before {
            claim_to_be_slow(&mut sim, 4..13);
            sim.run_for(SECOND / 10);
            assert!(sim.now().since(began) < 5 * SECOND, "P7, with seed {seed}\n{}", sim.describe());
        }
        println!("seed {seed}: {:?}", sim.now().since(began));
    }
}

#[test]
fn liars_cannot_use_long_timers_to_backdate_a_block() {
    try_to_backdate_a_block(Duration::ZERO);
}

#[test]
fn liars_cannot_backdate_a_block_by_claiming_to_be_slow() {
    try_to_backdate_a_block(20 * SECOND);
}

fn try_to_backdate_a_block(claims_for: Duration) {
    let mut sim = subnet(0, 13);
    let cell = sim.install_probe(0, 1);
    let first_maker = |sim: &Sim| sim.status(4).unwrap().rounds.pop().unwrap().ranking[0];
    let (keys, tip) = skip_rounds(&mut sim, true, |sim| {
        let round = sim.status(4).unwrap().rounds.pop().unwrap();
        sim.elapsed() > 600 * SECOND && first_maker(sim).0 < 4 && round.proposed.is_empty()
    });
    let claims_end = sim.now() + claims_for;
    while sim.now() < claims_end {
        claim_to_be_slow(&mut sim, 4..12);
        sim.run_for(SECOND / 10);
    }
    let (maker, client, sent) = (&keys[usize::from(first_maker(&sim).0)], sim.new_client(), sim.now());
    let call = sim.sign(&client, cell, "add", &encode(&1u64));
    let batch = Batch::seal(0, std::slice::from_ref(&call), &[], &[]).signed_with(
        Epoch::FIRST,
        maker.node.index,
        &maker.link,
    );
    let payload = Payload { batches: vec![batch.id()], gas: BLOCK_GAS_MAX };
    let block = Block { maker: maker.node.index, time: sent - 7 * SECOND, payload, ..tip.skip_block() };

    tell_all(&mut sim, maker, &PeerMessage::Batch(batch.into()));
    tell_all(
        &mut sim,
        maker,
        &PeerMessage::Consensus(Epoch::FIRST, Message::Proposal(Proposal::sign(block, maker))),
    );
    sim.start([12]);

    let ticket = sim.send(&client, call);
    let early_by = sent.since(sim.wait(&ticket).time);
    assert!(early_by <= 2 * SECOND, "P14: a call ran {early_by:?} before it was signed");
}

/// Nobody lies. f nodes are down, and the clocks of some of the rest are set back by so many seconds.
fn pause_with_slow_clocks(nodes: u8, down: usize, slow: usize, by: i64) -> Option<Duration> {
    let mut sim = subnet(0, nodes);
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 1);
    sim.kill(0..down);
    sim.run_for(5 * SECOND);

    sim.jump_clock(down..down + slow, -by);

    let last = usize::from(nodes) - 1;
    let pauses: Option<Vec<_>> = (0..10).map(|_| time_to_finalize(&mut sim, last, 300 * SECOND)).collect();
    let longest = pauses.and_then(|pauses| pauses.into_iter().max());
    println!("{nodes} nodes, {down} down, {slow} slow by {by} s: {longest:?}");
    longest
}

#[test]
fn control_slow_clocks_are_outvoted() {
    for (nodes, down, slow) in [(4, 0, 1), (13, 4, 2), (13, 0, 4)] {
        assert!(pause_with_slow_clocks(nodes, down, slow, 3600).is_some_and(|it| it < 5 * SECOND));
    }
}

#[test]
fn three_nodes_of_four_finalize_though_one_clock_is_slow() {
    let pauses = [2, 5, 10, 3600].map(|seconds| pause_with_slow_clocks(4, 1, 1, seconds));
    assert!(
        pauses.iter().all(|it| it.is_some_and(|it| it < 5 * SECOND)),
        "P7: {pauses:?}; None is over 300 s"
    );
}

#[test]
fn nine_nodes_of_thirteen_finalize_though_three_clocks_are_slow() {
    let pause = pause_with_slow_clocks(13, 4, 3, 10);
    assert!(pause.is_some_and(|it| it < 5 * SECOND), "P7: {pause:?}; None is over 300 s");
}

/// f nodes are switched off while their clocks are `first` seconds out. Then `wrong` other clocks go `then` seconds out.
/// Returns how far the date of a later call is from the true time.
fn error_after_wrong_clocks_in_turn(nodes: u8, first: i64, wrong: usize, then: i64) -> Duration {
    let (mut sim, f) = (subnet(0, nodes), usize::from(nodes - 1) / 3);
    let cell = sim.install_probe(0, 1);
    sim.jump_clock(0..f, first);
    sim.run_for(4 * SECOND);
    sim.kill(0..f);
    sim.run_for(6 * SECOND);

    sim.jump_clock(f..f + wrong, then);
    sim.run_for(15 * SECOND);

    add(&mut sim, cell, 1);
    let time = sim.status(usize::from(nodes) - 1).unwrap().certificate.unwrap().header.time;
    Duration::from_micros(time.0.abs_diff(sim.now().0))
}

/// Bug 190. The last heartbeats of f fast clocks wait for the paused nodes, of which f wake with fast clocks of their own.
#[test]
fn heartbeats_that_waited_for_a_paused_node_give_no_say_to_the_clocks_of_nodes_that_are_off() {
    for (nodes, is_wrong_before_the_pause) in [(7, true), (7, false), (13, true), (13, false)] {
        let (mut sim, all, f) = (subnet(0, nodes), usize::from(nodes), usize::from(nodes - 1) / 3);
        sim.jump_clock(0..f, if is_wrong_before_the_pause { 86_400 } else { 0 });
        sim.run_for(4 * SECOND);
        sim.pause(f..all);
        sim.jump_clock(0..f, 86_400);
        sim.run_for(3 * SECOND);
        sim.kill(0..f);
        sim.run_for(20 * SECOND);

        sim.jump_clock(f..2 * f, 86_400);
        sim.resume(f..all);
        sim.run_for(15 * SECOND);

        let time = sim.status(all - 1).unwrap().certificate.unwrap().header.time;
        let error = Duration::from_micros(time.0.abs_diff(sim.now().0));
        assert!(error < 2 * SECOND, "P14: block time is {error:?} out, with {nodes} nodes");
    }
}

#[test]
fn the_fast_clocks_of_nodes_that_are_off_do_not_help_others_to_move_block_time() {
    for (nodes, wrong) in [(13, 3), (13, 4), (7, 2), (4, 1)] {
        assert!(error_after_wrong_clocks_in_turn(nodes, 86_400, wrong, 86_400) < 2 * SECOND);
    }
}

#[test]
fn the_slow_clocks_of_nodes_that_are_off_do_not_help_others_to_stop_block_time() {
    for (nodes, wrong) in [(4, 1), (7, 2), (13, 3), (13, 4)] {
        assert!(error_after_wrong_clocks_in_turn(nodes, -3600, wrong, -3600) < 2 * SECOND);
    }
}

/// Five of the nine clocks that run are a day ahead. That they cannot move block time is more than rule `time.clocks` must give, but
/// it would be lost if every old reading expired.
#[test]
fn the_true_clocks_of_nodes_that_are_off_still_keep_block_time_from_running_ahead() {
    let mut sim = subnet(0, 13);
    sim.run_for(4 * SECOND);
    sim.kill(0..4);
    sim.run_for(15 * SECOND);

    sim.jump_clock(4..9, 86_400);

    sim.run_for(15 * SECOND);
    let time = sim.status(12).unwrap().certificate.unwrap().header.time;
    assert!(time.0.abs_diff(sim.now().0) < 2_000_000);
}

/// Bug 1400. With one true clock off, those that are heard are split six to six.
#[test]
fn true_clocks_that_go_off_in_turn_still_keep_block_time_from_running_ahead() {
    let mut sim = subnet(0, 13);
    sim.run_for(4 * SECOND);
    sim.jump_clock(0..6, 3_600);
    for off in [12..13, 10..12] {
        sim.run_for(7 * SECOND);
        sim.kill(off);
    }

    sim.run_for(15 * SECOND);

    let time = sim.status(6).unwrap().certificate.unwrap().header.time;
    assert!(time < sim.now() + 2 * SECOND);
}

/// Bug 703. All clocks have been a day slow from the start, and more than half are set right.
#[test]
fn the_clocks_of_nodes_that_are_off_do_not_hold_back_a_majority() {
    for set_right in [4..11, 4..13] {
        let (mut sim, day) = (subnet(0, 13), 86_400 * SECOND);
        sim.run_for(4 * SECOND);
        sim.kill(0..4);
        sim.run_for(15 * SECOND);

        sim.skew(set_right, day);

        sim.run_for(15 * SECOND);
        let time = sim.status(12).unwrap().certificate.unwrap().header.time;
        assert!(time.0.abs_diff((sim.now() + day).0) < 2_000_000);
    }
}

/// Nobody lies, and there is a call every second. Returns the longest pause in five minutes.
fn pause_with_slow_disks(down: usize, slow: usize, sync: Duration) -> Duration {
    let mut sim = subnet(0, 13);
    let cell = sim.install_probe(0, 1);
    sim.kill(0..down);
    sim.slow(down..down + slow, WorkerKind::Log, sync);
    let (mut finalized, mut since, mut longest) = (Height::GENESIS, sim.now(), Duration::ZERO);
    let (mut calls, mut serving) = (Vec::new(), 0);
    for step in 0..3000 {
        if step % 10 == 0 {
            let client = sim.new_client();
            calls.push(sim.begin_call(&client, cell, "add", &1u64));
        }
        sim.run_for(SECOND / 10);
        let status = sim.status(12).unwrap();
        longest = longest.max(sim.now().since(since));
        serving += u32::from(status.phase == Phase::Serving);
        if status.finalized > finalized {
            (finalized, since) = (status.finalized, sim.now());
        }
    }
    let answered = calls.iter().filter(|call| call.answer().is_some_and(Result::is_ok)).count();
    println!(
        "{down} down, {slow} with syncs of {sync:?}: longest pause {longest:?}; serving {}% of the time; {answered} of 300 calls answered",
        serving / 30
    );
    longest
}

#[test]
fn control_nine_nodes_keep_finalizing_with_syncs_of_400_ms() {
    assert!(pause_with_slow_disks(4, 9, 2 * SECOND / 5) < 5 * SECOND);
}

#[test]
fn a_subnet_with_slow_disks_keeps_the_timers_that_work() {
    let pauses = [pause_with_slow_disks(4, 9, 3 * SECOND / 5), pause_with_slow_disks(0, 13, SECOND)];
    assert!(pauses.iter().all(|pause| *pause < 5 * SECOND), "P7: {pauses:?}");
}

/// Node 0 of four says that its syncs take a minute, and keeps back what `withholds` picks.
fn lie_about_lag(sim: &mut Sim, withholds: fn(&Message) -> bool) {
    sim.take_over(0);
    sim.meddle(move |sending| match &mut sending.message {
        _ if sending.from != 0 => {}
        PeerMessage::Consensus(_, Message::Heartbeat(heartbeat)) => {
            (heartbeat.sync_ms, heartbeat.ready_at) = (60_000, Height::GENESIS)
        }
        PeerMessage::Consensus(_, message) if withholds(message) => sending.to = Default::default(),
        _ => {}
    });
}

fn tells_of_finality(message: &Message) -> bool {
    match message {
        Message::Vote(vote) => vote.ballot.step != Step::Notarize,
        Message::Chain(chain) => chain.quorum.ballot.step != Step::Notarize,
        _ => false,
    }
}

/// A node crashes so often just after it starts, while a liar keeps blocks from being finalized. Then it stays up,
/// and the liar sends only heartbeats.
fn pause_after_false_starts(false_starts: usize) -> Duration {
    let mut sim = subnet(0, 4);
    sim.run_for(3 * SECOND);
    lie_about_lag(&mut sim, tells_of_finality);
    for _ in 0..=false_starts {
        sim.kill([3]);
        sim.run_for(10 * SECOND);
        sim.start([3]);
        sim.run_for(SECOND / 20);
    }
    longest_pause_beside_a_mute_liar(&mut sim)
}

fn longest_pause_beside_a_mute_liar(sim: &mut Sim) -> Duration {
    lie_about_lag(sim, |_| true);
    // A vote for a far height keeps a liar from ever counting as silent.
    let vote = Ballot::notarize(Height(1 << 40), BlockHash::default()).sign(&sim.take_over(0));
    (1..4).for_each(|node| sim.inject(0, node, &PeerMessage::Consensus(Epoch::FIRST, Message::Vote(vote))));
    (0..16).map(|_| time_to_finalize(sim, 1, 60 * SECOND).unwrap_or(60 * SECOND)).max().unwrap()
}

#[test]
fn control_a_node_that_returns_at_its_second_try_clears_the_timers() {
    assert!(pause_after_false_starts(1) < 5 * SECOND);
}

#[test]
fn a_node_that_returns_at_its_fifth_try_clears_the_timers() {
    let pause = pause_after_false_starts(4);
    assert!(pause < 5 * SECOND, "P7: three honest nodes paused for {pause:?}");
}

/// No node is ever absent, so none returns. The rounds fail because the votes to finalize are lost.
#[test]
fn lost_messages_leave_no_long_timers_beside_a_liar_that_claims_to_be_slow() {
    let mut sim = subnet(0, 4);
    sim.run_for(3 * SECOND);
    sim.take_over(0);
    sim.meddle(|sending| match &mut sending.message {
        PeerMessage::Consensus(_, Message::Heartbeat(it)) if sending.from == 0 => it.sync_ms = 60_000,
        PeerMessage::Consensus(_, message) if tells_of_finality(message) => sending.to = Default::default(),
        _ => {}
    });
    sim.run_for(30 * SECOND);

    let pause = longest_pause_beside_a_mute_liar(&mut sim);

    assert!(pause < 5 * SECOND, "P7: three honest nodes paused for {pause:?}");
}

#[test]
fn the_log_stops_growing_while_nothing_is_finalized() {
    let mut sim = subnet(0, 4);
    sim.run_for(3 * SECOND);
    lie_about_lag(&mut sim, tells_of_finality);
    sim.kill([3]);
    sim.run_for(300 * SECOND);
    let before = sim.disk_bytes(1);

    sim.run_for(300 * SECOND);

    let grown = sim.disk_bytes(1).saturating_sub(before);
    assert!(grown < 16 << 10, "the log has grown by {grown} bytes in five minutes");
}
