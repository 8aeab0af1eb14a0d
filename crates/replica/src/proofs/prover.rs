//! Makes proofs during one turn with the state.

use tess_crypto::Hash;
use tess_protocol::Proof;
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::PAGE_BYTES_MIN;
use tess_state::FORESEEN_KEYS;

use crate::workers::{CertifiedVersion, StateTurn};

/// A walk from the root to one key counts as this many bytes of proof, besides what it shows.
const WALK_COST_BYTES: usize = 256;

/// A turn with the state, and the work that has been done in it.
pub(super) struct Prover<'a> {
    pub(super) turn: StateTurn<'a>,
    /// `None` while no certified state is held.
    pub(super) newest: Option<CertifiedVersion>,
    pub(super) cost_bytes: usize,
}

impl Prover<'_> {
    pub(super) fn is_turn_over(&self) -> bool {
        self.turn.is_over(self.cost_bytes)
    }

    /// `None` if the state is not held or has failed. The state worker finds a failure at its next job.
    pub(super) fn prove(
        &mut self,
        at: &CertifiedVersion,
        ranges: &[KeyRange],
        bytes_max: usize,
    ) -> Option<Proof> {
        let bounds: Vec<_> = ranges.iter().map(KeyRange::bounds).collect();
        let is_enough = |range: usize, entries, bytes| ranges[range].limit.is_reached(entries, bytes);
        let witness = at.version.page(&bounds, bytes_max, PAGE_BYTES_MIN, &is_enough).ok()?;
        self.cost_bytes += witness.len() + WALK_COST_BYTES * ranges.len().max(1);
        Some(Proof { certificate: at.certificate, witness: witness.into() })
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
        newest.version.prefetch(|foresight| {
            ranges.take(FORESEEN_KEYS).for_each(|range| foresight.expect([&range.start]));
        });
    }
}
