//! The sum of many multiples of points, for processors that have AVX2 but not AVX-512 IFMA.
//!
//! The libraries decompress one point at a time there, and add with one point to a vector. This code works on four independent points at
//! every step. It sees only public data, so its time may depend on them. `journal/signatures-on-avx2.md` has the figures.

mod field;
mod point;
#[cfg(test)]
mod tests;

use curve25519_dalek::Scalar;

use self::point::{Addends, Curve, Packed, Points};

const LANES: usize = 4;
/// A reduced scalar has 253, and its last digit must have room for a carry.
const SCALAR_BITS: usize = 254;

/// A compressed point, and what to multiply it by.
pub(crate) type Term = ([u8; 32], Scalar);

/// Whether every point is on the curve, and eight times the sum is the identity. `None` if the processor lacks AVX2.
#[allow(unsafe_code)]
pub(crate) fn has_small_sum(terms: &[Term]) -> Option<bool> {
    // SAFETY: AVX2 is all that the function requires.
    is_x86_feature_detected!("avx2").then(|| unsafe { evaluate(terms, digit_bits(terms.len())) })
}

/// Wider digits take fewer additions for each term, but have more buckets to add up.
fn digit_bits(terms: usize) -> usize {
    match terms {
        ..150 => 4,
        150..300 => 5,
        300..500 => 6,
        500..1_000 => 7,
        1_000.. => 8,
    }
}

/// Pippenger's bucket method. The lanes work on four neighbouring digits of every scalar, each with its own buckets, so they never collide.
#[target_feature(enable = "avx2")]
fn evaluate(terms: &[Term], bits: usize) -> bool {
    let curve = Curve::new();
    let mut addends = Vec::with_capacity(terms.len().div_ceil(LANES));
    for four in terms.chunks(LANES) {
        let Some(points) = curve.decompress(&std::array::from_fn(|lane| four[lane % four.len()].0)) else {
            return false;
        };
        addends.push(points);
    }

    let mut buckets = vec![bytemuck::Zeroable::zeroed(); LANES * (1 + (1 << (bits - 1)))];
    let mut sums = None::<Points>;
    for digits in signed_digits(terms, bits).chunks(terms.len().max(1)).rev() {
        let lower = weighted_sums(&curve, &addends, digits, &mut buckets);
        sums = Some(sums.map_or(lower, |higher| curve.add(&higher.doubled(LANES * bits), &lower)));
    }
    let sums = sums.unwrap_or(Points::IDENTITY);
    let mut total = sums.broadcast(LANES - 1);
    for lane in (0..LANES - 1).rev() {
        total = curve.add(&total.doubled(bits), &sums.broadcast(lane));
    }
    total.doubled(3).are_identity()
}

/// The lowest four digits of every scalar, then the next four of each, and so on. A digit is above -2^(bits - 1), and at most 2^(bits - 1).
fn signed_digits(terms: &[Term], bits: usize) -> Vec<[i16; LANES]> {
    let count = SCALAR_BITS.div_ceil(bits);
    let mut digits = vec![[0; LANES]; count.div_ceil(LANES) * terms.len()];
    for (term, (_, scalar)) in terms.iter().enumerate() {
        let (mut bytes, mut carry) = ([0; 33], 0);
        bytes[..32].copy_from_slice(scalar.as_bytes());
        for place in 0..count {
            let (byte, shift) = (place * bits / 8, place * bits % 8);
            let window = u16::from_le_bytes([bytes[byte], bytes[byte + 1]]) >> shift & ((1 << bits) - 1);
            let digit = window as i16 + carry;
            carry = i16::from(digit > 1 << (bits - 1));
            digits[place / LANES * terms.len() + term][place % LANES] = digit - (carry << bits);
        }
    }
    digits
}

/// In each lane, the sum of the points times their digits for that lane.
#[target_feature(enable = "avx2")]
fn weighted_sums(
    curve: &Curve,
    addends: &[Addends],
    digits: &[[i16; LANES]],
    buckets: &mut [Packed],
) -> Points {
    let places = |sizes: [u16; LANES]| std::array::from_fn(|lane| LANES * usize::from(sizes[lane]) + lane);
    let largest = digits.as_flattened().iter().map(|digit| digit.unsigned_abs()).max().unwrap_or(0);
    for size in 0..=largest {
        Points::IDENTITY.scatter(buckets, places([size; LANES]));
    }
    for (term, digits) in digits.iter().enumerate().filter(|(_, digits)| **digits != [0; LANES]) {
        let (places, negated) = (places(digits.map(i16::unsigned_abs)), digits.map(|it| -i64::from(it < 0)));
        Points::gather(buckets, places)
            .add_one(&addends[term / LANES], term % LANES, bytemuck::cast(negated))
            .scatter(buckets, places);
    }
    // A bucket is in as many of the running sums as its size.
    let (mut running, mut sums) = (Points::IDENTITY, Points::IDENTITY);
    for size in (1..=largest).rev() {
        running = curve.add(&running, &Points::gather(buckets, places([size; LANES])));
        sums = curve.add(&sums, &running);
    }
    sums
}
