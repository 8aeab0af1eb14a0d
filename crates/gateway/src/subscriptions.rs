//! Subscriptions, fanned out from their feeds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tess_client::CancelOnDrop;
use tess_protocol::api::{Rejection, Response, Tag};
use tess_protocol::limits::SUBSCRIPTION_HEARTBEAT;
use tess_protocol::{Height, Proof};
use tess_server::SessionId;

use crate::cache::SHARING_TIME;
use crate::clients::Clients;
use crate::deliveries::Delivery;
use crate::feeds::{Feeds, Key};
use crate::sizes::Sizes;
use crate::upstream::{Selection, Upstream};

/// Every feed and subscriber. A subscriber is only ever owed its feed's newest proof, so none has a backlog.
pub(crate) struct Subscriptions {
    connection_max: usize,
    feeds: Feeds,
    subscribers: BTreeMap<Key, Subscriber>,
    /// When subscribers that are owed an update may have it.
    timers: BinaryHeap<Reverse<(Instant, Key)>>,
}

struct Subscriber {
    selection: Arc<Selection>,
    interval: Duration,
    /// Its next update is not below this height, nor before this time.
    height_min: Height,
    not_before: Instant,
    is_owed: bool,
    has_timer: bool,
    /// Whether it waits among the deliveries.
    is_queued: bool,
}

impl Subscriptions {
    pub(crate) fn new(sizes: Sizes, connection_max: usize) -> Self {
        Self {
            connection_max,
            feeds: Feeds::new(sizes),
            subscribers: BTreeMap::new(),
            timers: BinaryHeap::new(),
        }
    }

    /// Adds or replaces a subscriber. The caller must read its first update, and pass that to
    /// [`Subscriptions::first_update`], because the feed's newest proof may be two seconds old.
    pub(crate) fn subscribe(
        &mut self,
        now: Instant,
        key: Key,
        selection: &Selection,
        (height_min, interval): (Height, Duration),
    ) -> Result<(), Rejection> {
        self.unsubscribe(key);
        // Another gateway's connection carries a crowd, so only the feeds' budget bounds it.
        if !key.0.origin.is_named && self.keys_of(key.0).count() >= self.connection_max {
            return Err(Rejection::Overloaded);
        }
        let selection = self.feeds.join(selection, key);
        let (is_owed, has_timer, is_queued) = Default::default();
        self.subscribers.insert(
            key,
            Subscriber { selection, interval, height_min, not_before: now, is_owed, has_timer, is_queued },
        );
        Ok(())
    }

    pub(crate) fn unsubscribe(&mut self, key: Key) {
        self.subscribers.remove(&key).inspect(|subscriber| self.feeds.leave(&subscriber.selection, key));
    }

    /// It is ignored if the tag has since been subscribed to another selection. A feed is subscribed to upstream only
    /// now, when its size is known and it has been let through the window.
    pub(crate) fn first_update(
        &mut self,
        now: Instant,
        key: Key,
        selection: &Selection,
        first: Result<Proof, Rejection>,
        clients: &mut Clients,
        upstream: &Upstream,
    ) {
        let subscribed = self.subscribers.get(&key).map(|subscriber| subscriber.selection.clone());
        let Some(selection) = subscribed.filter(|subscribed| **subscribed == *selection) else { return };
        let first = first
            .map(|proof| self.feeds.fetched(upstream.current_until(now, &proof), &selection, proof, false));
        self.publish(now, &[key], first, clients);
        if let Some(feed) = self.feeds.get_mut(&selection).filter(|feed| feed.cancel.is_none()) {
            upstream.subscribe(selection, feed.cancel.insert(CancelOnDrop::default()).token());
        }
    }

    pub(crate) fn update(
        &mut self,
        now: Instant,
        selection: &Arc<Selection>,
        update: Result<Proof, Rejection>,
        clients: &mut Clients,
        upstream: &Upstream,
    ) {
        let Some(feed) = self.feeds.get_mut(selection) else { return };
        feed.updated = Some(now);
        let keys = feed.subscribers();
        clients.counters.feeds_refused +=
            if update == Err(Rejection::Overloaded) { keys.len() as u64 } else { 0 };
        let update = update
            .map(|proof| self.feeds.fetched(upstream.current_until(now, &proof), selection, proof, true));
        self.publish(now, &keys, update, clients);
    }

    /// Sends a subscriber its update, now that its turn among the deliveries has come.
    pub(crate) fn deliver(&mut self, now: Instant, key: Key, clients: &mut Clients) {
        self.subscribers.entry(key).and_modify(|subscriber| subscriber.is_queued = false);
        if let Some(proof) = self.due(now, key, clients) {
            self.send(now, key, proof, clients);
        }
    }

