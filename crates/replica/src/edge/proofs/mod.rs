//! Everything that a replica proves to clients: outcomes, reads, subscriptions' updates and the time.
//!
//! This is a state machine of its own, so that a shell can run it beside the clients' sockets, away from the threads
//! that vote and execute. It hears from the rest of the replica only through [`Notice`]s.

mod backlog;
mod cold_proofs;
mod early_outcomes;
mod metrics;
mod prover;
mod recent;
mod retained;
mod server;
mod subscriptions;
#[cfg(test)]
mod tests;
mod times;

use std::task::Waker;

use tess_protocol::api::{Request, Response};
use tess_protocol::{Certificate, Height, Time};

pub(crate) use self::early_outcomes::EarlyOutcomes;
pub(crate) use self::metrics::ProofMetrics;
pub(crate) use self::server::ProofServer;
pub(crate) use self::times::AwaitedTree;
use crate::ConnectionId;

/// The part of a replica that makes proofs, as a shell sees it. It takes the same `now` as the [`crate::Core`].
pub trait Proofs: Send {
    fn handle(&mut self, now: Time, input: ProofInput);

    /// Does a bounded amount of work. `waker` is woken when a proof that waited for the disk is ready.
    fn poll(&mut self, now: Time, waker: &Waker, clients: &mut dyn Clients);

    /// When to poll again, if neither an input nor the waker comes sooner.
    fn deadline(&self) -> Time;
}

/// What a shell tells [`Proofs`].
pub enum ProofInput {
    /// One for which [`needs_proof`] holds.
    Request(ConnectionId, Request),
    /// A connection that was [`Room::Full`] may have room again.
    Drained(ConnectionId),
    Closed(ConnectionId),
    Notice(Notice),
}

/// What the core tells [`Proofs`].
pub struct Notice {
    pub(crate) progress: Progress,
    /// Chunks to prove, all at or below the certificate's height.
    pub(crate) outcomes: Vec<(ConnectionId, ChunkId)>,
    pub(crate) trees: Vec<AwaitedTree>,
    pub(crate) early: Option<EarlyOutcomes>,
}

/// How far the replica has come, and so what it may answer.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Progress {
    pub(crate) certificate: Option<Certificate>,
    /// Rule `serve.current`. Reads are served only until then, so they stop even if the core's thread does.
    pub(crate) serving_until: Time,
    /// Rule `reads.fresh`. From then on the state is over 5 s old, and is shown only to readers who allow that.
    pub(crate) fresh_until: Time,
    /// Rule `admission.operator`. Whether the operator's nonce may be read after both.
    pub(crate) serves_operator: bool,
    /// Rule `epoch.leavers`. Such a replica still proves who the members were at its last height.
    pub(crate) has_no_seat: bool,
}

/// Names an outcome chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkId {
    pub(crate) height: Height,
    pub(crate) number: u32,
}

/// The connections that proofs are sent to.
pub trait Clients {
    fn room(&mut self, connection: ConnectionId) -> Room;

    fn respond(&mut self, connection: ConnectionId, response: Response);

    /// Ends a connection, which is the only way to tell its client that an outcome will not come.
    fn close(&mut self, connection: ConnectionId, reason: &str);
}

/// Whether a proof for a connection is worth making now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Free,
    /// It has not read what it was sent. [`ProofInput::Drained`] or [`ProofInput::Closed`] will follow.
    Full,
    Closed,
}

/// Whether a request is for [`Proofs`], and not for the core.
pub fn needs_proof(request: &Request) -> bool {
    matches!(
        request,
        Request::Read(..)
            | Request::Query(..)
            | Request::QueryFor(..)
            | Request::Subscribe(..)
            | Request::Unsubscribe(_)
    )
}
