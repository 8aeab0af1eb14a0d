//! Passkeys, with which a buyer takes an account to another device, and the buyer's e-mail address.

use gatehouse_house::{Holder, require_owner};
use tess_cell::passkey::{Approval, Denial, Passkey, Passkeys, Site};
use tess_cell::prelude::*;

use crate::Account;

/// The longest address, sealed, has 417.
const CONTACT_BYTES_MAX: usize = 512;

#[stored]
pub const SITE: Value<Site> = Value::new("site");

/// By user. They lie apart from the accounts, so a sale reads and writes no more for them.
#[stored]
pub const PASSKEYS: Map<u32, Passkeys> = Map::new("passkeys");

/// By user, an e-mail address that only the shop can read.
#[stored]
pub const CONTACTS: Map<u32, Sealed<String>> = Map::new("contacts");

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoginRefusal {
    /// The caller is not who it must be.
    Forbidden,
    /// The shop takes no passkeys.
    NoSite,
    Denied(Denial),
    TooLong,
}

#[call]
pub fn set_site(site: Site) -> Result<(), LoginRefusal> {
    require_owner().map(|()| SITE.set(&site)).map_err(|_| LoginRefusal::Forbidden)
}

/// Makes `session` the account's holder, which revokes the last one. Anyone may call it, since the approval names that key.
#[call]
pub fn sign_in(user: u32, session: PublicKey, approval: Approval) -> Result<(), LoginRefusal> {
    change_passkeys(user, |passkeys, site| passkeys.sign_in(site, session, &approval))?;
    Account::change(user, |account| account.holder = Holder::of(&session));
    Ok(())
}

#[call]
pub fn add_passkey(user: u32, passkey: Passkey, approval: Option<Approval>) -> Result<(), LoginRefusal> {
    require_holder(user)?;
    change_passkeys(user, |passkeys, site| passkeys.add(site, passkey, approval.as_ref()))
}

#[call]
pub fn remove_passkey(user: u32, id: Vec<u8>, approval: Approval) -> Result<(), LoginRefusal> {
    require_holder(user)?;
    change_passkeys(user, |passkeys, site| passkeys.remove(site, id, &approval))
}

#[call]
pub fn set_contact(user: u32, address: Sealed<String>) -> Result<(), LoginRefusal> {
    require_holder(user)?;
    if address.bytes().len() > CONTACT_BYTES_MAX {
        return Err(LoginRefusal::TooLong);
    }
    CONTACTS.insert(&user, &address);
    Ok(())
}

fn require_holder(user: u32) -> Result<(), LoginRefusal> {
    Account::of_caller(user).map(drop).map_err(|_| LoginRefusal::Forbidden)
}

fn change_passkeys(
    user: u32,
    change: impl FnOnce(&mut Passkeys, &Site) -> Result<(), Denial>,
) -> Result<(), LoginRefusal> {
    let (site, mut passkeys) =
        (SITE.get().ok_or(LoginRefusal::NoSite)?, PASSKEYS.get(&user).unwrap_or_default());
    change(&mut passkeys, &site).map_err(LoginRefusal::Denied)?;
    PASSKEYS.insert(&user, &passkeys);
    Ok(())
}
