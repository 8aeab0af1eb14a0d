//! The link by which a new cell's manifest reaches the SDK, so that the manifest names no folder of one machine.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};

/// It leads to a whole copy of the source, since the SDK's manifests inherit from its root.
pub(crate) const LINK: &str = ".tess-source";

/// The copy of the source that has this `sdk` folder, or else that of `TESS_SDK`, or else the one that this program was built from.
pub(crate) fn find_source(sdk: Option<PathBuf>) -> Result<PathBuf> {
    let sdk = sdk.or_else(|| env::var_os("TESS_SDK").map(Into::into));
    let sdk = sdk.unwrap_or_else(|| concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk").into());
    ensure!(
        ["cell", "kit"].iter().all(|part| sdk.join(part).is_dir()),
        "the SDK is not in {}; get a copy of the source, and name its `sdk` folder with TESS_SDK",
        sdk.display()
    );
    Ok(sdk.join("..").canonicalize()?)
}

pub(crate) fn create(crate_dir: &Path, source: &Path) -> Result<()> {
    let link = crate_dir.join(LINK);
    if link.is_symlink() {
        fs::remove_file(&link)?;
    }
    symlink(source, &link).with_context(|| format!("cannot create {}", link.display()))
}

/// Makes the link again if the manifest of the crate or of its workspace uses it, and it leads nowhere, as in a fresh clone.
pub(crate) fn restore(crate_dir: &Path) -> Result<()> {
    let uses_it =
        |folder: &&Path| tess_node::read_text(folder.join("Cargo.toml")).is_ok_and(|it| it.contains(LINK));
    match crate_dir.canonicalize()?.ancestors().find(uses_it) {
        Some(root) if !root.join(LINK).exists() => create(root, &find_source(None)?),
        _ => Ok(()),
    }
}
