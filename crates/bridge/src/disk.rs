//! A disk may stop answering, as one on a network does. No request waits for it beyond the bridge's timeout.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tess_session::Session;
use tokio::sync::watch;
use tokio::time::sleep;

const PULSE_INTERVAL: Duration = Duration::from_millis(250);

/// The bridge's own thread makes short reads of the store and the keyring. This shows another thread when one of those hangs.
#[derive(Clone, Default)]
pub(super) struct Pulse(Arc<AtomicBool>);

impl Pulse {
    /// Runs on the bridge's own thread.
    pub(super) async fn beat(self) {
        loop {
            self.0.store(true, Ordering::Relaxed);
            sleep(PULSE_INTERVAL).await;
        }
    }

    /// Says whether there has been no beat for `limit`. It counts its own looks, so a pause of the whole process is no hang.
    pub(super) async fn watch(self, limit: Duration, is_hung: watch::Sender<bool>) {
        let mut silence = Duration::ZERO;
        loop {
            sleep(PULSE_INTERVAL).await;
            silence =
                if self.0.swap(false, Ordering::Relaxed) { Duration::ZERO } else { silence + PULSE_INTERVAL };
            let is_over = silence > limit;
            if is_hung.send_if_modified(|it| std::mem::replace(it, is_over) != is_over) && is_over {
                tracing::warn!(target: "tess::bridge", "the disk has not answered a read for {limit:?}");
            }
        }
    }
}

/// `None` if the time ran out. Work that has been handed to another thread then goes on.
pub(super) async fn in_time<T>(session: &Session, work: impl Future<Output = T>) -> Option<T> {
    let limit = session.pool.timeout();
    let warn = |_: &_| tracing::warn!(target: "tess::bridge", "the disk has not answered for {limit:?}");
    tokio::time::timeout(limit, work).await.inspect_err(warn).ok()
}
