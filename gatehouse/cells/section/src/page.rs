//! Up to 512 seats in one stored value, small enough to send to everyone who looks.
//!
//! Parties sit together, so seats are kept as runs, and a free seat takes no room. A page is the number of
//! held runs (a `u16`), those runs, and then the sold ones. All numbers are little-endian.

use core::ops::Range;

use gatehouse_house::Holder;
use tess_cell::prelude::*;

pub const PAGE_SEATS: u32 = 512;
/// A run is a `u16`: its first seat, plus 512 for each further one.
pub const RUN_SEATS_MAX: u32 = (1 << 16) / PAGE_SEATS;
/// The number of held runs.
const COUNT_BYTES: usize = 2;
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
///
/// It is read and changed as it is stored, since a message looks at only a few of its runs.
pub struct Page(Vec<u8>);

impl Default for Page {
    fn default() -> Self {
        Self(vec![0; COUNT_BYTES])
    }
}

impl Page {
    pub fn parse(bytes: impl Into<Vec<u8>>) -> Option<Self> {
        let bytes = bytes.into();
        let (holds, rest) = bytes.split_first_chunk()?;
        let sales = rest.len().checked_sub(usize::from(u16::from_le_bytes(*holds)) * HOLD_BYTES)?;
        sales.is_multiple_of(SALE_BYTES).then_some(Self(bytes))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Each run of seats with its claim: the held ones in order, then the sold.
    pub fn claims(&self) -> impl Iterator<Item = (Range<u32>, Claim)> {
        let (holds, sales) = self.runs();
        let holds = holds.iter().map(|run| (seats(run), held(run)));
        holds.chain(sales.iter().map(|run| (seats(run), sold(run))))
    }

    pub fn claim(&self, seat: u32) -> Option<Claim> {
        let ((holds, sales), wanted) = (self.runs(), seat..seat + 1);
        overlapping(sales, &wanted).next().map(sold).or_else(|| overlapping(holds, &wanted).next().map(held))
    }

    /// How many of these seats `holder` holds, or `None` if any is sold, or held by another.
    pub fn held_among(&self, wanted: Range<u32>, holder: Holder, now_us: u64) -> Option<u32> {
        let (holds, sales) = self.runs();
        if overlapping(sales, &wanted).next().is_some() {
            return None;
        }
        let mut count = 0;
        for run in overlapping(holds, &wanted).filter(|run| held(run).stands_at(now_us)) {
            if !held(run).is_held_by(holder) {
                return None;
            }
            count += seats(run).end.min(wanted.end) - seats(run).start.max(wanted.start);
        }
        Some(count)
    }

    pub fn held_by(&self, holder: Holder, now_us: u64) -> u32 {
        // A hold does this for every run in its section, and a word tells nearly all holders apart.
        let word = u64::from_le_bytes(field(&holder.0, 0));
        let alike = self.runs().0.iter().filter(|run| u64::from_le_bytes(field(*run, 2)) == word);
        let theirs = alike.filter(|run| held(run).is_held_by(holder) && held(run).stands_at(now_us));
        theirs.map(|run| seats(run).len() as u32).sum()
    }

    /// For at least one seat, and at most [`RUN_SEATS_MAX`].
    pub fn set(&mut self, seats: Range<u32>, claim: Option<Claim>) {
        let mut holds = self.holds_mut();
        let index = holds.clear(&seats);
        if let Some(Claim::Held { holder, until_us }) = claim {
            let mut run = [0; HOLD_BYTES];
            run[2..18].copy_from_slice(&holder.0);
            run[18..].copy_from_slice(&until_us.to_le_bytes());
            holds.claim(index, &seats, run);
        }
        let start = holds.save_count().end;

        let mut sales = Runs::<SALE_BYTES> { place: start..self.0.len(), page: &mut self.0 };
        let index = sales.clear(&seats);
        if let Some(Claim::Sold { user }) = claim {
            let [a, b, c, d] = user.to_le_bytes();
            sales.claim(index, &seats, [0, 0, a, b, c, d]);
        }
    }

    pub fn drop_lapsed(&mut self, now_us: u64) {
        let stands = |run: &[u8; HOLD_BYTES]| held(run).stands_at(now_us);
        let Some(mut kept) = self.runs().0.iter().position(|run| !stands(run)) else { return };
        let mut holds = self.holds_mut();
        let runs = holds.get();
        for index in kept + 1..runs.len() {
            if stands(&runs[index]) {
                runs[kept] = runs[index];
                kept += 1;
            }
        }
        let lapsed = kept..runs.len();
        holds.remove(lapsed);
        holds.save_count();
    }

    fn holds_bytes(&self) -> usize {
        usize::from(u16::from_le_bytes(field(&self.0, 0))) * HOLD_BYTES
    }

    fn runs(&self) -> (&[[u8; HOLD_BYTES]], &[[u8; SALE_BYTES]]) {
        let (holds, sales) = self.0[COUNT_BYTES..].split_at(self.holds_bytes());
        (holds.as_chunks().0, sales.as_chunks().0)
    }

    fn holds_mut(&mut self) -> Runs<'_, HOLD_BYTES> {
        Runs { place: COUNT_BYTES..COUNT_BYTES + self.holds_bytes(), page: &mut self.0 }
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

fn seats<const N: usize>(run: &[u8; N]) -> Range<u32> {
    let packed = u32::from(u16::from_le_bytes(field(run, 0)));
    let first = packed % PAGE_SEATS;
    first..first + 1 + packed / PAGE_SEATS
}

fn set_seats<const N: usize>(run: &mut [u8; N], seats: Range<u32>) {
    let packed = seats.start + (seats.end - seats.start - 1) * PAGE_SEATS;
    run[..2].copy_from_slice(&(packed as u16).to_le_bytes());
}

/// How many of the runs end before that seat.
fn position<const N: usize>(runs: &[[u8; N]], seat: u32) -> usize {
    runs.partition_point(|run| seats(run).end <= seat)
}

/// The runs that have any of the `wanted` seats.
fn overlapping<'a, const N: usize>(
    runs: &'a [[u8; N]],
    &Range { start, end }: &Range<u32>,
) -> impl Iterator<Item = &'a [u8; N]> + use<'a, N> {
    runs[position(runs, start)..].iter().take_while(move |run| seats(run).start < end)
}

/// One of a page's two lists of runs. They do not overlap, and are in order.
struct Runs<'a, const N: usize> {
    page: &'a mut Vec<u8>,
    place: Range<usize>,
}

