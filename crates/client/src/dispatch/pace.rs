//! How long to wait for a replica, learned from the answers of the others.

use std::collections::VecDeque;
use std::time::Duration;

use tess_protocol::Time;

const MEDIAN_MIN: Duration = Duration::from_millis(1);
const MEDIAN_MAX: Duration = Duration::from_secs(3);

/// The waits for one kind of request.
pub(super) struct Pace {
    median: Duration,
    slack: Duration,
    /// The serial number of the latest request to have been answered.
    answered: Lagged<u64>,
}

impl Pace {
    pub(super) fn new(median: Duration, slack: Duration) -> Self {
        Self { median, slack, answered: Lagged::new(slack) }
    }

    /// A median, because up to a third of the waits may be of a liar's choosing.
    pub(super) fn record(&mut self, now: Time, sent: Time, serial: u64) {
        let step = self.median / 128;
        let median = if now.since(sent) > self.median { self.median + step } else { self.median - step };
        self.median = median.clamp(MEDIAN_MIN, MEDIAN_MAX);
        self.answered.raise(now, serial);
    }

    /// Waits that are long are also far apart, so the margin grows with the median once that is large.
    pub(super) fn patience(&self) -> Duration {
        self.median + self.slack.max(self.median / 3)
    }

    /// Whether a request made after this one was answered a while ago. If so the subnet is working, and a request
    /// that is still unanswered is with the wrong replica. If not, asking more replicas would only add to the load.
    pub(super) fn has_overtaken(&mut self, now: Time, serial: u64) -> bool {
        self.answered.get(now) > serial
    }

    /// When that will be so, if a later request has been answered just now.
    pub(super) fn overtakes_at(&self, serial: u64) -> Option<Time> {
        let Lagged { settled, recent, .. } = &self.answered;
        let (due, _) = recent.get(recent.partition_point(|(_, answered)| *answered <= serial))?;
        (*settled <= serial).then_some(*due)
    }
}

/// A rising value, as it was a fixed while ago.
pub(super) struct Lagged<T> {
    lag: Duration,
    settled: T,
    recent: VecDeque<(Time, T)>,
}

impl<T: Copy + Default + Ord> Lagged<T> {
    pub(super) fn new(lag: Duration) -> Self {
        Self { lag, settled: T::default(), recent: VecDeque::new() }
    }

    pub(super) fn raise(&mut self, at: Time, value: T) {
        self.get(at);
        if value > self.recent.back().map_or(self.settled, |(_, newest)| *newest) {
            self.recent.push_back((at + self.lag, value));
        }
    }

    pub(super) fn get(&mut self, now: Time) -> T {
        while let Some((_, value)) = self.recent.pop_front_if(|(due, _)| *due <= now) {
            self.settled = value;
        }
        self.settled
    }
}

/// Keeps wide hedges to a share of recent traffic, whatever the timers say.
#[derive(Default)]
pub(super) struct Budget {
    asked: u32,
    spent: u32,
    halved: Time,
}

impl Budget {
    const HALF_LIFE: Duration = Duration::from_secs(2);
    /// What a client with hardly any traffic may still spend.
    const ALLOWANCE: u32 = 64;

    pub(super) fn earn(&mut self, now: Time) {
        let half_lives = now.since(self.halved).as_secs() / Self::HALF_LIFE.as_secs();
        if half_lives > 0 {
            let shift = half_lives.min(31);
            *self = Self { asked: self.asked >> shift, spent: self.spent >> shift, halved: now };
        }
        self.asked += 1;
    }

    pub(super) fn try_spend(&mut self, copies: usize) -> bool {
        let affordable = self.spent < self.asked / 2 + Self::ALLOWANCE;
        if affordable {
            self.spent += copies as u32;
        }
        affordable
    }
}
