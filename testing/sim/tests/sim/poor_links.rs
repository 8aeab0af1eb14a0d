//! Streams over links that are thin or cut.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::{CellId, NodeIndex, NodeSet, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Sending, Setup, Sim};

use crate::stories::{SECOND, add_at};

fn two_subnets_of(nodes: u8) -> Setup {
    Setup { subnets: 2, nodes, real_signatures: false, ..Setup::default() }
}

/// Sends the other probe so many bytes, which it ignores.
pub(crate) fn send_bytes(to: CellId, bytes: usize) -> Op {
    let script = encode(&vec![Op::Reply(Vec::new()), Op::Reply(vec![0; bytes])]);
    Op::Send(Message::new(decode(&encode(&to)).unwrap(), "run", script, 0))
}

#[test]
fn a_streams_backlog_does_not_stop_the_calls_of_a_subnet_with_thin_links() {
    let longest_wait = |messages| {
        let mut sim = Sim::new(two_subnets_of(4));
        let (there, here) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
        sim.isolate(0..4);
        for _ in 0..messages {
            let client = sim.new_client();
            sim.begin_call(&client, there, "run", &vec![send_bytes(here, 15_000)]);
            sim.run_for(SECOND / 25);
        }
        sim.run_for(2 * SECOND);
        sim.calm(LinkModel { link_mbit_s: 5, ..LinkModel::default() });
        sim.heal(0..8);
        let (end, mut longest) = (sim.now() + 60 * SECOND, Duration::ZERO);
        while sim.now() < end {
            let (client, began) = (sim.new_client(), sim.now());
            let call = sim.begin_call(&client, here, "add", &1u64);
            sim.run_until(60 * SECOND, |_| matches!(call.answer(), Some(Ok(_))));
            longest = longest.max(sim.now().since(began));
        }
        longest
    };

    assert!(longest_wait(0) < SECOND);
    assert!(longest_wait(100) < 5 * SECOND, "bug 708");
}

#[test]
fn a_stream_moves_whichever_four_of_its_sixteen_links_are_cut() {
    let crosses = |shift: usize| {
        let mut sim = Sim::new(two_subnets_of(4));
        let (here, there, client) = (sim.install_probe(0, 1), sim.install_probe(1, 1), sim.new_client());
        sim.call::<u64>(here, "run", &add_at(there));
        sim.run_for(5 * SECOND);
        sim.meddle(move |sending| {
            if let PeerMessage::Stream(_) = sending.message {
                sending.to = sending.to.without(NodeIndex(((sending.from + shift) % 4) as u8));
            }
        });
        let call = sim.begin_call(&client, here, "run", &add_at(there));
        sim.run_until(60 * SECOND, |_| matches!(call.answer(), Some(Ok(_))))
    };

    assert!(crosses(2));
    assert!(crosses(0), "bug 710");
}

#[test]
fn one_link_between_two_subnets_is_found_and_kept() {
    let mut sim = Sim::new(two_subnets_of(7));
    let (here, there, client) = (sim.install_probe(0, 1), sim.install_probe(1, 1), sim.new_client());
    sim.meddle(|sending| {
        if let PeerMessage::Stream(_) = sending.message {
            // The link joins node 1 of the first subnet to node 5 of the second.
            let is_reached = |to: &NodeIndex| [(1, 5), (7 + 5, 1)].contains(&(sending.from, to.0));
            sending.to = NodeSet::from_iter(sending.to.iter().filter(is_reached));
        }
    });

    for limit in [90, 10, 10] {
        let call = sim.begin_call(&client, here, "run", &add_at(there));
        assert!(sim.run_until(limit * SECOND, |_| matches!(call.answer(), Some(Ok(_)))));
        sim.run_for(30 * SECOND);
    }
}

/// No block of this node's is ever in time, and other calls keep its subnet's rounds quick.
fn is_answered_beside_a_far_node(sim: &mut Sim, busy: CellId, is_answered: impl Fn() -> bool) -> bool {
    (0..600).any(|_| {
        let client = sim.new_client();
        sim.begin_call(&client, busy, "add", &1u64);
        sim.run_for(SECOND / 40);
        is_answered()
    })
}

fn hold_proposal(sending: &mut Sending, far: usize) {
    if sending.from == far
        && matches!(sending.message, PeerMessage::Consensus(_, tess_consensus::Message::Proposal(_)))
    {
        sending.held_for = 2 * SECOND;
    }
}

/// Bug 4051.
#[test]
fn one_link_is_enough_though_the_node_at_its_end_wins_no_turn() {
    for far in [0, 4] {
        let mut sim = Sim::new(two_subnets_of(4));
        let (cells, client) = ([sim.install_probe(0, 1), sim.install_probe(1, 1)], sim.new_client());
        sim.meddle(move |sending| {
            hold_proposal(sending, far);
            if matches!(sending.message, PeerMessage::Stream(_)) {
                let is_reached = |to: &NodeIndex| sending.from % 4 == 0 && to.0 == 0;
                sending.to = NodeSet::from_iter(sending.to.iter().filter(is_reached));
            }
        });

        for _ in 0..2 {
            let call = sim.begin_call(&client, cells[0], "run", &add_at(cells[1]));
            let is_answered = || matches!(call.answer(), Some(Ok(_)));
            assert!(is_answered_beside_a_far_node(&mut sim, cells[far / 4], is_answered), "node {far}");
        }
    }
}

/// Bug 4050.
#[test]
fn a_batch_whose_copies_were_lost_is_sent_again_by_a_node_that_wins_no_turn() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);
    let (lost, are_named) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(0)));
    let (seen, named) = (lost.clone(), are_named.clone());
    sim.meddle(move |sending| {
        hold_proposal(sending, 0);
        let mut lost = seen.borrow_mut();
        match &sending.message {
            PeerMessage::Batch(batch) if sending.from == 0 => {
                if lost.is_empty() {
                    lost.push((batch.id(), sending.at));
                }
                if lost[0].0 == batch.id() && sending.at.since(lost[0].1) < SECOND / 2 {
                    sending.to = NodeSet::EMPTY;
                }
            }
            PeerMessage::Consensus(_, tess_consensus::Message::Proposal(it)) if sending.from != 0 => {
                *named.borrow_mut() +=
                    lost.iter().filter(|(id, _)| it.block.payload.batches.contains(id)).count()
            }
            _ => {}
        }
    });

    assert!(is_answered_beside_a_far_node(&mut sim, cell, || *are_named.borrow() > 0), "{:?}", lost.borrow());
}
