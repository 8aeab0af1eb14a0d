//! What feeds cost, and who pays. A *feed* is one upstream subscription, which serves all who subscribe to its selection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tess_client::CancelOnDrop;
use tess_fair::{Account, Cost, FairQueue, Origin};
use tess_protocol::Proof;
use tess_protocol::api::Tag;
use tess_server::SessionId;

use crate::Map;
use crate::sizes::{FEEDS_MIN, Sizes};
use crate::upstream::{AGE_MAX, Selection};

/// An idle subnet certifies every 1.5 s.
const IDLE_AGE_MAX: Duration = Duration::from_millis(1600);

/// An address that is not reserved may take this part of the budget, or of that of [`FEEDS_MIN`] feeds. The gateways and nodes behind this one cannot tell its
/// users apart, so one must not be able to fill theirs.
const ADDRESS_DIVISOR: usize = 16;

/// An address whose load is at most that of this many feeds never loses one to a newcomer. A page needs all of its
/// feeds, so to take one for a newcomer would leave two pages unserved.
const PAGE_FEEDS: usize = 8;

/// Names one subscription of one client.
pub(crate) type Key = (SessionId, Tag);

/// Every feed, within one budget for their number, their memory and their bandwidth.
///
/// A feed's *load* is the largest part that it takes of any of the three, counted in bytes. The addresses that subscribe
/// to a feed bear its load equally, so a popular one is cheap for each.
pub(crate) struct Feeds {
    by_selection: Map<Arc<Selection>, Feed>,
    /// Each feed, under the first of its addresses and with that one's part of the load. It is never served.
    payers: FairQueue<Arc<Selection>>,
    /// By their numbers, which is the order of opening.
    by_age: BTreeMap<u64, Arc<Selection>>,
    /// The addresses that have been charged more since the last look, and so may have passed their part.
    greedy: BTreeSet<[Account; 2]>,
    load: usize,
    load_max: usize,
    /// What a feed takes merely by existing.
    load_min: usize,
    opened: u64,
}

/// One feed and its subscribers, of whom there is at least one.
#[derive(Default)]
pub(crate) struct Feed {
    newest: Option<Proof>,
    /// When that proof becomes too old.
    current_until: Option<Instant>,
    /// When its last update came from upstream.
    pub(crate) updated: Option<Instant>,
    /// Whether the last sweep found it too old.
    was_old: bool,
    /// Present once it has been subscribed to upstream.
    pub(crate) cancel: Option<CancelOnDrop>,
    /// In order of origin.
    subscribers: BTreeSet<Key>,
    addresses: usize,
    /// The bytes that have been fetched for it. They halve each second.
    recent_bytes: usize,
    number: u64,
    load: usize,
    charged: Option<([Account; 3], usize)>,
}

