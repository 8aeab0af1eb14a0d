//! Holds up the streams at both ends.

use std::collections::VecDeque;
use std::time::Duration;

use tess_protocol::Time;
use tess_replica::{Effect, PeerMessage, StreamMessage};

use super::member::Member;
use crate::Streams;

#[derive(Default)]
pub(super) struct StreamSpoiler {
    /// Slices that are held back, with when each is due.
    delayed: VecDeque<(Time, Effect)>,
}

impl StreamSpoiler {
    /// What becomes of an effect of the honest replica's, if it is to take place now.
    pub(super) fn output(&mut self, member: &Member, mut effect: Effect) -> Option<Effect> {
        if let (Streams::Starve { late_ms }, Effect::Send { message, .. }) =
            (member.strategy.streams, &mut effect)
        {
            match message {
                PeerMessage::HeaderShare(share) => share.signature.0[0] ^= 1,
                PeerMessage::Stream(StreamMessage::Slice(_)) => {
                    self.delayed.push_back((member.now + Duration::from_millis(late_ms.into()), effect));
                    return None;
                }
                PeerMessage::Stream(_) => return None,
                _ => {}
            }
        }
        Some(effect)
    }

    pub(super) fn tick(&mut self, member: &mut Member) {
        while let Some((_, slice)) = self.delayed.pop_front_if(|(due, _)| *due <= member.now) {
            member.effects.push(slice);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.delayed.front().map_or(Time::NEVER, |(due, _)| *due)
    }
}
