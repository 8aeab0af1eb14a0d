//! Rule `admission.people-first`. Has a tenant's frequent callers give way while its calls are delayed.
//!
//! Weights decide who gets a place in a batch, but not how long the batch then takes. When something else than execution is
//! short, rule `admission.delay` lets bots keep every batch late. So their rate follows the delay down, whatever its cause.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_peers::RateLimiter;
use tess_protocol::{TenantId, Time};

use super::spans::Spans;

/// A tenant with fewer light calls a second has no crowd to protect, and may well be served by a few busy keys.
const CROWD_CALLS_PER_S: f64 = 500.0;
/// Frequent callers keep this part of the others' rate. In a crowd they are some people too.
const HEAVY_PART_MIN: f64 = 0.125;

/// Measures each tenant's light and heavy calls, and limits the heavy ones that this node admits.
pub(super) struct HeavyCallers {
    nodes: usize,
    tenants: BTreeMap<TenantId, Recent>,
    measured_at: Time,
}

/// The counts fade.
#[derive(Default)]
struct Recent {
    own_light: f64,
    peers_light: f64,
    own_heavy: f64,
    /// In calls, with when it ends.
    limit: Option<(RateLimiter, Time)>,
    has_held_back: bool,
}

impl HeavyCallers {
    pub(super) fn new(nodes: usize) -> Self {
        Self { nodes, tenants: BTreeMap::new(), measured_at: Time::default() }
    }

    /// Counts calls of light callers that a peer has admitted.
    pub(super) fn observe(&mut self, tenant: TenantId, light_calls: usize) {
        self.tenants.entry(tenant).or_default().peers_light += light_calls as f64;
    }

    pub(super) fn admit(&mut self, now: Time, tenant: TenantId, is_heavy: bool) {
        let recent = self.tenants.entry(tenant).or_default();
        *(if is_heavy { &mut recent.own_heavy } else { &mut recent.own_light }) += 1.0;
        recent.limit.iter_mut().filter(|_| is_heavy).for_each(|(limiter, _)| limiter.spend(now, 1));
    }

    /// Whether the tenant may have another heavy call. One is waiting, so if it may not, the limit lasts longer.
    pub(super) fn allows(&mut self, now: Time, tenant: TenantId) -> bool {
        let Some(recent) = self.tenants.get_mut(&tenant) else { return true };
        let allows = recent.limit.is_none_or(|(limiter, until)| until <= now || limiter.allows(now));
        recent.has_held_back |= !allows;
        allows
    }

    /// Takes the delay after a block, and sets the rates until the next. They aim at half of the delay that `admission.delay` does.
    pub(super) fn executed(&mut self, now: Time, delay: Duration, spans: Spans) {
        let fade = (-now.since(self.measured_at).div_duration_f64(spans.memory())).exp();
        self.measured_at = now;
        let excess = delay.as_secs_f64() - spans.delay_target().as_secs_f64() / 2.0;
        let gain = (-2.0 * excess / spans.feedback().as_secs_f64()).exp2().max(0.25);
        self.tenants.retain(|_, recent| {
            [&mut recent.own_light, &mut recent.peers_light, &mut recent.own_heavy]
                .into_iter()
                .for_each(|it| *it *= fade);
            let [own_light, peers_light, own_heavy] =
                [recent.own_light, recent.peers_light, recent.own_heavy]
                    .map(|it| it / spans.memory().as_secs_f64());
            let (mut limiter, mut until) = recent.limit.unwrap_or((RateLimiter::new(0, Duration::ZERO), now));
            if std::mem::take(&mut recent.has_held_back) || delay > spans.delay_target() {
                until = now + spans.limit_lifetime();
            }
            let light = own_light + peers_light;
            let least = HEAVY_PART_MIN * own_light.max(light / self.nodes as f64);
            limiter.set_rate((gain * own_heavy).max(least).ceil() as u64);
            limiter.set_burst(spans.burst());
            recent.limit = (now < until && light >= CROWD_CALLS_PER_S).then_some((limiter, until));
            light + own_heavy > 1.0
        });
    }
}
