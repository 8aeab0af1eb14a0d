//! Calls, from their signing to their last answers.
//!
//! A call is on the disk before it is sent, and is then sent until it ends, by this run or the next. So a crash leaves no gap in
//! the nonces, and a request that is repeated under an idempotency key is never signed twice. A call that the replicas turn away
//! ends there, and does leave a gap. The next call fills that, or else one that does nothing.
//!
//! Thousands of calls wait at once, and each future has room for its largest step. So the rare steps are in boxes.

mod place;
mod resumption;

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::StatusCode;
use serde_json::json;
use tess_client::Receipt;
use tess_execution::export as rows;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Nonce, SignedCall};
use tess_session::outcomes::Method;
use tess_session::{Session, values};
use tokio::sync::watch;
use tokio::task;
use tokio::time::{sleep, timeout};

use self::place::Place;
use super::answer::Answer;
use super::cells::Cells;
use super::disk;
use super::former::{self, FormerStore};
use super::history::History;
use super::interrupted::{self, Repeats};
use super::lost_calls::LostCalls;
use super::neighbours::{Question, Reply};
use super::others::OtherStores;
use super::request::{CallRequest, Digest};
use super::restores::MissedRestores;
use super::rooms::{Room, Rooms};
use super::store::{CellRecord, IdempotencyKey, OpenCall, Store, Summary, target_of};
use super::upstream::Sessions;

/// The least time between two checks of the module that has run a cell's calls.
const MODULE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A check that took longer could have read a restored chain, with an earlier module.
const MODULE_CHECK_TIME_MAX: Duration = Duration::from_secs(2);

type AnswerReceiver = watch::Receiver<Option<Answer>>;
type AnswerSender = watch::Sender<Option<Answer>>;

pub(super) struct Calls {
    session: Rc<Sessions>,
    cells: Rc<Cells>,
    store: Store,
    former: Vec<FormerStore>,
    others: OtherStores,
    history: History,
    lost: LostCalls,
    missed: MissedRestores,
    repeats: Repeats,
    /// The cells whose calls from the last run have yet to be sent. Nothing is signed for one until its channel is closed.
    resuming: RefCell<HashMap<CellId, watch::Sender<()>>>,
    /// The calls that wait for [`Self::check_module`], which runs for each of these cells.
    unchecked: RefCell<HashMap<CellId, Vec<OpenCall>>>,
    rooms: Rooms,
    /// The calls under way that have idempotency keys, with the digests and the cells of their requests.
    keyed: RefCell<HashMap<String, (Digest, CellId, AnswerSender)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    Request,
    Acknowledgement,
    Filler,
}

/// Where a request's answer comes from.
enum Answers {
    UnderWay(AnswerReceiver),
    Stored(Answer),
}

impl Calls {
    /// Takes up the calls that the last run left open.
    pub(super) fn resume(
        session: Rc<Sessions>,
        cells: Rc<Cells>,
        store: Store,
        former: Vec<FormerStore>,
        lost: LostCalls,
        missed: MissedRestores,
    ) -> Result<Rc<Self>> {
        session.client.drop_turned_away_calls();
        store
            .cells_with_kept_calls()?
            .into_iter()
            .for_each(|cell| session.client.leave_lost_nonces(cell, true));
        let left = interrupted::left_open(&store)?;
        let calls = Rc::new(Self {
            others: OtherStores::new(&session),
            session,
            cells,
            store,
            former,
            history: History::default(),
            lost,
            missed,
            repeats: Repeats::new(),
            resuming: RefCell::default(),
            unchecked: RefCell::default(),
            rooms: Rooms::default(),
            keyed: RefCell::default(),
        });
        for (cell, left) in left {
            calls.resume_cell(cell, left);
        }
        if calls.lost.keeps_calls {
            let calls = calls.clone();
            task::spawn_local(async move { calls.missed.follow(&calls.session, &calls.store).await });
        }
        Ok(calls)
    }

