use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use tess_build::Built;
use tess_release::Release;

use crate::output::{Exit, Output};
use crate::{Globals, sdk_link};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cell's crate
    #[arg(default_value = ".")]
    source: PathBuf,
    /// Where to put the module [default: NAME.wasm, in the crate's folder]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub(crate) fn run(Args { source, out }: Args, globals: &Globals) -> Result<Exit> {
    let release = release(&source, globals.output())?;
    tess_execution::sandbox::validate(&release.wasm).context("no subnet would take this module")?;
    let out = out.unwrap_or(source.join(format!("{}.wasm", name_of(&source)?)));
    release.record()?;
    fs::write(&out, release.to_file()).with_context(|| format!("cannot write {}", out.display()))?;
    let (bytes, hash) = (release.wasm.len(), release.module);
    globals.output().result(
        json!({ "file": out, "bytes": bytes, "module": hash }),
        format!("Built {}: {bytes} bytes, module {hash:?}.", out.display()),
    );
    Ok(Exit::Done)
}

/// Builds a crate, or reads a module that is built already. Nothing is released yet.
pub(crate) fn release(source: &Path, output: Output) -> Result<Release> {
    read_or_build(source, output, |built| {
        tess_release::note_uncalled_conversions(&built)?;
        Release::of_crate(source, built)
    })
}

/// The same for a module that binds no later release.
pub(crate) fn draft(source: &Path, output: Output) -> Result<Release> {
    read_or_build(source, output, |built| Ok(Release::of_crate(source, built)?.into_draft()))
}

fn read_or_build(
    source: &Path,
    output: Output,
    finish: impl FnOnce(Built) -> Result<Release>,
) -> Result<Release> {
    if !source.is_dir() {
        return Release::of_file(
            &fs::read(source).with_context(|| format!("cannot read {}", source.display()))?,
        );
    }
    output.remark(format!("Building {}.", name_of(source)?));
    sdk_link::restore(source)?;
    let built = tess_build::build_cell_with_sources(source)?;
    let flaw = tess_execution::sandbox::validate(&built.wasm).err().map(|error| error.to_string());
    if flaw.is_some_and(|flaw| {
        ["bytes of code", "gas of compiling", "in one function"].iter().any(|it| flaw.contains(it))
    }) {
        output.remark(
            "The module is too large. `optimize = \"size\"` under `[package.metadata.tess]` in its Cargo.toml leaves 40% less code, for 12% more gas.",
        );
    }
    finish(built)
}

/// The name of a crate's folder, or of a module's file without its extension.
pub(crate) fn name_of(source: &Path) -> Result<String> {
    let path = source.canonicalize().with_context(|| format!("cannot find {}", source.display()))?;
    let name = if path.is_dir() { path.file_name() } else { path.file_stem() };
    Ok(name.unwrap_or_default().to_string_lossy().into())
}
