//! How the disk's room is shared out.
//!
//! **`disk.space`.** The *spare* room is what is free, and what garbage takes. Garbage may come to 55% of the live data, but
//! to no more than half of the spare room, so a tight disk is cleaned harder. What is unsaved, and what has been logged since
//! the last checkpoint, even for blocks that lost, is *pending*. The disk is *short* once less is free than three times that, or than that and a
//! quarter of the spare room.
//!
//! A block writes only to memory, so no bound on its size is needed. While the disk is short, execution waits, with no
//! overdraft, and one thing is done at a time: the cleaner frees all that it may, then the oldest certified state that is
//! unsaved is written, and so on. Execution goes on once neither has anything to do, so it never waits for good.
//!
//! Old states may take a third of the room that the last checkpoint leaves. Beyond that, leases and retained heights end, and
//! pins go with the log that is kept for them. Beyond two thirds none is spared. An old state that does not fit is not
//! spilled. If what is pending may not fit at all, no old state is kept, and next to no garbage.
//!
//! Once less is free than three times what is pending, a download keeps only the partial trie that it is filling in, unless it
//! repairs a damaged state from a root that few peers hold. What else a node keeps while it is behind may take half of what is
//! free (`snapshot.consensus-ahead`, `flow.disk`). On a short disk, a manifest that gives up partial tries is followed by a round of cleaning.

use tess_disk::Disk;

use super::Store;
use crate::State;

/// Garbage may come to so much of the live data.
const GARBAGE_PERCENT: u64 = 55;
/// Cleaning is no longer paced at so much.
const URGENT_PERCENT: u64 = 80;
/// On a tight disk too, garbage may be this fraction of the live data. Freeing a byte would otherwise cost ever more copies.
pub(super) const GARBAGE_DIVISOR_MAX: u64 = 8;
/// The same when what is pending [overflows](Space::overflows).
const LAST_GARBAGE_DIVISOR: u64 = 32;
/// A round is due once the garbage may have grown by this fraction of the live data or of the spare room, and by so many bytes.
const ROUND_DIVISOR: u64 = 8;
/// The same fraction of the spare room while the disk is short.
const SHORT_ROUND_DIVISOR: u64 = 32;
const ROUND_BYTES_MIN: u64 = 64 << 10;
/// A short disk calls for a checkpoint once this fraction of the spare room is pending.
const CHECKPOINT_DIVISOR: u64 = 16;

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
    pub(super) pending_bytes: u64,
    /// Absent if the disk has no fixed size.
    pub(super) free_bytes: Option<u64>,
}

impl Space {
    pub(super) fn spare_bytes(self) -> u64 {
        self.free_bytes.map_or(u64::MAX, |free| free.saturating_add(self.garbage_bytes + self.replaced_bytes))
    }

    /// What garbage may take of the spare room, if what is pending is to fit.
    fn garbage_room_bytes(self) -> u64 {
        (self.spare_bytes() / 2).min((self.spare_bytes() / 4 * 3).saturating_sub(self.pending_bytes))
    }

    /// Whether the disk's size sets the limits, rather than that of the live data.
    pub(super) fn is_tight(self) -> bool {
        self.garbage_room_bytes() < self.live_bytes / 100 * GARBAGE_PERCENT
    }

    /// What a round of cleaning leaves.
    pub(super) fn garbage_bytes_max(self) -> u64 {
        let usual = self.live_bytes * GARBAGE_PERCENT / 100;
        let divisor = if self.overflows() { LAST_GARBAGE_DIVISOR } else { GARBAGE_DIVISOR_MAX };
        usual.min(self.garbage_room_bytes()).max(self.live_bytes / divisor)
    }

    /// The garbage that is to be freed without pacing.
    pub(super) fn excess_bytes(self) -> u64 {
        self.garbage_bytes.saturating_sub(self.garbage_bytes_max() * URGENT_PERCENT / GARBAGE_PERCENT)
    }

