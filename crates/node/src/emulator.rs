//! Applies [`Conditions`]. With none, every answer here is "now" and "yes". No delay ever ends early.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tess_protocol::NodeId;

use crate::{Conditions, lock};

/// Clients' delays are rounded up to end on a multiple of this, so that they share wake-ups.
const CLIENT_TICK_US: u64 = 500;

/// How much unused bandwidth may be made up for. It covers a timer that fires late.
const BURST: Duration = Duration::from_millis(2);

/// Says when what a node sends and receives may pass, so that loopback behaves like a real network.
pub(crate) struct NetworkEmulator {
    me: NodeId,
    conditions: Mutex<Conditions>,
    first_tick: Instant,
    busy_until: Mutex<Instant>,
}

impl NetworkEmulator {
    pub(crate) fn new(me: NodeId) -> Self {
        let now = Instant::now();
        Self { me, conditions: Mutex::default(), first_tick: now, busy_until: Mutex::new(now) }
    }

    pub(crate) fn impose(&self, conditions: Conditions) {
        *lock(&self.conditions) = conditions;
    }

    /// How long a message for this peer is held before it is written, or `None` if nothing passes between the two.
    pub(crate) fn delay_to(&self, peer: NodeId) -> Option<Duration> {
        let conditions = lock(&self.conditions);
        let is_cut = match peer.subnet == self.me.subnet {
            true => conditions.cut_off.contains(&peer.index),
            false => conditions.isolated,
        };
        let further_us = conditions.peer_rtt_us.get(usize::from(peer.index.0)).map_or(0, |us| u64::from(*us));
        (!is_cut).then(|| Duration::from_micros(sending_delay_us(&conditions) + further_us / 2))
    }

    /// When a client's request that was read now may be answered, or `None` for at once.
    pub(crate) fn request_due(&self) -> Option<Instant> {
        let delay_us = u64::from(lock(&self.conditions).rtt_us) / 2;
        (delay_us > 0).then(|| self.tick_after(delay_us))
    }

    /// When a response that is made now may be written, or `None` for at once.
    pub(crate) fn response_due(&self) -> Option<Instant> {
        let conditions = lock(&self.conditions);
        let delay_us = sending_delay_us(&conditions);
        (delay_us > 0 || conditions.bandwidth_mbit_s.is_some()).then(|| self.tick_after(delay_us))
    }

    /// Takes the link's time for `bytes`, and returns when they will have been carried. `None` if there is no cap.
    pub(crate) fn reserve(&self, bytes: usize) -> Option<Instant> {
        let bits_per_us = lock(&self.conditions).bandwidth_mbit_s?;
        let mut busy_until = lock(&self.busy_until);
        let start = (*busy_until).max(Instant::now() - BURST);
        *busy_until = start + Duration::from_nanos(bytes as u64 * 8_000 / u64::from(bits_per_us.max(1)));
        Some(*busy_until)
    }

    fn tick_after(&self, delay_us: u64) -> Instant {
        let exact_us = self.first_tick.elapsed().as_micros() as u64 + 1 + delay_us;
        self.first_tick + Duration::from_micros(exact_us.next_multiple_of(CLIENT_TICK_US))
    }
}

fn sending_delay_us(conditions: &Conditions) -> u64 {
    u64::from(conditions.rtt_us) / 2 + u64::from(conditions.delay_ms) * 1_000
}

#[cfg(test)]
mod tests {
    use tess_protocol::{NodeIndex, SubnetId};

    use super::*;

    #[test]
    fn a_clients_delay_never_ends_early_and_without_conditions_there_is_none() {
        let emulator = NetworkEmulator::new(NodeId { subnet: SubnetId(0), index: NodeIndex(0) });
        assert_eq!((emulator.request_due(), emulator.response_due()), (None, None));

        for rtt_us in (2..3_000).step_by(2) {
            emulator.impose(Conditions { rtt_us, ..Conditions::default() });
            let earliest = Instant::now() + Duration::from_micros(u64::from(rtt_us) / 2);
            assert!(emulator.request_due() >= Some(earliest) && emulator.response_due() >= Some(earliest));
        }
    }
}
