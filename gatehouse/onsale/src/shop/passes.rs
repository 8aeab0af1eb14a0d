//! Passes, which the open shop requires of its buyers. The on-sale requires none.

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
    /// From now on the shop's cells take calls only from keys that have a pass. Its own users get theirs here.
    pub fn require_passes(&self) -> Result<()> {
        for user in &self.users {
            user.set_pass(self.tenant, self.issue_pass(user.public())?.to_bytes());
        }
        let policy = PassPolicy { issuer: self.issuer.public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
        crate::runtime()?.block_on(async {
            let pool = self.patient_pool();
            try_join_all(self.network().subnet_ids().map(async |subnet| {
                pool.manager(&self.owner, subnet, self.tenant).set_pass_policy(Some(policy)).await
            }))
            .await?;
            Ok(())
        })
    }

    pub fn issue_pass(&self, client: PublicKey) -> Result<Pass> {
        let now = Time(UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let subject = PassSubject { network: self.network().id, tenant: self.tenant, client };
        Ok(Pass::issue(&self.issuer, subject, now - BACKDATING, now + LIFETIME))
    }
}
