//! How the disk's room is shared out.
//!
//! **`disk.space`.** The *spare* room is what is free, and what garbage takes. Garbage may come to 55% of the live data, but
//! to no more than half of the spare room, so a tight disk is cleaned harder. Old versions may take a third of the room that
//! the last checkpoint leaves. If garbage and what is unsaved pass three quarters of the spare room, execution waits while
//! the cleaner has work. Nothing reserves the last quarter, so large writes can still fill a disk (bug 4460).

use tess_disk::Disk;

/// Garbage may come to so much of the live data.
const GARBAGE_PERCENT: u64 = 55;
/// Cleaning is no longer paced at so much.
const URGENT_PERCENT: u64 = 80;
/// However tight the disk, garbage may be this fraction of the live data. Freeing a byte would otherwise cost ever more copies.
pub(super) const GARBAGE_DIVISOR_MAX: u64 = 8;
/// A round is due once the garbage may have grown by this fraction of the live data or of the spare room, and by so many bytes.
const ROUND_DIVISOR: u64 = 8;
const ROUND_BYTES_MIN: u64 = 64 << 10;

/// A disk that cannot tell is treated like one without a fixed size. Its writes will say if it has failed.
pub(super) fn free_bytes(disk: &dyn Disk) -> Option<u64> {
    disk.free_bytes().ok().flatten()
}

/// The sizes of a store's records in the present format, and of the free room.
#[derive(Clone, Copy)]
pub(super) struct Space {
    pub(super) live_bytes: u64,
    /// In the segments that are in use.
    pub(super) garbage_bytes: u64,
    /// Of the segments that go with the next manifest.
    pub(super) replaced_bytes: u64,
    /// Absent if the disk has no fixed size.
    pub(super) free_bytes: Option<u64>,
}

impl Space {
    pub(super) fn spare_bytes(self) -> u64 {
        self.free_bytes.map_or(u64::MAX, |free| free.saturating_add(self.garbage_bytes + self.replaced_bytes))
    }

    /// Whether the disk's size sets the limits, rather than that of the live data.
    pub(super) fn is_tight(self) -> bool {
        self.spare_bytes() / 2 < self.live_bytes / 100 * GARBAGE_PERCENT
    }

    /// What a round of cleaning leaves.
    pub(super) fn garbage_bytes_max(self) -> u64 {
        let usual = self.live_bytes * GARBAGE_PERCENT / 100;
        usual.min(self.spare_bytes() / 2).max(self.live_bytes / GARBAGE_DIVISOR_MAX)
    }

    /// The garbage that is to be freed without pacing.
    pub(super) fn excess_bytes(self) -> u64 {
        self.garbage_bytes.saturating_sub(self.garbage_bytes_max() * URGENT_PERCENT / GARBAGE_PERCENT)
    }

    /// `died_bytes` may have become garbage since the last round.
    pub(super) fn is_round_due(self, died_bytes: u64) -> bool {
        self.garbage_bytes > self.garbage_bytes_max()
            && died_bytes > ROUND_BYTES_MIN.max(self.live_bytes.min(self.spare_bytes()) / ROUND_DIVISOR)
    }

    /// Whether nothing more should be changed until garbage has been freed.
    pub(super) fn is_short(self, unsaved_bytes: u64) -> bool {
        self.free_bytes.is_some_and(|free| free.saturating_sub(unsaved_bytes) < self.spare_bytes() / 4)
    }

    /// What old versions may keep, if they now keep `held_bytes`.
    pub(super) fn held_bytes_max(self, held_bytes: u64) -> u64 {
        self.spare_bytes().saturating_add(held_bytes) / 3
    }
}
