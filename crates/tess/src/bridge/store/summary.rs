//! Reads the store of a bridge that is not running, and leaves it as it was.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use redb::{Database, DatabaseError, ReadableTable, WriteTransaction};
use serde::Deserialize;
use tess_protocol::{CellId, Nonce};

use super::{ANSWERS, CACHE_BYTES, CellRecord, OPEN, OpenCall, begin, from_row, migration, records_in};
use crate::bridge::answer::Answer;
use crate::bridge::request::Digest;

#[derive(Default)]
pub(in crate::bridge) struct Summary {
    /// By idempotency key, the request's digest and its cell.
    pub(in crate::bridge) keys: HashMap<String, (Digest, CellId)>,
    pub(in crate::bridge) records: HashMap<CellId, CellRecord>,
    /// The store's time.
    pub(in crate::bridge) now_s: u64,
    /// The file's time once it had been read, since reading changes that.
    pub(in crate::bridge) modified: Option<SystemTime>,
}

/// Where an answer's call went.
#[derive(Deserialize)]
struct Target {
    cell: String,
    nonce: Nonce,
}

impl Summary {
    /// `None` while a bridge has the store open.
    pub(in crate::bridge) fn of(file: &Path) -> Result<Option<Self>> {
        let _lock = exclude_readers(file)?;
        let metadata = file.metadata()?;
        if metadata.len() == 0 {
            return Ok(Some(Self { modified: Some(metadata.modified()?), ..Self::default() }));
        }
        let mut database = match Database::builder().set_cache_size(CACHE_BYTES).open(file) {
            Err(DatabaseError::DatabaseAlreadyOpen) => return Ok(None),
            opened => opened?,
        };
        database.check_integrity()?;
        // The store may be an earlier release's, which must still be able to open it, so the conversion is not committed.
        let transaction = begin(&database)?;
        let now_s = migration::prepare(&transaction)?;
        let mut keys = HashMap::new();
        for_each_call(&transaction, |cell, _, key| {
            keys.extend(key.map(|(text, digest)| (text, (digest, cell))))
        })?;
        let records = records_in(&transaction)?;
        transaction.abort()?;
        drop(database);
        Ok(Some(Self { keys, records, now_s, modified: Some(file.metadata()?.modified()?) }))
    }
}

/// A reader holds this lock while it has the store open. So a store that its holder finds open is in use by a bridge.
pub(super) fn exclude_readers(store: &Path) -> io::Result<File> {
    let lock = File::options().write(true).create(true).truncate(false).open(store.with_extension("lock"))?;
    lock.lock().map(|()| lock)
}

/// Visits each call that is open or has a kept answer, with its idempotency key and its request's digest.
pub(super) fn for_each_call(
    transaction: &WriteTransaction,
    mut visit: impl FnMut(CellId, Nonce, Option<(String, Digest)>),
) -> Result<()> {
    for row in transaction.open_table(OPEN)?.iter()? {
        let (id, row) = row?;
        let OpenCall { call, key, .. } = from_row(&id.value(), row.value())?;
        visit(call.cell(), call.nonce(), key.map(|key| (key.text, key.digest)));
    }
    for row in transaction.open_table(ANSWERS)?.iter()? {
        let (key, row) = row?;
        let (digest, answer): (Digest, Answer) = from_row(key.value().as_bytes(), row.value())?;
        if let Ok(Target { cell, nonce }) = serde_json::from_str(&answer.json)
            && let Ok(cell) = cell.parse()
        {
            visit(cell, nonce, Some((key.value().into(), digest)));
        }
    }
    Ok(())
}
