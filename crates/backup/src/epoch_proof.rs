//! The proof of the epoch that a backup's state is in, which is kept beside it.
//!
//! Other subnets believe an epoch's keys only on that proof. The nodes keep it in their key folders, but the safe copies of those may
//! have been made before the handover.

use anyhow::{Context, Result};
use tess_disk::Disk;
use tess_node::DataFolder;
use tess_protocol::epoch::{EpochChange, EpochConfig};
use tess_protocol::{Epoch, Network, SubnetId, decode, encode};

use crate::shelf::read_small_file;

/// Older releases kept no proof in a backup.
pub(crate) const KEPT_SINCE_VERSION: u16 = 14;

/// Each epoch has a file of its own, so that an interrupted refresh leaves the last backup's.
fn file_name(epoch: Epoch) -> String {
    format!("state-epoch-proof-{epoch}")
}

/// There is none if an older release made the backup, or if its source had none.
pub(crate) fn read(
    backup: &dyn Disk,
    network: &Network,
    subnet: SubnetId,
    epoch: &EpochConfig,
) -> Result<Option<EpochChange>> {
    let name = file_name(epoch.epoch);
    let Some(bytes) = read_small_file(backup, &name)? else { return Ok(None) };
    let change = decode::<EpochChange>(&bytes).ok();
    let change = change.filter(|it| it.subnet() == subnet && it.config == *epoch && it.is_genuine(network));
    change.map(Some).with_context(|| trouble(subnet, epoch.epoch, "damaged"))
}

pub(crate) fn trouble(subnet: SubnetId, epoch: Epoch, what: &str) -> String {
    format!(
        "the backup's {} is {what}. Refresh the backup from a node that has that proof, or put a node's keys/epoch-of-{subnet} in that \
         file's place. Without the file, the subnet can be restored, but other subnets may not hear it until it renews its shares",
        file_name(epoch)
    )
}

pub(crate) fn keep(backup: &DataFolder, network: &Network, change: &EpochChange) -> Result<()> {
    if !read(backup, network, change.subnet(), &change.config).is_ok_and(|kept| kept.is_some()) {
        backup.write_whole(&file_name(change.config.epoch), &encode(change))?;
    }
    Ok(())
}
