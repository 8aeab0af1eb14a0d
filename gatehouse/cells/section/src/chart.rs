//! A section's seats as one message sees them: pages are read when first needed, and written if changed.

use core::ops::Range;

use gatehouse_house::{Holder, Seat, Terms};
use tess_cell::prelude::*;

use crate::{Claim, PAGE_SEATS, PAGES, Page, RUN_SEATS_MAX};

pub(crate) struct Chart {
    now_us: u64,
    pages: u32,
    open: Vec<Open>,
}

struct Open {
    number: u32,
    page: Page,
    changed: bool,
}

impl Chart {
    pub(crate) fn of(terms: &Terms) -> Self {
        // With the list made first, a page is the newest thing in memory, and grows where it is.
        Self { now_us: cell::time_us(), pages: terms.seats.div_ceil(PAGE_SEATS), open: Vec::with_capacity(1) }
    }

    /// `None` if the seat is free, as it is once its hold has lapsed.
    pub(crate) fn claim(&mut self, seat: Seat) -> Option<Claim> {
        let now_us = self.now_us;
        self.open(seat).page.claim(seat % PAGE_SEATS).filter(|claim| claim.stands_at(now_us))
    }

    /// How many of the party's seats `holder` holds, or `None` if any is neither that nor free.
    pub(crate) fn held_among(&mut self, party: &[Seat], holder: Holder) -> Option<u32> {
        let now_us = self.now_us;
        runs(party).map(|(first, run)| self.open(first).page.held_among(run, holder, now_us)).sum()
    }

    pub(crate) fn held_by(&self, holder: Holder) -> u32 {
        let count = |page: &Page| page.held_by(holder, self.now_us);
        let mut held = self.open.iter().map(|open| count(&open.page)).sum();
        if self.open.len() < self.pages as usize {
            let closed =
                PAGES.iter().filter(|(number, _)| self.open.iter().all(|open| open.number != *number));
            held += closed.map(|(_, bytes)| count(&parse(bytes.0))).sum::<u32>();
        }
        held
    }

    pub(crate) fn set(&mut self, party: &[Seat], claim: Option<Claim>) {
        let now_us = self.now_us;
        for (first, run) in runs(party) {
            let open = self.open(first);
            if !open.changed {
                // In one pass, since taking them out seat by seat would cost more gas than a large party has. Most calls to a hot
                // section change nothing, and so never make that pass.
                open.page.drop_lapsed(now_us);
            }
            open.page.set(run, claim);
            open.changed = true;
        }
    }

    pub(crate) fn save(self) {
        for Open { number, page, .. } in self.open.iter().filter(|open| open.changed) {
            store::put(&PAGES.key(number), page.as_bytes());
        }
    }

    #[inline]
    fn open(&mut self, seat: Seat) -> &mut Open {
        let number = seat / PAGE_SEATS;
        // A party comes in rising order, so its page is most often the last.
        let index = self.open.iter().rposition(|open| open.number == number);
        let index = index.unwrap_or_else(|| self.read(number));
        &mut self.open[index]
    }

    /// Returns the page's place among the open ones.
    #[inline(never)]
    fn read(&mut self, number: u32) -> usize {
        let page = store::get(&PAGES.key(&number)).map(parse).unwrap_or_default();
        self.open.push(Open { number, page, changed: false });
        self.open.len() - 1
    }
}

/// Cuts a party into runs of neighbours. Each comes as its first seat, and its numbers within that seat's page.
fn runs(party: &[Seat]) -> impl Iterator<Item = (Seat, Range<u32>)> {
    let runs = party.chunk_by(|seat, next| seat.wrapping_add(1) == *next && next % RUN_SEATS_MAX != 0);
    runs.map(|run| (run[0], run[0] % PAGE_SEATS..run[0] % PAGE_SEATS + run.len() as u32))
}

pub(crate) fn sold_to(user: u32) -> impl Iterator<Item = Seat> {
    PAGES.iter().flat_map(move |(number, bytes)| {
        let page = parse(bytes.0);
        let runs = page.claims().filter(|(_, claim)| *claim == Claim::Sold { user });
        Vec::from_iter(runs.flat_map(|(seats, _)| seats).map(|seat| number * PAGE_SEATS + seat))
    })
}

fn parse(bytes: Vec<u8>) -> Page {
    Page::parse(bytes).expect("only this cell writes its pages")
}
