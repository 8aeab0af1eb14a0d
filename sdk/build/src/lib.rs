//! Compiles a cell's crate to WebAssembly, first finding a compiler that can.

mod aliases;
mod claims;
mod debian;
mod dependencies;
mod libraries;
mod reproducible;
mod starter;
mod test_run;
mod toolchain;
mod unused;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
pub use claims::FalseClaim;
pub use debian::unpack_debian;
pub use libraries::{Conversion, Library};
use serde_json::Value;
pub use test_run::{build_cell_once, once_for_test_run};

use crate::dependencies::Dependencies;
use crate::starter::Starter;
use crate::toolchain::Toolchain;

/// Set from here, so that a cell's manifest needs nothing but its dependencies.
const PROFILE: [&str; 8] = [
    "inherits='release'",
    "opt-level=3",
    "lto='fat'",
    "codegen-units=1",
    "panic='abort'",
    "debug=false",
    "strip=true",
    // A balance that wraps is worse than a call that fails.
    "overflow-checks=true",
];

/// The stack comes first so that overflowing it traps. With the heap, a typical cell has 128 KiB.
const LINKER_ARGS: [&str; 4] =
    ["-zstack-size=32768", "--stack-first", "--initial-heap=65536", "--export=__heap_base"];

const NO_STD: &str = ", because it or one of its libraries uses `std`. Each needs `#![no_std]`, which most libraries have with `default-features = false`";

/// Builds the crate in that folder as a cell's module. Any number of threads and processes may ask at once.
///
/// It refuses a crate that has released conversions, or uses a library that has, since a bare module cannot be held to those.
pub fn build_cell(crate_dir: impl AsRef<Path>) -> Result<Vec<u8>> {
    let Built { wasm, libraries, false_claims, .. } = build_cell_with_sources(crate_dir.as_ref())?;
    let mut folders = libraries.iter().map(|it| it.folder.as_path()).chain([crate_dir.as_ref()]);
    if let Some(folder) = folders.find(|it| has_released_conversions(it)) {
        bail!(
            "the crate in {} has released conversions. Build this cell with `tess build`, or with \
             `tess_release::Release::of_crate`, which see that it keeps them",
            folder.display()
        );
    }
    if let Some(claim) = false_claims.first() {
        bail!("{}", claim.advice);
    }
    Ok(wasm)
}

/// Either its lock or a kept module shows that.
fn has_released_conversions(folder: &Path) -> bool {
    let mut kept = fs::read_dir(folder.join("conversions")).into_iter().flatten().flatten();
    folder.join("conversions.lock").exists()
        || kept.any(|file| file.path().extension().is_some_and(|it| it == "module"))
}

/// A module, and what it was built from.
pub struct Built {
    pub wasm: Vec<u8>,
    /// Those whose stored items the module uses, or that may convert those items.
    pub libraries: Vec<Library>,
    /// As [`Library::source`], for the cell's crate.
    pub source: String,
    pub false_claims: Vec<FalseClaim>,
}

/// As [`build_cell`], for a caller that holds the module to its crate's releases itself.
pub fn build_cell_with_sources(crate_dir: &Path) -> Result<Built> {
    ensure!(crate_dir.join("Cargo.toml").is_file(), "there is no Cargo.toml in {}", crate_dir.display());
    let toolchain = Toolchain::find()?;
    let workspace = workspace(&toolchain, crate_dir)?;
    let target_dir = target_dir(&workspace)?;

    let mut cargo = toolchain.cargo_rustc();
    cargo.current_dir(crate_dir).arg("--target-dir").arg(&target_dir);
    // A build folder that is set apart may be shared too, and `--target-dir` does not move it.
    if workspace.get("build_directory").is_some_and(|it| *it != workspace["target_directory"]) {
        cargo.env("CARGO_BUILD_BUILD_DIR", &target_dir);
    }
    cargo.args(["--lib", "--crate-type=cdylib", "--profile=cell", "--quiet"]);
    cargo.arg("--message-format=json-render-diagnostics");
    cargo.args(PROFILE.map(|setting| format!("--config=profile.cell.{setting}")));
    cargo.env("TESS_MODULE", "1").env("CARGO_BUILD_DEP_INFO_BASEDIR", aliases::LISTS_BASE);
    cargo.args(["--", optimization(&workspace, crate_dir)?]);
    cargo.args(LINKER_ARGS.map(|arg| format!("-Clink-arg={arg}")));

    // Cargo's own lock ends before we have read what it made.
    let _lock = lock(&target_dir)?;
    reproducible::wrap_compiler(&mut cargo, crate_dir, &target_dir)?;
    let starter = Starter::for_new(&target_dir)?;
    if let Some(starter) = &starter {
        starter.copy_to(&target_dir)?;
    }
    let messages = run(&mut cargo).map_err(|error| {
        let uses_std = ["duplicate lang item", "can't find crate for `std`"]
            .iter()
            .any(|it| error.to_string().contains(it));
        let advice = if uses_std { NO_STD } else { "" };
        error.context(format!("could not build {}{advice}", crate_dir.display()))
    })?;
    let messages = Vec::<Value>::from_iter(messages.lines().flat_map(serde_json::from_str));
    if let Some(starter) = &starter {
        starter.renew_from(&target_dir, &messages)?;
    }
    let module = messages.iter().rev().find_map(module_in).context("cargo made no WebAssembly module")?;
    let mut wasm = fs::read(&module).with_context(|| format!("could not read {}", module.display()))?;
    let mut dependencies = Dependencies::of(&messages);
    // Asking cargo takes time, and matters only to conversions.
    if libraries::has_conversions(&wasm) {
        dependencies.link(&toolchain, crate_dir)?;
    }
    let libraries = libraries::used_by(&wasm, &dependencies);
    unused::blank_unused_items(&mut wasm, &libraries);
    let wasm = aliases::note_unmarked(&wasm, &aliases::unmarked(&module, &messages)?)?;
    let false_claims = claims::find(&wasm, &libraries);
    Ok(Built {
        wasm,
        libraries,
        false_claims,
        source: dependencies.crates.pop().map(|it| it.source).unwrap_or_default(),
    })
}

