//! Rule `final.unanimous`: the votes of all n to finalize save the vote to confirm, and cost little when they do not come.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Step};

use crate::net::{Net, Traffic, ms, secs};

fn step_of(message: &Message) -> Option<Step> {
    if let Message::Vote(vote) = message { Some(vote.ballot.step) } else { None }
}

/// Runs for two seconds. Returns the longest that one of `nodes` took from a block's notarization until it was final.
fn longest_time_to_final(net: &mut Net, nodes: Range<usize>) -> Duration {
    let (mut notarized_at, mut longest) = (BTreeMap::new(), Duration::ZERO);
    for _ in 0..2000 {
        net.run(ms(1));
        for node in nodes.clone() {
            let next = net.node(node).finalized().next();
            if net.node(node).notarized() >= next {
                longest = longest.max(net.now.since(*notarized_at.entry((node, next)).or_insert(net.now)));
            }
        }
    }
    assert!(notarized_at.len() >= 35 * nodes.len(), "only {} blocks were timed", notarized_at.len());
    longest
}

/// A trip takes up to 16 ms and a sync up to 4, and nodes see a notarization up to 2 ms apart.
const ONE_STEP: Duration = ms(22);
const TRIP: Duration = ms(16);
const WAIT_FOR_LAST_VOTES: Duration = ms(6);

#[test]
fn a_block_is_final_one_step_after_its_notarization_while_all_nodes_vote() {
    let mut net = Net::busy(13);
    net.traffic = Traffic::default();

    assert!(longest_time_to_final(&mut net, 0..13) <= ONE_STEP);
    assert_eq!(net.traffic.confirming, 0);
}

#[test]
fn nobody_waits_for_the_vote_of_a_node_that_is_down() {
    let mut net = Net::busy(13);
    net.power_off([12]);
    net.run(secs(1));

    let longest = longest_time_to_final(&mut net, 0..12);
    assert!((ONE_STEP..=ONE_STEP + TRIP).contains(&longest), "{longest:?}");
}

#[test]
fn a_liar_that_withholds_its_vote_to_finalize_costs_a_short_wait() {
    let mut net = Net::busy(13);
    net.censor(|from, _, message| {
        from == 12
            && step_of(message) != Some(Step::Notarize)
            && matches!(message, Message::Vote(_) | Message::Chain(_))
    });

    let longest = longest_time_to_final(&mut net, 0..12);
    assert!(longest <= ONE_STEP + WAIT_FOR_LAST_VOTES + TRIP, "{longest:?}");
}

/// Nodes 0 to 3 lie. Those that they favour never confirm, so the rest are short of a confirmation.
#[test]
fn liars_that_complete_unanimity_for_some_nodes_delay_the_rest_by_one_trip() {
    for favoured in [1, 4, 8] {
        let mut net = Net::busy(13);
        net.censor(move |from, to, message| {
            let is_favoured = (4..4 + favoured).contains(&to);
            from < 4
                && to >= 4
                && match step_of(message) {
                    Some(step) => step == Step::Confirm || step == Step::Finalize && !is_favoured,
                    None => matches!(message, Message::Chain(_) | Message::SyncResponse(_)),
                }
        });

        let longest = longest_time_to_final(&mut net, 4..13);
        assert!(longest <= ONE_STEP + WAIT_FOR_LAST_VOTES + 2 * TRIP, "{favoured}: {longest:?}");
    }
}

/// Rule `final.stop`. The stop's own round has no finalization, so all nodes vote to finalize its descendants.
#[test]
fn the_votes_of_all_make_no_block_past_a_stop_final_even_for_a_node_that_then_forgets_the_stop() {
    let mut net = Net::busy(4);
    let stop_at = net.now + ms(300);
    (0..4).for_each(|node| net.node(node).set_stop(stop_at));
    net.censor(|_, _, message| step_of(message).is_some_and(Step::is_to_finalize));
    net.run(secs(1));
    let stop = net.node(0).unfinalized().into_iter().find(|block| block.time >= stop_at).unwrap().height;

    net.censor(|_, _, message| step_of(message) == Some(Step::Confirm));
    net.run(secs(1));
    let tip = net.node(0).notarized().minus(1);
    let has_voted = |((_, height), ballots): &(&(_, _), &BTreeSet<Ballot>)| {
        *height == tip && ballots.iter().any(|ballot| ballot.step.is_to_finalize())
    };
    assert!(tip > stop && net.audit.votes.iter().filter(has_voted).count() == 4);
    net.power_off([0]);
    net.heal();
    net.start([0]);
    net.run(secs(3));

    assert_eq!(net.audit.height(), stop);
}
