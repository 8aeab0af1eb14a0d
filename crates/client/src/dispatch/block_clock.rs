//! An estimate of a subnet's present block time, by which old proofs are told from fresh ones.

use std::time::Duration;

use tess_protocol::Time;

/// How much older than the estimate a fresh proof may be. An idle subnet certifies every 1.5 s.
const AGE_MAX: Duration = Duration::from_secs(2);
/// Block time is within seconds of real time. Replicas that agree on a far older one have left the subnet, or it has stalled.
const SET_BACK_MAX: Duration = Duration::from_secs(60);

/// Counts on from certified block times by the local clock. A certified time has passed, whoever brought the
/// certificate, so a liar can neither raise the estimate nor lower it.
#[derive(Default)]
pub(super) struct BlockClock {
    /// The local time and the block time of the proof that was youngest when it arrived.
    youngest: Option<(Time, Time)>,
    newest: Time,
}

impl BlockClock {
    /// Notes the block time of a verified certificate.
    pub(super) fn observe(&mut self, now: Time, block_time: Time) {
        self.newest = self.newest.max(block_time);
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
    pub(super) fn set_back(&mut self, now: Time) {
        if self.estimate(now).since(self.newest) <= SET_BACK_MAX {
            self.youngest = Some((now, self.newest));
        }
    }

    fn estimate(&self, at: Time) -> Time {
        self.youngest.map_or(Time(0), |(then, block_time)| block_time + at.since(then) - then.since(at))
    }
}
