//! The operator suspends a tenant, and resumes it (rule `gas.operator`).

use probe::Op::*;
use probe::{Event, script};
use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{
    ADMIT, Admit, CREATE, Create, DEPLOY, Quotas, RESUME, SUSPEND, Suspend, Tenant,
};
use tess_protocol::{CallId, CellId, Failure, TenantId, Verdict, encode};
use tess_routing::bounds::{RENEWAL_INTERVAL, RENEWED_STORAGE_BYTES, RENEWED_STORAGE_HALVING_BYTES};

use crate::net::*;

fn suspend(net: &mut Net, subnet: u16, id: TenantId, grace_gas: u64) -> Verdict {
    net.manage(manager(subnet, TenantId::OPERATOR), SUSPEND, &encode(&Suspend { id, grace_gas }))
}

fn resume(net: &mut Net, subnet: u16) {
    assert_eq!(net.manage(manager(subnet, TenantId::OPERATOR), RESUME, &encode(&SHOP)), replied(&()));
}

fn suspended() -> Verdict {
    Verdict::Failed(Failure::Invalid("the operator has suspended the tenant".into()))
}

#[test]
fn a_suspended_tenant_takes_no_calls_until_it_is_resumed() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    assert_eq!(suspend(&mut net, 0, SHOP, Suspend::GRACE_GAS), replied(&()));

    let call = net.sign(ALICE, cell, 0, &[Add(1)]);
    net.submit(&call);
    assert_eq!(net.block(0).summary.suspended, [SHOP]);
    assert_eq!(net.rejection(call.id()), Some(Rejection::Suspended));
    assert_eq!(net.manage(manager(0, SHOP), DEPLOY, &PROBE), suspended());

    resume(&mut net, 0);
    net.submit(&call);
    net.settle();
    assert_eq!(net.verdict(call.id()), replied(&1u64));
}

#[test]
fn only_the_operator_suspends_and_never_itself() {
    let mut net = Net::of(1);
    let own = net.manage(manager(0, SHOP), SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 0 }));
    let verdicts = [own, suspend(&mut net, 0, TenantId::OPERATOR, 0), suspend(&mut net, 0, RIVAL, 0)];

    assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Failed(Failure::Invalid(_)))));
    assert_eq!(net.block(0).summary.suspended, []);
}

#[test]
fn calls_under_way_finish_within_the_grace_and_wait_without_it() {
    for (grace_gas, verdict, counts) in
        [(Suspend::GRACE_GAS, replied(&11u64), [11, 1]), (0, Verdict::Accepted, [1, 0])]
    {
        let mut net = Net::of(2);
        let [near, far] = net.probes([0, 1]);
        let call = net.send(ALICE, near, &[Add(1), Forward(ask(far, &[Add(1)], 0).then(&[Add(10)]))]);
        net.block(0);

        net.cut_off.insert(1);
        [0, 1].into_iter().for_each(|subnet| _ = suspend(&mut net, subnet, SHOP, grace_gas));
        net.cut_off.clear();
        net.settle();
        assert_eq!((net.verdict(call), [near, far].map(|cell| net.count(cell))), (verdict.clone(), counts));

        resume(&mut net, 1);
        net.settle();
        assert_eq!((net.verdict(call), net.count(near)), (verdict, counts[0]));

        resume(&mut net, 0);
        net.settle();
        assert_eq!((net.verdict(call), net.count(far)), (replied(&11u64), 1));
        assert_eq!([near, far].map(|cell| net.summary_of(cell).unwrap().seq), [2, 1]);
    }
}

/// Anyone can have calls waiting for a tenant, so refusing them must not use up what is kept for its chains.
#[test]
fn calls_that_are_refused_use_none_of_the_grace() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    let call = net.send(ALICE, near, &[Forward(ask(far, &[Add(1)], 0))]);
    net.block(0);
    net.gas = 0;
    let refused = Vec::from_iter((0..30).map(|_| net.send(BOB, near, &[])));
    net.block(0);

    net.gas = u64::MAX;
    suspend(&mut net, 0, SHOP, 20_000);
    net.settle();

    assert_eq!((net.verdict(refused[29]), net.verdict(call)), (suspended(), replied(&1u64)));
}

