//! Rules `quota.late-sends`, `waiting.callbacks` and `messages.unfinished`. No want of room leaves a deal half done (bugs 777, 788 and 795).

use probe::Message;
use probe::Op::{self, *};
use tess_protocol::manager::{DELETE, SUSPEND, Suspend};
use tess_protocol::{CellId, Failure, TenantId, Verdict, decode, encode};
use tess_routing::bounds::{LATE_SEND_QUOTAS_MAX, LATE_SENDS_MIN, SILENCE_MAX};

use crate::net::*;
use crate::quotas::net_with_room;

const RECEIPT: u64 = 99;

fn receipt(mailer: CellId) -> Op {
    Send(ask(mailer, &[Add(1)], RECEIPT))
}

/// A shop, a bank, and a mailer that is cut off and towards which the shop has used all its room.
fn outage() -> (Net, [CellId; 3]) {
    let mut net = net_with_room(2, 4, 100);
    let cells @ [shop, _, mailer] = net.probes([0, 0, 1]);
    net.cut_off.insert(1);
    assert_eq!(net.run(shop, &vec![receipt(mailer); 4]), replied(&()));
    net.wait(SILENCE_MAX.as_secs() + 1);
    (net, cells)
}

#[test]
fn an_answer_handler_that_a_client_awaits_sends_without_room() {
    let (mut net, [shop, bank, mailer]) = outage();
    let sell = [receipt(mailer), Add(1)];

    assert_eq!(net.run(shop, &[Forward(ask(bank, &[Add(1)], 0).then(&sell))]), replied(&1u64));
    let by_a_further_call = [Forward(ask(shop, &sell, 0))];
    assert_eq!(net.run(shop, &[Forward(ask(bank, &[Add(1)], 0).then(&by_a_further_call))]), replied(&2u64));

    net.cut_off.clear();
    net.settle();
    assert_eq!([bank, shop, mailer].map(|cell| net.count(cell)), [2, 2, 6]);
}

#[test]
fn a_suspension_does_not_fail_an_answer_handler_that_sends() {
    let mut net = Net::of(2);
    let [shop, mailer, bank] = net.probes([0, 0, 1]);
    let call = net.send(ALICE, shop, &[Forward(ask(bank, &[Add(1)], 0).then(&[receipt(mailer), Add(1)]))]);
    net.block(0);

    net.manage(manager(0, TenantId::OPERATOR), SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 0 }));
    net.wait(12);

    assert_eq!((net.verdict(call), net.count(mailer)), (replied(&1u64), 1));
}

#[test]
fn answers_that_nobody_awaits_wait_for_room_in_order_and_hold_up_no_other_sender() {
    let (mut net, [shop, bank, mailer]) = outage();

    net.run(shop, &[Send(ask(bank, &[Trap], 1).then(&[receipt(mailer)])), Send(ask(bank, &[], 2))]);
    net.run(shop, &[Forward(ask(shop, &[], 0))]);
    net.wait(12);
    assert_eq!(net.tags(shop), [0]);

    net.cut_off.clear();
    net.wait(3);
    assert_eq!(Vec::from_iter(net.tags(shop).into_iter().filter(|tag| *tag != RECEIPT)), [0, 1, 2]);
    assert_eq!(net.count(mailer), 5);
}

#[test]
fn nothing_from_the_same_cell_overtakes_a_deferred_answer() {
    for is_a_call in [false, true] {
        let (mut net, [shop, bank, mailer]) = outage();
        net.run(shop, &[Send(ask(bank, &[], 1).then(&[receipt(mailer)]))]);

        let verdict = match is_a_call {
            true => net.run(bank, &[Forward(ask(shop, &[Note(2)], 0))]),
            false => net.run(shop, &[Forward(ask(bank, &[], 2))]),
        };

        assert_eq!((verdict, net.tags(shop)), (replied(&()), vec![1, 2]));
    }
}

#[test]
fn another_tenants_call_follows_its_deferred_answer() {
    let (mut net, [shop, _, mailer]) = outage();
    net.admit(RIVAL, Default::default());
    let bank = net.probe(0, RIVAL, 1);
    net.run(shop, &[Send(ask(bank, &[], 1).then(&[receipt(mailer)]))]);

    net.run(bank, &[2, 3].map(|tag| Send(ask(shop, &[Note(tag)], 0))));

    assert_eq!(net.tags(shop), [1, 2, 3]);
}

#[test]
fn an_answer_that_needs_over_a_whole_quota_does_not_wait_for_it() {
    let mut net = net_with_room(1, 4, 100);
    let [shop, mailer] = net.probes([0, 0]);

    net.run(shop, &[Send(ask(shop, &[], 0).then(&vec![receipt(mailer); 8]))]);

    assert_eq!(net.count(mailer), 8);
}

#[test]
fn a_deleted_cell_runs_its_deferred_answers_and_goes_once_they_are_answered() {
    let (mut net, [shop, bank, mailer]) = outage();
    net.run(shop, &[Send(ask(bank, &[], 1).then(&[receipt(mailer), receipt(bank)]))]);

    net.manage(manager(0, SHOP), DELETE, &encode(&shop.number));
    net.settle();
    assert_eq!(net.count(bank), 1);

    net.cut_off.clear();
    net.settle();
    assert_eq!((net.count(mailer), net.summary_of(shop)), (5, None));
}

