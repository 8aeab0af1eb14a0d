//! Four points of the Ed25519 curve at once.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards curves revisited", as RFC 8032 gives them. They hold for
//! all points of the curve, so no input is a special case. Every stored coordinate has an excess of 1.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::field::{Field, Lanes, Pairs, transpose};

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

/// Four points with z = 1.
pub(super) struct Affine {
    pub(super) x: Field,
    y: Field,
}

/// The same, in the form that is quickest to add.
pub(super) struct Addends {
    y_plus_x: Field,
    y_minus_x: Field,
    twice_dxy: Field,
}

/// One of the [`Points`], as 40 limbs of 32 bits.
pub(super) type PackedPoint = [__m256i; 5];

/// One of the [`Addends`], as 30 limbs of 32 bits, in two lines of the cache.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct PackedAddend([__m256i; 4]);

impl Curve {
    #[target_feature(enable = "avx2")]
    pub(super) fn new() -> Self {
        let [d, sqrt_minus_one] = [D, SQRT_MINUS_ONE].map(|halves| Field::from_bytes(&[cast(halves); 4]));
        Self { d, twice_d: d.add(&d), sqrt_minus_one }
    }

    /// For each group, `None` unless all four are on the curve. As ZIP-215 requires, y may be p or more, and an x of 0 may have either sign.
    ///
    /// Each squaring waits for the one before, so two groups of four are a tenth quicker together than in turn.
    #[target_feature(enable = "avx2")]
    pub(super) fn decompress<const N: usize>(&self, groups: &[[[u8; 32]; 4]; N]) -> [Option<Affine>; N] {
        let ys = groups.each_ref().map(|it| Field::from_bytes(it));
        let fractions = ys.each_ref().map(|y| self.square_of_x(y));
        let powers = Field::pow_p58(fractions.each_ref().map(|(u, v)| u.mul(v)));
        std::array::from_fn(|it| self.with_x(&ys[it], &fractions[it], &powers[it], has_top_bit(&groups[it])))
    }

    #[target_feature(enable = "avx2")]
    fn with_x(
        &self,
        y: &Field,
        (u, v): &(Field, Field),
        power: &Field,
        must_be_odd: Lanes,
    ) -> Option<Affine> {
        let root = power.mul(u);
        let vxx = root.squared(1).mul(v);
        let (is_root, is_root_of_negative) = (u.sub(&vxx).is_zero(), u.add(&vxx).is_zero());
        if !all(_mm256_or_si256(is_root, is_root_of_negative)) {
            return None;
        }
        let x = root.or_where(is_root_of_negative, &root.mul(&self.sqrt_minus_one));
        let x = x.or_where(_mm256_xor_si256(x.is_odd(), must_be_odd), &Field::ZERO.sub(&x).carried());
        Some(Affine { x, y: *y })
    }

    /// The points that have these encodings and these x, and for each whether there is such a point. It is then the one that
    /// [`Self::decompress`] finds, since a y has only x and -x, of which one is odd unless both are 0.
    #[target_feature(enable = "avx2")]
    pub(super) fn complete(&self, encodings: &[[u8; 32]; 4], xs: &[[u8; 32]; 4]) -> (Affine, [bool; 4]) {
        let (x, y) = (Field::from_bytes(xs), Field::from_bytes(encodings));
        let (u, v) = self.square_of_x(&y);
        let has_other_sign = _mm256_xor_si256(x.is_odd(), has_top_bit(encodings));
        let is_right = _mm256_andnot_si256(has_other_sign, u.sub(&x.squared(1).mul(&v)).is_zero());
        (Affine { x, y }, cast::<_, [u64; 4]>(is_right).map(|it| it != 0))
    }

    /// As a numerator and a denominator, which is never 0.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn square_of_x(&self, y: &Field) -> (Field, Field) {
        let yy = y.squared(1);
        (yy.sub(&Field::ONE), yy.mul(&self.d).add(&Field::ONE))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn addends(&self, Affine { x, y }: &Affine) -> Addends {
        Addends {
            y_plus_x: y.add(x).carried(),
            y_minus_x: y.sub(x).carried(),
            twice_dxy: x.mul(y).mul(&self.twice_d),
        }
    }

    /// In all lanes, the sum of the four points.
    #[target_feature(enable = "avx2")]
    pub(super) fn sum_of_lanes(&self, points: &Points) -> Points {
        let mut sum = points.broadcast(0);
        (1..4).for_each(|lane| self.add(&mut sum, &points.broadcast(lane)));
        sum
    }

