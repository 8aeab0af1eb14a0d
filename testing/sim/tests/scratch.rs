#![allow(warnings)]
use probe::Op;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Message, Proposal};
use tess_protocol::{CellId, CertifiedSlice, Endorsement, NodeIndex, NodeSet, decode, encode};
use tess_replica::{PeerMessage, StreamMessage};
use tess_sim::{Lie, Sending, Setup, Sim, Strategy, Streams, WorkerKind};
use tess_state::Witness;

const SECOND: Duration = Duration::from_secs(1);
fn overhear(sim: &mut Sim) -> Rc<RefCell<Vec<StreamMessage>>> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let heard = messages.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Stream(message) = &sending.message {
            heard.borrow_mut().push(message.clone());
        }
    });
    messages
}
fn waits_beside_bulk(sim: &mut Sim, here: CellId, there: CellId, copies: u32) -> Vec<Duration> {
    let script = [probe::Op::Reply(vec![0; 8_000]), probe::Op::Add(0)];
    let bulk =
        vec![probe::Op::Flood(probe::Message::run(decode(&encode(&there)).unwrap(), &script, 0), copies)];
    let (mut open, mut waits) = (Vec::new(), Vec::new());
    for step in 0..3_000 {
        if step % 5 == 0 && step < 1_000 {
            let client = sim.new_client();
            open.push((sim.now(), sim.begin_call(&client, here, "run", &add_at(there))));
            sim.begin_call(&client, here, "run", &bulk);
        }
        if step > 1100 && open.is_empty() { break; }
        sim.run_for(SECOND / 100);
        let answered = open.extract_if(.., |(_, call)| matches!(call.answer(), Some(Ok(_))));
        waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
    }
    waits.sort();
    waits
}
pub(crate) fn metric(sim: &Sim, node: usize, name: &str) -> u64 {
    let metrics = sim.status(node).unwrap().metrics;
    metrics.into_iter().find_map(|(known, value)| (known == name).then_some(value)).unwrap_or(0)
}
pub(crate) fn add_at(cell: CellId) -> Vec<Op> {
    vec![Op::Forward(probe::Message::new(decode(&encode(&cell)).unwrap(), "add", encode(&1u64), 0))]
}

#[test]
fn go() {
    let n = |k: &str| std::env::var(k).unwrap().parse::<u64>().unwrap();
    let (seed, case) = (n("SEED"), n("CASE"));
    let mut sim = Sim::new(Setup { seed, subnets: 2, real_signatures: false, ..Setup::default() });
    let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
    let heard = overhear(&mut sim);
    let taken = |sim: &Sim| metric(sim, 13, "tess_finalized_bytes_total");
    let before = taken(&sim);
    if case == 1 || case == 2 {
        sim.collude(&[17, 18, 19, 20], Strategy::STARVE);
        sim.collude(if case == 2 { &[0, 1, 2, 3] } else { &[] }, Strategy::STARVE);
    }
    let waits = waits_beside_bulk(&mut sim, here, there, if case == 3 { 0 } else if case == 4 { 3 } else { 10 });
    let size = |message| match message {
        StreamMessage::Slice(slice) if slice.endorsement.header.subnet == here.subnet => slice.size(),
        _ => 0,
    };
    let ratio = heard.take().into_iter().map(size).sum::<usize>() as f64 / (taken(&sim) - before) as f64;
    println!("RESULT {} {case} {seed} {ratio:.2} {:.2} {:.2}", std::env::var("OPT").unwrap(), waits[100].as_secs_f64(), waits[198].as_secs_f64());
}
