//! What the bridge must know after a crash: each call that it may have sent, and the answers to idempotency keys.
//!
//! One thread writes, and commits together all the changes that came during its last sync.
//!
//! Answers age by the store's own clock, which counts the seconds for which it has been open. No step of any other clock moves it.

mod kept_calls;
mod migration;
mod summary;

use std::collections::HashMap;
use std::fs::{File, Permissions};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{future, thread};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition, TableHandle, WriteTransaction,
};
use tess_client::Acceptance;
use tess_crypto::Hash;
use tess_protocol::{
    BlockMark, CellId, NetworkId, Nonce, SignedCall, SubnetId, Time, decode, encode, or_default,
};
use tokio::sync::oneshot;

pub(super) use self::kept_calls::KeptCall;
pub(super) use self::summary::{Summary, target_of};
use super::answer::Answer;
use super::identity::Identity;
use super::request::Digest;

/// Each [`OpenCall`], by its id.
const OPEN: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("open");
/// The [`OpenCall::asked_until`] of those that have one.
const ASKED: TableDefinition<[u8; 32], u64> = TableDefinition::new("asked");
/// By idempotency key, the request's digest and its last answer.
const ANSWERS: TableDefinition<&str, &[u8]> = TableDefinition::new("answers");
/// The same keys again. Damage can hide a row from a search, and a key that is missing from only one table shows that.
const KEYS: TableDefinition<&str, ()> = TableDefinition::new("keys");
/// The keys of those answers, after the store's time at which each was given.
const BY_AGE: TableDefinition<(u64, &str), ()> = TableDefinition::new("by_age");
/// The store's time at its last commit, in seconds. A store without this table has rows in the form of version 13.
const CLOCK: TableDefinition<(), u64> = TableDefinition::new("clock");
/// It has no rows, and only a store that was made since version 14 has it.
const SINCE_14: TableDefinition<(), ()> = TableDefinition::new("since_14");
/// Each [`CellRecord`], by its cell.
const CELLS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("cells");
/// It has no rows. A store has it if the rows of [`CELLS`] are in the form of version 16.
const SINCE_16: TableDefinition<(), ()> = TableDefinition::new("since_16");
/// Each [`SubnetRecord`], by its subnet.
const SUBNETS: TableDefinition<u16, &[u8]> = TableDefinition::new("subnets");
/// It has no rows. A store has it if it may have replaced another: it is known to have begun empty, and its operator has not vouched for it.
const UNVOUCHED: TableDefinition<(), ()> = TableDefinition::new("all_cells");

pub(super) const ANSWER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A commit forgets at most this many old answers more than it adds.
const EXTRA_EXPIRIES_MAX: usize = 256;
/// An idle store commits this often, so that its clock loses little at a restart.
const COMMIT_INTERVAL_MAX: Duration = Duration::from_secs(60);
const CACHE_BYTES: usize = 64 << 20;
const DAMAGED: &str = "the bridge's store is damaged";

/// A call that has no last answer yet.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct OpenCall {
    pub(super) call: SignedCall,
    pub(super) key: Option<IdempotencyKey>,
    /// Set once a certified outcome has shown that it will finish.
    pub(super) accepted: Option<Acceptance>,
    /// Until this block time the bridge has asked so often that it has missed no verdict.
    #[borsh(skip)]
    pub(super) asked_until: Option<Time>,
    /// Whether signing it anew could change the name of a payment, by the module that the bridge last saw.
    #[borsh(skip)]
    pub(super) may_make_ids: bool,
    /// Only if this run has signed it.
    #[borsh(skip)]
    pub(super) signed_at: Option<Instant>,
    /// The cell that its number stood for. The rows of version 18 and older end before this.
    #[borsh(deserialize_with = "or_default")]
    pub(super) identity: Option<Identity>,
    /// A block that its subnet had before it was signed, or when its owner had it sent again. The rows of version 19 end before this.
    #[borsh(deserialize_with = "or_default")]
    pub(super) signed_after: Option<BlockMark>,
}

