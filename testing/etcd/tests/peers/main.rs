//! The search and the load. The steps themselves are timed, so they are left to the benchmark.

use gatehouse_peers::{Load, Search};

/// The rates tried on a system that passes up to `capacity`.
fn rates(search: &mut Search, capacity: u32) -> Vec<u32> {
    let step = || search.next_rate().inspect(|rate| search.note(*rate, *rate <= capacity));
    std::iter::from_fn(step).collect()
}

#[test]
fn a_search_ends_within_a_tenth_of_the_capacity_from_above_or_below() {
    for capacity in [300, 7_500, 8_000, 190_000] {
        let tried = rates(&mut Search::from(8_000), capacity);
        let best = tried.iter().copied().filter(|rate| *rate <= capacity).max().unwrap();
        assert!(f64::from(best) * 1.1 > f64::from(capacity) && tried.len() <= 9, "{capacity}: {tried:?}");
    }
}

#[test]
fn a_search_gives_up_on_a_system_that_passes_nothing() {
    assert_eq!(rates(&mut Search::from(400), 0), [400, 200, 100]);
}

#[test]
fn a_second_way_gets_one_try_unless_it_does_better() {
    let mut first = Search::from(8_000);
    rates(&mut first, 9_000);

    assert_eq!(rates(&mut first.beyond(), 9_000).len(), 1);
    assert!(rates(&mut first.beyond(), 30_000).iter().any(|rate| (27_000..=30_000).contains(rate)));
}

#[test]
fn both_systems_get_the_same_holds_at_the_rate_asked() {
    let load = Load { calls_per_s: 10_000, seconds: 8 };

    assert!(load.holds().eq(load.holds()));
    assert!((99_000..101_000).contains(&load.holds().count()));
}
