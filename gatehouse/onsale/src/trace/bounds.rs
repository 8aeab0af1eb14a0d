//! The bounds that the limits on one message put on a trace. `gatehouse/onsale/README.md` states them.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use gatehouse_section::PAGE_SEATS;
use gatehouse_section::bounds::{
    BUY_SEATS_MAX, HOLD_SEATS_MAX, HOLD_WEIGHT_MAX, PARTY_PAGES_MAX, page_weight, party_weight,
};
use gatehouse_wallet::TICKETS_MAX;

use super::{Op, Seat, World};

/// Counts what a trace's calls ask for. Which of them will succeed is not known yet, so all are taken to.
#[derive(Default)]
pub(super) struct Bounds {
    sections: HashMap<u32, Section>,
    /// By user, how many seats their buys have named. Kept only if `limit` does not bound their tickets.
    bought: HashMap<u32, u32>,
}

#[derive(Default)]
struct Section {
    /// By page, how many seats the holds and buys have named.
    named: HashMap<u32, u32>,
    pages_weight: u32,
    /// Of the heaviest hold, which may run after calls that come later in the trace. `None` if there is no hold.
    party_weight: Option<u32>,
}

impl Bounds {
    pub(super) fn admit(&mut self, world: &World, user: u32, op: &Op) -> Result<()> {
        match op {
            Op::Hold { section, seats } => {
                check_party(seats, HOLD_SEATS_MAX)?;
                self.weigh(
                    *section,
                    seats,
                    Some(party_weight(seats.len() as u32, by_page(seats).count() as u32)),
                )
            }
            Op::Release { seats, .. } => check_party(seats, HOLD_SEATS_MAX),
            Op::Buy { section, seats } => {
                check_party(seats, BUY_SEATS_MAX)?;
                if world.limit > TICKETS_MAX {
                    let bought = self.bought.entry(user).or_default();
                    *bought += seats.len() as u32;
                    ensure!(
                        *bought <= TICKETS_MAX,
                        "user {user} buys {bought} seats, but an account has room for {TICKETS_MAX}"
                    );
                }
                self.weigh(*section, seats, None)
            }
            Op::Topup { .. } | Op::Give { .. } => Ok(()),
        }
    }

    fn weigh(&mut self, number: u32, seats: &[Seat], party_weight: Option<u32>) -> Result<()> {
        let section = self.sections.entry(number).or_default();
        for seats in by_page(seats) {
            let named = section.named.entry(seats[0] / PAGE_SEATS).or_default();
            let before = page_weight(*named);
            *named = named.saturating_add(seats.len() as u32);
            section.pages_weight += page_weight(*named) - before;
        }
        section.party_weight = section.party_weight.max(party_weight);
        let weight = section.party_weight.map_or(0, |party| party + section.pages_weight);
        ensure!(
            weight <= HOLD_WEIGHT_MAX,
            "a hold in section {number} could run out of gas: the seats in use and the largest party weigh {weight}, \
             but may weigh {HOLD_WEIGHT_MAX} (see \"Bounds\" in gatehouse/onsale/README.md)"
        );
        Ok(())
    }
}

fn check_party(seats: &[Seat], most: usize) -> Result<()> {
    let (count, pages) = (seats.len(), by_page(seats).count());
    ensure!(count <= most, "`seats` has {count} seats, but this op's messages have room for {most}");
    ensure!(
        pages <= PARTY_PAGES_MAX as usize,
        "`seats` lie on {pages} pages of {PAGE_SEATS} seats, but one call can work on {PARTY_PAGES_MAX}"
    );
    Ok(())
}

fn by_page(seats: &[Seat]) -> impl Iterator<Item = &[Seat]> {
    seats.chunk_by(|a, b| a / PAGE_SEATS == b / PAGE_SEATS)
}
