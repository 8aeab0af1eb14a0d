//! What a message costs. `cargo xtask gas-search` finds how long a unit of gas can be made to take.
//!
//! `cargo bench -p tess-execution --bench sandbox`

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it reads the clock")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/execution/sandbox/rig.rs"]
mod rig;

use std::hint::black_box;
use std::time::Instant;

use probe::{Op, script};
use rig::{PROBE, Rig};

fn main() {
    let two_and_two = script(&[Op::Add(1), Op::Add(1)]);
    let calls = [
        ("1 read, 1 write", "add", 1u64.to_le_bytes().to_vec()),
        ("2 reads, 2 writes", "run", two_and_two.clone()),
        ("a trap", "run", script(&[Op::Trap])),
        ("a panic", "run", script(&[Op::Panic("no".into())])),
        ("20 KB touched", "run", script(&[Op::Allocate(20_000)])),
        ("memory grown", "run", script(&[Op::Allocate(1_000_000)])),
    ];
    let mut cell = Rig::new(&PROBE);
    for (name, method, args) in calls {
        report(name, 2_000, || cell.call(method, &args).gas);
    }
    // As on a machine shared by many nodes, each finds its memory gone from the near caches.
    let mut cells: Vec<_> = (0..104).map(|_| Rig::new(&PROBE)).collect();
    let mut turns = (0..cells.len()).cycle();
    report("2 and 2, 104 instances in turn", 2_080, || {
        cells[turns.next().unwrap()].call("run", &two_and_two).gas
    });
}

fn report(name: &str, repeats: u32, mut run: impl FnMut() -> u64) {
    let mut gas = 0;
    let mut times_ns = [(); 9].map(|()| {
        let start = Instant::now();
        (0..repeats).for_each(|_| gas = black_box(run()));
        start.elapsed().as_nanos() as f64 / f64::from(repeats)
    });
    times_ns.sort_by(f64::total_cmp);
    let [best, median, worst] = [0, 4, 8].map(|index| times_ns[index] / 1e3);
    let pace = times_ns[4] / gas as f64;
    println!("{name:<34} {median:>9.2} µs ({best:.2} to {worst:.2}) {gas:>9} gas {pace:>6.2} ns a unit");
}
