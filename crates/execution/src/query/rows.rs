//! What is known of one cell's store at one height, and what a run has used of that or has lacked.
//!
//! A row is *needed* if the run has read it before its first guess, so that a call would read it too. Only such rows count
//! towards the limit. The others were fetched on a guess, and are dropped when room is short.
//!
//! `sdk/typescript/src/query/rows.ts` does the same.

use std::collections::BTreeMap;

use tess_protocol::keys::{KeyRange, Limit};

/// Of the keys and values that a query may need.
pub const ROW_BYTES_MAX: usize = 64 << 20;
/// A run is stopped after so many reads of rows that are not at hand.
const GUESSES_MAX: usize = 256;
/// A walk is first given so many rows, and then this many times what it has used.
const FIRST_ROWS: u32 = 64;
const GROWTH: u32 = 8;

type Row = (Vec<u8>, Vec<u8>);

/// A range of the cell's own keys to fetch. One page of it will do, once that has `least` rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub range: KeyRange,
    pub least: u32,
}

#[derive(Default)]
pub struct Rows {
    /// In order, and without overlaps.
    segments: Vec<Segment>,
    bytes: usize,
    needed_bytes: usize,
    /// Whether rows have been dropped. Guesses have then been wasteful, so only a walk is given more than it lacks.
    has_dropped: bool,
    /// By map, how many of its rows a run had used when one last reached on in it.
    used_before: BTreeMap<Vec<u8>, u32>,
    missed: Vec<Wanted>,
    guesses: usize,
    /// The indices of the segment and the row that this run has last found.
    cursor: Option<(usize, usize)>,
    pub(super) has_written: bool,
}

/// All the rows from `start` up to `end`.
struct Segment {
    start: Vec<u8>,
    end: Vec<u8>,
    rows: Vec<Row>,
    /// The least range that has all that this run has learned here, in the direction of its first read.
    used: Option<KeyRange>,
    /// Whether this run has needed each *slot*: the gap before the first row, that row, the next gap, and so on.
    needed: Vec<bool>,
}

impl Segment {
    fn new(start: Vec<u8>, end: Vec<u8>, rows: Vec<Row>) -> Self {
        Self { start, end, used: None, needed: vec![false; 2 * rows.len() + 1], rows }
    }

    /// Notes that the run has needed the row and the gap that leads to it. Returns the row's bytes, the first time.
    fn need(&mut self, row: usize, is_backwards: bool) -> usize {
        self.needed[2 * (row + usize::from(is_backwards))] = true;
        if std::mem::replace(&mut self.needed[2 * row + 1], true) { 0 } else { bytes_of(&self.rows[row]) }
    }

    fn start_of(&self, slot: usize) -> Vec<u8> {
        match slot {
            0 => self.start.clone(),
            _ if slot == self.needed.len() => self.end.clone(),
            _ if slot % 2 == 1 => self.rows[slot / 2].0.clone(),
            _ => KeyRange::only(&*self.rows[slot / 2 - 1].0).end,
        }
    }

    fn into_needed_parts(mut self) -> Vec<Self> {
        let (mut first, mut parts) = (0, Vec::new());
        for run in self.needed.chunk_by(bool::eq) {
            let past = first + run.len();
            parts.extend(run[0].then(|| (self.start_of(first), self.start_of(past), first / 2..past / 2)));
            first = past;
        }
        let mut rows =
            |indices| Vec::from_iter(<[Row]>::iter_mut(&mut self.rows[indices]).map(std::mem::take));
        let parts = parts.into_iter().filter(|(start, end, _)| start < end);
        parts.map(|(start, end, indices)| Self::new(start, end, rows(indices))).collect()
    }

    fn indices(&self, start: &[u8], end: &[u8]) -> std::ops::Range<usize> {
        let [start, end] = [start, end].map(|bound| self.rows.partition_point(|(key, _)| &key[..] < bound));
        start..end
    }

    fn used_rows(&self) -> Option<(&KeyRange, u32)> {
        self.used.as_ref().map(|used| (used, self.indices(&used.start, &used.end).len() as u32))
    }
}

impl Rows {
    /// Takes in the first rows of a range, in its direction.
    pub fn add(&mut self, asked: &KeyRange, mut rows: Vec<Row>, is_whole: bool) {
        let (mut start, mut end) = (asked.start.clone(), asked.end.clone());
        match rows.last() {
            _ if is_whole => {}
            None => return,
            Some((last, _)) if asked.limit.is_backwards => start.clone_from(last),
            Some((last, _)) => end = KeyRange::only(&**last).end,
        }
        if asked.limit.is_backwards {
            rows.reverse();
        }
        let mut at = self.segments.partition_point(|it| it.end <= start);
        while start < end {
            match self.segments.get(at) {
                Some(known) if known.start <= start => start.clone_from(&known.end),
                next => {
                    let end = next.map_or(&end, |next| (&next.start).min(&end)).clone();
                    let rows =
                        Vec::from_iter(rows.extract_if(.., |(key, _)| (&start..&end).contains(&&*key)));
                    self.bytes += rows.iter().map(bytes_of).sum::<usize>();
                    let start = std::mem::replace(&mut start, end.clone());
                    self.segments.insert(at, Segment::new(start, end, rows));
                }
            }
            at += 1;
        }
    }

