//! Checks that an open call's number still stands for its cell, before the call is sent again.
//!
//! A restore may have given that number to another cell while the bridge was stopped or cut off.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use tess_protocol::CellId;
use tess_session::Session;
use tokio::sync::watch;

use super::answer::Answer;
use super::cells::Cache;
use super::identity::Identity;
use super::store::OpenCall;

/// The calls that are checked within this time share a read. No restore is as quick.
const READING_LIFETIME: Duration = Duration::from_millis(100);

/// While one exists, no new call goes to its cell. That could take the nonce of the one that is checked, or bring it along.
pub(super) type Check = watch::Receiver<()>;

pub(super) struct Addressees {
    present: Cache<CellId, Option<Identity>>,
    checks: RefCell<HashMap<CellId, watch::Sender<()>>>,
}

impl Addressees {
    pub(super) fn new() -> Self {
        Self { present: Cache::new(READING_LIFETIME), checks: RefCell::default() }
    }

    pub(super) fn begin_check(&self, cell: CellId) -> Check {
        let mut checks = self.checks.borrow_mut();
        if !checks.contains_key(&cell) {
            checks.retain(|_, it| !it.is_closed());
        }
        checks.entry(cell).or_default().subscribe()
    }

    /// A number that stands for no cell does no harm, and the replicas may still have the call's verdict.
    pub(super) async fn has_changed(&self, session: &Session, open: &OpenCall) -> Result<bool, Answer> {
        let cell = open.call.cell();
        let present = self.present.get(cell, async { Ok(Identity::of(session, None, cell).await?) }).await?;
        Ok(present.zip(open.identity.as_ref()).is_some_and(|(now, then)| now != *then))
    }

    pub(super) fn is_checking(&self, cell: CellId) -> bool {
        self.checks.borrow().get(&cell).is_some_and(|it| !it.is_closed())
    }

    /// Returns whether all the cell's checks have ended within the pool's timeout.
    pub(super) async fn await_checks(&self, session: &Session, cell: CellId) -> bool {
        let Some(checks) = self.checks.borrow().get(&cell).cloned() else { return true };
        Box::pin(tokio::time::timeout(session.pool.timeout(), checks.closed())).await.is_ok()
    }
}
