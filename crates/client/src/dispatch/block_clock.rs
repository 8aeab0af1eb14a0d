//! An estimate of a subnet's present block time, by which old proofs are told from fresh ones.

use std::time::Duration;

use tess_protocol::Time;

/// How much older than the estimate a fresh proof may be. An idle subnet certifies every 1.5 s.
const AGE_MAX: Duration = Duration::from_secs(2);
/// Block time is within seconds of real time. Replicas that agree on a far older one have left the subnet, or it has stalled.
/// Neither makes blocks, so a chain that goes on growing for this long is believed all the same.
const SET_BACK_MAX: Duration = Duration::from_secs(60);

/// Counts on from certified block times by the local clock. A certified time has passed, whoever brought the
/// certificate, so a liar can neither raise the estimate nor lower it.
#[derive(Default)]
pub(super) struct BlockClock {
    /// The local time and the block time of the proof that was youngest when it arrived.
    youngest: Option<(Time, Time)>,
    newest: Time,
    /// The local time and the newest block time when a set-back was first refused, unless a fresh proof has come since.
    refused: Option<(Time, Time)>,
}

impl BlockClock {
    /// Notes the block time of a verified certificate.
    pub(super) fn observe(&mut self, now: Time, block_time: Time) {
        self.newest = self.newest.max(block_time);
        if !self.is_stale(now, block_time) {
            self.refused = None;
        }
        if self.estimate(now) <= block_time {
            self.youngest = Some((now, block_time));
        }
    }

    /// The newest block time that has been observed.
    pub(super) fn newest(&self) -> Time {
        self.newest
    }

    /// Whether a state of this block time was already old at the local time `at`.
    pub(super) fn is_stale(&self, at: Time, block_time: Time) -> bool {
        self.estimate(at).since(block_time) > AGE_MAX
    }

    /// Takes the newest block time for the present, because block time has not kept up with the local clock.
    pub(super) fn set_back(&mut self, now: Time, block_time: Time) {
        let newest = self.newest.max(block_time);
        let (then, newest_then) = *self.refused.get_or_insert((now, newest));
        let growth = now.since(then).min(newest.since(newest_then));
        if self.estimate(now).since(newest) <= SET_BACK_MAX || growth >= SET_BACK_MAX {
            (self.youngest, self.refused) = (Some((now, newest)), None);
        }
    }

    fn estimate(&self, at: Time) -> Time {
        self.youngest.map_or(Time(0), |(then, block_time)| block_time + at.since(then) - then.since(at))
    }
}
