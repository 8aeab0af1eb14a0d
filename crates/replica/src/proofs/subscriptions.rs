//! One connection's subscriptions.
//!
//! Nothing is queued for a subscriber. A *sweep* visits the subscriptions in the connection's own turns and compares each
//! with the newest state, so a slow subscriber skips states, and any number of subscriptions costs only a fair share.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::Hash;
use tess_protocol::api::{self, Rejection, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::{READ_BYTES_MAX, SUBSCRIPTION_HEARTBEAT};
use tess_protocol::{Height, Proof, Time, encode};
use tess_state::Witness;

use super::backlog::request_memory_bytes;
use super::prover::Prover;
use crate::workers::CertifiedVersion;

/// Timers are rounded up to this, so that a connection's subscriptions share their sweeps.
const TIMER_RESOLUTION: Duration = Duration::from_millis(10);

/// A heartbeat is made this much early, so that it is not late when it has had to wait for the state.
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

    /// Takes the sweep as far as the next subscription that needs the state, and returns any update for it.
    /// `serving` is the certificate to prove under, unless this replica serves no reads just now.
    pub(super) fn step(
        &mut self,
        now: Time,
        serving: Option<&CertifiedVersion>,
        prover: &mut Prover,
    ) -> Option<(Tag, Result<Proof, Rejection>)> {
        let mut visited = None;
        for (tag, subscription) in self.by_tag.range_mut(self.cursor?..) {
            prover.cost_bytes += 16;
            let is_due = serving.is_none_or(|it| subscription.next_visit(it.height()) <= now);
            if is_due {
                let update =
                    serving.map_or(Err(Rejection::Unavailable), |it| subscription.visit(now, it, prover));
                visited = Some((*tag, update));
            }
            let next_visit = serving.map(|it| subscription.next_visit(it.height()));
            self.next_visit = self.next_visit.into_iter().chain(next_visit).min();
            if is_due {
                break;
            }
        }
        self.cursor = visited.as_ref().and_then(|(tag, _)| tag.checked_add(1));
        if self.cursor.is_none() && std::mem::take(&mut self.sweeps_again) {
            self.start_sweep();
        }
        let (tag, update) = visited?;
        if update.is_err() {
            self.remove(tag);
        }
        Some((tag, update.transpose()?))
    }
}

impl Subscription {
    fn next_visit(&self, certified: Height) -> Time {
        if certified >= self.wanted { self.not_before.min(self.due) } else { self.due }
    }

    fn visit(
        &mut self,
        now: Time,
        at: &CertifiedVersion,
        prover: &mut Prover,
    ) -> Result<Option<Proof>, Rejection> {
        let height = at.height();
        let seen = if self.sent.is_some() { self.wanted.minus(1) } else { self.wanted };
        if height < seen {
            return Err(Rejection::Stale { at: height, seen });
        }
        self.wanted = height.next();
        let covering = prover.covering_hashes(at, &self.ranges).ok_or(Rejection::Unavailable)?;
        let recent = self.sent.as_ref().filter(|_| now < self.due);
        if recent.is_some_and(|sent| sent.covering == covering) {
            return Ok(None);
        }
        let proof = prover.prove(at, &self.ranges, READ_BYTES_MAX).ok_or(Rejection::Unavailable)?;
        // Hashing the witness costs several times what making it did.
        prover.cost_bytes += 2 * proof.witness.len();
        let entries = hash_entries(&proof, &self.ranges).ok_or(Rejection::Unavailable)?;
        let is_unchanged = recent.is_some_and(|sent| sent.entries == entries);
        self.sent = Some(Fingerprint { covering, entries });
        if is_unchanged {
            return Ok(None);
        }
        (self.not_before, self.due) =
            (now + self.interval, now + (SUBSCRIPTION_HEARTBEAT - HEARTBEAT_MARGIN));
        Ok(Some(proof))
    }
}

/// A hash of all that the proof shows of the ranges.
fn hash_entries(proof: &Proof, ranges: &[KeyRange]) -> Option<Hash> {
    let witness = Witness::parse(&proof.witness).ok()?;
    let page = |range: &KeyRange| {
        let page = witness.range(&range.start, &range.end);
        Hash::of(&encode(&(page.entries, page.resume)))
    };
    Some(Hash::of(&encode(&ranges.iter().map(page).collect::<Vec<_>>())))
}
