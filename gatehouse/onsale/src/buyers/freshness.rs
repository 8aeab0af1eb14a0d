//! Whether a proof is recent. The numbered rules are those of `docs/client-policy.md`.

use std::time::{Duration, Instant};

use tess_protocol::{Header, SubnetId, Time};

const AGE_MAX: Duration = Duration::from_secs(2);
const COMPARISON_LASTS: Duration = Duration::from_secs(60);

/// One buyer's estimates of each subnet's present block time.
pub(super) struct Freshness {
    trusted: Estimate,
    subnets: Vec<SubnetTime>,
}

/// A block time, and the moment at which it was the present.
#[derive(Clone, Copy)]
struct Estimate {
    time: Time,
    at: Instant,
}

struct SubnetTime {
    subnet: SubnetId,
    estimate: Estimate,
    /// Rule F5. It takes the other's place until this moment.
    compared: Option<(Estimate, Instant)>,
}

impl Estimate {
    fn time_at(self, moment: Instant) -> Time {
        self.time + moment.saturating_duration_since(self.at) - self.at.saturating_duration_since(moment)
    }

    fn raise(&mut self, time: Time, at: Instant) {
        if time > self.time_at(at) {
            *self = Self { time, at };
        }
    }
}

impl Freshness {
    /// Rule F2. `time` is what the shop said at that moment.
    pub(super) fn trusting(time: Time, at: Instant) -> Self {
        Self { trusted: Estimate { time, at }, subnets: Vec::new() }
    }

    /// Rule F2. A certified time has passed, whoever brought the certificate, so it can only raise the estimate.
    pub(super) fn observe(&mut self, now: Instant, header: &Header) {
        let SubnetTime { estimate, compared, .. } = self.of(header.subnet);
        estimate.raise(header.time, now);
        compared.iter_mut().for_each(|(estimate, _)| estimate.raise(header.time, now));
    }

    /// Rule F3, for a read that was made at `made`.
    pub(super) fn is_fresh(&mut self, now: Instant, header: &Header, made: Instant) -> bool {
        let SubnetTime { estimate, compared, .. } = self.of(header.subnet);
        let estimate = compared.filter(|(_, until)| now < *until).map_or(*estimate, |(compared, _)| compared);
        estimate.time_at(made).since(header.time) <= AGE_MAX
    }

    /// Rule F5. Takes the newest proof of a comparison, which arrived at `arrived`, for the present.
    pub(super) fn adopt(&mut self, header: &Header, arrived: Instant) {
        self.of(header.subnet).compared =
            Some((Estimate { time: header.time, at: arrived }, arrived + COMPARISON_LASTS));
    }

    fn of(&mut self, subnet: SubnetId) -> &mut SubnetTime {
        let place = self.subnets.iter().position(|it| it.subnet == subnet).unwrap_or_else(|| {
            self.subnets.push(SubnetTime { subnet, estimate: self.trusted, compared: None });
            self.subnets.len() - 1
        });
        &mut self.subnets[place]
    }
}