    /// Of the keys and values.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// If it holds more than a query may need, this drops all that the last run has not needed, and forgets what that has used.
    pub fn make_room(&mut self) {
        if self.bytes > ROW_BYTES_MAX {
            self.segments = self.segments.drain(..).flat_map(Segment::into_needed_parts).collect();
            (self.bytes, self.has_dropped) = (self.needed_bytes, true);
        }
    }

    /// What the last run has used, with room for that to have grown by another height.
    pub fn used(&self) -> Vec<Wanted> {
        let mut all: Vec<Wanted> = Vec::new();
        for (range, rows) in self.segments.iter().filter_map(Segment::used_rows) {
            match all.last_mut().filter(|last| last.range.end == range.start) {
                Some(last) => (last.range.end, last.least) = (range.end.clone(), last.least + rows),
                None => all.push(Wanted { range: range.clone(), least: rows }),
            }
        }
        for Wanted { range, least } in &mut all {
            (range.limit.entries, *least) = (FIRST_ROWS + 2 * *least, (*least).max(1));
        }
        all
    }

    pub(super) fn begin_run(&mut self) {
        for segment in &mut self.segments {
            segment.used = None;
            segment.needed.fill(false);
        }
        (self.guesses, self.needed_bytes, self.cursor, self.has_written) = (0, 0, None, false);
    }

    pub(super) fn needs_too_much(&self) -> bool {
        self.needed_bytes > ROW_BYTES_MAX
    }

    pub(super) fn take_missed(&mut self) -> Vec<Wanted> {
        std::mem::take(&mut self.missed)
    }

    pub(super) fn has_guessed_enough(&self) -> bool {
        self.guesses >= GUESSES_MAX
    }

