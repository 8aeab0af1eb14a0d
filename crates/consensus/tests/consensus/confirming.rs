//! Rules `final.confirm` and `final.stop`: votes to confirm that are lost, forgotten, or handed out by liars.

use std::cell::Cell;
use std::rc::Rc;

use tess_consensus::{Ballot, Chain, Message, Quorum, Step};
use tess_protocol::{Block, NodeIndex};

use crate::net::{Disk, Net, Violation, ms, secs};

fn ballot_of(message: &Message) -> Option<Ballot> {
    match message {
        Message::Proposal(proposal) => Some(proposal.vote().ballot),
        Message::Vote(vote) => Some(vote.ballot),
        Message::Chain(chain) => Some(chain.quorum.ballot),
        _ => None,
    }
}

fn step_of(message: &Message) -> Option<Step> {
    ballot_of(message).map(|ballot| ballot.step)
}

/// Bug 86. Nodes 0 to 3 lie, and node 4 has a slower disk. In each round the liars let one node see the confirmation
/// before the finalization, so that it never confirms. They choose one that will not make the next block.
#[test]
fn liars_cannot_keep_confirmations_to_one_node() {
    let mut net = Net::busy(13);
    net.processes[4].sync_delay = ms(30);
    let favoured = Rc::new(Cell::new(5));
    let chosen = favoured.clone();
    net.censor(move |from, to, message| {
        (from < 4 && to >= 4)
            && match (message, step_of(message)) {
                (Message::SyncResponse(_), _) => true,
                (_, Some(Step::Finalize)) => to == chosen.get(),
                (_, Some(Step::Confirm)) => to != chosen.get(),
                _ => false,
            }
    });

    let (mut last, mut longest) = ((net.node(12).finalized(), net.now), ms(0));
    for _ in 0..4000 {
        net.run(ms(5));
        let round = net.node(favoured.get()).notarized().next();
        if net.node(favoured.get()).finalized().next() == round {
            let is_next = |net: &mut Net, node| net.node(node).own_turn_ahead().is_some();
            favoured.set((5..9).find(|node| !is_next(&mut net, *node)).unwrap_or(5));
        }
        if net.node(12).finalized() > last.0 {
            last = (net.node(12).finalized(), net.now);
        }
        longest = longest.max(net.now.since(last.1));
    }
    assert!(longest < ms(400), "most honest nodes finalized nothing for {longest:?}");
}

/// The same with several slow nodes, and with nodes favoured at random in each round.
#[test]
fn liars_cannot_keep_confirmations_to_any_few_nodes() {
    for seed in 0..4 {
        let (mut net, mut dice) = (Net::busy(13), fastrand::Rng::with_seed(seed));
        (0..dice.u8(1..4)).for_each(|_| net.processes[dice.usize(4..13)].sync_delay = ms(dice.u64(10..60)));
        let favoured_max = dice.u64(1..5);
        net.censor(move |from, to, message| {
            let Some(Ballot { step, height, .. }) = ballot_of(message).filter(|_| from < 4 && to >= 4) else {
                return from < 4 && matches!(message, Message::SyncResponse(_));
            };
            let is_favoured =
                fastrand::Rng::with_seed(seed << 40 | height.0 << 8 | to as u64).u64(0..9) < favoured_max;
            step != Step::Notarize && is_favoured == (step == Step::Finalize)
        });

        let mut last = [(net.node(12).finalized(), net.now); 13];
        for _ in 0..2000 {
            net.run(ms(5));
            for (node, last) in last.iter_mut().enumerate().skip(4) {
                if net.node(node).finalized() > last.0 {
                    *last = (net.node(node).finalized(), net.now);
                }
                assert!(
                    net.now.since(last.1) < secs(1),
                    "node {node} has finalized nothing for 1 s, with seed {seed}"
                );
            }
        }
    }
}

#[test]
fn a_bare_quorum_goes_on_after_a_power_cut_at_any_moment_of_a_round() {
    for (moment, is_busy) in (0..130).step_by(5).flat_map(|it| [(it, false), (it, true)]) {
        let mut net = if is_busy { Net::busy(7) } else { Net::subnet_of(7) };
        let height = net.node(0).notarized();
        assert!(net.run_until(secs(2), |net| net.audit.highest_vote > height.next()
            || net.node(0).notarized() > height));
        net.run(ms(moment));
        net.power_off(0..7);
        net.start(0..5);
        let are_repaired = |net: &mut Net| (0..5).all(|node| net.node(node).is_repaired());
        assert!(net.run_until(secs(3), are_repaired), "{moment} ms, busy: {is_busy}");
    }
}

