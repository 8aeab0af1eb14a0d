//! **`streams.window`.** A congestion window for the slices in this node's blocks.
//!
//! A maker alone sends its slices to every peer, and loses its round if that takes too long. So each node has
//! a window, of 80 KiB at first.
//!
//! - When a block of this node's that left slices out is executed, the window doubles, or grows by half while
//!   it is under 80 KiB. It stops at 384 KiB, which reaches 12 peers within a rank delay at 480 Mbit/s.
//! - When a block that carried over 32 KiB loses, the window becomes half of what that carried, and at least
//!   32 KiB.
//! - What is over 80 KiB lasts only while it is used. It lapses once no block has taken a slice for 2 s. A
//!   block of this node's that left nothing out takes a quarter off, down to twice what it carried.
//!
//! A slice that does not fit waits for another maker, or for the window to grow. So calls go on even where a
//! single slice loses its round.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::limits::SLICE_BYTES_MAX;
use tess_protocol::{Height, Time};

use crate::message::SLICE_OVERHEAD_BYTES;

/// At 480 Mbit/s, this much reaches 12 peers within a rank delay. With more, every maker in turn would lose a round and be demoted.
pub(crate) const BYTES_MAX: usize = 384 << 10;
/// Any one slice fits.
const INITIAL_BYTES: usize = SLICE_BYTES_MAX + SLICE_OVERHEAD_BYTES;
/// So few bytes do not explain a lost round. The largest slices do not fit, so where even one of those loses its round, some blocks
/// carry calls alone.
const BYTES_MIN: usize = 32 << 10;
/// If no block takes a slice for so long, the streams are idle or the rounds are stuck. Either way the links may have changed.
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// How many bytes of slices this node's next block may carry.
///
/// A maker alone sends its slices to every peer, and loses its round if that takes too long. The bytes of a lost round still fill
/// the links, so sending as many again would lose the next round too.
pub(crate) struct SliceWindow {
    bytes: usize,
    /// This node's blocks at the heights that are not yet executed.
    made: BTreeMap<Height, Made>,
    /// When a block of any maker's last took a slice, unless the window has lapsed since.
    taken_at: Option<Time>,
}

/// What a block took of the slices that its maker held.
pub(crate) struct Made {
    pub(crate) bytes: usize,
    /// Whether some were left out for lack of room.
    pub(crate) is_full: bool,
}

impl Default for SliceWindow {
    fn default() -> Self {
        Self { bytes: INITIAL_BYTES, made: BTreeMap::new(), taken_at: None }
    }
}

impl SliceWindow {
    pub(crate) fn bytes(&mut self, now: Time) -> usize {
        self.lapse_after_pause(now);
        self.bytes
    }

    /// An executed block has taken a slice.
    pub(crate) fn note_taken(&mut self, now: Time) {
        self.lapse_after_pause(now);
        self.taken_at = Some(now);
    }

    fn lapse_after_pause(&mut self, now: Time) {
        if self.taken_at.take_if(|at| now >= *at + PAUSE_MAX).is_some() {
            self.bytes = self.bytes.min(INITIAL_BYTES);
        }
    }

    pub(crate) fn made(&mut self, height: Height, made: Made) {
        self.made.insert(height, made);
    }

    /// Narrows the window if a block of this node's lost at `height` or left most of it unused, and widens it if a full one won.
    pub(crate) fn executed(&mut self, height: Height, has_won: bool) {
        self.made = self.made.split_off(&height);
        let Some(made) = self.made.remove(&height) else { return };
        if has_won && made.is_full {
            // A maker has few turns to learn in. But only a loss takes the window below its first size, so there it grows with more care.
            let growth = if self.bytes < INITIAL_BYTES { self.bytes / 2 } else { self.bytes };
            self.bytes = (self.bytes + growth).min(BYTES_MAX);
        } else if !has_won && made.bytes > BYTES_MIN {
            self.bytes = (made.bytes / 2).clamp(BYTES_MIN, self.bytes);
        } else if has_won {
            self.bytes = (self.bytes * 3 / 4).max(2 * made.bytes).max(INITIAL_BYTES).min(self.bytes);
        }
    }
}
