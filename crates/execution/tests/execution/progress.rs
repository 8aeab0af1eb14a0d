//! Rules `waiting.progress`, `waiting.parked` and `waiting.retry`. Once every subnet is back, whatever waits for room ends.

use probe::Op::{self, *};
use probe::{Event, Message, script};
use tess_crypto::Hash;
use tess_crypto::threshold::Signature;
use tess_execution::Executor;
use tess_failpoints::{Failpoint, set_only};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{CREATE, Create, DELETE, DEPLOY, Quotas, SUSPEND, Suspend, UPGRADE, Upgrade};
use tess_protocol::{CellId, Draw, TenantId, Verdict, encode};
use tess_routing::bounds::{FORCED_RETRY_INTERVAL, SILENCE_MAX, SPARING_SENDS_MAX};
use tess_routing::layout::{self, Rows, numbered};
use tess_routing::{Answer, Body};

use crate::net::*;
use crate::quotas::net_with_room;
use crate::sandbox::differential::Rng;
use crate::stories::seeds;
use crate::waves::{of_width, set_quotas};

fn add(cell: CellId) -> Op {
    Send(Message::new(at(cell), "add", encode(&1u64), 0))
}

pub(crate) fn draw(cell: CellId, tag: u64) -> Message {
    Message::new(at(manager(cell.subnet.0, cell.tenant)), "random", Vec::new(), tag)
}

pub(crate) fn room(cell_calls_in_flight: u32, calls_in_flight: u32) -> Quotas {
    Quotas { cell_calls_in_flight, calls_in_flight, ..Quotas::default() }
}

/// Twins would load all that waits before each block.
pub(crate) fn without_twins(mut net: Net) -> Net {
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net
}

pub(crate) fn make_draws(net: &mut Net) {
    for host in &mut net.subnets {
        let signature = Signature([1; 48]);
        host.draws.extend(host.summary.draw_wanted.map(|(height, block)| Draw { height, block, signature }));
    }
}

/// Ends any outage, and goes on until nothing is in flight, waits or is deferred.
pub(crate) fn drain(net: &mut Net, seconds_max: u64) {
    net.cut_off.clear();
    net.partitions.clear();
    let subnets = net.subnets.len() as u16;
    for _ in 0..seconds_max {
        make_draws(net);
        net.wait(1);
        let is_idle = |subnet| {
            let queues =
                [SHOP, RIVAL].map(|it| [layout::timers(it), layout::held(it, 1), layout::held(it, 2)]);
            let mut queues = queues.into_iter().flatten().chain([layout::waiting_places()]);
            let executed = net.block(subnet);
            !executed.summary.has_backlog
                && executed.usage.iter().all(|it| it.statement.levels.calls_in_flight == 0)
                && queues.all(|prefix| net.entries(subnet, prefix).is_empty())
        };
        if (0..subnets).all(is_idle) {
            return;
        }
    }
    panic!("messages still wait");
}

/// Bug 1760. The items' callbacks queue behind the pages'. If the store is the cell itself, so do the items' calls.
#[test]
fn callbacks_that_fan_out_past_the_whole_overdraft_all_run() {
    for store in 0..2 {
        let mut net = without_twins(net_with_room(1, 100, 100));
        let cells = net.probes([0, 0]);

        let item = Message::new(at(cells[store]), "add", encode(&1u64), 0);
        let page = ask(cells[store], &[], 0).then(&[Flood(item, 179), add(cells[store])]);
        net.send(ALICE, cells[0], &[Flood(page, 100)]);
        drain(&mut net, 60);

        assert_eq!(net.count(cells[store]), 18_000);
    }
}

/// Bug 1760. Each cell's calls wait behind the other's callbacks, where its own subnet cannot see them.
#[test]
fn callbacks_that_fan_out_towards_each_other_all_run() {
    let mut net = without_twins(net_with_room(2, 100, 100));
    let [left, right] = net.probes([0, 1]);

    for (from, to) in [(left, right), (right, left)] {
        let item = Message::new(at(to), "add", encode(&1u64), 0);
        net.send(ALICE, from, &[Flood(ask(to, &[], 0).then(&[Flood(item, 179), add(to)]), 100)]);
    }
    drain(&mut net, 200);

    assert_eq!([left, right].map(|cell| net.count(cell)), [18_000; 2]);
}

