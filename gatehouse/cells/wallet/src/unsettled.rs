//! Buys whose answer was unreadable, so that the seats may or may not have been sold.
//!
//! The wallet asks the section which seats the user has bought there, until it answers. Those for which the user has no ticket
//! can only be from these buys. Every seat has one price, so the user gets those tickets, and the money for the rest.

use gatehouse_house::{Refusal, Seat, Stamp, Terms};
use gatehouse_section::bought_by;
use tess_cell::crypto::sha256;
use tess_cell::prelude::*;

use crate::{ACCOUNTS, Account, GIVING, Order, Ticket};

const PAUSE_US_MIN: u64 = 100_000;
const PAUSE_US_MAX: u64 = 60_000_000;

/// By user and section, how many seats are paid for and unsettled. Each row has one timer, or one call in flight.
#[stored]
pub const UNSETTLED: Map<(u32, u32), u32> = Map::new("unsettled");

#[data]
#[derive(Clone, Copy)]
struct Inquiry {
    user: u32,
    section: u32,
    pause_us: u64,
}

impl Inquiry {
    fn seats(self) -> u32 {
        UNSETTLED.get(&(self.user, self.section)).unwrap_or(0)
    }

    fn account(self) -> Account {
        ACCOUNTS.get(&self.user).expect("an earlier step found this account")
    }

    fn schedule(self) {
        let next = Self { pause_us: PAUSE_US_MAX.min(2 * self.pause_us), ..self };
        inquire::at(cell::time_us() + self.pause_us, &next);
    }
}

/// A trap here would undo the record, so a further step ends the buy.
pub(crate) fn begin(&Order { user, section, seats, .. }: &Order) -> Step<[Stamp; 2], Refusal> {
    let inquiry = Inquiry { user, section, pause_us: PAUSE_US_MIN };
    let earlier = inquiry.seats();
    if earlier == 0 {
        inquiry.schedule();
    }
    UNSETTLED.insert(&(user, section), &(earlier + seats));
    tess_cell::random().forward(end_unfinished::with())
}

#[answer]
fn end_unfinished(_answer: Answer<[u8; 32]>) -> Step<[Stamp; 2], Refusal> {
    panic!("the seats may have been sold. The wallet will get their tickets or the money")
}

/// It asks only while the user has no other deal under way. Calls between two cells keep their order, so no later deal is in the answer.
#[timer]
fn inquire(inquiry: Inquiry) {
    let (Inquiry { user, section, .. }, account) = (inquiry, inquiry.account());
    let unsettled: u32 = UNSETTLED.range((user, 0)..=(user, u32::MAX)).map(|(_, seats)| seats).sum();
    let is_at_rest = account.buying == unsettled && GIVING.get(&user).is_none();
    let then = settle::with(&inquiry, &inquiry.seats(), &digest(&account));
    let section = Terms::get().section(cell::id().tenant, section);
    if !is_at_rest || bought_by::call(section, &user).send_then(then).is_err() {
        inquiry.schedule();
    }
}

/// `seats` and `tickets_digest` are as they were when the section was asked.
#[answer]
fn settle(inquiry: Inquiry, seats: u32, tickets_digest: [u8; 32], answer: Answer<Vec<Seat>, Refusal>) {
    let (Inquiry { user, section, .. }, mut account) = (inquiry, inquiry.account());
    let bought = match answer {
        Answer::Reply(bought) if digest(&account) == tickets_digest => bought,
        _ => return inquiry.schedule(),
    };
    let mut held = account.tickets.clone();
    held.sort_unstable();
    let tickets = bought.into_iter().map(|seat| Ticket { section, seat });
    let missing = Vec::from_iter(tickets.filter(|it| held.binary_search(it).is_err()).take(seats as usize));

    account.buying -= seats;
    account.balance += u128::from(Terms::get().price) * u128::from(seats - missing.len() as u32);
    account.tickets.extend(missing);
    ACCOUNTS.insert(&user, &account);
    match inquiry.seats() - seats {
        0 => UNSETTLED.remove(&(user, section)),
        later => {
            UNSETTLED.insert(&(user, section), &later);
            inquiry.schedule();
        }
    }
}

fn digest(account: &Account) -> [u8; 32] {
    sha256(&tess_cell::encode(&account.tickets))
}
