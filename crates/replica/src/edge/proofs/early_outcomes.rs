//! Rule `hints.shares`. Witnesses of outcomes for the clients that make their own certificates.

use tess_crypto::threshold::Signature;
use tess_protocol::api::{Hint, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Certificate, Header};

use super::prover::Prover;
use super::{ChunkId, Clients, Room};
use crate::ConnectionId;
use crate::workers::{CertifiedVersion, SharedState};

/// The chunks of a block that has just been executed, by connection.
pub(crate) struct EarlyOutcomes {
    pub(crate) header: Header,
    pub(crate) chunks: Vec<(ConnectionId, ChunkId)>,
}

/// The most that one witness shows. What is left out is proved with the certificate, as all the rest is again.
const WITNESS_BYTES_MAX: usize = 128 << 10;

impl EarlyOutcomes {
    /// Does one turn's work at most, and drops the rest.
    pub(super) fn send(self, state: &SharedState, clients: &mut dyn Clients) {
        let unsigned = Certificate { header: self.header, signature: Signature([0; _]) };
        let (Some(version), mut prover) =
            (CertifiedVersion::find(&state.versions, unsigned), Prover::default())
        else {
            return;
        };
        for chunks in self.chunks.chunk_by(|a, b| a.0 == b.0) {
            let connection = chunks[0].0;
            let ranges =
                chunks.iter().map(|(_, it)| KeyRange::only(keys::outcome_chunk(it.height, it.number)));
            if !prover.is_turn_over()
                && clients.room(connection) == Room::Free
                && let Ok(proof) = prover.prove(&version, &Vec::from_iter(ranges), WITNESS_BYTES_MAX)
            {
                clients.respond(connection, Response::Hint(Hint::Outcomes(self.header, proof.witness)));
            }
        }
    }
}
