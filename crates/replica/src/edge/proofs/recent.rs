//! **`proofs.once-a-height`.** A crowd reads the same few ranges, so a proof is kept until the next height is certified.
//!
//! A node keeps the proofs of up to 128 sets of ranges that are read repeatedly, and makes each again only
//! for a new certificate. Its bytes still count against each reader's account.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use tess_protocol::keys::KeyRange;
use tess_protocol::{Certificate, Proof};

/// With the largest reads they hold some 16 MB.
const PLACES: usize = 128;

/// The latest proofs. Each set of ranges has one place, so a reader who aims at another's only has that proved again.
pub(super) struct RecentProofs {
    /// The hash of the ranges last proved in each place. Most are read once, and for those nothing more is kept.
    hashes: [u64; PLACES],
    /// Each with the hash of its ranges.
    proofs: Vec<Option<(u64, Box<Kept>)>>,
}

type Kept = (Vec<KeyRange>, Proof);

impl Default for RecentProofs {
    fn default() -> Self {
        Self { hashes: [0; PLACES], proofs: vec![None; PLACES] }
    }
}

impl RecentProofs {
    /// The proof of `ranges` under `certificate`, for which `prove` is called unless it is kept.
    pub(super) fn get_or_prove<E>(
        &mut self,
        certificate: &Certificate,
        ranges: &[KeyRange],
        prove: impl FnOnce() -> Result<Proof, E>,
    ) -> Result<Proof, E> {
        let hash = FixedState::default().hash_one(ranges);
        let place = (hash >> 32) as usize % PLACES;
        let is_repeat = std::mem::replace(&mut self.hashes[place], hash) == hash;
        match &mut self.proofs[place] {
            Some((kept_hash, kept)) if *kept_hash == hash && kept.0 == ranges => {
                let (_, proof) = &mut **kept;
                if proof.certificate != *certificate {
                    *proof = prove()?;
                }
                Ok(proof.clone())
            }
            other if is_repeat => Ok(other.insert((hash, Box::new((ranges.to_vec(), prove()?)))).1.1.clone()),
            _ => prove(),
        }
    }
}
