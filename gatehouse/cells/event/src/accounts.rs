//! Buyers' accounts, and how they pass from one device to another.

use tess_cell::passkey::{Approval, Denial, Passkey, Passkeys, Site};
use tess_cell::prelude::*;

use crate::gates::GATES;
use crate::terms::Terms;
use crate::{Refusal, is_organiser, require, reserve};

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

/// When each holder got its account. Tickets' codes depend on it, so a key that gets an account back does not get its old codes back.
/// A holder from before protocol version 14 has no entry.
#[stored]
pub const HELD_SINCE: Map<PublicKey, u64> = Map::new("held_since");

#[stored]
pub const PASSKEYS: Map<u32, Passkeys> = Map::new("passkeys");

#[data]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub holder: PublicKey,
    pub orders: u32,
    /// Those that are paid for or being paid for, and not refunded.
    pub tickets: u32,
    /// Those of the card that the buyer gave last.
    pub declines: u32,
    pub recent_sign_ins_us: Vec<u64>,
}

impl Account {
    /// It frees the room for the caller's nonce, if this is a new holder's first call.
    #[inline(never)]
    pub(crate) fn of_caller() -> Result<(u32, Self), Refusal> {
        let key = cell::caller().client().ok_or(Refusal::Forbidden)?;
        let buyer = HOLDERS.get(&key).ok_or(Refusal::Forbidden)?;
        reserve::release_for_nonce(&key);
        Ok((buyer, Self::get(buyer)?))
    }

    pub(crate) fn came_by_sign_in(&self) -> bool {
        self.recent_sign_ins_us.last().is_some_and(|last| HELD_SINCE.get(&self.holder) == Some(*last))
    }

    #[inline(never)]
    pub(crate) fn get(buyer: u32) -> Result<Self, Refusal> {
        ACCOUNTS.get(&buyer).ok_or(Refusal::Invalid)
    }
}

#[call]
pub fn add_passkey(passkey: Passkey, approval: Option<Approval>) -> Result<(), Refusal> {
    reserve::refill();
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
    reserve::lend_for_sign_in(buyer);
    change_passkeys(buyer, |passkeys, site| passkeys.sign_in(site, session, &approval))?;
    hand_over(buyer, account, session)
}

/// For a buyer who has lost the device and has no passkey. Any passkey of the account is removed, since the device's finder may have added it.
#[call]
pub fn restore(buyer: u32, holder: PublicKey) -> Result<(), Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    PASSKEYS.remove(&buyer);
    reserve::lend_for_restore(buyer);
    hand_over(buyer, Account { recent_sign_ins_us: Vec::new(), ..Account::get(buyer)? }, holder)
}

fn hand_over(buyer: u32, account: Account, holder: PublicKey) -> Result<(), Refusal> {
    HOLDERS.remove(&account.holder);
    HELD_SINCE.remove(&account.holder);
    reserve::release_for_nonce(&account.holder);
    require(HOLDERS.get(&holder).is_none() && GATES.get(&holder).is_none(), Refusal::KeyUsed)?;
    give(buyer, account, holder);
    // The old codes are void now, so a full store must not keep this key from making new ones.
    reserve::keep_for_nonce(&holder);
    Ok(())
}

pub(crate) fn give(buyer: u32, account: Account, holder: PublicKey) {
    HOLDERS.insert(&holder, &buyer);
    HELD_SINCE.insert(&holder, &cell::time_us());
    ACCOUNTS.insert(&buyer, &Account { holder, ..account });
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
