//! Holds the dependencies to `deny.toml`.

use std::process::Command;

use anyhow::Result;

use crate::cargo;

const VERSION: &str = "0.22.3";

pub(crate) fn check() -> Result<()> {
    let tools = cargo::root().join("target/tools").join(format!("cargo-deny-{VERSION}"));
    let program = tools.join("bin/cargo-deny");
    if !program.exists() {
        // Unoptimised, it builds in two minutes of one core, and still checks in seconds.
        let mut install = cargo::command("install cargo-deny --locked --debug --quiet --version");
        cargo::run(install.arg(VERSION).arg("--root").arg(&tools))?;
    }
    cargo::run(
        Command::new(program).current_dir(cargo::root()).args(["check", "licenses", "bans", "sources"]),
    )
}
