//! Fetching ranges of one cell, all at one height.

use futures_util::future::try_join_all;
use tess_client::{
    Attempt, CellReading, Client, ConnectionPool, Error, Page, Reading, RecentAncestry, Walk, with_row,
};
use tess_execution::query::{Circumstances, ROW_BYTES_MAX, Rows, Wanted};
use tess_protocol::api::ReadAt;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::{CellId, Header, Height, Verdict};

use crate::Answer;
use crate::room::{Room, Share};

/// One range of a request is left for the cell's row.
const REQUEST_RANGES_MAX: usize = READ_RANGES_MAX - 1;
pub(crate) const REQUESTS_AT_ONCE: usize = 8;
/// More rows than this seldom fit in one page.
const PAGE_ROWS_MAX: u32 = 2_000;
/// No more is fetched on a guess. It leaves room beside all that a query may need.
const HELD_BYTES_MAX: usize = ROW_BYTES_MAX + (16 << 20);

/// The rows of one cell that have been proven at one height.
pub(crate) struct Snapshot {
    cell: CellId,
    /// Without entries.
    pub(crate) row: CellReading,
    pub(crate) rows: Rows,
    /// That of the row's height, once the snapshot has been carried on.
    ancestry: Option<RecentAncestry>,
}

/// Fetches more rows for a snapshot whose height a source keeps.
pub(crate) struct Fetcher<'a> {
    attempt: &'a Attempt,
    share: Share<'a>,
}

impl<'a> Fetcher<'a> {
    pub(crate) fn new(attempt: &'a Attempt, room: &'a Room) -> Self {
        Self { attempt, share: room.share() }
    }

    pub(crate) async fn take(&mut self, cell: CellId, wanted: &[Wanted]) -> Result<Snapshot, Error> {
        let (first, later) = wanted.split_at(wanted.len().min(REQUEST_RANGES_MAX));
        let reading = self.attempt.first_page([with_row(cell, &[]), ranges(cell, first)].concat()).await?;
        let (mut snapshot, pages) = Snapshot::of_first_page(cell, reading)?;
        let unread = [snapshot.add(first, pages), later.into()].concat();
        self.extend(&mut snapshot, unread).await?;
        Ok(snapshot)
    }

    /// The first range is the one that a run has surely needed. So it gets a page even if the others have taken all the room.
    pub(crate) async fn extend(&mut self, snapshot: &mut Snapshot, wanted: Vec<Wanted>) -> Result<(), Error> {
        let first = wanted.first().cloned();
        let (long, mut short): (Vec<_>, Vec<_>) = wanted.into_iter().partition(|it| it.least > PAGE_ROWS_MAX);
        while !short.is_empty() && self.has_room(snapshot).await {
            let asked = Vec::from_iter(short.drain(..short.len().min(REQUESTS_AT_ONCE * READ_RANGES_MAX)));
            short.extend(self.fetch(snapshot, &asked).await?);
        }
        for wanted in long {
            self.walk(snapshot, wanted).await?;
        }
        if !self.has_room(snapshot).await {
            self.fetch(snapshot, first.as_slice()).await?;
        }
        Ok(())
    }

    async fn fetch(&self, snapshot: &mut Snapshot, asked: &[Wanted]) -> Result<Vec<Wanted>, Error> {
        let ask = |wanted| self.attempt.pages_at(snapshot.header(), ranges(snapshot.cell, wanted));
        let pages = try_join_all(asked.chunks(READ_RANGES_MAX).map(ask)).await?;
        Ok(snapshot.add(asked, pages.into_iter().flatten()))
    }

    /// Fetches a range up to its limit, since that takes few more round trips than its least, and saves runs.
    async fn walk(&mut self, snapshot: &mut Snapshot, wanted: Wanted) -> Result<(), Error> {
        let store = keys::cell_store(snapshot.cell).len();
        let mut walk = Walk::new(snapshot.header(), ranges(snapshot.cell, &[wanted]).remove(0));
        while self.has_room(snapshot).await
            && let Some((KeyRange { start, end, limit }, page)) = walk.next(self.attempt).await?
        {
            let rows = page.entries.iter().map(|(key, value)| (key[store..].to_vec(), value.to_vec()));
            let range = KeyRange { start: start[store..].into(), end: end[store..].into(), limit };
            snapshot.rows.add(&range, rows.collect(), true);
        }
        Ok(())
    }

