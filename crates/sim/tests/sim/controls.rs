//! A search that cannot fail proves nothing. With a rule broken on purpose, it must find the promise that rests on it.

use std::ops::ControlFlow;

use tess_sim::{Control, search};

use crate::seeds::cores;

fn assert_caught(control: Control, promise: &str) {
    let mut is_caught = false;
    search(0..2000, Some(control), cores().min(4), |(_, result)| {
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

#[test]
fn voting_before_the_sync_is_caught() {
    assert_caught(Control::NoSyncBeforeVoting, "votes:");
}

#[test]
fn running_a_slice_twice_is_caught() {
    assert_caught(Control::NoDeduplication, "messages:");
}

#[test]
fn five_liars_are_caught() {
    assert_caught(Control::FiveLiars, "agreement:");
}
