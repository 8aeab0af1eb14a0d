//! The count of each client's recent calls.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use tess_crypto::PublicKey;
use tess_protocol::Time;

/// At 15,000 calls a second this leaves a typical counter below one.
const COUNTERS: usize = 1 << 22;
/// Both of a client's counters lie in one cache line.
const LINE: usize = 64;
/// A client whose calls are refused unchecked stops being counted. It must not be forgotten so soon that it keeps coming
/// back as light.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// About how many calls each client has made to this subnet lately, through any replica.
///
/// A count-min sketch: keys are free, so the memory must not grow with their number. It may count too many,
/// never too few.
pub(super) struct Usage {
    /// Empty until the first call, so that an idle node stays small.
    counters: Vec<u8>,
    hasher: FixedState,
    halved_at: Time,
}

impl Usage {
    pub(super) fn new(seed: u64) -> Self {
        Self { counters: Vec::new(), hasher: FixedState::with_seed(seed), halved_at: Time::default() }
    }

    pub(super) fn of(&self, client: &PublicKey) -> u8 {
        self.places(client)
            .map(|place| self.counters.get(place).copied().unwrap_or(0))
            .into_iter()
            .min()
            .unwrap_or(0)
    }

    pub(super) fn count(&mut self, client: &PublicKey) {
        if self.counters.is_empty() {
            self.counters = vec![0; COUNTERS];
        }
        let raised = self.of(client).saturating_add(1);
        for place in self.places(client) {
            self.counters[place] = self.counters[place].max(raised);
        }
    }

    pub(super) fn age(&mut self, now: Time) {
        if now.since(self.halved_at) >= HALF_LIFE {
            self.counters.iter_mut().for_each(|counter| *counter /= 2);
            self.halved_at = now;
        }
    }

    fn places(&self, client: &PublicKey) -> [usize; 2] {
        let hash = self.hasher.hash_one(client.0);
        let line = hash as usize % (COUNTERS / LINE) * LINE;
        [line + (hash >> 32) as usize % LINE, line + (hash >> 48) as usize % LINE]
    }
}
