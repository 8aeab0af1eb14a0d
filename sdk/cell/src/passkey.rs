//! Logins with passkeys (WebAuthn), checked in the cell. `docs/build/login.md` is the guide.
//!
//! A passkey signs no call. It approves a *session key*, an ordinary client's key, which the cell then takes for the account's holder.

use alloc::string::String;
use alloc::vec::Vec;

use base64ct::{Base64UrlUnpadded, Encoding};
use hifijson::SliceLexer;
use hifijson::token::Lex;
use hifijson::value::{Value, parse_bounded};
use tess_macros::data;

use crate::crypto::{p256_verify, sha256};
use crate::{PublicKey, cell, encode};

pub const PASSKEYS_MAX: usize = 8;
/// An approval may expire this far ahead at most, so one that is held back soon becomes useless.
pub const APPROVAL_US_MAX: u64 = 600_000_000;
/// WebAuthn's own limit.
const ID_BYTES_MAX: usize = 1_023;
/// The parser recurses, and a cell's stack is small. WebAuthn's own members take three levels.
const CLIENT_DATA_DEPTH_MAX: usize = 16;
/// The flags which say that the user was present, and was verified, as by a fingerprint or a PIN.
const PRESENT_AND_VERIFIED: u8 = 0b101;

/// Where users sign in. A passkey works for one domain only, so that can never change.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// The `id` in the network file.
    pub network: [u8; 8],
    /// As in `https://tickets.example`, with any port, and no `/` at the end.
    pub origin: String,
}

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passkey {
    pub id: Vec<u8>,
    /// An uncompressed point of P-256.
    pub key: [u8; 65],
}

/// What a passkey can approve.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    SignIn(PublicKey),
    Add(Passkey),
    Remove(Vec<u8>),
}

/// A WebAuthn assertion, whose challenge is the SHA-256 of [`Site::challenge`].
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Approval {
    /// The passkey's id.
    pub by: Vec<u8>,
    pub expires_us: u64,
    pub authenticator_data: Vec<u8>,
    pub client_data: Vec<u8>,
    pub signature: Vec<u8>,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// The account has no such passkey, or no approval was given though it has one.
    UnknownPasskey,
    /// The approval has expired or been used, is older than one that has been used, or lasts too long.
    Expired,
    /// It approves something else, or is for another site, tenant or network.
    Mismatch,
    UserNotVerified,
    BadSignature,
    /// The account has this passkey already or has no room for it, or it is malformed.
    CannotAdd,
}

/// One account's passkeys. Store it again after any method has succeeded, or the approval could be used twice.
#[data]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Passkeys {
    keys: Vec<Passkey>,
    /// Each approval must expire later than the last one did.
    last_expiry_us: u64,
}

impl Passkeys {
    pub fn keys(&self) -> &[Passkey] {
        &self.keys
    }

    /// If this succeeds, make `session` the account's holder. Anyone may have carried the approval here.
    pub fn sign_in(&mut self, site: &Site, session: PublicKey, approval: &Approval) -> Result<(), Denial> {
        self.spend(site, &Action::SignIn(session), approval)
    }

    /// Call it only for the account's holder. The first passkey needs no approval. Later ones do, so that a stolen session key
    /// cannot outlast its revocation.
    pub fn add(&mut self, site: &Site, passkey: Passkey, approval: Option<&Approval>) -> Result<(), Denial> {
        let is_well_formed = (1..=ID_BYTES_MAX).contains(&passkey.id.len()) && passkey.key[0] == 4;
        let has_room = self.keys.len() < PASSKEYS_MAX && self.position(&passkey.id).is_err();
        require(is_well_formed && has_room, Denial::CannotAdd)?;
        if !self.keys.is_empty() {
            self.spend(site, &Action::Add(passkey.clone()), approval.ok_or(Denial::UnknownPasskey)?)?;
        }
        self.keys.push(passkey);
        Ok(())
    }

    /// Any of the account's passkeys may approve it.
    pub fn remove(&mut self, site: &Site, id: Vec<u8>, approval: &Approval) -> Result<(), Denial> {
        let position = self.position(&id)?;
        self.spend(site, &Action::Remove(id), approval)?;
        self.keys.remove(position);
        Ok(())
    }

    fn position(&self, id: &[u8]) -> Result<usize, Denial> {
        self.keys.iter().position(|passkey| passkey.id == id).ok_or(Denial::UnknownPasskey)
    }

    /// The authenticator's own counter is ignored, since passkeys that are synced between devices leave it at 0.
    fn spend(&mut self, site: &Site, action: &Action, approval: &Approval) -> Result<(), Denial> {
        let Approval { by, expires_us, authenticator_data, client_data, signature } = approval;
        let (passkey, now_us) = (&self.keys[self.position(by)?], cell::time_us());
        require(
            *expires_us > now_us.max(self.last_expiry_us) && expires_us - now_us <= APPROVAL_US_MAX,
            Denial::Expired,
        )?;

        let challenge = sha256(&site.challenge(cell::id().tenant, action, *expires_us));
        require(site.is_client_data(client_data, &challenge), Denial::Mismatch)?;
        let Some([flags, _, _, _, _, ..]) =
            authenticator_data.strip_prefix(&sha256(site.domain().as_bytes()))
        else {
            return Err(Denial::Mismatch);
        };
        require(flags & PRESENT_AND_VERIFIED == PRESENT_AND_VERIFIED, Denial::UserNotVerified)?;

        let signed = [authenticator_data, &sha256(client_data)[..]].concat();
        require(p256_verify(&passkey.key, &signed, signature), Denial::BadSignature)?;
        self.last_expiry_us = *expires_us;
        Ok(())
    }
}

impl Site {
    /// WebAuthn's id of the relying party.
    pub fn domain(&self) -> &str {
        let host = self.origin.rsplit('/').next().unwrap_or_default();
        host.split(':').next().unwrap_or_default()
    }

    /// It names no account, since a new device learns that only from the passkey that its user picks.
    pub fn challenge(&self, tenant: u16, action: &Action, expires_us: u64) -> Vec<u8> {
        encode(&(b"tess/passkey", self.network, tenant, expires_us, action))
    }

    /// Clients differ in the order of these fields, and in what they escape.
    fn is_client_data(&self, client_data: &[u8], challenge: &[u8; 32]) -> bool {
        let mut buffer = [0; 43];
        let challenge =
            Base64UrlUnpadded::encode(challenge, &mut buffer).expect("32 bytes take 43 characters");
        let json = SliceLexer::new(client_data)
            .exactly_one(Lex::ws_peek, |next, lexer| parse_bounded(CLIENT_DATA_DEPTH_MAX, next, lexer));
        let Ok(Value::Object(members)) = json else { return false };
        let member = |name: &str| members.iter().rfind(|(key, _)| key == name).map(|(_, value)| value);
        let has = |name, text: &str| matches!(member(name), Some(Value::String(value)) if value == text);
        has("type", "webauthn.get")
            && has("challenge", challenge)
            && has("origin", &self.origin)
            && !matches!(member("crossOrigin"), Some(Value::Bool(true)))
    }
}

fn require(condition: bool, otherwise: Denial) -> Result<(), Denial> {
    if condition { Ok(()) } else { Err(otherwise) }
}
