//! Makes one source, lock file and compiler release give one module on any machine.
//!
//! Cargo's `trim-paths` is not stable, and would leave the folders in the symbols' hashes. So a script wraps the compiler.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::run;

pub(crate) const WRAPPER: &str = include_str!("rustc-wrapper.sh");

/// The caller holds the lock on `target_dir`.
pub(crate) fn wrap_compiler(cargo: &mut Command, crate_dir: &Path, target_dir: &Path) -> Result<()> {
    let file = target_dir.join("rustc-wrapper.sh");
    if fs::read(&file).ok().is_none_or(|it| it != WRAPPER.as_bytes()) {
        // Cargo would take what was compiled without this script for fresh.
        _ = fs::remove_dir_all(target_dir.join(crate::toolchain::TARGET));
        fs::write(&file, WRAPPER).with_context(|| format!("could not write {}", file.display()))?;
    }
    fs::set_permissions(&file, Permissions::from_mode(0o755))?;

    // A compiler that has the standard library's source names that copy, and any other names the commit.
    let ask = |question| run(Command::new("rustc").current_dir(crate_dir).arg(question));
    let (root, version) = (ask("--print=sysroot")?, ask("-vV")?);
    let commit = version.lines().find_map(|line| line.strip_prefix("commit-hash: ")).unwrap_or_default();
    cargo.env("TESS_STANDARD_SOURCES", format!("{}/lib/rustlib/src/rust=/rustc/{commit}", root.trim_end()));
    cargo.env("RUSTC_WRAPPER", file);
    Ok(())
}
