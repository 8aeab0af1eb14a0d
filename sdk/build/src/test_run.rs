//! Builds a cell once for a whole run of nextest.
//!
//! Nextest gives each test a process. Even a build that has nothing to do holds cargo's lock for about half a second, so hundreds of
//! tests would take turns at it.

use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use anyhow::Result;

use crate::{build_cell, lock};

/// Longer than any run.
const KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);

/// As [`build_cell`], for a test that does not edit the crate.
pub fn build_cell_once(crate_dir: impl AsRef<Path>) -> Result<Vec<u8>> {
    once_for_test_run("wasm", crate_dir.as_ref(), || build_cell(&crate_dir))
}

/// The bytes that `build` gave the first test of this run which asked for that `kind` of file from that crate.
/// Outside nextest it just builds.
pub fn once_for_test_run(
    kind: &str,
    crate_dir: &Path,
    build: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let (Some(run), Ok(crate_dir)) = (env::var_os("NEXTEST_RUN_ID"), crate_dir.canonicalize()) else {
        return build();
    };
    let runs = env::current_exe()?.with_file_name("cells-of-test-runs");
    let folder = runs.join(run).join(&blake3::hash(crate_dir.as_os_str().as_encoded_bytes()).to_hex()[..16]);
    let _lock = lock(&folder)?;
    let (file, partial) = (folder.join(kind), folder.join("partial"));
    if !file.exists() {
        fs::write(&partial, build()?)?;
        fs::rename(partial, &file)?;
        remove_old_runs(&runs);
    }
    Ok(fs::read(file)?)
}

/// Other tests may be removing the same folders, so a failure means nothing.
fn remove_old_runs(runs: &Path) {
    for run in fs::read_dir(runs).into_iter().flatten().flatten() {
        let age = run.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if age.is_some_and(|age| age > KEPT_FOR) {
            _ = fs::remove_dir_all(run.path());
        }
    }
}
