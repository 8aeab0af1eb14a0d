//! The TypeScript client and the web pages: finding their tools, building them and testing them.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, steps};

const NODE_VERSION_MIN: (u32, u32) = (20, 19);

pub(crate) fn build() -> Result<()> {
    install_node()?;
    build_commands()?.iter_mut().try_for_each(cargo::run)
}

/// Installs Node.js and Chromium, if the machine lacks them.
pub(crate) fn install_tools() -> Result<()> {
    install_node()?;
    if env::var_os("CHROMIUM").is_none() && !works("chromium") {
        install(&["chromium"]).context("CHROMIUM may name a browser that is installed elsewhere")?;
    }
    Ok(())
}

pub(crate) fn test() -> Result<()> {
    install_tools()?;
    build_and_check()?.iter_mut().try_for_each(cargo::run)?;
    // The tests run `tess` and the shop. Asked for like this, they are the builds that the Rust tests make.
    cargo::run(&mut cargo::command("build --workspace --bins --tests"))?;
    cargo::run(&mut tests()?)
}

pub(crate) fn build_and_check() -> Result<Vec<Command>> {
    Ok(build_commands()?.into_iter().chain([npm("run --silent check")?]).collect())
}

pub(crate) fn tests() -> Result<Command> {
    let mut command = npm("test --silent")?;
    command.env("TEST_FILES_AT_ONCE", if steps::run_side_by_side() { "5" } else { "1" });
    Ok(command)
}

fn build_commands() -> Result<[Command; 2]> {
    Ok([npm("ci --ignore-scripts")?, npm("run --silent build")?])
}

fn install_node() -> Result<()> {
    if !works("npm") {
        install(&["nodejs", "npm"])?;
    }
    if !node_is_recent() {
        // Debian 12's is too old, but the registry has Node.js itself as a package. Debian's npm finds its
        // libraries only under Debian's Node.js, so it is replaced too.
        cargo::run(npm("install --no-save node@22 npm@10 --prefix")?.arg(private_node()))?;
    }
    Ok(())
}

fn npm(words: &str) -> Result<Command> {
    let mut command = cargo::program("npm", words);
    command.env("PATH", path()?);
    Ok(command)
}

fn private_node() -> PathBuf {
    cargo::root().join("target/node")
}

/// A `PATH` on which Node.js is recent enough, once `build` has run.
pub(crate) fn path() -> Result<std::ffi::OsString> {
    let usual = env::var_os("PATH").unwrap_or_default();
    Ok(env::join_paths(
        [private_node().join("node_modules/.bin")].into_iter().chain(env::split_paths(&usual)),
    )?)
}

fn node_is_recent() -> bool {
    let version = || {
        let output = Command::new("node").env("PATH", path().ok()?).arg("--version").output().ok()?;
        let text = String::from_utf8(output.stdout).ok()?;
        let mut numbers = text.strip_prefix('v')?.split('.').map(str::parse);
        Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
    };
    version().is_some_and(|version| version >= NODE_VERSION_MIN)
}

fn works(program: &str) -> bool {
    Command::new(program).arg("--version").output().is_ok_and(|output| output.status.success())
}

/// From Debian, which takes root. Anyone else is told what to install.
pub(crate) fn install(packages: &[&str]) -> Result<()> {
    let apt = |words| {
        let mut command = cargo::program("apt-get", words);
        command.env("DEBIAN_FRONTEND", "noninteractive");
        command
    };
    // One source that cannot be reached fails this, though the others may have what we need.
    let _ = cargo::run(&mut apt("update -qq"));
    cargo::run(apt("install -qq --yes --no-install-recommends").args(packages))
        .with_context(|| format!("please install {}", packages.join(" and ")))
}
