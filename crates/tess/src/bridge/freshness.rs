//! Keeps a read from being older than a verdict that the bridge has given.
//!
//! A verdict's height speaks only of the subnet that was called, but the call may have been forwarded to any other.

use std::cell::RefCell;
use std::collections::HashMap;

use anyhow::{Context, Result};
use tess_protocol::{Header, SubnetId, Time};

use crate::session::Session;

/// By subnet, the time of its newest verdict.
type Verdicts = HashMap<SubnetId, Time>;

#[derive(Default)]
pub(super) struct Freshness {
    given: RefCell<Verdicts>,
    /// By subnet, the others' verdicts that it has been caught up with.
    caught_up: RefCell<HashMap<SubnetId, Verdicts>>,
}

impl Freshness {
    pub(super) fn note_verdict(&self, session: &Session, Header { subnet, height, time, .. }: Header) {
        session.client.see(subnet, height);
        self.given
            .borrow_mut()
            .entry(subnet)
            .and_modify(|newest| *newest = time.max(*newest))
            .or_insert(time);
    }

    /// Afterwards the session's client reads no state of the subnet from before any verdict.
    pub(super) async fn catch_up(&self, session: &Session, subnet: SubnetId) -> Result<()> {
        let mut others = self.given.borrow().clone();
        others.remove(&subnet);
        let is_caught_up = self.caught_up.borrow().get(&subnet) == Some(&others);
        if let Some(&newest) = others.values().max().filter(|_| !is_caught_up) {
            session.catch_up_until(subnet, newest).await.with_context(|| {
                format!("nothing was read, since subnet {subnet} is behind the bridge's last answer")
            })?;
            self.caught_up.borrow_mut().insert(subnet, others);
        }
        Ok(())
    }
}
