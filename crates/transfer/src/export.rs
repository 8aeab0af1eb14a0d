//! Reads a tenant on all its subnets, and writes the file.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tess_client::Error;
use tess_protocol::api::ReadAt;
use tess_protocol::{Header, Height, SubnetId};
use tess_session::Session;

use crate::cut::{self, Cut};
use crate::export_file::{Contents, Index, Summary, Writer};
use crate::subnet::SubnetReader;

/// A height may be kept by only one replica, and four of thirteen may fail.
const TRIES_MAX: u32 = 5;
const UNSETTLED: &str = "nothing was written: the tenant has work under way, which an export would lose. \
    Stop its callers with `tess passes`, or have the operator suspend it, and try again. If it is suspended already, \
    some answer may wait for `tess resume`. For a copy that may lack such work, add --while-running";

/// A finished export.
pub struct Exported {
    pub summary: Summary,
    /// The size of the file.
    pub bytes: u64,
    /// The height at which each subnet was read.
    pub heights: BTreeMap<SubnetId, Height>,
}

/// Writes the session's tenant to `file`. Unless `while_running`, it fails if calls between cells are under way.
/// If it fails or is dropped, it leaves no file.
pub async fn export(session: &Session, file: &Path, while_running: bool) -> Result<Exported> {
    for _ in 1..TRIES_MAX {
        match try_once(session, file, while_running).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::HeightExpired(_))) => {
                session.remark("A replica has stopped serving its height, so the export begins again.");
            }
            ended => return ended,
        }
    }
    try_once(session, file, while_running).await
}

async fn try_once(session: &Session, file: &Path, while_running: bool) -> Result<Exported> {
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
    // Rule `family.one-home`. A home that lacks a list would create again, on the new network, the members that others have.
    let mut earlier_lists = BTreeMap::new();
    for (name, count) in subnets.iter().flat_map(|it| &it.earlier_lists) {
        ensure!(
            *earlier_lists.entry(name).or_insert(count) == count,
            "nothing was written: not every subnet has the latest subnets of family `{name}`. \
             Run `tess family` again, or after a restore `tess realign`"
        );
    }

    let (network, left_out) = (session.pool.network().id, session.left_out());
    let index = Index { network, tenant: session.tenant, is_settled, subnets, left_out };
    let bytes = writer.into_inner().finish(&index, file)?;
    let heights = BTreeMap::from_iter(index.subnets.iter().map(|it| (it.subnet, it.height)));
    Ok(Exported { summary: index.summary(), bytes, heights })
}
