//! A backup at rest.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tess_disk::{Disk, Log};
use tess_node::DataFolder;
use tess_protocol::epoch::EpochConfig;
use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::{Block, Certificate, Network, PROTOCOL_VERSION, decode, keys};
use tess_replica::DiskVersion;
use tess_state::{SnapshotRequest, SnapshotResponse, State};

use crate::copy::{MEMORY_BUDGET_BYTES, Source, check};
use crate::epoch_proof;

/// An empty file, which is in a backup from the start of a refresh until that has succeeded or been refused.
pub(crate) const UNFINISHED: &str = "state-refresh-unfinished";
pub(crate) const MANIFEST_PREFIX: &str = "state-manifest-";

pub(crate) struct Shelf {
    pub(crate) folder: Arc<DataFolder>,
    state: State,
    /// It is genuine, and so it, not `owner.json`, says whose backup this is.
    pub(crate) certificate: Certificate,
}

impl Shelf {
    pub(crate) fn open(path: &Path, network: &Network) -> Result<Self> {
        tess_node::raise_open_files();
        Self::in_folder(Arc::new(DataFolder::read_only(path)?), path, network)
    }

    /// `folder` is at `path`.
    pub(crate) fn in_folder(folder: Arc<DataFolder>, path: &Path, network: &Network) -> Result<Self> {
        // Version 1 has no other way to a later one.
        ensure!(
            !Log::exists(&*folder)? || DiskVersion::find(&*folder)?.version() == Some(1),
            "{} is a node's own data folder, and its checkpoint lacks the calls in its log. Start that node and back it up, \
             or copy the folder as under \"Two chains\" in docs/operate/repairs.md",
            path.display()
        );
        let (state, saved) = State::open(folder.clone(), MEMORY_BUDGET_BYTES)?;
        // What cannot be read may be the newest backup, and may be readable at the next try.
        if let Some(unread) = state.unread_at_open().first() {
            bail!("the backup is damaged, unless another try reads it: {unread}");
        }
        let saved = saved.with_context(|| match state.damage_at_open().first() {
            Some(damage) => format!("the backup is damaged: {damage}"),
            None => format!("{} holds no finished backup, or has lost its manifest", path.display()),
        })?;
        let is_interrupted = was_interrupted(&folder)?;
        let torn = state.damage_at_open().into_iter().find(|_| !is_interrupted);
        if let Some(damage) = torn.or(lost_refresh(&folder)?) {
            bail!(
                "the backup is damaged: {damage}. Refresh it. It also holds the state of height {}, which may be an earlier \
                 one: to use that, create the empty file {}",
                saved.version,
                path.join(UNFINISHED).display()
            );
        }
        let certificate: Certificate = decode(&saved.note)?;
        if let Err(error) = check(network, certificate.header.subnet, certificate) {
            folder.owner(network.id)?;
            return Err(error);
        }
        let is_certified = state.version(saved.version)?.root() == certificate.header.root;
        ensure!(is_certified, "the backup is damaged: its state is not the certified one");
        Ok(Self { folder, state, certificate })
    }

    /// The epoch that the state is in, unless that is the first.
    pub(crate) fn epoch(&mut self) -> Result<Option<EpochConfig>> {
        Ok(self.row(&EpochConfig::KEY)?.as_deref().map(decode).transpose()?)
    }

    /// Fails unless the backup has the proof of its state's epoch, or needs none.
    pub(crate) fn check_epoch_proof(&mut self, network: &Network) -> Result<()> {
        let (subnet, Some(epoch)) = (self.certificate.header.subnet, self.epoch()?) else { return Ok(()) };
        let proof = epoch_proof::read(&*self.folder, network, subnet, &epoch)?;
        ensure!(
            proof.is_some() || self.version()? < epoch_proof::KEPT_SINCE_VERSION,
            epoch_proof::trouble(subnet, epoch.epoch, "missing")
        );
        Ok(())
    }

    /// The oldest protocol version that may go on from this state.
    pub(crate) fn version(&mut self) -> Result<u16> {
        // The blocks of versions 1 and 2 have another layout, and those releases know nothing of a restored folder's marks.
        let block = self.row(&keys::last_block())?.and_then(|row| decode::<Block>(&row).ok());
        let written_by = block.map_or(PROTOCOL_VERSION, |block| block.version);
        Ok(self.epoch()?.map_or(written_by, |epoch| epoch.version.max(written_by)))
    }

    fn row(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let row = self.state.get(key).map(<[u8]>::to_vec);
        self.state.health().context("the backup is damaged")?;
        Ok(row)
    }
}

/// Whether a torn manifest may lie beside the last whole one. Older releases left no mark, but a kill left their manifest empty.
pub(crate) fn was_interrupted(folder: &DataFolder) -> Result<bool> {
    let is_empty = |name| folder.open(name).and_then(|file| file.size()).is_ok_and(|size| size == 0);
    let names = folder.list()?;
    Ok(names.iter().any(|name| name == UNFINISHED || name.starts_with(MANIFEST_PREFIX) && is_empty(name)))
}

/// The sign that a refresh has lost its manifest. Up to version 13, a refresh left the earlier manifest, which would then pass for it.
pub(crate) fn lost_refresh(folder: &DataFolder) -> Result<Option<String>> {
    // A node of version 1 may have been stopped within a checkpoint.
    if Log::exists(folder)? || folder.list()?.iter().any(|name| name == UNFINISHED) {
        return Ok(None);
    }
    Ok(tess_state::segment_past_manifest(folder)?
        .map(|name| format!("{name} has bytes whose manifest is lost")))
}

/// `None` if there is no such file.
pub(crate) fn read_small_file(folder: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    if !folder.list()?.iter().any(|it| it == name) {
        return Ok(None);
    }
    let file = folder.open(name)?;
    let mut bytes = vec![0; usize::try_from(file.size()?)?.min(FRAME_BYTES_MAX)];
    file.read_at(0, &mut bytes).with_context(|| format!("cannot read the backup's {name}"))?;
    Ok(Some(bytes))
}

impl Source for Shelf {
    fn certificate(&mut self) -> Result<Certificate> {
        Ok(self.certificate)
    }

    fn serve(&mut self, request: SnapshotRequest) -> Result<SnapshotResponse> {
        let response = self.state.serve(&request);
        self.state.health().context("the backup is damaged")?;
        Ok(response)
    }

    fn passed_over(&self) -> Option<String> {
        self.state.damage_at_open().first().cloned()
    }
}
