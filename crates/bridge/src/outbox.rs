//! Delivering one cell's outbox: each entry is posted until its webhook has a last word, and the cell is then told that word.
//!
//! The cell's own store says what is still to do, so nothing here needs to outlast a crash.
//! A scan finds the entries that are due, and begins one attempt at each. Between attempts nothing of an entry's value is kept.

mod attempt;
mod payer;
mod posted;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use hyper::body::Bytes;
use tess_client::{CellReading, Keys, with_row};
use tess_interface::{StoredMap, Type, without_generation};
use tess_protocol::api::ReadAt;
use tess_protocol::catalog::CellEntry;
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Height, NetworkId, decode};
use tess_session::Session;
use tess_session::names::{NoSuchName, SharedName};
use tokio::sync::Semaphore;
use tokio::task::{self, JoinHandle};
use tokio::time::sleep;

use self::attempt::{Entry, Progress};
use self::payer::Payer;
use super::answer::Answer;
use super::calls::Calls;
use super::cells::{Cells, Module};
use super::config::OutboxConfig;
use super::upstream::Sessions;
use super::webhook::Webhook;

/// A scan pauses for this long at its end, and after every [`ATTEMPTS_MAX`] entries or so that have no attempt under way.
const SCAN_INTERVAL: Duration = Duration::from_millis(100);
const LOOK_UP_INTERVAL: Duration = Duration::from_secs(5);
/// This many first attempts may be under way, and as many repeats. An entry that waits for its next attempt counts as neither.
const ATTEMPTS_MAX: usize = 1024;
const RETRY_MIN: Duration = Duration::from_millis(250);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Outbox {
    config: OutboxConfig,
    session: Rc<Sessions>,
    cells: Rc<Cells>,
    calls: Rc<Calls>,
    webhook: Webhook,
    room_for_firsts: Arc<Semaphore>,
    /// The other half of the room for first attempts, which goes to the entries that have waited longest.
    room_in_turn: Arc<Semaphore>,
    room_for_repeats: Arc<Semaphore>,
    quiet_until: Cell<Instant>,
    has_warned_of_old_ids: Cell<bool>,
    /// As [`OutboxConfig::is_new`]. That word is not for a cell that replaces the first while the bridge runs.
    is_new: Cell<bool>,
    /// The cell that the settings name.
    cell: Cell<Option<CellId>>,
    /// The cell that was last read, and the first network that it was on.
    origin: Cell<Option<(CellId, NetworkId)>>,
}

/// An entry that a scan has found. Dropping it stops any attempt.
struct Delivery {
    progress: Rc<Progress>,
    attempt: Option<JoinHandle<()>>,
    /// Whether it may have been posted, by this run or an earlier one.
    is_repeat: bool,
    found_in: u64,
    /// The number of the last scan that showed it.
    seen_in: u64,
}

#[derive(Default)]
struct Deliveries {
    /// Whose entries they are.
    payer: Option<Payer>,
    by_key: BTreeMap<Bytes, Delivery>,
    /// How many scans have succeeded.
    scans: u64,
    /// When a scan first left a due repeat without room. Those that fall due later wait, so that the oldest cannot take every turn.
    crowded_since: Option<Instant>,
    /// Only what this scan or an earlier one has found gets [`Outbox::room_in_turn`]. It moves on once all of that has been tried.
    turn_of: u64,
}

impl Outbox {
    pub(super) fn new(
        config: &OutboxConfig,
        session: Rc<Sessions>,
        cells: Rc<Cells>,
        calls: Rc<Calls>,
    ) -> Result<Rc<Self>> {
        let (webhook, quiet_until) = (Webhook::new(config)?, Cell::new(Instant::now()));
        Ok(Rc::new(Self {
            config: config.clone(),
            session,
            cells,
            calls,
            webhook,
            room_for_firsts: Semaphore::new(ATTEMPTS_MAX / 2).into(),
            room_in_turn: Semaphore::new(ATTEMPTS_MAX / 2).into(),
            room_for_repeats: Semaphore::new(ATTEMPTS_MAX).into(),
            quiet_until,
            has_warned_of_old_ids: Cell::default(),
            is_new: Cell::new(config.is_new),
            cell: Cell::default(),
            origin: Cell::default(),
        }))
    }

