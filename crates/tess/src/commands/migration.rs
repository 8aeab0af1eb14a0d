//! Following an upgrade that copies maps, and `tess cancel-upgrade`.

use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tess_client::Manager;
use tess_crypto::Hash;
use tess_protocol::migration::Migration;
use tokio::time::sleep;

use crate::Globals;
use crate::output::{Exit, Output};
use crate::session::Session;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REMARK_INTERVAL: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A name, or an id such as 0.1.1
    cell: String,
}

pub(crate) async fn cancel(Args { cell: name }: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    // It takes no turn, since the `tess deploy` that waits for the upgrade has that. Running twice does no harm.
    let cell = session.cell(&name).await?;
    let manager = session.owners_manager_of(cell.subnet, cell.tenant).await?;
    ensure!(
        manager.cancel_upgrade(cell.number).await?,
        "no upgrade of {name} is under way, so nothing was changed"
    );
    let text = format!("Cancelled the upgrade of {name}, which goes on as it was.");
    session.output.result(json!({ "action": "cancelled", "cell": cell.to_string() }), text);
    Ok(Exit::Done)
}

/// Waits for a migration to that module which an earlier run has begun, and for the freeing that follows any.
pub(crate) async fn wait_for_earlier(
    manager: &Manager,
    number: u32,
    wanted: Hash,
    output: Output,
) -> Result<()> {
    let wait = async {
        while let Some(migration) = manager.migration(number).await? {
            let (cell, is_other) = (
                manager.cell(number),
                matches!(migration, Migration::Copying { module, .. } if module != wanted),
            );
            ensure!(
                !is_other,
                "nothing was changed: cell {cell} is being upgraded to another module. Wait, or run `tess cancel-upgrade {cell}`"
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    showing_progress(manager, number, output, wait).await
}

pub(crate) async fn wait_for_start(manager: &Manager, number: u32) {
    while !matches!(manager.migration(number).await, Ok(Some(_))) {
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) async fn showing_progress<T>(
    manager: &Manager,
    number: u32,
    output: Output,
    work: impl Future<Output = T>,
) -> T {
    let show = async {
        loop {
            sleep(REMARK_INTERVAL).await;
            match manager.migration(number).await {
                Ok(Some(Migration::Copying { rows, .. })) => {
                    output.remark(format!(
                        "{} rows converted. This goes on even if you stop tess",
                        HumanCount(rows)
                    ));
                }
                Ok(Some(Migration::Freeing { .. })) => {
                    output.remark("The last upgrade's spare copy is being freed")
                }
                _ => {}
            }
        }
    };
    tokio::select! {
        done = work => done,
        never = show => never,
    }
}