/// The rival calls the shop, which has forwarded that call when it is suspended without grace.
fn suspend_amid_another_tenants_chain(net: &mut Net, seconds: u64) -> CallId {
    net.admit(RIVAL, Quotas::default());
    let ([near, far], rival) = (net.probes([0, 1]), net.probe(0, RIVAL, 1));
    let inner = [Forward(ask(far, &[Add(1)], 0))];
    let call = net.send(ALICE, rival, &[Forward(ask(near, &inner, 0).then(&[Add(7)]))]);
    net.block(0);
    suspend(net, 0, SHOP, 0);
    net.wait(seconds);
    call
}

#[test]
fn another_tenants_chain_is_answered_once_the_suspended_tenant_is_given_more_grace() {
    let mut net = Net::of(2);
    let call = suspend_amid_another_tenants_chain(&mut net, 2);
    assert_eq!(net.verdict(call), Verdict::Accepted);

    suspend(&mut net, 0, SHOP, Suspend::GRACE_GAS);
    net.settle();

    assert_eq!(net.verdict(call), replied(&7u64));
}

/// Rule `quota.release`. Only the suspended tenant's code can say how the call ends, so that code goes on running.
#[test]
fn another_tenants_chain_is_answered_while_a_suspension_lasts() {
    let mut net = Net::of(2);
    let call = suspend_amid_another_tenants_chain(&mut net, 100);

    assert_eq!(net.verdict(call), replied(&7u64), "the rival waits for the suspended tenant");
}

/// Rule `quota.release`. Blocks come only when the state asks for them, as on a subnet that has nothing else to do.
#[test]
fn a_suspended_tenants_own_calls_are_answered_on_an_idle_subnet() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    let buy = [Add(1), Forward(ask(far, &[Add(1)], 0).then(&[Burn(15_000_000), Add(10)]))];
    let calls = Vec::from_iter((0..20).map(|client| net.send(client, near, &buy)));
    net.block(0);
    net.cut_off.insert(1);
    [0, 1].into_iter().for_each(|subnet| _ = suspend(&mut net, subnet, SHOP, 0));
    net.cut_off.clear();
    net.settle();

    while let Some(at) = net.subnets.iter().filter_map(|host| host.summary.next_timer).min() {
        net.now = net.now.max(at);
        net.settle();
    }

    assert!(calls.iter().all(|call| matches!(net.verdict(*call), Verdict::Replied(_))));
    assert_eq!([near, far].map(|cell| net.count(cell)), [220, 20]);
}

/// The rival calls a cell of the shop's that forwards to itself, whatever the answer, for ever. The shop is then suspended.
fn suspend_amid_an_endless_chain(net: &mut Net) -> CallId {
    let cell = CellId { number: 1, ..manager(0, SHOP) };
    let forward = encode(&(3u8, cell, "none", [0u8; 0].to_vec(), "again", [0u8; 0].to_vec()));
    let text: String = forward.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let wasm = wat::parse_str(format!(
        r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 1024)) (data (i32.const 0) "{text}")
            (func (export "call:run") (export "answer:again") (result i64) (local $turns i32)
                (loop
                    (drop (memory.grow (i32.const -1)))
                    (br_if 0 (i32.ne (i32.const 200) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
                (i64.const {})))"#,
        forward.len()
    ))
    .unwrap();
    net.manage(manager(0, SHOP), DEPLOY, &wasm);
    let create = Create { number: 1, name: None, module: Hash::of(&wasm), args: Vec::new() };
    assert_eq!(net.manage(manager(0, SHOP), CREATE, &encode(&create)), replied(&()));
    net.admit(RIVAL, Quotas::default());
    let rival = net.probe(0, RIVAL, 1);
    let call = net.send(ALICE, rival, &[Forward(ask(cell, &[], 0))]);
    (0..3).for_each(|_| _ = net.block(0));
    assert!(net.block(0).gas_used >= BLOCK_GAS_MAX);
    suspend(net, 0, SHOP, 0);
    call
}

