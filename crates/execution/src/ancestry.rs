//! Rule `catch-up.same-chain`. Writes the rows of [`tess_protocol::Ancestry`].

use tess_protocol::{Block, Incarnation, TimeGaps, keys};
use tess_routing::layout::Rows;
use tess_state::State;

/// A run of skip blocks may be executed in one step (rule `headers.skips` of docs/replica.md), so none of them is recorded.
pub(crate) fn record(state: &mut State, block: &Block) {
    if block.is_skip_block() {
        return;
    }
    let parent: Block = state.read(&keys::last_block()).unwrap_or_default();
    // The first block after a restore is its maker's first, however soon it comes.
    if record_incarnation(state, block) || TimeGaps::is_gap(parent.time, block.time) {
        let mut gaps: TimeGaps = state.read(&keys::time_gaps()).unwrap_or_default();
        gaps.push(parent.time, block.time);
        state.write(&keys::time_gaps(), &gaps);
    }
}

/// Returns whether this is the first block of its maker's incarnation.
fn record_incarnation(state: &mut State, block: &Block) -> bool {
    let Some(made) = Incarnation::of(block) else { return false };
    let before: Option<Incarnation> = state.read(&keys::latest_incarnation(block.maker));
    state.write(&keys::latest_incarnation(block.maker), &made);
    let ended = before.filter(|before| before.id != made.id);
    if let Some(ended) = ended {
        let key = keys::earlier_incarnations(block.maker);
        let mut earlier: Vec<Incarnation> = state.read(&key).unwrap_or_default();
        earlier.push(ended);
        earlier.drain(..earlier.len().saturating_sub(Incarnation::EARLIER_MAX));
        state.write(&key, &earlier);
    }
    before.is_none() || ended.is_some()
}

#[cfg(test)]
mod tests {
    use tess_protocol::{Ancestry, Height, Malformed, NodeIndex, Time};

    use super::*;

    /// All are of one date, so that no gap can tell anything.
    fn block(height: u64, maker: u8, incarnation: u64) -> Block {
        Block {
            height: Height(height),
            maker: NodeIndex(maker),
            incarnation: Time(incarnation),
            ..Block::default()
        }
    }

    fn ancestry(chain: &[Block]) -> Ancestry {
        let mut state = State::in_memory();
        chain.iter().for_each(|block| record(&mut state, block));
        Ancestry::read::<Malformed>(|key| Ok(state.get(key).map(<[u8]>::to_vec))).unwrap()
    }

    #[test]
    fn a_chain_lacks_what_an_incarnation_made_after_the_fork() {
        let chain = [block(1, 0, 7), block(2, 1, 7), block(3, 0, 7), block(4, 1, 5), block(5, 0, 5)];
        let ancestry = ancestry(&chain);

        assert!(!chain.iter().any(|block| ancestry.lacks(block)));
        for lost in [block(4, 0, 7), block(4, 1, 7), block(5, 1, 5), block(4, 2, 7), block(4, 0, 8)] {
            assert!(ancestry.lacks(&lost), "{lost:?}");
        }
    }

    #[test]
    fn a_maker_that_names_any_incarnations_neither_disowns_a_block_nor_hides_anothers() {
        let lies = (2..3000).map(|height| block(height, 1, height % 5));
        let chain = Vec::from_iter([block(1, 0, 7)].into_iter().chain(lies));
        let ancestry = ancestry(&chain);

        assert!(!chain.iter().any(|block| ancestry.lacks(block)));
        assert!(ancestry.lacks(&block(2, 0, 7)));
    }

    /// What is left of bugs 235 and 730. Blocks of version 13 or older name no incarnation.
    #[test]
    #[should_panic(expected = "bug 235")]
    fn a_chain_lacks_a_lost_block_of_an_older_version_though_the_clocks_were_set_back() {
        let lost = Block { time: Time(5), ..block(2, 1, 0) };
        let chain = [block(1, 0, 0), block(2, 0, 7), Block { time: Time(9), ..block(3, 0, 7) }];

        assert!(ancestry(&chain).lacks(&lost), "bug 235: the lost block passes for an ancestor");
    }

    /// What is left of bugs 235 and 730. A refresh asks this about each maker's last block in the backup.
    #[test]
    #[should_panic(expected = "bug 730")]
    fn a_chain_lacks_a_lost_block_however_often_its_maker_has_started_since() {
        let lost = Incarnation::of(&block(2, 0, 1)).unwrap();
        let lacks_after = |starts: usize| {
            let chain = Vec::from_iter((1..=starts as u64).map(|height| block(height, 0, height)));
            ancestry(&chain).lacks_block_of(NodeIndex(0), lost)
        };
        assert!(lacks_after(Incarnation::EARLIER_MAX));

        assert!(lacks_after(2 * Incarnation::EARLIER_MAX), "bug 730: the lost block passes for an ancestor");
    }
}
