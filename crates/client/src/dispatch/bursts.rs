//! **`frames.bursts`.** A busy pool sends the requests that leave together to one replica, so that they share a frame.
//!
//! A frame costs both ends more than several requests. So while a pool makes over 2,000 requests a second,
//! those of one *burst* take the affinity of its first. A burst ends after 2 ms or 128 requests, and a call
//! counts once more for each 512 bytes. The next burst goes to any of the replicas in use, so each still gets
//! its share, and its answers are the evidence on which this one's requests are hedged. See journal/bursts.md.
//!
//! A user's requests must not overtake one another. So one that soon follows another goes the same way, and
//! a user who keeps sending has a way of its own.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tess_protocol::Time;

use super::Dispatcher;
use super::health::Kind;
use super::job::Work;

const BURST_LASTS: Duration = Duration::from_millis(2);
const BURST_REQUESTS_MAX: usize = 128;
const CALL_BYTES_A_REQUEST: usize = 512;
/// A call follows its user's last to that cell if it comes within this time, or within the median wait.
const CALL_FOLLOWS_WITHIN: Duration = Duration::from_millis(100);
/// A read that is overtaken is only asked again, which is rare unless its user has many under way.
const READ_FOLLOWS_WITHIN: Duration = Duration::from_millis(20);

/// The present burst, and the ways that users have lately been given.
#[derive(Default)]
pub(super) struct Bursts {
    affinity: u64,
    ends: Time,
    requests: usize,
    /// By kind of request.
    recent: [Recent; 2],
}

/// By their own affinities, the users of the last span and of this one. Each has the affinity that it has borrowed, and until when.
#[derive(Default)]
struct Recent {
    spans: [FxHashMap<u64, (u64, Time)>; 2],
    ends: Time,
}

impl Bursts {
    fn affinity_for(&mut self, now: Time, (kind, span): (Kind, Duration), own: u64, weight: usize) -> u64 {
        let Recent { spans: [last, current], ends } = &mut self.recent[kind as usize];
        if now >= *ends {
            std::mem::swap(last, current);
            current.clear();
            *ends = now + span;
        }
        let join = || {
            if now >= self.ends || self.requests + weight > BURST_REQUESTS_MAX {
                (self.affinity, self.ends, self.requests) = (own, now + BURST_LASTS, 0);
            }
            self.requests += weight;
            (self.affinity, now + span)
        };
        let (borrowed, until) =
            *current.entry(own).or_insert_with(|| last.get(&own).copied().unwrap_or_else(join));
        if now < until { borrowed } else { own }
    }
}

impl Dispatcher {
    /// The affinity by which a new request chooses its source, in place of its user's `own`.
    pub(super) fn affinity_in_burst(&mut self, now: Time, work: &Work, own: u64) -> u64 {
        let (span, weight) = match work {
            _ if self.sources.are_gateways || !self.health.is_busy(now) => return own,
            Work::Call { call, .. } => (
                CALL_FOLLOWS_WITHIN.max(self.paces[Kind::Call as usize].median()),
                1 + call.bytes().len() / CALL_BYTES_A_REQUEST,
            ),
            _ => (READ_FOLLOWS_WITHIN, 1),
        };
        self.bursts.affinity_for(now, (work.kind(), span), own, weight)
    }
}
