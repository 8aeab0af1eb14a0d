//! Calls that have replied, and that a restore from a backup has since lost.
//!
//! A payment's id comes from its call's bytes, so only those bytes bring a paid order back without a second charge. They can run only
//! while their nonces are unused. But a call that runs again may find other data, or repeat what another subnet has kept. So the
//! bridge signs nothing for such a cell until its owner has chosen.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Nonce, decode};
use tess_session::Session;

use super::answer::Answer;
use super::cells::Cells;
use super::config::Config;
use super::identity::Identity;
use super::restores::restored_since;
use super::store::{KeptCall, OpenCall, Store};

/// How long a call waits before its cell is looked at for lost calls, and between two such looks.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(3);
pub(super) const READS_AT_ONCE: usize = 256;
const RENUMBERED: &str = "A call can run only under the number that it was signed for. Deploy the lost cell with that `--number` \
    and its `--nth`, after deleting any that has its name, and start the bridge with `--lost-calls resend`. \
    Or give the calls up with `--lost-calls discard`";

/// The owner's word on the calls that are lost when the bridge starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LostCallsChoice {
    Resend,
    Discard,
}

pub(super) struct LostCalls {
    /// As [`Config::keep_calls`].
    pub(super) keeps_calls: bool,
    /// Each outbox's cell, as the settings name it, and the method that acknowledges its entries.
    acknowledgements: Vec<(String, String)>,
    /// The cells that have been shown to lack no other call.
    whole: RefCell<HashSet<CellId>>,
    /// The cells whose lost nonces the pool may fill, until a verdict shows that it has.
    released: RefCell<HashSet<CellId>>,
    /// When a waiting call last began a look at each cell.
    looks: RefCell<HashMap<CellId, Instant>>,
    /// The numbers under which each named cell has had calls kept.
    numbers: RefCell<HashMap<Identity, Vec<CellId>>>,
}

impl LostCalls {
    pub(super) fn new(config: &Config, store: &Store) -> Result<Self> {
        let acknowledgements =
            config.outboxes.iter().map(|it| (it.cell.clone(), it.acknowledge.clone())).collect();
        let lost = Self {
            keeps_calls: config.keep_calls,
            acknowledgements,
            whole: RefCell::default(),
            released: RefCell::default(),
            looks: RefCell::default(),
            numbers: RefCell::default(),
        };
        for cell in store.cells_with_kept_calls()? {
            let mut kept = store.kept_calls(cell, Nonce(0))?;
            for end in [kept.next(), kept.next_back()].into_iter().flatten() {
                lost.note_number(cell, end?.identity.as_ref());
            }
        }
        Ok(lost)
    }

    pub(super) fn note_kept(&self, session: &Session, kept: &OpenCall) {
        session.client.leave_lost_nonces(kept.call.cell(), true);
        self.note_number(kept.call.cell(), kept.identity.as_ref());
    }

    /// Another restore may lose calls that the last one has spared.
    pub(super) fn note_verdict(&self, session: &Session, cell: CellId) {
        if self.released.borrow_mut().remove(&cell) {
            session.client.leave_lost_nonces(cell, true);
        }
    }

    /// For a call that is lost already.
    pub(super) fn note_lost(&self, session: &Session, lost: &OpenCall) {
        self.note_kept(session, lost);
        self.whole.take();
    }

    /// Whether a waiting call is to [look](Self::look) now. Thousands may wait for one cell, and one look serves them all.
    pub(super) fn claim_look(&self, cell: CellId) -> bool {
        let mut looks = self.looks.borrow_mut();
        let is_due = looks.get(&cell).is_none_or(|it| it.elapsed() >= LOOK_INTERVAL);
        if is_due {
            looks.insert(cell, Instant::now());
        }
        is_due
    }

    fn note_number(&self, cell: CellId, identity: Option<&Identity>) {
        let mut numbers = self.numbers.borrow_mut();
        if let Some(identity) = identity.filter(|it| it.is_unique())
            && !numbers.get(identity).is_some_and(|it| it.contains(&cell))
        {
            numbers.entry(identity.clone()).or_default().push(cell);
        }
    }

    /// Such a call is no reason to wait, since its entry is posted again.
    fn is_acknowledgement(&self, KeptCall { call, key, identity, .. }: &KeptCall) -> bool {
        let name = identity.as_ref().and_then(|it| it.name());
        let is_its_cell = |cell: &String| {
            name == Some(cell.as_str()) || cell.parse().is_ok_and(|it: CellId| it == call.cell())
        };
        key.is_none()
            && self.acknowledgements.iter().any(|(cell, method)| method == call.method() && is_its_cell(cell))
    }

    /// Unless it fails, new calls and fillers may take the cell's unused nonces.
    pub(super) async fn require_none(
        &self,
        session: &Session,
        store: &Store,
        cell: CellId,
        identity: Option<&Identity>,
    ) -> Result<(), Answer> {
        let is_whole = self.whole.borrow().contains(&cell);
        if is_whole { Ok(()) } else { self.look(session, store, cell, identity).await }
    }

