//! Buyers' accounts. Keys are free and cards are not, so each account needs a card that no other has used.

use tess_cell::passkey::{Approval, Denial, Passkey, Passkeys, Site};
use tess_cell::prelude::*;

use crate::terms::Terms;
use crate::{Refusal, is_organiser, require, require_office};

/// Each sign-in earns a new key a pass, so an account has only this many within the hour that a pass lasts.
pub const SIGN_INS_AN_HOUR: usize = 3;
const HOUR_US: u64 = 3_600_000_000;

/// How many there are. They are numbered from 0, in the order in which they joined.
#[stored]
pub const BUYERS: Value<u32> = Value::new("buyers");

#[stored]
pub const ACCOUNTS: Map<u32, Account> = Map::new("accounts");

/// The buyer whose account each key holds now.
#[stored]
pub const HOLDERS: Map<PublicKey, u32> = Map::new("holders");

/// The buyer who first used each card. No entry is ever removed.
#[stored]
pub const FINGERPRINTS: Map<Fingerprint, u32> = Map::new("fingerprints");

/// By buyer, the provider's token for the card to charge.
#[stored]
pub const CARDS: Map<u32, Sealed<String>> = Map::new("cards");

#[stored]
pub const CONTACTS: Map<u32, Sealed<Contact>> = Map::new("contacts");

#[stored]
pub const PASSKEYS: Map<u32, Passkeys> = Map::new("passkeys");

/// A hash of the event's id and of the provider's id for a card.
pub type Fingerprint = [u8; 16];

#[data]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub holder: PublicKey,
    pub orders: u32,
    /// Those that are paid for or being paid for, and not refunded.
    pub tickets: u32,
    /// Since the buyer last gave a new card.
    pub declines: u32,
    pub recent_sign_ins_us: Vec<u64>,
}

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    pub name: String,
    pub email: String,
}

impl Account {
    pub(crate) fn of_caller() -> Result<(u32, Self), Refusal> {
        let buyer = cell::caller().client().and_then(|key| HOLDERS.get(&key)).ok_or(Refusal::Forbidden)?;
        Ok((buyer, Self::get(buyer)?))
    }

    pub(crate) fn get(buyer: u32) -> Result<Self, Refusal> {
        ACCOUNTS.get(&buyer).ok_or(Refusal::Invalid)
    }
}

/// The office has seen the provider verify this card for this key. A key that has an account changes its card. Replies with the buyer's number.
#[call]
pub fn enrol(
    holder: PublicKey,
    fingerprint: Fingerprint,
    card: Sealed<String>,
    contact: Sealed<Contact>,
) -> Result<u32, Refusal> {
    require_office()?;
    Terms::get().require_not_over()?;
    let buyer = HOLDERS.get(&holder).unwrap_or_else(|| {
        let buyer = BUYERS.get().unwrap_or(0);
        BUYERS.set(&(buyer + 1));
        HOLDERS.insert(&holder, &buyer);
        buyer
    });
    if let Some(first_user) = FINGERPRINTS.get(&fingerprint) {
        require(first_user == buyer, Refusal::CardUsed)?;
    } else {
        FINGERPRINTS.insert(&fingerprint, &buyer);
        ACCOUNTS.insert(&buyer, &Account { holder, declines: 0, ..ACCOUNTS.get(&buyer).unwrap_or_default() });
    }
    CARDS.insert(&buyer, &card);
    CONTACTS.insert(&buyer, &contact);
    Ok(buyer)
}

#[call]
pub fn add_passkey(passkey: Passkey, approval: Option<Approval>) -> Result<(), Refusal> {
    change_passkeys(Account::of_caller()?.0, |passkeys, site| passkeys.add(site, passkey, approval.as_ref()))
}

#[call]
pub fn remove_passkey(id: Vec<u8>, approval: Approval) -> Result<(), Refusal> {
    change_passkeys(Account::of_caller()?.0, |passkeys, site| passkeys.remove(site, id, &approval))
}

/// Makes `session` the holder, which revokes the last one and its tickets' codes. Anyone may call it, since the approval names that key.
#[call]
pub fn sign_in(buyer: u32, session: PublicKey, approval: Approval) -> Result<(), Refusal> {
    let (mut account, now_us) = (Account::get(buyer)?, cell::time_us());
    account.recent_sign_ins_us.retain(|time_us| now_us - time_us < HOUR_US);
    require(account.recent_sign_ins_us.len() < SIGN_INS_AN_HOUR, Refusal::TooManySignIns)?;
    account.recent_sign_ins_us.push(now_us);
    change_passkeys(buyer, |passkeys, site| passkeys.sign_in(site, session, &approval))?;
    hand_over(buyer, account, session)
}

/// For a buyer who has lost the device and has no passkey.
#[call]
pub fn restore(buyer: u32, holder: PublicKey) -> Result<(), Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    hand_over(buyer, Account::get(buyer)?, holder)
}

fn hand_over(buyer: u32, account: Account, holder: PublicKey) -> Result<(), Refusal> {
    HOLDERS.remove(&account.holder);
    require(HOLDERS.get(&holder).is_none(), Refusal::KeyUsed)?;
    HOLDERS.insert(&holder, &buyer);
    ACCOUNTS.insert(&buyer, &Account { holder, ..account });
    Ok(())
}

fn change_passkeys(
    buyer: u32,
    change: impl FnOnce(&mut Passkeys, &Site) -> Result<(), Denial>,
) -> Result<(), Refusal> {
    let mut passkeys = PASSKEYS.get(&buyer).unwrap_or_default();
    change(&mut passkeys, &Terms::get().site).map_err(Refusal::Denied)?;
    PASSKEYS.insert(&buyer, &passkeys);
    Ok(())
}
