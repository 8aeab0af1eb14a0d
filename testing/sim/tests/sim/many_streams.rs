//! Rules `streams.spread` and `streams.carriers`. A subnet with more busy streams than a maker carries. See `journal/carriers.md`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::{CellId, TenantId, decode, encode};
use tess_replica::{PeerMessage, TestLimits, Timing};
use tess_sim::{Count, Setup, Sim, Strategy, Streams};

use crate::neighbours::{PROBE, SHOP, move_in, whole_block};
use crate::poor_links::send_bytes;
use crate::stories::{SECOND, add_at};

/// Four subnets of 13. With one stream for each maker, they have carriers, and a stream's turn comes as often as among 76 subnets.
fn network(streams_per_maker: usize) -> Sim {
    Sim::new(Setup { subnets: 4, ..setup(streams_per_maker) })
}

pub(crate) fn setup(streams_per_maker: usize) -> Setup {
    let test_limits = TestLimits { streams_per_maker: Some(streams_per_maker), ..TestLimits::default() };
    Setup { test_limits, real_signatures: false, ..Setup::default() }
}

/// What a load on every stream came to.
#[derive(Debug)]
struct Crossings {
    p50: Duration,
    p99: Duration,
    /// How many slices were sealed by makers, and by carriers.
    makers_slices: usize,
    carried_slices: usize,
    /// Between subnets, and of previews.
    messages: usize,
    signatures_checked: u64,
}

/// For 5 seconds, each subnet sends 20 calls a second to each other one. Each must run once, and be answered.
fn cross(sim: &mut Sim, subnets: u16, prepare: impl FnOnce(&mut Sim)) -> Crossings {
    let cells: Vec<_> = (0..subnets).map(|subnet| sim.install_probe(subnet, 1)).collect();
    prepare(sim);
    cross_between(sim, &cells, 5 * SECOND, |_, _| ())
}

/// The same, with `meanwhile` before each of the 500 steps. The last answer must come within `grace` after them.
fn cross_between(
    sim: &mut Sim,
    cells: &[CellId],
    grace: Duration,
    mut meanwhile: impl FnMut(&mut Sim, usize),
) -> Crossings {
    let counts = Rc::new(Cell::new([0; 3]));
    let counted = counts.clone();
    let mut seen = BTreeSet::new();
    sim.meddle(move |sending| {
        let (kind, count) = match &sending.message {
            PeerMessage::Batch(batch) if seen.insert(batch.id()) => {
                (usize::from(batch.is_for_any_block()), batch.parcels().len())
            }
            PeerMessage::Stream(_) => (2, 1),
            _ => return,
        };
        counted.set(std::array::from_fn(|it| counted.get()[it] + if it == kind { count } else { 0 }));
    });

    let pairs = cells.iter().flat_map(|from| cells.iter().map(move |to| (*from, *to)));
    let pairs: Vec<_> = pairs.filter(|(from, to)| from != to).collect();
    let (mut open, mut waits, mut marks) = (Vec::new(), Vec::new(), Vec::new());
    for step in 0..500 + grace.as_millis() as usize / 10 {
        if step < 500 {
            meanwhile(sim, step);
            let client = sim.new_client();
            for (from, to) in pairs.iter().skip(step % 5).step_by(5) {
                open.push((sim.now(), sim.begin_call(&client, *from, "run", &add_at(*to))));
            }
        }
        // The first second, in which the streams start, is not counted.
        if step == 100 || step == 499 {
            marks.push((counts.take(), sim.counts()[Count::SignaturesChecked]));
        }
        sim.run_for(SECOND / 100);
        let answered = open.extract_if(.., |(_, call)| matches!(call.answer(), Some(Ok(_))));
        waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
    }

    assert_eq!(waits.len(), 100 * pairs.len());
    cells.iter().for_each(|cell| assert_eq!(sim.read(*cell, b"count"), Some(100 * (cells.len() as u64 - 1))));
    waits.sort();
    let [makers_slices, carried_slices, messages] = marks[1].0;
    let crossings = Crossings {
        p50: waits[waits.len() / 2],
        p99: waits[waits.len() * 99 / 100],
        makers_slices,
        carried_slices,
        messages,
        signatures_checked: marks[1].1 - marks[0].1,
    };
    println!("{crossings:.2?}");
    crossings
}

