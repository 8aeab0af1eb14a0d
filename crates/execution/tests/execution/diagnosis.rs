//! Rules `usage.totals` and `trace.steps`.

use probe::Op::{Add, Burn, Fill, Forward, Panic};
use tess_protocol::manager::{CREATE, Create, DEPLOY, Quotas, TRACE};
use tess_protocol::trace::{SLOTS, StepEnd, TRACE_BYTES, Trace, WATCH_LIFETIME};
use tess_protocol::usage::{RECENT, Statement};
use tess_protocol::{CallId, CellId, TenantId, encode};

use crate::net::{ALICE, BLOCK_INTERVAL, BOB, Net, RIVAL, SHOP, ask, manager};
use crate::waves::{cells_that_burn, of_width};

fn statement(net: &mut Net, tenant: TenantId) -> Statement {
    net.values(0, Statement::key(tenant).into()).remove(0)
}

fn trace(net: &mut Net, subnet: u16, tenant: TenantId, call: CallId) -> Option<Trace> {
    net.values::<Trace>(subnet, Trace::key(tenant, call)).pop().filter(|it| it.call == call)
}

#[test]
fn a_statement_adds_up_all_that_blocks_charged_its_tenant() {
    let mut net = Net::of(1);
    let [front, back] = net.probes([0, 0]);
    let (before, mut gas, mut bytes) = (statement(&mut net, SHOP).totals, 0, 0);

    for nonce in 0..5 {
        let call = net.sign(ALICE, front, nonce, &[Forward(ask(back, &[Add(1)], 0))]);
        bytes += call.bytes().len() as u64;
        net.submit(&call);
        gas += net.block(0).gas_used;
    }

    let after = statement(&mut net, SHOP).totals;
    assert_eq!((after.gas - before.gas, after.call_bytes - before.call_bytes), (gas, bytes));
    assert_eq!((after.calls - before.calls, after.messages - before.messages), (5, 15));
}

#[test]
fn an_idle_tenant_is_billed_for_its_storage_though_its_row_is_not_written() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    net.run(cell, &[Fill { values: 10, bytes: 1_000 }]);
    let before = statement(&mut net, SHOP);

    net.wait(30);
    assert_eq!(statement(&mut net, SHOP), before);
    net.send(ALICE, cell, &[Fill { values: 10, bytes: 1_000 }]);
    net.block(0);

    let after = statement(&mut net, SHOP);
    let stored = u128::from(before.levels.storage_bytes) * after.as_of.since(before.as_of).as_micros();
    assert_eq!(after.totals.stored_byte_us - before.totals.stored_byte_us, stored);
    assert!(
        stored > 30_000_000 * 10_000 && after.levels.storage_bytes > before.levels.storage_bytes + 10_000
    );
}

/// Bug 370.
#[test]
fn the_busiest_cells_are_those_that_use_most_gas_and_not_those_with_most_messages() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let (cheap, hog) = (net.probes([0; 12]), net.probe(0, RIVAL, 1));

    for _ in 0..4 * RECENT.as_millis() / BLOCK_INTERVAL.as_millis() {
        cheap.iter().chain(&cheap).for_each(|cell| _ = net.send(ALICE, *cell, &[Add(1)]));
        net.send(BOB, hog, &[Burn(2_000_000)]);
        assert_eq!(net.block(0).busiest[0].0, hog);
    }

    let (shop, rival) = (statement(&mut net, SHOP).recent, statement(&mut net, RIVAL).recent);
    let gas_per_s = rival.cells[0].1 / RECENT.as_secs();
    assert!((15_000_000..30_000_000).contains(&gas_per_s), "{gas_per_s}");
    assert!(shop.cells.len() == 8 && shop.in_all < rival.in_all);
}

