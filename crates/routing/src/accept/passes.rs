//! A tenant's pass policy, and the caps on the nonces of callers without a pass. A pass's signature is checked with its batch.
//!
//! **`calls.guests`.** A valid batch carries each call's pass, with the key that signed it. A caller is a
//! *guest* unless it is the owner, or that key is the tenant's issuer and the pass is valid at the block's
//! time.
//!
//! - A tenant that requires passes turns guests away (`PassRequired`, `BadPass`). It turns away either all of
//!   them, or their first calls to a cell once such nonces take `guest_nonce_bytes`.
//! - Guests' nonces may take half of any tenant's storage quota, so that its owner keeps room to deploy. Past
//!   that, each of the n authors gains one place every n seconds of block time, which it may save up for an
//!   hour. Its other calls get `TenantFull`. This *trickle* counts against no quota. Nodes share it between
//!   addresses (`admission.new-keys`), so a flood of keys keeps no newcomer out.

use std::collections::{BTreeMap, BTreeSet};

use tess_protocol::api::Rejection;
use tess_protocol::limits::{NEW_KEY_INTERVAL, NEW_KEYS_SAVED_FOR};
use tess_protocol::{NodeIndex, PassPolicy, SignedCall, TenantId, Time, keys};
use tess_state::State;

use crate::layout::{self, Rows};
use crate::{Account, BlockContext};

/// What one nonce counts for in its tenant's storage.
pub(crate) const NONCE_ROW_BYTES: u64 = 64;

/// A node that put a call in a batch, and how many nodes its subnet has.
#[derive(Clone, Copy)]
pub(crate) struct Author {
    pub(crate) index: NodeIndex,
    pub(crate) nodes: u32,
}

/// Rule `calls.guests`. How far each author has used its part of a tenant's trickle of new keys. If the trickle were common to all,
/// a lying node could take every place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trickles {
    from: Time,
    used_until: BTreeMap<NodeIndex, Time>,
}

impl Trickles {
    /// `None` while the tenant has room for keys without a pass. Keys are free and nonces stay as long as their cells, so without that
    /// cap strangers could leave the owner no room for a module.
    pub fn read(state: &mut State, tenant: TenantId, Account { terms, usage, .. }: &Account) -> Option<Self> {
        let is_past_cap = usage.passless_nonce_bytes + NONCE_ROW_BYTES > terms.quotas.storage_bytes / 2;
        is_past_cap.then(|| Self {
            from: usage.trickle_from,
            used_until: state.read(&keys::trickle(tenant)).unwrap_or_default(),
        })
    }

    /// In block time.
    pub fn used_until(&self, author: NodeIndex) -> Time {
        self.used_until.get(&author).map_or(self.from, |until| self.from.max(*until))
    }
}

impl BlockContext {
    /// The nonces that guests already have stay counted, because they stay in the state.
    pub fn set_pass_policy(&mut self, tenant: TenantId, policy: Option<PassPolicy>) {
        self.account(tenant).pass_policy = policy;
        match policy {
            Some(policy) => _ = self.state.write(&keys::pass_policy(tenant), &policy),
            None => self.state.delete(&keys::pass_policy(tenant)),
        }
    }

    /// Rule `calls.guests`. Whether the call is from neither the owner nor the holder of a current pass from the tenant's issuer.
    /// A manager has no guests, since only the tenant's own keys reach it.
    pub(crate) fn is_guest(&self, account: &Account, call: &SignedCall) -> bool {
        let is_holder = account.pass_policy.as_ref().zip(call.pass()).is_some_and(|(policy, issued)| {
            issued.issuer == policy.issuer && issued.pass.is_valid_at(self.time())
        });
        !is_holder && call.sender() != account.terms.owner && !call.cell().is_manager()
    }

