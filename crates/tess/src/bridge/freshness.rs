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
use tokio::time::timeout;

use super::answer::Answer;
use crate::session::Session;

/// A stored verdict is given even while its subnet is down, after waiting this long for proof that it has been lost.
const CHAIN_CHECK_MAX: Duration = Duration::from_secs(5);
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
    /// By subnet, the newest certificate of a stored verdict that was given without proof that its chain still has that block.
    unchecked: RefCell<HashMap<SubnetId, Header>>,
}

impl Freshness {
    /// A stored answer, or 502 if its subnet's chain no longer has the block that gave its verdict.
    pub(super) async fn unless_lost(&self, session: &Session, answer: Answer) -> Answer {
        let json: Value = serde_json::from_str(&answer.json).unwrap_or_default();
        let Ok(header) = Header::deserialize(&json["certificate"]["header"]) else { return answer };
        _ = timeout(CHAIN_CHECK_MAX.min(session.pool.timeout()), self.read_gaps(session, header)).await;
        let time = Time::deserialize(&json["time_us"]).unwrap_or(header.time);
        if self.is_lost(header.subnet, time) == Some(true) {
            let (call, cell, nonce) = (&json["call"], &json["cell"], &json["nonce"]);
            let json =
                json!({ "verdict": "unknown", "error": LOST, "call": call, "cell": cell, "nonce": nonce });
            return Answer::new(StatusCode::BAD_GATEWAY, &json);
        }
        // An earlier run may have verified it, and no read may now be older. Its certificate may be of a later block, and lost.
        if self.is_lost(header.subnet, header.time) == Some(false) {
            session.client.see(header.subnet, header.height);
        } else if self.unchecked.borrow().get(&header.subnet).is_none_or(|it| it.time < header.time) {
            self.unchecked.borrow_mut().insert(header.subnet, header);
        }
        self.note_time(header);
        answer
    }

    /// Whether the subnet's chain lacks the block of that date, if a state has been read that can tell.
    fn is_lost(&self, subnet: SubnetId, time: Time) -> Option<bool> {
        self.gaps.borrow().get(&subnet).filter(|(date, _)| *date >= time).map(|(_, gaps)| gaps.contains(time))
    }

    /// Reads the time gaps of a state that is no older than the header.
    async fn read_gaps(&self, session: &Session, Header { subnet, time, .. }: Header) -> Result<()> {
        let (date, gaps) = session.pool.time_gaps(subnet, time).await?;
        if self.gaps.borrow().get(&subnet).is_none_or(|(known, _)| *known < date) {
            self.gaps.borrow_mut().insert(subnet, (date, gaps));
        }
        Ok(())
    }

    /// A lost block's height is no floor. Its time still is, for the sake of older verdicts that the backup may have.
    async fn reach_unchecked(&self, session: &Session, subnet: SubnetId) -> Result<()> {
        let Some(header) = self.unchecked.borrow().get(&subnet).copied() else { return Ok(()) };
        self.read_gaps(session, header).await?;
        if self.is_lost(subnet, header.time) == Some(false) {
            session.client.see(subnet, header.height);
        } else {
            session.catch_up_until(subnet, header.time).await?;
        }
        self.unchecked.borrow_mut().retain(|_, it| *it != header);
        Ok(())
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
        self.reach_unchecked(session, subnet).await.with_context(behind)?;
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
