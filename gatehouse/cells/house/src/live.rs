//! Live state: a cell's ballast as small rows, one of which each client's call checks and rewrites. `gatehouse/checker/README.md`
//! specifies the rows, because the checker works out what each must hold.

use tess_cell::prelude::*;

use crate::ballast::mix;
use crate::{Ballast, Refusal, Seat};

/// The length of row n is at n % 6, so six rows make exactly one KiB.
const ROW_BYTES: [usize; 6] = [64, 256, 128, 192, 160, 224];
pub const ROWS_A_KIB: u32 = ROW_BYTES.len() as u32;

/// A client's call, as far as it decides which row is drawn.
#[derive(Clone, Copy)]
pub enum ClientCall<'a> {
    Hold { seats: &'a [Seat] },
    Release { seats: &'a [Seat] },
    Topup { amount: u64 },
    Buy { section: u32, seats: &'a [Seat] },
    Give { section: u32, seat: Seat, to: u32 },
}

impl ClientCall<'_> {
    pub fn hash(self, signer: &PublicKey) -> u64 {
        let (numbers, seats): (&[u64], &[Seat]) = match self {
            Self::Hold { seats } => (&[0], seats),
            Self::Release { seats } => (&[1], seats),
            Self::Topup { amount } => (&[2, amount], &[]),
            Self::Buy { section, seats } => (&[3, section.into()], seats),
            Self::Give { section, seat, to } => (&[4, section.into(), seat.into(), to.into()], &[]),
        };
        numbers
            .iter()
            .copied()
            .chain(seats.iter().map(|seat| u64::from(*seat)))
            .fold(first_word(signer), absorb)
    }

    /// Traps unless the row that this call draws is intact, and then adds the call to that row's history.
    pub(crate) fn rewrite_row(self) {
        let Some(signer) = cell::caller().client() else { return };
        let hash = self.hash(&signer);
        let row = row_of(hash, row_count());
        let old = store::get(&key(row)).expect("a row is missing");
        let history = first_word(&old);
        assert!(old == value(row, history), "a row is damaged");
        store::put(&key(row), &value(row, absorb(history, hash)));
    }
}

/// Holds how many rows the cell has. These keys are plain bytes, since a `#[stored]` item would also enter the schema of the
/// modules that have no live state.
const COUNT_KEY: &[u8] = b"total";

/// Sorts after every other key of a section or wallet.
pub fn key(row: u32) -> [u8; 5] {
    let [a, b, c, d] = row.to_be_bytes();
    [b'v', a, b, c, d]
}

pub fn row_of(hash: u64, rows: u32) -> u32 {
    (hash % u64::from(rows)) as u32
}

/// What the record keeps of a row's bytes.
pub fn digest(value: &[u8]) -> u64 {
    value.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).fold(value.len() as u64, absorb)
}

/// A refusal normally undoes its message, and so would undo the rewrite.
pub(crate) fn commit_refusal<T>(ending: Step<T, Refusal>) -> Step<T, Refusal> {
    match ending {
        Err(Stop::Refuse(refusal)) => Err(Stop::CommitThenRefuse(refusal)),
        other => other,
    }
}

impl Ballast {
    pub(crate) fn store_as_rows(self) {
        let rows = self.first_kib * ROWS_A_KIB..(self.first_kib + self.kib) * ROWS_A_KIB;
        let count = store::get(COUNT_KEY).map_or(0, |count| first_word(&count));
        store::put(COUNT_KEY, &count.max(rows.end.into()).to_le_bytes());
        rows.for_each(|row| store::put(&key(row), &value(row, name(row))));
    }
}

/// Some of a cell's draws of rows, which age the nodes' stores before a sale. Making a draw twice leaves its row as it was.
#[data]
#[derive(Clone, Copy, Debug)]
pub struct Draws {
    pub first: u32,
    pub step: u32,
    pub count: u32,
}

impl Draws {
    /// Changes every byte of each row that is drawn.
    pub fn flip_rows(self) {
        let rows = row_count();
        for draw in (self.first..).step_by(self.step as usize).take(self.count as usize) {
            let row = row_of(mix(name(draw)), rows);
            let history = first_word(&store::get(&key(row)).expect("a row is missing"));
            store::put(&key(row), &value(row, !history));
        }
    }
}

fn row_count() -> u32 {
    first_word(&store::get(COUNT_KEY).expect("init stores the rows")) as u32
}

/// The history, and then words that follow from it and from the row's place. So every byte changes with each rewrite.
fn value(row: u32, history: u64) -> Vec<u8> {
    let mut value = vec![0; ROW_BYTES[(row % ROWS_A_KIB) as usize]];
    let (name, mut next) = (name(row), history);
    for word in value.as_chunks_mut().0 {
        *word = next.to_le_bytes();
        next = absorb(next, name);
    }
    value
}

/// Differs for every row of the shop.
fn name(row: u32) -> u64 {
    absorb(u64::from(cell::id().number) << 32, row.into())
}

fn absorb(state: u64, word: u64) -> u64 {
    mix(state.wrapping_add(word).wrapping_add(0x9e37_79b9_7f4a_7c15))
}

fn first_word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a row is cut short"))
}
