//! How much of a core the machine gives a thread that asks for one.

use std::fs;
use std::thread::{self, ThreadId};
use std::time::Duration;

use tess_protocol::Time;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// However starved the thread is, an honest source's large answers must get through.
const SHARE_MIN: f64 = 1.0 / 16.0;
/// A thread that waits for a core for this part of the time is short of CPU.
const STARVED_FROM: f64 = 1.0 / 3.0;

/// An estimate from the scheduler's statistics. It is a whole core where there are none.
pub(crate) struct CpuShare {
    share: f64,
    due: Time,
    last: Option<Sample>,
}

/// How long a thread has run so far, and how long it has waited for a core. A process that is paused does neither.
#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    thread: ThreadId,
    ran: Duration,
    waited: Duration,
}

impl Default for CpuShare {
    fn default() -> Self {
        Self { share: 1.0, due: Time::default() + SAMPLE_EVERY, last: None }
    }
}

impl CpuShare {
    #[cfg(test)]
    pub(crate) fn fixed(share: f64) -> Self {
        Self { share, due: Time::NEVER, last: None }
    }

    pub(crate) fn get(&self) -> f64 {
        self.share
    }

    pub(crate) fn sample(&mut self, now: Time) {
        if now < self.due {
            return;
        }
        let sample = Sample::take(now);
        self.share = match (self.last, sample) {
            (Some(last), Some(it)) if it.thread == last.thread => share(
                now.since(last.at),
                it.ran.saturating_sub(last.ran),
                it.waited.saturating_sub(last.waited),
            ),
            _ => 1.0,
        };
        (self.due, self.last) = (now + SAMPLE_EVERY, sample);
    }
}

impl Sample {
    fn take(at: Time) -> Option<Self> {
        let statistics = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times = statistics.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
        Some(Self { at, thread: thread::current().id(), ran: times.next()??, waited: times.next()?? })
    }
}

/// A thread that mostly sleeps may wait far longer to be woken than it then runs, and still have time to spare. So its
/// waits count only as they become a large part of all its time.
fn share(elapsed: Duration, ran: Duration, waited: Duration) -> f64 {
    let while_ready = ran.div_duration_f64(ran + waited);
    let spare = 1.0 - waited.div_duration_f64(elapsed) / STARVED_FROM;
    spare.max(while_ready).max(SHARE_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_has_the_part_of_a_core_that_it_gets_unless_it_has_time_to_spare() {
        let of_a_second = |ran, waited| {
            let [elapsed, ran, waited] = [1000, ran, waited].map(Duration::from_millis);
            (100.0 * share(elapsed, ran, waited)).round()
        };

        assert_eq!([of_a_second(0, 0), of_a_second(1000, 0), of_a_second(1, 30)], [100.0, 100.0, 91.0]);
        assert_eq!([of_a_second(500, 500), of_a_second(90, 910), of_a_second(1, 999)], [50.0, 9.0, 6.0]);
    }
}
