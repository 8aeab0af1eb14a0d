//! Rounds that no maker's block can end, and liars who would like a skip block to end the others.

use std::time::Duration;

use tess_consensus::{Message, Proposal, Step};
use tess_protocol::{Block, NodeIndex};

use crate::net::{Lie, Net, ms, secs};

fn skipped(net: &Net) -> usize {
    net.audit.chain.iter().filter(|(block, _)| block.is_skip_block()).count()
}

#[test]
fn a_round_ends_though_every_maker_has_spent_its_block_on_a_date_ten_minutes_ahead() {
    let mut net = Net::busy(4);
    net.censor(|_, _, message| matches!(message, Message::Vote(_) | Message::Proposal(_)));
    net.processes.iter_mut().for_each(|process| process.clock_ahead = secs(600));
    net.run(ms(400));
    net.processes.iter_mut().for_each(|process| process.clock_ahead = secs(0));

    net.heal();

    net.expect_progress(secs(2));
    assert!(net.audit.chain.iter().all(|(block, finalized)| block.time < *finalized));
}

#[test]
fn rounds_end_though_no_block_reaches_anyone() {
    let mut net = Net::busy(13);
    net.censor(|_, _, message| matches!(message, Message::Proposal(_)));
    net.run(ms(200));
    let before = net.node(0).notarized();

    net.run(secs(10));

    assert!(net.node(0).notarized() > before.plus(3));
    net.heal();
    net.expect_progress(secs(3));
    assert!(skipped(&net) > 3);
}

#[test]
fn nodes_that_hold_different_parents_come_to_skip_the_same_one() {
    let mut net = Net::busy(4);
    // Every vote is late, so both a maker's block and a skip block are notarized, and nodes learn of them in any order.
    net.jitter = ms(1500);
    net.run(secs(10));
    net.heal();
    net.power_off([3]);
    net.censor(|_, _, message| matches!(message, Message::Proposal(_)));
    net.run(secs(2));
    let before = net.node(0).notarized();

    net.run(secs(10));

    assert!(net.node(0).notarized() > before.plus(2));
}

#[test]
fn no_lie_of_four_makers_brings_about_a_skip_block() {
    for lie in Lie::ALL {
        for mut net in [Net::subnet_of(13), Net::busy(13)] {
            net.lie(0..4, lie);
            net.run(secs(20));

            assert_eq!(skipped(&net), 0, "{lie:?}");
        }
    }
}

#[test]
fn showing_work_to_only_some_nodes_brings_about_no_skip_block() {
    for informed in 1..9 {
        let mut net = Net::subnet_of(13);
        net.lie(0..4, Lie::Withhold);
        net.processes[4 + informed..].iter_mut().for_each(|process| process.is_uninformed = true);
        for _ in 0..20 {
            net.call();
            net.run(secs(2));
        }

        let votes = net.audit.votes.values().flatten();
        let mut votes = votes.filter(|ballot| ballot.step == Step::Notarize);
        assert!(votes.all(|ballot| net.audit.proposed.contains_key(&ballot.block)), "{informed}");
    }
}

/// Seed 190 of 0a81d84. Every maker had spent its block, and the votes to skip were lost in the restart.
#[test]
fn a_round_that_had_timed_out_ends_at_once_after_a_restart() {
    let mut net = Net::subnet_of(13);
    net.expect_progress(secs(2));
    net.run(ms(100));
    net.censor(|_, _, message| matches!(message, Message::Vote(_) | Message::Proposal(_)));
    net.run(secs(5));
    net.power_off(0..13);
    net.heal();

    net.start(0..9);

    net.expect_progress(ms(800));
}

/// Two minutes of an idle subnet. Whenever a liar ranks first and another soon after, each of the first `liars_max`
/// shows `shown` honest nodes a block that is about to go stale.
fn with_nearly_stale_blocks(liars_max: usize, shown: usize) -> Net {
    let mut net = Net::subnet_of(13);
    net.audit.excused = (0..4).map(NodeIndex).collect();
    net.censor(|from, _, message| from < 4 && matches!(message, Message::Proposal(_) | Message::Vote(_)));
    let (end, mut attacks) = (net.now + secs(120), 0);
    while net.now < end {
        let height = net.node(4).notarized();
        net.run_until(secs(10), |net| (4..13).all(|node| net.node(node).notarized() > height));
        let parent = net.node(4).unfinalized().last().map(|block| (*block).clone());
        let parent = parent.unwrap_or_else(|| net.audit.chain.last().unwrap().0.clone());
        let ranking = net.node(4).rounds().pop().unwrap().ranking;
        let (liars, honest): (Vec<NodeIndex>, Vec<_>) = ranking.iter().partition(|maker| maker.0 < 4);
        if ranking[0] != liars[0] || !ranking[..5].contains(&liars[1]) {
            continue;
        }
        attacks += 1;
        net.run((parent.time + secs(1)).since(net.now));
        for (liar, voters) in liars.iter().zip(honest.chunks(shown)).take(liars_max) {
            let block = Block { maker: *liar, time: net.now - ms(995), ..parent.skip_block() };
            let proposal = Proposal::sign(block, &net.identities[usize::from(liar.0)]);
            voters.iter().for_each(|to| net.inject(liar.0, to.0.into(), Message::Proposal(proposal.clone())));
        }
    }
    assert!(attacks > 10);
    net
}

/// How old the newest final block has been at most.
fn block_time_lag(net: &Net) -> Duration {
    net.audit.chain.windows(2).map(|pair| pair[1].1.since(pair[0].0.time)).max().unwrap()
}

/// The other honest nodes fetch these blocks too late, so none gets f + 1 votes.
#[test]
fn blocks_that_are_stale_for_all_but_a_few_bring_about_no_skip_block() {
    let net = with_nearly_stale_blocks(2, 3);

    assert_eq!(skipped(&net), 0);
    assert!(block_time_lag(&net) < secs(2), "{:?}", block_time_lag(&net));
}

#[test]
fn a_backdated_block_does_not_add_its_age_to_the_idle_pace() {
    let net = with_nearly_stale_blocks(1, 9);

    assert!(block_time_lag(&net) < secs(2), "{:?}", block_time_lag(&net));
}