    /// The same, whatever an earlier look has shown. It is for a cell whose call waits, as it would behind lost nonces.
    pub(super) async fn look(
        &self,
        session: &Session,
        store: &Store,
        cell: CellId,
        identity: Option<&Identity>,
    ) -> Result<(), Answer> {
        let hold = |why: String| {
            self.whole.borrow_mut().remove(&cell);
            Err(Answer::error(StatusCode::SERVICE_UNAVAILABLE, format!("nothing was sent, because {why}")))
        };
        let numbers = identity.and_then(|it| self.numbers.borrow().get(it).cloned()).unwrap_or_default();
        for former in numbers.into_iter().filter(|it| *it != cell) {
            for kept in store.kept_calls(former, Nonce(0))? {
                let kept = kept?;
                if let Some(identity) = identity.filter(|it| kept.identity.as_ref() == Some(it))
                    && !self.is_acknowledgement(&kept)
                {
                    return hold(format!(
                        "a restore has lost calls of this bridge to this cell, whose payments may have been made. \
                         {identity} was {former} then, and is {cell} now. {RENUMBERED}"
                    ));
                }
            }
        }
        let next = first_lost(session, store, cell).await?;
        for kept in next.map(|next| store.kept_calls(cell, next)).transpose()?.into_iter().flatten() {
            if !self.is_acknowledgement(&kept?) {
                return hold(format!(
                    "a restore has lost calls of this bridge to cell {cell}, whose payments may have been made. \
                     Start the bridge once with `--lost-calls resend` to run them again with the same ids, or with `--lost-calls discard`. \
                     After `resend` this lasts until they have run. If they are turned away, mend the cause, and start it so again"
                ));
            }
        }
        if next.is_some() {
            self.released.borrow_mut().insert(cell);
            session.client.leave_lost_nonces(cell, false);
        }
        self.whole.borrow_mut().insert(cell);
        Ok(())
    }
}

/// The cell's next nonce, if that has been used before. Refused calls and fillers are not kept, so only the client knows of theirs.
async fn first_lost(session: &Session, store: &Store, cell: CellId) -> Result<Option<Nonce>> {
    // Calls may end meanwhile, so this is fixed first. A state that is read after a call's verdict has its nonce.
    let past_kept =
        store.kept_calls(cell, Nonce(0))?.next_back().transpose()?.map(|it| it.call.nonce().next());
    let end = session.client.left_nonces(cell).max(past_kept.unwrap_or_default());
    let read = async || anyhow::Ok(next_nonce(session, cell).await?.filter(|next| *next < end));
    if end == Nonce(0) || read().await?.is_none() {
        return Ok(None);
    }
    // That state may only have been old.
    session.catch_up(cell.subnet).await?;
    read().await
}

/// `None` if the cell does not exist, as when it has been deleted, or has yet to be deployed again.
pub(super) async fn next_nonce(
    Session { pool, client, .. }: &Session,
    cell: CellId,
) -> Result<Option<Nonce>> {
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
    let look = async |cell: CellId| {
        session.catch_up(cell.subnet).await?;
        anyhow::Ok((cell, Identity::of(session, cell).await?, first_lost(session, store, cell).await?))
    };
    let found = stream::iter(store.cells_with_kept_calls()?).map(look).buffer_unordered(READS_AT_ONCE);
    let found: Vec<_> =
        found.try_collect().await.context("nothing was done, because --lost-calls must read each cell")?;
    let open = BTreeSet::from_iter(store.open_calls()?.iter().map(|it| (it.call.cell(), it.call.nonce())));
    for (cell, identity, next) in found {
        let is_lost = |it: &KeptCall| {
            next.is_some_and(|next| it.call.nonce() >= next)
                || it
                    .identity
                    .as_ref()
                    .is_some_and(|then| !identity.as_ref().is_some_and(|now| now.may_be(then)))
        };
        let lost = store.kept_calls(cell, Nonce(0))?.filter(|it| it.as_ref().map_or(true, is_lost));
        let mut lost: Vec<KeptCall> = lost.collect::<Result<_>>()?;
        if lost.is_empty() {
            continue;
        }
        if choice == LostCallsChoice::Discard {
            store.discard(&lost)?;
            tracing::warn!(target: "tess::bridge", "discarded {} lost calls to cell {cell}", lost.len());
            continue;
        }
        let stranger = lost.iter().find(|it| {
            !it.identity.as_ref().zip(identity.as_ref()).is_some_and(|(then, now)| now.may_be(then))
        });
        let (Some(next), None) = (next, stranger) else {
            let then = stranger.and_then(|it| it.identity.as_ref());
            tracing::warn!(
                target: "tess::bridge",
                "{} calls to cell {cell} are kept, and not sent. They were for {}, and that number now stands for {}. {RENUMBERED}",
                lost.len(),
                then.map_or("a cell that could not be read".into(), Identity::to_string),
                identity.map_or("no cell".into(), |it| it.to_string()),
            );
            continue;
        };
        let described =
            cells.describe(&cell.to_string()).await.map_err(|it| anyhow::anyhow!("{}", it.json.trim()))?;
        // A call with other types would only use up its nonce.
        if let Some(unfit) = lost.iter().position(|it| !described.module.takes(&it.call)) {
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
        let (_, block) = restored_since(session, cell.subnet, None).await?;
        store.reopen(lost, fillers.collect(), identity.as_ref(), block)?;
        tracing::warn!(target: "tess::bridge", "sending {} lost calls to cell {cell} again", nonces.len());
    }
    Ok(())
}
