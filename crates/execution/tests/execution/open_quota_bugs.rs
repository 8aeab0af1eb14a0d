//! Open bugs of the quota of calls in flight.

use std::time::Duration;

use probe::Op::*;
use probe::script;
use tess_protocol::manager::Quotas;

use crate::net::*;
use crate::progress::{draw, room, without_twins};
use crate::quotas::net_with_room;
use crate::waves::set_quotas;

fn calls_in_flight(net: &mut Net) -> u32 {
    net.block(0).usage[1].statement.levels.calls_in_flight
}

/// What is left of bug 706. No draw is made, so the calls for them stay in flight.
#[test]
#[should_panic(expected = "bug 706")]
fn a_call_that_waits_for_room_keeps_to_the_quota() {
    let mut net = net_with_room(2, 4, 4);
    let [cell, peer] = net.probes([0, 1]);
    net.run(cell, &vec![Random(0); 4]);
    assert_eq!(calls_in_flight(&mut net), 4);

    net.run(peer, &[Send(ask(cell, &[Random(0)], 0))]);

    assert_eq!(calls_in_flight(&mut net), 4, "bug 706");
}

/// What is left of bug 1760.
#[test]
#[should_panic(expected = "bug 1760")]
fn a_fan_out_of_a_million_calls_does_not_wait_on_an_idle_subnet() {
    let mut net = without_twins(net_with_room(1, 1_200, 1_200));
    let [reader, store] = net.probes([0, 0]);
    let item = probe::Message::new(at(store), "add", tess_protocol::encode(&1u64), 0);
    let page = ask(store, &[], 0).then(&[Flood(item.clone(), 999), Send(item)]);

    net.send(ALICE, reader, &[Flood(page, 1_000)]);
    net.wait(15);
    let is_idle = (0..2_000).any(|_| !net.block(0).summary.has_backlog);

    assert!(is_idle, "the story needs an idle subnet");
    assert!(net.count(store) > 280_000, "the story must reach the ceiling");
    assert_eq!(net.count(store), 1_000_000, "bug 1760");
}

/// What is left of bug 1760. No draw is made, so each call for one keeps its context in the state.
#[test]
#[should_panic(expected = "bug 1760")]
fn the_contexts_of_overdrawn_calls_take_no_more_than_the_storage_quota() {
    const CONTEXT_BYTES: u32 = 800;
    const STORAGE_BYTES: u32 = 16 << 20;
    let mut net = without_twins(Net::of(1));
    let [reader, store] = net.probes([0, 0]);
    set_quotas(&mut net, 0, Quotas { storage_bytes: STORAGE_BYTES.into(), ..room(200, 200) });
    let item = draw(reader, 0).then(&[Reply(vec![0; CONTEXT_BYTES as usize])]);
    let page = ask(store, &[], 0).then(&[Flood(item, 299), Random(0)]);

    net.send(ALICE, reader, &[Flood(page, 150)]);
    (0..200).for_each(|_| net.wait(1));

    let bytes = calls_in_flight(&mut net) * CONTEXT_BYTES;
    assert!(bytes <= STORAGE_BYTES, "bug 1760: {bytes} bytes");
}

/// Whether a timer that insists on so many calls runs within five minutes, while clients keep using the cell's quota of 16.
fn timer_runs_beside_clients(calls: usize) -> bool {
    let mut net = without_twins(net_with_room(3, 16, 100));
    let [shop, bank, ledger] = net.probes([0, 1, 2]);
    let call = Send(ask(bank, &[Forward(ask(ledger, &[], 0))], 0));
    let handler = script(&[vec![call.clone(); calls], vec![Add(1)]].concat());
    net.run(shop, &[SetTimer { at_us: (net.now + Duration::from_secs(10)).0, script: handler }]);

    // A trip takes two rounds, so the answers never all come back in one block.
    for _ in 0..300 {
        (0..6).for_each(|_| _ = net.send(ALICE, shop, std::slice::from_ref(&call)));
        net.now = net.now + Duration::from_secs(1);
        net.round();
    }
    let has_run = net.count(shop) == 1;

    net.wait(60);
    assert_eq!(net.count(shop), 1, "the timer must run once the clients have stopped");
    has_run
}

#[test]
fn a_timer_whose_calls_fit_the_reserve_runs_while_clients_use_the_quota() {
    assert!(timer_runs_beside_clients(2));
}

#[test]
#[should_panic(expected = "bug 2240")]
fn a_timer_that_needs_most_of_the_quota_runs_while_clients_use_it() {
    assert!(timer_runs_beside_clients(12), "bug 2240");
}
