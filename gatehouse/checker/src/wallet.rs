//! A model of a wallet. Of the rest of the world it knows only each buy's verdict, which the section's
//! model judges.

use std::collections::{BTreeSet, HashMap};

use crate::Promise;
use crate::history::Message;
use crate::record::{Account, Answer, Final, Op, Seat, Verdict, View, World};
use crate::replay::{Breach, Model, judge};

pub(crate) struct Wallet<'a> {
    world: &'a World,
    users: HashMap<u32, User>,
}

struct User {
    balance: u128,
    tickets: BTreeSet<(u32, Seat)>,
    being_bought: usize,
}

impl<'a> Wallet<'a> {
    pub(crate) fn new(world: &'a World) -> Self {
        Self { world, users: HashMap::new() }
    }

    fn user(&mut self, user: u32) -> &mut User {
        let balance = self.world.balance.into();
        self.users.entry(user).or_insert(User { balance, tickets: BTreeSet::new(), being_bought: 0 })
    }

    fn compare(&mut self, user: u32, shown: &Account) -> Result<(), String> {
        let User { balance, tickets, .. } = self.user(user);
        if shown.balance == *balance && shown.tickets.iter().eq(tickets.iter()) {
            return Ok(());
        }
        Err(format!("shows {shown:?}, but user {user} has {balance} and {tickets:?}"))
    }
}

impl User {
    fn begin_buy(&mut self, seats: &[Seat], got: &Verdict, world: &World) -> Result<(), Breach> {
        let refusal = if (self.tickets.len() + self.being_bought + seats.len()) as u64 > world.limit {
            Some(Verdict::Limit)
        } else {
            (self.balance < world.cost(seats)).then_some(Verdict::Funds)
        };
        // A buy that went on is followed even if it should not have, since its last step is coming.
        if !matches!(got, Verdict::Limit | Verdict::Funds | Verdict::Busy) {
            self.balance = self.balance.saturating_sub(world.cost(seats));
            self.being_bought += seats.len();
        }
        match (refusal, got) {
            (Some(refusal), _) => judge(got, refusal),
            (None, Verdict::Limit | Verdict::Funds) => {
                Err(Breach(Promise::Refusals, format!("it got {got:?}, within both its limit and its funds")))
            }
            (None, _) => Ok(()),
        }
    }

    fn end_buy(&mut self, section: u32, seats: &[Seat], got: &Verdict, world: &World) -> Result<(), Breach> {
        self.being_bought = self.being_bought.saturating_sub(seats.len());
        if *got == Verdict::Done {
            return seats.iter().try_for_each(|seat| self.receive((section, *seat)));
        }
        self.balance += world.cost(seats);
        Ok(())
    }

    fn begin_give(&mut self, ticket: (u32, Seat), got: &Verdict) -> Result<(), Breach> {
        if !self.tickets.contains(&ticket) {
            return judge(got, Verdict::NotOwner);
        }
        match got {
            Verdict::Busy => Ok(()),
            Verdict::NotOwner => judge(got, Verdict::Done),
            _ => {
                self.tickets.remove(&ticket);
                Ok(())
            }
        }
    }

    fn receive(&mut self, ticket: (u32, Seat)) -> Result<(), Breach> {
        if self.tickets.insert(ticket) {
            return Ok(());
        }
        Err(Breach(Promise::OneHolder, format!("it gave a user a second ticket for {ticket:?}")))
    }
}

impl Model for Wallet<'_> {
    fn run(&mut self, message: &Message) -> Result<(), Breach> {
        let (world, caller, got) = (self.world, message.call.user, message.verdict());
        match (&message.call.op, message.index) {
            (Op::Topup { amount }, _) => {
                let user = self.user(caller);
                user.balance += u128::from(*amount);
                judge(got, Verdict::Balance(user.balance))
            }
            (Op::Buy { seats, .. }, 0) => self.user(caller).begin_buy(seats, got, world),
            (Op::Buy { section, seats }, _) => self.user(caller).end_buy(*section, seats, got, world),
            (Op::Give { section, seat, .. }, 0) => self.user(caller).begin_give((*section, *seat), got),
            (Op::Give { section, seat, to }, 3) => self.user(*to).receive((*section, *seat)),
            (Op::Give { .. }, _) => Ok(()),
            (Op::Hold { .. } | Op::Release { .. }, _) => unreachable!("routes were checked"),
        }
    }

    fn read(&mut self, user: u32, answer: &Answer) -> Result<(), String> {
        match &answer.view {
            View::Account(account) => self.compare(user, account),
            View::Seats { .. } => Err("shows seats, not an account".into()),
        }
    }

    fn read_final(&mut self, last: &Final) -> Result<(), String> {
        let Final::User { user, account, .. } = last else { unreachable!("a section is read from itself") };
        self.compare(*user, account)
    }
}
