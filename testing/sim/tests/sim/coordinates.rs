//! Rules `batches.coordinates` and `keys.tables`. The other stories check signatures one by one, and so use neither.
#![cfg(target_arch = "x86_64")]

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tess_crypto::{BatchLibrary, Coordinates, SignatureBatch};
use tess_failpoints::Failpoint;
use tess_protocol::{Batch, BatchId, CellId, NodeSet, SignedCall, encode};
use tess_replica::PeerMessage;
use tess_sim::{Lie, Setup, Sim};

use crate::stories::{SECOND, add, add_at, assert_reached};

/// The x of each call's R, key and pass.
type Given = Vec<[[u8; 32]; 3]>;

const CALLS_IN_BATCH: usize = 12;
/// The order of the curve's field, least significant byte first.
const P: [u8; 32] = {
    let mut p = [0xff; 32];
    (p[0], p[31]) = (0xed, 0x7f);
    p
};

/// Nodes are short of CPU, so they send coordinates.
fn network(subnets: u16, nodes: u8) -> Sim {
    let failpoint = Some(Failpoint::OwnEquations);
    Sim::new(Setup { subnets, nodes, failpoint, is_crowded: true, ..Setup::default() })
}

/// P plus `x` times `sign`.
fn from_p(sign: i16, x: [u8; 32]) -> [u8; 32] {
    let mut carry = 0;
    std::array::from_fn(|place| {
        let sum = i16::from(P[place]) + sign * i16::from(x[place]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}

const LIES: usize = 10;

/// What a liar sends in place of the true coordinates.
fn falsified(lie: usize, mut given: Given) -> Option<Given> {
    let mut each =
        |change: fn([u8; 32]) -> [u8; 32]| given.iter_mut().flatten().for_each(|x| *x = change(*x));
    match lie % LIES {
        0 => {}
        1 => return None,
        // The negated point is on the curve too.
        2 => each(|x| from_p(-1, x)),
        // The same number, but its bytes have the other parity.
        3 => each(|x| from_p(1, x)),
        4 => each(|_| [0xff; 32]),
        5 => given[0][0][7] ^= 1,
        6 => given.rotate_left(1),
        7 => given.iter_mut().for_each(|it| it.swap(0, 1)),
        8 => _ = given.pop(),
        _ => given.push(given[0]),
    }
    Some(given)
}

fn new_calls(sim: &mut Sim, cell: CellId) -> Vec<SignedCall> {
    let mut call = || {
        let client = sim.new_client();
        sim.sign(&client, cell, "add", &encode(&1u64))
    };
    Vec::from_iter((0..CALLS_IN_BATCH).map(|_| call()))
}

/// Each honest node is told another story, and the stories move on with `turn`.
fn tell_apart(
    sim: &mut Sim,
    liar: usize,
    honest: Range<usize>,
    turn: usize,
    (batch, given): (BatchId, Given),
) {
    for node in honest {
        if let Some(given) = falsified(turn + node, given.clone()) {
            sim.inject(liar, node, &PeerMessage::Coordinates(batch, given));
        }
    }
}

/// A liar's batch of good calls must run everywhere. If one node refused it, that node would compute another root.
#[test]
fn false_coordinates_of_good_calls_part_no_nodes_and_delay_no_call() {
    for (nodes, faults) in [(4, 1), (13, 4)] {
        let mut sim = network(1, nodes as u8);
        let cell = sim.install_probe(0, 1);
        let sent = Rc::new(RefCell::new(Vec::new()));
        let noted = sent.clone();
        sim.meddle(move |sending| {
            if let PeerMessage::Coordinates(batch, given) = &sending.message {
                noted.borrow_mut().push((sending.from, *batch, given.clone()));
                if sending.from < faults {
                    sending.to = NodeSet::EMPTY;
                }
            }
        });

        let (mut count, mut lies) = (0, 0);
        for round in 0..3 * LIES {
            for node in [round % faults, faults] {
                let calls = new_calls(&mut sim, cell);
                sim.send_as_stranger(node, calls);
            }
            count += 2 * CALLS_IN_BATCH as u64;
            for _ in 0..200 {
                sim.run_for(SECOND / 1000);
                for (author, batch, given) in sent.take() {
                    // They also speak of the batches of others.
                    let liar = if author < faults { author } else { round % faults };
                    lies += usize::from(author < faults);
                    tell_apart(&mut sim, liar, faults..nodes, lies, (batch, given));
                }
            }
        }
        sim.run_for(SECOND);

        assert!(lies >= LIES, "only {lies} of the liars' batches had coordinates");
        assert_eq!(sim.read(cell, b"count"), Some(count));
        assert!((0..nodes).all(|node| sim.metric(node, "tess_states_distrusted_total") == 0));
    }
    assert_reached_with_avx2(&["coordinates: a true one is used", "coordinates: a false one is replaced"]);
}

/// The forgery keeps the R and the key of a good call, so those coordinates are true.
#[test]
fn no_coordinates_make_a_forged_call_run() {
    for turn in 0..LIES {
        let mut sim = network(1, 4);
        let cell = sim.install_probe(0, 1);
        let liar = sim.take_over(0);
        let mut calls = new_calls(&mut sim, cell);
        let mut signatures = SignatureBatch::with_library(BatchLibrary::Own);
        calls
            .iter()
            .for_each(|it| signatures.push(it.sender(), SignedCall::NAMESPACE, &it.id().0.0, it.signature()));
        let found = signatures.coordinates_or_forged().unwrap();
        let given = Given::from_iter(found.into_iter().map(|Coordinates { r, key }| [r, key, [0; 32]]));
        let mut bytes = calls[0].bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        calls[0] = SignedCall::parse(bytes.into()).unwrap();
        let batch = Arc::new(Batch::seal(0, &calls, &[], &[]).signed_by(&liar));
        let (id, was_named) = (batch.id(), Rc::new(RefCell::new(false)));
        let noted = was_named.clone();
        sim.meddle(move |sending| {
            if let PeerMessage::Consensus(_, tess_consensus::Message::Proposal(it)) = &sending.message {
                *noted.borrow_mut() |= it.block.payload.batches.contains(&id);
            }
        });

        (1..4).for_each(|node| sim.inject(0, node, &PeerMessage::Batch(batch.clone())));
        tell_apart(&mut sim, 0, 1..4, turn, (id, given));
        (1..4).for_each(|node| sim.inject(0, node, &PeerMessage::Attest(vec![id])));
        sim.run_for(2 * SECOND);

        assert!(*was_named.borrow(), "the story needs a block with that batch");
        assert_eq!(add(&mut sim, cell, 1), 1);
        assert!((1..4).all(|node| sim.metric(node, "tess_states_distrusted_total") == 0));
    }
    assert_reached_with_avx2(&["coordinates: a true one is used"]);
}

/// Votes, batches and endorsements are checked from tables, and the liars' are often false.
#[test]
fn members_whose_keys_have_tables_can_forge_nothing() {
    for lie in [Lie::Corrupt, Lie::Equivocate, Lie::Forge] {
        let mut sim = network(2, 4);
        let (near, far) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
        sim.lie([0, 4], lie);

        for count in 1..=10 {
            assert_eq!(sim.call::<u64>(near, "run", &add_at(far)), count);
        }

        assert_eq!(add(&mut sim, far, 0), 10);
        assert_reached_with_avx2(&["keys: tables prove a signature"]);
    }
}

fn assert_reached_with_avx2(probes: &[&str]) {
    if is_x86_feature_detected!("avx2") {
        assert_reached(probes);
    }
}