    /// To be called once a second. It ends the subscriptions that would otherwise hear nothing.
    pub(crate) fn sweep(&mut self, now: Instant, clients: &Clients) {
        let stalled = self.feeds.stalled(now);
        self.end(&stalled, &Rejection::Unavailable, clients);
        self.feeds.sweep();
    }

    /// Sends a session that was slow what it is owed.
    pub(crate) fn drained(&mut self, now: Instant, session: SessionId, clients: &mut Clients) {
        Vec::from_iter(self.keys_of(session)).into_iter().for_each(|key| self.send_if_due(now, key, clients));
    }

    pub(crate) fn closed(&mut self, session: SessionId) {
        Vec::from_iter(self.keys_of(session)).into_iter().for_each(|key| self.unsubscribe(key));
    }

    /// Returns the subscribers whose feed's proof has aged while they waited for their interval. The caller must read an update for
    /// each, as for a new one, or else pass it to [`Subscriptions::send_if_due`]. If the feed's heartbeat is about to come, a
    /// subscriber waits for that instead. It is then in step with the feed, and costs no more reads.
    pub(crate) fn run_timers(&mut self, now: Instant, clients: &mut Clients) -> Vec<(Key, Selection)> {
        let mut aged = Vec::new();
        while self.deadline().is_some_and(|due| due <= now)
            && let Some(Reverse((_, key))) = self.timers.pop()
        {
            let Some(subscriber) = self.subscribers.get_mut(&key) else { continue };
            subscriber.has_timer = false;
            match self
                .feeds
                .get_mut(&subscriber.selection)
                .filter(|it| subscriber.is_owed && it.has_aged(now))
            {
                None => self.send_if_due(now, key, clients),
                Some(feed)
                    if feed.updated.is_some_and(|at| at + SUBSCRIPTION_HEARTBEAT <= now + SHARING_TIME) => {}
                Some(_) => aged.push((key, Selection::clone(&subscriber.selection))),
            }
        }
        aged
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.timers.peek().map(|Reverse((due, _))| *due)
    }

    /// How many feeds there are, and how many subscribers.
    pub(crate) fn counts(&self) -> (usize, usize) {
        (self.feeds.len(), self.subscribers.len())
    }

    /// Tells subscribers that their feed has a new proof, or has ended.
    fn publish(&mut self, now: Instant, keys: &[Key], update: Result<(), Rejection>, clients: &mut Clients) {
        while let Some((overdrawn, is_short)) = self.feeds.overdrawn() {
            clients.counters.feeds_refused += if is_short { overdrawn.len() as u64 } else { 0 };
            clients.counters.overloaded += overdrawn.len() as u64;
            self.end(&overdrawn, &Rejection::Overloaded, clients);
        }
        if let Err(rejection) = update {
            return self.end(keys, &rejection, clients);
        }
        for &key in keys {
            self.subscribers.entry(key).and_modify(|subscriber| subscriber.is_owed = true);
            self.send_if_due(now, key, clients);
        }
    }

    fn end(&mut self, keys: &[Key], rejection: &Rejection, clients: &Clients) {
        for &(session, tag) in keys {
            self.unsubscribe((session, tag));
            clients.respond(session, Response::Update(tag, Err(rejection.clone())));
        }
    }

    pub(crate) fn send_if_due(&mut self, now: Instant, key @ (session, tag): Key, clients: &mut Clients) {
        let Some(proof) = self.due(now, key, clients) else { return };
        if clients.deliveries.try_send(proof.witness.len()) {
            return self.send(now, key, proof, clients);
        }
        self.subscribers.entry(key).and_modify(|subscriber| subscriber.is_queued = true);
        clients.deliver_later(Delivery::Update(session, tag), proof.witness.len());
    }

    /// The proof that a subscriber can be sent now. If it must wait for its interval, this sets its timer.
    fn due(&mut self, now: Instant, key: Key, clients: &Clients) -> Option<Proof> {
        let subscriber = self.subscribers.get_mut(&key).filter(|it| it.is_owed && !it.is_queued)?;
        let newest = self.feeds.get_mut(&subscriber.selection)?.current(now);
        let proof = newest.filter(|proof| proof.certificate.header.height >= subscriber.height_min)?;
        if now < subscriber.not_before && !std::mem::replace(&mut subscriber.has_timer, true) {
            self.timers.push(Reverse((subscriber.not_before, key)));
        }
        (now >= subscriber.not_before && clients.has_room(key.0)).then(|| proof.clone())
    }

    fn send(&mut self, now: Instant, key @ (session, tag): Key, proof: Proof, clients: &mut Clients) {
        self.subscribers.entry(key).and_modify(|it| (it.is_owed, it.not_before) = (false, now + it.interval));
        clients.send_update(session, tag, proof);
    }

    fn keys_of(&self, session: SessionId) -> impl Iterator<Item = Key> {
        self.subscribers.range((session, 0)..=(session, Tag::MAX)).map(|(key, _)| *key)
    }
}
