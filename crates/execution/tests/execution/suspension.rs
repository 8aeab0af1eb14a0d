//! The operator suspends a tenant, and resumes it (rule G9).

use probe::Op::*;
use probe::{Event, script};
use tess_protocol::api::Rejection;
use tess_protocol::manager::{DEPLOY, Quotas, RESUME, SUSPEND, Suspend};
use tess_protocol::{CallId, Failure, TenantId, Verdict, encode};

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
fn suspend_amid_another_tenants_chain(net: &mut Net) -> CallId {
    net.admit(RIVAL, Quotas::default());
    let ([near, far], rival) = (net.probes([0, 1]), net.probe(0, RIVAL, 1));
    let inner = [Forward(ask(far, &[Add(1)], 0))];
    let call = net.send(ALICE, rival, &[Forward(ask(near, &inner, 0).then(&[Add(7)]))]);
    net.block(0);
    suspend(net, 0, SHOP, 0);
    net.wait(100);
    call
}

#[test]
fn another_tenants_chain_is_answered_once_the_suspended_tenant_is_given_more_grace() {
    let mut net = Net::of(2);
    let call = suspend_amid_another_tenants_chain(&mut net);

    suspend(&mut net, 0, SHOP, Suspend::GRACE_GAS);
    net.settle();

    assert_eq!(net.verdict(call), replied(&7u64));
}

/// A known issue. Only the suspended tenant's code could say how the call ends, and any other answer might be wrong.
#[test]
#[should_panic(expected = "waits for the suspended tenant")]
fn another_tenants_chain_is_answered_while_a_suspension_lasts() {
    let mut net = Net::of(2);
    let call = suspend_amid_another_tenants_chain(&mut net);

    assert_eq!(net.verdict(call), replied(&7u64), "the rival waits for the suspended tenant");
}

/// Rule I1, whenever the grace ends or is renewed, and however little gas the blocks have.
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
