//! Calls, from their signing to their last answers.
//!
//! A call is on the disk before it is sent, and is then sent until it ends, by this run or the next. So a crash leaves no gap in
//! the nonces, and a request that is repeated under an idempotency key is never signed twice. A call that the replicas turn away
//! ends there, and does leave a gap. The next call fills that, or else one that does nothing.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use hyper::StatusCode;
use serde_json::Value;
use tess_client::{Error, Receipt};
use tess_crypto::Hash;
use tess_protocol::{Header, SignedCall, Verdict};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task;

use super::answer::Answer;
use super::cells::Cells;
use super::former::FormerStore;
use super::store::{IdempotencyKey, OpenCall, Store};
use crate::outcomes::{self, Method};
use crate::session::Session;
use crate::values;

pub(super) const CALLS_MAX: usize = 4096;
/// A call of this takes its nonce, and fails.
const NO_METHOD: &str = "(a gap in the bridge's nonces)";

type AnswerSender = watch::Sender<Option<Answer>>;

pub(super) struct Calls {
    session: Rc<Session>,
    cells: Rc<Cells>,
    store: Store,
    former: Vec<FormerStore>,
    room: Arc<Semaphore>,
    /// The calls under way that have idempotency keys, with the digests of their requests.
    keyed: RefCell<HashMap<String, (Hash, AnswerSender)>>,
}

pub(super) struct CallRequest {
    pub(super) cell: String,
    pub(super) method: String,
    pub(super) args: Value,
    pub(super) key: Option<IdempotencyKey>,
}

/// A call's place among those under way, through which its answers reach the requests that wait for them.
struct Place {
    calls: Rc<Calls>,
    key: Option<IdempotencyKey>,
    answers: AnswerSender,
    _room: Option<OwnedSemaphorePermit>,
}

impl Calls {
    /// Sends the calls that the last run left open. The client hears of them before it can learn any nonce, and so signs past them.
    pub(super) fn resume(
        session: Rc<Session>,
        cells: Rc<Cells>,
        store: Store,
        former: Vec<FormerStore>,
    ) -> Result<Rc<Self>> {
        session.client.drop_turned_away_calls();
        let mut left = store.open_calls()?;
        left.sort_by_key(|open| open.call.nonce());
        let calls = Rc::new(Self {
            session,
            cells,
            store,
            former,
            room: Semaphore::new(CALLS_MAX).into(),
            keyed: RefCell::default(),
        });
        for OpenCall { call, key } in left {
            let (place, sent) =
                (calls.place(key, calls.room.clone().try_acquire_owned().ok()), calls.send(&call));
            task::spawn_local(async move {
                let described = place.calls.cells.describe(&call.cell().to_string()).await.ok();
                let method = described.and_then(|it| it.module.methods.get(call.method()).cloned());
                place.finish(call, method, sent).await;
            });
        }
        Ok(calls)
    }

    /// Returns the last answer, or what is known when the timeout has passed. The call goes on even if this is dropped.
    pub(super) async fn call(self: &Rc<Self>, request: CallRequest) -> Result<Answer, Answer> {
        let mut answers = match &request.key {
            Some(key) => self.repeat(key)?,
            None => None,
        };
        if answers.is_none() {
            let full = |_| {
                Answer::error(
                    StatusCode::SERVICE_UNAVAILABLE,
                    "the bridge is full or stopping; nothing was sent",
                )
            };
            let place =
                self.place(request.key.clone(), Some(self.room.clone().try_acquire_owned().map_err(full)?));
            answers = Some(place.answers.subscribe());
            task::spawn_local(place.begin(request));
        }
        let mut answers = answers.expect("it was just made");
        _ = answers.changed().await;
        Ok(answers.borrow().clone().expect("every call is answered before it gives up its place"))
    }

    /// Returns once no call is under way. No new one is taken meanwhile, or afterwards.
    pub(super) async fn drain(&self) {
        if let Ok(all) = self.room.acquire_many(CALLS_MAX as u32).await {
            all.forget();
        }
    }

    /// The answers to an earlier request with this key, if there was one.
    fn repeat(&self, key: &IdempotencyKey) -> Result<Option<watch::Receiver<Option<Answer>>>, Answer> {
        let under_way =
            self.keyed.borrow().get(&key.text).map(|(digest, answers)| (*digest, answers.subscribe()));
        let earlier = match under_way {
            None => self.store.answer(&key.text)?.map(|(digest, answer)| {
                // An earlier run may have verified it, and no read may now be older.
                if let Some(Header { subnet, height, .. }) = answer.header() {
                    self.session.client.see(subnet, height);
                }
                (digest, watch::channel(Some(answer)).1)
            }),
            under_way => under_way,
        };
        earlier.map(|earlier| key.claim(earlier)).transpose()
    }

    /// The answer to an earlier request with this key, from before the tenant moved to this network.
    async fn repeat_from_former_network(&self, request: &CallRequest) -> Result<Option<Answer>, Answer> {
        let Some(key) = request.key.as_ref().filter(|_| !self.former.is_empty()) else { return Ok(None) };
        // Only a state that has the cell is sure to have its lineage. But the earlier call may have deleted the cell.
        let described = self.cells.describe(&request.cell).await;
        for former in &self.former {
            if let Some(earlier) = former.answer(&self.session, &key.text).await? {
                return key.claim(earlier).map(Some);
            }
        }
        described.map(|_| None)
    }

    fn place(self: &Rc<Self>, key: Option<IdempotencyKey>, room: Option<OwnedSemaphorePermit>) -> Place {
        let answers = watch::Sender::new(None);
        self.keyed
            .borrow_mut()
            .extend(key.iter().map(|key| (key.text.clone(), (key.digest, answers.clone()))));
        Place { calls: self.clone(), key, answers, _room: room }
    }

