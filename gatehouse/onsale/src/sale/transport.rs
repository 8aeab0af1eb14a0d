//! How a lane's events reach the network.

use std::time::Duration;

use futures_util::future::join_all;
use tess_client::{CellReading, Client, ConnectionPool, Error, Receipt};
use tess_protocol::{NodeId, NodeIndex, SignedCall, SubnetId, Time};

use crate::shop::{Shelf, Shop};

/// A bot's read is asked once, and forgotten after this.
const BOT_TIMEOUT: Duration = Duration::from_secs(10);

/// What is done with an answer.
pub(crate) trait Then<T>: FnOnce(Result<T, Error>) + Send + 'static {}

impl<T, F: FnOnce(Result<T, Error>) + Send + 'static> Then<T> for F {}

/// Carries users' requests. None of its methods waits.
pub(crate) trait Transport {
    fn client(&self, user: u32) -> &Client;

    /// Keeps trying until it has an answer.
    fn read(&self, user: u32, shelf: Shelf, done: impl Then<CellReading>);

    /// A bot's read, which is never retried.
    fn read_once(&self, user: u32, shelf: Shelf, done: impl Then<CellReading>);

    /// Keeps trying until it has the last verdict. A resend starts somewhere other than the original did.
    fn send(&self, user: u32, call: SignedCall, is_resend: bool, done: impl Then<Receipt>);

    /// A bot's or a forger's call, whose outcome is not awaited.
    fn send_once(&self, user: u32, call: SignedCall);
}

/// All users share one pool's sockets to the replicas, and what it has learned about them.
pub(super) struct Pooled<'a> {
    pub(super) shop: &'a Shop,
    pub(super) pool: ConnectionPool,
}

impl Pooled<'_> {
    /// Opens the sockets before the sale. The users have the shop's time, as a storefront does.
    pub(super) async fn connect(&self, subnet: SubnetId, timeout: Duration) {
        self.pool.trust_time(Time::default() + std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
        let pool = self.pool.with_timeout(timeout);
        let nodes = (0..self.shop.world.nodes).map(|index| NodeId { subnet, index: NodeIndex(index) });
        join_all(nodes.map(|node| pool.certificate(node, None))).await;
    }
}

impl Transport for Pooled<'_> {
    fn client(&self, user: u32) -> &Client {
        self.shop.user(user)
    }

    fn read(&self, user: u32, shelf: Shelf, done: impl Then<CellReading>) {
        self.pool.read_cell_then(self.client(user), shelf.cell, &shelf.keys(), done);
    }

    fn read_once(&self, user: u32, shelf: Shelf, done: impl Then<CellReading>) {
        let replica = NodeIndex(fastrand::u8(..self.shop.world.nodes));
        let (pool, client) = (self.pool.with_timeout(BOT_TIMEOUT), self.client(user).clone());
        tokio::spawn(
            async move { done(pool.read_cell_from(replica, &client, shelf.cell, &shelf.keys()).await) },
        );
    }

    fn send(&self, user: u32, call: SignedCall, is_resend: bool, done: impl Then<Receipt>) {
        if is_resend {
            self.pool.resend_then(self.client(user), call, done);
        } else {
            self.pool.send_then(self.client(user), call, done);
        }
    }

    fn send_once(&self, user: u32, call: SignedCall) {
        self.pool.send_once_as(self.client(user), call);
    }
}
