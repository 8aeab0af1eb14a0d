//! A tenant's pass policy, and the caps on the nonces of callers without a pass. Admission checks the passes.

use tess_protocol::api::Rejection;
use tess_protocol::{PassPolicy, SignedCall, TenantId, keys};

use crate::Traffic;
use crate::layout::{self, Rows};

impl Traffic {
    /// The nonces that guests already have stay counted, because they stay in the state.
    pub fn set_pass_policy(&mut self, tenant: TenantId, policy: Option<PassPolicy>) {
        self.account(tenant).pass_policy = policy;
        match policy {
            Some(policy) => _ = self.state.write(&keys::pass_policy(tenant), &policy),
            None => self.state.delete(&keys::pass_policy(tenant)),
        }
    }

    /// Rule U6. Counts a new nonce against the caps, if the call came without a pass. An error changes nothing.
    pub(crate) fn reserve_guest_nonce(&mut self, call: &SignedCall, bytes: u64) -> Result<(), Rejection> {
        let tenant = call.cell().tenant;
        let is_guest = |owner| !call.has_checked_pass() && call.sender() != owner;
        let Some(account) = self.router.account(tenant).filter(|it| is_guest(it.terms.owner)) else {
            return Ok(());
        };
        // Keys are free and nonces stay for ever, so strangers could otherwise leave the owner no room for a module.
        if account.usage.passless_nonce_bytes + bytes > account.terms.quotas.storage_bytes / 2 {
            return Err(Rejection::TenantFull);
        }
        if let Some(policy) = account.pass_policy {
            let key = layout::guest_nonce_bytes(tenant);
            let used = self.state.read::<u64>(&key).unwrap_or(0) + bytes;
            if used > policy.guest_nonce_bytes {
                return Err(Rejection::PassRequired);
            }
            self.state.write(&key, &used);
        }
        self.usage_mut(tenant).passless_nonce_bytes += bytes;
        Ok(())
    }
}
