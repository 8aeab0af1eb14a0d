//! Joins [`tess_ingress::Admission`] to the state, the verifier, the batcher and the clients' connections.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tess_execution::{Executed, Summary};
use tess_ingress::{CheckedCalls, Refusal, TenantTerms};
use tess_protocol::api::Rejection;
use tess_protocol::{CallId, CellId, Height, SignedCall, TenantId, Time};

use crate::ConnectionId;
use crate::job::VerifierTask;
use crate::outbox::Outbox;

/// The times of this many finalized blocks are kept. A longer backlog looks no worse to the controller.
const FINALIZED_MAX: usize = 64;

/// Holds clients' calls from their arrival until the batcher takes them.
pub(crate) struct Admission {
    calls: tess_ingress::Admission<ConnectionId>,
    /// Calls that the batcher has taken, whose connections do not wait for the outcome yet.
    taken: Vec<(CallId, ConnectionId)>,
    /// When each block that waits for execution was finalized.
    finalized: VecDeque<(Height, Time)>,
    congested_cells: BTreeSet<CellId>,
    congested_tenants: BTreeSet<TenantId>,
}

impl Admission {
    pub(crate) fn new(nodes: usize, seed: u64) -> Self {
        Self {
            calls: tess_ingress::Admission::new(nodes, seed),
            taken: Vec::new(),
            finalized: VecDeque::new(),
            congested_cells: BTreeSet::new(),
            congested_tenants: BTreeSet::new(),
        }
    }

    /// Whether a verified call waits for a batch. [`Admission::take`] may still return none, while the subnet is overloaded.
    pub(crate) fn has_calls(&self) -> bool {
        self.calls.has_calls()
    }

    /// Whether signatures are being checked, so that there will be more calls to take in a moment.
    pub(crate) fn is_checking(&self) -> bool {
        self.calls.is_checking()
    }

    /// The calls for the next batch, all with good signatures. The last may pass `bytes_max`, but they fit in a batch.
    pub(crate) fn take(&mut self, now: Time, bytes_max: usize) -> Vec<SignedCall> {
        let calls = self.calls.take(now, bytes_max);
        self.taken.extend(calls.iter().map(|(call, connection)| (call.id(), *connection)));
        calls.into_iter().map(|(call, _)| call).collect()
    }

    /// Counts the calls of a peer's valid batch against their senders.
    pub(crate) fn observe(&mut self, calls: &[SignedCall]) {
        self.calls.observe(calls);
    }

    /// The calls taken since the last time, with the connections that want their outcomes.
    pub(crate) fn drain_taken(&mut self) -> impl Iterator<Item = (CallId, ConnectionId)> {
        self.taken.drain(..)
    }

    pub(crate) fn follow(&mut self, now: Time, summary: &Summary) {
        let terms = |owner| TenantTerms { owner, weight: 0, pass_policy: None };
        let mut tenants: BTreeMap<_, _> =
            summary.tenants.iter().map(|(id, owner)| (*id, terms(*owner))).collect();
        for (id, assured_gas) in &summary.assured_gas {
            tenants.entry(*id).and_modify(|terms| terms.weight = *assured_gas);
        }
        for (id, policy) in &summary.pass_policies {
            tenants.entry(*id).and_modify(|terms| terms.pass_policy = Some(*policy));
        }
        self.calls.follow(now, summary.block.time, tenants);
        self.congested_cells = summary.congested.iter().copied().collect();
        self.congested_tenants = summary.congested_tenants.iter().copied().collect();
    }

    pub(crate) fn finalized(&mut self, now: Time, height: Height) {
        if self.finalized.len() == FINALIZED_MAX {
            self.finalized.pop_front();
        }
        self.finalized.push_back((height, now));
    }

    /// `took` is the time of the execution itself, without the wait for it.
    pub(crate) fn executed(&mut self, now: Time, took: Duration, executed: &Executed) {
        let height = executed.summary.block.height;
        while self.finalized.pop_front_if(|(finalized, _)| *finalized < height).is_some() {}
        let delay = self.finalized.front().map_or(took, |(_, at)| now.since(*at));
        self.calls.executed(now, delay, took, &executed.loads);
    }

    pub(crate) fn waiting_calls(&self) -> usize {
        self.calls.waiting_calls()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.calls.is_overloaded()
    }

    /// Refuses at once what routing would turn away (rule G5), so that it costs the other replicas nothing.
    pub(crate) fn offer(
        &mut self,
        now: Time,
        call: SignedCall,
        pass: Option<&[u8]>,
        from: ConnectionId,
    ) -> Result<(), Rejection> {
        let cell = call.cell();
        // The owner must be able to upgrade the very cells that have run away.
        let tenant_is_congested = self.congested_tenants.contains(&cell.tenant) && !cell.is_manager();
        if self.congested_cells.contains(&cell) || tenant_is_congested {
            return Err(Rejection::Overloaded);
        }
        self.calls.offer(now, call, pass, from)
    }

    pub(crate) fn closed(&mut self, connection: ConnectionId) {
        self.calls.closed(connection);
    }

    pub(crate) fn checked(&mut self, now: Time, checked: CheckedCalls<ConnectionId>) {
        self.calls.finish_check(now, checked);
    }

    /// `next_take` is when the batcher will next take calls, if any wait.
    pub(crate) fn poll(&mut self, now: Time, next_take: Time, out: &mut Outbox) {
        if let Some(check) = self.calls.start_check(now, next_take) {
            out.verifier(VerifierTask::CheckCalls(check));
        }
        for Refusal { connection, call, why } in self.calls.take_refusals(now) {
            out.reject(connection, call, why);
        }
    }

    pub(crate) fn deadline(&self, next_take: Time) -> Time {
        self.calls.next_check(next_take).min(self.calls.next_expiry())
    }
}
