//! Encoded messages waiting for their time and their turn.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::Notify;

use crate::clock::Clock;

/// What a place in the queue costs, so that a bound on bytes also bounds tiny messages.
const ENTRY_BYTES: usize = 64;

/// First in, first out, even if a later message is due earlier. Its owner bounds it.
#[derive(Default)]
pub(crate) struct Queue {
    messages: RefCell<VecDeque<(Instant, Bytes)>>,
    bytes: Cell<usize>,
    filled: Notify,
}

impl Queue {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.messages.borrow().is_empty()
    }

    pub(crate) fn push(&self, due: Instant, message: Bytes) {
        if self.is_empty() {
            self.filled.notify_waiters();
        }
        self.bytes.update(|bytes| bytes + ENTRY_BYTES + message.len());
        self.messages.borrow_mut().push_back((due, message));
    }

    pub(crate) fn pop(&self) -> Option<Bytes> {
        let (_, message) = self.messages.borrow_mut().pop_front()?;
        self.bytes.update(|bytes| bytes - ENTRY_BYTES - message.len());
        Some(message)
    }

    pub(crate) fn pop_due(&self, by: Instant) -> Option<Bytes> {
        self.first_due().filter(|&due| due <= by).and_then(|_| self.pop())
    }

    /// Waits until the first message is due.
    pub(crate) async fn ready(&self, clock: &Clock) {
        loop {
            match self.first_due() {
                Some(due) => return clock.sleep_until(due).await,
                None => self.filled.notified().await,
            }
        }
    }

    fn first_due(&self) -> Option<Instant> {
        self.messages.borrow().front().map(|&(due, _)| due)
    }
}
