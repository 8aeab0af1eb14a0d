//! Requests for subnets that the gateway does not know.
//!
//! Such a subnet may just have been added, and a denial is lasting. So a request is held for a reading of every subnet's
//! list of added subnets that begins after it came.

use tess_protocol::api::{Rejection, Request, Response, Tag};
use tess_protocol::{CallId, CellId, SubnetId};
use tess_server::SessionId;

use crate::Map;
use crate::budget::Permit;
use crate::clients::Clients;

/// What a gateway says of a subnet that does not exist.
pub(crate) const NO_SUCH_SUBNET: Rejection = Rejection::WrongSubnet(SubnetId(0));

/// As much of a request as it takes to refuse it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Subject {
    Call(CallId, CellId),
    Read(Tag),
    Subscription(Tag),
    Time(Tag),
}

impl Subject {
    /// Also returns the request's subnet. It is `None` for a request whose answer cannot carry a rejection.
    pub(crate) fn of(request: &Request, default: SubnetId) -> Option<(Self, SubnetId)> {
        match request {
            Request::Call(call) | Request::CallWithPass(call, _) => {
                Some((Self::Call(call.id(), call.cell()), call.cell().subnet))
            }
            Request::Read(tag, _) => Some((Self::Read(*tag), default)),
            Request::Query(tag, query) | Request::QueryFor(tag, query, _) => {
                Some((Self::Read(*tag), query.subnet))
            }
            Request::Subscribe(tag, subscription) => Some((Self::Subscription(*tag), subscription.subnet)),
            Request::Time(tag, subnet, _) => Some((Self::Time(*tag), *subnet)),
            Request::Certificate(..) | Request::Status(_) | Request::Unsubscribe(_) | Request::Hints => None,
        }
    }

    pub(crate) fn refusal(self, why: Rejection) -> Response {
        match self {
            Self::Call(call, cell) if why == NO_SUCH_SUBNET => {
                Response::NotAccepted(call, Rejection::UnknownCell(cell))
            }
            Self::Call(call, _) => Response::NotAccepted(call, why),
            Self::Read(tag) => Response::Read(tag, Err(why)),
            Self::Subscription(tag) => Response::Update(tag, Err(why)),
            Self::Time(tag) => Response::Time(tag, Err(why)),
        }
    }
}

struct Held {
    subject: Subject,
    subnet: SubnetId,
    /// The number of the first reading to begin after the request came.
    reading: u64,
    _permit: Permit,
}

/// The held requests. Each has a permit, so the budget bounds them.
#[derive(Default)]
pub(crate) struct UnknownSubnets {
    held: Map<SessionId, Vec<Held>>,
    readings_begun: u64,
    needs_reading: bool,
}

impl UnknownSubnets {
    pub(crate) fn hold(&mut self, session: SessionId, subject: Subject, subnet: SubnetId, permit: Permit) {
        let held = Held { subject, subnet, reading: self.readings_begun + 1, _permit: permit };
        self.held.entry(session).or_default().push(held);
        self.needs_reading = true;
    }

    /// Returns the number of a reading for the caller to begin, if a request waits for one.
    pub(crate) fn begin_reading(&mut self) -> Option<u64> {
        std::mem::take(&mut self.needs_reading).then(|| {
            self.readings_begun += 1;
            self.readings_begun
        })
    }

    /// Answers those who waited for this reading. `is_absent` says whether it proved that a subnet does not exist.
    pub(crate) fn answer(&mut self, reading: u64, is_absent: impl Fn(SubnetId) -> bool, clients: &Clients) {
        self.held.retain(|session, held| {
            for it in held.extract_if(.., |it| it.reading == reading) {
                let why = if is_absent(it.subnet) { NO_SUCH_SUBNET } else { Rejection::Unavailable };
                clients.respond(*session, it.subject.refusal(why));
            }
            !held.is_empty()
        });
    }

    /// Otherwise the late refusal would seem to end a later subscription with the same tag.
    pub(crate) fn unsubscribe(&mut self, session: SessionId, tag: Tag) {
        if let Some(held) = self.held.get_mut(&session) {
            held.retain(|it| it.subject != Subject::Subscription(tag));
        }
    }

    pub(crate) fn closed(&mut self, session: SessionId) {
        self.held.remove(&session);
    }
}
