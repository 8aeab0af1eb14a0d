//! Members, who keep their names as they move from device to device.

use tess_cell::passkey::{Approval, Passkey, Passkeys, Site};
use tess_cell::prelude::*;

use crate::{Refusal, only_the_bridge};

#[stored]
pub const SITE: Value<Site> = Value::new("site");

#[stored]
pub const MEMBERS: Map<String, Member> = Map::new("members");

/// The member for whom each key speaks now.
#[stored]
pub const HOLDERS: Map<PublicKey, String> = Map::new("holders");

#[data]
pub struct Member {
    pub holder: PublicKey,
    pub email: Sealed<String>,
    pub passkeys: Passkeys,
}

pub(crate) fn calling() -> Result<String, Refusal> {
    cell::caller().client().and_then(|key| HOLDERS.get(&key)).ok_or(Refusal::Forbidden)
}

#[call]
pub fn set_site(site: Site) -> Result<(), Refusal> {
    only_the_bridge().map(|()| SITE.set(&site))
}

#[call]
pub fn join(name: String, holder: PublicKey, email: Sealed<String>) -> Result<(), Refusal> {
    only_the_bridge()?;
    if MEMBERS.get(&name).is_some() {
        return Err(Refusal::Taken);
    }
    save_with_new_holder(name, Member { holder, email, passkeys: Passkeys::default() })
}

#[call]
pub fn add_passkey(passkey: Passkey, approval: Option<Approval>) -> Result<(), Refusal> {
    let name = calling()?;
    let (site, mut member) = SITE.get().zip(MEMBERS.get(&name)).ok_or(Refusal::Forbidden)?;
    member.passkeys.add(&site, passkey, approval.as_ref()).map_err(Refusal::Denied)?;
    MEMBERS.insert(&name, &member);
    Ok(())
}

/// Makes `session` the member's holder, which signs the last device out.
#[call]
pub fn sign_in(name: String, session: PublicKey, approval: Approval) -> Result<(), Refusal> {
    let (site, mut member) = SITE.get().zip(MEMBERS.get(&name)).ok_or(Refusal::Forbidden)?;
    member.passkeys.sign_in(&site, session, &approval).map_err(Refusal::Denied)?;
    HOLDERS.remove(&member.holder);
    save_with_new_holder(name, Member { holder: session, ..member })
}

fn save_with_new_holder(name: String, member: Member) -> Result<(), Refusal> {
    if HOLDERS.get(&member.holder).is_some() {
        return Err(Refusal::Taken);
    }
    HOLDERS.insert(&member.holder, &name);
    MEMBERS.insert(&name, &member);
    Ok(())
}
