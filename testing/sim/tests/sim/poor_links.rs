//! Streams over links that are thin or cut.

use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::{CellId, NodeIndex, NodeSet, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim};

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

/// Rule `admission.window`. The stream needs blocks to be quick, and the calls alone would fill each one with gas.
#[test]
fn a_flood_of_new_calls_gives_way_to_a_stream_that_falls_behind() {
    let mut sim = Sim::new(two_subnets_of(4));
    let (there, here, costly) =
        (sim.install_probe(0, 1), sim.install_probe(1, 1), sim.install_costly_cell(1));
    let burst = encode(&Vec::from_iter((0..2).map(|_| Op::Add(1))));
    let (message, mut gas_before) = (encode(&vec![send_bytes(here, 15_000)]), 0);
    for tick in 0..2_400 {
        let client = sim.new_client();
        sim.send_to(tick % 4, sim.sign(&client, there, "run", &message));
        for _ in 0..8 {
            let client = sim.new_client();
            sim.send_to(4 + tick % 4, sim.sign(&client, costly, "burn", &[]));
        }
        sim.run_for(SECOND / 200);
        if tick % 200 == 0 {
            let gas = sim.metric(4, "tess_gas_total");
            eprintln!(
                "DBG {:?} {:?} gas {} {}",
                sim.status(0).unwrap().backlogs,
                sim.status(4).unwrap().executed,
                (gas - gas_before) / 1_000_000,
                burst.len()
            );
            gas_before = gas;
        }
    }
    let (client, began) = (sim.new_client(), sim.now());
    let call = sim.begin_call(&client, there, "run", &add_at(here));
    sim.run_until(60 * SECOND, |_| matches!(call.answer(), Some(Ok(_))));
    eprintln!("DBG {:?}", sim.now().since(began));
}
