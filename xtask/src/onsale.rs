//! `demo`, `shop`, `onsale` and `check` are Gatehouse's driver, built for speed. It reads their options itself.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;

use anyhow::{Context, Result};

use crate::{cargo, web};

#[derive(clap::Args)]
pub(crate) struct Words {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pub(crate) words: Vec<OsString>,
}

/// Becomes the driver, so that signals and the exit code are its own, and paths mean what the user meant.
pub(crate) fn run(task: &str, Words { words }: Words) -> Result<()> {
    let mut command = cargo::command("run --release --package gatehouse-onsale --manifest-path");
    command.arg(cargo::root().join("Cargo.toml")).args(["--", task]).args(words);
    Err(command.current_dir(env::current_dir()?).exec()).context("cannot start cargo")
}

/// The sale is worth watching even where the pages cannot be built.
pub(crate) fn run_with_pages(task: &str, words: Words) -> Result<()> {
    if let Err(error) = web::build() {
        eprintln!("warning: the web pages will not work: {error:#}");
    }
    run(task, words)
}
