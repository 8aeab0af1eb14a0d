//! Rule `messages.open`.

use std::collections::BTreeSet;

use probe::Op::{Add, Forward, Send};
use tess_protocol::manager::DELETE;
use tess_protocol::*;
use tess_routing::layout;

use crate::hostile::Dice;
use crate::net::*;
use crate::restores::{backup, realign_now, restore};

/// Bug 4200.
#[test]
fn a_restored_subnet_gives_no_verdict_on_a_call_that_only_its_lost_chain_took() {
    let mut net = Net::of(2);
    let [wallet, section] = net.probes([0, 1]);
    let rows = backup(&mut net, 0);
    let lost = net.send(ALICE, wallet, &[Add(1), Forward(ask(section, &[Add(1)], 7))]);
    net.round();
    restore(&mut net, 0, &rows);

    assert!(realign_now(&mut net, 0));
    net.settle();

    assert_eq!((net.count(section), net.outcomes(lost)), (1, &[][..]));
    assert_eq!(net.tags(wallet), [0; 0]);
}

/// Bug 4201.
#[test]
fn a_call_that_a_restored_subnet_runs_again_is_answered_once() {
    let mut net = Net::of(2);
    let [callee, caller] = net.probes([0, 1]);
    net.send(ALICE, caller, &[Send(ask(callee, &[Forward(ask(callee, &[Add(1)], 0))], 7))]);
    net.block(1);
    // The block takes the slice, and has no gas to run its message.
    let gas = std::mem::replace(&mut net.gas, 0);
    net.block(0);
    net.gas = gas;
    let rows = backup(&mut net, 0);
    assert_eq!(net.count(callee), 0);
    net.settle();
    assert_eq!(net.tags(caller), [7]);
    restore(&mut net, 0, &rows);

    realign_now(&mut net, 0);
    net.settle();

    assert_eq!((net.count(callee), net.tags(caller)), (1, vec![7]));
}

/// Bug 4202.
#[test]
fn an_answer_from_the_lost_time_does_not_end_a_deleted_cells_wait_for_a_new_one() {
    let mut net = Net::of(2);
    let [wallet, section] = net.probes([0, 1]);
    let rows = backup(&mut net, 0);
    let buy = [Forward(ask(section, &[Add(1)], 7))];
    net.send(ALICE, wallet, &buy);
    net.round();
    restore(&mut net, 0, &rows);
    net.cut_off.insert(1);
    let new = net.send(BOB, wallet, &buy);
    net.block(0);
    assert_eq!(net.manage(manager(0, SHOP), DELETE, &encode(&wallet.number)), replied(&()));
    net.cut_off.clear();

    realign_now(&mut net, 0);
    net.settle();

    assert!(matches!(net.verdict(new), Verdict::Replied(_)), "{:?}", net.verdict(new));
}

/// The backup and the loss both come amid chains that cross back and forth.
#[test]
fn whenever_a_subnet_is_restored_no_cell_runs_an_answer_twice_or_one_that_it_did_not_ask_for() {
    for seed in 0..60 {
        let (mut net, mut dice) = (Net::of(2), Dice(seed, 0));
        let cells = net.probes([0, 1]);
        let (backed_up, lost) = (3 + dice.below(10) as u32, 15 + dice.below(10) as u32);
        let (mut rows, mut forgotten) = (Vec::new(), BTreeSet::new());
        for turn in 1..40 {
            let (from, hops) = (dice.below(2), dice.below(4));
            let onward =
                |ops: Vec<_>, hop: usize| vec![Forward(ask(cells[(from + hops - hop + 1) % 2], &ops, 0))];
            let ops = (0..hops).fold(vec![Add(1)], onward);
            net.send(turn, cells[from], &[Send(ask(cells[1 - from], &ops, turn.into()))]);
            net.block(from as u16);
            forgotten
                .extend((from == 0 && (backed_up + 1..=lost).contains(&turn)).then_some(u64::from(turn)));
            if turn == backed_up {
                rows = backup(&mut net, 0);
            } else if turn == lost {
                restore(&mut net, 0, &rows);
            }
        }
        realign_now(&mut net, 0);
        net.settle();

        let tags = Vec::from_iter(cells.into_iter().flat_map(|cell| net.tags(cell)).filter(|tag| *tag > 0));
        let distinct = BTreeSet::from_iter(tags.iter().copied());
        assert_eq!(tags.len(), distinct.len(), "seed {seed}: {tags:?}");
        assert!(distinct.is_disjoint(&forgotten), "seed {seed}: {tags:?}");
        assert!((lost + 1..40).all(|turn| distinct.contains(&turn.into())), "seed {seed}: {tags:?}");
    }
}

#[test]
fn a_call_that_has_its_answer_leaves_no_row() {
    let mut net = Net::of(2);
    let [wallet, section] = net.probes([0, 1]);
    (0..20).for_each(|client| _ = net.send(client, wallet, &[Forward(ask(section, &[Add(1)], 7))]));
    net.block(0);
    assert_eq!(net.values::<Vec<u8>>(0, layout::open_calls(SubnetId(1))), [[0xff, 0xff, 0x0f]]);

    net.settle();

    assert_eq!((net.tags(wallet).len(), net.entries(0, layout::open_calls(SubnetId(1)))), (20, vec![]));
}
