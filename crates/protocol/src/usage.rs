//! Rule `usage.totals`. What each tenant has used of a subnet. It is in the state, so every node gives the same bill, with proof.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::keys::TENANTS;
use crate::manager::Quotas;
use crate::{TenantId, Time};

const USAGE: u8 = 0x20;

/// How many of a tenant's cells [`RecentGas`] names.
pub const BUSIEST_CELLS: usize = 8;
/// A steady use of gas comes to so long a time's worth of [`RecentGas`].
pub const RECENT: Duration = Duration::from_secs(5);

/// One tenant's row. A block rewrites it only if something other than the time has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    /// The block time from which the totals count.
    pub since: Time,
    pub as_of: Time,
    pub totals: Totals,
    pub levels: Levels,
    pub recent: RecentGas,
}

/// These only ever rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub gas: u64,
    pub messages: u64,
    /// Clients' calls that blocks have held, whether they were accepted or not.
    pub calls: u64,
    pub call_bytes: u64,
    /// Storage, summed over each microsecond of block time.
    pub stored_byte_us: u128,
}

/// What it holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Levels {
    pub cells: u32,
    pub modules: u32,
    pub storage_bytes: u64,
    /// Its unanswered calls to the subnet that has most of them.
    pub calls_in_flight: u32,
    /// In its cells' inboxes, apart from what other tenants have sent.
    pub queued_messages: u64,
}

/// Gas that fades with block time.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentGas {
    pub in_all: u64,
    /// By the cell's number, with the most first. A cell counts only in blocks in which it was among its tenant's busiest.
    pub cells: Vec<(u32, u64)>,
}

/// A tenant's statement, with the limits to which its levels are held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TenantUsage {
    pub tenant: TenantId,
    pub statement: Statement,
    pub quotas: Quotas,
    pub modules_max: u32,
}

impl Statement {
    pub fn key(tenant: TenantId) -> [u8; 4] {
        let [high, low] = tenant.0.to_be_bytes();
        [TENANTS, USAGE, high, low]
    }

    pub fn prefix() -> Vec<u8> {
        vec![TENANTS, USAGE]
    }

    /// Brings it up to a later block time, until which nothing has happened.
    pub fn advance_to(&mut self, now: Time) {
        let elapsed = now.since(self.as_of);
        self.as_of = self.as_of.max(now);
        self.totals.stored_byte_us += u128::from(self.levels.storage_bytes) * elapsed.as_micros();
        let kept = RECENT.saturating_sub(elapsed).as_micros();
        let fade = |gas: &mut u64| {
            *gas = (u128::from(*gas) * kept / RECENT.as_micros()) as u64;
            *gas > 0
        };
        fade(&mut self.recent.in_all);
        self.recent.cells.retain_mut(|(_, gas)| fade(gas));
    }
}

impl TenantUsage {
    /// Each quota's name, how much of it is used, and its size.
    pub fn quotas(&self) -> [(&'static str, u64, u64); 4] {
        let (levels, quotas) = (self.statement.levels, self.quotas);
        [
            ("storage_bytes", levels.storage_bytes, quotas.storage_bytes),
            ("cells", levels.cells.into(), quotas.cells.into()),
            ("modules", levels.modules.into(), self.modules_max.into()),
            ("calls_in_flight", levels.calls_in_flight.into(), quotas.calls_in_flight.into()),
        ]
    }
}