/// Bug 1760.
#[test]
fn callbacks_drain_quickly_after_their_quota_is_cut() {
    let mut net = without_twins(Net::of(2));
    let [payer, bank, far] = net.probes([0, 0, 1]);
    net.cut_off.insert(1);
    for _ in 0..20 {
        assert_eq!(net.run(payer, &[Flood(ask(far, &[], 0).then(&[add(bank)]), 1_000)]), replied(&1_000u32));
    }

    set_quotas(&mut net, 0, room(100, 200));
    drain(&mut net, 60);

    assert_eq!(net.count(bank), 20_000);
}

/// Bug 1840.
#[test]
fn local_callbacks_go_on_while_a_subnet_that_they_never_use_is_down() {
    let delivered = |is_down: bool| {
        let mut net = without_twins(net_with_room(2, 100, 200));
        let [reader, store] = net.probes([0, 0]);
        net.cut_off.extend(is_down.then_some(1));
        let item = Message::new(at(store), "add", encode(&1u64), 0);
        let page = ask(store, &[], 0).then(&[Flood(item, 179), add(store)]);
        net.send(ALICE, reader, &[Flood(page, 100)]);
        (0..60).for_each(|_| net.wait(1));
        net.count(store)
    };

    assert_eq!(delivered(false), 18_000);
    assert_eq!(delivered(true), 18_000);
}

/// Has the cell ask the store for so many pages, each of whose callbacks insists on adding 1 there so many times.
fn fan_out(net: &mut Net, cell: CellId, store: CellId, pages: u32, items: u32) {
    let item = Message::new(at(store), "add", encode(&1u64), 0);
    net.send(ALICE, cell, &[Flood(ask(store, &[], 0).then(&[Flood(item, items - 1), add(store)]), pages)]);
}

/// Bug 1840.
#[test]
fn callbacks_fan_out_though_their_own_cell_has_calls_to_a_subnet_that_is_down() {
    let mut net = without_twins(net_with_room(3, 100, 200));
    let [reader, store, mailer] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    net.run(reader, &[add(mailer)]);
    net.wait(SILENCE_MAX.as_secs() + 1);

    fan_out(&mut net, reader, store, 20, 20);
    net.wait(30);

    assert_eq!(net.count(store), 400);
}

/// What is left of bug 1840. Nothing shows that the calls which hold the room are not among those that the outage has stopped.
#[test]
#[should_panic(expected = "bug 1840")]
fn a_circle_of_calls_between_subnets_goes_on_though_its_tenant_has_calls_to_one_that_is_down() {
    let mut net = net_with_room(3, 1, 100);
    let [left, right, mailer] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    [left, right].into_iter().for_each(|cell| _ = net.run(cell, &[add(mailer)]));
    net.wait(SILENCE_MAX.as_secs() + 1);

    begin_circle(&mut net, left, right);
    net.wait(60);

    assert_eq!([left, right].map(|cell| net.count(cell)), [1; 2], "bug 1840");
}

/// Each cell's call takes its only place, and reaches a handler that needs the other's.
fn begin_circle(net: &mut Net, left: CellId, right: CellId) {
    for (from, to) in [(left, right), (right, left)] {
        net.send(ALICE, from, &[Send(ask(to, &[add(from)], 0))]);
    }
    net.partitions.insert([0, 1]);
    net.round();
    net.partitions.clear();
}