impl Runs<'_, HOLD_BYTES> {
    /// Returns where they lie.
    fn save_count(self) -> Range<usize> {
        self.page[..COUNT_BYTES].copy_from_slice(&((self.place.len() / HOLD_BYTES) as u16).to_le_bytes());
        self.place
    }
}

impl<const N: usize> Runs<'_, N> {
    fn get(&mut self) -> &mut [[u8; N]] {
        self.page[self.place.clone()].as_chunks_mut().0
    }

    /// Frees these seats, and returns the index at which a run of them would now belong.
    fn clear(&mut self, freed: &Range<u32>) -> usize {
        let runs = self.get();
        let mut first = position(runs, freed.start);
        let Some(run) = runs.get_mut(first).filter(|run| seats(run).start < freed.end) else { return first };
        let whole = seats(run);
        if whole.start < freed.start {
            set_seats(run, whole.start..freed.start);
            first += 1;
            if freed.end < whole.end {
                let rest = *run;
                self.insert(first, freed.end..whole.end, rest);
                return first;
            }
        }
        let end = first + runs[first..].iter().take_while(|run| seats(run).end <= freed.end).count();
        if let Some(run) = runs.get_mut(end).filter(|run| seats(run).start < freed.end) {
            set_seats(run, freed.end..seats(run).end);
        }
        self.remove(first..end);
        first
    }

    /// Gives free seats the claim of `run`. They join the run before them, if that has the same.
    fn claim(&mut self, index: usize, free: &Range<u32>, run: [u8; N]) {
        if let Some(before) = self.get()[..index].last_mut()
            && seats(before).end == free.start
            && free.end - seats(before).start <= RUN_SEATS_MAX
            && before[2..] == run[2..]
        {
            set_seats(before, seats(before).start..free.end);
        } else {
            self.insert(index, free.clone(), run);
        }
    }

    fn insert(&mut self, index: usize, seats: Range<u32>, mut run: [u8; N]) {
        set_seats(&mut run, seats);
        let (at, end) = (self.place.start + index * N, self.page.len());
        self.page.extend_from_slice(&run);
        if at < end {
            self.page.copy_within(at..end, at + N);
            self.page[at..][..N].copy_from_slice(&run);
        }
        self.place.end += N;
    }

    fn remove(&mut self, runs: Range<usize>) {
        self.page.drain(self.place.start + runs.start * N..self.place.start + runs.end * N);
        self.place.end -= runs.len() * N;
    }
}
