use std::ops::{Deref, DerefMut};
use std::time::Duration;

use gatehouse_house::{Ballast, Holder, Refusal, Seat, Stamp, Terms};
use gatehouse_section::{Claim, PAGES, Page, hold, release};
use gatehouse_wallet::{ACCOUNTS, Account, Newcomers, Ticket, buy, give};
use tess_cell::{Call, CellId};
use tess_kit::{Module, Net, No, User};

pub(crate) const TENANT: u16 = 1;
pub(crate) const HOLD: Duration = Duration::from_secs(120);
pub(crate) const TERMS: Terms = Terms {
    subnets: 3,
    users: 12,
    wallets: 4,
    sections: 2,
    seats: 20,
    price: 50,
    balance: 300,
    limit: 8,
    hold_us: HOLD.as_micros() as u64,
};

/// All the stories are about this section, which is on subnet 1.
pub(crate) const STALLS: u32 = 1;
/// Ann and Eve share a wallet on subnet 0.
pub(crate) const ANN: u32 = 0;
pub(crate) const EVE: u32 = 4;
/// On subnet 2.
pub(crate) const BOB: u32 = 2;
/// Her wallet was never created.
pub(crate) const ZOE: u32 = 3;

pub(crate) type Outcome<R = ()> = tess_kit::Outcome<R, Refusal>;

pub(crate) fn refused<R>(refusal: Refusal) -> Outcome<R> {
    Err(No::Refused(refusal))
}

pub(crate) fn user(number: u32) -> User {
    User::named(&format!("user {number}"))
}

pub(crate) fn holder(number: u32) -> Holder {
    Holder::of(&user(number).key())
}

pub(crate) fn stalls() -> CellId {
    TERMS.section(TENANT, STALLS)
}

pub(crate) fn wallet(user: u32) -> CellId {
    TERMS.wallet_of(TENANT, user)
}

pub(crate) fn buying(user: u32, seats: &[Seat]) -> Call<'static, [Stamp; 2], Refusal> {
    buy::call(wallet(user), &user, &STALLS, &seats.into())
}

pub(crate) fn giving(user: u32, seat: Seat, to: u32) -> Call<'static, [Stamp; 4], Refusal> {
    give::call(wallet(user), &user, &Ticket { section: STALLS, seat }, &to)
}

/// Section 0 and Zoe's wallet are left out, so that a step can fail.
pub(crate) struct Village(Net);

impl Village {
    pub(crate) fn open() -> Self {
        let (mut net, ballast) = (Net::with_subnets(TERMS.subnets), Ballast { first_kib: 0, kib: 1 });
        net.create_at(stalls(), &Module::build("../section"), &(TERMS, ballast)).unwrap();
        for first in 0..ZOE {
            let holders = (first..TERMS.users).step_by(TERMS.wallets as usize).map(holder).collect();
            let args = (TERMS, ballast, Newcomers { first, holders });
            net.create_at(wallet(first), &Module::this_crate(), &args).unwrap();
        }
        // As wherever Gatehouse is laid out. A section cannot tell a user's key from a stranger's.
        net.require_passes(TENANT);
        (0..TERMS.users).for_each(|number| net.issue_pass(TENANT, &user(number)));
        Self(net)
    }

    pub(crate) fn hold(&mut self, who: u32, seats: &[Seat]) -> Outcome {
        self.call(&user(who), hold::call(stalls(), &seats.into()))
    }

    pub(crate) fn release(&mut self, who: u32, seats: &[Seat]) -> Outcome {
        self.call(&user(who), release::call(stalls(), &seats.into()))
    }

    pub(crate) fn buy(&mut self, who: u32, seats: &[Seat]) -> Outcome {
        self.call(&user(who), buying(who, seats)).map(drop)
    }

    pub(crate) fn give(&mut self, who: u32, seat: Seat, to: u32) -> Outcome {
        self.call(&user(who), giving(who, seat, to)).map(drop)
    }

    /// The balance, and the tickets in order.
    pub(crate) fn account(&mut self, who: u32) -> (u128, Vec<Seat>) {
        let Account { balance, mut tickets, .. } = self.entry(wallet(who), &ACCOUNTS, &who).unwrap();
        tickets.sort();
        (balance, tickets.iter().map(|ticket| ticket.seat).collect())
    }

    /// What a look would show.
    pub(crate) fn claim(&mut self, seat: Seat) -> Option<Claim> {
        let page = Page::parse(self.entry(stalls(), &PAGES, &0)?.0).unwrap();
        page.claim(seat).filter(|claim| claim.stands_at(self.time_us()))
    }
}

impl Deref for Village {
    type Target = Net;

    fn deref(&self) -> &Net {
        &self.0
    }
}

impl DerefMut for Village {
    fn deref_mut(&mut self) -> &mut Net {
        &mut self.0
    }
}
