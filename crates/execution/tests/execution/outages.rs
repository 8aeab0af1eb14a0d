//! Rules `waiting.cells` and `waiting.outage`. An outage may delay a call that needs only healthy subnets, but never fails it.

use std::time::Duration;

use probe::Op::{self, *};
use tess_failpoints::{Failpoint, set_only};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{Quotas, RESUME, SUSPEND, Suspend};
use tess_protocol::{CellId, Payload, TenantId, Verdict, encode};
use tess_routing::bounds::{FREE_TURN_AFTER, PROMPT_OVERDRAFT_MAX, SILENCE_MAX, WAITING_MAX};

use crate::net::*;
use crate::quotas::{BUSY, buy, net_with_room};
use crate::sandbox::differential::Rng;
use crate::stories::seeds;
use crate::waves::{of_width, set_quotas};

/// Asks the wallet to send that script.
fn by_way_of(wallet: CellId, to: CellId, ops: &[Op]) -> [Op; 1] {
    [Forward(ask(wallet, &[Send(ask(to, ops, 0))], 0))]
}

/// All the wallet's room towards the healthy subnet is held by chains that have gone on to one that is known to be down.
fn stuck_wallet() -> (Net, [CellId; 4]) {
    let mut net = net_with_room(3, 2, 1_000);
    let cells @ [front, wallet, healthy, far] = net.probes([0, 0, 1, 2]);
    net.cut_off.insert(2);
    net.run(wallet, &[Flood(ask(healthy, &[Forward(ask(far, &[], 0))], 0), 2)]);
    net.run(front, &buy(far));
    net.wait(SILENCE_MAX.as_secs() + 1);
    (net, cells)
}

/// Bug 706.
#[test]
fn an_outage_fails_no_call_that_needs_only_healthy_subnets() {
    let verdict = |is_down: bool| {
        let mut net = net_with_room(3, 16, 1_000);
        let [front, wallet, healthy, far] = net.probes([0, 0, 1, 2]);
        net.cut_off.extend(is_down.then_some(2));
        (0..16).for_each(|_| _ = net.run(front, &by_way_of(wallet, healthy, &buy(far))));
        net.wait(7);

        let call = net.send(BOB, front, &by_way_of(wallet, healthy, &[Add(1)]));
        net.wait(8);
        net.cut_off.clear();
        net.wait(8);
        net.verdict(call)
    };

    assert_eq!(verdict(false), replied(&()));
    assert_eq!(verdict(true), replied(&()));
}

/// Bug 1000.
#[test]
fn a_subnets_own_outage_does_not_make_its_waiting_calls_busy() {
    let verdicts = |outage_s| {
        let mut net = net_with_room(2, 2, 100);
        let [wallet, healthy] = net.probes([0, 1]);
        let calls = [(); 6].map(|()| net.send(ALICE, wallet, &buy(healthy)));
        net.block(0);

        // The first block after an outage is made before the other subnet's answer has been fetched.
        net.now = net.now + Duration::from_secs(outage_s);
        net.block(0);
        (0..50).for_each(|_| net.round());
        calls.map(|call| net.verdict(call))
    };

    for outage_s in [1, 10, 3_600] {
        assert_eq!(verdicts(outage_s), [1u64, 2, 3, 4, 5, 6].map(|count| replied(&count)));
    }
}

#[test]
fn calls_of_any_tenant_and_subnet_outlast_a_long_outage_and_hold_up_no_other_sender() {
    let (mut net, [front, wallet, healthy, _]) = stuck_wallet();
    net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let callers = [front, net.probe(1, SHOP, 9), net.probe(1, RIVAL, 1)];
    let calls = callers.map(|cell| net.send(BOB, cell, &by_way_of(wallet, healthy, &[Add(1)])));

    net.wait(WAITING_MAX.as_secs() + 30);
    assert_eq!(net.count(healthy), 0);
    assert_eq!(net.run(healthy, &[Forward(ask(wallet, &[], 0))]), replied(&()));
    net.cut_off.clear();
    net.settle();

    assert!(calls.iter().all(|call| net.verdict(*call) == replied(&())));
    assert_eq!(net.count(healthy), 3);
}

#[test]
fn a_call_does_not_wait_for_the_room_of_the_answers_behind_it() {
    let (mut net, [_, wallet, healthy, _]) = stuck_wallet();
    let call = net.send(BOB, healthy, &by_way_of(wallet, healthy, &[Add(1)]));
    net.wait(30);

    net.cut_off.clear();
    net.settle();

    assert_eq!((net.verdict(call), net.count(healthy)), (replied(&()), 1));
}

