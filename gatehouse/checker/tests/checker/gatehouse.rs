//! P15 to P20.

use gatehouse_checker::Promise;
use gatehouse_checker::record::FaultKind::*;
use gatehouse_checker::record::*;

use crate::papers::Papers;
use crate::shop::*;

/// Runs the calls one after another, and changes the last one's verdict.
#[track_caller]
fn last_verdict<const N: usize>(calls: [(u32, Op); N], was: Verdict, now: Verdict) -> Papers {
    let mut shop = Shop::new(SMALL);
    let events = calls.map(|(user, op)| shop.call(user, op));
    let mut papers = shop.good_record();
    assert_eq!(std::mem::replace(&mut papers.outcome(events[N - 1]).verdict, now), was);
    papers
}

#[test]
fn a_seat_is_held_twice() {
    last_verdict([(ANN, hold(&[14])), (BOB, hold(&[13, 14]))], Verdict::Taken, Verdict::Done)
        .breaks(Promise::OneHolder);
}

#[test]
fn a_seat_is_sold_twice() {
    last_verdict([(ANN, buy(&[14])), (BOB, buy(&[14]))], Verdict::Taken, Verdict::Done)
        .breaks(Promise::OneHolder);
}

#[test]
fn a_gift_leaves_the_giver_a_copy() {
    let mut shop = Shop::new(SMALL);
    shop.call(ANN, buy(&[14]));
    shop.call(ANN, give(14, BOB));
    let mut papers = shop.good_record();
    papers.final_account(ANN).tickets.push((STALLS, 14));
    papers.breaks(Promise::OneHolder);
}

#[test]
fn a_hold_outlasts_its_expiry() {
    let mut shop = Shop::new(SMALL);
    shop.call(ANN, hold(&[14]));
    shop.call(ANN, hold(&[14]));
    shop.wait(3 * SECOND - 30_000);
    let [too_soon, on_the_dot] = [(); 2].map(|()| shop.call(BOB, hold(&[14])));
    let mut papers = shop.good_record();
    assert_eq!(papers.outcome(too_soon).verdict, Verdict::Taken);
    assert_eq!(papers.outcome(on_the_dot).verdict, Verdict::Done);

    papers.outcome(on_the_dot).verdict = Verdict::Taken;
    papers.breaks(Promise::Refusals);
}

#[test]
fn refusals_come_in_the_wrong_order() {
    let holds = [(BOB, hold(&[9])), (ANN, hold(&[1, 2, 3, 4])), (ANN, hold(&[8, 9]))];
    last_verdict(holds, Verdict::Taken, Verdict::Limit).breaks(Promise::Refusals);

    let buys = [(ANN, buy(&[1, 2, 3])), (ANN, buy(&[4, 5]))];
    last_verdict(buys, Verdict::Limit, Verdict::Funds).breaks(Promise::Refusals);
}

#[test]
fn a_cell_traps() {
    last_verdict([(ANN, buy(&[14]))], Verdict::Done, Verdict::Failed("out of gas".into()))
        .breaks(Promise::Refusals);
}

#[test]
fn a_hold_exceeds_the_limit() {
    last_verdict([(ANN, hold(&[1, 2, 3])), (ANN, hold(&[3, 4, 5]))], Verdict::Limit, Verdict::Done)
        .breaks(Promise::Successes);
}

#[test]
fn two_buys_at_once_exceed_the_limit() {
    let mut shop = Shop::new(SMALL);
    let buys = [buy(&[1, 2]), buy(&[3])].map(|op| shop.send(Sender::Person, ANN, op));
    buys.into_iter().for_each(|event| _ = shop.step(event));
    buys.into_iter().for_each(|event| shop.finish(event));
    let mut papers = shop.good_record();
    papers.run.world.limit = 2;
    papers.breaks(Promise::Successes);
}

#[test]
fn a_buyer_overdraws() {
    let mut shop = Shop::new(SMALL);
    shop.call(ANN, buy(&[1, 2, 3]));
    let mut papers = shop.good_record();
    papers.run.world.price += 1;
    papers.breaks(Promise::Successes);
}

/// Ann's buy needs subnets 0 and 1.
fn busy_at(seconds: u64) -> Papers {
    let mut shop = Shop::new(SMALL);
    shop.wait(seconds * SECOND);
    shop.busy = true;
    shop.call(ANN, buy(&[14]));
    shop.close()
}

#[test]
fn busy_needs_a_subnet_in_trouble() {
    busy_at(5).breaks(Promise::Busy);
    for fault in [Kill, PowerOff, Pause, Partition, Isolate, Delay, Throttle] {
        busy_at(5).fault(1, fault, 1, 5).passes();
        busy_at(5).fault(1, fault, 1, 4).breaks(Promise::Busy);
        busy_at(5).fault(1, fault, 2, 5).breaks(Promise::Busy);
        busy_at(5).fault(6, fault, 1, 5).breaks(Promise::Busy);
    }
}

#[test]
fn busy_is_no_excuse_once_the_subnet_has_drained() {
    busy_at(24).fault(1, Isolate, 1, 13).fault(5, Heal, 1, 13).passes();
    busy_at(26).fault(1, Isolate, 1, 13).fault(5, Heal, 1, 13).breaks(Promise::Busy);
}

#[test]
fn a_refund_goes_missing() {
    let mut shop = Shop::new(SMALL);
    shop.call(BOB, hold(&[14]));
    shop.call(ANN, buy(&[14]));
    let mut papers = shop.good_record();
    papers.final_account(ANN).balance -= 50;
    papers.breaks(Promise::Money);
}

#[test]
fn a_topup_states_the_wrong_balance() {
    last_verdict([(ANN, topup(10))], Verdict::Balance(160), Verdict::Balance(170)).breaks(Promise::Money);
}

#[test]
fn a_hold_vanishes_from_the_final_state() {
    let mut shop = Shop::new(SMALL);
    shop.call(ANN, hold(&[14, 15]));
    let mut papers = shop.good_record();
    papers.final_section(STALLS).1.pop();
    papers.breaks(Promise::FinalState);
}
