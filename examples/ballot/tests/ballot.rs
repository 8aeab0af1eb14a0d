use std::time::Duration;

use ballot::{HAS_WON, Refusal, TICKETS_MAX, enter, have_i_won};
use tess_cell::CellId;
use tess_kit::No::Refused;
use tess_kit::{Module, Net, Quotas, User};

const MINUTE: Duration = Duration::from_secs(60);
const INSTANT: Duration = Duration::from_micros(1);

/// A ballot that closes in a minute, and those who have entered it.
fn open(net: &mut Net, tickets: u32, entrants: u32) -> (CellId, Vec<User>) {
    let ballot = net.create(&Module::this_crate(), &(tickets, MINUTE.as_secs()));
    let fans: Vec<_> = (0..entrants).map(|number| User::named(&format!("fan {number}"))).collect();
    for fan in &fans {
        net.send(fan, enter::call(ballot));
    }
    net.settle();
    (ballot, fans)
}

fn winners(net: &mut Net, ballot: CellId) -> usize {
    net.entries(ballot, &HAS_WON).iter().filter(|(_, has_won)| *has_won).count()
}

#[test]
fn entry_is_open_once_to_each_until_the_very_moment_of_the_draw() {
    let mut net = Net::new();
    let (ballot, fans) = open(&mut net, 2, 4);
    net.advance(MINUTE - INSTANT);
    assert_eq!(net.call(&fans[0], enter::call(ballot)), Err(Refused(Refusal::EnteredAlready)));
    assert_eq!(net.call(&User::named("just in time"), enter::call(ballot)), Ok(5));
    assert_eq!(net.call(&fans[0], have_i_won::call(ballot)), Err(Refused(Refusal::NotDrawnYet)));

    net.advance(INSTANT);

    assert_eq!(net.call(&User::named("late"), enter::call(ballot)), Err(Refused(Refusal::Closed)));
    assert_eq!(winners(&mut net, ballot), 2);
    assert_eq!(net.logs(ballot), ["drew 2 of 5"]);
}

#[test]
fn the_first_to_enter_wins_as_often_as_the_last() {
    let mut wins = [0; 4];
    for seed in 0..200 {
        let mut net = Net::new().seeded(seed);
        let (ballot, fans) = open(&mut net, 2, 4);
        net.advance(MINUTE);
        for (fan, wins) in fans.iter().zip(&mut wins) {
            *wins += u32::from(net.call(fan, have_i_won::call(ballot)).unwrap());
        }
    }
    // Three standard deviations either way.
    assert!(wins.iter().all(|wins| (79..=121).contains(wins)), "{wins:?}");
}

#[test]
fn with_tickets_to_spare_everyone_wins() {
    let mut net = Net::new();
    let (ballot, _) = open(&mut net, 10, 3);
    net.advance(MINUTE);
    assert_eq!(winners(&mut net, ballot), 3);
}

#[test]
fn the_largest_draw_has_enough_gas_and_a_larger_is_refused() {
    let mut net = Net::new();
    let (ballot, _) = open(&mut net, TICKETS_MAX, TICKETS_MAX + 100);
    net.advance(MINUTE);
    assert_eq!(winners(&mut net, ballot), TICKETS_MAX as usize);

    let larger =
        net.create_at(CellId { number: 9, ..ballot }, &Module::this_crate(), &(TICKETS_MAX + 1, 1u64));
    assert!(matches!(larger, Err(Refused(_))));
}

#[test]
fn a_draw_that_finds_no_room_is_tried_again() {
    let mut net = Net::new();
    let (ballot, _) = open(&mut net, 1, 2);
    net.set_quotas(ballot.tenant, Quotas { calls_in_flight: 0, ..Quotas::default() });
    net.advance(2 * MINUTE);
    assert_eq!(winners(&mut net, ballot), 0);

    net.set_quotas(ballot.tenant, Quotas::default());
    net.advance(MINUTE);
    assert_eq!(winners(&mut net, ballot), 1);
}
