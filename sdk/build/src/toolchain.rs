//! Which compiler builds cells.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::debian::Debian;
use crate::{lock, run};

pub(crate) const TARGET: &str = "wasm32-unknown-unknown";

pub(crate) enum Toolchain {
    /// The `cargo` on the path, which has the target.
    Own,
    Debian(Debian),
}

impl Toolchain {
    /// The user's own compiler if it has the target or rustup can add it, otherwise Debian's.
    /// `TESS_WASM_COMPILER=debian` goes straight to that.
    pub(crate) fn find() -> Result<Self> {
        let try_own = env::var_os("TESS_WASM_COMPILER").is_none_or(|choice| choice != "debian");
        let cache = cache_dir()?;
        // Taken before looking, or we might find a target that another process has half installed.
        let _lock = lock(&cache)?;
        if try_own && has_target() {
            return Ok(Self::Own);
        }
        let debian = Debian::at(cache.join("debian-rust"))?;
        if !debian.is_installed() {
            eprintln!("Getting a WebAssembly compiler. This happens once.");
            if try_own && run(Command::new("rustup").args(["target", "add", TARGET])).is_ok() && has_target()
            {
                return Ok(Self::Own);
            }
            debian.install().with_context(|| {
                format!("found no compiler for cells. Install Rust's {TARGET} target and try again")
            })?;
        }
        Ok(Self::Debian(debian))
    }

    pub(crate) fn cargo(&self) -> Command {
        let mut cargo = match self {
            Self::Own => Command::new("cargo"),
            Self::Debian(debian) => debian.cargo(),
        };
        // These were meant for the program that is calling us.
        for name in [
            "RUSTFLAGS",
            "CARGO_ENCODED_RUSTFLAGS",
            "RUSTC_WORKSPACE_WRAPPER",
            "CARGO_BUILD_TARGET",
            "OUT_DIR",
        ] {
            cargo.env_remove(name);
        }
        cargo
    }

    pub(crate) fn cargo_rustc(&self) -> Command {
        let mut cargo = self.cargo();
        cargo.args(["rustc", "--target", TARGET]);
        if let Self::Debian(_) = self {
            // Debian ships this compiler's library for the host only, and as source.
            cargo.arg("-Zbuild-std=core,alloc");
        }
        cargo
    }
}

fn has_target() -> bool {
    run(Command::new("rustc").args(["--print=target-libdir", "--target", TARGET]))
        .is_ok_and(|folder| Path::new(folder.trim()).is_dir())
}

pub(crate) fn cache_dir() -> Result<PathBuf> {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache")));
    Ok(cache.context("there is no home folder to keep a compiler in")?.join("tess"))
}
