//! Adds up the storage that the upgrades of `--all` need, and says which of them may be under way at once.

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use tess_protocol::CellId;
use tess_protocol::manager::UpgradeStorage;

use crate::session::Session;

/// Splits one subnet's upgrades into batches, in order, or fails if they do not all fit in the tenant's quota there.
/// They keep their order if they fit so. A batch may begin once the spare copies of the one before it have been freed.
pub(super) async fn plan(session: &Session, needs: &[(CellId, UpgradeStorage)]) -> Result<Vec<Vec<CellId>>> {
    let Some(&(CellId { subnet, tenant, .. }, _)) = needs.first() else { return Ok(Vec::new()) };
    let mut usages = session.pool.usage(&session.client, subnet).await?.into_iter().map(|it| it.usage);
    let usage = usages.find(|it| it.tenant == tenant).context("the tenant has no statement")?;
    let free = i128::from(usage.quotas.storage_bytes) - i128::from(usage.statement.levels.storage_bytes);
    let needs = &fitting_order(needs, free);
    let shortfall = shortfall(needs, free);
    ensure!(
        shortfall <= 0,
        "nothing was changed: to upgrade all of these cells, the tenant needs {} more storage on subnet {subnet}. \
         Free that much, or ask for a larger quota",
        HumanBytes(shortfall as u64)
    );
    Ok(split(needs, free))
}

/// The first of these that fits: the given order, the best that keeps the last cell last, and the best of all.
fn fitting_order(needs: &[(CellId, UpgradeStorage)], free: i128) -> Vec<(CellId, UpgradeStorage)> {
    let mut needs = needs.to_vec();
    for count in [needs.len() - 1, needs.len()] {
        if shortfall(&needs, free) > 0 {
            // Those that free storage go first, the easiest first. Then go those that need most beyond what they keep.
            needs[..count].sort_by_key(|(_, it)| match i128::from(it.growth_bytes) {
                ..=0 => (false, i128::from(it.peak_bytes())),
                growth => (true, growth - i128::from(it.peak_bytes())),
            });
        }
    }
    needs
}

/// The most that any upgrade lacks, if each begins when those before it have ended.
fn shortfall(needs: &[(CellId, UpgradeStorage)], mut free: i128) -> i128 {
    let mut shortfall = 0;
    for (_, need) in needs {
        // A tenant over its quota may still do whatever does not make it grow.
        if need.peak_bytes() > 0 {
            shortfall = shortfall.max(i128::from(need.peak_bytes()) - free);
        }
        free -= i128::from(need.growth_bytes);
    }
    shortfall
}

/// A batch of several cells takes at most half of the free storage, so that the tenant's calls go on finding room.
fn split(needs: &[(CellId, UpgradeStorage)], mut free: i128) -> Vec<Vec<CellId>> {
    let (mut batches, mut room) = (Vec::<Vec<CellId>>::new(), 0);
    for (cell, need) in needs {
        let peak = i128::from(need.peak_bytes());
        match batches.last_mut() {
            Some(batch) if peak <= room => batch.push(*cell),
            _ => {
                batches.push(vec![*cell]);
                room = free.max(0) / 2;
            }
        }
        room -= peak;
        free -= i128::from(need.growth_bytes);
    }
    batches
}
