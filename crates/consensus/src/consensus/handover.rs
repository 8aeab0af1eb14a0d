//! Rule `epoch.last-block`, and how the next epoch's consensus takes this one's place.
//!
//! **`epoch.last-block`.** Once a maker has executed the activation, it marks the block that it makes as
//! *last*, with the hash of the next epoch's configuration. A node votes for such a block once it has
//! executed the activation too, or f + 1 nodes have voted for it. The block is a stop, so `final.stop` and
//! `signer.stop` get it certified. The block, its certificate and that configuration are an *epoch change*.
//!
//! **`epoch.first-block`.** The next epoch begins with an empty child of the last block, which every node
//! builds for itself.
//!
//! **`epoch.first-rounds`.** Nothing can be finalized before an epoch's third round, so those three open
//! without waiting for the pace. In the first, newcomers count as silent (`making.turn`), and so does whoever
//! was silent before.

use tess_crypto::threshold::SecretShare;
use tess_protocol::{Block, BlockHash, Epoch, EpochEnd, Height, NextEpoch, Time};
use tess_signer::{Finalized, Signer};

use super::Consensus;
use crate::{Chain, Timing};

/// A new signer votes to finalize only in its third round.
const UNPACED_ROUNDS: u64 = 3;

impl Consensus {
    /// The epoch whose activation this node has executed, and for which enough members are ready. It makes a last block itself only
    /// once it `is_ready`.
    pub fn set_next_epoch(&mut self, next: Option<NextEpoch>, is_ready: bool) {
        self.next_epoch = next;
        self.is_ready_to_end = is_ready;
    }

    /// Whether the newest final block is of this committee's epoch. A snapshot can carry a node past the end of that.
    pub fn is_in_epoch(&self) -> bool {
        self.tree.root_block().epoch == self.epoch()
    }

    /// The newest final block with the votes that prove it, unless it is known only from a certificate.
    pub fn newest_final(&self) -> Option<Chain> {
        self.with_quorum(self.tree.root())
    }

    /// Goes on with the `signer` of a later epoch, from the `first` block of that epoch or from a later one that is final here.
    /// The old signer is dropped, and so are its votes that wait for the disk. What has been measured of the peers is kept.
    pub fn hand_over(
        &mut self,
        now: Time,
        signer: Signer,
        beacon_key: SecretShare,
        timing: Timing,
        first: (Block, Finalized),
    ) {
        let first_height = first.0.height;
        let base = if first.0.height > self.finalized() {
            first
        } else {
            (self.tree.root_block().clone(), self.root_proof)
        };
        let old = std::mem::replace(self, Self::new(signer, beacon_key, timing, base, Vec::new(), now));
        (self.clocks, self.pacemaker, self.makers, self.ended) =
            (old.clocks, old.pacemaker, old.makers, old.ended);
        (self.stop_at, self.first_heights) = (old.stop_at, old.first_heights);
        self.outbox.continue_from(&old.outbox);
        let replaced = old.committee.subnet().seats_replaced_by(&self.committee.subnet().members);
        self.first_of_epoch = Some(first_height);
        self.sync.continue_from(&old.sync, first_height, replaced);
        replaced.iter().for_each(|leaver| self.clocks.forget(now, leaver));
        for proof in old.evidence.into_values().filter(|proof| !replaced.contains(proof.maker())) {
            self.convict(proof);
        }
    }

    /// Rule `making.opens`. From an activation until this node is repaired in the next epoch, rounds go at the busy pace.
    pub(super) fn is_handing_over(&self) -> bool {
        self.next_epoch.is_some() || self.epoch() > Epoch::FIRST && !self.signer.is_repaired()
    }

    /// For a node that has started on the first block of its epoch, as all do after a change of release.
    pub fn set_first_of_epoch(&mut self, height: Height) {
        self.first_of_epoch = Some(height);
    }

    /// Rule `epoch.first-rounds`. Whether no block of this epoch could be finalized yet, so that calls wait for this round.
    pub(super) fn is_unpaced(&self) -> bool {
        self.first_of_epoch.is_some_and(|first| self.round() <= first.plus(UNPACED_ROUNDS))
    }

    /// For this node's own block.
    pub(super) fn end_after(&self, parent: &Block) -> EpochEnd {
        self.next_epoch
            .filter(|_| self.is_ready_to_end && !parent.end.is_reached())
            .map_or(parent.end.of_child(), EpochEnd::Last)
    }

    /// Whether this block ends the epoch, and neither this node nor an honest voter is known to have executed that activation.
    pub(super) fn ends_epoch_unordered(&self, hash: BlockHash) -> bool {
        matches!(self.candidate(hash).proposal.block.end, EpochEnd::Last(next) if self.next_epoch != Some(next))
            && !self.has_honest_voter(hash)
    }
}
