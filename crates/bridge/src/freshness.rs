//! Keeps a read from being older than an answer that the bridge has given, and a stored outcome from outliving its chain.
//!
//! An answer's height speaks only of its own subnet, but what it shows may have its cause on any other.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tess_client::Acceptance;
use tess_protocol::limits::OUTCOME_LIFETIME;
use tess_protocol::{BlockMark, Header, Height, Provenance, SubnetId, Time};
use tess_session::{Session, outcomes};

use super::answer::Answer;
use super::store::OpenCall;

/// The wait for a verdict has used up the request's timeout, so the read that follows has its own.
pub(super) const PENDING_CHECK_MAX: Duration = Duration::from_secs(10);
/// A verdict is kept for longer than this, by enough to ask for it once more.
const UNHEARD_MAX: Duration = OUTCOME_LIFETIME.saturating_sub(Duration::from_secs(15));
const UNCHECKED: &str = "the call has ended, but its subnet cannot be read to show that no restore has lost its verdict. \
                         Repeat the request, which will not run again";
const LOST: &str = "the call ended, but its subnet has since been restored from a backup that lacks its ending. \
                    Other subnets may have kept what it did. The bridge will not send it again, unless it is started with `--lost-calls resend`";

/// By subnet, the time of its newest verdict or reading.
type AnswerTimes = HashMap<SubnetId, Time>;

/// What a stored answer says of the block that gave its verdict.
#[derive(Deserialize)]
struct Ending {
    height: Height,
    time_us: Time,
    provenance: Option<Provenance>,
}

impl Ending {
    fn block(&self) -> BlockMark {
        BlockMark { height: self.height, time: self.time_us, provenance: self.provenance }
    }
}

#[derive(Default)]
pub(super) struct Freshness {
    given: RefCell<AnswerTimes>,
    /// By subnet, the others' answers that it has been caught up with.
    caught_up: RefCell<HashMap<SubnetId, AnswerTimes>>,
}

impl Freshness {
    /// A stored answer, if its subnet's chain is shown to have the block that gave its verdict. Otherwise 502, or 504 without proof.
    pub(super) async fn unless_lost(&self, session: &Session, answer: Answer) -> Answer {
        let json: Value = serde_json::from_str(&answer.json).unwrap_or_default();
        let Ok(header) = Header::deserialize(&json["certificate"]["header"]) else { return answer };
        let (call, cell, nonce) = (&json["call"], &json["cell"], &json["nonce"]);
        let unknown = |status, why: &str| {
            let json =
                json!({ "verdict": "unknown", "error": why, "call": call, "cell": cell, "nonce": nonce });
            Answer::new(status, &json)
        };
        let Ok(ending) = Ending::deserialize(&json) else { return unknown(StatusCode::BAD_GATEWAY, LOST) };
        let Ok((present, ancestry)) = session.pool.ancestry_for(header.subnet, ending.block()).await else {
            return unknown(StatusCode::GATEWAY_TIMEOUT, UNCHECKED);
        };
        if !ending.block().leads_to(present.height, present.time, &ancestry) {
            return unknown(StatusCode::BAD_GATEWAY, LOST);
        }
        // An earlier run may have verified it, and no read may now be older. Its certificate may be of a later block, and lost.
        // If the gaps do not show that, reads only wait until the chain has passed it.
        if !ancestry.gaps.contains(header.time) {
            session.client.see(header.subnet, header.height);
        }
        self.note_time(Header { time: header.time.min(present.time), ..header });
        answer
    }

    pub(super) fn note_answer(&self, session: &Session, header: Header) {
        session.client.see(header.subnet, header.height);
        self.note_time(header);
    }

    fn note_time(&self, Header { subnet, time, .. }: Header) {
        self.given
            .borrow_mut()
            .entry(subnet)
            .and_modify(|newest| *newest = time.max(*newest))
            .or_insert(time);
    }

    /// Afterwards the session's client reads no state of the subnet from before any answer.
    pub(super) async fn catch_up(&self, session: &Session, subnet: SubnetId) -> Result<()> {
        let behind = || format!("nothing was read, since subnet {subnet} is behind the bridge's last answer");
        let mut others = self.given.borrow().clone();
        others.remove(&subnet);
        let is_caught_up = self.caught_up.borrow().get(&subnet) == Some(&others);
        if let Some(&newest) = others.values().max().filter(|_| !is_caught_up) {
            session.catch_up_until(subnet, newest).await.with_context(behind)?;
            self.caught_up.borrow_mut().insert(subnet, others);
        }
        Ok(())
    }
}

/// The answer for an accepted call that has just been asked about in vain. It is 202 only if its subnet's chain is shown to have the
/// block that accepted it, and its verdict cannot have come and gone unheard. Otherwise it is 504.
///
/// It moves [`OpenCall::asked_until`] on, unless the bridge has been out of touch for too long.
pub(super) async fn pending(session: &Session, open: &mut OpenCall, accepted: Acceptance) -> Answer {
    let pool = session.pool.with_timeout(PENDING_CHECK_MAX);
    let why = match pool.ancestry_for(open.call.cell().subnet, accepted).await {
        Ok((present, ancestry)) if accepted.leads_to(present.height, present.time, &ancestry) => {
            let asked_until = accepted.time.max(open.asked_until.unwrap_or_default());
            if present.time <= asked_until + UNHEARD_MAX {
                open.asked_until = Some(asked_until.max(present.time));
                let why = "the call was accepted, and will finish";
                return Answer::new(StatusCode::ACCEPTED, &outcomes::open(&open.call, "pending", why));
            }
            "the call was accepted, and may have finished while the bridge could not ask for its verdict. The bridge goes on asking"
        }
        _ => {
            "the call was accepted, but its subnet does not show that it still has it. The bridge goes on sending it"
        }
    };
    Answer::new(StatusCode::GATEWAY_TIMEOUT, &outcomes::open(&open.call, "unknown", why))
}
