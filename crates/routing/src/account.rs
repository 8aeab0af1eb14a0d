//! What a tenant may use of this subnet, and what it does use.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{Controls, Tenant};
use tess_protocol::{Height, PassPolicy, Time};

use crate::backlogs::GasEstimate;
use crate::bounds::{
    GAS_MEMORY_BLOCKS, STORAGE_OVERDRAFT_BYTES, STORAGE_OVERDRAFT_DIVISOR, STREAM_BLOCK_BYTES,
};
use crate::quotas::Unanswered;

#[derive(Debug)]
pub struct Account {
    pub terms: Tenant,
    pub pass_policy: Option<PassPolicy>,
    pub controls: Controls,
    pub usage: Usage,
    /// Whether it began this block under [`Account::FULL_STRAIN`].
    pub began_rested: bool,
    /// What it has put in streams in this block.
    streamed_bytes: u64,
}

/// One row, written once by each block that does anything for the tenant.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub cells: u32,
    pub modules: u32,
    pub storage_bytes: u64,
    pub next_timer: Option<Time>,
    /// The cell whose backlog was last given a turn.
    pub last_served: u32,
    /// While it is suspended, the gas that is left for the later steps of its chains (rule G9).
    pub grace_gas: u64,
    /// In all of the tenant's inboxes.
    pub(crate) waiting: u64,
    pub(crate) unanswered: Unanswered,
    /// Stands in for the estimate of a cell that has yet to run.
    pub(crate) message_gas: GasEstimate,
    /// Fades with each block.
    pub(crate) recent_gas: u64,
    /// The costliest recent message. It fades too.
    pub(crate) peak_gas: u64,
    /// The last block that did anything for the tenant.
    pub(crate) active_at: Height,
}

impl Account {
    /// [`Account::strain`] of a tenant that has used exactly its assured gas in every block.
    pub const FULL_STRAIN: u64 = 1 << 20;

    pub(crate) fn new(terms: Tenant, controls: Controls, usage: Usage) -> Self {
        Self { terms, pass_policy: None, controls, usage, began_rested: true, streamed_bytes: 0 }
    }

    /// Rule G9. Whether it is suspended, and has no gas left to finish its chains.
    pub fn runs_nothing(&self) -> bool {
        self.controls.is_suspended && self.usage.grace_gas == 0
    }

    /// Rule G2. The tenant's recent use of gas, as a part of what it is assured.
    pub fn strain(&self) -> u64 {
        self.usage.recent_gas.saturating_mul(Self::FULL_STRAIN) / self.recent_gas_max()
    }

    fn recent_gas_max(&self) -> u64 {
        self.terms.quotas.assured_gas.saturating_mul(GAS_MEMORY_BLOCKS).max(1)
    }

    /// Rule G7. Counts bytes that go into a stream, and returns how many of them are beyond the tenant's part.
    pub(crate) fn stream(&mut self, bytes: u64) -> u64 {
        self.streamed_bytes += bytes;
        match self.terms.quotas.assured_gas {
            BLOCK_GAS_MAX.. => 0,
            assured => {
                self.streamed_bytes.saturating_sub(STREAM_BLOCK_BYTES * assured / BLOCK_GAS_MAX).min(bytes)
            }
        }
    }

    /// Rule Q5. Whether the tenant's storage would be within its quota with `added` bytes more.
    pub fn can_store(&self, added: u64) -> bool {
        self.usage.storage_bytes.saturating_add(added) <= self.terms.quotas.storage_bytes
    }

    /// Rule Q5. The same for a later step, which may overdraw.
    pub fn can_store_later(&self, added: u64) -> bool {
        self.storage_overdraft(added) <= self.storage_overdraft_max()
    }

    /// The second half of the overdraft is kept for the chains that are under way when the first runs out.
    pub(crate) fn can_store_for_new_chain(&self) -> bool {
        self.storage_overdraft(0) <= self.storage_overdraft_max() / 2
    }

    fn storage_overdraft(&self, added: u64) -> u64 {
        self.usage.storage_bytes.saturating_add(added).saturating_sub(self.terms.quotas.storage_bytes)
    }

    fn storage_overdraft_max(&self) -> u64 {
        STORAGE_OVERDRAFT_BYTES + self.terms.quotas.storage_bytes / STORAGE_OVERDRAFT_DIVISOR
    }

    /// Gas that was used beyond the assured share while nobody else wanted it is not held against the tenant.
    /// A single message that overshot it is, since nobody could be asked once it had started.
    pub(crate) fn wake(&mut self, height: Height) {
        let blocks = height.above(self.usage.active_at).min(32 * GAS_MEMORY_BLOCKS);
        let fade = |gas: u64| (0..blocks).fold(gas, |gas, _| gas - gas.div_ceil(GAS_MEMORY_BLOCKS));
        let remembered = self.recent_gas_max().saturating_add(self.usage.peak_gas);
        self.usage.recent_gas = fade(self.usage.recent_gas.min(remembered));
        self.usage.peak_gas = fade(self.usage.peak_gas);
        self.usage.active_at = height;
        self.streamed_bytes = 0;
        self.began_rested = self.strain() < Self::FULL_STRAIN;
    }
}
