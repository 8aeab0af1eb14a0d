//! Up to 512 seats in one stored value, small enough to send to everyone who looks.
//!
//! Parties sit together, so seats are kept as runs, and a free seat takes no room. A page is the number of
//! held runs (a `u16`), those runs, and then the sold ones. All numbers are little-endian.

use gatehouse_house::Holder;
use tess_cell::prelude::*;

pub const PAGE_SEATS: u32 = 512;
/// A run is a `u16`: its first seat, plus 512 for each further one.
const RUN_SEATS_MAX: u32 = (1 << 16) / PAGE_SEATS;
/// A run, its holder and its expiry.
const HOLD_BYTES: usize = 2 + 16 + 8;
/// A run and its user.
const SALE_BYTES: usize = 2 + 4;

/// Why a seat is not free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Held { holder: Holder, until_us: u64 },
    Sold { user: u32 },
}

impl Claim {
    pub fn stands_at(self, now_us: u64) -> bool {
        !matches!(self, Self::Held { until_us, .. } if now_us >= until_us)
    }

    pub fn is_held_by(self, who: Holder) -> bool {
        matches!(self, Self::Held { holder, .. } if holder == who)
    }
}

/// Seats are numbered within the page. Lapsed holds stay until the page is next written.
#[derive(Default)]
pub struct Page {
    holds: Runs<HOLD_BYTES>,
    sales: Runs<SALE_BYTES>,
}

impl Page {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (holds, rest) = bytes.split_first_chunk()?;
        let (holds, sales) = rest.split_at_checked(usize::from(u16::from_le_bytes(*holds)) * HOLD_BYTES)?;
        Some(Self { holds: Runs::parse(holds)?, sales: Runs::parse(sales)? })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let holds = self.holds.0.len() as u16;
        [&holds.to_le_bytes(), self.holds.0.as_flattened(), self.sales.0.as_flattened()].concat()
    }

    /// Each run of seats with its claim: the held ones in order, then the sold.
    pub fn claims(&self) -> impl Iterator<Item = (core::ops::Range<u32>, Claim)> {
        let holds = self.holds.0.iter().map(|run| (seats(run), held(run)));
        holds.chain(self.sales.0.iter().map(|run| (seats(run), sold(run))))
    }

    pub fn claim(&self, seat: u32) -> Option<Claim> {
        self.sales.find(seat).map(sold).or_else(|| self.holds.find(seat).map(held))
    }

    pub fn held_by(&self, holder: Holder, now_us: u64) -> u32 {
        let theirs = self.holds.0.iter().filter(|run| held(run).is_held_by(holder));
        theirs.filter(|run| held(run).stands_at(now_us)).map(|run| seats(run).len() as u32).sum()
    }

    pub fn set(&mut self, seat: u32, claim: Option<Claim>) {
        self.holds.remove(seat);
        self.sales.remove(seat);
        match claim {
            Some(Claim::Held { holder, until_us }) => {
                self.holds.insert(seat, &[&holder.0[..], &until_us.to_le_bytes()].concat());
            }
            Some(Claim::Sold { user }) => self.sales.insert(seat, &user.to_le_bytes()),
            None => {}
        }
    }

    pub fn drop_lapsed(&mut self, now_us: u64) {
        self.holds.0.retain(|run| held(run).stands_at(now_us));
    }
}

fn held(run: &[u8; HOLD_BYTES]) -> Claim {
    Claim::Held { holder: Holder(field(run, 2)), until_us: u64::from_le_bytes(field(run, 18)) }
}

fn sold(run: &[u8; SALE_BYTES]) -> Claim {
    Claim::Sold { user: u32::from_le_bytes(field(run, 2)) }
}

fn field<const LEN: usize>(run: &[u8], start: usize) -> [u8; LEN] {
    *run[start..].first_chunk().expect("the field is inside the run")
}

fn seats<const N: usize>(run: &[u8; N]) -> core::ops::Range<u32> {
    let packed = u32::from(u16::from_le_bytes(field(run, 0)));
    let first = packed % PAGE_SEATS;
    first..first + 1 + packed / PAGE_SEATS
}

fn with_seats<const N: usize>(mut run: [u8; N], seats: core::ops::Range<u32>) -> [u8; N] {
    let packed = seats.start + (seats.end - seats.start - 1) * PAGE_SEATS;
    run[..2].copy_from_slice(&(packed as u16).to_le_bytes());
    run
}

/// Runs that do not overlap, in order. They stay as stored, since a message looks at only a few of them.
#[derive(Default)]
struct Runs<const N: usize>(Vec<[u8; N]>);

impl<const N: usize> Runs<N> {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let (runs, rest) = bytes.as_chunks();
        rest.is_empty().then(|| Self(runs.to_vec()))
    }

    /// The place of the run with this seat, or else of the first run after it.
    fn position(&self, seat: u32) -> usize {
        self.0.partition_point(|run| seats(run).end <= seat)
    }

    fn find(&self, seat: u32) -> Option<&[u8; N]> {
        self.0.get(self.position(seat)).filter(|run| seats(run).contains(&seat))
    }

    fn remove(&mut self, seat: u32) {
        let index = self.position(seat);
        let Some(&run) = self.0.get(index).filter(|run| seats(run).contains(&seat)) else { return };
        let (before, after) = (seats(&run).start..seat, seat + 1..seats(&run).end);
        match (before.is_empty(), after.is_empty()) {
            (true, true) => _ = self.0.remove(index),
            (true, false) => self.0[index] = with_seats(run, after),
            (false, true) => self.0[index] = with_seats(run, before),
            (false, false) => {
                self.0[index] = with_seats(run, before);
                self.0.insert(index + 1, with_seats(run, after));
            }
        }
    }

    /// The seat must be in no run. A party comes in rising order, so each seat extends the run before it.
    fn insert(&mut self, seat: u32, claim: &[u8]) {
        let index = self.position(seat);
        if let Some(before) = self.0[..index].last_mut()
            && seats(before).end == seat
            && seat - seats(before).start < RUN_SEATS_MAX
            && before[2..] == *claim
        {
            *before = with_seats(*before, seats(before).start..seat + 1);
        } else {
            let mut run = [0; N];
            run[2..].copy_from_slice(claim);
            self.0.insert(index, with_seats(run, seat..seat + 1));
        }
    }
}
