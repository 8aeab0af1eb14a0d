//! The readers' side of the state: counted handles on what has been committed.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use tess_crypto::Hash;
use tess_disk::Deferred;

use crate::eviction::Mark;
use crate::leaf::Leaf;
use crate::mailbox::Mailbox;
use crate::meter::TrieWork;
use crate::position::Position;
use crate::slots::{Body, Pin, Table};
use crate::store::Record;
use crate::trie::{Root, Trie};
use crate::view::View;
use crate::walk::Walk;
use crate::wire::tag;
use crate::{Error, PageLimits, PathPrefetcher, SnapshotRequest, SnapshotResponse, VersionNumber, lock};

/// The state as one block left it. Any thread may read it at any time, and it is held until its last clone is dropped.
///
/// A read gives the contents under [`Version::root`] or an error, and nothing else. One that finds the disk damaged fails the
/// whole state, as one of the working copy does. What a read takes from the disk is kept in memory for the next.
#[derive(Clone)]
pub struct Version(Arc<Handle>, Waiting);

/// Whether reads through a handle wait for the disk.
#[derive(Clone)]
enum Waiting {
    Allowed,
    Refused,
    Deferred(Arc<Deferred>),
}

pub(crate) struct Handle {
    table: Arc<Table>,
    mailbox: Arc<Mailbox>,
    height: VersionNumber,
    /// The handle is one of its holders.
    top: Root,
    root: Hash,
    is_current: AtomicBool,
}

/// Finds a state's versions by their heights, from any thread. It keeps none of them held.
#[derive(Clone, Default)]
pub struct VersionTable(Arc<Mutex<Published>>);

#[derive(Default)]
pub(crate) struct Published {
    pub(crate) by_height: BTreeMap<VersionNumber, Weak<Handle>>,
    pub(crate) salvaged: Weak<Handle>,
    /// What each version before the last checkpoint adds to the disk's live data, as of the last round of cleaning.
    pub(crate) old_disk_bytes: Vec<(VersionNumber, u64)>,
    /// The budget for those together.
    pub(crate) old_disk_bytes_max: u64,
    /// What the last checkpoint leaves of the disk, if that has a fixed size.
    pub(crate) room_bytes: Option<u64>,
    /// The old versions that are too large for memory, and that the disk had no room for.
    pub(crate) unspillable: Vec<VersionNumber>,
}

impl Version {
    /// Takes over the caller's hold on `top`.
    pub(crate) fn new(trie: &Trie, mailbox: Arc<Mailbox>, height: VersionNumber, top: Root) -> Self {
        let (table, root) = (trie.nodes.slots.table().clone(), trie.hash(top));
        Self(
            Arc::new(Handle { table, mailbox, height, top, root, is_current: AtomicBool::new(true) }),
            Waiting::Allowed,
        )
    }

    pub fn height(&self) -> VersionNumber {
        self.0.height
    }

    pub fn root(&self) -> Hash {
        self.0.root
    }

    /// Whether no roll-back or reset has taken it from its state. It can be read either way, but only a current one can be
    /// found by its height, saved or rolled back to.
    pub fn is_current(&self) -> bool {
        self.0.is_current.load(Relaxed)
    }

    /// Another handle, whose reads return [`Error::NotInMemory`] where they would wait for the disk.
    pub fn without_waiting(&self) -> Self {
        Self(self.0.clone(), Waiting::Refused)
    }

    /// The same, but what such a read lacks is noted in `reads`. It gets further once those have been fetched.
    pub fn deferring(&self, reads: Arc<Deferred>) -> Self {
        Self(self.0.clone(), Waiting::Deferred(reads))
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let get =
            |view: &mut View| view.descend(View::ROOT, key).map(|id| view.leaf(id).get(key).map(Vec::from));
        self.read(Keep::All, get).unwrap_or(Ok(None))
    }

    /// Proves the whole contents of each `start..end`, taking the ranges in the order given, within [`PageLimits::bytes_max`].
    pub fn witness(&self, ranges: &[(&[u8], &[u8])], bytes_max: usize) -> Result<Vec<u8>, Error> {
        self.page(
            ranges,
            PageLimits {
                is_backwards: &|_| false,
                bytes_max,
                entry_bytes_min: 0,
                is_enough: &|_, _, _| false,
            },
        )
    }

