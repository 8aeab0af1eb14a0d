//! The equation of a batch of signatures, for processors without AVX-512 IFMA.
//!
//! ```text
//! 8 (Σ z R + Σ z h A − (Σ z s) B) = 0
//! ```
//!
//! `(R, s)` is a signature, `A` its key, `h` the hash of both and the message, and `z` a coefficient that its signer could not choose.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::Coordinates;
use crate::kept::{Kept, kept};

/// With fewer terms, the vector code's fixed cost is more than it saves.
#[cfg(target_arch = "x86_64")]
const VECTOR_TERMS_MIN: usize = 22;

/// A signature, with its challenge worked out.
pub(crate) struct Challenged<'a> {
    pub(crate) key: &'a [u8; 32],
    pub(crate) r: &'a [u8; 32],
    pub(crate) s: Scalar,
    pub(crate) h: Scalar,
}

impl<'a> Challenged<'a> {
    /// From `s`, `R`, the key and what is signed, back to back. `None` if `s` is not reduced, which makes the signature invalid.
    pub(crate) fn read(bytes: &'a [u8]) -> Option<Self> {
        let [s, r, key] = bytes.as_chunks().0.first_chunk()?;
        let s = Scalar::from_canonical_bytes(*s).into_option()?;
        Some(Self { key, r, s, h: Scalar::from_bytes_mod_order_wide(&Sha512::digest(&bytes[32..]).into()) })
    }
}

/// A compressed point, and what to multiply it by.
#[derive(Clone, Copy)]
pub(crate) struct Term {
    pub(crate) point: [u8; 32],
    pub(crate) scalar: Scalar,
    /// What the point's x is said to be, or zeros.
    pub(crate) x: [u8; 32],
}

/// The terms so far. Those of one key are joined, so a pass costs less than a call.
pub(crate) struct Equation {
    /// Each R is followed by its key, unless that is joined to an earlier one.
    terms: Kept<Term>,
    /// Where each key's term is, and its scalar.
    keys: Kept<(usize, WideSum)>,
    /// For each first byte, the last of those that began with it. Keys that displace each other only have a term more.
    last_keys: [usize; 256],
    /// For each signature, where the terms of its R and its key are.
    signatures: Kept<[usize; 2]>,
    base: WideSum,
}

impl Equation {
    pub(crate) fn new() -> Self {
        let (terms, keys, signatures) = (kept!(Term), kept!((usize, WideSum)), kept!([usize; 2]));
        Self { terms, keys, last_keys: [0; _], signatures, base: WideSum::default() }
    }

    pub(crate) fn add(&mut self, Challenged { key, r, s, h }: Challenged, given: &Coordinates, random: u128) {
        // A 128th bit would carry into the scalar's upper half.
        let (z, of_r) = (random >> 1, self.terms.len());
        self.terms.push(Term { point: *r, scalar: Scalar::from(z), x: given.r });
        let last = &mut self.last_keys[usize::from(key[0])];
        if self.keys.get(*last).is_none_or(|(term, _)| self.terms[*term].point != *key) {
            *last = self.keys.len();
            self.keys.push((self.terms.len(), WideSum::default()));
            self.terms.push(Term { point: *key, scalar: Scalar::ZERO, x: given.key });
        }
        let (of_key, sum) = &mut self.keys[*last];
        sum.add_product(z, &h);
        self.base.add_product(z, &s);
        self.signatures.push([of_r, *of_key]);
    }

    pub(crate) fn holds(&mut self) -> bool {
        let (terms, base) = (&mut *self.terms, -self.base.reduced());
        self.keys.iter().for_each(|(term, sum)| terms[*term].scalar = sum.reduced());
        #[cfg(target_arch = "x86_64")]
        if terms.len() >= VECTOR_TERMS_MIN
            && let Some(avx2) = crate::avx2::Avx2::detect()
        {
            let point = curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.0;
            terms.push(Term { point, scalar: base, x: [0; 32] });
            return avx2.has_small_sum(terms);
        }
        let points = terms.iter().map(|term| CompressedEdwardsY(term.point).decompress());
        let scalars = terms.iter().map(|term| &term.scalar).chain([&base]);
        EdwardsPoint::optional_multiscalar_mul(scalars, points.chain([Some(ED25519_BASEPOINT_POINT)]))
            .is_some_and(|sum| sum.is_small_order())
    }

    /// Each signature's, as far as [`Self::holds`] has found them.
    pub(crate) fn coordinates(&self) -> impl Iterator<Item = Coordinates> {
        self.signatures.iter().map(|[r, key]| Coordinates { r: self.terms[*r].x, key: self.terms[*key].x })
    }
}

/// A sum of products that is reduced only once. Each word counts 2^64 times the last, and has room for 2^62 products' carries.
#[derive(Default)]
struct WideSum([u128; 6]);

impl WideSum {
    fn add_product(&mut self, z: u128, scalar: &Scalar) {
        for (i, left) in [z as u64, (z >> 64) as u64].into_iter().enumerate() {
            for (j, right) in scalar.as_bytes().as_chunks().0.iter().enumerate() {
                let product = u128::from(left) * u128::from(u64::from_le_bytes(*right));
                self.0[i + j] += u128::from(product as u64);
                self.0[i + j + 1] += product >> 64;
            }
        }
    }

    fn reduced(&self) -> Scalar {
        let (mut bytes, mut carry) = ([0; 64], 0);
        for (index, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            carry += self.0.get(index).unwrap_or(&0);
            (*word, carry) = ((carry as u64).to_le_bytes(), carry >> 64);
        }
        Scalar::from_bytes_mod_order_wide(&bytes)
    }
}
