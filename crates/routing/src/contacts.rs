//! Which other subnets are in trouble, as far as their streams show (rules Q6 and Q7).

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{SubnetId, Time};

use crate::Router;
use crate::bounds::SILENCE_MAX;

/// What has lately come from one subnet.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contact {
    /// The time of its newest header that moved a stream, or when an idle stream to it was next used. A subnet that
    /// is slow falls behind by this measure, though it never falls silent.
    heard_at: Time,
    /// The running time at which it was last found in trouble.
    sound_since: Time,
}

impl Router {
    fn contact(&self, subnet: SubnetId) -> Contact {
        self.ledger.contacts.get(&subnet).copied().unwrap_or_default()
    }

    fn has_acknowledged_all(&self, subnet: SubnetId) -> bool {
        self.streams.get(&subnet).is_none_or(|head| head.acknowledged == head.sent)
    }

    pub(crate) fn is_heard_from(&self, subnet: SubnetId) -> bool {
        subnet == self.here || self.ledger.time.since(self.contact(subnet).heard_at) < SILENCE_MAX
    }

    /// `None` while the subnet is in trouble: it has slices to acknowledge, and has not been heard from.
    pub(crate) fn sound_since(&self, subnet: SubnetId) -> Option<Time> {
        let is_sound = self.is_heard_from(subnet) || self.has_acknowledged_all(subnet);
        is_sound.then(|| self.contact(subnet).sound_since)
    }

    /// Call it before the stream's head is moved. `time` is that of the subnet's header.
    pub(crate) fn note_heard(&mut self, subnet: SubnetId, time: Time) {
        let heard_at = self.contact(subnet).heard_at.max(time.min(self.ledger.time));
        let sound_since = self.sound_since(subnet).unwrap_or(self.ledger.running);
        self.ledger.contacts.insert(subnet, Contact { heard_at, sound_since });
    }

    /// Call it before slices are added to the stream. A subnet that owed nothing is given time to answer.
    pub(crate) fn note_sending(&mut self, subnet: SubnetId) {
        if self.has_acknowledged_all(subnet) {
            self.ledger.contacts.entry(subnet).or_default().heard_at = self.ledger.time;
        }
    }
}
