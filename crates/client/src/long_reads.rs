//! Reads of several pages at one height, which only the source of the first page can finish. A query's rows come this way too.
//!
//! **`paging.places`.** A later page waits at its replica behind every request that was sent before it. So if all the reads of
//! a burst began at once, each would lose its height before its second page came. A pool therefore has a number of *places*
//! for each subnet, and a long read waits for one, oldest first. There is one more place for each read that ends or gains in a
//! second, and one fewer for each that gains nothing in one. A read that has waited for nine tenths of the pool's timeout fails.
//!
//! Rivals (rule `paging.rival`) are bounded apart, to a quarter as many, so that they still start while a slow source holds
//! the places. A rival's first page is asked for only while its trial lasts. Each rival makes its source keep another
//! height, which can push out those of other reads. So when one loses to an attempt whose pages come quickly, the next waits twice as long.

use std::hash::{BuildHasher, RandomState};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::select_all;
use parking_lot::Mutex;
use tess_protocol::api::ReadAt;
use tess_protocol::keys::KeyRange;
use tess_protocol::{Header, Height, SubnetId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::dispatch::Job;
use crate::{Answer, Client, ConnectionPool, Error, Page, Reading, Trouble};

/// How long a read of several pages runs alone, and then how long each rival has to show that its source is faster.
const TRIAL: Duration = Duration::from_secs(1);
/// So many pages in a trial are quick.
const QUICK_PAGES: usize = 4;
const PLACES_MIN: usize = 8;
const PLACES_AT_FIRST: usize = 64;
/// Their pages fill the 32 MiB that a replica queues.
const PLACES_MAX: usize = 256;
const PLACES_A_RIVAL: usize = 4;
/// What a page gains besides its entries, since proving an absence is progress too.
const PAGE_GAIN: usize = 64;

/// Rule `paging.places`, for one subnet.
#[derive(Debug)]
pub(crate) struct Places {
    free: Semaphore,
    counts: Mutex<Counts>,
}

#[derive(Debug)]
struct Counts {
    wanted: usize,
    /// Free or taken. It is above `wanted` until enough reads have ended.
    existing: usize,
    rivals: usize,
}

struct Place<'a>(&'a Places);

struct RivalsPlace<'a>(&'a Places);

impl Default for Places {
    fn default() -> Self {
        let counts = Counts { wanted: PLACES_AT_FIRST, existing: PLACES_AT_FIRST, rivals: 0 };
        Self { free: Semaphore::new(PLACES_AT_FIRST), counts: counts.into() }
    }
}

impl Places {
    async fn take(&self) -> Place<'_> {
        self.free.acquire().await.expect("it is never closed").forget();
        Place(self)
    }

    fn take_for_rival(&self) -> Option<RivalsPlace<'_>> {
        let counts = &mut *self.counts.lock();
        (counts.rivals < counts.wanted / PLACES_A_RIVAL).then(|| {
            counts.rivals += 1;
            RivalsPlace(self)
        })
    }

    fn adjust(&self, has_gained: bool) {
        let Counts { wanted, existing, .. } = &mut *self.counts.lock();
        *wanted = if has_gained { *wanted + 1 } else { *wanted - 1 }.clamp(PLACES_MIN, PLACES_MAX);
        if wanted > existing {
            *existing += 1;
            self.free.add_permits(1);
        } else {
            *existing -= self.free.forget_permits(*existing - *wanted);
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Counts { wanted, existing, .. } = &mut *self.0.counts.lock();
        if existing > wanted { *existing -= 1 } else { self.0.free.add_permits(1) }
    }
}

impl Drop for RivalsPlace<'_> {
    fn drop(&mut self) {
        self.0.counts.lock().rivals -= 1;
    }
}

/// One try at a long read, at one source. All its pages must be fetched through it, so that its speed is known.
pub struct Attempt {
    pool: ConnectionPool,
    subnet: SubnetId,
    reader: Client,
    /// Without one it starts at the usual source.
    turn: Option<usize>,
    is_rival: bool,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The bytes that it has read since the last trial ended, and in how many answers.
    gained: AtomicUsize,
    answers: AtomicUsize,
    /// Each clone is work that it is doing meanwhile, for which its source is not to blame.
    other_work: Arc<()>,
}

/// An attempt that is under way.
struct Running<'a, F> {
    read: Pin<Box<F>>,
    progress: Arc<Progress>,
    /// A rival has this while it is on trial.
    trial: Option<RivalsPlace<'a>>,
}

impl Attempt {
    /// Whether another attempt was under way when this one began.
    pub fn is_rival(&self) -> bool {
        self.is_rival
    }

