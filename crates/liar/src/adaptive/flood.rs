//! Messages that are sent only to make work.

use std::time::Duration;

use tess_protocol::Time;
use tess_replica::PeerMessage;

use super::member::Member;
use crate::Flood;

/// Carries out a strategy's [`Flood`].
#[derive(Default)]
pub(super) struct Flooder {
    next_burst: Time,
}

impl Flooder {
    pub(super) fn tick(&mut self, member: &mut Member) {
        let Some(flood) = member.strategy.flood.filter(|_| member.now >= self.next_burst) else { return };
        let pause_ms = match flood {
            Flood::EmptyBatches => {
                for _ in 0..200 {
                    let batch = member.seal(&[]);
                    member.send(member.honest, PeerMessage::Batch(batch));
                }
                5
            }
            Flood::LargeBatches => {
                let batch = member.seal(&vec![member.idle_call.clone(); 8_000]);
                member.send(member.everyone(), PeerMessage::Batch(batch));
                100
            }
        };
        self.next_burst = member.now + Duration::from_millis(pause_ms);
    }

    pub(super) fn deadline(&self, member: &Member) -> Time {
        member.strategy.flood.map_or(Time::NEVER, |_| self.next_burst)
    }
}
