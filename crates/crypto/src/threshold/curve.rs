//! A safe face on blst's arithmetic, whose own safe API has no scalars or precomputed lines.
//!
//! Every `unsafe` block here is one call into blst, and is sound for the same reason: pointers come
//! from live references to the exact types, or to arrays of the exact length, that the function
//! asks for, and blst keeps none of them. blst allows an output to be one of the inputs.
#![allow(unsafe_code)]

use std::ops::{Add, Mul, Sub};
use std::ptr;
use std::sync::LazyLock;

use blst::*;
use zeroize::Zeroize;

const HASH_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// An integer modulo the order of the groups.
#[derive(Clone, Copy, Default)]
pub(super) struct Scalar(blst_fr);

impl Scalar {
    /// Reduces a little-endian integer of any length.
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        let (mut reduced, mut out) = (blst_scalar::default(), blst_fr::default());
        unsafe { blst_scalar_from_le_bytes(&mut reduced, bytes.as_ptr(), bytes.len()) };
        unsafe { blst_fr_from_scalar(&mut out, &reduced) };
        Self(out)
    }

    pub(super) fn from_integer(integer: u128) -> Self {
        Self::from_bytes(&integer.to_le_bytes())
    }

    pub(super) fn to_bytes(self) -> [u8; 32] {
        self.plain().b
    }

    pub(super) fn inverse(mut self) -> Self {
        unsafe { blst_fr_inverse(&raw mut self.0, &raw const self.0) };
        self
    }

    /// This multiple of G2's generator, compressed.
    pub(super) fn public_key(self) -> [u8; 96] {
        let (mut point, mut bytes) = (blst_p2::default(), [0; 96]);
        unsafe { blst_sk_to_pk_in_g2(&mut point, &self.plain()) };
        unsafe { blst_p2_compress(bytes.as_mut_ptr(), &point) };
        bytes
    }

    fn plain(self) -> blst_scalar {
        let mut out = blst_scalar::default();
        unsafe { blst_scalar_from_fr(&mut out, &self.0) };
        out
    }
}

impl Zeroize for Scalar {
    fn zeroize(&mut self) {
        self.0.l.zeroize();
    }
}

macro_rules! scalar_operator {
    ($operator:ident, $method:ident, $function:ident) => {
        impl $operator for Scalar {
            type Output = Self;

            fn $method(mut self, other: Self) -> Self {
                unsafe { $function(&raw mut self.0, &raw const self.0, &other.0) };
                self
            }
        }
    };
}

scalar_operator!(Add, add, blst_fr_add);
scalar_operator!(Sub, sub, blst_fr_sub);
scalar_operator!(Mul, mul, blst_fr_mul);

/// A point of the curve that holds G1, though not always of G1 itself.
#[derive(Clone, Copy, Debug)]
pub(super) struct Point(blst_p1_affine);

impl Point {
    pub(super) fn hash(message: &[u8]) -> Self {
        let mut out = blst_p1::default();
        let (domain, domain_len) = (HASH_DOMAIN.as_ptr(), HASH_DOMAIN.len());
        unsafe {
            blst_hash_to_g1(&mut out, message.as_ptr(), message.len(), domain, domain_len, ptr::null(), 0)
        };
        Self::affine(&out)
    }

    /// Leaves the subgroup check, which costs more than this does, to [`Self::is_in_g1`].
    pub(super) fn decompress(bytes: &[u8; 48]) -> Option<Self> {
        let mut out = blst_p1_affine::default();
        let status = unsafe { blst_p1_uncompress(&mut out, bytes.as_ptr()) };
        Some(Self(out)).filter(|point| status == BLST_ERROR::BLST_SUCCESS && !point.is_infinity())
    }

    pub(super) fn compress(&self) -> [u8; 48] {
        let mut bytes = [0; 48];
        unsafe { blst_p1_affine_compress(bytes.as_mut_ptr(), &self.0) };
        bytes
    }

    /// Checks that it is on the curve, and like [`Self::decompress`] nothing more.
    pub(super) fn deserialize(bytes: &[u8; 96]) -> Option<Self> {
        let mut out = blst_p1_affine::default();
        let status = unsafe { blst_p1_deserialize(&mut out, bytes.as_ptr()) };
        Some(Self(out)).filter(|point| status == BLST_ERROR::BLST_SUCCESS && !point.is_infinity())
    }

    pub(super) fn serialize(&self) -> [u8; 96] {
        let mut bytes = [0; 96];
        unsafe { blst_p1_affine_serialize(bytes.as_mut_ptr(), &self.0) };
        bytes
    }

    pub(super) fn is_in_g1(&self) -> bool {
        unsafe { blst_p1_affine_in_g1(&self.0) }
    }

    pub(super) fn negated_if(mut self, negate: bool) -> Self {
        unsafe { blst_fp_cneg(&raw mut self.0.y, &raw const self.0.y, negate) };
        self
    }

    /// Takes the same time whatever the scalar is, so that may be a secret.
    pub(super) fn times(&self, scalar: Scalar) -> Self {
        let mut point = blst_p1::default();
        unsafe { blst_p1_from_affine(&mut point, &self.0) };
        unsafe { blst_sign_pk_in_g2(&raw mut point, &raw const point, &scalar.plain()) };
        Self::affine(&point)
    }

    /// The sum of one or more points, each times its public little-endian weight. The time taken
    /// follows the length of the longest weight.
    pub(super) fn weighted_sum<const N: usize>(terms: &[(Self, [u8; N])]) -> Self {
        let length_of =
            |weight: &[u8; N]| weight.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
        let length = terms.iter().map(|(_, weight)| length_of(weight)).max().unwrap_or(1);
        let points: Vec<_> = terms.iter().map(|(point, _)| point.0).collect();
        let weights: Vec<u8> = terms.iter().flat_map(|(_, weight)| &weight[..length]).copied().collect();
        Self::affine(&points.mult(&weights, 8 * length))
    }