#[test]
fn carriers_bring_every_stream_to_every_block_for_under_half_of_the_checks_and_a_round_a_crossing() {
    let [by_makers, carried] =
        [3, 1].map(|streams_per_maker| cross(&mut network(streams_per_maker), 4, |_| ()));
    let both = format!("{carried:?} {by_makers:?}");

    // Four seconds are 80 blocks of 12 streams.
    assert!(carried.carried_slices > 80 * 12 * 3 / 4 && carried.makers_slices < 80 * 12 / 10, "{both}");
    let saved = by_makers.signatures_checked - carried.signatures_checked;
    assert!(saved > by_makers.makers_slices as u64 * 9 * 13 / 2, "{both}");
    assert!(carried.messages < by_makers.messages / 4, "{both}");
    assert!(carried.p50 < by_makers.p50 + SECOND / 10 && carried.p99 < by_makers.p99 + SECOND / 5, "{both}");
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

/// In rounds of 200 ms, makers bring at most 384 KiB each, which is 1.97 MB a second.
#[test]
fn a_subnet_with_long_rounds_takes_more_from_its_streams_than_makers_could_carry() {
    let timing = Timing { busy_pace: SECOND / 5, ..Timing::default() };
    let mut sim = Sim::new(Setup { subnets: 8, nodes: 7, timing, ..setup(25) });
    let cells =
        Vec::from_iter((0..8).map(|subnet| move_in(&mut sim, subnet, SHOP, whole_block(), &PROBE)[0]));
    let script = [Op::Reply(vec![0; 8_000]), Op::Add(1)];
    let bulk = vec![Op::Flood(Message::run(decode(&encode(&cells[0])).unwrap(), &script, 0), 5)];

    // Seven subnets send 2.8 MB a second, for 10 seconds.
    for _ in 0..100 {
        let client = sim.new_client();
        cells[1..].iter().for_each(|from| _ = sim.begin_call(&client, *from, "run", &bulk));
        sim.run_for(SECOND / 10);
    }
    sim.run_for(3 * SECOND);

    assert_eq!(sim.read(cells[0], b"count"), Some(100 * 7 * 5u64));
}

/// Carriers cost more for each round and a trip for each crossing, so a shortage of CPU is no reason to have them.
#[test]
fn light_streams_stay_with_the_makers_however_long_the_rounds_are() {
    let timing = Timing { busy_pace: SECOND / 5, ..Timing::default() };
    let mut sim = Sim::new(Setup { subnets: 5, nodes: 4, timing, ..setup(25) });

    assert_eq!(cross(&mut sim, 5, |_| ()).carried_slices, 0);
}

/// Seven subnets forward 5.25 MB of calls a second to one whose own clients want three times its gas, so that its rounds are long.
#[test]
fn an_overloaded_subnet_turns_new_calls_away_and_keeps_up_with_those_that_have_begun_elsewhere() {
    let mut sim = Sim::new(Setup { subnets: 8, nodes: 4, ..setup(25) });
    let cells =
        Vec::from_iter((0..8).map(|subnet| move_in(&mut sim, subnet, SHOP, whole_block(), &PROBE)[0]));
    let module = wat::parse_str(crate::overload::CELL).unwrap();
    let [costly, _] = move_in(&mut sim, 0, TenantId(2), whole_block(), &module);
    let script = [Op::Reply(Vec::new()), Op::Reply(vec![0; 15_000])];
    let buy = vec![Op::Forward(Message::run(decode(&encode(&cells[0])).unwrap(), &script, 0))];

    let (mut open, mut waits) = (Vec::new(), Vec::new());
    for step in 0..650 {
        if step < 500 {
            for node in (0..4).cycle().take(30) {
                let client = sim.new_client();
                sim.send_to(node, sim.sign(&client, costly, "burn", &[]));
            }
            let client = sim.new_client();
            open.extend(
                cells[1..].iter().map(|from| (sim.now(), sim.begin_call(&client, *from, "run", &buy))),
            );
        }
        sim.run_for(SECOND / 50);
        let answered = open.extract_if(.., |(_, call)| matches!(call.answer(), Some(Ok(_))));
        waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
    }

    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    assert!(open.is_empty() && p50 < SECOND * 5 / 4 && p99 < 3 * SECOND, "{p50:?} and {p99:?}");
}

/// Three subnets, whose streams to the first are carried by its nodes 1 and 2.
fn three_subnets(nodes: u8) -> (Sim, [CellId; 3]) {
    let mut sim = Sim::new(Setup { subnets: 3, nodes, ..setup(1) });
    let cells = [0, 1, 2].map(|subnet| sim.install_probe(subnet, 1));
    (sim, cells)
}

fn forgers(under_own_key: bool) -> Strategy {
    let streams = Streams::Forge { under_own_key };
    Strategy { streams, votes_on_sight: true, attests_on_sight: true, ..Strategy::HONEST }
}

#[test]
fn four_carriers_that_forge_slices_and_vouch_for_each_other_only_delay_their_streams() {
    for under_own_key in [false, true] {
        let (mut sim, cells) = three_subnets(13);
        sim.collude(&[0, 1, 2, 3], forgers(under_own_key));

        let crossings = cross_between(&mut sim, &cells, 5 * SECOND, |_, _| ());

        assert!(crossings.p99 < 2 * SECOND, "under their own key: {under_own_key}; {crossings:?}");
    }
}

/// The control: these forgeries do harm as soon as nothing stops them.
#[test]
fn one_forger_more_than_a_subnet_tolerates_stops_its_streams() {
    for under_own_key in [false, true] {
        let (mut sim, cells) = three_subnets(4);
        sim.collude(&[1, 2], forgers(under_own_key));
        (0..4).for_each(|node| sim.distrust(node));

        let is_stopped = |sim: &Sim, node| {
            let metrics = sim.status(node).into_iter().flat_map(|status| status.metrics);
            metrics.into_iter().any(|(name, _)| name.starts_with("tess_stream_stopped"))
        };
        let has_stopped = (0..400).any(|_| {
            let client = sim.new_client();
            cells[1..].iter().for_each(|from| _ = sim.begin_call(&client, *from, "run", &add_at(cells[0])));
            sim.run_for(SECOND / 20);
            [0, 3].into_iter().any(|node| is_stopped(&sim, node))
        });

        assert!(has_stopped, "under their own key: {under_own_key}");
    }
}

#[test]
fn other_nodes_carry_the_streams_of_carriers_that_have_crashed() {
    let (mut sim, cells) = three_subnets(13);

    let crossings = cross_between(&mut sim, &cells, 5 * SECOND, |sim, step| {
        if step == 50 {
            sim.kill([0, 1, 2, 3]);
        }
    });

    assert!(crossings.makers_slices < crossings.carried_slices / 5, "{crossings:?}");
    assert!(crossings.p99 < SECOND, "{crossings:?}");
}

/// Rule `epoch.slices`. A replay meets true and false slices of epochs whose keys no node has any more, and must come to the same state.
#[test]
fn carried_slices_run_once_across_handovers_at_both_ends_and_a_power_cut() {
    let (mut sim, cells) = three_subnets(4);
    sim.collude(&[2], forgers(false));

    cross_between(&mut sim, &cells, 30 * SECOND, |sim, step| match step {
        100 => _ = sim.begin_handover(1, Some(&[4])),
        150 => _ = sim.begin_handover(2, None),
        300 => {
            assert!([1, 2].into_iter().all(|source| sim.known_epoch(0, source).0 == 1));
            sim.power_off(0..4);
            sim.start(0..4);
        }
        450 => _ = sim.begin_handover(0, None),
        _ => {}
    });

    assert_eq!(sim.known_epoch(4 * 2, 0).0, 1);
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
