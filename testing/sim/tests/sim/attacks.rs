//! Attacks that were found by reading. See `journal/review.md`.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal};
use tess_crypto::Hash;
use tess_protocol::api::Phase;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{Batch, Epoch, Height, NodeIndex, NodeSet, SignedCall, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{Sending, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, comes_back};

const MILLISECOND: Duration = Duration::from_millis(1);

/// As a request for pieces spells it: the way from the root, and whether an outline will do.
type Want = (Vec<bool>, bool);

fn subnet_of(nodes: u8) -> Sim {
    Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() })
}

/// With a state of some fifty leaves, and too long a chain to catch up by.
fn old_subnet_of(nodes: u8) -> Sim {
    let mut sim = subnet_of(nodes);
    let cell = sim.install_probe(0, 1);
    for _ in 0..300 {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "add", &1u64);
    }
    sim.run_for(40 * SECOND);
    sim
}

/// Has `liar` stop the clock on its pins, and serve them a leaf at a time, just soon enough not to be dropped.
fn trickle(liar: u8, sending: &mut Sending) {
    match &mut sending.message {
        PeerMessage::FetchPiece(request) if sending.to.contains(NodeIndex(liar)) => {
            let (head, wants): ((u64, Hash, u64), Vec<Want>) = decode(&encode(request)).unwrap();
            let (turns, as_outline) = (&wants[0].0, true);
            *request = decode(&encode(&(head, vec![(turns, as_outline)]))).unwrap();
        }
        PeerMessage::Piece(_) if sending.from == usize::from(liar) => sending.held_for = 1900 * MILLISECOND,
        PeerMessage::FetchSnapshots => {}
        _ => sending.to = sending.to.without(NodeIndex(liar)),
    }
}

#[test]
fn a_liar_that_is_first_to_offer_a_snapshot_cannot_keep_a_node_fetching_it() {
    let mut sim = old_subnet_of(7);
    sim.meddle(|sending| trickle(6, sending));
    sim.partition([0, 6]);
    sim.wipe([0]);
    sim.run_for(SECOND);

    sim.heal([0, 6]);

    comes_back(&mut sim, 0, 5 * SECOND);
}

#[test]
fn a_liar_cannot_keep_a_node_fetching_its_snapshot_when_only_one_honest_node_is_heard() {
    let mut sim = old_subnet_of(7);
    sim.meddle(|sending| match sending.message {
        PeerMessage::Snapshots(_) if (2..6).contains(&sending.from) => sending.to = NodeSet::EMPTY,
        _ => trickle(6, sending),
    });
    sim.partition([0, 6]);
    sim.run_for(20 * SECOND);
    sim.wipe([0]);
    sim.run_for(SECOND);

    sim.heal([0, 6]);

    comes_back(&mut sim, 0, 15 * SECOND);
}

#[test]
fn a_flood_of_pieces_does_not_crowd_out_the_ones_asked_for() {
    let mut sim = old_subnet_of(4);
    let junk = PeerMessage::Piece(decode(&[0; 44]).unwrap());
    sim.meddle(|sending| sending.to = if sending.from == 3 { NodeSet::EMPTY } else { sending.to });
    sim.slow([0], WorkerKind::State, 100 * MILLISECOND);
    sim.wipe([0]);

    for _ in 0..1000 {
        (0..300).for_each(|_| sim.inject(3, 0, &junk));
        sim.run_for(5 * MILLISECOND);
    }

    assert_ne!(sim.status(0).unwrap().phase, Phase::Syncing);
}

#[test]
fn a_flood_of_small_questions_gets_a_bounded_answer() {
    let mut sim = old_subnet_of(4);
    let (cell, client) = (sim.install_probe(0, 2), sim.new_client());
    let batch = Arc::new(Batch::seal(0, &[sim.sign(&client, cell, "add", &[0; 16_000])], &[], &[]));
    sim.inject(3, 0, &PeerMessage::Batch(batch.clone()));
    sim.run_for(SECOND);
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    sim.meddle(move |sending| counted.update(|bytes| bytes + encode(&sending.message).len()));

    for question in [PeerMessage::FetchBatches(vec![batch.id()]), PeerMessage::FetchBlocks(Height(u64::MAX))]
    {
        (0..5000).for_each(|_| sim.inject(3, 0, &question));
        sim.run_for(SECOND);

        assert!((1 << 20..6 << 20).contains(&sent.get()), "{} bytes for {question:?}", sent.get());
        sent.set(0);
    }
}

#[test]
fn a_liars_full_blocks_get_no_votes_while_execution_is_far_behind() {
    let mut sim = subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.slow(0..4, WorkerKind::State, 150 * SECOND);
    sim.run_for(30 * SECOND);
    let (liar, before) = (sim.take_over(3), sim.status(0).unwrap().finalized);
    let (made, backed) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(false)));
    let (full, is_backed) = (made.clone(), backed.clone());
    sim.meddle(move |sending| match &mut sending.message {
        PeerMessage::Consensus(_, Message::Proposal(proposal)) if proposal.block.maker == liar.node.index => {
            proposal.block.payload.gas = BLOCK_GAS_MAX;
            *proposal = Proposal::sign(proposal.block.clone(), &liar);
            full.borrow_mut().insert(proposal.block.hash());
        }
        PeerMessage::Consensus(_, Message::Vote(vote)) if sending.from != 3 => {
            is_backed.update(|so_far| so_far || full.borrow().contains(&vote.ballot.block));
        }
        _ => {}
    });

    sim.run_for(60 * SECOND);

    assert!(!made.borrow().is_empty() && !backed.get());
    assert!(sim.status(0).unwrap().finalized > before.plus(30));
    sim.heal(0..4);
    sim.run_for(60 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 1);
}

