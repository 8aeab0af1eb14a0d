//! Applies [`Conditions`]. With none, every answer here is "now" and "yes".

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tess_protocol::NodeId;

use crate::Conditions;
use crate::clock::Clock;

/// Delays end on the nearest multiple of this, so that they share wake-ups and are right on average.
const TICK_US: u64 = 1_000;

/// How much unused bandwidth may be made up for. It covers a timer that fires late.
const BURST: Duration = Duration::from_millis(2);

pub(crate) struct Wire {
    me: NodeId,
    conditions: Mutex<Conditions>,
    first_tick: Instant,
    busy_until: Mutex<Instant>,
}

impl Wire {
    pub(crate) fn new(me: NodeId) -> Self {
        let now = Instant::now();
        Self { me, conditions: Mutex::default(), first_tick: now, busy_until: Mutex::new(now) }
    }

    pub(crate) fn impose(&self, conditions: Conditions) {
        *lock(&self.conditions) = conditions;
    }

    pub(crate) fn reaches(&self, peer: NodeId) -> bool {
        let conditions = lock(&self.conditions);
        if peer.subnet == self.me.subnet {
            !conditions.cut_off.contains(&peer.index)
        } else {
            !conditions.isolated
        }
    }

    /// When something sent now may be written to its socket.
    pub(crate) fn departure(&self) -> Instant {
        let conditions = lock(&self.conditions);
        self.after(u64::from(conditions.rtt_us) / 2 + u64::from(conditions.delay_ms) * 1_000)
    }

    /// How much later than its departure something for this peer may be written.
    pub(crate) fn delay_to(&self, peer: NodeId) -> Duration {
        let rtt_us = lock(&self.conditions).peer_rtt_us.get(usize::from(peer.index.0)).copied();
        Duration::from_micros(rtt_us.map_or(0, u64::from) / 2)
    }

    /// When a client's request that was read now may reach the core.
    pub(crate) fn arrival(&self) -> Instant {
        self.after(u64::from(lock(&self.conditions).rtt_us) / 2)
    }

    /// Waits for this node's link to have carried `bytes`, behind all that other tasks gave it earlier.
    pub(crate) async fn carry(&self, clock: &Clock, bytes: usize) {
        if let Some(end) = self.reserve(bytes) {
            clock.sleep_until(end).await;
        }
    }

    /// Takes the link's time for `bytes`, and returns when they will have been carried. `None` if there is no cap.
    pub(crate) fn reserve(&self, bytes: usize) -> Option<Instant> {
        let bits_per_us = lock(&self.conditions).bandwidth_mbit_s?;
        let mut busy_until = lock(&self.busy_until);
        let start = (*busy_until).max(Instant::now() - BURST);
        *busy_until = start + Duration::from_nanos(bytes as u64 * 8_000 / u64::from(bits_per_us.max(1)));
        Some(*busy_until)
    }

    fn after(&self, delay_us: u64) -> Instant {
        if delay_us == 0 {
            return Instant::now();
        }
        let exact_us = self.first_tick.elapsed().as_micros() as u64 + delay_us;
        self.first_tick + Duration::from_micros((exact_us + TICK_US / 2) / TICK_US * TICK_US)
    }
}

/// A panic ends the process, so a poisoned lock has nothing to add.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
