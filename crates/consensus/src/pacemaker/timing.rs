//! How long to wait for things. No choice made here can affect safety.

use std::time::Duration;

/// Beyond the idle pace, a node that is up sends a heartbeat at least once a second (`sync.stalled`). It is absent after this.
const ABSENT_AFTER: Duration = Duration::from_millis(2500);

/// The busy pace of a subnet with CPU to spare, which is about as long as a round takes.
pub(super) const USUAL_PACE: Duration = Duration::from_millis(50);

/// The settings that an operator can change. All nodes of a subnet should have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// From one block to the next while there is work. May be zero.
    pub busy_pace: Duration,
    /// How much longer the busy pace may get while the subnet is short of CPU.
    pub stretch_max: Duration,
    /// From one block to the next while there is no work.
    pub idle_pace: Duration,
    /// The least that each rank waits for the one before it.
    pub rank_delay: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            busy_pace: USUAL_PACE,
            stretch_max: Duration::from_millis(100),
            idle_pace: Duration::from_millis(1500),
            rank_delay: Duration::from_millis(75),
        }
    }
}

impl Timing {
    /// For how long a peer must be unheard to count as absent.
    pub(crate) fn absent_after(&self) -> Duration {
        self.idle_pace + ABSENT_AFTER
    }
}
