//! Keeps a read from being older than an answer that the bridge has given, and a stored verdict from outliving its chain.
//!
//! An answer's height speaks only of its own subnet, but what it shows may have its cause on any other.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tess_protocol::{Header, SubnetId, Time, TimeGaps};
use tokio::time::{sleep, timeout};

use super::answer::Answer;
use crate::session::Session;

/// A stored verdict is given even while its subnet is down, after waiting this long for proof that it has been lost.
const CHAIN_CHECK_MAX: Duration = Duration::from_secs(5);
const CHAIN_CHECK_PAUSE: Duration = Duration::from_millis(50);
const LOST: &str = "the call ended, but its subnet has since been restored from a backup that lacks its ending. \
                    Other subnets may have kept what it did. The bridge will not send it again";

/// By subnet, the time of its newest verdict or reading.
type AnswerTimes = HashMap<SubnetId, Time>;

#[derive(Default)]
pub(super) struct Freshness {
    given: RefCell<AnswerTimes>,
    /// By subnet, the others' answers that it has been caught up with.
    caught_up: RefCell<HashMap<SubnetId, AnswerTimes>>,
    /// By subnet, the time gaps of the latest state that has been read, and its date.
    gaps: RefCell<HashMap<SubnetId, (Time, TimeGaps)>>,
}

impl Freshness {
    /// A stored answer, or 502 if its subnet's chain no longer has the block that gave its verdict.
    pub(super) async fn unless_lost(&self, session: &Session, answer: Answer) -> Answer {
        let json: Value = serde_json::from_str(&answer.json).unwrap_or_default();
        let Ok(header) = Header::deserialize(&json["certificate"]["header"]) else { return answer };
        _ = timeout(CHAIN_CHECK_MAX.min(session.pool.timeout()), self.read_gaps(session, header)).await;
        let is_lost =
            |time| self.gaps.borrow().get(&header.subnet).is_some_and(|(_, gaps)| gaps.contains(time));
        if is_lost(Time::deserialize(&json["time_us"]).unwrap_or(header.time)) {
            let (call, cell, nonce) = (&json["call"], &json["cell"], &json["nonce"]);
            let json =
                json!({ "verdict": "unknown", "error": LOST, "call": call, "cell": cell, "nonce": nonce });
            return Answer::new(StatusCode::BAD_GATEWAY, &json);
        }
        // An earlier run may have verified it, and no read may now be older. Its certificate may be of a later block, and lost.
        if !is_lost(header.time) {
            self.note_answer(session, header);
        }
        answer
    }

    /// Reads the time gaps of a state that is no older than the header.
    async fn read_gaps(&self, session: &Session, Header { subnet, time, .. }: Header) -> Result<()> {
        loop {
            let (date, gaps) = session.pool.time_gaps(subnet).await?;
            if date >= time {
                if self.gaps.borrow().get(&subnet).is_none_or(|(known, _)| *known < date) {
                    self.gaps.borrow_mut().insert(subnet, (date, gaps));
                }
                return Ok(());
            }
            sleep(CHAIN_CHECK_PAUSE).await;
        }
    }

    pub(super) fn note_answer(&self, session: &Session, Header { subnet, height, time, .. }: Header) {
        session.client.see(subnet, height);
        self.given
            .borrow_mut()
            .entry(subnet)
            .and_modify(|newest| *newest = time.max(*newest))
            .or_insert(time);
    }

    /// Afterwards the session's client reads no state of the subnet from before any answer.
    pub(super) async fn catch_up(&self, session: &Session, subnet: SubnetId) -> Result<()> {
        let mut others = self.given.borrow().clone();
        others.remove(&subnet);
        let is_caught_up = self.caught_up.borrow().get(&subnet) == Some(&others);
        if let Some(&newest) = others.values().max().filter(|_| !is_caught_up) {
            session.catch_up_until(subnet, newest).await.with_context(|| {
                format!("nothing was read, since subnet {subnet} is behind the bridge's last answer")
            })?;
            self.caught_up.borrow_mut().insert(subnet, others);
        }
        Ok(())
    }
}
