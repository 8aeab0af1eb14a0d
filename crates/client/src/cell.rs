//! Reads of one cell's store, whole however many pages they take.

use std::time::Instant;

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use tess_protocol::api::Rejection;
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::{CellId, Certificate, Malformed, NodeId, NodeIndex};

use crate::{Answer, Client, ConnectionPool, Error, Reading};

/// Some keys of a cell's own store.
#[derive(Clone, Copy, Debug)]
pub enum Keys<'a> {
    One(&'a [u8]),
    /// The empty prefix gives the whole store.
    Prefix(&'a [u8]),
    /// From the first up to, but not including, the second.
    Between(&'a [u8], &'a [u8]),
}

/// A cell as it was at the certificate's height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellReading {
    pub certificate: Certificate,
    pub summary: CellSummary,
    /// Every entry among the keys asked for, in the order asked. The keys are the cell's own.
    pub entries: Vec<(Bytes, Bytes)>,
}

impl CellReading {
    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.entries.iter().find(|(found, _)| found == key).map(|(_, value)| value)
    }
}

impl ConnectionPool {
    /// Reads up to seven sets of keys, and the cell's summary with them.
    pub fn read_cell(&self, client: &Client, cell: CellId, keys: &[Keys]) -> Answer<CellReading> {
        let (done, answer) = Answer::pair();
        self.read_cell_then(client, cell, keys, done);
        answer
    }

    pub fn read_cell_then(
        &self,
        client: &Client,
        cell: CellId,
        keys: &[Keys],
        done: impl FnOnce(Result<CellReading, Error>) + Send + 'static,
    ) {
        let reader = Reader::new(self, client, cell, keys, done);
        let ranges = reader.with_row(reader.asked.iter().cloned());
        reader.turn_page(self, ranges);
    }

    /// The same from one replica, which is asked once for each page.
    pub async fn read_cell_from(
        &self,
        index: NodeIndex,
        client: &Client,
        cell: CellId,
        keys: &[Keys<'_>],
    ) -> Result<CellReading, Error> {
        let (node, mut reader) =
            (NodeId { subnet: cell.subnet, index }, Reader::new(self, client, cell, keys, drop));
        let mut ranges = reader.with_row(reader.asked.iter().cloned());
        loop {
            let reading = self.read_from(node, client.seen(cell.subnet), ranges).await?;
            let at = reading.certificate.header.height;
            if !client.see(cell.subnet, at) {
                return Err(Error::Declined(node, Rejection::Stale { at, seen: client.seen(cell.subnet) }));
            }
            match reader.absorb(reading)? {
                Progress::Whole(reading) => return Ok(reading),
                Progress::More(rest) => ranges = rest,
            }
        }
    }
}

impl Keys<'_> {
    fn range(self, cell: CellId) -> KeyRange {
        let key = |key| keys::cell_data(cell, key);
        match self {
            Self::One(one) => KeyRange::only(key(one)),
            Self::Prefix(prefix) => KeyRange::under(key(prefix)),
            Self::Between(start, end) => KeyRange { start: key(start), end: key(end) },
        }
    }
}

/// Pages may come from different heights. They still make one picture if the cell ran no message in between, which
/// its summary shows; if it did, the reader starts again.
struct Reader<F> {
    pool: ConnectionPool,
    client: Client,
    cell: CellId,
    started: Instant,
    asked: Vec<KeyRange>,
    so_far: Option<CellReading>,
    done: F,
}

enum Progress {
    Whole(CellReading),
    More(Vec<KeyRange>),
}

impl<F: FnOnce(Result<CellReading, Error>) + Send + 'static> Reader<F> {
    fn new(pool: &ConnectionPool, client: &Client, cell: CellId, keys: &[Keys], done: F) -> Self {
        let (pool, client) = (pool.clone(), client.clone());
        let asked = keys.iter().map(|keys| keys.range(cell)).collect();
        Self { pool, client, cell, started: Instant::now(), asked, so_far: None, done }
    }

    fn turn_page(mut self, pool: &ConnectionPool, ranges: Vec<KeyRange>) {
        let client = self.client.clone();
        pool.read_then(Some(&client), self.cell.subnet, ranges, move |reading| {
            match reading.and_then(|reading| self.absorb(reading)) {
                Ok(Progress::Whole(reading)) => (self.done)(Ok(reading)),
                Ok(Progress::More(ranges)) => {
                    let time_left = self.pool.timeout().saturating_sub(self.started.elapsed());
                    let pool = self.pool.with_timeout(time_left);
                    self.turn_page(&pool, ranges);
                }
                Err(error) => (self.done)(Err(error)),
            }
        });
    }

    fn absorb(&mut self, Reading { certificate, pages }: Reading) -> Result<Progress, Error> {
        let mut pages = pages.into_iter();
        // A verified reading shows something before it breaks off, so an empty first page proves an absence.
        let Some((_, row)) = pages.next().and_then(|page| page.entries.into_iter().next()) else {
            return Err(Error::UnknownCell { cell: self.cell, height: certificate.header.height });
        };
        let summary = summary_of(&row)?;
        let mut entries = match self.so_far.take() {
            None => Vec::new(),
            Some(so_far) if so_far.summary == summary => so_far.entries,
            Some(_) if self.started.elapsed() > self.pool.timeout() / 2 => {
                return Err(Error::KeptChanging(self.cell));
            }
            Some(_) => return Ok(Progress::More(self.with_row(self.asked.iter().cloned()))),
        };

        let prefix_len = keys::cell_data(self.cell, &[]).len();
        while let Some(page) = pages.next() {
            entries.extend(page.entries.into_iter().map(|(mut key, value)| {
                key.advance(prefix_len);
                (key, value)
            }));
            if let Some(rest) = page.rest {
                self.so_far = Some(CellReading { certificate, summary, entries });
                let untouched = self.asked[self.asked.len() - pages.len()..].iter().cloned();
                return Ok(Progress::More(self.with_row([rest].into_iter().chain(untouched))));
            }
        }
        Ok(Progress::Whole(CellReading { certificate, summary, entries }))
    }

    fn with_row(&self, ranges: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
        [KeyRange::only(keys::cell(self.cell))].into_iter().chain(ranges).collect()
    }
}

pub(crate) fn summary_of(mut row: &[u8]) -> Result<CellSummary, Malformed> {
    CellSummary::deserialize(&mut row).map_err(|error| Malformed(format!("a cell's row: {error}")))
}
