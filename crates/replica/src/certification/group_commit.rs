//! **`headers.group-commit`.** On a slow disk, a header and a vote share a sync.
//!
//! A block's header is computed within moments of the vote for the next block. The log has one worker, so whichever of the two
//! came second would otherwise wait for two syncs.
//!
//! While syncs take 250 ms or more, a header waits to share the next vote's sync, and a vote waits for a
//! header that is about to come. Once the disk is free, the header waits for a sixteenth of a sync at most,
//! and the vote for a quarter, or 250 ms. Pruning waits for the next sync, and makes none of its own.

use std::time::Duration;

use tess_protocol::{Height, Time};

use crate::job::LogTask;

/// Quicker syncs wait for nothing.
const SLOW_SYNC: Duration = Duration::from_millis(250);
/// Each waits for one part in so many of a sync. A header's wait can delay its node's next vote, and so the peers' next headers,
/// which their votes must outwait.
const VOTE_WAIT_PARTS: u32 = 4;
const HEADER_WAIT_PARTS: u32 = 16;
/// Longer syncs lead to no longer waits.
const SYNC_TIME_MAX: Duration = Duration::from_secs(1);

/// Decides when the syncs of votes and headers go to the log worker. Nothing leaves before its sync, so a wait cannot affect safety.
#[derive(Default)]
pub(crate) struct GroupCommit {
    held: Vec<LogTask>,
    held_until: Option<Time>,
    /// How many of the log's bytes must be reported written before the last sync that was asked for is done.
    syncing_bytes: usize,
    /// The notarized height at the last sync of a vote, which took the vote to finalize it.
    finalizing: Height,
}

/// What a poll has come to.
#[derive(Clone, Copy)]
pub(crate) struct SyncConditions {
    pub(crate) sync_time: Duration,
    pub(crate) notarized: Height,
    pub(crate) executed: Height,
    /// A maker's next vote must wait for its peers' syncs, so it is not near.
    pub(crate) has_made_block: bool,
}

impl GroupCommit {
    pub(crate) fn hold(&mut self, sync: LogTask) {
        self.held.push(sync);
    }

    /// The log worker has been asked for a sync, behind so many bytes in all.
    pub(crate) fn asked(&mut self, unwritten_bytes: usize) {
        self.syncing_bytes = unwritten_bytes;
    }

    pub(crate) fn written(&mut self, bytes: usize) {
        self.syncing_bytes = self.syncing_bytes.saturating_sub(bytes);
    }

    pub(crate) fn deadline(&self) -> Time {
        self.held_until.unwrap_or(Time::NEVER)
    }

    /// The syncs to ask for now.
    pub(crate) fn take_due(&mut self, now: Time, conditions: SyncConditions) -> Vec<LogTask> {
        let SyncConditions { sync_time, notarized, executed, has_made_block } = conditions;
        let has_vote = self.held.iter().any(|it| matches!(it, LogTask::Sync(_)));
        let has_header = self.held.iter().any(|it| matches!(it, LogTask::SyncHeader(_)));
        let is_syncing = self.syncing_bytes > 0;
        let expects_header = !is_syncing && self.finalizing == executed.next();
        let lacks_partner = if has_vote {
            !has_header && expects_header
        } else {
            has_header && (is_syncing || !has_made_block)
        };
        // The wait begins when the disk is free, since it is the end of a sync that leads to the next vote.
        let until =
            now + sync_time.min(SYNC_TIME_MAX) / if has_vote { VOTE_WAIT_PARTS } else { HEADER_WAIT_PARTS };
        if sync_time >= SLOW_SYNC
            && lacks_partner
            && (is_syncing || now < *self.held_until.get_or_insert(until))
        {
            return Vec::new();
        }
        if has_vote {
            self.finalizing = notarized;
        }
        self.held_until = None;
        std::mem::take(&mut self.held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const START: Time = Time(1_000_000_000);
    const HEADER: LogTask = LogTask::SyncHeader(Height(2));
    const SLOW: SyncConditions = SyncConditions {
        sync_time: Duration::from_millis(800),
        notarized: Height(2),
        executed: Height(1),
        has_made_block: false,
    };
    const EXECUTED: SyncConditions = SyncConditions { executed: Height(2), ..SLOW };

    fn vote() -> LogTask {
        LogTask::Sync(Default::default())
    }

    /// Returns how many syncs go to the worker together.
    fn ask(group: &mut GroupCommit, ms: u32, sync: LogTask, conditions: SyncConditions) -> usize {
        group.hold(sync);
        group.take_due(START + ms * MS, conditions).len()
    }

    /// The vote to finalize height 2 is being synced.
    fn finalizing() -> GroupCommit {
        let mut group = GroupCommit::default();
        assert_eq!(ask(&mut group, 0, vote(), SLOW), 1);
        group.asked(100);
        group
    }

    /// Bug 1324.
    #[test]
    fn a_header_and_a_vote_share_a_slow_sync_whichever_comes_first() {
        for (first, conditions, second) in [(vote(), SLOW, HEADER), (HEADER, EXECUTED, vote())] {
            let mut group = finalizing();
            group.written(100);

            assert_eq!(ask(&mut group, 810, first, conditions), 0);
            assert_eq!(ask(&mut group, 850, second, EXECUTED), 2);
        }
    }

    #[test]
    fn a_lone_header_waits_for_a_sixteenth_of_a_sync_once_the_disk_is_free() {
        let mut group = finalizing();
        group.asked(200);
        group.written(100);
        assert_eq!(ask(&mut group, 10, HEADER, EXECUTED), 0);
        assert_eq!(group.deadline(), Time::NEVER, "a second sync is under way");

        group.written(100);

        assert_eq!(group.take_due(START + 800 * MS, EXECUTED).len(), 0);
        assert_eq!(group.deadline(), START + 850 * MS);
        assert_eq!(group.take_due(group.deadline(), EXECUTED).len(), 1);
        assert_eq!(group.deadline(), Time::NEVER);
    }

    #[test]
    fn nothing_waits_on_a_quick_disk() {
        for sync in [vote(), HEADER] {
            let mut group = finalizing();
            group.written(100);

            assert_eq!(ask(&mut group, 10, sync, SyncConditions { sync_time: 10 * MS, ..SLOW }), 1);
        }
    }
}
