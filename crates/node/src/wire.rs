//! Applies [`Conditions`]. With none, every answer here is "now" and "yes".

use std::cell::{Cell, RefCell};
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
    conditions: RefCell<Conditions>,
    first_tick: Instant,
    busy_until: Cell<Instant>,
}

impl Wire {
    pub(crate) fn new(me: NodeId) -> Self {
        let now = Instant::now();
        Self { me, conditions: RefCell::default(), first_tick: now, busy_until: Cell::new(now) }
    }

    pub(crate) fn impose(&self, conditions: Conditions) {
        self.conditions.replace(conditions);
    }

    pub(crate) fn reaches(&self, peer: NodeId) -> bool {
        let conditions = self.conditions.borrow();
        if peer.subnet == self.me.subnet {
            !conditions.cut_off.contains(&peer.index)
        } else {
            !conditions.isolated
        }
    }

    /// When something sent now may be written to its socket.
    pub(crate) fn departure(&self) -> Instant {
        let conditions = self.conditions.borrow();
        self.after(u64::from(conditions.rtt_us) / 2 + u64::from(conditions.delay_ms) * 1_000)
    }

    /// When a client's request that was read now may reach the core.
    pub(crate) fn arrival(&self) -> Instant {
        self.after(u64::from(self.conditions.borrow().rtt_us) / 2)
    }

    /// Waits for this node's link to have carried `bytes`, behind all that other tasks gave it earlier.
    pub(crate) async fn carry(&self, clock: &Clock, bytes: usize) {
        let Some(bits_per_us) = self.conditions.borrow().bandwidth_mbit_s else { return };
        let start = self.busy_until.get().max(Instant::now() - BURST);
        let end = start + Duration::from_nanos(bytes as u64 * 8_000 / u64::from(bits_per_us.max(1)));
        self.busy_until.set(end);
        clock.sleep_until(end).await;
    }

    fn after(&self, delay_us: u64) -> Instant {
        if delay_us == 0 {
            return Instant::now();
        }
        let exact_us = self.first_tick.elapsed().as_micros() as u64 + delay_us;
        self.first_tick + Duration::from_micros((exact_us + TICK_US / 2) / TICK_US * TICK_US)
    }
}
