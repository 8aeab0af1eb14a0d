//! Venues list shows, sell each other's seats in all-or-nothing bundles, and owe each other the takings.
//!
//! Its search and its leaderboard are queries over indexes. The seats are in a family of `clearing-show`.

#![no_std]
use clearing_show::{self as show, Block, No};
use tess_cell::prelude::*;

pub const SHOWS: Family = Family::new("show");
const LEGS_MAX: usize = 8;

#[stored]
pub const VENUES: Map<PublicKey, String> = Map::new("venues");
#[stored(index(BY_CITY, city: String, day: u32, pounds: u64))]
pub const LISTINGS: Map<String, Listing> = Map::new("listings");
#[stored]
pub const BOOKINGS: Map<u64, Booking> = Map::new("bookings");
/// What the first venue owes the second, in pounds.
#[stored]
pub const OWES: Map<(String, String), u64> = Map::new("owes");
/// How many seats each venue has sold.
#[stored(index(LEADERS, self: u64))]
pub const SOLD: Map<String, u64> = Map::new("sold");

#[data]
pub struct Listing {
    pub cell: CellId,
    pub venue: String,
    pub city: String,
    pub day: u32,
    pub pounds: u64,
}

/// One that is under way, or whose seats are sold.
#[data]
pub struct Booking {
    pub agent: String,
    pub legs: Vec<(String, u16)>,
    pub seats: Vec<Block>,
    pub confirmed: u8,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    Forbidden,
    Taken,
    /// A bundle has 1 to 8 different shows, all of which are listed.
    BadBundle,
    Show(String, No),
    Failed(Failure),
}

#[call]
pub fn admit(key: PublicKey, venue: String) -> Result<(), Refusal> {
    if cell::caller() != Caller::Client(cell::owner()) {
        return Err(Refusal::Forbidden);
    }
    VENUES.insert(&key, &venue);
    Ok(())
}

#[call]
pub fn list(name: String, city: String, day: u32, pounds: u64, plan: (u16, u16)) -> Step<(), Refusal> {
    // So that the answer handler cannot fail on a key that is too long.
    assert!(city.len() <= 32, "a city has at most 32 bytes");
    let draft = Listing { cell: cell::id(), venue: calling()?, city, day, pounds };
    show::typed_init::create(SHOWS, &name, &plan.0, &plan.1).forward(listed::with(&name, &draft))
}

#[answer]
fn listed(name: String, draft: Listing, answer: Answer<Created, Raw>) -> Result<(), Refusal> {
    match answer {
        Answer::Reply(Created { cell, is_new: true, .. }) => {
            LISTINGS.insert(&name, &Listing { cell, ..draft })
        }
        Answer::Failed(failure) => return Err(Refusal::Failed(failure)),
        _ => return Err(Refusal::Taken),
    }
    Ok(())
}

#[query]
pub fn search(city: String, from_day: u32, pounds_max: u64) -> Vec<ByCity> {
    let shows = BY_CITY.with_prefix(&city).starting_at(&(city, from_day)).map(|(show, ())| show);
    shows.filter(|show| show.pounds <= pounds_max).take(20).collect()
}

#[query]
pub fn leaders(count: u8) -> Vec<Leaders> {
    LEADERS.iter().rev().take(count.into()).map(|(leader, ())| leader).collect()
}

#[call]
pub fn book(legs: Vec<(String, u16)>) -> Step<Vec<Block>, Refusal> {
    let is_fit = |(at, (name, _)): (usize, &(String, u16))| {
        LISTINGS.get(name).is_some() && legs[..at].iter().all(|(other, _)| other != name)
    };
    if !(1..=LEGS_MAX).contains(&legs.len()) || !legs.iter().enumerate().all(is_fit) {
        return Err(Refusal::BadBundle.into());
    }
    go_on(cell::seq(), Booking { agent: calling()?, legs, seats: Vec::new(), confirmed: 0 })
}

/// Holds each leg and then confirms each, one after another, since a handler can wait for only one answer.
fn go_on(id: u64, booking: Booking) -> Step<Vec<Block>, Refusal> {
    BOOKINGS.insert(&id, &booking);
    if let Some((name, count)) = booking.legs.get(booking.seats.len()) {
        return show::hold::call(listing(name).cell, &id, count).forward(held::with(&id, name));
    } else if let Some((name, _)) = booking.legs.get(usize::from(booking.confirmed)) {
        return show::confirm::call(listing(name).cell, &id).forward(confirmed::with(&id, name));
    }
    for (name, count) in &booking.legs {
        let Listing { venue, pounds, .. } = listing(name);
        let pair = (booking.agent.clone(), venue);
        OWES.insert(
            &pair,
            &OWES.get(&pair).unwrap_or(0).saturating_add(pounds.saturating_mul((*count).into())),
        );
        SOLD.insert(&booking.agent, &(SOLD.get(&booking.agent).unwrap_or(0) + u64::from(*count)));
    }
    Ok(booking.seats)
}

#[answer]
fn held(id: u64, show: String, answer: Answer<Block, No>) -> Step<Vec<Block>, Refusal> {
    let (mut booking, block) = undo_unless_replied(id, show, answer)?;
    booking.seats.push(block);
    go_on(id, booking)
}

#[answer]
fn confirmed(id: u64, show: String, answer: Answer<(), No>) -> Step<Vec<Block>, Refusal> {
    let (booking, ()) = undo_unless_replied(id, show, answer)?;
    go_on(id, Booking { confirmed: booking.confirmed + 1, ..booking })
}

fn undo_unless_replied<T>(id: u64, show: String, answer: Answer<T, No>) -> Step<(Booking, T), Refusal> {
    let booking = BOOKINGS.get(&id).expect("it is under way");
    let why = match answer {
        Answer::Reply(reply) => return Ok((booking, reply)),
        Answer::Refused(why) => Refusal::Show(show, why),
        Answer::Failed(failure) => Refusal::Failed(failure),
    };
    for (name, _) in &booking.legs {
        show::release::call(listing(name).cell, &id).send().map_err(|_| Stop::Busy)?;
    }
    BOOKINGS.remove(&id);
    // A plain refusal would undo the releases.
    Err(Stop::CommitThenRefuse(why))
}

fn listing(name: &String) -> Listing {
    LISTINGS.get(name).expect("no listing is removed")
}

fn calling() -> Result<String, Refusal> {
    cell::caller().client().and_then(|key| VENUES.get(&key)).ok_or(Refusal::Forbidden)
}
