//! P15 and P19 by plain bookkeeping, which holds whatever the order was and owes nothing to the models.

use std::collections::HashMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::record::{Final, Op, Seat, Taken, Verdict};
use crate::sorter::{Sortable, Writer};

pub(crate) fn check_money(batch: &Batch, findings: &Findings) {
    let world = &batch.run.world;
    let mut added_and_spent: HashMap<u32, (u128, u128)> = HashMap::new();
    for call in &batch.calls {
        match (&call.op, call.outcome.as_ref().map(|outcome| &outcome.verdict)) {
            (Op::Topup { amount }, Some(Verdict::Balance(_))) => {
                added_and_spent.entry(call.user).or_default().0 += u128::from(*amount);
            }
            (Op::Buy { seats, .. }, Some(Verdict::Done)) => {
                added_and_spent.entry(call.user).or_default().1 += world.cost(seats);
            }
            _ => {}
        }
    }
    for last in &batch.finals {
        let Final::User { user, account, .. } = last else { continue };
        let (added, spent) = added_and_spent.get(user).copied().unwrap_or_default();
        let (first, left) = (world.balance, account.balance);
        if (u128::from(first) + added).checked_sub(spent) != Some(left) {
            broken!(findings, Money, "user {user} had {first}, added {added}, spent {spent}, and has {left}");
        }
    }
}

/// A final read's word on who owns a seat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ownership {
    section: u32,
    seat: Seat,
    /// Whether the section says so. If not, the user's wallet does.
    is_sale: bool,
    user: u32,
}

impl Sortable for Ownership {
    type Key = (Seat, bool, u32);

    fn group(&self) -> u64 {
        self.section.into()
    }

    fn key(&self) -> Self::Key {
        (self.seat, self.is_sale, self.user)
    }
}

pub(crate) fn note_owners(batch: &Batch, owners: &mut Writer<Ownership>) -> Result<()> {
    batch.finals.iter().try_for_each(|last| match *last {
        Final::User { user, ref account, .. } => account
            .tickets
            .iter()
            .try_for_each(|&(section, seat)| owners.push(&Ownership { section, seat, is_sale: false, user })),
        Final::Section { section, ref seats, .. } => {
            seats.iter().try_for_each(|&(seat, taken)| match taken {
                Taken::Sold { user } => owners.push(&Ownership { section, seat, is_sale: true, user }),
                Taken::Held { .. } => Ok(()),
            })
        }
        Final::Rows { .. } => Ok(()),
    })
}

/// At rest, sold seats and tickets pair off exactly.
pub(crate) fn check_tickets(
    owners: impl Iterator<Item = Result<Ownership>>,
    findings: &Findings,
) -> Result<()> {
    let unsold = |Ownership { section, seat, user, .. }| {
        broken!(findings, OneHolder, "user {user} owns seat {seat} of section {section}, which is not sold");
    };
    let mut ticket: Option<Ownership> = None;
    for next in owners {
        let next @ Ownership { section, seat, is_sale, user } = next?;
        ticket
            .take_if(|ticket| (ticket.section, ticket.seat) != (section, seat))
            .into_iter()
            .for_each(unsold);
        let owner = std::mem::replace(&mut ticket, (!is_sale).then_some(next)).map(|ticket| ticket.user);
        if is_sale && owner != Some(user) {
            broken!(
                findings,
                OneHolder,
                "section {section} sold seat {seat} to {user}; {owner:?} has the ticket"
            );
        } else if let Some(other) = owner.filter(|_| !is_sale) {
            broken!(
                findings,
                OneHolder,
                "users {other} and {user} both own seat {seat} of section {section}"
            );
        }
    }
    ticket.into_iter().for_each(unsold);
    Ok(())
}
