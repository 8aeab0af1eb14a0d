//! The two queues between the sockets and the router. They hold messages for the delay that the [`NetworkEmulator`] imposes.
//! Without one, a request only waits for the router's turn, and a response goes straight to its socket's queue.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use tess_protocol::api::{Request, Response};
use tess_replica::{Clients, ConnectionId, Room};
use tess_server::{Server, Service, SessionId};

use super::inbox::{REQUEST_BYTES, queued_bytes};
use crate::emulator::NetworkEmulator;

/// Past this much in either queue, nothing more is read or proved.
const DELAYED_BYTES_MAX: usize = 32 << 20;

/// A connection has no room while this much is on its way to it, as with a TCP window.
const WINDOW_BYTES: usize = 1 << 20;

/// What the server tells the router.
pub(super) enum Arrival {
    Requests(Vec<Request>),
    Closed,
}

/// What comes from the sockets, in order.
pub(super) struct Arrivals {
    emulator: Arc<NetworkEmulator>,
    queue: RefCell<VecDeque<(Instant, ConnectionId, Arrival, usize)>>,
    bytes: Cell<usize>,
    drained: RefCell<Vec<ConnectionId>>,
    /// It is woken when its next deadline may have changed.
    router: RefCell<Waker>,
}

impl Arrivals {
    pub(super) fn new(emulator: Arc<NetworkEmulator>) -> Self {
        let (queue, bytes, drained) = Default::default();
        Self { emulator, queue, bytes, drained, router: RefCell::new(Waker::noop().clone()) }
    }

    pub(super) fn wake_on_change(&self, router: &Waker) {
        self.router.borrow_mut().clone_from(router);
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes.get() > DELAYED_BYTES_MAX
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

    fn push(&self, session: SessionId, arrival: Arrival) {
        let (due, bytes) = match (self.emulator.request_due(), &arrival) {
            (None, _) => (Instant::now(), 0),
            (Some(due), Arrival::Requests(requests)) => (due, queued_bytes(requests)),
            (Some(due), Arrival::Closed) => (due, REQUEST_BYTES),
        };
        self.bytes.update(|total| total + bytes);
        if self.queue.borrow().is_empty() || self.is_full() {
            self.router.borrow().wake_by_ref();
        }
        self.queue.borrow_mut().push_back((due, session, arrival, bytes));
    }
}

impl Service for Arrivals {
    fn requests(&self, session: SessionId, requests: Vec<Request>) {
        self.push(session, Arrival::Requests(requests));
    }

    fn drained(&self, session: SessionId) {
        self.drained.borrow_mut().push(session);
        self.router.borrow().wake_by_ref();
    }

    /// What the client sent before it left still arrives, as on a real network.
    fn closed(&self, session: SessionId) {
        self.push(session, Arrival::Closed);
    }
}

/// What goes to the sockets, in order.
pub(super) struct Departures {
    server: Rc<Server>,
    emulator: Arc<NetworkEmulator>,
    /// When a response that is made now is due. It is set once for many, so that they share a frame.
    due: Option<Instant>,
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
    pub(super) fn new(server: Rc<Server>, emulator: Arc<NetworkEmulator>) -> Self {
        Self { server, emulator, due: None, queue: VecDeque::new(), bytes: 0, windows: HashMap::new() }
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes > DELAYED_BYTES_MAX
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.queue.front().map(|departure| departure.due)
    }

    /// Starts the delay of the responses that follow.
    pub(super) fn begin_group(&mut self) {
        // What is still held from an earlier delay must not be overtaken.
        self.due = self.emulator.response_due().or(self.next_due());
    }

    /// Hands the server what is due, and calls `drained` for each connection that has room again because of that.
    pub(super) fn send_due(&mut self, mut drained: impl FnMut(ConnectionId)) {
        let now = Instant::now();
        while let Some(first) = self.queue.front_mut().filter(|first| first.due <= now) {
            if !std::mem::replace(&mut first.is_carried, true) {
                first.due = self.emulator.reserve(first.bytes).unwrap_or(first.due);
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
        let Some(due) = self.due else { return self.server.respond(connection, &response) };
        let bytes = borsh::object_length(&response).unwrap_or(0).max(size_of::<Departure>());
        self.bytes += bytes;
        self.windows.entry(connection).or_default().bytes += bytes;
        self.queue.push_back(Departure { due, is_carried: false, connection, response, bytes });
    }

    fn close(&mut self, connection: ConnectionId, reason: &str) {
        self.server.close(connection, reason);
    }
}
