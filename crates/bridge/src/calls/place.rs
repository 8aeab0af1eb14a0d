//! One call, from when it has its place until its last answer.

use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use hyper::StatusCode;
use tess_client::{Error, Receipt};
use tess_protocol::{CellId, Failure, SignedCall, Verdict};
use tess_session::outcomes::{self, Method};
use tokio::time::{sleep, timeout};

use super::{AnswerSender, Calls};
use crate::answer::Answer;
use crate::identity::Identity;
use crate::lost_calls::LOOK_INTERVAL;
use crate::request::CallRequest;
use crate::rooms::Room;
use crate::store::OpenCall;
use crate::{disk, freshness, interrupted};

/// How often the replicas are asked about an accepted call that they turn away.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// By this long after a state was read, every replica that still takes calls has reached it.
const REPLICA_LAG_MAX: Duration = Duration::from_secs(15);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Tries `read` until it succeeds, and calls `tell` after each `patience` meanwhile.
pub(super) async fn until_read<T>(
    patience: Duration,
    read: impl AsyncFn() -> Option<T>,
    tell: impl Fn(),
) -> T {
    let mut reading = pin!(async {
        loop {
            match read().await {
                Some(found) => return found,
                None => sleep(READ_RETRY_INTERVAL).await,
            }
        }
    });
    loop {
        match timeout(patience, &mut reading).await {
            Ok(found) => return found,
            Err(_) => tell(),
        }
    }
}

/// A call's place among those under way, through which its answers reach the requests that wait for them.
pub(super) struct Place {
    pub(super) calls: Rc<Calls>,
    pub(super) key: Option<String>,
    pub(super) answers: AnswerSender,
    pub(super) _room: Option<Room>,
}

impl Place {
    pub(super) async fn begin(self, request: CallRequest, cell: CellId) {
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
            let Some((answer, verdict)) = self.last_answer(&mut open, Some(method), sent).await else {
                calls.cells.forget(&request.cell);
                return Box::pin(self.set_aside(open)).await;
            };
            if !matches!(verdict, Some(Verdict::Replied(_) | Verdict::Refused(_))) {
                calls.cells.forget(&request.cell);
            }
            if self.end(open, answer, verdict).await {
                return;
            }
        }
        self.ask_for_repeat();
    }

    pub(super) async fn finish(
        self,
        mut open: OpenCall,
        method: Option<Rc<Method>>,
        sent: tess_client::Answer<Receipt>,
    ) {
        let Some((answer, verdict)) = self.last_answer(&mut open, method, sent).await else {
            return Box::pin(self.set_aside(open)).await;
        };
        if !self.end(open, answer, verdict).await {
            self.ask_for_repeat();
        }
    }

    /// Sends the call until it has a verdict, or the replicas will give none. It tells what is known meanwhile.
    /// `None` if a restore has lost it.
    async fn last_answer(
        &self,
        open: &mut OpenCall,
        method: Option<Rc<Method>>,
        mut sent: tess_client::Answer<Receipt>,
    ) -> Option<(Answer, Option<Verdict>)> {
        let (calls, call) = (&self.calls, &open.call.clone());
        let without_verdict = |status, word, why: &str| Answer::new(status, &outcomes::open(call, word, why));
        let mut idle_at = None;
        let receipt = loop {
            let is_verdict_due = idle_at.is_some_and(|it: Instant| it.elapsed() > REPLICA_LAG_MAX);
            let error = match self.ending(open, sent).await {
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
                    return Some((without_verdict(StatusCode::BAD_GATEWAY, "unknown", why), None));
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
                    return Some((without_verdict(StatusCode::BAD_REQUEST, "rejected", &why), None));
                }
                // The replicas will not take it. It may have run before, and its nonce may now go to another call.
                _ => return Some((without_verdict(StatusCode::BAD_GATEWAY, "unknown", &why), None)),
            }
            if calls.lost.keeps_calls && open.identity.is_some() && Box::pin(self.is_lost(open)).await {
                return None;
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
        Some((Answer::new(status, &json), Some(receipt.verdict)))
    }

    async fn is_lost(&self, open: &OpenCall) -> bool {
        let Calls { session, repeats, .. } = &*self.calls;
        let patience = open.accepted.map_or(session.pool.timeout(), |_| freshness::PENDING_CHECK_MAX);
        let read = async || repeats.is_lost(session, open).await.ok();
        until_read(patience, read, || self.tell(interrupted::unchecked(open))).await
    }

    pub(super) async fn set_aside(&self, mut open: OpenCall) {
        let (Calls { session, lost, store, .. }, call) = (&*self.calls, &open.call.clone());
        session.client.leave_lost_nonces(call.cell(), true);
        self.await_store(call, interrupted::set_aside(session, store, &mut open)).await;
        lost.note_lost(session, &open);
        self.tell(interrupted::answer(&open));
    }

    /// A call that waits may be behind nonces that a restore has lost, which the pool fills only once the bridge has looked at them.
    async fn ending(
        &self,
        open: &OpenCall,
        mut sent: tess_client::Answer<Receipt>,
    ) -> Result<Receipt, Error> {
        if let Ok(ending) = timeout(LOOK_INTERVAL, &mut sent).await {
            return ending;
        }
        let (Calls { session, lost, store, .. }, cell) = (&*self.calls, open.call.cell());
        let keep_looking = async {
            loop {
                if lost.claim_look(cell) {
                    _ = lost.look(session, store, cell, open.identity.as_ref()).await;
                }
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! {
            ending = sent => ending,
            never = Box::pin(keep_looking) => never,
        }
    }

    /// Returns whether the request has ended with the call.
    async fn end(&self, mut open: OpenCall, mut answer: Answer, verdict: Option<Verdict>) -> bool {
        let (Calls { session, lost, store, .. }, call) = (&*self.calls, &open.call.clone());
        if verdict.is_some() {
            lost.note_verdict(session, call.cell());
        }
        let has_other_types = verdict == Some(Verdict::Failed(Failure::other_types()));
        let is_unfit = has_other_types || verdict == Some(Verdict::Failed(Failure::UnknownMethod));
        let is_dropped = verdict.is_none() && open.may_make_ids && lost.keeps_calls;
        let may_have_run = (is_unfit || is_dropped)
            && open.identity.is_some()
            && (store.may_keep(call)
                || Box::pin(interrupted::may_have_run(session, &open, lost.keeps_calls)).await);
        if is_unfit && may_have_run {
            answer = interrupted::answer(&open);
        } else if has_other_types {
            // It was encoded for a module that the cell no longer has. It has not run and never can, so the key is still free.
            self.await_store(call, self.calls.store.write(OpenCall { key: None, ..open }, Some(answer)))
                .await;
            return false;
        }
        // The first steps of an unfinished call stand.
        let has_effect =
            matches!(verdict, Some(Verdict::Replied(_) | Verdict::Failed(Failure::Unfinished(_))));
        let is_lost = is_dropped && may_have_run;
        let is_kept = has_effect && lost.keeps_calls || is_lost;
        if is_kept && open.identity.is_none() {
            open.identity = Box::pin(Identity::of(session, call.cell())).await.ok().flatten();
        }
        // Until this is on the disk the call is open there, so the next run would keep it.
        let written = store.end(open.clone(), answer.clone(), is_kept);
        let must_be_written = is_kept && open.may_make_ids || self.key.is_some();
        match is_kept {
            true if is_lost => lost.note_lost(session, &open),
            true if open.may_make_ids => lost.note_kept(session, &open),
            true => self.calls.keep_until_checked(open),
            false => {}
        }
        if must_be_written {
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

    pub(super) fn tell(&self, answer: Answer) {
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
