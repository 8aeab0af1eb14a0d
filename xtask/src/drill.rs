//! `drill` is Gatehouse's drills, built for speed. It reads its options itself.

use std::env;
use std::os::unix::process::CommandExt;

use anyhow::{Context, Result};

use crate::cargo;
use crate::onsale::Words;

pub(crate) fn run(Words { words }: Words) -> Result<()> {
    let mut command = cargo::command("run --release --package gatehouse-drills --manifest-path");
    command.arg(cargo::root().join("Cargo.toml")).arg("--").args(words);
    Err(command.current_dir(env::current_dir()?).exec()).context("cannot start cargo")
}
