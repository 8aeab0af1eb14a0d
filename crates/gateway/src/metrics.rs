//! What a gateway counts.

use std::collections::BTreeMap;

use tess_server::Server;

use crate::connection_thread::Question;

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
    pub(crate) lost_workers: u64,
}

/// Those of one connection thread, by name. The gateway's are their sums.
pub(crate) type Samples = BTreeMap<String, u64>;

/// What the connection threads have last said.
pub(crate) struct ThreadSamples {
    /// For each thread, the number of the last question that it has answered, and its answer.
    newest: Vec<(u64, Samples)>,
    /// The last totals of the workers that have ended. Without them a total could fall, which looks like a restart of the gateway.
    retired: Samples,
}

impl ThreadSamples {
    pub(crate) fn new(threads: usize) -> Self {
        Self { newest: vec![Default::default(); threads], retired: Samples::new() }
    }

    pub(crate) fn set(&mut self, Question { number, thread }: Question, samples: Samples) {
        self.newest[thread] = (number.max(self.newest[thread].0), samples);
    }

    pub(crate) fn lose(&mut self, question: Question) {
        for (name, value) in std::mem::take(&mut self.newest[question.thread].1) {
            let kept = if name.ends_with("_total") { value } else { 0 };
            *self.retired.entry(name).or_default() += kept;
        }
        self.set(question, Samples::new());
    }

    pub(crate) fn have_all_answered(&self, number: u64) -> bool {
        self.newest.iter().all(|(answered, _)| *answered >= number)
    }

    pub(crate) fn sums(&self) -> Samples {
        let mut sums = self.retired.clone();
        for (name, value) in self.newest.iter().flat_map(|(_, samples)| samples) {
            *sums.entry(name.clone()).or_default() += value;
        }
        sums
    }
}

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
