//! How large a gateway is: its settings, with those that were left out drawn from the machine.

use tess_server::DIALS_IN_TRANSIT_MAX;

use crate::Limits;

const CONNECTIONS_A_THREAD: usize = 20_000;
const BUFFERS_MIB_MIN: usize = 256;
/// Room for several frames of the largest size.
const BUFFERS_MIB_A_THREAD: usize = 32;
/// A thread with fewer would wake for each message, and one address may have no more places than its thread.
const CONNECTIONS_A_THREAD_MIN: usize = 2_048;
/// Each page may watch this many things that no other page does.
const FEEDS_A_CONNECTION: usize = 2;
pub(crate) const FEEDS_MIN: usize = 8_192;

/// The limits of the whole process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sizes {
    pub(crate) threads: usize,
    pub(crate) connections: usize,
    pub(crate) buffer_bytes: usize,
    pub(crate) feeds: usize,
}

impl Sizes {
    /// `files` are those that are left for clients.
    pub(crate) fn new(threads: Option<usize>, limits: &Limits, cores: usize, files: usize) -> Self {
        let threads = threads.unwrap_or_else(|| {
            let by_places = limits.connections.unwrap_or(files).min(files) / CONNECTIONS_A_THREAD_MIN;
            let by_buffers = limits.buffers_mib.map_or(cores, |mib| mib / BUFFERS_MIB_A_THREAD);
            cores.min(by_places).min(by_buffers).max(1)
        });
        let connections = limits.connections.unwrap_or(CONNECTIONS_A_THREAD * threads);
        let connections = connections.min(files.saturating_sub(DIALS_IN_TRANSIT_MAX * threads)).max(1);
        let buffers_mib = limits.buffers_mib.unwrap_or(BUFFERS_MIB_MIN.max(BUFFERS_MIB_A_THREAD * threads));
        let feeds = limits.feeds.unwrap_or(FEEDS_MIN.max(FEEDS_A_CONNECTION * connections));
        Self { threads, connections, buffer_bytes: buffers_mib.saturating_mul(1 << 20), feeds }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_has_a_thread_for_each_core_unless_it_is_too_small_to_use_them() {
        let sizes = |threads, limits, files| {
            let Sizes { threads, connections, buffer_bytes, feeds } = Sizes::new(threads, &limits, 16, files);
            (threads, connections, buffer_bytes >> 20, feeds)
        };
        let usual = Limits::default();

        assert_eq!(sizes(None, usual, 1 << 20), (16, 320_000, 512, 640_000));
        assert_eq!(sizes(None, usual, 19_400), (9, 17_096, 288, 34_192));
        assert_eq!(sizes(Some(1), usual, 19_400), (1, 19_144, 256, 38_288));
        assert_eq!(sizes(None, Limits { connections: Some(2), ..usual }, 19_400), (1, 2, 256, 8_192));
        assert_eq!(sizes(None, Limits { buffers_mib: Some(64), ..usual }, 1 << 20), (2, 40_000, 64, 80_000));
    }
}
