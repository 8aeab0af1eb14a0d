//! Rows of 1 KiB that do not compress. Each begins with its *edition*, which says how often it has been written,
//! and from which the rest of it follows. So the cell can tell if a row comes back from a disk or a peer changed.

#![no_std]

use tess_cell::prelude::*;

pub const ROW_BYTES: usize = 1024;

#[stored]
const ROWS: Map<u32, Raw> = Map::new("rows");

/// Writes the next edition of `count` rows, `step` apart. Replies with the sum of their new editions.
#[call]
pub fn revise(first: u32, count: u32, step: u32) -> u64 {
    (0..count).map(|index| revise_row(first + index * step)).sum()
}

fn revise_row(row: u32) -> u64 {
    let key = ROWS.key(&row);
    let edition = store::get(&key).map_or(0, |old| {
        let edition = u64::from_le_bytes(*old.first_chunk().expect("a row is never empty"));
        assert!(old.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).eq(words(row, edition)));
        edition
    });
    let mut new = [[0; 8]; ROW_BYTES / 8];
    new.iter_mut().zip(words(row, edition + 1)).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    store::put(&key, new.as_flattened());
    edition + 1
}

fn words(row: u32, edition: u64) -> impl Iterator<Item = u64> {
    let mut noise = (u64::from(cell::id().number) << 32 | u64::from(row)) ^ edition.rotate_right(12);
    let rest = (1..ROW_BYTES / 8).map(move |_| {
        noise = (noise ^ noise >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).wrapping_add(1);
        noise
    });
    [edition].into_iter().chain(rest)
}

/// The key of a small row: 16 bytes that look random, but rise with `row`, so that filling is in order.
pub fn small_key(row: u32) -> [u8; 16] {
    let noise = u128::from(row).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    ((u128::from(row) << 96 | noise >> 32).wrapping_mul(21)).to_be_bytes()
}

/// Writes small rows, whose 48 bytes are their key three times.
#[call]
pub fn fill(first: u32, count: u32) {
    (first..first + count).map(small_key).for_each(|key| store::put(&key, [key; 3].as_flattened()));
}

/// Changes the first byte of a small row, and traps if the row is not as it was written.
#[call]
pub fn touch(row: u32) {
    let key = small_key(row);
    let mut value = store::get(&key).expect("the row has been filled");
    assert!(value[1..] == [key; 3].as_flattened()[1..]);
    value[0] = value[0].wrapping_add(1);
    store::put(&key, &value);
}
