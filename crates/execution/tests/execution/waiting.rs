//! A client's call that finds no room waits or keeps its nonce, unless the subnet that it needs is in trouble.

use std::collections::BTreeMap;

use probe::Op::{self, *};
use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{
    ADMIT, Admit, CREATE, Create, Quotas, RESUME, SUSPEND, Suspend, Tenant, UPGRADE, Upgrade,
};
use tess_protocol::{CallId, CellId, Failure, TenantId, Verdict, encode, keys};
use tess_routing::bounds::{PACED_CALLS_MIN, WAITING_CALLS_MIN, WAITING_CELLS_WOKEN_MAX, WAITING_MAX};

use crate::hostile::Dice;
use crate::net::*;
use crate::quotas::{BUSY, buy, net_with_room};

/// A chain that goes through a healthy subnet to one that is cut off.
fn through(healthy: CellId, slow: CellId) -> [Op; 2] {
    [Add(1), Forward(ask(healthy, &buy(slow), 0))]
}

/// Each call of these cells has added one to its count, and each answer has left a record.
fn in_flight(net: &mut Net, cells: &[CellId]) -> u64 {
    cells.iter().map(|cell| net.count(*cell) - net.records(*cell).len() as u64).sum()
}

fn last(net: &Net, call: CallId) -> Option<Verdict> {
    net.outcomes(call).last().map(|outcome| outcome.verdict.clone())
}

/// Subnet 1 runs only one message.
fn round_with_one_answer(net: &mut Net) {
    net.block(0);
    net.gas = 1;
    net.block(1);
    net.gas = BLOCK_GAS_MAX;
}

#[test]
fn a_rush_does_not_overdraw_the_tenants_quota() {
    let mut net = net_with_room(2, 1_000, 40);
    let [wallet, other_wallet, section] = net.probes([0, 0, 1]);
    (0..40).for_each(|user| _ = net.send(user, wallet, &buy(section)));
    net.round();
    (100..300).for_each(|user| _ = net.send(user, other_wallet, &buy(section)));

    for _ in 0..10 {
        net.round();
        let calls = in_flight(&mut net, &[wallet, other_wallet]);
        assert!(calls <= 40, "{calls} calls are in flight");
    }
}

#[test]
fn cells_beside_one_whose_chains_are_stuck_do_not_overdraw_the_tenants_quota() {
    let mut net = net_with_room(3, 100, 12);
    let [first, second, third, healthy, slow] = net.probes([0, 0, 0, 1, 2]);
    net.cut_off.insert(2);

    for cell in [first, second, third] {
        (0..20).for_each(|user| _ = net.send(user, cell, &through(healthy, slow)));
        net.wait(15);
    }

    let calls = in_flight(&mut net, &[first, second, third]);
    assert!(calls <= 12, "{calls} calls are in flight");
}

#[test]
fn a_call_that_waits_leaves_no_trace_and_only_its_own_client_waits_behind_it() {
    let mut net = net_with_room(3, 1, 100);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    net.run(wallet, &through(healthy, slow));
    let before = net.summary_of(wallet).unwrap().seq;

    let first = net.send(BOB, wallet, &[Note(1), Send(ask(healthy, &[], 9))]);
    let second = net.send(BOB, wallet, &[Note(2)]);
    net.send(7, wallet, &[Note(3)]);
    net.wait(20);
    assert_eq!([first, second].map(|call| net.verdict(call)), [Verdict::Accepted, Verdict::Accepted]);
    assert_eq!((net.tags(wallet), net.summary_of(wallet).unwrap().seq), (vec![3], before + 1));

    net.cut_off.clear();
    net.settle();
    assert_eq!(net.tags(wallet), [3, 0, 1, 2, 9]);
    assert_eq!(net.summary_of(wallet).unwrap().seq, before + 5);
}

#[test]
fn once_many_wait_only_the_calls_that_need_that_room_are_turned_away_and_they_keep_their_nonces() {
    let mut net = net_with_room(4, 2, 100);
    let [wallet, healthy, slow, other] = net.probes([0, 1, 2, 3]);
    net.cut_off.insert(2);
    let users = 0..WAITING_CALLS_MIN as u32 + 2;
    let waiting = Vec::from_iter(users.map(|user| net.send(user, wallet, &through(healthy, slow))));
    net.wait(10);

    let local = net.send(ALICE, wallet, &[Reply(vec![1])]);
    let elsewhere = net.send(ALICE, wallet, &buy(other));
    let needy = net.sign(ALICE, wallet, 2, &buy(healthy));
    net.submit(&needy);
    let behind = net.send(5, wallet, &[]);
    let executed = net.block(0);
    net.settle();
    assert_eq!([local, elsewhere].map(|call| net.verdict(call)), [Verdict::Replied(vec![1]), replied(&1u64)]);
    for call in [needy.id(), behind] {
        assert_eq!((last(&net, call), net.rejection(call)), (None, Some(Rejection::Overloaded)));
    }
    // It came as an early call, so it could have been in any earlier block.
    assert_eq!(executed.dropped, [(needy.id(), Rejection::Overloaded)]);

    net.cut_off.clear();
    net.settle();
    net.submit(&needy);
    net.settle();
    assert!(
        waiting.iter().chain([&needy.id()]).all(|call| matches!(net.verdict(*call), Verdict::Replied(_)))
    );
}

#[test]
fn a_call_on_trial_runs_once_however_many_copies_come_and_not_at_all_without_gas() {
    let mut net = net_with_room(3, 1, 100);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    (0..100).for_each(|user| _ = net.send(user, wallet, &through(healthy, slow)));
    net.settle();
    let (call, gas) = (net.sign(ALICE, wallet, 0, &[Add(10)]), std::mem::take(&mut net.gas));

    net.submit(&call);
    net.block(0);
    assert_eq!((last(&net, call.id()), net.rejection(call.id())), (None, Some(Rejection::Overloaded)));

    net.gas = gas;
    (0..3).for_each(|_| _ = net.submit(&call));
    net.settle();
    assert_eq!((net.verdict(call.id()), net.count(wallet)), (replied(&11u64), 11));
}

#[test]
fn a_subnet_that_fails_after_it_has_acknowledged_everything_is_found_in_trouble() {
    let mut net = net_with_room(3, 1, 100);
    let [wallet, failing, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    net.run(wallet, &through(failing, slow));
    assert_eq!(net.head(0, 1).acknowledged, net.head(0, 1).sent);
    net.cut_off.insert(1);

    let call = net.send(BOB, wallet, &buy(failing));
    net.wait(10);

    assert_eq!(net.verdict(call), BUSY);
}

/// The hot cell has calls in flight and waiting all the time, and the reserve of so small a quota is empty.
#[test]
fn freed_room_goes_round_the_cells_that_wait_for_it() {
    let mut net = net_with_room(2, 100, 2);
    let [hot, quiet, section] = net.probes([0, 0, 1]);
    (0..50).for_each(|user| _ = net.send(user, hot, &buy(section)));
    net.round();

    let call = net.send(ALICE, quiet, &buy(section));
    (0..4).for_each(|_| net.round());

    assert!(matches!(net.verdict(call), Verdict::Replied(_)));
}

#[test]
fn a_call_that_needs_several_places_is_not_overtaken_for_ever_and_one_that_needs_too_many_fails() {
    let mut net = net_with_room(2, 3, 100);
    let [wallet, section] = net.probes([0, 1]);
    let sends = |count| vec![Send(ask(section, &[], 0)); count];
    (0..3).for_each(|user| _ = net.send(user, wallet, &buy(section)));

    let [large, too_large] =
        [(ALICE, 3), (BOB, 4)].map(|(user, count)| net.send(user, wallet, &sends(count)));
    for user in 10..30 {
        net.send(user, wallet, &buy(section));
        round_with_one_answer(&mut net);
    }

    assert_eq!(net.verdict(large), replied(&()));
    assert!(matches!(net.verdict(too_large), Verdict::Failed(Failure::OverQuota(_))));
}

#[test]
fn a_cells_call_is_not_busy_for_a_healthy_subnet_either() {
    let mut net = net_with_room(3, 1, 100);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    net.run(wallet, &through(healthy, slow));

    let verdict = net.run(wallet, &[Forward(ask(wallet, &[Send(ask(healthy, &[], 0))], 0))]);

    assert_eq!(verdict, replied(&()));
}

#[test]
fn a_rush_leaves_room_for_the_cells_timers() {
    let mut net = net_with_room(2, 16, 100);
    let [wallet, section] = net.probes([0, 1]);
    (0..50).for_each(|user| _ = net.send(user, wallet, &buy(section)));
    let script = probe::script(&[Forward(ask(section, &[], 7))]);
    net.send(ALICE, wallet, &[SetTimer { at_us: 0, script }]);
    net.block(0);
    net.block(0);

    net.settle();

    assert!(net.tags(wallet).contains(&7));
}

#[test]
fn a_suspension_ends_the_calls_that_wait() {
    let mut net = net_with_room(3, 1, 100);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    let calls = [(); 3].map(|()| net.send(BOB, wallet, &through(healthy, slow)));
    net.settle();

    net.manage(manager(0, TenantId::OPERATOR), SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 0 }));
    net.settle();

    assert!(calls[1..].iter().all(|call| matches!(net.verdict(*call), Verdict::Failed(Failure::Invalid(_)))));
}

