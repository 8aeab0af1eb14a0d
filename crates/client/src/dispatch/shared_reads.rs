//! **`reads.shared`.** Reads of the same ranges that would leave the pool together are sent as one.
//!
//! A crowd looks at one seat map. A read joins only a request that has not left yet, so its answer is as fresh as its own would
//! be. It keeps its own timers, and is repeated by itself.
//!
//! The shared proof is verified once. A read never joins a request that has left, or that asks for a lower
//! height.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tess_protocol::api::{Read, ReadAt, Request, Tag};
use tess_protocol::{NodeIndex, NodeSet, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Pending, Work};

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
        let Work::Read { client, ranges, at: ReadAt::Newest { min }, .. } = &pending.work else {
            return Some(pending);
        };
        if client.is_none() || self.sources.are_gateways {
            return Some(pending);
        }
        let place = &mut self.unsent_reads.0[usize::from(FxBuildHasher.hash_one(ranges) as u8)];
        let (replica, index) = *place;
        if let Some(Request::Read(first, Read { height_min, ranges: asked })) =
            self.outboxes[usize::from(replica.0)].get(usize::from(index))
            && height_min >= min
            && asked == ranges
            && let Some(first) = self.pending.get_mut(first).filter(|first| first.copies == 1)
        {
            first.sharers.push(tag);
            self.await_answers(now, tag, pending, NodeSet::only(replica));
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

    /// The reads that were to be answered with this one.
    pub(super) fn take_sharers(&mut self, from: NodeIndex, tag: Tag) -> Vec<Tag> {
        let asked = self.pending.get_mut(&tag).filter(|pending| pending.tried.contains(from));
        asked.map(|pending| std::mem::take(&mut pending.sharers)).unwrap_or_default()
    }
}
