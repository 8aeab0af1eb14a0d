//! Passes: a tenant's signature on a client's key, which lets that client's calls in.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tess_crypto::{PublicKey, SecretKey, Signature};

use crate::{NetworkId, TenantId, Time, encode};

/// What a tenant asks of its callers on one subnet. A tenant that has none takes calls from any key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PassPolicy {
    /// The key that signs passes. It need not be the owner's, so the owner's can stay offline.
    pub issuer: PublicKey,
    /// How many calls a second the subnet takes from all callers without a pass together.
    pub guest_calls_per_s: u32,
    /// How much of the tenant's storage the nonces of callers without a pass may take.
    pub guest_nonce_bytes: u64,
}

/// Who may call whom with a [`Pass`]. A call names all three, so the pass does not repeat them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PassSubject {
    pub network: NetworkId,
    pub tenant: TenantId,
    pub client: PublicKey,
}

/// An issuer's permission for one client key to call one tenant's cells, on any subnet, for a time.
///
/// It is no secret: only the holder of the client's key can sign the calls that it goes with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    pub valid_from: Time,
    /// The first moment at which it is no longer valid.
    pub valid_until: Time,
    pub signature: Signature,
}

/// A pass as a batch carries it beside a call. With the issuer's key in it, any node can check its signature without a state.
/// Whether that is the tenant's issuer, and whether the pass is in date, is decided when the call is executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuedPass {
    pub issuer: PublicKey,
    pub pass: Pass,
}

impl IssuedPass {
    /// The size of its encoding.
    pub const BYTES: usize = 112;
}

impl Pass {
    /// An issuer signs [`Pass::message`] under this namespace.
    pub const NAMESPACE: &[u8] = b"tess/pass";

    pub fn issue(issuer: &SecretKey, subject: PassSubject, valid_from: Time, valid_until: Time) -> Self {
        let unsigned = Self { valid_from, valid_until, signature: Signature([0; 64]) };
        Self { signature: issuer.sign(Self::NAMESPACE, &unsigned.message(subject)), ..unsigned }
    }

    /// The bytes that the issuer signs.
    pub fn message(&self, subject: PassSubject) -> Vec<u8> {
        encode(&(subject, self.valid_from, self.valid_until))
    }

    pub fn is_valid_at(&self, time: Time) -> bool {
        (self.valid_from..self.valid_until).contains(&time)
    }

    /// The form in which it travels beside a call.
    pub fn to_bytes(&self) -> Bytes {
        encode(self).into()
    }
}
