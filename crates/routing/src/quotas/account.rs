//! What a tenant may use of this subnet, and what it does use.
//!
//! **`quota.release`.** Every 5 s of block time, a tenant whose messages are held gets 100,000,000 of grace
//! gas, or 1 KiB of overdraft, and its cells take turns to run first. So every finite chain is answered
//! unaided, and an endless one gets about a 60th of the subnet's gas. A message that passes the grace by over
//! its own gas limit puts off the next renewal in proportion.
//!
//! With each 64 MiB renewed, renewals come half as often, until the tenant frees as much. They add up to
//! about 420 MiB in a year, and under 1 GiB in a century.
//!
//! **`gas.streams`.** A stream is priced as carrying 512 KiB a block, of which a tenant's part is its
//! `assured_gas` over a block's limit. Its further bytes cost 17 times as much, though this never undoes a
//! handler.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::limits::{BLOCK_GAS_MAX, MESSAGE_GAS_MAX};
use tess_protocol::manager::{Controls, Tenant};
use tess_protocol::pause::Pauses;
use tess_protocol::{Height, PassPolicy, SubnetId, Time};

use crate::accept::gas_estimates::{GasEstimate, MethodEstimates, TENANT_METHODS};
use crate::bounds::{
    ASSURED_GAS_PERIOD, DRAIN_BYTES_MIN, DRAINED_ANSWER_BYTES, GAS_MEMORY_PERIODS, RENEWAL_INTERVAL,
    RENEWED_GRACE_GAS, RENEWED_STORAGE_BYTES, RENEWED_STORAGE_HALVING_BYTES, REPAYMENT_GAS_MIN,
    STORAGE_OVERDRAFT_BYTES, STORAGE_OVERDRAFT_DIVISOR, STREAM_BLOCK_BYTES,
};
use crate::quotas::in_flight::InFlight;

#[derive(Clone, Debug)]
pub struct Account {
    pub terms: Tenant,
    /// With a policy, strangers' keys cannot fill the tenant's storage or use its cells as they like. There is none at
    /// first, because the tenant must then issue a pass to each user, and a call takes 112 bytes and one signature
    /// check more. Set one before opening anything scarce to the public. The gain was not measured, but without one 63
    /// new keys held a section of 500 seats. See journal/admission.md and journal/bugs/bug-46-strangers-hold-seats.md.
    pub pass_policy: Option<PassPolicy>,
    pub controls: Controls,
    /// Rule `import.closed`. Whether it has an import that has not ended.
    pub is_importing: bool,
    pub pauses: Pauses,
    pub usage: Usage,
    /// Whether it began this block under [`Account::FULL_UTILIZATION`].
    pub began_rested: bool,
    /// Its `recent_gas` when this block began.
    earlier_gas: u64,
    /// What it has put in each stream in this block.
    streamed_bytes: BTreeMap<SubnetId, u64>,
}

/// One row, written once by each block that does anything for the tenant.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub cells: u32,
    pub modules: u32,
    pub storage_bytes: u64,
    pub next_timer: Option<Time>,
    /// The cell that last ran a message in its turn among the backlogs (rule `gas.fair`).
    pub last_served: u32,
    /// While it is suspended, the gas that is left for the later steps of its chains (rule `gas.operator`).
    pub grace_gas: u64,
    /// In all of the tenant's inboxes, but for what other tenants have sent.
    pub(crate) waiting: u64,
    pub(crate) in_flight: InFlight,
    /// Of the messages in its own chains. Stands in for the estimate of a cell that has yet to run.
    pub(crate) message_gas: GasEstimate,
    /// Fades with running time.
    pub(crate) recent_gas: u64,
    /// The costliest recent message. It fades too.
    pub(crate) peak_gas: u64,
    /// The last block that did anything for the tenant.
    pub(crate) active_at: Height,
    /// The running time of that block.
    pub(crate) faded_at: Time,
    /// The part of `storage_bytes` that is the nonces of callers who came without a pass.
    pub(crate) passless_nonce_bytes: u64,
    /// The least that it has stored since its quota of storage was last lowered, or 0 if it never was (rule
    /// `quota.storage`). Rule `quota.release` adds to it.
    pub(crate) storage_when_lowered: u64,
    /// The block time of the last new key without a pass that fitted in its storage. The trickle begins there (rule `calls.guests`).
    pub(crate) trickle_from: Time,
    /// The running time at which it will have paid for a message that cost more than a block's gas (rule `gas.debt`).
    pub(crate) in_debt_until: Time,
    /// The block time at which it was last suspended, or given more for its held messages, or until which a message has
    /// overdrawn that (rule `quota.release`).
    pub renewed_at: Time,
    /// Rule `waiting.outage`. The last running time at which a call had waited long while some subnet was in trouble.
    pub(crate) stuck_at: Time,
    /// Rule `quota.release`. The cell that last had the first turn after a renewal.
    pub(crate) last_renewed: u32,
    /// Rule `quota.release`. How much of what it stores past its quota it has been given by renewals.
    pub(crate) renewed_bytes: u64,
    pub(crate) method_gas: MethodEstimates<TENANT_METHODS>,
}

