//! The link to one peer over its whole life: which connection is used, and when to dial.

use std::io;
use std::time::{Duration, Instant};

use mio::Token;
use mio::event::Event;
use tess_protocol::NodeId;

use super::connection::Connection;
use super::send_queue::SendQueue;
use super::{Common, earliest, misuses_tls};
use crate::shell::ScheduledCore;

const REDIAL_MIN: Duration = Duration::from_millis(25);
const REDIAL_MAX: Duration = Duration::from_millis(400);

/// What [`Current::has_beaten`] allows for the two nodes' own delays.
const RACE_MARGIN: Duration = Duration::from_secs(1);

/// Rule `peers.budget`. A peer is not read from for this long after a message that is too large or cannot be decoded, or after it has
/// misused TLS. That is charged to no budget, so the peer could otherwise connect again at once and send more.
const BAD_MESSAGE_PAUSE: Duration = Duration::from_secs(2);

pub(super) struct Peer {
    id: NodeId,
    /// Its place among the node's peers, which its sockets' tokens hold.
    place: usize,
    is_neighbour: bool,
    pub(super) queue: SendQueue,
    /// When it next needs a turn.
    pub(super) due: Option<Instant>,
    /// The connection that is written to, and the one before it, which may still have something to read.
    connections: [Option<Box<Connection>>; Self::SLOTS],
    current: Option<Current>,
    /// No new connection is used before this time.
    paused_until: Instant,
    is_dialling: bool,
    /// When the last attempt at a link began, how long the pause after it was, and when that ends.
    tried_at: Instant,
    redial_pause: Duration,
    dial_at: Instant,
}

#[derive(Clone, Copy)]
struct Current {
    /// Which of the two connections it is.
    slot: usize,
    since: Instant,
    /// How long its handshake took, which is at least a round trip.
    handshake: Duration,
    /// Whether the lower of the two nodes dialled it. Both ends settle a race by this.
    wins_races: bool,
}

impl Current {
    /// Whether both ends dialled at once, and this connection is the one to keep. Both ends must decide alike, or each closes the one
    /// that the other keeps. A node begins no handshake once it is linked, so the loser's ends within two round trips of the winner's.
    fn has_beaten(self, later: Self) -> bool {
        let race = 2 * self.handshake.max(later.handshake) + RACE_MARGIN;
        self.wins_races && !later.wins_races && later.since - self.since < race
    }
}

impl Peer {
    const SLOTS: usize = 2;
    pub(super) const TOKENS: usize = Self::SLOTS * Connection::TOKENS;

    pub(super) fn new(id: NodeId, place: usize, me: NodeId) -> Self {
        let now = Instant::now();
        Self {
            id,
            place,
            is_neighbour: id.subnet == me.subnet,
            queue: SendQueue::default(),
            due: None,
            connections: Default::default(),
            current: None,
            paused_until: now,
            is_dialling: false,
            tried_at: now,
            redial_pause: REDIAL_MIN,
            dial_at: now,
        }
    }

    pub(super) fn is_linked(&self) -> bool {
        self.current.is_some()
    }

    pub(super) fn note_ready(&mut self, event: &Event) {
        if let Some(connection) = &mut self.connections[event.token().0 % Self::TOKENS / Connection::TOKENS] {
            connection.note_ready(event);
        }
    }

    /// Reads and writes what is due, or dials, and sets [`Self::due`].
    pub(super) fn run(&mut self, now: Instant, common: &mut Common, core: &mut ScheduledCore) {
        for slot in 0..Self::SLOTS {
            let Some(connection) = &mut self.connections[slot] else { continue };
            match connection.run(now, &mut self.queue, common, core) {
                Ok(true) => continue,
                Err(error) if !error.is::<io::Error>() || misuses_tls(&error) => {
                    self.pause();
                    common.complain(&error.context(format!("closed the link to node {}", self.id)));
                }
                ended => tracing::debug!(peer = %self.id, ?ended, "a connection ended"),
            }
            self.connections[slot] = None;
            if self.current.take_if(|current| current.slot == slot).is_some() {
                self.back_off(now, common.me);
            }
        }
        let dial_at = self.dial_if_due(now, common, core);
        let [first, second] = self.connections.each_ref().map(|it| it.as_ref()?.deadline(now, &self.queue));
        self.due = earliest([dial_at, first, second]);
    }

    /// Returns when to dial, if that is still to come.
    fn dial_if_due(&mut self, now: Instant, common: &mut Common, core: &ScheduledCore) -> Option<Instant> {
        if self.is_linked() || self.is_dialling {
            return None;
        }
        common.counters.dropped_messages += self.queue.expire(now);
        let wanted_at = if self.is_neighbour { now } else { self.queue.next_due()? };
        // Rule `peers.budget`. A peer that hangs up chooses how often it is dialled, so those handshakes wait for its budget too.
        let at = wanted_at.max(self.dial_at).max(self.paused_until).max(now + core.wait_for(self.id));
        if at > now {
            return Some(at);
        }
        (self.is_dialling, self.tried_at) = (true, now);
        // The connector ends only when the node does.
        let _ = common.dials.send(self.id);
        None
    }

    /// To be called after the connection, if the dial made one, has been adopted.
    pub(super) fn dial_ended(&mut self, me: NodeId) {
        self.is_dialling = false;
        if !self.is_linked() {
            self.back_off(Instant::now(), me);
        }
    }

    fn back_off(&mut self, now: Instant, me: NodeId) {
        let was_slow = now - self.tried_at > REDIAL_MAX;
        self.redial_pause = if was_slow { REDIAL_MIN } else { (self.redial_pause * 2).min(REDIAL_MAX) };
        // Pauses differ, so that two ends rarely race twice.
        self.dial_at = now + if me < self.id { self.redial_pause / 2 } else { self.redial_pause };
    }

    /// Another node has the peer's seat now.
    pub(super) fn start_afresh(&mut self) {
        let now = Instant::now();
        (self.connections, self.current) = Default::default();
        (self.paused_until, self.dial_at, self.redial_pause) = (now, now, REDIAL_MIN);
    }

    pub(super) fn pause(&mut self) {
        self.paused_until = Instant::now() + BAD_MESSAGE_PAUSE;
    }

    /// A new connection replaces the old, which may lead to a machine that is gone, unless it lost a race.
    pub(super) fn adopt(
        &mut self,
        mut connection: Box<Connection>,
        dialler: NodeId,
        handshake: Duration,
        common: &mut Common,
    ) {
        let now = Instant::now();
        let slot = match self.current {
            Some(current) => 1 - current.slot,
            None => usize::from(self.connections[0].is_some()),
        };
        let token = Token(self.place * Self::TOKENS + slot * Connection::TOKENS);
        if let Err(error) = connection.register(&common.registry, token, self.paused_until.max(now)) {
            return common.complain(&anyhow::Error::from(error).context("cannot watch a new link"));
        }
        self.connections[slot] = Some(connection);

        let new = Current { slot, since: now, handshake, wins_races: dialler == common.me.min(self.id) };
        let retired = match self.current {
            Some(old) if old.has_beaten(new) => Some(new),
            _ => self.current.replace(new),
        };
        match retired.and_then(|retired| self.connections[retired.slot].as_mut()) {
            Some(retired) => retired.retire(now),
            None => tracing::debug!(peer = %self.id, "linked"),
        }
    }
}
