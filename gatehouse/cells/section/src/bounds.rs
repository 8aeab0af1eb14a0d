//! What one message of a section has the room and the gas for. The wallet's `large` tests run the worst cases.
//!
//! A hold reads every page in use, to count its caller's seats. Its work is given as a weight, whose unit is the gas for
//! passing one seat, at most about 150.

use gatehouse_house::{Seat, Stamp};

use crate::PAGE_SEATS;

/// So many seats fit in the 16 KiB of a hold's or a release's arguments.
pub const HOLD_SEATS_MAX: usize = (16 * 1024 - 4) / size_of::<Seat>();
/// So many seats fit in the 16 KiB of a [`Sale`](crate::Sale).
pub const BUY_SEATS_MAX: usize = (16 * 1024 - size_of::<Stamp>() - 4) / size_of::<Seat>();
/// A party's pages are all in memory at once. So many fit, however full they are.
pub const PARTY_PAGES_MAX: u32 = 32;
/// A hold has the gas for so much: the weights of all pages, and that of its party.
pub const HOLD_WEIGHT_MAX: u32 = 120_000;

/// The weight of a page with so many seats that are not free.
pub fn page_weight(seats: u32) -> u32 {
    if seats == 0 { 0 } else { 24 + seats.min(PAGE_SEATS) }
}

/// The weight of claiming so many seats, and of writing their pages.
pub fn party_weight(seats: u32, pages: u32) -> u32 {
    20 * seats + 384 * pages
}
