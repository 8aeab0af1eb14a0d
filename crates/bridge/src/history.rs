//! Tells whether the store has missed idempotency keys that may still be repeated, as when it is new or an older copy.
//!
//! Only the network can show that. A cell keeps the nonce of each key that has called it, through moves too, and a tenant that has moved keeps
//! its lineage. No nonce is taken on trust, but for those that the operator has vouched for.

use std::cell::RefCell;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use serde_json::json;
use tess_crypto::PublicKey;
use tess_protocol::import::{Departure, Lineage};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::{CellId, NetworkId, Nonce, SignedCall, SubnetId, TenantId, decode};
use tess_session::Session;

use super::answer::Answer;
use super::former::FormerStore;
use super::store::{ANSWER_LIFETIME, CellRecord, Store};

const LOST: &str = "nothing was sent, but an earlier request with this Idempotency-Key may have run. The stores in DIR/client do not \
    account for all the calls to this cell, or its subnet has been restored while they were closed, or the tenant has moved without them, \
    or by an export from before version 16. Restore the newest DIR/client. If you have it, or no earlier request will be repeated, \
    as with a first bridge, start the bridge once with --forget-lost-keys";
const READS_AT_ONCE: usize = 32;

#[derive(Default)]
pub(super) struct History {
    /// They are ahead of the store's while a write is under way.
    records: RefCell<HashMap<CellId, CellRecord>>,
    lineages: RefCell<HashMap<(SubnetId, TenantId), Rc<Lineage>>>,
}

