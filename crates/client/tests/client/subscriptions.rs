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
