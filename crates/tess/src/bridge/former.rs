//! The idempotency keys that the bridge was given on the networks that a tenant has left.
//!
//! Each network has its own store, since calls and heights mean nothing on another. The tenant's lineage tells which of those
//! stores speak of its cells, and which of their answers were carried.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use hex::FromHex;
use hyper::StatusCode;
use serde::Deserialize;
use serde_json::json;
use tess_protocol::{CellId, Height, NetworkId, Time};

use super::answer::Answer;
use super::request::Digest;
use super::store::{OpenCall, Store};
use crate::outcomes;
use crate::session::Session;

const LEFT_OPEN: &str =
    "the call was sent to the tenant's former network, and may have run there before the export";
const NOT_CARRIED: &str = "the call ended on the tenant's former network after the export, or a restore lost it there, so this one may lack what it did";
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
}

impl FormerStore {
    /// The stores that have the name of `present` in the folders of other networks.
    pub(super) fn beside(present: &Path) -> Result<Vec<Self>> {
        let (networks, name) =
            present.ancestors().nth(2).zip(present.file_name()).context("no store's path")?;
        let mut stores = Vec::new();
        for folder in fs::read_dir(networks)? {
            let folder = folder?;
            let file = folder.path().join(name);
            if let Ok(id) = FromHex::from_hex(folder.file_name().as_encoded_bytes())
                && file != present
                && file.try_exists()?
                && fs::metadata(&file)?.len() > 0
            {
                let (store, _) =
                    Store::open(&file).with_context(|| format!("cannot use {}", file.display()))?;
                let unknown = |OpenCall { call, key, .. }| {
                    let answer =
                        Answer::new(StatusCode::BAD_GATEWAY, &outcomes::open(&call, "unknown", LEFT_OPEN));
                    key.map(|key| (key.text, (key.digest, answer)))
                };
                let left_open = store.open_calls()?.into_iter().filter_map(unknown).collect();
                stores.push(Self { network: NetworkId(id), store, left_open });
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
        let Ending { cell, height, time_us } = serde_json::from_str(&answer.json)?;
        let id @ CellId { subnet, tenant, .. } = cell.parse().ok().context("a kept answer names no cell")?;
        let lineage =
            session.pool.manager(&session.client, subnet, tenant).lineage().await?.unwrap_or_default();
        let why = match lineage.0.iter().find(|it| it.network == self.network) {
            Some(left) if height > Some(left.height) || time_us.is_some_and(|it| left.gaps.contains(it)) => {
                NOT_CARRIED
            }
            Some(_) => return Ok(Some(answer)),
            None if self.store.record_of(id)?.origin == Some(lineage.origin(session.pool.network().id)) => {
                OTHER_COPY
            }
            None => return Ok(None),
        };
        let json = json!({ "verdict": "unknown", "error": why, "cell": cell });
        Ok(Some(Answer::new(StatusCode::BAD_GATEWAY, &json)))
    }
}

/// For a key that a former store has, while this network cannot show the cell or its lineage.
pub(super) fn undecided() -> Answer {
    let why = "a call with this key may have run on the tenant's former network, and this one does not show its cell. \
               Repeat it once the import has ended";
    Answer::new(StatusCode::GATEWAY_TIMEOUT, &json!({ "verdict": "unknown", "error": why }))
}