/// Bug 75. Beside the stuck chains, a client's own chain calls the healthy subnet again and again.
#[test]
fn a_clients_long_chain_does_not_hold_its_cell_back() {
    for (for_a_cell, for_the_tenant) in [(8, 100), (100, 8)] {
        let mut net = net_with_room(3, for_a_cell, for_the_tenant);
        let [first, healthy, slow] = net.probes([0, 1, 2]);
        net.cut_off.insert(2);
        let long = (0..20).fold(Vec::new(), |then, _| vec![Forward(ask(healthy, &[], 0).then(&then))]);
        let chain = net.send(ALICE, first, &long);
        (0..6).for_each(|_| _ = net.send(BOB, first, &through(healthy, slow)));

        for user in 0..18 {
            let local = net.send(user, first, &[]);
            net.wait(1);
            assert_eq!(last(&net, local), Some(replied(&())), "after {user} s");
        }
        assert_eq!(net.verdict(chain), Verdict::Accepted);
    }
}

/// Bug 76. The rival's chains stay in flight, since the subnet that they need is cut off.
#[test]
fn chains_that_another_tenant_began_take_none_of_the_room_of_a_cell_that_forwards_them() {
    let mut net = net_with_room(2, 4, 4);
    net.admit(RIVAL, Quotas { calls_in_flight: 50, ..Quotas::default() });
    let ([wallet, section], rival) = (net.probes([0, 1]), net.probe(0, RIVAL, 1));
    net.cut_off.insert(1);
    let flood = [Flood(ask(wallet, &buy(section), 0), 100)];
    let room = [Flood(ask(section, &[], 0), 100)];

    assert_eq!(net.run(rival, &flood), replied(&50u32));
    assert_eq!(net.run(rival, &flood), replied(&0u32), "they count against the rival");
    assert_eq!(net.run(wallet, &room), replied(&4u32));

    net.cut_off.clear();
    net.settle();
    assert_eq!(net.run(wallet, &room), replied(&4u32));
}

#[test]
fn sends_for_another_tenant_do_not_keep_a_cells_own_clients_waiting() {
    let mut net = net_with_room(2, 16, 100);
    net.admit(RIVAL, Quotas::default());
    let ([wallet, section], rival) = (net.probes([0, 1]), net.probe(0, RIVAL, 1));
    let flood = [Flood(ask(wallet, &[Flood(ask(section, &[], 0), 16)], 0), 4)];
    // One answer comes in each block, and one of the rival's calls is there to take its place.
    let round = |net: &mut Net| {
        net.send(BOB, rival, &flood);
        round_with_one_answer(net);
    };
    (0..4).for_each(|_| round(&mut net));

    let call = net.send(ALICE, wallet, &buy(section));
    (0..30).for_each(|_| round(&mut net));

    assert!(matches!(last(&net, call), Some(Verdict::Replied(_))), "{:?}", last(&net, call));
}

/// Bug 72. All that one cell sends to another keeps its order, so the shop's user is behind all that has been forwarded for the rival.
#[test]
fn forwards_for_another_tenant_do_not_keep_clients_waiting_at_the_next_cell() {
    let mut net = Net::of(2);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let ([section], rival) = (net.probes([1]), net.probe(0, RIVAL, 1));
    let wallets = Vec::from_iter((1..=60).map(|number| net.probe(0, SHOP, number)));
    let buy = [Forward(ask(section, &[Burn(3_000_000)], 0))];
    let round = |net: &mut Net| {
        for wallets in wallets.chunks(20) {
            net.send(BOB, rival, &Vec::from_iter(wallets.iter().map(|it| Flood(ask(*it, &buy, 0), 2))));
        }
        net.round();
    };
    (0..30).for_each(|_| round(&mut net));

    let calls = [net.send(ALICE, wallets[0], &buy), net.send(ALICE, section, &[])];
    for _ in 0..10 {
        round(&mut net);
        assert_eq!(net.subnets[1].summary.congested, [], "the section's own callers are refused");
    }

    assert_eq!(calls.map(|call| net.verdict(call)), [replied(&()), replied(&())], "after 2 s");
    assert!(net.summary_of(section).unwrap().seq > 1_500, "the rival has not had what nobody else wanted");
}

/// Bug 108. The rival widens its pace with calls that cost nothing, and then fills it with costly ones.
#[test]
fn costly_forwards_after_many_cheap_ones_do_not_keep_clients_waiting() {
    let mut net = Net::of(3);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let ([wallet, section, slow], rival) = (net.probes([0, 1, 2]), net.probe(0, RIVAL, 1));
    // A pace is forgotten when nothing is in flight, so the rival keeps one call there.
    net.cut_off.insert(2);
    net.run(rival, &[Send(ask(wallet, &[Forward(ask(section, &[Forward(ask(slow, &[], 0))], 0))], 0))]);
    let round = |net: &mut Net, ops: &[Op]| {
        let flood = [Flood(ask(wallet, &[Forward(ask(section, ops, 0))], 0), 50)];
        (0..6).for_each(|_| _ = net.send(BOB, rival, &flood));
        net.round();
    };
    (0..20).for_each(|_| round(&mut net, &[]));
    assert!(net.records(rival).len() > 3_000);
    while net.count(section) == 0 {
        round(&mut net, &[Burn(3_000_000), Add(1)]);
    }
    (0..5).for_each(|_| round(&mut net, &[Burn(3_000_000), Add(1)]));

    let call = net.send(ALICE, wallet, &buy(section));
    let rounds = (1..100).find(|_| {
        net.round();
        net.verdict(call) != Verdict::Accepted
    });

    assert!(rounds.is_some_and(|rounds| rounds <= 10), "the user waited {rounds:?} rounds of 0.3 s");
}

/// Bug 42. A pace cannot tell chains that are stuck from those that are queued at the next cell.
#[test]
fn a_tenants_stuck_chains_do_not_slow_what_is_forwarded_for_its_other_cells() {
    let served = [0, 100].map(|stuck| {
        let mut net = Net::of(3);
        net.admit(RIVAL, Quotas::default());
        let [wallet, healthy, slow] = net.probes([0, 1, 2]);
        let [first, other] = [1, 2].map(|number| net.probe(0, RIVAL, number));
        net.cut_off.insert(2);
        net.send(BOB, first, &[Flood(ask(wallet, &through(healthy, slow), 0), stuck)]);
        net.wait(100);
        net.send(BOB, other, &[Flood(ask(wallet, &buy(healthy), 0), 100)]);
        (0..15).for_each(|_| net.round());
        net.records(other).len()
    });

    assert_eq!(served[0], 100);
    assert_eq!(served[1], 100, "forwards between healthy subnets were slowed by a third");
}

/// Bug 42 too. The first cell goes on making stuck chains, ten a second.
#[test]
fn stuck_chains_that_keep_coming_do_not_slow_other_forwards() {
    let served = [0, 10].map(|stuck| {
        let mut net = Net::of(3);
        net.admit(RIVAL, Quotas::default());
        let [wallet, healthy, slow] = net.probes([0, 1, 2]);
        let [first, other] = [1, 2].map(|number| net.probe(0, RIVAL, number));
        net.cut_off.insert(2);
        for _ in 0..30 {
            if stuck > 0 {
                net.send(BOB, first, &[Flood(ask(wallet, &through(healthy, slow), 0), stuck)]);
            }
            let until = net.now + std::time::Duration::from_secs(1);
            while net.now < until {
                net.round();
            }
        }
        net.send(BOB, other, &[Flood(ask(wallet, &buy(healthy), 0), 100)]);
        (0..15).for_each(|_| net.round());
        net.records(other).len()
    });

    assert_eq!(served[0], 100);
    assert_eq!(served[1], 100, "forwards between healthy subnets were slowed by a third");
}

