//! Liars that work together must not make clients wait, or hold up finalization or block time.

use std::time::Duration;

use tess_liar::{Audience, Calls, Contents, OwnPayload, Victims};
use tess_sim::{Contest, Strategy, Waits};

use crate::stories::SECOND;

const P99_MAX: Duration = SECOND;

fn assert_harmless(contest: Contest) -> [Waits; 2] {
    let honest = usize::from(contest.nodes - contest.liars);
    [0, 1].map(|seed| {
        let waits = Contest { seed, ..contest }.run();
        println!("seed {seed}: {waits:?}");
        assert!(waits.p99 <= P99_MAX, "calls wait");
        assert!(waits.longest_without_finalizing <= 2 * SECOND, "finalization pauses");
        assert!(waits.block_time_behind <= 2 * SECOND, "block time falls behind");
        assert!(waits.bytes_served <= 2 * waits.bytes_needed.max(1 << 20), "fetches multiply their bytes");
        assert!(waits.bytes_served <= honest * waits.bytes_named, "batches that no block names are served");
        waits
    })
}

#[test]
fn a_coalition_that_behaves_does_no_harm() {
    assert_harmless(Contest::new(Strategy::HONEST));
}

#[test]
fn four_liars_cannot_keep_calls_out() {
    assert_harmless(Contest::new(Strategy::CAPTURE));
}

/// A block names only one batch that is larger than a share, but one of this size from every liar.
#[test]
fn four_liars_cannot_keep_calls_out_with_batches_that_just_fit_in_their_shares() {
    for mut strategy in [Strategy::CAPTURE, Strategy::WITHHOLD, Strategy::FILL] {
        strategy.contents.count = 460;
        assert_harmless(Contest { duration: 5 * SECOND, ..Contest::new(strategy) });
    }
}

#[test]
fn one_liar_of_thirteen_cannot_keep_calls_out() {
    assert_harmless(Contest { liars: 1, ..Contest::new(Strategy::CAPTURE) });
}

#[test]
fn one_liar_of_four_cannot_keep_calls_out() {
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

#[test]
fn four_liars_cannot_starve_clients_by_filling_execution() {
    assert_harmless(Contest::new(Strategy::FILL));
}

#[test]
fn four_liars_cannot_starve_clients_by_filling_links_and_blocks() {
    assert_harmless(Contest::new(Strategy::STUFF));
}

#[test]
fn four_liars_cannot_starve_clients_by_having_every_maker_serve_large_batches() {
    assert_harmless(Contest::new(Strategy::CHOKE));
}

#[test]
fn four_liars_cannot_starve_the_launch_by_taking_all_of_a_blocks_places() {
    assert_harmless(Contest { calls_per_s: 7_500, duration: 3 * SECOND, ..Contest::new(Strategy::CRUMBS) });
}

#[test]
fn four_liars_cannot_keep_a_large_batch_waiting() {
    assert_harmless(Contest { has_large_calls: true, ..Contest::new(Strategy::CENSOR) });
}

#[test]
fn a_liar_cannot_fill_the_verifiers_queues_while_no_client_calls() {
    assert_harmless(Contest { liars: 1, quiet: 10 * SECOND, ..Contest::new(Strategy::CLOG) });
}

#[test]
fn four_liars_cannot_make_honest_nodes_flood_each_other() {
    let usual = Contest::new(Strategy::BULK);
    let copies_max = usize::from(usual.nodes - usual.liars) - 1;
    for waits in [usual, Contest { link_mbit_s: 200, ..usual }].into_iter().flat_map(assert_harmless) {
        assert!(
            waits.bytes_served <= copies_max * waits.bytes_finalized.max(1 << 20),
            "most of what is served is wasted"
        );
    }
}

/// The search found this. Calls waited over a second while a flood could push out a batch that a quorum had acknowledged.
#[test]
fn liars_cause_no_flood_by_sending_the_largest_batches_faster_than_blocks_take_them() {
    let (contents, payload) =
        (Contents { calls: Calls::Large, count: 64 }, OwnPayload::MadeUp(Audience::All));
    let strategy =
        Strategy { votes_on_sight: true, victims: Victims::Slowest, contents, payload, ..Strategy::CHOKE };
    assert_harmless(Contest { duration: 5 * SECOND, ..Contest::new(strategy) });
}

#[test]
fn four_liars_that_pad_their_blocks_with_forgeries_lose_their_turns() {
    assert_harmless(Contest::new(Strategy::PAD));
}
