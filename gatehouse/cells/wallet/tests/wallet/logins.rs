use std::time::Duration;

use gatehouse_house::Refusal;
use gatehouse_wallet::login::{LoginRefusal, PASSKEYS, add_passkey, remove_passkey, set_site, sign_in};
use tess_cell::passkey::{APPROVAL_US_MAX, Action, Approval, Denial, PASSKEYS_MAX, Site};
use tess_kit::{Authenticator, No, Outcome, User};

use crate::village::{ANN, BOB, EVE, TENANT, Village, buying, giving, refused, user, wallet};

/// The key of Ann's second device, which has a pass.
const PHONE: u32 = 11;

fn site() -> Site {
    Site { network: [7; 8], origin: "https://tickets.example:8443".into() }
}

fn denied(why: Denial) -> Outcome<(), LoginRefusal> {
    Err(No::Refused(LoginRefusal::Denied(why)))
}

fn signing_in(who: u32) -> Action {
    Action::SignIn(user(who).key())
}

impl Village {
    /// Ann has a ticket and a passkey.
    fn with_a_passkey() -> (Self, Authenticator) {
        let (mut village, device) = (Self::open(), Authenticator::default());
        village.call(&User::owner(), set_site::call(wallet(ANN), &site())).unwrap();
        village.buy(ANN, &[3]).unwrap();
        village.add(ANN, &device, None).unwrap();
        (village, device)
    }

    fn approval(&mut self, by: &Authenticator, action: &Action) -> Approval {
        self.advance(Duration::from_secs(1));
        by.approve(&site(), TENANT, action, self.time_us() + 300_000_000)
    }

    /// A stranger carries it.
    fn sign_in(&mut self, session: u32, approval: &Approval) -> Outcome<(), LoginRefusal> {
        self.call(&user(BOB), sign_in::call(wallet(ANN), &ANN, &user(session).key(), approval))
    }

    fn add(
        &mut self,
        caller: u32,
        new: &Authenticator,
        by: Option<&Authenticator>,
    ) -> Outcome<(), LoginRefusal> {
        let approval = by.map(|by| self.approval(by, &Action::Add(new.passkey())));
        self.call(&user(caller), add_passkey::call(wallet(ANN), &ANN, &new.passkey(), &approval))
    }
}

#[test]
fn a_second_device_signs_in_and_revokes_the_first_even_while_that_is_buying() {
    let (mut village, device) = Village::with_a_passkey();
    village.cut_off(1);
    let purchase = village.send(&user(ANN), buying(ANN, &[4]));
    village.step();

    let approval = village.approval(&device, &signing_in(PHONE));
    village.sign_in(PHONE, &approval).unwrap();
    village.heal(1);
    village.wait(purchase).unwrap();

    assert_eq!(village.give(ANN, 3, EVE), refused(Refusal::Forbidden));
    village.call(&user(PHONE), giving(ANN, 3, BOB)).unwrap();
    assert_eq!(village.account(ANN), (200, vec![4]));
}

#[test]
fn an_approval_counts_once_and_only_until_it_expires_or_a_later_one_is_used() {
    let (mut village, device) = Village::with_a_passkey();
    let held_back = village.approval(&device, &signing_in(EVE));
    let used = village.approval(&device, &signing_in(PHONE));
    village.sign_in(PHONE, &used).unwrap();
    let late = village.approval(&device, &signing_in(PHONE));
    let lasting =
        device.approve(&site(), TENANT, &signing_in(PHONE), village.time_us() + 2 * APPROVAL_US_MAX);

    assert_eq!(village.sign_in(PHONE, &used), denied(Denial::Expired));
    assert_eq!(village.sign_in(EVE, &held_back), denied(Denial::Expired));
    assert_eq!(village.sign_in(PHONE, &lasting), denied(Denial::Expired));
    village.advance(Duration::from_secs(300));
    assert_eq!(village.sign_in(PHONE, &late), denied(Denial::Expired));
}

