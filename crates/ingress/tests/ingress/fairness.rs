//! Each call is offered under a name, which comes back with it.

use std::time::Duration;

use tess_ingress::{Admission, Strain};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{SignedCall, TenantId, Time};

use crate::{START, call};

type Door = Admission<&'static str>;

fn offer(door: &mut Door, now: Time, name: &'static str, call: &SignedCall, copies: usize) {
    (0..copies).for_each(|_| door.offer(now, call.clone(), name));
}

fn count(calls: &[(SignedCall, &str)], name: &str) -> usize {
    calls.iter().filter(|(_, from)| *from == name).count()
}

/// A client that has made many calls lately.
fn bot(door: &mut Door) -> SignedCall {
    let call = call(66, 1, 0, 100);
    door.observe(START, &vec![call.clone(); 200]);
    call
}

#[test]
fn tenants_share_a_batch_by_bytes_however_much_each_offers() {
    let mut door = Door::new(0);
    let (large, small) = (call(1, 1, 0, 876), call(2, 2, 0, 126));
    assert_eq!((large.bytes().len(), small.bytes().len()), (1000, 250));
    offer(&mut door, START, "greedy", &large, 1000);
    offer(&mut door, START, "modest", &small, 300);

    let batch = door.take(START, 100_000);

    assert_eq!((count(&batch, "greedy"), count(&batch, "modest")), (50, 200));
}

#[test]
fn room_that_one_tenant_leaves_goes_to_another() {
    let mut door = Door::new(0);
    offer(&mut door, START, "greedy", &call(1, 1, 0, 876), 1000);
    offer(&mut door, START, "modest", &call(2, 2, 0, 876), 1);

    assert_eq!(count(&door.take(START, 100_000), "greedy"), 99);
}

#[test]
fn a_tenant_is_held_to_its_portion_only_while_another_is_calling() {
    let (mut door, mut now) = (Door::new(0), START);
    door.assure(TenantId(1), BLOCK_GAS_MAX / 4, 13);
    let (large, other) = (call(1, 1, 0, 16_000), [call(2, 2, 0, 100)]);
    let mut second = |company: &[SignedCall]| {
        let round = |_| {
            now = now + Duration::from_millis(100);
            door.observe(now, company);
            offer(&mut door, now, "greedy", &large, 10);
            door.take(now, 170_000).len()
        };
        (0..10).map(round).sum::<usize>()
    };

    assert_eq!(second(&[]), 100);
    second(&other);
    // A quarter of 16 MiB a second, over 13 nodes.
    assert!((18..=20).contains(&second(&other)));
    second(&[]);
    assert_eq!(second(&[]), 100);
}

#[test]
fn a_person_goes_ahead_of_a_bot_that_came_first() {
    let mut door = Door::new(0);
    let bot = bot(&mut door);
    offer(&mut door, START, "bot", &bot, 500);
    offer(&mut door, START, "person", &call(1, 1, 0, 100), 1);

    assert_eq!(door.take(START, 1000)[0].1, "person");
}

#[test]
fn strain_holds_back_bots_alone_and_only_while_it_lasts() {
    let (mut door, mut now) = (Door::new(0), START);
    let mut round = |strained| {
        now = now + Duration::from_millis(100);
        let bot = bot(&mut door);
        offer(&mut door, now, "bot", &bot, 100);
        offer(&mut door, now, "person", &call(1, 1, 0, 100), 100);
        let batch = door.take(now, 1 << 20);
        door.shed(now + Duration::from_secs(1));
        door.review(now, if strained { Strain::Severe } else { Strain::None });
        (count(&batch, "person"), count(&batch, "bot"))
    };

    let (people, bots) = (0..30).map(|_| round(true)).last().unwrap();
    assert!(people == 100 && bots <= 3, "{people} and {bots}");

    assert_eq!((0..60).map(|_| round(false)).last(), Some((100, 100)));
}

#[test]
fn the_keenest_few_of_a_crowd_are_not_held_back() {
    let (mut door, mut now) = (Door::new(0), START);
    let keen = bot(&mut door);

    for _ in 0..30 {
        now = now + Duration::from_millis(100);
        offer(&mut door, now, "keen", &keen, 20);
        offer(&mut door, now, "person", &call(1, 1, 0, 100), 100);
        assert_eq!(door.take(now, 1 << 20).len(), 120);
        door.review(now, Strain::Severe);
    }
}

#[test]
fn mild_strain_holds_back_only_bots_that_crowd_their_own_tenants_people() {
    let (mut door, mut now) = (Door::new(0), START);
    let mild = Strain::of(Duration::from_millis(45), 25_000_000);
    let round = |_| {
        now = now + Duration::from_millis(100);
        let bot = bot(&mut door);
        offer(&mut door, now, "person", &call(1, 1, 0, 100), 100);
        offer(&mut door, now, "bot", &bot, 200);
        offer(&mut door, now, "neighbour", &call(66, 2, 0, 100), 1000);
        let batch = door.take(now, 1 << 20);
        door.shed(now + Duration::from_secs(1));
        door.review(now, if now > START + Duration::from_secs(1) { mild } else { Strain::None });
        ["person", "bot", "neighbour"].map(|name| count(&batch, name))
    };

    let [people, bots, neighbours] = (0..50).map(round).last().unwrap();

    assert!(people == 100 && bots <= 3 && neighbours == 1000, "{people}, {bots} and {neighbours}");
}

#[test]
fn neither_a_hiccup_nor_catching_up_is_held_against_heavy_clients() {
    let (mut door, mut now) = (Door::new(0), START);
    let mut round = |calls, strained| {
        now = now + Duration::from_millis(100);
        let bot = bot(&mut door);
        offer(&mut door, now, "bot", &bot, calls);
        let taken = door.take(now, 1 << 20).len();
        door.review(now, if strained { Strain::Severe } else { Strain::None });
        taken
    };

    assert!((0..30).all(|_| round(0, true) == 0));
    assert!((1..60).all(|block| round(500, block % 20 == 0) == 500));
}

#[test]
fn an_overflow_falls_on_the_heaviest_client_of_the_fullest_tenant() {
    let mut door = Door::new(0);
    let bot = bot(&mut door);
    offer(&mut door, START, "bot", &bot, 30_000);
    offer(&mut door, START, "person", &call(1, 1, 0, 100), 100);
    offer(&mut door, START, "neighbour", &call(66, 2, 0, 100), 100);

    let shed = door.shed(START);

    assert_eq!(count(&shed, "bot"), shed.len());
    assert_eq!(30_200 - shed.len(), (4 << 20) / bot.bytes().len());
}

#[test]
fn a_call_that_finds_no_room_is_told_so_soon() {
    let mut door = Door::new(0);
    offer(&mut door, START, "person", &call(1, 1, 0, 100), 1);

    assert!(door.shed(START + Duration::from_millis(300)).is_empty());
    assert_eq!(door.shed(START + Duration::from_millis(500)).len(), 1);
    assert!(door.is_empty());
}

#[test]
fn a_call_larger_than_a_batch_goes_alone() {
    let mut door = Door::new(0);
    offer(&mut door, START, "large", &call(1, 1, 0, 16_000), 2);

    assert_eq!(door.take(START, 1000).len(), 1);
}
