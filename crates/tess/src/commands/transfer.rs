//! `tess export` and `tess import`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use hex::FromHex;
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use serde_json::json;
use tess_protocol::{NetworkId, SubnetId};
use tess_session::text::count;
use tess_transfer::{Export, Exported, Imported, Summary};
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
    /// Take a file that was exported without this subnet, as if the tenant had no cell there. Repeat it for several
    #[arg(long, value_name = "N", conflicts_with = "abandon")]
    without_subnet: Vec<u16>,
}

pub(crate) async fn export(
    ExportArgs { file, while_running, without }: ExportArgs,
    globals: &Globals,
) -> Result<Exit> {
    ensure!(!file.exists(), "{} exists already", file.display());
    let session = Session::open_to_look(globals).await?;
    without.apply(&session).await;
    let exported = unless_interrupted(tess_transfer::export(&session, &file, while_running)).await;
    let exported = exported.inspect_err(|error| without.suggest(*session.output, error))?;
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

/// `None` after Ctrl-C or SIGTERM, which must not end the process before the work's unfinished files have been removed.
pub(crate) async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        outcome = work => outcome.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    }
}

pub(crate) async fn import(args: ImportArgs, globals: &Globals) -> Result<Exit> {
    let export = args.file.as_deref().map(Export::open).transpose()?;
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    let Some(export) = export else { return abandon(&session).await };

    let progress = if globals.json { ProgressBar::hidden() } else { ProgressBar::new(export.frames()) };
    let without = Vec::from_iter(args.without_subnet.into_iter().map(SubnetId));
    let imported =
        tess_transfer::import(&session, &export, args.origin, &without, || progress.inc(1)).await?;
    progress.finish_and_clear();
    let Some(Imported { summary: Summary { cells, rows, digest, is_settled }, unset_families }) = imported
    else {
        let text = "Nothing was changed: this file's import has ended already, and a tenant takes only one.";
        session.output.result(json!({ "action": "unchanged" }), text);
        return Ok(Exit::Done);
    };
    if !is_settled {
        session.output.remark("warning: the export was made with --while-running, so the work that was under way will never finish");
    }
    session.output.result(
        json!({ "cells": cells, "rows": rows, "is_settled": is_settled, "digest": digest, "unset_families": unset_families }),
        format!(
            "Imported {} with {} rows. Their digest is {digest}.",
            count(cells as usize, "cell"),
            HumanCount(rows)
        ),
    );
    for name in &unset_families {
        session.output.remark(format!(
            "Family {name} lived only on subnets that the export left out, so the file lacks its module. It can have no member until \
             you run `tess family SOURCE --name {name}`."
        ));
    }
    Ok(if unset_families.is_empty() { Exit::Done } else { Exit::CertifiedNo })
}

async fn abandon(session: &Session) -> Result<Exit> {
    let errors = tess_transfer::abandon_import(session).await?;
    if errors.is_empty() {
        session.output.result(json!({ "action": "abandoned" }), "The tenant has no unfinished import now.");
    }
    Ok(session.output.errors(errors))
}
