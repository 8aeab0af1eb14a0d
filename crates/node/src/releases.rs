//! The releases that the operator has staged, and how the node becomes one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, iter, thread};

use anyhow::{Context, Result, ensure};
use tess_protocol::PROTOCOL_VERSION;
use tess_replica::Preparations;
use tokio::sync::watch;

use crate::{Config, KeyFolder};

/// A release is staged under this name and its protocol version, so that any older release finds the one that it needs.
const PREFIX: &str = "tess-protocol-";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Changes whenever a file, its owner or its permissions do.
type FileStamp = (u64, i64, i64);

pub(crate) struct Releases {
    /// A release counts in the first of these that has its name.
    folders: Vec<PathBuf>,
    keys: KeyFolder,
    /// Whether each was fit to run, when it was last checked.
    checked: BTreeMap<u16, (FileStamp, bool)>,
}

/// What `tess node --check` prints if all is well. Releases read each other's, so it must never change.
pub(crate) fn verdict(version: u16) -> String {
    format!("This release runs protocol version {version}, and can use the node's files.\n")
}

/// A bare name would be looked up in `PATH`.
pub fn release_file(folder: &Path, version: u16) -> PathBuf {
    Path::new(".").join(folder).join(format!("{PREFIX}{version}"))
}

/// The program will be given the node's keys, so it must come from someone who could replace the running one.
pub fn check_trusted(program: &Path) -> Result<()> {
    let (name, file) = (fs::symlink_metadata(program)?, fs::metadata(program)?);
    let trusted = [0, rustix::process::geteuid().as_raw(), fs::metadata("/proc/self/exe")?.uid()];
    ensure!(trusted.contains(&name.uid()) && trusted.contains(&file.uid()), "it belongs to another user");
    ensure!(file.mode() & 0o002 == 0, "anyone can write to it");
    Ok(())
}

/// The folder of the name by which the program was started, and that of its file. They differ if the name is a symbolic link.
fn beside_program() -> Vec<PathBuf> {
    let name = Path::new(".").join(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    iter::once(name).chain(env::current_exe()).filter_map(|path| Some(path.parent()?.to_owned())).collect()
}

impl Releases {
    pub(crate) fn new(config: &Config) -> Self {
        let folders = config.releases.clone().map_or_else(beside_program, |folder| vec![folder]);
        Self { folders, keys: KeyFolder::new(config), checked: BTreeMap::new() }
    }

    /// Looks on a thread of its own, until the receiver is dropped.
    pub(crate) fn watch(mut self) -> Result<watch::Receiver<Preparations>> {
        let (sender, receiver) = watch::channel(Preparations::default());
        thread::Builder::new().name("releases".into()).spawn(move || {
            while !sender.is_closed() {
                let found = self.look();
                if found.cannot_keep_epochs && !sender.borrow().cannot_keep_epochs {
                    tracing::warn!("this node cannot write to its key folder, and would stop at a handover. Set `keys` in its settings");
                }
                sender.send_if_modified(|known| std::mem::replace(known, found) != *known);
                thread::sleep(LOOK_INTERVAL);
            }
        })?;
        Ok(receiver)
    }

    fn look(&mut self) -> Preparations {
        let entries = self.folders.iter().flat_map(fs::read_dir).flatten().flatten();
        let named: BTreeSet<u16> = entries
            .filter_map(|entry| entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok())
            .collect();
        let versions = named
            .into_iter()
            .filter(|version| *version > PROTOCOL_VERSION && self.is_fit(*version))
            .collect();
        let shares = self.keys.shares().unwrap_or_default();
        Preparations {
            versions,
            shares: shares.iter().map(|it| it.epoch).collect(),
            memberships: shares.iter().map(|it| it.membership.digest()).collect(),
            cannot_keep_epochs: !self.keys.seems_writable(),
        }
    }

    pub(crate) fn is_fit(&mut self, version: u16) -> bool {
        let Ok(stamp) = fs::metadata(self.file(version)).map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
        else {
            return false;
        };
        if self.checked.get(&version).is_none_or(|(checked, _)| *checked != stamp) {
            let (outcome, file) = (self.check(version), self.file(version));
            match &outcome {
                Ok(()) => tracing::info!("{} is staged", file.display()),
                Err(error) => tracing::error!(
                    "cannot switch to {}: {error:#}. Mend that, and `touch` the file",
                    file.display()
                ),
            }
            self.checked.insert(version, (stamp, outcome.is_ok()));
        }
        self.checked[&version].1
    }

    fn check(&self, version: u16) -> Result<()> {
        check_trusted(&self.file(version))?;
        self.keys.check_writable()?;
        let output =
            self.command(version).arg("--check").stdin(Stdio::null()).output().context("it does not run")?;
        let said =
            String::from_utf8_lossy(if output.status.success() { &output.stdout } else { &output.stderr });
        ensure!(
            output.status.success() && said == verdict(version),
            "asked to check the node's files, it says {:?}",
            said.trim()
        );
        Ok(())
    }

    /// Replaces this process, which keeps its id and its standard streams. Returns only if that fails.
    pub(crate) fn switch_to(
        &self,
        version: u16,
        variables: impl IntoIterator<Item = (&'static str, String)>,
    ) -> anyhow::Error {
        let error = self.command(version).envs(variables).exec();
        anyhow::Error::from(error).context(format!("cannot switch to {}", self.file(version).display()))
    }

    fn command(&self, version: u16) -> Command {
        let mut command = Command::new(self.file(version));
        command.args(env::args_os().skip(1));
        command
    }

    fn file(&self, version: u16) -> PathBuf {
        let files = self.folders.iter().map(|folder| release_file(folder, version));
        files.min_by_key(|file| !file.exists()).unwrap_or_default()
    }
}
