//! Rule `messages.cause`, for what version 15 stored and for imports. The kit's tests have the causes that cells make.

use std::collections::BTreeSet;

use probe::{Op, script};
use tess_execution::export;
use tess_protocol::import::Part;
use tess_protocol::manager::*;
use tess_protocol::*;
use tess_routing::layout;
use tess_routing::{Body, Message, ReturnStack};

use crate::imports::{end, load_probe};
use crate::net::*;

const LATE: Time = Time(u64::MAX / 2);

/// Sets a timer that never runs, whose cause shows that of the message.
fn leave_a_mark() -> Op {
    Op::SetTimer { at_us: LATE.0, script: Vec::new() }
}

fn exported_timers(net: &mut Net, tenant: TenantId) -> Vec<Part> {
    let rows = net.entries(0, layout::timers(tenant));
    rows.iter().map(|(key, row)| export::timer(key, row).unwrap()).collect()
}

fn marks(net: &mut Net, tenant: TenantId) -> BTreeSet<[u8; 16]> {
    let cause = |part| match part {
        Part::TimerWithCause { at: LATE, cause, .. } => Some(cause),
        _ => None,
    };
    exported_timers(net, tenant).into_iter().filter_map(cause).collect()
}

/// Rewrites the rows under the prefix, as on a state that version 15 has left.
fn rewrite(net: &mut Net, prefix: Vec<u8>, change: impl Fn(&[u8]) -> Vec<u8>) {
    let rows = net.entries(0, prefix);
    assert!(!rows.is_empty());
    net.subnets[0].twin = None;
    rows.iter().for_each(|(key, row)| net.subnets[0].state.put(key, &change(row)));
}

#[test]
fn a_clients_chain_that_makes_no_id_carries_no_byte_of_its_cause() {
    let mut net = Net::of(2);
    let [near, far] = net.probes([0, 1]);
    let call = net.send(ALICE, near, &[Op::Forward(ask(far, &[], 1))]);

    net.block(0);

    let witness = net.parcel(0, 1, 0).witness;
    let at = witness.windows(32).position(|it| it == call.0.0).unwrap();
    assert_eq!(witness[at - 1], 1, "only the flag for a client is set");
}

#[test]
fn equal_timers_of_version_15_have_a_cause_each_that_a_restore_and_a_move_keep() {
    let backup = || {
        let mut net = Net::of(1);
        let [cell] = net.probes([0]);
        let timer = Op::SetTimer { at_us: net.now.0 + 2_000_000, script: script(&[leave_a_mark()]) };
        net.run(cell, &[timer.clone(), timer]);
        rewrite(&mut net, layout::timers(SHOP), |row| row[..row.len() - 17].to_vec());
        (net, cell)
    };
    let [(mut lost, _), (mut restored, cell)] = [backup(), backup()];
    let mut moved = Net::of(1);
    load_probe(&mut moved, 0, &exported_timers(&mut lost, SHOP));
    end(&mut moved, 0);
    restored.run(cell, &[Op::Add(1)]);

    let [first, second, third] = [lost, restored, moved].map(|mut net| {
        net.wait(5);
        marks(&mut net, SHOP)
    });

    assert_eq!((first.len(), &first, &first), (2, &second, &third));
}

#[test]
fn equal_messages_of_version_15_have_a_cause_each_that_a_restore_keeps() {
    let [lost, restored] = [0, 3].map(|calls_between| {
        let mut net = Net::of(1);
        let [cell, other] = net.probes([0, 0]);
        (0..calls_between).for_each(|_| _ = net.run(cell, &[Op::Add(1)]));
        net.send(ALICE, other, &[Op::Flood(ask(cell, &[Op::Burn(5_000_000)], 0), 6)]);
        net.gas = 5_000_000;
        net.block(0);
        rewrite(&mut net, layout::inbox(cell), |_| {
            let body = Body::Call { from: other, method: "run".into(), args: script(&[leave_a_mark()]) };
            encode(&Message { to: cell, body, return_stack: ReturnStack::default() })
        });
        let waiting = net.entries(0, layout::inbox(cell)).len();
        net.settle();
        (waiting, marks(&mut net, SHOP))
    });

    assert!(lost.0 > 1 && lost.1.len() == lost.0, "{lost:?}");
    assert_eq!(lost, restored);
}

#[test]
fn equal_timers_of_an_older_export_have_a_cause_each_that_a_second_import_repeats() {
    let args = encode(&script(&[leave_a_mark()]));
    let timer = Part::Timer { number: 1, at: Time(1), handler: "wake".into(), args };
    let [lost, restored] = [0, 2].map(|seconds| {
        let mut net = Net::of(1);
        net.admit(SHOP, Quotas::default());
        (0..seconds).for_each(|_| _ = net.manage(manager(0, SHOP), ABANDON_IMPORT, &[]));
        load_probe(&mut net, 0, &[timer.clone(), timer.clone()]);
        end(&mut net, 0);
        net.wait(3);
        marks(&mut net, SHOP)
    });

    assert_eq!((lost.len(), &lost), (2, &restored));
}

#[test]
fn an_owner_who_imports_one_cause_twice_cannot_make_another_tenant_repeat_an_id() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let order = ask(net.probe(0, RIVAL, 1), &[leave_a_mark()], 0);
    let later = Op::SetTimer { at_us: 0, script: script(&[Op::Send(order.clone())]) };
    let args = encode(&script(&[later, Op::Forward(order)]));
    let timer = Part::TimerWithCause { number: 1, at: Time(1), handler: "wake".into(), args, cause: [7; 16] };

    load_probe(&mut net, 0, &[timer.clone(), timer]);
    end(&mut net, 0);
    net.wait(5);

    assert_eq!(marks(&mut net, RIVAL).len(), 4);
}
