//! Liars that work together must not make clients wait, or hold up finalization or block time.

use std::time::Duration;

use tess_sim::{Contest, Strategy};

use crate::stories::SECOND;

const P99_MAX: Duration = SECOND;

fn assert_harmless(contest: Contest) {
    for seed in 0..2 {
        let waits = Contest { seed, ..contest }.run();
        println!("seed {seed}: {waits:?}");
        assert!(waits.p99 <= P99_MAX, "calls wait");
        assert!(waits.longest_without_finalizing <= 2 * SECOND, "finalization pauses");
        assert!(waits.block_time_behind <= 2 * SECOND, "block time falls behind");
    }
}

#[test]
fn a_coalition_that_behaves_does_no_harm() {
    assert_harmless(Contest::new(Strategy::HONEST));
}

#[test]
fn four_liars_cannot_keep_calls_out() {
    assert_harmless(Contest::new(Strategy::CAPTURE));
}

#[test]
fn nor_can_one_liar_of_thirteen() {
    assert_harmless(Contest { liars: 1, ..Contest::new(Strategy::CAPTURE) });
}

#[test]
fn nor_can_one_liar_of_four() {
    assert_harmless(Contest { nodes: 4, liars: 1, ..Contest::new(Strategy::CAPTURE) });
}

#[test]
fn four_liars_cannot_stall_finalization() {
    assert_harmless(Contest::new(Strategy::STALL));
}

#[test]
fn four_liars_cannot_stop_block_time() {
    assert_harmless(Contest::new(Strategy::FREEZE));
}

#[test]
fn four_liars_cannot_hold_up_certificates_by_hiding_batches() {
    assert_harmless(Contest::new(Strategy::WITHHOLD));
}

#[test]
fn four_liars_cannot_get_honest_makers_ranked_last() {
    assert_harmless(Contest::new(Strategy::SLANDER));
}

#[test]
fn four_liars_cannot_slow_the_rounds_much() {
    assert_harmless(Contest::new(Strategy::DAWDLE));
}

/// Every block then takes as long as a full one does, so waits are long. But no call is left waiting.
#[test]
fn four_liars_cannot_starve_clients_by_filling_execution() {
    let waits = Contest::new(Strategy::FILL).run();
    assert!(waits.p99 <= 2 * SECOND, "{waits:?}");
}

#[test]
fn four_liars_that_pad_their_blocks_with_forgeries_lose_their_turns() {
    assert_harmless(Contest::new(Strategy::PAD));
}
