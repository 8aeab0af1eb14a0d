//! Delivering one cell's outbox: each entry is posted until its webhook has a last word, and the cell is then told that word.
//!
//! The cell's own store says what is still to do, so nothing here needs to outlast a crash.

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use hyper::body::Bytes;
use serde_json::{Value, json};
use tess_client::{CellReading, Keys, with_row};
use tess_crypto::Hash;
use tess_interface::{StoredMap, Type, without_generation};
use tess_protocol::api::ReadAt;
use tess_protocol::{CellId, Height, NetworkId, encode};
use tokio::task::{self, JoinHandle};
use tokio::time::sleep;

use super::answer::Answer;
use super::calls::{CallRequest, Calls};
use super::cells::{Cells, Described, Module};
use super::config::OutboxConfig;
use super::webhook::{Response, Webhook};
use crate::session::Session;

const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// Later entries wait while this many are being delivered.
const DELIVERIES_MAX: usize = 1024;
const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(60);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Outbox {
    config: OutboxConfig,
    session: Rc<Session>,
    cells: Rc<Cells>,
    calls: Rc<Calls>,
    webhook: Webhook,
    quiet_until: Cell<Instant>,
    /// The cell that was last read, and the first network that it was on.
    origin: Cell<Option<(CellId, NetworkId)>>,
}

/// Dropping it stops the delivery.
struct Delivery(JoinHandle<()>);

/// By cell and key in its store.
type Deliveries = HashMap<(CellId, Bytes), Delivery>;

impl Outbox {
    pub(super) fn new(
        config: &OutboxConfig,
        session: Rc<Session>,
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
            quiet_until,
            origin: Cell::default(),
        }))
    }

    pub(super) async fn run(self: Rc<Self>) {
        let mut deliveries = Deliveries::new();
        loop {
            if let Err(error) = self.scan(&mut deliveries).await {
                self.complain(&error.context("cannot be read"));
                self.cells.forget(&self.config.cell);
                sleep(RETRY_MIN).await;
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// Begins to deliver the entries that are new, and stops delivering those that have gone.
    async fn scan(self: &Rc<Self>, deliveries: &mut Deliveries) -> Result<()> {
        let Session { pool, client, .. } = &*self.session;
        let Described { id: cell, module } = self.cells.describe(&self.config.cell).await.map_err(cause)?;
        let (prefix, mut present) = (self.check(&module)?.0.prefix(), Vec::new());
        let origin = self.origin_of(cell).await?;
        let mut unread = with_row(cell, &[Keys::Prefix(&prefix)]);
        while unread.len() > 1 && present.len() < DELIVERIES_MAX {
            let reading = pool
                .query(Some(client), cell.subnet, ReadAt::Newest { min: Height::GENESIS }, unread)
                .await?;
            let (page, rest) = CellReading::first_page(cell, reading)?;
            let module = self.cells.module(cell, page.summary.module).await.map_err(cause)?;
            let (map, parameters) = self.check(&module)?;
            ensure!(map.prefix() == prefix, "it has just moved to another generation");
            for (key, value) in page.entries.into_iter().take(DELIVERIES_MAX - present.len()) {
                let place = (cell, key);
                if !deliveries.contains_key(&place) {
                    let value = self.session.sealing.open_for_delivery(&map.value, map.value.decode(&value)?);
                    let entry = (map.decode_key(&place.1)?, value.await?);
                    let delivery = self.clone().deliver(origin, cell, entry, parameters.clone());
                    deliveries.insert(place.clone(), Delivery(task::spawn_local(delivery)));
                }
                present.push(place);
            }
            unread = [with_row(cell, &[]), rest].concat();
        }
        *deliveries = present.into_iter().filter_map(|place| deliveries.remove_entry(&place)).collect();
        Ok(())
    }

    /// The client must have seen the cell, since an earlier state may lack its lineage.
    async fn origin_of(&self, cell: CellId) -> Result<NetworkId> {
        if let Some((_, origin)) = self.origin.get().filter(|(known, _)| *known == cell) {
            return Ok(origin);
        }
        let Session { pool, client, .. } = &*self.session;
        let lineage = pool.manager(client, cell.subnet, cell.tenant).lineage().await?;
        let origin = lineage.unwrap_or_default().origin(pool.network().id);
        self.origin.set(Some((cell, origin)));
        Ok(origin)
    }

    /// Returns the outbox's description, and the names of the acknowledging method's parameters. Nothing is posted unless the
    /// cell can be told the answer.
    fn check<'a>(&self, module: &'a Module) -> Result<(&'a StoredMap, Rc<[String]>)> {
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
        Ok((map, fields.iter().map(|(name, _)| name.clone()).collect()))
    }

    async fn deliver(
        self: Rc<Self>,
        origin: NetworkId,
        cell: CellId,
        (id, value): (Value, Value),
        parameters: Rc<[String]>,
    ) {
        let (name, acknowledge) = (self.config.posted_name(), &self.config.acknowledge);
        // It does not cover the value, which an upgrade may convert between two posts.
        let key = Hash::of(&encode(&(origin, cell, name, id.as_str()))).to_string();
        let json = Bytes::from(
            json!({ "cell": cell.to_string(), "outbox": name, "id": id, "value": value }).to_string(),
        );
        let post_and_tell = async || {
            let posted = self.webhook.post(&key, json.clone()).await;
            let Response { status, body } = posted.context("its webhook failed")?;
            let known = json!({ "id": id, "status": status.as_u16(), "body": body });
            let args: Value = parameters.iter().map(|name| (name.clone(), known[name].clone())).collect();
            let told = self.retry(async || self.tell(cell, args.clone()).await).await;
            ensure!(told.status == 200, "`{acknowledge}` refused the answer {status}: {}", told.json.trim());
            Ok(())
        };
        self.retry(post_and_tell).await;
        // The next scan that succeeds ends this task.
        sleep(RETRY_MAX).await;
        self.complain(&anyhow!("`{acknowledge}` has replied for entry {id}, but may not have taken it"));
    }

    /// Succeeds if the cell replies or refuses.
    async fn tell(&self, cell: CellId, args: Value) -> Result<Answer> {
        let method = &self.config.acknowledge;
        let request = CallRequest { cell: cell.to_string(), method: method.clone(), args, key: None };
        let (Ok(answer) | Err(answer)) = self.calls.call(request).await;
        ensure!([200, 409].contains(&answer.status), "`{method}` did not reply: {}", answer.json.trim());
        Ok(answer)
    }

    async fn retry<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> T {
        let mut pause = RETRY_MIN;
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => self.complain(&error),
            }
            sleep(pause).await;
            pause = RETRY_MAX.min(2 * pause);
        }
    }

    fn complain(&self, error: &anyhow::Error) {
        if self.quiet_until.get() <= Instant::now() {
            self.quiet_until.set(Instant::now() + COMPLAINT_INTERVAL);
            tracing::warn!("the outbox `{}` of `{}`: {error:#}", self.config.name, self.config.cell);
        }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn cause(answer: Answer) -> anyhow::Error {
    anyhow!("{}", answer.json.trim())
}
