//! Rules `batches.checked`, `batches.held` and `signer.sync-first`: a node holds and logs the batches of each block that it votes for.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal, Step};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{Batch, BatchId, Block, CellId, Epoch, Height, NodeIndex, NodeSet, Payload, encode};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim};

use crate::stories::SECOND;

const MILLISECOND: Duration = Duration::from_millis(1);

fn subnet_of(nodes: u8) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    (sim, cell)
}

/// The first round in which a liar is the first maker and an honest node the second, and a liar is first in the next
/// round too. Liars can foresee that from the beacon. The test learns it from a rehearsal.
fn two_turns_in_a_row(nodes: u8, liars: usize) -> (Height, [usize; 3]) {
    let (mut sim, _) = subnet_of(nodes);
    let from = sim.status(liars).unwrap().finalized.plus(3);
    loop {
        sim.run_for(SECOND);
        let rounds = sim.status(liars).unwrap().rounds;
        for pair in rounds.windows(2).filter(|pair| pair[0].height > from && pair[1].winner.is_some()) {
            let makers = [pair[0].ranking[0], pair[0].ranking[1], pair[1].ranking[0]].map(|it| it.0.into());
            if makers.map(|maker| maker < liars) == [true, false, true] {
                return (pair[0].height, makers);
            }
        }
    }
}

#[derive(Default)]
struct Overheard {
    /// The block that each maker's own replica made in the first of the two rounds.
    made: BTreeMap<usize, Block>,
    /// Who has asked for batches.
    fetching: BTreeSet<usize>,
    /// The honest votes.
    votes: BTreeMap<Ballot, BTreeSet<usize>>,
}

