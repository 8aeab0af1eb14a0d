//! Payments under a quota that is full, or that the operator has lowered below what is stored.

use gatehouse_event::Refusal;
use gatehouse_event::accounts::{HELD_SINCE, add_passkey, restore, sign_in};
use gatehouse_event::gates::{admit, set_gate};
use gatehouse_event::orders::{CHARGES, UNCLEAR_CHARGES, charged, recode};
use gatehouse_event::refunds::{cancel, refund};
use gatehouse_event::reserve::RESERVE;
use gatehouse_event::terms::amend;
use gatehouse_event::venue::Layout;
use tess_cell::CellId;
use tess_cell::passkey::{Action, Passkey};
use tess_kit::{Authenticator, Net, Quotas, User};

use crate::festival::{FIELD, Festival, HOUR, buyer, code, office, refused};

fn exceed_quota_by(Festival { net, cell, .. }: &mut Festival, bytes: u64) {
    let storage_bytes = net.usage(cell.subnet, cell.tenant).levels.storage_bytes - bytes;
    net.set_quotas(cell.tenant, Quotas { storage_bytes, ..Quotas::default() });
}

/// Bug 2270. The refunds are larger than the whole reserve, of which admitted tickets have no share.
/// They leave it nearly whole, so a larger event would not stall either.
#[test]
fn a_cancellation_over_the_quota_refunds_everyone() {
    for admitted in [0, 159] {
        let (mut festival, gate, owner) = (Festival::on_sale(160), User::named("north"), User::owner());
        let cell = festival.cell;
        festival.terms.tickets_per_buyer = 20;
        festival.sections[usize::from(FIELD)].layout = Layout::Standing { capacity: 3_200 };
        festival.net.call(&owner, amend::call(cell, &festival.terms, &festival.sections)).unwrap();
        festival.net.call(&owner, set_gate::call(cell, &gate.key(), &Some("north".into()))).unwrap();
        (0..159).for_each(|who| festival.order(who, FIELD, &[None; 20]).unwrap());
        let mut owed = festival.answer_charges(200);
        festival.order(159, FIELD, &[None; 20]).unwrap();
        for (who, ticket) in (0..admitted).flat_map(|who| (0..20).map(move |ticket| (who, ticket))) {
            festival.net.call(&gate, admit::call(cell, &code(who, ticket))).unwrap();
        }
        exceed_quota_by(&mut festival, 400_000);

        festival.net.call(&owner, cancel::call(cell)).unwrap();
        for _ in 0..20 {
            festival.net.advance(HOUR);
            owed -= festival.answer_refunds(200);
        }

        assert_eq!(owed, 0);
        let reserve = festival.net.get(cell, &RESERVE).unwrap();
        assert!(reserve.wanted - reserve.held < 1_024, "{} of {}", reserve.held, reserve.wanted);
        assert_eq!((festival.answer_charges(200), festival.answer_refunds(200)), (20 * 1_999, 20 * 1_999));
    }
}

/// Bug 2271.
#[test]
fn a_full_store_lets_the_organisers_first_call_be_a_refund() {
    let mut festival = Festival::on_sale(1);
    festival.order(0, FIELD, &[None]).unwrap();
    let paid = festival.answer_charges(200);
    exceed_quota_by(&mut festival, 0);

    festival.net.call(&User::owner(), refund::call(festival.cell, &0, &0, &0)).unwrap();

    assert_eq!(festival.answer_refunds(200), paid);
}

/// Bug 2272.
#[test]
fn a_full_store_lists_a_charge_that_has_no_verdict() {
    let mut festival = Festival::on_sale(1);
    festival.order(0, FIELD, &[None]).unwrap();
    exceed_quota_by(&mut festival, 0);
    let Festival { mut net, cell, .. } = festival;
    let (id, charge) = net.entries(cell, CHARGES.waiting()).remove(0);

    assert_eq!(net.call(&office(), charged::call(cell, &id, &400)), refused(Refusal::NoVerdict));

    assert_eq!(net.entries(cell, &UNCLEAR_CHARGES), [(id, charge.reference)]);
}

