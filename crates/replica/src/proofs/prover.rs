//! Makes proofs during one poll.

use std::task::Waker;

use tess_crypto::Hash;
use tess_protocol::Proof;
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::{PAGE_BYTES_MIN, READ_BYTES_MAX};
use tess_state::{Error, FORESEEN_KEYS, Foresight, PageLimits, Version};

use crate::workers::CertifiedVersion;

/// What may be proved in one poll, before the prover's thread sees to its sockets.
const TURN_BYTES: usize = 256 << 10;

/// A walk from the root to one key counts as this many bytes of proof, besides what it shows.
pub(super) const WALK_COST_BYTES: usize = 256;

/// The state that one poll proves from, and the work that has been done in it.
pub(super) struct Prover {
    /// `None` while no certified state is held.
    pub(super) newest: Option<CertifiedVersion>,
    pub(super) cost_bytes: usize,
    pub(super) waker: Waker,
    /// Kept only for its memory.
    pub(super) foresight: Foresight,
}

impl Prover {
    pub(super) fn is_turn_over(&self) -> bool {
        self.cost_bytes >= TURN_BYTES
    }

    /// `None` if the state is damaged. The state worker finds that at its next job.
    pub(super) fn prove(
        &mut self,
        at: &CertifiedVersion,
        ranges: &[KeyRange],
        bytes_max: usize,
    ) -> Option<Proof> {
        prove_with(Version::page, at, ranges, bytes_max).inspect(|proof| self.charge(proof, ranges)).ok()
    }

    /// The same for a read, unless that would wait for the disk.
    pub(super) fn prove_from_memory(
        &mut self,
        at: &CertifiedVersion,
        ranges: &[KeyRange],
    ) -> Result<Proof, Error> {
        prove_with(Version::page_from_memory, at, ranges, READ_BYTES_MAX)
            .inspect(|proof| self.charge(proof, ranges))
    }

    fn charge(&mut self, proof: &Proof, ranges: &[KeyRange]) {
        self.cost_bytes += proof.witness.len() + WALK_COST_BYTES * ranges.len().max(1);
    }

    /// For each range, a hash that stays the same only while the range does.
    pub(super) fn covering_hashes(
        &mut self,
        at: &CertifiedVersion,
        ranges: &[KeyRange],
    ) -> Option<Vec<Hash>> {
        self.cost_bytes += WALK_COST_BYTES;
        let cover = |range: &KeyRange| {
            let (hash, depth) = at.version.covering_hash(range.bounds()).ok()?;
            self.cost_bytes += 8 * depth;
            Some(hash)
        };
        ranges.iter().map(cover).collect()
    }

    /// Fetches the ways to the first few ranges into the processor's cache, all at once.
    pub(super) fn prefetch<'r>(&mut self, ranges: impl Iterator<Item = &'r KeyRange>) {
        let Some(newest) = &self.newest else { return };
        newest.version.prefetch(&mut self.foresight, |foresight| {
            ranges.take(FORESEEN_KEYS).for_each(|range| foresight.expect([&range.start]));
        });
    }
}

/// Proves the ranges through one of a version's ways to make a page.
pub(super) fn prove_with(
    page: impl FnOnce(&Version, &[(&[u8], &[u8])], PageLimits) -> Result<Vec<u8>, Error>,
    at: &CertifiedVersion,
    ranges: &[KeyRange],
    bytes_max: usize,
) -> Result<Proof, Error> {
    let bounds: Vec<_> = ranges.iter().map(KeyRange::bounds).collect();
    let is_enough = |range: usize, entries, bytes| ranges[range].limit.is_reached(entries, bytes);
    let limits = PageLimits { bytes_max, entry_bytes_min: PAGE_BYTES_MIN, is_enough: &is_enough };
    Ok(Proof { certificate: at.certificate, witness: page(&at.version, &bounds, limits)?.into() })
}
