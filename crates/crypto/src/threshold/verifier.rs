//! Checks signatures.

use std::fmt;
use std::sync::Arc;

use super::curve::{Lines, Point, pairings_cancel};
use super::group::hash_to_curve;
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
        meter::count(Operation::BlsVerify, 1, || self.verify_uncounted(message, signature))
    }

    fn verify_uncounted(&self, message: &[u8], signature: &Signature) -> bool {
        if let Some(expected) = stand_in::signature(&self.key.0, &[], message) {
            return signature.0 == expected;
        }
        memo::remember(VERIFY, &[&self.key.0, message, &signature.0], || {
            point_of(signature).is_some_and(|signature| {
                pairings_cancel([against_generator(signature), (hash_to_curve(message), &*self.lines)])
            })
        })
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Verifier({:?})", self.key)
    }
}

fn point_of(signature: &Signature) -> Option<Point> {
    Point::decompress(&signature.0).filter(Point::is_in_g1)
}

fn against_generator<'a>(signature: Point) -> (Point, &'a Lines) {
    (signature.negated_if(true), Lines::of_generator())
}