/// Nodes `0..f` lie for two rounds, and then behave. No honest node fails, and no honest message is touched, but one honest
/// node is 30 ms further away than the others. The second liar's block follows its vote `gap` later. Returns whether a later
/// call is answered.
fn goes_on(nodes: u8, gap: Duration) -> bool {
    let liars = usize::from(nodes - 1) / 3;
    let (round, [first, runner_up, second]) = two_turns_in_a_row(nodes, liars);
    let (mut sim, cell) = subnet_of(nodes);
    let keys: Vec<_> = (0..liars).map(|liar| sim.take_over(liar)).collect();
    let honest = liars..usize::from(nodes);
    let far = honest.clone().find(|node| *node != runner_up).unwrap();
    let near: Vec<_> = honest.clone().filter(|node| *node != far).collect();
    sim.delay([far], 30 * MILLISECOND);

    // The liars' own replicas keep their blocks of the two rounds to themselves, and their votes to finalize and confirm the first.
    let heard = Rc::new(RefCell::new(Overheard::default()));
    let overheard = heard.clone();
    sim.meddle(move |sending| {
        let (mut heard, from) = (overheard.borrow_mut(), sending.from);
        let is_kept_back = match &sending.message {
            PeerMessage::FetchBatches(_) => {
                heard.fetching.insert(from);
                false
            }
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                heard.votes.entry(vote.ballot).or_default().extend((from >= liars).then_some(from));
                vote.ballot.step != Step::Notarize && vote.ballot.height == round
            }
            PeerMessage::Consensus(_, Message::Proposal(Proposal { block, .. })) => {
                if block.height == round {
                    heard.made.entry(from).or_insert(block.clone());
                }
                [round, round.next()].contains(&block.height)
            }
            PeerMessage::Consensus(_, Message::Chain(chain)) => chain.quorum.ballot.height == round,
            _ => false,
        };
        if is_kept_back && from < liars {
            sending.to = NodeSet::EMPTY;
        }
    });
    let made = |sim: &mut Sim, maker| {
        assert!(sim.run_until(600 * SECOND, |_| heard.borrow().made.contains_key(&maker)));
        heard.borrow().made[&maker].clone()
    };
    let naming = |block: Block, batches: Vec<BatchId>, maker: usize| {
        let block = Block { payload: Payload { batches, gas: BLOCK_GAS_MAX }, ..block };
        (
            block.hash(),
            PeerMessage::Consensus(Epoch::FIRST, Message::Proposal(Proposal::sign(block, &keys[maker]))),
        )
    };

    // Round 1. The first liar's block names two batches, and it serves only one. That is held for this block alone.
    let stranger = sim.new_client();
    let batch = Arc::new(Batch::seal(0, &[sim.sign(&stranger, cell, "add", &encode(&0u64))], &[], &[]));
    let (_, bait) = naming(made(&mut sim, first), vec![batch.id(), BatchId::default()], first);
    heard.borrow_mut().fetching.clear();
    near.iter().for_each(|node| sim.inject(first, *node, &bait));
    assert!(sim.run_until(SECOND, |_| near.iter().all(|node| heard.borrow().fetching.contains(node))));
    near.iter().for_each(|node| sim.inject(first, *node, &PeerMessage::Batches(vec![batch.clone()])));

    // The second maker's block wins that round, and is one vote short of final until the far node's vote arrives.
    let winner = made(&mut sim, runner_up);
    let finalize = Ballot::finalize(round, winner.hash());
    let have_voted = |ballot| {
        heard.borrow().votes.get(&ballot).is_some_and(|it| near.iter().all(|node| it.contains(node)))
    };
    assert!(sim.run_until(SECOND, |_| have_voted(finalize)));
    let vote = PeerMessage::Consensus(Epoch::FIRST, Message::Vote(finalize.sign(&keys[second])));
    near.iter().for_each(|node| sim.inject(second, *node, &vote));
    let confirm = Ballot::confirm(round, winner.hash());
    assert!(sim.run_until(SECOND, |_| have_voted(confirm)));
    sim.run_for(3 * MILLISECOND);

    // Round 2. The second liar sends the missing vote, and a block that names the same batch, in one write. The padding
    // only has the simulator deliver them in one read, as a socket would.
    let (height, parent, time) = (round.next(), winner.hash(), winner.time + MILLISECOND);
    let block = Block { height, parent, maker: NodeIndex(second as u8), time, ..winner };
    let (hash, proposal) = naming(block, vec![batch.id()], second);
    let vote = PeerMessage::Consensus(Epoch::FIRST, Message::Vote(confirm.sign(&keys[second])));
    for node in &near {
        (0..100).for_each(|_| sim.inject(second, *node, &PeerMessage::LacksBatches(Vec::new())));
        sim.inject(second, *node, &vote);
    }
    if !gap.is_zero() {
        sim.run_for(gap);
    }
    let notarize = Ballot::notarize(height, hash);
    near.iter().for_each(|node| sim.inject(second, *node, &proposal));
    for (liar, key) in keys.iter().enumerate() {
        let vote = PeerMessage::Consensus(Epoch::FIRST, Message::Vote(notarize.sign(key)));
        honest.clone().for_each(|node| sim.inject(liar, node, &vote));
    }
    sim.run_for(SECOND);
    let voters = heard.borrow().votes.get(&notarize).map_or(0, BTreeSet::len);
    println!("{nodes} nodes, gap {gap:?}: {voters} honest nodes voted for the liar's block {height}");

    // The liars behave from now on, but they have thrown the batch away. A restart of every node is tried too.
    sim.meddle(|_| {});
    let client = sim.new_client();
    let call = sim.begin_call(&client, cell, "add", &1u64);
    sim.run_for(40 * SECOND);
    if call.answer().is_none() {
        sim.kill(0..nodes.into());
        sim.start(0..nodes.into());
        sim.run_for(60 * SECOND);
        print!("{}", sim.describe());
    }
    matches!(call.answer(), Some(Ok(_)))
}

#[test]
fn control_a_block_that_comes_after_its_parents_finalization_gets_no_vote() {
    assert!(goes_on(13, 5 * MILLISECOND));
}

#[test]
fn four_liars_cannot_have_a_block_finalized_whose_batch_no_honest_node_holds() {
    assert!(goes_on(13, Duration::ZERO), "the subnet has stopped executing for good");
}

#[test]
fn one_liar_of_four_cannot_have_a_block_finalized_whose_batch_no_honest_node_holds() {
    assert!(goes_on(4, Duration::ZERO), "the subnet has stopped executing for good");
}