impl Feeds {
    pub(crate) fn new(sizes: Sizes) -> Self {
        let load_min = (sizes.buffer_bytes / 4 / sizes.feeds.clamp(1, FEEDS_MIN)).max(1);
        let (by_selection, payers) = (Map::default(), FairQueue::new(usize::MAX));
        Self {
            by_selection,
            payers,
            by_age: BTreeMap::new(),
            greedy: BTreeSet::new(),
            load: 0,
            load_max: load_min.saturating_mul(sizes.feeds),
            load_min,
            opened: 0,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.by_selection.len()
    }

    pub(crate) fn get_mut(&mut self, selection: &Selection) -> Option<&mut Feed> {
        self.by_selection.get_mut(selection)
    }

    /// Returns the feed's own copy of the selection.
    pub(crate) fn join(&mut self, selection: &Selection, key: Key) -> Arc<Selection> {
        let known = self.by_selection.get_key_value(selection).map(|(selection, _)| selection.clone());
        let selection = known.unwrap_or_else(|| Arc::new(selection.clone()));
        self.opened += 1;
        let feed = self
            .by_selection
            .entry(selection.clone())
            .or_insert_with(|| Feed { number: self.opened, ..Feed::default() });
        self.by_age.entry(feed.number).or_insert_with(|| selection.clone());
        let is_new_address = feed.subscribers_at(key.0.origin).next().is_none();
        feed.addresses += usize::from(is_new_address);
        feed.subscribers.insert(key);
        self.charge(&selection);
        selection
    }

    pub(crate) fn leave(&mut self, selection: &Arc<Selection>, key: Key) {
        let Some(feed) = self.by_selection.get_mut(selection) else { return };
        let was_last = feed.subscribers.remove(&key) && feed.subscribers_at(key.0.origin).next().is_none();
        feed.addresses -= usize::from(was_last);
        self.charge(selection);
    }

    /// Keeps a proof that has come for a feed if it is the newest, and counts its bytes.
    pub(crate) fn fetched(
        &mut self,
        current_until: Instant,
        selection: &Arc<Selection>,
        proof: Proof,
        is_from_feed: bool,
    ) {
        let Some(feed) = self.by_selection.get_mut(selection) else { return };
        feed.recent_bytes += if is_from_feed { proof.witness.len() } else { 0 };
        let height = |proof: &Proof| proof.certificate.header.height;
        if feed.newest.as_ref().is_none_or(|newest| height(newest) <= height(&proof)) {
            (feed.newest, feed.current_until) = (Some(proof), Some(current_until));
        }
        self.charge(selection);
    }

    /// While an address or all together are over budget, the subscribers who must go next, and whether it is for the latter. They
    /// are those that the address with the largest load has on its largest feed, or else the newest feed's (see [`PAGE_FEEDS`]).
    pub(crate) fn overdrawn(&mut self) -> Option<(Vec<Key>, bool)> {
        let address_max = (self.load_max.min(self.load_min * FEEDS_MIN) / ADDRESS_DIVISOR).max(self.load_min);
        self.greedy.retain(|address| self.payers.bytes_under(address) > address_max);
        let is_short = self.greedy.is_empty();
        if is_short && self.load <= self.load_max {
            return None;
        }
        let selection = match self.greedy.last().copied().or_else(|| self.heaviest_beyond_a_page()) {
            Some(address) => {
                let selection = self.payers.shed(&address)?;
                self.by_selection.get_mut(&selection)?.charged = None;
                selection
            }
            None => self.by_age.last_key_value()?.1.clone(),
        };
        let feed = self.by_selection.get(&selection)?;
        Some((feed.subscribers_at(feed.subscribers.first()?.0.origin).collect(), is_short))
    }

    /// Of the class that has more, so that reserved addresses keep their half.
    fn heaviest_beyond_a_page(&self) -> Option<[Account; 2]> {
        let class = self.payers.largest(&[])?;
        let address = [class, self.payers.largest(&[class])?];
        (self.payers.bytes_under(&address) > PAGE_FEEDS * self.load_min).then_some(address)
    }

    /// The subscribers of the feeds that were too old at this look and at the last, a second ago. A gateway that was itself
    /// held up has caught up by then.
    pub(crate) fn stalled(&mut self, now: Instant) -> Vec<Key> {
        let mut keys = Vec::new();
        for feed in self.by_selection.values_mut() {
            let is_old = feed.current_until.is_some_and(|until| now >= until);
            if std::mem::replace(&mut feed.was_old, is_old) && is_old {
                keys.extend(&feed.subscribers);
            }
        }
        keys
    }

    /// To be called once a second.
    pub(crate) fn sweep(&mut self) {
        let busy = self.by_selection.iter_mut().filter_map(|(selection, feed)| {
            feed.recent_bytes /= 2;
            (feed.load > self.load_min).then(|| selection.clone())
        });
        Vec::from_iter(busy).iter().for_each(|selection| self.charge(selection));
    }

    /// Brings a feed's load and its payer up to date, and ends it if it has no subscriber.
    fn charge(&mut self, selection: &Arc<Selection>) {
        let Some(feed) = self.by_selection.get_mut(selection) else { return };
        let held_bytes = feed.newest.as_ref().map_or(0, |proof| proof.witness.len());
        let payer =
            feed.subscribers.first().map(|(session, _)| SessionId { number: feed.number, ..*session });
        let load = payer.map_or(0, |_| self.load_min.max(held_bytes).max(feed.recent_bytes));
        self.load = self.load - std::mem::replace(&mut feed.load, load) + load;
        let charged = payer.map(|payer| (payer.path(), load.div_ceil(feed.addresses)));
        if feed.charged != charged {
            if let Some([class, address, _]) =
                payer.filter(|payer| !payer.origin.is_named).map(SessionId::path)
            {
                self.greedy.insert([class, address]);
            }
            std::mem::replace(&mut feed.charged, charged)
                .map(|(path, _)| self.payers.extract(&path, |_| true));
            charged.map(|(path, bytes)| self.payers.push(&path, selection.clone(), Cost { work: 0, bytes }));
        }
        if payer.is_none() {
            self.by_age.remove(&feed.number);
            self.by_selection.remove(selection);
        }
    }
}

impl Feed {
    /// The newest proof, unless it is too old to be sent.
    pub(crate) fn current(&self, now: Instant) -> Option<&Proof> {
        self.newest.as_ref().filter(|_| self.current_until.is_some_and(|until| now < until))
    }