    /// The guess for a map's row is any other of that map, since code often relies on a row being there.
    pub(super) fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        let guesses = self.guesses;
        let found = self.find(key, &KeyRange::only(key).end, false);
        if self.guesses == guesses {
            return found.map(|(segment, row)| &self.segments[segment].rows[row].1[..]);
        }
        let map = map_of(key)?;
        let mut segments = self.segments_in(&map);
        segments.find_map(|it| it.rows[it.indices(&map.start, &map.end)].first()).map(|(_, value)| &value[..])
    }

    /// The guess is that the range has no more rows.
    pub(super) fn seek(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(&[u8], &[u8])> {
        let (segment, row) =
            self.step(start, end, is_backwards).or_else(|| self.find(start, end, is_backwards))?;
        self.cursor = Some((segment, row));
        if self.guesses == 0 {
            self.needed_bytes += self.segments[segment].need(row, is_backwards);
        }
        let (key, value) = &self.segments[segment].rows[row];
        Some((key, value))
    }

    /// The last row found or the one beside it, if that is the range's first. So a walk needs no search.
    fn step(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(usize, usize)> {
        let (segment, last) = self.cursor?;
        let Segment { rows, used, .. } = &mut self.segments[segment];
        let (step, used) = (if is_backwards { -1 } else { 1 }, used.as_mut()?);
        let key_at = |row: usize| rows.get(row).map(|(key, _)| &key[..]);
        let is_passed =
            |row| key_at(row).is_some_and(|key| if is_backwards { key >= end } else { key < start });
        let row = if is_passed(last) { last.checked_add_signed(step)? } else { last };
        let key = key_at(row)
            .filter(|key| (start..end).contains(key) && is_passed(row.wrapping_add_signed(-step)))?;
        let (low, high, past) = if is_backwards { (key, end, &[][..]) } else { (start, key, &[0][..]) };
        if low < &used.start[..] {
            low.clone_into(&mut used.start);
        }
        if high.iter().chain(past).gt(&used.end) {
            high.clone_into(&mut used.end);
            used.end.extend(past);
        }
        Some((segment, row))
    }

    /// The indices of the segment and the row that come first in that direction.
    fn find(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(usize, usize)> {
        let mut left =
            KeyRange { start: start.into(), end: end.into(), limit: Limit { is_backwards, ..Limit::NONE } };
        while left.start < left.end {
            let at = self
                .segments
                .partition_point(|it| if is_backwards { it.end < left.end } else { it.end <= left.start });
            let covers =
                |it: &&mut Segment| if is_backwards { it.start < left.end } else { it.start <= left.start };
            let Some(segment) = self.segments.get_mut(at).filter(covers) else {
                self.miss(left);
                return None;
            };
            let (start, end) = ((&left.start).max(&segment.start), (&left.end).min(&segment.end));
            let mut inside = segment.indices(start, end);
            let found = if is_backwards { inside.next_back() } else { inside.next() };
            let (start, end) = match found.map(|row| &segment.rows[row].0) {
                Some(key) if is_backwards => (key.clone(), end.clone()),
                Some(key) => (start.clone(), KeyRange::only(&**key).end),
                None => (start.clone(), end.clone()),
            };
            let used = segment.used.get_or_insert_with(|| KeyRange {
                start: start.clone(),
                end: end.clone(),
                ..left
            });
            if start < used.start {
                used.start.clone_from(&start);
            }
            if end > used.end {
                used.end.clone_from(&end);
            }
            match found {
                _ if self.guesses > 0 => {}
                Some(row) => self.needed_bytes += segment.need(row, is_backwards),
                None => segment.needed[2 * inside.start] = true,
            }
            match found {
                Some(row) => return Some((at, row)),
                None if is_backwards => left.end = start,
                None => left.start = end,
            }
        }
        None
    }

    /// A run that has used some of a map and lacks more may be going through it, key by key or range by range. So its first
    /// miss there reaches on towards the map's end. It reaches far only if the last round has got it far, since a run that hops
    /// about a large map would otherwise fetch hundreds of rows for each that it uses.
    fn miss(&mut self, mut range: KeyRange) {
        self.guesses += 1;
        let is_new = |map: &KeyRange| !self.missed.iter().any(|it| it.range.start.starts_with(&map.start));
        let mut used = 0;
        let adjoins = |it: &Segment| {
            if range.limit.is_backwards { it.start == range.end } else { it.end == range.start }
        };
        let may_reach_on = |map: &KeyRange| !self.has_dropped || self.segments_in(map).any(adjoins);
        if let Some(map) = map_of(&range.start).filter(is_new).filter(may_reach_on) {
            let counts = self.segments_in(&map).filter_map(Segment::used_rows).map(|(_, rows)| rows.max(1));
            let all: u32 = counts.sum();
            let gained = all.saturating_sub(self.used_before.insert(map.start.clone(), all).unwrap_or(0));
            used = all.min(gained.max(1).saturating_pow(2));
            match range.limit.is_backwards {
                _ if used == 0 => {}
                true => range.start = map.start,
                false => range.end = range.end.max(map.end),
            }
        }
        range.limit.entries = FIRST_ROWS + GROWTH * used;
        let wanted = Wanted { range, least: used.max(1) };
        if !self.has_guessed_enough() && !self.missed.contains(&wanted) {
            self.missed.push(wanted);
        }
    }

    fn segments_in<'a>(&'a self, range: &KeyRange) -> impl Iterator<Item = &'a Segment> + use<'a> {
        let first = self.segments.partition_point(|it| it.end <= range.start);
        self.segments[first..self.segments.partition_point(|it| it.start < range.end)].iter()
    }
}

fn bytes_of((key, value): &Row) -> usize {
    key.len() + value.len()
}

/// All keys of the map that has this one.
fn map_of(key: &[u8]) -> Option<KeyRange> {
    key.iter().position(|byte| *byte == b'/').map(|slash| KeyRange::under(key[..=slash].into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads the rows of these numbers in a map of 500,000, one after another. Returns the rounds, and the rows that were fetched.
    fn follow(numbers: &[u32]) -> (u32, u32) {
        let key = |number: u32| [&b"map/"[..], &number.to_be_bytes()].concat();
        let (mut rows, mut rounds, mut fetched) = (Rows::default(), 0, 0);
        loop {
            rows.begin_run();
            let lacks = |number: &&u32| (rows.get(&key(**number)).is_none(), rows.guesses).1 > 0;
            let Some(&first) = numbers.iter().find(lacks) else { return (rounds, fetched) };
            let range = rows.take_missed().remove(0).range;
            let all = (first..500_000).map(key).take_while(|key| *key < range.end);
            let page = Vec::from_iter(all.take(range.limit.entries as usize).map(|key| (key, vec![0])));
            (rounds, fetched) = (rounds + 1, fetched + page.len() as u32);
            rows.add(&range, page, false);
        }
    }

    /// Bug 4541.
    #[test]
    fn a_run_that_hops_about_a_map_is_given_few_rows_and_one_that_goes_through_it_ever_more() {
        let hops = std::iter::successors(Some(1u64), |it| Some((it * 110_351 + 12_345) % 499_979));
        let (_, fetched) = follow(&Vec::from_iter(hops.take(150).map(|it| it as u32)));
        assert!(fetched < 15_000, "{fetched}");

        let (rounds, _) = follow(&Vec::from_iter(0..100_000));
        assert!(rounds <= 6, "{rounds}");
    }
}