    pub(super) async fn run(self: Rc<Self>) {
        task::spawn_local(self.clone().follow_name());
        let mut deliveries = Deliveries::default();
        loop {
            if let Some(cell) = self.cell.get()
                && let Err(error) = self.scan(cell, &mut deliveries).await
            {
                self.complain(&error.context("cannot be read"));
                self.cells.forget(&cell.to_string());
                sleep(RETRY_MIN).await;
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// A look-up asks every subnet, so it runs beside the scans, which need only the cell's own.
    async fn follow_name(self: Rc<Self>) {
        loop {
            match self.session.cell(&self.config.cell).await {
                Ok(cell) => {
                    self.cell.set(Some(cell));
                    sleep(LOOK_UP_INTERVAL).await;
                }
                Err(error) => {
                    if error.is::<SharedName>() || error.is::<NoSuchName>() {
                        self.cell.set(None);
                    }
                    self.complain(&error.context("its cell cannot be looked up"));
                    sleep(RETRY_MIN).await;
                }
            }
        }
    }

    /// Begins an attempt at each entry that is due, lowest id first, and forgets those that have gone.
    async fn scan(self: &Rc<Self>, cell: CellId, deliveries: &mut Deliveries) -> Result<()> {
        let Deliveries { payer: served, by_key, scans, crowded_since, turn_of } = deliveries;
        let mut has_turns_left = false;
        let (due_by, mut is_crowded) = (crowded_since.unwrap_or_else(Instant::now), false);
        let module = self.cells.describe(&cell.to_string()).await.map_err(cause)?.module;
        if let Err(error) = self.config.require_keys_of_version_13()
            && self.calls.has_called_without_store(cell).await?
        {
            return Err(error);
        }
        let (prefix, origin) = (self.check(&module)?.0.prefix(), self.origin_of(cell).await?);
        let (mut unread, mut read_since_pause) = (with_row(cell, &[Keys::Prefix(&prefix)]), 0);
        while unread.len() > 1 {
            if read_since_pause >= ATTEMPTS_MAX {
                read_since_pause = 0;
                sleep(SCAN_INTERVAL).await;
            }
            let read_at = Instant::now();
            let (entry, page, rest) = self.read(cell, unread).await?;
            let payer = Payer::new(origin, cell, &entry);
            if served.take_if(|it| *it != payer).is_some() {
                by_key.clear();
            }
            if served.is_none() {
                payer.claim(&self.session.home.path().with_file_name(""), &self.config)?;
            }
            let is_new_from_the_time =
                |key: &Bytes| posted::is_from_the_time(key) && !by_key.contains_key(key);
            let has_ids_from_the_time = page.entries.iter().any(|(key, _)| is_new_from_the_time(key));
            if served.is_none() || has_ids_from_the_time {
                posted::note(self, payer, page.certificate.header, has_ids_from_the_time).await?;
                *served = Some(payer);
            }
            let module = self.cells.module(cell, page.summary.module).await.map_err(cause)?;
            ensure!(self.check(&module)?.0.prefix() == prefix, "it has just moved to another generation");
            for (key, value) in page.entries {
                // A slice of the page would keep all of it in memory.
                let key = Bytes::copy_from_slice(&key);
                let new = || Delivery {
                    progress: Rc::default(),
                    attempt: None,
                    is_repeat: *scans == 0,
                    found_in: *scans,
                    seen_in: 0,
                };
                let delivery = by_key.entry(key.clone()).or_insert_with(new);
                delivery.seen_in = *scans;
                let has_turn = !delivery.is_repeat && delivery.found_in <= *turn_of;
                let room = match delivery.is_repeat {
                    true => &self.room_for_repeats,
                    false if has_turn && self.room_in_turn.available_permits() > 0 => &self.room_in_turn,
                    false => &self.room_for_firsts,
                };
                let is_idle = delivery.attempt.as_ref().is_none_or(JoinHandle::is_finished);
                let is_due = is_idle && delivery.progress.is_due_by(due_by);
                read_since_pause += usize::from(is_idle && !(is_due && room.available_permits() > 0));
                if is_due {
                    let Ok(room) = room.clone().try_acquire_owned() else {
                        is_crowded |= delivery.is_repeat;
                        has_turns_left |= has_turn;
                        continue;
                    };
                    let entry = Entry { payer, key, value: value.to_vec(), module: module.clone(), read_at };
                    let attempt =
                        self.clone().attempt(entry, delivery.is_repeat, delivery.progress.clone(), room);
                    // In a box, since a finished task keeps its future's room until its handle is dropped.
                    (delivery.attempt, delivery.is_repeat) =
                        (Some(task::spawn_local(Box::pin(attempt))), true);
                }
            }
            unread = [with_row(cell, &[]), rest].concat();
        }
        by_key.retain(|_, delivery| delivery.seen_in == *scans);
        *scans += 1;
        if !has_turns_left {
            *turn_of = *scans;
        }
        *crowded_since = is_crowded.then_some(due_by);
        Ok(())
    }

    /// Reads a page of [`with_row`]'s ranges, and returns those that it leaves. The catalog's entry is read at the same height,
    /// since a restore can give the number to another cell at any time.
    async fn read(
        &self,
        cell: CellId,
        ranges: Vec<KeyRange>,
    ) -> Result<(CellEntry, CellReading, Vec<KeyRange>)> {
        let Session { pool, client, .. } = &**self.session;
        let ranges = [vec![KeyRange::only(CellEntry::key(cell))], ranges].concat();
        let mut reading =
            pool.query(Some(client), cell.subnet, ReadAt::Newest { min: Height::GENESIS }, ranges).await?;
        let (_, entry) =
            reading.pages.remove(0).entries.pop().with_context(|| format!("there is no cell {cell}"))?;
        let (page, rest) = CellReading::first_page(cell, reading)?;
        Ok((decode(&entry)?, page, rest))
    }

    /// The client must have seen the cell, since an earlier state may lack its lineage.
    async fn origin_of(&self, cell: CellId) -> Result<NetworkId> {
        if let Some((_, origin)) = self.origin.get().filter(|(known, _)| *known == cell) {
            return Ok(origin);
        }
        let Session { pool, client, .. } = &**self.session;
        let lineage = pool.manager(client, cell.subnet, cell.tenant).lineage().await?;
        let origin = lineage.unwrap_or_default().origin(pool.network().id);
        self.origin.set(Some((cell, origin)));
        Ok(origin)
    }

    /// Returns the outbox's description, and the names of the acknowledging method's parameters. Nothing is posted unless the
    /// cell can be told the answer.
    fn check<'a>(&self, module: &'a Module) -> Result<(&'a StoredMap, Vec<&'a str>)> {
        let OutboxConfig { name, acknowledge, .. } = &self.config;
        let map = module.interface.map(name).or(module.interface.map(without_generation(name)));
        let map = map.filter(|map| map.key.to_string() == "u128");
        let map = map.with_context(|| format!("the cell has no `Outbox` named `{name}`"))?;
        let method = module
            .methods
            .get(acknowledge)
            .with_context(|| format!("the cell has no method `{acknowledge}`"))?;
        let Type::Struct(fields) = &method.plain.args else {
            return Err(anyhow!("`{acknowledge}` names no parameters"));
        };
        let is_known = |(name, kind): &(String, Type)| {
            [("id", "u128"), ("status", "u16"), ("body", "string")].contains(&(name, &kind.to_string()))
        };
        ensure!(
            fields.iter().all(is_known) && fields.iter().any(|(name, _)| name == "id"),
            "`{acknowledge}` must take `id: u128`, and may take only `status: u16` and `body: String` besides"
        );
        Ok((map, fields.iter().map(|(name, _)| name.as_str()).collect()))
    }

    fn complain(&self, error: &anyhow::Error) {
        if self.quiet_until.get() <= Instant::now() {
            self.quiet_until.set(Instant::now() + COMPLAINT_INTERVAL);
            tracing::warn!(target: "tess::bridge::outbox", "the outbox `{}` of `{}`: {error:#}", self.config.name, self.config.cell);
        }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.attempt.iter().for_each(JoinHandle::abort);
    }
}

fn cause(answer: Answer) -> anyhow::Error {
    anyhow!("{}", answer.json.trim())
}
