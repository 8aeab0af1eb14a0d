use tess_protocol::api::{Rejection, Request};

use crate::model::{ALL, Manner, Model, ms, user};

#[test]
fn a_subscription_leaves_a_replica_that_dies_goes_silent_lies_or_repeats_an_old_state() {
    let stuck = Manner::StuckAt(tess_protocol::Height(5));
    for fault in
        [Manner::Dead, Manner::Paused, Manner::Corrupts, Manner::Rejects(Rejection::Unavailable), stuck]
    {
        let mut model = Model::new();
        let (_subscription, heights) = model.subscribe(&user(1));
        model.run(ms(450));

        model.make([model.last_asked()], fault.clone());
        model.run(ms(5000));

        let heights = heights.lock().unwrap();
        assert!(
            heights.is_sorted() && heights.last().unwrap().next() >= model.chain.height(),
            "{fault:?}: {heights:?}"
        );
    }
}

#[test]
fn a_healthy_subscription_stays_where_it_is_until_it_is_dropped() {
    let mut model = Model::new();
    let (subscription, _) = model.subscribe(&user(1));
    model.run(ms(10_000));
    drop(subscription);
    model.run(ms(10_000));

    assert!(
        matches!(&model.sent[..], [(first, Request::Subscribe(..)), (last, Request::Unsubscribe(_))] if first == last)
    );
}

#[test]
fn a_subscription_gets_updates_from_replicas_that_are_two_seconds_away() {
    let mut model = Model::new();
    model.make(ALL, Manner::Far);
    let (_subscription, heights) = model.subscribe(&user(1));
    model.run(ms(10_000));
    let before = heights.lock().unwrap().len();
    model.run(ms(10_000));

    assert!(heights.lock().unwrap().len() >= before + 90, "{heights:?}");
}

/// Bug 80.
#[test]
fn a_subscription_settles_at_one_replica_though_all_are_further_away_than_its_longest_wait() {
    let mut model = Model::new();
    model.make(ALL, Manner::VeryFar);
    let (_subscription, heights) = model.subscribe(&user(1));
    model.run(ms(1));
    model.make([model.last_asked()], Manner::Paused);
    model.run(ms(20_000));
    let moves =
        |model: &Model| model.sent.iter().filter(|(_, it)| matches!(it, Request::Subscribe(..))).count();
    let (updates, moves_before) = (heights.lock().unwrap().len(), moves(&model));

    model.run(ms(10_000));

    let heights = heights.lock().unwrap();
    assert!(heights.len() >= updates + 90 && heights.is_sorted(), "{heights:?}");
    assert_eq!(moves(&model), moves_before);
}

#[test]
fn a_replica_that_has_lost_a_subscription_cannot_win_it_back_with_old_states() {
    let mut model = Model::new();
    let (_subscription, heights) = model.subscribe(&user(1));
    model.run(ms(450));
    let liar = model.last_asked();
    model.make(ALL, Manner::Slow);
    model.make([liar], Manner::StuckAt(model.chain.height()));

    model.run(ms(5000));

    assert!(heights.lock().unwrap().last().unwrap().0 + 3 >= model.chain.height().0);
}
