//! Has an old release write a network, and packs it. See `record.sh`.

mod changed;
mod driver;
mod local;
mod moved;
mod network;
mod workload;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use tess_old_data::{archive, run};

use crate::changed::Ending;

const FIRST_WITH_HANDOVERS: u16 = 11;
/// The first version whose `tess up` is also recorded after a kill.
const FIRST_KILLED: u16 = 13;
/// The first version whose export and bridge are recorded.
const FIRST_MOVED: u16 = 15;
/// The versions that are also brought to a stop from their logs alone.
const WITHOUT_CHECKPOINTS: [u16; 2] = [9, 13];

/// A folder with one release's `tess` and `tess-rogue`, and the cells that it has built.
struct Release {
    folder: PathBuf,
    version: u16,
}

impl Release {
    fn tess(&self) -> Command {
        Command::new(self.folder.join("tess"))
    }

    fn module(&self, name: &str) -> Result<Vec<u8>> {
        Ok(std::fs::read(self.folder.join(format!("{name}.wasm")))?)
    }

    fn archive(&self, kind: &str) -> PathBuf {
        archive(&format!("{kind}-{}", self.version))
    }

    fn pack(&self, kind: &str, folder: &Path) -> Result<()> {
        let file = self.archive(kind);
        let mut tar = Command::new("tar");
        tar.env("XZ_OPT", "-9").args(["--owner=0", "--group=0", "--numeric-owner", "--sort=name"]);
        // The nodes' text logs name this machine's paths, machine code is only a cache, and programs are large.
        // Rule `start.copied`. An unpacked archive stands for the very disks that it was made from.
        tar.arg("--exclude=born");
        tar.args(["--exclude=log", "--exclude=modules", "--exclude=releases", "-cJf"])
            .arg(&file)
            .arg("-C")
            .arg(folder)
            .arg(".");
        run(&mut tar)?;
        println!("Wrote {}, of {} bytes.", file.display(), file.metadata()?.len());
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let folder = std::env::args_os().nth(1).context("name the folder that holds the release's programs")?;
    let mut release = Release { folder: std::path::absolute(folder)?, version: 1 };
    if let Some((_, number)) = run(release.tess().arg("--version"))?.split_once("(protocol ") {
        release.version = number.trim_end_matches([')', '\n']).parse()?;
    }
    // What is recorded stays as it is.
    if !release.archive("network").exists() {
        network::record(&release).await?;
    }
    for kind in ["local"].into_iter().chain((release.version >= FIRST_KILLED).then_some(local::KILLED)) {
        if !release.archive(kind).exists() {
            local::record(&release, kind).await?;
        }
        if !release.archive(&format!("stopped-{kind}")).exists() {
            local::record_stop(&release, kind)?;
        }
    }
    if WITHOUT_CHECKPOINTS.contains(&release.version) && !release.archive("stopped-unsaved").exists() {
        local::record_stop(&release, local::UNSAVED)?;
    }
    for (kind, ending) in [("handed", Ending::Release), ("changed", Ending::Stop)] {
        if release.version >= FIRST_WITH_HANDOVERS && !release.archive(kind).exists() {
            changed::record(&release, kind, ending).await?;
        }
    }
    if release.version >= FIRST_MOVED && !release.archive("moved").exists() {
        moved::record(&release).await?;
    }
    Ok(())
}
