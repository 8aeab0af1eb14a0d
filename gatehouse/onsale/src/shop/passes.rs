//! Passes, which the shop requires wherever it is laid out. A section cannot tell a user's key from a stranger's, so
//! without them new keys could hold every seat.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures_util::future::try_join_all;
use tess_crypto::PublicKey;
use tess_protocol::{Pass, PassPolicy, PassSubject, Time};

use super::Shop;

/// A pass is valid from this long before it is issued, because a subnet's time may be behind the shop's clock.
const BACKDATING: Duration = Duration::from_secs(60);
/// The storefront gets a new pass each time it is loaded.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

impl Shop {
    pub(super) fn pass_policy(&self) -> PassPolicy {
        PassPolicy { issuer: self.issuer.public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 }
    }

    /// For a test in which keys that are no user's must get as far as the shop's cells.
    pub fn let_any_key_call(&self) -> Result<()> {
        crate::runtime()?.block_on(async {
            let pool = self.patient_pool();
            try_join_all(self.network().subnet_ids().map(async |subnet| {
                pool.manager(&self.owner, subnet, self.tenant).set_pass_policy(None).await
            }))
            .await?;
            Ok(())
        })
    }

    /// For a visitor of the open shop.
    pub fn issue_pass(&self, client: PublicKey) -> Result<Pass> {
        let now = Time(UNIX_EPOCH.elapsed()?.as_micros() as u64);
        Ok(self.pass(client, now - BACKDATING, now + LIFETIME))
    }

    pub(super) fn pass(&self, client: PublicKey, valid_from: Time, valid_until: Time) -> Pass {
        let subject = PassSubject { network: self.network().id, tenant: self.tenant, client };
        Pass::issue(&self.issuer, subject, valid_from, valid_until)
    }
}
