//! The node's clocks, and a precise timer. Tokio's timer and `epoll`'s timeout round every sleep up to the next millisecond,
//! and a call crosses about a dozen timers on its way.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tess_protocol::Time;

/// When the process started, by the monotonic clock and by the wall clock. All its threads count from this.
static STARTED: LazyLock<(Duration, Time)> = LazyLock::new(|| (since_boot(), wall()));

/// A deadline is converted from one clock to another, so the same one comes out slightly different each time.
const ALARM_TOLERANCE: Duration = Duration::from_micros(20);

/// Unlike [`Instant`], this goes on while the machine is suspended, so that a state is not taken for fresh after a sleep
/// (rule `serve.current`).
fn since_boot() -> Duration {
    time::clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// Monotonic time, which began at the wall clock's reading.
pub(crate) fn now() -> Time {
    let (since_boot_then, wall_then) = *STARTED;
    wall_then + (since_boot() - since_boot_then)
}

/// The wall clock, which may jump either way.
pub(crate) fn wall() -> Time {
    Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A descriptor that becomes readable at a set time. Its readiness must be edge-triggered, since it is never read.
pub(crate) struct Alarm {
    timer: OwnedFd,
    set_for: Instant,
}

impl Alarm {
    pub(crate) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self { timer: time::timerfd_create(TimerfdClockId::Monotonic, flags)?, set_for: Instant::now() })
    }

    /// Makes it ring at `due` or just after. That takes a system call only if it is not going to already.
    pub(crate) fn set(&mut self, due: Instant) {
        let now = Instant::now();
        if now < self.set_for && (due..=due + 2 * ALARM_TOLERANCE).contains(&self.set_for) {
            return;
        }
        self.set_for = due.max(now) + ALARM_TOLERANCE;
        let it_value =
            (self.set_for - now).try_into().expect("a wait between two instants fits the system's type");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("an open timer takes any valid time");
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
