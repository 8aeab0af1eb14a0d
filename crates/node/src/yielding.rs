//! Rule `catch-up.yields`. How a worker leaves the processors to others.
//!
//! It cannot lower its priority, since only a privileged process may raise that again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use crate::cpu_time::CpuTimer;

/// A worker rests for this many times as long as it has waited for a processor. On a machine of its own that is nothing.
const REST_PER_WAIT: u32 = 2;
/// A rest ends this soon after the node has stopped yielding.
const REST_STEP: Duration = Duration::from_millis(20);
const REST_MAX: Duration = Duration::from_secs(1);

/// Belongs to one worker's thread.
pub(crate) struct Yielder {
    is_yielding: Arc<AtomicBool>,
    timer: Option<CpuTimer>,
}

impl Yielder {
    pub(crate) fn new(is_yielding: Arc<AtomicBool>) -> Self {
        Self { is_yielding, timer: None }
    }

    /// To be called between jobs.
    pub(crate) fn rest(&mut self) {
        let is_yielding = || self.is_yielding.load(Ordering::Relaxed);
        if !is_yielding() {
            return self.timer = None;
        }
        let waited = self.timer.get_or_insert_with(CpuTimer::new).take().unwrap_or_default().waiting;
        let mut rest = (waited * REST_PER_WAIT).min(REST_MAX);
        while !rest.is_zero() && is_yielding() {
            thread::sleep(rest.min(REST_STEP));
            rest = rest.saturating_sub(REST_STEP);
        }
    }
}
