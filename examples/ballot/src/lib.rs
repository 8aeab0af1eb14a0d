//! A ballot for tickets. Entering early, or being quick, is no help: the winners are drawn after entry has closed,
//! from randomness that nobody could know until then. Anyone can repeat the draw from the stored seed.
//!
//! Each key may enter once. Keys are free, so a real ballot would also ask who is behind one.

#![no_std]
use tess_cell::prelude::*;

/// So many can be drawn with one message's gas.
pub const TICKETS_MAX: u32 = 1_000;
const RETRY_US: u64 = 1_000_000;

#[stored]
pub const BALLOT: Value<Ballot> = Value::new("ballot");

/// By place. The draw moves the winners to the first places.
#[stored]
pub const ENTRANTS: Map<u32, Caller> = Map::new("entrants");

/// Whether each entrant has won.
#[stored]
pub const HAS_WON: Map<Caller, bool> = Map::new("has_won");

#[data]
pub struct Ballot {
    pub tickets: u32,
    pub closes_us: u64,
    pub entrants: u32,
    /// Present once the winners are drawn.
    pub seed: Option<[u8; 32]>,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    TooManyTickets,
    Closed,
    EnteredAlready,
    NotDrawnYet,
}

fn ballot() -> Ballot {
    BALLOT.get().expect("init opens the ballot")
}

#[init]
fn open(tickets: u32, seconds: u64) -> Result<(), Refusal> {
    if tickets > TICKETS_MAX {
        return Err(Refusal::TooManyTickets);
    }
    let closes_us = cell::time_us() + seconds * 1_000_000;
    BALLOT.set(&Ballot { tickets, closes_us, entrants: 0, seed: None });
    close::at(closes_us);
    Ok(())
}

/// Replies with how many have entered.
#[call]
pub fn enter() -> Result<u32, Refusal> {
    let (mut ballot, entrant) = (ballot(), cell::caller());
    // By the clock, not by the timer, which may have to wait its turn.
    if cell::time_us() >= ballot.closes_us {
        return Err(Refusal::Closed);
    }
    if HAS_WON.get(&entrant).is_some() {
        return Err(Refusal::EnteredAlready);
    }
    HAS_WON.insert(&entrant, &false);
    ENTRANTS.insert(&ballot.entrants, &entrant);
    ballot.entrants += 1;
    BALLOT.set(&ballot);
    Ok(ballot.entrants)
}

#[call]
pub fn have_i_won() -> Result<bool, Refusal> {
    ballot().seed.ok_or(Refusal::NotDrawnYet)?;
    Ok(HAS_WON.get(&cell::caller()) == Some(true))
}

#[timer]
fn close() {
    if tess_cell::random().send_then(draw::with()).is_err() {
        close::at(cell::time_us() + RETRY_US);
    }
}

/// The first steps of a Fisher-Yates shuffle.
#[answer]
fn draw(answer: Answer<[u8; 32]>) {
    let Answer::Reply(seed) = answer else { return close::at(cell::time_us() + RETRY_US) };
    let ballot = Ballot { seed: Some(seed), ..ballot() };
    let mut rng = fastrand::Rng::with_seed(u64::from_le_bytes(core::array::from_fn(|index| seed[index])));
    let winners = ballot.tickets.min(ballot.entrants);
    for place in 0..winners {
        let drawn = rng.u32(place..ballot.entrants);
        let [winner, displaced] = [drawn, place].map(|at| ENTRANTS.get(&at).expect("places have no gaps"));
        ENTRANTS.insert(&drawn, &displaced);
        ENTRANTS.insert(&place, &winner);
        HAS_WON.insert(&winner, &true);
    }
    BALLOT.set(&ballot);
    cell::log(&format!("drew {winners} of {}", ballot.entrants));
}
