//! Encoded messages that wait to go to one peer.

use std::collections::VecDeque;
use std::iter;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tess_protocol::limits::FRAME_BYTES_MAX;

/// What a place in a lane costs, so that a bound on bytes also bounds tiny messages.
const ENTRY_BYTES: usize = 64;

const LANE_BYTES_MAX: usize = 4 * FRAME_BYTES_MAX;

/// By now the replica has sent something newer, or been asked again.
const URGENT_LIFETIME: Duration = Duration::from_secs(2);
const BULK_LIFETIME: Duration = Duration::from_secs(10);

/// It outlives connections, and is bounded by dropping its oldest messages.
#[derive(Default)]
pub(super) struct SendQueue {
    pub(super) urgent: Lane,
    pub(super) bulk: Lane,
}

/// Messages with when they are due. First in, first out, even if a later one is due earlier.
#[derive(Default)]
pub(super) struct Lane {
    messages: VecDeque<(Instant, Bytes)>,
    bytes: usize,
}

impl SendQueue {
    pub(super) fn bytes(&self) -> usize {
        self.urgent.bytes + self.bulk.bytes
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        [&self.urgent, &self.bulk].into_iter().filter_map(|lane| Some(lane.messages.front()?.0)).min()
    }

    /// Returns how many older messages were dropped to make room.
    pub(super) fn push(&mut self, due: Instant, message: Bytes, is_bulk: bool) -> u64 {
        let lane = if is_bulk { &mut self.bulk } else { &mut self.urgent };
        lane.bytes += ENTRY_BYTES + message.len();
        lane.messages.push_back((due, message));
        iter::from_fn(|| (lane.bytes > LANE_BYTES_MAX).then(|| lane.pop())).count() as u64
    }

    /// Returns how many messages were dropped for having waited too long.
    pub(super) fn expire(&mut self, now: Instant) -> u64 {
        let expire =
            |lane: &mut Lane, lifetime| iter::from_fn(|| lane.pop_due(now - lifetime)).count() as u64;
        expire(&mut self.urgent, URGENT_LIFETIME) + expire(&mut self.bulk, BULK_LIFETIME)
    }
}

impl Lane {
    pub(super) fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub(super) fn pop_due(&mut self, by: Instant) -> Option<Bytes> {
        self.messages.front().filter(|(due, _)| *due <= by)?;
        self.pop()
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (_, message) = self.messages.pop_front()?;
        self.bytes -= ENTRY_BYTES + message.len();
        Some(message)
    }
}
