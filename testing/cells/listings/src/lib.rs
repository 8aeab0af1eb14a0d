//! Shows under keys of every kind, and as many numbered rows as a test wants.

#![no_std]
use tess_cell::prelude::*;

#[stored]
pub const SHOWS: Map<Show, u32> = Map::new("shows");
/// Each row has the number of another.
#[stored]
pub const ROWS: Map<u32, Row> = Map::new("rows");

#[data(key)]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Show {
    pub city: String,
    pub day: Day,
    pub slot: Slot,
}

#[data(key)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(pub i16);

#[data(key)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slot {
    Matinee,
    Evening(bool),
    Late { hour: Option<u8> },
}

#[data]
pub struct Row {
    pub other: u32,
    pub padding: Vec<u8>,
}

/// A show without a price is removed.
#[call]
pub fn list(shows: Vec<(Show, Option<u32>)>) {
    for (show, price) in shows {
        price.map_or_else(|| SHOWS.remove(&show), |price| SHOWS.insert(&show, &price));
    }
}

#[call]
pub fn fill(from: u32, to: u32, padding_bytes: u16) {
    let padding = vec![0; padding_bytes.into()];
    for number in from..to {
        ROWS.insert(
            &number,
            &Row { other: number.wrapping_mul(2_654_435_761) % to, padding: padding.clone() },
        );
    }
}

/// Takes a show from the back for each `true`, and from the front for each `false`.
#[call]
pub fn walk(city: Option<String>, day: Option<Day>, ends: Vec<bool>) -> Vec<(Show, u32)> {
    let mut shows = match (city, day) {
        (Some(city), Some(day)) => SHOWS.with_prefix(&(city, day)),
        (Some(city), None) => SHOWS.with_prefix(&city),
        (None, _) => SHOWS.iter(),
    };
    ends.into_iter().filter_map(|is_back| if is_back { shows.next_back() } else { shows.next() }).collect()
}
