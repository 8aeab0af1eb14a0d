//! Holds the lodger's record to the promises, by their numbers in `docs/reference/promises.md`.

use std::collections::{BTreeMap, BTreeSet};

use gatehouse_diary::{Ending, Errand, Line, Note};
use tess_cell::{Caller, CellId};
use tess_protocol::{Failure, Verdict};

use super::{Act, Call, End, Record, Who, quotas};

pub(super) const SAVED: u8 = 1;
pub(super) const NONCE_ORDER: u8 = 3;
pub(super) const EXACTLY_ONCE: u8 = 4;
pub(super) const PAIR_ORDER: u8 = 5;
pub(super) const ANSWERED: u8 = 9;
pub(super) const ATOMIC: u8 = 22;
pub(super) const TIMERS: u8 = 23;
pub(super) const UPGRADES: u8 = 24;
pub(super) const QUOTAS: u8 = 25;
pub(super) const AUTHORITY: u8 = 26;
pub(super) const RANDOMNESS: u8 = 27;

pub(super) type Violations = Vec<(u8, String)>;

/// A line, and its place.
#[derive(Clone, Copy, Debug)]
struct Entry {
    cell: CellId,
    index: usize,
    line: Line,
}

pub(super) fn check(record: &Record) -> Violations {
    let (mut found, trails) = (Violations::new(), trails(record));
    for (call, trail) in record.calls.iter().zip(&trails) {
        check_verdict(call, &mut found);
        check_trail(call, trail, &mut found);
    }
    check_seqs(record, &mut found);
    check_nonces(record, &trails, &mut found);
    check_pairs(&trails, &mut found);
    check_timers(&trails, &mut found);
    check_editions(record, &mut found);
    check_draws(&trails, &mut found);
    quotas::check(record, &mut found);
    found
}

/// How many errands were begun by one edition of their cell, and finished by another.
pub(super) fn outlasted_an_upgrade(record: &Record) -> usize {
    let ends = |trail: &Vec<Entry>| Some((trail.first()?.line.edition, trail.last()?.line.edition));
    trails(record).iter().filter_map(ends).filter(|(first, last)| first != last).count()
}

/// For each call, the lines with its tag, from cause to effect.
fn trails(record: &Record) -> Vec<Vec<Entry>> {
    let mut trails = vec![Vec::new(); record.calls.len()];
    for (&cell, diary) in &record.diaries {
        for (index, &line) in diary.lines.iter().enumerate() {
            trails[line.tag as usize].push(Entry { cell, index, line });
        }
    }
    let stage = |entry: &Entry| match entry.line.note {
        Note::Ran | Note::Set(_) | Note::Upgraded => 0,
        Note::Woke => 1,
        Note::Visited => 2,
        Note::Welcomed | Note::Rebuffed | Note::Drew(_) => 3,
    };
    trails.iter_mut().for_each(|trail| trail.sort_by_key(stage));
    trails
}

fn check_verdict(call: &Call, found: &mut Violations) {
    let verdict = call.outcome().map(|outcome| &outcome.verdict);
    let (promise, is_right) = match (call.order.who, call.order.act) {
        _ if matches!(call.end, End::Unanswered(_)) => (ANSWERED, false),
        (Who::Owner, Act::Admit(_)) => (AUTHORITY, matches!(verdict, Some(Verdict::Failed(_)))),
        (Who::Client(_), Act::Upgrade { .. }) => (AUTHORITY, matches!(call.end, End::NotOwner)),
        // Whether these were deserved is a matter of quotas.
        _ if call.was_busy() || call.was_over_quota() => return,
        (_, Act::Upgrade { refuses: true, .. } | Act::Errand(Errand::Spoil(_, Ending::Refuse))) => {
            (ATOMIC, matches!(verdict, Some(Verdict::Refused(_))))
        }
        (_, Act::Errand(Errand::Spoil(_, Ending::Panic))) => {
            (ATOMIC, matches!(verdict, Some(Verdict::Failed(Failure::Trapped(_)))))
        }
        (_, Act::Errand(Errand::Spoil(_, Ending::Spin))) => {
            (ATOMIC, matches!(verdict, Some(Verdict::Failed(Failure::OutOfGas))))
        }
        _ => (ANSWERED, call.succeeded()),
    };
    if !is_right {
        found.push((promise, format!("{call:?} should not have ended so")));
    }
}

/// A call that succeeded left just the lines of its errand, and any other left none.
fn check_trail(call: &Call, trail: &[Entry], found: &mut Violations) {
    let Some(outcome) = call.outcome().filter(|_| call.succeeded()) else {
        if !trail.is_empty() && !matches!(call.end, End::Unanswered(_)) {
            found.push((ATOMIC, format!("{call:?} was undone, and left {trail:?}")));
        }
        return;
    };
    let (home, client) = (call.order.cell, Caller::Client(call.key));
    let ran = (home, Note::Ran, client);
    let visit = |to| [(to, Note::Visited, Caller::Cell(home)), (home, Note::Welcomed, Caller::Cell(to))];
    let (promise, expected) = match call.order.act {
        Act::Errand(Errand::Send(to) | Errand::Forward(to)) => {
            (EXACTLY_ONCE, [&[ran][..], &visit(to)].concat())
        }
        Act::Errand(Errand::Upset(to)) => (ATOMIC, vec![ran, (home, Note::Rebuffed, Caller::Cell(to))]),
        Act::Errand(Errand::Wake(to, _)) => (
            TIMERS,
            [[(home, Note::Set(0), client), (home, Note::Woke, Caller::Cell(home))], visit(to)].concat(),
        ),
        Act::Errand(Errand::Draw) => {
            (RANDOMNESS, vec![ran, (home, Note::Drew([0; 32]), Caller::Cell(CellId { number: 0, ..home }))])
        }
        Act::Errand(_) => (SAVED, vec![ran]),
        Act::Upgrade { .. } => (UPGRADES, vec![(home, Note::Upgraded, client)]),
        Act::Deploy { .. } | Act::Create | Act::Admit(_) => return,
    };
    let blank = |note| match note {
        Note::Set(_) => Note::Set(0),
        Note::Drew(_) => Note::Drew([0; 32]),
        note => note,
    };
    if !trail.iter().map(|entry| (entry.cell, blank(entry.line.note), entry.line.caller)).eq(expected) {
        return found.push((promise, format!("{call:?} left {trail:?}")));
    }

    let is_forward = matches!(call.order.act, Act::Errand(Errand::Forward(_)));
    let line = trail[if is_forward { trail.len() - 1 } else { 0 }].line;
    // An upgrade's `seq` is the manager's.
    if line.height != outcome.height || (line.seq != outcome.seq && line.note != Note::Upgraded) {
        found.push((SAVED, format!("{call:?} is in the diary as {line:?}")));
    }
}

