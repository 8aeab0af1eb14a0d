//! Decides whether a link's datagrams are used. They have no congestion control, so this is a circuit breaker (RFC 8084): at any sign that
//! the path is full or closed, messages go by TCP, which has.
//!
//! It has no timer. A *probe* leaves with a message when one is due, and the peer answers with a *report*.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

/// On a shorter path TCP repairs a loss within a round, and takes less CPU.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A path that does not answer is probed ever more rarely, down to this.
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(16);
/// A path is full or closed if a report is this much later than the quickest. Three probes leave in that time.
const LATENESS_MAX: Duration = Duration::from_millis(500);
/// A path is no use if its quickest round trip is a quarter and this much longer than the stream's. The margin is for the two
/// processes' own delays, which the kernel's figure lacks.
const DETOUR_MAX: Duration = Duration::from_millis(100);
/// It is full if it loses more than one in so many of the datagrams between two reports, and more than a few.
const LOSS_ONE_IN: u64 = 20;
const FEW_LOST: u64 = 3;
/// A full path is left alone for a time that doubles between these, unless it has been well for the longer one.
const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(64);
/// The most that a path is sent, which is twenty times what the launch needs. It may be saved up for a fifth of a second.
const BYTES_PER_S: f64 = 2.5e6;
const BURST: Duration = Duration::from_millis(200);

/// When a probe left, in microseconds since its link began.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Probe(u64);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Report {
    pub(super) probe: Probe,
    /// How many datagrams had been sent up to that probe, and how many had arrived.
    pub(super) sent: u64,
    pub(super) received: u64,
}

pub(super) struct Breaker {
    began: Instant,
    /// The least that has been seen.
    round_trip: Option<Duration>,
    /// Whether the stream beside it was much quicker, at the last report.
    is_detour: bool,
    probe_at: Instant,
    /// When the first probe since the last report left.
    unanswered_since: Option<Instant>,
    /// The counts of the last report.
    counts: (u64, u64),
    rest: Duration,
    rests_until: Instant,
    /// When the bytes so far will have been earned.
    earned_at: Instant,
}

