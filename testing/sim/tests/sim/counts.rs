//! Upper bounds on the work of an empty round, a hold and a buy across subnets, so that CI sees a change that adds some.
//!
//! Each test prints its counts beside their bounds (`--no-capture`). A change that lowers one should lower its bound too.

use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::{CellId, Verdict, decode, encode};
use tess_replica::Timing;
use tess_sim::{Count, LinkModel, Setup, Sim};

/// For each node: in one round, for one hold, and for one buy. The last two are what calls add to empty rounds, at
/// [`CALLS_PER_S`]. A buy's are the sum of a node's in each subnet.
const BOUNDS: [(Count, [f64; 3]); Count::ALL.len()] = [
    (Count::Messages, [53.0, 0.22, 0.38]),
    (Count::Writes, [38.0, 0.05, 0.2]),
    (Count::Bytes, [8_900.0, 230.0, 960.0]),
    (Count::Polls, [13.5, 0.13, 0.17]),
    (Count::Syncs, [3.05, 0.005, 0.005]),
    (Count::SignaturesMade, [3.1, 0.01, 0.015]),
    (Count::SignaturesChecked, [20.5, 0.45, 1.2]),
    (Count::ThresholdOperations, [2.4, 0.005, 0.005]),
    (Count::TrieNodesHashed, [3.0, 6.0, 11.0]),
    (Count::RowsRead, [20.0, 7.3, 20.0]),
];

/// The shortest wait, the median and the 99th percentile, in one-way trips. They include waits for the next block.
const HOLD_TRIPS: [f64; 3] = [5.5, 7.3, 9.5];
/// The same, with the mean in place of the median, which differs more from one start to another.
const BUY_TRIPS: [f64; 3] = [16.0, 19.9, 23.5];

const TRIP: Duration = Duration::from_millis(15);
const NODES: u8 = 13;
const CELLS: u32 = 8;
const CALLS_PER_S: u32 = 1000;
const MEASURED: Duration = Duration::from_secs(2);

type PerCount = [f64; Count::ALL.len()];

#[test]
fn an_empty_round_keeps_to_its_counts() {
    assert_within("an empty round", rows(0, empty_round(1)));
}

#[test]
fn a_hold_keeps_to_its_counts() {
    let (counts, _) = calls(network(1), 1, MEASURED, hold);
    assert_within("a hold", rows(1, counts));
}

/// The slowest hundredth of a shorter run would be the calls of one round.
#[test]
fn a_hold_keeps_to_its_trips() {
    let (_, trips) = calls(network(1), 1, 4 * MEASURED, hold);
    let median = ("median", trips[trips.len() / 2]);
    assert_within("a hold", trip_rows(&trips, median, HOLD_TRIPS).into_iter());
}

#[test]
fn a_buy_across_subnets_keeps_to_its_counts() {
    let (counts, _) = calls(network(2), 2, MEASURED, buy);
    assert_within("a buy", rows(2, counts));
}

/// At one pace, the start fixes how the two subnets' rounds lie against each other, and that moves the median by three trips.
/// So the second subnet loses one round in 20, and the buys meet every phase equally often.
#[test]
fn a_buy_across_subnets_keeps_to_its_trips() {
    let (mut sim, second) = (network(2), usize::from(NODES)..2 * usize::from(NODES));
    sim.kill(second.clone());
    sim.set_timing(steady(Timing::default().busy_pace * 20 / 19));
    sim.start(second);

    let (_, trips) = calls(sim, 2, 4 * MEASURED, buy);

    let mean = ("mean", trips.iter().sum::<f64>() / trips.len() as f64);
    assert_within("a buy", trip_rows(&trips, mean, BUY_TRIPS).into_iter());
}

fn hold(section: CellId, _: CellId, seat: u32) -> (CellId, Vec<Op>) {
    (section, write_seat(seat).to_vec())
}

fn buy(wallet: CellId, section: CellId, seat: u32) -> (CellId, Vec<Op>) {
    let section = decode(&encode(&section)).unwrap();
    let sale = Message::run(section, &write_seat(seat), 0).then(&write_seat(seat));
    (wallet, vec![Op::Add(1), Op::Forward(sale)])
}

/// Stands in for a handler of Gatehouse's, which reads a row and writes it back.
fn write_seat(seat: u32) -> [Op; 2] {
    [Op::Get(encode(&seat)), Op::Put(encode(&seat), vec![1; 40])]
}

