//! Four of thirteen makers fail under load. `--nocapture` prints the figures that the journal quotes.

use tess_consensus::{Message, Step, demoted};
use tess_protocol::{NodeIndex, NodeSet};

use crate::net::{Lie, Net, Traffic, ms, secs};

/// Lets the fault strike at twenty points of the beacon's sequence, and judges the ten seconds after each.
#[track_caller]
fn check(name: &str, fault: impl Fn(&mut Net)) {
    let (mut p50s, mut p99s, mut pause) = (Vec::new(), Vec::new(), ms(0));
    let (mut heights, mut frames, mut bytes) = (0, 0, 0);
    for trial in 0..20 {
        let mut net = Net::busy(13);
        net.run(ms(370) * trial);
        let (start, height) = (net.now, net.audit.height());
        net.traffic = Traffic::default();

        fault(&mut net);
        net.run(secs(10));

        p50s.push(net.audit.wait(50, start, net.now));
        p99s.push(net.audit.wait(99, start, net.now));
        pause = pause.max(net.audit.longest_pause(start, net.now));
        heights += net.audit.height().above(height) as usize;
        (frames, bytes) = (frames + net.traffic.frames, bytes + net.traffic.bytes);
    }
    p50s.sort();
    p99s.sort();
    let (p50, p99, worst, frames, kib) =
        (p50s[10], p99s[10], p99s[19], frames / heights, bytes / heights / 1024);
    println!(
        "{name}: p50 {p50:.0?}, p99 {p99:.0?} (worst {worst:.0?}), pause {pause:.0?}, {frames} frames {kib} KiB"
    );
    assert!(worst < ms(800) && pause < secs(1));
}

#[test]
fn none() {
    check("none", |_| {});
}

#[test]
fn crashed() {
    check("crashed", |net| net.power_off(0..4));
}

#[test]
fn crashed_on_a_lossy_network() {
    let mut net = Net::busy(13);
    let start = net.now;
    net.power_off(0..4);
    net.loss_percent = 1;
    net.run(secs(60));

    let (p99, pause) = (net.audit.wait(99, start, net.now), net.audit.longest_pause(start, net.now));
    println!(
        "crashed, 1% lost: p50 {:.0?}, p99 {p99:.0?}, pause {pause:.0?}",
        net.audit.wait(50, start, net.now)
    );
    assert!(pause < secs(2));
}

#[test]
fn slow() {
    check("slow", |net| {
        for process in &mut net.processes[..4] {
            (process.delay, process.is_throttled) = (ms(200), true);
        }
    });
}

#[test]
fn late_by_about_the_rank_delay() {
    check("just late", |net| (0..4).for_each(|node| net.processes[node].delay = ms(70 + 8 * node as u64)));
}

#[test]
fn late_by_about_two_rank_delays() {
    check("late", |net| (0..4).for_each(|node| net.processes[node].delay = ms(140 + 8 * node as u64)));
}

#[test]
fn equivocating() {
    check("equivocating", |net| net.lie(0..4, Lie::Equivocate));
}

#[test]
fn mute() {
    check("mute", |net| net.lie(0..4, Lie::Mute));
}

#[test]
fn dawdling() {
    check("dawdling", |net| net.lie(0..4, Lie::Dawdle));
}

#[test]
fn withholding() {
    check("withholding", |net| net.lie(0..4, Lie::Withhold));
}

#[test]
fn corrupt() {
    check("corrupt", |net| net.lie(0..4, Lie::Corrupt));
}

#[test]
fn honest_makers_that_stumble_seldom_free_the_bad_ones() {
    let (mut p99s, mut exposed, mut all) = (Vec::new(), 0, 0);
    for seed in 0..9 {
        let mut net = Net::busy(13);
        net.rng.seed(seed);
        net.lie(0..4, Lie::Withhold);
        net.run(secs(10));
        let start = net.now;

        for _ in 0..80 {
            let stumbler = net.rng.usize(4..13);
            net.processes[stumbler].delay = ms(200);
            net.run(ms(500));
            net.processes[stumbler].delay = ms(0);
        }

        for (block, _) in net.audit.chain.iter().filter(|(_, at)| *at > start) {
            exposed += usize::from((0..4).any(|bad| !demoted(block, 4).contains(NodeIndex(bad))));
            all += 1;
        }
        p99s.push(net.audit.wait(99, start, net.now));
    }
    p99s.sort();
    println!("stumbling: p99 {p99s:.0?}, {exposed} of {all} heights had a bad maker not demoted");
    assert!(p99s[4] < ms(800) && exposed < all / 2);
}

