//! Which batches a node holds, and for how long.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tess_failpoints::Failpoint;
use tess_peers::{Fetcher, PeerHealth};
use tess_protocol::{Batch, BatchId, Block, Height, NodeIndex, NodeSet, Subnet, Time};

use super::fetching::{Need, Search};
use super::validation::{Awaited, Validity};

/// What one source may have in the pool that is not finalized. Past either bound its oldest batches go.
const QUEUE_BYTES_MAX: usize = 6 << 20;
const QUEUE_BATCHES_MAX: usize = 256;
/// How long a batch that is not pinned is held. By then its clients have sent their calls again.
const UNPINNED_LIFETIME: Duration = Duration::from_secs(20);

/// The batches that this node holds, and those that it is fetching.
///
/// A batch is *pinned* once this node has voted for a block that names it, or is about to execute one. It then stays,
/// for peers to fetch, until that height is forgotten. The others are bounded for each source, so a flood pushes out
/// only its sender's own batches.
pub struct Pool {
    pub(super) me: NodeIndex,
    pub(super) everyone: NodeSet,
    pub(super) faults: usize,
    pub(super) held: HashMap<BatchId, Held, FixedState>,
    /// The batches that are not finalized, oldest first.
    pub(super) queues: BTreeMap<Source, Queue>,
    pinned: BTreeSet<(Height, BatchId)>,
    swept_at: Time,

    pub(super) needs: BTreeMap<BatchId, Need>,
    pub(super) fetcher: Fetcher<Search>,

    /// Batches whose attestations are on their way.
    pub(super) awaited: Vec<Awaited>,
    /// Batches for this node to check itself.
    pub(super) to_check: Vec<Arc<Batch>>,
    /// Authors of invalid batches. This is proof of lying, so it is kept apart from failures to answer.
    pub(super) forgers: PeerHealth,
}

/// How a batch came to this node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Author(NodeIndex),
    /// This peer served it on request, for a block that was not yet finalized.
    Server(NodeIndex),
}

pub(super) struct Held {
    pub(super) batch: Arc<Batch>,
    /// Absent if it came from the log, or was fetched for a finalized block.
    pub(super) source: Option<Source>,
    pub(super) since: Time,
    /// The nodes that say they hold it.
    pub(super) holders: NodeSet,
    /// The nodes that say they have checked it and found it valid.
    pub(super) attesters: NodeSet,
    pub(super) validity: Validity,
    /// Whether a block that this node has been asked to vote for names it. A flood then cannot push it out, or its
    /// author could take such batches back one by one, and make an honest maker serve each in a round trip of its own.
    pub(super) is_named: bool,
    pinned_for: Option<Height>,
}

#[derive(Default)]
pub(super) struct Queue {
    pub(super) batches: VecDeque<Arc<Batch>>,
    bytes: usize,
}

impl Pool {
    /// `seed` must be secret, so that authors cannot make ids collide in this node's table.
    pub fn new(me: NodeIndex, subnet: &Subnet, seed: u64) -> Self {
        Self {
            me,
            everyone: subnet.everyone(),
            faults: subnet.faults(),
            held: HashMap::with_hasher(FixedState::with_seed(seed)),
            queues: BTreeMap::new(),
            pinned: BTreeSet::new(),
            swept_at: Time::default(),
            needs: BTreeMap::new(),
            fetcher: Fetcher::new(subnet.faults()),
            awaited: Vec::new(),
            to_check: Vec::new(),
            forgers: PeerHealth::default(),
        }
    }

    /// A batch that is held, whether or not it is valid.
    pub fn get(&self, id: BatchId) -> Option<&Arc<Batch>> {
        self.held.get(&id).map(|held| &held.batch)
    }

    /// Takes a batch that `author` has sealed. By sending it, an author says that it has checked it.
    pub fn add(&mut self, now: Time, author: NodeIndex, batch: Arc<Batch>) {
        let id = batch.id();
        self.hold(now, Some(Source::Author(author)), batch);
        self.acknowledged(author, &[id]);
        self.attested(author, &[id]);
    }

    /// Takes a batch that this node has sealed, of calls and stream slices that it has checked.
    pub fn add_own(&mut self, now: Time, batch: Arc<Batch>) {
        let id = batch.id();
        self.add(now, self.me, batch);
        self.held.entry(id).and_modify(|held| held.validity = Validity::Valid);
    }

    /// Takes a batch from this node's log. A vote did not vouch for its signatures, so they are checked again.
    pub fn restore(&mut self, now: Time, height: Height, batch: Arc<Batch>) {
        let id = batch.id();
        self.hold(now, None, batch);
        self.pin(height, id);
    }

