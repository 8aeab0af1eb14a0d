//! What the organiser's file says, and how much of it may change during a sale.

use tess_cell::passkey::Site;
use tess_cell::prelude::*;

use crate::accounts::BUYERS;
use crate::refunds::CANCELLED;
use crate::venue::{self, Section, TAKEN};
use crate::{Refusal, is_organiser, queue, require};

#[stored]
pub const TERMS: Value<Terms> = Value::new("terms");

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// Every payment's reference begins with it.
    pub id: String,
    pub title: String,
    pub venue: String,
    pub time_zone: String,
    pub currency: String,
    /// Amounts are in the currency's smallest unit, which has this many decimal places.
    pub decimals: u8,
    pub starts_us: u64,
    /// When the queue is drawn.
    pub opens_us: u64,
    pub closes_us: u64,
    pub refunds_until_us: u64,
    pub tickets_per_buyer: u8,
    pub buyers_per_minute: u32,
    pub site: Site,
    /// The key that vouches for cards, and reports what the provider of payments answered.
    pub office: PublicKey,
}

/// Why new terms were refused.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Conflict {
    Forbidden,
    /// The sale has opened, and a new opening time would mean a second draw.
    Opened,
    /// Buyers have agreed to be charged in this currency.
    Currency,
    /// Buyers' keys and passkeys work on this site only.
    Site,
    /// The section with this index has had orders, so it keeps its name and seats, and room for those who have tickets.
    Section {
        index: u16,
        name: String,
    },
}

impl Terms {
    #[inline(never)]
    pub(crate) fn get() -> Self {
        TERMS.get().expect("init sets the terms")
    }

    pub(crate) fn require_not_over(&self) -> Result<(), Refusal> {
        require(CANCELLED.get().is_none(), Refusal::Cancelled)?;
        require(cell::time_us() < self.closes_us, Refusal::Closed)
    }
}

#[init]
fn create(terms: Terms, sections: Vec<Section>) {
    queue::open::at(terms.opens_us);
    save(&terms, &sections);
}

/// Orders keep the price at which they were placed.
#[call]
pub fn amend(terms: Terms, sections: Vec<Section>) -> Result<(), Conflict> {
    require(is_organiser(), Conflict::Forbidden)?;
    let (old, has_buyers) = (Terms::get(), BUYERS.get().is_some());
    require(terms.id == old.id, Conflict::Forbidden)?;
    require(!has_buyers || terms.currency == old.currency, Conflict::Currency)?;
    require(!has_buyers || terms.site == old.site, Conflict::Site)?;
    if terms.opens_us != old.opens_us {
        require(!has_buyers || cell::time_us() < old.opens_us, Conflict::Opened)?;
        queue::reschedule(terms.opens_us);
    }
    for (index, (id, old)) in (0u16..).zip(venue::listed()) {
        let new = sections.get(usize::from(index));
        let fits = TAKEN.get(&id).is_none_or(|taken| new.is_some_and(|new| new.can_replace(&old, taken)));
        require(fits, Conflict::Section { index, name: old.name })?;
    }
    save(&terms, &sections);
    queue::change_pace(old.buyers_per_minute, terms.buyers_per_minute);
    Ok(())
}

fn save(terms: &Terms, sections: &[Section]) {
    assert!(terms.buyers_per_minute > 0, "the queue must move");
    TERMS.set(terms);
    venue::relist(sections);
}
