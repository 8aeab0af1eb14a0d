//! Every wait of one kind, filed under the second in which it was due. Percentiles are exact.

use rayon::prelude::*;
use serde::Serialize;

const WINDOW_S: usize = 10;

/// Microseconds, up to 71 minutes. It is written as milliseconds, and as `null` if it is endless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "Option<f64>")]
pub struct Wait(u32);

impl Wait {
    pub const ENDLESS: Self = Self(u32::MAX);

    pub fn from_us(us: u64) -> Self {
        Self(us.min(u64::from(u32::MAX - 1)) as u32)
    }

    pub fn ms(self) -> Option<f64> {
        (self != Self::ENDLESS).then(|| f64::from(self.0) / 1e3)
    }
}

impl From<Wait> for Option<f64> {
    fn from(wait: Wait) -> Self {
        wait.ms()
    }
}

impl std::fmt::Display for Wait {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&self.ms().map_or("∞".to_owned(), |ms| format!("{ms:.0}")))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Spread {
    pub p50_ms: Wait,
    pub p99_ms: Wait,
    /// Windows start at every whole second, and end within the trace.
    pub worst_window_p99_ms: Wait,
    pub max_ms: Wait,
}

impl Spread {
    pub fn meets(&self, target_ms: u64) -> bool {
        self.worst_window_p99_ms <= Wait::from_us(target_ms * 1_000)
    }
}

#[derive(Default)]
pub struct Waits(Vec<Vec<Wait>>);

impl Waits {
    pub fn add(&mut self, due_us: u64, ended_us: Option<u64>) {
        let wait = ended_us.map_or(Wait::ENDLESS, |ended_us| Wait::from_us(ended_us.saturating_sub(due_us)));
        super::slot(&mut self.0, (due_us / 1_000_000) as usize).push(wait);
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (second, waits) in other.0.into_iter().enumerate() {
            super::slot(&mut self.0, second).extend(waits);
        }
    }

    pub(super) fn count(&self) -> u64 {
        self.0.iter().map(Vec::len).sum::<usize>() as u64
    }

    pub fn spread(&self) -> Spread {
        let mut all = self.0.concat();
        let windows = self.0.par_windows(WINDOW_S.min(self.0.len()).max(1));
        let worst = windows.filter_map(|window| percentile(&mut window.concat(), 99)).max();
        let [p50_ms, p99_ms, max_ms] =
            [50, 99, 100].map(|rank| percentile(&mut all, rank).unwrap_or_default());
        Spread { p50_ms, p99_ms, worst_window_p99_ms: worst.unwrap_or_default(), max_ms }
    }

    /// `None` for a second in which nothing was due.
    pub(super) fn each_second(&mut self, rank: usize) -> Vec<Option<Wait>> {
        self.0.iter_mut().map(|waits| percentile(waits, rank)).collect()
    }
}

/// The least wait that `rank` percent of them do not exceed.
fn percentile(waits: &mut [Wait], rank: usize) -> Option<Wait> {
    let index = (waits.len() * rank).div_ceil(100).checked_sub(1)?;
    Some(*waits.select_nth_unstable(index).1)
}