impl OpenCall {
    pub(super) fn new(call: SignedCall, key: Option<IdempotencyKey>) -> Self {
        Self {
            call,
            key,
            accepted: None,
            asked_until: None,
            may_make_ids: false,
            signed_at: None,
            signed_after: None,
            identity: None,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct IdempotencyKey {
    pub(super) text: String,
    /// Of the request that it came with.
    pub(super) digest: Digest,
}

/// What the store knows of its key's calls to one cell.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CellRecord {
    /// Every call that the store has had is below it.
    pub(super) next_nonce: Nonce,
    /// The calls below it are left to the stores of the networks that the cell has left.
    pub(super) inherited: Nonce,
    /// Until this time of the store's, a request may be repeated that the store has missed.
    pub(super) doubted_until_s: u64,
    /// The first network that the cell was on, once it has had a call with an idempotency key.
    pub(super) origin: Option<NetworkId>,
}

impl CellRecord {
    pub(super) fn raise_to(&mut self, next: Nonce) {
        self.next_nonce = self.next_nonce.max(next);
    }
}

/// How far the store has followed a subnet.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SubnetRecord {
    pub(super) block: BlockMark,
    /// Until this time of the store's, a request may be repeated that both the store and the chain have lost.
    pub(super) doubted_until_s: u64,
}

pub(super) struct Store {
    database: Arc<Database>,
    changes: mpsc::Sender<(Change, oneshot::Sender<()>)>,
    clock: Clock,
    is_unvouched: bool,
}

#[derive(Clone, Copy)]
struct Clock {
    opened: Instant,
    opened_s: u64,
}

impl Clock {
    fn now_s(self) -> u64 {
        self.opened_s + self.opened.elapsed().as_secs()
    }
}

#[derive(Default)]
struct Change {
    call: Option<(OpenCall, Option<Answer>)>,
    kept: Option<OpenCall>,
    record: Option<(CellId, CellRecord)>,
    /// Calls that need not be kept after all.
    unkept: Vec<SignedCall>,
    subnet: Option<(SubnetId, SubnetRecord)>,
}

impl Store {
    /// Also returns where the error will come if a write fails. No write ends after that.
    pub(super) fn open(file: &Path) -> Result<(Self, oneshot::Receiver<anyhow::Error>)> {
        let cannot_open = || format!("cannot open {}", file.display());
        let handle =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(file);
        handle.and_then(|it| it.set_permissions(Permissions::from_mode(0o600))).with_context(cannot_open)?;
        let lock = summary::exclude_readers(file).with_context(cannot_open)?;
        let opened = Database::builder().set_cache_size(CACHE_BYTES).create(file);
        drop(lock);
        let mut database = match opened {
            Err(DatabaseError::DatabaseAlreadyOpen) => {
                anyhow::bail!("another bridge is running with this key. Give each bridge its own, with --key")
            }
            opened => opened.with_context(cannot_open)?,
        };
        // A row's own checksum cannot show that a row has been lost.
        database.check_integrity().with_context(|| format!("{} is damaged", file.display()))?;
        let transaction = begin(&database)?;
        let opened_s = migration::prepare(&transaction).with_context(cannot_open)?;
        transaction.commit().with_context(cannot_open)?;
        let clock = Clock { opened_s, opened: Instant::now() };
        let database = Arc::new(database);
        tess_session::home::sync_name(file)?;

        let ((changes, queue), (failed, failure), shared) =
            (mpsc::channel(), oneshot::channel(), database.clone());
        let write = move || {
            while let first @ (Ok(_) | Err(RecvTimeoutError::Timeout)) =
                queue.recv_timeout(COMMIT_INTERVAL_MAX)
            {
                let (changes, synced): (Vec<Change>, Vec<oneshot::Sender<()>>) =
                    first.into_iter().chain(queue.try_iter()).unzip();
                if let Err(error) = commit(&shared, &changes, clock.now_s()) {
                    return drop(failed.send(error));
                }
                synced.into_iter().for_each(|synced| _ = synced.send(()));
            }
        };
        thread::Builder::new().name("store".into()).spawn(write)?;
        let is_unvouched = database.begin_read()?.list_tables()?.any(|it| it.name() == UNVOUCHED.name());
        Ok((Self { database, changes, clock, is_unvouched }, failure))
    }

    pub(super) fn now_s(&self) -> u64 {
        self.clock.now_s()
    }

    /// In all its runs.
    pub(super) fn time_open(&self) -> Duration {
        Duration::from_secs(self.clock.opened_s) + self.clock.opened.elapsed()
    }

    /// Whether a store that this one has replaced could still have an answer.
    pub(super) fn may_replace_another(&self) -> bool {
        self.is_unvouched && self.now_s() < ANSWER_LIFETIME.as_secs()
    }