    /// Adds `q` to `p`.
    #[target_feature(enable = "avx2")]
    pub(super) fn add(&self, p: &mut Points, q: &Points) {
        let (a, b) = (p.y.sub(&p.x).mul(&q.y.sub(&q.x)), p.y.add(&p.x).mul(&q.y.add(&q.x)));
        let (c, d) = (p.t.mul(&q.t).mul(&self.twice_d), p.z.add(&p.z).mul(&q.z));
        p.set_from_factors(&b.sub(&a), &d.sub(&c), &d.add(&c), &b.add(&a));
    }
}

impl Points {
    pub(super) const IDENTITY: Self = Self { x: Field::ZERO, y: Field::ONE, z: Field::ONE, t: Field::ZERO };

    /// The last step of every formula. `f` may have an excess of 8, and the others of 3.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn set_from_factors(&mut self, e: &Field, f: &Field, g: &Field, h: &Field) {
        f.mul_into(e, &mut self.x);
        g.mul_into(h, &mut self.y);
        f.mul_into(g, &mut self.z);
        e.mul_into(h, &mut self.t);
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn add_affine(&mut self, addends: &Addends) {
        let a = self.y.sub(&self.x).mul(&addends.y_minus_x);
        let b = self.y.add(&self.x).mul(&addends.y_plus_x);
        let (c, d) = (self.t.mul(&addends.twice_dxy), self.z.add(&self.z));
        self.set_from_factors(&b.sub(&a), &d.sub(&c), &d.add(&c), &b.add(&a));
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn negated(&self) -> Self {
        Self { x: Field::ZERO.sub(&self.x).carried(), t: Field::ZERO.sub(&self.t).carried(), ..*self }
    }

    /// Multiplies these points by 2^`times`.
    #[target_feature(enable = "avx2")]
    pub(super) fn double(&mut self, times: usize) {
        for left in (0..times).rev() {
            let mut sum = self.x.add(&self.y);
            [&mut sum, &mut self.x, &mut self.y, &mut self.z].into_iter().for_each(|it| it.square_in_place());
            let (g, h) = (self.x.sub(&self.y), self.x.add(&self.y));
            let (e, f) = (h.sub(&sum).carried(), self.z.add(&self.z).add(&g));
            f.mul_into(&e, &mut self.x);
            g.mul_into(&h, &mut self.y);
            f.mul_into(&g, &mut self.z);
            // A doubling does not read t.
            if left == 0 {
                e.mul_into(&h, &mut self.t);
            }
        }
    }

    /// The same for four points that are alike, in a third of the time. Meanwhile the lanes hold x, y, z and t of one.
    #[target_feature(enable = "avx2")]
    pub(super) fn double_alike(&mut self, times: usize) {
        let only = |lane: usize| cast(std::array::from_fn::<_, 4, _>(|it| -i64::from(it == lane)));
        let mut point =
            self.x.or_where(only(1), &self.y).or_where(only(2), &self.z).or_where(only(3), &self.t);
        for _ in 0..times {
            let y_last = Field::ZERO.or_where(only(3), &point.shuffled::<{ order([1, 1, 1, 1]) }>());
            let mut squares = point.shuffled::<{ order([0, 1, 2, 0]) }>().add(&y_last);
            squares.square_in_place();
            // With the squares a, b, c and s, these are h = a + b, g = a - b, f = g + 2c and e = h - s.
            let negated = Field::ZERO.sub(&squares);
            let of_b = squares.or_where(only(0), &negated.shuffled::<{ order([1, 1, 1, 1]) }>());
            let last = Field::ZERO.or_where(only(2), &squares.add(&squares)).or_where(only(3), &negated);
            let first = squares.shuffled::<{ order([0, 0, 0, 0]) }>();
            let factors = first.add(&of_b.shuffled::<{ order([1, 0, 0, 1]) }>()).add(&last).carried();
            let right = factors.shuffled::<{ order([3, 0, 1, 0]) }>();
            factors.shuffled::<{ order([2, 1, 2, 3]) }>().mul_into(&right, &mut point);
        }
        [self.x, self.y, self.z, self.t] = [0, 1, 2, 3].map(|lane| point.broadcast(lane));
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn broadcast(&self, lane: usize) -> Self {
        let [x, y, z, t] = [&self.x, &self.y, &self.z, &self.t].map(|field| field.broadcast(lane));
        Self { x, y, z, t }
    }

    /// It inverts only the product of all z.
    #[target_feature(enable = "avx2")]
    pub(super) fn to_affine(points: &[Self]) -> Vec<Affine> {
        let mut product = Field::ONE;
        // At first each x holds the product of the z before it.
        let mut affine = Vec::from_iter(points.iter().map(|it| {
            let with_it = product.mul(&it.z);
            Affine { x: std::mem::replace(&mut product, with_it), y: Field::ZERO }
        }));
        // p - 2 is 8 (p - 5) / 8 + 3.
        let [power] = Field::pow_p58([product]);
        let mut inverse = power.squared(3).mul(&product.squared(1)).mul(&product);
        for (point, Affine { x, y }) in points.iter().zip(&mut affine).rev() {
            let over_z = inverse.mul(x);
            (*x, *y, inverse) = (point.x.mul(&over_z), point.y.mul(&over_z), inverse.mul(&point.z));
        }
        affine
    }

    /// Whether eight times each is the identity. No point has z = 0, so arithmetic that had lost everything would not pass for that.
    #[target_feature(enable = "avx2")]
    pub(super) fn are_small(mut self) -> bool {
        self.double(3);
        let Self { x, y, z, .. } = &self;
        all(_mm256_andnot_si256(z.is_zero(), _mm256_and_si256(x.is_zero(), y.sub(z).is_zero())))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn gather(table: &[PackedPoint], places: [usize; 4]) -> Self {
        let [x, y, z, t] = cast::<_, [Pairs; 4]>(gather(places.map(|place| &table[place])));
        Self { x: Field::unpack(x), y: Field::unpack(y), z: Field::unpack(z), t: Field::unpack(t) }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn scatter(&self, table: &mut [PackedPoint], places: [usize; 4]) {
        let pairs: [[__m256i; 4]; 5] = cast([self.x.pack(), self.y.pack(), self.z.pack(), self.t.pack()]);
        for (index, four) in pairs.into_iter().enumerate() {
            for (place, row) in places.into_iter().zip(transpose(four)) {
                table[place][index] = row;
            }
        }
    }
}

impl Addends {
    /// These points, or the negatives of those that are `negated`. Their `twice_dxy` then has an excess of 2.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn gather(points: [&PackedAddend; 4], negated: [bool; 4]) -> Self {
        let (pairs, negated) = (gather(points.map(|it| &it.0)), cast(negated.map(|it| -i64::from(it))));
        let [plus, minus, twice_dxy] = *pairs.as_flattened().as_chunks().0.first_chunk().expect("16 hold 15");
        let choose = |usual: Pairs, other: Pairs| {
            Field::unpack(std::array::from_fn(|it| _mm256_blendv_epi8(usual[it], other[it], negated)))
        };
        Self {
            y_plus_x: choose(plus, minus),
            y_minus_x: choose(minus, plus),
            twice_dxy: choose(twice_dxy, Field::negate_packed(twice_dxy)),
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn scatter(&self, table: &mut [PackedAddend], places: [usize; 4]) {
        let pairs = [self.y_plus_x.pack(), self.y_minus_x.pack(), self.twice_dxy.pack(), Field::ZERO.pack()];
        for (index, four) in pairs.as_flattened().as_chunks().0[..4].iter().enumerate() {
            for (place, row) in places.into_iter().zip(transpose(*four)) {
                table[place].0[index] = row;
            }
        }
    }
}

impl PackedAddend {
    pub(super) const ZERO: Self = Self(bytemuck::must_cast([0u64; 16]));

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn prefetch(&self) {
        _mm_prefetch::<_MM_HINT_T0>((&raw const self.0[0]).cast());
        _mm_prefetch::<_MM_HINT_T0>((&raw const self.0[2]).cast());
    }
}

/// For each point, whether these bytes are its usual encoding: y below p, and a top bit that is x's lowest.
#[target_feature(enable = "avx2")]
pub(super) fn are_encoded_as(Affine { x, y }: &Affine, encodings: &[[u8; 32]; 4]) -> [bool; 4] {
    let mut differences = _mm256_xor_si256(x.is_odd(), has_top_bit(encodings));
    for (ours, theirs) in y.canonical().into_iter().zip(Field::from_bytes(encodings).0) {
        differences = _mm256_or_si256(differences, _mm256_xor_si256(ours, theirs));
    }
    cast::<_, [u64; 4]>(differences).map(|it| it == 0)
}

fn has_top_bit(encodings: &[[u8; 32]; 4]) -> Lanes {
    cast(encodings.map(|bytes| -i64::from(bytes[31] >> 7)))
}

/// For [`Field::shuffled`]: where each lane comes from.
const fn order(from: [i32; 4]) -> i32 {
    from[0] | from[1] << 2 | from[2] << 4 | from[3] << 6
}

/// Each word of the four rows, with one row in each lane.
#[inline]
#[target_feature(enable = "avx2")]
fn gather<const N: usize>([a, b, c, d]: [&[__m256i; N]; 4]) -> [[__m256i; 4]; N] {
    let mut words = [[_mm256_setzero_si256(); 4]; N];
    for (index, words) in words.iter_mut().enumerate() {
        *words = transpose([a[index], b[index], c[index], d[index]]);
    }
    words
}

#[inline]
#[target_feature(enable = "avx2")]
fn all(lanes: Lanes) -> bool {
    _mm256_movemask_epi8(lanes) == -1
}
