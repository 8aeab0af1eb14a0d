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

mod room;
mod snapshot;
mod watch;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tess_client::{Attempt, Client, ConnectionPool};
use tess_crypto::Hash;
use tess_execution::query::{Circumstances, QueryModule, Rows, Wanted};
pub use tess_execution::query::{Query, Unfit};
use tess_protocol::keys::CellSummary;
use tess_protocol::{CellId, Certificate, Height, Time, Verdict};
use tess_threads::run_blocking;
use tokio::sync::Semaphore;

use self::room::Room;
use self::snapshot::{Fetcher, REQUESTS_AT_ONCE, Snapshot, fits_in};
pub use self::watch::Watch;

/// So many times all rows are read afresh at the newest height, which needs no wait for one to be retained.
const FRESH_ROUNDS_MAX: u32 = 4;
/// At one height.
const ROUNDS_MAX: u32 = 200;
/// For all the rounds at kept heights. The pool's timeout is for each request, and 200 round trips may well take longer.
const TIME_MAX: Duration = Duration::from_secs(120);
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
    /// It is no verdict, since the count of rounds depends on the client's guesses.
    #[error(
        "the query has over {ROUNDS_MAX} reads that each depend on the last, so it has no answer. Send it as a call"
    )]
    TooManyRounds,
}

/// Remembers compiled modules, and which rows each query has lately used. Its clones share that. No answer depends on it.
#[derive(Clone)]
pub struct Querier {
    memory: Arc<Mutex<Memory>>,
    cores: Arc<Semaphore>,
    room: Arc<Room>,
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
        Self { memory: Arc::default(), cores: Semaphore::new(cores).into(), room: Arc::default() }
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
        Ok(self.ask(pool, client, query, FRESH_ROUNDS_MAX).await?.0)
    }

    /// With the rows, if a source keeps their height.
    async fn ask(
        &self,
        pool: &ConnectionPool,
        client: &Client,
        query: &Query,
        fresh_rounds_max: u32,
    ) -> Result<(Answer, Option<Snapshot>), Error> {
        let (mut wanted, mut rounds) = (self.guess(client, query).await, 0);
        while rounds < fresh_rounds_max && fits_in(REQUESTS_AT_ONCE, &wanted) {
            rounds += 1;
            let (mut snapshot, is_enough) = match Snapshot::newest(pool, client, query.cell, &wanted).await {
                Err(tess_client::Error::HeightExpired(_)) => break,
                fetched => fetched?,
            };
            match self.run_on(pool, client, query, &mut snapshot).await? {
                Some(Ok(verdict)) if !snapshot.has_aged(pool) => {
                    return Ok((self.conclude(pool, query, &snapshot, verdict, rounds), None));
                }
                Some(Err(missed)) => {
                    // A range is kept whole, since the run may have stopped early in it.
                    let used = snapshot.rows.used();
                    wanted.retain(|it| {
                        used.iter()
                            .any(|used| used.range.start < it.range.end && it.range.start < used.range.end)
                    });
                    wanted.extend(missed);
                }
                _ => {}
            }
            if !is_enough {
                break;
            }
        }
        // After a lost height the query goes on from the rows that it has found. A rival does not, or it would seem the faster.
        let found = Arc::new(Mutex::new(wanted.clone()));
        let answer = pool.long_read(
            client,
            query.cell.subnet,
            TIME_MAX.max(pool.timeout()),
            async |attempt: Attempt| {
                let wanted = if attempt.is_rival() { wanted.clone() } else { lock(&found).clone() };
                match self.at_one_height(pool, client, query, &attempt, &wanted, found.clone()).await {
                    Err(Error::Client(error)) => Err(error),
                    ended => Ok(ended),
                }
            },
        );
        let (answer, snapshot) = answer.await??;
        client.see(query.cell.subnet, answer.certificate.header.height);
        Ok((Answer { rounds: rounds + answer.rounds, ..answer }, Some(snapshot)))
    }

    /// `found` has the rows that the oldest attempt has come to. The caller and each attempt have one clone of it.
    async fn at_one_height(
        &self,
        pool: &ConnectionPool,
        client: &Client,
        query: &Query,
        attempt: &Attempt,
        wanted: &[Wanted],
        found: Arc<Mutex<Vec<Wanted>>>,
    ) -> Result<(Answer, Snapshot), Error> {
        let mut fetcher = Fetcher::new(attempt, &self.room);
        let mut snapshot = fetcher.take(query.cell, wanted).await?;
        let mut is_rival = attempt.is_rival();
        for rounds in 1..=ROUNDS_MAX {
            match attempt.apart(self.run_on(pool, client, query, &mut snapshot)).await? {
                None => return Err(tess_client::Error::HeightExpired(snapshot.header().height).into()),
                Some(Ok(verdict)) => {
                    if snapshot.has_aged(pool) {
                        let then = snapshot.row.clone();
                        attempt.apart(snapshot.carry_on(pool, client)).await;
                        // The time and the module may be others, so it runs again. Any further row would be of a height that nobody keeps.
                        if snapshot.row != then
                            && let Some(Ok(verdict)) =
                                attempt.apart(self.run_on(pool, client, query, &mut snapshot)).await?
                        {
                            return Ok((self.conclude(pool, query, &snapshot, verdict, rounds), snapshot));
                        }
                        snapshot.go_back_to(then);
                    }
                    return Ok((self.conclude(pool, query, &snapshot, verdict, rounds), snapshot));
                }
                Some(Err(mut missed)) => {
                    if is_rival && Arc::strong_count(&found) == 2 {
                        // It has outlived the others, and takes over from them.
                        missed.extend(lock(&found).iter().cloned());
                        is_rival = false;
                    } else if !is_rival {
                        *lock(&found) = [snapshot.rows.used(), missed.clone()].concat();
                    }
                    snapshot.rows.make_room();
                    fetcher.extend(&mut snapshot, missed).await?;
                }
            }
        }
        Err(Error::TooManyRounds)
    }

    /// The verdict, or the rows that are lacking. `None` if the module has been deleted since the cell was read.
    async fn run_on(
        &self,
        pool: &ConnectionPool,
        client: &Client,
        query: &Query,
        snapshot: &mut Snapshot,
    ) -> Result<Option<Result<Verdict, Vec<Wanted>>>, Error> {
        let Some(module) = self.module(pool, client, query.cell, snapshot.row.summary.module).await? else {
            return Ok(None);
        };
        module.check(query)?;
        Ok(Some(self.run(module, query, snapshot.circumstances(client), &mut snapshot.rows).await))
    }

    fn conclude(
        &self,
        pool: &ConnectionPool,
        query: &Query,
        snapshot: &Snapshot,
        verdict: Verdict,
        rounds: u32,
    ) -> Answer {
        let used = snapshot.rows.used();
        remember(&mut self.memory().used, REMEMBERED_MAX, query.clone(), used);
        snapshot.answer(pool, verdict, rounds)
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
        lock(&self.memory)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A table that is full begins again.
fn remember<K: Ord, V>(table: &mut BTreeMap<K, V>, len_max: usize, key: K, value: V) {
    if table.len() >= len_max && !table.contains_key(&key) {
        table.clear();
    }
    table.insert(key, value);
}
