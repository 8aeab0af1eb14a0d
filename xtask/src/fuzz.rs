//! `fuzz` is the fuzzer's own program, which reads its options itself.

use std::os::unix::process::CommandExt;

use anyhow::{Context, Result};

use crate::cargo;
use crate::onsale::Words;

pub(crate) fn run(Words { words }: Words) -> Result<()> {
    Err(cargo::command("run --profile sim --package tess-fuzz --").args(words).exec())
        .context("cannot start cargo")
}
