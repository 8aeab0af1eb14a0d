//! How large a gateway is: its settings, with those that were left out drawn from the machine.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tess_protocol::limits::FRAME_BYTES_MAX;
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
const FILES_A_WORKER_MIN: usize = 384;
const WORKERS_MAX: usize = 128;
/// The dials on their way to a thread may take this fraction of its files.
const TRANSIT_DIVISOR: usize = 8;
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
    /// For its connections.
    files_a_thread: usize,
    /// To each thread.
    pub(crate) dials_in_transit: usize,
    pub(crate) connections: usize,
    pub(crate) proxy_headers: usize,
    pub(crate) buffer_bytes: usize,
    pub(crate) feeds: usize,
}

impl Sizes {
    /// `files` are those that one process has left for clients. It fails if the settings ask for what cannot be had.
    pub(crate) fn new(config: &Config, cores: usize, files: usize) -> Result<Self> {
        let Config { threads, limits, listen, .. } = config;
        let at_once = threads.map(|threads| threads.get().into()).unwrap_or_else(|| {
            let by_places = limits.connections.unwrap_or(files).min(files) / CONNECTIONS_A_THREAD_MIN;
            let by_buffers = limits.buffers_mib.map_or(cores, |mib| mib / BUFFERS_MIB_A_THREAD);
            cores.min(by_places).min(by_buffers).max(1)
        });
        let with = |threads, has_workers| Self::with(config, files, (threads, at_once), has_workers);
        let sets =
            (1..=WORKERS_MAX.div_ceil(at_once)).map(|sets| (sets * at_once).min(WORKERS_MAX.max(at_once)));
        let with_workers = sets.filter(|_| files >= FILES_A_WORKER_MIN).map(|threads| with(threads, true));
        let mut choices = [with(at_once, false)].into_iter().chain(with_workers);
        let has_files = |it: &Self| it.wanted_by_a_thread(listen).files() <= it.files_a_thread;
        let Some(sizes) = choices.find(|it| limits.connections.is_none() || has_files(it)) else {
            bail!(
                "the limit on open files leaves a process {files} for clients, which is too few for `connections = {}`; \
                 raise that limit, or lower `connections`",
                limits.connections.unwrap_or(0)
            );
        };
        let Self { threads, buffer_bytes, .. } = sizes;
        ensure!(
            threads == 1 || buffer_bytes / threads >= FRAME_BYTES_MAX,
            "`buffers_mib = {}` is too little for {threads} threads or workers; raise it to {}, or lower `threads` or `connections`",
            buffer_bytes >> 20,
            (threads * FRAME_BYTES_MAX) >> 20
        );
        Ok(sizes)
    }

    fn with(config: &Config, files: usize, (threads, at_once): (usize, usize), has_workers: bool) -> Self {
        let Config { limits, listen, .. } = config;
        let proxy_headers = if listen.proxies.is_empty() { 0 } else { PROXY_HEADERS_MAX.min(files / 16) };
        let share = (files - proxy_headers) / threads;
        // The gateway's own process holds up to twice as many for each worker. The kernel lets a user have no more in transit
        // between processes than one process may open.
        let (own, of_gateway) = if has_workers { (files, share / 2) } else { (share, share) };
        let dials_in_transit = (own / TRANSIT_DIVISOR).min(of_gateway).clamp(1, DIALS_IN_TRANSIT_MAX);
        let files_a_thread = own.saturating_sub(dials_in_transit);
        let connections =
            limits.connections.unwrap_or(CONNECTIONS_A_THREAD.min(files_a_thread) * threads).max(1);
        let buffers_mib = limits.buffers_mib.unwrap_or(BUFFERS_MIB_MIN.max(BUFFERS_MIB_A_THREAD * threads));
        Self {
            threads,
            at_once,
            has_workers,
            files_a_thread,
            dials_in_transit,
            connections,
            proxy_headers,
            buffer_bytes: buffers_mib.saturating_mul(1 << 20),
            feeds: limits.feeds.unwrap_or(FEEDS_MIN.max(FEEDS_A_CONNECTION.saturating_mul(connections))),
        }
    }

    /// Fewer threads than were planned have started. They take over the files of the others.
    pub(crate) fn share_among(&mut self, threads: usize) {
        (self.files_a_thread, self.threads) = (self.files_a_thread * self.threads / threads, threads);
    }

    pub(crate) fn of_a_thread(&self, listen: &Listen) -> tess_server::Limits {
        let mut limits = self.wanted_by_a_thread(listen);
        tess_server::Limits::fit_into(self.files_a_thread, &mut [&mut limits]);
        limits
    }

    fn wanted_by_a_thread(&self, listen: &Listen) -> tess_server::Limits {
        tess_server::Limits {
            connections_max: self.connections,
            memory_bytes_max: self.buffer_bytes,
            idle_before_eviction: IDLE_BEFORE_EVICTION,
            reserved: listen.reserved.clone(),
            reserved_places: tess_server::Limits::RESERVED_PLACES,
            queues_handshakes: listen.handshake_queue,
        }
        .for_each_of(self.threads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    fn sizes(threads: u16, limits: Limits, files: usize) -> Sizes {
        try_sizes(threads, limits, files).unwrap()
    }

    fn try_sizes(threads: u16, limits: Limits, files: usize) -> Result<Sizes> {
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
        assert_eq!(sizes(0, usual, 19_400), (9, 17_091, 288, 34_182));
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
    }

    /// Bugs 4034, 4081 and 4082.
    #[test]
    fn a_gateway_either_has_all_that_it_is_asked_for_or_refuses_to_start() {
        let settings = [0, 1, 4, 16, 200].into_iter().flat_map(|threads| {
            [1, 400, 3_000, 16_000, 200_000].into_iter().flat_map(move |connections| {
                [None, Some(64)].map(|buffers_mib| (threads, connections, buffers_mib))
            })
        });
        for (threads, wanted, buffers_mib) in settings {
            for files in [0, 300, 508, 3_580, 19_400, 1 << 20] {
                let limits = Limits { connections: Some(wanted), buffers_mib, ..Limits::default() };
                let Ok(it) = try_sizes(threads, limits, files) else {
                    assert!(buffers_mib.is_some() || files < 508 || wanted > 100 * files);
                    continue;
                };
                let one = it.of_a_thread(&Config::new("", "").listen);
                let (in_transit, places) =
                    (it.threads * it.dials_in_transit, it.threads * one.connections_max);
                assert!(places + it.threads > wanted && one.memory_bytes_max >= FRAME_BYTES_MAX, "{it:?}");
                let most =
                    if it.has_workers { (2 * in_transit).max(one.files()) } else { in_transit + places };
                assert!(most <= files, "{it:?}");
            }
        }
    }
}
