//! Keeps a node's data from before an upgrade, as `data.before-N`. That is always the newest copy, since going back to an
//! earlier one would lose calls. Earlier ones get a further number, and none is ever replaced.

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
    let aside = vacate(data, version)?;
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
        if stamps(&place(data, version, "")).is_ok_and(|kept| kept == files) {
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
        rename_durably(&draft, &vacate(data, version)?)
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
        // Rule `start.copied`. The subnets go back to these copies together.
        if file.is_file()
            && name != tess_node::birth::FILE
            && !name.to_str().is_some_and(DiskVersion::is_mark_of_stop)
        {
            stamps.insert(name, (file.len(), file.modified()?));
        }
    }
    Ok(stamps)
}

fn place(data: &Path, version: u16, ending: &str) -> PathBuf {
    data.with_extension(format!("before-{version}{ending}"))
}

/// Returns the place of the newest copy, and gives any that was there the first free number.
fn vacate(data: &Path, version: u16) -> Result<PathBuf> {
    let (newest, is_free) = (place(data, version, ""), |it: &PathBuf| it.symlink_metadata().is_err());
    if !is_free(&newest) {
        let numbered = (1..u32::MAX).map(|number| place(data, version, &format!(".{number}"))).find(is_free);
        rename_durably(&newest, &numbered.context("no name is free")?)?;
    }
    Ok(newest)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4243.
    #[test]
    fn the_copy_to_go_back_to_is_that_of_the_last_upgrade_and_earlier_ones_stay() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        fs::create_dir(&data).unwrap();
        for calls in ["5", "1005", "1005 and more"] {
            fs::write(data.join("log"), calls).unwrap();
            (0..2).for_each(|_| copy_aside(&data, 18).unwrap());
        }

        let kept = ["", ".1", ".2", ".3"].map(|it| fs::read_to_string(place(&data, 18, it).join("log")).ok());

        assert_eq!(
            kept.each_ref().map(Option::as_deref),
            [Some("1005 and more"), Some("5"), Some("1005"), None]
        );
    }
}
