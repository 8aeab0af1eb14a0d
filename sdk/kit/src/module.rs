use std::collections::BTreeMap;
use std::env;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use tess_build::{build_cell_with_sources, once_for_test_run};
use tess_release::Release;

/// A cell's code, with the modules that released its conversions, as in a file from `tess build`.
#[derive(Clone)]
pub struct Module(pub(crate) Arc<[u8]>);

impl Module {
    /// The cell whose tests these are.
    pub fn this_crate() -> Self {
        Self::build(env::var_os("CARGO_MANIFEST_DIR").unwrap_or(".".into()))
    }

    /// A module that is built already, such as that of an earlier release.
    pub fn from_wasm(wasm: &[u8]) -> Self {
        Self(wasm.into())
    }

    /// Compiles a crate as `tess build` does, once for all tests, but releases nothing. Cargo runs tests in their crate's folder.
    pub fn build(folder: impl AsRef<Path>) -> Self {
        static BUILT: Mutex<BTreeMap<PathBuf, Module>> = Mutex::new(BTreeMap::new());
        let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
        let build = |folder: &PathBuf| {
            let file = || Ok(Release::of_crate(folder, build_cell_with_sources(folder)?)?.to_file());
            Self(
                once_for_test_run("release", folder, file).unwrap_or_else(|error| panic!("{error:#}")).into(),
            )
        };
        built.entry(folder.as_ref().into()).or_insert_with_key(build).clone()
    }
}