#[test]
fn a_cells_call_that_waits_is_busy_once_the_subnet_that_it_needs_fails() {
    let (mut net, [front, wallet, healthy, _]) = stuck_wallet();
    let call = net.send(BOB, front, &by_way_of(wallet, healthy, &[]));
    net.wait(30);

    net.cut_off.insert(1);
    net.wait(10);

    assert_eq!(net.verdict(call), Verdict::Refused(encode(&tess_cell::Failure::Busy)));
}

#[test]
fn calls_that_hold_the_very_room_that_they_wait_for_go_on() {
    let mut net = net_with_room(3, 1, 1);
    let cells = net.probes([0, 1, 2]);
    for start in 0..3 {
        let hop = |ops: Vec<Op>, step: usize| vec![Send(ask(cells[(start + step) % 3], &ops, 0))];
        net.send(BOB, cells[start], &(1..=6).rev().fold(vec![Add(1)], hop));
    }
    net.settle();

    assert_eq!(cells.map(|cell| net.count(cell)), [1; 3]);
    assert_eq!(net.run(cells[0], &by_way_of(cells[0], cells[0], &[])), replied(&()));
}

/// Bug 706.
#[test]
fn free_turns_overdraw_a_little_at_once_and_then_fail_no_call() {
    const QUOTA: u64 = 50;
    let mut net = net_with_room(1, QUOTA as u32, QUOTA as u32);
    net.subnets[0].twin = None;
    net.admit(RIVAL, Quotas::default());
    let ([wallet], rival) = (net.probes([0]), net.probe(0, RIVAL, 1));
    let in_flight = |net: &mut Net| u64::from(net.block(0).usage[1].statement.levels.calls_in_flight);
    // No draw is ever made.
    for tag in [0, 100] {
        net.run(rival, &[Flood(ask(wallet, &vec![Random(0); QUOTA as usize], tag), 100)]);
    }
    assert!((PROMPT_OVERDRAFT_MAX..PROMPT_OVERDRAFT_MAX + QUOTA).contains(&(in_flight(&mut net) - QUOTA)));

    net.wait(FREE_TURN_AFTER.as_secs());
    net.settle();

    assert_eq!(in_flight(&mut net), 200 * QUOTA);
    assert_eq!(net.tags(rival), Vec::from_iter(0..200));
}

/// Bug 706. Both subnets answer the wallet's all the while.
#[test]
fn a_long_partition_between_two_other_subnets_fails_no_call_and_overdraws_little() {
    let mut net = net_with_room(3, 100, 1_000);
    net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
    let [front, wallet, near, far] = net.probes([0, 0, 1, 2]);
    net.partitions.insert([1, 2]);
    let chain = ask(near, &buy(far), 0);
    net.run(front, &[Flood(ask(wallet, &[Flood(chain.clone(), 99), Send(chain)], 0), 100)]);
    let call = net.send(BOB, wallet, &buy(near));

    net.wait(WAITING_MAX.as_secs() + 30);
    assert!(net.block(0).usage[1].statement.levels.calls_in_flight <= 200);
    net.partitions.clear();
    net.wait(5);
    net.settle();

    assert!(matches!(net.verdict(call), Verdict::Replied(_)));
    assert_eq!(net.count(far), 10_000);
}

#[test]
fn cells_calls_that_keep_a_quota_full_do_not_shut_a_client_out() {
    let mut net = net_with_room(2, 16, 1_000);
    let [wallet, section, fronts @ ..] = net.probes([0, 1, 0, 0, 0]);
    let flood = [Flood(ask(wallet, &[Send(ask(section, &[], 0))], 0), 16)];
    let rush = |net: &mut Net| {
        fronts.iter().for_each(|front| _ = net.send(ALICE, *front, &flood));
        net.round();
    };
    rush(&mut net);

    let call = net.send(BOB, wallet, &buy(section));
    (0..10).for_each(|_| rush(&mut net));

    assert_eq!(net.verdict(call), replied(&1u64));
}