    /// Returns the last answer, or for a request what is known when the timeout has passed. Once it has a place, the call goes on even if this is dropped.
    pub(super) async fn call(
        self: &Rc<Self>,
        request: CallRequest,
        purpose: Purpose,
    ) -> Result<Answer, Answer> {
        let answers = match self.repeat(&request)? {
            Some(answers) => answers,
            None => self.start(request, purpose).await?,
        };
        let mut answers = match answers {
            Answers::UnderWay(answers) => answers,
            Answers::Stored(answer) => {
                return Ok(Box::pin(self.cells.freshness.unless_lost(&self.session, answer)).await);
            }
        };
        // An acknowledgement has no key, so its caller could only sign another beside the one that is open.
        while answers.changed().await.is_ok() && purpose == Purpose::Acknowledgement {}
        Ok(answers.borrow().clone().expect("every call is answered before it gives up its place"))
    }

    async fn start(self: &Rc<Self>, request: CallRequest, purpose: Purpose) -> Result<Answers, Answer> {
        if !self.former.is_empty()
            && let Some(answer) = Box::pin(self.repeat_from_former_store(&request)).await?
        {
            return Ok(Answers::UnderWay(watch::channel(Some(answer)).1));
        }
        let described = self.cells.describe(&request.cell).await;
        // A request with the same key may have come meanwhile. Nothing is awaited from here until this one has its place.
        if let Some(answers) = self.repeat(&request)? {
            return Ok(answers);
        }
        let cell = match described {
            Ok(described) => described.id,
            // The earlier call may have deleted the cell.
            Err(answer) => return self.require_new_to_others(&request, None).await.and(Err(answer)),
        };
        let full = || {
            Answer::error(StatusCode::SERVICE_UNAVAILABLE, "the bridge is full or stopping; nothing was sent")
        };
        let room = self.rooms.take(cell, purpose).ok_or_else(full)?;
        let key = request.key.clone().map(|text| IdempotencyKey { text, digest: request.plain_digest() });
        let place = self.place(key, cell, Some(room));
        let answers = place.answers.subscribe();
        task::spawn_local(place.begin(request, cell));
        Ok(Answers::UnderWay(answers))
    }

    /// Returns once no call is under way. No new one is taken meanwhile, or afterwards.
    pub(super) async fn drain(&self) {
        self.rooms.close().await;
    }

    /// Whether an earlier request had this key, or a store cannot say.
    pub(super) fn may_know(&self, key: &str) -> bool {
        let mut kept = self.former.iter().map(|it| it.kept(key)).chain([self.store.answer(key)]);
        self.keyed.borrow().contains_key(key) || kept.any(|it| !matches!(it, Ok(None)))
    }

    /// Whether the bridge's key has called the cell before its store was made, and that was lately.
    pub(super) async fn has_called_without_store(&self, cell: CellId) -> Result<bool> {
        Ok(self.store.may_replace_another()
            && self.history.has_called_without(&self.store, &self.former, &self.session, cell).await?)
    }

    pub(super) fn has_former_store(&self) -> bool {
        !self.former.is_empty()
    }

    /// The answers to an earlier request with this one's key, if there was one.
    fn repeat(&self, request: &CallRequest) -> Result<Option<Answers>, Answer> {
        let Some(key) = &request.key else { return Ok(None) };
        if let Some((digest, cell, answers)) = self.keyed.borrow().get(key) {
            return self
                .require_same(request, digest, Some(*cell))
                .map(|()| Some(Answers::UnderWay(answers.subscribe())));
        }
        let Some((digest, answer)) = self.store.answer(key).map_err(Answer::of_unreadable_store)? else {
            return Ok(None);
        };
        self.require_same(request, &digest, target_of(&answer).map(|it| it.0))
            .map(|()| Some(Answers::Stored(answer)))
    }

