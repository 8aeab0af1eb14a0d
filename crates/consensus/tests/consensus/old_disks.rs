//! Power cuts, wipes and rewinds. Throughout, the audit holds every node to the votes of its earlier lives.

use tess_consensus::{Message, Record, Step};
use tess_protocol::{Height, NodeIndex};

use crate::net::{Disk, Net, ms, secs};

fn votes_of(net: &Net, node: u8) -> usize {
    net.audit.votes.iter().filter(|((voter, _), _)| voter.0 == node).map(|(_, ballots)| ballots.len()).sum()
}

fn voted_to_finalize(net: &Net, node: u8, height: Height) -> bool {
    let ballots = net.audit.votes.get(&(NodeIndex(node), height));
    ballots.into_iter().flatten().any(|ballot| ballot.step == Step::Finalize)
}

#[test]
fn nine_resume_after_a_power_cut_at_any_moment_of_a_round() {
    for moment in 0..24 {
        let mut net = Net::busy(13);
        net.run(ms(5) * moment);
        net.power_off(0..13);
        net.run(secs(10));

        net.start(4..13);

        net.expect_progress(secs(4));
    }
}

#[test]
fn exactly_nine_resume_when_one_of_them_is_wiped_at_any_moment_of_a_round() {
    for moment in 0..24 {
        let mut net = Net::busy(13);
        net.power_off(0..4);
        net.run(secs(1) + ms(5) * moment);

        net.restart_on(4, Disk::default());

        net.expect_progress(secs(3));
    }
}

#[test]
fn a_node_alone_resumes_from_its_log() {
    let mut net = Net::busy(1);
    net.power_off([0]);
    net.run(secs(5));
    net.start([0]);

    net.expect_progress(secs(2));
}

#[test]
fn a_rewound_node_signs_nothing_until_a_quorum_has_told_it_where_they_are() {
    let mut net = Net::busy(13);
    let old = net.processes[0].disk.clone();
    net.run(secs(2));
    net.partition(0..8);
    net.run(secs(1));
    let signed = votes_of(&net, 0);

    net.restart_on(0, old);
    net.run(secs(5));

    assert_eq!(votes_of(&net, 0), signed);
    assert!(!net.node(0).is_caught_up());
    net.heal();
    net.expect_progress(secs(3));
}

#[test]
fn a_restarted_node_finalizes_nothing_in_rounds_that_it_may_have_entered() {
    let mut net = Net::subnet_of(4);
    let height = net.audit.height();

    net.restart_on(0, Disk::default());
    net.run(secs(6));

    let finalized = [1, 2, 3].map(|ahead| voted_to_finalize(&net, 0, height.plus(ahead)));
    assert_eq!(finalized, [false, false, true]);
}

#[test]
fn a_wiped_maker_gets_its_block_back_and_makes_no_other() {
    let mut net = Net::busy(4);
    net.censor(|_, _, message| matches!(message, Message::Vote(_)));
    net.run(secs(2));
    let round = net.node(0).rounds().pop().expect("there is a current round");
    let maker = usize::from(round.ranking[0].0);

    net.restart_on(maker, Disk::default());
    net.run(secs(5));

    assert!(net.node(maker).is_caught_up());
    assert_eq!(net.audit.proposed.values().filter(|block| block.height == round.height).count(), 1);
}

#[test]
fn a_wiped_node_keeps_a_promise_that_only_its_peers_remember() {
    let mut net = Net::subnet_of(4);
    let height = net.audit.height().next();
    // Only node 0 learns that the block is notarized. The others hear its vote to finalize, but not why.
    net.censor(|from, to, message| match message {
        Message::Vote(vote) => to != 0 && vote.ballot.step == Step::Notarize,
        Message::Chain(_) => from == 0,
        _ => false,
    });
    assert!(net.run_until(secs(3), |net| voted_to_finalize(net, 0, height)));
    net.run(ms(20));

    net.censor(|_, _, message| matches!(message, Message::Vote(_)));
    net.restart_on(0, Disk::default());
    net.run(secs(1));

    let is_the_promise = |record: &Record| {
        record.vote().is_some_and(|vote| (vote.ballot.step, vote.ballot.height) == (Step::Finalize, height))
    };
    assert_eq!(net.node(0).notarized().next(), height);
    assert!(net.processes[0].disk.log.iter().any(is_the_promise));
    net.heal();
    net.expect_progress(secs(3));
}

#[test]
fn a_log_with_holes_is_filled_from_peers() {
    let mut net = Net::busy(4);
    for _ in 0..20 {
        net.power_off([0, 1]);
        let mut disk = net.processes[0].disk.clone();
        disk.log.retain(|_| net.rng.bool());
        disk.durable = disk.log.len();

        net.restart_on(0, disk);

        net.expect_progress(secs(3));
        net.start([1]);
        net.run(secs(1));
    }
}
