//! A wallet: the money and tickets of some users. It leads each buy and give from first step to last.
//!
//! Other messages run between the steps, so the first step takes away what it is about to spend: the money,
//! the room under the limit, the ticket. A later step either completes the deal or puts that back.
//! It puts nothing back while the other cell may have committed. If it cannot find that out, it traps, and the call is `Unfinished`.
//! A buy is then [settled later](unsettled).

#![no_std]

pub mod login;
pub mod unsettled;

use gatehouse_house::live::ClientCall;
use gatehouse_house::{
    Ballast, Holder, Refusal, Seat, Stamp, StateKind, TERMS, Terms, require, require_owner,
};
use gatehouse_section::bounds::BUY_SEATS_MAX;
use gatehouse_section::{Sale, sell, transfer};
use tess_cell::prelude::*;

const STATE: StateKind = StateKind { is_live: cfg!(feature = "live") };

/// By user. The name sorts first, next to the row that holds the cell's `seq`.
#[stored]
pub const ACCOUNTS: Map<u32, Account> = Map::new("accounts");

/// By user, how many of their tickets are away as gifts that have yet to end. Without any, a user has no entry.
#[stored]
pub const GIVING: Map<u32, u32> = Map::new("giving");

/// So many fit in one stored value. A step that records a sale, or takes a gift back, must never find its account full.
pub const TICKETS_MAX: u32 = 8_000;

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    pub holder: Holder,
    /// Wide enough that no number of top-ups can overflow it.
    pub balance: u128,
    /// Seats paid for, whose section has yet to answer.
    pub buying: u32,
    pub tickets: Vec<Ticket>,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub section: u32,
    pub seat: u32,
}

/// Users of one wallet, `wallets` apart, from `first` on.
#[data]
pub struct Newcomers {
    pub first: u32,
    pub holders: Vec<Holder>,
}

impl Account {
    /// A call names its user, which saves a look-up by key. The signature decides whether it is believed.
    fn of_caller(user: u32) -> Result<Self, Refusal> {
        let holder = Holder::calling()?;
        ACCOUNTS.get(&user).filter(|account| account.holder == holder).ok_or(Refusal::Forbidden)
    }

    fn change(user: u32, change: impl FnOnce(&mut Self)) {
        let mut account = ACCOUNTS.get(&user).expect("an earlier step found this account");
        change(&mut account);
        ACCOUNTS.insert(&user, &account);
    }

    fn seats(&self) -> u32 {
        self.tickets.len() as u32 + self.buying
    }

    /// Whether that many more tickets would fit, even if every buy succeeded and every gift came back.
    fn has_room(&self, user: u32, tickets: u32) -> bool {
        self.seats() + GIVING.get(&user).unwrap_or(0) + tickets <= TICKETS_MAX
    }
}

/// Counts a gift that begins (1) or ends (-1).
fn count_gift(giver: u32, change: i32) {
    match GIVING.get(&giver).unwrap_or(0).saturating_add_signed(change) {
        0 => GIVING.remove(&giver),
        count => GIVING.insert(&giver, &count),
    }
}

#[init]
fn open(terms: Terms, ballast: Ballast, newcomers: Newcomers) {
    TERMS.set(&terms);
    STATE.store(ballast);
    new_accounts(&terms, newcomers).for_each(|(user, account)| ACCOUNTS.insert(&user, &account));
}

/// For more ballast than one message has gas for.
#[call]
fn load(ballast: Ballast) -> Result<(), Refusal> {
    require_owner().map(|()| STATE.store(ballast))
}

/// For `onsale --aged`.
#[cfg(feature = "live")]
#[call]
fn age(draws: gatehouse_house::live::Draws) -> Result<(), Refusal> {
    require_owner().map(|()| draws.flip_rows())
}

/// For more users than one message has gas for. An account that exists is left alone, so the call can be repeated.
#[call]
fn enrol(newcomers: Newcomers) -> Result<(), Refusal> {
    require_owner()?;
    for (user, account) in new_accounts(&Terms::get(), newcomers) {
        if store::get(&ACCOUNTS.key(&user)).is_none() {
            ACCOUNTS.insert(&user, &account);
        }
    }
    Ok(())
}

fn new_accounts(terms: &Terms, newcomers: Newcomers) -> impl Iterator<Item = (u32, Account)> {
    let users = (newcomers.first..terms.users).step_by(terms.wallets as usize);
    let account = |holder| Account { holder, balance: terms.balance.into(), buying: 0, tickets: Vec::new() };
    users.zip(newcomers.holders.into_iter().map(account))
}

/// Replies with the new balance.
#[call]
pub fn topup(user: u32, amount: u64) -> Step<u128, Refusal> {
    STATE.begin(ClientCall::Topup { amount });
    STATE.finish(|| {
        let mut account = Account::of_caller(user)?;
        account.balance += u128::from(amount);
        ACCOUNTS.insert(&user, &account);
        Ok(account.balance)
    })
}

/// What a buy remembers while the section decides.
#[data]
struct Order {
    user: u32,
    section: u32,
    seats: u32,
    price: u64,
    paid: Stamp,
}

impl Order {
    fn cost(&self) -> u128 {
        u128::from(self.price) * u128::from(self.seats)
    }
}

