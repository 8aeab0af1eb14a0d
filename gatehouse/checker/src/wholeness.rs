//! P21. A driver that loses or garbles entries could hide anything, so the record is checked first.

use std::collections::{BTreeSet, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::load::Record;
use crate::record::{Cell, Entry, Final, Op, Reply, Run, Sender, World};
use crate::sorter::{Sortable, Sorter, Writer};

#[derive(Serialize, Deserialize)]
pub(crate) struct EventNumber(u64);

impl Sortable for EventNumber {
    type Key = ();

    fn group(&self) -> u64 {
        self.0
    }

    fn key(&self) {}
}

/// An event was due, sent and verified in that order. Returns its number, or `None` if the entry is no event.
pub(crate) fn check_times(entry: &Entry, findings: &Findings) -> Option<EventNumber> {
    let (event, due, sent, verified) = match entry {
        Entry::Call(it) => (it.event, it.due_us, it.sent_us, it.outcome.as_ref().map(|o| o.verified_us)),
        Entry::Resend(it) => (it.event, it.due_us, it.sent_us, it.outcome.as_ref().map(|o| o.verified_us)),
        Entry::Read(it) => (it.event, it.due_us, it.sent_us, it.answer.as_ref().map(|a| a.verified_us)),
        _ => return None,
    };
    if sent < due || verified.is_some_and(|verified| verified < sent) {
        broken!(findings, WholeRecord, "event {event}: due {due}, sent {sent}, verified {verified:?}");
    }
    Some(EventNumber(event))
}

/// Each event has one entry: there are as many entries as events, all different, and none beyond the trace.
pub(crate) fn check_numbers(run: &Run, numbers: Sorter<EventNumber>, findings: &Findings) -> Result<()> {
    let (expected, total) = (run.events, AtomicU64::new(0));
    numbers.drain_each_shard(|numbers| {
        let (mut previous, mut count) = (None, 0);
        for number in numbers {
            let EventNumber(event) = number?;
            if previous.replace(event) == Some(event) || event >= expected {
                broken!(findings, WholeRecord, "event {event} has a second entry, or is not in the trace");
            }
            count += 1;
        }
        total.fetch_add(count, Ordering::Relaxed);
        Ok(())
    })?;
    let total = total.into_inner();
    if total != expected {
        broken!(findings, WholeRecord, "the trace has {expected} events, and the record {total}");
    }
    Ok(())
}

/// Reports an entry that names what the world does not have. Returns whether the entry can be checked further.
pub(crate) fn check_possible(entry: &Entry, world: &World, findings: &Findings) -> bool {
    let possible = match entry {
        Entry::Call(call) => call.user < world.users && is_possible(&call.op, world),
        Entry::Resend(resend) => resend.user < world.users,
        Entry::Read(read) => {
            read.user < world.users && read.section.is_none_or(|section| section < world.sections)
        }
        Entry::Final(Final::User { user, .. }) => *user < world.users,
        Entry::Final(last) => match last.cell(world) {
            Cell::Section(section) => section < world.sections,
            Cell::Wallet(wallet) => wallet < world.wallets,
        },
        Entry::Certificate(asked) => asked.subnet < world.subnets && asked.node < world.nodes,
        Entry::CatchUp(_) | Entry::WrongRoot(_) => true,
    };
    if !possible {
        broken!(findings, WholeRecord, "impossible in this world: {entry:?}");
    }
    possible
}

fn is_possible(op: &Op, world: &World) -> bool {
    let Some((section, seats)) = op.seats() else { return true };
    let grid = u64::from(world.rows) * u64::from(world.letters);
    section < world.sections
        && !seats.is_empty()
        && seats.iter().enumerate().all(|(i, seat)| u64::from(*seat) < grid && !seats[..i].contains(seat))
        && !matches!(*op, Op::Give { to, .. } if to >= world.users)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UserKey {
    key: u64,
    user: u32,
}

impl Sortable for UserKey {
    type Key = u32;

    fn group(&self) -> u64 {
        self.key
    }

    fn key(&self) -> u32 {
        self.user
    }
}

/// Each user has one key, which is noted, and is always a bot or never.
pub(crate) fn check_users(batch: &Batch, keys: &mut Writer<UserKey>, findings: &Findings) -> Result<()> {
    let genuine = batch.calls.iter().filter(|call| call.sender != Sender::Forger);
    let users: BTreeSet<_> = genuine.map(|call| (call.user, call.key, call.sender == Sender::Bot)).collect();
    let mut previous = None;
    users.into_iter().try_for_each(|(user, key, _)| {
        if previous.replace(user) == Some(user) {
            broken!(findings, WholeRecord, "user {user} has two keys, or is a bot only at times");
        }
        keys.push(&UserKey { key, user })
    })
}

pub(crate) fn check_keys(keys: impl Iterator<Item = Result<UserKey>>, findings: &Findings) -> Result<()> {
    let mut previous: Option<UserKey> = None;
    for next in keys {
        let next = next?;
        if let Some(other) = previous.replace(next).filter(|it| it.key == next.key && it.user != next.user) {
            broken!(findings, WholeRecord, "users {} and {} share a key", other.user, next.user);
        }
    }
    Ok(())
}

/// The trace named this section or user, or a final read showed it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Mention {
    number: u32,
    is_user: bool,
    is_in_trace: bool,
}

impl Sortable for Mention {
    type Key = (bool, bool);

    fn group(&self) -> u64 {
        self.number.into()
    }

    fn key(&self) -> Self::Key {
        (self.is_user, self.is_in_trace)
    }
}

pub(crate) fn note_mentions(batch: &Batch, mentions: &mut Writer<Mention>) -> Result<()> {
    let section = |number| Mention { number, is_user: false, is_in_trace: true };
    let user = |number| Mention { number, is_user: true, is_in_trace: true };
    let mut named = HashSet::new();
    for call in &batch.calls {
        named.insert(user(call.user));
        named.extend(call.op.seats().map(|(number, _)| section(number)));
        if let Op::Give { to, .. } = call.op {
            named.insert(user(to));
        }
    }
    for read in &batch.reads {
        named.insert(user(read.user));
        named.extend(read.section.map(section));
    }
    let read_last = batch.finals.iter().filter_map(|last| match *last {
        Final::Section { section: number, .. } => Some(section(number)),
        Final::User { user: number, .. } => Some(user(number)),
        Final::Rows { .. } => None,
    });
    let read_last = read_last.map(|mention| Mention { is_in_trace: false, ..mention });
    named.into_iter().chain(read_last).try_for_each(|mention| mentions.push(&mention))
}

/// All that the trace named was read at the end, once. The final reads of each sort before its other mentions.
pub(crate) fn check_coverage(
    mentions: impl Iterator<Item = Result<Mention>>,
    findings: &Findings,
) -> Result<()> {
    let (mut previous, mut final_reads) = (None, 0);
    for mention in mentions {
        let mention @ Mention { number, is_user, is_in_trace } = mention?;
        let previous = previous.replace(mention);
        if previous.is_some_and(|it| (it.number, it.is_user) != (number, is_user)) {
            final_reads = 0;
        }
        if !is_in_trace {
            final_reads += 1;
        } else if final_reads != 1 && previous != Some(mention) {
            let sort = if is_user { "user" } else { "section" };
            broken!(findings, WholeRecord, "{sort} {number} has {final_reads} final reads");
        }
    }
    Ok(())
}

/// Every subnet showed its certificates. Those of nodes that do not exist are reported and dropped.
pub(crate) fn check_asked(record: &mut Record, findings: &Findings) {
    record
        .asked
        .retain(|asked| check_possible(&Entry::Certificate(asked.clone()), &record.run.world, findings));
    // The nodes are asked once a second, so a shorter trace may end before they are.
    if record.run.end_us > 2_000_000 {
        let certified = record.asked.iter().filter(|asked| matches!(asked.reply, Reply::Certified { .. }));
        let heard: HashSet<u16> = certified.map(|asked| asked.subnet).collect();
        for subnet in (0..record.run.world.subnets).filter(|subnet| !heard.contains(subnet)) {
            broken!(findings, WholeRecord, "no node of subnet {subnet} ever showed a certificate");
        }
    }
}
