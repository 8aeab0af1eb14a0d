//! A client as the core sees it: a WebSocket, or one HTTP request.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::time::Instant;

use borsh::BorshSerialize;
use bytes::Bytes;
use tess_protocol::api::{Request, Response};
use tess_replica::{ConnectionId, Input};

use crate::crowd::Guest;
use crate::queue::Queue;
use crate::shell::Shell;

/// A frame is closed once it passes this size, which keeps it far below the limit of any client.
const FRAME_BYTES: usize = 256 << 10;

/// Room for the count that begins a Borsh `Vec`.
const COUNT_BYTES: usize = 4;

#[derive(Default)]
pub(crate) struct Clients {
    open: RefCell<BTreeMap<u64, Rc<Outgoing>>>,
    opened: Cell<u64>,
    /// Those for which this poll has begun a frame.
    answered: RefCell<Vec<Rc<Outgoing>>>,
}

struct Outgoing {
    guest: Rc<Guest>,
    /// The frame being filled, and how many responses it holds.
    filling: RefCell<(Vec<u8>, u32)>,
    frames: Queue,
}

impl Clients {
    pub(crate) fn respond(&self, due: Instant, connection: ConnectionId, response: &Response) {
        let open = self.open.borrow();
        let Some(outgoing) = open.get(&connection.0) else { return };
        let mut filling = outgoing.filling.borrow_mut();
        let (frame, count) = &mut *filling;
        if *count == 0 {
            frame.reserve(2048);
            frame.resize(COUNT_BYTES, 0);
            self.answered.borrow_mut().push(outgoing.clone());
        }
        response.serialize(frame).expect("writing to memory cannot fail");
        *count += 1;
        if frame.len() >= FRAME_BYTES {
            drop(filling);
            outgoing.end_frame(due);
        }
    }

    pub(crate) fn end_frames(&self, due: Instant) {
        self.answered.borrow_mut().drain(..).for_each(|outgoing| outgoing.end_frame(due));
    }
}

impl Outgoing {
    fn end_frame(&self, due: Instant) {
        let (mut frame, count) = mem::take(&mut *self.filling.borrow_mut());
        if count > 0 && self.guest.owed(self.frames.bytes() + frame.len()) {
            frame[..COUNT_BYTES].copy_from_slice(&count.to_le_bytes());
            self.frames.push(due, frame.into());
        }
    }
}

/// Dropping it tells the core that the client has gone.
pub(super) struct Connection<'a> {
    shell: &'a Shell,
    id: ConnectionId,
    outgoing: Rc<Outgoing>,
}

impl<'a> Connection<'a> {
    pub(super) fn open(shell: &'a Shell, guest: Rc<Guest>) -> Self {
        let id = shell.clients.opened.replace(shell.clients.opened.get() + 1);
        let outgoing = Rc::new(Outgoing { guest, filling: RefCell::default(), frames: Queue::default() });
        shell.clients.open.borrow_mut().insert(id, outgoing.clone());
        Self { shell, id: ConnectionId(id), outgoing }
    }

    pub(super) fn submit(&self, requests: Vec<Request>, bytes: usize) {
        self.shell.counters.client_received_frames.add(1);
        self.shell.counters.client_received_bytes.add(bytes);
        self.shell.feed(Input::Requests(self.id, requests));
    }

    /// Waits for the next frame of responses.
    pub(super) async fn next_frame(&self) -> Bytes {
        loop {
            self.outgoing.frames.ready(&self.shell.clock).await;
            if let Some(frame) = self.frame_now().await {
                return frame;
            }
        }
    }

    /// The next frame, if it is due already.
    pub(super) async fn frame_now(&self) -> Option<Bytes> {
        let (Shell { clock, wire, counters, .. }, frames) = (self.shell, &self.outgoing.frames);
        let frame = frames.pop_due(Instant::now())?;
        self.outgoing.guest.owed(frames.bytes());
        wire.carry(clock, frame.len()).await;
        counters.client_sent_frames.add(1);
        counters.client_sent_bytes.add(frame.len());
        Some(frame)
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.shell.clients.open.borrow_mut().remove(&self.id.0);
        if !std::thread::panicking() {
            self.shell.feed(Input::Closed(self.id));
        }
    }
}