#[call]
pub fn buy(user: u32, section: u32, seats: Vec<Seat>) -> Step<[Stamp; 2], Refusal> {
    STATE.begin(ClientCall::Buy { section, seats: &seats });
    STATE.finish(|| {
        let (mut account, terms) = (Account::of_caller(user)?, Terms::get());
        require(section < terms.sections && seats.len() <= BUY_SEATS_MAX, Refusal::Invalid)?;
        terms.require_party(&seats)?;

        let order =
            Order { user, section, seats: seats.len() as u32, price: terms.price, paid: Stamp::now() };
        require(
            account.seats() + order.seats <= terms.limit && account.has_room(user, order.seats),
            Refusal::Limit,
        )?;
        account.balance = account.balance.checked_sub(order.cost()).ok_or(Refusal::Funds)?;
        account.buying += order.seats;
        ACCOUNTS.insert(&user, &account);

        let section = terms.section(cell::id().tenant, section);
        sell::call(section, &user, &account.holder, &seats).forward(bought::with(&order))
    })
}

#[answer]
fn bought(order: Order, answer: Answer<Sale, Refusal>) -> Step<[Stamp; 2], Refusal> {
    let (seats, ending) = match answer {
        Answer::Reply(Sale { stamp, seats }) if seats.is_empty() => {
            (seats, Err(Refusal::Refunded([order.paid, stamp])))
        }
        Answer::Reply(Sale { stamp, seats }) => (seats, Ok([order.paid, stamp])),
        Answer::Failed(Failure::Unreadable) => return unsettled::begin(&order),
        Answer::Refused(_) | Answer::Failed(_) => (Vec::new(), Err(Refusal::Undone)),
    };
    Account::change(order.user, |account| {
        account.buying -= order.seats;
        account.tickets.extend(seats.into_iter().map(|seat| Ticket { section: order.section, seat }));
        if ending.is_err() {
            account.balance += order.cost();
        }
    });
    ending.map_err(Stop::CommitThenRefuse)
}

#[data]
struct Gift {
    giver: u32,
    to: u32,
    ticket: Ticket,
}

/// The giver's wallet asks the section and then the other wallet itself. Were the section to pass the gift on,
/// a slow subnet of wallets would tie up room that buyers need to reach a healthy section.
#[call]
pub fn give(user: u32, ticket: Ticket, to: u32) -> Step<[Stamp; 4], Refusal> {
    STATE.begin(ClientCall::Give { section: ticket.section, seat: ticket.seat, to });
    STATE.finish(|| {
        let (mut account, terms) = (Account::of_caller(user)?, Terms::get());
        require(to < terms.users, Refusal::Invalid)?;
        let owned = account.tickets.iter().position(|owned| *owned == ticket).ok_or(Refusal::NotOwner)?;
        // A later step is never turned away, so this is the last moment to say that its subnet has no room.
        let tenant = cell::id().tenant;
        if !cell::has_room(terms.wallet_of(tenant, to).subnet) {
            return Err(Stop::Busy);
        }
        account.tickets.swap_remove(owned);
        ACCOUNTS.insert(&user, &account);
        count_gift(user, 1);

        transfer::call(terms.section(tenant, ticket.section), &ticket.seat, &user, &to, &false)
            .forward(transferred::with(&Gift { giver: user, to, ticket }, &Stamp::now()))
    })
}

#[answer]
fn transferred(gift: Gift, removed: Stamp, answer: Answer<Stamp, Refusal>) -> Step<[Stamp; 4], Refusal> {
    let changed = match answer {
        Answer::Reply(changed) => changed,
        // The section refuses to undo a transfer that it has not made.
        Answer::Failed(Failure::Unreadable) => return undo_transfer(gift),
        Answer::Refused(_) | Answer::Failed(_) => return take_back(gift),
    };
    let wallet = Terms::get().wallet_of(cell::id().tenant, gift.to);
    receive::call(wallet, &gift.giver, &gift.to, &gift.ticket)
        .forward(given::with(&gift, &[removed, changed, Stamp::now()]))
}

#[call]
pub fn receive(giver: u32, to: u32, ticket: Ticket) -> Result<Stamp, Refusal> {
    Terms::get().require_wallet_of(giver)?;
    let mut account = ACCOUNTS.get(&to).ok_or(Refusal::Invalid)?;
    require(account.has_room(to, 1), Refusal::Limit)?;
    account.tickets.push(ticket);
    ACCOUNTS.insert(&to, &account);
    Ok(Stamp::now())
}

#[answer]
fn given(gift: Gift, earlier: [Stamp; 3], answer: Answer<Stamp, Refusal>) -> Step<[Stamp; 4], Refusal> {
    match answer {
        Answer::Reply(received) => {
            count_gift(gift.giver, -1);
            Ok([earlier[0], earlier[1], earlier[2], received])
        }
        Answer::Failed(Failure::Unreadable) => panic!("the ticket may have been received"),
        Answer::Refused(_) | Answer::Failed(_) => undo_transfer(gift),
    }
}

fn undo_transfer(gift: Gift) -> Step<[Stamp; 4], Refusal> {
    let section = Terms::get().section(cell::id().tenant, gift.ticket.section);
    transfer::call(section, &gift.ticket.seat, &gift.giver, &gift.to, &true).forward(returned::with(&gift))
}

/// No quota or suspension fails the undoing, but a faulty upgrade of the section could. Until the section has the
/// giver as the seat's owner again, the ticket must stay away.
#[answer]
fn returned(gift: Gift, answer: Answer<Stamp, Refusal>) -> Step<[Stamp; 4], Refusal> {
    if let Answer::Failed(_) = answer { undo_transfer(gift) } else { take_back(gift) }
}

fn take_back(gift: Gift) -> Step<[Stamp; 4], Refusal> {
    Account::change(gift.giver, |account| account.tickets.push(gift.ticket));
    count_gift(gift.giver, -1);
    Err(Stop::CommitThenRefuse(Refusal::Undone))
}
