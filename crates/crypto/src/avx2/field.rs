//! Four integers modulo p = 2^255 - 19 at once, one in each lane of a vector.
//!
//! An integer has ten limbs, of 26 and 25 bits in turn, since AVX2 multiplies 32 bits by 32. Sums are not carried. The *excess* of
//! a value is how many times its limbs may pass those widths. A product has an excess of 1.01 at most, which counts as 1 below.

// The indices of `for_limbs` are constants, so clippy takes each comparison of them for a mistake.
#![allow(clippy::absurd_extreme_comparisons)]

use std::arch::x86_64::*;

use bytemuck::{cast, cast_ref};

/// Repeats a block for each limb, so that every index and shift is a constant.
macro_rules! for_limbs {
    ($index:ident, $body:block) => { for_limbs!($index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], $body) };
    ($index:ident in [$($limb:literal),*], $body:block) => { $({ const $index: usize = $limb; $body })* };
}

const fn width(limb: usize) -> i32 {
    26 - (limb % 2) as i32
}

const fn first_bit(limb: usize) -> usize {
    (51 * limb).div_ceil(2)
}

const fn mask(limb: usize) -> i64 {
    (1 << width(limb)) - 1
}

/// All ones in the lanes for which something holds, and zeros in the others.
pub(super) type Lanes = __m256i;

/// A [`Field`] with two limbs in each word. It may have an excess of up to 63.
pub(super) type Pairs = [__m256i; 5];

/// Four field elements.
#[derive(Clone, Copy)]
pub(super) struct Field(pub(super) [__m256i; 10]);

impl Field {
    pub(super) const ZERO: Self = Self([bytemuck::must_cast([0u64; 4]); 10]);
    pub(super) const ONE: Self = {
        let mut one = Self::ZERO;
        one.0[0] = bytemuck::must_cast([1u64; 4]);
        one
    };

    /// Reads the low 255 bits of each, which need not be below p.
    #[target_feature(enable = "avx2")]
    pub(super) fn from_bytes(lanes: &[[u8; 32]; 4]) -> Self {
        let (words, mut limbs) = (transpose(cast(*lanes)), Self::ZERO.0);
        for_limbs!(I, {
            let below = _mm256_srli_epi64::<{ first_bit(I) as i32 % 64 }>(words[first_bit(I) / 64]);
            let above =
                _mm256_slli_epi64::<{ 64 - first_bit(I) as i32 % 64 }>(words[(first_bit(I) / 64 + 1) % 4]);
            limbs[I] = _mm256_and_si256(_mm256_or_si256(below, above), _mm256_set1_epi64x(mask(I)));
        });
        Self(limbs)
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn to_bytes(self) -> [[u8; 32]; 4] {
        let (limbs, mut words) = (self.canonical(), [_mm256_setzero_si256(); 4]);
        for_limbs!(I, {
            let (below, above) = (first_bit(I) / 64, (first_bit(I) / 64 + 1) % 4);
            words[below] =
                _mm256_or_si256(words[below], _mm256_slli_epi64::<{ first_bit(I) as i32 % 64 }>(limbs[I]));
            words[above] = _mm256_or_si256(
                words[above],
                _mm256_srli_epi64::<{ 64 - first_bit(I) as i32 % 64 }>(limbs[I]),
            );
        });
        cast(transpose(words))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn pack(&self) -> Pairs {
        let mut pairs = [_mm256_setzero_si256(); 5];
        for_limbs!(I in [0, 2, 4, 6, 8], {
            pairs[I / 2] = _mm256_or_si256(self.0[I], _mm256_slli_epi64::<32>(self.0[I + 1]));
        });
        pairs
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn unpack(pairs: Pairs) -> Self {
        let mut limbs = Self::ZERO.0;
        for_limbs!(I in [0, 2, 4, 6, 8], {
            limbs[I] = _mm256_and_si256(pairs[I / 2], _mm256_set1_epi64x(u32::MAX.into()));
            limbs[I + 1] = _mm256_srli_epi64::<32>(pairs[I / 2]);
        });
        Self(limbs)
    }

    /// 2p less a value that has an excess of 1.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn negate_packed(mut pairs: Pairs) -> Pairs {
        for (pair, twice_p) in pairs.iter_mut().zip(Self::ZERO.sub(&Self::ZERO).pack()) {
            *pair = _mm256_sub_epi32(twice_p, *pair);
        }
        pairs
    }

    /// The excesses add up.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn add(&self, other: &Self) -> Self {
        let mut sum = self.0;
        for_limbs!(I, { sum[I] = _mm256_add_epi64(sum[I], other.0[I]) });
        Self(sum)
    }

    /// Adds 2p first, so `other` must have an excess of 1, and the result's is 2 more than this value's.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn sub(&self, other: &Self) -> Self {
        let mut difference = self.0;
        for_limbs!(I, {
            let twice_p = _mm256_set1_epi64x(2 * (mask(I) - if I == 0 { 18 } else { 0 }));
            difference[I] = _mm256_sub_epi64(_mm256_add_epi64(difference[I], twice_p), other.0[I]);
        });
        Self(difference)
    }

