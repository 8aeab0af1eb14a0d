//! A session chooses between the nodes and the gateways once, when it opens. A bridge outlives that choice.

use std::future;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::time::sleep;

use crate::Globals;
use crate::session::Session;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// Returns once no subnet answers by the way that the session chose, and one does by the other way.
pub(super) async fn until_only_the_other_works(session: &Session, globals: &Globals) {
    if session.pool.network().gateways.is_empty() || globals.via_gateways {
        return future::pending().await;
    }
    loop {
        sleep(CHECK_INTERVAL).await;
        // The session is tried again at the end, since an outage of both ways may have ended in between.
        if !works(session).await
            && let Ok(other) = Session::open_to_look(globals).await
            && other.uses_gateways != session.uses_gateways
            && works(&other).await
            && !works(session).await
        {
            return;
        }
    }
}

async fn works(session: &Session) -> bool {
    let pool = session.pool.with_timeout(ANSWER_TIME_MAX);
    select_ok(pool.network().subnet_ids().map(|subnet| Box::pin(pool.newest_certificate(subnet))))
        .await
        .is_ok()
}
