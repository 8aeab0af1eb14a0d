//! What a bridge learns of another's store. If no bridge has that open, it reads it, and leaves it as it was.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{Database, DatabaseError, ReadableTable, WriteTransaction};
use serde::Deserialize;
use tess_protocol::{CellId, Nonce};

use super::{
    ANSWERS, CACHE_BYTES, CellRecord, OPEN, OpenCall, Store, begin, from_row, migration, records_in,
};
use crate::answer::Answer;
use crate::request::Digest;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// By idempotency key, the request's digest and its cell.
    pub(crate) keys: HashMap<String, (Digest, CellId)>,
    pub(crate) records: HashMap<CellId, CellRecord>,
    /// The store's time.
    pub(crate) now_s: u64,
    /// Whether its bridge is still working on those requests, and may yet send nothing.
    pub(crate) is_under_way: bool,
    /// The file's time once it had been read.
    #[borsh(skip)]
    pub(crate) modified: Option<SystemTime>,
}

#[derive(Deserialize)]
struct Target {
    cell: String,
    nonce: Nonce,
}

impl Summary {
    /// The record of one cell in a store that this bridge has open.
    pub(crate) fn of_cell(store: &Store, cell: CellId) -> Result<Self> {
        let records = HashMap::from_iter(store.record_of(cell)?.map(|record| (cell, record)));
        Ok(Self { records, now_s: store.now_s(), ..Self::default() })
    }

    /// Whether the store is still as this summary has it.
    pub(crate) fn is_current(&self, file: &Path) -> Result<bool> {
        let is_same = || anyhow::Ok(self.modified == Some(file.metadata()?.modified()?));
        // While another bridge reads it, its time is another.
        Ok(self.modified.is_some() && (is_same()? || exclude_readers(file).map(|_lock| is_same())??))
    }

    /// `None` while a bridge has the store open.
    pub(crate) fn of(file: &Path) -> Result<Option<Self>> {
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
        // Opening it has changed its time, which would make every other reader read it again.
        _ = File::open(file)?.set_modified(metadata.modified()?);
        let modified = Some(file.metadata()?.modified()?);
        Ok(Some(Self { keys, records, now_s, is_under_way: false, modified }))
    }
}

/// Where an answer's call went.
pub(crate) fn target_of(answer: &Answer) -> Option<(CellId, Nonce)> {
    let Target { cell, nonce } = serde_json::from_str(&answer.json).ok()?;
    Some((cell.parse().ok()?, nonce))
}

/// A reader holds this lock while it has the store open, and until it has put the file's time back. A bridge holds it as it opens its own.
/// So a store that its holder finds open is in use by a bridge.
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
        if let Some((cell, nonce)) = target_of(&answer) {
            visit(cell, nonce, Some((key.value().into(), digest)));
        }
    }
    Ok(())
}
