//! Shows that the check can fail, by spoiling copies of the very record that it has passed.

use anyhow::{Result, ensure};
use gatehouse_diary::{Errand, Line, Note};
use tess_cell::Caller;
use tess_protocol::manager::Quotas;
use tess_protocol::{Failure, Verdict};

use super::check::*;
use super::{Act, Call, End, Record, Who};

/// Gives `None` if the record has nothing of the kind to spoil.
type Doctoring = fn(&mut Record) -> Option<()>;

const DOCTORINGS: &[(&str, u8, Doctoring)] = &[
    ("a saved call moves", SAVED, |r| line(r, |it| it.note == Note::Welcomed).map(|it| it.seq = 0)),
    ("a saved call is lost", SAVED, |r| {
        let is_plain =
            |call: &Call| call.succeeded() && matches!(call.order.act, Act::Errand(Errand::Store(_)));
        let tag = r.calls.iter().position(is_plain)? as u64;
        remove(r, |it| it.tag == tag)
    }),
    ("two calls trade nonces", NONCE_ORDER, |r| {
        let undone = |call: &&mut Call| matches!(call.order.act, Act::Errand(Errand::Spoil(..)));
        set_outcome(r.calls.iter_mut().rfind(undone)?, |_, seq| *seq = 1)
    }),
    ("a message runs twice", EXACTLY_ONCE, |r| repeat(r, |it| it.note == Note::Visited)),
    ("an answer is lost", EXACTLY_ONCE, |r| remove(r, |it| it.note == Note::Welcomed)),
    ("a message runs unseen", EXACTLY_ONCE, |r| r.diaries.values_mut().next().map(|diary| diary.seq += 1)),
    ("a message overtakes another", PAIR_ORDER, |r| swap(r, Note::Visited)),
    ("a call is not answered", ANSWERED, |r| {
        r.calls.first_mut().map(|it| it.end = End::Unanswered("".into()))
    }),
    ("an undone call leaves a line", ATOMIC, |r| {
        let tag = r.calls.iter().position(|call| matches!(call.order.act, Act::Errand(Errand::Spoil(..))))?;
        line(r, |it| it.note == Note::Visited).map(|it| it.tag = tag as u64)
    }),
    ("a timer is lost", TIMERS, |r| remove(r, |it| it.note == Note::Woke)),
    ("a timer runs twice", TIMERS, |r| repeat(r, |it| it.note == Note::Woke)),
    ("a timer runs early", TIMERS, |r| {
        line(r, |it| it.note == Note::Woke).map(|it| it.time_us -= 60_000_000)
    }),
    ("a timer overtakes another", TIMERS, |r| swap(r, Note::Woke)),
    ("an upgrade runs twice", UPGRADES, |r| repeat(r, |it| it.note == Note::Upgraded)),
    ("old code runs after an upgrade", UPGRADES, |r| {
        line(r, |it| it.edition > 0 && it.note == Note::Woke).map(|it| it.edition = 0)
    }),
    ("the quota of cells is passed", QUOTAS, |r| regrant(r, |it| it.cells -= 1)),
    ("a cell is refused too soon", QUOTAS, |r| regrant(r, |it| it.cells += 1)),
    ("the quota of storage is passed", QUOTAS, |r| {
        regrant(r, |it| it.storage_bytes -= it.storage_bytes / 10)
    }),
    ("storage is refused too soon", QUOTAS, |r| regrant(r, |it| it.storage_bytes += it.storage_bytes / 10)),
    ("a cell has too many in flight", QUOTAS, |r| regrant(r, |it| it.cell_calls_in_flight -= 1)),
    ("a tenant has too many in flight", QUOTAS, |r| regrant(r, |it| it.calls_in_flight -= 1)),
    ("a cell is busy too soon", QUOTAS, |r| regrant(r, |it| it.cell_calls_in_flight += 1)),
    ("a tenant is busy too soon", QUOTAS, |r| regrant(r, |it| it.calls_in_flight += 1)),
    ("a call is busy for nothing", QUOTAS, |r| {
        set_outcome(
            r.calls.iter_mut().find(|call| call.succeeded() && call.host().is_some())?,
            |verdict, _| {
                *verdict = Verdict::Failed(Failure::Busy);
            },
        )
    }),
    ("a tenant admits itself", AUTHORITY, |r| {
        let call = r.calls.iter_mut().find(|call| call.order.who == Who::Operator)?;
        call.order.who = Who::Owner;
        Some(())
    }),
    ("a client upgrades a cell", AUTHORITY, |r| {
        let call =
            r.calls.iter_mut().find(|it| it.succeeded() && matches!(it.order.act, Act::Upgrade { .. }))?;
        call.order.who = Who::Client(0);
        Some(())
    }),
    ("a timer has a false caller", TIMERS, |r| {
        line(r, |it| it.note == Note::Woke).map(|it| it.caller = Caller::Client([0; 32]))
    }),
    ("two draws are the same", RANDOMNESS, |r| {
        let first = line(r, |it| matches!(it.note, Note::Drew(_)))?.note;
        line(r, |it| matches!(it.note, Note::Drew(_)) && it.note != first).map(|it| it.note = first)
    }),
];

/// Returns how many of them the record lends itself to.
pub(super) fn try_all(record: &Record) -> Result<usize> {
    let mut caught = 0;
    for (name, promise, doctor) in DOCTORINGS {
        let mut copy = record.clone();
        if doctor(&mut copy).is_some() {
            let is_caught = check(&copy).iter().any(|(broken, _)| broken == promise);
            ensure!(is_caught, "the check does not report P{promise} when {name}");
            caught += 1;
        }
    }
    Ok(caught)
}

fn find(record: &mut Record, is_it: impl Fn(&Line) -> bool) -> Option<(&mut Vec<Line>, usize)> {
    let mut diaries = record.diaries.values_mut().map(|diary| &mut diary.lines);
    diaries.find_map(|lines| lines.iter().position(&is_it).map(|index| (lines, index)))
}

fn line(record: &mut Record, is_it: impl Fn(&Line) -> bool) -> Option<&mut Line> {
    find(record, is_it).map(|(lines, index)| &mut lines[index])
}

fn remove(record: &mut Record, is_it: impl Fn(&Line) -> bool) -> Option<()> {
    find(record, is_it).map(|(lines, index)| _ = lines.remove(index))
}

fn repeat(record: &mut Record, is_it: impl Fn(&Line) -> bool) -> Option<()> {
    find(record, is_it).map(|(lines, index)| lines.insert(index, lines[index]))
}

/// Two lines from one caller trade their tags.
fn swap(record: &mut Record, note: Note) -> Option<()> {
    let (lines, first) = find(record, |line| line.note == note)?;
    let is_alike = |line: &Line| (line.note, line.caller) == (note, lines[first].caller);
    let second = first + 1 + lines[first + 1..].iter().position(is_alike)?;
    (lines[first].tag, lines[second].tag) = (lines[second].tag, lines[first].tag);
    Some(())
}

fn set_outcome(call: &mut Call, change: fn(&mut Verdict, &mut u64)) -> Option<()> {
    let End::Saved(outcome) = &mut call.end else { return None };
    change(&mut outcome.verdict, &mut outcome.seq);
    Some(())
}

/// The operator is made to have granted other quotas than those that were enforced.
fn regrant(record: &mut Record, change: fn(&mut Quotas)) -> Option<()> {
    record.has_tight_quotas().then_some(())?;
    for call in &mut record.calls {
        if let Act::Admit(quotas) = &mut call.order.act {
            change(quotas);
        }
    }
    Some(())
}
