//! Calls that were open when their subnet was restored. Each may have run on the lost chain, and been paid for.
//!
//! So nothing shows that such a call has not run. Its key is never freed, and its bytes are kept unless it gets a verdict.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use hyper::StatusCode;
use tess_protocol::CellId;
use tess_session::{Session, outcomes};
use tokio::time::timeout;

use super::answer::Answer;
use super::cells::Cells;
use super::lost_calls::next_nonce;
use super::restores::restored_since;
use super::store::{OpenCall, Store};

/// No restore is as quick.
const RESTORE_TIME_MIN: Duration = Duration::from_secs(1);
/// How long a subnet that is down holds up the start of a bridge that has open calls to it.
const CHECK_TIME_MAX: Duration = Duration::from_secs(5);

/// Whether the call's subnet has been restored since it was signed, or cannot say.
pub(super) async fn may_have_run(session: &Session, open: &OpenCall, keeps_calls: bool) -> bool {
    let since = open.signed_after.or(open.accepted);
    // Only a bridge that keeps calls follows its subnets.
    if open.signed_at.is_some_and(|it| it.elapsed() < RESTORE_TIME_MIN) || since.is_none() && !keeps_calls {
        return false;
    }
    restored_since(session, open.call.cell().subnet, since).await.map_or(true, |it| it.0)
}

pub(super) fn answer(open: &OpenCall) -> Answer {
    let why = "the call may have run before a restore from a backup, which has lost its cell or the release that it was signed for";
    Answer::new(StatusCode::BAD_GATEWAY, &outcomes::open(&open.call, "unknown", why))
}

/// Makes lost calls of those that the last run left open, if they would only fail and so use up their nonces.
pub(super) async fn set_aside_unfit(session: &Session, cells: &Cells, store: &Store) -> Result<()> {
    let mut by_cell = HashMap::<CellId, Vec<OpenCall>>::new();
    // Fillers have no identity.
    for open in store.open_calls()?.into_iter().filter(|it| it.identity.is_some()) {
        by_cell.entry(open.call.cell()).or_default().push(open);
    }
    let check = |(cell, calls)| timeout(CHECK_TIME_MAX, unfit(session, cells, cell, calls));
    let unfit = join_all(by_cell.into_iter().map(check)).await.into_iter().flatten().flatten().flatten();
    join_all(unfit.map(|open| store.end(open.clone(), answer(&open), true))).await;
    Ok(())
}

async fn unfit(
    session: &Session,
    cells: &Cells,
    cell: CellId,
    mut calls: Vec<OpenCall>,
) -> Result<Vec<OpenCall>> {
    session.catch_up(cell.subnet).await?;
    if let Some(next) = next_nonce(session, cell).await? {
        let described =
            cells.describe(&cell.to_string()).await.map_err(|it| anyhow::anyhow!("{}", it.json))?;
        calls.retain(|it| it.call.nonce() >= next && !described.module.takes(&it.call));
    }
    let mut lost = Vec::new();
    calls.sort_by_key(|it| it.call.nonce());
    for alike in calls.chunk_by(|a, b| a.signed_after == b.signed_after) {
        if restored_since(session, cell.subnet, alike[0].signed_after).await?.0 {
            lost.extend_from_slice(alike);
        }
    }
    Ok(lost)
}
