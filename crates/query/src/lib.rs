//! Computed reads that trust no server: the client runs a cell's own `#[query]`, over proven rows of one height.
//!
//! ```no_run
//! # use tess_query::{Querier, Query};
//! # async fn example(pool: tess_client::ConnectionPool, client: tess_client::Client) -> Result<(), Box<dyn std::error::Error>> {
//! let best = Query { cell: "0.1.1".parse()?, method: "best".into(), args: tess_protocol::encode(&4u16) };
//! let answer = Querier::default().query(&pool, &client, &best).await?;
//! println!("{:?} at height {}", answer.verdict, answer.certificate.header.height);
//! # Ok(()) }
//! ```
//!
//! It is apart from `tess-client` because it brings the replicas' compiler. `docs/build/queries.md` is the guide.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod snapshot;
mod walk;
mod watch;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tess_client::{Client, ConnectionPool};
use tess_crypto::Hash;
use tess_execution::query::{Circumstances, QueryModule, Rows, Wanted};
pub use tess_execution::query::{Query, Unfit};
use tess_protocol::keys::CellSummary;
use tess_protocol::{CellId, Certificate, Failure, Height, Time, Verdict};
use tess_threads::run_blocking;
use tokio::sync::Semaphore;

use self::snapshot::Snapshot;
pub use self::watch::Watch;

/// So many times all rows are read afresh at the newest height, which needs no wait for one to be retained.
const FRESH_ROUNDS_MAX: u32 = 4;
const ROUNDS_MAX: u32 = 200;
const ROW_BYTES_MAX: usize = 64 << 20;
const MODULES_MAX: usize = 32;
const REMEMBERED_MAX: usize = 1_024;

/// What a query gave at the certificate's height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// It is never `Accepted`, and its bytes name no type. They are for the module in `summary`, as the arguments must have been.
    pub verdict: Verdict,
    pub certificate: Certificate,
    pub summary: CellSummary,
    /// Such an answer must not be shown as the present state.
    pub is_stale: bool,
    /// How many times it fetched rows and ran.
    pub rounds: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] tess_client::Error),
    #[error(transparent)]
    Unfit(#[from] Unfit),
    #[error("cell {0} keeps changing its module, or no replica keeps a height for long enough. Try again")]
    Unsettled(CellId),
}

/// Remembers compiled modules, and which rows each query has lately used. Its clones share that. No answer depends on it.
#[derive(Clone)]
pub struct Querier {
    memory: Arc<Mutex<Memory>>,
    cores: Arc<Semaphore>,
}

#[derive(Default)]
struct Memory {
    modules: BTreeMap<Hash, Arc<QueryModule>>,
    module_of: BTreeMap<CellId, Hash>,
    used: BTreeMap<Query, Vec<Wanted>>,
}

impl Default for Querier {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self { memory: Arc::default(), cores: Semaphore::new(cores).into() }
    }
}

impl Querier {
    /// Its height is no older than any that the client had seen when it asked.
    pub async fn query(
        &self,
        pool: &ConnectionPool,
        client: &Client,
        query: &Query,
    ) -> Result<Answer, Error> {
        let (mut wanted, mut retained) = (self.guess(client, query).await, None::<Snapshot>);
        let mut must_retain = false;
        for rounds in 1..=ROUNDS_MAX {
            let fetched = match retained.take() {
                Some(snapshot) => snapshot.extend(pool, wanted.clone()).await,
                None => Snapshot::take(pool, client, query.cell, &wanted, must_retain).await,
            };
            let mut snapshot = match fetched {
                Err(tess_client::Error::HeightExpired(_)) => {
                    must_retain = true;
                    continue;
                }
                fetched => fetched?,
            };
            let Some(module) = self.module(pool, client, query.cell, snapshot.summary.module).await? else {
                continue;
            };
            module.check(query)?;
            let verdict =
                match self.run(module, query, snapshot.circumstances(client), &mut snapshot.rows).await {
                    Ok(verdict) => verdict,
                    Err(_) if snapshot.rows.bytes() > ROW_BYTES_MAX => over_quota("reads over 64 MiB"),
                    Err(_) if rounds == ROUNDS_MAX => {
                        over_quota("has too many reads that each depend on the last")
                    }
                    Err(missed) if snapshot.is_retained => {
                        (wanted, retained) = (missed, Some(snapshot));
                        continue;
                    }
                    Err(missed) => {
                        must_retain = rounds >= FRESH_ROUNDS_MAX || snapshot.is_cut_short;
                        // A range is kept whole, since the run may have stopped early in it.
                        let used = snapshot.rows.used();
                        wanted.retain(|it| {
                            used.iter().any(|used| {
                                used.range.start < it.range.end && it.range.start < used.range.end
                            })
                        });
                        wanted.extend(missed);
                        continue;
                    }
                };
            remember(&mut self.memory().used, REMEMBERED_MAX, query.clone(), snapshot.rows.used());
            return Ok(snapshot.answer(verdict, rounds));
        }
        Err(Error::Unsettled(query.cell))
    }

    /// The rows that it used last time, or else those that it asks for first.
    async fn guess(&self, client: &Client, query: &Query) -> Vec<Wanted> {
        let module = {
            let Memory { modules, module_of, used } = &*self.memory();
            if let Some(used) = used.get(query) {
                return used.clone();
            }
            module_of.get(&query.cell).and_then(|hash| modules.get(hash)).cloned()
        };
        let Some(module) = module.filter(|it| it.check(query).is_ok()) else { return Vec::new() };
        let at =
            Circumstances { caller: client.public(), time: Time::default(), height: Height::GENESIS, seq: 0 };
        self.run(module, query, at, &mut Rows::default()).await.err().unwrap_or_default()
    }

    /// `None` if it has been deleted since the cell was read.
    async fn module(
        &self,
        pool: &ConnectionPool,
        client: &Client,
        cell: CellId,
        hash: Hash,
    ) -> Result<Option<Arc<QueryModule>>, Error> {
        if cell.is_manager() {
            return Err(Unfit::Module("a manager is built in".into()).into());
        }
        remember(&mut self.memory().module_of, REMEMBERED_MAX, cell, hash);
        if let Some(module) = self.memory().modules.get(&hash) {
            return Ok(Some(module.clone()));
        }
        let Some(wasm) = pool.manager(client, cell.subnet, cell.tenant).module(&hash).await? else {
            return Ok(None);
        };
        let module = Arc::new(self.compute(move || QueryModule::compile(&wasm)).await?);
        remember(&mut self.memory().modules, MODULES_MAX, hash, module.clone());
        Ok(Some(module))
    }

    async fn run(
        &self,
        module: Arc<QueryModule>,
        query: &Query,
        at: Circumstances,
        rows: &mut Rows,
    ) -> Result<Verdict, Vec<Wanted>> {
        let (query, mut lent) = (query.clone(), std::mem::take(rows));
        let ending;
        (ending, *rows) = self.compute(move || (module.run(&query, at, &mut lent), lent)).await;
        ending
    }

    /// A run can take seconds, so it has a thread of its own.
    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let core = self.cores.clone().acquire_owned().await;
        run_blocking(move || (work(), core)).await.0
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn over_quota(what: &str) -> Verdict {
    Verdict::Failed(Failure::OverQuota(format!("the query {what}")))
}

/// A table that is full begins again.
fn remember<K: Ord, V>(table: &mut BTreeMap<K, V>, len_max: usize, key: K, value: V) {
    if table.len() >= len_max && !table.contains_key(&key) {
        table.clear();
    }
    table.insert(key, value);
}