/// For 30 s, the rival's cells make chains through the shop that need subnet 2, which makes a block in one round of `every`.
/// `makers` gives those cells for each round, as indexes. Returns how many of another cell's 100 calls are then served in 15 rounds.
fn served_beside(cells: u32, every: u32, calls: u32, makers: impl Fn(u32) -> std::ops::Range<u32>) -> usize {
    let mut net = Net::of(3);
    net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    let [other, cells @ ..] = &Vec::from_iter((0..=cells).map(|it| net.probe(0, RIVAL, it + 1)))[..] else {
        unreachable!()
    };
    for round in 1..=115 {
        for maker in makers(round) {
            let cell = cells[maker as usize % cells.len()];
            net.send(BOB, cell, &[Flood(ask(wallet, &through(healthy, slow), 0), calls)]);
        }
        if round == 101 {
            net.send(BOB, *other, &[Flood(ask(wallet, &buy(healthy), 0), 100)]);
        }
        net.cut_off = (!round.is_multiple_of(every)).then_some(2).into_iter().collect();
        net.round();
    }
    net.records(*other).len()
}

#[test]
fn stuck_chains_of_more_cells_than_the_pace_has_places_do_not_slow_other_forwards() {
    assert_eq!(served_beside(100, u32::MAX, 2, |round| 5 * round..5 * round + 5), 100);
}

/// It is heard from every 3.6 s, so it is never in trouble.
#[test]
fn chains_that_need_a_slow_subnet_do_not_slow_other_forwards() {
    assert_eq!(served_beside(1, 12, 30, |_| 0..1), 100);
}

/// Bug 42, as far as it is open. Until a cell has had a chain in flight for a second or two, nothing shows that it is stuck.
#[test]
#[should_panic(expected = "forwards between healthy subnets were slowed by a third")]
fn stuck_chains_of_ever_new_cells_do_not_slow_other_forwards() {
    let served =
        served_beside(400, u32::MAX, 1, |round| if round > 90 { 16 * round..16 * round + 16 } else { 0..0 });

    assert_eq!(served, 100, "forwards between healthy subnets were slowed by a third");
}

/// Bug 42, as far as it is open. Only so many old forwards are taken to be stuck, since they may be a queue (bug 109).
#[test]
#[should_panic(expected = "forwards between healthy subnets were slowed by a third")]
fn hundreds_of_stuck_chains_of_many_cells_do_not_slow_other_forwards() {
    let served =
        served_beside(400, u32::MAX, 1, |round| if round <= 90 { 4 * round..4 * round + 4 } else { 0..0 });

    assert_eq!(served, 100, "forwards between healthy subnets were slowed by a third");
}

/// The first cell has widened the pace as far as it goes when its chains begin to stick.
#[test]
fn one_cells_stuck_chains_never_fill_the_room_of_the_others() {
    for rounds in 10..17 {
        let mut net = Net::of(3);
        net.subnets.iter_mut().for_each(|host| host.twin = None);
        net.admit(RIVAL, Quotas::default());
        let [wallet, healthy, slow] = net.probes([0, 1, 2]);
        let [first, other] = [1, 2].map(|number| net.probe(0, RIVAL, number));
        net.cut_off.insert(2);
        for round in 0..rounds + 10 {
            let ops = if round < rounds { buy(healthy).to_vec() } else { through(healthy, slow).to_vec() };
            (0..2).for_each(|_| _ = net.send(BOB, first, &[Flood(ask(wallet, &ops, 0), 100)]));
            net.round();
        }
        (0..20).for_each(|_| net.round());

        net.send(BOB, other, &[Flood(ask(wallet, &buy(healthy), 0), 100)]);
        (0..15).for_each(|_| net.round());

        assert_eq!(net.records(other).len(), 100, "after {rounds} rounds");
    }
}

/// Bug 72 again. None of the rival's cells sends a second call before its first could be answered, so none need be late.
#[test]
fn a_tenant_wins_no_longer_queue_by_having_many_cells() {
    let longest = [1, 600].map(|cells| {
        let mut net = Net::of(2);
        net.subnets.iter_mut().for_each(|host| host.twin = None);
        net.admit(RIVAL, Quotas::default());
        let [wallet, section] = net.probes([0, 1]);
        let rivals = Vec::from_iter((1..=cells).map(|number| net.probe(0, RIVAL, number)));
        let buy = [Add(1), Forward(ask(section, &[Burn(BLOCK_GAS_MAX / 25), Add(1)], 0))];
        let mut rivals = rivals.iter().cycle();
        let queues = (0..60).map(|_| {
            rivals.by_ref().take(50).for_each(|it| _ = net.send(BOB, *it, &[Send(ask(wallet, &buy, 0))]));
            net.round();
            net.count(wallet) - net.count(section)
        });
        queues.max().unwrap()
    });

    // The section runs 25 calls in a round, and 125 in a second.
    assert!(longest[0] > 100 && longest[1] <= longest[0] + PACED_CALLS_MIN, "{longest:?}");
}

/// The other cell's calls go past the late cell's, and never stop coming.
#[test]
fn a_cell_with_stuck_chains_keeps_its_turn_and_has_its_pace_back_once_they_end() {
    let mut net = Net::of(3);
    net.admit(RIVAL, Quotas::default());
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    let [first, other] = [1, 2].map(|number| net.probe(0, RIVAL, number));
    net.cut_off.insert(2);
    net.send(BOB, first, &[Flood(ask(wallet, &through(healthy, slow), 0), 60)]);
    net.wait(40);
    (0..2).for_each(|_| _ = net.send(BOB, first, &[Flood(ask(wallet, &buy(healthy), 0), 150)]));
    let rounds = |net: &mut Net, rounds| {
        for _ in 0..rounds {
            net.send(BOB, other, &[Flood(ask(wallet, &buy(healthy), 0), 10)]);
            net.round();
        }
        net.records(first).len()
    };

    let served = rounds(&mut net, 12);
    assert!(served >= 10, "{served}");
    net.cut_off.clear();
    assert_eq!(rounds(&mut net, 20), 360);
}

/// Each tenant's chains take all the places at the other's cell, and then need one more there.
#[test]
fn tenants_whose_paced_calls_go_round_in_a_circle_do_not_deadlock() {
    let mut net = Net::of(2);
    net.admit(RIVAL, Quotas::default());
    let (ours, theirs) = (net.probe(0, SHOP, 1), net.probe(1, RIVAL, 1));
    for [from, to] in [[ours, theirs], [theirs, ours]] {
        let onwards =
            [from, to, from].iter().fold(vec![Add(1)], |ops, cell| vec![Forward(ask(*cell, &ops, 0))]);
        net.send(BOB, from, &[Flood(ask(to, &onwards, 0), 100)]);
    }

    net.settle();

    assert_eq!([ours, theirs].map(|cell| net.count(cell)), [100, 100]);
}

/// The rival's cell sends calls that are forwarded, calls that are not, and an answer, while the first must wait.
#[test]
fn what_comes_behind_a_paced_call_keeps_its_order_and_other_cells_go_past() {
    let mut net = Net::of(2);
    net.admit(RIVAL, Quotas::default());
    let [wallet, section] = net.probes([0, 1]);
    let [rival, other] = [1, 2].map(|number| net.probe(0, RIVAL, number));
    let forwarded = |tag| Send(ask(wallet, &[Note(tag), Forward(ask(section, &[], u64::MAX))], 0));
    let script =
        (0..80).map(|tag| if tag % 4 == 3 { Send(ask(wallet, &[Note(tag)], 0)) } else { forwarded(tag) });
    net.send(BOB, rival, &Vec::from_iter(script));
    net.block(0);
    net.send(ALICE, wallet, &[Send(ask(rival, &[], 80))]);
    net.send(ALICE, other, &[Send(ask(wallet, &[Note(1_000)], 0))]);
    net.block(0);
    assert!(net.tags(wallet).contains(&1_000) && !net.tags(wallet).contains(&79));

    net.settle();

    assert!(net.tags(wallet).into_iter().filter(|tag| *tag < 1_000).eq(0..=80), "{:?}", net.tags(wallet));
    let records = net.records(wallet).len() as u64;
    assert_eq!(net.summary_of(wallet).unwrap().seq, records + 1, "a run that was undone has counted");
}