/// Bug 777.
#[test]
fn awaited_handlers_wait_at_the_ceiling_and_lose_no_send() {
    let mut net = net_with_room(2, 4, 4);
    let [shop, mailer] = net.probes([0, 1]);
    net.cut_off.insert(1);
    let flood = Flood(Message::new(at(mailer), "add", encode(&1u64), 0), 1_500);
    let step = |then: Vec<Op>, _| vec![Forward(ask(shop, &then, 0).then(&[flood.clone(), receipt(mailer)]))];

    let call = net.send(ALICE, shop, &(0..13).fold(Vec::new(), step));
    net.settle();

    assert_eq!(net.verdict(call), Verdict::Accepted);
    let executed = net.block(0);
    // The last handler began below the ceiling.
    let handlers = (4 + 4 * LATE_SEND_QUOTAS_MAX + LATE_SENDS_MIN).div_ceil(1_501);
    assert_eq!(u64::from(executed.usage[1].statement.levels.calls_in_flight), handlers * 1_501);
    assert!(executed.gas_used < net.gas / 10);

    net.cut_off.clear();
    net.settle();
    assert_eq!((net.verdict(call), net.count(mailer)), (replied(&()), 13 * 1_501));
}

#[test]
fn a_cell_is_told_that_a_callee_which_failed_in_a_later_step_may_have_committed() {
    let mut net = Net::of(2);
    let [buyer, shop] = net.probes([0, 1]);

    for failure in [Trap, Busy, Spin] {
        let deal = [Add(1), Forward(ask(shop, &[], 0).then(&[failure]))];
        let verdict = net.run(buyer, &[Forward(ask(shop, &deal, 0))]);

        assert_eq!(verdict, Verdict::Refused(encode(&tess_cell::Failure::Unreadable)));
    }
}

#[test]
fn a_client_that_does_not_know_of_unfinished_calls_can_decode_one() {
    let failure = Failure::Unfinished("busy".into());
    let bytes = encode(&(6u8, "the call's earlier steps stand, but a later one failed: busy"));

    assert_eq!((encode(&failure), decode(&bytes).ok()), (bytes, Some(failure)));
}

/// Bugs 1501 and 1504. Each debit's callback owes the mailer 40 receipts, and a client's query then queues behind them.
#[test]
fn callbacks_that_pile_up_in_an_outage_lose_no_send_and_stop_no_other_cell() {
    let mut net = net_with_room(2, 50, 200);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    let [shop, bank, other, mailer] = net.probes([0, 0, 0, 1]);
    net.cut_off.insert(1);
    let receipts = [Flood(Message::new(at(mailer), "add", encode(&1u64), RECEIPT), 39), receipt(mailer)];
    let mut sales = 0;
    for _ in 0..10 {
        let verdict = net.run(shop, &[Flood(ask(bank, &[Add(1)], 0).then(&receipts), 50)]);
        let Verdict::Replied(sold) = verdict else { continue };
        sales += u64::from(decode::<u32>(&sold).unwrap());
    }
    let query = net.send(BOB, shop, &[Forward(ask(bank, &[], 0))]);
    net.wait(20);
    let bystander = net.run(other, &[Forward(ask(bank, &[], 0))]);

    net.cut_off.clear();
    net.wait(20);
    net.settle();
    assert!(sales >= 50 && net.count(bank) >= sales, "{sales}");
    assert_eq!(net.count(mailer), 40 * net.count(bank));
    assert_eq!((bystander, net.verdict(query)), (replied(&()), replied(&())));
}

/// Bug 1502.
#[test]
fn a_callback_that_waits_for_a_subnet_holds_up_none_of_the_managers() {
    let (mut net, [shop, bank, mailer]) = outage();
    net.run(shop, &[Send(ask(bank, &[], 1).then(&[receipt(mailer)]))]);

    net.run(shop, &[Send(Message::new(at(manager(0, SHOP)), "find_member", encode(&("lot", "vase")), 2))]);

    assert_eq!(net.tags(shop), [2]);
}

/// Bug 1500. A callback that lacks room stands between a customer's paced calls.
#[test]
fn paced_calls_keep_their_order_around_a_callback_that_waits() {
    let mut net = net_with_room(3, 8, 100);
    net.admit(RIVAL, Default::default());
    let ([service, back, mailer], customer) = (net.probes([0, 1, 2]), net.probe(1, RIVAL, 1));
    net.cut_off.insert(2);
    net.run(service, &vec![receipt(mailer); 8]);
    net.wait(SILENCE_MAX.as_secs() + 1);
    let work = |tag| Send(ask(service, &[Note(tag), Forward(ask(back, &[], 0))], 0));

    let first = Vec::from_iter((100..133).map(work));
    net.send(ALICE, service, &[Send(ask(customer, &first, 0).then(&[receipt(mailer)]))]);
    net.block(0);
    net.block(1);
    net.send(ALICE, customer, &Vec::from_iter((133..200).map(work)));
    net.block(1);
    (0..30).for_each(|_| net.round());

    assert_eq!(
        Vec::from_iter(net.tags(service).into_iter().filter(|tag| *tag >= 100)),
        Vec::from_iter(100..200)
    );
}

#[test]
fn a_lone_callback_that_waits_for_a_popular_subnet_is_not_run_again_and_again() {
    let mut net = net_with_room(2, 4, 100);
    let [shop, bank, mailer] = net.probes([0, 0, 1]);

    net.send(ALICE, shop, &[Flood(ask(mailer, &[], 0), 4), Send(ask(bank, &[], 0).then(&[receipt(mailer)]))]);

    assert!(net.block(0).gas_used < net.gas / 10);
    net.settle();
    assert_eq!(net.count(mailer), 1);
}
