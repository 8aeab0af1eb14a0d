//! A hash map of calls that clients cannot make slow.

use foldhash::fast::FixedState;
use tess_protocol::CallId;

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