    /// Reads at a height that the source then keeps.
    pub async fn first_page(&self, ranges: Vec<KeyRange>) -> Result<Reading, Error> {
        let ((done, first), client) = (Answer::pair(), self.reader.clone());
        let (at, done) = (ReadAt::Retained { min: Height::GENESIS }, Box::new(done));
        let job = match self.turn {
            Some(turn) => Job::Retain { client, turn, ranges, done },
            None => Job::Query { client: Some(client), at, ranges, done },
        };
        let wait = if self.is_rival { TRIAL } else { self.pool.timeout() };
        self.pool.with_timeout(wait).order(self.subnet, job);
        match first.await {
            Err(Error::ReadTimedOut { .. }) if self.is_rival => Err(Error::HeightExpired(Height::GENESIS)),
            first => first.inspect(|it| self.count(&it.pages)),
        }
    }

    /// As [`ConnectionPool::pages_at`].
    pub async fn pages_at(&self, header: Header, ranges: Vec<KeyRange>) -> Result<Vec<Page>, Error> {
        self.pool.pages_at(header, ranges).await.inspect(|pages| self.count(pages))
    }

    /// Does something that needs no page. No trial ends meanwhile.
    pub async fn apart<T>(&self, work: impl Future<Output = T>) -> T {
        let _working = self.progress.other_work.clone();
        work.await
    }

    pub(crate) fn count(&self, pages: &[Page]) {
        let bytes = pages.iter().map(|page| page.bytes() + PAGE_GAIN).sum();
        self.progress.gained.fetch_add(bytes, Ordering::Relaxed);
        self.progress.answers.fetch_add(1, Ordering::Relaxed);
    }
}

impl ConnectionPool {
    /// Makes a long read within `limit`, at a height no older than any that the client has seen by now. It starts again
    /// elsewhere whenever an attempt ends with [`Error::HeightExpired`]. The client is not shown the height.
    ///
    /// A liar can send each page just in time and refuse the last. So a rival runs beside a long read, at each source in turn.
    /// It is kept if it is over twice as fast, and otherwise makes way for the next.
    pub async fn long_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        client: &Client,
        subnet: SubnetId,
        limit: Duration,
        read: impl Fn(Attempt) -> F,
    ) -> Result<T, Error> {
        let (started, places) = (Instant::now(), self.places(subnet).await?);
        let timed_out = |trouble| Error::ReadTimedOut { waited: started.elapsed(), trouble };
        let _place = timeout(self.timeout() / 10 * 9, places.take())
            .await
            .map_err(|_| timed_out(Trouble::ManyLongReads))?;
        let (reader, mut turn) = (client.stand_in(subnet), None);
        let mut start = |trial: Option<_>| {
            let (pool, reader, progress) = (self.clone(), reader.clone(), Arc::<Progress>::default());
            let is_rival = trial.is_some();
            let read = read(Attempt { pool, subnet, reader, turn, is_rival, progress: progress.clone() });
            turn =
                Some(turn.map_or_else(|| RandomState::new().hash_one(()) as u16 as usize, |turn| turn + 1));
            Running { read: Box::pin(read), progress, trial }
        };
        let (mut attempts, mut trial_ends) = (vec![start(None)], Instant::now() + TRIAL);
        let (mut pause, mut next_rival) = (Duration::ZERO, started);
        loop {
            let reads = select_all(attempts.iter_mut().map(|attempt| attempt.read.as_mut()));
            let ended = timeout_at(started + limit.min(trial_ends - started), reads).await;
            match ended.map(|(result, index, _)| (result, index)) {
                Ok((Err(Error::HeightExpired(_)), index)) => drop(attempts.remove(index)),
                Ok((result, _)) => return result.inspect(|_| places.adjust(true)),
                Err(_) => {}
            }
            if started.elapsed() >= limit {
                return Err(timed_out(Trouble::SlowPages));
            } else if attempts.is_empty() {
                attempts.push(start(None));
            } else if Instant::now() < trial_ends {
                continue;
            } else if attempts.iter().all(|it| Arc::strong_count(&it.progress.other_work) == 1) {
                let (has_gained, was_needless) = end_trial(&mut attempts);
                places.adjust(has_gained);
                if was_needless {
                    pause = 2 * pause.max(TRIAL);
                    next_rival = Instant::now() + pause;
                }
                if Instant::now() >= next_rival || !has_gained {
                    attempts.extend(places.take_for_rival().map(|place| start(Some(place))));
                }
            }
            trial_ends = Instant::now() + TRIAL;
        }
    }
}

/// Drops the rival unless it has won. Returns whether any attempt has gained, and whether a rival has lost to quick pages.
fn end_trial<F>(attempts: &mut Vec<Running<F>>) -> (bool, bool) {
    let gains = Vec::from_iter(attempts.iter().map(|it| it.progress.gained.swap(0, Ordering::Relaxed)));
    let lost = gains.split_last().and_then(|(newest, older)| {
        attempts.pop_if(|it| it.trial.take().is_some() && older.iter().any(|older| *newest <= 2 * older))
    });
    let answers = attempts.iter().map(|it| it.progress.answers.swap(0, Ordering::Relaxed)).max();
    (gains.iter().any(|gain| *gain > 0), lost.is_some() && answers >= Some(QUICK_PAGES))
}
