//! Keeps a command from changing a subnet that runs an older release, which may know only some of its calls.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, ensure};
use tess_client::dispatch::Job;
use tess_client::{Client, ConnectionPool};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Block, Height, PROTOCOL_VERSION, SubnetId, decode};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A subnet that lags serves no reads, and must still take a suspension (rule `admission.operator`). So silence is no refusal.
const PATIENCE: Duration = Duration::from_secs(2);

/// The subnets that have passed the check.
#[derive(Default)]
pub(crate) struct Upgraded(Mutex<BTreeSet<SubnetId>>);

impl Upgraded {
    pub(crate) async fn check(&self, pool: &ConnectionPool, client: &Client, subnet: SubnetId) -> Result<()> {
        if self.0.lock().is_ok_and(|passed| passed.contains(&subnet)) {
            return Ok(());
        }
        check_version(version_of(pool, client, subnet).await?)?;
        _ = self.0.lock().map(|mut passed| passed.insert(subnet));
        Ok(())
    }
}

/// The version of the subnet's last block, or `None` if it serves no read.
pub async fn version_of(pool: &ConnectionPool, client: &Client, subnet: SubnetId) -> Result<Option<u16>> {
    let read = async || {
        let (ranges, (done, answer)) = (vec![KeyRange::only(keys::last_block())], oneshot::channel());
        // Other reads wait for the time call, which an older subnet lacks.
        let (client, done) = (Some(client.clone()), Box::new(|reading| _ = done.send(reading)));
        pool.order(subnet, Job::ReadAtOnce { client, min: Height::GENESIS, ranges, done });
        let reading = answer.await.ok()?.ok()?;
        Some(decode::<Block>(&reading.pages.first()?.entries.first()?.1).ok()?.version)
    };
    let version = timeout(PATIENCE, read()).await.ok().flatten();
    if version.is_none_or(|it| it >= PROTOCOL_VERSION) {
        return Ok(version);
    }
    // That state may be from before the upgrade.
    client.see(subnet, pool.newest_certificate(subnet).await?.header.height);
    Ok(read().await)
}

fn check_version(version: Option<u16>) -> Result<()> {
    let version = version.unwrap_or(PROTOCOL_VERSION);
    ensure!(
        version >= PROTOCOL_VERSION,
        "the subnet runs protocol version {version}, so nothing was sent to it. Use that release's `tess` until the nodes are upgraded"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2172.
    #[test]
    fn only_an_older_subnet_is_refused_a_change() {
        let refusal = check_version(Some(14)).unwrap_err().to_string();

        assert!(refusal.contains("version 14, so nothing was sent"), "{refusal}");
        for version in [None, Some(PROTOCOL_VERSION), Some(PROTOCOL_VERSION + 1)] {
            check_version(version).unwrap();
        }
    }
}