    async fn has_room(&mut self, snapshot: &Snapshot) -> bool {
        self.attempt.apart(self.share.hold(snapshot.rows.bytes())).await;
        snapshot.rows.bytes() <= HELD_BYTES_MAX
    }
}

/// Whether requests that are sent together are likely to bring all of it.
pub(crate) fn fits_in(requests: usize, wanted: &[Wanted]) -> bool {
    wanted.len() <= requests * REQUEST_RANGES_MAX
        && wanted.iter().map(|it| u64::from(it.least)).sum::<u64>() <= PAGE_ROWS_MAX.into()
}

impl Snapshot {
    /// It has no rows yet.
    pub(crate) fn of(cell: CellId, reading: &CellReading) -> Self {
        Self {
            cell,
            row: CellReading { entries: Vec::new(), ..*reading },
            rows: Rows::default(),
            ancestry: None,
        }
    }

    /// With the pages that follow the cell's row.
    fn of_first_page(cell: CellId, mut reading: Reading) -> Result<(Self, Vec<Page>), Error> {
        let pages = reading.pages.split_off(1);
        Ok((Self::of(cell, &CellReading::first_page(cell, reading)?.0), pages))
    }

    /// Reads a page of each range at the newest height, and tells whether that was enough. Requests that are sent together
    /// mostly get one height. If they do not, the error is [`Error::HeightExpired`].
    pub(crate) async fn newest(
        pool: &ConnectionPool,
        client: &Client,
        cell: CellId,
        wanted: &[Wanted],
    ) -> Result<(Self, bool), Error> {
        let (first, others) = wanted.split_at(wanted.len().min(REQUEST_RANGES_MAX));
        let requests = [[with_row(cell, &[]), ranges(cell, first)].concat()].into_iter();
        let requests = requests.chain(others.chunks(READ_RANGES_MAX).map(|it| ranges(cell, it)));
        let at = ReadAt::Newest { min: Height::GENESIS };
        let mut readings =
            try_join_all(requests.map(|it| pool.query(Some(client), cell.subnet, at, it))).await?;

        let (mut snapshot, mut pages) = Self::of_first_page(cell, readings.remove(0))?;
        for reading in readings {
            pages.extend(reading.pages_of(snapshot.header())?);
        }
        let is_enough = snapshot.add(wanted, pages).is_empty();
        Ok((snapshot, is_enough))
    }

    pub(crate) fn header(&self) -> Header {
        self.row.certificate.header
    }

    /// Rule `paging.carry-on`. Returns whether the rows hold at the newest height, which is then the snapshot's.
    pub(crate) async fn carry_on(&mut self, pool: &ConnectionPool, client: &Client) -> bool {
        pool.carry_on(client, self.cell, &mut self.row, &mut self.ancestry).await
    }

    /// Takes back a [`Self::carry_on`].
    pub(crate) fn go_back_to(&mut self, row: CellReading) {
        (self.row, self.ancestry) = (row, None);
    }

    /// Whether it was fresh when it came, and is no longer.
    pub(crate) fn has_aged(&self, pool: &ConnectionPool) -> bool {
        !self.row.is_stale && pool.has_aged(&self.header())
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
        let Header { time, height, .. } = self.header();
        Circumstances { caller: client.public(), time, height, seq: self.row.summary.seq }
    }

    pub(crate) fn answer(&self, pool: &ConnectionPool, verdict: Verdict, rounds: u32) -> Answer {
        let CellReading { certificate, summary, is_stale, .. } = self.row;
        Answer { verdict, certificate, summary, is_stale: is_stale || self.has_aged(pool), rounds }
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
