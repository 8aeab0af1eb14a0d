//! Rule `streams.window`. A congestion window for the slices in this node's blocks.

use std::collections::BTreeMap;

use tess_protocol::Height;
use tess_protocol::limits::{PARCEL_BYTES_MAX, SLICE_BYTES_MAX};

use crate::message::SLICE_OVERHEAD_BYTES;

const BYTES_MAX: usize = 2 * PARCEL_BYTES_MAX;
/// Any one slice fits.
const INITIAL_BYTES: usize = SLICE_BYTES_MAX + SLICE_OVERHEAD_BYTES;
/// So few bytes do not explain a lost round. The largest slices do not fit, so where even one of those loses its round, some blocks
/// carry calls alone.
const BYTES_MIN: usize = 32 << 10;

/// How many bytes of slices this node's next block may carry.
///
/// A maker alone sends its slices to every peer, and loses its round if that takes too long. The bytes of a lost round still fill
/// the links, so sending as many again would lose the next round too.
pub(crate) struct SliceWindow {
    bytes: usize,
    /// This node's blocks at the heights that are not yet executed.
    made: BTreeMap<Height, Made>,
}

/// What a block took of the slices that its maker held.
pub(crate) struct Made {
    pub(crate) bytes: usize,
    /// Whether some were left out for lack of room.
    pub(crate) is_full: bool,
}

impl Default for SliceWindow {
    fn default() -> Self {
        Self { bytes: INITIAL_BYTES, made: BTreeMap::new() }
    }
}

impl SliceWindow {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn made(&mut self, height: Height, made: Made) {
        self.made.insert(height, made);
    }

    /// Narrows the window if a block of this node's lost at `height`, and widens it if a full one won.
    pub(crate) fn executed(&mut self, height: Height, has_won: bool) {
        self.made = self.made.split_off(&height);
        let Some(made) = self.made.remove(&height) else { return };
        if has_won && made.is_full {
            self.bytes = (self.bytes + self.bytes / 2).min(BYTES_MAX);
        } else if !has_won && made.bytes > BYTES_MIN {
            self.bytes = (made.bytes / 2).clamp(BYTES_MIN, self.bytes);
        }
    }
}
