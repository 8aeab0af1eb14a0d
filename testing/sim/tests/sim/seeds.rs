use std::ops::ControlFlow;
use std::thread::available_parallelism;

use tess_sim::{plain_trial, search, search_ordeals, search_uneven, trial};

/// Each of these once failed. A change to the mix of faults gives a seed another history, so what they found is also
/// told in `regressions.rs`.
const ONCE_FAILED: &[u64] = &[
    6, 11, 19, 22, 51, 65, 68, 82, 91, 98, 104, 109, 110, 128, 153, 175, 203, 221, 239, 263, 321, 338, 454,
    456, 459, 477, 481, 814, 1022, 1169, 1414, 1749, 1911, 2759, 2955, 3191, 5128, 9447, 4107780, 5201029,
    5202264, 5202657, 2101066, 6306948, 8205116, 8209717, 170500617,
];

pub(crate) fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

fn assert_pass(seeds: impl Iterator<Item = u64> + Send) {
    let mut findings = Vec::new();
    search(seeds, None, cores(), |(_, result)| {
        findings.extend(result.err());
        ControlFlow::Continue(())
    });
    assert!(findings.is_empty(), "replay with `cargo xtask sim --seeds 1 --first-seed SEED`: {findings:#?}");
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_pass(0..(10 * cores() as u64).clamp(30, 300));
}

#[test]
fn the_seeds_that_once_failed_keep_every_promise() {
    assert_pass(ONCE_FAILED.iter().copied());
}

#[test]
fn the_seeds_that_once_failed_keep_every_promise_without_handovers_or_widths_too() {
    let played = std::thread::scope(|scope| {
        let trials =
            Vec::from_iter(ONCE_FAILED.iter().map(|seed| (seed, scope.spawn(|| plain_trial(*seed)))));
        trials
            .into_iter()
            .filter_map(|(seed, it)| it.join().unwrap_or_else(|_| panic!("seed {seed}")))
            .count()
    });

    assert!(played > 0);
}

#[test]
fn one_seed_gives_one_history() {
    let (first, other) = (trial(1, None), trial(2, None));

    // On a new thread, which has nothing remembered of the first run.
    let again = std::thread::spawn(|| trial(1, None)).join().unwrap();

    assert_eq!(first, again);
    assert_ne!(first.digest, other.digest);
}

#[test]
fn subnets_of_any_size_with_nodes_at_different_distances_keep_every_promise() {
    let mut findings = Vec::new();
    search_uneven(0..12, cores().min(4), |(_, result)| {
        findings.extend(result.err());
        ControlFlow::Continue(())
    });
    assert!(
        findings.is_empty(),
        "replay with `cargo xtask sim --uneven --seeds 1 --first-seed SEED`: {findings:#?}"
    );
}

#[test]
fn subnets_that_are_struck_in_the_middle_of_their_recoveries_keep_every_promise() {
    let mut findings = Vec::new();
    search_ordeals(0..10, cores().min(4), |(_, result)| {
        findings.extend(result.err());
        ControlFlow::Continue(())
    });
    assert!(
        findings.is_empty(),
        "replay with `cargo xtask sim --ordeals --seeds 1 --first-seed SEED`: {findings:#?}"
    );
}