#[test]
fn failing_makers_are_demoted_and_come_back_once_repaired() {
    let mut net = Net::busy(13);
    net.lie(0..4, Lie::Withhold);
    assert!(net.run_until(secs(10), |net| net.audit.demoted() == [0, 1, 2, 3]));

    net.heal();

    assert!(net.run_until(secs(20), |net| net.audit.demoted().is_empty()));
}

#[test]
fn dead_makers_cost_nothing_once_they_have_missed_two_rounds_and_lead_again_when_they_return() {
    let mut net = Net::busy(13);
    net.power_off(0..4);
    net.run(secs(1));
    let start = net.now;
    net.run(secs(10));
    assert!(net.audit.longest_pause(start, net.now) < ms(60));

    net.start(0..4);

    let before = net.audit.chain.len();
    let has_led = |net: &Net, node| net.audit.chain[before..].iter().any(|(block, _)| block.maker.0 == node);
    assert!(net.run_until(secs(20), |net| (0..4).all(|node| has_led(net, node))));
}

/// The moments lie between a vote for a block and the vote to finalize it, in rounds with all kinds of ranks.
#[test]
fn makers_that_die_together_cost_one_rank_delay_in_all() {
    let mut waits = Vec::new();
    for rounds in 1..60 {
        let mut net = Net::busy(13);
        let height = net.audit.highest_vote.plus(rounds);
        net.run_until(secs(10), |net| net.audit.highest_vote >= height);
        net.run(ms(25));
        let start = net.now;

        net.power_off(0..4);
        net.run(secs(1));

        let (wait, confirming) = net.audit.longest_waits(start, net.now);
        assert!(confirming < ms(25), "confirming takes more than one message: {confirming:?}");
        waits.push(wait);
    }
    assert!(waits.iter().all(|wait| *wait < ms(180)), "{waits:.0?}");
}

/// They vote to finalize, as a node does that has restarted and has yet to execute what it missed.
#[test]
fn makers_that_lag_cost_nothing_and_lead_again_when_they_have_caught_up() {
    let mut net = Net::busy(13);
    net.power_off(0..4);
    net.run(secs(1));
    net.processes[..4].iter_mut().for_each(|process| process.has_room = false);
    let start = net.now;

    net.start(0..4);
    net.run(secs(5));
    assert!(net.audit.longest_pause(start, net.now) < ms(60));

    net.processes[..4].iter_mut().for_each(|process| process.has_room = true);
    let before = net.audit.chain.len();
    let has_led = |net: &Net, node| net.audit.chain[before..].iter().any(|(block, _)| block.maker.0 == node);
    assert!(net.run_until(secs(5), |net| (0..4).all(|node| has_led(net, node))));
}

#[test]
fn makers_that_never_vote_do_not_split_the_others_votes() {
    let mut net = Net::busy(13);
    net.censor(|from, _, message| from < 4 && matches!(message, Message::Vote(_)));
    net.run(secs(1));
    let start = net.now;

    net.run(secs(5));

    assert!(net.audit.longest_pause(start, net.now) < ms(60));
}

#[test]
fn an_equivocator_has_no_second_turn_before_it_is_demoted() {
    for trial in 0..8 {
        let mut net = Net::busy(13);
        net.run(ms(370) * trial);
        let from = net.audit.chain.len();

        net.lie(0..4, Lie::Equivocate);
        net.run(secs(3));

        let finalized_at: Vec<_> = net.audit.chain[from..].iter().map(|(_, at)| *at).collect();
        let pauses = finalized_at.windows(2).filter(|pair| pair[1].since(pair[0]) > ms(75)).count();
        assert!(pauses <= 4, "{pauses} rounds were held up in trial {trial}");
    }
}

#[test]
fn proven_equivocators_rank_last() {
    let mut net = Net::busy(13);
    net.lie(0..4, Lie::Equivocate);
    net.run(secs(5));

    assert!(!net.run_until(secs(20), |net| net.audit.demoted() != [0, 1, 2, 3]));
}

