//! The queues of an inbox take turns (rule `inbox.turns`, bugs 114 and 192).

use std::collections::BTreeMap;

use probe::Op::{self, Add, Burn, Flood, Forward, Note, Send, SetTimer};
use probe::{Event, script};
use tess_cell::Caller;
use tess_protocol::keys::PRIVATE;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{Quotas, RESUME, SUSPEND, Suspend};
use tess_protocol::{CellId, TenantId, Verdict, encode};
use tess_routing::layout;

use crate::hostile::Dice;
use crate::loading::restart_twin;
use crate::lockouts::{flood_a_congested_shop, keep_congested};
use crate::net::*;

/// Routing's table of the senders that have messages in a queue of forwarded ones.
const LAST_FORWARDED: u8 = 18;

/// A congested shop, with a front cell that has a backlog of a rival's costly chains. They have come back through the second cell.
fn behind_costly_chains() -> (Net, [CellId; 2]) {
    let mut net = Net::of(2);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net.admit(RIVAL, Quotas::default());
    let ([front, back], rival) = (net.probes([0, 1]), net.probe(1, RIVAL, 1));
    let returning = [Forward(ask(back, &[Forward(ask(front, &[Add(1), Burn(15_000_000)], 0))], 0))];
    flood_a_congested_shop(&mut net, front, &[rival], &returning);
    (net, [front, back])
}

/// For 60 rounds, so many users in each send the front cell what `ops` gives. Returns how many were refused.
fn refused(net: &mut Net, front: CellId, users: u32, ops: impl Fn(u32) -> Vec<Op>) -> usize {
    let mut calls = Vec::new();
    for round in 0..60 {
        keep_congested(net, front, round);
        calls.extend(
            (users * round..users * (round + 1)).map(|user| net.send(100_000 + user, front, &ops(user))),
        );
        net.round();
    }
    calls.into_iter().filter(|call| net.rejection(*call).is_some()).count()
}

#[test]
fn an_answer_that_must_stay_behind_another_tenants_chains_holds_up_no_client() {
    let (mut net, [front, back]) = behind_costly_chains();

    let ops = |user| Vec::from_iter((user % 10 == 0).then(|| Forward(ask(back, &[], 0))));

    assert_eq!(refused(&mut net, front, 4, ops), 0);
}

/// Bug 114. The answers come from the cell that the rival's chains come from, so they keep their places behind those (rule
/// `messages.order`).
#[test]
fn answers_that_pile_up_behind_another_tenants_chains_do_not_close_the_cell() {
    let (mut net, [front, back]) = behind_costly_chains();

    let refused = refused(&mut net, front, 4, |_| vec![Forward(ask(back, &[], 0))]);

    assert!(refused == 0, "{refused} of 240 users were refused behind a rival's costly chains");
}

#[test]
fn no_flood_of_a_cells_own_calls_starves_another_tenants_chains() {
    let steps_beside = |users, gas| {
        let (mut net, [front, _]) = behind_costly_chains();
        let before = net.count(front);
        refused(&mut net, front, users, |_| vec![Burn(gas)]);
        net.count(front) - before
    };

    let alone = steps_beside(0, 0);

    for gas in [0, 200_000, 15_000_000] {
        let steps = steps_beside(40, gas);
        println!("{steps} steps beside calls of {gas}, and {alone} alone");
        assert!(steps > 0 && steps >= alone / 6, "{steps} steps beside calls of {gas}, and {alone} alone");
    }
}

/// Bug 192.
#[test]
fn a_cells_own_cheap_calls_let_no_more_of_a_rivals_costly_ones_ahead_of_its_users() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let ([front], rival) = (net.probes([0]), net.probe(0, RIVAL, 1));
    let costly = ask(front, &[Add(1), Burn(15_000_000)], 0);
    net.run(rival, &[Flood(costly.clone(), 20)]);
    net.settle();
    (0..100).for_each(|user| _ = net.send(user, front, &[]));
    net.settle();

    net.gas = 20_000_000;
    net.send(BOB, rival, &[Flood(costly, 100)]);
    net.block(0);

    let (before, call) = (net.count(front), net.send(ALICE, front, &[Add(0)]));
    (0..3).for_each(|_| _ = net.block(0));

    assert!((0..=2).any(|ahead| net.verdict(call) == replied(&(before + ahead))), "{:?}", net.verdict(call));
}

/// Bug 192. Nothing shows what a message costs before it has run.
#[test]
fn a_rivals_cheap_calls_do_not_put_its_costly_ones_ahead_of_a_third_tenants() {
    let (mut net, third) = (Net::of(1), TenantId(3));
    [RIVAL, third].into_iter().for_each(|tenant| net.admit(tenant, Quotas::default()));
    let ([front], rival, caller) = (net.probes([0]), net.probe(0, RIVAL, 1), net.probe(0, third, 1));
    net.run(rival, &[Flood(ask(front, &[], 0), 100)]);
    net.settle();
    net.gas = 20_000_000;
    net.send(BOB, rival, &[Flood(ask(front, &[Add(1), Burn(15_000_000)], 0), 100)]);
    net.block(0);
    let before = net.count(front);

    let call = net.send(ALICE, caller, &[Forward(ask(front, &[], 0))]);
    while net.outcomes(call).last().is_none_or(|outcome| outcome.verdict == Verdict::Accepted) {
        net.block(0);
    }

    let ahead = net.count(front) - before;
    assert!(ahead <= 4, "it waited behind {} costly calls", ahead.min(32));
}