/// Bug 2121. Subnets 0 and 1 both find subnet 2 in trouble, so both report.
#[test]
fn a_tenant_is_stuck_no_longer_than_the_outage_that_stopped_its_calls() {
    let mut net = net_with_room(3, 1, 100);
    net.admit(RIVAL, Quotas::default());
    let [left, right] = net.probes([0, 1]);
    let [one, another, far] = [0, 1, 2].map(|subnet| net.probe(subnet, RIVAL, 1));
    net.cut_off.insert(2);
    [one, another].into_iter().for_each(|cell| _ = net.run(cell, &[add(far)]));
    net.cut_off.insert(1);
    net.run(left, &[add(right)]);
    net.wait(10);
    // A head gets the report only when it is next written.
    net.run(one, &[add(another)]);
    net.cut_off.remove(&1);
    // Subnet 1 reads the report before subnet 0 has heard from it.
    net.block(1);
    net.wait(10);

    begin_circle(&mut net, left, right);
    net.wait(60);

    assert_eq!([left, right].map(|cell| net.count(cell)), [1, 2]);
}

/// Bug 2121. Subnet 2 reports the tenant while subnet 3 is down, and fails before it can take that back.
#[test]
fn the_last_report_of_a_subnet_that_is_down_keeps_no_tenant_stuck() {
    let mut net = net_with_room(4, 1, 100);
    let [left, right, reporter, far] = net.probes([0, 1, 2, 3]);
    net.cut_off.insert(3);
    net.run(reporter, &[add(far)]);
    net.wait(10);
    net.run(reporter, &[add(left), add(right)]);
    net.wait(2);
    drain(&mut net, 10);
    net.cut_off.insert(2);

    begin_circle(&mut net, left, right);
    net.wait(60);

    assert_eq!([left, right].map(|cell| net.count(cell)), [2; 2]);
}

/// What is left of bug 2121. Each tenant is stuck because its call waits at the other's cell.
#[test]
#[should_panic(expected = "bug 2121")]
fn two_tenants_that_wait_for_each_other_are_stuck_no_longer_than_the_outage_that_stopped_one() {
    let mut net = net_with_room(4, 1, 100);
    net.admit(RIVAL, room(1, 100));
    let ([left, mailer], right) = (net.probes([0, 2]), net.probe(1, RIVAL, 1));
    net.cut_off.extend([2, 3]);
    net.run(left, &[add(mailer)]);
    net.wait(10);
    begin_circle(&mut net, left, right);
    net.wait(20);

    net.cut_off.remove(&2);
    net.wait(60);

    assert_eq!([left, right].map(|cell| net.count(cell)), [1; 2], "bug 2121");
}

/// Bug 1840.
#[test]
fn a_local_circle_of_calls_goes_on_though_its_tenant_has_calls_to_a_subnet_that_is_down() {
    let mut net = net_with_room(2, 1, 100);
    let [cell, other, mailer] = net.probes([0, 0, 1]);
    net.cut_off.insert(1);
    net.run(other, &[add(mailer)]);
    net.wait(SILENCE_MAX.as_secs() + 1);

    net.send(ALICE, cell, &[Send(ask(cell, &[add(cell)], 0))]);
    net.wait(60);

    assert_eq!(net.count(cell), 1);
}

/// Bug 1760.
#[test]
fn callbacks_that_fan_out_past_the_ceiling_wait_and_all_run() {
    let mut net = without_twins(net_with_room(1, 1_200, 1_200));
    let [reader, store] = net.probes([0, 0]);

    fan_out(&mut net, reader, store, 600, 600);
    net.wait(150);
    drain(&mut net, 600);

    assert_eq!(net.count(store), 360_000);
}

/// Bug 1501.
#[test]
fn a_deleted_cells_callbacks_lose_no_send() {
    let mut net = without_twins(net_with_room(3, 100, 100));
    let [shop, bank, mailer] = net.probes([0, 1, 2]);
    net.cut_off.extend([1, 2]);
    let receipts = [Flood(Message::new(at(mailer), "add", encode(&1u64), 0), 199), add(mailer)];
    net.run(shop, &[Flood(ask(bank, &[], 0).then(&receipts), 100)]);

    assert_eq!(net.manage(manager(0, SHOP), DELETE, &encode(&shop.number)), replied(&()));
    net.cut_off.remove(&1);
    net.settle();
    drain(&mut net, 100);

    assert_eq!((net.count(mailer), net.summary_of(shop)), (20_000, None));
}

