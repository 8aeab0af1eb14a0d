//! What a pool has seen of each server that it asks, for its owner's metrics and log.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use tess_protocol::{ApiAddress, SubnetId};

use crate::Invalid;
use crate::members::Seat;

/// One replica, or one gateway as a source for one subnet.
#[derive(Debug)]
pub struct SourceState {
    pub subnet: SubnetId,
    place: Place,
    failures: AtomicUsize,
    has_answered: AtomicBool,
    is_unreachable: AtomicBool,
    lies: AtomicU64,
}

#[derive(Debug)]
pub(crate) enum Place {
    Gateway(String),
    Replica(Box<Seat>),
}

impl SourceState {
    pub(crate) fn new(subnet: SubnetId, place: Place) -> Self {
        let (failures, has_answered, is_unreachable, lies) = Default::default();
        Self { subnet, place, failures, has_answered, is_unreachable, lies }
    }

    /// Where it is dialled. A member with two addresses is tried at the other after each failure.
    pub fn address(&self) -> String {
        match &self.place {
            Place::Gateway(address) => address.clone(),
            Place::Replica(seat) => {
                let mut addresses = seat.addresses();
                addresses.swap_remove(self.failures.load(Relaxed) % addresses.len())
            }
        }
    }

    /// Returns once whoever is at this address is no longer the source.
    pub(crate) async fn has_left(&self, address: &String) {
        match &self.place {
            Place::Gateway(_) => std::future::pending().await,
            Place::Replica(seat) => seat.has_left(address).await,
        }
    }

    pub(crate) fn has_answered(&self) -> bool {
        self.has_answered.load(Relaxed)
    }

    /// An address that cannot be parsed stays as it is, and its dial then fails with its name.
    pub(crate) fn socket_url(&self, address: &str) -> String {
        let url = ApiAddress::parse(address).map_or_else(|_| address.into(), |it| it.websocket_url());
        if let Place::Gateway(_) = self.place { format!("{url}?subnet={}", self.subnet) } else { url }
    }

    /// Whether the last dial failed, or the last connection broke. A source that has not been dialled is not unreachable.
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Relaxed)
    }

    /// How many of its answers have failed verification.
    pub fn lies(&self) -> u64 {
        self.lies.load(Relaxed)
    }

    /// An answer counts, and a handshake does not, or a source that hangs up at once would fill the log.
    pub(crate) fn answered(&self) {
        self.has_answered.store(true, Relaxed);
        if self.is_unreachable.swap(false, Relaxed) {
            tracing::info!(subnet = self.subnet.0, address = self.address(), "an upstream answers again");
        }
    }

    pub(crate) fn failed(&self, reason: &str) {
        if !self.is_unreachable.swap(true, Relaxed) {
            tracing::warn!(
                subnet = self.subnet.0,
                address = self.address(),
                "cannot reach an upstream: {reason}"
            );
        }
        self.failures.fetch_add(1, Relaxed);
        self.doubt_seat();
    }

    /// Has the pool look up whether this replica is still a member.
    pub(crate) fn doubt_seat(&self) {
        if let Place::Replica(seat) = &self.place {
            seat.failures.notify_one();
        }
    }

    /// The first lie is logged, and then ever fewer.
    pub(crate) fn lied(&self, invalid: &Invalid) {
        let lies = self.lies.fetch_add(1, Relaxed) + 1;
        if lies.is_power_of_two() {
            tracing::warn!(
                subnet = self.subnet.0,
                address = self.address(),
                lies,
                "an upstream has lied: {invalid}"
            );
        }
    }
}