/// Calls come shuffled and repeated, far faster than tiny quotas let them through, while subnet 2 is cut off for a long time.
fn crowd(seed: u64) {
    const CLIENTS: usize = 30;
    let (mut net, mut dice) = (net_with_room(3, 2, 4), Dice(seed, 0));
    let cells = net.probes([0, 0, 1, 2]);
    let (mut calls, mut nonces) = (Vec::new(), [[0; 2]; CLIENTS]);
    for tag in 0..400 {
        let (client, from, to, next) =
            (dice.below(CLIENTS), dice.below(2), dice.pick(&cells), dice.pick(&cells));
        let direct = ask(to, &[], u64::MAX);
        let scripts = [
            vec![],
            vec![Forward(direct.clone())],
            vec![Send(direct.clone())],
            vec![Send(direct.clone()), Forward(direct.clone())],
            vec![Forward(ask(to, &[Forward(ask(next, &[], u64::MAX))], u64::MAX))],
            vec![Forward(direct.then(&[Forward(ask(next, &[], u64::MAX))]))],
        ];
        let script = [vec![Note(tag)], dice.pick(&scripts)].concat();
        calls.push((net.sign(client as u32, cells[from], nonces[client][from], &script), to.subnet.0 == 2));
        nonces[client][from] += 1;
    }

    let (mut turned_away, mut rounds) = (0, 0..600);
    while calls.iter().any(|(call, _)| last(&net, call.id()).is_none_or(|it| it == Verdict::Accepted)) {
        let round = rounds.next().expect("calls wait for ever");
        net.cut_off = (5..45).contains(&round).then_some(2).into_iter().collect();
        net.gas = dice.pick(&[0, 1, 300_000, BLOCK_GAS_MAX, BLOCK_GAS_MAX]);
        let unsent =
            Vec::from_iter(calls.iter().filter(|(call, _)| last(&net, call.id()).is_none()).take(40));
        (0..unsent.len()).for_each(|_| _ = net.submit(&dice.pick(&unsent).0));
        turned_away += net.block(0).rejected.iter().filter(|it| it.1 == Rejection::Overloaded).count();
        net.gas = BLOCK_GAS_MAX;
        [1, 2].into_iter().for_each(|subnet| _ = net.block(subnet));
    }
    net.settle();

    assert!(turned_away > 0, "seed {seed}: no call was on trial");
    for (call, needs_the_slow_subnet) in &calls {
        let verdict = net.verdict(call.id());
        assert!(
            verdict == replied(&()) || (verdict == BUSY && *needs_the_slow_subnet),
            "seed {seed}: {verdict:?}"
        );
    }
    for cell in &cells[..2] {
        let noted = net.tags(*cell);
        for sender in (0..CLIENTS).map(|client| key(client as u32).public()) {
            let is_theirs = |tag: &u64| {
                calls
                    .get(*tag as usize)
                    .is_some_and(|(call, _)| (call.sender(), call.cell()) == (sender, *cell))
            };
            let served =
                (0..400).filter(is_theirs).filter(|tag| net.verdict(calls[*tag as usize].0.id()) != BUSY);
            assert!(noted.iter().copied().filter(is_theirs).eq(served), "seed {seed}: not once and in order");
        }
    }
    assert_eq!(net.subnets[0].summary.next_timer, None, "seed {seed}: something still waits");
}

#[test]
fn calls_that_wait_or_are_on_trial_run_once_and_in_order_and_are_busy_only_for_a_subnet_that_is_cut_off() {
    crate::stories::seeds().for_each(crowd);
}

/// Bug 104. One call that is paced draws all the rival's others out of their queue, and then lets them go at once.
#[test]
fn calls_that_waited_behind_a_paced_one_do_not_keep_the_cells_own_users_waiting() {
    let mut net = Net::of(2);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let ([wallet, section], rival) = (net.probes([0, 1]), net.probe(0, RIVAL, 1));
    let forwarded = Flood(ask(wallet, &[Forward(ask(section, &[], 0))], 0), PACED_CALLS_MIN as u32 + 1);
    net.send(BOB, rival, &[forwarded]);
    (0..10).for_each(|_| _ = net.send(BOB, rival, &[Flood(ask(wallet, &[Burn(8_000_000), Add(1)], 0), 50)]));
    while net.count(wallet) == 0 {
        net.block(0);
    }

    let call = net.send(ALICE, wallet, &[]);
    (0..2).for_each(|_| net.round());

    assert_eq!(net.verdict(call), replied(&()), "the rival has had {} calls", net.count(wallet));
    // Nor do the users keep the rival waiting.
    let before = net.count(wallet);
    for _ in 0..3 {
        (0..30).for_each(|user| _ = net.send(user, wallet, &[Burn(8_000_000)]));
        net.round();
    }
    assert!((before + 1..500).contains(&net.count(wallet)), "{before}, then {}", net.count(wallet));
}

/// Bug 73. Whenever one subnet has a place for the call, the other's has just been taken.
#[test]
fn a_call_that_needs_two_subnets_is_not_overtaken_for_ever() {
    let mut net = net_with_room(3, 8, 100);
    let [wallet, left, right] = net.probes([0, 1, 2]);
    let mut users = 0..;
    let mut rush = |net: &mut Net, calls| {
        for section in [left, right] {
            users.by_ref().take(calls).for_each(|user| _ = net.send(user, wallet, &buy(section)));
        }
        net.block(0);
        net.gas = 1;
        [1, 2].into_iter().for_each(|subnet| _ = net.block(subnet));
        net.gas = BLOCK_GAS_MAX;
    };
    rush(&mut net, 12);

    let call = net.send(ALICE, wallet, &[Send(ask(left, &[], 0)), Send(ask(right, &[], 0))]);
    (0..40).for_each(|_| rush(&mut net, 1));

    assert_eq!(net.verdict(call), replied(&()));
}

/// Bug 74. Every subnet is healthy, but the chains that hold the room never end, as when a restore has lost their answers.
#[test]
fn no_call_waits_for_ever_and_none_is_refused_below_the_quota() {
    let mut net = net_with_room(3, 8, 100);
    let [wallet, healthy] = net.probes([0, 1]);
    // No draw is ever made.
    let endless = [Add(1), Forward(probe::Message::new(at(manager(1, SHOP)), "random", Vec::new(), 0))];
    (0..7).for_each(|user| _ = net.send(user, wallet, &endless));
    net.send(ALICE, wallet, &endless);
    let calls = [&buy(healthy)[..], &[]].map(|script| net.send(BOB, wallet, script));

    net.wait(WAITING_MAX.as_secs() - 1);
    assert_eq!((net.count(wallet), net.verdict(calls[0])), (7, Verdict::Accepted));
    net.wait(3);

    assert_eq!(net.count(wallet), 8, "the last place was not used");
    let [needy, behind] = calls.map(|call| net.verdict(call));
    let why = "the cell has used its quota of 8 calls in flight to subnet 1";
    assert_eq!(needy, Verdict::Failed(Failure::OverQuota(why.into())));
    assert_eq!(behind, replied(&()));
}

/// Bug 42. The wallet's subnet has never dealt with the one that is cut off.
#[test]
fn a_call_whose_room_is_held_by_an_outage_beyond_a_healthy_subnet_waits_until_that_ends() {
    for (for_a_cell, for_the_tenant) in [(8, 100), (100, 8)] {
        let mut net = net_with_room(3, for_a_cell, for_the_tenant);
        let [wallet, healthy, slow] = net.probes([0, 1, 2]);
        net.cut_off.insert(2);
        let mut calls = Vec::from_iter((0..9).map(|user| net.send(user, wallet, &through(healthy, slow))));
        calls.push(net.send(BOB, wallet, &buy(healthy)));

        net.wait(2 * WAITING_MAX.as_secs() + 30);
        assert!(calls.iter().all(|call| net.verdict(*call) == Verdict::Accepted));
        assert_eq!(in_flight(&mut net, &[wallet]), 8);
        net.cut_off.clear();
        net.settle();

        assert!(calls.iter().all(|call| matches!(net.verdict(*call), Verdict::Replied(_))));
        assert_eq!((net.count(slow), net.count(healthy)), (9, 10));
    }
}

