use std::time::Duration;

use gatehouse_event::Refusal;
use gatehouse_event::queue::place;

use crate::festival::{FIELD, Festival, HOUR, buyer, refused};

fn places(festival: &mut Festival, buyers: u32) -> Vec<u32> {
    (0..buyers).map(|who| festival.net.call(&buyer(who), place::call(festival.cell, &who)).unwrap()).collect()
}

#[test]
fn nothing_sells_before_the_opening_or_after_the_close() {
    let mut festival = Festival::announced(0, 1);
    festival.net.advance(HOUR - Duration::from_micros(1));
    assert_eq!(festival.order(0, FIELD, &[None]), refused(Refusal::NotYourTurn));

    festival.net.advance(Duration::from_micros(1));
    assert_eq!(festival.order(0, FIELD, &[None]), Ok(()));
    festival.net.advance(47 * HOUR);
    assert_eq!(festival.order(0, FIELD, &[None]), refused(Refusal::Closed));
}

#[test]
fn each_draw_gives_every_entrant_one_place_in_another_order() {
    let [first, second] = [1, 2].map(|seed| {
        let mut festival = Festival::announced(seed, 300);
        festival.net.advance(HOUR);
        places(&mut festival, 300)
    });
    assert_ne!(first, second);
    for mut drawn in [first, second] {
        let early_in_front = drawn[..150].iter().filter(|place| **place < 150).count();
        assert!((55..95).contains(&early_in_front), "joining early decided the draw: {early_in_front}");
        drawn.sort_unstable();
        assert_eq!(drawn, Vec::from_iter(0..300));
    }
}

#[test]
fn turns_come_in_the_order_of_the_draw_and_latecomers_are_last() {
    let mut festival = Festival::announced(3, 6);
    festival.net.advance(HOUR);
    assert_eq!(festival.enrol(&buyer(6), 6), Ok(6));
    let places = places(&mut festival, 7);
    assert_eq!(places[6], 6);

    for second in 0..7 {
        for (who, place) in (0..).zip(&places).filter(|(_, place)| **place >= second) {
            let expected = if *place == second { Ok(()) } else { refused(Refusal::NotYourTurn) };
            assert_eq!(festival.order(who, FIELD, &[None]), expected);
        }
        festival.net.advance(Duration::from_secs(1));
    }
}

/// Bug 892.
#[test]
fn a_slower_queue_takes_no_turn_back() {
    let mut festival = Festival::announced(0, 5);
    festival.net.advance(HOUR + Duration::from_secs(30));
    festival.enrol(&buyer(5), 5).unwrap();
    festival.order(5, FIELD, &[None]).unwrap();

    festival.amend(|terms, _| terms.buyers_per_minute = 1).unwrap();

    assert_eq!(festival.order(5, FIELD, &[None]), Ok(()));
    (6..9).for_each(|who| _ = festival.enrol(&buyer(who), who).unwrap());
    festival.amend(|terms, _| terms.buyers_per_minute = 2).unwrap();
    assert_eq!(festival.order(8, FIELD, &[None]), refused(Refusal::NotYourTurn));
    festival.net.advance(Duration::from_secs(60));
    assert_eq!(festival.order(8, FIELD, &[None]), Ok(()));
}
