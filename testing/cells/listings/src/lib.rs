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

/// Gives each of these rows that other.
#[call]
pub fn link(rows: Vec<(u32, u32)>) {
    rows.into_iter().for_each(|(number, other)| ROWS.insert(&number, &Row { other, padding: Vec::new() }));
}

/// Takes a show from the back for each `true`, and from the front for each `false`.
#[query]
pub fn walk(city: Option<String>, day: Option<Day>, ends: Vec<bool>) -> Vec<(Show, u32)> {
    let mut shows = match (city, day) {
        (Some(city), Some(day)) => SHOWS.with_prefix(&(city, day)),
        (Some(city), None) => SHOWS.with_prefix(&city),
        (None, _) => SHOWS.iter(),
    };
    ends.into_iter().filter_map(|is_back| if is_back { shows.next_back() } else { shows.next() }).collect()
}

/// What a query is told to read next.
#[data]
#[derive(Clone, Copy, Debug)]
pub enum Read {
    Get(u32),
    /// From a row to its other, so many times.
    Follow(u32, u8),
    /// So many rows of a range, each with a read of its other if `joins`.
    Walk {
        from: u32,
        to: u32,
        count: u32,
        is_backwards: bool,
        joins: bool,
    },
    /// Walks the range in parts of three, and stops at the first part that is empty.
    FindGap {
        from: u32,
        to: u32,
    },
}

/// Replies with a hash of all that it has read, or refuses with that if it is a multiple of 7.
#[query]
pub fn digest(reads: Vec<Read>) -> Result<u64, u64> {
    let mut digest = 1u64;
    let mut note = |number: u32| digest = (digest ^ u64::from(number)).wrapping_mul(0x100_0000_01b3);
    let other = |number| ROWS.get(&number).map_or(u32::MAX, |row| row.other);
    for read in reads {
        match read {
            Read::Get(number) => note(other(number)),
            Read::Follow(number, steps) => note((0..steps).fold(number, |number, _| other(number))),
            Read::Walk { from, to, count, is_backwards, joins } => {
                let mut rows = ROWS.range(from..to);
                for (number, row) in
                    (0..count).map_while(|_| if is_backwards { rows.next_back() } else { rows.next() })
                {
                    note(number);
                    note(if joins { other(row.other) } else { row.other });
                }
            }
            Read::FindGap { from, to } => {
                note(
                    (from..to)
                        .step_by(3)
                        .find(|first| ROWS.range(*first..first + 3).count() == 0)
                        .unwrap_or(0),
                );
            }
        }
    }
    if digest.is_multiple_of(7) { Err(digest) } else { Ok(digest) }
}

/// For each of a city's last shows, the other of the row that its price names. That row must be there.
#[query]
pub fn latest(city: String, count: u8) -> Vec<u32> {
    let prices = SHOWS.with_prefix(&city).rev().take(count.into()).map(|(_, price)| price);
    prices.map(|price| ROWS.get(&price).expect("a price names a row").other).collect()
}

#[data]
#[derive(Clone, Copy, Debug)]
pub enum Trick {
    Write,
    Remove,
    Send,
    Forward,
    MakeId,
    AskForTheOwner,
    WalkTheStore,
    Spin,
    /// Takes more memory than a cell may have.
    Hoard,
    Hash,
    /// Replies with the bits of a NaN.
    Divide(f64),
    TellTheCaller,
    TellTheTime,
    /// Calls so deep, and keeps nothing in memory meanwhile.
    Descend(u32),
}

#[query]
pub fn trick(trick: Trick) -> Step<Vec<u8>> {
    let call = || fill::call(cell::id(), &0, &0, &0);
    match trick {
        Trick::Write => fill(0, 1, 0),
        Trick::Remove => ROWS.remove(&0),
        Trick::Send => _ = call().send(),
        Trick::Forward => return call().forward(never::with()),
        Trick::MakeId => _ = cell::new_id(&0),
        Trick::AskForTheOwner => _ = cell::owner(),
        Trick::WalkTheStore => _ = store::range_from(&[]).next(),
        Trick::Spin => while core::hint::black_box(true) {},
        Trick::Hoard => _ = core::hint::black_box(vec![1u8; 3 << 20]),
        Trick::Hash => return Ok(tess_cell::crypto::sha256(b"abc").into()),
        Trick::Divide(zero) => return Ok((zero / core::hint::black_box(zero)).to_le_bytes().into()),
        Trick::TellTheCaller => return Ok(tess_cell::encode(&(cell::caller(), cell::id()))),
        Trick::TellTheTime => return Ok(cell::time_us().to_le_bytes().into()),
        Trick::Descend(depth) => return Ok(descend(depth).to_le_bytes().into()),
    }
    Ok(Vec::new())
}

#[inline(never)]
fn descend(depth: u32) -> u32 {
    match depth.checked_sub(1).map(descend) {
        None => 0,
        Some(7_777_777) => descend(depth - 1),
        Some(below) => below.wrapping_mul(3) ^ depth,
    }
}

#[answer]
fn never(_answer: Answer<()>) -> Vec<u8> {
    Vec::new()
}
