//! "A finalized block can be executed", and liars cannot hold back a node that the subnet needs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal, Step};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{Batch, Block, BlockHash, CellId, Epoch, Height, NodeIndex, NodeSet, Payload};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim};

use crate::stories::{SECOND, add};

const MILLISECOND: Duration = Duration::from_millis(1);
const LIARS: usize = 4;

/// The latency is fixed, so that what a node sends at one instant arrives together, as one write to a socket does.
fn subnet() -> (Sim, CellId) {
    let link_model = LinkModel { latency_us: 15_000..=15_000, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { link_model, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    (sim, cell)
}

/// Twenty calls a second.
fn run_busy(sim: &mut Sim, cell: CellId, limit: Duration, is_done: impl Fn(&Sim) -> bool) {
    let end = sim.now() + limit;
    while !is_done(sim) && sim.now() < end {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "add", &1u64);
        sim.run_until(SECOND / 20, &is_done);
    }
}

/// The rounds whose first maker is a liar, as is the next one's. Liars know that from the beacon. One round in twelve is so.
fn two_turns_of_liars() -> Vec<(Height, [usize; 2])> {
    let ((mut sim, cell), makers) = (subnet(), Rc::new(RefCell::new(BTreeMap::new())));
    run_busy(&mut sim, cell, SECOND, |_| false);
    let seen = makers.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, Message::Proposal(proposal)) = &sending.message {
            seen.borrow_mut().entry(proposal.block.height).or_insert(sending.from);
        }
    });
    run_busy(&mut sim, cell, 5 * SECOND, |_| false);
    let makers = makers.take();
    let pair = |height: &Height| Some((*height, [makers[height], *makers.get(&height.next())?]));
    let is_of_liars = |(_, [first, second]): &(_, [usize; 2])| first != second && *first.max(second) < LIARS;
    makers.keys().filter_map(pair).filter(is_of_liars).collect()
}

#[derive(Default)]
struct Seen {
    blocks: BTreeMap<BlockHash, Block>,
    liars_block: Option<Block>,
    finalizing: Vec<BlockHash>,
    confirming: usize,
}

/// Two liars act, and the other two only withhold their votes. The network is timely, and no honest node is slow or stops.
///
/// 1. The first liar names two batches, and serves only one, which the honest nodes hold for that block alone.
///    It shows node 4 another block, so that node 4 cannot vote to finalize the round's winner.
/// 2. The winner then has eight votes to finalize. The second liar sends the ninth to eight nodes, which vote to confirm it.
/// 3. It sends the ninth vote to confirm, with a block that names that batch.
fn finalize_a_block_that_names_a_rivals_batch(sends_both_at_once: bool) -> (Sim, CellId) {
    let mut rounds = two_turns_of_liars().into_iter();
    rounds.find_map(|round| play_at(round, sends_both_at_once)).expect("the story needs eight votes")
}

/// Returns `None` if a second honest node makes a block in that round, which leaves the winner too few votes.
fn play_at(
    (height, [first, second]): (Height, [usize; 2]),
    sends_both_at_once: bool,
) -> Option<(Sim, CellId)> {
    let (mut sim, cell) = subnet();
    let keys = [first, second].map(|liar| sim.take_over(liar));
    let [served, withheld] = [1, 2].map(|salt| Arc::new(Batch::seal(salt, &[], &[], &[])));
    let seen = Rc::new(RefCell::new(Seen::default()));
    let (noted, bait) = (seen.clone(), served.clone());
    sim.meddle(move |sending| {
        let (mut seen, is_liar) = (noted.borrow_mut(), sending.from < LIARS);
        match &sending.message {
            PeerMessage::Consensus(_, Message::Proposal(Proposal { block, .. }))
                if block.height == height =>
            {
                seen.blocks.insert(block.hash(), block.clone());
                if sending.from == first && seen.liars_block.is_none() {
                    (seen.liars_block, sending.to) = (Some(block.clone()), NodeSet::only(NodeIndex(4)));
                }
            }
            PeerMessage::LacksBatches(_) if sending.from == first && seen.finalizing.is_empty() => {
                sending.message = PeerMessage::Batches(vec![bait.clone()])
            }
            PeerMessage::Consensus(_, Message::Vote(vote))
                if !is_liar && (vote.ballot.step, vote.ballot.height) == (Step::Finalize, height) =>
            {
                seen.finalizing.push(vote.ballot.block)
            }
            PeerMessage::Consensus(_, Message::Vote(vote))
                if !is_liar && (vote.ballot.step, vote.ballot.height) == (Step::Confirm, height) =>
            {
                seen.confirming += 1
            }
            PeerMessage::Consensus(_, Message::Heartbeat(_) | Message::BeaconShare(..)) => {}
            // From then on the liars say nothing of their own in consensus.
            PeerMessage::Consensus(..) if is_liar && seen.liars_block.is_some() => {
                sending.to = NodeSet::EMPTY
            }
            _ => {}
        }
    });
    let tell = |sim: &mut Sim, liar, nodes: std::ops::Range<usize>, message: Message| {
        nodes.for_each(|node| sim.inject(liar, node, &PeerMessage::Consensus(Epoch::FIRST, message.clone())))
    };

    run_busy(&mut sim, cell, 10 * SECOND, |_| seen.borrow().liars_block.is_some());
    let payload = Payload { batches: vec![served.id(), withheld.id()], gas: BLOCK_GAS_MAX };
    let rival = Block { payload, ..seen.borrow().liars_block.clone().unwrap() };
    tell(&mut sim, first, 5..13, Message::Proposal(Proposal::sign(rival, &keys[0])));

    sim.run_until(SECOND, |_| seen.borrow().finalizing.len() == 8).then_some(())?;
    let parent = seen.borrow().blocks[&seen.borrow().finalizing[0]].clone();
    tell(&mut sim, second, 5..13, Message::Vote(Ballot::finalize(height, parent.hash()).sign(&keys[1])));
    assert!(sim.run_until(SECOND, |_| seen.borrow().confirming == 8), "the story needs eight votes");
    sim.run_for(2 * MILLISECOND);
    let block = Block {
        height: height.next(),
        parent: parent.hash(),
        maker: keys[1].node.index,
        time: sim.now(),
        opinions: parent.opinions.iter().copied().filter(|it| it.maker != keys[1].node.index).collect(),
        payload: Payload { batches: vec![served.id()], gas: BLOCK_GAS_MAX },
        ..parent.clone()
    };
    // A simulated node polls after the first message of a write. A real one first reads them all.
    (4..13).for_each(|node| sim.inject(second, node, &PeerMessage::FetchCertificate(Height::GENESIS)));
    tell(&mut sim, second, 4..13, Message::Vote(Ballot::confirm(height, parent.hash()).sign(&keys[1])));
    if !sends_both_at_once {
        sim.run_for(10 * MILLISECOND);
    }
    tell(&mut sim, second, 4..13, Message::Proposal(Proposal::sign(block, &keys[1])));
    sim.run_for(SECOND);

    println!("the second liar's block is at height {}", height.next());
    Some((sim, cell))
}

