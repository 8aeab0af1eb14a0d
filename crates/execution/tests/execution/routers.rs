//! The router that a replica keeps in memory must be the one that it would load from the state, at any width and near every quota.

use std::ops::Range;

use probe::Op::*;
use probe::script;
use tess_crypto::Hash;
use tess_failpoints::{Failpoint, set_only, take_probe_counts};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{CREATE, Create, DEPLOY, Memory, Quotas, SET_MEMORY};
use tess_protocol::{CellId, TenantId, encode};

use crate::net::*;
use crate::sandbox::differential::Rng;
use crate::stories::{seeds, story};
use crate::waves::{of_width, set_quotas, usage};

/// A line of the log for a call that panicked with a long text.
const LINE_BYTES: i64 = 360;

/// Cells whose method `send` has `callee` run the ops so many times, and names no answer handler. The probe always names one.
fn careless_callers(
    net: &mut Net,
    numbers: Range<u32>,
    callee: CellId,
    ops: &[probe::Op],
    times: usize,
) -> Vec<CellId> {
    let request = encode(&(callee, "run", script(ops), "", ""));
    let relay = encode(&(callee, "send", "", "", ""));
    let [data, relay_data] =
        [&request, &relay].map(|it| String::from_iter(it.iter().map(|byte| format!("\\{byte:02x}"))));
    let (relay_len, Range { start, end }) = (relay.len(), &numbers);
    let sends = format!("(drop (call $send (i32.const 0) (i32.const {})))", request.len()).repeat(times);
    let wasm = wat::parse_str(format!(
        r#"(module (import "tess" "send" (func $send (param i32 i32) (result i32)))
            (memory (export "memory") 1) (global (export "__heap_base") i32 (i32.const 1024))
            (data (i32.const 0) "{data}") (data (i32.const 800) "{relay_data}")
            (func (export "call:have_all_send") (result i64) (local $number i32) (local.set $number (i32.const {start}))
                (loop (i32.store (i32.const 804) (local.get $number))
                    (drop (call $send (i32.const 800) (i32.const {relay_len})))
                    (br_if 0 (i32.ne (i32.const {end}) (local.tee $number (i32.add (local.get $number) (i32.const 1))))))
                (i64.const 1))
            (func (export "call:rest") (result i64) (i64.const 1))
            (func (export "call:send") (result i64) {sends} (i64.const 1)))"#
    ))
    .unwrap();
    let (manager, module) = (manager(0, SHOP), Hash::of(&wasm));
    assert_eq!(net.manage(manager, DEPLOY, &wasm), replied(&module));
    let cells = Vec::from_iter(numbers.map(|number| CellId { number, ..manager }));
    for cell in &cells {
        let create = Create { number: cell.number, name: None, module, args: Vec::new() };
        net.call(OWNER, manager, CREATE, &encode(&create));
        if cell.number.is_multiple_of(100) {
            net.settle();
        }
    }
    net.settle();
    cells.iter().take(100).for_each(|cell| _ = net.call(ALICE, *cell, "rest", &[]));
    net.settle();
    cells
}

/// Bug 797.
#[test]
fn failures_that_groups_log_pass_the_quota_by_at_most_a_line_for_each_cell() {
    set_only([Failpoint::TinyGroups]);
    let mut net = of_width(1, 8);
    let broken = net.probe(0, SHOP, 1);
    let callers = careless_callers(&mut net, 100..132, broken, &[Panic("x".repeat(500))], 30);
    net.run(broken, &[]);
    let storage_bytes = usage(&mut net, 0).storage_bytes + 50_000;
    set_quotas(&mut net, 0, Quotas { storage_bytes, ..Quotas::default() });

    callers.iter().for_each(|cell| _ = net.call(ALICE, *cell, "send", &[]));
    net.send(ALICE, broken, &[]);
    net.settle();

    let excess = usage(&mut net, 0).storage_bytes as i64 - storage_bytes as i64;
    assert!((-LINE_BYTES..=32 * LINE_BYTES).contains(&excess), "the quota is passed by {excess} bytes");
}

/// Bug 797. Each cell calls a method that it lacks. That failure is logged only by the caller, and so within each group.
#[test]
fn groups_that_log_failures_at_once_do_not_each_fill_the_quota() {
    set_only([Failpoint::TinyGroups]);
    let mut net = of_width(1, 8);
    let cells = Vec::from_iter((100..132).map(|number| CellId { number, ..manager(0, SHOP) }));
    for cell in &cells {
        careless_callers(&mut net, cell.number..cell.number + 1, *cell, &[], 60);
    }
    let storage_bytes = usage(&mut net, 0).storage_bytes + 50_000;
    set_quotas(&mut net, 0, Quotas { storage_bytes, ..Quotas::default() });

    cells.iter().for_each(|cell| _ = net.call(ALICE, *cell, "send", &[]));
    net.settle();

    let excess = usage(&mut net, 0).storage_bytes as i64 - storage_bytes as i64;
    assert!((-LINE_BYTES..=32 * LINE_BYTES).contains(&excess), "the quota is passed by {excess} bytes");
}