impl Breaker {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            began: now,
            round_trip: None,
            is_detour: false,
            probe_at: now,
            unanswered_since: None,
            counts: (0, 0),
            rest: Duration::ZERO,
            rests_until: now,
            earned_at: now,
        }
    }

    pub(super) fn take_probe(&mut self, now: Instant) -> Option<Probe> {
        if now < self.probe_at || self.round_trip.is_some_and(|it| it < ROUND_TRIP_MIN) {
            return None;
        }
        let silence = now - *self.unanswered_since.get_or_insert(now);
        self.probe_at = now + (silence / 4).clamp(PROBE_INTERVAL, PROBE_INTERVAL_MAX);
        Some(Probe((now - self.began).as_micros() as u64))
    }

    /// A peer that lies here only chooses how it is sent its own messages. `of_stream` is the round trip of the TCP connection.
    pub(super) fn receive(&mut self, now: Instant, report: Report, of_stream: Option<Duration>) {
        let Report { probe, sent, received } = report;
        if sent <= self.counts.0 {
            return;
        }
        let round_trip = (now - self.began).saturating_sub(Duration::from_micros(probe.0));
        let least = *self.round_trip.insert(self.round_trip.map_or(round_trip, |it| it.min(round_trip)));
        let (sent_before, received_before) = std::mem::replace(&mut self.counts, (sent, received));
        let lost = (sent - sent_before).saturating_sub(received.saturating_sub(received_before));
        self.unanswered_since = None;
        self.is_detour = of_stream.is_some_and(|it| least > it + it / 4 + DETOUR_MAX);
        if lost > FEW_LOST.max((sent - sent_before) / LOSS_ONE_IN) || round_trip > least + LATENESS_MAX {
            self.trip(now);
        }
    }

    pub(super) fn is_usable(&self, now: Instant) -> bool {
        let is_answering =
            |least| self.unanswered_since.is_none_or(|since| now - since < least + LATENESS_MAX);
        now >= self.rests_until
            && !self.is_detour
            && self.round_trip.is_some_and(|it| it >= ROUND_TRIP_MIN && is_answering(it))
    }

    /// Whether a message of so many bytes may go as datagrams. If one is too large, those after it must not overtake it.
    pub(super) fn admit(&mut self, now: Instant, bytes: usize) -> bool {
        if self.is_usable(now) {
            let earned_at = self.earned_at.max(now) + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
            if earned_at > now + BURST { self.trip(now) } else { self.earned_at = earned_at }
        }
        self.is_usable(now)
    }

    fn trip(&mut self, now: Instant) {
        if now >= self.rests_until {
            let has_been_well = now - self.rests_until > REST_MAX;
            self.rest = if has_been_well { REST_MIN } else { (2 * self.rest).clamp(REST_MIN, REST_MAX) };
            self.rests_until = now + self.rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers a message of so many datagrams every 10 ms for 100 s. The `path` is told the time, and gives its round trip and how many
    /// datagrams in 1,000 it loses. Returns for how many seconds datagrams were used, and how many probes were sent.
    fn play(datagrams: u64, path: impl Fn(u64) -> (u64, u64)) -> (f64, u64) {
        play_beside(None, datagrams, path)
    }

    fn play_beside(stream_ms: Option<u64>, datagrams: u64, path: impl Fn(u64) -> (u64, u64)) -> (f64, u64) {
        let began = Instant::now();
        let (mut breaker, mut reports) = (Breaker::new(began), VecDeque::<(u64, Report)>::new());
        let (mut sent, mut lost_thousandths, mut used, mut probes) = (0, 0, 0, 0);
        for ms in (0..100_000).step_by(10) {
            let (now, (round_trip_ms, loss)) = (began + Duration::from_millis(ms), path(ms / 1_000));
            while let Some((_, report)) = reports.pop_front_if(|(due, _)| *due <= ms) {
                breaker.receive(now, report, stream_ms.map(Duration::from_millis));
            }
            if let Some(probe) = breaker.take_probe(now) {
                (sent, probes) = (sent + 1, probes + 1);
                let report = Report { probe, sent, received: sent - lost_thousandths / 1_000 };
                reports.extend((loss < 1_000).then_some((ms + round_trip_ms, report)));
            }
            if breaker.admit(now, 1_200 * datagrams as usize) {
                (sent, lost_thousandths, used) =
                    (sent + datagrams, lost_thousandths + datagrams * loss, used + 1);
            }
        }
        (f64::from(used) / 100.0, probes)
    }

    #[test]
    fn only_a_long_path_that_answers_is_used_and_others_are_hardly_probed() {
        assert_eq!(play(3, |_| (170, 10)).0, 99.83);
        assert_eq!(play(3, |_| (30, 0)), (0.0, 1));
        assert!(matches!(play(3, |_| (170, 1_000)), (0.0, ..40)));
    }

    /// Bug 4084.
    #[test]
    fn a_path_that_is_much_slower_than_the_stream_is_not_used() {
        let seconds = |(stream_ms, ms)| play_beside(Some(stream_ms), 3, |_| (ms, 0)).0.round();

        assert_eq!(
            [(4, 3_000), (4, 200), (170, 400), (170, 190), (400, 170)].map(seconds),
            [0.0, 0.0, 0.0, 100.0, 100.0]
        );
    }

    #[test]
    fn a_path_that_is_full_or_is_offered_too_much_is_hardly_used() {
        let overtaken = |s| (if s < 1 { 170 } else { 900 }, 0);

        assert!(
            [play(3, |_| (170, 200)), play(3, overtaken), play(50, |_| (170, 0))].iter().all(|it| it.0 < 3.0)
        );
    }

    #[test]
    fn a_path_that_closes_is_left_within_a_second_and_is_used_again_when_it_opens() {
        let closed_from_10_s_until =
            |end| play(3, |s| (170, if (10..end).contains(&s) { 1_000 } else { 0 })).0;

        assert!((10.0..11.0).contains(&closed_from_10_s_until(100)));
        assert!(closed_from_10_s_until(20) > 85.0);
    }
}
