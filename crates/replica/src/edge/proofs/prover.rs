//! Makes proofs, on the sockets' thread or on the pool, and counts their cost.

use tess_crypto::Hash;
use tess_protocol::Proof;
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::PAGE_BYTES_MIN;
use tess_state::{Error, PREFETCHED_KEYS, PageLimits, PathPrefetcher};

use crate::workers::CertifiedVersion;

/// What may be proved in one poll, before the prover's thread sees to its sockets.
const TURN_BYTES: usize = 256 << 10;
/// A walk from the root to one key counts as this many bytes of proof, besides what it shows.
const WALK_COST_BYTES: usize = 256;
/// So does a try that ends at a cold node.
const COLD_TRY_COST_BYTES: usize = 2 << 10;

/// The state that one poll proves from, and the work that has been done in it.
///
/// A proof fails if the state is damaged, which the state worker finds at its next job, or if it may not wait for the disk.
#[derive(Default)]
pub(super) struct Prover {
    /// `None` while no certified state is held.
    pub(super) newest: Option<CertifiedVersion>,
    pub(super) cost_bytes: usize,
    /// Kept only for its memory.
    pub(super) prefetcher: PathPrefetcher,
}

impl Prover {
    pub(super) fn is_turn_over(&self) -> bool {
        self.cost_bytes >= TURN_BYTES
    }

    pub(super) fn prove(
        &mut self,
        at: &CertifiedVersion,
        ranges: &[KeyRange],
        bytes_max: usize,
    ) -> Result<Proof, Error> {
        let bounds: Vec<_> = ranges.iter().map(KeyRange::bounds).collect();
        let is_enough = |range: usize, entries, bytes| ranges[range].limit.is_reached(entries, bytes);
        let limits = PageLimits {
            is_backwards: &|range| ranges[range].limit.is_backwards,
            bytes_max,
            entry_bytes_min: PAGE_BYTES_MIN,
            is_enough: &is_enough,
        };
        let witness = at.version.page(&bounds, limits);
        self.cost_bytes +=
            witness.as_ref().map_or(COLD_TRY_COST_BYTES, Vec::len) + WALK_COST_BYTES * ranges.len().max(1);
        Ok(Proof { certificate: at.certificate, witness: witness?.into() })
    }

    /// For each range, a hash that stays the same only while the range does.
    pub(super) fn covering_hashes(
        &mut self,
        at: &CertifiedVersion,
        ranges: &[KeyRange],
    ) -> Result<Vec<Hash>, Error> {
        self.cost_bytes += WALK_COST_BYTES;
        let cover = |range: &KeyRange| {
            let (hash, depth) = at.version.covering_hash(range.bounds())?;
            self.cost_bytes += 8 * depth;
            Ok(hash)
        };
        ranges.iter().map(cover).collect()
    }

    /// Fetches the ways to the first few ranges into the processor's cache, all at once.
    pub(super) fn prefetch<'r>(&mut self, ranges: impl Iterator<Item = &'r KeyRange>) {
        let Some(newest) = &self.newest else { return };
        newest.version.prefetch(&mut self.prefetcher, |prefetcher| {
            ranges.take(PREFETCHED_KEYS).for_each(|range| prefetcher.expect([&range.start]));
        });
    }
}
