use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Microseconds since the start of the trace, and 0 until then.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    pub start_unix_us: u64,
}

impl Clock {
    /// `None` if that moment has passed.
    pub(crate) fn starting_at(start: SystemTime) -> Option<Self> {
        let ahead = start.duration_since(SystemTime::now()).ok()?;
        let start_unix_us = start.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64;
        Some(Self { start: Instant::now() + ahead, start_unix_us })
    }

    pub fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn instant(&self, at_us: u64) -> Instant {
        self.start + Duration::from_micros(at_us)
    }

    pub async fn until(&self, at_us: u64) {
        tokio::time::sleep_until(self.instant(at_us).into()).await;
    }
}
