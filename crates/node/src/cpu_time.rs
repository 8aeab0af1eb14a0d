//! Reads from the kernel how long a thread has run, and how long it has waited for a processor.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use tess_replica::CpuTime;

/// About once a round.
const INTERVAL: Duration = Duration::from_millis(50);

/// Follows the thread that made it, from then on. On a kernel that keeps no such figures it reports nothing.
pub(crate) struct CpuTimer {
    file: Option<File>,
    read_at: Instant,
    total: CpuTime,
}

impl CpuTimer {
    pub(crate) fn new() -> Self {
        let file = File::open("/proc/thread-self/schedstat").ok();
        let mut timer = Self { file, read_at: Instant::now(), total: CpuTime::default() };
        timer.read();
        timer
    }

    /// The times since the last report, if another is due.
    pub(crate) fn take(&mut self) -> Option<CpuTime> {
        (self.read_at.elapsed() >= INTERVAL).then(|| self.read())?
    }

    fn read(&mut self) -> Option<CpuTime> {
        let file = self.file.as_ref()?;
        self.read_at = Instant::now();
        let mut text = [0; 64];
        let length = file.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut next = || Some(Duration::from_nanos(fields.next()?.parse().ok()?));
        let before = std::mem::replace(&mut self.total, CpuTime { running: next()?, waiting: next()? });
        Some(CpuTime {
            running: self.total.running.saturating_sub(before.running),
            waiting: self.total.waiting.saturating_sub(before.waiting),
        })
    }
}

/// The time since this thread last called, less what it has waited for a processor meanwhile.
pub(crate) fn lap() -> Duration {
    thread_local! {
        static LAP: RefCell<(Instant, CpuTimer)> = RefCell::new((Instant::now(), CpuTimer::new()));
    }
    LAP.with_borrow_mut(|(began, timer)| {
        let (waiting, now) = (timer.read().unwrap_or_default().waiting, Instant::now());
        (now - std::mem::replace(began, now)).saturating_sub(waiting)
    })
}