#[test]
fn an_approval_of_anything_else_or_by_anyone_else_signs_nobody_in() {
    let ((mut village, device), stranger) = (Village::with_a_passkey(), Authenticator::default());
    let good = village.approval(&device, &signing_in(PHONE));
    let made_for = |site: Site, tenant| device.approve(&site, tenant, &signing_in(PHONE), good.expires_us);
    let at = |origin: &str| made_for(Site { origin: origin.into(), ..site() }, TENANT);
    let with_client_data = |old: &str, new: &str| {
        let client_data = String::from_utf8_lossy(&good.client_data).replace(old, new).into();
        device.sign(Approval { client_data, ..good.clone() })
    };
    let with_data =
        |authenticator_data: Vec<u8>| device.sign(Approval { authenticator_data, ..good.clone() });
    let with_flags = |flags: u8| with_data([&good.authenticator_data[..32], &[flags, 0, 0, 0, 0]].concat());

    for (index, (approval, why)) in [
        (village.approval(&device, &signing_in(EVE)), Denial::Mismatch),
        (Approval { expires_us: good.expires_us + 1, ..good.clone() }, Denial::Mismatch),
        (made_for(site(), TENANT + 1), Denial::Mismatch),
        (made_for(Site { network: [8; 8], ..site() }, TENANT), Denial::Mismatch),
        (at("https://tickets.example"), Denial::Mismatch),
        (at("https://tickets.example:84431"), Denial::Mismatch),
        (with_data(at("https://example").authenticator_data), Denial::Mismatch),
        (with_data(good.authenticator_data[..36].into()), Denial::Mismatch),
        (with_client_data("get", "create"), Denial::Mismatch),
        (with_client_data(":false", ":true"), Denial::Mismatch),
        (with_client_data(":false", &format!(":{}{}", "[".repeat(120), "]".repeat(120))), Denial::Mismatch),
        (with_flags(0b001), Denial::UserNotVerified),
        (with_flags(0b100), Denial::UserNotVerified),
        (stranger.sign(good.clone()), Denial::BadSignature),
        (village.approval(&stranger, &signing_in(PHONE)), Denial::UnknownPasskey),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(village.sign_in(PHONE, &approval), denied(why), "{index}");
    }

    village.buy(ANN, &[5]).unwrap();
    assert_eq!(village.sign_in(PHONE, &with_client_data(r#","crossOrigin":false"#, "")), Ok(()));
}

#[test]
fn a_session_key_alone_can_neither_add_a_second_passkey_nor_remove_one() {
    let ((mut village, first), [second, thief]) =
        (Village::with_a_passkey(), <[Authenticator; 2]>::default());
    let remove = |village: &mut Village, by: &Authenticator| {
        let approval = village.approval(by, &Action::Remove(first.passkey().id));
        village.call(&user(ANN), remove_passkey::call(wallet(ANN), &ANN, &first.passkey().id, &approval))
    };
    let for_eve = add_passkey::call(wallet(EVE), &EVE, &thief.passkey(), &None);

    assert_eq!(village.call(&user(ANN), for_eve), Err(No::Refused(LoginRefusal::Forbidden)));
    assert_eq!(village.add(ANN, &thief, None), denied(Denial::UnknownPasskey));
    assert_eq!(village.add(ANN, &thief, Some(&thief)), denied(Denial::UnknownPasskey));
    assert_eq!(remove(&mut village, &thief), denied(Denial::UnknownPasskey));
    village.add(ANN, &second, Some(&first)).unwrap();
    assert_eq!(village.add(ANN, &second, Some(&first)), denied(Denial::CannotAdd));
    remove(&mut village, &second).unwrap();

    assert_eq!(village.entry(wallet(ANN), &PASSKEYS, &ANN).unwrap().keys(), [second.passkey()]);
    let by_the_lost_one = village.approval(&first, &signing_in(EVE));
    assert_eq!(village.sign_in(EVE, &by_the_lost_one), denied(Denial::UnknownPasskey));
    let added =
        (0..2 * PASSKEYS_MAX).filter(|_| village.add(ANN, &Authenticator::default(), Some(&second)).is_ok());
    assert_eq!(added.count(), PASSKEYS_MAX - 1);
}
