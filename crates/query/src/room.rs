//! The bound on the rows that all of a querier's queries hold.
//!
//! While they hold little together, any may grow. Past that only a few may, each to its own limit. If all shared what is left,
//! each could come to wait for the others.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};

const SHARED_BYTES_MAX: usize = 256 << 20;
/// A query that holds no more never waits.
const SMALL_BYTES_MAX: usize = 2 << 20;
const GROWING_MAX: usize = 8;

pub(crate) struct Room {
    bytes: AtomicUsize,
    growing: Semaphore,
}

/// What one query holds.
pub(crate) struct Share<'a> {
    room: &'a Room,
    bytes: usize,
    permit: Option<SemaphorePermit<'a>>,
}

impl Default for Room {
    fn default() -> Self {
        Self { bytes: AtomicUsize::new(0), growing: Semaphore::new(GROWING_MAX) }
    }
}

impl Room {
    pub(crate) fn share(&self) -> Share<'_> {
        Share { room: self, bytes: 0, permit: None }
    }
}

impl Share<'_> {
    /// Notes what the query holds now, and waits until it may fetch more.
    pub(crate) async fn hold(&mut self, bytes: usize) {
        self.room.bytes.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Ordering::Relaxed);
        let all = bytes + self.room.bytes.fetch_add(bytes, Ordering::Relaxed);
        if all > SHARED_BYTES_MAX && bytes > SMALL_BYTES_MAX && self.permit.is_none() {
            self.permit = self.room.growing.acquire().await.ok();
        }
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.room.bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn queries_wait_only_once_they_hold_much_together_and_some_always_go_on() {
        let room = Room::default();
        let mut shares = Vec::from_iter((0..100).map(|_| room.share()));

        let going_on = shares.iter_mut().filter_map(|it| it.hold(4 << 20).now_or_never()).count();

        assert_eq!(going_on, 64 + GROWING_MAX);
        assert!(room.share().hold(1 << 20).now_or_never().is_some());
        drop(shares);
        assert!(room.share().hold(80 << 20).now_or_never().is_some());
    }
}
