use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tess_protocol::limits::{BLOCK_BATCHES_MAX, BLOCK_BYTES_MAX};
use tess_protocol::{Batch, BatchId, Height, NodeIndex, NodeSet, Subnet, Time};

use crate::checkers::Checkers;

/// What one peer may have in the pool that no block of ours names. Past this its oldest batches go.
const SENDER_BYTES_MAX: usize = 6 << 20;
const SENDER_BATCHES_MAX: usize = 256;
/// By then the clients of a batch that was never finalized have sent their calls again.
const LOOSE_LIFETIME: Duration = Duration::from_secs(20);
/// Nodes seal their batches at about the same moment. Checking them together is cheaper, as is attesting to them.
const GATHERING: Duration = Duration::from_millis(6);
/// How much of one sender's is checked in one go, so that its flood cannot keep the others' batches waiting.
const VERIFY_TURN_BYTES: usize = 256 << 10;
/// Checking a draw costs about as much as checking this many bytes of calls.
const DRAW_BYTES: usize = 16 << 10;
/// And an endorsement, this many.
const ENDORSEMENT_BYTES: usize = 1 << 10;
/// A block often overtakes a batch that is already on its way.
const FETCH_PATIENCE_MIN: Duration = Duration::from_millis(30);
/// On full links it is longer on its way, and a second copy fills them further.
const FETCH_PATIENCE_MAX: Duration = Duration::from_millis(400);
const FETCH_RETRY: Duration = Duration::from_millis(120);
/// A batch that nobody has asked after for this long belonged to a block that lost.
const WANT_LIFETIME: Duration = Duration::from_secs(2);
/// A holder that has been silent this much longer than another is probably down, and is asked only later.
const SILENCE: Duration = Duration::from_millis(300);

/// The batches that this node holds, and those it is looking for.
///
/// A batch is *loose* until a block that this node vouches for, or a finalized one, names it. Loose batches are
/// bounded for each sender. The others are *kept*, for peers to fetch, until their height is forgotten.
pub struct Pool {
    me: NodeIndex,
    peers: NodeSet,
    held: BTreeMap<BatchId, Held>,
    /// For each node, the batches it sent that are not finalized, oldest first.
    unfinalized: BTreeMap<NodeIndex, VecDeque<BatchId>>,
    kept: BTreeSet<(Height, BatchId)>,
    wanted: BTreeMap<BatchId, Want>,
    /// Grows with each fetch that proves needless, and shrinks with each block.
    fetch_patience: Duration,
    heard_at: BTreeMap<NodeIndex, Time>,
    checkers: Checkers,
    /// Those that this node is to check itself, and when it should start.
    unverified: Vec<BatchId>,
    verify_at: Time,
    /// Those that have been found valid since the replica last asked.
    validated: Vec<Arc<Batch>>,
}

struct Held {
    batch: Arc<Batch>,
    sender: NodeIndex,
    since: Time,
    standing: Standing,
    kept_for: Option<Height>,
    /// This node asked for it, and has had only one copy so far.
    was_fetched: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    AwaitingAttestations,
    Verifying,
    Valid,
    Invalid,
}

struct Want {
    holders: NodeSet,
    asked: usize,
    ask_at: Time,
    wanted_at: Time,
    /// Set if a finalized block names it, which vouches for it better than a check would.
    finalized: bool,
}

/// Whether this node can vouch for some batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    Verified,
    /// Some are being fetched or verified.
    Pending,
    Invalid,
}

impl Pool {
    /// `patience` is how long attestations may take, from the arrival of their batch.
    pub fn new(me: NodeIndex, subnet: &Subnet, patience: Duration) -> Self {
        Self {
            me,
            peers: subnet.everyone().without(me),
            held: BTreeMap::new(),
            unfinalized: BTreeMap::new(),
            kept: BTreeSet::new(),
            wanted: BTreeMap::new(),
            fetch_patience: FETCH_PATIENCE_MIN,
            heard_at: BTreeMap::new(),
            checkers: Checkers::new(me, subnet, patience),
            unverified: Vec::new(),
            verify_at: Time::NEVER,
            validated: Vec::new(),
        }
    }

    pub fn get(&self, id: BatchId) -> Option<&Arc<Batch>> {
        self.held.get(&id).map(|held| &held.batch)
    }

    /// What may be passed on: a peer would hold it against us if it turned out to be invalid.
    pub fn get_valid(&self, id: BatchId) -> Option<&Arc<Batch>> {
        self.held.get(&id).filter(|held| held.standing == Standing::Valid).map(|held| &held.batch)
    }

    /// The peer has said something, so it is up.
    pub fn heard(&mut self, now: Time, from: NodeIndex) {
        self.heard_at.insert(from, now);
    }