    /// `cell` is where the earlier request went. A name stands for another cell once the bridge is started for another tenant.
    fn require_same(
        &self,
        request: &CallRequest,
        earlier: &Digest,
        cell: Option<CellId>,
    ) -> Result<(), Answer> {
        let tenant = request.cell.parse().map_or(self.session.tenant, |id: CellId| id.tenant);
        if let Some(cell) = cell.filter(|it| it.tenant != tenant) {
            let why = format!(
                "this Idempotency-Key has been used for cell {cell}, of another tenant; nothing was sent"
            );
            return Err(Answer::bad_request(why));
        }
        let reused = || {
            Answer::bad_request("this Idempotency-Key has been used for another request; nothing was sent")
        };
        self.is_same(request, earlier).map_err(Answer::of_unreadable_store)?.then_some(()).ok_or_else(reused)
    }

    fn is_same(&self, request: &CallRequest, earlier: &Digest) -> Result<bool> {
        request.matches(earlier, &self.session.sealing.keyring()?)
    }

    /// The answer to an earlier request with this key, from before the tenant moved to this network.
    async fn repeat_from_former_store(&self, request: &CallRequest) -> Result<Option<Answer>, Answer> {
        let Some(key) = &request.key else { return Ok(None) };
        // Only a state that has the cell is sure to have its lineage. But the earlier call may have deleted the cell.
        let described = self.cells.describe(&request.cell).await;
        let mut is_known = false;
        for former in &self.former {
            let Some((digest, kept)) = former.kept(key)? else { continue };
            is_known = true;
            let cell = target_of(&kept).map(|it| it.0);
            if let Some(answer) =
                former.carried(&self.session, kept).await.map_err(|_| former::undecided())?
            {
                return self.require_same(request, &digest, cell).map(|()| Some(answer));
            }
        }
        if is_known && described.is_err() { Err(former::undecided()) } else { Ok(None) }
    }

    /// Fails if a bridge with another key has had the same request. `cell` is `None` if this network does not show it.
    ///
    /// A request that may run must have its place first. Of two bridges that get it at once, at least one then sees the other's.
    async fn require_new_to_others(&self, request: &CallRequest, cell: Option<CellId>) -> Result<(), Answer> {
        let Some(key) = &request.key else { return Ok(()) };
        for other in self.others.about(&Question::Key(key.clone())).await? {
            let is_same = |(digest, theirs): &&(Digest, CellId)| {
                cell.is_none_or(|it| it.tenant == theirs.tenant)
                    && self.is_same(request, digest).unwrap_or(true)
            };
            let Some(&(_, theirs)) = other.kept(key).filter(is_same) else { continue };
            if other.file.network != self.session.pool.network().id {
                let lineage = Box::pin(former::lineage_of(&self.session, theirs))
                    .await
                    .map_err(|_| former::undecided())?;
                if !former::may_share_origin(&self.session, &lineage, other.record_of(theirs)) {
                    cell.ok_or_else(former::undecided)?;
                    continue;
                }
            }
            return Err(other.refusal());
        }
        Ok(())
    }

    /// For another bridge in the folder.
    pub(super) fn reply_to(&self, question: &Question) -> Result<Reply> {
        let summary = |store: &Store, former: Option<&FormerStore>| {
            let key = match question {
                Question::Record(cell) => return Summary::of_cell(store, *cell),
                Question::Key(key) => key,
            };
            // Version 13 kept a key's quotes.
            for text in [key.clone(), json!(key).to_string()] {
                let kept = former.map_or_else(|| store.answer(&text), |it| it.kept(&text))?;
                let kept = kept.and_then(|(digest, answer)| Some((digest, target_of(&answer)?.0)));
                let keyed = self.keyed.borrow();
                let under_way = keyed.get(&text).filter(|_| former.is_none() && kept.is_none());
                if let Some(found) = kept.or(under_way.map(|(digest, cell, _)| (digest.clone(), *cell))) {
                    let (summary, keys) = (Summary::of_cell(store, found.1)?, [(text, found)].into());
                    return Ok(Summary { keys, is_under_way: under_way.is_some(), ..summary });
                }
            }
            Ok(Summary::default())
        };
        let own = summary(&self.store, None).map(|it| (self.session.pool.network().id, it));
        let former = self.former.iter().map(|it| Ok((it.network, summary(&it.store, Some(it))?)));
        former.chain([own]).collect()
    }

