//! The queue. Those who join before the opening are shuffled by the subnet's randomness, and later buyers follow in the order in
//! which they came. A place is computed from the seed, so the draw costs the same for ten buyers as for ten million.

use tess_cell::crypto::sha256;
use tess_cell::prelude::*;

use crate::Refusal;
use crate::accounts::BUYERS;
use crate::terms::Terms;

const SHUFFLE_ROUNDS: u8 = 90;
const MINUTE_US: u64 = 60_000_000;
const RETRY_US: u64 = 1_000_000;

/// How many buyers are in the draw. It is fixed before the seed is asked for, so nobody who knows the seed can change it.
#[stored]
pub const ENTRANTS: Value<u32> = Value::new("entrants");

#[stored]
pub const DRAW: Value<Draw> = Value::new("draw");

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Draw {
    pub seed: [u8; 32],
    pub entrants: u32,
    /// Turns count from here, so a subnet that is late to draw does not let a crowd in at once.
    /// A change of pace moves it, so that the queue goes on from where it is.
    pub time_us: u64,
}

impl Draw {
    /// From 0. This is the swap-or-not shuffle, with the hashes of Ethereum's `compute_shuffled_index`.
    pub fn place_of(&self, buyer: u32) -> u32 {
        if buyer >= self.entrants {
            return buyer;
        }
        let (count, mut index, mut input) = (u64::from(self.entrants), u64::from(buyer), [0; 37]);
        input[..32].copy_from_slice(&self.seed);
        for round in 0..SHUFFLE_ROUNDS {
            input[32] = round;
            let pivot =
                u64::from_le_bytes(*sha256(&input[..33]).first_chunk().expect("it has 32 bytes")) % count;
            let partner = (pivot + count - index) % count;
            let position = index.max(partner) as u32;
            input[33..].copy_from_slice(&(position / 256).to_le_bytes());
            if sha256(&input)[position as usize % 256 / 8] >> (position % 8) & 1 == 1 {
                index = partner;
            }
        }
        index as u32
    }
}

pub(crate) fn has_turn(buyer: u32, terms: &Terms) -> bool {
    DRAW.get().is_some_and(|draw| {
        let last_place =
            (cell::time_us() - draw.time_us).saturating_mul(terms.buyers_per_minute.into()) / MINUTE_US;
        // Once every entrant has had a turn, the shuffle need not be computed.
        last_place >= buyer.max(draw.entrants).into() || last_place >= draw.place_of(buyer).into()
    })
}

/// No turn is taken back. But a slower queue does not keep the turns that came while nobody was there to take them.
pub(crate) fn change_pace(old_per_minute: u32, new_per_minute: u32) {
    let Some(draw) = DRAW.get() else { return };
    let mut progress = u128::from(cell::time_us() - draw.time_us) * u128::from(old_per_minute);
    if new_per_minute < old_per_minute {
        progress = progress.min(u128::from(BUYERS.get().unwrap_or(0)) * u128::from(MINUTE_US));
    }
    let elapsed_us = progress.div_ceil(new_per_minute.into()) as u64;
    DRAW.set(&Draw { time_us: cell::time_us().saturating_sub(elapsed_us), ..draw });
}

/// Only for a draw that has not been made, or that has no buyer.
pub(crate) fn reschedule(opens_us: u64) {
    ENTRANTS.clear();
    DRAW.clear();
    open::at(opens_us);
}

/// A timer cannot be withdrawn, so one that was set for an earlier opening time does nothing.
#[timer]
pub(crate) fn open() -> Step<()> {
    if cell::time_us() < Terms::get().opens_us || DRAW.get().is_some() {
        return Ok(());
    }
    let entrants = ENTRANTS.get().or(BUYERS.get()).unwrap_or(0);
    ENTRANTS.set(&entrants);
    tess_cell::random().forward(drawn::with(&entrants))
}

/// The first seed stands, but only for the list for which it was asked.
#[answer]
fn drawn(entrants: u32, answer: Answer<[u8; 32]>) {
    match answer {
        Answer::Reply(seed) if ENTRANTS.get() == Some(entrants) && DRAW.get().is_none() => {
            DRAW.set(&Draw { seed, entrants, time_us: cell::time_us() })
        }
        _ => open::at(cell::time_us() + RETRY_US),
    }
}

/// The place that this cell enforces, for a buyer who has computed it from the seed and wants to compare.
#[call]
pub fn place(buyer: u32) -> Result<u32, Refusal> {
    Ok(DRAW.get().ok_or(Refusal::NotYourTurn)?.place_of(buyer))
}
