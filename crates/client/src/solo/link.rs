//! One connection, and what the client has learned there. See `docs/design/client-policy.md`.

use std::time::{Duration, Instant};

use tess_protocol::api::{Query, ReadAt, Request};
use tess_protocol::{Height, SubnetId};

use super::limits::Awaited;
use super::sources::Source;
use super::{Action, Context};

/// Rule `dials.turn`.
pub(super) const TURN: Duration = Duration::from_secs(10);
const SHORT_TURN: Duration = Duration::from_secs(3);
/// Rule `socket.pings`.
const PING_NEVER_HEARD_AFTER: Duration = Duration::from_secs(1);
const PING_AFTER: Duration = Duration::from_secs(3);
const PONG_WITHIN: Duration = Duration::from_millis(1500);
const NO_SUBNET: SubnetId = SubnetId(u16::MAX);

/// A connection, open or opening.
pub(super) struct Link {
    pub(super) source: Source,
    pub(super) dialed: Instant,
    pub(super) is_open: bool,
    /// When it was dialled, or last gave a good answer.
    pub(super) turn_from: Instant,
    /// The kinds of request that it has answered well.
    pub(super) proven: [bool; Awaited::KINDS],
    /// The subnets of which its last word was that they are unavailable, or an old proof.
    pub(super) stalled: Vec<SubnetId>,
    /// Until when it may be the spare. It is set when the link is no longer needed.
    pub(super) spare_until: Option<Instant>,
    /// Rule `dials.budget`. Whether this is the client's first dial to the source, and has not been refunded.
    pub(super) is_refundable: bool,
    /// Rule `dials.budget`. A client that has to wait for its dials is in trouble.
    pub(super) was_free: bool,
    /// When it opened or last spoke, or was given a request while it had none.
    quiet_since: Instant,
    has_spoken: bool,
    /// When it was pinged, if it has said nothing since.
    pinged: Option<Instant>,
}

impl Link {
    pub(super) fn new(source: Source, now: Instant) -> Self {
        Self {
            source,
            dialed: now,
            is_open: false,
            turn_from: now,
            proven: Default::default(),
            stalled: Vec::new(),
            spare_until: None,
            is_refundable: false,
            was_free: true,
            quiet_since: now,
            has_spoken: false,
            pinged: None,
        }
    }

    /// Rule `socket.pings`. It is open, and not late with the answer to a ping. `slack` is the limit for a connection to open.
    pub(super) fn is_alive(&self, now: Instant, slack: Duration) -> bool {
        self.is_open && self.pinged.is_none_or(|pinged| now < pinged + PONG_WITHIN + slack)
    }

    /// Rule `socket.pings`. One that has spoken may be only slow, so it has a whole turn to speak again.
    pub(super) fn is_dead(&self, now: Instant, slack: Duration) -> bool {
        let is_only_late = !self.is_open || self.has_spoken;
        !self.is_alive(now, slack) && (!is_only_late || now >= self.quiet_since + TURN)
    }

    /// Rule `dials.turn`.
    pub(super) fn has_had_its_turn(&self, now: Instant) -> bool {
        self.is_open && now >= self.turn_from + TURN
    }

    /// Rule `dials.turn`. The free dials come together, so their turns would all end together, and late.
    pub(super) fn may_yield_early(&self, now: Instant) -> bool {
        self.is_open && self.was_free && now >= self.turn_from + SHORT_TURN
    }

    pub(super) fn note_open(&mut self, cx: &mut Context) {
        (self.is_open, self.quiet_since) = (true, cx.now);
        // Rule `socket.pings`. This tells a dead connection from one that has much to send.
        if !self.was_free {
            self.ping(cx);
        }
    }

    /// The source has said something, true or not.
    pub(super) fn note_response(&mut self, now: Instant) {
        (self.quiet_since, self.has_spoken, self.pinged) = (now, true, None);
    }

    /// It had no request and is given one, so its silence until now says nothing.
    pub(super) fn note_first_request(&mut self, now: Instant) {
        if self.is_open {
            self.quiet_since = now;
        }
    }

    pub(super) fn ping_if_silent(&mut self, cx: &mut Context) {
        let limit = if self.has_spoken { PING_AFTER } else { PING_NEVER_HEARD_AFTER };
        if cx.now >= self.quiet_since + limit {
            self.ping(cx);
        }
    }

    /// It does nothing unless the connection is open and has answered its last ping.
    /// Any source refuses a read of a subnet that does not exist at once, and no request has this tag.
    pub(super) fn ping(&mut self, cx: &mut Context) {
        if !self.is_open || self.pinged.is_some() {
            return;
        }
        self.pinged = Some(cx.now);
        let at = ReadAt::Newest { min: Height::GENESIS };
        let ping = Request::Query(0, Query { subnet: NO_SUBNET, at, ranges: Vec::new() });
        cx.actions.push(Action::Send(self.source, ping));
    }
}
