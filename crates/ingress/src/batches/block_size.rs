//! Rule `batches.large-blocks`. A subnet of the greatest width has larger blocks while its calls fill the usual ones.
//!
//! Only calls that have run count. So a liar cannot raise the limit by naming old batches. See journal/one-show.md.

use tess_protocol::Height;
use tess_protocol::limits::{BLOCK_BYTES_MAX, BLOCK_CALLS_MAX};
use tess_protocol::manager::Width;

use super::pool::Pool;

/// A maker waits so many heights after the first crowded block. Every voter that has room has executed that by then.
const LEAD_HEIGHTS: u64 = 8;
/// A maker goes on for so many heights after the last crowded block, and a voter for twice as many.
const LASTING_HEIGHTS: u64 = 32;

/// The most that a block's batches may add up to.
#[derive(Clone, Copy)]
pub(super) struct BlockSize {
    pub(super) bytes: usize,
    pub(super) calls: usize,
}

impl BlockSize {
    const USUAL: Self = Self { bytes: BLOCK_BYTES_MAX, calls: BLOCK_CALLS_MAX };
    pub(super) const LARGE: Self = Self { bytes: BLOCK_BYTES_MAX * 3 / 2, calls: BLOCK_CALLS_MAX * 3 / 2 };
}

/// Which executed blocks were *crowded*: they had outcomes for half of the usual limit.
#[derive(Default)]
pub(super) struct Crowding {
    /// Whether the subnet has the greatest width.
    is_widest: bool,
    executed: Height,
    /// The first and the last height of the latest run of them.
    run: Option<(Height, Height)>,
}

impl Crowding {
    pub(super) fn size_to_make(&self) -> BlockSize {
        self.size_if(|(first, last)| {
            self.executed.above(first) >= LEAD_HEIGHTS && self.executed.above(last) <= LASTING_HEIGHTS
        })
    }

    pub(super) fn size_to_accept(&self, height: Height) -> BlockSize {
        self.size_if(|(_, last)| height.above(last) <= 2 * LASTING_HEIGHTS)
    }

    /// The most that any honest node may accept, whichever blocks it has executed.
    pub(super) fn largest_size(&self) -> BlockSize {
        if self.is_widest || self.run.is_some() { BlockSize::LARGE } else { BlockSize::USUAL }
    }

    fn size_if(&self, is_large: impl FnOnce((Height, Height)) -> bool) -> BlockSize {
        if self.run.is_some_and(is_large) { BlockSize::LARGE } else { BlockSize::USUAL }
    }
}

impl Pool {
    /// Takes the width that the subnet states.
    pub fn set_width(&mut self, width: Width) {
        self.crowding.is_widest = width.cores == Width::CORES_MAX;
    }

    /// The most bytes that this node would now put in a block.
    pub fn block_bytes_max(&self) -> usize {
        self.crowding.size_to_make().bytes
    }

    /// Takes a block that has been executed, with the number of its outcomes.
    pub fn note_outcomes(&mut self, height: Height, outcomes: usize) {
        let Crowding { is_widest, executed, run } = &mut self.crowding;
        *executed = height;
        run.take_if(|(_, last)| height.above(*last) > 2 * LASTING_HEIGHTS);
        if *is_widest && outcomes >= BLOCK_CALLS_MAX / 2 {
            let earlier = run.filter(|(_, last)| height.above(*last) <= LASTING_HEIGHTS);
            *run = Some((earlier.map_or(height, |(first, _)| first), height));
        }
    }
}
