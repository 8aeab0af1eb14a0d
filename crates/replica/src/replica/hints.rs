//! Rules `hints.turn` and `hints.shares`. What a replica tells busy clients, so that their calls take two trips fewer.
//!
//! A pool that sends 512 calls a second asks every replica for hints. A replica gives them to 64 connections
//! of named gateways and to 64 others, of which one address may have 32.
//!
//! **`hints.shares`.** A replica sends its share of each header to those connections, as it does to its
//! peers. As soon as it has executed a block, it also sends each the witness of its outcomes. It proves them
//! again with the certificate, as usual.

use std::collections::BTreeMap;

use tess_protocol::api::{HINTS_LAST, Hint, Phase, Response};
use tess_protocol::{Block, Header, Time};

use super::Replica;
use crate::ConnectionId;
use crate::blocks::turns::Forecast;
use crate::edge::proofs::EarlyOutcomes;
use crate::outbox::Outbox;

/// So many named gateways' connections get hints, and as many others. Each costs a frame or two in every round.
const LISTENERS_MAX: usize = 64;
/// How many of the others may come from one address.
const ADDRESS_LISTENERS_MAX: usize = 32;
/// About as many as a maker may seal in a round. A sale's opening can bring many more before any block has shown that.
const TURN_CALLS: u16 = 1024;

/// The connections that have asked for hints, and until when.
#[derive(Default)]
pub(super) struct HintListeners(BTreeMap<ConnectionId, Time>);

impl HintListeners {
    pub(super) fn add(&mut self, now: Time, connection: ConnectionId) {
        let origin = connection.origin;
        let alike = || self.0.keys().filter(|other| other.origin.is_named == origin.is_named);
        if self.0.contains_key(&connection)
            || alike().count() < LISTENERS_MAX
                && (origin.is_named
                    || alike().filter(|it| it.origin == origin).count() < ADDRESS_LISTENERS_MAX)
        {
            self.0.insert(connection, now + HINTS_LAST);
        }
    }

    pub(super) fn remove(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    pub(super) fn tell(&self, hint: &Hint, out: &mut Outbox) {
        self.0.keys().for_each(|connection| out.respond(*connection, Response::Hint(hint.clone())));
    }
}

impl Replica {
    /// Rule `hints.turn`.
    pub(super) fn invite_calls(&mut self, now: Time) {
        self.hint_listeners.0.retain(|_, until| now < *until);
        let (consensus, round_trip) = (&self.consensus, self.peers.round_trip().mean);
        let wants_calls = !self.hint_listeners.0.is_empty()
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
            let calls = (2 * TURN_CALLS / self.hint_listeners.0.len() as u16).min(TURN_CALLS);
            self.hint_listeners.tell(&Hint::Turn { height, lasts_ms, calls }, &mut self.out);
            self.metrics.add("tess_invitations_total", 1);
        }
        self.admission.set_hurried(self.turns.is_hurried());
    }

    /// Rule `hints.turn`. Takes a finalized block. Clients ask all replicas for hints, so its maker has given some if this one does.
    pub(super) fn end_turn(&mut self, block: &Block) {
        self.turns.finalized(self.batches.bytes_of(&block.payload.batches));
        if !self.hint_listeners.0.is_empty() {
            self.batches.pool.end_turn_of(block.maker);
        }
    }

    /// Rule `hints.shares`. To be called for a header that this replica has signed.
    pub(super) fn prove_outcomes_early(&mut self, header: Header) {
        let listeners = &self.hint_listeners.0;
        if !listeners.is_empty() && self.phase == Phase::Serving {
            let mut chunks = self.pending.wanted_at(header.height);
            chunks.retain(|(connection, _)| listeners.contains_key(connection));
            self.early_outcomes = (!chunks.is_empty()).then_some(EarlyOutcomes { header, chunks });
        }
    }
}
