//! The stores of the folder's bridges that have other keys.
//!
//! A bridge that is given a new key must not run again what it ran under the old one. It cannot tell its old store from that of a
//! second bridge, so it gives no answer of theirs. It only refuses the very same request. It reads a stopped bridge's store, and
//! asks a running bridge.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hex::FromHex;
use hyper::StatusCode;
use serde_json::json;
use tess_client::Reading;
use tess_crypto::PublicKey;
use tess_protocol::directory::Ownership;
use tess_protocol::import::Lineage;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::Tenant;
use tess_protocol::{CellId, NetworkId, Nonce, catalog};
use tess_session::Session;
use tess_session::default_dir::shown;
use tess_threads::{Blocking, run_blocking};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{sleep, timeout};

use super::answer::Answer;
use super::history;
use super::neighbours::{self, Question};
use super::request::Digest;
use super::restores::row_in;
use super::store::{CellRecord, Store, Summary};

/// Each takes two of the process's files.
const QUESTIONS_AT_ONCE: usize = 32;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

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
    /// It has no `modified` while its bridge runs, and then holds only what that has been asked for.
    summary: Arc<Summary>,
}

type Stores = Arc<Vec<OtherStore>>;

pub(super) struct OtherStores {
    own: StoreFile,
    wait_max: Duration,
    scans: Mutex<Scans>,
    room_for_questions: Semaphore,
    /// Each key whose stores have been found to account for all its calls to that cell.
    whole: RefCell<HashSet<(PublicKey, CellId)>>,
}

/// One scan of the folder runs at a time, and serves all the requests that came before it began.
#[derive(Default)]
struct Scans {
    running: Option<(Instant, Blocking<Result<Stores>>)>,
    last: Option<(Instant, Result<Stores, Answer>)>,
    last_found: Stores,
}

impl StoreFile {
    pub(super) fn of(session: &Session) -> Self {
        let key = session.client.public();
        let path = session.home.path().join(format!("bridge-{key}.redb"));
        Self { path, network: session.pool.network().id, key }
    }

    /// `DIR/client`.
    pub(super) fn client_folder(&self) -> &Path {
        self.path.ancestors().nth(2).expect("it is in a network's folder")
    }

    /// The folder's other stores, of all keys and networks.
    pub(super) fn neighbours(&self) -> Result<Vec<Self>> {
        let mut files = Vec::new();
        for folder in fs::read_dir(self.client_folder())? {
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
        let room_for_questions = Semaphore::new(QUESTIONS_AT_ONCE);
        Self { own, wait_max, scans: Mutex::default(), room_for_questions, whole: RefCell::default() }
    }

    /// What they have about the question now. A bridge that is starting or stopping answers nothing, so it is waited for.
    pub(super) async fn about(&self, question: &Question) -> Result<Vec<OtherStore>, Answer> {
        let mut awaited = None;
        let find = async {
            'scan: loop {
                let mut stores = Vec::clone(&*self.scan().await?);
                for OtherStore { file, summary } in stores.iter_mut().filter(|it| it.is_open()) {
                    awaited = Some(file.path.clone());
                    let _room = self.room_for_questions.acquire().await;
                    let reply = neighbours::ask(file, question).await.unwrap_or_default();
                    let Some((_, told)) = reply.into_iter().find(|(network, _)| *network == file.network)
                    else {
                        sleep(ASK_AGAIN_AFTER).await;
                        continue 'scan;
                    };
                    *summary = told.into();
                }
                return Ok(stores);
            }
        };
        timeout(self.wait_max, find).await.map_err(|_| {
            let why = awaited.map_or("this bridge is still reading their stores".into(), |store| {
                format!(
                    "the one that has {} open does not answer. Stop it if it hangs, or is from before version 16",
                    shown(store.display())
                )
            });
            unknown(StatusCode::GATEWAY_TIMEOUT, format!("nothing was sent, but another bridge in this folder may have run this request, and {why}"))
        })?
    }

    /// As they are now. A bridge that is being replaced may stop at any moment, and its callers come here in the next.
    async fn scan(&self) -> Result<Stores, Answer> {
        let asked = Instant::now();
        let Scans { running, last, last_found } = &mut *self.scans.lock().await;
        loop {
            if let Some((_, found)) = last.as_ref().filter(|(began, _)| *began > asked) {
                return found.clone();
            }
            let (own, earlier) = (self.own.clone(), last_found.clone());
            let (began, task) =
                running.get_or_insert_with(|| (Instant::now(), run_blocking(move || scan(&own, &earlier))));
            let found = task.await;
            found.iter().for_each(|stores| *last_found = stores.clone());
            *last = Some((*began, found.map_err(Answer::of_unreadable_store)));
            *running = None;
        }
    }

