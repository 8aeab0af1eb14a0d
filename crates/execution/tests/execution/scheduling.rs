//! Gas is shared between tenants, then cells, and the greedy do not make others wait.

use std::time::Duration;

use probe::Op::{Add, Burn, Flood, Forward, Put, Send, Spin};
use tess_protocol::limits::{BLOCK_GAS_MAX, MESSAGE_GAS_MAX};
use tess_protocol::manager::Quotas;
use tess_protocol::{CellId, Failure, SubnetId, Verdict, encode, keys};
use tess_routing::bounds::STREAM_BLOCK_BYTES;

use crate::net::*;

/// One of the shop's cells, and two of a rival's.
fn neighbours(net: &mut Net) -> (CellId, [CellId; 2]) {
    net.admit(RIVAL, Quotas::default());
    (net.probe(0, SHOP, 1), [1, 2].map(|number| net.probe(0, RIVAL, number)))
}

/// The shop's calls must all be answered in their own block. Returns the gas of the average block, once the
/// rival's savings are spent.
fn gas_beside(greed: impl Fn(&mut Net, CellId, [CellId; 2])) -> u64 {
    let mut net = Net::of(1);
    let (shop, rivals) = neighbours(&mut net);
    let mut gas = Vec::new();
    for _ in 0..12 {
        greed(&mut net, shop, rivals);
        let calls: Vec<_> = (0..20).map(|client| net.send(client, shop, &[Add(1)])).collect();
        gas.push(net.block(0).gas_used);
        assert!(calls.iter().all(|call| matches!(net.verdict(*call), Verdict::Replied(_))));
    }
    gas[4..].iter().sum::<u64>() / 8
}

#[test]
fn a_tenant_that_spins_gets_only_its_share_while_others_wait() {
    let gas = gas_beside(|net, _, [rival, _]| (0..7).for_each(|_| _ = net.send(BOB, rival, &[Spin])));
    assert!((BLOCK_GAS_MAX / 8..BLOCK_GAS_MAX / 3).contains(&gas), "{gas}");
}

#[test]
fn a_tenant_whose_cells_call_each_other_for_ever_gets_only_its_share() {
    let gas = gas_beside(|net, _, [a, b]| _ = net.call(BOB, a, "ping", &encode(&(b, u64::MAX))));
    assert!((BLOCK_GAS_MAX / 8..BLOCK_GAS_MAX / 3).contains(&gas), "{gas}");
}

#[test]
fn a_tenant_that_floods_the_very_cell_that_others_are_calling_gets_only_its_share() {
    let gas = gas_beside(|net, shop, [rival, _]| {
        (0..10).for_each(|_| _ = net.send(BOB, rival, &[Flood(ask(shop, &[], 0), 100)]));
    });
    assert!(gas < BLOCK_GAS_MAX / 2, "{gas}");
}

#[test]
fn a_greedy_tenant_gets_the_same_gas_a_second_at_a_faster_pace_and_cannot_save_it_up_for_one_block() {
    for pace in [50, 125].map(Duration::from_millis) {
        let mut net = Net::of(1);
        let (shop, [rival, _]) = neighbours(&mut net);
        let assured_gas = 2_000_000;
        net.admit(RIVAL, Quotas { assured_gas, ..Quotas::default() });
        net.wait(20);
        (0..800).for_each(|_| _ = net.send(BOB, rival, &[Burn(100_000)]));
        net.gas = 0;
        net.block(0);
        net.wait(20);

        net.gas = BLOCK_GAS_MAX;
        let mut gas = Vec::new();
        for _ in 0..4_000 / pace.as_millis() {
            net.now = net.now + pace - BLOCK_INTERVAL;
            net.send(ALICE, shop, &[Add(1)]);
            gas.push(net.block(0).gas_used);
        }

        let last_second: u64 = gas[gas.len() * 3 / 4..].iter().sum();
        assert!((5 * assured_gas..11 * assured_gas).contains(&last_second), "{pace:?}: {gas:?}");
        assert!(gas.iter().all(|gas| *gas < assured_gas + 600_000), "{pace:?}: {gas:?}");
    }
}