/// A raffle with 100 deferred callbacks, another cell, and the mailer for whose subnet they wait.
fn draws_of_version_13() -> (Net, [CellId; 3]) {
    let mut net = without_twins(net_with_room(2, 10, 20));
    let cells @ [raffle, other, mailer] = net.probes([0, 0, 1]);
    net.cut_off.insert(1);
    let host = &mut net.subnets[0];
    for tag in 1..=100u64 {
        let (from, context) = (manager(0, SHOP), encode(&(tag, script(&[add(mailer)]))));
        let body =
            Body::Answer { from, handler: "answered".into(), context, answer: Answer::Replied(Vec::new()) };
        let key = numbered(numbered(layout::held(SHOP, 2), raffle.number.into()), tag);
        host.state.write(&key, &tess_routing::Message { to: raffle, body, return_stack: Default::default() });
    }
    // This uses up those tickets, before a restart finds the rows.
    net.run(other, &vec![SetTimer { at_us: 0, script: Vec::new() }; 101]);
    net.subnets[0].executor = Executor::new(net.network.clone(), raffle.subnet, None);
    (net, cells)
}

/// Bug 1761. The client's draw must not overtake them, so they all join the messages that wait.
#[test]
fn draws_that_version_13_deferred_stop_no_other_cell_when_a_client_awaits_one_more() {
    let (mut net, [raffle, other, mailer]) = draws_of_version_13();

    net.wait(12);
    net.run(raffle, &[Forward(draw(raffle, 0))]);
    make_draws(&mut net);
    net.wait(12);

    assert_eq!(net.run(other, &[Forward(ask(other, &[], 0))]), replied(&()));
    drain(&mut net, 60);
    assert_eq!(net.count(mailer), 100);
}

/// Bug 1761.
#[test]
fn draws_that_version_13_deferred_take_no_room_and_run_in_order() {
    let (mut net, [raffle, other, mailer]) = draws_of_version_13();

    net.wait(12);
    net.run(raffle, &[Send(draw(raffle, 101).then(&[add(mailer)]))]);
    make_draws(&mut net);
    net.wait(12);
    assert_eq!(net.run(other, &[Forward(ask(other, &[], 0))]), replied(&()));

    drain(&mut net, 60);
    assert!(net.tags(raffle).into_iter().filter(|tag| *tag > 0).eq(1..=101));
    assert_eq!(net.count(mailer), 101);
}

/// A cell whose callback has asked for room towards a subnet that is down, and has given up.
fn waiting_for_an_outage(asks_for: &str) -> (Net, CellId) {
    let mut net = net_with_room(2, 4, 4);
    let [filler, mailer] = net.probes([0, 1]);
    net.cut_off.insert(1);
    net.run(filler, &vec![add(mailer); 4]);
    net.wait(SILENCE_MAX.as_secs() + 1);
    let cell = CellId { number: 9, ..filler };
    let create = Create { number: 9, name: None, module: deploy(&mut net, asks_for), args: Vec::new() };
    assert_eq!(net.manage(manager(0, SHOP), CREATE, &encode(&create)), replied(&()));
    net.call(ALICE, cell, "ask", &[]);
    net.wait(12);
    assert_eq!(net.entries(0, layout::waiting_places()).len(), 1);
    (net, cell)
}

/// Its callback traps unless there is room towards the subnet that the expression gives.
fn deploy(net: &mut Net, subnet: &str) -> Hash {
    let request = encode(&(CellId { number: 1, ..manager(0, SHOP) }, "run", script(&[]), "told", ""));
    let data = String::from_iter(request.iter().map(|byte| format!("\\{byte:02x}")));
    let wasm = wat::parse_str(format!(
        r#"(module (import "tess" "send" (func $send (param i32 i32) (result i32)))
            (import "tess" "has_room" (func $has_room (param i32) (result i32)))
            (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
            (import "tess" "put" (func $put (param i32 i32 i32 i32)))
            (memory (export "memory") 1) (global (export "__heap_base") i32 (i32.const 1024))
            (data (i32.const 0) "{data}")
            (func (export "call:put") (result i64)
                (call $put (i32.const 900) (i32.const 1) (i32.const 900) (i32.const 1)) (i64.const 1))
            (func (export "call:ask") (result i64) (drop (call $send (i32.const 0) (i32.const {}))) (i64.const 1))
            (func (export "answer:told") (result i64)
                (if (i32.eqz (call $has_room {subnet})) (then unreachable)) (i64.const 1)))"#,
        request.len()
    ))
    .unwrap();
    assert_eq!(net.manage(manager(0, SHOP), DEPLOY, &wasm), replied(&Hash::of(&wasm)));
    Hash::of(&wasm)
}

