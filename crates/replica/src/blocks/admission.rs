//! Joins [`tess_ingress::Admission`] to the state, the verifier, the batcher and the clients' connections.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tess_execution::{Executed, Summary};
use tess_failpoints::Failpoint;
use tess_ingress::{BlockReport, CallCoordinates, CheckedCalls, Refusal, TenantTerms};
use tess_protocol::api::Rejection;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::time_proof::TimeCall;
use tess_protocol::{Batch, CallId, CellId, Height, NodeIndex, Nonce, SignedCall, TenantId, Time};

use crate::ConnectionId;
use crate::edge::pending_requests::{PendingRequests, SentWith};
use crate::job::VerifierTask;
use crate::outbox::Outbox;

/// The times of this many batches are kept. Only a subnet that has stopped has more on their way.
const SEALED_MAX: usize = 256;
/// Rule `admission.window`. When all nodes keep up, the certificates of so many executed blocks may still be on their way.
const UNCERTIFIED_USUAL: u64 = 2;
/// One more may be while blocks cost less than this. A node that runs in fits would otherwise often find nothing to execute.
const CHEAP_BLOCK: Duration = Duration::from_millis(150);
/// So many time calls may wait for a batch. Older ones have kept their clients waiting for seconds.
const TIME_CALLS_MAX: usize = 32;

/// Rule `admission.pace`. A block is *overfull* if it leaves messages in so many of a tenant's cells. Fewer may only be flooded.
const OVERFULL_CELLS: usize = 64;
/// So many in a row are more than a burst.
const OVERFULL_BLOCKS: u64 = 3;

/// What an executed block took.
pub(crate) struct BlockTimes {
    /// From the making of the block before it until its own, and until now.
    pub(crate) period: Duration,
    pub(crate) span: Duration,
    /// Its execution, on the slowest node that a quorum needs (rule `flow.speed`).
    pub(crate) took: Duration,
    /// To a quorum.
    pub(crate) round_trip: Duration,
}

/// Holds clients' calls from their arrival until the batcher takes them.
pub(crate) struct Admission {
    me: NodeIndex,
    calls: tess_ingress::Admission,
    /// Rule `time.requests`. They are this node's own and few, so they stand in no queue and count against nobody.
    time_calls: VecDeque<SignedCall>,
    /// Calls that the batcher has taken, whose connections do not wait for the outcome yet.
    taken: Vec<(CallId, SentWith, ConnectionId)>,
    /// This node's batches that have not been executed, and when each was sealed.
    sealed: VecDeque<(Arc<Batch>, Time)>,
    /// The executed blocks whose calls are still in flight. Each has the time at which the last of this node's batches in it was sealed.
    uncertified: VecDeque<(Height, Time)>,
    /// [`BlockTimes::period`] of the last block.
    last_period: Duration,
    congested_cells: BTreeSet<CellId>,
    /// The cells that the last block found unable to take calls.
    refusing_cells: BTreeSet<CellId>,
    congested_tenants: BTreeSet<TenantId>,
    /// See [`Summary::paused`].
    paused: BTreeMap<(TenantId, Option<u32>), Time>,
    /// How many of the last blocks with payloads were overfull, without a break.
    overfull_blocks: u64,
}

impl Admission {
    pub(crate) fn new(me: NodeIndex, nodes: usize, seed: u64) -> Self {
        Self {
            me,
            calls: tess_ingress::Admission::new(nodes, seed),
            time_calls: VecDeque::new(),
            taken: Vec::new(),
            sealed: VecDeque::new(),
            uncertified: VecDeque::new(),
            last_period: Duration::ZERO,
            congested_cells: BTreeSet::new(),
            refusing_cells: BTreeSet::new(),
            congested_tenants: BTreeSet::new(),
            paused: BTreeMap::new(),
            overfull_blocks: 0,
        }
    }

    /// Whether a verified call waits for a batch. [`Admission::take`] may still return none, while the subnet is overloaded.
    pub(crate) fn has_calls(&self) -> bool {
        self.calls.has_calls() || !self.time_calls.is_empty()
    }

    pub(crate) fn add_time_call(&mut self, call: SignedCall) {
        if self.time_calls.len() == TIME_CALLS_MAX {
            self.time_calls.pop_front();
        }
        self.time_calls.push_back(call);
    }

    /// Whether signatures are being checked, so that there will be more calls to take in a moment.
    pub(crate) fn is_checking(&self) -> bool {
        self.calls.is_checking()
    }

