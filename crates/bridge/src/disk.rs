//! A disk may stop answering, as one on a network does. No request waits for it beyond the bridge's timeout.

use tess_session::Session;

/// `None` if the time ran out. Work that has been handed to another thread then goes on.
pub(super) async fn in_time<T>(session: &Session, work: impl Future<Output = T>) -> Option<T> {
    let limit = session.pool.timeout();
    let warn = |_: &_| tracing::warn!(target: "tess::bridge", "the disk has not answered for {limit:?}");
    tokio::time::timeout(limit, work).await.inspect_err(warn).ok()
}
