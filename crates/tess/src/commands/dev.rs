use std::fs;
use std::path::Path;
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
            let deployed = last_change(&args.cell.source);
            // A mistake in the source is a reason to save again, not to lose the network.
            if let Err(error) = deploy::deploy(&args.cell, globals).await {
                globals.output().error(&error);
            }
            globals.output().remark(format!("Watching {} for changes.", args.cell.source.display()));
            while last_change(&args.cell.source) == deployed {
                sleep(POLL_INTERVAL).await;
            }
        }
    };
    tokio::select! {
        exit = up::supervise(network, globals.output()) => exit,
        never = redeploy => never,
    }
}

/// Of a module, or of a crate's manifest and all under its `src`.
fn last_change(source: &Path) -> Option<SystemTime> {
    if source.is_dir() {
        newest_in(&source.join("src")).max(newest_in(&source.join("Cargo.toml")))
    } else {
        newest_in(source)
    }
}

fn newest_in(path: &Path) -> Option<SystemTime> {
    let inside =
        fs::read_dir(path).into_iter().flatten().flatten().filter_map(|entry| newest_in(&entry.path()));
    inside.chain(fs::metadata(path).and_then(|it| it.modified())).max()
}
