use std::time::Duration;

use gatehouse_event::Refusal;
use gatehouse_event::accounts::{HELD_SINCE, restore};
use gatehouse_event::gates::{Admission, Code, NoEntry, admit, set_gate};
use gatehouse_event::orders::recode;
use gatehouse_event::refunds::{cancel, refund};
use tess_kit::{Quotas, User};

use crate::festival::{FIELD, Festival, HOUR, STALLS, buyer, code, refused, with_a_ticket};

/// Buyer 0 has paid for seats 4 and 5, and buyer 1's charge is under way.
fn at_the_doors() -> (Festival, [User; 2]) {
    let mut festival = Festival::on_sale(2);
    festival.order(0, STALLS, &[Some(4), Some(5)]).unwrap();
    festival.answer_charges(200);
    festival.order(1, STALLS, &[Some(6)]).unwrap();
    let gates = ["north", "south"].map(|name| {
        let call = set_gate::call(festival.cell, &User::named(name).key(), &Some(name.into()));
        festival.net.call(&User::owner(), call).unwrap();
        User::named(name)
    });
    (festival, gates)
}

#[test]
fn two_gates_admit_one_ticket_once() {
    let (Festival { mut net, cell, .. }, gates) = at_the_doors();
    let racing = gates.map(|gate| net.send(&gate, admit::call(cell, &code(0, 1))));
    let [north, south] = racing.map(|pending| net.wait(pending));

    let (gate, won, lost) = if north.is_ok() { ("north", north, south) } else { ("south", south, north) };
    assert_eq!(won, Ok((STALLS, Some(5))));
    assert_eq!(lost, refused(NoEntry::Used(Admission { gate: gate.into(), time_us: net.time_us() })));
    assert_eq!(net.call(&buyer(0), refund::call(cell, &0, &0, &1)), refused(Refusal::NotRefundable));
}

#[test]
fn forged_unpaid_and_returned_tickets_stay_out_and_only_gates_admit() {
    let (Festival { mut net, cell, .. }, [north, south]) = at_the_doors();
    net.call(&buyer(0), refund::call(cell, &0, &0, &1)).unwrap();
    net.call(&User::owner(), set_gate::call(cell, &south.key(), &None)).unwrap();
    let own_gate = set_gate::call(cell, &south.key(), &Some("mine".into()));
    assert_eq!(net.call(&south, own_gate), refused(Refusal::Forbidden));

    for (gate, code, why) in [
        (&north, Code { secret: [9; 16], ..code(0, 0) }, NoEntry::WrongCode),
        (&north, code(0, 2), NoEntry::Unknown),
        (&north, code(1, 0), NoEntry::Unknown),
        (&north, code(0, 1), NoEntry::Refunded),
        (&south, code(0, 0), NoEntry::NotAGate),
    ] {
        assert_eq!(net.call(gate, admit::call(cell, &code)), refused(why));
    }
}

#[test]
fn a_new_device_voids_the_old_codes_and_cannot_use_a_ticket_again() {
    let ((mut festival, [gate, _]), phone) = (at_the_doors(), User::named("phone"));
    let (net, cell) = (&mut festival.net, festival.cell);
    net.call(&gate, admit::call(cell, &code(0, 0))).unwrap();
    net.call(&User::owner(), restore::call(cell, &0, &phone.key())).unwrap();
    assert_eq!(net.call(&gate, admit::call(cell, &code(0, 1))), refused(NoEntry::WrongCode));

    let codes = [0, 1].map(|ticket| Code { secret: [7 + ticket; 16], ..code(0, ticket) });
    let (hashes, net) = (codes.map(|code| festival.hash(&phone, code)), &mut festival.net);
    let since = net.entry(cell, &HELD_SINCE, &phone.key());
    let recode = || recode::call(cell, &0, &since, &hashes.into());
    assert_eq!(net.call(&buyer(0), recode()), refused(Refusal::Forbidden));
    net.call(&phone, recode()).unwrap();
    assert_eq!(codes.map(|code| net.call(&gate, admit::call(cell, &code)).is_ok()), [false, true]);
}

#[test]
fn old_codes_stay_void_when_the_account_returns_to_the_key_that_made_them() {
    let (mut festival, [gate, _]) = at_the_doors();
    let old_hashes = [0, 1].map(|ticket| festival.hash(&buyer(0), code(0, ticket)));
    let Festival { mut net, cell, .. } = festival;
    let since = net.entry(cell, &HELD_SINCE, &buyer(0).key());
    for holder in [User::named("borrowed"), buyer(0)] {
        net.call(&User::owner(), restore::call(cell, &0, &holder.key())).unwrap();
    }
    assert_eq!(net.call(&gate, admit::call(cell, &code(0, 0))), refused(NoEntry::WrongCode));

    // A call that the device signed before it lost the account may run only now.
    let late = recode::call(cell, &0, &since, &old_hashes.into());
    assert_eq!(net.call(&buyer(0), late), refused(Refusal::Forbidden));
    assert_eq!(net.call(&gate, admit::call(cell, &code(0, 0))), refused(NoEntry::WrongCode));
}

