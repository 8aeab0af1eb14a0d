use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::limits::{BLOCK_BYTES_MAX, BLOCK_GAS_MAX};
use tess_protocol::{TenantId, Time};

/// What a subnet carries, at eight blocks a second.
const SUBNET_BYTES_PER_S: f64 = 8.0 * BLOCK_BYTES_MAX as f64;
/// What any call counts for beyond its bytes: its signature, its nonce and its outcome.
const CALL_BYTES: usize = 512;
/// An unused portion is saved up for this long at most.
const BURST: Duration = Duration::from_millis(250);
/// A tenant is alone once no other's call has been seen for this long.
const COMPANY: Duration = Duration::from_secs(1);
/// The least that strain leaves of a portion.
const EASE_MIN: f64 = 1.0 / 8.0;

/// Rule A5. While it has company, a tenant gets the part of ingress that it is assured of a block's gas.
///
/// Gas cannot do this: a call has been checked, spread, logged and routed before it uses any.
pub(crate) struct Portions {
    /// A tenant that is assured a whole block has none.
    of: BTreeMap<TenantId, Portion>,
    /// The last two tenants whose calls were seen, and when. The newer is first.
    callers: [(TenantId, Time); 2],
    /// Falls fast under strain and recovers slowly.
    ease: f64,
}

#[derive(Default)]
struct Portion {
    bytes_per_s: f64,
    /// Below zero after a call that was larger than all that had been saved.
    saved: f64,
    filled_at: Time,
}

impl Portions {
    pub(crate) fn new() -> Self {
        Self { of: BTreeMap::new(), callers: [(TenantId::OPERATOR, Time::default()); 2], ease: 1.0 }
    }

    pub(crate) fn assure(&mut self, tenant: TenantId, assured_gas: u64, nodes: usize) {
        if assured_gas >= BLOCK_GAS_MAX {
            self.of.remove(&tenant);
        } else {
            let share = assured_gas.max(BLOCK_GAS_MAX / 100) as f64 / BLOCK_GAS_MAX as f64;
            self.of.entry(tenant).or_default().bytes_per_s = share * SUBNET_BYTES_PER_S / nodes as f64;
        }
    }

    pub(crate) fn saw(&mut self, now: Time, tenant: TenantId) {
        if self.callers[0].0 != tenant {
            self.callers.swap(0, 1);
        }
        self.callers[0] = (tenant, now);
    }

    pub(crate) fn review(&mut self, strained: bool) {
        self.ease = if strained { self.ease * 0.7 } else { self.ease + 0.02 }.clamp(EASE_MIN, 1.0);
    }

    /// Whether the tenant has anything left. If so, [`Portions::spend`] may overdraw it.
    pub(crate) fn allows(&mut self, now: Time, tenant: TenantId) -> bool {
        let Some(portion) = self.of.get_mut(&tenant) else { return true };
        let rate = portion.bytes_per_s * self.ease;
        let full = rate * BURST.as_secs_f64();
        let has_company = self.callers.iter().any(|(other, at)| *other != tenant && now.since(*at) < COMPANY);
        let earned = rate * now.since(portion.filled_at).as_secs_f64();
        portion.saved = if has_company { full.min(portion.saved + earned) } else { full };
        portion.filled_at = now;
        portion.saved > 0.0
    }

    pub(crate) fn spend(&mut self, tenant: TenantId, call_bytes: usize) {
        self.of.entry(tenant).and_modify(|portion| portion.saved -= (CALL_BYTES + call_bytes) as f64);
    }
}
