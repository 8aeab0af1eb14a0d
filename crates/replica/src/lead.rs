use std::time::Duration;

use tess_protocol::{BatchId, NodeIndex, NodeSet, Time};

/// A batch whose attestations have not come by now never will have them.
const TIMING_MAX: Duration = Duration::from_secs(1);
const MARGIN: Duration = Duration::from_millis(3);

/// How long before a block a batch must be started to be in it. The way to a maker (check, send, check, attest) is
/// as long as the way back to the batch's author, who can time it.
pub(crate) struct Lead {
    faults: usize,
    estimate: Duration,
    timing: Option<(BatchId, Time, NodeSet)>,
}

impl Lead {
    pub(crate) fn new(faults: usize, guess: Duration) -> Self {
        Self { faults, estimate: guess, timing: None }
    }

    pub(crate) fn get(&self) -> Duration {
        self.estimate + MARGIN
    }

    pub(crate) fn sealed(&mut self, batch: BatchId, started: Time) {
        if self.timing.is_none_or(|(_, since, _)| started.since(since) > TIMING_MAX) {
            self.timing = Some((batch, started, NodeSet::EMPTY));
        }
    }

    pub(crate) fn attested(&mut self, now: Time, from: NodeIndex, batches: &[BatchId]) {
        let Some((_, started, attesters)) =
            self.timing.as_mut().filter(|(batch, ..)| batches.contains(batch))
        else {
            return;
        };
        if attesters.insert(from) && attesters.len() >= self.faults {
            // Late costs a round and early only the difference, so it rises faster than it falls. The cap keeps one
            // dead checker from counting for much.
            let took = now.since(*started).min(self.estimate * 3 / 2 + MARGIN);
            let weight = if took > self.estimate { 3 } else { 12 };
            self.estimate = (self.estimate * (weight - 1) + took) / weight;
            self.timing = None;
        }
    }
}