#[test]
fn a_tenant_alone_has_the_whole_block_but_no_more() {
    let mut net = Net::of(1);
    let [a, b] = net.probes([0, 0]);
    net.gas = u64::MAX;
    net.call(BOB, a, "ping", &encode(&(b, u64::MAX)));

    for _ in 0..4 {
        assert!((BLOCK_GAS_MAX..BLOCK_GAS_MAX + MESSAGE_GAS_MAX).contains(&net.block(0).gas_used));
    }
}

#[test]
fn even_the_smallest_blocks_are_shared_by_gas_and_by_assurance() {
    let mut net = Net::of(1);
    let (shop, [rival, _]) = neighbours(&mut net);
    net.admit(SHOP, Quotas { assured_gas: 2 * Quotas::default().assured_gas, ..Quotas::default() });
    net.wait(150);
    net.gas = 2_000_000;
    (0..400).for_each(|_| _ = net.send(ALICE, shop, &[Burn(200_000), Add(1)]));
    (0..100).for_each(|_| _ = net.send(BOB, rival, &[Burn(1_000_000), Add(5)]));

    net.wait(40);

    let (shop, rival) = (net.count(shop), net.count(rival));
    assert!(rival > 0 && (rival * 3 / 2..rival * 5 / 2).contains(&shop), "{shop} against {rival}");
}

#[test]
fn a_hot_cell_does_not_hold_up_its_neighbours() {
    let mut net = Net::of(1);
    let [hot, cold] = net.probes([0, 0]);
    net.gas = 5_000_000;
    (0..2_000).for_each(|_| _ = net.send(BOB, hot, &[Burn(50_000)]));

    for count in 1..=5u64 {
        let call = net.send(ALICE, cold, &[Add(1)]);
        let executed = net.block(0);
        assert_eq!(net.verdict(call), replied(&count));
        assert!(executed.summary.has_backlog && executed.busiest[0].0 == hot);
    }
}

#[test]
fn with_gas_for_one_message_a_block_every_cell_has_its_turn() {
    let mut net = Net::of(1);
    let cells = [1, 2, u32::MAX].map(|number| net.probe(0, SHOP, number));
    net.gas = 1;
    for cell in cells {
        (0..10).for_each(|_| _ = net.send(BOB, cell, &[Add(1)]));
    }

    (0..10).for_each(|_| assert_eq!(net.block(0).messages, 1));

    assert_eq!(cells.map(|cell| net.count(cell)), [4, 3, 3]);
}

#[test]
fn a_few_costly_calls_congest_a_cell_and_then_its_tenant() {
    let mut net = Net::of(1);
    let [costly, cheap] = net.probes([0, 0]);
    net.gas = MESSAGE_GAS_MAX + 1_000_000;
    (0..30).for_each(|_| _ = net.send(BOB, cheap, &[]));
    (0..30).for_each(|_| _ = net.send(BOB, costly, &[Spin]));

    let summary = net.block(0).summary;
    assert_eq!((summary.congested, summary.congested_tenants), (vec![costly], vec![]));

    // Now that their cost is known, a block accepts only four of them.
    let congested_tenants = (0..10).map(|_| {
        (0..4).for_each(|_| _ = net.send(BOB, costly, &[Spin]));
        (0..4).for_each(|_| _ = net.send(BOB, cheap, &[]));
        net.block(0).summary.congested_tenants
    });
    assert_eq!(congested_tenants.last().unwrap(), [SHOP]);
}

#[test]
fn blocks_full_of_calls_cannot_congest_a_tenant_that_gets_their_gas() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    net.run(cell, &[Burn(BLOCK_GAS_MAX / 10)]);

    for block in 0..10 {
        let first = net.send(BOB, cell, &[Burn(BLOCK_GAS_MAX / 10)]);
        for stranger in 0..20 {
            net.submit(&net.sign(50 + 20 * block + stranger, cell, 0, &[Burn(BLOCK_GAS_MAX / 10)]));
        }
        let summary = net.block(0).summary;
        assert_eq!((summary.congested, summary.congested_tenants), (vec![], vec![]));
        assert_eq!(net.rejection(first), None);
    }
}

