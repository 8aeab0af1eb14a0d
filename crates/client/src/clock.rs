//! A monotonic clock that goes on while the machine is suspended. The system's usual one does not, so a state that is judged
//! by that would still seem fresh after a sleep of any length.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

static FIRST_READINGS: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), since_boot()));
static SUSPENDED_MS: AtomicU64 = AtomicU64::new(0);

/// Ahead of [`Instant::now`] by the time for which the machine has been suspended since the first call.
pub fn now() -> Instant {
    let (first, first_since_boot) = *FIRST_READINGS;
    // In this order, a thread that is held up between the two readings takes that for no suspension.
    let (passed, now) = (since_boot() - first_since_boot, Instant::now());
    let seen_ms = passed.saturating_sub(now - first).as_millis() as u64;
    let mut suspended_ms = SUSPENDED_MS.load(Ordering::Relaxed);
    if seen_ms > suspended_ms {
        suspended_ms = SUSPENDED_MS.fetch_max(seen_ms, Ordering::Relaxed).max(seen_ms);
    }
    now + Duration::from_millis(suspended_ms)
}

/// What the timers' clock will read when [`now`] reaches `due`, unless the machine is suspended first.
pub fn for_timers(due: Instant) -> tokio::time::Instant {
    due.checked_sub(Duration::from_millis(SUSPENDED_MS.load(Ordering::Relaxed))).unwrap_or(due).into()
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
