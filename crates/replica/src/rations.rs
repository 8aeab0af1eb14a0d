//! Rule A4. How much a peer may make this node send. A question of a few bytes can have an answer of megabytes.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{NodeIndex, Time};

/// Three peers at this rate outrun a chain of full blocks, so a node of the smallest subnet can still catch up.
const BYTES_PER_MICROSECOND: u64 = 8;
/// What is saved up comes to two full blocks.
const BURST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Rations {
    /// When each peer will have waited off all that it was sent.
    earned_at: BTreeMap<NodeIndex, Time>,
}

impl Rations {
    /// Runs `answer`, which returns the bytes that it sent, unless the peer has had its share. It will ask again.
    pub(crate) fn serve(&mut self, now: Time, peer: NodeIndex, answer: impl FnOnce() -> usize) {
        let earned_at = self.earned_at.entry(peer).or_default();
        if earned_at.since(now) < BURST {
            *earned_at = now.max(*earned_at) + Duration::from_micros(answer() as u64 / BYTES_PER_MICROSECOND);
        }
    }
}
