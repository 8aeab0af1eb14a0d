//! Brings a new store, or one of an earlier version, to the present form in one transaction.

use std::collections::HashMap;

use anyhow::{Context, Result};
use redb::{ReadableTable, TableDefinition, TableHandle, WriteTransaction};
use tess_crypto::Hash;
use tess_protocol::{CellId, NetworkId, Nonce, SignedCall, decode};

use super::{
    ANSWER_LIFETIME, ANSWERS, ASKED, BY_AGE, CELLS, CLOCK, CellRecord, IdempotencyKey, KEYS, OPEN, OpenCall,
    SINCE_14, SINCE_16, SUBNETS, UNVOUCHED, from_row, kept_calls, put_records, summary, to_row,
};
use crate::answer::Answer;
use crate::request::Digest;

/// By cell, the lowest nonce of any call to it. Only a store of version 14 has it, in its first day.
pub(super) const FIRST_NONCES: TableDefinition<&[u8], u64> = TableDefinition::new("first_nonces");

/// The next nonce if it was known, the end of any doubt, and the origin.
type RecordOfVersion15 = (Option<Nonce>, u64, Option<NetworkId>);

/// Returns the store's time.
pub(super) fn prepare(transaction: &WriteTransaction) -> Result<u64> {
    let tables = Vec::from_iter(transaction.list_tables()?);
    let has = |name: &str| tables.iter().any(|it| it.name() == name);
    if tables.is_empty() {
        transaction.open_table(SINCE_14)?;
    }
    if tables.is_empty() || has(FIRST_NONCES.name()) {
        transaction.open_table(UNVOUCHED)?;
    }
    if !has(CLOCK.name()) {
        from_version_13(transaction)?;
    }
    if !has(CELLS.name()) {
        from_version_14(transaction)?;
    }
    if !has(SINCE_16.name()) {
        from_version_15(transaction)?;
    }
    transaction.open_table(SUBNETS)?;
    transaction.open_table(ASKED)?;
    kept_calls::create_tables(transaction)?;
    let now_s = transaction.open_table(CLOCK)?.get(())?.context("its clock has gone")?.value();
    Ok(now_s)
}

fn from_version_13(transaction: &WriteTransaction) -> Result<()> {
    transaction.open_table(CLOCK)?.insert((), 0)?;
    // Its dates came from the machine's clock, so each answer begins its lifetime again.
    transaction.delete_table(BY_AGE)?;
    let mut calls = transaction.open_table(OPEN)?;
    let old = calls.iter()?.map(|row| Ok(decode(row?.1.value())?));
    for (call, key) in old.collect::<Result<Vec<(SignedCall, Option<(String, Hash)>)>>>()? {
        let (id, key) = (call.id().0.0, key.map(|(text, hash)| IdempotencyKey { text, digest: hash.into() }));
        calls.insert(id, &to_row(&id, &OpenCall::new(call, key))[..])?;
    }
    let (mut answers, mut by_age) = (transaction.open_table(ANSWERS)?, transaction.open_table(BY_AGE)?);
    let keys = answers.iter()?.map(|row| Ok(row?.0.value().to_owned()));
    for key in keys.collect::<Result<Vec<_>>>()? {
        let (hash, answer): (Hash, Answer) = decode(answers.get(&*key)?.context("a row has gone")?.value())?;
        answers.insert(&*key, &to_row(key.as_bytes(), &(Digest::from(hash), answer))[..])?;
        by_age.insert((0, &*key), ())?;
    }
    Ok(())
}

fn from_version_14(transaction: &WriteTransaction) -> Result<()> {
    let (mut keys, mut cells) = (transaction.open_table(KEYS)?, transaction.open_table(CELLS)?);
    for row in transaction.open_table(ANSWERS)?.iter()? {
        keys.insert(row?.0.value(), ())?;
    }
    for row in transaction.open_table(FIRST_NONCES)?.iter()? {
        let (cell, first) = row?;
        let doubted_until_s = if first.value() > 0 { ANSWER_LIFETIME.as_secs() } else { 0 };
        let record: RecordOfVersion15 = (None, doubted_until_s, None);
        cells.insert(cell.value(), &to_row(cell.value(), &record)[..])?;
    }
    transaction.delete_table(FIRST_NONCES)?;
    Ok(())
}

/// Earlier versions took a cell's nonce on trust if they had no record of it. Now the store accounts only for the calls that it shows.
fn from_version_15(transaction: &WriteTransaction) -> Result<()> {
    transaction.open_table(SINCE_16)?;
    let mut records = HashMap::<CellId, CellRecord>::new();
    for row in transaction.open_table(CELLS)?.iter()? {
        let (cell, row) = row?;
        let (next, doubted_until_s, origin): RecordOfVersion15 = from_row(cell.value(), row.value())?;
        let record =
            CellRecord { next_nonce: next.unwrap_or_default(), inherited: Nonce(0), doubted_until_s, origin };
        records.insert(decode(cell.value())?, record);
    }
    summary::for_each_call(transaction, |cell, nonce, _| {
        records.entry(cell).or_default().raise_to(nonce.next())
    })?;
    put_records(transaction, records)
}
