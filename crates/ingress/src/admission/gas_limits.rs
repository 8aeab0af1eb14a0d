//! Rule `admission.gas`. Holds a tenant's calls to as many as blocks have gas for.
//!
//! A block turns away the calls that it has no gas for, and is then as quick as any other. So no delay shows that overload.
//! What a call will cost is known only to routing, and admission learns it from the blocks' verdicts on this node's calls.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{TenantId, Time};

/// The nodes together may always admit so many of a tenant's calls for each block. They are cheap to turn away, and
/// whoever sends costly calls must not be able to shut out the tenant's other callers.
const BLOCK_CALLS_MIN: f64 = 750.0;
/// A block that turns calls away leaves at least this part of the limit, since it may only have been unlucky for this node.
const DECREASE: f64 = 0.85;
/// Any other block raises it by this factor.
const INCREASE: f64 = 1.03;
/// How many blocks' worth may be saved up. A block accepts more than it can run.
const SAVED_BLOCKS_MAX: f64 = 1.25;

/// A backlog is made up for over about so many blocks, since a change of the limit takes three to show.
const DRAINING_BLOCKS: f64 = 4.0;

/// What a block did with this node's calls to a tenant for which it had too little gas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortage {
    pub accepted: usize,
    pub turned_away: usize,
}

impl Shortage {
    /// A block accepts calls by what their first steps cost, so their later steps can fill every block though none is turned away.
    /// This one left messages in so many `cells` beside all nodes' `calls`, and some of those that it accepted count as too many.
    pub fn count_backlog(&mut self, cells: usize, calls: u64) {
        let part = (cells as f64 / calls as f64).min(1.0) / DRAINING_BLOCKS;
        let excess = (part * self.accepted as f64).ceil() as usize;
        (self.accepted, self.turned_away) = (self.accepted - excess, self.turned_away + excess);
    }
}

/// A limit for each tenant that has lately been short of gas. Blocks are its clock, so it suits rounds of any length.
pub(super) struct GasLimits {
    calls_min: f64,
    limits: BTreeMap<TenantId, Limit>,
}

struct Limit {
    /// How many calls this node may admit for each block.
    calls: f64,
    credit: f64,
    has_held_back: bool,
    until: Time,
}

impl GasLimits {
    pub(super) fn new(nodes: usize) -> Self {
        Self { calls_min: BLOCK_CALLS_MIN / nodes as f64, limits: BTreeMap::new() }
    }

    pub(super) fn is_limiting(&self) -> bool {
        !self.limits.is_empty()
    }

    /// Takes a block. A limit ends once it has been of no use for a `lifetime`.
    pub(super) fn executed(
        &mut self,
        now: Time,
        lifetime: Duration,
        shortages: &BTreeMap<TenantId, Shortage>,
    ) {
        for (tenant, Shortage { accepted, turned_away }) in shortages {
            let (accepted, sent) = (*accepted as f64, (accepted + turned_away) as f64);
            let new = Limit { calls: accepted, credit: 0.0, has_held_back: true, until: now };
            let limit = self.limits.entry(*tenant).or_insert(new);
            limit.calls = (DECREASE * limit.calls.min(sent)).max(accepted).max(self.calls_min);
            limit.has_held_back = true;
        }
        self.limits.retain(|tenant, limit| {
            if std::mem::take(&mut limit.has_held_back) {
                limit.until = now + lifetime;
            }
            if !shortages.contains_key(tenant) {
                limit.calls *= INCREASE;
            }
            limit.credit = (limit.credit + limit.calls).min(SAVED_BLOCKS_MAX * limit.calls);
            now < limit.until
        });
    }

    /// Whether the tenant may have another call. One is waiting, so if it may not, the limit lasts longer.
    pub(super) fn allows(&mut self, now: Time, tenant: TenantId) -> bool {
        let Some(limit) = self.limits.get_mut(&tenant).filter(|limit| now < limit.until) else { return true };
        limit.has_held_back |= limit.credit <= 0.0;
        limit.credit > 0.0
    }

    pub(super) fn admit(&mut self, tenant: TenantId) {
        self.limits.entry(tenant).and_modify(|limit| limit.credit = (limit.credit - 1.0).max(-1.0));
    }

    /// How many of the tenant's calls this node may admit for so many blocks, if there is a limit.
    pub(super) fn calls_within(&self, tenant: TenantId, blocks: f64) -> Option<usize> {
        self.limits.get(&tenant).map(|limit| (limit.calls * blocks) as usize)
    }
}