impl Account {
    /// [`Account::utilization`] of a tenant that has used exactly its assured gas for a long time.
    pub const FULL_UTILIZATION: u64 = 1 << 20;

    pub(crate) fn new(terms: Tenant, controls: Controls, usage: Usage) -> Self {
        Self {
            terms,
            pass_policy: None,
            controls,
            is_importing: false,
            pauses: Pauses::default(),
            usage,
            began_rested: true,
            earlier_gas: 0,
            streamed_bytes: BTreeMap::new(),
        }
    }

    /// Rule `gas.operator`. Whether it is suspended, and has no gas left to finish its chains.
    pub fn runs_nothing(&self) -> bool {
        self.controls.is_suspended && self.usage.grace_gas == 0
    }

    /// Rule `gas.fair`. The tenant's recent use of gas, as a part of what it is assured.
    pub fn utilization(&self) -> u64 {
        self.usage.recent_gas.saturating_mul(Self::FULL_UTILIZATION) / self.recent_gas_max()
    }

    fn recent_gas_max(&self) -> u64 {
        self.terms.quotas.assured_gas.saturating_mul(GAS_MEMORY_PERIODS.into()).max(1)
    }

    /// What it has been charged in the last block that did anything for it.
    pub(crate) fn block_gas(&self) -> u64 {
        self.usage.recent_gas - self.earlier_gas
    }

    /// Rule `gas.end-early`. Whether it has used more than it is assured, either lately or in this block alone. Without the second
    /// test, a tenant that had been idle could spend a second's worth in one block, while others waited for its end.
    pub fn is_over_assurance(&self) -> bool {
        self.utilization() >= Self::FULL_UTILIZATION || self.block_gas() >= self.terms.quotas.assured_gas
    }

    /// Rule `gas.debt`. A message is never stopped for the price of the disk, so a tenant pays for a long one afterwards, by
    /// waiting. Otherwise it could hold up every block that began while no other tenant had work.
    pub(crate) fn note_debt(&mut self, message_gas: u64, running: Time) {
        if message_gas > BLOCK_GAS_MAX {
            let repayment = self.terms.quotas.assured_gas.clamp(REPAYMENT_GAS_MIN, BLOCK_GAS_MAX);
            self.usage.in_debt_until =
                self.usage.in_debt_until.max(running) + ASSURED_GAS_PERIOD * (message_gas / repayment) as u32;
        }
    }

    /// Rule `gas.streams`. Counts bytes that go into a stream, and returns how many of them are beyond the tenant's part.
    pub(crate) fn stream(&mut self, to: SubnetId, bytes: u64) -> u64 {
        let streamed = self.streamed_bytes.entry(to).or_default();
        *streamed += bytes;
        let part = self.terms.quotas.assured_gas.saturating_mul(STREAM_BLOCK_BYTES) / BLOCK_GAS_MAX;
        streamed.saturating_sub(part).min(bytes)
    }

    /// Rule `quota.storage`. Whether the tenant's storage would be within its quota with `added` bytes more.
    pub fn can_store(&self, added: u64) -> bool {
        self.usage.storage_bytes.saturating_add(added) <= self.terms.quotas.storage_bytes
    }

    /// Rule `quota.storage`. The same for a call from one of its own cells, which may use the first half of the overdraft.
    pub fn can_overdraw(&self, added: u64) -> bool {
        self.storage_overdraft(added) <= self.storage_overdraft_max() / 2
    }

    /// Rule `quota.held`. Whether its later steps must wait. Those that run are never failed for want of storage.
    pub(crate) fn has_spent_storage_overdraft(&self) -> bool {
        self.storage_overdraft(0) > self.storage_overdraft_max()
    }

    /// Rule `delete.drain`. The storage up to which the answers to a cell that is deleted now may run.
    pub(crate) fn drain_limit(&self, calls_for_others: u64) -> u64 {
        let beyond =
            DRAIN_BYTES_MIN + (self.usage.in_flight.total() + calls_for_others) * DRAINED_ANSWER_BYTES;
        self.overdraft_base().saturating_add(self.storage_overdraft_max() + beyond)
    }

