//! The vector code against big integers and against `curve25519-dalek`.

use bytemuck::cast;
use curve25519_dalek::constants::{ED25519_BASEPOINT_COMPRESSED, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use super::field::Field;
use super::point::Curve;
use super::sum;
use super::{Claim, Comb, comb};
use crate::equation::Term;

fn run(test: unsafe fn(&mut ChaCha12Rng)) {
    if is_x86_feature_detected!("avx2") {
        // SAFETY: AVX2 is all that the tests require.
        unsafe { test(&mut ChaCha12Rng::seed_from_u64(1)) }
    }
}

/// It is the same when every x is given: right, negated or false, or by a second encoding.
#[target_feature(enable = "avx2")]
fn is_small(terms: &[([u8; 32], Scalar)], windows_for: impl Fn(usize) -> usize + Copy) -> bool {
    let mut terms = Vec::from_iter(terms.iter().map(|&(point, scalar)| Term { point, scalar, x: [0; 32] }));
    let verdict = sum::is_small(&mut terms, windows_for);
    for first in 0..if terms.len() < 10 { 5 } else { 1 } {
        let mut given = terms.clone();
        for (index, Term { x, .. }) in given.iter_mut().enumerate() {
            let number = BigUint::from_bytes_le(x);
            let others = [number.clone(), p() - &number, &number + 1u8, &number + p(), number + (p() + 19u8)];
            let bytes = others[(first + index) % 5].to_bytes_le();
            *x = std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
        }
        assert_eq!(sum::is_small(&mut given, windows_for), verdict);
    }
    verdict
}

fn bytes(random: &mut ChaCha12Rng) -> [u8; 32] {
    std::array::from_fn(|_| random.next_u32() as u8)
}

fn numbers(field: &Field) -> [BigUint; 4] {
    let limbs: [[u64; 4]; 10] = cast(field.0);
    std::array::from_fn(|lane| {
        (0..10).map(|it| BigUint::from(limbs[it][lane]) << (51 * it).div_ceil(2)).sum()
    })
}

fn limb_max(limb: usize, excess: u64) -> u64 {
    (excess << (26 - limb % 2)) * 101 / 100
}

/// Its first lane has the largest limbs that the excess allows, and its second only extreme ones.
fn field(random: &mut ChaCha12Rng, excess: u64) -> Field {
    Field(std::array::from_fn(|limb| {
        let most = limb_max(limb, excess);
        cast([most, random.next_u64() % 2 * most, random.next_u64() % most, random.next_u64() % most])
    }))
}

/// The extreme values make long carries, equal and opposite points, and the largest digits.
fn awkward_scalar(random: &mut ChaCha12Rng) -> Scalar {
    match random.next_u32() % 9 {
        0 => Scalar::from(random.next_u32() % 3) - Scalar::ONE,
        1 => Scalar::from(u128::MAX >> (random.next_u32() % 3)),
        2 => Scalar::from(u128::from_le_bytes([0x80; 16])),
        3 => Scalar::from(1u128 << (random.next_u32() % 4 * 32 + 31)),
        _ => Scalar::from_bytes_mod_order(bytes(random)),
    }
}

fn with_torsion(random: &mut ChaCha12Rng, logarithm: &Scalar) -> [u8; 32] {
    (EdwardsPoint::mul_base(logarithm) + EIGHT_TORSION[random.next_u32() as usize % 8]).compress().0
}

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

#[test]
fn arithmetic_is_exact_up_to_the_stated_excess_and_products_have_none() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha12Rng) {
        for _ in 0..5_000 {
            let (a, b, c) = (field(random, 8), field(random, 3), field(random, 1));
            let results = [a.mul(&b), b.squared(1), Field::ZERO.sub(&c)];
            let [product, square, negative] = results.map(|it| numbers(&Field(it.canonical())));
            let [a, b, c] = [a, b, c].map(|it| numbers(&it));
            for lane in 0..4 {
                assert_eq!(product[lane], &a[lane] * &b[lane] % p());
                assert_eq!(square[lane], &b[lane] * &b[lane] % p());
                assert_eq!((&negative[lane] + &c[lane]) % p(), BigUint::ZERO);
                for limbs in results[..2].iter().map(|it| cast::<_, [[u64; 4]; 10]>(it.0)) {
                    assert!((0..10).all(|limb| limbs[limb][lane] <= limb_max(limb, 1)));
                }
            }
        }
    }
    run(test);
}

