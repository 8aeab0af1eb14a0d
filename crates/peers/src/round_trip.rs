//! A round-trip time, smoothed as in TCP (RFC 6298).

use std::time::Duration;

/// A timeout allows this much for the peer's own work, however steady the network is.
const PROCESSING: Duration = Duration::from_millis(10);

/// Timeouts double with each try, but stop growing here, so that the end of an outage is noticed soon.
const BACKOFF_MAX: Duration = Duration::from_secs(1);

/// `timeout`, doubled for each of the earlier `tries`.
pub fn backoff(timeout: Duration, tries: u32) -> Duration {
    timeout.saturating_mul(2u32.saturating_pow(tries)).min(timeout.max(BACKOFF_MAX))
}

/// A smoothed round-trip time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundTrip {
    /// The usual time from a question to its answer.
    pub mean: Duration,
    /// How far one round trip usually is from the mean.
    pub deviation: Duration,
}

impl Default for RoundTrip {
    /// What is assumed of a peer until it has been measured.
    fn default() -> Self {
        Self { mean: Duration::from_millis(30), deviation: Duration::from_millis(5) }
    }
}

impl RoundTrip {
    /// How long to wait for an answer before presuming that it will not come.
    pub fn timeout(self) -> Duration {
        self.mean + 4 * self.deviation + PROCESSING
    }

    /// How long to wait after so many earlier tries, for something that no one peer can be asked for.
    pub fn backoff(self, tries: u32) -> Duration {
        backoff(self.timeout(), tries)
    }

    /// Takes a question that was answered after `took`. `previous` is the sample before it.
    ///
    /// A sample counts for at most two timeouts, so one pause of many seconds teaches little. A network that stays
    /// slow is still learned quickly, because each such sample more than doubles the timeout.
    pub fn sample(&mut self, took: Duration, previous: Option<Duration>) {
        let sample = took.min(2 * self.timeout());
        self.deviation = (3 * self.deviation + sample.abs_diff(self.mean)) / 4;
        self.mean = (3 * self.mean + sample) / 4;
        // Long timers make samples rare, so smoothing would take many seconds to forget a slow spell that has ended.
        let recent = previous.unwrap_or(took).max(took).max(PROCESSING);
        if 6 * recent < self.timeout() {
            *self = Self { mean: recent, deviation: recent / 2 };
        }
    }
}
