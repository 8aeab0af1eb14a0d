//! **`clients.bursts`.** While CPU is short, the thread that serves clients works in bursts.
//!
//! A frame often has only a few requests, and waking for it costs more than answering them. So when the thread runs out of work, it
//! sleeps until an eighth of the slack (`time.stretch`) has passed since its last burst began, and 4 ms at most. Without slack, or
//! after a lull, it answers at once.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock;

/// The period, and when the last burst began.
pub(super) struct Bursts(Mutex<(Duration, Instant)>);

impl Bursts {
    pub(super) fn new() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }

    pub(super) fn set_period(&self, period: Duration) {
        lock(&self.0).0 = period;
    }

    /// The runtime calls this when it has no task to run.
    pub(super) fn on_idle(&self) {
        let (period, began) = &mut *lock(&self.0);
        if !period.is_zero() {
            let rest = period.saturating_sub(began.elapsed());
            if !rest.is_zero() {
                tess_server::sleep_between_bursts(rest, *period);
            }
            *began = Instant::now();
        }
    }
}
