//! One show's seats. Only the clearing house may hold, confirm or release them.

#![no_std]
use tess_cell::prelude::*;

pub const HOLD_US: u64 = 120_000_000;

#[stored]
pub const HOUSE: Value<Caller> = Value::new("house");
/// Each run of free seats, by its first seat, with its length. The index finds the shortest that a party fits in.
#[stored(index(BY_LENGTH, self: u16))]
pub const FREE: Map<Seat, u16> = Map::new("free");
/// By booking, with whether it is sold.
#[stored]
pub const HOLDS: Map<u64, (Block, bool)> = Map::new("holds");

#[data(key)]
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seat {
    pub row: u16,
    pub place: u16,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Block {
    pub first: Seat,
    pub count: u16,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum No {
    Forbidden,
    SoldOut,
    Lapsed,
}

#[init]
pub fn init(rows: u16, per_row: u16) {
    HOUSE.set(&cell::caller());
    (0..rows).for_each(|row| FREE.insert(&Seat { row, place: 0 }, &per_row));
}

#[query]
pub fn best(count: u16) -> Option<Block> {
    let (run, ()) = BY_LENGTH.iter().starting_at(&count).next().filter(|_| count > 0)?;
    Some(Block { first: run.key, count })
}

#[call]
pub fn hold(booking: u64, count: u16) -> Result<Block, No> {
    only_the_house()?;
    let block @ Block { first, .. } = best(count).ok_or(No::SoldOut)?;
    let left = take_run(first) - count;
    if left > 0 {
        FREE.insert(&Seat { place: first.place + count, ..first }, &left);
    }
    HOLDS.insert(&booking, &(block, false));
    lapse::at(cell::time_us() + HOLD_US, &booking);
    Ok(block)
}

#[call]
pub fn confirm(booking: u64) -> Result<(), No> {
    only_the_house()?;
    HOLDS.insert(&booking, &(HOLDS.get(&booking).ok_or(No::Lapsed)?.0, true));
    Ok(())
}

#[call]
pub fn release(booking: u64) -> Result<(), No> {
    only_the_house().map(|()| free(booking))
}

#[timer]
fn lapse(booking: u64) {
    if let Some((_, false)) = HOLDS.get(&booking) {
        free(booking);
    }
}

/// Joins the seats with the runs on either side of them.
fn free(booking: u64) {
    let Some((Block { first, count }, _)) = HOLDS.get(&booking) else { return };
    HOLDS.remove(&booking);
    let before = FREE.range(Seat { place: 0, ..first }..first).next_back();
    let (start, length) =
        before.filter(|(seat, length)| seat.place + length == first.place).unwrap_or((first, 0));
    FREE.insert(&start, &(length + count + take_run(Seat { place: first.place + count, ..first })));
}

fn take_run(first: Seat) -> u16 {
    FREE.get(&first).inspect(|_| FREE.remove(&first)).unwrap_or(0)
}

fn only_the_house() -> Result<(), No> {
    if HOUSE.get() == Some(cell::caller()) { Ok(()) } else { Err(No::Forbidden) }
}
