//! Proofs on their way to clients. One fetch can serve thousands of them, so copying it out is shared by account too.

use tess_fair::{Cost, FairQueue};
use tess_protocol::Proof;
use tess_protocol::api::Tag;
use tess_server::SessionId;

use crate::budget::Permit;

/// What may wait for a connection thread to copy it out, which takes about 2 ms.
const THREAD_BYTES: usize = 4 << 20;

/// A proof that a session is owed.
pub(crate) enum Delivery {
    Read(SessionId, Tag, Proof, Permit),
    /// The newest proof of a subscription's feed, whichever that is by then.
    Update(SessionId, Tag),
}

/// The proofs that a turn had no time for.
pub(crate) struct Deliveries {
    waiting: FairQueue<(Delivery, usize)>,
    /// What the threads have yet to copy out, with what this turn has sent.
    turn_bytes: usize,
    turn_bytes_max: usize,
}

impl Deliveries {
    pub(crate) fn new(bytes_max: usize, threads: usize) -> Self {
        Self { waiting: FairQueue::new(bytes_max), turn_bytes: 0, turn_bytes_max: THREAD_BYTES * threads }
    }

    pub(crate) fn begin_turn(&mut self, uncopied_bytes: usize) {
        self.turn_bytes = uncopied_bytes;
    }

    /// Whether a proof of this size may be sent at once. If not, it must be pushed.
    pub(crate) fn try_send(&mut self, bytes: usize) -> bool {
        let may_send = self.waiting.is_empty() && self.turn_bytes < self.turn_bytes_max;
        self.turn_bytes += if may_send { bytes } else { 0 };
        may_send
    }

    /// Returns the reads that had to be dropped. An update holds no memory, and is never dropped.
    pub(crate) fn push(&mut self, delivery: Delivery, bytes: usize) -> Vec<Delivery> {
        let (session, held) = match delivery {
            Delivery::Read(session, ..) => (session, bytes),
            Delivery::Update(session, _) => (session, 0),
        };
        self.waiting
            .push(&session.path(), (delivery, bytes), Cost { work: bytes as u64, bytes: held })
            .into_iter()
            .map(|(delivery, _)| delivery)
            .collect()
    }

    /// The next proof that this turn has time for.
    pub(crate) fn pop(&mut self) -> Option<Delivery> {
        let (delivery, bytes) = (self.turn_bytes < self.turn_bytes_max).then(|| self.waiting.pop())??;
        self.turn_bytes += bytes;
        Some(delivery)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn closed(&mut self, session: SessionId) {
        self.waiting.extract(&session.path(), |_| true);
    }
}

#[cfg(test)]
mod tests {
    use tess_fair::Origin;

    use super::*;

    #[test]
    fn a_large_feed_with_many_subscribers_at_one_address_delays_others_by_one_turn_at_most() {
        let (mut deliveries, from) = (Deliveries::new(0, 1), |address| SessionId {
            origin: Origin { address, is_named: false },
            number: 0,
        });
        for (session, bytes) in [(from(1), 128 << 10); 10_000].into_iter().chain([(from(2), 2000)]) {
            if !deliveries.try_send(bytes) {
                assert!(deliveries.push(Delivery::Update(session, 0), bytes).is_empty());
            }
        }

        deliveries.begin_turn(0);

        let turn = Vec::from_iter(std::iter::from_fn(|| deliveries.pop()));
        assert!(matches!(turn[0], Delivery::Update(session, _) if session == from(2)) && turn.len() == 33);
    }
}
