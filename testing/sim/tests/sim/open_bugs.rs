//! Each test states what should hold, and is expected to fail while its bug is open.

use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::{CellId, NodeIndex, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim};

use crate::stories::{SECOND, add_at};

fn of_four(subnets: u16) -> Setup {
    Setup { subnets, nodes: 4, real_signatures: false, ..Setup::default() }
}

fn begin(sim: &mut Sim, cell: CellId, op: Op) {
    let client = sim.new_client();
    sim.begin_call(&client, cell, "run", &vec![op]);
}

/// Sends the other probe so many bytes, which it ignores.
pub(crate) fn send_bytes(to: CellId, bytes: usize) -> Op {
    let script = encode(&vec![Op::Reply(Vec::new()), Op::Reply(vec![0; bytes])]);
    Op::Send(Message::new(decode(&encode(&to)).unwrap(), "run", script, 0))
}

#[test]
#[should_panic(expected = "bug 708")]
fn a_streams_backlog_does_not_stop_the_calls_of_a_subnet_with_thin_links() {
    let longest_wait = |messages| {
        let mut sim = Sim::new(of_four(2));
        let (there, here) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
        sim.isolate(0..4);
        for _ in 0..messages {
            begin(&mut sim, there, send_bytes(here, 15_000));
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
#[should_panic(expected = "bug 710")]
fn a_stream_moves_whichever_four_of_its_sixteen_links_are_cut() {
    let crosses = |shift: usize| {
        let mut sim = Sim::new(of_four(2));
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