/// Bug 4070. The provider answers none of them.
#[test]
fn a_full_store_takes_a_return_of_every_ticket_and_the_organisers_calls_after_them() {
    let (mut festival, owner) = (Festival::on_sale(250), User::owner());
    (0..250).for_each(|who| festival.order(who, FIELD, &[None; 4]).unwrap());
    let (paid, cell) = (festival.answer_charges(200), festival.cell);
    exceed_quota_by(&mut festival, 0);

    for (who, ticket) in (0..250).flat_map(|who| (0..4).map(move |ticket| (who, ticket))) {
        let caller = if who < 240 { &buyer(who) } else { &owner };
        festival.net.call(caller, refund::call(cell, &who, &0, &ticket)).unwrap();
    }

    festival.net.call(&owner, restore::call(cell, &0, &[7; 32])).unwrap();
    festival.net.call(&owner, set_gate::call(cell, &[8; 32], &Some("north".into()))).unwrap();
    assert_eq!(festival.answer_refunds(200), paid);
}

/// Bug 4070.
#[test]
fn passkeys_cannot_take_the_room_that_the_organisers_calls_free() {
    let (mut festival, owner) = (Festival::on_sale(1_200), User::owner());
    festival.order(0, FIELD, &[None]).unwrap();
    let cell = festival.cell;
    // Each key's first call stores its nonce.
    (400..1_200).for_each(|who| _ = festival.net.call(&buyer(who), refund::call(cell, &who, &0, &0)));
    exceed_quota_by(&mut festival, 0);

    for who in 0..400 {
        let holder = User::named(&format!("new device {who}")).key();
        festival.net.call(&owner, restore::call(cell, &who, &holder)).unwrap();
        for other in [400 + who, 800 + who] {
            let passkey = Passkey { id: vec![1; 200], key: [4; 65] };
            _ = festival.net.call(&buyer(other), add_passkey::call(cell, &passkey, &None));
        }
    }
}

/// Bug 2270. Each rejection leaves a row.
#[test]
fn a_cancellation_over_the_quota_outlasts_a_rejection_of_every_refund() {
    let (mut festival, gate, owner) = (Festival::on_sale(200), User::named("north"), User::owner());
    let cell = festival.cell;
    festival.terms.tickets_per_buyer = 20;
    festival.sections[usize::from(FIELD)].layout = Layout::Standing { capacity: 4_000 };
    festival.net.call(&owner, amend::call(cell, &festival.terms, &festival.sections)).unwrap();
    festival.net.call(&owner, set_gate::call(cell, &gate.key(), &Some("north".into()))).unwrap();
    (0..200).for_each(|who| festival.order(who, FIELD, &[None; 20]).unwrap());
    let paid = festival.answer_charges(200);
    for (who, ticket) in (0..200).flat_map(|who| (0..20).map(move |ticket| (who, ticket))) {
        festival.net.call(&gate, admit::call(cell, &code(who, ticket))).unwrap();
    }
    exceed_quota_by(&mut festival, 400_000);

    for status in [402, 200] {
        festival.net.call(&owner, cancel::call(cell)).unwrap();
        let answered = (0..3).map(|_| (festival.net.advance(HOUR), festival.answer_refunds(status)).1);
        assert_eq!(answered.sum::<u64>(), paid);
    }
}

/// Returns how many of 1,000 sign-ins a store takes that is over its quota.
fn sign_in_over_the_quota() -> (usize, Net, CellId) {
    let (mut festival, phone) = (Festival::on_sale(1), Authenticator::default());
    let cell = festival.cell;
    festival.order(0, FIELD, &[None]).unwrap();
    festival.answer_charges(200);
    festival.net.call(&buyer(0), add_passkey::call(cell, &phone.passkey(), &None)).unwrap();
    exceed_quota_by(&mut festival, 100_000);
    let Festival { mut net, terms, .. } = festival;

    let signs_in = |number: &u32| {
        net.advance(HOUR);
        let session = User::named(&format!("session {number}")).key();
        let approval =
            phone.approve(&terms.site, cell.tenant, &Action::SignIn(session), net.time_us() + 1_000);
        net.call(&office(), sign_in::call(cell, &0, &session, &approval)).is_ok()
    };
    ((0..1_000).take_while(signs_in).count(), net, cell)
}