/// Calls wait, are held and follow deferred answers. Each notes a rising tag, unless a suspension or the outage refuses its send.
#[test]
fn a_cells_calls_keep_their_order_and_are_all_answered_whatever_they_wait_for() {
    const FIRST_TAG: u64 = 1_000;
    set_only([Failpoint::TinyGroups, Failpoint::RouterCompared]);
    for seed in seeds() {
        let (rng, mut net) =
            (&mut Rng((seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)), of_width(3, 1 + seed as u8 % 4));
        let [front, wallet, healthy, far] = net.probes([1, 0, 1, 2]);
        set_quotas(&mut net, 0, Quotas { cell_calls_in_flight: 3, ..Quotas::default() });
        let (operator, mut tag) = (manager(0, TenantId::OPERATOR), FIRST_TAG);
        let send = |ops: &[Op]| Send(ask(healthy, ops, 0));
        for _ in 0..150 {
            for _ in 0..rng.below(3) {
                let ask_back = Send(ask(front, &[], 0).then(&[send(&[])]));
                let op = rng.pick(&[Add(1), Add(1), send(&[]), send(&buy(far)), ask_back]);
                net.send(ALICE, front, &[Send(ask(wallet, &[Note(tag), op], tag))]);
                tag += 1;
            }
            match rng.below(20) {
                0 => _ = net.call(OWNER, operator, SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 0 })),
                1..8 => _ = net.call(OWNER, operator, RESUME, &encode(&SHOP)),
                8 => _ = net.cut_off.insert(2),
                9 => net.cut_off.clear(),
                _ => {}
            }
            net.gas = rng.pick(&[1, 30_000, 300_000, BLOCK_GAS_MAX]);
            assert!(
                net.block(0).gas_used < BLOCK_GAS_MAX / 2,
                "seed {seed}: a message is run again and again"
            );
            net.gas = BLOCK_GAS_MAX;
            [1, 2].into_iter().for_each(|subnet| _ = net.block(subnet));
        }
        net.manage(operator, RESUME, &encode(&SHOP));
        net.cut_off.clear();
        net.settle();

        let [noted, answered] = [wallet, front]
            .map(|cell| Vec::from_iter(net.tags(cell).into_iter().filter(|it| *it >= FIRST_TAG)));
        assert_eq!(answered, Vec::from_iter(FIRST_TAG..tag), "seed {seed}");
        assert!(
            noted.is_sorted_by(|a, b| a < b) && noted.len() > answered.len() / 2,
            "seed {seed}: {noted:?}"
        );
    }
}

/// For 30 s, calls find their cell's quota full. The peer makes a block in every so many half seconds, and another cell's
/// calls keep the stream to it from ever being drained.
fn is_ever_busy(clock_error_s: i64, half_seconds_a_block: usize) -> bool {
    let mut net = net_with_room(2, 20, 1_000);
    let [wallet, trickle, peer] = net.probes([0, 0, 1]);
    net.now = net.now + Duration::from_secs(7_200);
    net.subnets[1].clock_error = clock_error_s * 1_000_000;
    net.wait(1);
    let mut calls = Vec::new();
    for step in 0..60 {
        net.now = net.now + Duration::from_millis(500);
        net.send(BOB, trickle, &buy(peer));
        calls.extend((0..15).map(|_| net.send(ALICE, wallet, &buy(peer))));
        // The peer's header comes a block late.
        let made = (step % half_seconds_a_block == 0).then(|| net.make_block(1));
        net.block(0);
        made.into_iter().for_each(|block| _ = net.execute(1, block));
    }
    net.settle();
    calls.into_iter().any(|call| net.outcomes(call).iter().any(|outcome| outcome.verdict == BUSY))
}

/// Bug 1000.
#[test]
fn a_peer_is_in_trouble_if_it_acknowledges_late_and_not_if_its_clocks_are_wrong() {
    for clock_error_s in [-3_600, -10, 0, 10] {
        assert!(!is_ever_busy(clock_error_s, 1) && !is_ever_busy(clock_error_s, 4), "{clock_error_s} s");
    }
    assert!(is_ever_busy(0, 14) && is_ever_busy(-10, 14));
}

/// Bug 1000. A subnet that cannot certify makes only empty blocks, and its links take a while to come back after any outage.
#[test]
fn only_running_time_counts_against_a_peer_and_one_that_is_down_is_still_found() {
    for (empty_blocks, is_down) in [(0, false), (20, false), (0, true), (20, true)] {
        let mut net = net_with_room(2, 1, 100);
        let [wallet, peer] = net.probes([0, 1]);
        let [_, call] = [(); 2].map(|()| net.send(ALICE, wallet, &buy(peer)));
        net.cut_off.insert(1);
        net.block(0);

        for second in 0..20 {
            net.now = net.now + Duration::from_secs(1);
            if second < empty_blocks {
                let mut empty = net.make_block(0);
                (empty.block.payload, empty.batches) = (Payload::default(), Vec::new());
                net.execute(0, empty);
            }
        }
        net.wait(SILENCE_MAX.as_secs() - 1);
        net.cut_off.retain(|_| is_down);
        net.block(1);
        net.wait(3);

        assert_eq!(net.verdict(call), if is_down { BUSY } else { replied(&2u64) });
    }
}