    /// A [`Self::witness`] with more limits.
    pub fn page(&self, ranges: &[(&[u8], &[u8])], limits: PageLimits) -> Result<Vec<u8>, Error> {
        self.read(Keep::All, |view| view.witness(ranges, limits)).unwrap_or_else(|| Ok(vec![tag::EMPTY]))
    }

    /// The hash of the smallest subtree that must hold all of the range, and its depth.
    /// If the hash is the same in two versions, so is the range.
    pub fn covering_hash(&self, (start, end): (&[u8], &[u8])) -> Result<(Hash, usize), Error> {
        let parting = Position::parting(start, end);
        let cover = |view: &mut View| {
            let (mut id, mut depth) = (View::ROOT, 0);
            // Before its two ends part, every key of the range goes the way of `start`.
            while let Some(branch) =
                view.open(id)?.filter(|it| parting.is_none_or(|parting| it.position < parting))
            {
                (id, depth) = (branch.children[branch.position.side(start)], depth + 1);
            }
            Ok((view.hash(id), depth))
        };
        self.read(Keep::All, cover).unwrap_or(Ok((self.root(), 0)))
    }

    /// Answers as many of the request's wants as fit in about [`crate::SNAPSHOT_RESPONSE_BYTES`], and returns how many records
    /// that took from the disk.
    pub fn piece(&self, request: &SnapshotRequest) -> (SnapshotResponse, u64) {
        let serve = |view: &mut View| Ok((view.pieces(request)?, view.reads()));
        let served = self.read(Keep::Branches, serve).and_then(Result::ok);
        let (pieces, reads) = served.unwrap_or_default();
        (request.response(pieces), reads)
    }

    /// Fetches the ways to the keys that `list` names into the processor's cache.
    pub fn prefetch(&self, prefetcher: &mut PathPrefetcher, list: impl FnOnce(&mut PathPrefetcher)) {
        if let Some(top) = self.0.top {
            list(prefetcher);
            prefetcher.fetch(self.0.table.pin().nodes(), top);
        }
    }

    /// Goes down to `key` without a [`View`], and reserves its leaf for `block`. Returns what `visit` makes of that and the levels above it, or
    /// `None` if the way is not all in memory.
    pub(crate) fn reserve_warm_leaf<T>(
        &self,
        key: &[u8],
        block: VersionNumber,
        visit: impl FnOnce(Leaf, u64) -> T,
    ) -> Option<T> {
        let (pin, mut id, mut levels) = (self.pin(), self.0.top?, 0);
        loop {
            match pin.nodes().body(id) {
                Body::Branch(branch) => {
                    (id, levels) = (branch.children[branch.position.side(key)], levels + 1)
                }
                Body::Leaf(leaf) => {
                    TrieWork::Lookup.count(1);
                    leaf.prefetch();
                    pin.nodes().mark(id, Mark::reserved_for(block));
                    return Some(visit(leaf, levels));
                }
                _ => return None,
            }
        }
    }

    /// Returns `None` if the version is empty.
    pub(crate) fn read<T>(
        &self,
        keep: Keep,
        mut work: impl FnMut(&mut View) -> Result<T, Error>,
    ) -> Option<Result<T, Error>> {
        let Handle { table, mailbox, top, .. } = &*self.0;
        let mark = match keep {
            Keep::Branches => Mark::NONE,
            Keep::All => Mark::USED,
            Keep::ForBlock(block) => Mark::reserved_for(block),
        };
        loop {
            let pin = table.pin();
            let mut view = View::new(&pin, (*top)?, !matches!(self.1, Waiting::Refused), mark);
            if let Waiting::Deferred(reads) = &self.1 {
                view.reading.deferred = Some(reads.clone());
            }
            let result = work(&mut view);
            // The read that gets through will load these records again.
            if let Err(Error::NotInMemory) = result {
                return Some(result);
            }
            mailbox.count_reads(view.reads());
            let mut loads = view.loads;
            if keep == Keep::Branches {
                loads
                    .iter_mut()
                    .for_each(|load| _ = load.record.take_if(|it| !matches!(it, Record::Branch(..))));
            }
            view.read_once.into_iter().flatten().for_each(|index| loads[index].record = None);
            while loads.pop_if(|last| last.record.is_none()).is_some() {}
            mailbox.offer(loads, mark);
            match &result {
                // The record may have moved to a file that was begun after this read.
                Err(Error::Damaged(_)) if pin.has_old_segments() => continue,
                Err(error @ Error::Damaged(_)) if self.is_current() => mailbox.report(error.clone()),
                _ => {}
            }
            return Some(result);
        }
    }

