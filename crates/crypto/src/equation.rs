//! The equation of a batch of signatures, for processors without AVX-512 IFMA.
//!
//! ```text
//! 8 (Σ z R + Σ z h A − (Σ z s) B) = 0
//! ```
//!
//! `(R, s)` is a signature, `A` its key, `h` the hash of both and the message, and `z` a coefficient that its signer could not choose.

use std::cell::RefCell;
use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

/// With fewer terms, the vector code's fixed cost is more than it saves.
#[cfg(target_arch = "x86_64")]
const VECTOR_TERMS_MIN: usize = 36;

/// The terms so far. Those of one key are joined, so a pass costs less than a call.
#[derive(Default)]
pub(crate) struct Equation {
    commitments: Vec<([u8; 32], Scalar)>,
    keys: BTreeMap<[u8; 32], Scalar>,
    base: Scalar,
}

impl Equation {
    /// Adds a signature. Returns false if its `s` is not reduced, which makes it invalid.
    #[must_use]
    pub(crate) fn add(
        &mut self,
        key: &[u8; 32],
        [r, s]: [&[u8; 32]; 2],
        signed: &[u8],
        random: u128,
    ) -> bool {
        let Some(s) = Scalar::from_canonical_bytes(*s).into_option() else { return false };
        let hash = Sha512::new().chain_update(r).chain_update(key).chain_update(signed).finalize();
        // A 128th bit would carry into a further digit.
        let z = Scalar::from(random >> 1);
        self.commitments.push((*r, z));
        *self.keys.entry(*key).or_default() += z * Scalar::from_bytes_mod_order_wide(&hash.into());
        self.base -= z * s;
        true
    }

    pub(crate) fn holds(self) -> bool {
        let (commitments, mut terms) = (self.commitments.len(), self.commitments);
        terms.extend(self.keys.into_iter().chain([(ED25519_BASEPOINT_COMPRESSED.0, self.base)]));
        #[cfg(target_arch = "x86_64")]
        if terms.len() >= VECTOR_TERMS_MIN
            && let Some(holds) = crate::avx2::has_small_sum(&terms)
        {
            return holds;
        }
        let points = terms[..commitments].iter().map(|(point, _)| CompressedEdwardsY(*point).decompress());
        let points = points.chain(terms[commitments..].iter().map(|(key, _)| decompress_key(key)));
        EdwardsPoint::optional_multiscalar_mul(terms.iter().map(|(_, scalar)| scalar), points)
            .is_some_and(|sum| sum.is_small_order())
    }
}

/// Small equations are mostly of votes, whose keys recur. Each first byte has one place, so strangers' keys can only displace them.
fn decompress_key(key: &[u8; 32]) -> Option<EdwardsPoint> {
    thread_local! {
        static RECENT: RefCell<BTreeMap<u8, ([u8; 32], EdwardsPoint)>> = const { RefCell::new(BTreeMap::new()) };
    }
    RECENT.with_borrow_mut(|recent| match recent.get(&key[0]) {
        Some((known, point)) if known == key => Some(*point),
        _ => CompressedEdwardsY(*key).decompress().inspect(|point| _ = recent.insert(key[0], (*key, *point))),
    })
}
