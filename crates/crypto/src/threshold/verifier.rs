//! Checks signatures.

use std::fmt;
use std::sync::Arc;

use super::curve::{Lines, Point, pairings_cancel};
use super::group::Message;
use super::{Error, GroupKey, Signature};
use crate::meter::{self, Operation};
use crate::{memo, stand_in};

pub(super) const VERIFY: &str = "bls verify";

/// A key made ready for checking signatures. Dear to make and cheap to clone.
#[derive(Clone)]
pub struct Verifier {
    key: GroupKey,
    lines: Arc<Lines>,
}

impl Verifier {
    pub fn new(key: &GroupKey) -> Result<Self, Error> {
        let lines = memo::remember("bls lines", &[&key.0], || Lines::of_key(&key.0).map(Arc::new));
        Ok(Self { key: *key, lines: lines.ok_or(Error::InvalidKey(*key))? })
    }

    pub fn key(&self) -> &GroupKey {
        &self.key
    }

    #[must_use]
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        self.verify_encoded(&Message::new(message), &signature.0, Point::decompress)
    }

    /// Checks a signature or a share, whichever `decode` reads.
    pub(super) fn verify_encoded<const N: usize>(
        &self,
        message: &Message,
        encoded: &[u8; N],
        decode: fn(&[u8; N]) -> Option<Point>,
    ) -> bool {
        meter::count(Operation::BlsVerify, 1, || {
            match stand_in::signature(&self.key.0, &[], &message.bytes) {
                Some(expected) => *encoded == expected,
                None => memo::remember(VERIFY, &[&self.key.0, &message.bytes, encoded], || {
                    decode(encoded).is_some_and(|point| self.verify_point(message, point))
                }),
            }
        })
    }

    pub(super) fn verify_point(&self, message: &Message, signature: Point) -> bool {
        let pairs = || [(signature.negated_if(true), Lines::of_generator()), (message.point(), &*self.lines)];
        !signature.is_infinity() && signature.is_in_g1() && pairings_cancel(pairs())
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Verifier({:?})", self.key)
    }
}
