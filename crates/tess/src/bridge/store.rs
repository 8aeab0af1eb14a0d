//! What the bridge must know after a crash: each call that it may have sent, and the answers to idempotency keys.
//!
//! One thread writes, and commits together all the changes that came during its last sync.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{future, thread};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition, TableHandle};
use tess_crypto::Hash;
use tess_protocol::{SignedCall, decode, encode};
use tokio::sync::oneshot;

use super::answer::Answer;

/// Each [`OpenCall`], by its id.
const OPEN: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("open");
/// By idempotency key, the request's digest and its last answer.
const ANSWERS: TableDefinition<&str, &[u8]> = TableDefinition::new("answers");
/// The keys of those answers, after the Unix time at which each was given.
const BY_AGE: TableDefinition<(u64, &str), ()> = TableDefinition::new("by_age");
/// It has no rows, and only a store that was made since version 14 has it.
const SINCE_14: TableDefinition<(), ()> = TableDefinition::new("since_14");

const ANSWER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A commit forgets at most this many old answers more than it adds.
const EXTRA_EXPIRIES_MAX: usize = 256;
const CACHE_BYTES: usize = 64 << 20;

/// A call that has no last answer yet.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct OpenCall {
    pub(super) call: SignedCall,
    pub(super) key: Option<IdempotencyKey>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct IdempotencyKey {
    pub(super) text: String,
    /// Of the request that it came with.
    pub(super) digest: Hash,
}

pub(super) struct Store {
    database: Arc<Database>,
    changes: mpsc::Sender<Change>,
}

struct Change {
    open: OpenCall,
    answer: Option<Answer>,
    synced: oneshot::Sender<()>,
}

impl Store {
    /// Also returns where the error will come if a write fails. No write ends after that.
    pub(super) fn open(file: &Path) -> Result<(Self, oneshot::Receiver<anyhow::Error>)> {
        let database = match Database::builder().set_cache_size(CACHE_BYTES).create(file) {
            Err(DatabaseError::DatabaseAlreadyOpen) => {
                anyhow::bail!("another bridge is running with this key. Give each bridge its own, with --key")
            }
            opened => Arc::new(opened.with_context(|| format!("cannot open {}", file.display()))?),
        };
        if database.begin_read()?.list_tables()?.next().is_none() {
            let transaction = database.begin_write()?;
            transaction.open_table(SINCE_14)?;
            transaction.commit()?;
        }
        // This creates the other tables.
        commit(&database, &[], SystemTime::now())?;
        crate::home::sync_name(file)?;

        let ((changes, queue), (failed, failure), shared) =
            (mpsc::channel(), oneshot::channel(), database.clone());
        let write = move || {
            while let Ok(first) = queue.recv() {
                let changes: Vec<Change> = [first].into_iter().chain(queue.try_iter()).collect();
                if let Err(error) = commit(&shared, &changes, SystemTime::now()) {
                    return drop(failed.send(error));
                }
                changes.into_iter().for_each(|change| _ = change.synced.send(()));
            }
        };
        thread::Builder::new().name("store".into()).spawn(write)?;
        Ok((Self { database, changes }, failure))
    }

    pub(super) fn is_from_before_version_14(&self) -> Result<bool> {
        Ok(self.database.begin_read()?.list_tables()?.all(|table| table.name() != SINCE_14.name()))
    }

    /// Whether any of its answers is still within its lifetime.
    pub(super) fn has_recent_answers(&self) -> Result<bool> {
        let table = self.database.begin_read()?.open_table(BY_AGE)?;
        let now_s = UNIX_EPOCH.elapsed()?.as_secs();
        Ok(table.last()?.is_some_and(|(row, _)| row.value().0 + ANSWER_LIFETIME.as_secs() >= now_s))
    }

    pub(super) fn open_calls(&self) -> Result<Vec<OpenCall>> {
        let table = self.database.begin_read()?.open_table(OPEN)?;
        table.iter()?.map(|row| Ok(decode(row?.1.value())?)).collect()
    }

    /// The digest of the request that first had this key, and its answer.
    pub(super) fn answer(&self, key: &str) -> Result<Option<(Hash, Answer)>> {
        let table = self.database.begin_read()?.open_table(ANSWERS)?;
        Ok(table.get(key)?.map(|row| decode(row.value())).transpose()?)
    }

    /// Without an answer it adds the call, and with one it ends it. The future is ready once that is on the disk.
    pub(super) fn write(&self, open: OpenCall, answer: Option<Answer>) -> impl Future<Output = ()> + use<> {
        let (synced, is_synced) = oneshot::channel();
        _ = self.changes.send(Change { open, answer, synced });
        async {
            if is_synced.await.is_err() {
                future::pending().await
            }
        }
    }
}

fn commit(database: &Database, changes: &[Change], now: SystemTime) -> Result<()> {
    let (transaction, now_s) = (database.begin_write()?, now.duration_since(UNIX_EPOCH)?.as_secs());
    {
        let mut calls = transaction.open_table(OPEN)?;
        let (mut answers, mut by_age) = (transaction.open_table(ANSWERS)?, transaction.open_table(BY_AGE)?);
        for Change { open, answer, .. } in changes {
            let id = open.call.id().0.0;
            match answer {
                None => calls.insert(id, &encode(open)[..])?,
                Some(_) => calls.remove(id)?,
            };
            if let Some((key, answer)) = open.key.as_ref().zip(answer.as_ref()) {
                answers.insert(&*key.text, &encode(&(key.digest, answer))[..])?;
                by_age.insert((now_s, &*key.text), ())?;
            }
        }
        for _ in 0..changes.len() + EXTRA_EXPIRIES_MAX {
            if by_age.first()?.is_none_or(|(row, _)| row.value().0 + ANSWER_LIFETIME.as_secs() >= now_s) {
                break;
            }
            if let Some((row, _)) = by_age.pop_first()? {
                answers.remove(row.value().1)?;
            }
        }
    }
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use hyper::StatusCode;
    use tess_client::Client;
    use tess_crypto::SecretKey;
    use tess_protocol::NetworkId;

    use super::*;

    #[tokio::test]
    async fn an_answer_takes_the_place_of_its_open_call_and_is_kept_for_a_day() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(&folder.path().join("store")).unwrap();
        let client = Client::newcomer(SecretKey::from_seed([1; 32]));
        let call = client.sign(NetworkId(Default::default()), "0.1.1".parse().unwrap(), "add", &[]).unwrap();
        let open = OpenCall { call, key: Some(IdempotencyKey { text: "key".into(), digest: Hash::of(b"") }) };

        store.write(open.clone(), None).await;
        assert_eq!(store.open_calls().unwrap()[0].call, open.call);
        store.write(open, Some(Answer::error(StatusCode::BAD_GATEWAY, "no"))).await;
        assert!(store.open_calls().unwrap().is_empty());

        for (hours, is_kept) in [(23, true), (25, false)] {
            commit(&store.database, &[], SystemTime::now() + Duration::from_secs(hours * 3600)).unwrap();
            assert_eq!(store.answer("key").unwrap().is_some(), is_kept);
        }
    }
}
