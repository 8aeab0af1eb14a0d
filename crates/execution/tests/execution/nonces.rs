//! Calls run once and in nonce order, however they arrive.

use probe::Op::{Add, Note, Put};
use tess_protocol::api::Rejection::{NonceEarly, NonceUsed, Overloaded, UnknownCell, WrongSubnet};
use tess_protocol::limits::NONCES_AHEAD_MAX;
use tess_protocol::{CellId, Nonce, SubnetId, keys};
use tess_routing::bounds::*;

use crate::net::*;

#[test]
fn shuffled_calls_run_in_nonce_order() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);

    for block in [&[4, 2][..], &[1, 5], &[0], &[7, 6, 3]] {
        for &nonce in block {
            net.submit(&net.sign(ALICE, cell, nonce, &[Note(nonce)]));
        }
        net.block(0);
    }

    assert_eq!(net.tags(cell), [0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn the_same_bytes_run_once() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let [first, second] = [0, 1].map(|nonce| net.sign(ALICE, cell, nonce, &[Add(1)]));

    for call in [&second, &second, &first, &first, &second] {
        net.submit(call);
    }
    net.block(0);
    net.submit(&first);
    net.block(0);

    assert_eq!(net.count(cell), 2);
    assert_eq!(net.verdict(first.id()), replied(&1u64));
    assert_eq!(net.rejection(first.id()), Some(NonceUsed { next: Nonce(2) }));
}

#[test]
fn of_two_early_calls_with_one_nonce_the_first_runs() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);

    net.submit(&net.sign(ALICE, cell, 1, &[Note(1)]));
    let rival = net.submit(&net.sign(ALICE, cell, 1, &[Note(2)]));
    net.run(cell, &[Note(0)]);

    assert_eq!(net.tags(cell), [0, 1]);
    assert_eq!(net.rejection(rival), Some(NonceEarly { next: Nonce(0) }));
}

#[test]
fn a_call_that_was_turned_away_can_be_sent_again() {
    let mut net = Net::of(2);
    let cell = CellId { number: 1, ..manager(0, SHOP) };
    let call = net.sign(ALICE, cell, 0, &[Add(1)]);

    net.submit(&call);
    net.block(0);
    assert_eq!(net.rejection(call.id()), Some(UnknownCell(cell)));
    net.probes([0, 1]);
    net.subnets[1].calls.push(call.clone());
    net.block(1);
    assert_eq!(net.rejection(call.id()), Some(WrongSubnet(SubnetId(1))));
    net.submit(&call);
    net.block(0);

    assert_eq!(net.verdict(call.id()), replied(&1u64));
}

#[test]
fn a_call_waits_only_so_far_ahead() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);

    let beyond = [NONCES_AHEAD_MAX + 1, u64::MAX].map(|nonce| net.submit(&net.sign(ALICE, cell, nonce, &[])));
    for nonce in (0..=NONCES_AHEAD_MAX).rev() {
        net.submit(&net.sign(ALICE, cell, nonce, &[Add(1)]));
    }
    net.settle();

    assert_eq!(net.count(cell), NONCES_AHEAD_MAX + 1);
    assert_eq!(beyond.map(|call| net.rejection(call).unwrap()), [const { NonceEarly { next: Nonce(0) } }; 2]);
}

#[test]
fn a_gap_that_is_never_filled_leaves_nothing_behind_and_strands_nobody() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let rows = net.entries(0, vec![keys::PRIVATE]).len();
    let early = net.sign(ALICE, cell, 1, &[Note(1)]);

    net.submit(&early);
    net.wait(EARLY_LIFETIME.as_secs());
    assert_eq!(net.rejection(early.id()), None);
    net.wait(1);
    assert_eq!(net.rejection(early.id()), Some(NonceEarly { next: Nonce(0) }));
    assert_eq!(net.entries(0, vec![keys::PRIVATE]).len(), rows);

    net.submit(&early);
    net.run(cell, &[Note(0)]);
    assert_eq!(net.tags(cell), [0, 1]);
}

#[test]
fn one_key_cannot_take_the_room_of_other_early_calls() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    net.submit(&net.sign(ALICE, cell, 1, &[Note(1)]));

    let bulky = [Put(vec![], vec![0; 16_000])];
    let flood: Vec<_> = (1..=200).map(|nonce| net.submit(&net.sign(BOB, cell, nonce, &bulky))).collect();
    net.run(cell, &[Note(0)]);

    let kept = flood.iter().filter(|call| net.rejection(**call).is_none()).count() as u64;
    assert_eq!(kept, CLIENT_EARLY_BYTES_MAX / 16_000 - 1);
    assert_eq!(net.tags(cell), [0, 1]);
}

#[test]
fn a_flood_of_fresh_keys_pushes_out_only_its_own_tenants_oldest_gaps() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Default::default());
    let (quiet, flooded) = (net.probe(0, SHOP, 1), net.probe(0, RIVAL, 1));
    let bulky = [Put(vec![], vec![0; 16_000])];
    net.submit(&net.sign(ALICE, quiet, 1, &[Note(1)]));

    let flood: Vec<_> = (0..700).map(|client| net.submit(&net.sign(client, flooded, 1, &bulky))).collect();
    net.block(0);
    net.submit(&net.sign(ALICE, flooded, 1, &[Note(1)]));
    net.block(0);

    let stored: usize = net.entries(0, vec![keys::PRIVATE]).iter().map(|(_, value)| value.len()).sum();
    assert!(stored as u64 <= TENANT_EARLY_BYTES_MAX, "{stored}");
    assert_eq!(net.rejection(flood[0]), Some(NonceEarly { next: Nonce(0) }));
    for cell in [quiet, flooded] {
        net.run(cell, &[Note(0)]);
        assert_eq!(net.tags(cell), [0, 1]);
    }
}

#[test]
fn a_full_inbox_turns_calls_away_but_strands_no_early_one() {
    let mut net = Net::of(1);
    let [cell, neighbour] = net.probes([0, 0]);
    net.gas = 0;
    net.submit(&net.sign(ALICE, cell, 1, &[Add(1)]));
    (1..CELL_INBOX_MAX).for_each(|_| _ = net.send(BOB, cell, &[]));

    net.send(ALICE, cell, &[Add(1)]);
    let one_too_many = net.sign(7, cell, 0, &[Add(1)]);
    net.submit(&one_too_many);
    net.send(7, neighbour, &[Add(1)]);
    assert_eq!(net.block(0).summary.congested, [cell]);
    assert_eq!(net.rejection(one_too_many.id()), Some(Overloaded));

    net.gas = u64::MAX;
    net.settle();
    net.submit(&one_too_many);
    assert_eq!(net.block(0).summary.congested, []);
    assert_eq!((net.count(cell), net.count(neighbour)), (3, 1));
}