    /// Rule `quota.release`. The block time at which it is next given more, if its steps are held.
    pub(crate) fn next_renewal(&self) -> Time {
        let renewed = if self.has_spent_storage_overdraft() { self.usage.renewed_bytes } else { 0 };
        // It would take millennia to reach this bound.
        let halvings = (renewed / RENEWED_STORAGE_HALVING_BYTES).min(20);
        self.usage.renewed_at + RENEWAL_INTERVAL * (1 << halvings)
    }

    /// Rule `quota.release`. Gives it a little more of whatever its held messages wait for.
    pub(crate) fn renew(&mut self, now: Time) {
        if self.runs_nothing() {
            self.usage.grace_gas = RENEWED_GRACE_GAS;
        }
        if self.has_spent_storage_overdraft() {
            self.usage.storage_when_lowered = self.overdraft_base() + RENEWED_STORAGE_BYTES;
            self.usage.renewed_bytes += RENEWED_STORAGE_BYTES;
        }
        self.usage.renewed_at = now;
    }

    /// Rule `gas.operator`. The price of the disk can take a message far past the grace, and then the next renewal waits in proportion.
    #[inline]
    pub fn use_grace(&mut self, gas: u64, now: Time) {
        let overdrawn = gas.saturating_sub(self.usage.grace_gas);
        self.usage.grace_gas = self.usage.grace_gas.saturating_sub(gas);
        if self.controls.is_suspended && overdrawn > MESSAGE_GAS_MAX {
            let thousandths = u32::try_from(overdrawn / (RENEWED_GRACE_GAS / 1_000)).unwrap_or(u32::MAX);
            self.usage.renewed_at = self.usage.renewed_at.max(now) + RENEWAL_INTERVAL / 1_000 * thousandths;
        }
    }

    /// Rule `quota.storage`. A lower quota stops new work, but leaves the chains that are under way a whole overdraft.
    pub(crate) fn set_terms(&mut self, terms: Tenant) {
        if terms.quotas.storage_bytes < self.terms.quotas.storage_bytes {
            self.usage.storage_when_lowered = self.usage.storage_bytes;
        }
        self.terms = terms;
    }

    /// The second half of the overdraft is kept for the chains that are under way when the first runs out.
    pub(crate) fn can_store_for_new_chain(&self) -> bool {
        self.usage.storage_bytes.saturating_sub(self.terms.quotas.storage_bytes)
            <= self.storage_overdraft_max() / 2
    }

    fn storage_overdraft(&self, added: u64) -> u64 {
        self.usage.storage_bytes.saturating_add(added).saturating_sub(self.overdraft_base())
    }

    fn overdraft_base(&self) -> u64 {
        self.terms.quotas.storage_bytes.max(self.usage.storage_when_lowered)
    }

    fn storage_overdraft_max(&self) -> u64 {
        STORAGE_OVERDRAFT_BYTES + self.terms.quotas.storage_bytes / STORAGE_OVERDRAFT_DIVISOR
    }

    /// Gas that was used beyond the assured share while nobody else wanted it is not held against the tenant.
    /// A single message that overshot it is, since nobody could be asked once it had started.
    ///
    /// Over a time `t`, gas fades to `memory / (memory + t)` of itself. With that factor a steady rate of use comes
    /// to the same utilization however fast blocks come. A slow block counts as one period, because a memory of only
    /// a block or two could not even out messages of different sizes.
    #[cold]
    pub(crate) fn wake(&mut self, height: Height, running: Time) {
        let memory = (ASSURED_GAS_PERIOD * GAS_MEMORY_PERIODS).as_micros();
        let blocks = u128::from(height.above(self.usage.active_at));
        let elapsed =
            running.since(self.usage.faded_at).as_micros().min(blocks * ASSURED_GAS_PERIOD.as_micros());
        let fade = |gas: u64| (u128::from(gas) * memory / (memory + elapsed)) as u64;
        let remembered = self.recent_gas_max().saturating_add(self.usage.peak_gas);
        self.usage.recent_gas = fade(self.usage.recent_gas.min(remembered));
        self.usage.peak_gas = fade(self.usage.peak_gas);
        (self.usage.active_at, self.usage.faded_at) = (height, running);
        self.usage.storage_when_lowered = self.usage.storage_when_lowered.min(self.usage.storage_bytes);
        let past_quota = self.usage.storage_bytes.saturating_sub(self.terms.quotas.storage_bytes);
        self.usage.renewed_bytes = self.usage.renewed_bytes.min(past_quota);
        self.earlier_gas = self.usage.recent_gas;
        self.streamed_bytes.clear();
        self.began_rested = self.utilization() < Self::FULL_UTILIZATION;
    }
}
