//! Waits, and their percentiles.

use std::collections::BTreeMap;

use serde::Serialize;

use super::summary::Summary;

/// Microseconds, up to 71 minutes. It is written as milliseconds, and as `null` if it is endless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "Option<f64>")]
pub struct Wait(pub(super) u32);

impl Wait {
    pub const ENDLESS: Self = Self(u32::MAX);

    pub fn from_us(us: u64) -> Self {
        Self(us.min(u64::from(u32::MAX - 1)) as u32)
    }

    pub(super) fn between(due_us: u64, ended_us: Option<u64>) -> Self {
        ended_us.map_or(Self::ENDLESS, |ended_us| Self::from_us(ended_us.saturating_sub(due_us)))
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

/// Waits that are few enough to hold in memory, filed under the second in which each was due.
#[derive(Default)]
pub struct Waits(BTreeMap<usize, Vec<Wait>>);

impl Waits {
    pub fn add(&mut self, due_us: u64, ended_us: Option<u64>) {
        self.0.entry((due_us / 1_000_000) as usize).or_default().push(Wait::between(due_us, ended_us));
    }

    pub fn spread(&self) -> Spread {
        let mut summary = Summary::default();
        self.0.iter().for_each(|(second, waits)| summary.add(*second, waits.clone()));
        self.0.values().for_each(|waits| summary.refine(waits));
        summary.spread()
    }
}