    /// Whether the newest proof is older than an idle subnet's newest state can be.
    pub(crate) fn has_aged(&self, now: Instant) -> bool {
        self.current_until.is_some_and(|until| until + IDLE_AGE_MAX < now + AGE_MAX)
    }

    pub(crate) fn subscribers(&self) -> Vec<Key> {
        self.subscribers.iter().copied().collect()
    }

    fn subscribers_at(&self, origin: Origin) -> impl Iterator<Item = Key> {
        let [first, last] = [0, u64::MAX].map(|number| SessionId { origin, number });
        self.subscribers.range((first, 0)..=(last, Tag::MAX)).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tess_protocol::keys::KeyRange;
    use tess_protocol::{SubnetId, decode};

    use super::*;

    /// Feeds with the least default limits, each named by a number, and the selection of each subscriber.
    struct Fixture(Feeds, BTreeMap<Key, Arc<Selection>>);

    impl Fixture {
        fn new() -> Self {
            Self(Feeds::new(Sizes::new(&crate::Config::new("", ""), 1, 0).unwrap()), BTreeMap::new())
        }

        /// Subscribes an address to a feed, which then brings `updates` proofs of `bytes`.
        fn watch(&mut self, address: u64, feed: u32, updates: usize, bytes: usize) {
            let key = (SessionId { origin: Origin { address, is_named: false }, number: 0 }, feed);
            let selection = Selection::new(SubnetId(0), vec![KeyRange::only(feed.to_be_bytes())], false);
            let selection = self.0.join(&selection, key);
            self.1.insert(key, selection.clone());
            let proof = Proof { certificate: decode(&[0; 130]).unwrap(), witness: vec![0; bytes].into() };
            (0..updates).for_each(|_| self.0.fetched(Instant::now(), &selection, proof.clone(), true));
            while let Some((keys, _)) = self.0.overdrawn() {
                keys.into_iter().for_each(|key| self.0.leave(&self.1.remove(&key).unwrap(), key));
            }
        }

        fn kept(&self, address: u64) -> usize {
            self.1.keys().filter(|(session, _)| session.origin.address == address).count()
        }
    }

    #[test]
    fn an_address_that_takes_most_feeds_or_memory_or_bandwidth_loses_its_own() {
        for (updates, bytes, kept) in [(1, 100, 512), (1, 760_000, 5), (20, 128 << 10, 1)] {
            let mut it = Fixture::new();
            (0..10).for_each(|feed| it.watch(1, feed, 1, 2000));

            (100..2000).for_each(|feed| it.watch(2, feed, updates, bytes));
            (10..20).for_each(|feed| it.watch(3, feed, 1, 2000));

            assert_eq!([1, 2, 3].map(|address| it.kept(address)), [10, kept, 10]);
        }
    }

    #[test]
    fn when_many_addresses_use_up_the_budget_those_with_most_lose_theirs() {
        let mut it = Fixture::new();
        (0..10).for_each(|feed| it.watch(0, feed, 1, 2000));

        (100..20_000).for_each(|feed| it.watch(1 + u64::from(feed) / 500, feed, 1, 100));
        (10..20).for_each(|feed| it.watch(99, feed, 1, 2000));

        assert_eq!((it.kept(0), it.kept(99), it.0.len()), (10, 10, 8192));
    }

    #[test]
    fn a_newcomer_never_takes_a_feed_from_a_page() {
        let mut it = Fixture::new();

        (0..12_000).for_each(|feed| it.watch(u64::from(feed) / 2, feed, 1, 2000));

        assert!((0..4096).all(|page| it.kept(page) == 2) && it.0.len() == 8192);
    }

    #[test]
    fn a_busy_feed_that_many_addresses_share_outlasts_small_ones_that_nobody_does() {
        let mut it = Fixture::new();
        (1..1000).for_each(|address| it.watch(address, 0, 0, 0));
        it.watch(0, 0, 20, 128 << 10);

        (1000..20_000).for_each(|address| it.watch(address, address as u32, 1, 100));

        assert!((0..1000).all(|address| it.kept(address) == 1) && it.0.len() < 8192);
    }
}
