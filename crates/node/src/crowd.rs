//! Bounds the connections that anyone may open, in number and in memory. Room is made by closing the one
//! that has been idle longest, since refusing newcomers would let idle connections lock out working ones.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::task;

/// For this long after a request, a guest outranks any newcomer that has yet to make one.
const CREDIT: Duration = Duration::from_secs(40);

/// A guest that leaves this much unread is too slow to serve.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

/// The most that a connection's write buffer keeps once its backlog has gone.
const WRITE_BUFFER_BYTES_MAX: usize = 512 << 10;

pub(crate) struct Crowd {
    guests_max: usize,
    bytes_max: usize,
    guests: RefCell<BTreeMap<u64, Rc<Guest>>>,
    admitted: Cell<u64>,
    bytes: Cell<usize>,
    evicted: Cell<u64>,
}

pub(crate) struct Guest {
    crowd: Rc<Crowd>,
    number: u64,
    standing: Cell<Instant>,
    /// Read since the last whole request.
    unparsed_bytes: Cell<usize>,
    /// Buffers never shrink, so each is charged at the most it has held.
    read_buffer_bytes: Cell<usize>,
    write_buffer_bytes: Cell<usize>,
    backlog_bytes: Cell<usize>,
    /// `None` once it has left.
    charged_bytes: Cell<Option<usize>>,
    evicted: Notify,
}

impl Crowd {
    pub(crate) fn new(guests_max: usize, bytes_max: usize) -> Rc<Self> {
        let (guests, admitted, bytes, evicted) = Default::default();
        Rc::new(Self { guests_max, bytes_max, guests, admitted, bytes, evicted })
    }

    pub(crate) fn len(&self) -> usize {
        self.guests.borrow().len()
    }

    pub(crate) fn evicted(&self) -> u64 {
        self.evicted.get()
    }

    /// Runs a visit as a task of its own, until it ends or its guest is evicted.
    pub(crate) fn admit<F: Future + 'static>(self: &Rc<Self>, visit: impl FnOnce(Rc<Guest>) -> F) {
        if self.len() >= self.guests_max {
            self.evict_idlest(0);
        }
        let guest = Rc::new(Guest {
            crowd: self.clone(),
            number: self.admitted.replace(self.admitted.get() + 1),
            standing: Cell::new(Instant::now()),
            unparsed_bytes: Cell::default(),
            read_buffer_bytes: Cell::default(),
            write_buffer_bytes: Cell::default(),
            backlog_bytes: Cell::default(),
            charged_bytes: Cell::new(Some(0)),
            evicted: Notify::new(),
        });
        self.guests.borrow_mut().insert(guest.number, guest.clone());
        let visit = Box::pin(visit(guest.clone()));
        task::spawn_local(async move {
            tokio::select! {
                biased;
                () = guest.evicted.notified() => {}
                _ = visit => guest.leave(),
            }
        });
    }

    fn evict_idlest(&self, holding_bytes_min: usize) {
        let guests = self.guests.borrow();
        let holders = guests.values().filter(|guest| guest.charged_bytes.get() >= Some(holding_bytes_min));
        let idlest = holders.min_by_key(|guest| guest.standing.get()).cloned();
        drop(guests);
        idlest.expect("a crowd that is over a bound has someone with at least an even share").evict();
    }
}

impl Guest {
    /// Notes a whole request.
    pub(crate) fn worked(&self) {
        self.standing.set(Instant::now() + CREDIT);
        self.unparsed_bytes.set(0);
    }

    /// Notes how much is waiting to be written to it. Returns whether it is still welcome.
    pub(crate) fn owed(&self, backlog_bytes: usize) -> bool {
        self.backlog_bytes.set(backlog_bytes);
        self.write_buffer_bytes.update(|bytes| bytes.max(backlog_bytes).min(WRITE_BUFFER_BYTES_MAX));
        if backlog_bytes > BACKLOG_BYTES_MAX {
            self.evict();
        }
        self.recharge();
        self.charged_bytes.get().is_some()
    }

    fn read(&self, bytes: usize) {
        self.unparsed_bytes.update(|unparsed| unparsed + bytes);
        self.read_buffer_bytes.update(|held| held.max(self.unparsed_bytes.get()));
        self.recharge();
    }

    fn recharge(&self) {
        let (crowd, Some(before)) = (&self.crowd, self.charged_bytes.get()) else { return };
        let after = self.read_buffer_bytes.get() + self.write_buffer_bytes.get() + self.backlog_bytes.get();
        self.charged_bytes.set(Some(after));
        crowd.bytes.update(|bytes| bytes - before + after);
        while crowd.bytes.get() > crowd.bytes_max {
            crowd.evict_idlest(crowd.bytes_max / crowd.len());
        }
    }

    fn evict(&self) {
        self.crowd.evicted.update(|evicted| evicted + u64::from(self.charged_bytes.get().is_some()));
        self.leave();
        self.evicted.notify_one();
    }

    fn leave(&self) {
        self.crowd.guests.borrow_mut().remove(&self.number);
        self.crowd.bytes.update(|bytes| bytes - self.charged_bytes.take().unwrap_or(0));
    }
}

/// A guest's socket. It charges what is read, because half a request is out of sight in a library's buffer.
pub(crate) struct Charged<S> {
    pub(crate) socket: S,
    pub(crate) guest: Rc<Guest>,
}

impl<S: AsyncRead + Unpin> AsyncRead for Charged<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.guest.read(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Charged<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
