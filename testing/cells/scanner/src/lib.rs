//! Loops that allocate and free more than a cell's memory holds.

#![no_std]

use core::hint::black_box;

use tess_cell::prelude::*;

#[stored]
const ROWS: Map<u32, Vec<u8>> = Map::new("rows");

/// Replies with the sum of each row's last byte.
#[call]
fn scan() -> u32 {
    ROWS.iter().map(|(_, row)| u32::from(row[row.len() - 1])).sum()
}

/// Makes so many blocks, which grow longer, and frees each once the next is there. Then takes most of memory at once.
#[call]
fn churn(blocks: u32) {
    let mut last = Vec::new();
    for len in 1..=blocks as usize {
        last = black_box(vec![1u8; len]);
    }
    drop(last);
    black_box(vec![1u8; 1_900_000]);
}
