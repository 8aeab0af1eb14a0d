//! Fetches the first rows of a long range, many pages at a time.
//!
//! A page tells only where the next begins. So the rest of the range is cut where later pages would begin if keys went on as
//! densely, and those parts are fetched together. A wrong guess costs only time. `sdk/typescript/src/query/walk.ts` does the same.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tess_protocol::Header;
use tess_protocol::keys::{KeyRange, Limit};
use tess_protocol::limits::PAGE_BYTES_MIN;

use crate::{Attempt, Error, Page};

/// How many pages are asked for together. That doubles while they come quickly, and otherwise halves, as on a thin link.
const WINDOW_MIN: usize = 4;
const WINDOW_MAX: usize = 256;
const QUICK: Duration = Duration::from_millis(500);

/// The pages of a range at one height, in its direction.
pub struct Walk {
    header: Header,
    /// They adjoin. Each has its page once that has come, and the page covers all of it.
    parts: VecDeque<(KeyRange, Option<Page>)>,
    /// How many more rows are wanted.
    wanted: usize,
    window: usize,
}

impl Walk {
    pub fn new(header: Header, range: KeyRange) -> Self {
        // A request pays its link's budget for an answer of this size.
        let limit = Limit { entries: u32::MAX, bytes: PAGE_BYTES_MIN as u32, ..range.limit };
        let wanted = range.limit.entries as usize;
        Self { header, parts: [(KeyRange { limit, ..range }, None)].into(), wanted, window: 4 * WINDOW_MIN }
    }

    /// The next part of the range with all its rows, until the range's limit has been reached.
    pub async fn next(&mut self, attempt: &Attempt) -> Result<Option<(KeyRange, Page)>, Error> {
        while self.wanted > 0
            && let Some((range, page)) = self.parts.pop_front()
        {
            if let Some(page) = page {
                self.wanted = self.wanted.saturating_sub(page.entries.len());
                return Ok(Some((range, page)));
            }
            self.parts.push_front((range, None));
            self.fetch(attempt).await?;
        }
        Ok(None)
    }

    async fn fetch(&mut self, attempt: &Attempt) -> Result<(), Error> {
        let (unread, began) = (self.parts.iter().filter(|(_, page)| page.is_none()), Instant::now());
        let asks =
            unread.take(self.window).map(|(range, _)| attempt.pages_at(self.header, vec![range.clone()]));
        let mut pages = try_join_all(asks).await?.into_iter().flatten();
        let window = if began.elapsed() < QUICK { 2 * self.window } else { self.window / 2 };
        self.window = window.clamp(WINDOW_MIN, WINDOW_MAX);
        let mut wanted = self.wanted;
        for (mut range, known) in std::mem::take(&mut self.parts) {
            let mut page = known.or_else(|| pages.next());
            wanted = wanted.saturating_sub(page.as_ref().map_or(0, |it| it.entries.len()));
            let Some((rest, page_ref)) = page.as_mut().and_then(|it| Some((it.rest.take()?, &*it))) else {
                self.parts.push_back((range, page));
                continue;
            };
            let rest = KeyRange { limit: range.limit, ..rest };
            match range.limit.is_backwards {
                true => range.start.clone_from(&rest.end),
                false => range.end.clone_from(&rest.start),
            }
            let count = (self.window - 1).min(2 * wanted / page_ref.entries.len().max(1));
            let later = cut(rest, page_ref, count);
            self.parts.push_back((range, page));
            self.parts.extend(later.into_iter().map(|range| (range, None)));
        }
        Ok(())
    }
}

/// Cuts up to `count` parts off the range that follows the page. Each spans a little less than the page, so that most fit in one.
fn cut(mut rest: KeyRange, page: &Page, count: usize) -> Vec<KeyRange> {
    let mut parts = Vec::new();
    if let [(first, _), .., (last, _)] = &page.entries[..] {
        // The 16 bytes around the first that differs are taken for a number.
        let kept = first.iter().zip(last).take_while(|(a, b)| a == b).count().saturating_sub(8);
        let number = |key: &[u8]| {
            u128::from_be_bytes(std::array::from_fn(|at| key.get(kept + at).copied().unwrap_or(0)))
        };
        let (mut at, stride) = (number(last), number(last).abs_diff(number(first)) / 8 * 7);
        for _ in 0..count {
            at = if rest.limit.is_backwards { at.saturating_sub(stride) } else { at.saturating_add(stride) };
            let key = [&last[..kept], &at.to_be_bytes()[..]].concat();
            if key <= rest.start || key >= rest.end {
                break;
            }
            parts.push(match rest.limit.is_backwards {
                true => KeyRange {
                    end: std::mem::replace(&mut rest.end, key.clone()),
                    start: key,
                    limit: rest.limit,
                },
                false => KeyRange {
                    start: std::mem::replace(&mut rest.start, key.clone()),
                    end: key,
                    limit: rest.limit,
                },
            });
        }
    }
    parts.push(rest);
    parts
}
