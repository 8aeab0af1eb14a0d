use tess_client::{Error, Invalid, Trouble};
use tess_protocol::api::{ReadAt, Rejection, Request};

use crate::model::{ALL, Manner, Model, SUBNET, ms, user};

#[test]
fn a_read_is_never_older_than_the_users_last_reply() {
    let (mut model, alice) = (Model::new(), user(1));
    let before = model.chain.height();
    let call = model.call(&alice);
    model.run(ms(300));

    model.make(1..13, Manner::StuckAt(before));
    let read = model.read(&alice);
    model.run(ms(1000));

    assert!(read.answer().certificate.header.height >= call.answer().certificate.header.height);
}

#[test]
fn a_read_that_is_overtaken_on_its_way_is_asked_again() {
    let (mut model, alice) = (Model::new(), user(1));
    model.run(ms(80));
    let read = model.read(&alice);
    model.run(ms(25));

    let newer = model.chain.height();
    alice.see(SUBNET, newer);
    model.run(ms(50));

    assert_eq!((model.sent.len(), read.answer().certificate.header.height), (2, newer));
}

#[test]
fn a_stranger_reads_what_another_user_verified_half_a_second_ago() {
    let mut model = Model::new();
    let before = model.chain.height();
    let call = model.call(&user(1));
    model.run(ms(750));

    model.make(0..4, Manner::StuckAt(before));
    let reads: Vec<_> = (2..100).map(|number| model.read(&user(number))).collect();
    model.run(ms(200));

    assert!(reads.iter().all(|read| read.answer().certificate.header.height >= call.answer().height));
}

#[test]
fn when_no_proof_holds_nothing_is_read_and_the_error_says_why() {
    let mut model = Model::new();
    model.make(ALL, Manner::Corrupts);
    model.timeout = ms(2000);

    let read = model.read(&user(1));
    model.run(ms(2001));

    assert!(matches!(
        read.error(),
        Error::ReadTimedOut { trouble: Trouble::Invalid(_, Invalid::Signature), .. }
    ));
}

/// Bug 98. To a gateway that wakes from a pause, every replica seems as slow as this.
#[test]
fn a_gateway_does_not_say_that_a_height_is_gone_because_its_page_is_late_or_must_wait() {
    let page_from = |manner: &dyn Fn(tess_protocol::Height) -> Manner| {
        let mut model = Model::new();
        model.timeout = ms(5000);
        let (retainer, height) = model.retain();
        model.make(retainer..retainer + 1, manner(height));
        let page = model.relay_page(height);
        model.run(ms(5001));
        page
    };

    page_from(&|_| Manner::Far).answer();
    assert!(matches!(page_from(&|_| Manner::Paused).error(), Error::ReadTimedOut { .. }));
    let busy = page_from(&|_| Manner::Rejects(Rejection::Overloaded));
    assert_eq!(busy.error().rejection(), Some(&Rejection::Overloaded));
    // So says a replica that has just woken, and a gateway behind this one whose own page is late.
    let away = page_from(&|_| Manner::Rejects(Rejection::Unavailable));
    assert_eq!(away.error().rejection(), Some(&Rejection::Unavailable));
    let gone = page_from(&|height| Manner::Rejects(Rejection::HeightNotRetained(height)));
    assert!(matches!(gone.error(), Error::HeightExpired(_)));
    assert!(matches!(page_from(&|_| Manner::Dead).error(), Error::HeightExpired(_)));
}

#[test]
fn reads_that_leave_together_share_one_request_unless_a_reader_has_seen_a_newer_height() {
    let mut model = Model::new();
    model.run(ms(300));
    let (ahead, newest) = (user(99), model.chain.height());
    ahead.see(SUBNET, newest);

    let mut reads = Vec::from_iter((0..20).map(|number| model.read(&user(number))));
    reads.push(model.read(&ahead));
    model.run(ms(1));
    reads.push(model.read(&user(0)));
    model.run(ms(40));

    let asked = model
        .sent
        .iter()
        .map(|(_, it)| if let Request::Read(_, read) = it { read.height_min } else { panic!() });
    assert_eq!(Vec::from_iter(asked.filter(|min| *min == newest)).len(), 1);
    assert_eq!(model.sent.len(), 3);
    assert!(reads.iter().all(|read| read.answer().certificate.header.height == newest));
}

