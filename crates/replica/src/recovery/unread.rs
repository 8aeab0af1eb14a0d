//! **`disk.retry`.** What the disk has failed to read is tried again until the replica serves.
//!
//! A node that cannot read its log, a manifest or a root at its start leaves those files alone. It only takes
//! its peers' reports until it has enough (`start.unreadable`), and then repairs itself. Until it serves, it
//! tries a failed read again each second, and starts again if that works. Failed reads of batches are simply
//! repeated.
//!
//! **`disk.repaired`.** Once the rest of its disk holds all that it must remember (`start.repaired`), a node
//! names each unreadable range of its log in an empty file, `repaired-SEGMENT-START-END`, which is removed
//! with the segment. Later starts take those ranges for garbled, and never append there. A new checkpoint
//! removes an unreadable manifest or root. The node serves only after both.

use std::time::Duration;

use tess_disk::Unread;
use tess_protocol::Time;

use crate::job::{LogTask, Task};
use crate::outbox::Outbox;

/// From the end of one try to the start of the next, since a bad sector can take long to fail.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The read that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Read {
    LogAtStart,
    CheckpointAtStart,
    /// Rule `disk.scrub`.
    Batches,
}

/// Has the failed reads tried again, one at a time and in turn.
#[derive(Default)]
pub(crate) struct ReadRetries {
    failed: Vec<(Read, Unread)>,
    turn: usize,
    due: Time,
    is_reading: bool,
    is_marking: bool,
}

impl ReadRetries {
    /// Replaces what is known of this read.
    pub(crate) fn set(&mut self, now: Time, read: Read, unread: Vec<Unread>) {
        unread.iter().for_each(|unread| tracing::warn!("{unread}"));
        self.forget(read);
        self.failed.extend(unread.into_iter().map(|unread| (read, unread)));
        self.due = now + RETRY_INTERVAL;
    }

    pub(crate) fn forget(&mut self, read: Read) {
        self.failed.retain(|(failed, _)| *failed != read);
    }

    pub(crate) fn forget_all(&mut self) {
        self.failed.clear();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.failed.is_empty()
    }

    pub(crate) fn has(&self, read: Read) -> bool {
        self.failed.iter().any(|(failed, _)| *failed == read)
    }

    /// Rule `disk.repaired`. To be called while the rest of the disk would bring back all that the replica must remember.
    pub(crate) fn mark_log_repaired(&mut self, out: &mut Outbox) {
        if self.has(Read::LogAtStart) && !std::mem::replace(&mut self.is_marking, true) {
            out.log(LogTask::MarkRepaired);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.is_empty() || self.is_reading { Time::NEVER } else { self.due }
    }

    pub(crate) fn poll(&mut self, now: Time, out: &mut Outbox) {
        if now >= self.deadline() {
            let (read, unread) = self.failed[self.turn % self.failed.len()].clone();
            (self.turn, self.is_reading) = (self.turn + 1, true);
            out.work(Task::RetryRead(read, unread));
        }
    }

    pub(crate) fn retried(&mut self, now: Time, read: Read, is_readable: bool, out: &mut Outbox) {
        (self.due, self.is_reading) = (now + RETRY_INTERVAL, false);
        if !is_readable || !self.has(read) {
            return;
        }
        self.forget(read);
        match read {
            Read::Batches => out.log(LogTask::ReadBatches),
            // Only a start can take up votes and checkpoints.
            Read::LogAtStart | Read::CheckpointAtStart => {
                tracing::warn!("what could not be read at the start can be read now; starting again");
                out.restart()
            }
        }
    }
}
