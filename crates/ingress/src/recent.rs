use std::time::Duration;

use foldhash::fast::FixedState;
use tess_protocol::{CallId, Time};

/// A map by [`fingerprint`]. Its seed is the node's secret, so clients cannot aim their calls at one bucket.
pub type CallMap<V> = hashbrown::HashMap<u64, V, FixedState>;

pub fn call_map<V>(seed: u64) -> CallMap<V> {
    CallMap::with_hasher(FixedState::with_seed(seed))
}

/// Enough of a call's id to find it by. A client that makes two of its own calls collide confuses only itself,
/// since it checks the whole id in any outcome.
pub fn fingerprint(call: CallId) -> u64 {
    u64::from_le_bytes(*call.0.0.first_chunk().expect("a hash is longer than a word"))
}

/// A call is remembered for one to two of these: long enough to be executed, and short enough that a liar who
/// shows a batch to only a few nodes cannot keep its calls out for long.
const GENERATION: Duration = Duration::from_millis(600);
/// The replica's clock for this stands still while it executes nothing, and a liar's batches do not.
const GENERATION_CALLS_MAX: usize = 200_000;

/// The calls seen in batches a moment ago. A client that hedges must not make the subnet carry its call twice.
pub struct RecentCalls {
    generations: [CallMap<()>; 2],
    turned_at: Time,
}

impl RecentCalls {
    pub fn new(seed: u64) -> Self {
        Self { generations: [call_map(seed), call_map(seed)], turned_at: Time::default() }
    }

    pub fn insert(&mut self, call: CallId) {
        if self.generations[0].len() >= GENERATION_CALLS_MAX {
            self.turn();
        }
        self.generations[0].insert(fingerprint(call), ());
    }

    pub fn remove(&mut self, call: CallId) {
        for generation in &mut self.generations {
            generation.remove(&fingerprint(call));
        }
    }

    pub fn contains(&self, call: CallId) -> bool {
        self.generations.iter().any(|generation| generation.contains_key(&fingerprint(call)))
    }

    pub fn age(&mut self, now: Time) {
        let turns = now.since(self.turned_at).as_micros() / GENERATION.as_micros();
        for _ in 0..turns.min(2) {
            self.turn();
            self.turned_at = now;
        }
    }

    fn turn(&mut self) {
        self.generations.swap(0, 1);
        self.generations[0].clear();
    }
}
