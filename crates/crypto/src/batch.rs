//! Many Ed25519 signatures checked as one equation, at a quarter of the cost of checking each.

use std::ops::Range;

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::ed25519::decode;
use crate::equation::Equation;
use crate::meter::{self, Operation};
use crate::{PublicKey, Signature, memo};

/// Below this many signatures, the equation's fixed cost is more than it saves.
const EQUATION_ENTRIES_MIN: usize = 6;

/// How many signatures of a failed batch are tried together.
const SEARCH_ENTRIES: usize = 32;

/// Signatures waiting to be checked. The verdict on each is always that of [`PublicKey::verify`].
#[derive(Clone, Default)]
pub struct SignatureBatch {
    /// Everything pushed, back to back, so that one fast pass hashes it.
    transcript: Vec<u8>,
    entries: Vec<Entry>,
    library: BatchLibrary,
}

/// What evaluates a batch's equation. Both follow ZIP-215, so they differ only in speed, and the default is the quicker one here.
#[derive(Clone, Copy, Debug)]
pub enum BatchLibrary {
    /// It has vector code for AVX-512 IFMA and for NEON.
    Commonware,
    /// Our own equation, which has vector code for AVX2.
    Own,
}

impl Default for BatchLibrary {
    fn default() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !is_x86_feature_detected!("avx512ifma") {
            return Self::Own;
        }
        Self::Commonware
    }
}

/// Where an entry's parts lie in the transcript: key, signature, two lengths, namespace, message.
#[derive(Clone, Copy)]
struct Entry {
    start: usize,
    namespace: usize,
    message: usize,
    end: usize,
}

impl SignatureBatch {
    pub fn new() -> Self {
        Self::default()
    }

    /// For tests and benchmarks, which must reach both libraries on any processor.
    pub fn with_library(library: BatchLibrary) -> Self {
        Self { library, ..Self::default() }
    }

    pub fn push(&mut self, key: PublicKey, namespace: &[u8], message: &[u8], signature: Signature) {
        let mut append = |bytes: &[u8]| {
            self.transcript.extend_from_slice(bytes);
            self.transcript.len() - bytes.len()
        };
        let start = append(&key.0);
        append(&signature.0);
        append(&(namespace.len() as u64).to_le_bytes());
        append(&(message.len() as u64).to_le_bytes());
        let (namespace, message) = (append(namespace), append(message));
        self.entries.push(Entry { start, namespace, message, end: self.transcript.len() });
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether every signature is valid. An empty batch is.
    #[must_use]
    pub fn verify(&self) -> bool {
        self.all_valid(0..self.len())
    }

    /// The positions of the invalid signatures, in order.
    pub fn forged(&self) -> Vec<usize> {
        let mut forged = Vec::new();
        if self.verify() {
            return forged;
        }
        // Halving would cost a forger nothing and us a batch check for every level. Instead, try
        // small runs, and stop trying them whole for as long as forgeries keep coming.
        let mut hopeful = self.len() > SEARCH_ENTRIES;
        for start in (0..self.len()).step_by(SEARCH_ENTRIES) {
            let run = start..self.len().min(start + SEARCH_ENTRIES);
            let found_before = forged.len();
            if !(hopeful && self.all_valid(run.clone())) {
                forged.extend(run.filter(|&index| !self.is_valid(self.entries[index])));
            }
            hopeful = forged.len() == found_before;
        }
        forged
    }

    fn all_valid(&self, run: Range<usize>) -> bool {
        let entries = &self.entries[run];
        if entries.iter().any(|entry| PublicKey(*self.array(entry.start)).has_small_order()) {
            return false;
        }
        if entries.len() < EQUATION_ENTRIES_MIN {
            return entries.iter().all(|&entry| self.is_valid(entry));
        }
        meter::count(Operation::Ed25519VerifyInBatch, entries.len(), || self.equation_holds(entries))
    }

    fn equation_holds(&self, entries: &[Entry]) -> bool {
        // The memo knows signatures one by one, however each replica happens to group them. So does the stand-in.
        if memo::is_enabled() || crate::stand_in::is_on() {
            return entries.iter().all(|&entry| self.is_valid(entry));
        }
        // Errors can cancel only if the forger knows the coefficients before choosing the
        // signatures, and changing any byte of those changes every coefficient.
        let checked = &self.transcript[entries[0].start..entries[entries.len() - 1].end];
        let coefficients = ChaCha12Rng::from_seed(blake3::derive_key("tessellate ed25519 batch", checked));
        match self.library {
            BatchLibrary::Commonware => self.holds_in_commonware(entries, coefficients),
            BatchLibrary::Own => self.holds_in_own_equation(entries, coefficients),
        }
    }

    fn holds_in_own_equation(&self, entries: &[Entry], mut coefficients: ChaCha12Rng) -> bool {
        let (mut equation, mut random) = (Equation::default(), [0; 16]);
        let are_reduced = entries.iter().all(|&entry| {
            coefficients.fill_bytes(&mut random);
            let (namespace, message) = self.signed(entry);
            let signed = commonware_utils::union_unique(namespace, message);
            let [key, r, s] = [0, 32, 64].map(|offset| self.array(entry.start + offset));
            equation.add(key, [r, s], &signed, u128::from_le_bytes(random))
        });
        are_reduced && equation.holds()
    }

    fn holds_in_commonware(&self, entries: &[Entry], mut coefficients: ChaCha12Rng) -> bool {
        let decoded: Vec<(VerifyingKey, signing::Signature)> = entries
            .iter()
            .map(|entry| (decode(self.array::<32>(entry.start)), decode(self.array::<64>(entry.start + 32))))
            .collect();
        VerifyingKey::verify_batch(
            &mut coefficients,
            &decoded,
            |index, (public_key, signature)| {
                let (namespace, message) = self.signed(entries[index]);
                BatchEntry { namespace, message, public_key, signature }
            },
            &Sequential,
        )
    }

    fn is_valid(&self, entry: Entry) -> bool {
        let (namespace, message) = self.signed(entry);
        let signature = Signature(*self.array(entry.start + 32));
        PublicKey(*self.array(entry.start)).verify(namespace, message, &signature)
    }

    fn signed(&self, entry: Entry) -> (&[u8], &[u8]) {
        (&self.transcript[entry.namespace..entry.message], &self.transcript[entry.message..entry.end])
    }

    fn array<const N: usize>(&self, start: usize) -> &[u8; N] {
        self.transcript[start..].first_chunk().expect("an entry starts with its key and signature")
    }
}
