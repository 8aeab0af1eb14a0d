use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tess_build::Built;
use tess_crypto::Hash;
use tess_interface::Schema;
use tess_protocol::limits::MODULE_BYTES_MAX;

use crate::conversions_lock::Conversions;
use crate::definitions::Definitions;
use crate::output::{Exit, Output};
use crate::{Globals, conversions_lock, library_calls, sdk_link};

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
    let (module, conversions) = module(&source, globals.output())?;
    tess_execution::sandbox::validate(&module).context("no subnet would take this module")?;
    let out = out.unwrap_or(source.join(format!("{}.wasm", name_of(&source)?)));
    conversions.record()?;
    fs::write(&out, &module).with_context(|| format!("cannot write {}", out.display()))?;
    let (bytes, hash) = (module.len(), Hash::of(&module));
    globals.output().result(
        json!({ "file": out, "bytes": bytes, "module": hash }),
        format!("Built {}: {bytes} bytes, module {hash:?}.", out.display()),
    );
    Ok(Exit::Done)
}

/// Builds a crate, or reads a module that is built already. The caller records the conversions once the module is a release.
pub(crate) fn module(source: &Path, output: Output) -> Result<(Vec<u8>, Conversions)> {
    if !source.is_dir() {
        let wasm = fs::read(source).with_context(|| format!("cannot read {}", source.display()))?;
        return valid_schema(&wasm).map(|_| (wasm, Conversions::default()));
    }
    output.remark(format!("Building {}.", name_of(source)?));
    sdk_link::restore(source)?;
    let Built { wasm, libraries, local_crates } = tess_build::build_cell_with_sources(source)?;
    let schema = valid_schema(&wasm)?;
    let (name, _) = local_crates.last().context("cargo named no crate")?;
    let definitions = Definitions::read(&local_crates)?;
    let conversions = conversions_lock::check(source, name, &schema, &definitions)?;
    library_calls::check(&schema, &libraries)?;
    libraries.into_iter().try_for_each(|library| conversions_lock::check_library(library, &definitions))?;
    Ok((wasm, conversions))
}

fn valid_schema(module: &[u8]) -> Result<Schema> {
    let bytes = module.len();
    ensure!(bytes <= MODULE_BYTES_MAX, "the module has {bytes} bytes; {MODULE_BYTES_MAX} is the most");
    let schema = Schema::of(module);
    if let Some(flaw) = &schema.flaw {
        bail!("the module is not valid: {flaw}");
    }
    Ok(schema)
}

/// The name of a crate's folder, or of a module's file without its extension.
pub(crate) fn name_of(source: &Path) -> Result<String> {
    let path = source.canonicalize().with_context(|| format!("cannot find {}", source.display()))?;
    let name = if path.is_dir() { path.file_name() } else { path.file_stem() };
    Ok(name.unwrap_or_default().to_string_lossy().into())
}
