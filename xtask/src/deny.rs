//! Holds the dependencies to `deny.toml`.

use std::process::Command;

use crate::cargo;

const VERSION: &str = "0.22.3";

pub(crate) fn check() -> Vec<Command> {
    let tools = cargo::root().join("target/tools").join(format!("cargo-deny-{VERSION}"));
    let program = tools.join("bin/cargo-deny");
    let install = (!program.exists()).then(|| {
        // Unoptimised, it builds in two minutes of one core, and still checks in seconds.
        let mut install = cargo::command("install cargo-deny --locked --debug --quiet --version");
        install.arg(VERSION).arg("--root").arg(&tools);
        install
    });
    install.into_iter().chain([cargo::program(program, "check licenses bans sources")]).collect()
}
