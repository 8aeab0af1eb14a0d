//! Following a part of a cell as it changes.

use std::time::Duration;

use tess_protocol::{CellId, SubnetId};
use tokio::sync::watch;

use crate::cell::{CellReading, Keys, with_row};
use crate::dispatch::{Job, Subscriber};
use crate::{CancelOnDrop, Client, ConnectionPool, Error, Reading};

/// The states of some keys of a cell, in order of height. Dropping it ends the subscription.
#[derive(Debug)]
pub struct CellSubscription {
    newest: watch::Receiver<Result<CellReading, Error>>,
    client: Client,
    subnet: SubnetId,
    _cancel: CancelOnDrop,
}

impl CellSubscription {
    /// Waits for a proof that has not been returned yet, and returns the newest. One comes when the keys change, and
    /// every two seconds when they do not, so it may show no change. It is no older than anything that the client has
    /// seen so far.
    pub async fn next(&mut self) -> Result<CellReading, Error> {
        let seen = self.client.seen(self.subnet);
        loop {
            self.newest.changed().await.map_err(|_| Error::Closed)?;
            let reading = self.newest.borrow_and_update().clone()?;
            if reading.certificate.header.height >= seen {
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
        let ((sender, newest), cancel) = (watch::channel(Err(Error::Closed)), CancelOnDrop::default());
        let listener = move |update: Result<Reading, Error>| {
            let whole = update.and_then(|reading| match CellReading::first_page(cell, reading)? {
                (reading, unread) if unread.is_empty() => Ok(reading),
                _ => Err(Error::TooManyKeys(cell)),
            });
            _ = sender.send(whole);
        };
        let subscriber = Subscriber {
            client: Some(client.clone()),
            ranges: with_row(cell, keys),
            interval,
            cancel: cancel.token(),
            listener: Box::new(listener),
        };
        self.order(cell.subnet, Job::Subscribe(subscriber));
        Ok(CellSubscription { newest, client: client.clone(), subnet: cell.subnet, _cancel: cancel })
    }
}
