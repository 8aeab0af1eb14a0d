//! Finds the node programs for tests and drivers.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};

/// Names a folder of ready-made programs, for machines that cannot build them.
const PREBUILT: &str = "TESS_BINARIES";

pub fn prebuilt() -> Option<PathBuf> {
    env::var_os(PREBUILT).map(PathBuf::from)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binary {
    Tess,
    /// The test build, which can also lie and lose power.
    Rogue,
}

impl Binary {
    /// The name of both the program and its package.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tess => "tess",
            Self::Rogue => "tess-rogue",
        }
    }

    /// Builds it from this source tree, beside the running program and in the same profile. Blocks.
    pub fn build(self) -> Result<PathBuf> {
        static BUILT: Mutex<Vec<Binary>> = Mutex::new(Vec::new());

        if let Some(folder) = prebuilt() {
            return Ok(folder.join(self.name()));
        }
        let running = env::current_exe()?;
        let mut folders = running.ancestors().skip(1);
        let folder = folders.find(|folder| !folder.ends_with("deps") && !folder.ends_with("examples"));
        let folder = folder.context("the running program is not in a target folder")?;

        let mut built = BUILT.lock().expect("nothing panics while holding this");
        if !built.contains(&self) {
            self.build_in(folder).with_context(|| {
                format!("cannot build {}; {PREBUILT} may name a folder that holds it", self.name())
            })?;
            built.push(self);
        }
        Ok(folder.join(self.name()))
    }

    fn build_in(self, folder: &Path) -> Result<()> {
        let (target, profile) =
            folder.parent().zip(folder.file_name()).context("there is no target folder")?;
        let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
        cargo.current_dir(env!("CARGO_MANIFEST_DIR")).args(["build", "--quiet", "--package", self.name()]);
        cargo.arg("--target-dir").arg(target);
        cargo.arg("--profile").arg(if profile == "debug" { "dev".as_ref() } else { profile });
        // These describe the running program. Build scripts that watch them would run again for nothing.
        for (name, _) in env::vars_os() {
            if ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"]
                .iter()
                .any(|it| name.to_string_lossy().starts_with(it))
            {
                cargo.env_remove(name);
            }
        }
        ensure!(cargo.status()?.success(), "cargo failed");
        Ok(())
    }
}