#[test]
fn an_endless_chain_of_a_suspended_tenant_gets_under_a_50th_of_the_gas() {
    let mut net = Net::of(1);
    suspend_amid_an_endless_chain(&mut net);

    let gas: u64 = (0..600).map(|_| net.block(0).gas_used).sum();

    assert!(gas < 600 * BLOCK_GAS_MAX / 50, "{gas}");
}

/// Bug 70, as far as it is open. Nothing tells this chain from a long one, which must not be cut short.
#[test]
#[should_panic(expected = "waits for a chain that never ends")]
fn a_suspension_frees_the_caller_of_an_endless_chain() {
    let mut net = Net::of(1);
    let call = suspend_amid_an_endless_chain(&mut net);

    net.wait(100);

    assert_ne!(net.verdict(call), Verdict::Accepted, "the rival waits for a chain that never ends");
}

/// Gives the shop a quota of 1 MiB, and its cell 1 on subnet 0 an endless chain, each step of which stores 1,000 bytes.
fn begin_storing_for_ever(net: &mut Net) -> CellId {
    let cell = CellId { number: 1, ..manager(0, SHOP) };
    net.admit(SHOP, Quotas { storage_bytes: 1 << 20, ..Quotas::default() });
    let forward = encode(&(3u8, cell, "none", [0u8; 0].to_vec(), "again", [0u8; 0].to_vec()));
    let text: String = forward.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let wasm = wat::parse_str(format!(
        r#"(module (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
            (import "tess" "put" (func $put (param i32 i32 i32 i32)))
            (memory 1) (global (export "__heap_base") i32 (i32.const 1024)) (data (i32.const 0) "{text}")
            (func (export "call:run") (export "answer:again") (result i64)
                (drop (call $get (i32.const 512) (i32.const 1) (i32.const 516) (i32.const 4)))
                (i32.store (i32.const 516) (i32.add (i32.load (i32.const 516)) (i32.const 1)))
                (call $put (i32.const 512) (i32.const 1) (i32.const 516) (i32.const 4))
                (call $put (i32.const 512) (i32.const 8) (i32.const 8192) (i32.const 1000))
                (i64.const {})))"#,
        forward.len()
    ))
    .unwrap();
    net.manage(manager(0, SHOP), DEPLOY, &wasm);
    let create = Create { number: 1, name: None, module: Hash::of(&wasm), args: Vec::new() };
    assert_eq!(net.manage(manager(0, SHOP), CREATE, &encode(&create)), replied(&()));
    net.send(ALICE, cell, &[]);
    net.settle();
    cell
}

/// Bug 70. Each step of the endless chain uses a renewal up, and its cell has the lower number.
#[test]
fn an_endless_chain_does_not_take_every_renewal_of_the_overdraft() {
    let mut net = Net::of(3);
    net.admit(RIVAL, Quotas::default());
    let [near, far] = [(0, 2), (1, 3)].map(|(subnet, number)| net.probe(subnet, SHOP, number));
    let rival = net.probe(2, RIVAL, 1);
    net.cut_off.insert(1);
    let call = net.send(ALICE, rival, &[Forward(ask(near, &[Forward(ask(far, &[Add(1)], 0))], 0))]);
    net.settle();
    begin_storing_for_ever(&mut net);
    net.cut_off.clear();

    net.wait(60);

    assert_eq!(net.verdict(call), replied(&1u64));
}

/// Bug 70 too. The steps that are held for the first cells never run out, and a few of them use the grace up.
#[test]
fn a_few_busy_cells_do_not_take_every_renewal_of_the_grace() {
    let mut net = Net::of(2);
    let [busy @ .., near, far] = net.probes([0, 0, 0, 0, 0, 0, 0, 0, 1]);
    let costly = [Forward(ask(far, &[], 0).then(&[Burn(18_000_000)]))];
    for cell in busy {
        (0..50).for_each(|client| _ = net.send(client, cell, &costly));
    }
    let call = net.send(ALICE, near, &[Forward(ask(far, &[Add(1)], 0))]);
    net.block(0);
    suspend(&mut net, 0, SHOP, 0);

    net.wait(60);

    assert_eq!(net.verdict(call), replied(&1u64));
}

