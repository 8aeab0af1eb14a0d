//! A node's secrets, and the proofs of the newest epochs that it knows. They lie outside the data folder, which may be wiped,
//! rewound or copied.
//!
//! ```text
//! identity.json        an [`IdentityFile`]
//! keys/shares-7-*.json the [`EpochShares`] from the ceremony for epoch 7
//! ```

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tess_crypto::SecretKey;
use tess_crypto::threshold::SecretShare;
use tess_protocol::epoch::EpochShares;
use tess_protocol::{Epoch, Identity, NetworkId, NodeId, Subnet};

use crate::{Config, read_text};

const SHARES_PREFIX: &str = "shares-";

/// Who a node is, for life. A founder's file also has its shares for the first epoch, until it has erased them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdentityFile {
    pub network: NetworkId,
    pub node: NodeId,
    pub voting: SecretKey,
    pub link: SecretKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub beacon: Option<SecretShare>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certifying: Option<SecretShare>,
}

/// Reads and writes those files. A ceremony may use it while the node runs.
#[derive(Clone, Debug)]
pub struct KeyFolder {
    identity: PathBuf,
    folder: PathBuf,
    data: PathBuf,
}

impl KeyFolder {
    pub fn new(config: &Config) -> Self {
        let folder = config.keys.clone().unwrap_or_else(|| config.identity.with_file_name("keys"));
        Self { identity: config.identity.clone(), folder, data: config.data.clone() }
    }

    pub fn identity_file(&self) -> Result<IdentityFile> {
        self.read_secret(&self.identity)
            .with_context(|| format!("cannot use the identity {}", self.identity.display()))
    }

    /// The results of the ceremonies that this node has taken part in and has not erased, oldest first.
    pub fn shares(&self) -> Result<Vec<EpochShares>> {
        let read =
            |file: PathBuf| self.read_secret(&file).with_context(|| format!("cannot use {}", file.display()));
        let mut shares: Vec<EpochShares> =
            self.files(SHARES_PREFIX)?.into_iter().map(read).collect::<Result<_>>()?;
        shares.sort_by_key(|shares| shares.epoch);
        Ok(shares)
    }

    /// This node's secrets for `subnet`, if it is a member and has them.
    pub fn identity_in(&self, subnet: &Subnet) -> Result<Option<Identity>> {
        let IdentityFile { network, node, voting, link, beacon, certifying } = self.identity_file()?;
        let reshared = self.shares()?.into_iter().map(|shares| (shares.beacon, shares.certifying));
        let mut identities = reshared.chain(beacon.zip(certifying)).map(|(beacon, certifying)| Identity {
            network,
            node,
            epoch: subnet.epoch,
            voting: voting.clone(),
            link: link.clone(),
            beacon,
            certifying,
        });
        Ok(identities.find(|identity| identity.is_of(subnet)))
    }

    /// Returns once they are durable. Those of an earlier try for the same epoch are kept, since its result may yet be activated.
    pub fn save_shares(&self, shares: &EpochShares) -> Result<()> {
        self.write(&Self::name_of(shares.epoch, &shares.certifying), &serde_json::to_vec_pretty(shares)?)
    }

    fn name_of(epoch: Epoch, share: &SecretShare) -> String {
        format!("{SHARES_PREFIX}{epoch}-{:.8}.json", tess_crypto::Hash::of(&share.public().0).to_string())
    }

    fn files(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let entries =
            entries.with_context(|| format!("cannot read the key folder {}", self.folder.display()))?;
        let named = entries.iter().filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        Ok(named.map(fs::DirEntry::path).collect())
    }

    fn read_secret<T: DeserializeOwned>(&self, file: &Path) -> Result<T> {
        let file = file.canonicalize()?;
        let shared = fs::metadata(&file)?.permissions().mode() & 0o077 != 0;
        ensure!(!shared, "other users can reach it; run `chmod 600 {}`", file.display());
        self.check_apart_from_data(&file)?;
        // The parser's own message might quote a key.
        serde_json::from_str(&read_text(file)?)
            .map_err(|error| anyhow!("it is damaged at line {}, column {}", error.line(), error.column()))
    }

    fn check_apart_from_data(&self, path: &Path) -> Result<()> {
        let among_data = self.data.canonicalize().is_ok_and(|data| path.starts_with(data));
        ensure!(!among_data, "it is in the data folder, which may be wiped or copied; move it out");
        Ok(())
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let write = || {
            if !self.folder.exists() {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
                self.give_to_node(&File::open(&self.folder)?)?;
                File::open(self.folder.join(".."))?.sync_all()?;
            }
            self.check_apart_from_data(&self.folder.canonicalize()?)?;
            anyhow::Ok(self.replace(&self.folder.join(name), bytes)?)
        };
        write().with_context(|| format!("cannot write to the key folder {}", self.folder.display()))
    }

    /// A crash leaves the old file or the new one.
    fn replace(&self, file: &Path, bytes: &[u8]) -> io::Result<()> {
        let draft = file.with_file_name(format!(".{}", file.file_name().unwrap_or_default().display()));
        _ = fs::remove_file(&draft);
        let mut written = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        self.give_to_node(&written)?;
        written.write_all(bytes)?;
        written.sync_all()?;
        fs::rename(draft, file)?;
        File::open(file.with_file_name("."))?.sync_all()
    }

    /// Root may run a ceremony for the node, whose user is the owner of its identity.
    fn give_to_node(&self, file: &File) -> io::Result<()> {
        if !rustix::process::geteuid().is_root() {
            return Ok(());
        }
        let owner = fs::metadata(&self.identity)?;
        fchown(file, Some(owner.uid()), Some(owner.gid()))
    }
}
