//! Ed25519's checks for processors that have AVX2.
//!
//! The libraries decompress one point at a time there, and add with one point to a vector. This code works on four independent points at
//! every step. It sees only public data, so its time may depend on them. `journal/signatures-on-avx2.md` has the figures.
#![allow(unsafe_code)]

mod comb;
mod field;
mod point;
mod sum;
#[cfg(test)]
mod tests;

pub(crate) use self::comb::{Claim, Comb};
use crate::equation::Term;

const LANES: usize = 4;

/// Proof that the processor has AVX2, which is all that this module's functions require.
#[derive(Clone, Copy)]
pub(crate) struct Avx2(());

impl Avx2 {
    pub(crate) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    /// Whether every point is on the curve, and eight times the sum is the identity. If so, every term now has its true x.
    pub(crate) fn has_small_sum(self, terms: &mut [Term]) -> bool {
        // SAFETY: `self` shows that there is AVX2.
        unsafe { sum::is_small(terms, sum::windows_for) }
    }

    /// `None` if the point is not on the curve.
    pub(crate) fn comb(self, point: &[u8; 32]) -> Option<Comb> {
        // SAFETY: `self` shows that there is AVX2.
        unsafe { Comb::new(point) }
    }

    /// Whether each claim is true. `base` is the comb of the curve's base point.
    pub(crate) fn check(self, base: &Comb, claims: &[Claim]) -> Vec<bool> {
        // SAFETY: `self` shows that there is AVX2.
        unsafe { comb::check(base, claims) }
    }
}
