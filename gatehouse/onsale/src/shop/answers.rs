//! From the bytes that cells reply with and store, to the words of the record.

use std::ops::Range;

use anyhow::{Context, Result};
use gatehouse_house::{Holder, Refusal, Stamp};
use gatehouse_section::{Claim, PAGE_SEATS, PAGES, Page};
use tess_client::{CellReading, Receipt};
use tess_protocol::{Failure, decode};

use crate::record::{Account, At, Outcome, Step, Taken, Verdict, View};
use crate::trace::{Cell, Op, Seat, World};

/// `receipt` must be the call's last.
pub fn outcome(world: &World, user: u32, op: &Op, receipt: &Receipt, verified_us: u64) -> Outcome {
    let unexpected = || (Verdict::Failed(format!("{:?}", receipt.verdict)), Vec::new());
    let (verdict, earlier) = verdict(op, &receipt.verdict).unwrap_or_else(unexpected);
    let called = op.cell(world, user);
    let route = match *op {
        Op::Buy { section, .. } => [called, Cell::Section(section), called, called],
        Op::Give { section, to, .. } => [called, Cell::Section(section), called, world.wallet_of(to)],
        _ => [called; 4],
    };
    let step = |(cell, Stamp { seq, height, time_us })| Step { cell, seq, height, time: time_us };
    let last = Step { cell: called, seq: receipt.seq, height: receipt.height.0, time: receipt.time.0 };
    let header = &receipt.certificate.header;
    Outcome {
        verified_us,
        subnet: header.subnet.0,
        certified_height: header.height.0,
        verdict,
        steps: route.into_iter().zip(earlier).map(step).chain([last]).collect(),
    }
}

/// With the stamps of the steps before the last. `None` for what the rules do not allow.
fn verdict(op: &Op, verdict: &tess_protocol::Verdict) -> Option<(Verdict, Vec<Stamp>)> {
    use tess_protocol::Verdict::{Accepted, Failed, Refused, Replied};
    let alone = |verdict| Some((verdict, Vec::new()));
    match (verdict, op) {
        (Replied(_), Op::Hold { .. } | Op::Release { .. }) => alone(Verdict::Done),
        (Replied(reply), Op::Topup { .. }) => alone(Verdict::Balance(decode(reply).ok()?)),
        (Replied(reply), Op::Buy { .. }) => Some((Verdict::Done, decode::<[Stamp; 2]>(reply).ok()?.into())),
        (Replied(reply), Op::Give { .. }) => Some((Verdict::Done, decode::<[Stamp; 4]>(reply).ok()?.into())),
        (Refused(refusal), _) => match decode(refusal).ok()? {
            Refusal::Taken => alone(Verdict::Taken),
            Refusal::Limit => alone(Verdict::Limit),
            Refusal::Funds => alone(Verdict::Funds),
            Refusal::NotOwner => alone(Verdict::NotOwner),
            Refusal::Refunded(stamps) => Some((Verdict::Taken, stamps.into())),
            other => alone(Verdict::Failed(format!("{other:?}"))),
        },
        (Failed(Failure::Busy), _) => alone(Verdict::Busy),
        (Failed(_) | Accepted, _) => None,
    }
}

impl From<&CellReading> for At {
    fn from(reading: &CellReading) -> Self {
        let header = &reading.certificate.header;
        Self {
            subnet: header.subnet.0,
            height: header.height.0,
            time: header.time.0,
            seq: reading.summary.seq,
        }
    }
}

pub fn view(reading: &CellReading, is_look: bool) -> Result<View> {
    if !is_look {
        return Ok(View::Account(account(&reading.entries.first().context("the user has no account")?.1)?));
    }
    let mut digest = 0u64;
    claims(reading, |seats, taken| digest = digest.wrapping_add(taken.digest(seats)))?;
    Ok(View::Seats { digest })
}

/// Shows each run of a section's seats that is not free.
pub fn claims(reading: &CellReading, mut show: impl FnMut(Range<Seat>, Taken)) -> Result<()> {
    let now_us = reading.certificate.header.time.0;
    for (key, value) in &reading.entries {
        let number = key.get(PAGES.name().len() + 1..).context("a page's key is cut short")?;
        let first = u32::from_be_bytes(number.try_into()?) * PAGE_SEATS;
        let page = Page::parse(&value[..]).context("a page of seats does not parse")?;
        for (seats, claim) in page.claims().filter(|(_, claim)| claim.stands_at(now_us)) {
            let taken = match claim {
                Claim::Held { holder, until_us } => Taken::Held { key: holder_tag(holder), until: until_us },
                Claim::Sold { user } => Taken::Sold { user },
            };
            show(first + seats.start..first + seats.end, taken);
        }
    }
    Ok(())
}

pub fn account(stored: &[u8]) -> Result<Account> {
    let gatehouse_wallet::Account { balance, tickets, .. } = decode(stored)?;
    let mut tickets: Vec<_> = tickets.into_iter().map(|ticket| (ticket.section, ticket.seat)).collect();
    tickets.sort_unstable();
    Ok(Account { balance, tickets })
}

pub(super) fn holder_tag(holder: Holder) -> u64 {
    u128::from_le_bytes(holder.0) as u64
}
