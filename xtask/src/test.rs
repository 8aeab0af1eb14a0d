//! `cargo xtask test`: all that a change must pass, quickest first.

use anyhow::{Context, Result};

use crate::{cargo, deny, web};

pub(crate) fn run() -> Result<()> {
    let programs = cargo::programs("debug")?;
    let step = |words| cargo::run(cargo::command(words).env(cargo::BINARIES, &programs));
    // Rustup's minimal profile, as in container images, has neither.
    if !(cargo::has("fmt") && cargo::has("clippy")) {
        cargo::run(&mut cargo::program("rustup", "component add rustfmt clippy"))
            .context("please install rustfmt and clippy")?;
    }
    step("fmt --all --check")?;
    deny::check()?;
    step("clippy --workspace --all-targets -- --deny warnings")?;
    step("build --workspace --bins --tests")?;

    if cargo::has("nextest") {
        step("nextest run --workspace --no-fail-fast")?;
        // Nextest leaves out the examples in documentation.
        step("test --workspace --doc --quiet")?;
    } else {
        step("test --workspace --no-fail-fast")?;
    }
    web::test()
}