/// Each message that a cell has run is a line, or is known to have been undone.
fn check_seqs(record: &Record, found: &mut Violations) {
    for (cell, diary) in &record.diaries {
        let mut seqs: Vec<u64> = diary.lines.iter().map(|line| line.seq).collect();
        let is_in_order = seqs.is_sorted() && diary.lines.is_sorted_by_key(|line| line.height);

        let errands = || record.calls.iter().filter(|call| matches!(call.order.act, Act::Errand(_)));
        let undone = errands().filter(|call| call.order.cell == *cell && !call.succeeded());
        seqs.extend(undone.filter_map(|call| Some(call.outcome()?.seq)));
        let upsets = |call: &&Call| matches!(call.order.act, Act::Errand(Errand::Upset(to)) if to == *cell);
        let known = seqs.len() + errands().filter(upsets).filter(|call| call.succeeded()).count();

        if !is_in_order || BTreeSet::from_iter(&seqs).len() != seqs.len() {
            found.push((SAVED, format!("in {cell:?} some message took the place of another")));
        }
        if known as u64 != diary.seq {
            found.push((EXACTLY_ONCE, format!("{cell:?} ran {} messages, and {known} are known", diary.seq)));
        }
    }
}

fn check_nonces(record: &Record, trails: &[Vec<Entry>], found: &mut Violations) {
    let mut latest = BTreeMap::new();
    for (call, trail) in record.calls.iter().zip(trails) {
        let Some(outcome) = call.outcome() else { continue };
        let (cell, seq) = match call.order.act {
            Act::Errand(_) => (call.order.cell, trail.first().map_or(outcome.seq, |first| first.line.seq)),
            _ => (CellId { number: 0, ..call.order.cell }, outcome.seq),
        };
        if let Some(earlier) = latest.insert((call.order.who, cell), seq).filter(|earlier| *earlier >= seq) {
            found.push((NONCE_ORDER, format!("{call:?} ran at {seq}, and the call before it at {earlier}")));
        }
    }
}

fn check_pairs(trails: &[Vec<Entry>], found: &mut Violations) {
    let steps = trails.iter().flat_map(|trail| trail.windows(2));
    let messages = steps.filter(|step| matches!(step[1].line.note, Note::Visited | Note::Welcomed));
    let mut messages: Vec<_> = messages.map(|step| (step[0], step[1])).collect();
    messages.sort_by_key(|(sent, ran)| (sent.cell, ran.cell, sent.index));
    for pair in messages.windows(2) {
        let [(first_sent, first), (second_sent, second)] = [pair[0], pair[1]];
        if (first_sent.cell, first.cell) == (second_sent.cell, second.cell) && second.index < first.index {
            found.push((PAIR_ORDER, format!("{second:?} overtook {first:?}")));
        }
    }
}

/// Diaries set timers only for the future, so those of one cell have one right order.
fn check_timers(trails: &[Vec<Entry>], found: &mut Violations) {
    let mut timers = Vec::new();
    for trail in trails {
        if let [set, woke, ..] = trail[..]
            && let Note::Set(at_us) = set.line.note
        {
            if woke.line.time_us < at_us {
                found.push((TIMERS, format!("{woke:?} was not due until {at_us}")));
            }
            timers.push(((set.cell, at_us, set.index), woke));
        }
    }
    timers.sort_by_key(|(turn, _)| *turn);
    for pair in timers.windows(2) {
        let [(_, first), (_, second)] = [pair[0], pair[1]];
        if first.cell == second.cell && second.index < first.index {
            found.push((TIMERS, format!("{second:?} overtook {first:?}")));
        }
    }
}

/// Each line was written by the module of the last upgrade that succeeded.
fn check_editions(record: &Record, found: &mut Violations) {
    for (cell, diary) in &record.diaries {
        let mut current = 0;
        for line in &diary.lines {
            if let Act::Upgrade { edition, .. } = record.calls[line.tag as usize].order.act {
                current = edition;
            }
            if line.edition != current {
                found.push((UPGRADES, format!("{cell:?} wrote {line:?} while it was of edition {current}")));
            }
        }
    }
}

fn check_draws(trails: &[Vec<Entry>], found: &mut Violations) {
    let mut seen = BTreeSet::new();
    for trail in trails {
        if let [asked, drew] = trail[..]
            && let Note::Drew(bytes) = drew.line.note
            && (!seen.insert(bytes) || drew.line.height <= asked.line.height)
        {
            found.push((RANDOMNESS, format!("{drew:?} was known by the time of {asked:?}")));
        }
    }
}