    async fn sign(&self, request: &CallRequest) -> Result<(SignedCall, Rc<Method>), Answer> {
        let encode = async || {
            let cell = self.cells.describe(&request.cell).await?;
            let Some(method) = cell.module.methods.get(&request.method).cloned() else {
                return Err(Answer::error(
                    StatusCode::NOT_FOUND,
                    values::no_method(&cell.module.interface, &request.method),
                ));
            };
            let args = self.session.sealing.seal(&method.plain.args, request.args.clone()).await;
            let args =
                values::json_args(&method.plain, method.named.as_ref(), &args.map_err(Answer::of_sealing)?);
            Ok((cell.id, method, args.map_err(Answer::bad_request)?))
        };
        let (cell, method, args) = match encode().await {
            // The request may be for a module that the cell has just been given.
            Err(answer) if answer.status < 500 => {
                self.cells.forget(&request.cell);
                encode().await?
            }
            encoded => encoded?,
        };
        let Session { pool, client, .. } = &*self.session;
        pool.learn_nonce(client, cell).await?;
        let call = client.sign_typed(pool.network().id, cell, &request.method, &args, Some(method.args_type));
        Ok((call.map_err(Answer::bad_request)?, method))
    }

    /// Uses up the nonces below that of `waiting` which no call has any longer.
    async fn fill_gaps_before(self: &Rc<Self>, waiting: &SignedCall) {
        let (Session { pool, client, .. }, cell) = (&*self.session, waiting.cell());
        _ = pool.learn_nonce(client, cell).await;
        while client.next_nonce(cell).is_some_and(|next| next < waiting.nonce())
            && let Ok(call) = client.sign(pool.network().id, cell, NO_METHOD, &[])
        {
            let written = self.store.write(OpenCall { call: call.clone(), key: None }, None);
            let place = self.place(None, None);
            task::spawn_local(async move {
                written.await;
                let sent = place.calls.send(&call);
                place.finish(call, None, sent).await;
            });
        }
    }

    fn send(&self, call: &SignedCall) -> tess_client::Answer<Receipt> {
        self.session.pool.send(&self.session.client, call.clone())
    }
}

impl IdempotencyKey {
    /// What is kept under this key, if it was kept for the same request.
    fn claim<T>(&self, (digest, kept): (Hash, T)) -> Result<T, Answer> {
        let reused = || {
            Answer::bad_request("this Idempotency-Key has been used for another request; nothing was sent")
        };
        (digest == self.digest).then_some(kept).ok_or_else(reused)
    }
}

impl Place {
    async fn begin(self, request: CallRequest) {
        let calls = self.calls.clone();
        if let Ok(Some(answer)) | Err(answer) = calls.repeat_from_former_network(&request).await {
            return self.tell(answer);
        }
        let (call, method) = match calls.sign(&request).await {
            Ok(signed) => signed,
            Err(answer) => return self.tell(answer),
        };
        calls.store.write(OpenCall { call: call.clone(), key: request.key }, None).await;
        let sent = calls.send(&call);
        if !self.finish(call, Some(method), sent).await {
            calls.cells.forget(&request.cell);
        }
    }

    /// Returns whether the cell replied or refused, and so is still as it was described.
    async fn finish(
        self,
        call: SignedCall,
        method: Option<Rc<Method>>,
        mut sent: tess_client::Answer<Receipt>,
    ) -> bool {
        let (status, json) = loop {
            let error = match sent.await {
                Ok(receipt) => {
                    let status = match receipt.verdict {
                        Verdict::Replied(_) => StatusCode::OK,
                        Verdict::Refused(_) => StatusCode::CONFLICT,
                        Verdict::Failed(tess_protocol::Failure::Unfinished(_)) => {
                            StatusCode::FAILED_DEPENDENCY
                        }
                        _ => StatusCode::UNPROCESSABLE_ENTITY,
                    };
                    break (
                        status,
                        outcomes::ended(&self.calls.session, method.as_deref(), &call, &receipt).await,
                    );
                }
                Err(error) => error,
            };
            let (status, word) = match error {
                Error::Pending { .. } => (StatusCode::ACCEPTED, "pending"),
                Error::Unknown { .. } if error.rejection().is_none() => {
                    (StatusCode::GATEWAY_TIMEOUT, "unknown")
                }
                Error::Rejected(_) => (StatusCode::BAD_REQUEST, "rejected"),
                // The replicas will not take it. It may have run before, and its nonce may now go to another call.
                _ => (StatusCode::BAD_GATEWAY, "unknown"),
            };
            let json = outcomes::open(&call, word, &error.to_string());
            if ![StatusCode::ACCEPTED, StatusCode::GATEWAY_TIMEOUT].contains(&status) {
                break (status, json);
            }
            self.tell(Answer::new(status, &json));
            sent = self.calls.send(&call);
            if status == StatusCode::GATEWAY_TIMEOUT {
                self.calls.fill_gaps_before(&call).await;
            }
        };
        let answer = Answer::new(status, &json);
        let written = self.calls.store.write(OpenCall { call, key: self.key.clone() }, Some(answer.clone()));
        if self.key.is_some() {
            written.await;
        }
        self.tell(answer);
        [StatusCode::OK, StatusCode::CONFLICT].contains(&status)
    }

    fn tell(&self, answer: Answer) {
        self.answers.send_replace(Some(answer));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(key) = &self.key {
            self.calls.keyed.borrow_mut().remove(&key.text);
        }
    }
}