    /// Ends every doubt, and takes the calls below these nonces for the store's own.
    pub(super) fn vouch_for(&mut self, nonces: &[(CellId, Nonce)]) -> Result<()> {
        self.is_unvouched = false;
        let transaction = begin(&self.database)?;
        transaction.delete_table(UNVOUCHED)?;
        let mut records = records_in(&transaction)?;
        for &(cell, next) in nonces.iter().filter(|(_, next)| *next > Nonce(0)) {
            records.entry(cell).or_default().raise_to(next);
        }
        for record in records.values_mut() {
            (record.doubted_until_s, record.inherited) = Default::default();
        }
        put_records(&transaction, records)?;
        Ok(transaction.commit()?)
    }

    /// Those that it has a record of.
    pub(super) fn cells(&self) -> Result<Vec<CellId>> {
        let table = self.database.begin_read()?.open_table(CELLS)?;
        table.iter()?.map(|row| Ok(decode(row?.0.value())?)).collect()
    }

    pub(super) fn record_of(&self, cell: CellId) -> Result<Option<CellRecord>> {
        let (table, key) = (self.database.begin_read()?.open_table(CELLS)?, encode(&cell));
        table.get(&key[..])?.map(|row| from_row(&key, row.value())).transpose()
    }

    pub(super) fn subnet_record(&self, SubnetId(subnet): SubnetId) -> Result<Option<SubnetRecord>> {
        let table = self.database.begin_read()?.open_table(SUBNETS)?;
        table.get(subnet)?.map(|row| from_row(&encode(&subnet), row.value())).transpose()
    }

    pub(super) fn is_from_before_version_14(&self) -> Result<bool> {
        Ok(self.database.begin_read()?.list_tables()?.all(|table| table.name() != SINCE_14.name()))
    }

    /// Whether any of its answers is still within its lifetime.
    pub(super) fn has_recent_answers(&self) -> Result<bool> {
        let table = self.database.begin_read()?.open_table(BY_AGE)?;
        let now_s = self.database.begin_read()?.open_table(CLOCK)?.get(())?.map_or(0, |it| it.value());
        Ok(table.last()?.is_some_and(|(row, _)| row.value().0 + ANSWER_LIFETIME.as_secs() >= now_s))
    }

    pub(super) fn open_calls(&self) -> Result<Vec<OpenCall>> {
        let transaction = self.database.begin_read()?;
        let (table, asked) = (transaction.open_table(OPEN)?, transaction.open_table(ASKED)?);
        let calls = table.iter()?.map(|row| {
            let (id, row) = row?;
            let asked_until = asked.get(id.value())?.map(|it| Time(it.value()));
            Ok(OpenCall { asked_until, ..from_row(&id.value(), row.value())? })
        });
        calls.collect()
    }

    /// The digest of the request that first had this key, and its answer.
    pub(super) fn answer(&self, key: &str) -> Result<Option<(Digest, Answer)>> {
        let transaction = self.database.begin_read()?;
        if let Some(row) = transaction.open_table(ANSWERS)?.get(key)? {
            return from_row(key.as_bytes(), row.value()).map(Some);
        }
        ensure!(transaction.open_table(KEYS)?.get(key)?.is_none(), DAMAGED);
        Ok(None)
    }

    /// Without an answer it adds the call, and with one it ends it. The future is ready once that is on the disk.
    pub(super) fn write(&self, open: OpenCall, answer: Option<Answer>) -> impl Future<Output = ()> + use<> {
        self.change(Change { call: Some((open, answer)), ..Change::default() })
    }

    /// Ends a call, and may keep it for as long as an answer.
    pub(super) fn end(
        &self,
        open: OpenCall,
        answer: Answer,
        is_kept: bool,
    ) -> impl Future<Output = ()> + use<> {
        let kept = is_kept.then(|| open.clone());
        self.change(Change { call: Some((open, Some(answer))), kept, ..Change::default() })
    }

    pub(super) fn stop_keeping(&self, unkept: Vec<SignedCall>) -> impl Future<Output = ()> + use<> {
        self.change(Change { unkept, ..Change::default() })
    }

    /// Adds a call that has just been signed, together with its cell's record.
    pub(super) fn add(&self, open: OpenCall, record: CellRecord) -> impl Future<Output = ()> + use<> {
        let cell = open.call.cell();
        self.change(Change { call: Some((open, None)), record: Some((cell, record)), ..Change::default() })
    }

    pub(super) async fn note(&self, cell: CellId, record: CellRecord) {
        self.change(Change { record: Some((cell, record)), ..Change::default() }).await;
    }

