//! Copies a certified state out of a running node, checks it offline, and puts it back.
//!
//! A backup is a folder that holds one checkpoint, and with it the certificate of its root. All three jobs are the
//! same: fetch the state under a certificate, as a node does that catches up, checking each piece against the root.
//! So no source has to be trusted, and a folder that holds an older state is sent only what differs.
//!
//! Every name in a backup but `owner.json` begins with `state-`. Up to version 13, any other made it pass for a node's folder.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod copy;
mod epoch_proof;
mod remote;
mod restore;
mod shelf;
mod tip;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tess_disk::Disk;
use tess_node::DataFolder;
use tess_protocol::epoch::EpochChange;
use tess_protocol::{Certificate, Height, Network, NodeId, NodeIndex, PROTOCOL_VERSION, Subnet, SubnetId};
use tess_replica::{DiskVersion, PeerMessage};

pub use crate::copy::UnknownSubnet;
use crate::copy::{Source, check, copy, discard_fetched};
use crate::remote::Remote;
pub use crate::restore::Restore;
use crate::shelf::{Shelf, UNFINISHED};
use crate::tip::{NoSuccessor, Tip};

const PROOF_WAIT: Duration = Duration::from_secs(5);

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
/// backup that was there stays whole. It ends with the checks that [`verify`] and a restore begin with.
pub fn export(network: &Network, admin: &str, path: &Path) -> Result<Copied> {
    check_release(admin)?;
    // A large state has hundreds of segments, which stay open.
    tess_node::raise_open_files();
    let mut node = Remote::new(admin);
    let offer = node.certificate()?;
    let subnet = check(network, offer.header.subnet, offer)?.header.subnet;
    let folder = Arc::new(open_to_refresh(network, subnet, path)?);
    let (held, mut fetched) = (Tip::of_backup(&folder)?, None);
    let faults = network.subnet(subnet).map_or(0, Subnet::faults);
    let fetch_proof =
        |node: &Remote| anyhow::Ok(node.epoch_proof(subnet)?.filter(|proof| proof.is_genuine(network)));
    let keep_proof = |proof: &EpochChange| epoch_proof::keep(&folder, network, proof);
    let (proof, was_unfinished) = (fetch_proof(&node)?, folder.list()?.iter().any(|name| name == UNFINISHED));
    folder.open(UNFINISHED)?;
    let copied = copy(network, subnet, &mut node, folder.clone(), |header, ancestry| {
        held.iter().try_for_each(|held| held.check_leads_to(&header, ancestry, faults))?;
        // It comes before its state, so that a crash leaves no state without its proof.
        proof.iter().try_for_each(keep_proof)?;
        let fetched = fetched.insert(Tip::new(header, Some(ancestry)));
        // A kept tip is never older than its state, so it is replaced first. The first one comes after, and shows that there is a state.
        held.iter().try_for_each(|_| fetched.keep(&folder))
    });
    let is_refused = copied.as_ref().is_err_and(|error| error.is::<NoSuccessor>());
    // No later refresh can use another chain's records, and one may fit where this did not if it has all the room.
    let is_freed =
        (is_refused || copied.as_ref().is_err_and(is_full_disk)).then(|| discard_fetched(folder.clone()));
    // The mark would excuse later damage, and a refusal has torn nothing.
    if !was_unfinished && is_refused && is_freed.is_some_and(|it| it.is_ok()) {
        folder.remove(UNFINISHED)?;
    }
    let copied = copied?;
    fetched.filter(|_| held.is_none()).iter().try_for_each(|first| first.keep(&folder))?;
    folder.remove(UNFINISHED)?;
    let mut backup =
        Shelf::in_folder(folder.clone(), path, network).context("what was written cannot be restored")?;
    // The epoch may have changed during the copy, and a node saves the proof of that a moment after it offers the state.
    let deadline = Instant::now() + PROOF_WAIT;
    loop {
        fetch_proof(&node)?.iter().try_for_each(keep_proof)?;
        match backup.check_epoch_proof(network) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(PROOF_WAIT / 50),
            checked => return checked.map(|()| copied),
        }
    }
}

/// Fails if the node runs an older release, which may be unable to read what this one writes. Only that release can restore its network.
fn check_release(admin: &str) -> Result<()> {
    let version = Remote::new(admin).version()?;
    ensure!(
        version >= PROTOCOL_VERSION,
        "the node runs protocol version {version}, and could not be restored from a backup that this `tess` makes, so nothing was \
         written. Use that release's `tess` until the nodes are upgraded"
    );
    Ok(())
}

fn is_full_disk(error: &anyhow::Error) -> bool {
    let kind = |cause: &(dyn std::error::Error + 'static)| cause.downcast_ref().map(io::Error::kind);
    error
        .chain()
        .filter_map(kind)
        .any(|it| matches!(it, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn open_to_refresh(network: &Network, subnet: SubnetId, path: &Path) -> Result<DataFolder> {
    let is_backup = |folder: &dyn Disk| DiskVersion::find(folder).map(|marks| marks.version().is_none());
    let is_ours = |found: Shelf| {
        found.certificate.header.subnet == subnet && is_backup(&*found.folder).unwrap_or(false)
    };
    let folder = match DataFolder::open_shared(path, network.id, keeper(subnet)) {
        Err(_) if Shelf::open(path, network).is_ok_and(is_ours) => {
            DataFolder::reclaim(path, network.id, keeper(subnet))
        }
        folder => folder,
    }?;
    ensure!(is_backup(&folder)?, "that is a node's own data folder; give the backup an empty one");
    Ok(folder)
}

/// Any node of the subnet may add to a backup, so it is marked as the first's.
fn keeper(subnet: SubnetId) -> NodeId {
    NodeId { subnet, index: NodeIndex(0) }
}

/// Reads every byte of the state, by restoring it into `scratch`, an empty folder.
pub fn verify(network: &Network, backup: &Path, scratch: &Path) -> Result<Copied> {
    let mut backup = Shelf::open(backup, network)?;
    let subnet = backup.certificate.header.subnet;
    backup.check_epoch_proof(network)?;
    copy(
        network,
        subnet,
        &mut backup,
        Arc::new(DataFolder::open(scratch, network.id, keeper(subnet))?),
        |_, _| Ok(()),
    )
}
