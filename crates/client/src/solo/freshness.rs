//! Whether a proof is recent. See `docs/design/client-policy.md`.

use std::time::{Duration, Instant};

use tess_protocol::{Header, SubnetId, Time};

const AGE_MAX: Duration = Duration::from_secs(2);

/// One client's estimates of each subnet's present block time.
pub(super) struct Freshness {
    trusted: Estimate,
    subnets: Vec<(SubnetId, Estimate)>,
}

/// A block time, and the moment at which it was the present.
#[derive(Clone, Copy)]
struct Estimate {
    time: Time,
    at: Instant,
}

impl Estimate {
    fn time_at(self, moment: Instant) -> Time {
        self.time + moment.saturating_duration_since(self.at) - self.at.saturating_duration_since(moment)
    }
}

impl Freshness {
    /// Rule `fresh.estimate`. `time` is what the shop said at that moment.
    pub(super) fn trusting(time: Time, at: Instant) -> Self {
        Self { trusted: Estimate { time, at }, subnets: Vec::new() }
    }

    /// Rule `fresh.estimate`. A certified time has passed, whoever brought the certificate, so it can only raise the estimate.
    pub(super) fn observe(&mut self, now: Instant, header: &Header) {
        if header.time > self.estimate(header.subnet).time_at(now) {
            self.subnets.retain(|(subnet, _)| *subnet != header.subnet);
            self.subnets.push((header.subnet, Estimate { time: header.time, at: now }));
        }
    }

    /// Rule `fresh.window`, for a read that was made at `made`.
    pub(super) fn is_fresh(&self, header: &Header, made: Instant) -> bool {
        self.estimate(header.subnet).time_at(made).since(header.time) <= AGE_MAX
    }

    fn estimate(&self, subnet: SubnetId) -> Estimate {
        self.subnets.iter().find(|(of, _)| *of == subnet).map_or(self.trusted, |(_, estimate)| *estimate)
    }
}
