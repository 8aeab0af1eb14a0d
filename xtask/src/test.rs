//! `cargo xtask test`: all that a change must pass, quickest first.

use anyhow::Result;

use crate::{cargo, deny, web};

pub(crate) fn run() -> Result<()> {
    let programs = cargo::programs("debug")?;
    let step = |words| cargo::run(cargo::command(words).env(cargo::BINARIES, &programs));
    step("fmt --all --check")?;
    deny::check()?;
    step("clippy --workspace --all-targets -- --deny warnings")?;
    step("build --workspace --bins --tests")?;

    if cargo::command("nextest --version").output().is_ok_and(|output| output.status.success()) {
        step("nextest run --workspace --no-fail-fast")?;
        // Nextest leaves out the examples in documentation.
        step("test --workspace --doc --quiet")?;
    } else {
        step("test --workspace --no-fail-fast")?;
    }
    web::test()
}