    /// A batch that a peer spread, or sent on request.
    pub fn receive(&mut self, now: Time, from: NodeIndex, batch: Arc<Batch>) {
        let id = batch.id();
        if let Some(held) = self.held.get_mut(&id) {
            if std::mem::take(&mut held.was_fetched) {
                self.fetch_patience = FETCH_PATIENCE_MAX.min(self.fetch_patience * 3 / 2);
            }
            return;
        }
        let want = self.wanted.remove(&id);
        // A second copy shows that the fetch was needless only if no second holder was asked.
        let was_fetched = want.as_ref().is_some_and(|want| want.asked == 1);
        if want.as_ref().is_some_and(|want| want.finalized) {
            // Not counted against the sender, who may be serving us many blocks.
            self.hold(now, from, batch, Standing::Valid).was_fetched = was_fetched;
            return;
        }
        // A maker's parcels come with its block, which cannot wait for attestations.
        let is_urgent = want.is_some() || batch.calls().is_empty();
        self.hold(now, from, batch.clone(), Standing::AwaitingAttestations).was_fetched = was_fetched;
        self.unfinalized.entry(from).or_default().push_back(id);
        if is_urgent {
            self.verify_by(now, id);
        } else if self.checkers.open(now, from, &batch) {
            self.verify_by(now + GATHERING, id);
        }
        self.accept_if_vouched_for(id);
        self.bound(from);
    }

    /// A peer says that it has checked these itself.
    pub fn attested(&mut self, from: NodeIndex, batches: &[BatchId]) {
        for id in batches.iter().take(BLOCK_BATCHES_MAX) {
            self.checkers.attest(from, *id);
            self.accept_if_vouched_for(*id);
        }
    }

    /// On a slow network, attestations get longer than the pool's least patience.
    pub fn expect_attestations_within(&mut self, time: Duration) {
        self.checkers.expect_within(time);
    }

    fn accept_if_vouched_for(&mut self, id: BatchId) {
        if self.standing(id) == Some(Standing::AwaitingAttestations) && self.checkers.vouch_for(id) {
            self.verified(id, true);
        }
    }

    /// A batch of this node's own, which it has checked.
    pub fn add_own(&mut self, now: Time, batch: Arc<Batch>) {
        self.unfinalized.entry(self.me).or_default().push_back(batch.id());
        self.hold(now, self.me, batch, Standing::Valid);
    }

    /// A batch from this node's log.
    pub fn restore(&mut self, now: Time, height: Height, batch: Arc<Batch>) {
        let id = batch.id();
        self.hold(now, self.me, batch, Standing::Valid);
        self.keep(height, id);
    }

    fn hold(&mut self, now: Time, sender: NodeIndex, batch: Arc<Batch>, standing: Standing) -> &mut Held {
        self.held.entry(batch.id()).or_insert(Held {
            batch,
            sender,
            since: now,
            standing,
            kept_for: None,
            was_fetched: false,
        })
    }

    fn standing(&self, id: BatchId) -> Option<Standing> {
        self.held.get(&id).map(|held| held.standing)
    }

    fn verify_by(&mut self, time: Time, id: BatchId) {
        if let Some(held) =
            self.held.get_mut(&id).filter(|held| held.standing == Standing::AwaitingAttestations)
        {
            held.standing = Standing::Verifying;
            self.unverified.push(id);
            self.verify_at = self.verify_at.min(time);
        }
    }

    /// The batches that this node should check now, with their senders.
    pub fn take_unverified(&mut self, now: Time) -> Vec<(NodeIndex, Arc<Batch>)> {
        self.checkers.overdue(now).into_iter().for_each(|id| self.verify_by(now, id));
        if now < self.verify_at {
            return Vec::new();
        }
        let (mut taken, mut spent) = (Vec::new(), BTreeMap::new());
        self.unverified.retain(|id| {
            let Some(Held { batch, sender, standing: Standing::Verifying, .. }) = self.held.get(id) else {
                return false;
            };
            let spent = spent.entry(*sender).or_insert(0);
            let waits = *spent >= VERIFY_TURN_BYTES;
            if !waits {
                *spent += batch.size()
                    + ENDORSEMENT_BYTES * batch.parcels().len()
                    + DRAW_BYTES * batch.draws().len();
                taken.push((*sender, batch.clone()));
            }
            waits
        });
        if self.unverified.is_empty() {
            self.verify_at = Time::NEVER;
        }
        taken
    }

    /// When [`Pool::take_unverified`] may next have something.
    pub fn next_unverified(&self) -> Time {
        let is_awaited = |id| self.standing(id) == Some(Standing::AwaitingAttestations);
        self.verify_at.min(self.checkers.deadline(is_awaited))
    }