#[test]
fn numbers_around_p_have_the_right_representative() {
    #[target_feature(enable = "avx2")]
    fn test(_: &mut ChaCha12Rng) {
        for (above, added) in (0..39u8).flat_map(|above| (0..40).map(move |added| (above, added))) {
            let number = p() - 20u8 + above;
            let small = std::array::from_fn(|index| if index == 0 { added } else { 0 });
            let large = Field::from_bytes(&[number.to_bytes_le().try_into().unwrap(); 4]);
            let sum = large.add(&Field::from_bytes(&[small; 4]));
            assert_eq!(numbers(&Field(sum.canonical()))[0], (number + added) % p());
        }
    }
    run(test);
}

#[test]
fn exactly_the_encodings_that_dalek_reads_are_points_and_the_same_ones() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha12Rng) {
        let edges = (0..=255).flat_map(|first| {
            [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(middle, last)| {
                let mut encoding = [middle; 32];
                (encoding[0], encoding[31]) = (first, last);
                encoding
            })
        });
        for (index, encoding) in edges.chain((0..1_000).map(|_| bytes(random))).enumerate() {
            let point = CompressedEdwardsY(encoding).decompress();
            let mut terms = [(ED25519_BASEPOINT_COMPRESSED.0, Scalar::ZERO); 6];
            terms[index / 4 % 5] = (encoding, Scalar::from(u8::from(point.is_some())));
            terms[5] = ((-point.unwrap_or_default()).compress().0, Scalar::ONE);
            assert_eq!(is_small(&terms, |_| 8), point.is_some(), "{encoding:02x?}");
        }
    }
    run(test);
}

#[test]
fn only_the_x_that_decompression_finds_completes_a_point() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha12Rng) {
        let curve = Curve::new();
        for bit in 0..255 {
            let points =
                [(); 4].map(|()| EdwardsPoint::mul_base(&Scalar::from(random.next_u64())).compress().0);
            let [found] = curve.decompress(&[points]);
            let (mut xs, mut points) = (found.unwrap().x.to_bytes(), points);
            assert_eq!(curve.complete(&points, &xs).1, [true; 4]);
            xs[0][bit / 8] ^= 1 << (bit % 8);
            points[1][bit / 8] ^= 1 << (bit % 8);
            points[3][31] ^= 0x80;
            assert_eq!(curve.complete(&points, &xs).1, [false, false, true, false]);
        }
    }
    run(test);
}

#[test]
fn with_digits_of_any_width_a_sum_is_small_until_one_bit_of_a_scalar_is_added() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha12Rng) {
        for (windows, count) in (4..=11).flat_map(|it| (0..30).chain([700]).map(move |count| (it, count))) {
            let (mut terms, mut sum) = (Vec::new(), Scalar::ZERO);
            for _ in 0..count {
                let [logarithm, scalar] = [(); 2].map(|()| awkward_scalar(random));
                terms.push((with_torsion(random, &logarithm), scalar));
                sum += logarithm * scalar;
            }
            terms.push((ED25519_BASEPOINT_COMPRESSED.0, -sum));
            assert!(is_small(&terms, |_| windows));
            let mut error = Scalar::ONE;
            for bit in 0..253 {
                terms[count].1 = error - sum;
                assert!(bit % 30 != count % 30 || !is_small(&terms, |_| windows));
                error += error;
            }
        }
    }
    run(test);
}

#[test]
fn combs_accept_exactly_the_usual_encoding_of_the_right_point() {
    #[target_feature(enable = "avx2")]
    fn test(random: &mut ChaCha12Rng) {
        let encoded = |logarithm: &Scalar| EdwardsPoint::mul_base(logarithm).compress().0;
        let base = Comb::new(&ED25519_BASEPOINT_COMPRESSED.0).unwrap();
        let keys = [(); 20].map(|()| awkward_scalar(random));
        let keys = keys.map(|secret| (secret, Comb::new(&encoded(&secret)).unwrap()));
        let mut error = Scalar::ONE;
        for round in 0..1_024 {
            let mut claims = Vec::from_iter((0..2 + round % 11).map(|_| {
                let (secret, key) = &keys[random.next_u32() as usize % keys.len()];
                let [s, h] = [(); 2].map(|()| awkward_scalar(random));
                Claim { key, r: encoded(&(s - h * secret)), s, h }
            }));
            assert_eq!(comb::check(&base, &claims), vec![true; claims.len()]);
            let wrong = [(); 2].map(|()| random.next_u32() as usize % claims.len());
            claims[wrong[0]].s += error;
            claims[wrong[1]].r[round / 8 % 32] ^= u8::from(wrong[0] != wrong[1]) << (round % 8);
            assert_eq!(
                comb::check(&base, &claims),
                Vec::from_iter((0..claims.len()).map(|it| !wrong.contains(&it)))
            );
            error = if round % 253 == 252 { Scalar::ONE } else { error + error };
        }
    }
    run(test);
}
