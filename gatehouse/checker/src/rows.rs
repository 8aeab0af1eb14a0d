//! A model of one cell's live rows, as `gatehouse/checker/README.md` specifies them.

use std::collections::{BTreeSet, HashMap};

use crate::record::{Call, Cell, Op, Verdict};
use crate::section::mix;

pub(crate) struct Rows {
    cell: Cell,
    /// It is 0 in a sale without live state.
    count: u32,
    /// The history of each row that has been rewritten, and how many calls did that.
    rewritten: HashMap<u32, (u64, u64)>,
    /// The rewritten rows that no final read has shown.
    unread: BTreeSet<u32>,
}

impl Rows {
    pub(crate) fn new(cell: Cell, count: u32) -> Self {
        Self { cell, count, rewritten: HashMap::new(), unread: BTreeSet::new() }
    }

    /// Runs a call's first step. Only `busy` leaves the row as it was.
    pub(crate) fn rewrite(&mut self, call: &Call, verdict: &Verdict) {
        if self.count == 0 || *verdict == Verdict::Busy {
            return;
        }
        let hash = hash(call);
        let row = (hash % u64::from(self.count)) as u32;
        let (history, calls) = self.state(row);
        self.rewritten.insert(row, (absorb(history, hash), calls + 1));
        self.unread.insert(row);
    }

    pub(crate) fn read_final(&mut self, rows: &[(u32, Option<u64>)]) -> Result<(), String> {
        rows.iter().for_each(|(row, _)| _ = self.unread.remove(row));
        rows.iter().try_for_each(|&(row, shown)| {
            let (history, calls) = self.state(row);
            let expected = (row < self.count).then(|| self.digest(row, history));
            if shown == expected {
                return Ok(());
            }
            Err(format!("shows row {row} as {shown:?}, where its {calls} rewrites give {expected:?}"))
        })
    }

    pub(crate) fn first_unread(&self) -> Option<u32> {
        self.unread.first().copied()
    }

    fn state(&self, row: u32) -> (u64, u64) {
        self.rewritten.get(&row).copied().unwrap_or((self.name(row), 0))
    }

    fn name(&self, row: u32) -> u64 {
        let number = match self.cell {
            Cell::Section(section) => 2 * u64::from(section) + 1,
            Cell::Wallet(wallet) => 2 * u64::from(wallet) + 2,
        };
        absorb(number << 32, row.into())
    }

    fn digest(&self, row: u32, history: u64) -> u64 {
        let (bytes, name) = ([64, 256, 128, 192, 160, 224][row as usize % 6], self.name(row));
        let words = std::iter::successors(Some(history), |word| Some(absorb(*word, name)));
        words.take(bytes / 8).fold(bytes as u64, absorb)
    }
}

fn hash(call: &Call) -> u64 {
    let (first, rest) = match &call.op {
        Op::Hold { seats, .. } => (vec![0], seats.clone()),
        Op::Release { seats, .. } => (vec![1], seats.clone()),
        Op::Topup { amount } => (vec![2, *amount], Vec::new()),
        Op::Buy { section, seats } => (vec![3, u64::from(*section)], seats.clone()),
        Op::Give { section, seat, to } => (vec![4], vec![*section, *seat, *to]),
    };
    first.into_iter().chain(rest.into_iter().map(u64::from)).fold(call.key, absorb)
}

fn absorb(state: u64, word: u64) -> u64 {
    mix(state.wrapping_add(word))
}
