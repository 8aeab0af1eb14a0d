//! Four points of the Ed25519 curve at once.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards curves revisited", as RFC 8032 gives them. They hold for
//! all points of the curve, so no input is a special case. Every stored coordinate has an excess of 1.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::field::{Field, Lanes};

/// The curve's constant, -121665 / 121666, and a square root of -1, each as its low and high half.
const D: [u128; 2] = [0x00700a4d4141d8ab75eb4dca135978a3, 0x52036cee2b6ffe738cc740797779e898];
const SQRT_MINUS_ONE: [u128; 2] = [0x2f431806ad2fe478c4ee1b274a0ea0b0, 0x2b8324804fc1df0b2b4d00993dfbd7a7];

/// The constants of the formulas, in all lanes.
pub(super) struct Curve {
    d: Field,
    twice_d: Field,
    sqrt_minus_one: Field,
}

/// Four points in extended coordinates.
#[derive(Clone, Copy)]
pub(super) struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// Four points with z = 1, in the form that is quickest to add.
pub(super) struct Addends {
    y_plus_x: Field,
    y_minus_x: Field,
    twice_dxy: Field,
}

/// One of the [`Points`], as 40 limbs of 32 bits.
pub(super) type Packed = [__m256i; 5];

impl Curve {
    #[target_feature(enable = "avx2")]
    pub(super) fn new() -> Self {
        let [d, sqrt_minus_one] = [D, SQRT_MINUS_ONE].map(|halves| Field::from_bytes(&[cast(halves); 4]));
        Self { d, twice_d: d.add(&d), sqrt_minus_one }
    }

    /// `None` unless all four are on the curve. As ZIP-215 requires, y may be p or more, and an x of 0 may have either sign.
    #[target_feature(enable = "avx2")]
    pub(super) fn decompress(&self, encodings: &[[u8; 32]; 4]) -> Option<Addends> {
        let y = Field::from_bytes(encodings);
        let yy = y.squared(1);
        // x^2 = u / v.
        let (u, v) = (yy.sub(&Field::ONE), yy.mul(&self.d).add(&Field::ONE));
        let root = u.mul(&v).pow_p58().mul(&u);
        let vxx = root.squared(1).mul(&v);
        let (is_root, is_root_of_negative) = (u.sub(&vxx).is_zero(), u.add(&vxx).is_zero());
        if !all(_mm256_or_si256(is_root, is_root_of_negative)) {
            return None;
        }
        let x = root.or_where(is_root_of_negative, &root.mul(&self.sqrt_minus_one));
        let must_be_odd = cast(encodings.map(|bytes| -i64::from(bytes[31] >> 7)));
        let x = x.or_where(_mm256_xor_si256(x.is_odd(), must_be_odd), &Field::ZERO.sub(&x).carried());
        Some(Addends {
            y_plus_x: y.add(&x).carried(),
            y_minus_x: y.sub(&x).carried(),
            twice_dxy: x.mul(&y).mul(&self.twice_d),
        })
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn add(&self, p: &Points, q: &Points) -> Points {
        let (a, b) = (p.y.sub(&p.x).mul(&q.y.sub(&q.x)), p.y.add(&p.x).mul(&q.y.add(&q.x)));
        let (c, d) = (p.t.mul(&q.t).mul(&self.twice_d), p.z.add(&p.z).mul(&q.z));
        Points::from_factors(&b.sub(&a), &d.sub(&c), &d.add(&c), &b.add(&a))
    }
}

impl Points {
    pub(super) const IDENTITY: Self = Self { x: Field::ZERO, y: Field::ONE, z: Field::ONE, t: Field::ZERO };

    /// The last step of every formula. `f` may have an excess of 8, and the others of 3.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn from_factors(e: &Field, f: &Field, g: &Field, h: &Field) -> Self {
        Self { x: f.mul(e), y: g.mul(h), z: f.mul(g), t: e.mul(h) }
    }

