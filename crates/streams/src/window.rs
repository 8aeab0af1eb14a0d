//! Rule `streams.window`. A congestion window for the slices in this node's blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::limits::{PARCEL_BYTES_MAX, SLICE_BYTES_MAX};
use tess_protocol::{Height, Time};

use crate::message::SLICE_OVERHEAD_BYTES;

const BYTES_MAX: usize = 2 * PARCEL_BYTES_MAX;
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
 pub(crate) is_short: bool, pub(crate) at: Time, pub(crate) spare: Option<f64>,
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

    pub(crate) fn notarized(&mut self, now: Time, height: Height, budget: Duration) {
        for (h, m) in self.made.range_mut(..=height) { if m.spare.is_none() { m.spare = Some(budget.div_duration_f64(now.since(m.at))); if crate::opt('T') { println!("{} 1/x TOOK h{} {}kB {:?} of {:?}", now.0/1000%1000000, h.0, m.bytes/1000, now.since(m.at), budget); } } }
    }
    pub(crate) fn made(&mut self, height: Height, made: Made) {
        self.made.insert(height, made);
    }

    /// Narrows the window if a block of this node's lost at `height` or left most of it unused, and widens it if a full one won.
    pub(crate) fn executed(&mut self, height: Height, has_won: bool) {
        self.made = self.made.split_off(&height);
        let Some(made) = self.made.remove(&height) else { return };
        if has_won && made.is_full {
            let f = if crate::opt('t') { made.spare.unwrap_or(1.0).clamp(1.0, 3.0) } else if crate::opt('D') { 3.0 } else if crate::opt('d') { 2.0 } else { 1.5 };
            self.bytes = ((self.bytes as f64 * f) as usize).min(if crate::opt('m') { 384 << 10 } else if crate::opt('M') { 280 << 10 } else { BYTES_MAX });
        } else if !has_won && made.bytes > BYTES_MIN {
            self.bytes = (made.bytes / 2).clamp(BYTES_MIN, self.bytes);
        } else if has_won && !(made.is_short && crate::opt('k')) {
            self.bytes = (self.bytes * 3 / 4).max(2 * made.bytes).max(INITIAL_BYTES).min(self.bytes);
        }
    }
}