/// Bug 1762.
#[test]
fn a_callback_that_no_longer_needs_a_dead_subnet_is_retried() {
    let (mut net, cell) = waiting_for_an_outage(
        "(i32.ne (call $get (i32.const 900) (i32.const 1) (i32.const 901) (i32.const 1)) (i32.const 1))",
    );

    net.call(ALICE, cell, "put", &[]);
    net.wait(FORCED_RETRY_INTERVAL.as_secs() + 2);

    assert_eq!(net.entries(0, layout::waiting_places()), []);
}

/// Bug 1762.
#[test]
fn a_callback_is_retried_as_soon_as_its_cell_is_upgraded() {
    let (mut net, cell) = waiting_for_an_outage("(i32.const 1)");

    let upgrade =
        Upgrade { number: cell.number, module: deploy(&mut net, "(i32.const 0)"), args: Vec::new() };
    assert_eq!(net.manage(manager(0, SHOP), UPGRADE, &encode(&upgrade)), replied(&()));
    net.block(0);

    assert_eq!(net.entries(0, layout::waiting_places()), []);
}

/// Bug 1763.
#[test]
fn callbacks_that_fill_their_tenants_quota_in_an_outage_leave_other_cells_all_of_it() {
    let mut net = net_with_room(2, 10, 20);
    let [first, second, other, mailer] = net.probes([0, 0, 0, 1]);
    net.cut_off.insert(1);
    for cell in [first, second] {
        let script = script(&[Send(draw(cell, 0).then(&[add(mailer)]))]);
        net.send(ALICE, cell, &vec![SetTimer { at_us: 0, script }; 40]);
    }
    for _ in 0..20 {
        make_draws(&mut net);
        net.wait(1);
    }

    assert_eq!(net.run(other, &[Forward(ask(other, &[], 0))]), replied(&()));
    let flood = script(&[Flood(draw(other, 0), 100)]);
    net.run(other, &[SetTimer { at_us: 0, script: flood }]);
    net.wait(1);
    assert!(net.block(0).usage[1].statement.levels.calls_in_flight <= 20);
    make_draws(&mut net);
    net.wait(1);
    assert_eq!(net.records(other).len(), 1 + 10, "it has not had its whole quota");
    drain(&mut net, 60);
    assert_eq!(net.count(mailer), 80);
}

/// Bug 1620. The handler insists on one call, and then sends while there is room. No draw is made, so its calls stay in flight.
#[test]
fn a_handler_that_takes_all_the_room_there_is_gets_little_in_its_free_turn() {
    for is_callback in [false, true] {
        let mut net = net_with_room(2, 4, 100);
        let [cell, peer] = net.probes([0, 1]);
        net.run(cell, &vec![Random(0); 4]);

        let greedy = [Add(1), Random(0), Flood(draw(cell, 0), 1_000)];
        match is_callback {
            true => net.run(cell, &[Send(ask(peer, &[], 0).then(&greedy))]),
            false => net.run(peer, &[Send(ask(cell, &greedy, 0))]),
        };

        let in_flight = net.block(0).usage[1].statement.levels.calls_in_flight;
        assert_eq!((net.count(cell), in_flight), (1, 4 + SPARING_SENDS_MAX));
    }
}

/// Bug 1620.
#[test]
fn an_awaited_handler_that_insists_on_some_calls_and_takes_all_there_are_gets_few_more() {
    let mut net = net_with_room(2, 4, 100);
    let [cell, peer] = net.probes([0, 1]);
    net.run(cell, &vec![Random(0); 4]);

    let greedy = [vec![Random(0); 10], vec![Flood(draw(cell, 0), 1_000)]].concat();

    assert_eq!(net.run(cell, &[Forward(ask(peer, &[], 0).then(&greedy))]), replied(&22u32));
}

