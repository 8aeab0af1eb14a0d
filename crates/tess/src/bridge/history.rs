//! Tells whether the store has missed idempotency keys that may still be repeated, as when it is new or an older copy.
//!
//! Only the network can show that. A cell keeps the nonce of the bridge's key, and a tenant that has moved keeps its lineage.

use std::cell::RefCell;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use anyhow::Result;
use hyper::StatusCode;
use serde_json::json;
use tess_protocol::import::Lineage;
use tess_protocol::{CellId, NetworkId, Nonce, SignedCall, SubnetId, TenantId};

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
    lineages: RefCell<HashMap<(SubnetId, TenantId), Rc<Lineage>>>,
}

impl History {
    /// The calls are in the order of their nonces.
    pub(super) fn new(left_open: &[OpenCall]) -> Self {
        let past_resumed = left_open.iter().map(|it| (it.call.cell(), it.call.nonce().next())).collect();
        Self { records: RefCell::default(), past_resumed, lineages: RefCell::default() }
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

    /// Every call that the store has had is below this nonce. [`Self::has_called_without`] must have been asked.
    pub(super) fn first_unused_nonce(&self, cell: CellId) -> Nonce {
        self.records.borrow()[&cell].next_nonce.unwrap_or(Nonce(0))
    }

    /// Returns the record to store with the call, which must have been signed straight after [`Self::has_called_without`].
    pub(super) fn note_signed(&self, call: &SignedCall, origin: Option<NetworkId>) -> CellRecord {
        let mut records = self.records.borrow_mut();
        let record = records.get_mut(&call.cell()).expect("the cell has just been asked about");
        record.next_nonce = record.next_nonce.max(Some(call.nonce().next()));
        record.origin = origin.or(record.origin);
        *record
    }

    /// Stores what [`Self::has_called_without`] has found, since after a move no network could show it again.
    pub(super) async fn keep_doubt(&self, store: &Store, cell: CellId) {
        let record = self.records.borrow()[&cell];
        store.note(cell, record).await;
    }

    /// The client must have seen the cell, since an earlier state may lack its lineage.
    pub(super) async fn lineage(
        &self,
        session: &Session,
        CellId { subnet, tenant, .. }: CellId,
    ) -> Result<Rc<Lineage>> {
        if let Some(known) = self.lineages.borrow().get(&(subnet, tenant)) {
            return Ok(known.clone());
        }
        let pool = session.pool.allowing_any_age();
        let lineage =
            Rc::new(pool.manager(&session.client, subnet, tenant).lineage().await?.unwrap_or_default());
        self.lineages.borrow_mut().insert((subnet, tenant), lineage.clone());
        Ok(lineage)
    }

    /// Whether the stores of the networks that the cell has left may lack its keys. Nonces do not move, so only those stores can tell.
    pub(super) fn has_moved_without(
        store: &Store,
        former: &[FormerStore],
        lineage: &Lineage,
        cell: CellId,
    ) -> Result<bool> {
        if lineage.0.is_empty() || !store.may_replace_another() {
            return Ok(false);
        }
        let mut has_checked_nonce = false;
        for left in lineage.0.iter().rev() {
            let Some(FormerStore { store, .. }) = former.iter().find(|it| it.network == left.network) else {
                return Ok(true);
            };
            let record = store.record_of(cell)?;
            let is_doubted = record.doubted_until_s > store.now_s();
            if is_doubted || !store.may_replace_another() {
                return Ok(is_doubted);
            }
            has_checked_nonce |= record.next_nonce != Some(Nonce(0));
        }
        Ok(!has_checked_nonce)
    }

    pub(super) fn lost() -> Answer {
        Answer::new(StatusCode::BAD_GATEWAY, &json!({ "verdict": "unknown", "error": LOST }))
    }
}