    pub fn verified(&mut self, id: BatchId, valid: bool) {
        if let Some(held) = self.held.get_mut(&id).filter(|held| held.standing != Standing::Valid) {
            held.standing = if valid { Standing::Valid } else { Standing::Invalid };
            self.validated.extend(valid.then(|| held.batch.clone()));
        }
    }

    /// The batches of peers that have been found valid since the last time.
    pub fn take_validated(&mut self) -> Vec<Arc<Batch>> {
        std::mem::take(&mut self.validated)
    }

    /// Whether a block of these batches deserves a vote. Those that are missing will be asked of `holders`.
    pub fn check(&mut self, now: Time, batches: &[BatchId], holders: NodeSet) -> Holding {
        let held = || batches.iter().filter_map(|id| self.held.get(id));
        let bytes: usize = held().map(|held| held.batch.size()).sum();
        let too_large = batches.len() > BLOCK_BATCHES_MAX || bytes > BLOCK_BYTES_MAX;
        if too_large || held().any(|held| held.standing == Standing::Invalid) {
            Holding::Invalid
        } else if held().filter(|held| held.standing == Standing::Valid).count() == batches.len() {
            Holding::Verified
        } else {
            self.want(now, batches, holders, false);
            batches.iter().for_each(|id| self.checkers.hurry(now, *id));
            Holding::Pending
        }
    }

    /// Takes a finalized block's batches out of the running for later blocks.
    pub fn retire(&mut self, now: Time, batches: &[BatchId]) {
        self.fetch_patience = FETCH_PATIENCE_MIN.max(self.fetch_patience * 31 / 32);
        for id in batches {
            self.held.entry(*id).and_modify(|held| (held.standing, held.since) = (Standing::Valid, now));
        }
        self.unfinalized.values_mut().for_each(|sent| sent.retain(|id| !batches.contains(id)));
    }

    /// A finalized block's batches, once all are here. Those that are missing will be asked of any peer.
    pub fn gather(&mut self, now: Time, batches: &[BatchId]) -> Option<Vec<Arc<Batch>>> {
        self.want(now, batches, self.peers, true);
        batches.iter().map(|id| self.get(*id).cloned()).collect()
    }

    /// Keeps a batch until `height` is forgotten. Returns it if that is longer than before, for the log.
    pub fn keep(&mut self, height: Height, id: BatchId) -> Option<Arc<Batch>> {
        let held = self.held.get_mut(&id).filter(|held| held.kept_for < Some(height))?;
        if let Some(before) = held.kept_for.replace(height) {
            self.kept.remove(&(before, id));
        }
        self.kept.insert((height, id));
        Some(held.batch.clone())
    }

    /// Batches for a new block, apart from those `in_chain`. Senders take turns, so none can crowd out another.
    /// Only a batch that goes alone may be larger than `bytes_max`.
    pub fn pick(&self, in_chain: &BTreeSet<BatchId>, bytes_max: usize) -> Vec<BatchId> {
        // A full block may have no room for everyone's first turn, so whoever has waited longest begins.
        let mut sent: Vec<_> = self.unfinalized.values().collect();
        sent.sort_by_cached_key(|sent| {
            self.candidates(sent, in_chain).next().map(|it| self.held[&it.id()].since)
        });
        let mut senders: Vec<_> = sent.into_iter().map(|sent| (0, self.candidates(sent, in_chain))).collect();
        let (mut picked, mut bytes) = (Vec::new(), 0);
        // One place is left for the maker's own batch of parcels.
        while picked.len() < BLOCK_BATCHES_MAX - 1
            && let Some(turn) = (0..senders.len()).min_by_key(|turn| senders[*turn].0)
        {
            let (given, candidates) = &mut senders[turn];
            match candidates.next().filter(|batch| picked.is_empty() || bytes + batch.size() <= bytes_max) {
                Some(batch) => {
                    *given += batch.size();
                    bytes += batch.size();
                    picked.push(batch.id());
                }
                None => drop(senders.remove(turn)),
            }
        }
        picked
    }

    pub fn has_candidates(&self, in_chain: &BTreeSet<BatchId>) -> bool {
        self.unfinalized.values().any(|sent| self.candidates(sent, in_chain).next().is_some())
    }

    /// Whether some batch has come whose validity will be known in a moment.
    pub fn has_unsettled(&self) -> bool {
        let mut newest = self.unfinalized.values().filter_map(|sent| self.standing(*sent.back()?));
        newest.any(|standing| matches!(standing, Standing::AwaitingAttestations | Standing::Verifying))
    }

