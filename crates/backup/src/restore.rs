//! Putting a backup into a node's data folder.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tess_disk::Disk;
use tess_node::{Config, DataFolder, KeyFolder};
use tess_protocol::epoch::EpochChange;
use tess_protocol::{Epoch, Network, NodeId, PROTOCOL_VERSION};
use tess_replica::{DiskVersion, KeyStore};

use crate::copy::{check, copy};
use crate::shelf::Shelf;
use crate::{Copied, epoch_proof};

/// A backup that is of this node's subnet. Nothing has been written yet.
pub struct Restore<'a> {
    config: &'a Config,
    network: Network,
    node: NodeId,
    backup: Shelf,
    epoch: Epoch,
    /// The proof of that epoch in the backup, and that of the newest in the node's key folder.
    proof: Option<EpochChange>,
    known: Option<EpochChange>,
}

impl<'a> Restore<'a> {
    pub fn open(config: &'a Config, backup: &Path) -> Result<Self> {
        let tess_replica::Config { network, identity, .. } = config.replica()?;
        let (keys, node) = (KeyFolder::new(config), identity.node);
        let mut backup = Shelf::open(backup, &network)?;
        check(&network, node.subnet, backup.certificate)?;
        let epoch = backup.epoch()?;
        let proof =
            epoch.as_ref().map(|epoch| epoch_proof::read(&*backup.folder, &network, node.subnet, epoch));
        let epoch = epoch.map_or(Epoch::FIRST, |it| it.epoch);
        let known = keys.changes()?.into_iter().find(|change| change.subnet() == node.subnet);
        // Rule `epoch.skipped`. Heights and dates cannot go back.
        if let Some(later) = known.as_ref().filter(|known| known.config.epoch > epoch) {
            let (state, handover) = (backup.certificate.header, later.certificate.header);
            ensure!(
                state.height < handover.height && state.time < handover.time,
                "the backup is of another chain, which the subnet had left before it entered epoch {} at height {}. This node never \
                 signs for an earlier epoch, so nothing was restored. Use another backup, or the safe copies of this one's time",
                later.config.epoch,
                handover.height
            );
        }
        Ok(Self {
            config,
            network: keys.present(&network)?,
            node,
            backup,
            epoch,
            proof: proof.transpose()?.flatten(),
            known,
        })
    }

    /// Fills the node's data folder, which must be empty or hold a restore on which no node has started. No older release will run on
    /// it, since that could not hear a survivor that has upgraded (rule `start.restored`).
    ///
    /// Only its owner may read a node's identity, so that is the user who will run the node, and who is given the folder.
    pub fn run(mut self) -> Result<Copied> {
        let known = self.known.as_ref().map_or(0, |known| known.config.version);
        let version = PROTOCOL_VERSION.max(self.backup.version()?).max(known);
        let Config { data, identity, .. } = self.config;
        let folder = Arc::new(DataFolder::open_shared(data, self.network.id, self.node)?);
        // The log holds the node's votes, and blocks that no backup has.
        let is_restored = |name: &str| tess_state::is_own_file(name) || DiskVersion::is_mark_of_restore(name);
        if let Some(name) = folder.list()?.into_iter().find(|name| !is_restored(name)) {
            bail!("{} has been in use, and holds `{name}`; move it aside first", data.display());
        }
        let mut fill = || {
            // The marks come first, so that no crash leaves a state without them.
            DiskVersion::mark_restored(&*folder, version)?;
            let is_news = self.known.as_ref().is_none_or(|known| known.config.epoch < self.epoch);
            if let Some(proof) = self.proof.as_ref().filter(|_| is_news) {
                KeyFolder::new(self.config).keep(proof)?;
            }
            copy(&self.network, self.node.subnet, &mut self.backup, folder.clone(), |_, _| Ok(()))
        };
        let copied = fill();
        // Even after a failure, so that the node can still start there and fetch the state from its peers.
        folder.give_to_owner_of(identity).context("cannot give the data folder to the node's user")?;
        copied.context("nothing usable was restored")
    }
}