/// Bugs 701 and 702. One group has so many cells that a line for each spends the overdraft of storage, and the last answers are held.
#[test]
fn answers_that_are_held_in_a_wide_turn_run_once_the_quota_is_raised() {
    set_only([Failpoint::TinyGroups, Failpoint::RouterCompared]);
    let mut net = of_width(1, 2);
    let broken = net.probe(0, SHOP, 9_000);
    let callers = careless_callers(&mut net, 100..3_500, broken, &[Panic("x".repeat(500))], 1);
    net.run(broken, &[]);
    let storage_bytes = usage(&mut net, 0).storage_bytes + 50_000;
    set_quotas(&mut net, 0, Quotas { storage_bytes, ..Quotas::default() });

    (net.gas, net.now) = (3 * BLOCK_GAS_MAX, net.now + 10 * BLOCK_INTERVAL);
    net.call(ALICE, callers[0], "have_all_send", &[]);
    net.send(ALICE, broken, &[]);
    net.settle();
    let is_answered = |net: &mut Net| format!("{:?}", usage(net, 0)).contains("in_flight: InFlight([])");
    assert!(!is_answered(&mut net), "no answer was held");

    set_quotas(&mut net, 0, Quotas::default());
    net.settle();
    assert!(is_answered(&mut net));
}

fn story_near_the_quotas(seed: u64, cores: u8) {
    let rng = &mut Rng((8 * seed + u64::from(cores)).wrapping_mul(0x2545_f491_4f6c_dd1d));
    let mut net = of_width(2, cores);
    net.admit(RIVAL, Quotas::default());
    let mut cells = Vec::from_iter((1..=8).chain(900..904).map(|number| net.probe(0, SHOP, number)));
    let callers = careless_callers(&mut net, 100..108, cells[0], &[Panic("x".repeat(500))], 8);
    cells.extend([net.probe(1, SHOP, 1), net.probe(0, RIVAL, 1)]);
    net.manage(manager(0, TenantId::OPERATOR), SET_MEMORY, &encode(&Memory { mib: Memory::MIB_MIN }));
    if rng.below(3) == 0 {
        cells[..12].iter().for_each(|cell| _ = net.send(ALICE, *cell, &[Fill { values: 12, bytes: 60_000 }]));
    }
    net.settle();

    for _ in 0..12 {
        let storage_bytes = usage(&mut net, 0).storage_bytes.saturating_add_signed(rng.pick(&[
            -1,
            0,
            700,
            5_000,
            50_000,
            1 << 30,
        ]));
        let quotas = Quotas {
            storage_bytes,
            cell_calls_in_flight: rng.pick(&[1, 6, 1_000]),
            calls_in_flight: rng.pick(&[4, 20, 100, 10_000]),
            assured_gas: rng.pick(&[1, 1_000_000, Quotas::default().assured_gas]),
            ..Quotas::default()
        };
        set_quotas(&mut net, 0, quotas);
        for _ in 0..rng.pick(&[5, 40]) {
            let steps = [
                Add(1),
                Trap,
                Log("x".repeat(300)),
                Fill { values: 1, bytes: 900 },
                Fill { values: 9, bytes: 60_000 },
                Send(ask(rng.pick(&cells), &[], 0)),
            ];
            let call = ask(rng.pick(&cells), &[rng.pick(&steps)], 0).then(&[rng.pick(&steps)]);
            let step = rng.pick(&steps);
            let mut op =
                rng.pick(&[Send(call.clone()), Flood(call.clone(), 5), Forward(call), Random(0), step]);
            if rng.below(4) == 0 {
                op = SetTimer { at_us: net.now.0 + rng.pick(&[0, 500_000]), script: script(&[op]) };
            }
            net.send(rng.below(8) as u32, rng.pick(&cells), &[op]);
        }
        (0..rng.below(4)).for_each(|_| _ = net.call(ALICE, rng.pick(&callers), "send", &[]));
        net.gas = rng.pick(&[3_000_000, BLOCK_GAS_MAX, BLOCK_GAS_MAX]);
        net.cut_off = (rng.below(3) == 0).then_some(1).into_iter().collect();
        net.round();
    }
}

#[test]
fn the_live_router_is_the_loaded_one_at_every_width_near_every_quota() {
    set_only([Failpoint::TinyGroups, Failpoint::RouterCompared]);
    for cores in 1..=8 {
        seeds().for_each(|seed| story_near_the_quotas(seed, cores));
        assert_eq!(take_probe_counts().contains_key("groups: a tenant has a wide turn"), cores > 1);
    }
}

#[test]
fn the_live_router_is_the_loaded_one_through_upgrades_and_suspensions() {
    set_only([Failpoint::TinyGroups, Failpoint::RouterCompared]);
    seeds().for_each(|seed| story(seed, of_width(2, 1 + (3 * seed % 8) as u8)));
}
