//! What a message costs, how long a unit of gas can be made to take, and how slowly a module can compile.
//!
//! `cargo bench -p tess-execution --bench sandbox`

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it reads the clock")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/execution/sandbox/rig.rs"]
mod rig;

use std::hint::black_box;
use std::time::Instant;

use probe::{Op, script};
use rig::{PROBE, Rig, module};

fn main() {
    messages();
    slow_gas();
    slow_compiles();
}

fn messages() {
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

fn slow_gas() {
    const RANDOM: &str =
        "(local.set $b (i64.add (i64.mul (local.get $b) (i64.const 6364136223846793005)) (i64.const 1)))
        (local.set $a (i32.wrap_i64 (i64.shr_u (local.get $b) (i64.const 62))))";
    let fields = r#"(import "tess" "has_room" (func $has_room (param i32) (result i32)))
        (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
        (memory 32) (table 4 funcref) (elem (i32.const 0) $p $q $r $s) (func $p) (func $q) (func $r) (func $s)"#;
    let loops = [
        ("an empty loop", String::new()),
        (
            "multiplication",
            format!(
                "(local.set $b (i64.add (i64.const 3) (local.get $b) {}))",
                "(i64.const 0x123456789) (i64.mul) (i64.popcnt) ".repeat(50)
            ),
        ),
        (
            "division",
            "(local.set $b (i64.div_u (i64.const -1) (i64.or (local.get $b) (i64.const 3))))".repeat(20),
        ),
        (
            "denormals",
            "(local.set $f (f64.div (f64.const 1e-310) (f64.add (local.get $f) (f64.const 3))))".repeat(20),
        ),
        (
            "random branches",
            format!("{RANDOM} (block (block (block (br_table 0 1 2 (local.get $a))) (call $p)))"),
        ),
        ("random indirect calls", format!("{RANDOM} (call_indirect (local.get $a))")),
        (
            "chained loads over 2 MiB",
            "(local.set $a (i32.and (i32.const 0x1fffc0) (i32.add (i32.const 0x9e40)
            (i32.add (i32.mul (local.get $a) (i32.const 5)) (i32.load (local.get $a))))))
            (i32.store offset=8 (local.get $a) (local.get $a))"
                .into(),
        ),
        (
            "short copies",
            "(memory.copy (i32.const 3) (i32.const 0) (i32.add (local.get $a) (i32.const 7)))".into(),
        ),
        ("long copies", "(memory.copy (i32.const 1000001) (i32.const 0) (i32.const 1000000))".into()),
        ("refused growth", "(drop (memory.grow (i32.const 1)))".into()),
        ("reads", "(drop (call $get (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))".into()),
    ];
    for (name, turn) in loops {
        // The exit is never taken, but keeps the optimiser from dropping the work.
        let exit = "(br_if 0 (i64.ne (local.get $b) (i64.const 0x7777777777)))";
        let keep = "(i32.store (i32.const 8) (local.get $a)) (f64.store (i32.const 16) (local.get $f))";
        let mut cell = Rig::new(&module(fields, &format!("(loop {turn} {exit}) {keep}")));
        report(name, 1, || cell.call("go", &[]).gas);
    }
}

fn slow_compiles() {
    let many = |functions: usize, locals: usize, body: String| {
        let function = format!("(func (param i32) (local {}) {body})", "i32 ".repeat(locals));
        module(&format!("(table 1 funcref) {}", function.repeat(functions)), "")
    };
    let bump = |n| {
        format!(
            "(loop (local.set {} (i32.load (local.get {}))) (br_if 0 (local.get 0)))",
            n % 500,
            (n + 7) % 500
        )
    };
    let copy = "(memory.copy (local.get 0) (local.get 0) (local.get 0))";
    // Each is as large as validation allows.
    let modules = [
        ("the probe", [&PROBE[..], b"\0\x02\x01x"].concat()),
        ("loops in one function", many(1, 0, "(loop)".repeat(5_300))),
        ("loops in many", many(2_000, 0, "(loop)".repeat(16))),
        ("nested loops", many(1, 0, "(loop (br_if 0 (local.get 0))".repeat(2_650) + &")".repeat(2_650))),
        ("blocks", many(4, 0, "(block)".repeat(2_420))),
        ("stores", many(4, 0, "(i32.store (local.get 0) (i32.load (local.get 0)))".repeat(6_400))),
        ("calls", many(4, 0, "(call 0 (local.get 0))".repeat(16_000))),
        (
            "divisions",
            many(4, 0, format!("(local.get 0) {} (drop)", "(local.get 0) (i32.div_s)".repeat(21_000))),
        ),
        (
            "conversions",
            many(
                4,
                0,
                format!(
                    "(local.get 0) {} (call 0)",
                    "(f64.convert_i32_u) (f64.sqrt) (i32.trunc_f64_u)".repeat(1_210)
                ),
            ),
        ),
        (
            "minima",
            many(
                4,
                0,
                format!(
                    "(f64.load (local.get 0)) {} (i64.reinterpret_f64) (i32.wrap_i64) (call 0)",
                    "(f64.load (local.get 0)) (f64.min) (f64.sqrt)".repeat(9_000)
                ),
            ),
        ),
        ("copies", many(1, 0, copy.repeat(2_650))),
        ("locals across loops", many(1, 500, (0..1_410).map(bump).collect())),
    ];
    for (name, wasm) in modules {
        let start = Instant::now();
        match tess_execution::sandbox::validate(&wasm) {
            Ok(()) => drop(Rig::new(&wasm)),
            Err(error) => println!("{error}"),
        }
        println!("compiling {name:<24} {:>7} bytes {:>8.0?}", wasm.len(), start.elapsed());
    }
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
