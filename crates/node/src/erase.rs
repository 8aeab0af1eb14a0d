//! Erasing a file of shares.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};

/// Takes the file's name away, and then overwrites its bytes. In the other order, a crash would leave a damaged file.
/// Another hard link is the operator's copy, which may be the only safe one, so a file that has one keeps its bytes.
pub(crate) fn erase(file: &Path, unlink: impl FnOnce() -> io::Result<()>) -> Result<()> {
    let erase = || {
        let metadata = fs::metadata(file)?;
        if metadata.nlink() > 1 {
            return unlink();
        }
        if metadata.permissions().readonly() {
            fs::set_permissions(file, Permissions::from_mode(0o600))?;
        }
        let mut old = File::options().write(true).open(file)?;
        unlink()?;
        // A link may have been made meanwhile.
        if old.metadata()?.nlink() == 0 {
            old.write_all(&vec![0; metadata.len() as usize])?;
        }
        old.sync_all()
    };
    erase().with_context(|| format!("cannot erase the shares in {}", file.display()))
}
