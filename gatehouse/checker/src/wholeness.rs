//! P21. A driver that loses or garbles entries could hide anything, so the record is checked first.

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;

use crate::findings::{Findings, broken};
use crate::load::Record;
use crate::record::{Cell, Final, Op, Reply, Sender, World};

pub(crate) fn check(record: &mut Record, findings: &Findings) {
    check_events(record, findings);
    remove_impossible(record, findings);
    rayon::join(|| check_users(record, findings), || check_coverage(record, findings));
}

/// Each event has one entry, and was due, sent and verified in that order.
fn check_events(record: &Record, findings: &Findings) {
    let calls = record.calls.par_iter();
    let resends = record.resends.par_iter();
    let reads = record.reads.par_iter();
    let mut events: Vec<u64> = calls
        .map(|call| (call.event, call.due_us, call.sent_us, call.outcome.as_ref().map(|o| o.verified_us)))
        .chain(resends.map(|r| (r.event, r.due_us, r.sent_us, r.outcome.as_ref().map(|o| o.verified_us))))
        .chain(reads.map(|r| (r.event, r.due_us, r.sent_us, r.answer.as_ref().map(|a| a.verified_us))))
        .map(|(event, due, sent, verified)| {
            if sent < due || verified.is_some_and(|verified| verified < sent) {
                broken!(
                    findings,
                    WholeRecord,
                    "event {event}: due {due}, sent {sent}, verified {verified:?}"
                );
            }
            event
        })
        .collect();
    events.par_sort_unstable();

    let expected = record.run.events;
    if let Some((number, found)) = (0..).zip(&events).find(|(number, found)| number != *found) {
        broken!(findings, WholeRecord, "in order of events, entry {number} is for event {found}");
    }
    if events.len() as u64 != expected {
        broken!(findings, WholeRecord, "the trace has {expected} events, and the record {}", events.len());
    }
}

/// Reports and drops the entries that name what the world does not have.
fn remove_impossible(record: &mut Record, findings: &Findings) {
    fn keep<T: std::fmt::Debug>(entries: &mut Vec<T>, findings: &Findings, possible: impl Fn(&T) -> bool) {
        entries.retain(|entry| {
            let possible = possible(entry);
            if !possible {
                broken!(findings, WholeRecord, "impossible in this world: {entry:?}");
            }
            possible
        });
    }
    let world = &record.run.world;
    keep(&mut record.calls, findings, |call| call.user < world.users && is_possible(&call.op, world));
    keep(&mut record.resends, findings, |resend| resend.user < world.users);
    keep(&mut record.reads, findings, |read| {
        read.user < world.users && read.section.is_none_or(|section| section < world.sections)
    });
    keep(&mut record.asked, findings, |asked| asked.subnet < world.subnets && asked.node < world.nodes);
    keep(&mut record.finals, findings, |last| match *last {
        Final::Section { section, .. } | Final::Rows { cell: Cell::Section(section), .. } => {
            section < world.sections
        }
        Final::Rows { cell: Cell::Wallet(wallet), .. } => wallet < world.wallets,
        Final::User { user, .. } => user < world.users,
    });
}

fn is_possible(op: &Op, world: &World) -> bool {
    let Some((section, seats)) = op.seats() else { return true };
    let grid = u64::from(world.rows) * u64::from(world.letters);
    section < world.sections
        && !seats.is_empty()
        && seats.iter().enumerate().all(|(i, seat)| u64::from(*seat) < grid && !seats[..i].contains(seat))
        && !matches!(*op, Op::Give { to, .. } if to >= world.users)
}

/// Each user has one key of its own, and is always a bot or never.
fn check_users(record: &Record, findings: &Findings) {
    let genuine = record.calls.par_iter().filter(|call| call.sender != Sender::Forger);
    let mut users: Vec<_> = genuine.map(|call| (call.user, call.key, call.sender == Sender::Bot)).collect();
    users.par_sort_unstable();
    users.dedup();
    for pair in users.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        broken!(findings, WholeRecord, "user {} has two keys, or is a bot only at times", pair[0].0);
    }
    users.par_sort_unstable_by_key(|(user, key, _)| (*key, *user));
    for pair in users.windows(2).filter(|pair| pair[0].1 == pair[1].1 && pair[0].0 != pair[1].0) {
        broken!(findings, WholeRecord, "users {} and {} share a key", pair[0].0, pair[1].0);
    }
}

/// All that the trace named was read at the end, once, and every subnet showed its certificates.
fn check_coverage(record: &Record, findings: &Findings) {
    let (mut sections, mut users) = (HashSet::new(), HashSet::new());
    for call in &record.calls {
        users.insert(call.user);
        sections.extend(call.op.seats().map(|(section, _)| section));
        if let Op::Give { to, .. } = call.op {
            users.insert(to);
        }
    }
    for read in &record.reads {
        users.insert(read.user);
        sections.extend(read.section);
    }

    let mut final_reads: HashMap<(&str, u32), usize> = HashMap::with_capacity(record.finals.len());
    for last in &record.finals {
        let subject = match *last {
            Final::Section { section, .. } => ("section", section),
            Final::User { user, .. } => ("user", user),
            Final::Rows { .. } => continue,
        };
        *final_reads.entry(subject).or_default() += 1;
    }
    for (sort, named) in [("section", sections), ("user", users)] {
        for number in named {
            let count = final_reads.get(&(sort, number)).copied().unwrap_or(0);
            if count != 1 {
                broken!(findings, WholeRecord, "{sort} {number} has {count} final reads");
            }
        }
    }

    // The nodes are asked once a second, so a shorter trace may end before they are.
    if record.run.end_us > 2_000_000 {
        let certified = record.asked.iter().filter(|asked| matches!(asked.reply, Reply::Certified { .. }));
        let heard: HashSet<u16> = certified.map(|asked| asked.subnet).collect();
        for subnet in (0..record.run.world.subnets).filter(|subnet| !heard.contains(subnet)) {
            broken!(findings, WholeRecord, "no node of subnet {subnet} ever showed a certificate");
        }
    }
}