    pub(super) fn note_subnet(
        &self,
        subnet: SubnetId,
        record: SubnetRecord,
    ) -> impl Future<Output = ()> + use<> {
        self.change(Change { subnet: Some((subnet, record)), ..Change::default() })
    }

    fn change(&self, change: Change) -> impl Future<Output = ()> + use<> {
        let (synced, is_synced) = oneshot::channel();
        _ = self.changes.send((change, synced));
        async {
            if is_synced.await.is_err() {
                future::pending().await
            }
        }
    }
}

fn records_in(transaction: &WriteTransaction) -> Result<HashMap<CellId, CellRecord>> {
    let mut records = HashMap::new();
    for row in transaction.open_table(CELLS)?.iter()? {
        let (cell, row) = row?;
        records.insert(decode(cell.value())?, from_row(cell.value(), row.value())?);
    }
    Ok(records)
}

fn put_records(transaction: &WriteTransaction, records: HashMap<CellId, CellRecord>) -> Result<()> {
    let mut table = transaction.open_table(CELLS)?;
    for (cell, record) in records {
        let cell = encode(&cell);
        table.insert(&cell[..], &to_row(&cell, &record)[..])?;
    }
    Ok(())
}

/// A row is its value, and then a hash of its key and value. The database checks its pages only when it is opened.
fn to_row(key: &[u8], value: &impl BorshSerialize) -> Vec<u8> {
    let value = encode(value);
    [&value[..], &checksum(key, &value)].concat()
}

fn from_row<T: BorshDeserialize>(key: &[u8], row: &[u8]) -> Result<T> {
    let sound = row.split_last_chunk().filter(|(value, hash)| checksum(key, value) == **hash);
    Ok(decode(sound.context(DAMAGED)?.0)?)
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 32] {
    Hash::of(&encode(&(key, value))).0
}

/// With one phase, the database would take damage to its last commit for a torn write, and go back to the one before in silence.
fn begin(database: &Database) -> Result<WriteTransaction> {
    let mut transaction = database.begin_write()?;
    transaction.set_two_phase_commit(true);
    Ok(transaction)
}

fn commit(database: &Database, changes: &[Change], now_s: u64) -> Result<()> {
    let transaction = begin(database)?;
    transaction.open_table(CLOCK)?.insert((), now_s)?;
    {
        let (mut calls, mut asked) = (transaction.open_table(OPEN)?, transaction.open_table(ASKED)?);
        let (mut answers, mut by_age) = (transaction.open_table(ANSWERS)?, transaction.open_table(BY_AGE)?);
        let (mut keys, mut cells) = (transaction.open_table(KEYS)?, transaction.open_table(CELLS)?);
        for Change { call, record, .. } in changes {
            if let Some((cell, record)) = record {
                let cell = encode(cell);
                cells.insert(&cell[..], &to_row(&cell, record)[..])?;
            }
            let Some((open, answer)) = call else { continue };
            let id = open.call.id().0.0;
            match answer {
                None => calls.insert(id, &to_row(&id, open)[..])?,
                Some(_) => calls.remove(id)?,
            };
            match (answer, open.asked_until) {
                (None, Some(Time(until))) => _ = asked.insert(id, until)?,
                (Some(_), _) if open.accepted.is_some() => _ = asked.remove(id)?,
                _ => {}
            }
            if let Some((key, answer)) = open.key.as_ref().zip(answer.as_ref()) {
                answers.insert(&*key.text, &to_row(key.text.as_bytes(), &(&key.digest, answer))[..])?;
                keys.insert(&*key.text, ())?;
                by_age.insert((now_s, &*key.text), ())?;
            }
        }
        for _ in 0..changes.len() + EXTRA_EXPIRIES_MAX {
            if by_age.first()?.is_none_or(|(row, _)| row.value().0 + ANSWER_LIFETIME.as_secs() >= now_s) {
                break;
            }
            if let Some((row, _)) = by_age.pop_first()? {
                answers.remove(row.value().1)?;
                keys.remove(row.value().1)?;
            }
        }
    }
    for (SubnetId(subnet), record) in changes.iter().flat_map(|it| it.subnet) {
        transaction.open_table(SUBNETS)?.insert(subnet, &to_row(&encode(&subnet), &record)[..])?;
    }
    kept_calls::keep(&transaction, changes.iter().flat_map(|it| &it.kept), now_s)?;
    kept_calls::remove(&transaction, changes.iter().flat_map(|it| &it.unkept))?;
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use hyper::StatusCode;
    use tess_client::Client;
    use tess_crypto::SecretKey;

    use super::*;

    fn call() -> SignedCall {
        let client = Client::newcomer(SecretKey::from_seed([1; 32])).with_salts_from(0);
        client.sign(NetworkId(Default::default()), "0.1.1".parse().unwrap(), "add", &[]).unwrap()
    }

    #[tokio::test]
    async fn an_answer_takes_the_place_of_its_open_call_and_is_kept_for_a_day() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(&folder.path().join("store")).unwrap();
        let call = call();
        let open =
            OpenCall::new(call, Some(IdempotencyKey { text: "key".into(), digest: Hash::of(b"").into() }));

        store.write(open.clone(), None).await;
        assert_eq!(store.open_calls().unwrap()[0].call, open.call);
        store.write(open, Some(Answer::error(StatusCode::BAD_GATEWAY, "no"))).await;
        assert!(store.open_calls().unwrap().is_empty());

        for (hours, is_kept) in [(23, true), (25, false)] {
            commit(&store.database, &[], hours * 3600).unwrap();
            assert_eq!(store.answer("key").unwrap().is_some(), is_kept);
        }
    }

