use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use indicatif::{HumanCount, ProgressBar};
use serde_json::json;
use tess_client::{Error, Manager};
use tess_protocol::import::{Instalment, Phase};
use tess_protocol::{Failure, Verdict};

use crate::Globals;
use crate::export_file::{Contents, Export};
use crate::output::{Exit, count};
use crate::session::Session;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// From `tess export`
    #[arg(required_unless_present = "abandon")]
    file: Option<PathBuf>,
    /// Free the rows of an import that you will not finish
    #[arg(long, conflicts_with = "file")]
    abandon: bool,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let export = args.file.as_deref().map(Export::open).transpose()?;
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    let Some(export) = export else { return abandon(&session).await };

    let index = &export.index;
    ensure!(
        index.tenant == session.tenant,
        "nothing was changed: cells hold each other's addresses, so this export can only become tenant {0}. Add --tenant {0}",
        index.tenant
    );
    ensure!(
        index.network != session.pool.network().id,
        "nothing was changed: the export is of this very network, whose old calls could run again in its cells"
    );
    let check = async |it: &Contents| {
        check(&session, &export, it)
            .await
            .with_context(|| format!("nothing was changed: on subnet {}", it.subnet))
    };
    let managers = try_join_all(index.subnets.iter().map(check)).await?;

    let frames = index.subnets.iter().map(|it| it.frames.len() as u64).sum();
    let progress = if globals.json { ProgressBar::hidden() } else { ProgressBar::new(frames) };
    for phase in [Phase::Contents, Phase::Cells, Phase::Opening] {
        let loads = managers
            .iter()
            .zip(&index.subnets)
            .map(|(manager, contents)| load(manager, &export, contents, phase, &progress));
        try_join_all(loads)
            .await
            .context("the import is not finished. Run the same command again to go on")?;
    }
    progress.finish_and_clear();

    if !index.is_settled {
        session.output.remark("warning: the export was made with --while-running, so the work that was under way will never finish");
    }
    let ((cells, rows), digest) = (index.size(), index.digest());
    session.output.result(
        json!({ "cells": cells, "rows": rows, "is_settled": index.is_settled, "digest": digest }),
        format!(
            "Imported {} with {} rows. Their digest is {digest}.",
            count(cells as usize, "cell"),
            HumanCount(rows)
        ),
    );
    Ok(Exit::Done)
}

/// Finds out what would stop the import half way, before any subnet is changed.
async fn check(session: &Session, export: &Export, contents: &Contents) -> Result<Manager> {
    session.catch_up(contents.subnet).await?;
    let manager = session.owners_manager(contents.subnet).await?;
    manager.fill_gaps().await?;
    if let Some(earlier) = manager.import().await? {
        let mend = if earlier.has_ended { "" } else { ". Finish that, or run `tess import --abandon`" };
        ensure!(earlier.export == export.hash, "the tenant has had the import of another file{mend}");
        return Ok(manager);
    }
    let usage = session.pool.usage(&session.client, contents.subnet).await?;
    let usage = usage
        .into_iter()
        .find(|it| it.usage.tenant == session.tenant)
        .context("the tenant has no statement")?
        .usage;
    ensure!(
        usage.statement.levels.cells == 0 && manager.free_number().await? == Some(1),
        "only a tenant that has never had a cell can take an import"
    );
    let needs = [contents.storage_bytes, contents.cells.into(), contents.modules.len() as u64];
    for ((quota, used, limit), need) in usage.quotas().into_iter().zip(needs) {
        ensure!(
            used + need <= limit,
            "the tenant's quota of {quota} is {limit}, and the import needs {}",
            used + need
        );
    }
    Ok(manager)
}

/// Sends the subnet's frames of one phase, but for those that it has had.
async fn load(
    manager: &Manager,
    export: &Export,
    contents: &Contents,
    phase: Phase,
    progress: &ProgressBar,
) -> Result<()> {
    let needs_modules = phase == Phase::Contents && !manager.import().await?.is_some_and(|it| it.has_ended);
    for module in contents.modules.iter().filter(|_| needs_modules) {
        manager.deploy(&export.module(*module)?).await?;
    }
    loop {
        let (taken, mut unread) = (manager.import().await?.map_or(0, |it| it.parts), Ok(()));
        let mut end: u64 =
            contents.frames.iter().filter(|it| it.phase < phase).map(|it| u64::from(it.parts)).sum();
        let frames = contents.frames.iter().filter(|it| it.phase == phase).filter_map(|frame| {
            let first = end;
            end += u64::from(frame.parts);
            (end > taken).then_some((first, frame))
        });
        let instalments = frames.map_while(|(first, frame)| {
            let parts = export.parts(frame).map_err(|error| unread = Err(error)).ok()?;
            Some(Instalment { export: export.hash, first, parts })
        });
        match manager.import_all(instalments, || progress.inc(1)).await {
            // It has kept the parts for which it had gas.
            Err(Error::ManagerDenied(Verdict::Failed(Failure::OutOfGas))) => manager.guard_reads().await?,
            sent => return unread.and(sent.with_context(|| format!("on subnet {}", contents.subnet))),
        }
    }
}

async fn abandon(session: &Session) -> Result<Exit> {
    let abandon = async |subnet| {
        session.catch_up(subnet).await?;
        if session.manager(subnet).import().await?.is_some_and(|it| !it.has_ended) {
            let manager = session.owners_manager(subnet).await?;
            manager.fill_gaps().await?;
            manager.abandon_import().await?;
        }
        Ok(())
    };
    let errors = session.on_subnets(None, abandon).await;
    if errors.is_empty() {
        session.output.result(json!({ "action": "abandoned" }), "The tenant has no unfinished import now.");
    }
    Ok(session.output.errors(errors))
}
