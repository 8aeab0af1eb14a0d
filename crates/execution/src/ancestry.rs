//! Rule `catch-up.same-chain`. Writes the rows of [`tess_protocol::Ancestry`].

use tess_protocol::{Block, Incarnation, TimeGaps, keys};
use tess_routing::layout::Rows;
use tess_state::State;

/// A run of skip blocks may be executed in one step (rule `headers.skips`), so none of them is recorded.
pub(crate) fn record(state: &mut State, block: &Block) {
    if block.is_skip_block() {
        return;
    }
    let parent: Block = state.read(&keys::last_block()).unwrap_or_default();
    // The first block after a restore is its maker's first, however soon it comes.
    let has_skipped = block.epoch > parent.epoch && !parent.end.is_reached();
    if record_incarnation(state, block) || has_skipped || TimeGaps::is_gap(parent.time, block.time) {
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
    use tess_protocol::{Ancestry, Height, Malformed, NodeIndex, Presence, Time};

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

    /// Whether `chain` has all of `held`, in a subnet of four.
    fn presence(chain: &[Block], held: &[Block]) -> Presence {
        ancestry(chain).presence_of_chain(&Vec::from_iter(ancestry(held).latest()), 1)
    }

    /// Bug 235. Blocks of version 13 or older name no incarnation.
    #[test]
    fn a_lost_block_of_an_older_version_passes_for_no_ancestor_though_the_clocks_were_set_back() {
        let held = [block(1, 0, 0), Block { time: Time(5), ..block(2, 1, 0) }];
        let chain = [block(1, 0, 0), block(2, 0, 7), Block { time: Time(9), ..block(3, 0, 7) }];

        assert_eq!(presence(&chain, &held), Presence::Unknown);
        assert_eq!(presence(&chain, &chain[..2]), Presence::Present);
    }

    /// Bugs 235 and 730.
    #[test]
    fn a_lost_block_passes_for_no_ancestor_however_often_its_maker_has_started_since() {
        let held = [block(1, 0, 1), block(2, 0, 1)];
        let after = |starts: usize| {
            presence(&Vec::from_iter((1..=starts as u64).map(|height| block(height, 0, height))), &held)
        };

        assert_eq!(after(Incarnation::EARLIER_MAX), Presence::Absent);
        assert_eq!(after(2 * Incarnation::EARLIER_MAX), Presence::Unknown);
    }

    #[test]
    fn a_liars_forgotten_block_is_proven_by_over_f_makers_that_went_on_past_it() {
        let held = [block(1, 0, 7), block(2, 1, 7), block(3, 3, 7)];
        let after = |next: [Block; 2]| {
            let lies = (6..3000).map(|height| block(height, 3, height + 10));
            presence(&Vec::from_iter(held.iter().cloned().chain(next).chain(lies)), &held)
        };

        assert_eq!(after([block(4, 0, 7), block(5, 1, 7)]), Presence::Present);
        assert_eq!(after([block(4, 0, 7), block(5, 1, 8)]), Presence::Unknown);
    }
}
