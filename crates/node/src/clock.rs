//! The node's one timer. Tokio's rounds every sleep up to the next millisecond, and a call crosses about a
//! dozen timers on its way, so this one sits on a `timerfd`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::LazyLock;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tess_protocol::Time;
use tokio::net::unix::pipe;

/// When the process started, by the monotonic clock and by the wall clock. All its threads count from this.
static STARTED: LazyLock<(Duration, Time)> = LazyLock::new(|| (since_boot(), Clock::wall()));

/// Unlike [`Instant`], this goes on while the machine is suspended, so that a state is not taken for fresh after a sleep (rule H5).
fn since_boot() -> Duration {
    time::clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

pub(crate) struct Clock {
    /// Not a pipe, but that is tokio's safe way to wait for any descriptor to be readable.
    timer: pipe::Receiver,
    armed_for: Cell<Option<Instant>>,
    sleepers: RefCell<BTreeMap<Ticket, Waker>>,
    tickets_issued: Cell<u64>,
}

/// When a sleeper is due, and a number that tells it from others due then.
type Ticket = (Instant, u64);

impl Clock {
    pub(crate) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self {
            timer: pipe::Receiver::from_owned_fd_unchecked(timer)?,
            armed_for: Cell::default(),
            sleepers: RefCell::default(),
            tickets_issued: Cell::default(),
        })
    }

    /// Monotonic time, which began at the wall clock's reading.
    pub(crate) fn now(&self) -> Time {
        let (since_boot_then, wall_then) = *STARTED;
        wall_then + (since_boot() - since_boot_then)
    }

    /// The wall clock, which may jump either way.
    pub(crate) fn wall() -> Time {
        Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    pub(crate) async fn sleep(&self, duration: Duration) {
        self.sleep_until(Instant::now() + duration).await;
    }

    pub(crate) async fn sleep_until(&self, due: Instant) {
        let sleeper = Sleeper { clock: self, ticket: (due, self.tickets_issued.get()) };
        self.tickets_issued.update(|issued| issued + 1);
        poll_fn(|context| {
            if Instant::now() >= due {
                return Poll::Ready(());
            }
            self.sleepers.borrow_mut().entry(sleeper.ticket).or_insert_with(|| context.waker().clone());
            self.arm(due);
            Poll::Pending
        })
        .await;
    }

    /// `None` if `work` takes longer than `limit`.
    pub(crate) async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = work => Some(result),
            () = self.sleep(limit) => None,
        }
    }

    /// Wakes sleepers for as long as it is polled.
    pub(crate) async fn run(&self) {
        // Readiness is edge-triggered and arming resets the timer, so it never needs reading.
        while self.timer.readable().await.is_ok() {
            let _ = self.timer.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
            self.armed_for.set(None);
            let (now, mut sleepers) = (Instant::now(), self.sleepers.borrow_mut());
            while let Some(first) = sleepers.first_entry() {
                let (due, _) = *first.key();
                if due > now {
                    self.arm(due);
                    break;
                }
                first.remove().wake();
            }
        }
    }

    /// Only ever brings the timer forward: most sleeps are cancelled, and each setting is a system call.
    fn arm(&self, due: Instant) {
        if self.armed_for.get().is_some_and(|armed| armed <= due) {
            return;
        }
        self.armed_for.set(Some(due));
        // A wait of zero would disarm it.
        let wait = due.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = wait.try_into().expect("a wait between two instants fits the system's own type");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("an open timer takes any valid time");
    }
}

struct Sleeper<'a> {
    clock: &'a Clock,
    ticket: Ticket,
}

impl Drop for Sleeper<'_> {
    fn drop(&mut self) {
        self.clock.sleepers.borrow_mut().remove(&self.ticket);
    }
}
