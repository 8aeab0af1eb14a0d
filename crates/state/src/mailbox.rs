//! What readers leave for the owner, which is the only thread that changes the trie.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::cold::Loaded;
use crate::eviction::Mark;
use crate::store::Record;
use crate::trie::Root;
use crate::{Error, lock};

/// Records that come while this much is waiting are dropped. It is enough for the rows of a full block.
const LOADED_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Mailbox {
    /// The owner looks at this before every read and write, so it saves a lock.
    has_mail: AtomicBool,
    mail: Mutex<Mail>,
    records_read: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Mail {
    /// The roots of the versions whose last handles have been dropped.
    pub(crate) released: Vec<Root>,
    /// The records of each read that met cold nodes, and the mark for its leaves.
    pub(crate) loads: Vec<(Vec<Loaded>, Mark)>,
    loaded_bytes: usize,
    pub(crate) failure: Option<Error>,
}

impl Mailbox {
    pub(crate) fn release(&self, root: Root) {
        self.post(|mail| mail.released.push(root));
    }

    pub(crate) fn report(&self, failure: Error) {
        self.post(|mail| _ = mail.failure.get_or_insert(failure));
    }

    pub(crate) fn offer(&self, loads: Vec<Loaded>, mark: Mark) {
        let leaves = loads.iter().flat_map(|load| &load.record).flat_map(Record::leaves);
        let leaf_bytes: usize = leaves.map(|leaf| leaf.bytes().len()).sum();
        if !loads.is_empty() {
            let bytes = loads.capacity() * size_of::<Loaded>() + leaf_bytes;
            self.post(|mail| {
                if mail.loaded_bytes < LOADED_BYTES_MAX {
                    mail.loaded_bytes += bytes;
                    mail.loads.push((loads, mark));
                }
            });
        }
    }

    pub(crate) fn count_reads(&self, records: u64) {
        if records > 0 {
            self.records_read.fetch_add(records, Relaxed);
        }
    }

    pub(crate) fn records_read(&self) -> u64 {
        self.records_read.load(Relaxed)
    }

    #[inline]
    pub(crate) fn has_mail(&self) -> bool {
        self.has_mail.load(Relaxed)
    }

    pub(crate) fn take(&self) -> Mail {
        let mut mail = lock(&self.mail);
        self.has_mail.store(false, Relaxed);
        std::mem::take(&mut mail)
    }

    pub(crate) fn failure(&self) -> Option<Error> {
        self.has_mail().then(|| lock(&self.mail).failure.clone()).flatten()
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let mut mail = lock(&self.mail);
        add(&mut mail);
        self.has_mail.store(true, Relaxed);
    }
}
