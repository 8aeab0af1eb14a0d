//! **`reads.give-way`.** While a tenant's calls are backlogged, a pool asks for the same ranges less often.
//!
//! A crowd that offers too many calls also reads too much, and where cores are shared, proofs take them from the calls. To queue
//! the reads would only put that work off. So a read that repeats a recent one waits for others like it, and they share one proof.
//!
//! While a tenant's calls wait in the line of `repeats.in-turn` for over 500 ms, the pool asks replicas for
//! the same ranges of its cells only once in twice the excess, or in 2 s if that is less. Reads in between
//! wait, and share the next request, unless they have under 4 s left.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tess_protocol::api::{ReadAt, Tag};
use tess_protocol::{Height, Time, keys};

use super::Dispatcher;
use super::job::{Pending, Work, at_least};

/// A backlog that is no older than this holds back no read.
const BRIEF_BACKLOG: Duration = Duration::from_millis(500);
const SPACING_MAX: Duration = Duration::from_secs(2);

/// The ranges that have been asked for within their spacing, by their hashes.
#[derive(Default)]
pub(super) struct SpacedReads {
    groups: FxHashMap<u64, Group>,
    /// When each may be asked for again.
    turns: BTreeSet<(Time, u64)>,
}

/// The reads that wait for the next request for some ranges, and the height that would do for all of them.
#[derive(Default)]
struct Group {
    reads: Vec<Tag>,
    height_min: Height,
}

impl SpacedReads {
    pub(super) fn deadline(&self) -> Time {
        self.turns.first().map_or(Time::NEVER, |(at, _)| *at)
    }
}

impl Dispatcher {
    /// How far apart the requests for this read's ranges must be, if at all.
    pub(super) fn spacing(&self, work: &Work) -> Option<Duration> {
        let Work::Read { client: Some(_), ranges, at: ReadAt::Newest { .. }, .. } = work else { return None };
        let backlog = self.backlogs.get(&keys::parse_cell_tenant(&ranges.first()?.start)?)?;
        // A gateway shares reads itself.
        let excess = backlog.age.checked_sub(BRIEF_BACKLOG).filter(|_| !self.sources.are_gateways)?;
        Some(SPACING_MAX.min(2 * excess))
    }

    /// Parks a new read until its ranges may be asked for again. Any other job is handed back.
    pub(super) fn unless_spaced(
        &mut self,
        now: Time,
        tag: Tag,
        pending: Box<Pending>,
    ) -> Option<Box<Pending>> {
        let (Some(spacing), Work::Read { ranges, at: ReadAt::Newest { min }, .. }) =
            (self.spacing(&pending.work), &pending.work)
        else {
            return Some(pending);
        };
        match self.spaced_reads.groups.entry(FxBuildHasher.hash_one(ranges)) {
            Entry::Vacant(entry) => {
                self.spaced_reads.turns.insert((now + spacing, *entry.key()));
                entry.insert(Group::default());
                Some(pending)
            }
            Entry::Occupied(_) if pending.deadline.since(now) < 2 * SPACING_MAX => Some(pending),
            Entry::Occupied(entry) => {
                let group = entry.into_mut();
                group.reads.push(tag);
                group.height_min = group.height_min.max(*min);
                self.park(tag, pending, Time::NEVER);
                None
            }
        }
    }

    /// They start afresh, or they would seem to have been overtaken.
    pub(super) fn send_spaced_reads(&mut self, now: Time) {
        while self.spaced_reads.deadline() <= now
            && let Some((_, hash)) = self.spaced_reads.turns.pop_first()
        {
            let Group { reads, height_min } = self.spaced_reads.groups.remove(&hash).unwrap_or_default();
            let (height_min, mut spacing) = (height_min.max(self.floor(now)), None);
            for tag in reads {
                let Some(mut pending) = self.pending.remove(&tag) else { continue };
                self.jobs += 1;
                (pending.serial, pending.started) = (self.jobs, now);
                if let Work::Read { at, .. } = &mut pending.work {
                    *at = at_least(*at, height_min);
                }
                spacing = self.spacing(&pending.work);
                self.send_first_copy(now, tag, pending);
            }
            if let Some(spacing) = spacing {
                self.spaced_reads.turns.insert((now + spacing, hash));
                self.spaced_reads.groups.insert(hash, Group::default());
            }
        }
    }
}
