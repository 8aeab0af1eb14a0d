//! Following a part of a cell as it changes.

use std::time::{Duration, Instant};

use tess_protocol::{CellId, SubnetId};
use tokio::sync::watch;
use tokio::time::timeout_at;

use crate::cell::{CellReading, Keys, with_row};
use crate::dispatch::{Job, Subscriber};
use crate::{CancelOnDrop, Client, ConnectionPool, Error, Reading, clock};

/// Rule `fresh.silence` of `docs/client-policy.md`. An update is due every 2 s, and the rest allows for moving to another source.
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(5);

/// The states of some keys of a cell, in order of height. Dropping it ends the subscription.
#[derive(Debug)]
pub struct CellSubscription {
    newest: watch::Receiver<(Result<CellReading, Error>, Instant)>,
    client: Client,
    subnet: SubnetId,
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
        let seen = self.client.seen(self.subnet);
        loop {
            let changed = self.newest.changed();
            let changed = match &self.fresh {
                Some((last, since)) => {
                    match timeout_at(clock::for_timers(*since + STALE_AFTER), changed).await {
                        Ok(changed) => changed,
                        Err(_) => {
                            let stale = CellReading { is_stale: true, ..last.clone() };
                            self.fresh = None;
                            return Ok(stale);
                        }
                    }
                }
                None => changed.await,
            };
            changed.map_err(|_| Error::Closed)?;
            let (reading, arrived) = self.newest.borrow_and_update().clone();
            let mut reading = reading?;
            if reading.certificate.header.height >= seen {
                reading.is_stale |= clock::now() - arrived >= STALE_AFTER;
                self.fresh = (!reading.is_stale).then(|| (reading.clone(), arrived));
                return Ok(reading);
            }
        }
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
        // Later updates are judged by the first, so that one must be recent.
        client.see(cell.subnet, self.newest_certificate(cell.subnet).await?.header.height);
        let ((sender, newest), cancel) =
            (watch::channel((Err(Error::Closed), clock::now())), CancelOnDrop::default());
        let listener = move |update: Result<Reading, Error>| {
            let whole = update.and_then(|reading| match CellReading::first_page(cell, reading)? {
                (reading, unread) if unread.is_empty() => Ok(reading),
                _ => Err(Error::TooManyKeys(cell)),
            });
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
            subnet: cell.subnet,
            fresh: None,
            _cancel: cancel,
        })
    }
}