#[test]
fn makers_of_empty_blocks_are_demoted_though_they_win_their_rounds() {
    let mut net = Net::busy(13);
    net.lie(0..4, Lie::Mute);

    assert!(net.run_until(secs(10), |net| net.audit.demoted() == [0, 1, 2, 3]));
}

#[test]
fn an_equivocator_is_remembered_across_a_restart() {
    let mut net = Net::busy(4);
    net.lie([2], Lie::Equivocate);
    net.run(secs(5));
    net.heal();

    net.power_off([0]);
    net.start([0]);

    assert_eq!(net.node(0).liars(), NodeSet::only(NodeIndex(2)));
}

/// Its block loses whenever it ranks first, and a maker whose block has lost cannot vote to finalize the winner.
/// Seed 301103 of d2a7f46. The one maker with room opened each round first, and its block lost seven of eight.
#[test]
fn a_bare_quorum_goes_on_finalizing_when_only_one_of_it_has_room() {
    let mut net = Net::busy(4);
    net.power_off([3]);
    net.processes[1..].iter_mut().for_each(|process| process.has_room = false);

    let is_stuck = |net: &mut Net| net.node(0).notarized().above(net.node(0).finalized()) > 5;
    assert!(!net.run_until(secs(600), is_stuck));
}

/// Liars can have blocks notarized before a node has fetched their batches, which leaves it only its votes to finalize.
#[test]
fn a_maker_that_only_votes_to_finalize_is_not_skipped() {
    let mut net = Net::busy(13);
    net.censor(|from, _, message| {
        from < 4 && matches!(message, Message::Vote(vote) if vote.ballot.step == Step::Notarize)
    });
    net.run(secs(1));
    let from = net.audit.height();

    net.run(secs(5));

    let made = net.audit.proposed.values().filter(|block| block.height > from);
    let made = made.filter(|block| block.height <= net.audit.height()).count();
    assert_eq!(made as u64, net.audit.height().above(from), "a first maker had a rival");
}

/// Seed 507946 of 9da0b5b. One maker with room lost two rounds in a row, and a slow spell had left each a second long.
#[test]
fn a_bare_quorum_of_seven_with_long_turns_finalizes_though_only_two_makers_have_room() {
    let mut net = Net::busy(7);
    net.power_off(5..7);
    net.processes[2..].iter_mut().for_each(|process| process.has_room = false);
    net.jitter = ms(200);

    for _ in 0..100 {
        let height = net.node(2).finalized();
        assert!(net.run_until(secs(5), |net| net.node(2).finalized() > height));
    }
}

/// Seed 508299. A maker whose block loses cannot vote to finalize the winner, and a bare quorum needs every vote.
#[test]
fn the_one_maker_with_room_costs_a_bare_quorum_one_finalization_at_most() {
    let mut net = Net::busy(4);
    net.power_off([3]);
    net.processes[1..].iter_mut().for_each(|process| process.has_room = false);
    let (start, mut unfinalized_max) = (net.audit.height(), 0);

    net.run_until(secs(300), |net| {
        unfinalized_max = unfinalized_max.max(net.node(1).notarized().above(net.node(1).finalized()));
        false
    });

    assert!(net.audit.height() > start.plus(100));
    assert_eq!(unfinalized_max, 2, "the round that it lost, and the next");
}

/// Nodes 0 to 2 are 100 ms further from the others than those are from each other, which is too little to fail a turn.
fn net_with_three_remote_nodes() -> Net {
    let mut net = Net::busy(13);
    (0..13).for_each(|node| net.processes[node].delay = if node < 3 { ms(150) } else { ms(50) });
    net.run(secs(40));
    net
}

#[test]
fn remote_nodes_give_up_most_of_their_turns() {
    let mut net = net_with_three_remote_nodes();
    let before = net.audit.chain.len();

    net.run(secs(30));

    let makers = Vec::from_iter(net.audit.chain[before..].iter().map(|(block, _)| block.maker.0));
    assert!(makers.iter().filter(|maker| **maker < 3).count() * 12 < makers.len(), "{makers:?}");
    assert!((0..13).all(|node| makers.contains(&node)), "{makers:?}");
}

#[test]
fn remote_nodes_take_their_turns_again_in_place_of_makers_that_lie() {
    let mut net = net_with_three_remote_nodes();

    net.lie(9..13, Lie::Equivocate);

    assert!(net.run_until(secs(40), |net| net.audit.demoted() == [9, 10, 11, 12]));
}