#[test]
fn work_that_fits_in_its_block_leaves_no_inbox_rows() {
    let mut net = Net::of(1);
    let [wallet, section] = net.probes([0, 0]);
    let rows = net.entries(0, vec![keys::PRIVATE]).len();

    (0..500).for_each(|client| _ = net.send(client, wallet, &[Forward(ask(section, &[Add(1)], 0))]));

    assert_eq!(net.block(0).messages, 1_500);
    assert!(net.entries(0, vec![keys::PRIVATE]).len() <= rows + 1);
}

#[test]
fn a_handler_cannot_stuff_a_stream_for_less_than_the_postage() {
    let mut net = Net::of(2);
    let [sender, receiver] = net.probes([0, 1]);
    let bulky = ask(receiver, &[Put(vec![], vec![0; 10_000])], 0);

    assert_eq!(net.run(sender, &[Flood(bulky.clone(), 40)]), Verdict::Failed(Failure::OutOfGas));
    assert_eq!(net.head(0, 1).sent, 0);
    assert_eq!(net.run(sender, &[Flood(bulky, 20)]), replied(&20u32));
}

#[test]
fn a_flood_cannot_put_more_in_a_stream_than_the_stream_carries() {
    let mut net = Net::of(2);
    let [sender, receiver] = net.probes([0, 1]);
    net.cut_off.insert(1);
    let bulky = ask(receiver, &[Put(vec![], vec![0; 4_000])], 0);

    for _ in 0..10 {
        (0..20).for_each(|client| _ = net.send(client, sender, &[Flood(bulky.clone(), 16)]));
        net.block(0);
    }

    let slices = net.entries(0, keys::stream(SubnetId(1)));
    let bytes: usize = slices.iter().map(|(_, slice)| slice.len()).sum();
    assert!((1 << 20..10 * STREAM_BLOCK_BYTES as usize).contains(&bytes), "{bytes}");
}

/// Bug 400. The busy cell had one turn in each block, and would have taken 100 blocks.
#[test]
fn a_busy_cells_backlog_drains_while_calls_to_idle_cells_fill_every_block() {
    let mut net = Net::of(1);
    let cells = Vec::from_iter((1..=101).map(|number| net.probe(0, SHOP, number)));
    let (busy, idle) = (cells[0], &cells[1..]);
    let accepted = Vec::from_iter((0..200).map(|_| net.send(ALICE, busy, &[Burn(150_000)])));
    net.gas = 0;
    net.block(0);

    net.gas = 10_000_000;
    let mut waiting = Vec::new();
    for _ in 0..25 {
        // Each block has more calls for idle cells than it can run, but their backlog does not grow.
        waiting.retain(|(_, call)| net.verdict(*call) == Verdict::Accepted);
        for &cell in idle {
            if waiting.len() < 75 && waiting.iter().all(|(called, _)| *called != cell) {
                waiting.push((cell, net.send(BOB, cell, &[Burn(150_000)])));
            }
        }
        assert!(net.block(0).gas_used >= net.gas);
    }

    assert!(accepted.iter().all(|call| matches!(net.verdict(*call), Verdict::Replied(_))));
}

/// Two cells race to a third, and one of them has already had a turn in the block.
#[test]
fn a_short_turn_does_not_put_a_cell_behind_an_idle_one() {
    let mut net = Net::of(1);
    let [busy, first, second, idle, goal] = net.probes([0; 5]);
    let race_through = |cell| [Forward(ask(cell, &[Forward(ask(goal, &[Add(1)], 0))], 0))];
    net.send(ALICE, busy, &[Add(1)]);
    let through_busy = net.send(ALICE, first, &race_through(busy));
    net.send(ALICE, second, &[Send(ask(idle, &[Send(ask(goal, &[Add(1)], 0))], 0))]);

    net.block(0);

    assert_eq!(net.verdict(through_busy), replied(&1_u64));
}
