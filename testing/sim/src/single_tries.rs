//! Calls that go to one node, once. The client would try again after a refusal, and so hide how long an accepted call takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_client::Verifier;
use tess_protocol::api::{Request, Response};
use tess_protocol::{CallId, SignedCall, SubnetId, Time, Verdict};
use tess_replica::ConnectionId;

use crate::Sim;
use crate::threads::Happening;

pub(crate) const SINGLE_TRIES_ADDRESS: u64 = 2;

/// What has become of one call. The way between the client and the node takes no time.
#[derive(Clone, Copy, Debug)]
pub struct Try {
    pub sent: Time,
    pub ending: Ending,
    /// Until its ending, or else until now.
    pub waited: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    None,
    /// The node said that it had not been accepted.
    Refused,
    /// Its last verdict is certified.
    Answered,
}

pub(crate) struct SingleTries {
    verifier: Arc<Verifier>,
    tries: BTreeMap<CallId, Try>,
}

impl SingleTries {
    pub(crate) fn new(verifier: Arc<Verifier>) -> Self {
        Self { verifier, tries: BTreeMap::new() }
    }

    pub(crate) fn hear(&mut self, now: Time, subnet: SubnetId, response: Response) {
        let endings = match response {
            Response::NotAccepted(call, _) => vec![(call, Ending::Refused)],
            Response::Outcomes(proof) => {
                let receipts = self.verifier.receipts(subnet, &proof, |call| self.tries.contains_key(&call));
                let last = receipts.into_iter().flatten().filter(|it| it.verdict != Verdict::Accepted);
                last.map(|receipt| (receipt.call, Ending::Answered)).collect()
            }
            _ => Vec::new(),
        };
        for (call, ending) in endings {
            if let Some(tried) = self.tries.get_mut(&call).filter(|it| it.ending == Ending::None) {
                (tried.ending, tried.waited) = (ending, now.since(tried.sent));
            }
        }
    }
}

impl Sim {
    /// Hands a call to one node, and notes what becomes of it.
    pub fn try_once(&mut self, node: usize, call: SignedCall) {
        let tried = Try { sent: self.now, ending: Ending::None, waited: Duration::ZERO };
        self.single_tries.tries.insert(call.id(), tried);
        let mut connection = ConnectionId::local(u64::MAX - 2);
        connection.origin.address = SINGLE_TRIES_ADDRESS;
        self.schedule_for(
            node,
            self.now,
            Happening::StrangersRequests(connection, vec![Request::Call(call)]),
        );
    }

    /// The calls of [`Self::try_once`] since the last time. Later answers to them are ignored.
    pub fn take_tries(&mut self) -> Vec<Try> {
        let tries = std::mem::take(&mut self.single_tries.tries).into_values();
        let until_now = |it: Try| Try { waited: self.now.since(it.sent), ..it };
        tries.map(|it| if it.ending == Ending::None { until_now(it) } else { it }).collect()
    }
}
