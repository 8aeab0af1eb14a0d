//! Checks signatures one by one, from tables of multiples of their keys and of the base point.
//!
//! This is the signed comb of Hamburg, "Fast and compact elliptic-curve cryptography". An odd scalar is a sum of ±2^i for every
//! i below 256. Each *word* of 64 of those has its own table, whose entries hold eight that are eight bits apart, its *teeth*.
//! So s B - h A takes 64 additions and 7 doublings, and a signature is valid if its R is the usual encoding of that.

use bytemuck::Zeroable;
use curve25519_dalek::Scalar;

use super::LANES;
use super::point::{Addends, Curve, PackedAddend, PackedPoint, Points, are_encoded_as};

const WORDS: usize = 4;
const TEETH: usize = 8;
/// How many bits apart they are.
const COLUMNS: usize = 8;
/// For one word. The top tooth is positive in all of them, and the other sums are their negatives.
const ENTRIES: usize = 1 << (TEETH - 1);

/// A thread that has just woken finds no table in its cache, so it fetches entries this early.
const STEPS_AHEAD: usize = 3;

/// The order of the base point, as its low and high half.
const ORDER: [u128; 2] = [0x14def9dea2f79cd65812631a5cf5d3ed, 1 << 124];

/// The multiples of one point. They take 64 KiB.
pub(crate) struct Comb(Vec<PackedAddend>);

/// That `r` is the usual encoding of s B - h A, where A is the point of `key`.
pub(crate) struct Claim<'a> {
    pub(crate) key: &'a Comb,
    pub(crate) r: [u8; 32],
    pub(crate) s: Scalar,
    pub(crate) h: Scalar,
}

/// A point times an odd scalar. Bit i of `signs` says whether 2^i is added or subtracted.
#[derive(Clone, Copy)]
struct Multiple<'a> {
    comb: &'a Comb,
    signs: [u64; WORDS],
}

/// For each lane, an entry and whether it is subtracted.
type Step<'a> = [(&'a PackedAddend, bool); LANES];

impl Comb {
    #[target_feature(enable = "avx2")]
    pub(super) fn new(point: &[u8; 32]) -> Option<Self> {
        let (curve, mut power) = (Curve::new(), Points::IDENTITY);
        let [point] = curve.decompress(&[[*point; LANES]]);
        power.add_affine(&curve.addends(&point?));
        let mut powers = [PackedPoint::zeroed(); WORDS * TEETH];
        for place in 0..powers.len() {
            power.scatter(&mut powers, [place; LANES]);
            power.double(COLUMNS);
        }
        let tooth = |tooth: usize| Points::gather(&powers, std::array::from_fn(|word| word * TEETH + tooth));
        let mut sums = vec![tooth(TEETH - 1)];
        (0..TEETH - 1).for_each(|it| curve.add(&mut sums[0], &tooth(it).negated()));
        for mut twice in (0..TEETH - 1).map(tooth) {
            twice.double(1);
            sums.extend_from_within(..);
            let half = sums.len() / 2;
            sums[half..].iter_mut().for_each(|sum| curve.add(sum, &twice));
        }
        let mut entries = vec![PackedAddend::ZERO; WORDS * ENTRIES];
        for (entry, points) in Points::to_affine(&sums).iter().enumerate() {
            curve.addends(points).scatter(&mut entries, std::array::from_fn(|word| word * ENTRIES + entry));
        }
        Some(Self(entries))
    }

    /// An even scalar is made odd by adding the order. That changes the result only if the point has torsion, and then only in that.
    fn times(&self, scalar: &Scalar) -> Multiple<'_> {
        let [low, high] = [0, 1].map(|half| u128::from_le_bytes(scalar.as_bytes().as_chunks().0[half]));
        let to_odd = if low % 2 == 0 { ORDER } else { [0; 2] };
        let (low, carry) = low.overflowing_add(to_odd[0]);
        let high = high + to_odd[1] + u128::from(carry);
        let (low, high) = (low >> 1 | high << 127, high >> 1 | 1 << 127);
        Multiple { comb: self, signs: [low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64] }
    }
}

impl<'a> Multiple<'a> {
    fn negated(self) -> Self {
        Self { signs: self.signs.map(|word| !word), ..self }
    }

    fn entry(&self, word: usize, column: usize) -> (&'a PackedAddend, bool) {
        // The product moves the lowest bit of each byte into the top byte.
        let teeth = ((self.signs[word] >> column & 0x0101010101010101).wrapping_mul(0x0102040810204080) >> 56)
            as usize;
        let is_negated = teeth < ENTRIES;
        (&self.comb.0[word * ENTRIES + if is_negated { !teeth } else { teeth } % ENTRIES], is_negated)
    }
}

/// Whether each claim is true. It may be mistaken about the torsion of s B - h A, which ZIP-215 ignores.
#[target_feature(enable = "avx2")]
pub(super) fn check(base: &Comb, claims: &[Claim]) -> Vec<bool> {
    let multiples =
        Vec::from_iter(claims.iter().map(|it| [base.times(&it.s), it.key.times(&it.h).negated()]));
    let (fours, others) = multiples.as_chunks::<LANES>();
    let (mut sums, mut steps) =
        (Vec::with_capacity(fours.len() + others.len()), Vec::with_capacity(COLUMNS * 2 * WORDS));
    // Each of four claims has a lane. One that is left over has a lane for each word instead.
    for four in fours {
        steps.clear();
        for column in (0..COLUMNS).rev() {
            steps.extend(
                (0..2 * WORDS)
                    .map(|part| four.each_ref().map(|it| it[part / WORDS].entry(part % WORDS, column))),
            );
        }
        sums.push(sum(&steps));
    }
    for claim in others {
        steps.clear();
        for column in (0..COLUMNS).rev() {
            steps.extend(claim.map(|it| std::array::from_fn(|word| it.entry(word, column))));
        }
        sums.push(Curve::new().sum_of_lanes(&sum(&steps)));
    }
    let (fours, others) = claims.as_chunks::<LANES>();
    let groups = fours.iter().map(|four| &four[..]).chain(others.chunks(1));
    let mut verdicts = Vec::with_capacity(claims.len());
    for (group, points) in groups.zip(Points::to_affine(&sums)) {
        let are_encoded = are_encoded_as(&points, &std::array::from_fn(|lane| group[lane % group.len()].r));
        verdicts.extend(&are_encoded[..group.len()]);
    }
    verdicts
}

/// The steps are those of each column in turn, from the highest.
#[target_feature(enable = "avx2")]
fn sum(steps: &[Step]) -> Points {
    let prefetch = |step: &Step| step.iter().for_each(|(entry, _)| entry.prefetch());
    steps[..STEPS_AHEAD].iter().for_each(prefetch);
    let mut sum = Points::IDENTITY;
    for (index, step) in steps.iter().enumerate() {
        steps.get(index + STEPS_AHEAD).into_iter().for_each(prefetch);
        if index > 0 && index % (steps.len() / COLUMNS) == 0 {
            sum.double(1);
        }
        sum.add_affine(&Addends::gather(step.map(|it| it.0), step.map(|it| it.1)));
    }
    sum
}
