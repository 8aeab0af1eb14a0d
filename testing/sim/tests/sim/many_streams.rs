//! Rule `streams.spread`. A subnet with more busy streams than one block takes from. See `journal/many-subnets.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tess_replica::{PeerMessage, TestLimits, Timing};
use tess_sim::{Setup, Sim, Strategy, Streams};

use crate::poor_links::send_bytes;
use crate::stories::{SECOND, add_at};

/// Four subnets of 13. With one stream for each block, a stream's turn comes as often as among 76 subnets.
fn network(streams_per_block: usize) -> Sim {
    let test_limits = TestLimits { streams_per_block: Some(streams_per_block), ..TestLimits::default() };
    Sim::new(Setup { subnets: 4, test_limits, real_signatures: false, ..Setup::default() })
}

/// What a load on every stream came to.
#[derive(Debug)]
struct Crossings {
    p50: Duration,
    p99: Duration,
    slices_per_block: f64,
    messages_per_block: f64,
}

/// For 5 seconds, each subnet sends 20 calls a second to each other one. Each must run once, and be answered.
fn cross(sim: &mut Sim, subnets: u16, prepare: impl FnOnce(&mut Sim)) -> Crossings {
    let cells: Vec<_> = (0..subnets).map(|subnet| sim.install_probe(subnet, 1)).collect();
    prepare(sim);
    let counts = Rc::new(Cell::new((0, 0, 0)));
    let counted = counts.clone();
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::Batch(batch) if !batch.parcels().is_empty() => counted
            .update(|(blocks, slices, messages)| (blocks + 1, slices + batch.parcels().len(), messages)),
        PeerMessage::Stream(_) => counted.update(|(blocks, slices, messages)| (blocks, slices, messages + 1)),
        _ => {}
    });

    let pairs = cells.iter().flat_map(|from| cells.iter().map(move |to| (*from, *to)));
    let pairs: Vec<_> = pairs.filter(|(from, to)| from != to).collect();
    let (mut open, mut waits, mut busy) = (Vec::new(), Vec::new(), (0, 0, 0));
    for step in 0..1_000 {
        if step < 500 {
            let client = sim.new_client();
            for (from, to) in pairs.iter().skip(step % 5).step_by(5) {
                open.push((sim.now(), sim.begin_call(&client, *from, "run", &add_at(*to))));
            }
            // The first second, in which the streams start, is not counted.
            busy = if step == 100 { counts.take() } else { counts.get() };
        }
        sim.run_for(SECOND / 100);
        let answered = open.extract_if(.., |(_, call)| matches!(call.answer(), Some(Ok(_))));
        waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
    }

    assert_eq!(waits.len(), 100 * pairs.len());
    cells.iter().for_each(|cell| assert_eq!(sim.read(*cell, b"count"), Some(100 * (cells.len() as u64 - 1))));
    waits.sort();
    let (blocks, slices, messages) = busy;
    let crossings = Crossings {
        p50: waits[waits.len() / 2],
        p99: waits[waits.len() * 99 / 100],
        slices_per_block: slices as f64 / f64::from(blocks),
        messages_per_block: f64::from(messages) / f64::from(blocks),
    };
    println!("{crossings:.2?}");
    crossings
}

#[test]
fn spreading_streams_over_three_blocks_saves_most_of_their_cost_for_under_three_rounds_a_crossing() {
    let [whole, spread] = [3, 1].map(|streams_per_block| cross(&mut network(streams_per_block), 4, |_| ()));

    assert!(spread.slices_per_block < whole.slices_per_block / 2.0, "{spread:?} {whole:?}");
    assert!(spread.messages_per_block < whole.messages_per_block / 4.0, "{spread:?} {whole:?}");
    assert!(spread.p50 < whole.p50 + 5 * Timing::default().busy_pace, "{spread:?} {whole:?}");
    assert!(spread.p99 < whole.p99 + 6 * Timing::default().busy_pace, "{spread:?} {whole:?}");
}

/// The liars are partners of honest nodes at every source, so only five makers in 13 can carry a stream.
#[test]
fn a_stream_whose_turn_was_wasted_does_not_wait_for_its_next() {
    for late_ms in [40, 100, 5_000] {
        let strategy = Strategy { streams: Streams::Starve { late_ms }, ..Strategy::STARVE };
        let collude = |sim: &mut Sim| {
            for subnet in 0..4 {
                sim.collude(&[0, 1, 2, 3].map(|liar| 13 * subnet + (4 * subnet + liar) % 13), strategy);
            }
        };

        let crossings = cross(&mut network(1), 4, collude);

        assert!(crossings.p99 < 2 * SECOND, "{late_ms} ms late: {crossings:?}");
    }
}

/// Bug 719.
#[test]
fn a_busy_stream_closes_no_link_between_honest_lone_nodes() {
    let mut sim = Sim::new(Setup { subnets: 2, nodes: 1, real_signatures: false, ..Setup::default() });
    let cells = [0, 1].map(|subnet| sim.install_probe(subnet, 1));
    for sent in 0..60 * 70 {
        let client = sim.new_client();
        sim.begin_call(&client, cells[sent % 2], "run", &vec![send_bytes(cells[1 - sent % 2], 100)]);
        sim.run_for(SECOND / 60);
    }

    let closed = tess_sim::take_probe_counts().remove("peers: a link is closed for being over its budget");
    assert_eq!(closed, None);
}
