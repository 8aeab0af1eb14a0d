//! One subnet against etcd. `docs/reference/benchmarks.md` says what is held equal, and what is not.
//!
//! A *step* offers a [`Load`] to a new cluster and yields a [`Step`]. A [`Search`] picks the rates.

mod cores;
pub mod etcd;
mod load;
mod search;
pub mod subnet;

use std::time::Duration;

pub use cores::Cores;
use gatehouse_onsale::report::{Wait, Waits};
pub use load::{Hold, Load};
pub use search::Search;
use serde::Serialize;

pub const MEMBERS: u8 = 13;
const P99_US_MAX: u64 = 500_000;

/// What one rate came to, after the warm-up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Step {
    /// Offered, and so also answered if the step passed.
    pub calls_per_s: u32,
    pub p50_ms: Wait,
    pub p99_ms: Wait,
    pub cpu_us_per_call_per_node: f64,
    /// Used by all the members together.
    pub cores: f64,
    /// The 99th percentile of the part of a wait that the driver caused by sending late.
    pub driver_lateness_ms: Wait,
    pub taken_percent: f64,
}

/// What became of one hold. Times are from the start of the step.
struct Fate {
    due_us: u64,
    sent_us: u64,
    /// When, and whether the seat was had.
    answer: Option<(u64, bool)>,
}

impl Step {
    /// `cpu` is what the members used over [`Load::measured_us`].
    fn of(load: Load, fates: impl IntoIterator<Item = Fate>, cpu: Duration) -> Self {
        let (mut waits, mut lateness, mut calls, mut taken) = (Waits::default(), Waits::default(), 0.0, 0.0);
        for fate in fates.into_iter().filter(|fate| load.measured_us().contains(&fate.due_us)) {
            waits.add(fate.due_us, fate.answer.map(|(at_us, _)| at_us));
            lateness.add(fate.due_us, Some(fate.sent_us));
            calls += 1.0;
            taken += f64::from(matches!(fate.answer, Some((_, false))));
        }
        let waits = waits.spread();
        Self {
            calls_per_s: load.calls_per_s,
            p50_ms: waits.p50_ms,
            p99_ms: waits.p99_ms,
            cpu_us_per_call_per_node: cpu.as_secs_f64() * 1e6 / calls / f64::from(MEMBERS),
            cores: cpu.as_secs_f64() / f64::from(load.seconds),
            driver_lateness_ms: lateness.spread().p99_ms,
            taken_percent: 100.0 * taken / calls,
        }
    }

    pub fn passed(&self) -> bool {
        self.p99_ms <= Wait::from_us(P99_US_MAX)
    }
}
