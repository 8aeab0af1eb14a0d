//! Makes the gateway's thread work in bursts.
//!
//! Each client sends a message now and then. Waking for every one costs more than handling it, and leaves the
//! processor's caches cold. So the thread sleeps between bursts, and polls its sockets once for all that has come.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::time::timeout;

/// Starts a burst at most once in `linger`. After a lull the first message is handled at once.
pub(crate) struct Pacer {
    linger: Duration,
    burst_began: Mutex<Instant>,
    is_awaited: AtomicBool,
    idle: Notify,
}

impl Pacer {
    pub(crate) fn new(linger: Duration) -> Self {
        Self {
            linger,
            burst_began: Mutex::new(Instant::now()),
            is_awaited: AtomicBool::new(false),
            idle: Notify::new(),
        }
    }

    /// Waits until every other task has done its part of this burst, or for `linger` if they never have.
    pub(crate) async fn others_have_run(&self) {
        let idle = self.idle.notified();
        self.is_awaited.store(true, Ordering::Relaxed);
        _ = timeout(self.linger, idle).await;
        self.is_awaited.store(false, Ordering::Relaxed);
    }

    /// To be called by the runtime when it has no task to run. It may block the thread, which is its purpose.
    pub(crate) fn on_idle(&self) {
        if self.is_awaited.swap(false, Ordering::Relaxed) {
            return self.idle.notify_waiters();
        }
        let mut burst_began = self.burst_began.lock().expect("nothing panics while holding this");
        tess_server::sleep_between_bursts(self.linger.saturating_sub(burst_began.elapsed()));
        *burst_began = Instant::now();
    }
}
