//! Tells whether a new store has taken the place of a lost one, whose idempotency keys may still be repeated.
//!
//! Only the network can show that. A cell keeps the nonce of the bridge's key, and a tenant that has moved keeps its lineage.

use std::cell::RefCell;
use std::collections::HashMap;

use anyhow::Result;
use hyper::StatusCode;
use serde_json::json;
use tess_protocol::{CellId, Nonce, SubnetId, TenantId};

use super::answer::Answer;
use super::former::FormerStore;
use super::store::Store;
use crate::session::Session;

const LOST: &str = "nothing was sent, but an earlier request with this Idempotency-Key may have run. The bridge's key has called this cell, \
    or its tenant has moved, without this bridge's store. Restore DIR/client. If there was none, or no earlier request \
    will be repeated, start the bridge once with --forget-lost-keys";

#[derive(Default)]
pub(super) struct History {
    called_before: RefCell<HashMap<CellId, bool>>,
    moved: RefCell<HashMap<(SubnetId, TenantId), bool>>,
}

impl History {
    /// It must be asked before each call to the cell is signed.
    pub(super) async fn has_called_without(
        &self,
        store: &Store,
        session: &Session,
        cell: CellId,
    ) -> Result<bool> {
        if !store.may_replace_another() {
            self.called_before.take();
            return Ok(false);
        }
        if let Some(&known) = self.called_before.borrow().get(&cell) {
            return Ok(known);
        }
        session.pool.learn_nonce(&session.client, cell).await?;
        let first = store.first_nonce(cell)?.or(session.client.next_nonce(cell));
        Ok(*self.called_before.borrow_mut().entry(cell).or_insert(first > Some(Nonce(0))))
    }

    /// Whether the cell has come from a network of which the bridge has no store. Nonces do not move.
    pub(super) async fn has_moved_without(
        &self,
        store: &Store,
        former: &[FormerStore],
        session: &Session,
        CellId { subnet, tenant, .. }: CellId,
    ) -> Result<bool> {
        if !store.may_replace_another() {
            return Ok(false);
        }
        if let Some(&known) = self.moved.borrow().get(&(subnet, tenant)) {
            return Ok(known);
        }
        let lineage =
            session.pool.manager(&session.client, subnet, tenant).lineage().await?.unwrap_or_default();
        let is_lost = lineage.0.last().is_some_and(|left| former.iter().all(|it| it.network != left.network));
        self.moved.borrow_mut().insert((subnet, tenant), is_lost);
        Ok(is_lost)
    }

    pub(super) fn lost() -> Answer {
        Answer::new(StatusCode::BAD_GATEWAY, &json!({ "verdict": "unknown", "error": LOST }))
    }
}
