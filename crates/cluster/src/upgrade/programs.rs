//! The copies of `tess` in a network's `releases/`, one for each protocol version that has run it.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tess_protocol::PROTOCOL_VERSION;

use super::rename_durably;
use crate::Folder;

/// Unlike the program's path, this is still the running program after another has been installed.
const RUNNING_PROGRAM: &str = "/proc/self/exe";

impl Folder {
    pub fn program(&self, version: u16) -> PathBuf {
        tess_node::release_file(&self.releases(), version)
    }

    /// Keeps a copy of the running program, which must be `tess`, since the next version needs it to replay this one's logs.
    /// A hard link would not do: `cp` installs a release by overwriting the last.
    pub fn keep_program(&self) -> Result<()> {
        let kept = self.program(PROTOCOL_VERSION);
        let keep = || {
            let stamp = |file: fs::Metadata| Ok((file.len(), file.modified()?));
            let ours = fs::metadata(RUNNING_PROGRAM).and_then(stamp)?;
            if fs::symlink_metadata(&kept).and_then(stamp).is_ok_and(|its| its == ours) {
                return Ok(());
            }
            fs::create_dir_all(self.releases())?;
            let turn = File::open(self.releases())?;
            turn.lock()?;
            let draft = self.releases().join(".draft");
            _ = fs::remove_file(&draft);
            let copied = fs::copy(RUNNING_PROGRAM, &draft).and_then(|_| File::open(&draft));
            let copy = copied.inspect_err(|_| _ = fs::remove_file(&draft))?;
            copy.set_permissions(Permissions::from_mode(0o755))?;
            copy.set_modified(ours.1)?;
            copy.sync_all()?;
            rename_durably(&draft, &kept)
        };
        keep().with_context(|| format!("cannot keep a copy of this program as {}", kept.display()))
    }

    pub(super) fn check_program(&self, version: u16) -> Result<()> {
        ensure!(
            version > 1,
            "it is of protocol version 1, which cannot stop for an upgrade. See \"Upgrading by hand\" in docs/operate/upgrading.md"
        );
        let file = self.program(version);
        let check = || {
            tess_node::check_trusted(&file)?;
            let said = Command::new(&file).arg("--version").stdin(Stdio::null()).output()?.stdout;
            let said = String::from_utf8_lossy(&said);
            ensure!(said.contains(&format!("(protocol {version})")), "its version is {:?}", said.trim());
            Ok(())
        };
        check().with_context(|| {
            format!(
                "only a release of protocol version {version} can finish its last blocks. Run `install -D THAT_TESS {0}`, \
                 and try again. Cannot use {0}",
                file.display()
            )
        })
    }
}
