//! What a pool has seen of each server that it asks, for its owner's metrics and log.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tess_protocol::SubnetId;

use crate::Invalid;

/// One replica, or one gateway as a source for one subnet.
#[derive(Debug)]
pub struct SourceState {
    pub subnet: SubnetId,
    pub address: String,
    is_unreachable: AtomicBool,
    lies: AtomicU64,
}

impl SourceState {
    pub(crate) fn new(subnet: SubnetId, address: &str) -> Self {
        Self { subnet, address: address.into(), is_unreachable: false.into(), lies: 0.into() }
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
        if self.is_unreachable.swap(false, Relaxed) {
            tracing::info!(subnet = self.subnet.0, address = self.address, "an upstream answers again");
        }
    }

    pub(crate) fn failed(&self, reason: &str) {
        if !self.is_unreachable.swap(true, Relaxed) {
            tracing::warn!(
                subnet = self.subnet.0,
                address = self.address,
                "cannot reach an upstream: {reason}"
            );
        }
    }

    /// The first lie is logged, and then ever fewer.
    pub(crate) fn lied(&self, invalid: &Invalid) {
        let lies = self.lies.fetch_add(1, Relaxed) + 1;
        if lies.is_power_of_two() {
            tracing::warn!(
                subnet = self.subnet.0,
                address = self.address,
                lies,
                "an upstream has lied: {invalid}"
            );
        }
    }
}