    fn place(self: &Rc<Self>, key: Option<IdempotencyKey>, cell: CellId, room: Option<Room>) -> Place {
        let answers = watch::Sender::new(None);
        self.keyed
            .borrow_mut()
            .extend(key.iter().map(|key| (key.text.clone(), (key.digest.clone(), cell, answers.clone()))));
        Place { calls: self.clone(), key: key.map(|key| key.text), answers, _room: room }
    }

    async fn sign(
        self: &Rc<Self>,
        request: &CallRequest,
    ) -> Result<(OpenCall, CellRecord, Rc<Method>), Answer> {
        let encode = async || {
            let cell = self.cells.describe(&request.cell).await?;
            let Some(method) = cell.module.methods.get(&request.method).cloned() else {
                return Err(Answer::error(
                    StatusCode::NOT_FOUND,
                    values::no_method(&cell.module.interface, &request.method),
                ));
            };
            let args =
                self.session.sealing.seal_for(cell.id.tenant, &method.plain.args, request.args.clone());
            let Some(args) = disk::in_time(&self.session, args).await else {
                let why = "the disk of the bridge's keyring does not answer; nothing was sent";
                return Err(Answer::error(StatusCode::SERVICE_UNAVAILABLE, why));
            };
            let args = args.map_err(Answer::of_sealing)?;
            let bytes = values::json_args(&method.plain, method.named.as_ref(), &args)
                .map_err(Answer::bad_request)?;
            let key = request.key.clone().map(|text| {
                let digest = request.digest_to_store(&args, &self.session.sealing.keyring()?)?;
                anyhow::Ok(IdempotencyKey { text, digest })
            });
            Ok((cell, method, bytes, key.transpose()?))
        };
        let (described, method, args, key) = match encode().await {
            // The request may be for a module that the cell has just been given.
            Err(answer) if answer.status < 500 => {
                self.cells.forget(&request.cell);
                encode().await?
            }
            encoded => encoded?,
        };
        let Session { pool, client, .. } = &**self.session;
        let (cell, identity) = (described.id, described.identity.as_deref().cloned());
        let may_make_ids = described.module.may_make_ids && self.lost.keeps_calls;
        if self.resuming.borrow().contains_key(&cell) {
            Box::pin(self.await_resumption(cell)).await?;
        }
        Box::pin(self.lost.require_none(&self.session, &self.store, cell, identity.as_ref())).await?;
        let (mut lacks_store, mut origin) = (false, None);
        if key.is_some() {
            let lineage = self.history.lineage(&self.session, cell).await?;
            lacks_store = History::has_moved_without(&self.store, &self.former, &lineage, cell)?
                || self.store.may_replace_another()
                    && Box::pin(self.others.lack_calls(&self.session, &lineage, cell)).await?
                || self.history.is_newcomer(&self.store, &self.former, cell)?
                    && Box::pin(self.others.lack_a_caller(&self.session, &self.store, cell)).await?
                || may_make_ids && self.missed.is_in_doubt(&self.session, &self.store, cell.subnet).await?;
            origin = Some(lineage.origin(pool.network().id));
        }
        // This comes before every call, since one without a key would hide the nonces that the store has missed.
        let has_called =
            self.history.has_called_without(&self.store, &self.former, &self.session, cell).await?;
        if key.is_some() && (has_called || lacks_store) {
            disk::in_time(&self.session, self.history.keep_doubt(&self.store, cell)).await;
            return Err(History::lost());
        }
        // An older copy of the store notices this call only if its nonce is past all that the copy has had.
        let unused = self.history.first_unused_nonce(cell);
        if key.is_some() && !self.fill_gaps_below(cell, unused) {
            let why = "the bridge is using up the nonces of calls that were lost or turned away; nothing was sent, so try again";
            return Err(Answer::error(StatusCode::SERVICE_UNAVAILABLE, why));
        }
        let call = client.sign_typed(pool.network().id, cell, &request.method, &args, Some(method.args_type));
        let call = call.map_err(Answer::bad_request)?;
        let record = self.history.note_signed(&call, origin);
        let (signed_at, signed_after) = (Some(Instant::now()), self.missed.last_block(cell.subnet));
        Ok((
            OpenCall { may_make_ids, identity, signed_at, signed_after, ..OpenCall::new(call, key) },
            record,
            method,
        ))
    }

