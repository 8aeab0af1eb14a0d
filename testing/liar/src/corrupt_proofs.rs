//! The corrupt liar's part in a shell that makes proofs apart from the core.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;

use tess_protocol::Time;
use tess_protocol::api::{Request, Response};
use tess_replica::{Clients, ConnectionId, Effect, ProofInput, Proofs, Room};

use crate::Tamper;
use crate::corrupt::Corrupt;

/// Honest proofs, which are altered or replayed while `is_lying` is set.
pub(crate) struct CorruptProofs {
    pub(crate) honest: Box<dyn Proofs>,
    pub(crate) is_lying: Arc<AtomicBool>,
    pub(crate) corrupt: Corrupt,
}

/// Clients that get what [`Corrupt`] makes of each response.
struct Deceived<'a>(&'a mut dyn Clients, &'a mut Corrupt);

impl Proofs for CorruptProofs {
    fn handle(&mut self, now: Time, input: ProofInput) {
        // Subscriptions are noted at all times, since they outlast the start of the lying.
        if let ProofInput::Request(connection, request) = &input
            && (self.is_lying.load(Ordering::Relaxed) || matches!(request, Request::Subscribe(..)))
        {
            self.corrupt.request(*connection, request);
        }
        self.honest.handle(now, input);
    }

    fn poll(&mut self, now: Time, waker: &Waker, clients: &mut dyn Clients) {
        if self.is_lying.load(Ordering::Relaxed) {
            self.honest.poll(now, waker, &mut Deceived(clients, &mut self.corrupt));
        } else {
            self.honest.poll(now, waker, clients);
        }
    }

    fn deadline(&self) -> Time {
        self.honest.deadline()
    }
}

impl Clients for Deceived<'_> {
    fn close(&mut self, connection: ConnectionId, reason: &str) {
        self.0.close(connection, reason);
    }

    fn room(&mut self, connection: ConnectionId) -> Room {
        self.0.room(connection)
    }

    fn respond(&mut self, connection: ConnectionId, response: Response) {
        let mut effects = Vec::new();
        self.1.effect(Effect::Respond(connection, response), &mut effects);
        if let Some(Effect::Respond(connection, response)) = effects.pop() {
            self.0.respond(connection, response);
        }
    }
}