    pub(super) fn hold(&mut self, now: Time, source: Option<Source>, batch: Arc<Batch>) {
        let id = batch.id();
        if self.held.contains_key(&id) {
            return;
        }
        let is_finalized = self.end_need(id).is_some_and(|need| need.is_finalized);
        if let Some(source) = source.filter(|_| !is_finalized) {
            self.enqueue(source, batch.clone());
        }
        let (holders, attesters, validity) = (NodeSet::only(self.me), NodeSet::EMPTY, Validity::Unknown);
        let is_trusted = (is_finalized || source.is_none()) && Failpoint::FinalizedBatchesUnchecked.is_set();
        let validity = if is_trusted { Validity::Valid } else { validity };
        self.held.insert(
            id,
            Held {
                batch,
                source,
                since: now,
                holders,
                attesters,
                validity,
                is_named: false,
                pinned_for: None,
            },
        );
    }

    fn enqueue(&mut self, source: Source, batch: Arc<Batch>) {
        let queue = self.queues.entry(source).or_default();
        queue.bytes += batch.size();
        queue.batches.push_back(batch);
        while (queue.bytes > QUEUE_BYTES_MAX || queue.batches.len() > QUEUE_BATCHES_MAX)
            && let Some(oldest) = queue.batches.pop_front()
        {
            queue.bytes -= oldest.size();
            if self.held.get(&oldest.id()).is_some_and(|held| held.pinned_for.is_none() && !held.is_named) {
                self.held.remove(&oldest.id());
            }
        }
    }

    /// Who sent a batch as its own. That is unknown for one that was fetched.
    pub fn author(&self, id: BatchId) -> Option<NodeIndex> {
        match self.held.get(&id)?.source? {
            Source::Author(author) => Some(author),
            Source::Server(_) => None,
        }
    }

    /// Whether this node sealed the batch since it started.
    pub fn is_own(&self, id: BatchId) -> bool {
        self.author(id) == Some(self.me)
    }

    /// The bytes of this node's own batches of calls that are not finalized. A batch of stream slices does not count,
    /// because if its block loses, no other block will name it.
    pub fn own_backlog(&self) -> usize {
        let own = self.queues.get(&Source::Author(self.me)).into_iter().flat_map(|queue| &queue.batches);
        own.filter(|batch| batch.has_only_calls()).map(|batch| batch.size()).sum()
    }

    /// Pins a batch until `height` is forgotten. Returns it if that is longer than before, for the log.
    pub fn pin(&mut self, height: Height, id: BatchId) -> Option<Arc<Batch>> {
        let held = self.held.get_mut(&id).filter(|held| held.pinned_for < Some(height))?;
        if let Some(before) = held.pinned_for.replace(height) {
            self.pinned.remove(&(before, id));
        }
        self.pinned.insert((height, id));
        Some(held.batch.clone())
    }

    /// No later block should name a finalized block's batches, and no rival's batches are needed any more.
    pub fn finalized(&mut self, now: Time, block: &Block) {
        self.dequeue(now, block);
        self.keep_needs(|id, need| {
            need.is_finalized |= need.height == block.height && block.payload.batches.contains(id);
            need.is_finalized || need.height > block.height
        });
    }

    /// Stops offering the batches of a finalized block.
    pub(super) fn dequeue(&mut self, now: Time, block: &Block) {
        for id in &block.payload.batches {
            let Some(held) = self.held.get_mut(id) else { continue };
            held.since = now;
            if let Some(queue) = held.source.and_then(|source| self.queues.get_mut(&source)) {
                queue.retain(|batch| batch.id() != *id);
            }
        }
    }

    /// A snapshot has skipped some blocks. They may have named any batch that is waiting, so peers' are not offered again.
    pub fn skip_ahead(&mut self) {
        self.queues.retain(|source, _| *source == Source::Author(self.me));
        self.keep_needs(|_, _| false);
    }

    /// Drops the batches that were pinned for heights below `height`.
    pub fn forget_below(&mut self, height: Height) {
        let later = self.pinned.split_off(&(height, BatchId::default()));
        for (_, id) in std::mem::replace(&mut self.pinned, later) {
            self.held.remove(&id);
        }
        self.drop_unheld_from_queues();
    }

    /// Drops the batches that are old and not pinned. It does the work only a few times in each lifetime.
    pub fn expire(&mut self, now: Time) {
        if now.since(self.swept_at) >= UNPINNED_LIFETIME / 8 {
            self.swept_at = now;
            self.held
                .retain(|_, held| held.pinned_for.is_some() || now.since(held.since) < UNPINNED_LIFETIME);
            self.drop_unheld_from_queues();
        }
    }

    fn drop_unheld_from_queues(&mut self) {
        self.queues.values_mut().for_each(|queue| queue.retain(|batch| self.held.contains_key(&batch.id())));
    }
}

impl Queue {
    fn retain(&mut self, is_kept: impl Fn(&Batch) -> bool) {
        self.batches.retain(|batch| {
            let is_kept = is_kept(batch);
            self.bytes -= if is_kept { 0 } else { batch.size() };
            is_kept
        });
    }
}
