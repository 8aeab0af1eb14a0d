//! **`restore.suspected`.** Tells whether the chain may have lost blocks, which its state alone cannot show.
//!
//! A block names the height since which its maker's data folder has followed the chain. A restore is
//! suspected from a block whose named height is above the height at which the last suspicion ended, until a
//! block whose named height is not. So a new disk or a liar causes suspicion until another maker's block, and
//! a restore of all nodes causes it until `end_restore`.

use tess_protocol::{Block, Height, Incarnation, keys};

use crate::BlockContext;
use crate::layout::Rows;

impl BlockContext {
    /// A maker whose disk has followed the chain since the last suspicion ended shows that nothing has been lost since then.
    /// To be called before any message runs.
    pub fn judge_maker(&mut self, block: &Block) {
        if Incarnation::of(block).is_none() {
            return;
        }
        let is_new = block.maker_since > Height::GENESIS
            && block.maker_since > self.state.read(&keys::cleared_restore()).unwrap_or_default();
        if !is_new {
            self.clear_restore();
        } else if !std::mem::replace(&mut self.router.suspects_restore, true) {
            self.state.put(&keys::suspected_restore(), &[]);
        }
    }

    pub fn suspects_restore(&self) -> bool {
        self.router.suspects_restore
    }

    /// Returns whether a restore was suspected.
    pub fn clear_restore(&mut self) -> bool {
        let was_suspected = std::mem::take(&mut self.router.suspects_restore);
        if was_suspected {
            let height = self.height();
            self.state.delete(&keys::suspected_restore());
            self.state.write(&keys::cleared_restore(), &height);
        }
        was_suspected
    }
}