    /// The cached module makes no ids, but an upgrade may have come before the call. So it is kept until a read shows that none has.
    fn keep_until_checked(self: &Rc<Self>, ended: OpenCall) {
        let (cell, mut unchecked) = (ended.call.cell(), self.unchecked.borrow_mut());
        if !unchecked.contains_key(&cell) {
            task::spawn_local(self.clone().check_module(cell));
        }
        unchecked.entry(cell).or_default().push(ended);
    }

    /// One read serves all the calls that had ended when it began.
    async fn check_module(self: Rc<Self>, cell: CellId) {
        loop {
            let calls = self.unchecked.borrow_mut().insert(cell, Vec::new()).unwrap_or_default();
            if calls.is_empty() {
                return drop(self.unchecked.borrow_mut().remove(&cell));
            }
            let hash = timeout(MODULE_CHECK_TIME_MAX, self.session.module_of(cell)).await;
            if let Ok(Ok(hash)) = hash
                && self.cells.module(cell, hash).await.is_ok_and(|it| !it.may_make_ids)
            {
                drop(self.store.stop_keeping(calls.into_iter().map(|it| it.call).collect()));
            } else {
                calls.iter().for_each(|it| self.lost.note_kept(&self.session, it));
            }
            sleep(MODULE_CHECK_INTERVAL).await;
        }
    }

    /// Uses up the nonces below that of `waiting` which no call has any longer.
    async fn fill_gaps_before(self: &Rc<Self>, waiting: &SignedCall) {
        _ = self.session.pool.learn_nonce(&self.session.client, waiting.cell()).await;
        self.fill_gaps_below(waiting.cell(), waiting.nonce());
    }

    /// Sends a filler for each free nonce below `end`, as far as there is room. Returns whether none is left.
    fn fill_gaps_below(self: &Rc<Self>, cell: CellId, end: Nonce) -> bool {
        let Session { pool, client, .. } = &**self.session;
        let has_gap = || client.next_nonce(cell).is_some_and(|next| next < end);
        while has_gap()
            && let Some(room) = self.rooms.take(cell, Purpose::Filler)
            && let Ok(call) = client.sign_filler(pool.network().id, cell)
        {
            let open = OpenCall::new(call, None);
            let written = self.store.write(open.clone(), None);
            let place = self.place(None, cell, Some(room));
            task::spawn_local(async move {
                written.await;
                let sent = place.calls.send(&open);
                place.finish(open, None, sent).await;
            });
        }
        !has_gap()
    }

    /// An accepted call has taken its nonce, which the client must not count as open again.
    fn send(&self, open: &OpenCall) -> tess_client::Answer<Receipt> {
        let (Session { pool, client, .. }, call) = (&**self.session, open.call.clone());
        let Some(acceptance) = open.accepted else { return pool.send(client, call) };
        client.note_accepted(&call, acceptance);
        pool.resend(client, call)
    }

    /// Whether a certified state shows that the cell has finished every call that it has accepted.
    async fn is_idle(&self, cell: CellId) -> Result<bool> {
        let Session { pool, client, .. } = &**self.session;
        self.session.catch_up(cell.subnet).await?;
        let ranges =
            [KeyRange::only(keys::cell(cell)), rows::held_messages(cell.tenant), rows::waiting_calls()];
        // The row alone nearly always says no, and the rest may be long.
        for count in [1, ranges.len()] {
            let pages = pool.read(Some(client), cell.subnet, ranges[..count].to_vec()).await?.pages;
            for (index, page) in pages.iter().enumerate() {
                let is_busy = |row: &[u8]| match index {
                    0 => !rows::cell(cell.number, None, row).is_ok_and(|(_, is_idle)| is_idle),
                    1 => true,
                    _ => rows::waiting_callee(row).ok().is_none_or(|callee| callee == cell),
                };
                if page.rest.is_some() || page.entries.iter().any(|(_, row)| is_busy(row)) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
