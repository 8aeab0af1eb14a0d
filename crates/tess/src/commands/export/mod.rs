mod cut;
pub(super) mod subnet;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tess_client::Error;
use tess_protocol::Header;
use tess_protocol::api::ReadAt;
use tess_session::text::count;
use tokio::signal::unix::{SignalKind, signal};

use self::cut::Cut;
use self::subnet::SubnetReader;
use crate::Globals;
use crate::export_file::{Contents, Index, Writer};
use crate::output::Exit;
use crate::session::Session;

pub(super) use self::cut::await_time;

/// A height may be kept by only one replica, and four of thirteen may fail.
const TRIES_MAX: u32 = 5;
const UNSETTLED: &str = "nothing was written: the tenant has work under way, which an export would lose. \
    Stop its callers with `tess passes`, or have the operator suspend it, and try again. If it is suspended already, \
    some answer may wait for `tess resume`. For a copy that may lack such work, add --while-running";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// It must not exist yet
    file: PathBuf,
    /// Export even while calls between cells are under way. The copy then has some of their steps, and never runs the others
    #[arg(long)]
    while_running: bool,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    ensure!(!args.file.exists(), "{} exists already", args.file.display());
    let session = Session::open_to_look(globals).await?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // A signal must not end the process before the unfinished file has been removed.
    tokio::select! {
        ended = export_with_retries(&session, &args) => return ended,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    bail!("nothing was written: the export was interrupted")
}

async fn export_with_retries(session: &Session, args: &Args) -> Result<Exit> {
    for _ in 1..TRIES_MAX {
        match export(session, args).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::HeightExpired(_))) => {
                session
                    .output
                    .remark("A replica has stopped serving its height, so the export begins again.");
            }
            ended => return ended,
        }
    }
    export(session, args).await
}

async fn export(session: &Session, &Args { ref file, while_running }: &Args) -> Result<Exit> {
    let writer = RefCell::new(Writer::beside(file)?);
    let (cuts, mut is_settled) = cut::choose(session, while_running).await?;
    ensure!(is_settled || while_running, UNSETTLED);

    let of_subnet = async |Cut { header: Header { subnet, height, time, .. }, statement, .. }| {
        let reader = SubnetReader {
            session,
            subnet,
            at: ReadAt::Exactly(height),
            writer: Some(&writer),
            seqs_max: Default::default(),
        };
        let (contents, is_idle) =
            reader.run().await.with_context(|| format!("nothing was written: on subnet {subnet}"))?;
        let storage_bytes = statement.levels.storage_bytes + contents.storage_bytes;
        anyhow::Ok((Contents { height, time, storage_bytes, ..contents }, is_idle))
    };
    let mut subnets = Vec::new();
    for (contents, is_idle) in try_join_all(cuts.into_iter().map(of_subnet)).await? {
        is_settled &= is_idle;
        subnets.push(contents);
    }
    ensure!(is_settled || while_running, UNSETTLED);

    let index = Index { network: session.pool.network().id, tenant: session.tenant, is_settled, subnets };
    let (bytes, (cells, rows), digest) =
        (writer.into_inner().finish(&index, file)?, index.size(), index.digest());
    let heights = BTreeMap::from_iter(index.subnets.iter().map(|it| (it.subnet.0, it.height)));
    session.output.result(
        json!({ "file": file, "bytes": bytes, "cells": cells, "rows": rows, "heights": heights, "is_settled": is_settled, "digest": digest }),
        format!("Exported {} with {} rows, in {}. Their digest is {digest}.", count(cells as usize, "cell"), HumanCount(rows), HumanBytes(bytes)),
    );
    Ok(Exit::Done)
}
