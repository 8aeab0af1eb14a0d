//! Timers and randomness: what a cell gets later.

use std::collections::BTreeSet;

use probe::Op::{self, Add, Note, Random, SetTimer};
use probe::{Event, script};
use tess_crypto::threshold::Signature;
use tess_protocol::{BlockHash, Draw, Height, Time};

use crate::net::*;

fn timer(at_us: u64, op: Op) -> Op {
    SetTimer { at_us, script: script(&[op]) }
}

#[test]
fn timers_run_once_in_order_and_never_early() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let times = [5, 3, 3, 9].map(|seconds| net.now.0 + seconds * 1_000_000);

    net.run(cell, &[0, 1, 2, 3].map(|n| timer(times[n], Note(n as u64))));
    assert_eq!(net.subnets[0].summary.next_timer, Some(Time(times[1])));
    net.wait(12);

    assert_eq!(net.tags(cell), [1, 2, 0, 3]);
    assert!(net.records(cell).iter().all(|record| record.time_us >= times[record.tag as usize]));
    assert_eq!(net.subnets[0].summary.next_timer, None);
}

#[test]
fn one_tenants_crowd_of_timers_does_not_delay_anothers() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Default::default());
    let (shop, rival) = (net.probe(0, SHOP, 1), net.probe(0, RIVAL, 1));
    let soon = net.now.0 + 60_000_000;
    (0..10).for_each(|_| _ = net.run(rival, &vec![timer(soon, Add(1)); 300]));
    net.run(shop, &[timer(soon + 1, Add(1))]);

    net.now = Time(soon);
    net.block(0);
    assert!(net.count(shop) == 1 && net.count(rival) < 3_000);

    net.wait(5);
    assert_eq!(net.count(rival), 3_000);
}

fn draw(net: &mut Net, (height, block): (Height, BlockHash)) -> Option<(Height, BlockHash)> {
    net.subnets[0].draws.push(Draw { height, block, signature: Signature([height.0 as u8; 48]) });
    net.block(0).summary.draw_wanted
}

#[test]
fn randomness_comes_in_order_and_only_from_a_draw_that_was_made_after_the_asking() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let asked = [&[Random(0), Random(1)][..], &[Random(2)], &[Random(3)]].map(|ops| {
        net.send(ALICE, cell, ops);
        let block = net.block(0).summary.block;
        (block.height, block.hash())
    });

    assert_eq!(draw(&mut net, (asked[0].0.minus(1), asked[0].1)), Some(asked[0]));
    // Bug 735. A chain that was lost had another block at that height.
    assert_eq!(draw(&mut net, (asked[0].0, asked[1].1)), Some(asked[0]));
    assert_eq!(draw(&mut net, asked[1]), Some(asked[0]));
    assert!(net.tags(cell).is_empty());
    let next = draw(&mut net, asked[0]).unwrap();
    assert_eq!(draw(&mut net, asked[0]), Some(next));
    assert_eq!(net.tags(cell), [0, 1]);
    assert!(next.0 >= asked[2].0);
    assert_eq!(draw(&mut net, next), None);

    assert_eq!(net.tags(cell), [0, 1, 2, 3]);
    let bytes = net.records(cell).into_iter().filter_map(|record| match record.event {
        Event::Replied(bytes) => Some(bytes),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(bytes).len(), 4);
}

/// Bug 735. The twins are one subnet before and after a restore, and part just after the request.
#[test]
fn a_restore_is_no_second_throw_for_randomness_that_the_backup_was_waiting_for() {
    let [lost, restored] = [1, 2].map(|amount| {
        let mut net = Net::of(1);
        let [cell] = net.probes([0]);
        net.send(ALICE, cell, &[Random(0)]);
        let backup = net.block(0).summary.block.hash();
        net.send(ALICE, cell, &[Add(amount)]);
        (0..amount).for_each(|_| _ = net.block(0));
        let summary = net.block(0).summary;
        let (height, block) = summary.draw_wanted.unwrap();
        // Like a threshold signature, this follows from what is signed and from nothing else.
        let signed = tess_crypto::Hash::of(&tess_protocol::encode(&(height, block)));
        let signature = Signature(std::array::from_fn(|index| signed.0[index % 32]));
        net.subnets[0].draws.push(Draw { height, block, signature });
        net.block(0);
        let Event::Replied(bytes) = net.records(cell).pop().unwrap().event else { panic!("no reply") };
        (backup, summary.block.hash(), bytes)
    });
    assert!(lost.0 == restored.0 && lost.1 != restored.1);

    assert_eq!(lost.2, restored.2);
}
