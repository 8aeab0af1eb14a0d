//! Rule `admission.spans`. The lengths of time that admission works with, which all follow the time between blocks.

use std::time::Duration;

/// However slow the rounds are, no call waits for longer.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// Each span is some rounds long, and no shorter than it is for rounds of 50 ms.
#[derive(Clone, Copy, Default)]
pub(super) struct Spans {
    pub(super) round: Duration,
}

impl Spans {
    fn of(self, rounds: f64, least_ms: u64) -> Duration {
        self.round.mul_f64(rounds).max(Duration::from_millis(least_ms))
    }

    /// The delay of sealed calls that is no sign of overload. Any batch may just miss a block.
    pub(super) fn delay_target(self) -> Duration {
        self.of(1.5, 100)
    }

    /// How long a change of rate takes to show in the delay.
    pub(super) fn feedback(self) -> Duration {
        self.of(4.0, 300)
    }

    /// The time constant with which measurements fade.
    pub(super) fn memory(self) -> Duration {
        self.of(4.0, 500)
    }

    /// How long a limit outlasts the last sign that it is needed.
    pub(super) fn limit_lifetime(self) -> Duration {
        self.of(4.0, 1_000)
    }

    /// For how long an unused rate is saved up. A node seals calls only once a round.
    pub(super) fn burst(self) -> Duration {
        self.of(2.0, 150)
    }

    /// A queue holds what its rate admits in this time.
    pub(super) fn queue(self) -> Duration {
        self.of(2.0, 200)
    }

    /// How long a verified call may wait. It is longer than the queue, so that its calls are still admitted if the rate falls.
    pub(super) fn wait(self) -> Duration {
        self.of(3.0, 400).min(WAIT_MAX)
    }
}