    fn store_of_version_13(file: &Path) -> Store {
        let database = Database::create(file).unwrap();
        let transaction = database.begin_write().unwrap();
        let row = encode(&(Hash::of(b""), 200u16, "order 3"));
        transaction.open_table(ANSWERS).unwrap().insert("key", &row[..]).unwrap();
        let open = encode(&(call(), Some(("open", Hash::of(b"")))));
        transaction.open_table(OPEN).unwrap().insert(call().id().0.0, &open[..]).unwrap();
        transaction.open_table(BY_AGE).unwrap().insert((0, "key"), ()).unwrap();
        transaction.commit().unwrap();
        drop(database);
        Store::open(file).unwrap().0
    }

    #[test]
    fn an_open_call_of_version_13_keeps_its_key() {
        let folder = tempfile::tempdir().unwrap();
        let open = store_of_version_13(&folder.path().join("store")).open_calls().unwrap().remove(0);
        assert_eq!((open.call, &*open.key.unwrap().text), (call(), "open"));
    }

    #[test]
    fn the_open_calls_and_the_identities_of_version_18_are_read() {
        let open: OpenCall = decode(&encode(&(call(), None::<IdempotencyKey>, None::<Acceptance>))).unwrap();
        assert!(open.call == call() && open.identity.is_none());

        for name in [None, Some("shop")] {
            let identity: Identity = decode(&encode(&(0u16, 1u16, name, 1u32))).unwrap();
            assert_eq!(identity.name(), name);
        }
    }

    /// Bug 841.
    #[test]
    fn a_row_that_changes_while_the_store_is_open_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let store = store_of_version_13(&folder.path().join("store"));
        assert_eq!(store.answer("key").unwrap().unwrap().1.json, "order 3");

        let transaction = store.database.begin_write().unwrap();
        let mut answers = transaction.open_table(ANSWERS).unwrap();
        let mut row = answers.get("key").unwrap().unwrap().value().to_vec();
        *row.iter_mut().nth_back(32).unwrap() ^= 1;
        answers.insert("key", &row[..]).unwrap();
        drop(answers);
        transaction.commit().unwrap();

