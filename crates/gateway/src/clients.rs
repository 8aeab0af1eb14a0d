//! The gateway's side that faces its clients.

use std::collections::HashMap;
use std::rc::Rc;

use tess_client::CancelOnDrop;
use tess_crypto::Signature;
use tess_protocol::api::{Request, Response};
use tess_protocol::{CallId, SubnetId};
use tess_server::{Server, SessionId};

use crate::budget::{Account, Permit};
use crate::metrics::Counters;

/// Sees all that passes between a gateway and its clients. The test build uses it to lie.
pub trait Interceptor: 'static {
    /// Returns the request if the gateway is to handle it. `respond` answers the client directly.
    fn request(
        &self,
        _session: SessionId,
        request: Request,
        _respond: &dyn Fn(&Response),
    ) -> Option<Request> {
        Some(request)
    }

    fn response(&self, _session: SessionId, _response: &Response) {}

    /// A line from the launcher that supervises this process.
    fn order(&self, _line: &str) {}
}

/// The open sessions, and the way to answer them.
pub(crate) struct Clients {
    pub(crate) server: Rc<Server>,
    pub(crate) interceptor: Rc<dyn Interceptor>,
    pub(crate) sessions: HashMap<SessionId, Session>,
    pub(crate) counters: Counters,
}

/// One WebSocket or HTTP request. Dropping it cancels its calls.
#[derive(Default)]
pub(crate) struct Session {
    /// The subnet of those requests that name none.
    pub(crate) subnet: SubnetId,
    pub(crate) account: Account,
    /// The calls that have gone upstream and have no last verdict yet.
    pub(crate) calls: HashMap<CallId, (Signature, Permit)>,
    pub(crate) cancel: CancelOnDrop,
    pub(crate) has_forged: bool,
}

impl Clients {
    pub(crate) fn respond(&self, session: SessionId, response: &Response) {
        self.interceptor.response(session, response);
        self.server.respond(session, response);
    }
}
