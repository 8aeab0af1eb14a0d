//! Makes a thread work in bursts.
//!
//! Each client sends a message now and then. Waking for every one costs more than handling it, and leaves the
//! processor's caches cold. So the thread sleeps between bursts, and polls its sockets once for all that has come.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::{self, LocalOptions, LocalRuntime};
use tokio::sync::Notify;
use tokio::time::timeout;

/// Starts a burst at most once in each period, and the periods of pacers with one epoch begin together. After a lull the
/// first message is handled at once.
pub(crate) struct Pacer {
    epoch: Instant,
    period: Duration,
    burst_began: Mutex<Instant>,
    waiters: AtomicUsize,
    idle: Notify,
}

impl Pacer {
    pub(crate) fn new(epoch: Instant, period: Duration) -> Self {
        Self {
            epoch,
            period,
            burst_began: Mutex::new(epoch),
            waiters: AtomicUsize::new(0),
            idle: Notify::new(),
        }
    }

    /// A runtime for the calling thread, which this paces.
    pub(crate) fn runtime(self: &Arc<Self>) -> io::Result<LocalRuntime> {
        let (mut builder, pacer) = (runtime::Builder::new_current_thread(), self.clone());
        builder.enable_all().on_thread_park(move || pacer.on_idle()).build_local(LocalOptions::default())
    }

    /// Waits until every other task has done its part of this burst, or for half a period if they never have.
    pub(crate) async fn others_have_run(&self) {
        let idle = self.idle.notified();
        self.waiters.fetch_add(1, Ordering::Relaxed);
        _ = timeout(self.period / 2, idle).await;
        self.waiters.fetch_sub(1, Ordering::Relaxed);
    }

    /// The runtime calls this when it has no task to run. It may block the thread, which is its purpose.
    fn on_idle(&self) {
        if self.waiters.load(Ordering::Relaxed) > 0 {
            return self.idle.notify_waiters();
        }
        let mut burst_began = self.burst_began.lock().expect("nothing panics while holding this");
        let into_period =
            (*burst_began - self.epoch).as_nanos().checked_rem(self.period.as_nanos()).unwrap_or(0);
        let rest = self.period - Duration::from_nanos(into_period as u64);
        tess_server::sleep_between_bursts(rest.saturating_sub(burst_began.elapsed()), self.period);
        *burst_began = Instant::now();
    }
}
