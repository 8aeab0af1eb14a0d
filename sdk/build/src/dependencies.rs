//! The crates that a module was built from, and which of them depend on which.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use serde_json::Value;

use crate::run;
use crate::toolchain::{TARGET, Toolchain};

pub(crate) struct Dependencies {
    /// The cell's own is the last.
    pub(crate) crates: Vec<Crate>,
}

pub(crate) struct Crate {
    /// Of its library, which may differ from its package's.
    pub(crate) name: String,
    pub(crate) version: String,
    package: String,
    /// `path`, or its git repository, or its own id if it is from a registry.
    origin: String,
    pub(crate) folder: PathBuf,
    /// The folder of its root file.
    sources: PathBuf,
    /// The places of all that it depends on, directly or not. This and the next are empty until [`Dependencies::link`].
    pub(crate) dependencies: BTreeSet<usize>,
    pub(crate) source: String,
}

impl Crate {
    /// `message` is one of cargo's.
    fn of(message: &Value) -> Option<Self> {
        let (target, id) = (&message["target"], message["package_id"].as_str()?);
        target["kind"][0]
            .as_str()
            .filter(|kind| kind.ends_with("lib") && message["reason"] == "compiler-artifact")?;
        let (url, release) = id.rsplit_once('#')?;
        let (package, version) =
            release.split_once('@').unwrap_or((url.split('?').next()?.rsplit('/').next()?, release));
        let origin = match url.split_once('+')?.0 {
            "path" => "path",
            "git" => url,
            _ => id,
        };
        Some(Self {
            name: target["name"].as_str()?.into(),
            version: version.into(),
            package: package.into(),
            origin: origin.into(),
            folder: Path::new(message["manifest_path"].as_str()?).parent()?.into(),
            sources: Path::new(target["src_path"].as_str()?).parent()?.into(),
            dependencies: BTreeSet::new(),
            source: String::new(),
        })
    }

    pub(crate) fn is_local(&self) -> bool {
        self.origin == "path"
    }
}

impl Dependencies {
    pub(crate) fn of(messages: &[Value]) -> Self {
        Self { crates: messages.iter().filter_map(Crate::of).collect() }
    }

    pub(crate) fn link(&mut self, toolchain: &Toolchain, crate_dir: &Path) -> Result<()> {
        let mut cargo = toolchain.cargo();
        cargo.current_dir(crate_dir).args([
            "tree",
            "--edges=normal,no-proc-macro",
            "--no-dedupe",
            "--target",
            TARGET,
        ]);
        let mut above = Vec::<Option<usize>>::new();
        for line in run(cargo.args(["--prefix=depth", "--format= {p}", "--color=never"]))?.lines() {
            let [depth, package, version, ..] = Vec::from_iter(line.split(' '))[..] else { continue };
            let is_it = |it: &Crate| it.package == package && Some(&*it.version) == version.strip_prefix('v');
            let place = self.crates.iter().rposition(is_it);
            above.truncate(depth.parse().with_context(|| format!("cargo's line {line:?} has no depth"))?);
            above.iter().flatten().for_each(|user| self.crates[*user].dependencies.extend(place));
            above.push(place);
        }
        for place in 0..self.crates.len() {
            let (own, mut hasher) = (&self.crates[place], blake3::Hasher::new());
            let used = || own.dependencies.iter().map(|it| &self.crates[*it]);
            if used().any(|it| it.name == "tess_cell") {
                let mut parts =
                    Vec::from_iter(used().filter(|it| it.origin == own.origin && it.name != "tess_cell"));
                parts.sort_by_key(|it| &it.package);
                for Crate { sources, .. } in parts.into_iter().chain([own]) {
                    hash_sources(sources, &mut hasher)
                        .with_context(|| format!("could not read {}", sources.display()))?;
                }
                self.crates[place].source = hasher.finalize().to_hex()[..16].into();
            }
        }
        Ok(())
    }
}

/// It passes over what editors, file managers and builds leave behind, and over the line ends that git may change.
fn hash_sources(path: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    if !path.is_dir() {
        hasher.update(&Vec::from_iter(fs::read(path)?.into_iter().filter(|byte| *byte != b'\r')));
        return Ok(());
    }
    let names = fs::read_dir(path)?.map(|it| Ok(it?.file_name())).collect::<io::Result<BTreeSet<_>>>()?;
    let is_source = |name: &str| !name.starts_with(['.', '#']) && !name.ends_with('~') && name != "target";
    names
        .iter()
        .filter(|it| is_source(&it.to_string_lossy()))
        .try_for_each(|it| hash_sources(&path.join(it), hasher))
}