    pub(crate) fn pin(&self) -> Pin<'_> {
        self.0.table.pin()
    }

    pub(crate) fn top(&self) -> Root {
        self.0.top
    }

    pub(crate) fn downgrade(&self) -> Weak<Handle> {
        Arc::downgrade(&self.0)
    }

    pub(crate) fn upgrade(handle: &Weak<Handle>) -> Option<Self> {
        handle.upgrade().map(|handle| Self(handle, Waiting::Allowed))
    }

    pub(crate) fn withdraw(&self) {
        self.0.is_current.store(false, Relaxed);
    }

    pub(crate) fn is_of(&self, mailbox: &Arc<Mailbox>) -> bool {
        Arc::ptr_eq(&self.0.mailbox, mailbox)
    }
}

/// What a read keeps in memory of the records that it loads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keep {
    All,
    /// All, and its leaves are reserved for the block that will make this version.
    ForBlock(VersionNumber),
    /// A snapshot reads each leaf once, so its leaves would only push others out of memory.
    Branches,
}

impl fmt::Debug for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Version").field(&self.height()).field(&self.root()).finish()
    }
}

impl Drop for Handle {
    /// The owner frees the nodes, so that dropping a handle never takes long.
    fn drop(&mut self) {
        self.mailbox.release(self.top);
    }
}

impl VersionTable {
    /// Another handle on the version of `height`, if that is still held.
    pub fn get(&self, height: VersionNumber) -> Result<Version, Error> {
        self.lock().by_height.get(&height).and_then(Version::upgrade).ok_or(Error::NotHeld(height))
    }

    /// Answers a peer from the version that it names, or else from what was [salvaged](crate::State::salvage). It also returns
    /// how many records that took from the disk.
    pub fn serve(&self, request: &SnapshotRequest) -> (SnapshotResponse, u64) {
        let salvaged = Version::upgrade(&self.lock().salvaged);
        let mut versions = self.get(request.version).into_iter().chain(salvaged);
        match versions.find(|version| version.root() == request.id().0) {
            Some(version) => version.piece(request),
            None => (request.response(Vec::new()), 0),
        }
    }

    /// About how much of the disk only the versions before the last checkpoint keep. It falls as soon as one is dropped.
    pub fn old_disk_bytes(&self) -> u64 {
        let costs = self.lock().old_disk_bytes.clone();
        costs.into_iter().filter(|(height, _)| self.has(*height)).map(|(_, bytes)| bytes).sum()
    }

    /// The newest version that counts in [`Self::old_disk_bytes`].
    pub fn newest_on_disk(&self) -> Option<VersionNumber> {
        let costs = self.lock().old_disk_bytes.clone();
        costs.into_iter().filter(|(height, bytes)| *bytes > 0 && self.has(*height)).map(|it| it.0).max()
    }

    /// Whether old versions keep too much of the disk from being freed.
    pub fn is_short_of_disk(&self) -> bool {
        let bytes = self.old_disk_bytes();
        bytes > self.lock().old_disk_bytes_max
    }

    /// Rule `disk.space`. Whether old versions, and `log_bytes` of a log that is kept for them, take over so many `thirds` of the room.
    pub fn old_versions_exceed(&self, thirds: u64, log_bytes: u64) -> bool {
        let (room_bytes, unspillable) = {
            let published = self.lock();
            (published.room_bytes, published.unspillable.clone())
        };
        room_bytes.is_some_and(|room| self.old_disk_bytes() + log_bytes >= (room + log_bytes) / 3 * thirds)
            || unspillable.into_iter().any(|height| self.has(height))
    }

    pub(crate) fn has(&self, height: VersionNumber) -> bool {
        self.lock().by_height.get(&height).is_some_and(|handle| handle.strong_count() > 0)
    }

    pub(crate) fn lock(&self) -> std::sync::MutexGuard<'_, Published> {
        lock(&self.0)
    }
}
