//! The server as its owner sees it: requests come out by session, and responses go in.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use hyper::Uri;
use rustc_hash::FxHashMap;
use tess_net::Listener;
use tess_protocol::api::{Request, Response};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use crate::session::SendQueue;
use crate::{Connection, ConnectionTable, Dials, Limits, Proxies, SessionId, http, transport};

/// What answers the requests. Its methods may call the [`Server`]'s.
pub trait Service: 'static {
    /// A session has begun, with a request for `uri`.
    fn opened(&self, _session: SessionId, _uri: &Uri) {}

    /// No call or read among them is oversize: the server has already rejected those.
    fn requests(&self, session: SessionId, requests: Vec<Request>);

    /// All that was queued for the session has been written, after [`Server::has_room`] returned false for it.
    fn drained(&self, _session: SessionId) {}

    /// Nothing more will come from the session or reach it, so all work for it should end.
    fn closed(&self, session: SessionId);
}

/// The client API on one port.
pub struct Server {
    table: Rc<ConnectionTable>,
    pub(crate) sessions: RefCell<FxHashMap<SessionId, Rc<SendQueue>>>,
    /// The number of the next session, and the step to the one after it.
    pub(crate) numbering: Cell<(u64, u64)>,
    traffic: Cell<Traffic>,
}

/// Totals since the server started. An HTTP request or its reply counts as a frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub received_frames: u64,
    pub received_bytes: u64,
    pub sent_frames: u64,
    pub sent_bytes: u64,
}

impl Server {
    /// Must be called within the runtime that will run it.
    pub fn new(limits: Limits) -> Rc<Self> {
        let (numbering, (sessions, traffic)) = (Cell::new((0, 1)), Default::default());
        Rc::new(Self { table: ConnectionTable::new(limits), sessions, numbering, traffic })
    }

    pub fn expect_proxies(&self, proxies: Proxies) {
        self.table.proxies.replace(proxies);
    }

    /// Accepts connections until it is dropped. Those that are open then go on being served.
    pub async fn serve(
        self: Rc<Self>,
        listener: Listener,
        tls: Option<TlsAcceptor>,
        service: Rc<impl Service>,
    ) {
        transport::prepare(&listener);
        let (table, server) = (self.table.clone(), self.clone());
        table.answers_half_closed.set(tls.is_none());
        let serve =
            move |connection, socket| server.client(service.clone(), connection).serve(socket, tls.clone());
        table.accept(listener, serve).await;
    }

    /// The same for one of the threads that share a port. Its sessions' numbers, modulo the count of threads, are its own number.
    pub async fn serve_dials(
        self: Rc<Self>,
        dials: Dials,
        tls: Option<TlsAcceptor>,
        service: Rc<impl Service>,
    ) {
        self.numbering.set(dials.numbering);
        let (table, server) = (self.table.clone(), self.clone());
        table.answers_half_closed.set(tls.is_none());
        let serve =
            move |connection, socket| server.client(service.clone(), connection).serve(socket, tls.clone());
        table.receive(dials, serve).await;
    }

    fn client(self: &Rc<Self>, service: Rc<dyn Service>, connection: Rc<Connection>) -> Client {
        Client { server: self.clone(), service, connection }
    }

    /// Queues a response. Those that are queued before the caller next yields share a frame.
    pub fn respond(&self, session: SessionId, response: &Response) {
        if let Some(queue) = self.sessions.borrow().get(&session) {
            queue.push(response);
        }
    }

    pub fn is_open(&self, session: SessionId) -> bool {
        self.sessions.borrow().contains_key(&session)
    }

    /// Whether the client keeps up with its responses. If not, work that can wait for [`Service::drained`] should.
    pub fn has_room(&self, session: SessionId) -> bool {
        self.sessions.borrow().get(&session).is_some_and(|queue| queue.has_room())
    }

    /// Ends a session once what is queued for it has been written, and tells its client why.
    pub fn close(&self, session: SessionId, reason: &str) {
        if let Some(queue) = self.sessions.borrow().get(&session) {
            queue.close(reason);
        }
    }

    /// Does the same for every session.
    pub fn close_all(&self, reason: &str) {
        self.sessions.borrow().values().for_each(|queue| queue.close(reason));
    }

    /// While it is paused the server neither reads nor writes, so TCP holds the clients back.
    pub fn set_paused(&self, is_paused: bool) {
        self.table.scheduler.set_paused(is_paused);
    }

    pub fn connections(&self) -> &ConnectionTable {
        &self.table
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic.get()
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.traffic.update(|it| Traffic {
            received_frames: it.received_frames + 1,
            received_bytes: it.received_bytes + bytes as u64,
            ..it
        });
    }

    pub(crate) fn count_sent(&self, bytes: usize) {
        self.traffic.update(|it| Traffic {
            sent_frames: it.sent_frames + 1,
            sent_bytes: it.sent_bytes + bytes as u64,
            ..it
        });
    }
}

/// One connection, with the server and the service that it talks to.
#[derive(Clone)]
pub(crate) struct Client {
    pub(crate) server: Rc<Server>,
    pub(crate) service: Rc<dyn Service>,
    pub(crate) connection: Rc<Connection>,
}

impl Client {
    async fn serve(self, socket: TcpStream, tls: Option<TlsAcceptor>) {
        let from = self.connection.address();
        if let Err(error) = http::serve(self, socket, tls).await {
            tracing::debug!(%from, "lost a client: {error}");
        }
    }
}
