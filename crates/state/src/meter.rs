//! Counts the trie's work on one thread, so that the simulator can hold it to a bound.
//!
//! It counts only in builds that have failpoints, and is no part of any other.

use std::cell::Cell;

/// What is counted.
#[derive(Clone, Copy)]
pub enum TrieWork {
    /// One descent to a leaf: to read a row, to write it, or to prove it.
    Lookup,
    NodeHashed,
}

thread_local! {
    static COUNTS: [Cell<u64>; 2] = const { [Cell::new(0), Cell::new(0)] };
}

impl TrieWork {
    /// How often this thread has done this since it last asked.
    pub fn take(self) -> u64 {
        COUNTS.with(|counts| counts[self as usize].take())
    }

    #[inline(always)]
    pub(crate) fn count(self, times: usize) {
        if tess_failpoints::ARMED {
            COUNTS.with(|counts| counts[self as usize].update(|count| count + times as u64));
        }
    }
}
