//! Fetching ranges of one cell, all at one height.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tess_client::{CellReading, Client, ConnectionPool, Error, Page, with_row};
use tess_execution::query::{Circumstances, Rows, Wanted};
use tess_protocol::api::ReadAt;
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::{CellId, Certificate, Header, Height, Verdict};

use crate::walk::Walk;
use crate::{Answer, ROW_BYTES_MAX};

/// One range of a request is left for the cell's row.
pub(crate) const REQUEST_RANGES_MAX: usize = READ_RANGES_MAX - 1;
const REQUESTS_AT_ONCE: usize = 8;
/// More rows than this seldom fit in one page.
pub(crate) const PAGE_ROWS_MAX: u32 = 2_000;
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(5);

/// The rows of one cell that have been proven at one height.
pub(crate) struct Snapshot {
    cell: CellId,
    certificate: Certificate,
    pub(crate) summary: CellSummary,
    pub(crate) rows: Rows,
    /// Whether a replica keeps the height, so that more can be fetched.
    pub(crate) is_retained: bool,
    /// Whether some range needs another page.
    pub(crate) is_cut_short: bool,
    /// `None` if it was stale from the start.
    fresh_since: Option<Instant>,
}

impl Snapshot {
    /// It has no rows yet.
    pub(crate) fn of(cell: CellId, reading: &CellReading) -> Self {
        let CellReading { certificate, summary, is_stale, .. } = *reading;
        let fresh_since = (!is_stale).then(Instant::now);
        Self {
            cell,
            certificate,
            summary,
            rows: Rows::default(),
            is_retained: false,
            is_cut_short: false,
            fresh_since,
        }
    }

    /// Requests that are sent together mostly get one height. If they do not, the error is [`Error::HeightExpired`].
    pub(crate) async fn take(
        pool: &ConnectionPool,
        client: &Client,
        cell: CellId,
        wanted: &[Wanted],
        must_retain: bool,
    ) -> Result<Self, Error> {
        let is_retained = must_retain
            || wanted.len() > REQUESTS_AT_ONCE * REQUEST_RANGES_MAX
            || wanted.iter().map(|it| it.least).sum::<u32>() > PAGE_ROWS_MAX;
        let min = Height::GENESIS;
        let at = if is_retained { ReadAt::Retained { min } } else { ReadAt::Newest { min } };
        let (first, others) = wanted.split_at(wanted.len().min(REQUEST_RANGES_MAX));
        let (now, later) = if is_retained { (&[][..], others) } else { (others, &[][..]) };
        let requests = [[with_row(cell, &[]), ranges(cell, first)].concat()].into_iter();
        let requests = requests.chain(now.chunks(READ_RANGES_MAX).map(|it| ranges(cell, it)));
        let mut readings =
            try_join_all(requests.map(|it| pool.query(Some(client), cell.subnet, at, it))).await?;

        let mut row = readings.remove(0);
        let (header, mut pages) = (row.certificate.header, row.pages.split_off(1));
        let mut snapshot = Self { is_retained, ..Self::of(cell, &CellReading::first_page(cell, row)?.0) };
        for reading in readings {
            pages.extend(reading.pages_of(header)?);
        }
        let unread = [snapshot.add(wanted, pages), later.into()].concat();
        snapshot.is_cut_short = !unread.is_empty();
        if is_retained { snapshot.extend(pool, unread).await } else { Ok(snapshot) }
    }

    pub(crate) async fn extend(
        mut self,
        pool: &ConnectionPool,
        mut unread: Vec<Wanted>,
    ) -> Result<Self, Error> {
        while !unread.is_empty() && self.rows.bytes() <= ROW_BYTES_MAX {
            if let Some(long) = unread.iter().position(|it| it.least > PAGE_ROWS_MAX) {
                self.walk(pool, unread.remove(long)).await?;
                continue;
            }
            let asked = Vec::from_iter(unread.drain(..unread.len().min(REQUESTS_AT_ONCE * READ_RANGES_MAX)));
            let ask = |wanted| pool.pages_at(self.certificate.header, ranges(self.cell, wanted));
            let pages = try_join_all(asked.chunks(READ_RANGES_MAX).map(ask)).await?;
            unread.extend(self.add(&asked, pages.into_iter().flatten()));
        }
        Ok(self)
    }

    /// Fetches a range up to its limit, since that takes few more round trips than its least, and saves runs.
    async fn walk(&mut self, pool: &ConnectionPool, wanted: Wanted) -> Result<(), Error> {
        let store = keys::cell_store(self.cell).len();
        let mut walk = Walk::new(self.certificate.header, ranges(self.cell, &[wanted]).remove(0));
        while self.rows.bytes() <= ROW_BYTES_MAX
            && let Some((KeyRange { start, end, limit }, page)) = walk.next(pool).await?
        {
            let rows = page.entries.iter().map(|(key, value)| (key[store..].to_vec(), value.to_vec()));
            let range = KeyRange { start: start[store..].into(), end: end[store..].into(), limit };
            self.rows.add(&range, rows.collect(), true);
        }
        Ok(())
    }

    /// Returns what is left of the ranges that have too few rows.
    fn add(&mut self, asked: &[Wanted], pages: impl IntoIterator<Item = Page>) -> Vec<Wanted> {
        let (store, mut unread) = (keys::cell_store(self.cell).len(), Vec::new());
        for (Wanted { range, least }, Page { entries, rest }) in asked.iter().zip(pages) {
            let count = entries.len() as u32;
            if rest.is_some() && count < *least {
                let mut range =
                    entries.last().map_or_else(|| range.clone(), |(key, _)| range.after(&key[store..]));
                range.limit.entries -= count;
                unread.push(Wanted { range, least: least - count });
            }
            let rows = entries.iter().map(|(key, value)| (key[store..].to_vec(), value.to_vec()));
            self.rows.add(range, rows.collect(), rest.is_none());
        }
        unread
    }

    pub(crate) fn circumstances(&self, client: &Client) -> Circumstances {
        let Header { time, height, .. } = self.certificate.header;
        Circumstances { caller: client.public(), time, height, seq: self.summary.seq }
    }

    pub(crate) fn answer(&self, verdict: Verdict, rounds: u32) -> Answer {
        let is_stale = self.fresh_since.is_none_or(|since| since.elapsed() >= STALE_AFTER);
        Answer { verdict, certificate: self.certificate, summary: self.summary, is_stale, rounds }
    }
}

fn ranges(cell: CellId, wanted: &[Wanted]) -> Vec<KeyRange> {
    let key = |key| keys::cell_data(cell, key);
    wanted
        .iter()
        .map(|Wanted { range, .. }| KeyRange {
            start: key(&range.start),
            end: key(&range.end),
            limit: range.limit,
        })
        .collect()
}
