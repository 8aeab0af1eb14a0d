//! The socket beneath a link, and the meter on what the libraries do with its bytes.
//!
//! TLS and the WebSocket library each read for as long as what they find completes no message, as session tickets and empty
//! fragments do not. So they get a ration of bytes at a time, and the link pays for the CPU time that they took over it.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tess_protocol::Time;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::link_budget::{LinkBudget, PoolBudget};

/// The libraries take at most a few milliseconds over this much, whatever it holds.
const RATION_BYTES: usize = 16 << 10;

/// A link lets the thread's other tasks run once it has worked for this long.
const TURN: Duration = Duration::from_micros(500);

/// The kernel gives a link up when data or a probe goes unacknowledged for this long. Otherwise both ends would try ever more
/// rarely, and notice the end of a partition up to two minutes late.
const SILENCE_MAX: Duration = Duration::from_secs(4);
const QUIET_MAX: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps a link within its budget. It outlives connections, so that a source gains nothing by having one closed.
pub(crate) struct Meter {
    pub(crate) budget: Mutex<LinkBudget>,
    pool: Arc<PoolBudget>,
    /// How much the link's socket has read of its current ration.
    read_bytes: Arc<AtomicUsize>,
    turn_used: Mutex<Duration>,
}

/// A socket that must be read within [`Meter::run`]. It has nothing to read while its ration is spent, and wakes nobody for that.
pub(crate) struct RationedSocket {
    socket: TcpStream,
    read_bytes: Arc<AtomicUsize>,
}

impl Meter {
    pub(crate) fn new(pool: Arc<PoolBudget>) -> Self {
        let (read_bytes, turn_used) = Default::default();
        Self { budget: Mutex::new(LinkBudget::new(pool.clone())), pool, read_bytes, turn_used }
    }

    pub(crate) fn now(&self) -> Time {
        self.pool.now()
    }

    fn pause(&self) -> Duration {
        self.budget.lock().ready_at().since(self.now())
    }

    /// Waits until the link may work again.
    pub(crate) async fn ready(&self) {
        let pause = self.pause();
        if pause.is_zero() && *self.turn_used.lock() < TURN {
            return;
        }
        if pause.is_zero() {
            yield_now().await
        } else {
            sleep(pause).await
        }
        *self.turn_used.lock() = Duration::ZERO;
    }

    pub(crate) async fn connect(&self, address: &str, limit: Duration) -> io::Result<RationedSocket> {
        let socket = tess_net::connect(address, limit).await?;
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(QUIET_MAX).with_interval(PROBE_INTERVAL))?;
        options.set_tcp_user_timeout(Some(SILENCE_MAX))?;
        Ok(RationedSocket { socket, read_bytes: self.read_bytes.clone() })
    }

    /// Runs something that reads the link's socket, at the pace that the budget allows.
    pub(crate) async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            self.ready().await;
            self.pool.watch_cpu();
            let step = poll_fn(|cx| {
                self.read_bytes.store(0, Ordering::Relaxed);
                // The wall clock would charge an honest source for the time that the thread was not running.
                let before = thread_cpu_time();
                let polled = work.as_mut().poll(cx);
                let used = thread_cpu_time() - before;
                self.budget.lock().worked(self.now(), used);
                *self.turn_used.lock() += used;
                let is_spent = self.read_bytes.load(Ordering::Relaxed) >= RATION_BYTES;
                if polled.is_ready() || is_spent || !self.pause().is_zero() {
                    return Poll::Ready(polled);
                }
                *self.turn_used.lock() = Duration::ZERO;
                Poll::Pending
            });
            if let Poll::Ready(output) = step.await {
                return output;
            }
        }
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's CPU time is not negative")
}

impl AsyncRead for RationedSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.read_bytes.load(Ordering::Relaxed) >= RATION_BYTES {
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.read_bytes.fetch_add(buffer.filled().len() - before, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RationedSocket {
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
