//! **`admission.new-keys`.** Shares this node's places for new keys between addresses, for tenants whose storage takes only
//! a trickle of them.
//!
//! The places come too slowly for calls to queue for them. So an address may take one only while more are saved up than
//! it has lately taken. One that wants them all still gets them as they come, but leaves some for whoever has had fewer.
//!
//! While a tenant takes only a trickle of new keys (`calls.guests`), a node takes a guest's call with nonce 0
//! only if it has more places saved up than the call's address has taken in the last two minutes. A gateway
//! passes on four such calls from one address in two minutes, unless the tenant requires passes or the calls
//! are its owner's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_fair::Origin;
use tess_protocol::limits::{NEW_KEY_INTERVAL, NEW_KEYS_SAVED_FOR};
use tess_protocol::{TenantId, Time};

/// A place counts against its address for this long.
const MEMORY: Duration = Duration::from_secs(120);
/// The block that takes a call may bear a time that is a little behind this node's reckoning.
const CLOCK_SLACK: Duration = Duration::from_millis(500);

/// All times are block times. The trickle bounds the size of the record.
pub(super) struct NewKeys {
    /// This node gains a place so often.
    interval: Duration,
    /// The time up to which its places have been used, by the state or by calls that are on their way.
    used_until: BTreeMap<TenantId, Time>,
    taken: BTreeMap<(TenantId, Origin), u32>,
    expiries: VecDeque<(Time, (TenantId, Origin))>,
}

impl NewKeys {
    pub(super) fn new(nodes: usize) -> Self {
        let (used_until, taken, expiries) = Default::default();
        Self { interval: NEW_KEY_INTERVAL * nodes as u32, used_until, taken, expiries }
    }

    /// Takes the tenants that are short of places, with what the state says of this node's.
    pub(super) fn follow(&mut self, tenants: impl Iterator<Item = (TenantId, Time)>) {
        let known = |id| self.used_until.get(&id).copied().unwrap_or_default();
        self.used_until = tenants.map(|(id, until)| (id, until.max(known(id)))).collect();
    }

    pub(super) fn allows(&mut self, time: Time, tenant: TenantId, origin: Origin) -> bool {
        while let Some((_, holder)) = self.expiries.pop_front_if(|(until, _)| *until <= time) {
            if let Some(taken @ 2..) = self.taken.remove(&holder) {
                self.taken.insert(holder, taken - 1);
            }
        }
        self.used_until.get(&tenant).is_none_or(|until| {
            let saved = (time - CLOCK_SLACK).since(*until).min(NEW_KEYS_SAVED_FOR);
            saved >= self.interval * (1 + self.taken.get(&(tenant, origin)).unwrap_or(&0))
        })
    }

    pub(super) fn take(&mut self, time: Time, tenant: TenantId, origin: Origin) {
        let Some(until) = self.used_until.get_mut(&tenant) else { return };
        *until = (*until).max(time - NEW_KEYS_SAVED_FOR) + self.interval;
        *self.taken.entry((tenant, origin)).or_default() += 1;
        self.expiries.push_back((time + MEMORY, (tenant, origin)));
    }
}