/// Bug 78. Neither its quota nor a suspension ever stops the chain.
#[test]
#[should_panic(expected = "grows for ever")]
fn an_endless_chain_stops_storing_once_the_overdraft_is_spent() {
    let mut net = Net::of(1);
    let cell = begin_storing_for_ever(&mut net);
    suspend(&mut net, 0, SHOP, 0);

    let rows = [(); 3].map(|()| {
        net.wait(300);
        net.entries(0, tess_protocol::keys::cell_store(cell).into()).len()
    });

    assert!(rows[0] > 2_000, "it has not spent its overdraft: {rows:?}");
    assert_eq!(rows[1], rows[2], "the tenant grows for ever");
}

/// Bug 78 too. Each of these chains ends, but they begin on a subnet where the tenant has room, and keep coming.
#[test]
#[should_panic(expected = "grows for ever")]
fn chains_that_begin_on_another_subnet_stop_storing_once_the_overdraft_is_spent() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    net.admit(SHOP, Quotas { storage_bytes: 1 << 20, ..Quotas::default() });
    let store =
        |bytes| [Forward(ask(near, &[], 0).then(&[Forward(ask(far, &[Fill { values: 1, bytes }], 0))]))];
    for bytes in [60_000; 30].into_iter().chain([1_000; 500]) {
        net.send(ALICE, near, &store(bytes));
    }
    net.settle();

    let rows = [(); 2].map(|()| {
        (0..20).for_each(|_| _ = net.send(ALICE, near, &store(1_000)));
        net.wait(100);
        net.entries(1, tess_protocol::keys::cell_store(far).into()).len()
    });

    assert!(net.outcomes.values().any(|it| it.len() == 1 && it[0].verdict == Verdict::Accepted));
    assert_eq!(rows[0], rows[1], "the tenant grows for ever");
}

/// Rule `quota.release`. Blocks come only when the state asks for them.
#[test]
fn renewals_of_the_overdraft_come_half_as_often_after_four_days_until_the_tenant_has_had_room() {
    let mut net = Net::of(1);
    net.subnets[0].twin = None;
    begin_storing_for_ever(&mut net);
    let renew = |net: &mut Net| {
        net.now = net.now.max(net.subnets[0].summary.next_timer.unwrap());
        net.block(0).summary.next_timer.unwrap().since(net.now)
    };

    let renewals = RENEWED_STORAGE_HALVING_BYTES / RENEWED_STORAGE_BYTES;
    (10..renewals).for_each(|renewal| assert_eq!(renew(&mut net), RENEWAL_INTERVAL, "{renewal}"));
    (0..10).for_each(|_| _ = renew(&mut net));
    assert_eq!(renew(&mut net), 2 * RENEWAL_INTERVAL);

    let quotas = Quotas { storage_bytes: 68 << 20, ..Quotas::default() };
    let tenant = Tenant { name: "shop".into(), owner: key(OWNER).public(), quotas };
    net.manage(manager(0, TenantId::OPERATOR), ADMIT, &encode(&Admit { id: SHOP, tenant }));
    net.settle();
    assert_eq!(renew(&mut net), RENEWAL_INTERVAL);
}

/// Rule `quota.release`. The tenant can make no room, since it takes no calls, and each answer stores a kilobyte.
#[test]
fn a_spent_overdraft_does_not_hold_a_suspended_tenants_chains_for_ever() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    net.admit(SHOP, Quotas { storage_bytes: 1 << 20, ..Quotas::default() });
    let buy = [Forward(ask(far, &[], 0).then(&[Fill { values: 1, bytes: 1_000 }]))];
    let mut calls = Vec::new();
    for _ in 0..20 {
        calls.extend((0..100).map(|_| net.send(ALICE, near, &buy)));
        net.block(0);
    }
    net.settle();
    suspend(&mut net, 0, SHOP, 0);
    let held = |net: &Net| calls.iter().filter(|call| net.verdict(**call) == Verdict::Accepted).count();
    let held_at_first = held(&net);

    net.wait(60);
    assert!((5..=13).contains(&(held_at_first - held(&net))), "{} of {held_at_first} are left", held(&net));
    net.wait(6 * held_at_first as u64);

    assert!(calls.iter().all(|call| net.verdict(*call) == replied(&())));
}

