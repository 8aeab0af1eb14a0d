//! A group's keys, and a trusted dealer that makes them.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use super::curve::{Point, Scalar};
use super::{Error, GroupKey, MEMBERS_MAX, Share, verifier};
use crate::hash::hash_parts;
use crate::meter::{self, Operation};
use crate::{memo, stand_in};

/// What everyone may know about a group. Member `i` holds the secret polynomial's value at `i + 1`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Group {
    pub key: GroupKey,
    pub threshold: usize,
    /// The keys that check each member's shares.
    pub members: Vec<GroupKey>,
}

/// One member's part of the group's secret, wiped when dropped.
#[derive(Clone)]
pub struct SecretShare(Zeroizing<Scalar>);

/// Makes a group from a secret seed. Whoever knows the seed can sign for the whole group.
///
/// # Panics
/// Unless `1 <= threshold <= members <= MEMBERS_MAX`.
pub fn deal(seed: [u8; 32], members: usize, threshold: usize) -> (Group, Vec<SecretShare>) {
    check_size(threshold, members).expect("the dealer's caller chooses a possible group");
    let seed = Zeroizing::new(seed);
    // The sizes are part of the input, so that one seed never gives two groups the same key.
    let inputs: [&[u8]; 2] = [&*seed, &[members as u8, threshold as u8]];
    memo::remember("bls deal", &inputs, || {
        let mut stream = hash_parts("tessellate bls dealer", inputs).finalize_xof();
        let mut next_coefficient = || {
            // Twice the scalar's width, so that reducing it leaves no bias.
            let mut wide = Zeroizing::new([0; 64]);
            stream.fill(&mut *wide);
            Zeroizing::new(Scalar::from_bytes(&*wide))
        };
        let polynomial: Vec<_> = (0..threshold).map(|_| next_coefficient()).collect();
        let share_at = |x: u128| {
            let x = Scalar::from_integer(x);
            SecretShare::new(polynomial.iter().rev().fold(Scalar::default(), |sum, next| sum * x + **next))
        };
        let shares: Vec<_> = (1..=members as u128).map(share_at).collect();
        let members = shares.iter().map(SecretShare::public).collect();
        (Group { key: share_at(0).public(), threshold, members }, shares)
    })
}

/// New shares of the same key, from all of the old ones. Like [`deal`], it is for local networks and tests.
pub fn deal_again(seed: [u8; 32], group: &Group, shares: &[SecretShare]) -> (Group, Vec<SecretShare>) {
    let mut shares = shares.to_vec();
    if group.threshold > 1 {
        // A polynomial that is x times another is 0 where the secret is.
        let (_, offsets) = deal(seed, shares.len(), group.threshold - 1);
        for ((x, share), offset) in (1..).zip(&mut shares).zip(offsets) {
            *share = SecretShare::new(*share.0 + *offset.0 * Scalar::from_integer(x));
        }
    }
    (Group { members: shares.iter().map(SecretShare::public).collect(), ..*group }, shares)
}

pub(super) fn check_size(threshold: usize, members: usize) -> Result<(), Error> {
    let possible = (1..=members).contains(&threshold) && members <= MEMBERS_MAX;
    if possible { Ok(()) } else { Err(Error::InvalidSize { threshold, members }) }
}

impl SecretShare {
    fn new(scalar: Scalar) -> Self {
        Self(Zeroizing::new(scalar))
    }

    /// Takes a share that was made elsewhere, as a little-endian integer.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self::new(Scalar::from_bytes(bytes))
    }

    /// This member's entry in [`Group::members`].
    pub fn public(&self) -> GroupKey {
        memo::remember("bls public", &[&*self.bytes()], || GroupKey(self.0.public_key()))
    }

    pub fn sign(&self, message: &[u8]) -> Share {
        self.sign_hashed(&Message::new(message))
    }

    pub(super) fn sign_hashed(&self, message: &Message) -> Share {
        meter::count(Operation::BlsSign, 1, || self.sign_uncounted(message))
    }

    fn sign_uncounted(&self, hashed: &Message) -> Share {
        let message = &hashed.bytes[..];
        if stand_in::is_on()
            && let Some(share) = stand_in::signature(&self.public().0, &[], message)
        {
            return Share(share);
        }
        memo::remember("bls sign", &[&*self.bytes(), message], || {
            let share = Share(hashed.point().times(*self.0).serialize());
            if memo::is_enabled() {
                memo::note(verifier::VERIFY, &[&self.public().0, message, &share.0], true);
            }
            share
        })
    }

    /// As a little-endian integer.
    pub fn bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }
}

/// A message, which is hashed to the curve at most once.
#[derive(Clone, Debug)]
pub(super) struct Message {
    pub(super) bytes: Vec<u8>,
    point: OnceLock<Point>,
}

impl Message {
    pub(super) fn new(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), point: OnceLock::new() }
    }

    pub(super) fn point(&self) -> Point {
        *self.point.get_or_init(|| memo::remember("bls hash", &[&self.bytes], || Point::hash(&self.bytes)))
    }
}

impl fmt::Debug for SecretShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretShare(..)")
    }
}

impl Serialize for SecretShare {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for SecretShare {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Zeroizing<[u8; 32]> = Zeroizing::new(hex::deserialize(deserializer)?);
        Ok(Self::from_bytes(&bytes))
    }
}
