//! How long a source may be silent, and how large a page may be. See `docs/design/client-policy.md`.

use std::time::{Duration, Instant};

const USUAL_ROUND_TRIP: Duration = Duration::from_millis(30);
/// TCP, TLS and WebSocket take a round trip each.
const HANDSHAKES: u32 = 3;
const EXTRA_MAX: Duration = Duration::from_secs(2);
const LAG_MAX: Duration = Duration::from_secs(4);
const PAGE_TIME: Duration = Duration::from_millis(300);
const PAGE_BYTES_FIRST: u32 = 16 << 10;
const PAGE_BYTES_MAX: u32 = 128 << 10;
const PAGE_GROWTH_MAX: u32 = 4;

/// Rule `limits.own-delay`. The last keeps the first dial after a partition within 5 s of its end.
const LATENESS_MIN: Duration = Duration::from_millis(15);
const LATENESS_FACTOR: u32 = 12;
const PUT_OFF_MAX: Duration = Duration::from_secs(4);

/// Rule `limits.own-delay`. How much longer a request waits for its connection, if its timer has fired with this `lateness`. Each step of
/// the handshakes has waited as long for this client, and another dial would only give it more to do.
pub(super) fn allowance_for_own_delay(lateness: Duration, waited: Duration) -> Duration {
    let most = if lateness < LATENESS_MIN { Duration::ZERO } else { PUT_OFF_MAX.saturating_sub(waited) };
    most.min(LATENESS_FACTOR * lateness)
}

/// What a request waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaited {
    Connection,
    Read,
    Page,
    Call,
    LastVerdict,
}

impl Awaited {
    pub(super) const KINDS: usize = 5;

    /// Rule `limits.overdue`. These suit a round trip of 30 ms.
    pub(super) fn usual_silence(self) -> Duration {
        Duration::from_millis(match self {
            Self::Connection => 200,
            Self::Read => 160,
            Self::Call => 350,
            Self::Page | Self::LastVerdict => 1000,
        })
    }
}

/// The limits of one client. They grow only on evidence that one source cannot forge, or by a bounded amount.
pub(super) struct Limits {
    /// Rule `limits.bytes`. It is a power of two, so that a gateway can share one answer between clients.
    pub(super) page_bytes: u32,
    /// When the last large page arrived.
    pub(super) busy_at: Option<Instant>,
    distance: Duration,
    lags: [Duration; Awaited::KINDS],
    /// How long a full page is expected to be on the wire.
    transfer: Duration,
    handshakes: Duration,
}

impl Limits {
    /// Rule `limits.distance`. `round_trip` is that of the page's own connection to the shop.
    pub(super) fn new(round_trip: Duration) -> Self {
        Self {
            page_bytes: PAGE_BYTES_FIRST,
            busy_at: None,
            distance: HANDSHAKES * round_trip.saturating_sub(USUAL_ROUND_TRIP).min(EXTRA_MAX),
            lags: Default::default(),
            transfer: Duration::ZERO,
            handshakes: Duration::MAX,
        }
    }

    pub(super) fn silence(&self, awaited: Awaited) -> Duration {
        let transfer = self.transfer * u32::from(matches!(awaited, Awaited::Read | Awaited::Page));
        awaited.usual_silence() + self.distance + self.lags[awaited as usize] + transfer
    }

    /// Rule `limits.slowness`. One source answered after `wait`, and another, if one was asked, had been silent for `other_wait`.
    pub(super) fn note_answer(&mut self, awaited: Awaited, wait: Duration, other_wait: Option<Duration>) {
        let usual = awaited.usual_silence() + self.distance;
        let lag_for = |wait: Duration| (wait * 3 / 2).saturating_sub(usual).min(LAG_MAX);
        let lag = &mut self.lags[awaited as usize];
        *lag = other_wait.map_or(lag_for(wait).min(*lag), |other| lag_for(wait.min(other)));
        // Handshakes and reads wait only for the sources themselves. No request waits for less, and a handshake for no more.
        let lag = *lag;
        if other_wait.is_some() && matches!(awaited, Awaited::Connection | Awaited::Read) {
            self.lags = self.lags.map(|other| other.max(lag));
        }
        let handshakes = &mut self.lags[Awaited::Connection as usize];
        *handshakes = lag.min(*handshakes);
    }

    pub(super) fn note_handshakes(&mut self, took: Duration) {
        self.handshakes = took.min(self.handshakes);
    }

    /// Rule `limits.bytes`. A verified answer showed this many bytes, `wait` after it was asked for. Small ones say nothing.
    pub(super) fn note_page(&mut self, now: Instant, bytes: usize, wait: Duration) {
        if bytes < PAGE_BYTES_FIRST as usize {
            return;
        }
        let on_the_wire = wait.saturating_sub(self.handshakes / HANDSHAKES).max(Duration::from_millis(1));
        let fitting = (bytes as f64 * PAGE_TIME.div_duration_f64(on_the_wire)) as u32;
        let most = PAGE_BYTES_MAX.min(self.page_bytes * PAGE_GROWTH_MAX);
        self.page_bytes = 1 << fitting.clamp(PAGE_BYTES_FIRST, most).ilog2();
        self.transfer = on_the_wire.mul_f64(f64::from(self.page_bytes) / bytes as f64).min(EXTRA_MAX);
        self.busy_at = Some(now);
    }
}
