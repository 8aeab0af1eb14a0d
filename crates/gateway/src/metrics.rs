//! What a gateway counts.

use tess_server::Server;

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
    /// Subscriptions that were refused or ended because the whole gateway, or its upstream, was short of feeds.
    pub(crate) feeds_refused: u64,
}

/// Those of one connection thread, by name. The gateway's are their sums.
pub(crate) type Samples = Vec<(String, u64)>;

pub(crate) fn of_thread(server: &Server) -> Samples {
    let (table, traffic) = (server.connections(), server.traffic());
    let handshakes = table.handshakes();
    [
        ("threads", 1),
        ("connections", table.open_connections() as u64),
        ("evicted_connections_total", table.evicted_connections()),
        ("handshakes_waiting", handshakes.waiting),
        ("handshakes_total", handshakes.begun),
        ("handshake_wait_microseconds_total", handshakes.waited.as_micros() as u64),
        ("abandoned_dials_total", handshakes.abandoned),
        ("refused_dials_total", handshakes.refused),
        ("buffer_bytes", table.memory_bytes() as u64),
        ("received_bytes_total", traffic.received_bytes),
        ("sent_bytes_total", traffic.sent_bytes),
    ]
    .map(|(name, value)| (name.into(), value))
    .into()
}
