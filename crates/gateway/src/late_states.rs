//! Refuses the states that have waited too long between the main thread and a connection's.

use std::collections::BTreeSet;
use std::time::Duration;

use tess_protocol::api::{Rejection, Request, Response, Tag};
use tess_server::SessionId;

use crate::Map;

/// The main thread judges whether a state is current. That holds no longer if its batch has waited for this long, as in a suspension.
const HANDOVER_MAX: Duration = Duration::from_secs(2);

/// The subscriptions that a connection thread has ended. The main thread goes on updating each until it hears of that.
#[derive(Default)]
pub(crate) struct LateStates {
    ended: Map<SessionId, BTreeSet<Tag>>,
}

impl LateStates {
    /// What to send for a response that has `waited` between the threads. If that ends a subscription, `tell` gets the request for the main thread.
    pub(crate) fn screen(
        &mut self,
        session: SessionId,
        response: Response,
        waited: Duration,
        tell: impl FnOnce(Request),
    ) -> Option<Response> {
        let is_late = waited > HANDOVER_MAX;
        match response {
            Response::Update(tag, _) if self.ended.get(&session).is_some_and(|it| it.contains(&tag)) => None,
            Response::Update(tag, Ok(_)) if is_late => {
                self.ended.entry(session).or_default().insert(tag);
                tell(Request::Unsubscribe(tag));
                Some(Response::Update(tag, Err(Rejection::Unavailable)))
            }
            Response::Read(tag, Ok(_)) if is_late => Some(Response::Read(tag, Err(Rejection::Unavailable))),
            _ => Some(response),
        }
    }

    /// A client may subscribe again with the same tag.
    pub(crate) fn requested(&mut self, session: SessionId, requests: &[Request]) {
        let Some(tags) = self.ended.get_mut(&session) else { return };
        for request in requests {
            if let Request::Subscribe(tag, _) = request {
                tags.remove(tag);
            }
        }
    }

    pub(crate) fn closed(&mut self, session: SessionId) {
        self.ended.remove(&session);
    }
}

#[cfg(test)]
mod tests {
    use tess_fair::Origin;
    use tess_protocol::api::Subscription;
    use tess_protocol::{Height, Proof, SubnetId, decode};

    use super::*;

    const SESSION: SessionId = SessionId { origin: Origin { address: 1, is_named: false }, number: 0 };
    const PROMPT: Duration = Duration::from_secs(1);
    const LATE: Duration = Duration::from_secs(20);

    fn proof() -> Proof {
        Proof { certificate: decode(&[0; 130]).unwrap(), witness: Vec::new().into() }
    }

    #[test]
    fn states_that_waited_between_the_threads_through_a_suspension_are_refused() {
        let responses = |state: Result<Proof, Rejection>| {
            [
                Response::Read(0, state.clone()),
                Response::Update(1, state),
                Response::Read(2, Err(Rejection::Overloaded)),
            ]
        };
        for (waited, state) in [(PROMPT, Ok(proof())), (LATE, Err(Rejection::Unavailable))] {
            let mut states = LateStates::default();

            let sent = responses(Ok(proof())).map(|it| states.screen(SESSION, it, waited, drop));

            assert_eq!(sent, responses(state).map(Some));
        }
    }

    #[test]
    fn a_late_update_ends_its_subscription_until_the_client_subscribes_again() {
        let (mut states, mut told) = (LateStates::default(), Vec::new());
        let update = |tag| Response::Update(tag, Ok(proof()));

        let sent = [(1, LATE), (1, LATE), (1, PROMPT), (2, PROMPT)]
            .map(|(tag, waited)| states.screen(SESSION, update(tag), waited, |it| told.push(it)));

        let end = Response::Update(1, Err(Rejection::Unavailable));
        assert_eq!(sent, [Some(end), None, None, Some(update(2))]);
        assert_eq!(told, [Request::Unsubscribe(1)]);

        let again = Subscription {
            subnet: SubnetId(0),
            height_min: Height::GENESIS,
            interval_ms: 0,
            ranges: Vec::new(),
        };
        states.requested(SESSION, &[Request::Subscribe(1, again)]);
        assert_eq!(states.screen(SESSION, update(1), PROMPT, drop), Some(update(1)));
    }
}