#[test]
fn a_clients_call_overtakes_a_backlog_of_forwarded_chains() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let ([front, back], rival) = (net.probes([0, 0]), net.probe(0, RIVAL, 1));
    net.send(BOB, rival, &[Flood(ask(back, &[Forward(ask(front, &[Add(1), Burn(15_000_000)], 0))], 0), 30)]);
    net.block(0);
    net.gas = 0;
    let call = net.send(ALICE, front, &[]);
    net.block(0);

    net.gas = 20_000_000;
    net.block(0);

    assert_eq!(net.verdict(call), replied(&()));
    assert!(net.count(front) < 20);
    net.settle();
    assert_eq!(net.count(front), 30);
}

/// The tag of every answer in a story. Each call is noted with one tag by its sender and by its receiver.
const ANSWER: u64 = u64::MAX;

/// Chains of three tenants, clients' calls and timers meet in a few cells, with little gas and perhaps suspensions.
/// Returns whether any message was overtaken.
fn story(seed: u64) -> bool {
    let (mut net, mut dice) = (Net::of(2), Dice(seed, 0));
    let has_suspensions = seed % 2 == 1;
    let tenants = [SHOP, RIVAL, TenantId(3)];
    tenants[1..].iter().for_each(|id| net.admit(*id, Quotas::default()));
    let [front, near, far] = net.probes([0, 0, 1]);
    let cells = [front, near, far, net.probe(1, RIVAL, 1), net.probe(0, tenants[2], 1)];
    let (mut tags, mut calls, mut has_overtaken) = (0.., Vec::new(), false);
    // For each tag, the cells that it visits in turn.
    let mut paths = BTreeMap::new();
    let mut timers = Vec::new();
    for _ in 0..80 {
        for _ in 0..dice.below(8) {
            let (tag, client) = (tags.next().unwrap(), dice.below(3) as u32);
            let mut path = vec![dice.pick(&cells)];
            for _ in 0..dice.below(4) {
                let others = [front, front, near, far, cells[3]].into_iter().filter(|it| !path.contains(it));
                path.push(dice.pick(&Vec::from_iter(others)));
            }
            let mut ops = vec![Note(tag), Burn(dice.pick(&[0, 0, 300_000, 2_000_000]))];
            for to in path[1..].iter().rev() {
                let message = ask(*to, &ops, ANSWER);
                ops = vec![
                    Note(tag),
                    dice.pick(&[Send(message.clone()), Forward(message.clone()), Forward(message)]),
                ];
            }
            if path == [front] {
                let tag = tags.next().unwrap();
                timers.push(tag);
                ops.push(SetTimer { at_us: 0, script: script(&[Note(tag)]) });
            }
            calls.push(net.send(client, path[0], &ops));
            paths.insert(tag, path);
        }
        if has_suspensions && dice.below(20) == 0 {
            let operator = manager(0, TenantId::OPERATOR);
            net.gas = 1_000_000;
            net.call(OWNER, operator, SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 500_000 }));
            (0..3).for_each(|_| net.round());
            net.call(OWNER, operator, RESUME, &encode(&SHOP));
            net.round();
        }
        net.gas = dice.pick(&[0, 300_000, 1_000_000, 3_000_000]);
        net.block(0);
        net.gas = BLOCK_GAS_MAX;
        net.block(1);
        has_overtaken |= !net.entries(0, vec![PRIVATE, LAST_FORWARDED]).is_empty();
        if dice.below(10) == 0 {
            restart_twin(&mut net);
        }
    }
    net.settle();

    let notes = BTreeMap::from(cells.map(|cell| {
        (cell, Vec::from_iter(net.records(cell).into_iter().filter(|it| it.event == Event::Noted)))
    }));
    for (to, of_receiver) in &notes {
        let mut by_client = BTreeMap::<_, Vec<_>>::new();
        for note in of_receiver.iter().filter(|it| matches!(it.from, Caller::Client(_))) {
            by_client.entry(encode(&note.from)).or_default().push(note.tag);
        }
        assert!(by_client.values().all(|tags| tags.is_sorted_by(|a, b| a < b)), "seed {seed}: nonces");
        for (from, of_sender) in notes.iter().filter(|(from, _)| *from != to) {
            let arrived = of_receiver.iter().filter(|it| it.from == Caller::Cell(at(*from)));
            let arrived = Vec::from_iter(arrived.map(|it| it.tag));
            // A suspension fails other tenants' calls, and undoes a handler that sends.
            let was_sent = |tag: &u64| {
                paths.get(tag).is_some_and(|path| path.windows(2).any(|step| step == [*from, *to]))
                    && (!has_suspensions || arrived.contains(tag))
            };
            let sent = Vec::from_iter(of_sender.iter().map(|it| it.tag).filter(was_sent));
            assert_eq!(sent, arrived, "seed {seed}: from {from} to {to}");
        }
    }
    let at_front = || notes[&front].iter().map(|it| it.tag);
    let set = at_front().map(|tag| tag + 1).filter(|tag| timers.contains(tag));
    assert!(set.eq(at_front().filter(|tag| timers.contains(tag))), "seed {seed}: timers");
    assert!(calls.iter().all(|call| net.verdict(*call) != Verdict::Accepted), "seed {seed}");
    for cell in cells {
        let left =
            [layout::inbox(cell), vec![PRIVATE, LAST_FORWARDED]].map(|it| net.entries(cell.subnet.0, it));
        assert_eq!(left, [[], []], "seed {seed}: nothing is left over");
    }
    has_overtaken
}

#[test]
fn overtaking_loses_nothing_and_keeps_each_senders_order() {
    let overtaken = crate::stories::seeds().map(story).filter(|has_overtaken| *has_overtaken).count();

    assert!(overtaken > 0);
}