#[test]
fn a_bare_quorum_goes_on_after_confirmations_were_lost_to_all_but_one_which_restarts() {
    for rounds in [1, 3, 20, 70] {
        let mut net = Net::busy(7);
        // No node gets every vote to finalize, or it would need no confirmation.
        net.censor(|from, to, message| match step_of(message) {
            Some(Step::Confirm) => to != 0,
            Some(Step::Finalize) => from == 6 || (from, to) == (5, 6),
            _ => false,
        });
        let end = net.node(1).notarized().plus(rounds);
        assert!(net.run_until(secs(60), |net| net.node(1).notarized() >= end));
        net.run(ms(40));
        net.power_off([0, 1, 5, 6]);
        net.heal();
        net.start([0, 1]);
        let goes_on = |net: &mut Net| (0..5).all(|node| net.node(node).finalized() > end.next());
        assert!(net.run_until(secs(3), goes_on), "{rounds}");
    }
}

/// Rules `final.stop` and `vote.outage`.
#[test]
fn a_stop_that_falls_on_a_skip_block_in_a_gap_is_the_last_final_block_and_can_be_called_off() {
    for restarts in [false, true] {
        let mut net = Net::subnet_of(4);
        net.censor(|_, _, message| step_of(message).is_some_and(Step::is_to_finalize));
        let unfinalized = |net: &mut Net| net.node(0).notarized().above(net.audit.height());
        assert!(net.run_until(secs(600), |net| unfinalized(net) >= 340));
        let tip = (*net.node(0).unfinalized().last().unwrap()).clone();
        let stop = (0..5).fold(tip, |block, _| Block::skip_block(&block));
        (0..4).for_each(|node| net.node(node).set_stop(stop.time));
        assert!(net.run_until(secs(600), |net| unfinalized(net) >= 450));

        net.power_off(if restarts { 0..4 } else { 3..4 });
        net.heal();
        net.start(0..3);
        (0..3).for_each(|node| net.node(node).set_stop(stop.time));
        let have_stopped = |net: &mut Net| (0..3).all(|node| net.node(node).finalized() == stop.height);
        assert!(net.run_until(secs(5), have_stopped), "restarts: {restarts}");
        net.start([3]);
        net.node(3).set_stop(stop.time);
        net.run(secs(5));
        assert_eq!((net.audit.height(), net.node(3).finalized()), (stop.height, stop.height));

        net.power_off(0..3);
        net.start(0..3);
        net.expect_progress(secs(5));
    }
}

/// Bug 28 with f = 2. Nodes 0 to 2 vote to finalize a block. Two are cut off, node 2 is wiped, and a rival's chain becomes
/// final, though node 3 is not told. Then nodes 5 and 6 begin to lie, and lack only node 3's vote to confirm.
#[test]
fn two_later_liars_cannot_have_a_second_block_confirmed() {
    for restarts in [false, true] {
        let mut net = Net::subnet_of(7);
        let round = net.node(0).notarized().plus(2);
        let is_from = move |message: &Message| ballot_of(message).is_some_and(|it| it.height >= round);
        net.censor(move |_, to, message| {
            to > 2 && is_from(message) && !matches!(message, Message::Proposal(_))
        });
        assert!(net.run_until(secs(5), |net| (0..3).all(|node| net.node(node).notarized() == round)));
        let block = (*net.node(0).unfinalized().last().unwrap()).clone();
        let hash = block.hash();
        net.run(ms(10));

        let is_of_block = move |message: &Message| ballot_of(message).is_some_and(|it| it.block == hash);
        net.censor(move |from, to, message| {
            from < 2 || to < 2 || is_of_block(message) || to == 3 && step_of(message) == Some(Step::Confirm)
        });
        net.power_off([2]);
        net.run(ms(50));
        net.audit.excused.insert(NodeIndex(2));
        net.restart_on(2, Disk::default());
        assert!(net.run_until(secs(20), |net| net.node(2).is_repaired()));
        assert!(net.node(3).finalized() < round && net.audit.chain[round.0 as usize - 1].0 != block);
        if restarts {
            net.power_off([3]);
            net.start([3]);
            net.run(secs(1));
        }

        net.censor(move |_, to, message| to < 4 && !is_of_block(message));
        let finalize = Ballot::finalize(round, hash);
        let sign = |net: &Net, ballot: Ballot, node: u8| ballot.sign(&net.identities[usize::from(node)]);
        let signatures = [0, 1, 2, 5, 6].map(|node| (NodeIndex(node), sign(&net, finalize, node).signature));
        let quorum = Quorum { ballot: finalize, signatures: signatures.into() };
        let confirm = Ballot::confirm(round, hash);
        for node in 0..5 {
            net.inject(
                5,
                node,
                Message::Chain(Chain { blocks: vec![block.clone()], quorum: quorum.clone() }),
            );
            [5, 6]
                .into_iter()
                .for_each(|liar| net.inject(liar, node, Message::Vote(sign(&net, confirm, liar))));
        }
        net.run(secs(2));
        assert!(net.node(0).finalized() < round);

        // The control: that one vote would have forked the chain.
        net.tolerates_violations = true;
        net.inject(3, 0, Message::Vote(sign(&net, confirm, 3)));
        net.run(ms(10));
        assert!(net.audit.violations.contains(&Violation::Fork));
    }
}