/// Bug 106. Gifts as Gatehouse makes them, begun together while there was room, overdraw towards a subnet that is cut off.
#[test]
fn a_buy_that_waits_only_for_an_outage_to_end_is_not_failed_however_long_that_takes() {
    for (for_a_cell, for_the_tenant) in [(2, 100), (100, 2)] {
        let mut net = net_with_room(5, for_a_cell, for_the_tenant);
        net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
        let [wallet, far_wallet, sections @ ..] = net.probes([0, 1, 2, 3, 4]);
        net.cut_off.insert(1);
        for (user, section) in (0..6).zip(sections.into_iter().cycle()) {
            net.send(
                user,
                wallet,
                &[Forward(ask(section, &[], 0).then(&[Forward(ask(far_wallet, &[], 0))]))],
            );
        }
        net.settle();

        let call = net.send(ALICE, wallet, &buy(sections[0]));
        net.wait(WAITING_MAX.as_secs() + 30);
        assert_eq!(net.verdict(call), Verdict::Accepted);
        // The subnet is heard from some time before it answers.
        net.cut_off.clear();
        for _ in 0..3 {
            net.gas = 0;
            net.block(1);
            net.gas = BLOCK_GAS_MAX;
            net.block(0);
        }
        net.settle();

        assert_eq!(net.verdict(call), replied(&1u64));
    }
}

/// Bug 106 too. The subnet has taken all the gifts, and owes no acknowledgement when it is cut off.
#[test]
fn an_outage_fails_no_waiting_buy_though_the_subnet_had_acknowledged_everything() {
    let mut net = net_with_room(5, 2, 100);
    net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
    let [wallet, far_wallet, sections @ ..] = net.probes([0, 1, 2, 3, 4]);
    for (user, section) in (0..6).zip(sections.into_iter().cycle()) {
        net.send(user, wallet, &[Forward(ask(section, &[], 0).then(&[Forward(ask(far_wallet, &[], 0))]))]);
    }
    [0, 2, 3, 4, 0].into_iter().for_each(|subnet| _ = net.block(subnet));
    net.gas = 0;
    net.block(1);
    net.gas = BLOCK_GAS_MAX;
    net.block(0);
    assert_eq!(net.head(0, 1).acknowledged, net.head(0, 1).sent);
    net.cut_off.insert(1);

    let call = net.send(ALICE, wallet, &buy(sections[0]));
    net.wait(WAITING_MAX.as_secs() + 30);
    assert_eq!(net.verdict(call), Verdict::Accepted);
    net.cut_off.clear();
    net.settle();

    assert_eq!(net.verdict(call), replied(&1u64));
}

/// Bug 107. The last quarter of the quota is kept for the tenant's other cells, and only so many calls may wait.
#[test]
#[should_panic(expected = "turned away with 12 of 16 places used")]
fn no_call_is_turned_away_while_the_quota_has_room() {
    let mut net = net_with_room(3, 100, 16);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    (0..100).for_each(|user| _ = net.send(user, wallet, &through(healthy, slow)));
    net.settle();

    let call = net.send(ALICE, wallet, &buy(healthy));
    net.settle();

    let used = in_flight(&mut net, &[wallet]);
    assert!(net.rejection(call).is_none() || used == 16, "turned away with {used} of 16 places used");
}

/// Bug 107 too. The last eighth of the cell's quota is kept for the next test's chain, and for timers.
#[test]
#[should_panic(expected = "turned away with 14 of 16 places used")]
fn no_call_is_turned_away_while_the_cells_own_quota_has_room() {
    let mut net = net_with_room(3, 16, 100);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    (0..100).for_each(|user| _ = net.send(user, wallet, &through(healthy, slow)));
    net.settle();

    let call = net.send(ALICE, wallet, &buy(healthy));
    net.settle();

    let used = in_flight(&mut net, &[wallet]);
    assert!(net.rejection(call).is_none() || used == 16, "turned away with {used} of 16 places used");
}

/// The chain has taken a payment by the time that it sends, and no subnet has a fault.
#[test]
fn a_rush_leaves_room_for_the_sends_of_chains_under_way() {
    let mut net = net_with_room(2, 16, 100);
    let [wallet, section, bank] = net.probes([0, 1, 0]);
    (0..100).for_each(|user| _ = net.send(user, wallet, &buy(section)));
    net.block(0);

    let sale = [Forward(ask(bank, &[Add(1)], 0).then(&[Send(ask(section, &[], 0))]))];
    let verdict = net.run(wallet, &sale);

    assert_eq!((net.count(bank), verdict), (1, replied(&())));
}

/// Bug 105. A client waits at the cell's reserve, so two of the sixteen places are free.
#[test]
fn an_answer_in_another_tenants_chain_may_send_while_the_quota_has_room() {
    let mut net = net_with_room(3, 16, 100);
    net.admit(RIVAL, Quotas::default());
    let ([wallet, healthy, slow, local], rival) = (net.probes([0, 1, 2, 0]), net.probe(0, RIVAL, 1));
    net.cut_off.insert(2);
    (0..15).for_each(|user| _ = net.send(user, wallet, &through(healthy, slow)));
    net.settle();
    assert_eq!(net.count(wallet), 14);

    let sale = [Forward(ask(local, &[Add(1)], 0).then(&[Send(ask(healthy, &[], 0))]))];

    assert_eq!(net.run(rival, &[Forward(ask(wallet, &sale, 0))]), replied(&()));
}