/// Rule `messages.order`, whenever the grace ends or is renewed, and however little gas the blocks have.
#[test]
fn calls_that_have_waited_for_a_suspension_keep_their_order() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    let mut tags = 0..;
    for grace_gas in [0, 100_000, 300_000, 0] {
        let sends = tags.by_ref().take(50).map(|tag| Send(ask(far, &[Note(tag)], tag)));
        net.send(ALICE, near, &Vec::from_iter(sends));
        net.gas = u64::MAX;
        net.block(0);
        net.gas = 300_000;
        suspend(&mut net, 1, SHOP, grace_gas);
    }
    resume(&mut net, 1);
    net.settle();

    assert_eq!([near, far].map(|cell| net.tags(cell)), [(); 2].map(|()| Vec::from_iter(0..200)));
    assert_eq!(net.summary_of(far).unwrap().seq, 200);
}

#[test]
fn another_tenants_calls_are_answered() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let (shop, rival) = (net.probe(0, SHOP, 1), net.probe(0, RIVAL, 1));
    suspend(&mut net, 0, SHOP, Suspend::GRACE_GAS);

    net.run(rival, &[Send(ask(shop, &[Add(1)], 7))]);

    assert!(matches!(net.records(rival)[0].event, Event::Failed(_)));
    assert_eq!(net.count(shop), 0);
}

#[test]
fn the_operator_ends_a_chain_that_fills_every_block() {
    let mut net = Net::of(1);
    net.admit(SHOP, Quotas { assured_gas: u64::MAX, ..Quotas::default() });
    let [a, b, spinner] = net.probes([0, 0, 0]);
    net.call(BOB, a, "ping", &encode(&(b, u64::MAX)));
    let spins: Vec<_> = (0..100).map(|_| net.send(BOB, spinner, &[Spin])).collect();
    net.block(0);

    net.gas = 1;
    assert_eq!(suspend(&mut net, 0, SHOP, 5_000_000), replied(&()));

    net.gas = u64::MAX;
    net.settle();
    assert_eq!((net.verdict(spins[99]), net.block(0).messages), (suspended(), 0));
    assert!(spins.iter().all(|call| net.verdict(*call) != Verdict::Accepted));
}

#[test]
fn another_tenants_cells_cannot_fill_a_managers_inbox() {
    let mut net = Net::of(1);
    let ([cell], operator) = (net.probes([0]), manager(0, TenantId::OPERATOR));
    let seq = net.summary_of(operator).unwrap().seq;

    net.run(cell, &[Flood(ask(operator, &[], 0), 50)]);

    assert_eq!((net.records(cell).len(), net.summary_of(operator).unwrap().seq), (50, seq));
}

#[test]
fn timers_wait_for_the_tenant_to_be_resumed_and_keep_their_order() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let now = net.now.0;
    let timer = |tag: u64| SetTimer { at_us: now + tag * 1_000_000, script: script(&[Note(tag)]) };
    net.run(cell, &[timer(1), timer(2), timer(9)]);
    // The first two are in the inbox when the tenant is suspended.
    net.gas = 0;
    net.wait(3);

    net.gas = u64::MAX;
    suspend(&mut net, 0, SHOP, Suspend::GRACE_GAS);
    net.wait(10);
    assert!(net.tags(cell).is_empty());

    resume(&mut net, 0);
    net.wait(1);
    assert_eq!(net.tags(cell), [1, 2, 9]);
}

/// Bug 110. The other cells always have more work than a block has gas.
#[test]
fn what_was_held_for_a_cell_runs_though_its_tenants_other_cells_stay_busy() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    let busy = Vec::from_iter((3..13).map(|number| net.probe(0, SHOP, number)));
    let call = net.send(ALICE, near, &[Forward(ask(far, &[Add(1)], 0))]);
    net.block(0);
    suspend(&mut net, 0, SHOP, 0);
    (0..2).for_each(|_| net.round());
    net.gas = 1;
    resume(&mut net, 0);

    for round in 0..100 {
        net.gas = if round == 0 { 0 } else { 1_000_000 };
        busy.iter().for_each(|cell| _ = net.send(round, *cell, &[Burn(300_000)]));
        net.round();
    }

    assert_eq!(net.verdict(call), replied(&1u64));
}
