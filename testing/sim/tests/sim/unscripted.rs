//! The adversary that has no script.

use std::ops::{ControlFlow, Range};

use tess_sim::{Failpoint, Finding, Unscripted, search_unscripted};

use crate::seeds::cores;

fn first_finding(seeds: Range<u64>, unscripted: &Unscripted) -> Option<Finding> {
    let mut finding = None;
    search_unscripted(seeds, unscripted, cores(), |(_, result)| {
        finding = result.err();
        if finding.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    finding
}

#[test]
fn the_first_unscripted_seeds_keep_every_promise() {
    let finding = first_finding(0..30, &Unscripted::default());
    assert!(finding.is_none(), "{finding:#?}");
}

#[test]
fn it_finds_a_missing_finalization_rule() {
    let unscripted = Unscripted { failpoint: Some(Failpoint::NoFinalizationRule), ..Unscripted::default() };
    assert!(first_finding(0..10, &unscripted).is_some());
}

#[test]
fn one_unscripted_seed_gives_one_history() {
    let again = std::thread::spawn(|| Unscripted::default().trial(1)).join().unwrap();
    assert_eq!(Unscripted::default().trial(1), again);
}