    /// The calls for the next batch, all with good signatures, and their coordinates. The last may pass `bytes_max`, but they fit in a batch.
    ///
    /// A call that has been executed while it waited is left out (rule `batches.repeats`), and its connection is told the outcome.
    pub(crate) fn take(
        &mut self,
        now: Time,
        bytes_max: usize,
        pending: &PendingRequests,
    ) -> (Vec<SignedCall>, Vec<CallCoordinates>) {
        let taken = self.calls.take(now, bytes_max, |call| pending.knows(call));
        let all = taken.calls.iter().chain(&taken.executed);
        self.taken.extend(all.map(|(call, connection)| (call.id(), SentWith::of(call), *connection)));
        let coordinates =
            [vec![CallCoordinates::default(); self.time_calls.len()], taken.coordinates].concat();
        (
            self.time_calls.drain(..).chain(taken.calls.into_iter().map(|(call, _)| call)).collect(),
            coordinates,
        )
    }

    /// Counts the calls of a peer's valid batch against their senders.
    pub(crate) fn observe(&mut self, calls: &[SignedCall]) {
        let time_calls = calls.iter().take_while(|call| TimeCall::of(call).is_some()).count();
        self.calls.observe(&calls[time_calls..]);
    }

    /// The calls taken since the last time, with the connections that want their outcomes.
    pub(crate) fn drain_taken(&mut self) -> impl Iterator<Item = (CallId, SentWith, ConnectionId)> {
        self.taken.drain(..)
    }

    pub(crate) fn follow(&mut self, now: Time, summary: &Summary) {
        let terms = |owner| TenantTerms {
            owner,
            owner_nonce: Nonce::default(),
            weight: 0,
            pass_policy: None,
            is_suspended: false,
            is_private: false,
            trickle_used_until: None,
        };
        let mut tenants: BTreeMap<_, _> =
            summary.tenants.iter().map(|(id, owner)| (*id, terms(*owner))).collect();
        for (id, assured_gas) in &summary.assured_gas {
            tenants.entry(*id).and_modify(|terms| terms.weight = *assured_gas);
        }
        for (id, nonce) in &summary.owner_nonces {
            tenants.entry(*id).and_modify(|terms| terms.owner_nonce = *nonce);
        }
        for (id, policy) in &summary.pass_policies {
            tenants.entry(*id).and_modify(|terms| terms.pass_policy = Some(*policy));
        }
        for id in &summary.suspended {
            tenants.entry(*id).and_modify(|terms| terms.is_suspended = true);
        }
        for (id, trickles) in &summary.trickles {
            tenants
                .entry(*id)
                .and_modify(|terms| terms.trickle_used_until = Some(trickles.used_until(self.me)));
        }
        // The operator's tenant requires no passes, so strangers could otherwise always have their calls ordered.
        tenants.entry(TenantId::OPERATOR).and_modify(|terms| terms.is_private = !summary.operator_has_cells);
        self.calls.follow(now, summary.block.time, tenants);
        self.calls.set_width(summary.width);
        self.calls.set_signers(&summary.signers);
        self.congested_cells = summary.congested.iter().copied().collect();
        self.congested_tenants = summary.congested_tenants.iter().copied().collect();
        self.paused.clone_from(&summary.paused);
    }

    /// Notes the batch that the last calls taken went into.
    pub(crate) fn sealed(&mut self, now: Time, batch: Arc<Batch>) {
        if self.sealed.len() == SEALED_MAX {
            self.sealed.pop_front();
        }
        self.sealed.push_back((batch, now));
    }

    /// Rule `admission.window`. Batches of over `unacknowledged_bytes_max` wait a round for acknowledgements, which is no queue.
    pub(crate) fn executed(
        &mut self,
        now: Time,
        BlockTimes { period, span, took, round_trip }: BlockTimes,
        unacknowledged_bytes_max: usize,
        certified: Height,
        executed: &Executed,
    ) {
        self.refusing_cells = executed.refusing.iter().copied().collect();
        let payload = &executed.summary.block.payload;
        let excess = if payload.is_empty() { BTreeMap::new() } else { self.excess(executed) };
        let oldest = self.sealed.iter().take_while(|(_, at)| *at == self.sealed[0].1);
        let is_large = oldest.map(|(batch, _)| batch.size()).sum::<usize>() > unacknowledged_bytes_max;
        let acknowledging = std::mem::replace(&mut self.last_period, period) * is_large.into();
        let last = self.sealed.iter().rposition(|(batch, _)| payload.batches.contains(&batch.id()));
        let sealed_at = last.and_then(|last| self.sealed.drain(..=last).next_back()).map(|(_, at)| at);
        self.uncertified.extend(sealed_at.map(|at| (executed.summary.block.height, at)));
        let usual = UNCERTIFIED_USUAL + u64::from(took < CHEAP_BLOCK);
        let ended =
            self.uncertified.iter().take_while(|(height, _)| height.above(certified) <= usual).count();
        let sealed_through = self.uncertified.drain(..ended).next_back().map(|(_, at)| at);
        let loads = executed.loads.clone();
        let report = BlockReport { sealed_through, round_trip, span, acknowledging, took, loads, excess };
        self.calls.executed(now, &report);
    }

