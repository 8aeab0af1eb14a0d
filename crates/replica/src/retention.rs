//! Which old states a replica holds on to, when it writes a checkpoint, and so how much history it needs.

use std::collections::VecDeque;
use std::time::Duration;

use tess_protocol::{Certificate, Height, Network, NodeId, Time};

use crate::job::StateTask;
use crate::outbox::Outbox;

/// The first height in each such span of block time is pinned. All replicas pick the same ones, so a snapshot
/// can be fetched from many at once.
const PIN_SPAN: Duration = Duration::from_secs(5);
const PINS_MAX: usize = 3;
/// Scattered writes touch most of a state within seconds, so a longer pace writes little more each time.
const CHECKPOINT_PACE: Duration = Duration::from_secs(30);

pub(crate) struct Retention {
    pins: VecDeque<Certificate>,
    /// The pin dropped last. A peer that has only just fetched it still needs the blocks after it.
    unpinned: Height,
    durable: Height,
    checkpointing: bool,
    /// Its place in each period of the clock. Replicas take turns, so that neither a quorum nor the nodes of one
    /// machine are all busy writing at once.
    turn: Duration,
    checkpoint_at: Time,
}

impl Retention {
    pub(crate) fn new(now: Time, network: &Network, me: NodeId, durable: Height) -> Self {
        let nodes = network.subnet(me.subnet).map_or(1, |subnet| subnet.members.len()) as u32;
        let subnets = network.subnets.len() as u32;
        let turn =
            CHECKPOINT_PACE * (u32::from(me.index.0) * subnets + u32::from(me.subnet.0)) / (nodes * subnets);
        Self {
            pins: VecDeque::new(),
            unpinned: Height::GENESIS,
            durable,
            checkpointing: false,
            turn,
            checkpoint_at: next_turn(now, turn),
        }
    }

    pub(crate) fn restart_from(&mut self, certificate: Option<Certificate>) {
        self.pins = certificate.into_iter().collect();
        self.unpinned = certificate.map_or(self.unpinned, |certificate| certificate.header.height);
    }

    pub(crate) fn pins(&self) -> Vec<Certificate> {
        self.pins.iter().copied().collect()
    }

    /// Blocks and batches below this are of no use to anyone.
    pub(crate) fn history_from(&self) -> Height {
        self.unpinned
    }

    pub(crate) fn durable(&self) -> Height {
        self.durable
    }

    /// Returns whether the start of history has moved.
    pub(crate) fn certified(&mut self, certificate: Certificate, out: &mut Outbox) -> bool {
        let span = |certificate: &Certificate| u128::from(certificate.header.time.0) / PIN_SPAN.as_micros();
        if self.pins.back().is_none_or(|newest| span(newest) < span(&certificate)) {
            self.pins.push_back(certificate);
        }
        let dropped = (self.pins.len() > PINS_MAX).then(|| self.pins.pop_front()).flatten();
        self.unpinned = dropped.map_or(self.unpinned, |pin| pin.header.height);

        let pinned = self.pins.iter().map(|pin| pin.header.height).collect();
        out.state(StateTask::Certified { certificate, pinned });
        dropped.is_some()
    }

    pub(crate) fn checkpoint_soon(&mut self, now: Time) {
        if !self.checkpointing {
            self.checkpoint_at = now;
        }
    }

    pub(crate) fn checkpoint_if_due(&mut self, now: Time, certified: Height, out: &mut Outbox) {
        if !self.checkpointing && now >= self.checkpoint_at && certified != self.durable {
            self.checkpointing = true;
            self.checkpoint_at = next_turn(now, self.turn);
            out.state(StateTask::StartCheckpoint);
        }
    }

    pub(crate) fn checkpoint_ended(&mut self, durable: Option<Height>) {
        self.checkpointing = false;
        self.durable = durable.unwrap_or(self.durable);
    }
}

/// A checkpoint out of turn does not move the later ones, or a lull would bring all replicas into step.
fn next_turn(now: Time, turn: Duration) -> Time {
    let earliest = now + CHECKPOINT_PACE / 6 - turn;
    Time(earliest.0.next_multiple_of(CHECKPOINT_PACE.as_micros() as u64)) + turn
}
