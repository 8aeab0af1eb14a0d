//! Many Ed25519 signatures checked as one equation, at a quarter of the cost of checking each.

use std::ops::Range;

use commonware_codec::Write;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use tess_failpoints::Failpoint;

use crate::ed25519::decode;
use crate::equation::{Challenged, Equation};
use crate::kept::{Kept, kept};
use crate::meter::{self, Operation};
use crate::{PublicKey, Signature, memo};

/// Below this many signatures, the equation's fixed cost is more than it saves.
const EQUATION_ENTRIES_MIN: usize = 6;
/// The same for our own, where a single check is dearer.
const OWN_EQUATION_ENTRIES_MIN: usize = 2;

/// Of the length before each entry.
const LENGTH_BYTES: usize = size_of::<u64>();

/// How many signatures of a failed batch are tried together.
const SEARCH_ENTRIES: usize = 32;

/// Signatures waiting to be checked. The verdict on each is always that of [`PublicKey::verify`].
#[derive(Clone)]
pub struct SignatureBatch {
    /// Everything pushed, back to back, so that one fast pass hashes it.
    transcript: Kept<u8>,
    entries: Kept<Entry>,
    library: BatchLibrary,
}

/// The x of a signature's two points, which their encodings leave out. Zeros stand for one that is not known.
///
/// Without IFMA, finding them is two fifths of a check. Whoever is given them only has to test them, and finds any that are false for
/// itself. So they never change a verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coordinates {
    pub r: [u8; 32],
    pub key: [u8; 32],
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
        if !is_x86_feature_detected!("avx512ifma") || Failpoint::OwnEquations.is_set() {
            return Self::Own;
        }
        Self::Commonware
    }
}

/// Where an entry's parts lie in the transcript: `s`, `R`, the key, the namespace's length, the namespace and the message. So what its
/// challenge hashes is in one piece. Its length comes before it.
#[derive(Clone, Copy)]
struct Entry {
    start: usize,
    namespace: usize,
    message: usize,
    end: usize,
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    is_known: bool,
    given: Coordinates,
}

impl Default for SignatureBatch {
    fn default() -> Self {
        Self::with_library(BatchLibrary::default())
    }
}

impl SignatureBatch {
    pub fn new() -> Self {
        Self::default()
    }

    /// For tests and benchmarks, which must reach both libraries on any processor.
    pub fn with_library(library: BatchLibrary) -> Self {
        Self { transcript: kept!(u8), entries: kept!(Entry), library }
    }

    pub fn push(&mut self, key: PublicKey, namespace: &[u8], message: &[u8], signature: Signature) {
        self.push_entry(key, namespace, message, signature, false);
    }

    /// The same, with what an earlier check of the signature is said to have found.
    pub fn push_with(
        &mut self,
        key: PublicKey,
        namespace: &[u8],
        message: &[u8],
        signature: Signature,
        given: Coordinates,
    ) {
        self.push(key, namespace, message, signature);
        self.entries.last_mut().expect("it has just been pushed").given = given;
    }

    /// Rule `keys.tables`. The same for a key that will sign many more, and that strangers cannot choose.
    pub fn push_known(&mut self, key: PublicKey, namespace: &[u8], message: &[u8], signature: Signature) {
        self.push_entry(key, namespace, message, signature, true);
    }

    fn push_entry(
        &mut self,
        key: PublicKey,
        namespace: &[u8],
        message: &[u8],
        signature: Signature,
        is_known: bool,
    ) {
        let (transcript, (r, s)) = (&mut *self.transcript, signature.0.split_at(32));
        transcript.extend_from_slice(&((namespace.len() + message.len()) as u64).to_le_bytes());
        let start = transcript.len();
        [s, r, &key.0].into_iter().for_each(|part| transcript.extend_from_slice(part));
        namespace.len().write(transcript);
        let [namespace, message] = [namespace, message].map(|part| {
            transcript.extend_from_slice(part);
            transcript.len() - part.len()
        });
        self.entries.push(Entry {
            start,
            namespace,
            message,
            end: transcript.len(),
            is_known,
            given: Coordinates::default(),
        });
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
        self.all_valid(0..self.len(), None)
    }

    /// The positions of the invalid signatures, in order.
    pub fn forged(&self) -> Vec<usize> {
        if self.verify() { Vec::new() } else { self.search() }
    }

    /// The same, or else each signature's coordinates. There are none unless our own equation has been used.
    pub fn coordinates_or_forged(&self) -> Result<Vec<Coordinates>, Vec<usize>> {
        let mut found = Vec::new();
        if self.all_valid(0..self.len(), Some(&mut found)) { Ok(found) } else { Err(self.search()) }
    }