/// Bug 870. It voids the codes of a device that is lost.
#[test]
fn a_full_store_takes_some_sign_ins_and_still_the_organisers_calls() {
    let (count, mut net, cell) = sign_in_over_the_quota();

    assert!((300..400).contains(&count), "{count}");
    net.call(&User::owner(), restore::call(cell, &0, &[7; 32])).unwrap();
    net.call(&User::owner(), refund::call(cell, &0, &0, &0)).unwrap();
}

/// Bugs 870 and 4070. One buyer first uses up all that sign-ins may borrow. Restores then need several times the room that all share.
#[test]
fn a_full_store_lets_each_buyer_with_tickets_change_devices_whatever_others_have_used() {
    const BUYERS: u32 = 1_200;
    let (mut festival, owner, phone) = (Festival::on_sale(BUYERS), User::owner(), Authenticator::default());
    let cell = festival.cell;
    festival.sections[usize::from(FIELD)].layout = Layout::Standing { capacity: BUYERS };
    festival.net.call(&owner, amend::call(cell, &festival.terms, &festival.sections)).unwrap();
    (0..BUYERS).for_each(|who| festival.order(who, FIELD, &[None]).unwrap());
    festival.answer_charges(200);
    for who in 0..10 {
        festival.net.call(&buyer(who), add_passkey::call(cell, &phone.passkey(), &None)).unwrap();
    }
    exceed_quota_by(&mut festival, 100_000);
    let Festival { mut net, terms, .. } = festival;
    let signs_in = |net: &mut Net, who: u32, device: &User| {
        net.advance(HOUR);
        let (action, until_us) = (Action::SignIn(device.key()), net.time_us() + 1_000);
        let approval = phone.approve(&terms.site, cell.tenant, &action, until_us);
        net.call(&office(), sign_in::call(cell, &who, &device.key(), &approval)).is_ok()
    };
    assert!((0..1_000).any(|number| !signs_in(&mut net, 0, &User::named(&format!("session {number}")))));

    for who in 1..BUYERS {
        let device = User::named(&format!("new device {who}"));
        if who < 10 {
            assert!(signs_in(&mut net, who, &device), "buyer {who} cannot sign in");
        } else {
            net.call(&owner, restore::call(cell, &who, &device.key())).unwrap();
        }
        let since = net.entry(cell, &HELD_SINCE, &device.key());
        net.call(&device, recode::call(cell, &0, &since, &vec![[1; 32]])).unwrap();
    }

    net.call(&owner, set_gate::call(cell, &[8; 32], &Some("north".into()))).unwrap();
}

/// What is left of bug 870.
#[test]
#[should_panic(expected = "bug 870")]
fn a_full_store_takes_every_sign_in() {
    assert_eq!(sign_in_over_the_quota().0, 1_000, "bug 870");
}

/// What is left of bug 4070. The room that no ticket has a share for also pays for the refunds of tickets from before version 18.
#[test]
#[should_panic(expected = "bug 4070")]
fn a_full_store_does_not_run_out_of_the_room_that_all_share() {
    let (mut festival, owner) = (Festival::on_sale(1), User::owner());
    festival.order(0, FIELD, &[None]).unwrap();
    festival.answer_charges(200);
    exceed_quota_by(&mut festival, 100_000);
    let Festival { mut net, cell, .. } = festival;

    let restores = |number: &u32| {
        let device = User::named(&format!("new device {number}"));
        net.call(&owner, restore::call(cell, &0, &device.key())).is_ok() && {
            let since = net.entry(cell, &HELD_SINCE, &device.key());
            net.call(&device, recode::call(cell, &0, &since, &vec![[1; 32]])).is_ok()
        }
    };
    let count = (0..3_000).take_while(restores).count();

    assert!(count > 200, "{count}");
    assert_eq!(count, 3_000, "bug 4070");
}