    /// Rule `admission.pace`. How many of this node's calls were too many for each tenant's gas. Calls are also turned away while another
    /// subnet is slow, and admitting fewer would not help then. So only a tenant that has used half of a usual block's gas is short of it.
    fn excess(&mut self, executed: &Executed) -> BTreeMap<TenantId, usize> {
        let Executed { summary, rejected, loads, cells_with_backlogs, .. } = executed;
        let payload = &summary.block.payload;
        let heavy =
            || loads.iter().filter(|(_, load)| load.gas >= BLOCK_GAS_MAX / 2).map(|(tenant, _)| *tenant);
        let is_overfull = |tenant: &TenantId| cells_with_backlogs[tenant] >= OVERFULL_CELLS;
        self.overfull_blocks = if heavy().any(|it| is_overfull(&it)) { self.overfull_blocks + 1 } else { 0 };
        let is_behind = |tenant: &TenantId| self.overfull_blocks >= OVERFULL_BLOCKS && is_overfull(tenant);

        let short = heavy().filter(|tenant| !rejected.is_empty() || is_behind(tenant));
        let mut verdicts = BTreeMap::from_iter(short.map(|tenant| (tenant, (0, 0))));
        if verdicts.is_empty() {
            return BTreeMap::new();
        }
        let overloaded = rejected.iter().filter(|(_, why)| *why == Rejection::Overloaded);
        let overloaded = BTreeSet::from_iter(overloaded.map(|(call, _)| *call));
        let own = self.sealed.iter().filter(|(batch, _)| payload.batches.contains(&batch.id()));
        for call in own.flat_map(|(batch, _)| batch.calls()) {
            if let Some((accepted, turned_away)) = verdicts.get_mut(&call.cell().tenant) {
                *(if overloaded.contains(&call.id()) { turned_away } else { accepted }) += 1;
            }
        }
        let excess = verdicts.into_iter().map(|(tenant, (accepted, turned_away))| {
            let cells = if is_behind(&tenant) { cells_with_backlogs[&tenant] } else { 0 };
            (tenant, turned_away + BlockReport::excess_for_backlog(accepted, cells, loads[&tenant].calls))
        });
        excess.filter(|(_, calls)| *calls > 0).collect()
    }

    pub(crate) fn set_period(&mut self, period: Duration) {
        self.calls.set_period(period);
    }

    pub(crate) fn set_hurried(&mut self, is_hurried: bool) {
        self.calls.set_hurried(is_hurried);
    }

    pub(crate) fn set_ceiling(&mut self, gas_per_s: Option<u64>) {
        self.calls.set_ceiling(gas_per_s);
    }

    pub(crate) fn waiting_calls(&self) -> usize {
        self.calls.waiting_calls()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.calls.is_overloaded()
    }

    /// Refuses at once what routing would turn away (rules `gas.congested` and `calls.paused`), so that it costs the other replicas nothing.
    pub(crate) fn offer(
        &mut self,
        now: Time,
        call: SignedCall,
        pass: Option<&[u8]>,
        from: ConnectionId,
    ) -> Result<(), Rejection> {
        let cell = call.cell();
        let is_paused = |number| self.paused.get(&(cell.tenant, number)).is_some_and(|end| now < *end);
        if !cell.is_manager() && (is_paused(None) || is_paused(Some(cell.number))) {
            return Err(Rejection::Paused);
        }
        let ignores_rule_u8 =
            Failpoint::UnboundedAcceptance.is_set() && self.congested_tenants.contains(&cell.tenant);
        if self.congested_cells.contains(&cell) || self.refusing_cells.contains(&cell) || ignores_rule_u8 {
            return Err(Rejection::Overloaded);
        }
        self.calls.offer(now, call, pass, from)
    }

    pub(crate) fn needs_pass(&self, call: &SignedCall) -> bool {
        self.calls.needs_pass(call)
    }

    pub(crate) fn closed(&mut self, connection: ConnectionId) {
        self.calls.closed(connection);
    }

    pub(crate) fn checked(&mut self, now: Time, checked: CheckedCalls) {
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
