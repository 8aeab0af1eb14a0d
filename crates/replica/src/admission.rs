//! The way of a client's call from its arrival until it is taken for a batch.

use std::collections::{BTreeMap, BTreeSet};

use tess_crypto::PublicKey;
use tess_execution::Summary;
use tess_ingress::Strain;
use tess_protocol::api::Rejection;
use tess_protocol::{CallId, CellId, SignedCall, TenantId, Time};

use crate::ConnectionId;
use crate::job::VerifierTask;
use crate::outbox::Outbox;

/// Calls that may wait for their signatures to be checked.
const UNVERIFIED_BYTES_MAX: usize = 4 << 20;

/// Checks the signatures of clients' calls, and queues the good ones until the batcher takes them.
pub(crate) struct Admission {
    unverified: Vec<(SignedCall, ConnectionId)>,
    unverified_bytes: usize,
    /// Whether the verifier has a job of ours.
    verifying: bool,
    queue: tess_ingress::Admission<ConnectionId>,
    /// Calls that the batcher has taken, whose connections do not wait for the outcome yet.
    taken: Vec<(CallId, ConnectionId)>,
    owners: BTreeMap<TenantId, PublicKey>,
    congested_cells: BTreeSet<CellId>,
    congested_tenants: BTreeSet<TenantId>,
    nodes: usize,
}

impl Admission {
    pub(crate) fn new(nodes: usize, seed: u64) -> Self {
        Self {
            unverified: Vec::new(),
            unverified_bytes: 0,
            verifying: false,
            queue: tess_ingress::Admission::new(seed),
            taken: Vec::new(),
            owners: BTreeMap::new(),
            congested_cells: BTreeSet::new(),
            congested_tenants: BTreeSet::new(),
            nodes,
        }
    }

    /// Whether a call waits for a batch.
    pub(crate) fn has_calls(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The calls for the next batch, all with good signatures. Only a call that goes alone may be larger than `bytes_max`.
    pub(crate) fn take(&mut self, now: Time, bytes_max: usize) -> Vec<SignedCall> {
        let calls = self.queue.take(now, bytes_max);
        self.taken.extend(calls.iter().map(|(call, connection)| (call.id(), *connection)));
        calls.into_iter().map(|(call, _)| call).collect()
    }

    /// Counts the calls of a valid batch against their senders, whichever node admitted them.
    pub(crate) fn observe(&mut self, now: Time, calls: &[SignedCall]) {
        self.queue.observe(now, calls);
    }

    /// The calls taken since the last time, with the connections that want their outcomes.
    pub(crate) fn drain_taken(&mut self) -> impl Iterator<Item = (CallId, ConnectionId)> {
        self.taken.drain(..)
    }

    pub(crate) fn follow(&mut self, summary: &Summary) {
        self.owners = summary.tenants.iter().copied().collect();
        for (tenant, assured_gas) in &summary.assured_gas {
            self.queue.assure(*tenant, *assured_gas, self.nodes);
        }
        self.congested_cells = summary.congested.iter().copied().collect();
        self.congested_tenants = summary.congested_tenants.iter().copied().collect();
    }

    pub(crate) fn waiting_calls(&self) -> usize {
        self.queue.len()
    }

    pub(crate) fn review(&mut self, now: Time, strain: Strain) {
        self.queue.review(now, strain);
    }

    /// Refuses at once what routing would turn away, so that it costs the other replicas nothing.
    pub(crate) fn offer(&mut self, call: SignedCall, from: ConnectionId) -> Result<(), Rejection> {
        let cell = call.cell();
        let owner = self.owners.get(&cell.tenant).ok_or(Rejection::UnknownCell(cell))?;
        if cell.is_manager() && call.sender() != *owner {
            return Err(Rejection::NotOwner);
        }
        // The owner must be able to upgrade the very cells that have run away.
        let tenant_is_congested = self.congested_tenants.contains(&cell.tenant) && !cell.is_manager();
        if self.congested_cells.contains(&cell)
            || tenant_is_congested
            || self.unverified_bytes >= UNVERIFIED_BYTES_MAX
        {
            return Err(Rejection::Overloaded);
        }
        self.unverified_bytes += call.bytes().len();
        self.unverified.push((call, from));
        Ok(())
    }

    /// Takes the verifier's answer.
    pub(crate) fn screened(
        &mut self,
        now: Time,
        signed: Vec<(SignedCall, ConnectionId)>,
        forged: Vec<(SignedCall, ConnectionId)>,
        out: &mut Outbox,
    ) {
        self.verifying = false;
        for (call, connection) in forged {
            out.reject(connection, call.id(), Rejection::BadSignature);
        }
        for (call, connection) in signed {
            self.queue.offer(now, call, connection);
        }
    }

    pub(crate) fn poll(&mut self, now: Time, out: &mut Outbox) {
        for (call, connection) in self.queue.shed(now) {
            out.reject(connection, call.id(), Rejection::Overloaded);
        }
        if !self.verifying && !self.unverified.is_empty() {
            (self.verifying, self.unverified_bytes) = (true, 0);
            out.verifier(VerifierTask::Screen(std::mem::take(&mut self.unverified)));
        }
    }
}
