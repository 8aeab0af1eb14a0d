//! What one connection waits to have proved.

use std::collections::{BTreeSet, VecDeque};

use tess_protocol::api::{ReadAt, Tag};
use tess_protocol::keys::KeyRange;

use super::ChunkId;
use super::subscriptions::Subscriptions;

/// About what an owed chunk, and a request or one of its ranges without their keys, take in memory.
pub(super) const CHUNK_MEMORY_BYTES: usize = 32;
const REQUEST_MEMORY_BYTES: usize = 192;
const RANGE_MEMORY_BYTES: usize = 96;

/// One connection's unanswered requests, and its standing in the fair queue.
#[derive(Default)]
pub(super) struct Backlog {
    pub(super) outcomes: BTreeSet<ChunkId>,
    pub(super) reads: VecDeque<PendingRead>,
    pub(super) subscriptions: Subscriptions,
    /// Of its reads, including those that wait elsewhere for a height or a time.
    pub(super) read_memory_bytes: usize,
    /// The virtual time up to which its past work is paid for.
    pub(super) next_start: u128,
    pub(super) place: Place,
    /// Whether it has been to the head of the queue before.
    pub(super) has_queued: bool,
    /// Reads and subscriptions take turns, so that neither starves the other.
    pub(super) last_served_read: bool,
}

/// Where a connection is in the fair queue.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Place {
    #[default]
    Idle,
    Queued,
    /// It has work, but its client has yet to read what it was sent.
    Blocked,
}

/// A read whose size and subnet have been checked.
pub(super) struct PendingRead {
    pub(super) tag: Tag,
    pub(super) at: ReadAt,
    pub(super) ranges: Vec<KeyRange>,
}

impl Backlog {
    pub(super) fn has_work(&self) -> bool {
        !self.outcomes.is_empty() || !self.reads.is_empty() || self.subscriptions.is_sweeping()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.outcomes.len() * CHUNK_MEMORY_BYTES + self.read_memory_bytes + self.subscriptions.memory_bytes()
    }
}

/// About what a read or a subscription with these ranges takes in memory.
pub(super) fn request_memory_bytes(ranges: &[KeyRange]) -> usize {
    let range_bytes = |range: &KeyRange| RANGE_MEMORY_BYTES + range.start.len() + range.end.len();
    REQUEST_MEMORY_BYTES + ranges.iter().map(range_bytes).sum::<usize>()
}