impl History {
    /// Whether the key has lately been found to have used a nonce of the cell's that none of its stores had.
    pub(super) async fn has_called_without(
        &self,
        store: &Store,
        former: &[FormerStore],
        session: &Session,
        cell: CellId,
    ) -> Result<bool> {
        let lineage = if former.is_empty() { Rc::default() } else { self.lineage(session, cell).await? };
        Box::pin(session.pool.learn_nonce(&session.client, cell)).await?;
        let mut records = self.records.borrow_mut();
        let record = match records.entry(cell) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => {
                let inherited = next_nonce_in(former, &lineage.0, cell)?;
                let first = CellRecord { next_nonce: inherited, inherited, ..CellRecord::default() };
                unknown.insert(store.record_of(cell)?.unwrap_or(first))
            }
        };
        let next = session.client.next_nonce(cell).unwrap_or_default();
        if next > record.next_nonce {
            (record.next_nonce, record.doubted_until_s) = (next, store.now_s() + ANSWER_LIFETIME.as_secs());
        }
        Ok(record.doubted_until_s > store.now_s())
    }

    /// Whether the stores are all so new that another key's bridge may have served the cell just before them, and have yet to take an
    /// idempotency key for it.
    pub(super) fn is_newcomer(&self, store: &Store, former: &[FormerStore], cell: CellId) -> Result<bool> {
        if self.records.borrow().get(&cell).is_some_and(|it| it.origin.is_some()) {
            return Ok(false);
        }
        for store in former.iter().map(|it| &it.store).chain([store]) {
            if !store.may_replace_another() || store.record_of(cell)?.is_some_and(|it| it.origin.is_some()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Every call that the store has had is below this nonce. [`Self::has_called_without`] must have been asked.
    pub(super) fn first_unused_nonce(&self, cell: CellId) -> Nonce {
        self.records.borrow()[&cell].next_nonce
    }

    /// Returns the record to store with the call, which must have been signed straight after [`Self::has_called_without`].
    pub(super) fn note_signed(&self, call: &SignedCall, origin: Option<NetworkId>) -> CellRecord {
        let mut records = self.records.borrow_mut();
        let record = records.get_mut(&call.cell()).expect("the cell has just been asked about");
        record.raise_to(call.nonce().next());
        record.origin = origin.or(record.origin);
        *record
    }

    /// Stores what [`Self::has_called_without`] has found, so that the doubt ends after 24 hours of running, however many runs that takes.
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
        let lineage = Rc::new(
            Box::pin(pool.manager(&session.client, subnet, tenant).lineage()).await?.unwrap_or_default(),
        );
        self.lineages.borrow_mut().insert((subnet, tenant), lineage.clone());
        Ok(lineage)
    }

    /// Whether the stores of the networks that the cell has left may lack its keys, in a way that its present nonce does not show.
    pub(super) fn has_moved_without(
        store: &Store,
        former: &[FormerStore],
        lineage: &Lineage,
        cell: CellId,
    ) -> Result<bool> {
        let mut later = store;
        for (at, left) in lineage.0.iter().enumerate().rev() {
            if !later.may_replace_another() {
                break;
            }
            let Some(FormerStore { store, .. }) =
                former.iter().find(|it| it.network == left.network && left.has_nonces)
            else {
                return Ok(true);
            };
            // It may have been replaced by an older copy since the later store relied on it.
            let inherited = later.record_of(cell)?.unwrap_or_default().inherited;
            if inherited > next_nonce_in(former, &lineage.0[..=at], cell)?
                || store.record_of(cell)?.is_some_and(|it| it.doubted_until_s > store.now_s())
            {
                return Ok(true);
            }
            later = store;
        }
        Ok(false)
    }

    pub(super) fn lost() -> Answer {
        Answer::new(StatusCode::BAD_GATEWAY, &json!({ "verdict": "unknown", "error": LOST }))
    }
}

/// The networks whose nonces the one after these departures has gone on from, the newest first.
pub(super) fn sharing_nonces(departures: &[Departure]) -> impl Iterator<Item = NetworkId> {
    departures.iter().rev().take_while(|it| it.has_nonces).map(|it| it.network)
}

/// The nonce after all the calls that the stores of those networks have had.
fn next_nonce_in(former: &[FormerStore], departures: &[Departure], cell: CellId) -> Result<Nonce> {
    for former in
        sharing_nonces(departures).filter_map(|network| former.iter().find(|it| it.network == network))
    {
        if let Some(record) = former.store.record_of(cell)? {
            return Ok(record.next_nonce);
        }
    }
    Ok(Nonce(0))
}

/// `--forget-lost-keys`. It notes the key's present nonces for all the tenant's cells, and for any others that the store knows.
/// A word that held for cells not yet called would also hold in an older copy of the store, which has missed those calls.
pub(super) async fn forget_lost_keys(store: &mut Store, session: &Session) -> Result<()> {
    let read = async {
        let (known, mut nonces) = (store.cells()?, Vec::new());
        for subnet in session.subnets().await? {
            session.catch_up(subnet).await?;
            let listed = session.manager(subnet).cells().await?.into_iter().map(|(cell, _)| cell);
            let cells = Vec::from_iter(listed.chain(known.iter().copied().filter(|it| it.subnet == subnet)));
            let reads =
                cells.chunks(READ_RANGES_MAX).map(|some| read_nonces(session, session.client.public(), some));
            nonces.extend(stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().await?);
        }
        anyhow::Ok(nonces)
    };
    let nonces =
        read.await.context("nothing was forgotten, because --forget-lost-keys must read every subnet")?;
    store.vouch_for(&nonces)
}

/// The key's next nonce for each of a few cells of one subnet.
pub(super) async fn read_nonces(
    session: &Session,
    key: PublicKey,
    cells: &[CellId],
) -> Result<Vec<(CellId, Nonce)>> {
    let ranges = cells.iter().map(|cell| KeyRange::only(keys::nonce(*cell, &key))).collect();
    let pages = session.pool.read(Some(&session.client), cells[0].subnet, ranges).await?.pages;
    let nonces = cells
        .iter()
        .zip(&pages)
        .map(|(cell, page)| Ok((*cell, page.entries.first().map_or(Ok(Nonce(0)), |(_, row)| decode(row))?)));
    nonces.collect()
}