#[test]
fn a_liar_that_only_claims_to_keep_up_does_not_hide_that_execution_lags() {
    let mut sim = subnet_of(4);
    sim.install_probe(0, 1);
    let spoil = |sending: &mut Sending| match (sending.from, &mut sending.message) {
        (3, PeerMessage::HeaderShare(signed)) => signed.share.0[47] ^= 1,
        (3, PeerMessage::Certificate(certificate)) => certificate.header.root.0[0] ^= 1,
        _ => {}
    };
    sim.meddle(spoil);
    sim.slow([0], WorkerKind::State, 150 * SECOND);
    sim.run_for(30 * SECOND);
    let payloads = Rc::new(RefCell::new(Vec::new()));
    let seen = payloads.clone();
    sim.meddle(move |sending| {
        spoil(sending);
        if let PeerMessage::Consensus(_, Message::Proposal(proposal)) = &sending.message
            && [1, 2].contains(&proposal.block.maker.0)
        {
            seen.borrow_mut().push(proposal.block.payload.clone());
        }
    });

    sim.run_for(30 * SECOND);

    assert!(!payloads.borrow().is_empty() && payloads.borrow().iter().all(|payload| payload.is_empty()));
}

#[test]
fn a_liar_cannot_keep_a_call_out_by_showing_it_in_batches_that_it_takes_back() {
    let mut sim = subnet_of(4);
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    let liar = sim.take_over(3);
    sim.kill([3]);
    let call = sim.sign(&client, cell, "add", &encode(&1u64));
    let mut salts = 0..;
    let mut show_and_take_back = |sim: &mut Sim| {
        // The beacon tells whom not to show it to just now.
        for node in 0..3 {
            let ranking = sim.status(node).unwrap().rounds.pop().unwrap().ranking;
            if ranking.first().is_some_and(|maker| usize::from(maker.0) != node) {
                let batch = Batch::seal(salts.next().unwrap(), std::slice::from_ref(&call), &[], &[]);
                sim.inject(3, node, &PeerMessage::Batch(Arc::new(batch.signed_by(&liar))));
            }
        }
        sim.run_for(70 * MILLISECOND);
        for salt in salts.by_ref().take(256) {
            let junk = PeerMessage::Batch(Arc::new(Batch::seal(salt, &[], &[], &[])));
            (0..3).for_each(|node| sim.inject(3, node, &junk));
        }
        sim.run_for(200 * MILLISECOND);
    };
    (0..10).for_each(|_| show_and_take_back(&mut sim));

    let ticket = sim.send(&client, call.clone());
    (0..60).for_each(|_| show_and_take_back(&mut sim));

    assert!(matches!(ticket.answer(), Some(Ok(_))));
}

/// The first few of seven nodes spread a call that nobody signed, attest to it, and vote for every block.
fn forged_call_runs_with(liars: usize) -> bool {
    let mut sim = subnet_of(7);
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    let mut bytes = sim.sign(&client, cell, "add", &encode(&1u64)).bytes().to_vec();
    bytes[0] ^= 1;
    let keys: Vec<_> = (0..liars).map(|liar| sim.take_over(liar)).collect();
    let forgery = Batch::seal(0, &[SignedCall::parse(bytes.into()).unwrap()], &[], &[]);
    let forgery = Arc::new(forgery.signed_by(&keys[0]));
    let made = Rc::new(RefCell::new(Vec::new()));
    let seen = made.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, Message::Proposal(proposal)) = &sending.message {
            seen.borrow_mut().push(proposal.vote().ballot);
        }
    });
    let tell_everyone =
        |sim: &mut Sim, liar, message| (0..7).for_each(|node| sim.inject(liar, node, &message));

    for liar in 0..liars {
        tell_everyone(&mut sim, liar, PeerMessage::Attest(vec![forgery.id()]));
        tell_everyone(&mut sim, liar, PeerMessage::Batch(forgery.clone()));
        tell_everyone(&mut sim, liar, PeerMessage::Attest(vec![forgery.id()]));
    }
    for _ in 0..500 {
        sim.run_for(10 * MILLISECOND);
        let ballots = made.take().into_iter().flat_map(|made| {
            [made, Ballot::finalize(made.height, made.block), Ballot::confirm(made.height, made.block)]
        });
        for ballot in ballots {
            for (liar, key) in keys.iter().enumerate() {
                tell_everyone(
                    &mut sim,
                    liar,
                    PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(key))),
                );
            }
        }
    }
    add(&mut sim, cell, 0) == 1
}

#[test]
fn it_takes_one_liar_too_many_to_have_a_forged_call_run() {
    assert!(!forged_call_runs_with(2));
    // A node that checks the batch for itself leaves it out, and then disagrees with those that ran it.
    let disagreed =
        |panic: Box<dyn Any + Send>| panic.downcast::<String>().is_ok_and(|it| it.contains("two headers"));
    assert!(catch_unwind(|| forged_call_runs_with(3)).unwrap_or_else(disagreed));
}
