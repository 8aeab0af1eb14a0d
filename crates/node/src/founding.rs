//! **`start.founding`.** The file that lets a node begin its subnet's chain, once.
//!
//! Whoever makes a node's identity writes a permit beside it. Using the permit renames it, so no setting, flag or command that is left
//! in place can found the network again, and a copy that is put back is known.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tess_protocol::{Identity, NetworkId, NodeId};

use crate::{Config, DataFolder, KeyFolder, read_network};

/// An operator may keep a copy of the permit with that of the identity, and put both back after a disaster.
const VALID_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FoundingPermit {
    network: NetworkId,
    node: NodeId,
    /// In Unix seconds.
    expires_at: u64,
}

impl FoundingPermit {
    pub const FILE: &str = "founding.json";

    pub fn issue(identity: &Identity) -> Self {
        Self {
            network: identity.network,
            node: identity.node,
            expires_at: unix_seconds() + VALID_FOR.as_secs(),
        }
    }
}

/// Uses the permit of a node that is not running, and that may not remove the file itself.
pub fn found(config: &Config) -> Result<NodeId> {
    // The ceremony of an added subnet knows no settings, so it has left that subnet's keys in the default folder.
    let by_ceremony = KeyFolder::new(&Config::new(&config.network, &config.identity, &config.data));
    KeyFolder::new(config).replace_added_subnets(&by_ceremony.founded(&read_network(&config.network)?)?)?;
    let identity = config.replica()?.identity;
    let folder = DataFolder::open_shared(&config.data, identity.network, identity.node)?;
    let is_founder = use_permit(config, &identity, &folder);
    folder.give_to_owner_of(&config.identity).context("cannot give the data folder to the node's user")?;
    ensure!(
        is_founder?,
        "there is no {} beside {}. It can be used only once, and a node needs none to join a network that runs",
        FoundingPermit::FILE,
        config.identity.display()
    );
    Ok(identity.node)
}

/// Moves the node's permit into its data folder, and returns whether there was one. A crash in between leaves both, and this is
/// then done again before the replica starts.
pub(crate) fn use_permit(config: &Config, identity: &Identity, folder: &DataFolder) -> Result<bool> {
    let file = config.identity.with_file_name(FoundingPermit::FILE);
    let attempt = || {
        let Some(permit) = read_permit(&file)? else { return Ok(false) };
        // Renaming only a link would leave the permit for whatever makes that link again.
        let file = crate::key_folder::follow_links(&file)?;
        let used = file.with_extension("used");
        if read_permit(&used).is_ok_and(|used| used.as_ref() == Some(&permit)) {
            tracing::warn!(
                "{} has been used before, and is ignored; stop whatever puts it back",
                file.display()
            );
            _ = fs::remove_file(&file);
            return Ok(false);
        }
        ensure!((permit.network, permit.node) == (identity.network, identity.node), "it is another node's");
        ensure!(unix_seconds() < permit.expires_at, "it has expired, a week after the keys were made");
        tess_replica::mark_permitted(folder)?;
        if let Err(error) = rename_durably(&file, &used) {
            tess_replica::unmark_founder(folder)?;
            return Err(error).context(
                "it must be removed; stop the node, and run `tess found` as a user who may do that",
            );
        }
        Ok(true)
    };
    attempt().with_context(|| format!("cannot found the network with {}", file.display()))
}

fn read_permit(file: &Path) -> Result<Option<FoundingPermit>> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => Ok(Some(serde_json::from_slice(&text?)?)),
    }
}

fn rename_durably(file: &Path, to: &Path) -> io::Result<()> {
    fs::rename(file, to)?;
    fs::File::open(file.with_file_name("."))?.sync_all()
}

fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
