//! Whether a link is long, and has room for copies. TCP shares the datagrams' path, so its own measurements tell.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

/// On a shorter link, TCP repairs a loss within a round.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(50);
const READING_INTERVAL: Duration = Duration::from_millis(250);

/// A longer queue, or a larger share of lost packets, shows a full link, on which copies would take the room of what they copy.
const QUEUE_MAX: Duration = Duration::from_millis(100);
const LOST_ONE_IN: u32 = 20;
/// Losses are judged over at least this many packets.
const JUDGED_PACKETS_MIN: u32 = 100;
const FULL_PAUSE: Duration = Duration::from_secs(10);

/// From the kernel. The counts are of the connection's whole life, and wrap.
#[derive(Clone, Copy)]
pub(in crate::link) struct Reading {
    pub(super) round_trip: Duration,
    pub(super) least_round_trip: Duration,
    pub(super) packets: u32,
    pub(super) resent: u32,
}

pub(in crate::link) struct Path {
    /// When losses were last judged.
    judged: Reading,
    read_at: Instant,
    full_until: Instant,
}

impl Reading {
    #[allow(
        unsafe_code,
        reason = "no library wraps this option; journal/copies-in-datagrams.md has the gain"
    )]
    pub(in crate::link) fn of(socket: &impl AsRawFd) -> io::Result<Self> {
        // SAFETY: the structure holds only integers. The kernel is given its size, and keeps no pointer to it.
        let (info, status) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (place, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
            let status =
                libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, place, &raw mut size);
            (info, status)
        };
        if status != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            packets: info.tcpi_data_segs_out,
            resent: info.tcpi_total_retrans,
        })
    }
}

impl Path {
    /// `None` if it is short.
    pub(in crate::link) fn if_long(now: Instant, reading: Reading) -> Option<Self> {
        (reading.least_round_trip >= ROUND_TRIP_MIN).then_some(Self {
            judged: reading,
            read_at: now,
            full_until: now,
        })
    }

    pub(super) fn has_room(&self, now: Instant) -> bool {
        now >= self.full_until
    }

    /// It calls `read` only if a reading is due.
    pub(in crate::link) fn review(
        &mut self,
        now: Instant,
        read: impl FnOnce() -> io::Result<Reading>,
    ) -> io::Result<()> {
        if now < self.read_at {
            return Ok(());
        }
        self.read_at = now + READING_INTERVAL;
        let reading = read()?;
        let mut is_full = reading.round_trip > reading.least_round_trip + QUEUE_MAX;
        let packets = reading.packets.wrapping_sub(self.judged.packets);
        if packets >= JUDGED_PACKETS_MIN {
            is_full |= reading.resent.wrapping_sub(self.judged.resent) > packets / LOST_ONE_IN;
            self.judged = reading;
        }
        if is_full {
            self.full_until = now + FULL_PAUSE;
        }
        Ok(())
    }
}
