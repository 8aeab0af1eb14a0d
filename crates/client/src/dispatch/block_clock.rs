//! An estimate of a subnet's present block time, by which old proofs are told from fresh ones.

use std::time::Duration;

use tess_protocol::Time;

/// Rule `fresh.window`. An idle subnet certifies every 1.5 s.
const AGE_MAX: Duration = Duration::from_secs(2);
/// Rule `fresh.asked`. A salt takes some time to reach a block, and that much of it makes no state look older.
const SALT_DELAY: Duration = Duration::from_secs(1);
/// The local clock may gain or lose one part in so many, as while NTP slews it.
const DRIFT_DIVISOR: u32 = 2000;

/// Bounds the present block time from both sides, and counts on by the local clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BlockClock {
    /// A certified time has passed, whoever brought the certificate. A trusted time counts as one.
    least: Option<Sample>,
    /// A block that holds a salt was made after the salt was drawn. To hold the answer back only raises this bound.
    most: Option<Sample>,
    is_trusted: bool,
    newest: Time,
}

/// A block time, and the local time from which it is counted on.
#[derive(Clone, Copy, Debug)]
struct Sample {
    local: Time,
    block: Time,
}

impl Sample {
    fn at(self, local: Time) -> Time {
        self.block + local.since(self.local) - self.local.since(local)
    }
}

impl BlockClock {
    /// Whether it has a trusted time or an answer. Certificates alone could all be old.
    pub(super) fn is_set(&self) -> bool {
        self.is_trusted || self.most.is_some()
    }

    pub(super) fn trust(&mut self, now: Time, time: Time) {
        (self.least, self.is_trusted) = (Some(Sample { local: now, block: time }), true);
    }

    /// Notes the block time of a verified certificate.
    pub(super) fn observe(&mut self, now: Time, block_time: Time) {
        self.newest = self.newest.max(block_time);
        if self.least.is_none_or(|least| least.at(now) <= block_time) {
            self.least = Some(Sample { local: now, block: block_time });
        }
    }

    /// Rule `fresh.asked`. Notes the block time of a certificate that is newer than a salt which was drawn at `asked`.
    pub(super) fn answered(&mut self, asked: Time, now: Time, block_time: Time) {
        self.observe(now, block_time);
        let (new, least) =
            (Sample { local: asked, block: block_time }, self.least.map_or(Time(0), |it| it.at(now)));
        let is_better = |old: &Sample| {
            (least..=new.at(now)).contains(&(old.at(now) + now.since(old.local) / DRIFT_DIVISOR))
        };
        self.most = self.most.filter(is_better).or(Some(new));
        // The trusted time was ahead, or block time has not kept up with the local clock.
        if least > new.at(now) {
            self.least = Some(Sample { local: now, block: block_time });
        }
    }

    /// The newest block time that has been observed.
    pub(super) fn newest(&self) -> Time {
        self.newest
    }

    /// The latest that the block time can be at the local time `at`.
    pub(crate) fn latest(&self, at: Time) -> Option<Time> {
        self.is_set().then(|| self.estimate(at, Duration::ZERO))
    }

    /// Whether a state of this block time may already have been old at the local time `at`.
    pub(super) fn is_stale(&self, at: Time, block_time: Time) -> bool {
        !self.is_set() || self.is_old(at, block_time)
    }

    /// Whether such a state is surely old by then. An answer about the time that came late makes the other bound far too high.
    pub(crate) fn has_aged(&self, at: Time, block_time: Time) -> bool {
        self.least.is_some_and(|least| least.at(at).since(block_time) > AGE_MAX)
    }

    /// As [`BlockClock::is_stale`], by what it has seen, even if it is not set.
    pub(super) fn is_old(&self, at: Time, block_time: Time) -> bool {
        self.estimate(at, SALT_DELAY).since(block_time) > AGE_MAX
    }

    fn estimate(&self, at: Time, salt_delay: Duration) -> Time {
        self.least.map(|it| it.at(at)).max(self.most.map(|it| it.at(at) - salt_delay)).unwrap_or_default()
    }
}
