//! Rules `hints.turn` and `hints.shares`. What a replica tells busy clients, so that their calls take two trips fewer.
//!
//! A pool that sends 512 calls a second asks every replica for hints. A replica gives them to 64 connections
//! of named gateways and to 64 others, of which one address may have 32.
//!
//! **`hints.shares`.** A replica sends its share of each header to those connections, as it does to its
//! peers. As soon as it has executed a block, it also sends each the witness of its outcomes. It proves them
//! again with the certificate, as usual.
//!
//! **`hints.unhurried`.** Those clients do not wait for the replica's own certificate. So a replica that has
//! had calls from no other connection for 2 s says in its shares that it is *unhurried*. A peer then sends it
//! the next share with its next vote, if that is expected within the *share delay*, and waits half as long
//! again at most. The delay is a third of the slack, and a third of the round trip or of the pace, whichever is
//! less, up to 25 ms in all. An unhurried replica waits that much longer for the last shares (`headers.sign`).
//! One that gives hints asks for previews of that much earlier blocks (`streams.preview`), since endorsements
//! travel with the shares. See journal/unhurried-shares.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::api::{HINTS_LAST, Hint, Phase, Response};
use tess_protocol::{Block, Header, Time};

use super::Replica;
use crate::ConnectionId;
use crate::blocks::turns::Forecast;
use crate::certification::certifier::ShareTiming;
use crate::edge::proofs::EarlyOutcomes;
use crate::outbox::Outbox;

/// So many named gateways' connections get hints, and as many others. Each costs a frame or two in every round.
const LISTENERS_MAX: usize = 64;
/// How many of the others may come from one address.
const ADDRESS_LISTENERS_MAX: usize = 32;
/// About as many as a maker may seal in a round. A sale's opening can bring many more before any block has shown that.
const TURN_CALLS: u16 = 1024;
/// Rule `hints.unhurried`. Longer than a call takes, even across subnets.
const HURRIED_FOR: Duration = Duration::from_secs(2);
/// Rule `hints.unhurried`. A read for the newest height must not time out while its certificate is delayed.
const SHARE_DELAY_MAX: Duration = Duration::from_millis(25);

/// The connections that have asked for hints.
#[derive(Default)]
pub(super) struct HintListeners {
    /// Until when each gets them.
    until: BTreeMap<ConnectionId, Time>,
    /// Rule `hints.unhurried`. Until then some other connection may be waiting for a certificate.
    hurried_until: Time,
}

impl HintListeners {
    pub(super) fn add(&mut self, now: Time, connection: ConnectionId) {
        let origin = connection.origin;
        let alike = || self.until.keys().filter(|other| other.origin.is_named == origin.is_named);
        if self.until.contains_key(&connection)
            || alike().count() < LISTENERS_MAX
                && (origin.is_named
                    || alike().filter(|it| it.origin == origin).count() < ADDRESS_LISTENERS_MAX)
        {
            self.until.insert(connection, now + HINTS_LAST);
        }
    }

    /// Rule `hints.unhurried`. Takes a connection that has sent calls.
    pub(super) fn note_caller(&mut self, now: Time, connection: ConnectionId) {
        if !self.until.contains_key(&connection) {
            self.hurried_until = now + HURRIED_FOR;
        }
    }

    fn is_unhurried(&self, now: Time) -> bool {
        !self.until.is_empty() && now >= self.hurried_until
    }

    pub(super) fn remove(&mut self, connection: ConnectionId) {
        self.until.remove(&connection);
    }

    pub(super) fn tell(&self, hint: &Hint, out: &mut Outbox) {
        self.until.keys().for_each(|connection| out.respond(*connection, Response::Hint(hint.clone())));
    }
}

impl Replica {
    /// Rule `hints.turn`.
    pub(super) fn invite_calls(&mut self, now: Time) {
        self.hint_listeners.until.retain(|_, until| now < *until);
        let (consensus, round_trip) = (&self.consensus, self.peers.round_trip().mean);
        let wants_calls = !self.hint_listeners.until.is_empty()
            && self.phase == Phase::Serving
            && consensus.is_busy()
            && !self.admission.is_overloaded();
        let forecast = wants_calls.then(|| {
            let (height, due) = (consensus.next_proposal(), consensus.next_proposal_due());
            let is_first = [height, height.next()].map(|height| consensus.is_first_at(height));
            Forecast { height, due, is_first, period: consensus.period(), round_trip }
        });
        self.turns.notarized(now, consensus.notarized(), round_trip, consensus.expected_sync_time());
        if let Some((height, lasts)) = self.turns.poll(now, forecast) {
            let lasts_ms = lasts.as_millis().try_into().unwrap_or(u8::MAX);
            // Connections differ in their traffic, so each is offered twice its part.
            let calls = (2 * TURN_CALLS / self.hint_listeners.until.len() as u16).min(TURN_CALLS);
            self.hint_listeners.tell(&Hint::Turn { height, lasts_ms, calls }, &mut self.out);
            self.metrics.add("tess_invitations_total", 1);
        }
        self.admission.set_hurried(self.turns.is_hurried());
    }

    /// Rule `hints.turn`. Takes a finalized block. Clients ask all replicas for hints, so its maker has given some if this one does.
    pub(super) fn end_turn(&mut self, block: &Block) {
        self.turns.finalized(self.batches.bytes_of(&block.payload.batches));
        if !self.hint_listeners.until.is_empty() {
            self.batches.pool.end_turn_of(block.maker);
        }
    }

    /// Rule `hints.unhurried`.
    pub(super) fn share_delay(&self) -> Duration {
        let usual = self.peers.round_trip().mean.min(self.consensus.pace());
        ((usual + self.consensus.slack()) / 3).min(SHARE_DELAY_MAX)
    }

    /// Rule `hints.unhurried`. By how much other subnets' endorsements are probably delayed, since busy pools call all subnets.
    pub(super) fn endorsement_delay(&self) -> Duration {
        if self.hint_listeners.until.is_empty() { Duration::ZERO } else { self.share_delay() }
    }

    /// Rule `hints.unhurried`. A vote that is overdue may not come at all, and a node may end soon after a stop.
    pub(super) fn share_timing(&mut self, now: Time) -> ShareTiming {
        let (expected, delay) = (self.consensus.next_vote_expected(), self.share_delay());
        let is_near = self.consensus.is_busy()
            && self.consensus.signer().stop_header().is_none()
            && (now - delay..now + delay).contains(&expected);
        let vote_due = is_near.then(|| expected.max(now) + delay / 2);
        ShareTiming { is_unhurried: self.hint_listeners.is_unhurried(now), vote_due }
    }

    /// Rule `hints.shares`. To be called for a header that this replica has signed.
    pub(super) fn prove_outcomes_early(&mut self, header: Header) {
        let listeners = &self.hint_listeners.until;
        if !listeners.is_empty() && self.phase == Phase::Serving {
            let mut chunks = self.pending.wanted_at(header.height);
            chunks.retain(|(connection, _)| listeners.contains_key(connection));
            self.early_outcomes = (!chunks.is_empty()).then_some(EarlyOutcomes { header, chunks });
        }
    }
}
