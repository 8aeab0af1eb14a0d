//! **`groups.grant`.** How much of what its tenant has left one group may take.
//!
//! The grants add up to no more than that, so whatever they allow, the quotas would have allowed in any order. A grant refuses
//! nothing: what needs more is left to the block, which has the exact counts.
//!
//! Each group is *granted* an equal part of what is left of five things: storage, guests' nonces, room for
//! replies, the tenant's part of each stream, and calls in flight below the reserve. The last is less one for
//! each waiting call.

use tess_protocol::{SignedCall, SubnetId, TenantId};

use crate::accept::passes::NONCE_ROW_BYTES;
use crate::bounds::TENANT_RESERVE_DIVISOR;
use crate::{Account, BlockContext, Usage};

/// The same for each group. A group's own copy of the tenant's usage begins as `before`.
pub(super) struct Grant {
    pub(super) before: Usage,
    pub(super) groups: u64,
    /// How many of the tenant's calls wait for room. As many places are kept for them.
    pub(super) waiting_calls: u64,
}

/// What a handler that has ended would add to its tenant's usage.
pub struct Claims<Subnets> {
    pub storage_bytes: u64,
    /// Where its sends go. They have been counted by [`BlockContext::occupy`].
    pub sends: Subnets,
    /// Where it forwards to. That has not.
    pub forward: Option<SubnetId>,
}

impl Grant {
    /// The most that a count may come to in one group, if it was `before` and must stay within `limit` in the block.
    fn of(&self, before: u64, limit: u64) -> u64 {
        limit.checked_sub(before).map_or(0, |left| before + left / self.groups)
    }

    fn can_store(&self, Account { usage, terms, .. }: &Account, added: u64) -> bool {
        usage.storage_bytes + added <= self.of(self.before.storage_bytes, terms.quotas.storage_bytes)
    }

    /// Groups stay out of the tenant's reserve (rule `quota.waiting`), where the order of its cells matters.
    fn has_room(&self, Account { usage, terms, .. }: &Account, subnet: SubnetId, added: u64) -> bool {
        let quota = terms.quotas.calls_in_flight;
        let limit = u64::from(quota - quota / TENANT_RESERVE_DIVISOR).saturating_sub(self.waiting_calls);
        usage.in_flight.towards(subnet) + added <= self.of(self.before.in_flight.towards(subnet), limit)
    }
}

impl BlockContext {
    fn grant(&self, tenant: TenantId) -> Option<(&Grant, &Account)> {
        Some((&self.group.as_ref()?.shared.grant, self.router.account(tenant)?))
    }

    /// The whole block needs no grant.
    pub fn is_granted(&self, tenant: TenantId, mut claims: Claims<impl Iterator<Item = SubnetId>>) -> bool {
        self.grant(tenant).is_none_or(|(grant, account)| {
            let has_room = |subnet, added| grant.has_room(account, self.router.destination(subnet), added);
            grant.can_store(account, claims.storage_bytes)
                && claims.sends.all(|subnet| has_room(subnet, 0))
                && claims.forward.is_none_or(|subnet| has_room(subnet, 1))
        })
    }

    /// Whether a group may store the first nonce of this call's client. Under a pass policy, guests' are counted in a common row.
    pub(super) fn is_nonce_granted(&self, call: &SignedCall) -> bool {
        self.grant(call.cell().tenant).is_none_or(|(grant, account)| {
            let is_within_cap = || {
                account.usage.passless_nonce_bytes + NONCE_ROW_BYTES
                    <= grant.of(grant.before.passless_nonce_bytes, account.terms.quotas.storage_bytes / 2)
            };
            grant.can_store(account, NONCE_ROW_BYTES)
                && (!self.is_guest(account, call) || (account.pass_policy.is_none() && is_within_cap()))
        })
    }
}
