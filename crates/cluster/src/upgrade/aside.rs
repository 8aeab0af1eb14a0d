//! Keeps a node's data from before an upgrade, as `data.before-N`. Nothing that was put aside is ever replaced.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use tess_node::DataFolder;
use tess_replica::DiskVersion;

use super::rename_durably;

/// Returns where the data folder is now.
pub(super) fn move_aside(data: &Path, version: u16) -> Result<PathBuf> {
    let aside = free_place(data, version)?;
    rename_durably(data, &aside)?;
    Ok(aside)
}

/// The copy lacks the stop's mark, so after going back to it, the older release must certify a later stop before the next upgrade.
pub(super) fn copy_aside(data: &Path, version: u16) -> Result<()> {
    let draft = data.with_extension("draft");
    let copy = || {
        let _lock = DataFolder::read_only(data)?;
        let files = stamps(data)?;
        // An upgrade that was interrupted may have come this far.
        if places(data, version)
            .take_while(|it| it.exists())
            .any(|it| stamps(&it).is_ok_and(|kept| kept == files))
        {
            return Ok(());
        }
        _ = fs::remove_dir_all(&draft);
        fs::create_dir(&draft)?;
        fs::set_permissions(&draft, data.metadata()?.permissions())?;
        for (name, (_, modified)) in files {
            fs::copy(data.join(&name), draft.join(&name))?;
            let file = File::open(draft.join(name))?;
            file.set_modified(modified)?;
            file.sync_all()?;
        }
        File::open(&draft)?.sync_all()?;
        rename_durably(&draft, &free_place(data, version)?)
    };
    copy().inspect_err(|_| _ = fs::remove_dir_all(&draft)).with_context(|| {
        format!("cannot keep a copy of {} to go back to, so it is not upgraded yet", data.display())
    })
}

/// The size and the date of each file that a copy has.
fn stamps(data: &Path) -> Result<BTreeMap<OsString, (u64, SystemTime)>> {
    let mut stamps = BTreeMap::new();
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name();
        let file = data.join(&name).metadata()?;
        if file.is_file() && !name.to_str().is_some_and(DiskVersion::is_mark_of_stop) {
            stamps.insert(name, (file.len(), file.modified()?));
        }
    }
    Ok(stamps)
}

fn places(data: &Path, version: u16) -> impl Iterator<Item = PathBuf> {
    let endings = [String::new()].into_iter().chain((1..).map(|number| format!(".{number}")));
    endings.map(move |ending| data.with_extension(format!("before-{version}{ending}")))
}

fn free_place(data: &Path, version: u16) -> Result<PathBuf> {
    places(data, version).find(|place| place.symlink_metadata().is_err()).context("no name is free")
}