#[test]
fn calls_that_wait_outlast_an_upgrade_and_a_lower_quota_and_go_on_with_a_higher_one() {
    let mut net = net_with_room(3, 2, 100);
    let [wallet, healthy, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    (0..2).for_each(|user| _ = net.send(user, wallet, &through(healthy, slow)));
    let calls = [1, 2, 3].map(|tag| net.send(BOB, wallet, &[Note(tag), Send(ask(healthy, &[], 9))]));
    net.settle();

    let upgrade =
        Upgrade { number: wallet.number, module: Hash::of(&PROBE), args: probe::script(&[Note(0)]) };
    assert_eq!(net.manage(manager(0, SHOP), UPGRADE, &encode(&upgrade)), replied(&()));
    net.admit(SHOP, Quotas { cell_calls_in_flight: 1, ..Quotas::default() });
    net.wait(10);
    assert_eq!(net.tags(wallet), [0]);
    net.admit(SHOP, Quotas { cell_calls_in_flight: 3, ..Quotas::default() });
    net.settle();

    assert_eq!(net.tags(wallet), [0, 1, 9, 2, 9, 3, 9]);
    assert!(calls.iter().all(|call| net.verdict(*call) == replied(&())));
}

/// Rewrites the rows of a cell's subnet as they are migrated from version 6, after that cell had forwarded `calls` for another tenant to subnet 1.
fn count_forwards_as_version_6(net: &mut Net, cell: CellId, calls: u32) {
    let (none, counted) = (encode(&0u32), encode(&vec![(1u16, calls)]));
    let state = &mut net.subnets[0].state;
    let mut rewrite = |key: &[u8], change: &dyn Fn(&[u8]) -> Vec<u8>| {
        let row = change(state.get(key).unwrap());
        state.put(key, &row);
    };
    // Up to its count of calls, a cell's row has 48 bytes, and the usage of a tenant without timers has 37.
    rewrite(&keys::cell(cell), &|row| [&row[..48], &counted, &none, &row[62..]].concat());
    let usage = [&[keys::PRIVATE, 1][..], &cell.tenant.0.to_be_bytes()].concat();
    rewrite(&usage, &|row| [&row[..37], &counted, &row[41..]].concat());
    // The ledger ended with its one contact.
    rewrite(&[keys::PRIVATE, 0], &|row| [&row[..62], &[0; 17]].concat());
    let Host { executor, state, .. } = &mut net.subnets[0];
    executor.summary(state);
}

/// The answers to the old calls come while a third tenant's new ones are in flight.
#[test]
fn forwards_that_version_6_counted_leave_every_quota_and_pace_whole() {
    const CALLS: u32 = PACED_CALLS_MIN as u32;
    let mut net = net_with_room(2, CALLS, CALLS);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    let [wallet, section] = net.probes([0, 1]);
    let [old, new] = [RIVAL, TenantId(3)].map(|tenant| {
        net.admit(tenant, Quotas::default());
        net.probe(0, tenant, 1)
    });
    let flood = [Flood(ask(wallet, &buy(section), 0), CALLS)];
    net.send(BOB, old, &flood);
    net.block(0);
    count_forwards_as_version_6(&mut net, wallet, CALLS);
    net.send(BOB, new, &flood);
    net.settle();
    net.wait(3);

    assert_eq!(net.run(wallet, &[Flood(ask(section, &[], 0), 100)]), replied(&CALLS));
    net.send(BOB, new, &flood);
    net.block(0);
    assert_eq!(net.count(wallet), 3 * u64::from(CALLS), "calls that were answered still count");
}

/// Version 7 had no rows for cells' paces. Its counters and its calls that wait are here as they are migrated.
#[test]
fn paced_calls_that_version_7_left_go_on_and_leave_nothing_behind() {
    let mut net = Net::of(2);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let [wallet, section] = net.probes([0, 1]);
    let rivals = [1, 2, 3].map(|number| net.probe(0, RIVAL, number));
    let flood = [Flood(ask(wallet, &buy(section), 0), 50)];
    rivals.iter().for_each(|rival| _ = net.send(BOB, *rival, &flood));
    net.block(0);
    let [ledger, places, paces] = [0, 24, 26].map(|table| net.entries(0, vec![keys::PRIVATE, table]));
    assert!(places.len() > 100 && !paces.is_empty());

    let Host { executor, state, .. } = &mut net.subnets[0];
    // The ledger ends with three maps of one entry, and 10 bytes for the witnesses.
    ledger.iter().for_each(|(key, row)| {
        state
            .put(key, &[&row[..row.len() - (4 + 6 + 24) - (4 + 6 + 8) - (4 + 2 + 16) - 10], &[0; 8]].concat())
    });
    let rank = |key: &[u8]| encode(&(false, u64::from_be_bytes(*key.last_chunk().unwrap())));
    places.iter().for_each(|(key, row)| state.put(key, &[&row[..row.len() - 9], &rank(key)].concat()));
    paces.iter().for_each(|(key, _)| state.delete(key));
    executor.summary(state);
    net.settle();

    assert_eq!(rivals.map(|rival| net.records(rival).len()), [50; 3]);
    assert!([24, 25, 26].into_iter().all(|table| net.entries(0, vec![keys::PRIVATE, table]).is_empty()));
}

/// Two tenants' clients begin chains through each other's cells, while quotas change, tenants are suspended and subnets are cut off.
fn turmoil(seed: u64) {
    let (mut net, mut dice) = (Net::of(3), Dice(seed, 0));
    let terms = |cell_calls_in_flight, calls_in_flight| Tenant {
        name: "tenant".into(),
        owner: key(OWNER).public(),
        quotas: Quotas { cell_calls_in_flight, calls_in_flight, ..Quotas::default() },
    };
    let govern = |net: &mut Net, subnet, method, args: Vec<u8>| {
        net.call(OWNER, manager(subnet, TenantId::OPERATOR), method, &args);
    };
    net.admit(RIVAL, Quotas::default());
    let places = [(0, SHOP, 1), (0, SHOP, 2), (1, SHOP, 3), (2, SHOP, 4), (0, RIVAL, 1), (1, RIVAL, 2)];
    let cells = places.map(|(subnet, tenant, number)| net.probe(subnet, tenant, number));
    let (mut calls, mut nonces) = (Vec::new(), BTreeMap::<_, u64>::new());
    for tag in 0..500 {
        let (client, from) = (dice.below(8) as u32, dice.pick(&cells));
        let [near, far] = [(); 2].map(|()| ask(dice.pick(&cells), &[], u64::MAX));
        let onwards = dice.pick(&[Forward(far.clone()), Forward(far.clone()), Send(far.clone())]);
        let long = ask(dice.pick(&cells), &[onwards], 1 << 32);
        let scripts = [
            vec![],
            vec![Send(near.clone()), Send(far.clone())],
            vec![Forward(near.then(&[Forward(far)]))],
            vec![Forward(long.clone())],
            vec![Flood(long, 40)],
        ];
        let nonce = nonces.entry((client, from)).or_default();
        calls.push(net.sign(client, from, *nonce, &[vec![Note(tag)], dice.pick(&scripts)].concat()));
        *nonce += 1;
    }

    for round in 0.. {
        assert!(round < 2_000, "seed {seed}: calls wait for ever");
        let (subnet, id) = (dice.below(3) as u16, dice.pick(&[SHOP, RIVAL]));
        match (round, dice.below(12)) {
            (..100, 0..4) => {
                let tenant = terms(dice.pick(&[1, 8, 100]), dice.pick(&[2, 16, 200]));
                govern(&mut net, subnet, ADMIT, encode(&Admit { id, tenant }));
            }
            (..100, 4) => govern(&mut net, subnet, SUSPEND, encode(&Suspend { id, grace_gas: 0 })),
            (..100, 5..9) => govern(&mut net, subnet, RESUME, encode(&id)),
            (..100, 9) => net.cut_off = [subnet].into(),
            (..100, 10) => net.cut_off.clear(),
            (100, _) => {
                net.cut_off.clear();
                for (subnet, id) in (0..3).flat_map(|subnet| [(subnet, SHOP), (subnet, RIVAL)]) {
                    govern(&mut net, subnet, RESUME, encode(&id));
                }
            }
            _ => {}
        }
        let unsent = Vec::from_iter(calls.iter().filter(|call| last(&net, call.id()).is_none()).take(60));
        (0..unsent.len().min(20)).for_each(|_| _ = net.submit(dice.pick(&unsent)));
        net.gas = dice.pick(&[0, 1, 3_000_000, BLOCK_GAS_MAX, BLOCK_GAS_MAX]);
        net.round();
        if round > 100
            && calls.iter().all(|call| last(&net, call.id()).is_some_and(|it| it != Verdict::Accepted))
        {
            break;
        }
    }
    net.gas = BLOCK_GAS_MAX;
    net.settle();

    for cell in cells {
        let mut noted = BTreeMap::<_, Vec<_>>::new();
        for tag in net.tags(cell).into_iter().filter(|tag| *tag < calls.len() as u64) {
            noted.entry(calls[tag as usize].sender()).or_default().push(tag);
        }
        assert!(
            noted.values().all(|tags| tags.is_sorted_by(|a, b| a < b)),
            "seed {seed}: not once and in order"
        );
        for (call, tag) in calls.iter().zip(0..).filter(|(call, _)| call.cell() == cell) {
            let has_run = noted.get(&call.sender()).is_some_and(|tags| tags.contains(&tag));
            let verdict = net.verdict(call.id());
            assert_eq!(has_run, !matches!(verdict, Verdict::Failed(_)), "seed {seed}: {verdict:?}");
        }
    }
    // No call still counts, and none waits.
    for id in [SHOP, RIVAL] {
        (0..3).for_each(|subnet| govern(&mut net, subnet, ADMIT, encode(&Admit { id, tenant: terms(5, 5) })));
    }
    net.settle();
    for (cell, to) in cells.into_iter().flat_map(|cell| cells[1..4].iter().map(move |to| (cell, *to))) {
        assert_eq!(net.run(cell, &[Flood(ask(to, &[], 0), 9)]), replied(&5u32), "seed {seed}");
    }
    assert!(net.subnets.iter().all(|host| host.summary.next_timer.is_none()), "seed {seed}");
    assert!((0..3).all(|subnet| net.entries(subnet, vec![keys::PRIVATE, 26]).is_empty()), "seed {seed}");
}

#[test]
fn all_chains_end_and_give_their_room_back_whatever_the_operator_does() {
    crate::stories::seeds().for_each(turmoil);
}

/// Calls between two tenants are paced, wait and are held, while storage is short and the operator suspends and resumes.
fn pairs(seed: u64) {
    const NOTED: u64 = 1 << 20;
    const ANSWERED: u64 = 2 << 20;
    let (mut net, mut dice) = (Net::with_nodes(2, 4), Dice(seed, 0));
    let terms = |cell_calls_in_flight, storage_bytes| Tenant {
        name: "tenant".into(),
        owner: key(OWNER).public(),
        quotas: Quotas { cell_calls_in_flight, storage_bytes, ..Quotas::default() },
    };
    let govern = |net: &mut Net, subnet, method, args: Vec<u8>| {
        net.call(OWNER, manager(subnet, TenantId::OPERATOR), method, &args);
    };
    net.admit(RIVAL, Quotas::default());
    let cells = [(0, SHOP), (1, SHOP), (0, RIVAL), (1, RIVAL)].map(|(subnet, id)| net.probe(subnet, id, 1));
    // A tenant's own call may fail for want of storage (rule `quota.storage`), and for nothing else.
    let is_short = seed.is_multiple_of(2);
    let storages = if is_short { [1 << 20, 3 << 20, 1 << 30] } else { [1 << 30; 3] };
    let mut routes = Vec::new();
    for _ in 0..80 {
        let (subnet, id) = (dice.below(2) as u16, dice.pick(&[SHOP, RIVAL]));
        match dice.below(12) {
            0..3 => {
                let tenant = terms(dice.pick(&[30, 200, 2_000]), dice.pick(&storages));
                govern(&mut net, subnet, ADMIT, encode(&Admit { id, tenant }));
            }
            3 => govern(&mut net, subnet, SUSPEND, encode(&Suspend { id, grace_gas: 0 })),
            4..9 => govern(&mut net, subnet, RESUME, encode(&id)),
            9 => net.cut_off = [subnet].into(),
            _ => net.cut_off.clear(),
        }
        for _ in 0..4 {
            let (from, to, mut script) = (dice.pick(&cells), dice.pick(&cells), Vec::new());
            for _ in 0..dice.pick(&[1, 25]) {
                let tag = routes.len() as u64;
                routes.push((from, to));
                let onwards = ask(dice.pick(&cells), &[], u64::MAX);
                let heavy = onwards.clone().then(&[Fill { values: 1, bytes: 30_000 }]);
                let rest = dice.pick(&[vec![], vec![Forward(onwards)], vec![Forward(heavy)]]);
                let ops = [vec![Note(NOTED + tag)], rest].concat();
                script.extend([Note(tag), Send(ask(to, &ops, ANSWERED + tag))]);
            }
            net.send(routes.len() as u32, from, &script);
        }
        net.gas = dice.pick(&[0, 1, 3_000_000, BLOCK_GAS_MAX, BLOCK_GAS_MAX]);
        net.round();
    }
    (net.gas, net.cut_off) = (BLOCK_GAS_MAX, [].into());
    for (subnet, id) in [(0, SHOP), (1, SHOP), (0, RIVAL), (1, RIVAL)] {
        govern(&mut net, subnet, RESUME, encode(&id));
        govern(&mut net, subnet, ADMIT, encode(&Admit { id, tenant: terms(30, 1 << 30) }));
    }
    net.settle();

    let tags = cells.map(|cell| net.tags(cell));
    for ((from, sender), (to, receiver)) in
        cells.iter().zip(&tags).flat_map(|from| cells.iter().zip(&tags).map(move |to| (from, to)))
    {
        let on_route = |tags: &[u64], base| {
            let tags = tags.iter().filter_map(|tag| tag.checked_sub(base));
            Vec::from_iter(tags.filter(|tag| routes.get(*tag as usize) == Some(&(*from, *to))))
        };
        let (mut sent, run) = (on_route(sender, 0), on_route(receiver, NOTED));
        let mut rest = sent.iter();
        assert!(run.iter().all(|tag| rest.any(|it| it == tag)), "seed {seed}: not once and in order");
        assert!(is_short || from.tenant != to.tenant || run == sent, "seed {seed}: a call was refused");
        let mut answered = on_route(sender, ANSWERED);
        [&mut sent, &mut answered].into_iter().for_each(|tags| tags.sort_unstable());
        assert_eq!(sent, answered, "seed {seed}");
    }
    assert!(net.outcomes.values().all(|it| it.last().unwrap().verdict != Verdict::Accepted), "seed {seed}");
    assert!(net.subnets.iter().all(|host| host.summary.next_timer.is_none()), "seed {seed}");
}

#[test]
fn messages_that_are_paced_or_held_keep_their_order_and_each_is_answered() {
    crate::stories::seeds().for_each(pairs);
}

/// Bug 109. Each of the rival's cells sends one flood, so none is late when it does. The section runs one call in a round.
#[test]
fn cells_that_take_turns_at_a_flood_make_no_endless_queue() {
    let mut net = Net::of(2);
    net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let [wallet, section] = net.probes([0, 1]);
    let rivals = Vec::from_iter((1..=120).map(|number| net.probe(0, RIVAL, number)));
    let buy = [Add(1), Forward(ask(section, &[Add(1)], 0))];

    let queues = Vec::from_iter(rivals.into_iter().map(|rival| {
        net.send(BOB, rival, &[Flood(ask(wallet, &buy, 0), 20)]);
        (0..5).for_each(|_| round_with_one_answer(&mut net));
        net.count(wallet) - net.count(section)
    }));

    assert!(queues[119] <= queues[99] && queues[99] < 700, "{queues:?}");
}

/// Bug 110. The shop's other cells always have more work than a block has gas, and no answer comes to give the wallet a turn.
#[test]
fn a_call_that_has_waited_runs_though_its_tenants_other_cells_stay_busy() {
    let mut net = net_with_room(2, 1, 100);
    let [wallet, section] = net.probes([0, 1]);
    let busy = Vec::from_iter((3..13).map(|number| net.probe(0, SHOP, number)));
    net.cut_off.insert(1);
    let calls = [&buy(section)[..], &buy(section), &[]].map(|ops| net.send(ALICE, wallet, ops));
    net.block(0);

    net.gas = 1_000_000;
    for round in 0..150 {
        busy.iter().for_each(|cell| _ = net.send(round, *cell, &[Burn(300_000)]));
        net.round();
    }

    assert_eq!(calls.map(|call| net.verdict(call)), [Verdict::Accepted, BUSY, replied(&())]);
}

/// Bug 110. Each block is used up by one message that has just come, so the shop never has a backlog.
#[test]
fn a_call_that_has_waited_runs_though_its_tenant_gets_a_whole_blocks_work_with_each_block() {
    let mut net = net_with_room(3, 1, 1_000);
    let [wallet, section, sink, source] = net.probes([0, 1, 0, 2]);
    let senders = Vec::from_iter((10..20).map(|number| net.probe(2, SHOP, number)).chain([source]));
    net.cut_off.insert(1);
    let calls = [&buy(section)[..], &buy(section), &[]].map(|ops| net.send(ALICE, wallet, ops));
    net.block(0);

    net.gas = 1_000_000;
    for (round, sender) in (0..150).zip(senders.iter().cycle()) {
        net.send(round, *sender, &[Send(ask(sink, &[Burn(1_300_000)], 0))]);
        net.round();
    }

    let verdicts = calls.map(|call| net.verdict(call));
    assert!(
        verdicts == [Verdict::Accepted, BUSY, replied(&())],
        "calls that need wait no longer got no turn"
    );
}

/// Bug 110. The pace is full of stuck chains, so only the one call of each block goes on (rule `quota.paced`). The shop's lap comes to the
/// two wallets in every second block, so one would never have that call if it went from wallet to wallet with the blocks.
#[test]
fn paced_calls_run_though_their_turns_fall_out_of_step_with_the_backlogs() {
    let mut net = Net::of(3);
    net.admit(RIVAL, Quotas::default());
    let [healthy, slow] = net.probes([1, 2]);
    let wallets = [20, 21].map(|number| net.probe(0, SHOP, number));
    let busy = Vec::from_iter((30..36).map(|number| net.probe(0, SHOP, number)));
    let rival = net.probe(0, RIVAL, 1);
    net.cut_off.insert(2);
    for wallet in wallets {
        net.send(BOB, rival, &[Flood(ask(wallet, &through(healthy, slow), 0), 100)]);
    }
    net.round();

    net.gas = 1_000_000;
    let [before, after] = [0..20, 20..120].map(|rounds| {
        for round in rounds {
            busy.iter().for_each(|cell| _ = net.send(round, *cell, &[Burn(300_000)]));
            net.round();
        }
        wallets.map(|wallet| net.count(wallet))
    });

    assert!(after[0] > before[0] && after[1] > before[1], "a wallet's paced calls got no turn");
}

/// Bug 110. The pace has room only for the rival's cell that is not late. Each answer to that one is offered to the next
/// wallet, which must not decide whose late call goes on.
#[test]
fn paced_calls_run_beside_a_steady_trickle_of_answers() {
    let mut net = Net::of(3);
    net.admit(RIVAL, Quotas::default());
    let [healthy, slow, first, second, third] = net.probes([1, 2, 0, 0, 0]);
    let [late, prompt] = [1, 2].map(|number| net.probe(0, RIVAL, number));
    net.cut_off.insert(2);
    for wallet in [first, second] {
        net.send(BOB, late, &[Flood(ask(wallet, &through(healthy, slow), 0), 100)]);
    }

    let [before, after] = [20, 20].map(|rounds| {
        for _ in 0..rounds {
            net.send(BOB, prompt, &[Send(ask(third, &buy(healthy), 0))]);
            net.round();
        }
        [first, second].map(|wallet| net.count(wallet))
    });

    assert_eq!([0, 1].map(|wallet| after[wallet] - before[wallet]), [10, 10]);
}

/// Bug 110. A block looks at half of the line, and the shop's lap comes to the wallet in every second block.
#[test]
fn a_call_runs_though_its_line_is_longer_than_a_block_looks_at() {
    for delay in 0..2 {
        let mut net = net_with_room(2, 2, 48_000);
        net.subnets[1].twin = None;
        let [wallet, section] = net.probes([0, 1]);
        let busy = Vec::from_iter((3..7).map(|number| net.probe(0, SHOP, number)));
        let others = (10..).take(2 * WAITING_CELLS_WOKEN_MAX - 1).map(|number| CellId { number, ..wallet });
        let round = |net: &mut Net, gas| {
            for (subnet, gas) in [(0, gas), (1, 0)] {
                net.gas = gas;
                net.block(subnet);
            }
        };
        for cells in Vec::from_iter(others).chunks(256) {
            for cell in cells {
                let create =
                    Create { number: cell.number, name: None, module: Hash::of(&PROBE), args: vec![] };
                net.call(OWNER, manager(0, SHOP), CREATE, &encode(&create));
            }
            round(&mut net, BLOCK_GAS_MAX);
            (0..3).for_each(|_| cells.iter().for_each(|cell| _ = net.send(BOB, *cell, &buy(section))));
            round(&mut net, BLOCK_GAS_MAX);
        }
        let set_quota = |net: &mut Net, cell_calls_in_flight| {
            let quotas = Quotas { cell_calls_in_flight, ..Quotas::default() };
            let tenant = Tenant { name: "shop".into(), owner: key(OWNER).public(), quotas };
            net.call(OWNER, manager(0, TenantId::OPERATOR), ADMIT, &encode(&Admit { id: SHOP, tenant }));
        };
        set_quota(&mut net, 1);
        (0..2).for_each(|_| _ = net.send(ALICE, wallet, &buy(section)));
        (0..1 + delay).for_each(|_| round(&mut net, BLOCK_GAS_MAX));
        assert_eq!((net.count(wallet), net.entries(0, vec![keys::PRIVATE, 24]).len()), (1, 2_048));

        for block in 0..16 {
            busy.iter().for_each(|cell| _ = net.send(block, *cell, &[Burn(300_000)]));
            if block == 4 {
                set_quota(&mut net, 2);
            }
            round(&mut net, 1_100_000);
        }

        assert_eq!(net.count(wallet), 2, "with a delay of {delay}");
    }
}

/// Rule `gas.fair`. Every block has gas for every cell's turn, but room for one call at most, and no answer comes to pass that on.
#[test]
fn cells_take_turns_at_room_that_no_answer_has_freed() {
    let mut net = net_with_room(2, 100, 4);
    let [first, second, third, section] = net.probes([0, 0, 0, 1]);
    let wallets = [first, second, third];
    wallets.repeat(20).into_iter().for_each(|wallet| _ = net.send(BOB, wallet, &buy(section)));
    net.block(0);
    let before = wallets.map(|wallet| net.count(wallet));

    for calls_in_flight in 5..25 {
        let quotas = Quotas { calls_in_flight, ..Quotas::default() };
        let tenant = Tenant { name: "shop".into(), owner: key(OWNER).public(), quotas };
        net.manage(manager(0, TenantId::OPERATOR), ADMIT, &encode(&Admit { id: SHOP, tenant }));
    }

    let gains = [0, 1, 2].map(|index| net.count(wallets[index]) - before[index]);
    assert!(gains.iter().all(|gain| (4..=5).contains(gain)), "{gains:?}");
}

/// Rule `gas.fair`. The room grows by one place and by two in turn, so what a cell has gained depends on where the count
/// begins. The order does not.
#[test]
fn cells_get_new_room_in_strict_rotation_at_any_width() {
    tess_failpoints::set_only([tess_failpoints::Failpoint::TinyGroups]);
    for cores in [1, 2, 8] {
        let mut net = crate::waves::of_width(2, cores);
        net.admit(SHOP, Quotas { calls_in_flight: 4, ..Quotas::default() });
        let [wallets @ .., section] = net.probes([0, 0, 0, 1]);
        wallets.repeat(20).into_iter().for_each(|wallet| _ = net.send(BOB, wallet, &buy(section)));
        net.block(0);

        let mut served = Vec::new();
        for calls_in_flight in 5..25 {
            let before = wallets.map(|wallet| net.count(wallet));
            crate::waves::set_quotas(&mut net, 0, Quotas { calls_in_flight, ..Quotas::default() });
            served.extend((0..3).filter(|index| net.count(wallets[*index]) > before[*index]));
        }

        let rotates = served.windows(2).all(|pair| pair[1] == (pair[0] + 1) % 3);
        assert!(served.len() >= 9 && rotates, "width {cores}: {served:?}");
    }
}

/// Rule `gas.fair`. Paced calls, and a client's that waits for a subnet in trouble, beside a load with a steady rhythm.
fn rhythms(seed: u64) {
    let (mut net, mut dice) = (net_with_room(4, 1, 1_000), Dice(seed, 0));
    net.subnets.iter_mut().skip(1).for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let ([healthy, slow], rival) = (net.probes([1, 2]), net.probe(0, RIVAL, 1));
    let mut numbers = Vec::from_iter(10..30);
    let [wallets, busy, till] = [2 + dice.below(2), 1 + dice.below(6), 1].map(|cells| {
        Vec::from_iter((0..cells).map(|_| net.probe(0, SHOP, numbers.remove(dice.below(numbers.len())))))
    });
    let senders = Vec::from_iter((30..230).step_by(10).map(|number| net.probe(3, SHOP, number)));
    net.cut_off.insert(2);
    for wallet in wallets.repeat(2) {
        net.send(BOB, rival, &[Flood(ask(wallet, &through(healthy, slow), 0), 100)]);
    }
    let calls = [&buy(slow)[..], &buy(slow), &[]].map(|ops| net.send(ALICE, till[0], ops));
    net.round();

    let (period, is_remote, loads_wallets) = (1 + dice.below(3), dice.below(3) == 0, dice.below(2) == 0);
    let gas = Vec::from_iter((0..period).map(|_| dice.pick(&[1, 600_000, 1_000_000, 1_000_000, 2_000_000])));
    let costs = Vec::from_iter(busy.iter().map(|_| dice.pick(&[300_000, 300_000, 700_000, 1_300_000])));
    // A block may run one message. Each wallet in turn then needs a lap to forward a call, one to try the next, and as many for its own.
    let bound = 4 * wallets.len() * (wallets.len() + busy.len() + 1);
    let (mut own_calls, mut counts) = (BTreeMap::new(), vec![0; wallets.len()]);
    for round in 0..3 * bound {
        if is_remote {
            let work = ask(busy[round % busy.len()], &[Burn(2_100_000)], 0);
            net.send(round as u32, senders[round % senders.len()], &[Send(work)]);
        } else {
            busy.iter().zip(&costs).for_each(|(cell, gas)| _ = net.send(round as u32, *cell, &[Burn(*gas)]));
        }
        for wallet in wallets.iter().filter(|_| loads_wallets) {
            if own_calls.get(wallet).is_none_or(|call| last(&net, *call) != Some(Verdict::Accepted)) {
                own_calls.insert(*wallet, net.send(round as u32, *wallet, &[Burn(300_000)]));
            }
        }
        net.gas = gas[round % period];
        net.block(0);
        net.gas = BLOCK_GAS_MAX;
        (1..4).for_each(|subnet| _ = net.block(subnet));
        if (round + 1) % bound == 0 {
            for (wallet, count) in wallets.iter().zip(&mut counts) {
                let before = std::mem::replace(count, net.count(*wallet));
                assert!(round < bound || *count > before, "seed {seed}: {wallet} forwarded nothing");
            }
        }
    }
    assert_eq!(calls.map(|call| net.verdict(call)), [Verdict::Accepted, BUSY, replied(&())], "seed {seed}");
}

#[test]
fn no_rhythm_of_a_tenants_load_keeps_a_waiting_call_from_its_turn() {
    crate::stories::seeds().flat_map(|seed| 3 * seed..3 * seed + 3).for_each(rhythms);
}
