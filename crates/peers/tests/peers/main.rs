//! Each mechanism alone, among twelve peers of which four may lie.

use std::time::Duration;

use tess_peers::{Fetcher, FirstTry, PeerHealth, RateLimiter};
use tess_protocol::{NodeIndex, NodeSet, Time};

const START: Time = Time(1_000_000_000);
const TIMEOUT: Duration = ms(50);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn nodes(indices: impl IntoIterator<Item = u8>) -> NodeSet {
    indices.into_iter().map(NodeIndex).collect()
}

#[test]
fn the_peer_that_failed_most_goes_last_until_time_forgives_it() {
    let mut health = PeerHealth::default();
    (0..100).for_each(|_| health.failed(START, NodeIndex(0)));
    health.failed(START, NodeIndex(1));

    assert_eq!(health.best_first(START, nodes(0..4), 1), [3, 2, 1, 0].map(NodeIndex));
    assert_eq!(health.suspects(START + ms(10_000)), nodes([0]));
    assert_eq!(health.suspects(START + ms(16_000)), NodeSet::EMPTY);
}

fn asked(fetcher: &mut Fetcher<u8>, now: Time, health: &mut PeerHealth) -> NodeSet {
    fetcher.poll(now, TIMEOUT, health).into_keys().collect()
}

#[test]
fn a_silent_first_choice_costs_one_timeout_and_only_once() {
    let (mut fetcher, mut health, liar) = (Fetcher::new(4), PeerHealth::default(), NodeIndex(7));
    fetcher.want(1, nodes(0..12), FirstTry::Peer(liar), START);

    assert_eq!(asked(&mut fetcher, START, &mut health), NodeSet::only(liar));
    assert_eq!(fetcher.deadline(), START + TIMEOUT);
    assert_eq!(asked(&mut fetcher, START + TIMEOUT, &mut health).without(liar).len(), 5);

    assert!(fetcher.done(&1));
    fetcher.want(2, nodes(0..12), FirstTry::Peer(liar), START + TIMEOUT);
    assert_eq!(asked(&mut fetcher, START + TIMEOUT, &mut health).without(liar).len(), 5);
}

#[test]
fn every_source_is_asked_within_three_tries_and_asking_never_stops() {
    let (mut fetcher, mut health) = (Fetcher::new(4), PeerHealth::default());
    fetcher.want(1, nodes(0..12), FirstTry::Several, START);

    for _ in 0..20 {
        let mut reached = NodeSet::EMPTY;
        for _ in 0..3 {
            let now = fetcher.deadline();
            reached = reached.union(asked(&mut fetcher, now, &mut health));
            assert!(fetcher.deadline() <= now + ms(1000));
        }
        assert_eq!(reached, nodes(0..12));
    }
}

#[test]
fn many_things_are_spread_over_the_healthy_sources() {
    let (mut fetcher, mut health) = (Fetcher::new(4), PeerHealth::default());
    health.failed(START, NodeIndex(0));
    (0..22).for_each(|key| fetcher.want(key, nodes(0..12), FirstTry::Any, START));

    let questions = fetcher.poll(START, TIMEOUT, &mut health);

    assert_eq!(questions.keys().copied().collect::<NodeSet>(), nodes(1..12));
    assert!(questions.values().all(|keys| keys.len() == 2));
}

#[test]
fn a_limiter_gives_its_burst_at_once_and_then_its_rate() {
    let mut limiter = RateLimiter::new(10_000_000, ms(100));
    let mut spend_all = |now| {
        let mut spent = 0;
        while limiter.allows(now) {
            limiter.spend(now, 5);
            spent += 5;
        }
        spent / 1000
    };

    assert_eq!(spend_all(START), 1000);
    assert_eq!(spend_all(START + ms(10)), 100);
    assert_eq!(spend_all(START + ms(60_000)), 1000);
}

#[test]
fn four_silent_sources_in_a_row_cost_four_timeouts_and_no_more() {
    let (mut fetcher, mut health) = (Fetcher::one_at_a_time(4), PeerHealth::default());
    fetcher.want(1, nodes(0..12), FirstTry::Any, START);

    for tries in 0..=4 {
        assert_eq!(fetcher.deadline(), START + TIMEOUT * tries);
        assert_eq!(asked(&mut fetcher, START + TIMEOUT * tries, &mut health).len(), 1);
    }
}
