//! The gateway's side that faces its clients.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use tess_client::{CancelOnDrop, CancelToken};
use tess_crypto::Signature;
use tess_protocol::api::{Rejection, Request, Response, Tag};
use tess_protocol::time_proof::TimeProof;
use tess_protocol::{CallId, Proof, SubnetId};
use tess_server::SessionId;

use crate::Map;
use crate::budget::{ConnectionUse, Permit};
use crate::deliveries::{Deliveries, Delivery};
use crate::metrics::Counters;
use crate::outboxes::Outboxes;

/// A session is sent no more updates than this before its thread has said that it has room.
const UNCONFIRMED_BYTES_MAX: usize = 1 << 20;

/// Sees all that passes between a gateway and its clients. The test build uses it to lie.
pub trait Interceptor: 'static {
    /// Returns the request if the gateway is to handle it. `respond` answers the client directly.
    fn request(
        &self,
        _session: SessionId,
        request: Request,
        _respond: &dyn Fn(&Response),
    ) -> Option<Request> {
        Some(request)
    }

    fn response(&self, _session: SessionId, _response: &Response) {}

    /// A line from the launcher that supervises this process.
    fn order(&self, _line: &str) {}
}

/// The open sessions, and the way to answer them.
pub(crate) struct Clients {
    pub(crate) outboxes: Outboxes,
    pub(crate) interceptor: Rc<dyn Interceptor>,
    pub(crate) sessions: Map<SessionId, Session>,
    pub(crate) deliveries: Deliveries,
    pub(crate) counters: Counters,
}

/// One WebSocket or HTTP request. Dropping it cancels its calls.
#[derive(Default)]
pub(crate) struct Session {
    /// The subnet of those requests that name none.
    pub(crate) subnet: SubnetId,
    pub(crate) used: ConnectionUse,
    /// How many of its requests for the time wait, which take no permits.
    pub(crate) salts: usize,
    /// The calls that have gone upstream and have no last verdict yet.
    pub(crate) calls: Map<CallId, Relayed>,
    pub(crate) cancel: CancelOnDrop,
    /// Accepted calls, in order of the time from which each gives way to a new request. Some may have ended.
    pub(crate) long_waits: VecDeque<(Instant, CallId)>,
    /// Whether its updates must wait until its thread says that it has room.
    pub(crate) is_full: bool,
    /// The updates that it has been sent since then.
    pub(crate) unconfirmed_bytes: usize,
}

impl Session {
    pub(crate) fn give_way_from(&mut self, due: Instant, call: CallId) {
        if self.long_waits.len() >= 2 * self.calls.len() {
            self.long_waits
                .retain(|(due, call)| self.calls.get(call).is_some_and(|it| it.gives_way == Some(*due)));
        }
        if let Some(relayed) = self.calls.get_mut(&call).filter(|it| it.gives_way.is_none()) {
            relayed.gives_way = Some(due);
            self.long_waits.insert(self.long_waits.partition_point(|(other, _)| *other <= due), (due, call));
        }
    }

    /// Frees the room of a call that has waited long for its last verdict. Its sender asks again, so such calls take turns.
    pub(crate) fn drop_long_wait(&mut self, now: Instant) -> Option<CallId> {
        loop {
            let (due, call) = self.long_waits.pop_front_if(|(due, _)| *due <= now)?;
            if self.calls.get(&call).is_some_and(|it| it.gives_way == Some(due)) {
                self.calls.remove(&call)?.cancel.cancel();
                return Some(call);
            }
        }
    }
}

/// What came with a call that has gone upstream. Anyone can send a copy with another signature or pass.
pub(crate) struct Relayed {
    pub(crate) signature: Signature,
    pub(crate) pass: Option<Bytes>,
    pub(crate) permit: Permit,
    pub(crate) cancel: CancelToken,
    /// Its place in [`Session::long_waits`].
    pub(crate) gives_way: Option<Instant>,
}

impl Clients {
    pub(crate) fn respond(&self, session: SessionId, response: Response) {
        self.interceptor.response(session, &response);
        self.outboxes.respond(session, response);
    }

    /// Answers a request for the time that has been counted in [`Session::salts`].
    pub(crate) fn tell_time(&mut self, session: SessionId, tag: Tag, time: Result<TimeProof, Rejection>) {
        self.sessions.entry(session).and_modify(|it| it.salts -= 1);
        self.respond(session, Response::Time(tag, time));
    }

    pub(crate) fn has_room(&self, session: SessionId) -> bool {
        self.sessions.get(&session).is_some_and(|session| !session.is_full)
    }

    pub(crate) fn send_update(&mut self, id: SessionId, tag: Tag, proof: Proof) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.unconfirmed_bytes += proof.witness.len();
        session.is_full |= session.unconfirmed_bytes >= UNCONFIRMED_BYTES_MAX;
        let is_full = session.is_full;
        self.counters.updates += 1;
        self.respond(id, Response::Update(tag, Ok(proof)));
        if is_full {
            self.outboxes.await_room(id);
        }
    }

    /// Queues a proof of `bytes` that this turn has no time for.
    pub(crate) fn deliver_later(&mut self, delivery: Delivery, bytes: usize) {
        for dropped in self.deliveries.push(delivery, bytes) {
            if let Delivery::Read(session, tag, ..) = dropped {
                self.counters.overloaded += 1;
                self.respond(session, Response::Read(tag, Err(Rejection::Overloaded)));
            }
        }
    }
}
