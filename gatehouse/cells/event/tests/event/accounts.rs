use gatehouse_event::Refusal;
use gatehouse_event::accounts::{BUYERS, HOLDERS, SIGN_INS_AN_HOUR, add_passkey, restore, sign_in};
use gatehouse_event::cards::{CARDS, Details, Enrolment, enrol, enrol_all, set_details, set_details_all};
use gatehouse_event::gates::set_gate;
use tess_cell::Sealed;
use tess_cell::passkey::{Action, Approval, Denial};
use tess_kit::{Authenticator, User};

use crate::festival::{FIELD, Festival, HOUR, buyer, fingerprint, office, refused};

#[test]
fn a_card_opens_one_account_even_after_its_buyer_has_changed_cards() {
    let mut festival = Festival::on_sale(1);
    assert_eq!(festival.enrol(&buyer(1), 0), refused(Refusal::CardUsed));
    assert_eq!(festival.enrol(&buyer(0), 7), Ok(0));
    for card in [0, 7] {
        assert_eq!(festival.enrol(&buyer(1), card), refused(Refusal::CardUsed));
    }

    let own_word = enrol::call(festival.cell, &buyer(1).key(), &fingerprint(9), &None);
    assert_eq!(festival.net.call(&buyer(1), own_word), refused(Refusal::Forbidden));
    assert_eq!(festival.order(1, FIELD, &[None]), refused(Refusal::Forbidden));
    assert_eq!(festival.net.get(festival.cell, &BUYERS), Some(1));
}

#[test]
fn an_item_of_a_batch_that_is_refused_changes_nothing_and_spares_the_others() {
    let Festival { mut net, cell, .. } = Festival::on_sale(1);
    let cards =
        [(1, 0), (2, 5), (3, 5), (2, 5), (4, 6)].map(|(at, card)| (buyer(at).key(), fingerprint(card)));
    let enrolments =
        Vec::from(cards.map(|(holder, fingerprint)| Enrolment { holder, fingerprint, signed_in_to: None }));
    let details =
        Vec::from_iter(cards.into_iter().zip([1, 1, 2, 1, 2]).map(|((holder, fingerprint), buyer)| {
            let (card, contact) = (Sealed::from_bytes(vec![1]), Sealed::from_bytes(vec![]));
            Details { holder, buyer, given_ms: 0, fingerprint, card, contact }
        }));
    assert_eq!(net.call(&buyer(0), enrol_all::call(cell, &enrolments)), refused(Refusal::Forbidden));

    let numbers = net.call(&office(), enrol_all::call(cell, &enrolments)).unwrap();
    let are_set = net.call(&office(), set_details_all::call(cell, &details)).unwrap();

    let numbers = Vec::from_iter(numbers.into_iter().map(|it| it.map(|it| (it.buyer, it.is_new))));
    assert_eq!(numbers, [None, Some((1, true)), None, Some((1, false)), Some((2, true))]);
    assert_eq!(are_set, [None, Some(true), None, Some(true), Some(true)]);
    assert_eq!((net.get(cell, &BUYERS), net.entry(cell, &HOLDERS, &buyer(3).key())), (Some(3), None));
    assert_eq!(net.entries(cell, &CARDS).len(), 3);
}

#[test]
fn a_passkey_earns_only_a_few_new_keys_an_hour_and_each_revokes_the_last() {
    let (Festival { mut net, cell, terms, .. }, phone) = (Festival::on_sale(1), Authenticator::default());
    net.call(&buyer(0), add_passkey::call(cell, &phone.passkey(), &None)).unwrap();
    let session = |number: usize| User::named(&format!("session {number}")).key();
    let sign_in = |net: &mut tess_kit::Net, number: usize| {
        let expires_us = net.time_us() + 1_000 + number as u64;
        let approval = phone.approve(&terms.site, cell.tenant, &Action::SignIn(session(number)), expires_us);
        net.call(&office(), sign_in::call(cell, &0, &session(number), &approval))
    };

    (0..SIGN_INS_AN_HOUR).for_each(|number| sign_in(&mut net, number).unwrap());
    assert_eq!(sign_in(&mut net, 8), refused(Refusal::TooManySignIns));
    net.advance(HOUR);
    assert_eq!(sign_in(&mut net, 9), Ok(()));
    assert_eq!(net.entries(cell, &HOLDERS), [(session(9), 0)]);
}

