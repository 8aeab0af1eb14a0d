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

/// The terms so far. Those of one key are joined, so a pass costs less than a call.
pub(crate) struct Equation {
    commitments: Kept<([u8; 32], Scalar)>,
    keys: Kept<([u8; 32], WideSum)>,
    /// For each first byte, where the last key that began with it is. Keys that displace each other only have a term more.
    last_keys: [usize; 256],
    base: WideSum,
}

impl Equation {
    pub(crate) fn new() -> Self {
        Self {
            commitments: kept!(([u8; 32], Scalar)),
            keys: kept!(([u8; 32], WideSum)),
            last_keys: [0; _],
            base: WideSum::default(),
        }
    }

    pub(crate) fn add(&mut self, Challenged { key, r, s, h }: Challenged, random: u128) {
        // A 128th bit would carry into the scalar's upper half.
        let z = random >> 1;
        self.commitments.push((*r, Scalar::from(z)));
        let place = &mut self.last_keys[usize::from(key[0])];
        if self.keys.get(*place).is_none_or(|(last, _)| last != key) {
            *place = self.keys.len();
            self.keys.push((*key, WideSum::default()));
        }
        self.keys[*place].1.add_product(z, &h);
        self.base.add_product(z, &s);
    }

    pub(crate) fn holds(self) -> bool {
        let (mut terms, base) = (self.commitments, -self.base.reduced());
        terms.extend(self.keys.iter().map(|(key, sum)| (*key, sum.reduced())));
        #[cfg(target_arch = "x86_64")]
        if terms.len() >= VECTOR_TERMS_MIN
            && let Some(avx2) = crate::avx2::Avx2::detect()
        {
            terms.push((curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.0, base));
            return avx2.has_small_sum(&terms);
        }
        let points = terms.iter().map(|(point, _)| CompressedEdwardsY(*point).decompress());
        let scalars = terms.iter().map(|(_, scalar)| scalar).chain([&base]);
        EdwardsPoint::optional_multiscalar_mul(scalars, points.chain([Some(ED25519_BASEPOINT_POINT)]))
            .is_some_and(|sum| sum.is_small_order())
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
