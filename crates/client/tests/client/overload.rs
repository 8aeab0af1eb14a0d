//! What a pool sends to a subnet that has no room for all of it. Waits are on the model's clock.

use tess_client::Receipt;
use tess_client::dispatch::Sources;
use tess_protocol::api::Rejection;
use tess_protocol::{CellId, NodeSet, TenantId};

use crate::model::{ALL, CELL, GOOD_PASS, Manner, Model, Slot, ms, user};

fn call_to(model: &mut Model, cell: CellId, number: u32) -> Slot<Receipt> {
    let client = user(number);
    let call = client.sign(model.chain.verifier.network().id, cell, "add", &[]).unwrap();
    model.send(&client, call)
}

/// Six calls a millisecond for four seconds, to a subnet that admits two.
#[test]
fn at_three_times_the_capacity_calls_are_answered_in_turn_and_few_are_sent_in_vain() {
    let (mut model, mut calls) = (Model::new(), Vec::new());
    for tick in 0..1_400 {
        model.room = Some((model.room.unwrap_or(0) + 20).min(400));
        for number in (tick * 60..).take(if tick < 400 { 60 } else { 0 }) {
            calls.push(call_to(&mut model, CellId { number: 1 + number % 5_000, ..CELL }, number));
        }
        model.run(ms(10));
    }

    // First come, first served would answer call n after n / 3 ms.
    let late = calls.iter().zip(0..).filter(|(call, number)| call.wait() > ms(number / 3 + 1_500)).count();
    assert!(late < calls.len() / 100, "{late} were late");
    // Each answer pays for one and a half, each second for 500, and the budget starts with 4,096.
    assert!(model.sent.len() + model.pings < 50_000, "{} copies of 24,000", model.sent.len());
}

#[test]
fn behind_a_long_backlog_of_calls_repeated_reads_share_few_requests_and_afterwards_none_waits() {
    let (mut model, mut reads) = (Model::new(), Vec::new());
    let requests = |model: &Model| model.sent.iter().filter(|(_, it)| it.call().is_none()).count();
    let mut requests_at = Vec::new();
    for tick in 0..1_700 {
        model.room = Some((model.room.unwrap_or(0) + 20).min(400));
        for number in (tick * 60..).take(if tick < 400 { 60 } else { 0 }) {
            call_to(&mut model, CellId { number: 1 + number % 5_000, ..CELL }, number);
        }
        requests_at.extend((tick % 100 == 0).then(|| requests(&model)));
        reads.push(model.read(&user(100_000 + tick)));
        model.run(ms(10));
    }
    model.run(ms(100));

    assert!(requests_at[10] - requests_at[5] <= 4, "{requests_at:?}");
    assert!(reads.iter().all(|read| read.wait() < ms(2_100) && !read.answer().is_stale));
    assert!(reads[..50].iter().chain(&reads[1_600..]).all(|read| read.wait() < ms(50)));
}

/// Six calls a millisecond for ten seconds, a tenth of them to one cell. The subnet admits `room` in every 10 ms.
fn waits_with_room_for(model: &mut Model, room: usize) -> Vec<std::time::Duration> {
    let mut calls = Vec::new();
    for tick in 0..1_600 {
        model.room = Some((model.room.unwrap_or(0) + room).min(10 * room));
        for number in (tick * 60..).take(if tick < 1_000 { 60 } else { 0 }) {
            let cell = if number % 10 == 0 { CELL } else { CellId { number: 2 + number % 5_000, ..CELL } };
            calls.push(call_to(model, cell, number));
        }
        model.run(ms(10));
    }
    let mut waits = Vec::from_iter(calls.iter().map(Slot::wait));
    waits.sort_unstable();
    waits
}

/// Bug 350. The backlog comes to a second's work.
#[test]
fn a_shortage_of_a_tenth_keeps_hardly_any_call_waiting_longer_than_the_backlog_takes() {
    let waits = waits_with_room_for(&mut Model::new(), 54);

    let slow = waits[waits.len() * 995 / 1_000];
    assert!(slow < ms(1_700), "{slow:?}");
}

#[test]
fn replicas_that_falsely_say_that_they_are_full_do_not_slow_the_calls_to_the_others() {
    let mut model = Model::with_sources(Sources::few_replicas);
    model.make(0..4, Manner::Rejects(Rejection::Overloaded));

    let waits = waits_with_room_for(&mut model, 1_000);

    assert!(waits.last() < Some(&ms(600)), "{:?}", waits.last());
}

#[test]
fn a_backlog_for_one_cell_holds_up_neither_the_tenants_other_cells_nor_another_tenant() {
    let mut model = Model::new();
    model.congested = Some(CELL);
    (0..10_000).for_each(|number| _ = call_to(&mut model, CELL, number));
    model.run(ms(1_000));

    let mut others = Vec::new();
    for number in (10_000..16_000).step_by(3) {
        call_to(&mut model, CELL, number);
        others.push(call_to(&mut model, CellId { number: 2, ..CELL }, number + 1));
        others.push(call_to(&mut model, CellId { tenant: TenantId(2), ..CELL }, number + 2));
        model.run(ms(1));
    }
    model.run(ms(1_000));

    let longest = others.iter().map(Slot::wait).max().unwrap();
    assert!(longest < ms(400), "{longest:?}");
}

#[test]
fn reads_that_are_refused_or_ignored_are_not_multiplied() {
    for manner in
        [Manner::Rejects(Rejection::Overloaded), Manner::Rejects(Rejection::Unavailable), Manner::Paused]
    {
        let mut model = Model::new();
        model.make(ALL, manner.clone());
        let client = user(1);
        for _ in 0..3_000 {
            (0..10).for_each(|_| _ = model.read(&client));
            model.run(ms(1));
        }

        assert!(model.sent.len() + model.pings < 36_000, "{manner:?}: {} copies of 30,000", model.sent.len());
    }
}

#[test]
fn a_gateway_does_not_multiply_the_calls_that_every_replica_refuses() {
    let mut model = Model::new();
    model.room = Some(0);

    let calls = Vec::from_iter((0..10_000).map(|number| model.relay(model.sign(&user(number)), GOOD_PASS)));
    model.run(ms(500));

    assert!(calls.iter().all(|call| call.error().rejection() == Some(&Rejection::Overloaded)));
    assert!(model.sent.len() + model.pings < 15_000, "{} copies", model.sent.len());
}

#[test]
fn a_pool_with_a_backlog_sends_its_new_calls_to_every_replica() {
    let mut model = Model::with_sources(|subnet, seed| Sources::replicas_by_traffic(subnet, seed, 1));
    let call = |model: &mut Model, number| _ = call_to(model, CellId { number: 1 + number, ..CELL }, number);
    model.room = Some(0);
    (0..4_500).for_each(|number| call(&mut model, number));
    model.run(ms(1_000));
    model.room = None;

    (10_000..10_200).for_each(|number| call(&mut model, number));
    model.run(ms(4_000));

    let of_new_calls =
        model.sent.iter().filter(|(_, it)| it.call().is_some_and(|it| it.cell().number > 10_000));
    assert_eq!(of_new_calls.map(|(to, _)| *to).collect::<NodeSet>().len(), 13);
}
