//! The sections, and which of their places are taken.

use tess_cell::prelude::*;

use crate::{Refusal, require};

#[stored]
pub const SECTIONS: Map<u16, Section> = Map::new("sections");

/// By section, how many places are sold or being paid for. A section that has never had an order has no entry.
#[stored]
pub const TAKEN: Map<u16, u32> = Map::new("taken");

/// By seated section, a bit for each seat that is taken: bit `seat % 8` of byte `seat / 8`.
#[stored]
pub const CHARTS: Map<u16, Vec<u8>> = Map::new("charts");

/// `row * seats_per_row + place`, each counted from 0. A standing ticket has none.
pub type Seat = Option<u32>;

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Section {
    pub name: String,
    pub price: u32,
    pub layout: Layout,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    Seated { rows: u16, seats_per_row: u16 },
    Standing { capacity: u32 },
}

impl Section {
    pub(crate) fn can_replace(&self, old: &Self, taken: u32) -> bool {
        self.name == old.name
            && match (self.layout, old.layout) {
                (Layout::Standing { capacity }, Layout::Standing { .. }) => capacity >= taken,
                (new, old) => new == old,
            }
    }
}

/// Takes all the places or none.
pub(crate) fn take(section: u16, layout: Layout, seats: &[Seat]) -> Result<(), Refusal> {
    let taken = TAKEN.get(&section).unwrap_or(0) + seats.len() as u32;
    match layout {
        Layout::Standing { capacity } => {
            require(seats.iter().all(Option::is_none), Refusal::Invalid)?;
            require(taken <= capacity, Refusal::Taken)?;
        }
        Layout::Seated { rows, seats_per_row } => {
            let count = u32::from(rows) * u32::from(seats_per_row);
            let mut chart = CHARTS.get(&section).unwrap_or_else(|| vec![0; count.div_ceil(8) as usize]);
            for seat in seats {
                let (byte, bit) = position(seat.filter(|seat| *seat < count).ok_or(Refusal::Invalid)?);
                require(chart[byte] & bit == 0, Refusal::Taken)?;
                chart[byte] |= bit;
            }
            CHARTS.insert(&section, &chart);
        }
    }
    TAKEN.insert(&section, &taken);
    Ok(())
}

pub(crate) fn free(section: u16, seat: Seat) {
    TAKEN.insert(&section, &(TAKEN.get(&section).expect("the place was taken") - 1));
    if let Some((byte, bit)) = seat.map(position) {
        let mut chart = CHARTS.get(&section).expect("the seat was taken");
        chart[byte] &= !bit;
        CHARTS.insert(&section, &chart);
    }
}

fn position(seat: u32) -> (usize, u8) {
    (seat as usize / 8, 1 << (seat % 8))
}
