//! A section's seats as one message sees them: pages are read when first needed, and written if changed.

use gatehouse_house::{Holder, Seat, Terms};
use tess_cell::prelude::*;

use crate::{Claim, PAGE_SEATS, PAGES, Page};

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
        Self { now_us: cell::time_us(), pages: terms.seats.div_ceil(PAGE_SEATS), open: Vec::new() }
    }

    /// `None` if the seat is free, as it is once its hold has lapsed.
    pub(crate) fn claim(&mut self, seat: Seat) -> Option<Claim> {
        let now_us = self.now_us;
        self.open(seat).page.claim(seat % PAGE_SEATS).filter(|claim| claim.stands_at(now_us))
    }

    pub(crate) fn is_open_to(&mut self, seat: Seat, holder: Holder) -> bool {
        self.claim(seat).is_none_or(|claim| claim.is_held_by(holder))
    }

    pub(crate) fn held_by(&self, holder: Holder) -> u32 {
        let count = |page: &Page| page.held_by(holder, self.now_us);
        let mut held = self.open.iter().map(|open| count(&open.page)).sum();
        if self.open.len() < self.pages as usize {
            let closed =
                PAGES.iter().filter(|(number, _)| self.open.iter().all(|open| open.number != *number));
            held += closed.map(|(_, bytes)| count(&parse(&bytes.0))).sum::<u32>();
        }
        held
    }

    pub(crate) fn set(&mut self, seat: Seat, claim: Option<Claim>) {
        let now_us = self.now_us;
        let open = self.open(seat);
        if !open.changed {
            // In one pass, since taking them out seat by seat would cost more gas than a large party has. Most calls to a hot
            // section change nothing, and so never make that pass.
            open.page.drop_lapsed(now_us);
        }
        open.page.set(seat % PAGE_SEATS, claim);
        open.changed = true;
    }

    pub(crate) fn save(self) {
        for Open { number, page, .. } in self.open.into_iter().filter(|open| open.changed) {
            store::put(&PAGES.key(&number), &page.to_bytes());
        }
    }

    fn open(&mut self, seat: Seat) -> &mut Open {
        let number = seat / PAGE_SEATS;
        let index = self.open.iter().position(|open| open.number == number).unwrap_or_else(|| {
            let page = store::get(&PAGES.key(&number)).map(|bytes| parse(&bytes)).unwrap_or_default();
            self.open.push(Open { number, page, changed: false });
            self.open.len() - 1
        });
        &mut self.open[index]
    }
}

pub(crate) fn sold_to(user: u32) -> impl Iterator<Item = Seat> {
    PAGES.iter().flat_map(move |(number, bytes)| {
        let page = parse(&bytes.0);
        let runs = page.claims().filter(|(_, claim)| *claim == Claim::Sold { user });
        Vec::from_iter(runs.flat_map(|(seats, _)| seats).map(|seat| number * PAGE_SEATS + seat))
    })
}

fn parse(bytes: &[u8]) -> Page {
    Page::parse(bytes).expect("only this cell writes its pages")
}