    /// Whether a key has called the cell that is no owner's, and has no store in the folder. It may be an earlier bridge's, unless the
    /// cell is younger than `store`, or another bridge in the folder has taken idempotency keys for it already.
    pub(super) async fn lack_a_caller(
        &self,
        session: &Session,
        store: &Store,
        cell: CellId,
    ) -> Result<bool, Answer> {
        let rows = [catalog::creation_time(cell), keys::tenant(cell.tenant), Ownership::key(cell.tenant)];
        let ranges = rows
            .map(KeyRange::only)
            .into_iter()
            .chain([KeyRange::under(keys::nonces(cell).into())])
            .collect();
        let Reading { certificate, pages, .. } =
            session.pool.allowing_any_age().read(Some(&session.client), cell.subnet, ranges).await?;
        let stores = self.about(&Question::Record(cell)).await?;
        if row_in(&pages[0])?
            .is_some_and(|created| certificate.header.time.since(created) < store.time_open())
            || stores.iter().any(|it| {
                it.file.network == self.own.network
                    && it.record_of(cell).is_some_and(|it| it.origin.is_some())
            })
        {
            return Ok(false);
        }
        let mut known = BTreeSet::from_iter(stores.iter().map(|it| it.file.key).chain([self.own.key]));
        known.extend(row_in(&pages[1])?.map(|it: Tenant| it.owner));
        known.extend(row_in(&pages[2])?.into_iter().flat_map(|it: Ownership| it.signers.keys));
        let is_known = |row: &[u8]| row.last_chunk().is_some_and(|key| known.contains(&PublicKey(*key)));
        Ok(pages[3].rest.is_some() || !pages[3].entries.iter().all(|(row, _)| is_known(row)))
    }

    /// Whether the stores of another bridge lack calls that its key has made to the cell.
    pub(super) async fn lack_calls(
        &self,
        session: &Session,
        lineage: &Lineage,
        cell: CellId,
    ) -> Result<bool, Answer> {
        let networks =
            Vec::from_iter([self.own.network].into_iter().chain(history::sharing_nonces(&lineage.0)));
        let stores = self.scans.lock().await.last_found.clone();
        let related = stores.iter().filter(|it| networks.contains(&it.file.network));
        for key in BTreeSet::from_iter(related.map(|it| it.file.key)) {
            if self.whole.borrow().contains(&(key, cell)) {
                continue;
            }
            // The stores are read after the nonce, since their bridge may have run in between.
            let next = history::read_nonces(session, key, &[cell]).await?[0].1;
            let stores = self.about(&Question::Record(cell)).await?;
            let own = Vec::from_iter(networks.iter().filter_map(|network| {
                stores.iter().find(|it| (it.file.key, it.file.network) == (key, *network))
            }));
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
        if let Some(unchanged) = known
            && unchanged.summary.is_current(&file.path)?
        {
            return anyhow::Ok(unchanged.clone());
        }
        Ok(OtherStore { file: file.clone(), summary: Summary::of(&file.path)?.unwrap_or_default().into() })
    };
    let files = own.neighbours()?.into_iter().filter(|it| it.key != own.key);
    let stores = files.map(|it| {
        read(&it).with_context(|| format!("cannot read another bridge's store, {}", shown(it.path.display())))
    });
    stores.collect::<Result<_>>().map(Arc::new)
}

impl OtherStore {
    fn is_open(&self) -> bool {
        self.summary.modified.is_none()
    }

    /// The digest and the cell of the request that had this idempotency key. Version 13 kept a key's quotes.
    pub(super) fn kept(&self, key: &str) -> Option<&(Digest, CellId)> {
        self.summary.keys.get(key).or_else(|| self.summary.keys.get(&json!(key).to_string()))
    }

    pub(super) fn record_of(&self, cell: CellId) -> Option<CellRecord> {
        self.summary.records.get(&cell).copied()
    }

    pub(super) fn refusal(&self) -> Answer {
        if self.summary.is_under_way {
            let why = "nothing was sent, but this request is under way at a bridge with another key. Repeat it later";
            return unknown(StatusCode::GATEWAY_TIMEOUT, why.into());
        }
        let why = format!(
            "nothing was sent, but this request has been given to a bridge with another key, and may have run. \
             That bridge has its answer, in {}. Delete that file once that bridge has stopped, and none of its requests will be repeated",
            shown(self.file.path.display())
        );
        unknown(StatusCode::BAD_GATEWAY, why)
    }
}

fn unknown(status: StatusCode, why: String) -> Answer {
    Answer::new(status, &json!({ "verdict": "unknown", "error": why }))
}
