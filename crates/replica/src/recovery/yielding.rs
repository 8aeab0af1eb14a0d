//! **`catch-up.yields`.** When a node that is catching up should leave the processors to those that serve.
//!
//! While a quorum is ahead of a node and not stalled, the node's state, verifier and checkpoint workers rest
//! for twice as long as they have waited for a processor, and no vote or batch causes a poll. That ends after
//! 6.7 s, or 20 s without a state, which is two thirds of the time in which the node should return.

use std::time::Duration;

use tess_protocol::Time;
use tess_protocol::api::Phase;

/// A node should serve within 10 s of coming back, or 30 s if it has to fetch the state. It yields for two thirds of that.
const REPLAY_YIELDS_FOR: Duration = Duration::from_millis(6_700);
const DOWNLOAD_YIELDS_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Yielding {
    /// Since when the node has not served, and for how long after that it may yield.
    absence: Option<(Time, Duration)>,
    is_yielding: bool,
}

impl Yielding {
    /// The node `is_spare` if a quorum is ahead of it, and does not wait for it.
    pub(crate) fn update(&mut self, now: Time, phase: Phase, has_state: bool, is_spare: bool) {
        let (since, length) = self.absence.unwrap_or((now, REPLAY_YIELDS_FOR));
        let length = if has_state { length } else { DOWNLOAD_YIELDS_FOR };
        self.absence = (phase != Phase::Serving).then_some((since, length));
        self.is_yielding = is_spare && self.absence.is_some() && now.since(since) < length;
    }

    pub(crate) fn is_yielding(&self) -> bool {
        self.is_yielding
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_yields_only_while_it_is_spare_and_has_time_to_lose() {
        let mut yielding = Yielding::default();
        let mut yields = |seconds: u64, phase, has_state, is_spare| {
            yielding.update(Time(seconds * 1_000_000), phase, has_state, is_spare);
            yielding.is_yielding()
        };

        assert!(yields(0, Phase::Syncing, false, true) && !yields(1, Phase::Syncing, false, false));
        assert!(yields(19, Phase::Behind, true, true) && !yields(21, Phase::Behind, true, true));
        assert!(!yields(22, Phase::Serving, true, true));
        assert!(yields(40, Phase::Behind, true, true) && yields(46, Phase::Syncing, true, true));
        assert!(!yields(47, Phase::Syncing, true, true));
    }
}
