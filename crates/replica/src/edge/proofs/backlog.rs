//! What one connection waits to have proved.

use std::collections::{BTreeSet, VecDeque};

use tess_protocol::api::{ReadAt, Rejection, Response, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, Time};

use super::ChunkId;
use super::subscriptions::Subscriptions;

/// About what an owed chunk, and a request or one of its ranges without their keys, take in memory.
const CHUNK_MEMORY_BYTES: usize = 32;
const REQUEST_MEMORY_BYTES: usize = 192;
const RANGE_MEMORY_BYTES: usize = 96;
const STALLED_READS_MAX: usize = 8;

/// One connection's unanswered requests, and its standing in the fair queue.
#[derive(Default)]
pub(super) struct Backlog {
    pub(super) outcomes: BTreeSet<ChunkId>,
    pub(super) reads: VecDeque<PendingRead>,
    /// Reads that wait for a height to be certified or retained, each with the time at which it stops waiting.
    deferred: VecDeque<(Time, PendingRead)>,
    /// Reads of cold rows that have found no room with the pool.
    stalled: VecDeque<PendingRead>,
    /// Of `reads`, `deferred` and `stalled`.
    read_memory_bytes: usize,
    pub(super) subscriptions: Subscriptions,
    pub(super) place: Place,
    /// How much of its memory is charged to its account.
    pub(super) charged_bytes: usize,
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
    /// The digest of its reader's address.
    pub(super) reader: u16,
    pub(super) ranges: Vec<KeyRange>,
}

impl Backlog {
    pub(super) fn has_work(&self) -> bool {
        !self.outcomes.is_empty() || self.has_read() || self.subscriptions.is_sweeping()
    }

    /// With a time, the read waits until then, unless its height comes sooner.
    pub(super) fn push_read(&mut self, read: PendingRead, until: Option<Time>) {
        self.read_memory_bytes += request_memory_bytes(&read.ranges);
        match until {
            Some(until) => self.deferred.push_back((until, read)),
            None => self.reads.push_back(read),
        }
    }

    /// Sets a read aside until [`Backlog::resume`].
    pub(super) fn stall(&mut self, read: PendingRead) {
        self.read_memory_bytes += request_memory_bytes(&read.ranges);
        self.stalled.push_back(read);
    }

    pub(super) fn resume(&mut self) {
        self.stalled.drain(..).rev().for_each(|read| self.reads.push_front(read));
    }

    /// Reads of warm rows pass those that are stalled, but only a few, since each of those is tried again at every resumption.
    pub(super) fn has_read(&self) -> bool {
        !self.reads.is_empty() && self.stalled.len() < STALLED_READS_MAX
    }

    pub(super) fn pop_read(&mut self) -> Option<PendingRead> {
        let read = if self.has_read() { self.reads.pop_front() } else { None };
        read.inspect(|read| self.read_memory_bytes -= request_memory_bytes(&read.ranges))
    }

    /// When to call [`Backlog::on_timer`]. It is `None` if it need not hear of new heights either.
    pub(super) fn timer(&self) -> Option<Time> {
        let sweep = (self.subscriptions.len() > 0).then(|| self.subscriptions.timer().unwrap_or(Time::NEVER));
        sweep.into_iter().chain(self.deferred.front().map(|(until, _)| *until)).min()
    }

    pub(super) fn on_timer(&mut self, now: Time) {
        while let Some((_, read)) = self.deferred.pop_front_if(|(until, _)| *until <= now) {
            self.reads.push_back(read);
        }
        if self.subscriptions.timer().is_some_and(|at| at <= now) {
            self.subscriptions.start_sweep();
        }
    }

    pub(super) fn on_progress(&mut self, certified: Height) {
        for (until, read) in std::mem::take(&mut self.deferred) {
            if height_min(read.at) <= certified {
                self.reads.push_back(read);
            } else {
                self.deferred.push_back((until, read));
            }
        }
        self.subscriptions.start_sweep();
    }

    /// Gives up an eighth of whichever takes most memory, its reads or its subscriptions, and returns their refusals.
    /// It returns `None` if its outcomes take more than either, since those cannot be refused.
    pub(super) fn shed(&mut self) -> Option<Vec<Response>> {
        let (reads, subscriptions) = (self.read_memory_bytes, self.subscriptions.memory_bytes());
        if self.outcomes.len() * CHUNK_MEMORY_BYTES > reads.max(subscriptions) {
            return None;
        } else if subscriptions > reads {
            let refuse = |tag| Response::Update(tag, Err(Rejection::Overloaded));
            return Some(
                self.subscriptions.remove_largest(subscriptions / 8).into_iter().map(refuse).collect(),
            );
        }
        let mut refusals = Vec::new();
        while self.read_memory_bytes > reads / 8 * 7
            && let Some(read) = self
                .deferred
                .pop_back()
                .map(|(_, read)| read)
                .or_else(|| self.reads.pop_back())
                .or_else(|| self.stalled.pop_back())
        {
            self.read_memory_bytes -= request_memory_bytes(&read.ranges);
            refusals.push(Response::Read(read.tag, Err(Rejection::Overloaded)));
        }
        Some(refusals)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.outcomes.len() * CHUNK_MEMORY_BYTES + self.read_memory_bytes + self.subscriptions.memory_bytes()
    }
}

/// The height that must be certified before a read can be answered.
pub(super) fn height_min(at: ReadAt) -> Height {
    match at {
        ReadAt::Newest { min } | ReadAt::Retained { min } | ReadAt::AnyAge { min } => min,
        ReadAt::Exactly(_) => Height::GENESIS,
    }
}

/// About what a read or a subscription with these ranges takes in memory.
pub(super) fn request_memory_bytes(ranges: &[KeyRange]) -> usize {
    let range_bytes = |range: &KeyRange| RANGE_MEMORY_BYTES + range.start.len() + range.end.len();
    REQUEST_MEMORY_BYTES + ranges.iter().map(range_bytes).sum::<usize>()
}