    /// `died_bytes` may have become garbage since the last round.
    pub(super) fn is_round_due(self, died_bytes: u64) -> bool {
        let due_bytes = match self.is_short() {
            true => self.spare_bytes() / SHORT_ROUND_DIVISOR,
            false => self.live_bytes.min(self.spare_bytes()) / ROUND_DIVISOR,
        };
        self.garbage_bytes > self.garbage_bytes_max() && died_bytes > ROUND_BYTES_MIN.max(due_bytes)
    }

    /// Whether what is pending, and so many bytes more, would leave a quarter of the spare room free.
    pub(super) fn fits(self, more_bytes: u64) -> bool {
        self.free_bytes.is_none_or(|free| free >= self.pending_bytes + more_bytes + self.spare_bytes() / 4)
    }

    /// Whether nothing more should be changed until garbage has been freed, and what is pending has been saved.
    pub(super) fn is_short(self) -> bool {
        !self.fits(0) || self.is_nearly_full()
    }

    fn is_nearly_full(self) -> bool {
        self.free_bytes.is_some_and(|free| free < 3 * self.pending_bytes)
    }

    /// Whether writing what is pending might fill the disk, so that all room must be freed whatever that costs.
    pub(super) fn overflows(self) -> bool {
        self.free_bytes.is_some_and(|free| free + self.replaced_bytes < self.pending_bytes / 2 * 3)
    }

    pub(super) fn is_checkpoint_due(self) -> bool {
        self.is_short() && self.pending_bytes > self.spare_bytes() / CHECKPOINT_DIVISOR
    }
}

impl State {
    pub(super) fn space(&self) -> Space {
        let (store, live_bytes) = (self.store.as_ref(), self.estimated_live_bytes());
        Space {
            live_bytes,
            garbage_bytes: self.trie.segments.bytes().saturating_sub(live_bytes),
            replaced_bytes: store.iter().flat_map(|it| &it.cleaner.replaced).map(|(_, bytes)| bytes).sum(),
            pending_bytes: self.trie.nodes.unsaved_bytes as u64 + store.map_or(0, |it| it.logged_bytes),
            free_bytes: store.and_then(|store| store.free_bytes),
        }
    }

    /// To be called after each commit, with the bytes that a log on the same disk has taken for it. Only a checkpoint can free those.
    pub fn note_logged(&mut self, bytes: usize) {
        self.store.iter_mut().for_each(|store| store.logged_bytes += bytes as u64);
        if self.space().overflows() {
            self.publish_old_disk_bytes();
        }
    }

    pub fn is_short_of_room(&self) -> bool {
        self.space().is_short()
    }

    pub(crate) fn is_nearly_out_of_room(&self) -> bool {
        self.space().is_nearly_full()
    }

    /// Whether no write should begin, since the disk is short and the cleaner is about to relieve it.
    pub fn awaits_room(&self) -> bool {
        self.is_short_of_room() && (self.has_cleaning_to_do() || self.needs_replaced_room())
    }

    /// Whether a checkpoint should begin, before more is pending than the disk can take.
    pub fn needs_checkpoint_for_room(&self) -> bool {
        let is_later = |store: &Store| self.newest.as_ref().is_some_and(|it| it.height() > store.floor);
        self.space().is_checkpoint_due() && self.store.as_ref().is_some_and(is_later)
    }

    /// Whether [a manifest](Self::release_files) should be written at once. Only that frees the files that cleaning has replaced, and
    /// lets the cleaner at those that spills have written.
    pub fn needs_replaced_room(&self) -> bool {
        let (space, appended_bytes) = (self.space(), self.trie.segments.appended_bytes);
        let has_spills = self.store.as_ref().is_some_and(|it| it.manifest.appended_bytes != appended_bytes);
        (space.replaced_bytes > 0 && !space.fits(space.replaced_bytes))
            || ((space.replaced_bytes > 0 || has_spills) && space.is_short())
    }

    /// It holds only while a step or a write is owed whose end may change it, so it never holds for good.
    pub(super) fn has_outrun_disk(&self) -> bool {
        self.awaits_room() || (self.is_checkpointing() && self.is_short_of_room())
    }
}
