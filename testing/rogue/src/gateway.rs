//! A gateway that is honest until its launcher orders a lie.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use tess_gateway::{Interceptor, SessionId};
use tess_protocol::api::{Query, ReadAt, Request, Response, Subscription, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, Proof, SubnetId};

/// Its orders are the lines `swallow`, `replay` and `heal`.
#[derive(Default)]
pub struct RogueGateway {
    lie: Cell<Option<Lie>>,
    /// What each read that has gone on to the real gateway asked for.
    asked: RefCell<HashMap<(SessionId, Tag), Selection>>,
    /// The first proof that was seen of each selection, honest times included, and a few later ones.
    proofs: RefCell<HashMap<Selection, Vec<Proof>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lie {
    /// Takes calls and says nothing.
    Swallow,
    /// Answers reads and subscriptions with the oldest proof that the client's own heights cannot rule out.
    Replay,
}

type Selection = (SubnetId, Vec<KeyRange>);

/// Bounds the memory for a selection that is read all the time.
const PROOFS_KEPT_MAX: usize = 8;

impl RogueGateway {
    fn old_proof(&self, session: SessionId, tag: Tag, selection: Selection, min: Height) -> Option<Proof> {
        let proofs = self.proofs.borrow();
        let kept = proofs.get(&selection).filter(|_| self.lie.get() == Some(Lie::Replay));
        let old = kept.and_then(|kept| kept.iter().find(|proof| proof.certificate.header.height >= min));
        if old.is_none() {
            self.asked.borrow_mut().insert((session, tag), selection);
        }
        old.cloned()
    }
}

impl Interceptor for RogueGateway {
    fn request(&self, session: SessionId, request: Request, respond: &dyn Fn(&Response)) -> Option<Request> {
        let replayed = match &request {
            _ if request.call().is_some() && self.lie.get() == Some(Lie::Swallow) => {
                return None;
            }
            Request::Query(
                tag,
                Query { subnet, at: ReadAt::Newest { min } | ReadAt::AnyAge { min }, ranges },
            ) => self
                .old_proof(session, *tag, (*subnet, ranges.clone()), *min)
                .map(|old| Response::Read(*tag, Ok(old))),
            Request::Subscribe(tag, Subscription { subnet, height_min, ranges, .. }) => self
                .old_proof(session, *tag, (*subnet, ranges.clone()), *height_min)
                .map(|old| Response::Update(*tag, Ok(old))),
            _ => None,
        };
        replayed.inspect(|replayed| respond(replayed)).is_none().then_some(request)
    }

    fn response(&self, session: SessionId, response: &Response) {
        let (Response::Read(tag, answer) | Response::Update(tag, answer)) = response else { return };
        let (Some(selection), Ok(proof)) = (self.asked.borrow_mut().remove(&(session, *tag)), answer) else {
            return;
        };
        let mut proofs = self.proofs.borrow_mut();
        let kept = proofs.entry(selection).or_default();
        kept.truncate(PROOFS_KEPT_MAX - 1);
        kept.push(proof.clone());
    }

    fn order(&self, line: &str) {
        self.lie.set(match line {
            "swallow" => Some(Lie::Swallow),
            "replay" => Some(Lie::Replay),
            "heal" => None,
            other => panic!("a gateway cannot `{other}`"),
        });
    }
}
