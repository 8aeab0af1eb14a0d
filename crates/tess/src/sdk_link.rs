//! The link by which a new cell's manifest reaches the SDK, so that the manifest names no folder of one machine.

use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use tess_crypto::Hash;
use tess_protocol::encode;

/// It leads to a whole copy of the source, since the SDK's manifests inherit from its root.
pub(crate) const LINK: &str = ".tess-source";

/// Each file's path and contents. There are none unless the program was built in cargo's cache, as by `cargo install --git`.
const BUILT_IN_SOURCE: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/source.rs"));

/// The copy of the source that has this `sdk` folder, or else that of `TESS_SDK`, or else the one that this program was built from.
pub(crate) fn find_source(sdk: Option<PathBuf>) -> Result<PathBuf> {
    let sdk = sdk.or_else(|| env::var_os("TESS_SDK").map(Into::into));
    if sdk.is_none() && !BUILT_IN_SOURCE.is_empty() {
        let data = env::var_os("XDG_DATA_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let data = data
            .or_else(|| Some(env::home_dir()?.join(".local/share")))
            .context("set HOME, for the SDK's copy")?;
        let folder = data.join("tess");
        return unpack(BUILT_IN_SOURCE, &folder)
            .with_context(|| format!("cannot put the SDK in {}", folder.display()));
    }
    let sdk = sdk.unwrap_or_else(|| concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk").into());
    ensure!(
        ["cell", "kit"].iter().all(|part| sdk.join(part).is_dir()),
        "the SDK is not in {}; get a copy of the source, and name its `sdk` folder with TESS_SDK",
        sdk.display()
    );
    Ok(sdk.join("..").canonicalize()?)
}

/// Returns the copy of these files under `folder`. It appears only once it is whole, and is named by its contents, so that the
/// cells of an earlier release keep theirs.
fn unpack(files: &[(&str, &[u8])], folder: &Path) -> Result<PathBuf> {
    let copy = folder.join(format!("source-{}", &Hash::of(&encode(&files)).to_string()[..16]));
    if !copy.exists() {
        fs::create_dir_all(folder)?;
        let draft = tempfile::tempdir_in(folder)?;
        for (name, bytes) in files {
            let path = draft.path().join(name);
            fs::create_dir_all(path.with_file_name(""))?;
            let mut file = fs::File::create(path)?;
            file.write_all(bytes).and_then(|()| file.sync_all())?;
        }
        // Another command may have been quicker.
        fs::rename(&draft, &copy).or_else(|error| if copy.exists() { Ok(()) } else { Err(error) })?;
    }
    Ok(copy.canonicalize()?)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4065.
    #[test]
    fn each_releases_source_gets_a_copy_of_its_own_which_is_made_again_if_it_is_lost() {
        let folder = tempfile::tempdir().unwrap();
        let unpacked = |text: &[u8]| {
            unpack(&[("Cargo.toml", b""), ("sdk/cell/src/lib.rs", text)], folder.path()).unwrap()
        };
        let (first, second) = (unpacked(b"first"), unpacked(b"second"));
        fs::remove_dir_all(&first).unwrap();

        assert_eq!((unpacked(b"first"), unpacked(b"second")), (first.clone(), second.clone()));

        assert_eq!(
            [first, second].map(|it| fs::read_to_string(it.join("sdk/cell/src/lib.rs")).unwrap()),
            ["first", "second"]
        );
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    }
}
