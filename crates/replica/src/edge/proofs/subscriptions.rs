//! One connection's subscriptions.
//!
//! Nothing is queued for a subscriber. A *sweep* visits the subscriptions in the connection's own turns and compares each
//! with the newest state, so a slow subscriber skips states, and any number of subscriptions costs only a fair share.
//!
//! **`proofs.subscriptions`.** After each certificate a subscription's ranges are compared by the hashes of
//! the subtrees that cover them. Only if one differs is a proof made, and only if its entries differ is it
//! sent.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::Hash;
use tess_protocol::api::{self, Rejection, Response, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::{READ_BYTES_MAX, SUBSCRIPTION_HEARTBEAT};
use tess_protocol::{Height, Proof, Time, encode};
use tess_state::{Error, Witness};

use super::backlog::request_memory_bytes;
use super::prover::Prover;
use crate::workers::CertifiedVersion;

/// Timers are rounded up to this, so that a connection's subscriptions share their sweeps.
const TIMER_RESOLUTION: Duration = Duration::from_millis(10);

/// A heartbeat is made this much early, so that it is not late when it has had to wait for its turn.
const HEARTBEAT_MARGIN: Duration = Duration::from_millis(50);

/// The subscriptions of one connection, and the sweep that is under way.
#[derive(Default)]
pub(super) struct Subscriptions {
    by_tag: BTreeMap<Tag, Subscription>,
    memory_bytes: usize,
    /// The tag at which the sweep goes on.
    cursor: Option<Tag>,
    /// Whether another sweep must follow this one, because something happened after it began.
    sweeps_again: bool,
    /// The first time at which a subscription that the sweep has passed needs another visit.
    next_visit: Option<Time>,
    visits: u64,
}

/// What was asked for, and what was last sent.
struct Subscription {
    ranges: Vec<KeyRange>,
    interval: Duration,
    /// The next look at the state must be at this height or above.
    wanted: Height,
    not_before: Time,
    /// When it must hear something: an update, or `Stale` if the height that it asked for has not come.
    due: Time,
    sent: Option<Fingerprint>,
    /// Its rows are cold, and this visit is with the pool.
    load: Option<LoadId>,
    /// When to try again, if the pool had no room.
    retry_at: Time,
}

/// What a visit to a subscription has come to.
pub(super) enum Visited {
    Update(Tag, Result<Proof, Rejection>),
    /// Its rows are not in memory. Take a [`Look`] at these ranges elsewhere, and give it to [`Subscriptions::loaded`].
    Cold(LoadId, Vec<KeyRange>),
}

/// Names one visit, since a tag may be used again while it is with the pool.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LoadId {
    tag: Tag,
    visit: u64,
}

/// A subscription's ranges at one height.
pub(super) struct Look {
    height: Height,
    proved: Option<(Proof, Fingerprint)>,
}

/// Tells whether the ranges have changed. Equal covering hashes settle it cheaply. Otherwise the entries decide, since
/// a subtree also covers the range's neighbours.
struct Fingerprint {
    covering: Vec<Hash>,
    entries: Hash,
}

impl Subscriptions {
    pub(super) fn len(&self) -> usize {
        self.by_tag.len()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The tag must be free. If the subscription's height is not certified by `stale_at`, it is refused.
    pub(super) fn insert(&mut self, now: Time, stale_at: Time, tag: Tag, asked: api::Subscription) {
        self.memory_bytes += request_memory_bytes(&asked.ranges);
        let subscription = Subscription {
            ranges: asked.ranges,
            interval: Duration::from_millis(asked.interval_ms.into()),
            wanted: asked.height_min,
            not_before: now,
            due: stale_at,
            sent: None,
            load: None,
            retry_at: now,
        };
        self.by_tag.insert(tag, subscription);
        self.start_sweep();
    }

    pub(super) fn remove(&mut self, tag: Tag) {
        self.memory_bytes -= self.by_tag.remove(&tag).map_or(0, |it| request_memory_bytes(&it.ranges));
    }

    /// Frees more than `bytes`, and returns the tags. The largest go, since a gateway's connection carries many users'.
    pub(super) fn remove_largest(&mut self, bytes: usize) -> Vec<Tag> {
        let mut tags = Vec::from_iter(self.by_tag.keys().copied());
        tags.sort_by_cached_key(|tag| request_memory_bytes(&self.by_tag[tag].ranges));
        let (kept_bytes, mut removed) = (self.memory_bytes - bytes, Vec::new());
        while let Some(tag) = tags.pop_if(|_| self.memory_bytes >= kept_bytes) {
            self.remove(tag);
            removed.push(tag);
        }
        removed
    }

    /// Sees to it that every subscription is visited from now on.
    pub(super) fn start_sweep(&mut self) {
        match self.cursor {
            None if self.by_tag.is_empty() => {}
            None => (self.cursor, self.next_visit) = (Some(0), None),
            Some(cursor) => self.sweeps_again |= cursor > 0,
        }
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.cursor.is_some()
    }

    /// When to start a sweep, if no new height starts one sooner.
    pub(super) fn timer(&self) -> Option<Time> {
        let at = self.next_visit.filter(|_| !self.is_sweeping() && !self.by_tag.is_empty())?;
        Some(Time(at.0.next_multiple_of(TIMER_RESOLUTION.as_micros() as u64)))
    }

    /// Takes the sweep as far as the next subscription that needs the state, and returns what came of that, if anything.
    /// `serving` is the certificate to prove under, unless this replica serves no reads just now.
    pub(super) fn step(
        &mut self,
        now: Time,
        serving: Option<&CertifiedVersion>,
        may_load: bool,
        prover: &mut Prover,
    ) -> Option<Visited> {
        let mut last = None;
        for (tag, subscription) in self.by_tag.range_mut(self.cursor?..) {
            prover.cost_bytes += 16;
            let is_due =
                serving.is_none_or(|it| subscription.next_visit(it.height()).is_some_and(|at| at <= now));
            if is_due {
                self.visits += 1;
                let load = LoadId { tag: *tag, visit: self.visits };
                let visited = match serving {
                    Some(at) => subscription.visit(now, at, (load, may_load), prover),
                    None => Some(Visited::Update(*tag, Err(Rejection::Unavailable))),
                };
                last = Some((*tag, visited));
            }
            let next_visit = serving.and_then(|it| subscription.next_visit(it.height()));
            self.next_visit = self.next_visit.into_iter().chain(next_visit).min();
            if is_due {
                break;
            }
        }
        self.cursor = last.as_ref().and_then(|(tag, _)| tag.checked_add(1));
        if self.cursor.is_none() && std::mem::take(&mut self.sweeps_again) {
            self.start_sweep();
        }
        let (tag, visited) = last?;
        if let Some(Visited::Update(_, Err(_))) = visited {
            self.remove(tag);
        }
        visited
    }

    /// Ends a visit that was [`Visited::Cold`], unless its subscription has ended or been replaced since.
    pub(super) fn loaded(&mut self, now: Time, load: LoadId, look: Result<Look, Error>) -> Option<Response> {
        let subscription = self.by_tag.get_mut(&load.tag)?;
        subscription.load.take_if(|awaited| *awaited == load)?;
        let update = look.map(|look| subscription.compare(now, look)).or(Err(Rejection::Unavailable));
        if update.is_err() {
            self.remove(load.tag);
        }
        self.start_sweep();
        Some(Response::Update(load.tag, update.transpose()?))
    }
}

impl Subscription {
    fn next_visit(&self, certified: Height) -> Option<Time> {
        let at = if certified >= self.wanted { self.not_before.min(self.due) } else { self.due };
        self.load.is_none().then_some(at.max(self.retry_at))
    }

