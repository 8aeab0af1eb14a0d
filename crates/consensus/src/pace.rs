//! Rule T3. Rounds cost a fixed amount of CPU each, so a subnet that is short of it makes fewer.

use std::cmp::Reverse;
use std::time::Duration;

use tess_protocol::{NodeIndex, Time};

/// A thread on a machine with CPU to spare waits for a processor for less than this many times as long as it runs.
const CONTENTION_FREE: f64 = 1.5;
/// The stretch that a node asks for, for each unit of contention beyond that.
const STRETCH_PER_CONTENTION: Duration = Duration::from_millis(15);
/// A wish rises with the first of these time constants, and falls with the second. Too short a pace builds a backlog,
/// while too long a one costs only the difference.
const RISE: Duration = Duration::from_millis(150);
const FALL: Duration = Duration::from_secs(2);

/// How long the thread that votes has run, and how long it has waited for a processor, since the last such report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuTime {
    pub running: Duration,
    pub waiting: Duration,
}

/// Works out how much longer than the busy pace this node would like rounds to be, and how much longer they are.
pub(crate) struct Stretch {
    max: Duration,
    /// The recent reports, fading with [`RISE`].
    recent: CpuTime,
    reported_at: Time,
    own_wish: Duration,
    /// What each node asked for in its last heartbeat.
    wishes: Vec<Duration>,
    agreed: Duration,
}

impl Stretch {
    pub(crate) fn new(nodes: usize, max: Duration) -> Self {
        let (recent, reported_at, own_wish, agreed) = Default::default();
        Self { max, recent, reported_at, own_wish, wishes: vec![Duration::ZERO; nodes], agreed }
    }

    pub(crate) fn report(&mut self, now: Time, time: CpuTime) {
        let elapsed = now.since(std::mem::replace(&mut self.reported_at, now));
        let kept = |constant| (-elapsed.div_duration_f64(constant)).exp();
        let CpuTime { running, waiting } = &mut self.recent;
        *running = running.mul_f64(kept(RISE)) + time.running;
        *waiting = waiting.mul_f64(kept(RISE)) + time.waiting;
        let contention = waiting.div_duration_f64(Duration::from_micros(1).max(*running));
        let wanted = STRETCH_PER_CONTENTION.mul_f64((contention - CONTENTION_FREE).max(0.0)).min(self.max);
        let kept = kept(if wanted > self.own_wish { RISE } else { FALL });
        self.own_wish = self.own_wish.mul_f64(kept) + wanted.mul_f64(1.0 - kept);
    }

    pub(crate) fn heard(&mut self, from: NodeIndex, wish_ms: u8) {
        self.wishes[usize::from(from.0)] = Duration::from_millis(wish_ms.into()).min(self.max);
    }

    pub(crate) fn own_wish_ms(&self) -> u8 {
        self.own_wish.as_millis().try_into().unwrap_or(u8::MAX)
    }

    /// Settles on the longest stretch that f + 1 nodes have asked for, which lies between two honest nodes' wishes.
    /// All nodes do so as they vote, from the wishes that came with the last round's votes, and so reach the same.
    pub(crate) fn agree(&mut self, me: NodeIndex, faults: usize) {
        self.agreed = *self.wishes.clone().select_nth_unstable_by_key(faults, |wish| Reverse(*wish)).1;
        self.heard(me, self.own_wish_ms());
    }

    pub(crate) fn agreed(&self) -> Duration {
        self.agreed
    }
}