/// Bug 1621.
#[test]
fn a_callback_that_has_overdrawn_by_many_calls_still_waits_for_a_dead_subnet() {
    let mut net = net_with_room(3, 20, 100);
    let [shop, bank, mailer] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    net.run(shop, &vec![Random(0); 20]);
    net.run(shop, &[Forward(ask(bank, &[], 0).then(&[Flood(ask(mailer, &[Add(1)], 0), 39), add(mailer)]))]);
    net.wait(SILENCE_MAX.as_secs() + 1);

    let callback = [vec![Random(0); 10], vec![add(mailer), Add(1)]].concat();
    net.run(shop, &[Send(ask(bank, &[], 0).then(&callback)), Forward(ask(bank, &[], 0))]);

    assert_eq!(net.count(shop), 0);
    drain(&mut net, 60);
    assert_eq!([shop, mailer].map(|cell| net.count(cell)), [1, 41]);
}

/// Bug 1621.
#[test]
fn a_callback_that_may_overdraw_towards_a_popular_subnet_still_waits_for_a_dead_one() {
    let mut net = net_with_room(3, 4, 100);
    let [shop, bank, mailer] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    net.run(shop, &[vec![Random(0); 4], vec![add(mailer); 4]].concat());
    net.wait(SILENCE_MAX.as_secs() + 1);

    net.run(shop, &[Flood(ask(bank, &[], 0).then(&[Random(0), add(mailer), Add(1)]), 4)]);
    net.wait(20);
    assert_eq!(net.count(shop), 0);
    assert!(net.block(0).gas_used < net.gas / 10);

    drain(&mut net, 60);
    assert_eq!([shop, mailer].map(|cell| net.count(cell)), [4, 8]);
}

/// Bug 1960. The other cell's callback is the oldest, and gets no free turn under a suspension.
#[test]
fn a_callback_that_may_not_use_a_free_turn_keeps_it_from_no_other() {
    let mut net = net_with_room(2, 4, 100);
    let [other, shop, far] = net.probes([0, 0, 1]);
    let notice = ask(far, &[], 0).then(&[add(far)]);
    net.send(BOB, other, &[Send(notice.clone())]);
    let then = [Flood(notice.clone(), 9), Send(notice), Forward(ask(far, &[], 0))];
    let call = net.send(ALICE, shop, &[Forward(ask(far, &[], 0).then(&then))]);
    net.block(0);

    net.manage(manager(0, TenantId::OPERATOR), SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 1 << 36 }));
    net.wait(30);

    assert_eq!(net.verdict(call), replied(&()));
}

/// Bug 1961. The first bank's callback heads the line, and holds up nobody.
#[test]
fn a_callback_that_waits_for_an_outage_holds_up_no_other_senders_message() {
    let mut net = net_with_room(2, 4, 100);
    let [hub, first, second, caller, mailer] = net.probes([0, 0, 0, 0, 1]);
    net.cut_off.insert(1);
    net.run(hub, &vec![add(mailer); 4]);
    net.run(hub, &[first, second].map(|bank| Send(ask(bank, &[], 0).then(&[add(mailer)]))));
    let needy = net.send(BOB, caller, &[Forward(ask(hub, &[add(mailer)], 0))]);

    let query = net.send(BOB, hub, &[Forward(ask(second, &[], 0))]);
    net.block(0);
    assert_eq!(net.verdict(query), replied(&()));

    net.wait(SILENCE_MAX.as_secs() + 1);
    assert_eq!(net.verdict(needy), Verdict::Refused(encode(&tess_cell::Failure::Busy)));
}

