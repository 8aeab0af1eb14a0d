//! Power cuts, wipes and rewinds. Throughout, the audit holds every node to the votes of its earlier lives.

use std::time::Duration;

use tess_consensus::{Message, Step};
use tess_failpoints::Failpoint;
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

/// Only node 0 learns that a block is notarized, and votes to finalize it. Returns that height.
fn leave_node_0_ahead(net: &mut Net) -> Height {
    let height = net.audit.height().next();
    net.censor(|from, to, message| match message {
        Message::Vote(vote) => to != 0 && vote.ballot.step == Step::Notarize,
        Message::Chain(_) => from == 0,
        _ => false,
    });
    assert!(net.run_until(secs(3), |net| voted_to_finalize(net, 0, height)));
    height
}

/// Wipes node 0 after its vote to finalize, and holds that round open for a time. Returns whether it votes so again.
fn finalizes_twice(open_for: Duration) -> bool {
    let mut net = Net::subnet_of(4);
    let height = leave_node_0_ahead(&mut net);
    net.power_off([3]);
    net.censor(|_, _, message| matches!(message, Message::Vote(_)));
    net.audit.excused.insert(NodeIndex(0));
    // The audit keeps each ballot once, so it would not show the same vote cast again.
    net.audit.votes.remove(&(NodeIndex(0), height));

    net.restart_on(0, Disk::default());
    net.run(open_for);

    assert_eq!(net.node(0).notarized().next(), height);
    assert!(!net.node(0).is_repaired(), "it counts among the f for as long as that round is open");
    net.heal();
    net.expect_progress(secs(3));
    voted_to_finalize(&net, 0, height)
}

/// At most of these moments the node has voted for several blocks, which bars it even without rule `start.no-finalize`.
fn ever_finalizes_twice() -> bool {
    (3..=20).any(|moment| finalizes_twice(ms(50) * moment))
}

#[test]
fn a_bare_quorum_goes_on_after_one_of_it_has_forgotten_a_vote_to_finalize() {
    assert!(!ever_finalizes_twice());
}

#[test]
fn without_rule_s7_that_node_votes_to_finalize_again() {
    tess_failpoints::set_only([Failpoint::FinalizeAtStart]);
    assert!(ever_finalizes_twice());
}

#[test]
fn a_notarization_that_only_a_log_with_a_hole_holds_is_not_lost() {
    let mut net = Net::subnet_of(4);
    let height = leave_node_0_ahead(&mut net);
    net.power_off([0, 3]);
    let mut disk = net.processes[0].disk.clone();
    disk.log.retain(|record| record.height() >= height);
    disk.durable = disk.log.len();
    net.run(ms(100));

    net.heal();
    net.restart_on(0, disk);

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
