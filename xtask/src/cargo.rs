//! Runs cargo, and what it builds, from the root of the repository.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub(crate) fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is a folder of the repository")
}

/// Tells tests and drivers where the node programs are. Left to build those themselves, they would choose other
/// features than the build before, and so compile every library again.
pub(crate) const BINARIES: &str = "TESS_BINARIES";

/// Where cargo puts the programs of a profile, such as `debug`. This program is in one such folder.
pub(crate) fn programs(folder: &str) -> Result<PathBuf> {
    let running = env::current_exe()?;
    Ok(running.ancestors().nth(2).context("xtask is not in a target folder")?.join(folder))
}

/// `cargo` followed by these words.
pub(crate) fn command(words: &str) -> Command {
    program(env::var_os("CARGO").unwrap_or("cargo".into()), words)
}

pub(crate) fn has(subcommand: &str) -> bool {
    command(subcommand).arg("--version").output().is_ok_and(|output| output.status.success())
}

/// Any other program, which may run cargo in its turn.
pub(crate) fn program(name: impl AsRef<OsStr>, words: &str) -> Command {
    let mut command = Command::new(name);
    command.current_dir(root()).args(words.split_whitespace());
    // `cargo run` describes xtask in these. Build scripts that watch them, such as ring's, would
    // run again every time a build through xtask follows a plain one.
    for (name, _) in env::vars_os() {
        if name
            .to_str()
            .is_some_and(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
        {
            command.env_remove(name);
        }
    }
    command
}

/// Shows a command, runs it, and fails if it does.
pub(crate) fn run(command: &mut Command) -> Result<()> {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> =
        [program].into_iter().chain(command.get_args()).map(|word| word.to_string_lossy()).collect();
    let line = words.join(" ");
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot start `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    Ok(())
}
