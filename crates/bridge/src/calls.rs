//! Calls, from their signing to their last answers.
//!
//! A call is on the disk before it is sent, and is then sent until it ends, by this run or the next. So a crash leaves no gap in
//! the nonces, and a request that is repeated under an idempotency key is never signed twice. A call that the replicas turn away
//! ends there, and does leave a gap. The next call fills that, or else one that does nothing.
//!
//! Thousands of calls wait at once, and each future has room for its largest step. So the rare steps are in boxes.

use std::cell::RefCell;
use std::collections::HashMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::StatusCode;
use serde_json::json;
use tess_client::{Error, Receipt};
use tess_execution::export as rows;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Failure, Nonce, SignedCall, Verdict};
use tess_session::outcomes::{self, Method};
use tess_session::{Session, values};
use tokio::sync::watch;
use tokio::task;
use tokio::time::sleep;

use super::answer::Answer;
use super::cells::Cells;
use super::disk;
use super::former::{self, FormerStore};
use super::freshness;
use super::history::History;
use super::identity::Identity;
use super::lost_calls::LostCalls;
use super::neighbours::{Question, Reply};
use super::others::OtherStores;
use super::request::{CallRequest, Digest};
use super::rooms::{Room, Rooms};
use super::store::{CellRecord, IdempotencyKey, OpenCall, Store, Summary, target_of};
use super::upstream::Sessions;

/// How often the replicas are asked about an accepted call that they turn away.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// By this long after a state was read, every replica that still takes calls has reached it.
const REPLICA_LAG_MAX: Duration = Duration::from_secs(15);
/// The least time between two checks of the module that has run a cell's calls.
const MODULE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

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

/// A call's place among those under way, through which its answers reach the requests that wait for them.
struct Place {
    calls: Rc<Calls>,
    key: Option<String>,
    answers: AnswerSender,
    _room: Option<Room>,
}