    /// A batch without calls carries parcels for one maker's block, and is of no use to another.
    fn candidates<'a>(
        &'a self,
        sent: &'a VecDeque<BatchId>,
        in_chain: &'a BTreeSet<BatchId>,
    ) -> impl Iterator<Item = &'a Batch> {
        let fresh = sent.iter().filter(|id| !in_chain.contains(id)).filter_map(|id| self.held.get(id));
        fresh
            .filter(|held| held.standing == Standing::Valid && !held.batch.calls().is_empty())
            .map(|held| &*held.batch)
    }

    /// How many of this node's own batches of calls are not finalized, and their bytes.
    pub fn own_backlog(&self) -> (usize, usize) {
        let nothing = BTreeSet::new();
        let own = self.unfinalized.get(&self.me).into_iter().flat_map(|sent| self.candidates(sent, &nothing));
        own.fold((0, 0), |(count, bytes), batch| (count + 1, bytes + batch.size()))
    }

    /// Since when the oldest of them has been waiting.
    pub fn own_backlog_since(&self) -> Option<Time> {
        let mut own = self.unfinalized.get(&self.me)?.iter().filter_map(|id| self.held.get(id));
        own.find(|held| !held.batch.calls().is_empty()).map(|held| held.since)
    }

    fn want(&mut self, now: Time, batches: &[BatchId], holders: NodeSet, finalized: bool) {
        for id in batches.iter().filter(|id| !self.held.contains_key(id)) {
            let fresh =
                Want { holders, asked: 0, ask_at: now + self.fetch_patience, wanted_at: now, finalized };
            let want = self.wanted.entry(*id).or_insert(fresh);
            want.holders = want.holders.union(holders).without(self.me);
            want.wanted_at = now;
            want.finalized |= finalized;
        }
    }

    /// Whom to ask for what, now. A batch's holders are tried in turn, and more of them at once each time.
    pub fn fetches(&mut self, now: Time) -> BTreeMap<NodeIndex, Vec<BatchId>> {
        self.wanted.retain(|_, want| now.since(want.wanted_at) < WANT_LIFETIME);
        let mut fetches: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, want) in self.wanted.iter_mut().filter(|(_, want)| want.ask_at <= now) {
            let heard_at = |holder| self.heard_at.get(&holder).copied().unwrap_or_default();
            let latest = want.holders.iter().map(heard_at).max().unwrap_or_default();
            let has_tried_the_lively = want.asked >= want.holders.len();
            let is_worth_asking =
                |holder: &NodeIndex| has_tried_the_lively || latest.since(heard_at(*holder)) < SILENCE;
            let holders: NodeSet = want.holders.iter().filter(is_worth_asking).collect();

            let at_once = want.asked.clamp(1, 2).min(holders.len());
            // Starting from the hash spreads a long catch-up over all peers.
            let holders = holders.iter().cycle().skip(usize::from(id.0.0[0] % 16) + want.asked % 64);
            for holder in holders.take(at_once) {
                fetches.entry(holder).or_default().push(*id);
            }
            want.asked += at_once;
            want.ask_at = now + FETCH_RETRY.max(self.fetch_patience) * want.asked.clamp(1, 4) as u32;
        }
        fetches
    }

    pub fn next_fetch(&self) -> Time {
        self.wanted.values().map(|want| want.ask_at).min().unwrap_or(Time::NEVER)
    }

    /// Drops what was kept for heights below `height`, and loose batches that have grown old.
    pub fn forget_below(&mut self, now: Time, height: Height) {
        let later = self.kept.split_off(&(height, BatchId::default()));
        for (_, id) in std::mem::replace(&mut self.kept, later) {
            self.held.remove(&id);
        }
        self.held.retain(|_, held| held.kept_for.is_some() || now.since(held.since) < LOOSE_LIFETIME);
        self.unfinalized.values_mut().for_each(|sent| sent.retain(|id| self.held.contains_key(id)));
    }

    fn bound(&mut self, sender: NodeIndex) {
        let sent = self.unfinalized.entry(sender).or_default();
        let size = |held: &BTreeMap<_, Held>, id: &BatchId| held.get(id).map_or(0, |held| held.batch.size());
        let mut bytes: usize = sent.iter().map(|id| size(&self.held, id)).sum();
        while (bytes > SENDER_BYTES_MAX || sent.len() > SENDER_BATCHES_MAX)
            && let Some(oldest) = sent.pop_front()
        {
            bytes -= size(&self.held, &oldest);
            if self.held.get(&oldest).is_some_and(|held| held.kept_for.is_none()) {
                self.held.remove(&oldest);
                self.unverified.retain(|id| *id != oldest);
                self.checkers.forget(oldest);
            }
        }
    }
}
