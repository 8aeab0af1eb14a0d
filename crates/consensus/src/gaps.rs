//! **`vote.outage`.** A skip block follows from its parent, so a series of them can be left out wherever a chain is kept or sent.
//! That leaves a *gap*, which whoever needs the blocks fills again.
//!
//! With 320 rounds unfinalized the subnet is in an *outage*. Nodes then make no blocks, and vote only for
//! skip blocks. At its turn, a maker that has not voted chooses a notarized parent by voting for its skip
//! block. Opinions do not count in these ranks. A node votes like the best-ranked maker whose turn has come,
//! and for any skip block that has f + 1 votes. `vote.skip` still applies.
//!
//! A node keeps only the last 64 skip blocks, and one notarization in 8,192 heights. It writes its marks and
//! the other notarizations to a *transient log*, where each replaces those before. That log is synced second,
//! so marks go there for as long as the newest notarization does.

use tess_protocol::{Block, Height};

/// With so many rounds unfinalized the subnet is in an *outage*, and only skip blocks are voted for.
pub(crate) const OUTAGE_ROUNDS: u64 = 320;
/// A node keeps one notarization in so many heights of an outage, so that no gap takes long to fill.
pub(crate) const WAYPOINT_HEIGHTS: u64 = 8192;
/// No node takes or sends a chain that spans more heights under one quorum.
pub(crate) const CHAIN_HEIGHTS_MAX: u64 = 4 * WAYPOINT_HEIGHTS;
/// No gap is made in a chain of so few blocks.
pub(crate) const WHOLE_BLOCKS_MAX: usize = 64;

/// How many blocks are left out between these.
pub(crate) fn missing(blocks: &[Block]) -> u64 {
    let gaps = blocks.windows(2).map(|pair| pair[1].height.above(pair[0].height.next()));
    gaps.fold(0, u64::saturating_add)
}

/// The skip blocks that descend from `base`, below `height`.
pub(crate) fn skip_blocks(base: &Block, height: Height) -> impl Iterator<Item = Block> + use<> {
    std::iter::successors(Some(base.skip_block()), |block| Some(block.skip_block()))
        .take(height.above(base.height.next()) as usize)
}

/// `blocks` with their gaps filled. Whether the result is a chain is for its hashes to show.
pub fn fill_gaps(blocks: Vec<Block>) -> Vec<Block> {
    let mut filled = Vec::with_capacity(blocks.len());
    for block in blocks {
        let skipped = filled.last().map(|base| skip_blocks(base, block.height));
        filled.extend(skipped.into_iter().flatten().chain([block]));
    }
    filled
}

/// `blocks` without the skip blocks between the first and the last.
pub(crate) fn leave_gaps(blocks: &[&Block]) -> Vec<Block> {
    let is_needed = |index, block: &Block| index == 0 || index + 1 == blocks.len() || !block.is_skip_block();
    let needed = blocks.iter().enumerate().filter(|(index, block)| is_needed(*index, block));
    needed.map(|(_, block)| (*block).clone()).collect()
}
