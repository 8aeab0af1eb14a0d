//! The figures in the journal's pages on the state.
//!
//!     cargo run --release -p tess-state --example figures -- blocks|checkpoints|cold|snapshot|churn|encoding|forks

mod churn;
mod encoding;
mod folder;
mod forks;
mod world;

use std::hint::black_box;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tess_state::{Download, State, Witness};

use folder::Folder;
use world::{CELLS, World, key};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITES: usize = 4000;
const GETS: usize = 6000;
const WITNESSES: usize = 200;
const ROOMY: usize = 1 << 30;

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("blocks") => run_blocks(&mut two_million_rows(State::in_memory()), 300, false),
        Some("checkpoints") => checkpoints(),
        Some("cold") => cold(),
        Some("churn") => churn::run(std::env::args().nth(2).map_or(5_000, |rarity| rarity.parse().unwrap())),
        Some("encoding") => encoding::run(),
        Some("forks") => forks::run(),
        Some("snapshot") => snapshot(),
        _ => eprintln!("say which: blocks, checkpoints, cold, snapshot, churn, encoding or forks"),
    }
}

/// 250 MB.
fn two_million_rows(state: State) -> World {
    World::lay_out(state, 400, 99)
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

/// Each write follows a read of its key, as in a cell. A put's time is the pair's less a get's.
fn run_blocks(world: &mut World, blocks: usize, even: bool) {
    let rng = &mut Rng::with_seed(world.version);
    let [mut gets, mut updates, mut commits, mut proving, mut checking] = [Duration::ZERO; 5];
    let mut witness_bytes = 0;
    for _ in 0..blocks {
        let keys: Vec<_> = (0..GETS).map(|_| world.draw(rng, even)).collect();
        let (written, read) = keys.split_at(WRITES);
        for (written, read) in written.chunks(40).zip(read.chunks(20)) {
            timed(&mut gets, || read.iter().for_each(|key| assert!(world.state.get(key).is_some())));
            timed(&mut updates, || {
                for key in written {
                    assert!(world.state.get(key).is_some());
                    world.write(key);
                }
            });
        }
        let version = timed(&mut commits, || world.commit());
        for _ in 0..WITNESSES {
            let key = world.draw(rng, even);
            let range = [(&key[..], &[&key[..], &[0]].concat()[..])];
            let bytes = timed(&mut proving, || version.witness(&range, 1 << 16).unwrap());
            timed(&mut checking, || {
                let witness = Witness::parse(&bytes).unwrap();
                black_box((witness.root(), witness.get(&key).unwrap()));
            });
            witness_bytes += bytes.len();
        }
    }
    let each = |total: Duration, count| total.as_secs_f64() * 1e6 / (blocks * count) as f64;
    let get = each(gets, GETS - WRITES);
    println!(
        "µs: get {get:.2}, write {:.2} (put {:.2}, commit and release {:.2}), witness {:.2}, check {:.2}; \
         witness {} B; resident {} MB",
        each(updates + commits, WRITES) - get,
        each(updates, WRITES) - get,
        each(commits, WRITES),
        each(proving, WITNESSES),
        each(checking, WITNESSES),
        witness_bytes / (blocks * WITNESSES),
        world.state.resident_bytes() / 1_000_000,
    );
}

fn report_checkpoint(world: &mut World, folder: &Folder) {
    world.pauses.clear();
    world.save();
    world.pauses.sort();
    println!(
        "checkpoint: {} parts, {:.0?} on the state's thread, median {:.1?}, longest {:.1?}; disk {} MB",
        world.pauses.len(),
        world.pauses.iter().sum::<Duration>(),
        world.pauses[world.pauses.len() / 2],
        world.pauses[world.pauses.len() - 1],
        folder.bytes() / 1_000_000,
    );
}

/// Ten seconds' worth of blocks between checkpoints.
fn checkpoints() {
    let folder = Folder::new();
    let mut world = two_million_rows(State::open(folder.clone(), 2 * ROOMY).unwrap().0);
    for _ in 0..12 {
        report_checkpoint(&mut world, &folder);
        run_blocks(&mut world, 70, false);
    }
}

/// 4 GB under a budget of 256 MiB, with keys drawn evenly.
fn cold() {
    const BUDGET: usize = 256 << 20;
    let folder = Folder::new();
    let start = Instant::now();
    let mut world = World::lay_out(State::open(folder.clone(), BUDGET).unwrap().0, 800, 974);
    println!("laid out in {:.1?}", start.elapsed());
    report_checkpoint(&mut world, &folder);
    let start = Instant::now();
    world.state = State::open(folder.clone(), BUDGET).unwrap().0;
    println!("opened again in {:.1?}", start.elapsed());
    world.state.clean().unwrap();
    println!("an index of {} MB filled after {:.1?}", world.state.cache_bytes() / 1_000_000, start.elapsed());
    for _ in 0..6 {
        run_blocks(&mut world, 10, true);
        report_checkpoint(&mut world, &folder);
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
}

fn snapshot() {
    let mut server = two_million_rows(State::in_memory());
    let mut client = State::open(Folder::new(), ROOMY).unwrap().0;
    fetch("from empty", &mut server, &mut client);
    for (name, every) in [("every other row changed", 2), ("one row in 200 changed", 200)] {
        for cell in 0..CELLS {
            (0..server.rows_per_cell).step_by(every).for_each(|row| server.write(&key(cell, row)));
        }
        server.commit();
        fetch(name, &mut server, &mut client);
    }
}

/// Twelve peers, in lockstep: all requests go out, then all responses come back.
fn fetch(name: &str, server: &mut World, client: &mut State) {
    let root = server.state.version(server.version).unwrap().root();
    let mut download = Download::new(server.version, root);
    let [mut serving, mut receiving, mut spilling] = [Duration::ZERO; 3];
    let (mut round_trips, mut bytes) = (0, 0);
    while !download.is_complete() {
        round_trips += 1;
        for request in timed(&mut receiving, || download.requests(client, 36)) {
            let response = timed(&mut serving, || server.state.serve(&request));
            bytes += borsh::object_length(&response).unwrap();
            timed(&mut receiving, || download.receive(client, response));
        }
        timed(&mut spilling, || download.spill(client).unwrap().map(|part| world::write_all(client, part)));
    }
    timed(&mut receiving, || download.finish(client).unwrap());
    println!(
        "{name}: {} MB in {round_trips} round trips; client {receiving:.2?}, spilling {spilling:.2?}, \
         all servers {serving:.2?}",
        bytes / 1_000_000
    );
}