/// A script for that cell, and how often it and all that follows from it add 1.
fn random_script(rng: &mut Rng, cells: &[CellId], cell: CellId, depth: u32) -> (Vec<Op>, u64) {
    let (mut ops, mut total) = (vec![Add(1)], 1);
    for _ in 0..depth.min(rng.pick(&[1, 2])) {
        let (then, mut adds) = random_script(rng, cells, cell, depth - 1);
        let op = match rng.below(5) {
            0 => SetTimer { at_us: 0, script: script(&then) },
            1 => Send(draw(cell, 0).then(&then)),
            _ => {
                let to = rng.pick(cells);
                let (mut asked, more) = random_script(rng, cells, to, depth - 1);
                asked.extend((rng.below(3) == 0).then(|| Forward(ask(rng.pick(cells), &[], 0))));
                adds += more;
                Send(ask(to, &asked, 0).then(&then))
            }
        };
        ops.push(op);
        total += adds;
    }
    (ops, total)
}

/// A call may fail for a subnet that is down. In a story without such a failure, every effect must be there, once.
#[test]
fn once_every_subnet_is_back_every_call_ends_in_order_and_nothing_waits() {
    const NOTED: u64 = 1 << 32;
    set_only([Failpoint::TinyGroups, Failpoint::RouterCompared]);
    for seed in seeds() {
        let rng = &mut Rng((seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut net = of_width(3, 1 + seed as u8 % 3);
        net.admit(RIVAL, room(2, 3));
        let mut cells = net.probes([0, 0, 1, 2]).to_vec();
        cells.push(net.probe(0, RIVAL, 1));
        let mut calls = Vec::new();
        // In every third story, cutting the quotas leaves more callbacks than half the overdraft.
        let backlog = if seed % 3 == 1 { 9_000 } else { 0 };
        if backlog > 0 {
            net = without_twins(net);
            let flood = [Flood(draw(cells[0], 1_000).then(&[add(cells[1])]), 1_000)];
            (0..backlog / 1_000).for_each(|_| _ = net.run(cells[0], &flood));
        }
        for tag in 1..=40 {
            if tag % 10 == 1 {
                (0..3).for_each(|it| {
                    set_quotas(&mut net, it, room(rng.pick(&[2, 3, 8]), rng.pick(&[2, 4, 16])))
                });
                net.cut_off = (0..3).filter(|_| seed % 2 == 0 && rng.below(3) == 0).collect();
            }
            let (from, to) = (rng.pick(&cells), rng.pick(&cells));
            let [(then, adds), (mut asked, more)] = [from, to].map(|it| random_script(rng, &cells, it, 2));
            asked.push(Note(NOTED + tag));
            let call = net.send(ALICE, from, &[Send(ask(to, &asked, tag).then(&then))]);
            calls.push((call, from, to, tag, adds + more));
            make_draws(&mut net);
            net.wait(1);
            assert!(backlog > 0 || net.block(0).gas_used < BLOCK_GAS_MAX / 2, "seed {seed}: a message spins");
        }
        drain(&mut net, 1_000);

        assert!(calls.iter().all(|it| net.verdict(it.0) != Verdict::Accepted), "seed {seed}");
        calls.retain(|it| net.verdict(it.0) == replied(&()));
        for (from, to) in cells.iter().flat_map(|from| cells.iter().map(move |to| (*from, *to))) {
            let sent = Vec::from_iter(calls.iter().filter(|it| (it.1, it.2) == (from, to)).map(|it| it.3));
            let answered = Vec::from_iter(net.tags(from).into_iter().filter(|tag| sent.contains(tag)));
            assert_eq!(answered, sent, "seed {seed}");
            let noted = net.tags(to).into_iter().filter(|tag| sent.contains(&tag.wrapping_sub(NOTED)));
            assert!(noted.is_sorted_by(|a, b| a < b), "seed {seed}");
        }
        let has_failures =
            cells.iter().flat_map(|cell| net.records(*cell)).any(|it| matches!(it.event, Event::Failed(_)));
        let added: u64 = cells.iter().map(|cell| net.count(*cell)).sum();
        let expected = backlog + calls.iter().map(|it| it.4).sum::<u64>();
        assert!(added == expected || seed % 2 == 0 && has_failures && added < expected, "seed {seed}");
    }
}