    fn search(&self) -> Vec<usize> {
        let mut forged = Vec::new();
        // Halving would cost a forger nothing and us a batch check for every level. Instead, try
        // small runs, and stop trying them whole for as long as forgeries keep coming.
        let mut hopeful = self.len() > SEARCH_ENTRIES;
        for start in (0..self.len()).step_by(SEARCH_ENTRIES) {
            let run = start..self.len().min(start + SEARCH_ENTRIES);
            let found_before = forged.len();
            if !(hopeful && self.all_valid(run.clone(), None)) {
                forged.extend(run.filter(|&index| !self.all_valid(index..index + 1, None)));
            }
            hopeful = forged.len() == found_before;
        }
        forged
    }

    fn all_valid(&self, run: Range<usize>, found: Option<&mut Vec<Coordinates>>) -> bool {
        let entries = &self.entries[run];
        if entries.iter().any(|entry| PublicKey(*self.key(entry)).has_small_order()) {
            return false;
        }
        let is_batch = entries.len() >= EQUATION_ENTRIES_MIN;
        let operation = if is_batch { Operation::Ed25519VerifyInBatch } else { Operation::Ed25519Verify };
        meter::count(operation, entries.len(), || self.all_hold(entries, found))
    }

    fn all_hold(&self, entries: &[Entry], found: Option<&mut Vec<Coordinates>>) -> bool {
        // The memo knows signatures one by one, however each replica happens to group them. So does the stand-in.
        if memo::is_enabled() && !Failpoint::OwnEquations.is_set() || crate::stand_in::is_on() {
            return entries.iter().all(|entry| self.is_valid(entry));
        }
        #[cfg(target_arch = "x86_64")]
        if entries.iter().all(|entry| entry.is_known) {
            let unproven = crate::known_keys::unproven(entries, |it| (self.key(&it), self.bytes(&it)));
            tess_failpoints::probe!("keys: tables prove a signature", unproven.len() < entries.len());
            return self.hold_without_tables(&unproven, None);
        }
        self.hold_without_tables(entries, found)
    }

    fn hold_without_tables(&self, entries: &[Entry], found: Option<&mut Vec<Coordinates>>) -> bool {
        match self.library {
            BatchLibrary::Commonware if entries.len() >= EQUATION_ENTRIES_MIN => {
                self.holds_in_commonware(entries)
            }
            BatchLibrary::Own if entries.len() >= OWN_EQUATION_ENTRIES_MIN => {
                self.holds_in_own_equation(entries, found)
            }
            _ => entries.iter().all(|entry| self.is_valid(entry)),
        }
    }

    /// Errors can cancel only if the forger knows the coefficients before choosing the signatures, and changing any byte of those
    /// changes every coefficient.
    fn coefficients(&self, entries: &[Entry]) -> ChaCha12Rng {
        let checked = &self.transcript[entries[0].start - LENGTH_BYTES..entries[entries.len() - 1].end];
        ChaCha12Rng::from_seed(blake3::derive_key("tessellate ed25519 batch", checked))
    }

    fn holds_in_own_equation(&self, entries: &[Entry], found: Option<&mut Vec<Coordinates>>) -> bool {
        let (mut coefficients, mut random) = (self.coefficients(entries), [0; 16]);
        let mut equation = Equation::new();
        for entry in entries {
            let Some(signature) = Challenged::read(self.bytes(entry)) else { return false };
            coefficients.fill_bytes(&mut random);
            equation.add(signature, &entry.given, u128::from_le_bytes(random));
        }
        let holds = equation.holds();
        found.into_iter().for_each(|found| found.extend(equation.coordinates()));
        holds
    }

    fn holds_in_commonware(&self, entries: &[Entry]) -> bool {
        let decoded: Vec<(VerifyingKey, signing::Signature)> =
            entries.iter().map(|entry| (decode(self.key(entry)), decode(&self.signature(entry).0))).collect();
        VerifyingKey::verify_batch(
            &mut self.coefficients(entries),
            &decoded,
            |index, (public_key, signature)| {
                let (namespace, message) = self.signed(&entries[index]);
                BatchEntry { namespace, message, public_key, signature }
            },
            &Sequential,
        )
    }

    fn is_valid(&self, entry: &Entry) -> bool {
        let (namespace, message) = self.signed(entry);
        PublicKey(*self.key(entry)).verify(namespace, message, &self.signature(entry))
    }

    fn signed(&self, entry: &Entry) -> (&[u8], &[u8]) {
        (&self.transcript[entry.namespace..entry.message], &self.transcript[entry.message..entry.end])
    }

    fn bytes(&self, entry: &Entry) -> &[u8] {
        &self.transcript[entry.start..entry.end]
    }

    fn key(&self, entry: &Entry) -> &[u8; 32] {
        &self.bytes(entry).as_chunks().0[2]
    }

    fn signature(&self, entry: &Entry) -> Signature {
        let (parts, _) = self.bytes(entry).as_chunks::<32>();
        Signature(bytemuck::must_cast([parts[1], parts[0]]))
    }
}