#[test]
fn only_the_organiser_restores_an_account_and_never_to_a_key_that_has_one() {
    let Festival { mut net, cell, .. } = Festival::on_sale(2);
    let to = |who| restore::call(cell, &0, &buyer(who).key());
    assert_eq!(net.call(&office(), to(2)), refused(Refusal::Forbidden));
    assert_eq!(net.call(&User::owner(), to(1)), refused(Refusal::KeyUsed));
    assert_eq!(net.call(&User::owner(), to(2)), Ok(()));
    assert_eq!([0, 1, 2].map(|who| net.entry(cell, &HOLDERS, &buyer(who).key())), [None, Some(1), Some(0)]);
}

#[test]
fn a_restore_voids_the_passkey_that_a_lost_phones_finder_has_added() {
    let (Festival { mut net, cell, terms, .. }, finders) = (Festival::on_sale(1), Authenticator::default());
    net.call(&buyer(0), add_passkey::call(cell, &finders.passkey(), &None)).unwrap();
    net.call(&User::owner(), restore::call(cell, &0, &buyer(1).key())).unwrap();

    let session = buyer(2).key();
    let approval = finders.approve(&terms.site, cell.tenant, &Action::SignIn(session), net.time_us() + 1_000);
    let signed_in = net.call(&office(), sign_in::call(cell, &0, &session, &approval));
    assert_eq!(signed_in, refused(Refusal::Denied(Denial::UnknownPasskey)));
}

#[test]
fn details_come_only_from_the_office_for_the_present_holder_and_an_order_needs_them() {
    let mut festival = Festival::on_sale(1);
    let (cell, card, contact) = (festival.cell, Sealed::from_bytes(vec![]), Sealed::from_bytes(vec![]));
    festival.net.call(&office(), enrol::call(cell, &buyer(1).key(), &fingerprint(1), &None)).unwrap();
    assert_eq!(festival.order(1, FIELD, &[None]), refused(Refusal::NoCard));

    for (caller, holder) in [(buyer(1), 1), (office(), 0)] {
        let call =
            set_details::call(cell, &buyer(holder).key(), &holder, &0, &fingerprint(1), &card, &contact);
        assert_eq!(festival.net.call(&caller, call), refused(Refusal::Forbidden));
    }
    assert_eq!(festival.enrol(&buyer(1), 1), Ok(1));
    assert_eq!(festival.order(1, FIELD, &[None]), Ok(()));
}

#[test]
fn a_stranger_who_signs_in_a_newcomers_key_does_not_get_her_card_and_cannot_sign_in_a_gate() {
    let (Festival { mut net, cell, terms, .. }, passkey) = (Festival::on_sale(1), Authenticator::default());
    let [newcomer, gate] = ["newcomer", "gate"].map(|name| User::named(name).key());
    net.call(&buyer(0), add_passkey::call(cell, &passkey.passkey(), &None)).unwrap();
    net.call(&User::owner(), set_gate::call(cell, &gate, &Some("north".into()))).unwrap();
    for (key, outcome) in [(gate, refused(Refusal::KeyUsed)), (newcomer, Ok(()))] {
        let approval = passkey.approve(&terms.site, cell.tenant, &Action::SignIn(key), net.time_us() + 1_000);
        assert_eq!(net.call(&buyer(0), sign_in::call(cell, &0, &key, &approval)), outcome);
    }

    let give_card = |signed_in_to| enrol::call(cell, &newcomer, &fingerprint(5), &signed_in_to);
    assert_eq!(net.call(&office(), give_card(None)), refused(Refusal::KeyUsed));
    assert_eq!(net.call(&office(), give_card(Some(0))).map(|it| (it.buyer, it.is_new)), Ok((0, false)));
}

/// Bug 897.
#[test]
fn a_passkey_whose_client_escapes_slashes_signs_in() {
    let (Festival { mut net, cell, terms, .. }, phone) = (Festival::on_sale(1), Authenticator::default());
    net.call(&buyer(0), add_passkey::call(cell, &phone.passkey(), &None)).unwrap();
    let session = User::named("session").key();
    let usual = phone.approve(&terms.site, cell.tenant, &Action::SignIn(session), net.time_us() + 1_000);
    let client_data = String::from_utf8_lossy(&usual.client_data).replace('/', "\\/").into();
    let approval = phone.sign(Approval { client_data, ..usual });

    assert_eq!(net.call(&office(), sign_in::call(cell, &0, &session, &approval)), Ok(()));
}

/// Bug 4005. The call was signed before a restore, after which its holder joined again and got another number.
#[test]
fn details_that_are_sealed_for_one_buyer_are_never_stored_for_another() {
    let mut festival = Festival::on_sale(2);

    assert_eq!(festival.seal_for(0, &buyer(1), 1, 0), refused(Refusal::Forbidden));
    assert_eq!(festival.seal_for(1, &buyer(1), 1, 0), Ok(true));
}