    /// This value may have an excess of 8, so that no sum passes 64 bits. `other` may have 3, so that 19 times a limb fits in 32.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn mul(&self, other: &Self) -> Self {
        let mut product = Self::ZERO;
        self.mul_into(other, &mut product);
        product
    }

    /// The same without a copy.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub(super) fn mul_into(&self, other: &Self, product: &mut Self) {
        let (wrapped, mut sums) = (other.times_19(), Self::ZERO.0);
        for_limbs!(I, {
            let doubled = _mm256_add_epi32(self.0[I], self.0[I]);
            for_limbs!(J, {
                // Two odd limbs each begin half a bit late, and 2^255 is 19.
                let left = if I % 2 == 1 && J % 2 == 1 { doubled } else { self.0[I] };
                let right = if I + J >= 10 { wrapped[J] } else { other.0[J] };
                sums[(I + J) % 10] = _mm256_add_epi64(sums[(I + J) % 10], _mm256_mul_epu32(left, right));
            });
        });
        *product = Self(sums).carried();
    }

    /// For an excess of up to 3.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub(super) fn square_in_place(&mut self) {
        let (wrapped, mut sums) = (self.times_19(), Self::ZERO.0);
        for_limbs!(I, {
            for_limbs!(J, {
                if I <= J {
                    const DOUBLINGS: i32 = (I != J) as i32 + (I % 2 == 1 && J % 2 == 1) as i32;
                    let right = if I + J >= 10 { wrapped[J] } else { self.0[J] };
                    let product = _mm256_mul_epu32(_mm256_slli_epi32::<DOUBLINGS>(self.0[I]), right);
                    sums[(I + J) % 10] = _mm256_add_epi64(sums[(I + J) % 10], product);
                }
            });
        });
        *self = Self(sums).carried();
    }

    /// This value to the power of 2^`times`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn squared(mut self, times: usize) -> Self {
        for _ in 0..times {
            self.square_in_place();
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn times_19(&self) -> [__m256i; 10] {
        let mut limbs = self.0;
        for_limbs!(I, { limbs[I] = _mm256_mullo_epi32(limbs[I], _mm256_set1_epi32(19)) });
        limbs
    }

    /// The same value with an excess of 1. Two chains of carries run side by side.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn carried(self) -> Self {
        let mut limbs = self.0;
        for_limbs!(I in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0], {
            let mut carry = _mm256_srli_epi64::<{ width(I) }>(limbs[I]);
            limbs[I] = _mm256_and_si256(limbs[I], _mm256_set1_epi64x(mask(I)));
            if I == 9 {
                let thrice = _mm256_add_epi64(carry, _mm256_slli_epi64::<1>(carry));
                carry = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(carry));
            }
            limbs[(I + 1) % 10] = _mm256_add_epi64(limbs[(I + 1) % 10], carry);
        });
        Self(limbs)
    }

    /// The limbs of the one representative that is below p.
    #[target_feature(enable = "avx2")]
    pub(super) fn canonical(&self) -> [__m256i; 10] {
        // The value is now below 2p. It is at least p exactly if adding 19 carries out of bit 255, and that sum is then the result.
        let value = self.carried();
        let [(plain, _), (less_p, overflow)] = [0, 19].map(|addend| {
            let (mut limbs, mut carry) = (value.0, _mm256_set1_epi64x(addend));
            for_limbs!(I, {
                let sum = _mm256_add_epi64(limbs[I], carry);
                limbs[I] = _mm256_and_si256(sum, _mm256_set1_epi64x(mask(I)));
                carry = _mm256_srli_epi64::<{ width(I) }>(sum);
            });
            (Self(limbs), carry)
        });
        plain.or_where(_mm256_cmpgt_epi64(overflow, _mm256_setzero_si256()), &less_p).0
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn is_zero(&self) -> Lanes {
        let zero = _mm256_setzero_si256();
        _mm256_cmpeq_epi64(
            self.canonical().into_iter().fold(zero, |bits, limb| _mm256_or_si256(bits, limb)),
            zero,
        )
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn is_odd(&self) -> Lanes {
        let one = _mm256_set1_epi64x(1);
        _mm256_cmpeq_epi64(_mm256_and_si256(self.canonical()[0], one), one)
    }

    /// `other` in those lanes, and this value in the rest.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn or_where(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.0;
        for_limbs!(I, { limbs[I] = _mm256_blendv_epi8(limbs[I], other.0[I], lanes) });
        Self(limbs)
    }

    /// One lane's value in all four.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn broadcast(&self, lane: usize) -> Self {
        let mut limbs = Self::ZERO.0;
        for_limbs!(I, { limbs[I] = _mm256_set1_epi64x(cast_ref::<_, [i64; 4]>(&self.0[I])[lane]) });
        Self(limbs)
    }

    /// The lanes in another order, which has two bits for each.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn shuffled<const ORDER: i32>(&self) -> Self {
        let mut limbs = self.0;
        for_limbs!(I, { limbs[I] = _mm256_permute4x64_epi64::<ORDER>(limbs[I]) });
        Self(limbs)
    }

    /// Each value to the power of (p - 5) / 8, which is 2^252 - 3.
    #[target_feature(enable = "avx2")]
    pub(super) fn pow_p58<const N: usize>(values: [Self; N]) -> [Self; N] {
        // In binary, each step appends so many zeros to the exponent, and adds that of an earlier step. The first has the exponent 1,
        // and the next ten have 2, 4, 5, 10, 20, 25, 50, 100, 125 and 250 ones.
        const STEPS: [(usize, usize); 11] =
            [(1, 0), (2, 1), (1, 0), (5, 3), (10, 4), (5, 3), (25, 6), (50, 7), (25, 6), (125, 9), (2, 0)];
        let mut powers = [values; STEPS.len() + 1];
        for (step, (zeros, earlier)) in STEPS.into_iter().enumerate() {
            let (done, next) = powers.split_at_mut(step + 1);
            let mut shifted = done[step];
            for _ in 0..zeros {
                shifted.iter_mut().for_each(|it| it.square_in_place());
            }
            (0..N).for_each(|it| shifted[it].mul_into(&done[earlier][it], &mut next[0][it]));
        }
        powers[STEPS.len()]
    }
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn transpose([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let (ab_even, ab_odd) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (cd_even, cd_odd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256::<0x20>(ab_even, cd_even),
        _mm256_permute2x128_si256::<0x20>(ab_odd, cd_odd),
        _mm256_permute2x128_si256::<0x31>(ab_even, cd_even),
        _mm256_permute2x128_si256::<0x31>(ab_odd, cd_odd),
    ]
}
