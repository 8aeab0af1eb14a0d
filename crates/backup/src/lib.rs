//! Copies a certified state out of a running node, checks it offline, and puts it back.
//!
//! A backup is a folder that holds one checkpoint, and with it the certificate of its root. All three jobs are the
//! same: fetch the state under a certificate, as a node does that catches up, checking each piece against the root.
//! So no source has to be trusted, and a folder that holds an older state is sent only what differs.

mod copy;
mod remote;
mod shelf;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tess_disk::Disk;
use tess_node::{Config, DataFolder};
use tess_protocol::{Certificate, Height, Network, NodeId, NodeIndex, SubnetId};
use tess_replica::PeerMessage;

use crate::copy::{Source, check, copy};
use crate::remote::Remote;
use crate::shelf::Shelf;

pub struct Copied {
    pub certificate: Certificate,
    /// What had to be fetched.
    pub bytes: u64,
    /// Why a later checkpoint of the source, such as one that an interrupted backup began, was passed over.
    pub passed_over: Option<String>,
    /// The first damage that was found in what the folder held. All that was damaged has been fetched again.
    pub mended: Option<String>,
}

/// The subnet of the node with this admin address, once it offers a certified state.
pub fn subnet_of(network: &Network, admin: &str) -> Result<Option<SubnetId>> {
    let offer = Remote::new(admin).newest_offer(&PeerMessage::FetchSnapshots)?;
    offer.map(|offer| Ok(check(network, offer.header.subnet, offer)?.header.subnet)).transpose()
}

/// Asks the node to keep a state of at least this height for [`export`], and returns whether it says that it has one.
pub fn reserve(admin: &str, height: Height) -> Result<bool> {
    let offer = Remote::new(admin).newest_offer(&PeerMessage::KeepSnapshot(height))?;
    Ok(offer.is_some_and(|offer| offer.header.height >= height))
}

/// Makes `folder` a backup of the node with this admin address, or brings it up to date. Until this succeeds, the
/// backup that was there stays whole.
pub fn export(network: &Network, admin: &str, folder: &Path) -> Result<Copied> {
    let mut node = Remote::new(admin);
    let subnet = node.certificate()?.header.subnet;
    // Any node of the subnet may add to it, so it is marked as the first's.
    let folder = DataFolder::open_shared(folder, network.id, NodeId { subnet, index: NodeIndex(0) })?;
    let is_backup = folder.list()?.iter().all(|name| name.starts_with("state-"));
    ensure!(is_backup, "that is a node's own data folder; give the backup an empty one");
    copy(network, subnet, &mut node, Arc::new(folder))
}

/// Reads every byte of the state, by restoring it into `scratch`, an empty folder.
pub fn verify(network: &Network, backup: &Path, scratch: &Path) -> Result<Copied> {
    let (mut backup, owner) = Shelf::open(backup, network)?;
    copy(network, owner.subnet, &mut backup, Arc::new(DataFolder::open(scratch, network.id, owner)?))
}

/// Fills a node's data folder, which must be empty or hold an unfinished restore.
///
/// Only its owner may read a node's identity, so that is the user who will run the node, and who is given the folder.
pub fn restore(config: &Config, backup: &Path) -> Result<Copied> {
    let tess_replica::Config { network, identity, .. } = config.replica()?;
    let (mut backup, _) = Shelf::open(backup, &network)?;
    let folder = Arc::new(DataFolder::open_shared(&config.data, network.id, identity.node)?);
    // The log holds the node's votes, and blocks that no backup has.
    let log = folder.list()?.into_iter().find(|name| !name.starts_with("state-"));
    ensure!(log.is_none(), "{} has been in use; move it aside first", config.data.display());
    let copied = copy(&network, identity.node.subnet, &mut backup, folder.clone());
    // Even after a failure, so that the node can still start there and fetch the state from its peers.
    folder.give_to_owner_of(&config.identity).context("cannot give the data folder to the node's user")?;
    copied.context("nothing usable was restored")
}