impl Calls {
    /// Sends the calls that the last run left open. The client hears of them before it can learn any nonce, and so signs past them.
    pub(super) fn resume(
        session: Rc<Sessions>,
        cells: Rc<Cells>,
        store: Store,
        former: Vec<FormerStore>,
        lost: LostCalls,
    ) -> Result<Rc<Self>> {
        session.client.drop_turned_away_calls();
        store
            .cells_with_kept_calls()?
            .into_iter()
            .for_each(|cell| session.client.leave_lost_nonces(cell, true));
        let mut left = store.open_calls()?;
        left.sort_by_key(|open| open.call.nonce());
        let calls = Rc::new(Self {
            others: OtherStores::new(&session),
            session,
            cells,
            store,
            former,
            history: History::default(),
            lost,
            unchecked: RefCell::default(),
            rooms: Rooms::default(),
            keyed: RefCell::default(),
        });
        for mut open in left {
            let room = calls.rooms.take(open.call.cell(), Purpose::Request);
            let (place, sent) = (calls.place(open.key.clone(), open.call.cell(), room), calls.send(&open));
            task::spawn_local(async move {
                let described = place.calls.cells.describe(&open.call.cell().to_string()).await.ok();
                let has_key = open.key.is_some();
                open.may_make_ids = described.as_ref().map_or(has_key, |it| it.module.may_make_ids(has_key));
                open.identity = described.as_ref().and_then(|it| it.identity.as_deref().cloned());
                let method = described.and_then(|it| it.module.methods.get(open.call.method()).cloned());
                place.finish(open, method, sent).await;
            });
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

    pub(super) fn was_called_before_version_18(&self, cell: CellId) -> Result<bool> {
        self.store.was_called_before_version_18(cell)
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
        let may_make_ids = described.module.may_make_ids(key.is_some());
        Box::pin(self.lost.require_none(&self.session, &self.store, cell, identity.as_ref())).await?;
        let (mut lacks_store, mut origin) = (false, None);
        if key.is_some() {
            let lineage = self.history.lineage(&self.session, cell).await?;
            lacks_store = History::has_moved_without(&self.store, &self.former, &lineage, cell)?
                || self.store.may_replace_another()
                    && Box::pin(self.others.lack_calls(&self.session, &lineage, cell)).await?;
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
        Ok((OpenCall { may_make_ids, identity, ..OpenCall::new(call, key) }, record, method))
    }

    /// The cached module makes no ids, but an upgrade may have come before the call. No answer waits for the check.
    fn keep_if_upgraded(self: &Rc<Self>, ended: OpenCall) {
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
            if let Ok(hash) = self.session.module_of(cell).await
                && let Ok(module) = self.cells.module(cell, hash).await
            {
                for ended in calls.into_iter().filter(|it| module.may_make_ids(it.key.is_some())) {
                    self.lost.note_kept(&self.session, &ended);
                    drop(self.store.keep(ended));
                }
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

impl Place {
    async fn begin(self, request: CallRequest, cell: CellId) {
        let calls = &self.calls;
        if let Err(answer) = calls.require_new_to_others(&request, Some(cell)).await {
            return self.tell(answer);
        }
        for _ in 0..2 {
            let (mut open, record, method) = match calls.sign(&request).await {
                Ok(signed) => signed,
                Err(answer) => return self.tell(answer),
            };
            self.await_store(&open.call, calls.store.add(open.clone(), record)).await;
            let sent = calls.send(&open);
            let (answer, verdict) = self.last_answer(&mut open, Some(method), sent).await;
            if !matches!(verdict, Some(Verdict::Replied(_) | Verdict::Refused(_))) {
                calls.cells.forget(&request.cell);
            }
            if self.end(open, answer, verdict).await {
                return;
            }
        }
        self.ask_for_repeat();
    }

    async fn finish(
        self,
        mut open: OpenCall,
        method: Option<Rc<Method>>,
        sent: tess_client::Answer<Receipt>,
    ) {
        let (answer, verdict) = self.last_answer(&mut open, method, sent).await;
        if !self.end(open, answer, verdict).await {
            self.ask_for_repeat();
        }
    }

    /// Sends the call until it has a verdict, or the replicas will give none. It tells what is known meanwhile.
    async fn last_answer(
        &self,
        open: &mut OpenCall,
        method: Option<Rc<Method>>,
        mut sent: tess_client::Answer<Receipt>,
    ) -> (Answer, Option<Verdict>) {
        let (calls, call) = (&self.calls, &open.call.clone());
        let without_verdict = |status, word, why: &str| Answer::new(status, &outcomes::open(call, word, why));
        let mut idle_at = None;
        let receipt = loop {
            let is_verdict_due = idle_at.is_some_and(|it: Instant| it.elapsed() > REPLICA_LAG_MAX);
            let error = match sent.await {
                Ok(receipt) => break receipt,
                Err(error) => error,
            };
            if let Some(accepted) = error.acceptance()
                && open.accepted.replace(accepted) != Some(accepted)
            {
                self.await_store(call, calls.store.write(open.clone(), None)).await;
            }
            let (why, is_turned_away) = (error.to_string(), error.rejection().is_some());
            match error {
                Error::Pending { rejection: None, .. } => {}
                _ if is_turned_away && is_verdict_due => {
                    let why = "the call was accepted, but the replicas no longer have its verdict. It has finished, unless a restore from a backup has lost it";
                    return (without_verdict(StatusCode::BAD_GATEWAY, "unknown", why), None);
                }
                // Replicas forget that they accepted a call, and then turn it away until its verdict comes.
                _ if open.accepted.is_some() => {
                    if is_turned_away
                        && idle_at.is_none()
                        && Box::pin(calls.is_idle(call.cell())).await.unwrap_or(false)
                    {
                        idle_at = Some(Instant::now());
                    }
                    sleep(POLL_INTERVAL).await;
                }
                Error::Unknown { .. } if !is_turned_away => {
                    self.tell(without_verdict(StatusCode::GATEWAY_TIMEOUT, "unknown", &why));
                }
                Error::Rejected(_) => {
                    return (without_verdict(StatusCode::BAD_REQUEST, "rejected", &why), None);
                }
                // The replicas will not take it. It may have run before, and its nonce may now go to another call.
                _ => return (without_verdict(StatusCode::BAD_GATEWAY, "unknown", &why), None),
            }
            sent = calls.send(open);
            match open.accepted {
                Some(accepted) => {
                    self.tell(Box::pin(freshness::pending(&calls.session, open, accepted)).await);
                    // Nothing waits for this, since an earlier time only turns a 202 into a 504.
                    drop(calls.store.write(open.clone(), None));
                }
                None => {
                    let look =
                        calls.lost.look(&calls.session, &calls.store, call.cell(), open.identity.as_ref());
                    if Box::pin(look).await.is_ok() {
                        Box::pin(calls.fill_gaps_before(call)).await;
                    }
                }
            }
        };
        calls.cells.freshness.note_answer(&calls.session, receipt.certificate.header);
        let status = match receipt.verdict {
            Verdict::Replied(_) => StatusCode::OK,
            Verdict::Refused(_) => StatusCode::CONFLICT,
            Verdict::Failed(Failure::Unfinished(_)) => StatusCode::FAILED_DEPENDENCY,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        let json = outcomes::ended(&calls.session, method.as_deref(), call, &receipt).await;
        (Answer::new(status, &json), Some(receipt.verdict))
    }

    /// Returns whether the request has ended with the call.
    async fn end(&self, mut open: OpenCall, answer: Answer, verdict: Option<Verdict>) -> bool {
        let call = &open.call.clone();
        // It was encoded for a module that the cell no longer has. It has not run and never can, so the key is still free.
        if verdict == Some(Verdict::Failed(Failure::other_types())) {
            self.await_store(call, self.calls.store.write(OpenCall { key: None, ..open }, Some(answer)))
                .await;
            return false;
        }
        // The first steps of an unfinished call stand.
        let has_effect =
            matches!(verdict, Some(Verdict::Replied(_) | Verdict::Failed(Failure::Unfinished(_))));
        if has_effect && open.identity.is_none() {
            open.identity = Box::pin(Identity::of(&self.calls.session, call.cell())).await.ok().flatten();
        }
        let is_kept = has_effect && open.may_make_ids;
        if is_kept {
            self.calls.lost.note_kept(&self.calls.session, &open);
        } else if has_effect {
            self.calls.keep_if_upgraded(open.clone());
        }
        let written = self.calls.store.end(open, answer.clone(), is_kept);
        if is_kept || self.key.is_some() {
            self.await_store(call, written).await;
        }
        self.tell(answer);
        true
    }

    /// The call goes on when the disk does, so those who wait for it meanwhile are told that its outcome is unknown.
    async fn await_store(&self, call: &SignedCall, write: impl Future<Output = ()>) {
        let mut write = pin!(write);
        while disk::in_time(&self.calls.session, &mut write).await.is_none() {
            let json = outcomes::open(call, "unknown", "the disk of the bridge's store does not answer");
            self.tell(Answer::new(StatusCode::GATEWAY_TIMEOUT, &json));
        }
    }

    fn ask_for_repeat(&self) {
        let why = "the call did not run, because the cell has just been upgraded; try again";
        self.tell(Answer::error(StatusCode::SERVICE_UNAVAILABLE, why));
    }

    fn tell(&self, answer: Answer) {
        self.answers.send_replace(Some(answer));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(key) = &self.key {
            self.calls.keyed.borrow_mut().remove(key);
        }
    }
}
