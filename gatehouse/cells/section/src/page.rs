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
        let (holds, sales) = (self.holds.0.as_flattened(), self.sales.0.as_flattened());
        let mut bytes = Vec::with_capacity(2 + holds.len() + sales.len());
        bytes.extend_from_slice(&(self.holds.0.len() as u16).to_le_bytes());
        bytes.extend_from_slice(holds);
        bytes.extend_from_slice(sales);
        bytes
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
        // A hold does this for every run in its section. Comparing arrays is a call, and takes several times the gas.
        let holder = u128::from_le_bytes(holder.0);
        let theirs = self.holds.0.iter().filter(|run| u128::from_le_bytes(field(*run, 2)) == holder);
        theirs.filter(|run| held(run).stands_at(now_us)).map(|run| seats(run).len() as u32).sum()
    }

    pub fn set(&mut self, seat: u32, claim: Option<Claim>) {
        let (hold_index, sale_index) = (self.holds.remove(seat), self.sales.remove(seat));
        match claim {
            Some(Claim::Held { holder, until_us }) => {
                let mut run = [0; HOLD_BYTES];
                run[2..18].copy_from_slice(&holder.0);
                run[18..].copy_from_slice(&until_us.to_le_bytes());
                self.holds.insert(hold_index, seat, run);
            }
            Some(Claim::Sold { user }) => {
                let [a, b, c, d] = user.to_le_bytes();
                self.sales.insert(sale_index, seat, [0, 0, a, b, c, d]);
            }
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

fn set_seats<const N: usize>(run: &mut [u8; N], seats: core::ops::Range<u32>) {
    let packed = seats.start + (seats.end - seats.start - 1) * PAGE_SEATS;
    run[..2].copy_from_slice(&(packed as u16).to_le_bytes());
}

/// Runs that do not overlap, in order. They stay as stored, since a message looks at only a few of them.
#[derive(Default)]
struct Runs<const N: usize>(Vec<[u8; N]>);

impl<const N: usize> Runs<N> {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let (runs, rest) = bytes.as_chunks();
        // With room for one more, so that adding it does not copy them all again.
        let mut owned = Vec::with_capacity(runs.len() + 1);
        owned.extend_from_slice(runs);
        rest.is_empty().then_some(Self(owned))
    }

    /// How many runs start at or before this seat. Only the last of them can have it.
    fn position(&self, seat: u32) -> usize {
        self.0.partition_point(|run| seats(run).start <= seat)
    }

    fn find(&self, seat: u32) -> Option<&[u8; N]> {
        self.0[..self.position(seat)].last().filter(|run| seat < seats(run).end)
    }

    /// Returns the index at which a run with this seat would now belong.
    fn remove(&mut self, seat: u32) -> usize {
        let next = self.position(seat);
        let Some(run) = self.0[..next].last_mut().filter(|run| seat < seats(run).end) else { return next };
        let (before, after) = (seats(run).start..seat, seat + 1..seats(run).end);
        match (before.is_empty(), after.is_empty()) {
            (true, true) => _ = self.0.remove(next - 1),
            (true, false) => set_seats(run, after),
            (false, true) => set_seats(run, before.clone()),
            (false, false) => {
                let mut rest = *run;
                set_seats(run, before.clone());
                set_seats(&mut rest, after);
                self.0.insert(next, rest);
            }
        }
        next - usize::from(before.is_empty())
    }

    /// Gives a free seat the claim of `run`. A party comes in rising order, so each seat extends the run before it.
    fn insert(&mut self, index: usize, seat: u32, mut run: [u8; N]) {
        if let Some(before) = self.0[..index].last_mut()
            && seats(before).end == seat
            && seat - seats(before).start < RUN_SEATS_MAX
            && before[2..] == run[2..]
        {
            set_seats(before, seats(before).start..seat + 1);
        } else {
            set_seats(&mut run, seat..seat + 1);
            self.0.insert(index, run);
        }
    }
}
