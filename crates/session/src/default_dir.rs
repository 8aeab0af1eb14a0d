//! Finds the nearest `.tess`. It holds keys, the network file and compiled code, so it must be the user's own.
//!
//! A run opens it once, checks what it has opened, and from then on uses a path that no other user can redirect.

use std::fs::{DirBuilder, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, ffi::OsString};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags, open, readlinkat};
use rustix::process::{getegid, geteuid};

use crate::Settings;

const NAME: &str = ".tess";
const STICKY: u32 = 0o1000;

static OPENED: OnceLock<DefaultDir> = OnceLock::new();

struct DefaultDir {
    /// What the user knows it by.
    name: PathBuf,
    /// Leads to the checked folder, whatever other users do.
    path: PathBuf,
    /// It stays open across `exec`, so that `path` means the same to the nodes of `tess up`.
    descriptor: Option<File>,
}

impl Settings {
    /// Fails if no folder was named and none is found, since another user could make one at any moment.
    pub fn dir(&self) -> Result<PathBuf> {
        self.dir_or(|| {
            anyhow::bail!("there is no network in {NAME}. Start one with `tess up`, or put a network's network.json there")
        })
    }

    /// The same, but it makes a `.tess` here if need be.
    pub fn made_dir(&self) -> Result<PathBuf> {
        self.dir_or(|| match DirBuilder::new().mode(0o755).create(NAME) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(error).context(format!("cannot create {NAME}"))
            }
            _ => Ok(NAME.into()),
        })
    }

    fn dir_or(&self, if_missing: impl FnOnce() -> Result<PathBuf>) -> Result<PathBuf> {
        if let Some(dir) = self.dir.as_ref().or(OPENED.get().map(|it| &it.path)) {
            return Ok(dir.clone());
        }
        let here = env::current_dir().unwrap_or_default();
        let found = here.ancestors().map(|folder| folder.join(NAME)).find(|dir| dir.is_dir());
        let opened = DefaultDir::open(found.map_or_else(if_missing, Ok)?)?;
        Ok(OPENED.get_or_init(|| opened).path.clone())
    }
}

impl DefaultDir {
    fn open(name: PathBuf) -> Result<Self> {
        let unusable = || format!("cannot use {}", name.display());
        let entry =
            File::from(open(&name, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty()).with_context(unusable)?);
        let named = entry.metadata()?;
        let folder = if named.is_symlink() {
            let target = OsString::from_vec(readlinkat(&entry, "", Vec::new())?.into_bytes());
            open(name.with_file_name(target), OFlags::PATH, Mode::empty()).with_context(unusable)?.into()
        } else {
            entry
        };
        let opened = folder.metadata()?;
        ensure!(opened.is_dir(), "{} is not a folder", name.display());
        ensure!(
            is_ours(&named)
                && is_ours(&opened)
                && !others_may_write(&opened)
                && !others_may_rename_in(&name.with_file_name(".").metadata()?),
            "{} belongs to another user, or others may change it. To use it all the same, name it with --dir",
            name.display()
        );
        Ok(match name.canonicalize().ok().filter(|real| is_fixed(real, &opened).unwrap_or(false)) {
            Some(real) => {
                let is_real = std::path::absolute(&name)? == real;
                Self { path: if is_real { name.clone() } else { real }, name, descriptor: None }
            }
            None => Self {
                name,
                path: format!("/proc/self/fd/{}", folder.as_raw_fd()).into(),
                descriptor: Some(folder),
            },
        })
    }
}

/// Puts the folder's name in place of its descriptor's path, in a text that `tess` itself has worded.
pub fn shown(text: impl ToString) -> String {
    match OPENED.get().filter(|it| it.descriptor.is_some()) {
        Some(dir) => text.to_string().replace(&*dir.path.to_string_lossy(), &dir.name.to_string_lossy()),
        None => text.to_string(),
    }
}

/// Whether this path leads to `folder`, and no other user can change that. It is checked from the root down, so that each step
/// is looked up through fixed ones.
fn is_fixed(path: &Path, folder: &Metadata) -> io::Result<bool> {
    for above in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
        let above = above.symlink_metadata()?;
        if !above.is_dir() || !is_ours(&above) || others_may_rename_in(&above) {
            return Ok(false);
        }
    }
    let end = path.symlink_metadata()?;
    Ok((end.dev(), end.ino()) == (folder.dev(), folder.ino()))
}

fn others_may_rename_in(folder: &Metadata) -> bool {
    others_may_write(folder) && folder.mode() & STICKY == 0
}

/// Root can change any of the user's files anyway.
pub(crate) fn is_ours(file: &Metadata) -> bool {
    [0, geteuid().as_raw()].contains(&file.uid())
}

/// Many systems give each user a group of its own, which may write to all that the user makes.
fn others_may_write(folder: &Metadata) -> bool {
    folder.mode() & 0o002 != 0 || (folder.mode() & 0o020 != 0 && folder.gid() != getegid().as_raw())
}
