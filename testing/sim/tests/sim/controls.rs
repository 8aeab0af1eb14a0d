//! A search that cannot fail proves nothing. With a rule broken on purpose, it must find the promise that rests on it.

use std::ops::ControlFlow;

use tess_sim::{
    Contest, Control, Evolution, Failpoint, Strategy, describe, has_gone_snapshots_first,
    has_only_dead_branches, search,
};

use crate::seeds::cores;
use crate::stories::SECOND;

fn assert_caught(control: Control, promise: &str) {
    assert_caught_among(0..2000, control, promise);
}

fn assert_caught_among(seeds: impl Iterator<Item = u64> + Send, control: Control, promise: &str) {
    let mut is_caught = false;
    search(seeds, Some(control), cores().min(4), |(_, result)| {
        is_caught = result.is_err_and(|finding| finding.message.starts_with(promise));
        if is_caught { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    assert!(is_caught, "no seed broke `{promise}` with {control:?}");
}

#[test]
fn a_lowered_quorum_is_caught() {
    assert_caught(Control::LoweredQuorum, "agreement:");
}

#[test]
fn finalizing_after_backing_a_rival_is_caught() {
    assert_caught(Control::NoFinalizationRule, "votes:");
}

/// Only a few seeds in a thousand show this, and every change of timing makes them others. These are seeds of the same
/// search, played as it would play them, but about one in ten shows it.
#[test]
fn voting_again_below_the_tip_after_a_snapshot_is_caught() {
    let seeds = (0..20_000_000).filter(|seed| has_only_dead_branches(*seed)).take(400);
    assert_caught_among(seeds, Control::SnapshotLowersMark, "votes:");
}

#[test]
fn voting_before_the_sync_is_caught() {
    assert_caught(Control::NoSyncBeforeVoting, "votes:");
}

#[test]
fn running_a_slice_twice_is_caught() {
    assert_caught(Control::NoDeduplication, "messages:");
}

#[test]
fn trusting_a_batch_because_it_was_finalized_is_caught() {
    assert_caught(Control::FinalizedBatchesUnchecked, "agreement:");
}

#[test]
fn leaving_blocks_unserved_in_the_log_is_caught() {
    assert_caught(Control::LogNotServed, "progress:");
}

/// The first 2,000 seeds have fifty that are played out, of which about four show this. These are fifty seeds of the same
/// search, played as it would play them, but about one in five shows it.
#[test]
fn letting_the_same_sources_take_every_request_for_a_snapshot_is_caught() {
    let seeds = (0..20_000_000).filter(|seed| has_gone_snapshots_first(*seed)).take(50);
    assert_caught_among(seeds, Control::SourcesDoNotTakeTurns, "progress:");
}

/// Starting from random strategies, the search must find one that keeps calls out, and that needs the fix to be gone.
///
/// Any change of timing sends a search another way, so one search can be lucky or unlucky. Most of five must succeed.
fn assert_found_by_the_search(failpoint: Failpoint) {
    let found = (0..5).filter(|seed| is_found_by_the_search(failpoint, *seed)).take(3).count();

    assert_eq!(found, 3, "too few searches found a strategy that made calls wait");
}

fn is_found_by_the_search(failpoint: Failpoint, seed: u64) -> bool {
    let template =
        Contest { nodes: 4, liars: 1, seed, failpoint: Some(failpoint), ..Contest::new(Strategy::HONEST) };
    let mut evolution = Evolution::new(template, cores().min(4));
    let worst = (0..10).map(|_| evolution.advance().clone()).find(|worst| worst.p99() > 3 * SECOND);
    let Some(worst) = worst else { return false };
    println!("after {} strategies: {}", evolution.tried(), describe(&worst.contest.strategy));

    assert!(worst.result.is_ok(), "{worst:?}");
    assert!(Contest { failpoint: None, ..worst.contest }.run().p99 < worst.p99() / 2);
    true
}

#[test]
fn the_search_finds_that_voters_do_not_ask_the_maker() {
    assert_found_by_the_search(Failpoint::MakerNotAsked);
}

#[test]
fn the_search_finds_that_liars_can_congest_a_tenant() {
    assert_found_by_the_search(Failpoint::UnboundedAcceptance);
}

#[test]
fn five_liars_are_caught() {
    assert_caught(Control::FiveLiars, "agreement:");
}
