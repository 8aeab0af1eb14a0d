//! A session chooses between the nodes and the gateways once, when it opens. A bridge outlives that choice.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::select_ok;
use tess_client::{ConnectionPool, Upstream};
use tess_session::{Session, Settings};
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// Stands for whichever of two sessions works: one by the nodes, and one by the gateways. They share their client and verifier.
pub(super) struct Sessions {
    /// There is only one if there is no choice.
    all: Vec<Session>,
    in_use: Cell<usize>,
}

impl Sessions {
    pub(super) async fn open(settings: &Settings) -> Result<Self> {
        let mut all = vec![Session::open(settings).await?];
        let Session { pool, client, uses_gateways, .. } = &all[0];
        if !pool.network().gateways.is_empty() && !settings.via_gateways {
            let upstream = if *uses_gateways { Upstream::AllReplicas } else { Upstream::ListedGateways };
            let pool = ConnectionPool::with_upstream(pool.verifier().clone(), &upstream, Default::default())
                .with_timeout(pool.timeout());
            // With this flag it dials nothing.
            let mut other = Session::open(&Settings { via_gateways: true, ..settings.clone() }).await?;
            (other.pool, other.client, other.uses_gateways) = (pool, client.clone(), !uses_gateways);
            all.push(other);
        }
        Ok(Self { all, in_use: Cell::new(0) })
    }

    /// Changes to the other session whenever no subnet answers by this one, and one does by that.
    pub(super) async fn fail_over(self: Rc<Self>) {
        while let Some(other) = self.all.get(1 - self.in_use.get()) {
            sleep(CHECK_INTERVAL).await;
            // This one is tried again at the end, since an outage of both may have ended in between.
            if !works(&self).await && works(other).await && !works(&self).await {
                let way = if other.uses_gateways { "gateways" } else { "nodes" };
                tracing::warn!(target: "tess::bridge::upstream", "only the {way} answer, so the bridge uses them from now on");
                self.in_use.update(|index| 1 - index);
            }
        }
    }
}

impl Deref for Sessions {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.all[self.in_use.get()]
    }
}

async fn works(session: &Session) -> bool {
    let pool = session.pool.with_timeout(ANSWER_TIME_MAX);
    select_ok(pool.network().subnet_ids().map(|subnet| Box::pin(pool.newest_certificate(subnet))))
        .await
        .is_ok()
}
