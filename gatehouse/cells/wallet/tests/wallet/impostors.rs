//! Callers who try to be someone else.

use gatehouse_house::Refusal::{self, Forbidden};
use gatehouse_house::{Ballast, Seat};
use gatehouse_section::{hold, sell, transfer};
use gatehouse_wallet::{Newcomers, Ticket, receive, topup};
use tess_cell::{Call, CellId, Raw};
use tess_kit::{Failure, Module, No, User};

use crate::village::*;

const ANNS_SEAT: Seat = 5;

type Parts = (CellId, &'static str, Vec<u8>);

/// What Ann's wallet would send to sell her a seat, pass hers to Eve, and have that recorded.
fn inner_steps() -> [Parts; 3] {
    [
        sell::call(stalls(), &ANN, &holder(ANN), &vec![6]).into_parts(),
        transfer::call(stalls(), &ANNS_SEAT, &ANN, &EVE, &false).into_parts(),
        receive::call(wallet(EVE), &ANN, &EVE, &Ticket { section: STALLS, seat: ANNS_SEAT }).into_parts(),
    ]
}

fn untyped((to, method, args): Parts) -> Call<'static, Raw, Refusal> {
    Call::new(to, method, &Raw(args))
}

#[test]
fn a_validly_signed_call_cannot_act_for_another_user() {
    let mut village = Village::open();
    village.buy(ANN, &[ANNS_SEAT]).unwrap();

    let topping_up = topup::call(wallet(ANN), &ANN, &1);
    for call in
        [buying(ANN, &[6]).into_parts(), giving(ANN, ANNS_SEAT, EVE).into_parts(), topping_up.into_parts()]
    {
        assert_eq!(village.call(&user(EVE), untyped(call)), refused(Forbidden));
    }

    assert_eq!(village.account(ANN), (250, vec![ANNS_SEAT]));
}

#[test]
fn no_client_can_take_an_inner_step_or_the_owners() {
    let mut village = Village::open();
    village.buy(ANN, &[ANNS_SEAT]).unwrap();

    for client in [user(ANN), User::owner()] {
        for step in inner_steps() {
            assert_eq!(village.call(&client, untyped(step)), refused(Forbidden));
        }
    }
    for handler in ["bought", "transferred", "given", "returned", "open"] {
        let outcome = village.call(&user(ANN), untyped((wallet(ANN), handler, Vec::new())));
        assert_eq!(outcome, Err(No::Failed(Failure::UnknownMethod)));
    }
    let (as_ann, ballast) =
        (Newcomers { first: ANN, holders: vec![holder(EVE)] }, Ballast { first_kib: 1, kib: 1 });
    let owners = || -> [Call<(), Refusal>; 3] {
        let load = |cell| Call::new(cell, "load", &ballast);
        [Call::new(wallet(ANN), "enrol", &as_ann), load(wallet(ANN)), load(stalls())]
    };
    assert_eq!(owners().map(|call| village.call(&user(EVE), call)), [(); 3].map(|()| refused(Forbidden)));
    assert_eq!(owners().map(|call| village.call(&User::owner(), call)), [Ok(()), Ok(()), Ok(())]);
}

/// Bug 151.
#[test]
fn enrolling_again_leaves_an_account_as_it_is() {
    let mut village = Village::open();
    village.buy(ANN, &[ANNS_SEAT]).unwrap();

    let again = Newcomers { first: ANN, holders: vec![holder(ANN)] };
    village.call(&User::owner(), Call::<(), Refusal>::new(wallet(ANN), "enrol", &again)).unwrap();

    assert_eq!(village.account(ANN), (250, vec![ANNS_SEAT]));
}

#[test]
fn no_foreign_cell_can_take_an_inner_step_or_a_clients() {
    let mut village = Village::open();
    village.buy(ANN, &[ANNS_SEAT]).unwrap();
    // It has the subnet and the number of Ann's wallet.
    let impostor = CellId { tenant: TENANT + 1, ..wallet(ANN) };
    village.create_at(impostor, &Module::build("tests/impostor"), &()).unwrap();

    for (to, method, args) in inner_steps().into_iter().chain([hold::call(stalls(), &vec![9]).into_parts()]) {
        let relay = Call::<Raw, _>::new(impostor, "relay", &(to, method, Raw(args)));
        assert_eq!(village.call(&user(EVE), relay), refused(Forbidden));
    }
}
