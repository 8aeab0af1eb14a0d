//! Starts a new workspace's target folder from the libraries that another workspace has compiled.
//!
//! Only crates whose source never changes are kept: those of a registry, and the standard library. Cargo still checks each one's
//! compiler, options and features, so what does not fit is compiled again.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use serde_json::Value;

use crate::reproducible::WRAPPER;
use crate::toolchain::{TARGET, cache_dir};
use crate::{lock, run};

/// Where cargo builds for this machine, and for cells.
const PROFILE_FOLDERS: [&str; 2] = ["cell", TARGET];

/// The compiled libraries in the user's cache.
pub(crate) struct Starter {
    cache: PathBuf,
    folder: PathBuf,
}

impl Starter {
    /// `None` if `target_dir` has been built in. The caller holds its lock.
    pub(crate) fn for_new(target_dir: &Path) -> Result<Option<Self>> {
        if PROFILE_FOLDERS.iter().any(|it| target_dir.join(it).exists()) {
            return Ok(None);
        }
        // Cargo does not know what the wrapper adds to the compiler's options.
        let (cache, mut hasher) = (cache_dir()?, DefaultHasher::new());
        WRAPPER.hash(&mut hasher);
        Ok(Some(Self { folder: cache.join(format!("libraries-{:016x}", hasher.finish())), cache }))
    }

    pub(crate) fn copy_to(&self, target_dir: &Path) -> Result<()> {
        let _lock = lock(&self.folder)?;
        let kept = PROFILE_FOLDERS.iter().map(PathBuf::from).filter(|it| self.folder.join(it).exists());
        replace_with_copies(&self.folder, kept.collect(), target_dir)
    }

    /// Keeps the libraries that cargo's `messages` name, if it had to compile any of them.
    pub(crate) fn renew_from(&self, target_dir: &Path, messages: &[Value]) -> Result<()> {
        let never_changes = |message: &&Value| {
            let id = message["package_id"].as_str().unwrap_or_default();
            id.starts_with("registry+")
                || id.strip_prefix("path+file://").is_some_and(|it| Path::new(it).starts_with(&self.cache))
        };
        let messages = Vec::from_iter(messages.iter().filter(never_changes));
        if messages.iter().all(|message| message["fresh"] != false) {
            return Ok(());
        }
        // Each file and folder of one of cargo's units has that unit's hash in its name, and so has the path of its output.
        let outputs =
            String::from_iter(messages.iter().map(|it| format!("{}{}", it["filenames"], it["out_dir"])));
        let mut files = Vec::new();
        for profile in [PathBuf::from("cell"), Path::new(TARGET).join("cell")] {
            for folder in [".fingerprint", "build", "deps"].map(|it| profile.join(it)) {
                for entry in fs::read_dir(target_dir.join(&folder)).into_iter().flatten() {
                    let file = folder.join(entry?.file_name());
                    let hash = file.file_stem().and_then(|it| it.to_str()?.rsplit_once('-')).map(|it| it.1);
                    if hash.is_some_and(|hash| hash.len() == 16 && outputs.contains(hash)) {
                        files.push(file);
                    }
                }
            }
        }
        let _lock = lock(&self.folder)?;
        replace_with_copies(target_dir, files, &self.folder)
    }
}

/// Cargo compares the files' times, so those are copied too. A copy that is cut short is never renamed into place.
fn replace_with_copies(from: &Path, files: Vec<PathBuf>, to: &Path) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let partial = std::path::absolute(to.join("partial"))?;
    _ = fs::remove_dir_all(&partial);
    fs::create_dir_all(partial.join("old"))?;
    run(Command::new("cp").current_dir(from).args(["-a", "--parents"]).args(files).arg(&partial))?;
    for name in PROFILE_FOLDERS.into_iter().filter(|it| partial.join(it).exists()) {
        _ = fs::rename(to.join(name), partial.join("old").join(name));
        fs::rename(partial.join(name), to.join(name))?;
    }
    Ok(fs::remove_dir_all(partial)?)
}