    /// The value at 0 of the polynomial with `threshold` coefficients whose values at 1, 2, 3 and so on these are, if
    /// there is one. There is if the differences of that order are all zero, and the first of each lower order then add up to it.
    pub(super) fn extrapolate(values: &[Self], threshold: usize) -> Option<Self> {
        let mut differences = vec![blst_p1::default(); values.len()];
        for (point, value) in differences.iter_mut().zip(values) {
            unsafe { blst_p1_from_affine(point, &value.0) };
        }
        let mut sum = blst_p1::default();
        for _ in 0..threshold {
            unsafe { blst_p1_add_or_double(&raw mut sum, &raw const sum, &differences[0]) };
            for place in 1..differences.len() {
                let (mut next, point) = (differences[place], &raw mut differences[place - 1]);
                unsafe { blst_p1_cneg(&mut next, true) };
                unsafe { blst_p1_add_or_double(point, point, &next) };
            }
            differences.pop();
        }
        differences.iter().all(|rest| unsafe { blst_p1_is_inf(rest) }).then(|| Self::affine(&sum))
    }

    pub(super) fn is_infinity(&self) -> bool {
        unsafe { blst_p1_affine_is_inf(&self.0) }
    }

    fn affine(point: &blst_p1) -> Self {
        let mut out = blst_p1_affine::default();
        unsafe { blst_p1_to_affine(&mut out, point) };
        Self(out)
    }
}

/// A point of G2 with its half of every pairing done in advance: 19 KiB.
pub(super) struct Lines([blst_fp6; 68]);

impl Lines {
    pub(super) fn of_key(bytes: &[u8; 96]) -> Option<Self> {
        let mut point = blst_p2_affine::default();
        let valid = unsafe { blst_p2_uncompress(&mut point, bytes.as_ptr()) } == BLST_ERROR::BLST_SUCCESS
            && !unsafe { blst_p2_affine_is_inf(&point) }
            && unsafe { blst_p2_affine_in_g2(&point) };
        valid.then(|| Self::of_point(&point))
    }

    pub(super) fn of_generator() -> &'static Self {
        // The pointer is to one of blst's constants.
        static LINES: LazyLock<Lines> =
            LazyLock::new(|| Lines::of_point(unsafe { &*blst_p2_affine_generator() }));
        &LINES
    }

    fn of_point(point: &blst_p2_affine) -> Self {
        let mut lines = [blst_fp6::default(); 68];
        unsafe { blst_precompute_lines(lines.as_mut_ptr(), point) };
        Self(lines)
    }
}

/// The size of the curve's parameter, whose bits after the first are the steps of a Miller loop.
const LOOP_PARAMETER: u64 = 0xd201_0000_0001_0000;

/// Whether the product of these pairings is one. No point may be at infinity.
///
/// This is `blst_miller_loop_lines` for both pairs at once, so that they share the squarings. The parameter's sign only inverts the product.
pub(super) fn pairings_cancel(pairs: [(Point, &Lines); 2]) -> bool {
    let mut pairs = pairs.map(|(point, lines)| {
        let mut factors = [point.0.x, point.0.y];
        for (factor, is_negated) in factors.iter_mut().zip([true, false]) {
            let factor = &raw mut *factor;
            unsafe { blst_fp_add(factor, factor, factor) };
            unsafe { blst_fp_cneg(factor, factor, is_negated) };
        }
        (factors, lines.0.iter())
    });
    let mut product = blst_fp12::default();
    for bit in (0..LOOP_PARAMETER.ilog2()).rev() {
        unsafe { blst_fp12_sqr(&raw mut product, &raw const product) };
        // A line for the doubling, and one for the addition if the bit is set.
        for _ in 0..=LOOP_PARAMETER >> bit & 1 {
            for (factors, lines) in &mut pairs {
                let mut line = *lines.next().expect("a loop has as many lines as blst computes");
                for (coefficient, factor) in line.fp2[1..].iter_mut().zip(factors) {
                    for part in &mut coefficient.fp {
                        unsafe { blst_fp_mul(&raw mut *part, &raw const *part, factor) };
                    }
                }
                unsafe { blst_fp12_mul_by_xy00z0(&raw mut product, &raw const product, &line) };
            }
        }
    }
    unsafe { blst_fp12_is_one(&product.final_exp()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::threshold::{Combiner, Share, Shares, deal};

    #[test]
    fn a_share_plus_a_point_of_order_three_stays_on_a_polynomial_and_is_still_refused() {
        let (group, secrets) = deal([1; 32], 13, 9);
        let point_of =
            |secret: &crate::threshold::SecretShare| Point::deserialize(&secret.sign(b"root").0).unwrap();
        let mut points = Vec::from_iter(secrets.iter().map(point_of));
        let mut order_three = blst_p1_affine::default();
        unsafe { blst_fp_from_uint64(&mut order_three.y, [2, 0, 0, 0, 0, 0].as_ptr()) };
        let mut sum = blst_p1::default();
        unsafe { blst_p1_from_affine(&mut sum, &points[8].0) };
        unsafe { blst_p1_add_or_double_affine(&raw mut sum, &raw const sum, &order_three) };
        points[8] = Point::affine(&sum);
        let mut shares = Shares::new(b"root");
        points
            .iter()
            .enumerate()
            .for_each(|(member, point)| _ = shares.add(member, Share(point.serialize())));

        assert!(Point::extrapolate(&points, 9).is_some());
        assert_eq!(Combiner::new(&group).unwrap().combine_unanimous(&mut shares), None);
    }
}
