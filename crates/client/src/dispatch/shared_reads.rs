//! **`reads.shared`.** Reads of the same ranges that would leave the pool together are sent as one.
//!
//! A crowd looks at one seat map. A read joins only a request that has not left yet, and that asks for at least its height, so its
//! answer is as fresh as its own would be. The proof is verified once.
//!
//! A *sharer* has no timer but its deadline: only the read that it has joined is hedged and repeated. Such a load is carried only
//! because it is shared, so copies for each sharer would be dozens of times what the subnet can serve. For the same reason, equal
//! reads that wait for `repeats.budget` become sharers of the newest.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tess_protocol::api::{Read, ReadAt, Rejection, Request, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, NodeIndex, NodeSet, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Pending, Work, at_least};
use crate::Reading;

/// Where in the outboxes the last read of some ranges was put, by their hash. It may have left since.
pub(super) struct UnsentReads([(NodeIndex, u16); 256]);

impl Default for UnsentReads {
    fn default() -> Self {
        Self([(NodeIndex(0), u16::MAX); _])
    }
}

impl Dispatcher {
    /// Sends a new read of a replica's newest state, or has it share one that waits to be sent. Any other job is handed back.
    pub(super) fn unless_shareable(
        &mut self,
        now: Time,
        tag: Tag,
        pending: Box<Pending>,
    ) -> Option<Box<Pending>> {
        let Some((ranges, min)) = self.shareable(&pending.work) else { return Some(pending) };
        let place = &mut self.unsent_reads.0[usize::from(FxBuildHasher.hash_one(ranges) as u8)];
        let (replica, index) = *place;
        if let Some(Request::Read(first, Read { height_min, ranges: asked })) =
            self.outboxes[usize::from(replica.0)].get(usize::from(index))
            && *height_min >= min
            && asked == ranges
            && let Some(first) = self.pending.get_mut(first).filter(|first| first.copies == 1)
        {
            first.sharers.push_back(tag);
            self.park(tag, pending, Time::NEVER);
            return None;
        }
        let Some(replica) = self.health.choose(Kind::Read, pending.affinity, NodeSet::EMPTY, 1).iter().next()
        else {
            return Some(pending);
        };
        *place = (replica, self.outboxes[usize::from(replica.0)].len() as u16);
        self.send(now, tag, pending, NodeSet::only(replica));
        None
    }

    /// The ranges and the least height of a read that may share a request. A gateway shares reads itself.
    pub(super) fn shareable<'a>(&self, work: &'a Work) -> Option<(&'a [KeyRange], Height)> {
        let Work::Read { client: Some(_), ranges, at: ReadAt::Newest { min }, .. } = work else {
            return None;
        };
        (!self.sources.are_gateways).then_some((ranges, *min))
    }

    /// Those whose users have since seen a newer height ask again, together.
    pub(super) fn answer_sharers(&mut self, now: Time, of: &mut Pending, reading: &Reading) {
        let height = reading.certificate.header.height;
        for tag in std::mem::take(&mut of.sharers) {
            let Some(mut pending) = self.pending.remove(&tag) else { continue };
            let Work::Read { client: Some(client), at, .. } = &mut pending.work else { continue };
            if !at.admits(height) || !client.see(self.subnet, height) {
                let floor = client.seen(self.subnet);
                // An earlier copy of its own may still be answered, and was asked for no more than `at`.
                (*at, pending.tried, pending.copies) = (at_least(*at, floor), NodeSet::EMPTY, 0);
                self.send_first_copy(now, tag, pending);
            } else if let Work::Read { done, .. } = pending.work {
                done(Ok(reading.clone()));
            }
        }
    }

    pub(super) fn reject_sharers(&mut self, now: Time, of: &mut Pending, rejection: &Rejection) {
        let sharers = of.sharers.drain(..).filter_map(|tag| self.pending.remove(&tag));
        sharers.for_each(|sharer| sharer.reject(now, rejection.clone()));
    }

    /// The read has run out of time, and its sharers may have more. The first takes its place.
    pub(super) fn pass_on_sharers(&mut self, of: &mut Pending) {
        while let Some(tag) = of.sharers.pop_front() {
            if let Some(mut heir) = self.pending.remove(&tag) {
                // Its own earlier copies left before the other sharers were made.
                (heir.sharers, heir.trouble, heir.tried) =
                    (std::mem::take(&mut of.sharers), of.trouble.clone(), NodeSet::EMPTY);
                return self.queue(tag, heir);
            }
        }
    }

    /// Makes the older of two equal reads a sharer of the newer, all of whose copies left after that was made. Returns the newer.
    pub(super) fn merge(&mut self, mut reads: [(Tag, Box<Pending>); 2]) -> (Tag, Box<Pending>) {
        reads.sort_unstable_by_key(|(_, read)| read.serial);
        let [(older_tag, mut older), (tag, mut newer)] = reads;
        if older.sharers.len() > newer.sharers.len() {
            std::mem::swap(&mut older.sharers, &mut newer.sharers);
        }
        newer.sharers.extend(older.sharers.drain(..).chain([older_tag]));
        self.park(older_tag, older, Time::NEVER);
        (tag, newer)
    }
}