#[test]
fn a_watched_call_has_every_step_recorded_but_only_in_its_own_tenants_cells_and_for_a_minute() {
    let mut net = Net::of(2);
    net.admit(RIVAL, Quotas::default());
    let ([front, middle], foreign) = (net.probes([0, 1]), net.probe(1, RIVAL, 1));
    let ops = [Forward(ask(middle, &[Forward(ask(foreign, &[Add(1)], 0))], 0))];
    let [other, watched, late] = [0, 1, 2].map(|nonce| net.sign(ALICE, front, nonce, &ops));
    (0..2).for_each(|subnet| _ = net.manage(manager(subnet, SHOP), TRACE, &encode(&watched.id())));

    [&other, &watched].into_iter().for_each(|call| _ = net.submit(call));
    net.settle();
    net.manage(manager(0, SHOP), TRACE, &encode(&late.id()));
    net.wait(WATCH_LIFETIME.as_secs());
    net.submit(&late);
    net.settle();

    let forwarded = |to| StepEnd::Forwarded { to, method: "run".into() };
    for (subnet, waiting, next) in [(0, vec![], middle), (1, vec![front], foreign)] {
        let steps = trace(&mut net, subnet, SHOP, watched.id()).unwrap().steps;
        let steps = Vec::from_iter(steps.into_iter().map(|step| (step.waiting, step.end)));
        assert_eq!(steps, [(waiting.clone(), forwarded(next)), (waiting, StepEnd::Replied)]);
    }
    assert_eq!(trace(&mut net, 1, RIVAL, watched.id()), None);
    assert_eq!([other, late].map(|call| trace(&mut net, 0, SHOP, call.id())), [None, None]);
}

#[test]
fn traces_take_bounded_room_however_many_calls_fail_and_however_long_one_runs() {
    let mut net = Net::of(1);
    let [front, back] = net.probes([0, 0]);
    let failing = || ask(back, &[Panic("x".into())], 0);
    let retries = (0..18).fold(vec![Add(1)], |then, _| vec![Forward(failing().then(&then))]);

    (0..3_000).for_each(|client| _ = net.send(client, back, &[Panic("no".into())]));
    net.settle();
    let long = net.send(ALICE, front, &retries);
    net.settle();

    let long = trace(&mut net, 0, SHOP, long).unwrap();
    assert!(encode(&long).len() < TRACE_BYTES + 1_000 && long.omitted > 0);
    assert_eq!(long.steps.len() + long.omitted as usize, 36);
    assert!((900..=usize::from(SLOTS)).contains(&net.entries(0, Trace::prefix(SHOP)).len()));
}

#[test]
fn the_same_work_is_billed_alike_on_a_narrow_subnet_and_a_wide_one() {
    let [(narrow, narrow_time), (wide, wide_time)] = [1, 8].map(|width| {
        let mut net = of_width(1, width);
        let cells = cells_that_burn(&mut net, SHOP, 64, 1_000_000);
        let before = statement(&mut net, SHOP).totals;
        cells.iter().for_each(|cell| _ = net.send(ALICE, *cell, &[Burn(1_000_000)]));
        let (time, after) = (net.block(0).gas_used, statement(&mut net, SHOP).totals);
        assert_eq!((after.calls - before.calls, after.messages - before.messages), (64, 64));
        (after.gas - before.gas, time)
    });

    assert!(wide_time < narrow_time / 4 && narrow.abs_diff(wide) < narrow / 20, "{narrow} and {wide}");
}

#[test]
fn an_answer_handlers_first_failure_is_traced_though_its_second_run_replies() {
    let wasm = tess_build::build_cell_once("../../testing/cells/bank").unwrap();
    let (mut net, bank) = (Net::of(1), CellId { number: 1, ..manager(0, SHOP) });
    let create = Create { number: 1, name: None, module: tess_crypto::Hash::of(&wasm), args: Vec::new() };
    [(DEPLOY, wasm), (CREATE, encode(&create))]
        .iter()
        .for_each(|(method, args)| _ = net.manage(manager(0, SHOP), method, args));
    net.call(ALICE, bank, "deposit", &encode(&500u64));

    let call = net.call(ALICE, bank, "ask", &encode(&16_000u32));
    net.settle();

    let steps = trace(&mut net, 0, SHOP, call).unwrap().steps;
    assert!(
        matches!(&steps[..], [step] if step.handler == "answer:refund" && step.failure().is_some()),
        "{steps:?}"
    );
}
