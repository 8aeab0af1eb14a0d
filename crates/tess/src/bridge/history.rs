//! Tells whether the store has missed idempotency keys that may still be repeated, as when it is new or an older copy.
//!
//! Only the network can show that. A cell keeps the nonce of the bridge's key, and a tenant that has moved keeps its lineage.

use std::cell::RefCell;
use std::collections::HashMap;
use std::collections::hash_map::Entry;

use anyhow::Result;
use hyper::StatusCode;
use serde_json::json;
use tess_protocol::{CellId, Nonce, SignedCall, SubnetId, TenantId};

use super::answer::Answer;
use super::former::FormerStore;
use super::store::{ANSWER_LIFETIME, CellRecord, OpenCall, Store};
use crate::session::Session;

const LOST: &str = "nothing was sent, but an earlier request with this Idempotency-Key may have run. The bridge's key has called this cell, \
    or its tenant has moved, without this bridge's store. Restore the newest DIR/client. If there was none, or no earlier request \
    will be repeated, start the bridge once with --forget-lost-keys";

pub(super) struct History {
    /// They are ahead of the store's while a write is under way.
    records: RefCell<HashMap<CellId, CellRecord>>,
    /// By cell, the nonce after the calls that the last run left open. The store has had those, even if it has no record of them.
    past_resumed: HashMap<CellId, Nonce>,
    moved: RefCell<HashMap<(SubnetId, TenantId), bool>>,
}

impl History {
    /// The calls are in the order of their nonces.
    pub(super) fn new(left_open: &[OpenCall]) -> Self {
        let past_resumed = left_open.iter().map(|it| (it.call.cell(), it.call.nonce().next())).collect();
        Self { records: RefCell::default(), past_resumed, moved: RefCell::default() }
    }

    /// Whether the key has lately been found to have used a nonce of the cell's that the store never had.
    pub(super) async fn has_called_without(
        &self,
        store: &Store,
        session: &Session,
        cell: CellId,
    ) -> Result<bool> {
        session.pool.learn_nonce(&session.client, cell).await?;
        let mut records = self.records.borrow_mut();
        let record = match records.entry(cell) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(store.record_of(cell)?),
        };
        let (next, resumed) = (session.client.next_nonce(cell), self.past_resumed.get(&cell).copied());
        if record.next_nonce.is_some() && next > record.next_nonce.max(resumed) {
            record.doubted_until_s = store.now_s() + ANSWER_LIFETIME.as_secs();
        }
        record.next_nonce = record.next_nonce.max(resumed).max(next);
        Ok(record.doubted_until_s > store.now_s())
    }

    /// Returns the record to store with the call, which must have been signed straight after [`Self::has_called_without`].
    pub(super) fn note_signed(&self, call: &SignedCall) -> CellRecord {
        let mut records = self.records.borrow_mut();
        let record = records.get_mut(&call.cell()).expect("the cell has just been asked about");
        record.next_nonce = record.next_nonce.max(Some(call.nonce().next()));
        *record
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
