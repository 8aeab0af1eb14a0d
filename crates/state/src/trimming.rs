//! Giving back the memory of vacant slots and blocks, so that the budget bounds what the process has, and not only what is in use.
//!
//! As the cache turns from one kind of row to another, it needs more or fewer slots, and the slabs of some sizes are left with holes.
//! A *lap* of the table then moves leaves from the last slabs into those holes.

use crate::arena::Arena;
use crate::eviction::Evictable;
use crate::slots::NodeId;

/// Vacant memory up to this fraction of what is in use, or up to so many bytes, is not worth a lap.
const SLACK_DIVISOR: usize = 32;
const SLACK_BYTES_MIN: usize = 256 << 10;
/// Within the budget, memory is kept until it has lain vacant for a whole period of so many versions. Pins and checkpoints make the
/// need rise and fall, and a page that has been given back costs a fault.
const PERIOD_VERSIONS: u64 = 512;
/// A step of a lap passes so many slots, and one more for so many bytes that have been freed since the last.
const STEP_SLOTS: usize = 4096;
const BYTES_PER_SLOT: usize = 8;
/// The owner uses what it has freed again, which spares it the table's accounts. It keeps enough for two blocks like the last, within
/// the slack, or else so much. Beyond that it puts all back, and takes the lowest vacant memory instead.
const KEPT_BYTES_MIN: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Trimming {
    /// The next slot of the lap that is under way.
    hand: Option<NodeId>,
    /// The size of the nodes that the last commit made.
    pub(crate) committed_bytes: usize,
    /// What has been freed since the owner last counted its vacant memory, since the last step, and since the last lap.
    uncounted_bytes: usize,
    unstepped_bytes: usize,
    unlapped_bytes: usize,
    /// The number of this period, and whether the surplus has been worth a lap throughout it.
    period: u64,
    has_lain_vacant: bool,
}

impl Arena {
    /// For the owner. `bytes` may include what readers can still have.
    #[inline]
    pub(crate) fn note_freed(&mut self, bytes: usize) {
        self.trimming.uncounted_bytes += bytes;
        if self.trimming.uncounted_bytes >= KEPT_BYTES_MIN {
            let bytes = std::mem::take(&mut self.trimming.uncounted_bytes);
            self.trimming.unstepped_bytes += bytes;
            self.trimming.unlapped_bytes += bytes;
            let kept_bytes_max =
                (2 * self.trimming.committed_bytes).min(self.resident_bytes() / SLACK_DIVISOR);
            if self.vacant_bytes() >= kept_bytes_max {
                self.return_vacant();
            }
        }
    }

    /// Reads alone can turn the cache over, so not every step can wait for a commit.
    #[inline]
    pub(crate) fn trim_if_much_is_freed(&mut self) {
        if self.trimming.unstepped_bytes >= SLACK_BYTES_MIN && self.evictable == Evictable::All {
            self.trim();
        }
    }

    /// Takes a step of a lap, if one is under way or due. The working copy must have no changes.
    #[inline(never)]
    pub(crate) fn trim(&mut self) {
        let slots = STEP_SLOTS + std::mem::take(&mut self.trimming.unstepped_bytes) / BYTES_PER_SLOT;
        if self.is_lap_due() && self.trimming.hand.is_none() {
            self.slots.begin_lap();
            self.trimming.hand = Some(NodeId::FIRST);
        }
        let Some(hand) = self.trimming.hand else { return };
        self.reclaim();
        self.return_vacant();
        self.trimming.hand = self.slots.move_leaves_down(hand, slots);
        if self.trimming.hand.is_none() {
            self.give_back_vacant();
        }
    }

    fn is_lap_due(&mut self) -> bool {
        let (used_bytes, period) = (self.resident_bytes() + self.index_bytes, self.newest / PERIOD_VERSIONS);
        let slack_bytes = (used_bytes / SLACK_DIVISOR).max(SLACK_BYTES_MIN);
        let surplus_bytes = self.slots.surplus_bytes().saturating_sub(slack_bytes);
        let Trimming { has_lain_vacant, unlapped_bytes, period: last_period, .. } = &mut self.trimming;
        *has_lain_vacant &= surplus_bytes > 0;
        if std::mem::replace(last_period, period) != period && std::mem::replace(has_lain_vacant, true) {
            return true;
        }
        let room_bytes = self.budget_bytes.saturating_add(self.write_buffer_bytes).saturating_sub(used_bytes);
        // Slots cannot be moved, so a lap may leave a surplus. The next is then worthwhile only once more has been freed.
        *unlapped_bytes >= slack_bytes && surplus_bytes > room_bytes
    }

    /// Gives back all memory that no node or reader has.
    pub(crate) fn give_back_vacant(&mut self) {
        self.slots.end_era(None);
        self.reclaim();
        self.return_vacant();
        self.slots.give_back_vacant();
        self.trimming.unlapped_bytes = 0;
    }
}
