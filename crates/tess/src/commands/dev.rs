use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use tokio::time::sleep;

use crate::Globals;
use crate::commands::{deploy, up};
use crate::output::Exit;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cell: deploy::Args,
    #[command(flatten)]
    network: up::Args,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let network = up::start(&args.network, globals).await?;
    let redeploy = async {
        loop {
            let watched = watched(&args.cell.source);
            let deployed = last_change(&watched);
            // A mistake in the source is a reason to save again, not to lose the network.
            if let Err(error) = deploy::deploy(&args.cell, globals, super::build::draft).await {
                globals.output().error(&error);
            }
            globals.output().remark(format!("Watching {} for changes.", args.cell.source.display()));
            while last_change(&watched) == deployed {
                sleep(POLL_INTERVAL).await;
            }
        }
    };
    tokio::select! {
        exit = up::supervise(network, globals.output()) => exit,
        never = redeploy => never,
    }
}

/// A module; or the manifest and `src` of a crate, and of each library that it uses by `path`.
fn watched(source: &Path) -> Vec<PathBuf> {
    if !source.is_dir() {
        return vec![source.into()];
    }
    let folders = tess_build::source_folders(source).unwrap_or_else(|_| [source.into()].into());
    folders
        .iter()
        .flat_map(|folder| ["src", "Cargo.toml", "build.rs"].map(|name| folder.join(name)))
        .collect()
}

fn last_change(watched: &[PathBuf]) -> Vec<Option<SystemTime>> {
    watched.iter().map(|path| newest_in(path)).collect()
}

fn newest_in(path: &Path) -> Option<SystemTime> {
    let inside =
        fs::read_dir(path).into_iter().flatten().flatten().filter_map(|entry| newest_in(&entry.path()));
    inside.chain(fs::metadata(path).and_then(|it| it.modified())).max()
}
