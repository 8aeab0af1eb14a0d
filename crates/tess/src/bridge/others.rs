//! The stores that bridges with other keys have left in the folder.
//!
//! A bridge that is given a new key must not run again what it ran under the old one. It cannot tell its old store from that of a
//! second bridge which has stopped, so it gives no answer of theirs. It only refuses the very same request.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use hex::FromHex;
use hyper::StatusCode;
use serde_json::json;
use tess_crypto::PublicKey;
use tess_protocol::import::Lineage;
use tess_protocol::{CellId, NetworkId, Nonce};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use super::answer::Answer;
use super::history;
use super::request::Digest;
use super::store::{CellRecord, Summary};
use crate::default_dir::shown;
use crate::session::Session;

/// `client/NETWORK/bridge-KEY.redb`.
#[derive(Clone)]
pub(super) struct StoreFile {
    pub(super) path: PathBuf,
    pub(super) network: NetworkId,
    pub(super) key: PublicKey,
}

#[derive(Clone)]
pub(super) struct OtherStore {
    pub(super) file: StoreFile,
    /// As it was when it was last found closed.
    summary: Arc<Summary>,
    /// When the file had last changed by then. `None` while its bridge runs.
    modified: Option<SystemTime>,
}

type Stores = Arc<Vec<OtherStore>>;

pub(super) struct OtherStores {
    own: StoreFile,
    wait_max: Duration,
    scans: Mutex<Scans>,
    /// Each key whose stores have been found to account for all its calls to that cell.
    whole: RefCell<HashSet<(PublicKey, CellId)>>,
}

/// One scan of the folder runs at a time, and serves all the requests that came before it began.
#[derive(Default)]
struct Scans {
    running: Option<(Instant, JoinHandle<Result<Stores>>)>,
    last: Option<(Instant, Result<Stores, Answer>)>,
    last_found: Stores,
}

impl StoreFile {
    pub(super) fn of(session: &Session) -> Self {
        let key = session.client.public();
        let path = session.home.path().join(format!("bridge-{key}.redb"));
        Self { path, network: session.pool.network().id, key }
    }

    /// The folder's other stores, of all keys and networks.
    pub(super) fn neighbours(&self) -> Result<Vec<Self>> {
        let mut files = Vec::new();
        for folder in fs::read_dir(self.path.ancestors().nth(2).context("no store's path")?)? {
            let folder = folder?;
            let Ok(network) = FromHex::from_hex(folder.file_name().as_encoded_bytes()).map(NetworkId) else {
                continue;
            };
            for file in fs::read_dir(folder.path())? {
                let path = file?.path();
                files.extend(key_in_name(&path).filter(|_| path != self.path).map(|key| Self {
                    path,
                    network,
                    key,
                }));
            }
        }
        Ok(files)
    }
}

fn key_in_name(store: &Path) -> Option<PublicKey> {
    let key = store.file_name()?.to_str()?.strip_prefix("bridge-")?.strip_suffix(".redb")?;
    FromHex::from_hex(key).ok().map(PublicKey)
}

impl OtherStores {
    pub(super) fn new(session: &Session) -> Self {
        let (own, wait_max) = (StoreFile::of(session), session.pool.timeout());
        Self { own, wait_max, scans: Mutex::default(), whole: RefCell::default() }
    }

    /// As they are now. A bridge that is being replaced may stop at any moment, and its callers come here in the next.
    pub(super) async fn all(&self) -> Result<Stores, Answer> {
        let asked = Instant::now();
        let scan = async {
            let Scans { running, last, last_found } = &mut *self.scans.lock().await;
            loop {
                if let Some((_, found)) = last.as_ref().filter(|(began, _)| *began > asked) {
                    return found.clone();
                }
                let (own, earlier) = (self.own.clone(), last_found.clone());
                let (began, task) = running
                    .get_or_insert_with(|| (Instant::now(), spawn_blocking(move || scan(&own, &earlier))));
                let found = task.await.unwrap_or_else(|panic| Err(panic.into()));
                found.iter().for_each(|stores| *last_found = stores.clone());
                *last = Some((*began, found.map_err(Answer::of_unreadable_store)));
                *running = None;
            }
        };
        let why =
            "nothing was sent, because the bridge is still reading the other stores in its folder; try again";
        timeout(self.wait_max, scan).await.map_err(|_| Answer::error(StatusCode::SERVICE_UNAVAILABLE, why))?
    }

