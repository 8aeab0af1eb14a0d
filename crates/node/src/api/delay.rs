//! The two queues between the sockets and the router. They hold messages for the delay that [`Wire`] imposes, if any.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use tess_protocol::api::{Request, Response};
use tess_replica::{Clients, ConnectionId, Room};
use tess_server::{Server, Service, SessionId};
use tokio::sync::Notify;

use super::inbox::{REQUEST_BYTES, queued_bytes};
use crate::wire::Wire;

/// A connection has no room while this much is on its way to it, as with a TCP window.
const WINDOW_BYTES: usize = 1 << 20;

/// What the server tells the router.
pub(super) enum Arrival {
    Requests(Vec<Request>),
    Closed,
}

/// What comes from the sockets, in order.
pub(super) struct Arrivals {
    wire: Arc<Wire>,
    queue: RefCell<VecDeque<(Instant, ConnectionId, Arrival, usize)>>,
    bytes: Cell<usize>,
    drained: RefCell<Vec<ConnectionId>>,
    /// Tells the router that its next deadline may have changed.
    pub(super) changed: Notify,
}

impl Arrivals {
    pub(super) fn new(wire: Arc<Wire>) -> Self {
        let (queue, bytes, drained, changed) = Default::default();
        Self { wire, queue, bytes, drained, changed }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.queue.borrow().front().map(|(due, ..)| *due)
    }

    pub(super) fn pop_due(&self, now: Instant) -> Option<(ConnectionId, Arrival)> {
        let (_, connection, arrival, bytes) =
            self.queue.borrow_mut().pop_front_if(|(due, ..)| *due <= now)?;
        self.bytes.update(|total| total - bytes);
        Some((connection, arrival))
    }

    pub(super) fn take_drained(&self) -> Vec<ConnectionId> {
        self.drained.take()
    }

    fn push(&self, session: SessionId, arrival: Arrival, bytes: usize) {
        self.queue.borrow_mut().push_back((self.wire.arrival(), session, arrival, bytes));
        self.bytes.update(|total| total + bytes);
        self.changed.notify_one();
    }
}

impl Service for Arrivals {
    fn requests(&self, session: SessionId, requests: Vec<Request>) {
        let bytes = queued_bytes(&requests);
        self.push(session, Arrival::Requests(requests), bytes);
    }

    fn drained(&self, session: SessionId) {
        self.drained.borrow_mut().push(session);
        self.changed.notify_one();
    }

    /// What the client sent before it left still arrives, as on a real network.
    fn closed(&self, session: SessionId) {
        self.push(session, Arrival::Closed, REQUEST_BYTES);
    }
}

/// What goes to the sockets, in order.
pub(super) struct Departures {
    server: Rc<Server>,
    wire: Arc<Wire>,
    /// When a response that is made now is due. It is set once for many, so that they share a frame.
    due: Instant,
    queue: VecDeque<Departure>,
    bytes: usize,
    /// Only for the connections that have something in the queue.
    windows: HashMap<ConnectionId, Window>,
}

struct Departure {
    due: Instant,
    /// Whether `due` includes the time that a capped link takes to carry it.
    is_carried: bool,
    connection: ConnectionId,
    response: Response,
    bytes: usize,
}

/// What is on its way to one connection.
#[derive(Default)]
struct Window {
    bytes: usize,
    /// Whether the connection has been called full because of this.
    was_full: bool,
}

impl Departures {
    pub(super) fn new(server: Rc<Server>, wire: Arc<Wire>) -> Self {
        Self { server, wire, due: Instant::now(), queue: VecDeque::new(), bytes: 0, windows: HashMap::new() }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.queue.front().map(|departure| departure.due)
    }

    /// Starts the delay of the responses that follow.
    pub(super) fn begin_group(&mut self) {
        self.due = self.wire.departure();
    }

    /// Hands the server what is due, and calls `drained` for each connection that has room again because of that.
    pub(super) fn send_due(&mut self, mut drained: impl FnMut(ConnectionId)) {
        let now = Instant::now();
        while let Some(first) = self.queue.front_mut().filter(|first| first.due <= now) {
            if !std::mem::replace(&mut first.is_carried, true) {
                first.due = self.wire.reserve(first.bytes).unwrap_or(first.due);
                continue;
            }
            let Departure { connection, response, bytes, .. } =
                self.queue.pop_front().expect("it was just seen");
            self.server.respond(connection, &response);
            self.bytes -= bytes;
            let window = self.windows.get_mut(&connection).expect("it has something in the queue");
            window.bytes -= bytes;
            if window.bytes < WINDOW_BYTES && std::mem::take(&mut window.was_full) {
                drained(connection);
            }
            if window.bytes == 0 {
                self.windows.remove(&connection);
            }
        }
    }
}

impl Clients for Departures {
    fn room(&mut self, connection: ConnectionId) -> Room {
        if !self.server.is_open(connection) {
            Room::Closed
        } else if let Some(window) = self.windows.get_mut(&connection).filter(|it| it.bytes >= WINDOW_BYTES) {
            window.was_full = true;
            Room::Full
        } else if self.server.has_room(connection) {
            Room::Free
        } else {
            Room::Full
        }
    }

    fn respond(&mut self, connection: ConnectionId, response: Response) {
        let bytes = borsh::object_length(&response).unwrap_or(0).max(size_of::<Departure>());
        self.bytes += bytes;
        self.windows.entry(connection).or_default().bytes += bytes;
        self.queue.push_back(Departure { due: self.due, is_carried: false, connection, response, bytes });
    }

    fn close(&mut self, connection: ConnectionId, reason: &str) {
        self.server.close(connection, reason);
    }
}
