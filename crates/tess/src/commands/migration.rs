//! Following an upgrade that copies maps, and `tess cancel-upgrade`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tess_client::Manager;
use tess_crypto::Hash;
use tess_protocol::manager::Kept;
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, TenantId};
use tokio::time::sleep;

use crate::output::{Exit, Output};
use crate::session::Session;
use crate::{Globals, upgrade_path};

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
    let migration = manager.migration(cell.number).await;
    ensure!(
        manager.cancel_upgrade(cell.number).await?,
        "no upgrade of {name} is under way, so nothing was changed"
    );
    if let Ok(Some(Migration::Copying { module, .. })) = migration
        && let Err(error) = upgrade_path::note_cancelled(&session, module)
    {
        session.output.remark(format!("warning: {error:#}"));
    }
    let text = format!("Cancelled the upgrade of {name}, which goes on as it was.");
    session.output.result(json!({ "action": "cancelled", "cell": cell.to_string() }), text);
    Ok(Exit::Done)
}

/// An upgrade that an earlier run has begun, and that was seen copying.
pub(crate) struct UnderWay {
    pub(crate) manager: Manager,
    pub(crate) cell: CellId,
    pub(crate) from: Hash,
    pub(crate) module: Hash,
    pub(crate) kept: Kept,
    /// Absent if it ended before they were read.
    pub(crate) args: Option<Vec<u8>>,
}

impl UnderWay {
    pub(crate) async fn of(manager: &Manager, number: u32) -> Result<Option<Self>> {
        let (summary, migration) = (manager.summary(number).await?, manager.migration(number).await?);
        let (Some(summary), Some(Migration::Copying { module, .. })) = (summary, migration) else {
            return Ok(None);
        };
        let kept = manager.migration_kept(number).await?;
        let (cell, args) = (manager.cell(number), manager.migration_args(number).await?);
        Ok(Some(Self { manager: manager.clone(), cell, from: summary.module, module, kept, args }))
    }

    /// A run that has waited for an upgrade must not make it anew if it fails, since its owner may have cancelled it.
    pub(crate) async fn wait_for_success(&self, output: Output) -> Result<()> {
        let Self { manager, cell, from, .. } = self;
        wait_for_end(manager, cell.number, output).await?;
        ensure!(
            manager.entry(cell.number).await?.is_none_or(|it| it.module != *from),
            "the upgrade of cell {cell} was cancelled or has failed, so the cell goes on as it was. `tess logs {cell}` says why"
        );
        Ok(())
    }
}

pub(crate) async fn all_under_way(session: &Session, tenant: TenantId) -> Result<Vec<UnderWay>> {
    let mut found = Vec::new();
    for subnet in session.subnets().await? {
        let manager = session.pool.manager(&session.client, subnet, tenant);
        for (number, _) in manager.migrations().await.with_context(|| format!("on subnet {subnet}"))? {
            found.extend(UnderWay::of(&manager, number).await?);
        }
    }
    Ok(found)
}

/// Waits for the cell's migration, and for the freeing that follows it.
pub(crate) async fn wait_for_end(manager: &Manager, number: u32, output: Output) -> Result<()> {
    let wait = async {
        while manager.migration(number).await?.is_some() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    showing_progress(manager, number, output, wait).await
}

/// Waits for these cells' migrations, and for the storage of any other cell's spare copy that is being freed.
pub(crate) async fn wait_for_ends(manager: &Manager, cells: &[CellId], output: Output) -> Result<()> {
    for (number, migration) in manager.migrations().await? {
        if matches!(migration, Migration::Freeing { .. }) || cells.contains(&manager.cell(number)) {
            wait_for_end(manager, number, output).await?;
        }
    }
    Ok(())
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