/// Every trip takes the same time, and workers and disks take none.
fn network(subnets: u16) -> Sim {
    let trip_us = TRIP.as_micros() as u64;
    let link_model = LinkModel {
        latency_us: trip_us..=trip_us,
        work_us: 0..=0,
        link_mbit_s: 10_000,
        ..LinkModel::default()
    };
    let timing = steady(Timing::default().busy_pace);
    Sim::new(Setup { subnets, nodes: NODES, link_model, timing, real_signatures: false, ..Setup::default() })
}

/// Idle rounds keep the busy pace, to compare with.
fn steady(pace: Duration) -> Timing {
    Timing { busy_pace: pace, idle_pace: pace, ..Timing::default() }
}

/// What `play` adds to each count, divided by the nodes of one subnet, and how many rounds it takes.
fn measure(sim: &mut Sim, play: impl FnOnce(&mut Sim)) -> (PerCount, f64) {
    let (before, height) = (sim.counts(), sim.status(0).unwrap().notarized);
    play(sim);
    let added = Count::ALL.map(|count| (sim.counts()[count] - before[count]) as f64 / f64::from(NODES));
    (added, sim.status(0).unwrap().notarized.above(height) as f64)
}

fn empty_round(subnets: u16) -> PerCount {
    let mut sim = network(subnets);
    sim.run_for(Duration::from_secs(2));
    let (counts, rounds) = measure(&mut sim, |sim| sim.run_for(MEASURED));
    counts.map(|count| count / rounds)
}

/// Each call is a new client's. `call` chooses its cell and script, given a cell of the first subnet, one of the last, and a seat.
/// Returns the counts for one call, and all waits in trips, shortest first.
fn calls(
    mut sim: Sim,
    subnets: u16,
    measured: Duration,
    call: impl Fn(CellId, CellId, u32) -> (CellId, Vec<Op>),
) -> (PerCount, Vec<f64>) {
    let round = empty_round(subnets);
    let cells: Vec<Vec<_>> = (0..subnets)
        .map(|subnet| (1..=CELLS).map(|number| sim.install_probe(subnet, number)).collect())
        .collect();
    let (mut open, mut trips, mut seat) = (Vec::new(), Vec::new(), 0);
    let mut load = |sim: &mut Sim, time: Duration| {
        trips.clear();
        for _ in 0..(time * CALLS_PER_S).as_secs() {
            seat += 1;
            let place = (seat % CELLS) as usize;
            let (cell, script) = call(cells[0][place], cells[cells.len() - 1][place], seat);
            let client = sim.new_client();
            open.push((sim.now(), sim.begin_call(&client, cell, "run", &script)));
            sim.run_for(Duration::from_secs(1) / CALLS_PER_S);
            for (sent, ticket) in open.extract_if(.., |(_, ticket)| ticket.answer().is_some()) {
                assert!(matches!(sim.wait(&ticket).verdict, Verdict::Replied(_)), "{:?}", ticket.answer());
                trips.push(sim.now().since(sent).div_duration_f64(TRIP));
            }
        }
    };
    load(&mut sim, Duration::from_secs(1));
    let (mut counts, rounds) = measure(&mut sim, |sim| load(sim, measured));
    let sent = (measured * CALLS_PER_S).as_secs_f64();
    assert!(trips.len() as f64 > sent * 0.95, "{} calls were answered", trips.len());
    counts
        .iter_mut()
        .zip(round)
        .for_each(|(count, each_round)| *count = (*count - each_round * rounds) / sent);
    trips.sort_by(f64::total_cmp);
    (counts, trips)
}

/// A name, a figure and its bound.
type Row = (String, f64, f64);

fn rows(column: usize, counts: PerCount) -> impl Iterator<Item = Row> {
    BOUNDS
        .into_iter()
        .map(move |(count, bounds)| (format!("{count:?}"), counts[count as usize], bounds[column]))
}

fn trip_rows(trips: &[f64], typical: (&str, f64), bounds: [f64; 3]) -> [Row; 3] {
    let figures = [("least", trips[0]), typical, ("p99", trips[trips.len() * 99 / 100])];
    [0, 1, 2].map(|row| (format!("Trips, {}", figures[row].0), figures[row].1, bounds[row]))
}

fn assert_within(subject: &str, rows: impl Iterator<Item = Row>) {
    let mut over = Vec::new();
    println!("{subject:<20} {:>10} {:>10}", "count", "bound");
    for (name, count, bound) in rows {
        println!("{name:<20} {count:>10.3} {bound:>10.3}");
        over.extend((count > bound).then_some(name));
    }
    assert!(over.is_empty(), "{subject} takes more than its bound of {over:?}");
}