#[test]
fn every_reader_that_shared_a_request_gets_past_a_faulty_replica() {
    for manner in [Manner::Paused, Manner::Dead, Manner::Corrupts, Manner::Rejects(Rejection::Unavailable)] {
        let mut model = Model::new();
        let reads = Vec::from_iter((0..10).map(|number| model.read(&user(number))));
        model.run(ms(1));

        model.make([model.last_asked()], manner);
        model.run(ms(300));

        assert!(reads.iter().all(|read| read.answer().pages[0].entries.len() == 1));
    }
}

/// Bug 56.
#[test]
fn a_later_page_has_more_time_only_if_the_first_was_slow() {
    let second_page = |first: Manner, second: Manner| {
        let mut model = Model::new();
        model.make(ALL, first);
        let page = model.query(ReadAt::Retained { min: tess_protocol::Height::GENESIS });
        while page.result().is_none() {
            model.run(ms(1));
        }
        model.make(ALL, second);
        let page = model.query(ReadAt::Exactly(page.answer().certificate.header.height));
        model.run(ms(11_000));
        page
    };

    second_page(Manner::Far, Manner::Far).answer();
    second_page(Manner::VeryFar, Manner::VeryFar).answer();
    for (first, wait) in [(Manner::Honest, ms(2000)), (Manner::VeryFar, ms(10_000))] {
        let page = second_page(first, Manner::Paused);
        assert!(matches!(page.error(), Error::HeightExpired(_)));
        assert_eq!(page.wait(), wait);
    }
}

/// Bug 4048. Forty readers share each request, so forty copies for each would be far more than the subnet has ever served.
#[test]
fn a_crowd_that_shares_its_requests_shares_their_copies_too() {
    for (faulty, manner) in
        [(0..4, Manner::Paused), (ALL, Manner::Paused), (ALL, Manner::Rejects(Rejection::Unavailable))]
    {
        let (mut model, users, mut reads) = (Model::new(), Vec::from_iter((0..400).map(user)), Vec::new());
        let mut look = |model: &mut Model, requests| {
            for crowd in users.chunks(40).cycle().take(requests) {
                reads.extend(crowd.iter().map(|user| model.read(user)));
                model.run(ms(10));
            }
        };
        look(&mut model, 50);
        model.make(faulty.clone(), manner.clone());
        look(&mut model, 700);
        model.make(faulty, Manner::Honest);
        let before = model.sent.len();

        look(&mut model, 100);
        model.run(ms(6000));

        assert!(reads.iter().all(|read| read.answer().pages[0].entries.len() == 1));
        assert!(model.sent.len() - before < 1500, "{manner:?}: {} copies", model.sent.len() - before);
    }
}

#[test]
fn a_sharer_outlives_the_read_that_it_joined_and_gets_its_rejection() {
    let mut model = Model::new();
    model.make(ALL, Manner::Paused);
    let [hasty, patient, last] = [500, 9000, 9000].map(|timeout| {
        model.timeout = ms(timeout);
        model.read(&user(timeout as u32))
    });
    model.run(ms(600));
    model.make(ALL, Manner::Honest);
    model.run(ms(1000));
    assert!(matches!(hasty.error(), Error::ReadTimedOut { .. }));
    assert_eq!(patient.answer(), last.answer());

    model.make(ALL, Manner::Rejects(Rejection::ReadTooLarge));
    let reads = [1, 2, 3].map(|number| model.read(&user(number)));
    model.run(ms(1000));
    assert!(reads.iter().all(|read| read.error().rejection() == Some(&Rejection::ReadTooLarge)));
}

/// Bug 4028.
#[test]
fn an_answer_that_has_aged_on_its_way_is_marked_as_stale() {
    let mut model = Model::new();
    model.run(ms(300));
    model.make(ALL, Manner::VeryFar);

    let read = model.read(&user(1));
    model.run(ms(8000));

    assert!(read.answer().is_stale);
}
