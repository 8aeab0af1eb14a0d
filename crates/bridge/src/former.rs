//! The idempotency keys that the bridge was given on the networks that a tenant has left.
//!
//! Each network has its own store, since calls and heights mean nothing on another. The tenant's lineage tells which of those
//! stores speak of its cells, and which of their answers were carried.

use std::collections::HashMap;

use anyhow::{Context, Result};
use hyper::StatusCode;
use serde::Deserialize;
use serde_json::json;
use tess_protocol::import::{Departure, Lineage};
use tess_protocol::{CellId, Height, NetworkId, Provenance, Time};
use tess_session::{Session, outcomes};

use super::answer::Answer;
use super::others::StoreFile;
use super::request::Digest;
use super::store::{CellRecord, OpenCall, Store};

const LEFT_OPEN: &str =
    "the call was sent to the tenant's former network, and may have run there before the export";
const NOT_CARRIED: &str = "the call ended on the tenant's former network after the export, or a restore lost it there, so this one may lack what it did";
const UNPROVEN: &str = "the call ended on the tenant's former network, whose export is too old to show that no restore had lost it there";
const OTHER_COPY: &str =
    "the call was sent to a copy of the tenant on another network, and may have run there";

pub(super) struct FormerStore {
    pub(super) network: NetworkId,
    pub(super) store: Store,
    /// By idempotency key, each open call's digest and answer. None is sent again.
    left_open: HashMap<String, (Digest, Answer)>,
}

/// Where a kept answer's call went, and when it ended if it has a verdict.
#[derive(Deserialize)]
struct Ending {
    cell: String,
    height: Option<Height>,
    time_us: Option<Time>,
    provenance: Option<Provenance>,
}

impl FormerStore {
    /// The stores that the key of `present` has in the folders of other networks.
    pub(super) fn beside(present: &StoreFile) -> Result<Vec<Self>> {
        let mut stores = Vec::new();
        for StoreFile { path, network, key } in present.neighbours()? {
            if key == present.key && path.metadata()?.len() > 0 {
                let (store, _) =
                    Store::open(&path).with_context(|| format!("cannot use {}", path.display()))?;
                let unknown = |OpenCall { call, key, .. }| {
                    let answer =
                        Answer::new(StatusCode::BAD_GATEWAY, &outcomes::open(&call, "unknown", LEFT_OPEN));
                    key.map(|key| (key.text, (key.digest, answer)))
                };
                let left_open = store.open_calls()?.into_iter().filter_map(unknown).collect();
                stores.push(Self { network, store, left_open });
            }
        }
        Ok(stores)
    }

    /// Like [`Store::answer`], with the calls that were left open.
    pub(super) fn kept(&self, key: &str) -> Result<Option<(Digest, Answer)>> {
        let kept = if self.store.has_recent_answers()? { self.store.answer(key)? } else { None };
        Ok(kept.or_else(|| self.left_open.get(key).cloned()))
    }

    /// What a kept answer is worth on this network. `None` if the two networks' cells have no origin in common, or not yet.
    pub(super) async fn carried(&self, session: &Session, answer: Answer) -> Result<Option<Answer>> {
        let Ending { cell, height, time_us, provenance } = serde_json::from_str(&answer.json)?;
        let id = cell.parse().ok().context("a kept answer names no cell")?;
        let lineage = lineage_of(session, id).await?;
        let why = match lineage.0.iter().find(|it| it.network == self.network) {
            Some(left) if height > Some(left.height) || time_us.is_some_and(|it| left.gaps.contains(it)) => {
                NOT_CARRIED
            }
            Some(left) if provenance.is_some_and(|it| !left.incarnations.show(it)) => NOT_CARRIED,
            Some(left) if height.is_some() && (time_us.is_none() || !tells_of_restores(left)) => UNPROVEN,
            Some(_) => return Ok(Some(answer)),
            None if may_share_origin(session, &lineage, self.store.record_of(id)?) => OTHER_COPY,
            None => return Ok(None),
        };
        let json = json!({ "verdict": "unknown", "error": why, "cell": cell });
        Ok(Some(Answer::new(StatusCode::BAD_GATEWAY, &json)))
    }
}

/// Whether the export had its chain's gaps, of which the first begins in 1970. Those of versions 13 and 14 had none.
fn tells_of_restores(left: &Departure) -> bool {
    left.has_nonces || left.gaps.contains(Time(1))
}

pub(super) async fn lineage_of(session: &Session, CellId { subnet, tenant, .. }: CellId) -> Result<Lineage> {
    Ok(session.pool.manager(&session.client, subnet, tenant).lineage().await?.unwrap_or_default())
}

/// Whether another network's cell, of which a store has this record, may be a copy of the one here. Stores before version 15 noted no origins.
pub(super) fn may_share_origin(session: &Session, lineage: &Lineage, record: Option<CellRecord>) -> bool {
    record.and_then(|it| it.origin).is_none_or(|origin| origin == lineage.origin(session.pool.network().id))
}

/// For a key that a former store has, while this network cannot show the cell or its lineage.
pub(super) fn undecided() -> Answer {
    let why = "a call with this key may have run on the tenant's former network, and this one does not show its cell. \
               Repeat it once the import has ended";
    Answer::new(StatusCode::GATEWAY_TIMEOUT, &json!({ "verdict": "unknown", "error": why }))
}
