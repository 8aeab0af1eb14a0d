//! Rounds that no maker's block can end, and liars who would like a skip block to end the others.

use tess_consensus::{Message, Step};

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
fn nor_does_showing_work_to_only_some_nodes() {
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