    /// Rule `calls.guests`. A lying node's calls have not been through admission, so a tenant that takes no guests is checked here too.
    pub(crate) fn check_pass(&self, account: &Account, call: &SignedCall) -> Result<(), Rejection> {
        let takes_guests = account.pass_policy.is_none_or(|policy| policy.guest_calls_per_s > 0);
        if takes_guests || !self.is_guest(account, call) { Ok(()) } else { Err(no_room_for_guest(call)) }
    }

    /// A call's id does not cover its pass, so a liar can copy a holder's call without it. Whoever waits for the true copy
    /// must not be told, as if for good, that its pass is wrong. Only the rejections from the `first` on are of these calls.
    pub(crate) fn forget_copies_without_a_pass<'a>(
        &mut self,
        first: usize,
        calls: impl Iterator<Item = &'a SignedCall>,
    ) {
        let is_about_the_pass = |why: &Rejection| matches!(why, Rejection::BadPass | Rejection::PassRequired);
        if !self.acceptance.rejected[first..].iter().any(|(_, why)| is_about_the_pass(why)) {
            return;
        }
        let is_holders = |call: &&SignedCall| {
            self.router.account(call.cell().tenant).is_some_and(|it| !self.is_guest(it, call))
        };
        let of_holders: BTreeSet<_> = calls.filter(is_holders).map(SignedCall::id).collect();
        let rejected = &mut self.acceptance.rejected;
        rejected
            .extract_if(first.., |(call, why)| is_about_the_pass(why) && of_holders.contains(call))
            .for_each(drop);
    }

    /// Rule `calls.guests`. Counts a new nonce against the caps, if the call came without a pass. Returns how many of its bytes count
    /// as the tenant's storage. An error changes nothing.
    pub(crate) fn reserve_guest_nonce(
        &mut self,
        call: &SignedCall,
        author: Author,
    ) -> Result<u64, Rejection> {
        let (tenant, now) = (call.cell().tenant, self.time());
        let Some(account) = self.router.account(tenant).filter(|it| self.is_guest(it, call)) else {
            return Ok(NONCE_ROW_BYTES);
        };
        // A nonce cannot be forgotten, so without a trickle past the cap, one flood would keep newcomers out for ever.
        let mut trickles = Trickles::read(&mut self.state, tenant, account);
        if let Some(trickles) = &mut trickles {
            let until = trickles.used_until(author.index).max(now - NEW_KEYS_SAVED_FOR)
                + NEW_KEY_INTERVAL * author.nodes;
            if until > now {
                return Err(Rejection::TenantFull);
            }
            trickles.used_until.insert(author.index, until);
        }
        let policy = account.pass_policy;
        if let Some(policy) = policy {
            let key = layout::guest_nonce_bytes(tenant);
            let used = self.state.read::<u64>(&key).unwrap_or(0) + NONCE_ROW_BYTES;
            if used > policy.guest_nonce_bytes {
                return Err(no_room_for_guest(call));
            }
            self.state.write(&key, &used);
        }
        self.count_guest_nonce(call.cell(), trickles.is_some(), policy.is_some());
        if let Some(trickles) = trickles {
            self.state.write(&keys::trickle(tenant), &trickles.used_until);
            return Ok(0);
        }
        self.count_passless_bytes(tenant, NONCE_ROW_BYTES);
        Ok(NONCE_ROW_BYTES)
    }

    /// Counts nonces that have fitted within the cap.
    pub(crate) fn count_passless_bytes(&mut self, tenant: TenantId, bytes: u64) {
        let (now, usage) = (self.time(), self.usage_mut(tenant));
        usage.passless_nonce_bytes += bytes;
        // The row tells gateways that the tenant is short of room, so it must go once the quota has been raised.
        if std::mem::replace(&mut usage.trickle_from, now) != now && self.group.is_none() {
            self.state.delete(&keys::trickle(tenant));
        }
    }
}

/// An honest node's call has a pass that is no good only if that has just run out, or the tenant has changed its issuer.
fn no_room_for_guest(call: &SignedCall) -> Rejection {
    if call.pass().is_some() { Rejection::BadPass } else { Rejection::PassRequired }
}
