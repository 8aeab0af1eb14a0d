//! Calls that were open when their subnet was restored. Each may have run on the lost chain, and been paid for.
//!
//! So nothing shows that such a call has not run. Its key is never freed, and its bytes are kept unless it gets a verdict.
//! It could name another payment in another release or cell, so only its owner has it sent again.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use tess_protocol::{CellId, Nonce};
use tess_session::{Session, outcomes};

use super::answer::Answer;
use super::cells::Cache;
use super::identity::Identity;
use super::lost_calls::{READS_AT_ONCE, next_nonce};
use super::restores::restored_since;
use super::store::{OpenCall, Store};

/// No restore is as quick.
const RESTORE_TIME_MIN: Duration = Duration::from_secs(1);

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
    let why = "the call may have run before a restore from a backup, which lacks it. \
               The bridge will not send it again, unless it is started with `--lost-calls resend`";
    Answer::new(StatusCode::BAD_GATEWAY, &outcomes::open(&open.call, "unknown", why))
}

/// For a call that waits to be sent again.
pub(super) fn unchecked(open: &OpenCall) -> Answer {
    let why = "the call's subnet cannot be read to show that no restore has lost it. The bridge sends it again once that is shown";
    Answer::new(StatusCode::GATEWAY_TIMEOUT, &outcomes::open(&open.call, "unknown", why))
}

/// What a cell's number stands for in its subnet's present state. Both are `None` if that is no cell.
struct Standing {
    identity: Option<Identity>,
    next: Option<Nonce>,
}

impl Standing {
    async fn of(session: &Session, cell: CellId) -> Result<Self> {
        session.catch_up(cell.subnet).await?;
        let (identity, next) = try_join(Identity::of(session, cell), next_nonce(session, cell)).await?;
        Ok(Self { identity, next })
    }

    fn is_another_cell(&self, open: &OpenCall) -> bool {
        self.identity.as_ref().zip(open.identity.as_ref()).is_some_and(|(now, then)| !now.may_be(then))
    }

    fn lacks(&self, open: &OpenCall) -> bool {
        self.next.is_none_or(|next| open.call.nonce() >= next)
    }
}

/// Checks this run's calls before they are repeated. One reading serves all that a cell has.
pub(super) struct Repeats(Cache<CellId, Rc<Standing>>);

impl Repeats {
    pub(super) fn new() -> Self {
        Self(Cache::new(RESTORE_TIME_MIN))
    }

    /// A call that was never seen to be accepted may have been signed after the restore, so only its cell is checked.
    pub(super) async fn is_lost(&self, session: &Session, open: &OpenCall) -> Result<bool, Answer> {
        let cell = open.call.cell();
        let standing = self.0.get(cell, async { Ok(Rc::new(Standing::of(session, cell).await?)) }).await?;
        if standing.is_another_cell(open) {
            return Ok(true);
        }
        // The reading may be older than the acceptance.
        let Some(accepted) = open.accepted.filter(|_| open.may_make_ids && standing.lacks(open)) else {
            return Ok(false);
        };
        Ok(!session.pool.has_block(cell.subnet, accepted).await.map_err(anyhow::Error::from)?)
    }
}

/// The calls that the last run left open, each cell's in their order.
pub(super) fn left_open(store: &Store) -> Result<BTreeMap<CellId, Vec<OpenCall>>> {
    let (mut left, mut by_cell) = (store.open_calls()?, BTreeMap::<CellId, Vec<OpenCall>>::new());
    left.sort_by_key(|open| open.call.nonce());
    for open in left {
        by_cell.entry(open.call.cell()).or_default().push(open);
    }
    Ok(by_cell)
}

/// For each of a cell's calls from the last run, whether a restore may have lost it.
pub(super) async fn find_lost(session: &Session, cell: CellId, calls: &[OpenCall]) -> Result<Vec<bool>> {
    let standing = Standing::of(session, cell).await?;
    let (mut lost, mut judged) = (Vec::new(), None);
    for open in calls {
        let is_filler = open.key.is_none() && open.call.args_type().is_none();
        lost.push(if is_filler || !standing.lacks(open) {
            false
        } else if standing.is_another_cell(open) || open.accepted.is_some() && standing.next.is_some() {
            true
        } else {
            let since = open.signed_after.or(open.accepted);
            match judged {
                Some((block, is_restored)) if block == since => is_restored,
                _ => judged.insert((since, restored_since(session, cell.subnet, since).await?.0)).1,
            }
        });
    }
    Ok(lost)
}

/// Ends the call, and keeps it as a lost one.
pub(super) async fn set_aside(session: &Session, store: &Store, open: &mut OpenCall) {
    // The calls of version 18 have none.
    if open.identity.is_none() {
        open.identity = Identity::of(session, open.call.cell()).await.ok().flatten();
    }
    store.end(open.clone(), answer(open), true).await;
}

/// Makes lost calls of all that [`find_lost`] finds, so that the owner's word covers them.
pub(super) async fn set_aside_all(session: &Session, store: &Store) -> Result<()> {
    let check = async |(cell, mut calls): (CellId, Vec<OpenCall>)| {
        let lost = find_lost(session, cell, &calls).await?;
        let lost = calls.iter_mut().zip(lost).filter(|it| it.1);
        join_all(lost.map(|(open, _)| set_aside(session, store, open))).await;
        anyhow::Ok(())
    };
    let checks = stream::iter(left_open(store)?).map(check).buffer_unordered(READS_AT_ONCE);
    checks.try_collect::<()>().await.context("nothing was done, because --lost-calls must read each cell")
}