/// The compiler's flag for what the crate's manifest asks.
fn optimization(workspace: &Value, crate_dir: &Path) -> Result<&'static str> {
    let manifest = crate_dir.join("Cargo.toml").canonicalize()?;
    let is_its = |package: &&Value| {
        package["manifest_path"].as_str().and_then(|path| fs::canonicalize(path).ok()).as_ref()
            == Some(&manifest)
    };
    let package = workspace["packages"].as_array().into_iter().flatten().find(is_its);
    let settings = package.map_or(&Value::Null, |package| &package["metadata"]["tess"]);
    if let Some(other) =
        settings.as_object().into_iter().flatten().map(|(key, _)| key).find(|it| *it != "optimize")
    {
        bail!(
            "in {}, `[package.metadata.tess]` has `{other}`, and its only setting is `optimize`",
            manifest.display()
        );
    }
    match &settings["optimize"] {
        // The platform's compiler inlines nothing, and every call pays for a frame and for counting it.
        asked if asked.is_null() || asked == "speed" => Ok("-Cllvm-args=-inline-threshold=1000"),
        // It gives 42% less code, and is off because calls then take 12% more gas. It is for a cell that nears the limit on
        // code. See journal/room-and-keys.md.
        asked if asked == "size" => Ok("-Copt-level=s"),
        other => {
            bail!("in {}, `optimize` must be \"speed\" or \"size\", and not {other}", manifest.display())
        }
    }
}

/// The folders of a crate, and of the libraries that it uses by `path`, directly or not. One whose manifest cannot be read adds no others.
pub fn source_folders(crate_dir: &Path) -> Result<BTreeSet<PathBuf>> {
    let (toolchain, mut found, mut unread) =
        (Toolchain::find()?, BTreeSet::new(), vec![crate_dir.canonicalize()?]);
    let mut packages: Vec<Value> = Vec::new();
    while let Some(folder) = unread.pop() {
        if !found.insert(folder.clone()) {
            continue;
        }
        let is_its = |package: &&Value| {
            package["manifest_path"].as_str().map(Path::new) == Some(&folder.join("Cargo.toml"))
        };
        if !packages.iter().any(|package| is_its(&package))
            && let Ok(Value::Array(more)) = workspace(&toolchain, &folder).map(|mut it| it["packages"].take())
        {
            packages.extend(more);
        }
        let used =
            packages.iter().filter(is_its).filter_map(|package| package["dependencies"].as_array()).flatten();
        unread.extend(
            used.filter(|it| it["kind"] != "dev").filter_map(|it| it["path"].as_str()).map(PathBuf::from),
        );
    }
    Ok(found)
}

fn workspace(toolchain: &Toolchain, crate_dir: &Path) -> Result<Value> {
    let mut cargo = toolchain.cargo();
    cargo.current_dir(crate_dir).args(["metadata", "--no-deps", "--format-version=1"]);
    Ok(serde_json::from_str(&run(&mut cargo)?)?)
}

/// Where the workspace's cells are built. Cargo knows the crates under a workspace's root only by their paths within it, so in a
/// target folder that is shared it would take another workspace's output for fresh. There each gets a folder of its own.
fn target_dir(workspace: &Value) -> Result<PathBuf> {
    let [root, target] =
        ["workspace_root", "target_directory"].map(|it| workspace[it].as_str().map(Path::new));
    let (root, target) = root.zip(target).context("cargo named no target folder")?;
    if target == root.join("target") && !target.is_symlink() {
        return Ok(target.join("cells"));
    }
    let mut hasher = DefaultHasher::new();
    root.hash(&mut hasher);
    Ok(target.join(format!("cells-{:016x}", hasher.finish())))
}

fn module_in(message: &Value) -> Option<PathBuf> {
    let files = message["filenames"].as_array()?;
    files.iter().filter_map(Value::as_str).find(|file| file.ends_with(".wasm")).map(PathBuf::from)
}

/// Holds a folder against other threads and processes until the file is dropped.
fn lock(folder: &Path) -> Result<File> {
    fs::create_dir_all(folder).with_context(|| format!("could not create {}", folder.display()))?;
    let file = File::create(folder.join("tess-build.lock"))?;
    file.lock()?;
    Ok(file)
}

/// The command's output; if it fails, an error with what it said.
fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output =
        command.stdin(Stdio::null()).output().with_context(|| format!("could not start {program}"))?;
    ensure!(output.status.success(), "{program} failed:\n{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