    /// Adds the point in one `lane` of the addends to all four, or subtracts it from those that are `negated`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn add_one(&self, addends: &Addends, lane: usize, negated: Lanes) -> Self {
        let (plus, minus) = (addends.y_plus_x.broadcast(lane), addends.y_minus_x.broadcast(lane));
        let a = self.y.sub(&self.x).mul(&minus.or_where(negated, &plus));
        let b = self.y.add(&self.x).mul(&plus.or_where(negated, &minus));
        let twice_dxy = addends.twice_dxy.broadcast(lane);
        let c = self.t.mul(&twice_dxy.or_where(negated, &Field::ZERO.sub(&twice_dxy)));
        let d = self.z.add(&self.z);
        Self::from_factors(&b.sub(&a), &d.sub(&c), &d.add(&c), &b.add(&a))
    }

    /// These points times 2^`times`.
    #[target_feature(enable = "avx2")]
    pub(super) fn doubled(mut self, times: usize) -> Self {
        for left in (0..times).rev() {
            let (a, b, zz) = (self.x.squared(1), self.y.squared(1), self.z.squared(1));
            let (g, h) = (a.sub(&b), a.add(&b));
            let (e, f) = (h.sub(&self.x.add(&self.y).squared(1)).carried(), zz.add(&zz).add(&g));
            if left == 0 {
                return Self::from_factors(&e, &f, &g, &h);
            }
            // A doubling does not read t.
            (self.x, self.y, self.z) = (f.mul(&e), g.mul(&h), f.mul(&g));
        }
        self
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn broadcast(&self, lane: usize) -> Self {
        let [x, y, z, t] = [&self.x, &self.y, &self.z, &self.t].map(|field| field.broadcast(lane));
        Self { x, y, z, t }
    }

    /// No point has z = 0, so arithmetic that had lost everything would not pass for the identity.
    #[target_feature(enable = "avx2")]
    pub(super) fn are_identity(&self) -> bool {
        let is_identity = _mm256_and_si256(self.x.is_zero(), self.y.sub(&self.z).is_zero());
        all(_mm256_andnot_si256(self.z.is_zero(), is_identity))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn gather(table: &[Packed], places: [usize; 4]) -> Self {
        let ([a, b, c, d], mut points) = (places.map(|place| &table[place]), Self::IDENTITY);
        for pair in 0..5 {
            let limbs = transpose([a[pair], b[pair], c[pair], d[pair]]);
            for (field, limbs) in
                [&mut points.x, &mut points.y, &mut points.z, &mut points.t].into_iter().zip(limbs)
            {
                field.0[2 * pair] = _mm256_and_si256(limbs, _mm256_set1_epi64x(u32::MAX.into()));
                field.0[2 * pair + 1] = _mm256_srli_epi64::<32>(limbs);
            }
        }
        points
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    #[allow(clippy::needless_range_loop)]
    pub(super) fn scatter(&self, table: &mut [Packed], places: [usize; 4]) {
        for pair in 0..5 {
            let join =
                |it: &Field| _mm256_or_si256(it.0[2 * pair], _mm256_slli_epi64::<32>(it.0[2 * pair + 1]));
            let rows = transpose([join(&self.x), join(&self.y), join(&self.z), join(&self.t)]);
            for (place, row) in places.into_iter().zip(rows) {
                table[place][pair] = row;
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn all(lanes: Lanes) -> bool {
    _mm256_movemask_epi8(lanes) == -1
}

#[inline]
#[target_feature(enable = "avx2")]
fn transpose([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let (ab_even, ab_odd) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (cd_even, cd_odd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256::<0x20>(ab_even, cd_even),
        _mm256_permute2x128_si256::<0x20>(ab_odd, cd_odd),
        _mm256_permute2x128_si256::<0x31>(ab_even, cd_even),
        _mm256_permute2x128_si256::<0x31>(ab_odd, cd_odd),
    ]
}
