//! Subscriptions, fanned out. A *feed* is one upstream subscription, which serves all who subscribe to its selection.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tess_client::CancelOnDrop;
use tess_protocol::api::{Rejection, Response, Tag};
use tess_protocol::{Height, Proof};
use tess_server::SessionId;

use crate::Limits;
use crate::clients::Clients;
use crate::upstream::{Selection, Upstream};

/// Names one subscription of one client.
type Key = (SessionId, Tag);

/// Every feed and subscriber. A subscriber is only ever owed its feed's newest proof, so none has a backlog.
pub(crate) struct Subscriptions {
    limits: Limits,
    feeds: HashMap<Arc<Selection>, Feed>,
    subscribers: BTreeMap<Key, Subscriber>,
    /// When subscribers that are owed an update may have it.
    timers: BinaryHeap<Reverse<(Instant, Key)>>,
}

struct Feed {
    newest: Option<Proof>,
    subscribers: BTreeSet<Key>,
    _cancel: CancelOnDrop,
}

struct Subscriber {
    selection: Arc<Selection>,
    interval: Duration,
    /// Its next update is not below this height, nor before this time.
    height_min: Height,
    not_before: Instant,
    is_owed: bool,
    has_timer: bool,
}

impl Subscriptions {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, feeds: HashMap::new(), subscribers: BTreeMap::new(), timers: BinaryHeap::new() }
    }

    /// Adds or replaces a subscriber. The caller must read its first update, and pass that to
    /// [`Subscriptions::first_update`], because the feed's newest proof may be two seconds old.
    pub(crate) fn subscribe(
        &mut self,
        now: Instant,
        key: Key,
        selection: &Selection,
        (height_min, interval): (Height, Duration),
        upstream: &Upstream,
    ) -> Result<(), Rejection> {
        self.unsubscribe(key);
        let known = self.feeds.get_key_value(selection).map(|(selection, _)| selection.clone());
        if self.keys_of(key.0).count() >= self.limits.subscriptions_a_connection
            || known.is_none() && self.feeds.len() >= self.limits.feeds
        {
            return Err(Rejection::Overloaded);
        }
        let selection = known.unwrap_or_else(|| Arc::new(selection.clone()));
        let feed = self.feeds.entry(selection.clone()).or_insert_with(|| {
            let cancel = CancelOnDrop::default();
            upstream.subscribe(selection.clone(), cancel.token());
            Feed { newest: None, subscribers: BTreeSet::new(), _cancel: cancel }
        });
        feed.subscribers.insert(key);
        let subscriber =
            Subscriber { selection, interval, height_min, not_before: now, is_owed: false, has_timer: false };
        self.subscribers.insert(key, subscriber);
        Ok(())
    }

    pub(crate) fn unsubscribe(&mut self, key: Key) {
        let Some(Subscriber { selection, .. }) = self.subscribers.remove(&key) else { return };
        let Some(feed) = self.feeds.get_mut(&selection) else { return };
        feed.subscribers.remove(&key);
        if feed.subscribers.is_empty() {
            self.feeds.remove(&selection);
        }
    }

    /// It is ignored if the tag has since been subscribed to another selection.
    pub(crate) fn first_update(
        &mut self,
        now: Instant,
        key: Key,
        selection: &Selection,
        first: Result<Proof, Rejection>,
        clients: &mut Clients,
    ) {
        if self.subscribers.get(&key).is_some_and(|subscriber| *subscriber.selection == *selection) {
            self.publish(now, selection, &[key], first, clients);
        }
    }

    pub(crate) fn update(
        &mut self,
        now: Instant,
        selection: &Selection,
        update: Result<Proof, Rejection>,
        clients: &mut Clients,
    ) {
        let keys = self.feeds.get(selection).map(|feed| Vec::from_iter(feed.subscribers.iter().copied()));
        self.publish(now, selection, &keys.unwrap_or_default(), update, clients);
    }

    /// Sends a session that was slow what it is owed.
    pub(crate) fn drained(&mut self, now: Instant, session: SessionId, clients: &mut Clients) {
        Vec::from_iter(self.keys_of(session)).into_iter().for_each(|key| self.send_if_due(now, key, clients));
    }

    pub(crate) fn closed(&mut self, session: SessionId) {
        Vec::from_iter(self.keys_of(session)).into_iter().for_each(|key| self.unsubscribe(key));
    }

    pub(crate) fn run_timers(&mut self, now: Instant, clients: &mut Clients) {
        while self.deadline().is_some_and(|due| due <= now)
            && let Some(Reverse((_, key))) = self.timers.pop()
        {
            self.subscribers.entry(key).and_modify(|subscriber| subscriber.has_timer = false);
            self.send_if_due(now, key, clients);
        }
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.timers.peek().map(|Reverse((due, _))| *due)
    }

    /// How many feeds there are, and how many subscribers.
    pub(crate) fn counts(&self) -> (usize, usize) {
        (self.feeds.len(), self.subscribers.len())
    }

    fn publish(
        &mut self,
        now: Instant,
        selection: &Selection,
        keys: &[Key],
        update: Result<Proof, Rejection>,
        clients: &mut Clients,
    ) {
        let Some(feed) = self.feeds.get_mut(selection) else { return };
        match update {
            Ok(proof) => {
                let height = |proof: &Proof| proof.certificate.header.height;
                if feed.newest.as_ref().is_none_or(|newest| height(newest) < height(&proof)) {
                    feed.newest = Some(proof);
                }
                for &key in keys {
                    self.subscribers.entry(key).and_modify(|subscriber| subscriber.is_owed = true);
                    self.send_if_due(now, key, clients);
                }
            }
            Err(rejection) => {
                for &(session, tag) in keys {
                    self.unsubscribe((session, tag));
                    clients.respond(session, &Response::Update(tag, Err(rejection.clone())));
                }
            }
        }
    }

    fn send_if_due(&mut self, now: Instant, key @ (session, tag): Key, clients: &mut Clients) {
        let Some(subscriber) = self.subscribers.get_mut(&key).filter(|subscriber| subscriber.is_owed) else {
            return;
        };
        let newest = self.feeds.get(&subscriber.selection).and_then(|feed| feed.newest.as_ref());
        let Some(proof) = newest.filter(|proof| proof.certificate.header.height >= subscriber.height_min)
        else {
            return;
        };
        if now < subscriber.not_before {
            if !std::mem::replace(&mut subscriber.has_timer, true) {
                self.timers.push(Reverse((subscriber.not_before, key)));
            }
        } else if clients.server.has_room(session) {
            (subscriber.is_owed, subscriber.not_before) = (false, now + subscriber.interval);
            clients.counters.updates += 1;
            clients.respond(session, &Response::Update(tag, Ok(proof.clone())));
        }
    }

    fn keys_of(&self, session: SessionId) -> impl Iterator<Item = Key> {
        self.subscribers.range((session, 0)..=(session, Tag::MAX)).map(|(key, _)| *key)
    }
}