/// Bug 888.
#[test]
fn a_ticket_that_the_organiser_refunded_stays_out_though_the_provider_refuses() {
    let (mut festival, gate) = with_a_ticket();
    festival.net.call(&User::owner(), refund::call(festival.cell, &0, &0, &0)).unwrap();
    festival.answer_refunds(402);

    assert!(festival.net.call(&gate, admit::call(festival.cell, &code(0, 0))).is_err());
}

/// Bug 890.
#[test]
fn a_full_store_stops_the_sale_but_no_admission_or_refund() {
    let (mut festival, gate) = (Festival::on_sale(150), User::named("north"));
    (1..150).for_each(|who| festival.order(who, FIELD, &[None; 4]).unwrap());
    let (paid, cell) = (festival.answer_charges(200), festival.cell);

    festival.amend(|_, _| ()).unwrap();
    fill_store(&mut festival);
    assert!(festival.order(0, FIELD, &[None]).is_err());
    festival.net.call(&User::owner(), set_gate::call(cell, &gate.key(), &Some("n".repeat(48)))).unwrap();
    for who in 1..150 {
        assert_eq!(festival.net.call(&gate, admit::call(cell, &code(who, 0))), Ok((FIELD, None)));
        fill_store(&mut festival);
    }
    festival.net.call(&User::owner(), refund::call(cell, &1, &0, &1)).unwrap();
    fill_store(&mut festival);
    festival.net.call(&User::owner(), cancel::call(cell)).unwrap();

    let pay_back = |_| {
        festival.net.advance(HOUR);
        festival.answer_refunds(200)
    };
    assert_eq!((0..3).map(pay_back).sum::<u64>(), paid);
}

/// Bug 890.
#[test]
fn a_full_store_stops_neither_the_gates_nor_a_cancellation() {
    let (Festival { mut net, cell, .. }, gate) = with_a_ticket();
    let storage_bytes = net.usage(cell.subnet, cell.tenant).levels.storage_bytes;
    net.set_quotas(cell.tenant, Quotas { storage_bytes, ..Quotas::default() });

    let admitted = net.send(&gate, admit::call(cell, &code(0, 0)));
    net.advance(Duration::from_secs(10));
    let (admitted, cancelled) = (net.outcome(&admitted), net.call(&User::owner(), cancel::call(cell)));

    assert_eq!((admitted, cancelled), (Some(Ok((FIELD, None))), Ok(())), "bug 890");
}

/// Bug 890.
#[test]
fn a_full_store_lets_a_gates_first_scan_be_a_refusal() {
    let (mut festival, gate) = with_a_ticket();
    for (ticket, verdict) in [(1, refused(NoEntry::Unknown)), (0, Ok((FIELD, None)))] {
        fill_store(&mut festival);
        assert_eq!(festival.net.call(&gate, admit::call(festival.cell, &code(0, ticket))), verdict);
    }
}

/// Bug 2008.
#[test]
fn a_full_store_lets_a_restored_buyer_make_new_codes() {
    let ((mut festival, gate), phone) = (with_a_ticket(), User::named("new phone"));
    let cell = festival.cell;
    fill_store(&mut festival);
    festival.net.call(&User::owner(), restore::call(cell, &0, &phone.key())).unwrap();
    fill_store(&mut festival);

    let (since, hash) =
        (festival.net.entry(cell, &HELD_SINCE, &phone.key()), festival.hash(&phone, code(0, 0)));
    festival.net.call(&phone, recode::call(cell, &0, &since, &vec![hash])).unwrap();

    assert_eq!(festival.net.call(&gate, admit::call(cell, &code(0, 0))), Ok((FIELD, None)));
}

/// Bug 1784.
#[test]
fn returned_tickets_leave_room_for_admissions_and_a_cancellation() {
    for is_provider_up in [true, false] {
        let (mut festival, gate) = (Festival::on_sale(240), User::named("north"));
        let cell = festival.cell;
        festival.net.call(&User::owner(), set_gate::call(cell, &gate.key(), &Some("n".repeat(48)))).unwrap();
        (0..240).for_each(|who| festival.order(who, FIELD, &[None; 4]).unwrap());
        let mut owed = festival.answer_charges(200);
        festival.net.call(&gate, admit::call(cell, &code(0, 0))).unwrap();
        for (who, ticket) in (20..240).flat_map(|who| (0..4).map(move |ticket| (who, ticket))) {
            festival.net.call(&buyer(who), refund::call(cell, &who, &0, &ticket)).unwrap();
            if is_provider_up {
                owed -= festival.answer_refunds(200);
            }
        }

        for who in 1..20 {
            fill_store(&mut festival);
            assert_eq!(festival.net.call(&gate, admit::call(cell, &code(who, 0))), Ok((FIELD, None)));
        }
        fill_store(&mut festival);
        if is_provider_up {
            festival.net.call(&buyer(1), refund::call(cell, &1, &0, &1)).unwrap();
        }
        festival.net.call(&User::owner(), cancel::call(cell)).unwrap();

        for _ in 0..3 {
            festival.net.advance(HOUR);
            owed -= festival.answer_refunds(200);
        }
        assert_eq!(owed, 0);
    }
}

fn fill_store(Festival { net, cell, .. }: &mut Festival) {
    let storage_bytes = net.usage(cell.subnet, cell.tenant).levels.storage_bytes;
    net.set_quotas(cell.tenant, Quotas { storage_bytes, ..Quotas::default() });
}