fn expect_a_call_to_be_answered(mut sim: Sim, cell: CellId) {
    // The liars are put right, and do all that honest nodes do.
    sim.meddle(|_| {});
    let client = sim.new_client();
    let call = sim.begin_call(&client, cell, "add", &1u64);
    if !sim.run_until(60 * SECOND, |_| call.answer().is_some()) {
        println!("after a minute:\n{}", sim.describe());
        sim.kill(0..13);
        sim.start(0..13);
        sim.run_until(50 * SECOND, |_| call.answer().is_some());
        panic!("no answer; after a restart of all nodes: {:?}\n{}", call.answer(), sim.describe());
    }
    add(&mut sim, cell, 1);
}

#[test]
fn control_a_block_that_comes_after_the_finalization_gets_no_votes() {
    let (sim, cell) = finalize_a_block_that_names_a_rivals_batch(false);
    expect_a_call_to_be_answered(sim, cell);
}

#[test]
fn a_node_keeps_the_batches_of_a_block_that_it_votes_for_in_the_poll_that_finalizes_its_parent() {
    let (sim, cell) = finalize_a_block_that_names_a_rivals_batch(true);
    expect_a_call_to_be_answered(sim, cell);
}

/// Node 9 is down for 20 s, a little longer than its peers keep batches. When it is back the liars fall silent, so the subnet
/// needs it. If they `trickle`, they hand it one block's batches every 0.9 s. Returns how long calls wait.
fn seconds_until_calls_are_answered(trickle: bool) -> f64 {
    let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    (0..LIARS).for_each(|liar| _ = sim.take_over(liar));
    let kept = Rc::new(RefCell::new((BTreeMap::new(), BTreeMap::new())));
    let noted = kept.clone();
    sim.meddle(move |sending| {
        let (batches, blocks) = &mut *noted.borrow_mut();
        match &sending.message {
            PeerMessage::Batch(batch) => _ = batches.insert(batch.id(), batch.clone()),
            PeerMessage::Consensus(_, Message::Proposal(Proposal { block, .. })) => {
                blocks.entry(block.height).or_insert_with(BTreeSet::new).extend(block.payload.batches.clone())
            }
            _ => {}
        }
    });
    // It has just written a checkpoint, and the next pin is taken in four seconds.
    run_busy(&mut sim, cell, 60 * SECOND, |sim| sim.elapsed() >= 51 * SECOND);
    sim.kill([9]);
    run_busy(&mut sim, cell, 20 * SECOND, |_| false);
    sim.kill(0..LIARS);
    sim.start([9]);

    let (start, client) = (sim.now(), sim.new_client());
    sim.let_client_give_up(false);
    let call = sim.begin_call(&client, cell, "add", &1u64);
    while !sim.run_until(900 * MILLISECOND, |_| call.answer().is_some()) {
        assert!(sim.now().since(start) < 600 * SECOND, "{}", sim.describe());
        let next = sim.status(9).unwrap().executed.next();
        let wanted = {
            let (batches, blocks) = &*kept.borrow();
            blocks.get(&next).into_iter().flatten().map(|id| batches[id].clone()).collect()
        };
        if trickle {
            sim.inject(0, 9, &PeerMessage::Batches(wanted));
        }
    }
    sim.now().since(start).as_secs_f64()
}

#[test]
fn a_liar_cannot_keep_a_node_from_a_snapshot_by_handing_it_old_batches_slowly() {
    let (silent, trickling) =
        (seconds_until_calls_are_answered(false), seconds_until_calls_are_answered(true));

    println!("calls wait {trickling:.1} s against {silent:.1} s");
    assert!(trickling < 2.0 * silent + 2.0, "calls wait {trickling:.1} s against {silent:.1} s");
}
