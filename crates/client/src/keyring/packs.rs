//! Keys that are made at about the same time share one file, a *pack*, and so one pair of syncs.
//!
//! A pack is named by the id of its first key, and the last byte of an id is the key's place in it. It never grows, so an older copy of
//! the folder cannot cut it short. It changes only when a key is erased: that key's record becomes zeros, and a pack of zeros is removed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tess_protocol::encode;

use super::{KeyId, Keyring, Stored, StoredKey, framed, name_of, unless_missing};

/// The ids of the keys in packs begin with this. Any other key is from before version 17, and has a file of its own.
const ID_PREFIX: &[u8; 4] = b"key2";
/// A folder with the name of a key that no pack has. A program from before version 17 fails to read it, and so cannot take a person
/// whose key is in a pack for one who has none, or say that it has erased them.
const BARRIER: &str = "6b657932000000000000000000000001";
/// A record is one sector, so a loss of power during an erasure cannot tear another.
const RECORD_BYTES: usize = 512;
const KEYS_MAX: usize = 256;
/// While keys are being made side by side, packs are begun this far apart, so that a crowd makes few files.
const BUSY_INTERVAL: Duration = Duration::from_millis(5);

/// This process's writer for each folder.
static WRITERS: Mutex<BTreeMap<PathBuf, Arc<Writer>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Writer {
    /// The pack that takes new keys.
    open: Mutex<Option<Arc<Pack>>>,
    /// It is locked while a pack is written, and says when the next may be.
    turn: Mutex<Option<Instant>>,
}

struct Pack {
    first: KeyId,
    records: Mutex<Vec<u8>>,
    written: OnceLock<io::Result<()>>,
}

impl Keyring {
    /// Gives each key an id, and returns once the keys and their names are on the disk.
    pub(super) fn store(&self, keys: &mut [StoredKey]) -> io::Result<()> {
        let writer = WRITERS.lock().entry(self.folder.clone()).or_default().clone();
        for pack in keys.iter_mut().map(|key| writer.add(key)).collect::<io::Result<Vec<_>>>()? {
            let written = pack.written.get_or_init(|| self.write(&writer, &pack));
            written.as_ref().map_err(|it| io::Error::new(it.kind(), it.to_string()))?;
        }
        Ok(())
    }

    fn write(&self, writer: &Writer, pack: &Arc<Pack>) -> io::Result<()> {
        let mut turn = writer.turn.lock();
        thread::sleep(turn.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now())));
        writer.open.lock().take_if(|open| Arc::ptr_eq(open, pack));
        let records = pack.records.lock();
        let is_busy = (2..KEYS_MAX).contains(&(records.len() / RECORD_BYTES));
        *turn = is_busy.then(|| Instant::now() + BUSY_INTERVAL);
        fs::create_dir_all(self.folder.join(BARRIER))?;
        self.create(&name_of(pack.first), &records).and_then(|()| self.sync())
    }

    /// Version 17 made packs without it. A folder that cannot be written needs none, since nothing can be erased there.
    fn add_barrier(&self) {
        _ = fs::create_dir(self.folder.join(BARRIER));
    }

    /// The file that holds the key.
    pub(super) fn file_of(&self, id: KeyId) -> PathBuf {
        self.folder.join(name_of(if is_packed(id) { with_place(id, 0) } else { id }))
    }

    /// `None` if the key's file is missing.
    pub(super) fn read_key(&self, id: KeyId) -> io::Result<Option<StoredKey>> {
        if !is_packed(id) {
            return self.read(&name_of(id));
        }
        let read = || {
            let (mut file, mut record) = (File::open(self.file_of(id))?, Vec::with_capacity(RECORD_BYTES));
            self.add_barrier();
            file.seek(SeekFrom::Start(offset_of(id)))?;
            file.take(RECORD_BYTES as u64).read_to_end(&mut record).map(|_| record)
        };
        super::if_any(&self.file_of(id), read())?.map(|record| self.parse_key(id, &record)).transpose()
    }

    /// Every key in the file of that name, but for those that have been erased from it.
    pub(super) fn keys_in(&self, name: KeyId) -> Vec<(KeyId, io::Result<StoredKey>)> {
        if !is_packed(name) {
            return self.read_key(name).transpose().map(|key| (name, key)).into_iter().collect();
        }
        match super::if_any(&self.file_of(name), fs::read(self.file_of(name)).inspect(|_| self.add_barrier()))
        {
            Ok(Some(pack)) if pack.is_empty() => vec![(name, self.parse_key(name, &pack))],
            Ok(pack) => (0..=u8::MAX)
                .map(|place| with_place(name, place))
                .zip(pack.unwrap_or_default().chunks(RECORD_BYTES))
                .filter(|(id, record)| !(is_zeros(record) && self.marker_of(*id).exists()))
                .map(|(id, record)| (id, self.parse_key(id, record)))
                .collect(),
            Err(error) => vec![(name, Err(error))],
        }
    }

    /// Takes the key's bytes off the disk, and returns whether there were any. The caller syncs the folder.
    pub(super) fn remove_key(&self, id: KeyId) -> io::Result<bool> {
        let path = self.file_of(id);
        if !is_packed(id) {
            return Ok(unless_missing(fs::remove_file(path))?.is_some());
        }
        let Some(mut file) = unless_missing(File::options().read(true).write(true).open(&path))? else {
            return Ok(false);
        };
        let mut record = [0; RECORD_BYTES];
        let length = file.read_at(&mut record, offset_of(id))?;
        file.seek(SeekFrom::Start(offset_of(id)))?;
        file.write_all(&[0; RECORD_BYTES][..length])?;
        file.sync_all()?;
        let is_spent = self.keys_in(with_place(id, 0)).is_empty() || file.metadata()?.len() == 0;
        if is_spent {
            unless_missing(fs::remove_file(path))?;
        }
        Ok(!is_zeros(&record) || is_spent)
    }

    fn parse_key(&self, id: KeyId, record: &[u8]) -> io::Result<StoredKey> {
        let key = StoredKey::from_framed(record).filter(|key| key.public.id == id);
        key.ok_or_else(|| self.damaged_key(id))
    }
}

impl Writer {
    fn add(&self, key: &mut StoredKey) -> io::Result<Arc<Pack>> {
        let mut open = self.open.lock();
        let pack = open.take().map_or_else(Pack::new, Ok)?;
        let mut records = pack.records.lock();
        let place = records.len() / RECORD_BYTES;
        key.public.id = with_place(pack.first, place as u8);
        records.extend(framed(&encode(key), RECORD_BYTES));
        *open = (place + 1 < KEYS_MAX).then(|| pack.clone());
        drop(records);
        Ok(pack)
    }
}

impl Pack {
    /// Its name is random, so no copy of the folder can make another key under one of its ids.
    fn new() -> io::Result<Arc<Self>> {
        let mut id = KeyId::default();
        getrandom::fill(&mut id)?;
        id[..ID_PREFIX.len()].copy_from_slice(ID_PREFIX);
        Ok(Arc::new(Self { first: with_place(id, 0), records: Mutex::default(), written: OnceLock::new() }))
    }
}

pub(super) fn is_packed(id: KeyId) -> bool {
    id.starts_with(ID_PREFIX)
}

fn with_place(mut id: KeyId, place: u8) -> KeyId {
    id[15] = place;
    id
}

fn offset_of(id: KeyId) -> u64 {
    u64::from(id[15]) * RECORD_BYTES as u64
}

fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}
