//! How large a gateway is: its settings, with those that were left out drawn from the machine.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tess_server::DIALS_IN_TRANSIT_MAX;

use crate::{Config, Listen};

const CONNECTIONS_A_THREAD: usize = 20_000;
const BUFFERS_MIB_MIN: usize = 256;
/// Room for several frames of the largest size.
const BUFFERS_MIB_A_THREAD: usize = 32;
/// A thread with fewer would wake for each message.
const CONNECTIONS_A_THREAD_MIN: usize = 2_048;
/// Each page may watch this many things that no other page does.
const FEEDS_A_CONNECTION: usize = 2;
pub(crate) const FEEDS_MIN: usize = 8_192;

/// A buyer who is reading a seat map is not to lose its connection to a newcomer.
const IDLE_BEFORE_EVICTION: Duration = Duration::from_secs(300);
/// With a lower limit on open files, or a wish for more connections, the limit is what must change.
const CONNECTIONS_A_WORKER_MIN: usize = 128;
const WORKERS_MAX: usize = 128;
/// A balancer sends its header at once, so this is many times what a busy gateway has waiting.
const PROXY_HEADERS_MAX: usize = 2_048;

/// The limits of the whole gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sizes {
    pub(crate) threads: usize,
    /// How many of them are meant to run at once. Workers may be several times as many, for their files.
    pub(crate) at_once: usize,
    /// Whether each thread is a process of its own.
    pub(crate) has_workers: bool,
    /// Those that all the threads together have for their connections.
    files: usize,
    pub(crate) connections: usize,
    pub(crate) proxy_headers: usize,
    pub(crate) buffer_bytes: usize,
    pub(crate) feeds: usize,
}

impl Sizes {
    /// `files` are those that one process has left for clients.
    pub(crate) fn new(Config { threads, limits, listen, .. }: &Config, cores: usize, files: usize) -> Self {
        let proxy_headers = if listen.proxies.is_empty() { 0 } else { PROXY_HEADERS_MAX.min(files / 16) };
        let (own_files, wanted) = (files - proxy_headers, limits.connections.unwrap_or(0));
        let threads = threads.map(|threads| threads.get().into()).unwrap_or_else(|| {
            let by_places = limits.connections.unwrap_or(files).min(files) / CONNECTIONS_A_THREAD_MIN;
            let by_buffers = limits.buffers_mib.map_or(cores, |mib| mib / BUFFERS_MIB_A_THREAD);
            cores.min(by_places).min(by_buffers).max(1)
        });
        let a_worker = files.saturating_sub(DIALS_IN_TRANSIT_MAX);
        let has_workers = wanted > own_files && a_worker >= CONNECTIONS_A_WORKER_MIN;
        let at_once = threads;
        let rounds = if has_workers { wanted.div_ceil(a_worker * at_once) } else { 1 };
        let threads = (rounds * at_once).min(WORKERS_MAX.max(at_once));
        let files = if has_workers { files * threads } else { own_files };
        let connections = limits.connections.unwrap_or(CONNECTIONS_A_THREAD * threads);
        let connections = connections.min(files.saturating_sub(DIALS_IN_TRANSIT_MAX * threads)).max(1);
        let buffers_mib = limits.buffers_mib.unwrap_or(BUFFERS_MIB_MIN.max(BUFFERS_MIB_A_THREAD * threads));
        let feeds = limits.feeds.unwrap_or(FEEDS_MIN.max(FEEDS_A_CONNECTION * connections));
        let buffer_bytes = buffers_mib.saturating_mul(1 << 20);
        Self { threads, at_once, has_workers, files, connections, proxy_headers, buffer_bytes, feeds }
    }

    pub(crate) fn of_a_thread(&self, listen: &Listen) -> tess_server::Limits {
        let mut limits = tess_server::Limits {
            connections_max: self.connections,
            memory_bytes_max: self.buffer_bytes,
            idle_before_eviction: IDLE_BEFORE_EVICTION,
            reserved: listen.reserved.clone(),
            reserved_places: tess_server::Limits::RESERVED_PLACES,
            queues_handshakes: listen.handshake_queue,
        }
        .for_each_of(self.threads);
        let files = (self.files / self.threads).saturating_sub(DIALS_IN_TRANSIT_MAX);
        tess_server::Limits::fit_into(files, &mut [&mut limits]);
        limits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    fn sizes(threads: u16, limits: Limits, files: usize) -> Sizes {
        Sizes::new(&Config { threads: threads.try_into().ok(), limits, ..Config::new("", "") }, 16, files)
    }

    #[test]
    fn a_gateway_has_a_thread_for_each_core_unless_it_is_too_small_to_use_them() {
        let sizes = |threads, limits, files| {
            let Sizes { threads, connections, buffer_bytes, feeds, .. } = sizes(threads, limits, files);
            (threads, connections, buffer_bytes >> 20, feeds)
        };
        let usual = Limits::default();

        assert_eq!(sizes(0, usual, 1 << 20), (16, 320_000, 512, 640_000));
        assert_eq!(sizes(0, usual, 19_400), (9, 17_096, 288, 34_192));
        assert_eq!(sizes(1, usual, 19_400), (1, 19_144, 256, 38_288));
        assert_eq!(sizes(0, Limits { connections: Some(2), ..usual }, 19_400), (1, 2, 256, 8_192));
        assert_eq!(sizes(0, Limits { buffers_mib: Some(64), ..usual }, 1 << 20), (2, 40_000, 64, 80_000));
    }

    #[test]
    fn it_has_workers_only_if_it_is_asked_for_more_connections_than_one_process_has_files() {
        let sizes = |connections, files| {
            let sizes = sizes(4, Limits { connections, ..Limits::default() }, files);
            (sizes.has_workers, sizes.threads, sizes.connections)
        };

        assert_eq!(sizes(None, 19_400), (false, 4, 18_376));
        assert_eq!(sizes(Some(200_000), 1 << 20), (false, 4, 200_000));
        assert_eq!(sizes(Some(30_000), 19_400), (true, 4, 30_000));
        assert_eq!(sizes(Some(200_000), 19_400), (true, 12, 200_000));
        assert_eq!(sizes(Some(200_000), 500), (true, WORKERS_MAX, 31_232));
        assert_eq!(sizes(Some(200_000), 300), (false, 4, 1));
    }
}
