//! The tasks that are programs of their own, built for speed. They read their options themselves.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, web};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub(crate) struct Words {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    words: Vec<OsString>,
}

/// A profile of Cargo.toml that is sound to measure with.
#[derive(Clone, Copy)]
pub(crate) struct Profile(&'static str);

impl Profile {
    pub(crate) const FASTEST: Self = Self("fastest");
    pub(crate) const QUICK: Self = Self("quick");
}

pub(crate) fn onsale(profile: Profile, task: &str, mut words: Words) -> Result<()> {
    words.words.insert(0, task.into());
    become_program(profile, "gatehouse-onsale", words)
}

/// The sale is worth watching even where the pages cannot be built.
pub(crate) fn onsale_with_pages(profile: Profile, task: &str, words: Words) -> Result<()> {
    if let Err(error) = web::build() {
        eprintln!("warning: the web pages will not work: {error:#}");
    }
    onsale(profile, task, words)
}

/// Some drills play the TypeScript client, which has to be built first.
pub(crate) fn drill(profile: Profile, words: Words) -> Result<()> {
    let mut command = prepare(profile, "gatehouse-drills", "gatehouse-drills")?;
    if words
        .words
        .iter()
        .any(|word| ["browsers", "crowd", "festival", "lots"].iter().any(|drill| word == drill))
    {
        web::install_tools()?;
        web::build()?;
        command.env("PATH", web::path()?);
    }
    Err(command.args(words.words).exec()).context("cannot start gatehouse-drills")
}

pub(crate) fn gauntlet(profile: Profile, Words { words }: Words) -> Result<()> {
    Err(prepare(profile, "gatehouse-drills", "gatehouse-gauntlet")?.args(words).exec())
        .context("cannot start gatehouse-gauntlet")
}

/// For the programs that search for bugs, and so keep their assertions.
pub(crate) fn become_search(package: &str, Words { words }: Words) -> Result<()> {
    let mut command = cargo::command("run --profile sim --package");
    Err(command.args([package, "--"]).args(words).exec()).context("cannot start cargo")
}

/// Replaces this process, so that signals and the exit code are the program's own. It may run the nodes.
pub(crate) fn become_program(profile: Profile, package: &str, Words { words }: Words) -> Result<()> {
    Err(prepare(profile, package, package)?.args(words).exec())
        .with_context(|| format!("cannot start {package}"))
}

/// Builds the package and the nodes, and returns the command that runs one of its programs.
fn prepare(profile: Profile, package: &str, program: &str) -> Result<Command> {
    let packages = ["tess", "tess-rogue", package].into_iter();
    cargo::run(
        cargo::command("build --profile").arg(profile.0).args(packages.flat_map(|name| ["--package", name])),
    )?;
    let programs = cargo::programs(profile.0)?;
    let mut command = cargo::program(programs.join(program), "");
    command.env(cargo::BINARIES, programs).current_dir(env::current_dir()?);
    Ok(command)
}
