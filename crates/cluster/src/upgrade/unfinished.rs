//! The `tess up` of versions 10 to 13 wrote new data folders into `upgrade.ready/`, and then moved them into place one by one. It may
//! have been killed between two of those moves.

use std::fs;

use anyhow::Result;
use tess_protocol::{NodeId, PROTOCOL_VERSION};

use super::{move_aside, rename_durably};
use crate::Folder;

pub(super) fn finish(folder: &Folder) -> Result<()> {
    let (ready, draft) = (folder.path().join("upgrade.ready"), folder.path().join("upgrade.draft"));
    if !ready.exists() {
        return Ok(());
    }
    let new = |node: NodeId| ready.join(node.to_string());
    // Until one new folder is in place, the older release can still run, so the new ones may lack its last calls.
    if folder.network().nodes().all(|node| new(node).exists() && folder.data(node).exists()) {
        rename_durably(&ready, &draft)?;
        return Ok(fs::remove_dir_all(draft)?);
    }
    for node in folder.network().nodes().filter(|node| new(*node).exists()) {
        let data = folder.data(node);
        if data.exists() {
            move_aside(&data, PROTOCOL_VERSION)?;
        }
        rename_durably(&new(node), &data)?;
    }
    Ok(fs::remove_dir(ready)?)
}
