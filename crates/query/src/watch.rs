//! Following a query's answer as it changes.

use std::time::Duration;

use tess_client::{CellReading, CellSubscription, Client, ConnectionPool, Keys};
use tess_execution::query::Wanted;
use tess_protocol::keys::KeyRange;
use tokio::time::timeout;

use crate::snapshot::{Snapshot, fits_in};
use crate::{Answer, Error, FRESH_ROUNDS_MAX, Querier, Query};

/// Rule `fresh.silence`.
const STALE_AFTER: Duration = Duration::from_secs(5);

/// It subscribes to the rows that the query has used, and runs it on each update. If those are too many it subscribes
/// only to the cell's row, and reads them again once the cell has run a message.
pub struct Watch {
    querier: Querier,
    pool: ConnectionPool,
    client: Client,
    query: Query,
    interval: Duration,
    subscription: Option<(CellSubscription, Vec<KeyRange>)>,
    /// Whether the rows have once been too large for one update.
    is_large: bool,
    last: Option<Answer>,
    /// The last answer's rows, while only the cell's row is subscribed to.
    held: Option<Snapshot>,
}

impl Querier {
    /// Updates are at least `interval` apart.
    pub fn watch(&self, pool: &ConnectionPool, client: &Client, query: Query, interval: Duration) -> Watch {
        let (querier, pool, client) = (self.clone(), pool.clone(), client.clone());
        Watch {
            querier,
            pool,
            client,
            query,
            interval,
            subscription: None,
            is_large: false,
            last: None,
            held: None,
        }
    }
}

impl Watch {
    /// The first answer, and then each that has another verdict or module. The query also runs every two seconds, since it may read the time.
    ///
    /// After 5 s without a proof, the last answer is returned once more, marked as stale. It may be called again after an error.
    pub async fn next(&mut self) -> Result<Answer, Error> {
        loop {
            let answer = match self.last.clone().filter(|last| !last.is_stale) {
                Some(last) => timeout(STALE_AFTER, self.update())
                    .await
                    .unwrap_or(Ok(Answer { is_stale: true, ..last }))?,
                None => self.update().await?,
            };
            let gist = |it: &Answer| (it.verdict.clone(), it.summary.module, it.is_stale);
            if self.last.replace(answer.clone()).is_none_or(|last| gist(&last) != gist(&answer)) {
                return Ok(answer);
            }
        }
    }

    async fn update(&mut self) -> Result<Answer, Error> {
        let mut fresh_rounds_max = FRESH_ROUNDS_MAX;
        if let Some(last) = self.last.clone() {
            let (subscription, ranges) = match self.subscription.take() {
                Some(subscription) => subscription,
                None => self.subscribe().await?,
            };
            match self.subscription.insert((subscription, ranges.clone())).0.next().await {
                Ok(reading) if reading.is_stale => return Ok(Answer { is_stale: true, ..last }),
                Ok(reading) if let Some(answer) = self.run_on(&reading, &ranges).await? => return Ok(answer),
                Ok(reading) if ranges.is_empty() && reading.summary.seq == last.summary.seq => {
                    if let Some(answer) = self.run_on_held().await? {
                        return Ok(answer);
                    }
                    // Only the rows of a kept height can be carried on.
                    fresh_rounds_max = 0;
                }
                Ok(_) => {}
                Err(tess_client::Error::TooManyKeys(_)) => self.is_large = true,
                Err(error) => {
                    self.subscription = None;
                    return Err(error.into());
                }
            }
        }
        self.held = None;
        let (answer, snapshot) =
            self.querier.ask(&self.pool, &self.client, &self.query, fresh_rounds_max).await?;
        let ranges = self.ranges();
        self.held = snapshot.filter(|_| ranges.is_empty());
        self.subscription.take_if(|(_, subscribed)| *subscribed != ranges);
        Ok(answer)
    }

    fn ranges(&self) -> Vec<KeyRange> {
        let fits = |used: &&Vec<Wanted>| !self.is_large && fits_in(1, used);
        self.querier
            .memory()
            .used
            .get(&self.query)
            .filter(fits)
            .into_iter()
            .flatten()
            .map(|it| it.range.clone())
            .collect()
    }

    async fn subscribe(&self) -> Result<(CellSubscription, Vec<KeyRange>), Error> {
        let ranges = self.ranges();
        let keys = Vec::from_iter(ranges.iter().map(|KeyRange { start, end, limit }| {
            (if limit.is_backwards { Keys::Last } else { Keys::First })(start, end, limit.entries)
        }));
        Ok((self.pool.subscribe_cell(&self.client, self.query.cell, &keys, self.interval).await?, ranges))
    }

    /// `None` unless the rows that are held still hold, and are all that the query needs.
    async fn run_on_held(&mut self) -> Result<Option<Answer>, Error> {
        let Self { querier, pool, client, query, held, .. } = self;
        // A run that is dropped takes the rows with it.
        let Some(mut snapshot) = held.take() else { return Ok(None) };
        if !snapshot.carry_on(pool, client).await {
            return Ok(None);
        }
        client.see(query.cell.subnet, snapshot.header().height);
        let ending = querier.run_on(pool, client, query, &mut snapshot).await?;
        Ok(ending.and_then(Result::ok).map(|verdict| held.insert(snapshot).answer(pool, verdict, 0)))
    }

    /// `None` if the query now needs other rows.
    async fn run_on(&self, reading: &CellReading, ranges: &[KeyRange]) -> Result<Option<Answer>, Error> {
        let Self { querier, pool, client, query, .. } = self;
        let mut snapshot = Snapshot::of(query.cell, reading);
        // The ranges do not overlap.
        for range in ranges {
            let inside = reading
                .entries
                .iter()
                .filter(|(key, _)| (&range.start[..]..&range.end[..]).contains(&&key[..]));
            let rows = Vec::from_iter(inside.map(|(key, value)| (key.to_vec(), value.to_vec())));
            let is_whole = rows.len() < range.limit.entries as usize;
            snapshot.rows.add(range, rows, is_whole);
        }
        let ending = querier.run_on(pool, client, query, &mut snapshot).await?;
        Ok(ending.and_then(Result::ok).map(|verdict| snapshot.answer(pool, verdict, 0)))
    }
}
