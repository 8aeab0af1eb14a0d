//! `tess export` and `tess import`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use hex::FromHex;
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use serde_json::json;
use tess_protocol::NetworkId;
use tess_session::text::count;
use tess_transfer::{Export, Exported, Summary};
use tokio::signal::unix::{SignalKind, signal};

use crate::Globals;
use crate::output::Exit;
use crate::session::{Session, Without};

#[derive(clap::Args)]
pub(crate) struct ExportArgs {
    /// It must not exist yet
    file: PathBuf,
    /// Export even while calls between cells are under way. The copy then has some of their steps, and never runs the others
    #[arg(long)]
    while_running: bool,
    #[command(flatten)]
    without: Without,
}

#[derive(clap::Args)]
pub(crate) struct ImportArgs {
    /// From `tess export`
    #[arg(required_unless_present = "abandon")]
    file: Option<PathBuf>,
    /// Free the rows of an import that you will not finish
    #[arg(long, conflicts_with = "file")]
    abandon: bool,
    /// Only for a file that version 13 wrote: the id of the first network that the tenant was on
    #[arg(long, value_name = "NETWORK", conflicts_with = "abandon", value_parser = |text: &str| FromHex::from_hex(text).map(NetworkId))]
    origin: Option<NetworkId>,
}

pub(crate) async fn export(
    ExportArgs { file, while_running, without }: ExportArgs,
    globals: &Globals,
) -> Result<Exit> {
    ensure!(!file.exists(), "{} exists already", file.display());
    let session = Session::open_to_look(globals).await?;
    without.apply(&session).await;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // A signal must not end the process before the unfinished file has been removed.
    let exported = tokio::select! {
        exported = tess_transfer::export(&session, &file, while_running) => {
            Some(exported.inspect_err(|error| without.suggest(*session.output, error))?)
        }
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
    };
    let Some(Exported { summary: Summary { cells, rows, digest, is_settled }, bytes, heights }) = exported
    else {
        bail!("nothing was written: the export was interrupted")
    };
    let heights = BTreeMap::from_iter(heights.into_iter().map(|(subnet, height)| (subnet.0, height)));
    let left_out = Vec::from_iter(session.left_out().into_iter().map(|subnet| subnet.0));
    session.output.result(
        json!({ "file": file, "bytes": bytes, "cells": cells, "rows": rows, "heights": heights, "left_out": left_out, "is_settled": is_settled, "digest": digest }),
        format!("Exported {} with {} rows, in {}. Their digest is {digest}.", count(cells as usize, "cell"), HumanCount(rows), HumanBytes(bytes)),
    );
    Ok(Exit::Done)
}

pub(crate) async fn import(args: ImportArgs, globals: &Globals) -> Result<Exit> {
    let export = args.file.as_deref().map(Export::open).transpose()?;
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    let Some(export) = export else { return abandon(&session).await };

    let progress = if globals.json { ProgressBar::hidden() } else { ProgressBar::new(export.frames()) };
    let imported = tess_transfer::import(&session, &export, args.origin, || progress.inc(1)).await?;
    progress.finish_and_clear();
    let Some(Summary { cells, rows, digest, is_settled }) = imported else {
        let text = "Nothing was changed: this file's import has ended already, and a tenant takes only one.";
        session.output.result(json!({ "action": "unchanged" }), text);
        return Ok(Exit::Done);
    };
    if !is_settled {
        session.output.remark("warning: the export was made with --while-running, so the work that was under way will never finish");
    }
    session.output.result(
        json!({ "cells": cells, "rows": rows, "is_settled": is_settled, "digest": digest }),
        format!(
            "Imported {} with {} rows. Their digest is {digest}.",
            count(cells as usize, "cell"),
            HumanCount(rows)
        ),
    );
    Ok(Exit::Done)
}

async fn abandon(session: &Session) -> Result<Exit> {
    let errors = tess_transfer::abandon_import(session).await?;
    if errors.is_empty() {
        session.output.result(json!({ "action": "abandoned" }), "The tenant has no unfinished import now.");
    }
    Ok(session.output.errors(errors))
}
