//! Debian's Rust compiler, unpacked into a private folder, for machines where rustup cannot add a target.
//! It needs no root and changes nothing outside that folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::run;

const PACKAGES: [&str; 3] = ["rustc-web", "cargo-web", "rust-web-src"];

pub(crate) struct Debian {
    root: PathBuf,
    linker: PathBuf,
}

impl Debian {
    pub(crate) fn at(root: PathBuf) -> Result<Self> {
        Ok(Self { root, linker: rustups_linker()? })
    }

    /// The folder is renamed into place once complete.
    pub(crate) fn is_installed(&self) -> bool {
        self.root.is_dir()
    }

    pub(crate) fn install(&self) -> Result<()> {
        unpack_debian(&PACKAGES, &self.root)
    }

    pub(crate) fn cargo(&self) -> Command {
        let usr = self.root.join("usr");
        let libraries = usr.join(format!("lib/{}-linux-gnu", std::env::consts::ARCH));
        let mut cargo = Command::new(usr.join("bin/cargo"));
        cargo.env("RUSTC", usr.join("bin/rustc"));
        cargo.env("LD_LIBRARY_PATH", format!("{}:{}", usr.join("lib").display(), libraries.display()));
        cargo.env("CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER", &self.linker);
        // Lets a stable compiler build `core` and `alloc`.
        cargo.env("RUSTC_BOOTSTRAP", "1");
        cargo
    }
}

/// Makes the folder `into`, with these packages and what they need that this machine lacks.
#[doc(hidden)]
pub fn unpack_debian(packages: &[&str], into: &Path) -> Result<()> {
    let work = into.with_extension("partial");
    if work.exists() {
        fs::remove_dir_all(&work)?;
    }
    let root = work.join("root");
    for folder in ["lists/partial", "archives/partial", "root"] {
        fs::create_dir_all(work.join(folder))?;
    }

    // Lists of our own, since the system's may be missing or name versions that have been withdrawn.
    run(apt(&work).arg("update"))?;
    // Apt works out which libraries this machine lacks. Their names change with each update.
    let download = ["install", "--yes", "--download-only", "--reinstall", "--no-install-recommends"];
    run(apt(&work).args(download).args(packages))?;
    for entry in fs::read_dir(work.join("archives"))? {
        let package = entry?.path();
        if package.extension().is_some_and(|extension| extension == "deb") {
            run(Command::new("dpkg-deb").arg("--extract").arg(package).arg(&root))?;
        }
    }

    fs::rename(root, into)?;
    Ok(fs::remove_dir_all(work)?)
}

fn apt(work: &Path) -> Command {
    let mut apt = Command::new("apt-get");
    apt.args(["--quiet", "-o", "Debug::NoLocking=true"]);
    apt.arg("-o").arg(format!("Dir::State::Lists={}", work.join("lists").display()));
    apt.arg("-o").arg(format!("Dir::Cache={}", work.display()));
    apt
}

/// Debian's compiler comes without a linker for WebAssembly, and rustup's always has one.
fn rustups_linker() -> Result<PathBuf> {
    let libraries = run(Command::new("rustc").arg("--print=target-libdir"))?;
    let linker = Path::new(libraries.trim()).with_file_name("bin").join("rust-lld");
    ensure!(linker.is_file(), "there is no linker at {}", linker.display());
    Ok(linker)
}
