//! Calls that have replied, and that a restore from a backup has since lost.
//!
//! A payment's id comes from its call's bytes, so only those bytes bring a paid order back without a second charge. They can run only
//! while their nonces are unused. But a call that runs again may find other data, or repeat what another subnet has kept. So the
//! bridge signs nothing for such a cell until its owner has chosen.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Nonce, SignedCall, decode};
use tess_session::Session;

use super::answer::Answer;
use super::cells::Cells;
use super::config::Config;
use super::store::{KeptCall, Store};

const READS_AT_ONCE: usize = 256;

/// The owner's word on the calls that are lost when the bridge starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LostCallsChoice {
    Resend,
    Discard,
}

pub(super) struct LostCalls {
    /// The methods that acknowledge outboxes' entries. Such a call is no reason to wait, since its entry is posted again.
    acknowledgements: HashSet<String>,
    /// The cells that have been shown to lack no other call.
    whole: RefCell<HashSet<CellId>>,
}

impl LostCalls {
    pub(super) fn new(config: &Config) -> Self {
        let acknowledgements = config.outboxes.iter().map(|it| it.acknowledge.clone()).collect();
        Self { acknowledgements, whole: RefCell::default() }
    }

    /// Unless it fails, new calls and fillers may take the cell's unused nonces.
    pub(super) async fn require_none(
        &self,
        session: &Session,
        store: &Store,
        cell: CellId,
    ) -> Result<(), Answer> {
        let is_whole = self.whole.borrow().contains(&cell);
        if is_whole { Ok(()) } else { self.look(session, store, cell).await }
    }

    /// The same, whatever an earlier look has shown. It is for a cell whose call waits, as it would behind lost nonces.
    pub(super) async fn look(&self, session: &Session, store: &Store, cell: CellId) -> Result<(), Answer> {
        let next = first_lost(session, store, cell).await?;
        for kept in next.map(|next| store.kept_calls(cell, next)).transpose()?.into_iter().flatten() {
            if !self.acknowledgements.contains(kept?.call.method()) {
                self.whole.borrow_mut().remove(&cell);
                let why = format!(
                    "nothing was sent, because a restore has lost calls of this bridge to cell {cell}, whose payments may have been made. \
                     Start the bridge once with `--lost-calls resend` to run them again with the same ids, or with `--lost-calls discard`"
                );
                return Err(Answer::error(StatusCode::SERVICE_UNAVAILABLE, why));
            }
        }
        if next.is_some() {
            session.client.leave_lost_nonces(cell, false);
        }
        self.whole.borrow_mut().insert(cell);
        Ok(())
    }
}

/// The cell's next nonce, if a kept call has that or a later one.
async fn first_lost(session: &Session, store: &Store, cell: CellId) -> Result<Option<Nonce>> {
    let is_kept_from = |next| anyhow::Ok(store.kept_calls(cell, next)?.next().is_some());
    if !is_kept_from(Nonce(0))? || !next_nonce(session, cell).await?.map_or(Ok(false), is_kept_from)? {
        return Ok(None);
    }
    // That state may only have been old, and more calls may reply meanwhile. A state that is read after one's verdict has its nonce.
    let newest = store.kept_calls(cell, Nonce(0))?.next_back().transpose()?.map(|it| it.call.nonce());
    session.catch_up(cell.subnet).await?;
    Ok(next_nonce(session, cell).await?.filter(|next| Some(*next) <= newest))
}

/// `None` if the cell does not exist, as when it has been deleted, or has yet to be deployed again.
async fn next_nonce(Session { pool, client, .. }: &Session, cell: CellId) -> Result<Option<Nonce>> {
    let ranges = vec![KeyRange::only(keys::cell(cell)), KeyRange::only(keys::nonce(cell, &client.public()))];
    let pages = pool.allowing_any_age().read(Some(client), cell.subnet, ranges).await?.pages;
    let next = pages[1].entries.first().map_or(Ok(Nonce(0)), |(_, row)| decode(row))?;
    Ok(Some(next).filter(|_| !pages[0].entries.is_empty()))
}

/// `--lost-calls`. It comes before the open calls are resumed, among which it puts those that are to be sent again.
pub(super) async fn decide(
    choice: LostCallsChoice,
    session: &Session,
    cells: &Cells,
    store: &Store,
) -> Result<()> {
    let look = async |cell| anyhow::Ok(first_lost(session, store, cell).await?.map(|next| (cell, next)));
    let found = stream::iter(store.cells_with_kept_calls()?).map(look).buffer_unordered(READS_AT_ONCE);
    let found: Vec<_> =
        found.try_collect().await.context("nothing was done, because --lost-calls must read each cell")?;
    let open = BTreeSet::from_iter(store.open_calls()?.iter().map(|it| (it.call.cell(), it.call.nonce())));
    for (cell, next) in found.into_iter().flatten() {
        let mut lost: Vec<KeptCall> = store.kept_calls(cell, next)?.collect::<Result<_>>()?;
        if choice == LostCallsChoice::Discard {
            store.discard(&lost)?;
            tracing::warn!(target: "tess::bridge", "discarded {} lost calls to cell {cell}", lost.len());
            continue;
        }
        let described =
            cells.describe(&cell.to_string()).await.map_err(|it| anyhow::anyhow!("{}", it.json.trim()))?;
        let fits = |call: &SignedCall| {
            described.module.methods.get(call.method()).map(|it| it.args_type) == call.args_type()
        };
        // A call with other types would only use up its nonce.
        if let Some(unfit) = lost.iter().position(|it| !fits(&it.call)) {
            tracing::warn!(
                target: "tess::bridge",
                "{} lost calls to cell {cell} wait, because `{}` was signed for another release. Deploy that, and start the bridge with --lost-calls again",
                lost.len() - unfit,
                lost[unfit].call.method()
            );
            lost.truncate(unfit);
        }
        let nonces = BTreeSet::from_iter(lost.iter().map(|it| it.call.nonce()));
        // A call that was refused may now succeed, so it is not sent again.
        let between = (next.0..nonces.last().map_or(0, |it| it.0)).map(Nonce);
        let between = between.filter(|it| !nonces.contains(it) && !open.contains(&(cell, *it)));
        let fillers = between.flat_map(|it| session.client.filler_for(session.pool.network().id, cell, it));
        store.reopen(lost, fillers.collect())?;
        tracing::warn!(target: "tess::bridge", "sending {} lost calls to cell {cell} again", nonces.len());
    }
    Ok(())
}
