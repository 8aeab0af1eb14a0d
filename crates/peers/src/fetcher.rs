//! Asking peers for something until it arrives.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use tess_protocol::{NodeIndex, NodeSet, Time};

use crate::PeerHealth;
use crate::round_trip::backoff;

/// Decides whom to ask for each missing thing, and when to ask again. Its owner sends the questions.
///
/// The first try may go to one peer, to save bytes. Every later try goes to f + 1 sources at once, of which one is
/// honest. So liars can cost one timeout, and cannot choose the order or the length of the waits.
pub struct Fetcher<K> {
    /// How many of the sources that are asked at once may lie, and how many of those that are asked one after another.
    faults: usize,
    faults_in_turn: u32,
    wanted: BTreeMap<K, Wanted>,
    /// Counts the tries, so that equally healthy sources take turns.
    turn: usize,
}

/// Whom the first question goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstTry {
    /// The healthiest source.
    Any,
    /// This peer, which has the thing if it is honest. If it is a suspect, f + 1 other sources as well.
    Peer(NodeIndex),
    /// f + 1 sources. This suits a small answer that a round is waiting for.
    Several,
}

struct Wanted {
    sources: NodeSet,
    first_try: FirstTry,
    tries: u32,
    /// How many of those ended before their timeout, and so do not lengthen the next.
    cut_short: u32,
    /// The peers of the latest try, who fail if it times out.
    awaited: NodeSet,
    /// The sources that have been asked since all last were. The others go first.
    tried: NodeSet,
    asked_at: Time,
    due: Time,
}

impl<K: Ord + Clone> Fetcher<K> {
    /// Up to `faults` of any thing's sources may lie.
    pub fn new(faults: usize) -> Self {
        Self { faults, faults_in_turn: 0, wanted: BTreeMap::new(), turn: 0 }
    }

    /// For things too large to be sent f + 1 times. It asks one source at a time, and spreads the things over the sources.
    /// Liars can explain `faults` timeouts, so only later ones lengthen the next.
    pub fn one_at_a_time(faults: usize) -> Self {
        Self { faults_in_turn: faults as u32, ..Self::new(0) }
    }

    /// Starts asking `sources` for `key` at `start`. If it is wanted already this only replaces its sources, and
    /// brings its first try forward if that is still to come.
    pub fn want(&mut self, key: K, sources: NodeSet, first_try: FirstTry, start: Time) {
        let (awaited, tried) = (NodeSet::EMPTY, NodeSet::EMPTY);
        let fresh = Wanted {
            sources,
            first_try,
            tries: 0,
            cut_short: 0,
            awaited,
            tried,
            asked_at: start,
            due: start,
        };
        let wanted = self.wanted.entry(key).or_insert(fresh);
        wanted.sources = sources;
        if wanted.tries == 0 && start < wanted.due {
            (wanted.first_try, wanted.due) = (first_try, start);
        }
    }

    /// Whether `key` is being fetched.
    pub fn is_wanted(&self, key: &K) -> bool {
        self.wanted.contains_key(key)
    }

    /// Stops asking for `key`, because it has arrived or is no longer needed. Returns whether it was wanted.
    pub fn done(&mut self, key: &K) -> bool {
        self.wanted.remove(key).is_some()
    }

    /// Stops asking for the keys that are not `is_needed`.
    pub fn retain(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        self.wanted.retain(|key, _| is_needed(key));
    }

    /// `peer` says that it lacks `key`, which is no failure. A source that has not been tried is asked at once.
    pub fn declined(&mut self, now: Time, key: &K, peer: NodeIndex) {
        if let Some(wanted) = self.wanted.get_mut(key).filter(|wanted| wanted.awaited.contains(peer)) {
            wanted.awaited = wanted.awaited.without(peer);
            if wanted.awaited.is_empty() && !wanted.sources.minus(wanted.tried).is_empty() {
                (wanted.due, wanted.cut_short) = (now, wanted.cut_short + 1);
            }
        }
    }

    /// Something has arrived that the answers for these `keys` may be queued behind. Each gets `extra` time, up to `latest`.
    pub fn progressed(&mut self, keys: impl RangeBounds<K>, extra: Duration, latest: Time) {
        for (_, wanted) in self.wanted.range_mut(keys).filter(|(_, wanted)| !wanted.awaited.is_empty()) {
            wanted.due = wanted.due.max(latest.min(wanted.due + extra));
        }
    }

    /// The network works, and is not busy with answers. So a question that has waited `long` was lost, and its wait ends.
    pub fn presume_lost(&mut self, now: Time, long: Duration) {
        for wanted in self.wanted.values_mut().filter(|it| it.tries > 0 && now.since(it.asked_at) >= long) {
            wanted.due = wanted.due.min(now);
        }
    }

    /// The questions to send now. A peer that has let its `timeout` pass is recorded as having failed.
    ///
    /// If the timeout has fallen since a question was sent, so does the rest of its wait.
    pub fn poll(
        &mut self,
        now: Time,
        timeout: Duration,
        health: &mut PeerHealth,
    ) -> BTreeMap<NodeIndex, Vec<K>> {
        let mut questions: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let overdue = self.wanted.values().filter(|wanted| wanted.due <= now);
        let late = overdue.fold(NodeSet::EMPTY, |late, wanted| late.union(wanted.awaited));
        late.iter().for_each(|peer| health.failed(now, peer));

        let suspects = health.suspects(now);
        for (key, wanted) in &mut self.wanted {
            if wanted.due <= now || wanted.gives_up_on(suspects) {
                self.turn += 1;
                wanted.awaited = wanted.choose(now, health, self.faults, self.turn);
                wanted.awaited.iter().for_each(|peer| questions.entry(peer).or_default().push(key.clone()));
                wanted.tried = wanted.tried.union(wanted.awaited);
                (wanted.asked_at, wanted.due, wanted.tries) = (now, Time::NEVER, wanted.tries + 1);
            }
            if wanted.tries > 0 {
                let timeouts = (wanted.tries - wanted.cut_short).saturating_sub(self.faults_in_turn + 1);
                wanted.due = wanted.due.min(now + backoff(timeout, timeouts));
            }
        }
        questions
    }

    /// When [`poll`](Self::poll) next has something to do.
    pub fn deadline(&self) -> Time {
        self.wanted.values().map(|wanted| wanted.due).min().unwrap_or(Time::NEVER)
    }
}

impl Wanted {
    /// Ends the try early, and says so, if it waits only for suspects while a healthy source has not been asked.
    fn gives_up_on(&mut self, suspects: NodeSet) -> bool {
        let gives_up = !self.awaited.is_empty()
            && self.awaited.minus(suspects).is_empty()
            && !self.sources.minus(self.tried).minus(suspects).is_empty();
        self.cut_short += u32::from(gives_up);
        gives_up
    }

    /// The peers to ask in the next try.
    fn choose(&mut self, now: Time, health: &PeerHealth, faults: usize, turn: usize) -> NodeSet {
        let (named, others) = match self.first_try {
            FirstTry::Any if self.tries == 0 => (NodeSet::EMPTY, 1),
            FirstTry::Peer(peer) if self.tries == 0 => {
                (NodeSet::only(peer), if health.is_suspect(now, peer) { faults + 1 } else { 0 })
            }
            _ => (NodeSet::EMPTY, faults + 1),
        };
        if self.sources.minus(self.tried).is_empty() {
            self.tried = NodeSet::EMPTY;
        }
        let mut sources = health.best_first(now, self.sources.minus(named), turn);
        sources.sort_by_key(|source| self.tried.contains(*source));
        named.union(sources.into_iter().take(others).collect())
    }
}
