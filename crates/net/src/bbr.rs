//! Keeps BBR from pausing a connection that does not fill its link.
//!
//! Every 10 s, Linux's BBR cuts a connection's window to four packets, to drain the queue that it has built and measure the round
//! trip again. That takes 200 ms and up to two round trips. A connection that has never had to wait has built no queue, so the
//! pause only delays its votes. No option turns it off, but choosing the algorithm anew starts its 10 s again, and keeps the
//! window. See journal/lossy-links.md.

use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use socket2::SockRef;

const RESTART_INTERVAL: Duration = Duration::from_secs(4);

/// Restarts one connection's BBR before it would pause. Under any other algorithm it does nothing.
pub struct BbrRestarts {
    due: Option<Instant>,
}

impl BbrRestarts {
    pub fn new(socket: &impl AsFd, now: Instant) -> Self {
        let uses_bbr = SockRef::from(socket).tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr\0"));
        Self { due: uses_bbr.then_some(now + RESTART_INTERVAL) }
    }

    /// The socket has refused a write, so the connection may be filling its link. BBR is left alone while that goes on.
    pub fn note_full(&mut self, now: Instant) {
        self.due = self.due.map(|_| now + RESTART_INTERVAL);
    }

    /// Call it before each write. If the system refuses a restart, no more are tried.
    pub fn poll(&mut self, socket: &impl AsFd, now: Instant) {
        if self.due.is_some_and(|due| due <= now) {
            self.due = restart(&SockRef::from(socket)).ok().map(|()| now + RESTART_INTERVAL);
        }
    }
}

/// The kernel ignores a choice of the present algorithm. Any process may choose Reno, and the system's default.
fn restart(socket: &SockRef) -> io::Result<()> {
    socket.set_tcp_congestion(b"reno")?;
    socket.set_tcp_congestion(b"bbr")
}
