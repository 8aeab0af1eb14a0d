//! Calls on their way through: signatures are checked going up, and proofs are cut down coming back.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tess_crypto::SignatureBatch;
use tess_protocol::api::{Rejection, Response};
use tess_protocol::{CallId, Proof, SignedCall};
use tess_server::SessionId;
use tess_state::Pruner;

use crate::budget::Permit;
use crate::clients::Clients;
use crate::upstream::{Outcome, Upstream};

/// How long a forged call goes on using its connection's budget. That bounds the rate of a connection's forgeries.
const FORGERY_PENALTY: Duration = Duration::from_secs(1);
/// At most about 50 ms of work, after which the thread's other tasks get a turn.
const CHECKS_A_TURN_MAX: usize = 1024;

/// A call whose signature has not been checked.
pub(crate) struct Unchecked {
    pub(crate) session: SessionId,
    pub(crate) call: SignedCall,
    pub(crate) pass: Option<Bytes>,
    pub(crate) permit: Permit,
}

/// The calls and outcomes that have gathered since the last turn.
#[derive(Default)]
pub(crate) struct Calls {
    /// The second queue has the calls of sessions that have sent a forgery. They wait behind the others, and are
    /// checked apart, because one forgery makes a whole batch several times dearer.
    unchecked: [VecDeque<Unchecked>; 2],
    outcomes: Vec<Outcome>,
    penalties: VecDeque<(Instant, Permit)>,
}

impl Calls {
    pub(crate) fn push(&mut self, call: Unchecked, is_suspect: bool) {
        self.unchecked[usize::from(is_suspect)].push_back(call);
    }

    pub(crate) fn push_outcome(&mut self, outcome: Outcome) {
        self.outcomes.push(outcome);
    }

    /// When [`Calls::forward`] next has something to do.
    pub(crate) fn deadline(&self, now: Instant) -> Option<Instant> {
        let has_calls = self.unchecked.iter().any(|queue| !queue.is_empty());
        has_calls.then_some(now).or(self.penalties.front().map(|(until, _)| *until))
    }

    /// Checks the waiting calls, and relays those that are signed.
    pub(crate) fn forward(&mut self, now: Instant, clients: &mut Clients, upstream: &Upstream) {
        while self.penalties.pop_front_if(|(until, _)| *until <= now).is_some() {}
        // Suspects always get a small share, since a socket that many users share may have carried one forgery.
        for (queue, most) in [(0, CHECKS_A_TURN_MAX), (1, CHECKS_A_TURN_MAX / 8)] {
            let queue = &mut self.unchecked[queue];
            let calls = queue.drain(..most.min(queue.len()));
            let calls: Vec<_> = calls.filter(|it| clients.sessions.contains_key(&it.session)).collect();
            let mut batch = SignatureBatch::new();
            for Unchecked { call, .. } in &calls {
                batch.push(call.sender(), SignedCall::NAMESPACE, &call.id().0.0, call.signature());
            }
            let forged = batch.forged();
            for (index, Unchecked { session: id, call, pass, permit }) in calls.into_iter().enumerate() {
                let Some(session) = clients.sessions.get_mut(&id) else { continue };
                if forged.binary_search(&index).is_ok() {
                    session.has_forged = true;
                    self.penalties.push_back((now + FORGERY_PENALTY, permit));
                    clients.counters.forged_calls += 1;
                    clients.respond(id, &Response::NotAccepted(call.id(), Rejection::BadSignature));
                } else if let Entry::Vacant(entry) = session.calls.entry(call.id()) {
                    entry.insert((call.signature(), permit));
                    upstream.relay(id, call, pass, session.cancel.token());
                }
            }
        }
    }

    /// Sends each session the part of each proof that speaks of its own calls.
    pub(crate) fn deliver(&mut self, clients: &mut Clients) {
        let is_same_proof = |a: &Outcome, b: &Outcome| a.proof.witness.as_ptr() == b.proof.witness.as_ptr();
        for outcomes in self.outcomes.chunk_by_mut(is_same_proof) {
            outcomes.sort_unstable_by(|a, b| (a.session, &a.chunk_key).cmp(&(b.session, &b.chunk_key)));
            let Proof { certificate, witness } = &outcomes[0].proof;
            let pruner = Pruner::new(witness).expect("the pool has found outcomes in it");
            for own in outcomes.chunk_by(|a, b| a.session == b.session) {
                let Some(session) = clients.sessions.get_mut(&own[0].session) else { continue };
                own.iter().filter(|it| it.is_last).for_each(|it| _ = session.calls.remove(&it.call));
                let keys: Vec<_> = own.iter().map(|outcome| &outcome.chunk_key[..]).collect();
                let proof = Proof { certificate: *certificate, witness: pruner.keep(&keys).into() };
                clients.respond(own[0].session, &Response::Outcomes(proof));
            }
        }
        self.outcomes.clear();
    }

    /// Forgets a call that got no last verdict, so that its sender can send it again.
    pub(crate) fn end(clients: &mut Clients, session: SessionId, call: CallId, rejection: Option<Rejection>) {
        clients.sessions.entry(session).and_modify(|session| _ = session.calls.remove(&call));
        if let Some(rejection) = rejection {
            clients.respond(session, &Response::NotAccepted(call, rejection));
        }
    }
}
