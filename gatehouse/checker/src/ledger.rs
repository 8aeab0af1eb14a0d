//! P15 and P19 by plain bookkeeping, which holds whatever the order was and owes nothing to the models.

use std::collections::HashMap;

use crate::findings::{Findings, broken};
use crate::load::Record;
use crate::record::{Final, Op, Seat, Taken, Verdict};

pub(crate) fn check(record: &Record, findings: &Findings) {
    rayon::join(|| check_money(record, findings), || check_tickets(record, findings));
}

fn check_money(record: &Record, findings: &Findings) {
    let world = &record.run.world;
    let mut added_and_spent: HashMap<u32, (u128, u128)> = HashMap::new();
    for call in &record.calls {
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
    for last in &record.finals {
        let Final::User { user, account, .. } = last else { continue };
        let (added, spent) = added_and_spent.get(user).copied().unwrap_or_default();
        let (first, left) = (world.balance, account.balance);
        if (u128::from(first) + added).checked_sub(spent) != Some(left) {
            broken!(findings, Money, "user {user} had {first}, added {added}, spent {spent}, and has {left}");
        }
    }
}

/// At rest, sold seats and tickets pair off exactly.
fn check_tickets(record: &Record, findings: &Findings) {
    let mut owners: HashMap<(u32, Seat), u32> = HashMap::new();
    for last in &record.finals {
        let Final::User { user, account, .. } = last else { continue };
        for &(section, seat) in &account.tickets {
            if let Some(other) = owners.insert((section, seat), *user) {
                let (one, another) = (other.min(*user), other.max(*user));
                broken!(
                    findings,
                    OneHolder,
                    "users {one} and {another} both own seat {seat} of section {section}"
                );
            }
        }
    }
    for last in &record.finals {
        let Final::Section { section, seats, .. } = last else { continue };
        for (seat, taken) in seats {
            let Taken::Sold { user } = *taken else { continue };
            let owner = owners.remove(&(*section, *seat));
            if owner != Some(user) {
                broken!(
                    findings,
                    OneHolder,
                    "section {section} sold seat {seat} to {user}; {owner:?} has the ticket"
                );
            }
        }
    }
    for ((section, seat), user) in owners {
        broken!(findings, OneHolder, "user {user} owns seat {seat} of section {section}, which is not sold");
    }
}