        assert!(store.answer("key").is_err());
    }

    /// Bug 841. One answer has been converted, and the other is new.
    #[tokio::test]
    async fn a_key_that_changes_while_the_store_is_open_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let store = store_of_version_13(&folder.path().join("store"));
        let open = store.open_calls().unwrap().remove(0);
        store.write(open, Some(Answer::error(StatusCode::BAD_GATEWAY, "no"))).await;

        for (key, damaged) in [("key", "kex"), ("open", "opeo")] {
            let transaction = store.database.begin_write().unwrap();
            let mut answers = transaction.open_table(ANSWERS).unwrap();
            let row = answers.remove(key).unwrap().unwrap().value().to_vec();
            answers.insert(damaged, &row[..]).unwrap();
            drop(answers);
            transaction.commit().unwrap();

            assert!(store.answer(key).is_err() && store.answer(damaged).is_err());
        }
        assert!(store.answer("new").unwrap().is_none());
    }

    #[test]
    fn a_new_store_of_version_14_goes_on_doubting_the_cells_that_it_did() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("store");
        let cells = ["0.1.1", "0.1.2", "0.1.3"].map(|it| it.parse::<CellId>().unwrap());
        let database = Database::create(&file).unwrap();
        let transaction = database.begin_write().unwrap();
        transaction.open_table(CLOCK).unwrap().insert((), 60).unwrap();
        for (cell, first) in cells.iter().zip([0, 7]) {
            transaction
                .open_table(migration::FIRST_NONCES)
                .unwrap()
                .insert(&encode(cell)[..], first)
                .unwrap();
        }
        transaction.commit().unwrap();
        drop(database);

        let store = Store::open(&file).unwrap().0;

        let records = cells.map(|cell| store.record_of(cell).unwrap().unwrap_or_default());
        assert_eq!(
            records.map(|it| (it.next_nonce, it.doubted_until_s > store.now_s())),
            [(Nonce(0), false), (Nonce(0), true), (Nonce(0), false)]
        );
    }

    /// Bug 814. The second cell is one that version 15 would have taken on trust.
    #[test]
    fn a_store_of_version_15_keeps_its_records_and_accounts_only_for_the_calls_that_it_shows() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("store");
        let cells = ["0.1.1", "0.1.2"].map(|it| it.parse::<CellId>().unwrap());
        let (database, origin) = (Database::create(&file).unwrap(), Some(NetworkId([7; 8])));
        let transaction = database.begin_write().unwrap();
        transaction.open_table(CLOCK).unwrap().insert((), 60).unwrap();
        for (cell, next) in cells.iter().map(encode).zip([Some(Nonce(9)), None]) {
            let row = to_row(&cell, &(next, 70u64, origin));
            transaction.open_table(CELLS).unwrap().insert(&cell[..], &row[..]).unwrap();
        }
        let answer = Answer::new(StatusCode::OK, &serde_json::json!({ "cell": "0.1.2", "nonce": 4 }));
        let row = to_row(b"key", &(Digest::from(Hash::of(b"")), answer));
        transaction.open_table(ANSWERS).unwrap().insert("key", &row[..]).unwrap();
        transaction.commit().unwrap();
        drop(database);

        for _ in 0..2 {
            let store = Store::open(&file).unwrap().0;
            let records = cells.map(|cell| store.record_of(cell).unwrap().unwrap());
            assert_eq!(
                records.map(|it| (it.next_nonce, it.doubted_until_s, it.origin)),
                [(Nonce(9), 70, origin), (Nonce(5), 70, origin)]
            );
            // Its thread lets go of the file only afterwards.
            drop(store);
            while matches!(Database::open(&file), Err(DatabaseError::DatabaseAlreadyOpen)) {
                thread::sleep(Duration::from_millis(10));
            }
        }
    }

    /// Bug 4222.
    #[test]
    fn one_bridges_reading_of_a_stopped_store_does_not_outdate_anothers() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("store");
        drop(Database::create(&file).unwrap());
        File::open(&file).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();

        let first = Summary::of(&file).unwrap().unwrap();
        thread::sleep(Duration::from_millis(20));
        Summary::of(&file).unwrap().unwrap();

        assert!(first.is_current(&file).unwrap());
        let _store = Store::open(&file).unwrap();
        assert!(!first.is_current(&file).unwrap());
    }

    #[test]
    fn reading_another_bridges_store_neither_converts_it_nor_keeps_it_from_opening() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("store");
        let database = Database::create(&file).unwrap();
        let transaction = database.begin_write().unwrap();
        let open = encode(&(call(), Some(("open", Hash::of(b"")))));
        transaction.open_table(OPEN).unwrap().insert(call().id().0.0, &open[..]).unwrap();
        transaction.commit().unwrap();
        assert!(Summary::of(&file).unwrap().is_none());
        drop(database);

        let summary = Summary::of(&file).unwrap().unwrap();
        assert_eq!(
            (summary.keys["open"].1, summary.records[&call().cell()].next_nonce),
            (call().cell(), Nonce(1))
        );

        let reader = (summary::exclude_readers(&file).unwrap(), Database::open(&file).unwrap());
        assert_eq!(reader.1.begin_read().unwrap().list_tables().unwrap().count(), 1);
        let owner = thread::spawn(move || Store::open(&file).is_ok());
        thread::sleep(Duration::from_millis(100));
        drop(reader.1);
        drop(reader.0);
        assert!(owner.join().unwrap());
    }
}
