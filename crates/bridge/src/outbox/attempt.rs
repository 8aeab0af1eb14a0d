//! One attempt at an outbox's entry: a post, and then telling the cell the webhook's last word.
//!
//! The entry, its sealing keys and the cell's module can each change while an attempt waits, so each is read when it is used.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hyper::body::Bytes;
use serde_json::json;
use tess_client::{Keys, with_row};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::posted::is_from_the_time;
use super::{Outbox, Payer, RETRY_MIN, cause};
use crate::calls::Purpose;
use crate::cells::Module;
use crate::request::CallRequest;
use crate::webhook::{Response, TryLater};

const RETRY_MAX: Duration = Duration::from_secs(60);
/// An entry that was read longer ago than this is read again before it is posted.
const READING_AGE_MAX: Duration = Duration::from_secs(1);
/// A body that is cut short may come whole next time. After this many the cell is told as much as came.
const CUT_BODIES_MAX: u32 = 2;

/// An entry as a certified reading has shown it.
pub(super) struct Entry {
    pub(super) payer: Payer,
    pub(super) key: Bytes,
    pub(super) value: Vec<u8>,
    pub(super) module: Rc<Module>,
    pub(super) read_at: Instant,
}

/// What one attempt leaves for the next.
#[derive(Default)]
pub(super) struct Progress {
    due: Cell<Option<Instant>>,
    failures: Cell<u32>,
    cut_bodies: Cell<u32>,
    is_acknowledged: Cell<bool>,
}

impl Progress {
    pub(super) fn is_due_by(&self, time: Instant) -> bool {
        self.due.get() <= Some(time)
    }

    /// Counts a failure, and returns how long to wait after it.
    fn back_off(&self) -> Duration {
        let failures = self.failures.replace(self.failures.get().saturating_add(1));
        RETRY_MAX.min(RETRY_MIN.saturating_mul(2u32.saturating_pow(failures)))
    }
}

impl Outbox {
    pub(super) async fn attempt(
        self: Rc<Self>,
        entry: Entry,
        is_repeat: bool,
        progress: Rc<Progress>,
        _room: OwnedSemaphorePermit,
    ) {
        // An entry that outlasts its acknowledgement is posted again at the next attempt, since a restore may have lost that call.
        let delivered = match progress.is_acknowledged.take() {
            true => {
                Err(anyhow!("`{}` has replied for an entry, but has not taken it", self.config.acknowledge))
            }
            false => self.deliver(entry, is_repeat, &progress).await,
        };
        let asked_for =
            |error: anyhow::Error| error.downcast::<TryLater>().map_or(Duration::ZERO, |it| it.retry_after);
        let pause = delivered
            .inspect_err(|error| self.complain(error))
            .map_or_else(|error| progress.back_off().max(asked_for(error)), |()| RETRY_MAX);
        progress.due.set(Some(Instant::now() + pause));
    }

    async fn deliver(&self, mut entry: Entry, is_repeat: bool, progress: &Progress) -> Result<()> {
        let (sealing, cell) = (&self.session.sealing, entry.payer.cell);
        let place = self.webhook.place(is_repeat).await?;
        if entry.read_at.elapsed() > READING_AGE_MAX {
            let (listed, mut reading, rest) =
                self.read(cell, with_row(cell, &[Keys::One(&entry.key)])).await?;
            ensure!(entry.payer.has(&listed), "a restore has given its cell's number to another");
            ensure!(rest.is_empty() || !reading.entries.is_empty(), "a reading of an entry was cut short");
            let Some((_, value)) = reading.entries.pop() else { return Ok(()) };
            entry.module = self.cells.module(cell, reading.summary.module).await.map_err(cause)?;
            entry.value = value.into();
        }
        let ((map, parameters), name) = (self.check(&entry.module)?, self.config.posted_name());
        let id = map.decode_key(&entry.key)?;
        if is_from_the_time(&entry.key) && !self.has_warned_of_old_ids.replace(true) {
            tracing::warn!(
                target: "tess::bridge::outbox::attempt",
                "the outbox `{name}` of `{}` has entries from a module that was built before protocol version 16. After a restore \
                 from a backup, that module pushes them again under new keys. If the cell still runs it, build and deploy the cell again",
                self.config.cell
            );
        }
        let value = sealing.open_for_delivery(&map.value, &entry.value).await;
        let value = value.with_context(|| format!("entry {id} is held back"))?;
        let key = entry.payer.key(name, id.as_str()).to_string();
        let json = json!({ "cell": cell.to_string(), "outbox": name, "id": id, "value": value }).to_string();
        let Response { status, body, is_cut_short } =
            place.post(&key, json.into()).await.context("its webhook failed")?;
        if is_cut_short && parameters.contains(&"body") && progress.cut_bodies.get() < CUT_BODIES_MAX {
            progress.cut_bodies.update(|count| count + 1);
            bail!("its webhook's answer for entry {id} was cut short");
        }

        let body = match body {
            Err(error) if parameters.contains(&"body") => {
                return Err(error.context(format!("its webhook's answer for entry {id} cannot be read")));
            }
            // Should an upgrade add that parameter meanwhile, the call is refused, and the entry is posted again.
            body => body.ok(),
        };
        let (known, method) =
            (json!({ "id": id, "status": status.as_u16(), "body": body }), &self.config.acknowledge);
        let tell = async || {
            let module = self.cells.describe(&cell.to_string()).await.map_err(cause)?.module;
            let args = self.check(&module)?.1.into_iter().map(|name| (name, known[name].clone())).collect();
            let request = CallRequest { cell: cell.to_string(), method: method.clone(), args, key: None };
            let (Ok(answer) | Err(answer)) = self.calls.call(request, Purpose::Acknowledgement).await;
            anyhow::Ok(answer)
        };
        let telling = Progress::default();
        loop {
            let error = match tell().await {
                Ok(answer) if answer.status == 200 => break,
                // The entry gives up its place, since the cell may say the same every time.
                Ok(answer) if [409, 422, 424].contains(&answer.status) => {
                    bail!("`{method}` refused the answer {status}: {}", cause(answer))
                }
                Ok(answer) => cause(answer),
                Err(error) => error,
            };
            self.complain(&error.context(format!("`{method}` did not reply")));
            sleep(telling.back_off()).await;
        }
        progress.is_acknowledged.set(true);
        Ok(())
    }
}