    fn visit(
        &mut self,
        now: Time,
        at: &CertifiedVersion,
        (load, may_load): (LoadId, bool),
        prover: &mut Prover,
    ) -> Option<Visited> {
        let seen = if self.sent.is_some() { self.wanted.minus(1) } else { self.wanted };
        let recent = self.sent.as_ref().filter(|_| now < self.due);
        let update = if at.height() < seen {
            Err(Rejection::Stale { at: at.height(), seen })
        } else {
            match Look::take(at, &self.ranges, recent.map(|sent| &sent.covering[..]), prover) {
                Ok(look) => Ok(self.compare(now, look)?),
                Err(Error::NotInMemory) if may_load => {
                    self.load = Some(load);
                    return Some(Visited::Cold(load, self.ranges.clone()));
                }
                Err(Error::NotInMemory) => {
                    self.retry_at = now + TIMER_RESOLUTION;
                    return None;
                }
                Err(_) => Err(Rejection::Unavailable),
            }
        };
        Some(Visited::Update(load.tag, update))
    }

    /// Returns the proof to send, if the ranges have changed or a heartbeat is due.
    fn compare(&mut self, now: Time, Look { height, proved }: Look) -> Option<Proof> {
        self.wanted = height.next();
        let (proof, fingerprint) = proved?;
        let is_unchanged =
            now < self.due && self.sent.as_ref().is_some_and(|sent| sent.entries == fingerprint.entries);
        self.sent = Some(fingerprint);
        if is_unchanged {
            return None;
        }
        (self.not_before, self.due) =
            (now + self.interval, now + (SUBSCRIPTION_HEARTBEAT - HEARTBEAT_MARGIN));
        Some(proof)
    }
}

impl Look {
    /// It makes no proof if the ranges' covering hashes are the `known` ones.
    pub(super) fn take(
        at: &CertifiedVersion,
        ranges: &[KeyRange],
        known: Option<&[Hash]>,
        prover: &mut Prover,
    ) -> Result<Self, Error> {
        let (height, covering) = (at.height(), prover.covering_hashes(at, ranges)?);
        if known == Some(&covering) {
            return Ok(Self { height, proved: None });
        }
        let proof = prover.prove(at, ranges, READ_BYTES_MAX)?;
        // Hashing the witness costs several times what making it did.
        prover.cost_bytes += 2 * proof.witness.len();
        let entries =
            hash_entries(&proof, ranges).ok_or_else(|| Error::Damaged("a witness does not parse".into()))?;
        Ok(Self { height, proved: Some((proof, Fingerprint { covering, entries })) })
    }
}

/// A hash of all that the proof shows of the ranges.
fn hash_entries(proof: &Proof, ranges: &[KeyRange]) -> Option<Hash> {
    let witness = Witness::parse(&proof.witness).ok()?;
    let page = |range: &KeyRange| {
        let page = match range.limit.is_backwards {
            true => witness.range_backwards(&range.start, &range.end),
            false => witness.range(&range.start, &range.end),
        };
        Hash::of(&encode(&(page.entries, page.resume)))
    };
    Some(Hash::of(&encode(&ranges.iter().map(page).collect::<Vec<_>>())))
}
