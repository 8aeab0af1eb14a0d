//! The sections, and which of their places are taken.

use tess_cell::prelude::*;

use crate::{Refusal, require};

/// By id. An id never passes to another name or other seats, so an order that names one gets what its buyer saw, or is refused.
#[stored]
pub const SECTIONS: Map<u16, Section> = Map::new("sections");

#[stored]
pub const LISTING: Value<Listing> = Value::new("listing");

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

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// In the order of the organiser's file.
    pub ids: Vec<u16>,
    pub next_id: u16,
}

impl Listing {
    /// An event from before protocol version 14 has none until it is amended, and its ids are its positions.
    fn get() -> Self {
        LISTING.get().unwrap_or_else(|| {
            let ids = Vec::from_iter(SECTIONS.iter().map(|(id, _)| id));
            Self { next_id: ids.len() as u16, ids }
        })
    }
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

/// Each section with its id, in the order of the organiser's file.
pub(crate) fn listed() -> Vec<(u16, Section)> {
    Listing::get().ids.into_iter().map(|id| (id, SECTIONS.get(&id).expect("it is listed"))).collect()
}

/// Replaces all sections. One with the name and seats of a present one keeps its id.
pub(crate) fn relist(sections: &[Section]) {
    let (mut old, mut listing) = (listed(), Listing { ids: Vec::new(), ..Listing::get() });
    for section in sections {
        let id = match old.iter().position(|(_, it)| section.can_replace(it, 0)) {
            Some(at) => old.remove(at).0,
            None => {
                listing.next_id =
                    listing.next_id.checked_add(1).expect("the event has had too many sections");
                listing.next_id - 1
            }
        };
        SECTIONS.insert(&id, section);
        listing.ids.push(id);
    }
    old.iter().for_each(|(id, _)| SECTIONS.remove(id));
    LISTING.set(&listing);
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
