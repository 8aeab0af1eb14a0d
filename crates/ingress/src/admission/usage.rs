//! The count of each client's recent calls.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use prefetch_index::prefetch_index;
use tess_crypto::PublicKey;
use tess_protocol::manager::Width;
use tess_protocol::{SignedCall, Time};

/// For each core of the subnet's width. At 15,000 calls a second this leaves a typical counter below one.
const COUNTERS: usize = 1 << 22;
/// So many calls are remembered as counted. At 15,000 a second, most still are when a copy comes some seconds later.
const COUNTED: usize = 1 << 18;
/// Both of a client's counters lie in one cache line.
const LINE: usize = 64;
/// A client whose calls are refused unchecked stops being counted. It must not be forgotten so soon that it keeps coming
/// back as light.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// About how many calls each client has made to this subnet lately, through any replica.
///
/// A count-min sketch: keys are free, so the memory must not grow with their number. It may count too many,
/// and hardly ever too few.
pub(super) struct Usage {
    /// Empty until the first call, so that an idle node stays small.
    counters: Vec<u8>,
    /// A part of the hash of each call that was counted lately, in the place that another part names.
    counted: Vec<u16>,
    /// How many times the usual number of counters there are. It is a power of two.
    scale: usize,
    hasher: FixedState,
    halved_at: Time,
}

impl Usage {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            counters: Vec::new(),
            counted: Vec::new(),
            scale: 1,
            hasher: FixedState::with_seed(seed),
            halved_at: Time::default(),
        }
    }

    /// A change of size forgets all counts.
    pub(super) fn set_width(&mut self, width: Width) {
        let scale = usize::from(width.cores).next_power_of_two();
        if std::mem::replace(&mut self.scale, scale) != scale {
            self.counters = Vec::new();
        }
    }

    pub(super) fn of(&self, client: &PublicKey) -> u8 {
        self.places(client)
            .map(|place| self.counters.get(place).copied().unwrap_or(0))
            .into_iter()
            .min()
            .unwrap_or(0)
    }

    /// Counts a call that this node has been sent.
    pub(super) fn count(&mut self, call: &SignedCall) {
        self.note(call);
        self.raise(&call.sender());
    }

    /// Counts a call of a peer's batch, unless it is a copy, and returns its sender's count before it. A person whose
    /// call is late sends it to several nodes, and must not become a heavy caller for that.
    pub(super) fn count_once(&mut self, call: &SignedCall) -> Option<u8> {
        self.note(call).then(|| self.raise(&call.sender()))
    }

    /// Begins to fetch what counting the call will touch, so that the cache misses of a batch overlap.
    pub(super) fn prefetch(&self, call: &SignedCall) {
        prefetch_index(&self.counted, self.place_and_mark(call).0);
        prefetch_index(&self.counters, self.places(&call.sender())[0]);
    }

    fn place_and_mark(&self, call: &SignedCall) -> (usize, u16) {
        let hash = self.hasher.hash_one(crate::fingerprint(call.id()));
        (hash as usize & (self.scale * COUNTED - 1), (hash >> 48) as u16)
    }

    /// Returns whether the call is new.
    fn note(&mut self, call: &SignedCall) -> bool {
        if self.counters.is_empty() {
            (self.counters, self.counted) = (vec![0; self.scale * COUNTERS], vec![0; self.scale * COUNTED]);
        }
        let (place, mark) = self.place_and_mark(call);
        std::mem::replace(&mut self.counted[place], mark) != mark
    }

    fn raise(&mut self, client: &PublicKey) -> u8 {
        let places = self.places(client);
        let before = self.counters[places[0]].min(self.counters[places[1]]);
        for place in places {
            self.counters[place] = self.counters[place].max(before.saturating_add(1));
        }
        before
    }

    pub(super) fn age(&mut self, now: Time) {
        if now.since(self.halved_at) >= HALF_LIFE {
            self.counters.iter_mut().for_each(|counter| *counter /= 2);
            self.halved_at = now;
        }
    }

    fn places(&self, client: &PublicKey) -> [usize; 2] {
        let hash = self.hasher.hash_one(client.0);
        let line = (hash as usize & (self.scale * COUNTERS / LINE - 1)) * LINE;
        [line + (hash >> 32) as usize % LINE, line + (hash >> 48) as usize % LINE]
    }
}
