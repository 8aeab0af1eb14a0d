//! Following a part of a cell as it changes.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use tess_protocol::CellId;
use tess_protocol::keys::KeyRange;
use tokio::sync::watch;
use tokio::time::timeout_at;

use crate::cell::{CellReading, Keys, with_row};
use crate::dispatch::{Job, Subscriber};
use crate::{Answer, CancelOnDrop, Client, ConnectionPool, Error, Reading, clock};

/// Rule `fresh.silence`. An update is due every 2 s, and the rest allows for moving to another source.
const STALE_AFTER: Duration = Duration::from_secs(5);

/// The states of some keys of a cell, in order of height. Dropping it ends the subscription.
#[derive(Debug)]
pub struct CellSubscription {
    newest: watch::Receiver<(Result<CellReading, Error>, Instant)>,
    client: Client,
    pool: ConnectionPool,
    cell: CellId,
    ranges: Vec<KeyRange>,
    /// Whether the last update was dropped, because the client had seen a newer height.
    is_overtaken: bool,
    /// The read that stands in for that update, and when it was made.
    read: Option<(Answer<Reading>, Instant)>,
    /// The last reading that was returned as fresh, and when it arrived.
    fresh: Option<(CellReading, Instant)>,
    _cancel: CancelOnDrop,
}

impl CellSubscription {
    /// Waits for a proof that has not been returned yet, and returns the newest. One comes when the keys change, and
    /// every two seconds when they do not, so it may show no change. It is no older than anything that the client has
    /// seen so far.
    ///
    /// Silence is no proof that nothing has changed. After 5 s of it, the last reading is returned once more, marked as stale.
    /// That one alone may be older than what the client has seen.
    pub async fn next(&mut self) -> Result<CellReading, Error> {
        loop {
            let (reading, arrived) = match self.fresh.as_ref().map(|(_, since)| *since + STALE_AFTER) {
                Some(stale_at) => match timeout_at(clock::for_timers(stale_at), self.update()).await {
                    Ok(update) => update?,
                    Err(_) => {
                        let (last, _) = self.fresh.take().expect("its age set the timer");
                        return Ok(CellReading { is_stale: true, ..last });
                    }
                },
                None => self.update().await?,
            };
            // Rule `fresh.floor`. The client may have seen a newer height during the wait.
            self.is_overtaken = reading.certificate.header.height < self.client.seen(self.cell.subnet);
            if !self.is_overtaken {
                let is_stale = reading.is_stale || clock::now() - arrived >= STALE_AFTER;
                self.fresh = (!is_stale).then(|| (reading.clone(), arrived));
                return Ok(CellReading { is_stale, ..reading });
            }
        }
    }

    /// The next update, and when it arrived. A busy client may overtake every one, so a read stands in for one that was dropped.
    async fn update(&mut self) -> Result<(CellReading, Instant), Error> {
        let update = pin!(async {
            self.newest.changed().await.map_err(|_| Error::Closed)?;
            let (reading, arrived) = self.newest.borrow_and_update().clone();
            Ok((reading?, arrived))
        });
        if !self.is_overtaken {
            return update.await;
        }
        let read = self.read.get_or_insert_with(|| {
            (self.pool.read(Some(&self.client), self.cell.subnet, self.ranges.clone()), clock::now())
        });
        let (asked, first) = (read.1, select(&mut read.0, update).await);
        match first {
            Either::Left((reading, update)) => {
                self.read = None;
                let Ok(reading) = reading else { return update.await };
                Ok((in_one_page(self.cell, reading)?, asked))
            }
            Either::Right((update, _)) => update,
        }
    }
}

fn in_one_page(cell: CellId, reading: Reading) -> Result<CellReading, Error> {
    match CellReading::first_page(cell, reading)? {
        (reading, unread) if unread.is_empty() => Ok(reading),
        _ => Err(Error::TooManyKeys(cell)),
    }
}

impl ConnectionPool {
    /// Subscribes to up to seven sets of keys, which must fit in one page. Updates are at least `interval` apart.
    pub async fn subscribe_cell(
        &self,
        client: &Client,
        cell: CellId,
        keys: &[Keys<'_>],
        interval: Duration,
    ) -> Result<CellSubscription, Error> {
        // A subscription has no timeout, so this tells the caller if the subnet cannot be reached.
        client.see(cell.subnet, self.newest_certificate(cell.subnet).await?.header.height);
        let ((sender, newest), cancel) =
            (watch::channel((Err(Error::Closed), clock::now())), CancelOnDrop::default());
        let listener = move |update: Result<Reading, Error>| {
            let whole = update.and_then(|reading| in_one_page(cell, reading));
            _ = sender.send((whole, clock::now()));
        };
        let subscriber = Subscriber {
            client: Some(client.clone()),
            ranges: with_row(cell, keys),
            interval,
            cancel: cancel.token(),
            listener: Box::new(listener),
        };
        self.order(cell.subnet, Job::Subscribe(subscriber));
        Ok(CellSubscription {
            newest,
            client: client.clone(),
            pool: self.clone(),
            cell,
            ranges: with_row(cell, keys),
            is_overtaken: false,
            read: None,
            fresh: None,
            _cancel: cancel,
        })
    }
}