    /// Whether the stores of a bridge that is not running lack calls that its key has made to the cell.
    pub(super) async fn lack_calls(
        &self,
        session: &Session,
        lineage: &Lineage,
        cell: CellId,
    ) -> Result<bool, Answer> {
        let networks =
            Vec::from_iter([self.own.network].into_iter().chain(history::sharing_nonces(&lineage.0)));
        let stores = self.scans.lock().await.last_found.clone();
        let related = stores.iter().filter(|it| it.modified.is_some() && networks.contains(&it.file.network));
        for key in BTreeSet::from_iter(related.map(|it| it.file.key)) {
            if self.whole.borrow().contains(&(key, cell)) {
                continue;
            }
            // The stores are read after the nonce, since their bridge may have run in between.
            let (next, stores) = (history::read_nonces(session, key, &[cell]).await?[0].1, self.all().await?);
            let own = Vec::from_iter(networks.iter().filter_map(|network| {
                stores.iter().find(|it| (it.file.key, it.file.network) == (key, *network))
            }));
            if own.iter().any(|it| it.modified.is_none()) {
                continue;
            }
            let records = || own.iter().filter_map(|it| Some((it.record_of(cell)?, it.summary.now_s)));
            if next > records().next().map_or(Nonce(0), |(record, _)| record.next_nonce)
                || records().any(|(record, now_s)| record.doubted_until_s > now_s)
            {
                return Ok(true);
            }
            self.whole.borrow_mut().insert((key, cell));
        }
        Ok(false)
    }
}

fn scan(own: &StoreFile, earlier: &[OtherStore]) -> Result<Stores> {
    let read = |file: &StoreFile| {
        let known = earlier.iter().find(|it| it.file.path == file.path);
        let modified = file.path.metadata()?.modified()?;
        if let Some(unchanged) = known.filter(|it| it.modified == Some(modified)) {
            return anyhow::Ok(unchanged.clone());
        }
        let (modified, summary) = match Summary::of(&file.path)? {
            Some(summary) => (summary.modified, Arc::new(summary)),
            None => (None, known.map(|it| it.summary.clone()).unwrap_or_default()),
        };
        Ok(OtherStore { file: file.clone(), summary, modified })
    };
    let files = own.neighbours()?.into_iter().filter(|it| it.key != own.key);
    let stores = files.map(|it| {
        read(&it).with_context(|| format!("cannot read another bridge's store, {}", shown(it.path.display())))
    });
    stores.collect::<Result<_>>().map(Arc::new)
}

impl OtherStore {
    /// The digest and the cell of the request that had this idempotency key. Version 13 kept a key's quotes.
    pub(super) fn kept(&self, key: &str) -> Option<&(Digest, CellId)> {
        self.summary.keys.get(key).or_else(|| self.summary.keys.get(&json!(key).to_string()))
    }

    pub(super) fn record_of(&self, cell: CellId) -> Option<CellRecord> {
        self.summary.records.get(&cell).copied()
    }

    pub(super) fn refusal(&self) -> Answer {
        let why = format!(
            "nothing was sent, but this request has been given to a bridge with another key, and may have run. \
             That bridge has its answer, in {}. Delete that file once none of its requests will be repeated",
            shown(self.file.path.display())
        );
        Answer::new(StatusCode::BAD_GATEWAY, &json!({ "verdict": "unknown", "error": why }))
    }
}
