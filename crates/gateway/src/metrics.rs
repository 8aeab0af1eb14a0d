//! What a gateway counts.

/// Totals since the gateway started.
#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) calls: u64,
    pub(crate) forged_calls: u64,
    pub(crate) reads: u64,
    /// Reads that went upstream. The others shared a fetch, or came from the cache.
    pub(crate) fetches: u64,
    pub(crate) updates: u64,
    /// Requests that were refused because a budget was used up.
    pub(crate) overloaded: u64,
}
