//! One tenant's part of a node's window (rule `admission.window`), and the pace that gas sets for it (rule `admission.pace`).

use std::ops::{Add, Mul};
use std::time::Duration;

use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::{SignedCall, TenantLoad, Time};

use super::room::Room;

/// The seconds of the subnet's time that a byte of a call takes, so 16 MB a second. Every node receives, logs and keeps each byte.
pub(super) const BYTE_TIME: f64 = 64e-9;
/// Calls may be late for a reason that fewer of them would not mend, such as a faulty maker. So the nodes together may always have so
/// many of a tenant's calls in flight, if those are within its fair share of the subnet's time.
const CALLS_IN_FLIGHT_MIN: f64 = 6_500.0;
/// Neither another tenant nor faulty nodes can push a tenant below this part of its fair share of what the subnet executes.
const SHARE_PART_MIN: f64 = 0.5;
/// A tenant with fewer light calls a second has no crowd to protect, and may well be served by a few busy keys.
const CROWD_CALLS_PER_S: f64 = 500.0;
/// Heavy callers keep this part of what the others have. In a crowd they are some people too.
const HEAVY_PART_MIN: f64 = 0.125;

/// A tenant that is short of gas is admitted this much quicker than its calls are accepted, so that blocks stay full.
const HEADROOM: f64 = 1.04;
/// That grows by this factor with each block that has gas enough.
const HEADROOM_GROWTH: f64 = 1.02;
/// The nodes together may always admit so many of its calls for each block. They are cheap to turn away, and whoever sends costly
/// calls must not be able to shut out the tenant's other callers.
const BLOCK_CALLS_MIN: f64 = 750.0;
/// A ceiling is never below this part of what the subnet has been running. Timers and chains of calls need no admission, so
/// one tenant's could otherwise drive the ceiling down, and shut out the callers of all the others in vain.
const CEILING_PART_MIN: f64 = 0.25;
/// Under a ceiling, no call keeps its tenant's next from this node for more than three seconds.
const CALLS_PER_S_MIN: f64 = 1.0 / 3.0;

/// Whose call it is, as far as the window cares.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    /// It pays for its bytes alone, because what its cells cost may be what it has come to repair.
    Owner,
    Light,
    Heavy,
}

/// Some of one tenant's calls. Their work is priced only when it is compared, so a change of price moves no limit.
#[derive(Clone, Copy, Default)]
pub(super) struct Amount {
    calls: f64,
    pub(super) bytes: f64,
}

impl Amount {
    pub(super) fn of(call: &SignedCall, caller: Caller) -> Self {
        Self { calls: f64::from(caller != Caller::Owner), bytes: call.size() as f64 }
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { calls: self.calls + other.calls, bytes: self.bytes + other.bytes }
    }
}

impl Mul<f64> for Amount {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { calls: self.calls * factor, bytes: self.bytes * factor }
    }
}

/// What the node has measured of all tenants together. Times are in seconds, and counts are faded ones.
pub(super) struct Measures {
    pub(super) now: Time,
    pub(super) nodes: f64,
    pub(super) memory: f64,
    /// How long a limit outlasts the last sign that it is needed.
    pub(super) lifetime: Duration,
    pub(super) busy_seconds: f64,
    pub(super) blocks: f64,
    /// At which the subnet has been executing work.
    pub(super) rate_of_all: f64,
    /// The same for this node's work. It is infinite while there is no limit.
    pub(super) rate: f64,
    /// How long a call within its tenant's fair share may be in flight, and how many times longer that is than they have been.
    pub(super) flight_time: f64,
    pub(super) gain: f64,
    /// How long the oldest call has been in flight.
    pub(super) waited: f64,
    pub(super) ceiling: Option<u64>,
    pub(super) gas: f64,
}

#[derive(Default)]
pub(super) struct Tenant {
    recent: Recent,
    in_flight: Amount,
    heavy_in_flight: Amount,
    /// The work that it may have in flight however full the node's window is, and the same for its heavy callers.
    share: Room,
    heavy_share: Option<f64>,
    /// The work that it may add however much it has in flight.
    floor: Room,
    /// While it is short of gas: how much quicker it is admitted than accepted, and when that ends.
    shortage: Option<(f64, Time)>,
    /// In calls.
    pace: Room,
    has_held_back: bool,
}

/// What a tenant has used lately. All of it fades.
#[derive(Default)]
struct Recent {
    /// Of the whole subnet.
    executed: Amount,
    seconds: f64,
    gas: f64,
    light_calls: f64,
    /// Of this node: what has been executed, and the calls of that for which there was no gas.
    own: Amount,
    excess: f64,
}

impl Tenant {
    /// A total for each executed call. Cells can keep each other busy without calls, so it is at most the costliest message's.
    fn for_each_call(&self, total: f64, most: f64) -> f64 {
        (total / self.recent.executed.calls.max(0.1)).min(most)
    }

    pub(super) fn work_of(&self, amount: Amount) -> f64 {
        let call_time = self.for_each_call(self.recent.seconds, MESSAGE_GAS_MAX as f64 / 1e9);
        (amount.calls * call_time).max(amount.bytes * BYTE_TIME)
    }

    fn work_of_usual_call(&self) -> f64 {
        let bytes = self.for_each_call(self.recent.executed.bytes, f64::MAX);
        self.work_of(Amount { calls: 1.0, bytes: bytes.max(SignedCall::BYTES_MIN as f64) })
    }

    pub(super) fn work_in_flight(&self) -> f64 {
        self.work_of(self.in_flight)
    }

    pub(super) fn work(&self) -> f64 {
        self.work_of(self.recent.executed)
    }

    pub(super) fn own_work(&self) -> f64 {
        self.work_of(self.recent.own)
    }

    pub(super) fn gas(&self) -> f64 {
        self.recent.gas
    }

    pub(super) fn is_share_in_debt(&self) -> bool {
        self.share.is_in_debt()
    }

    pub(super) fn is_paced(&self) -> bool {
        self.pace.per_second.is_finite()
    }

    pub(super) fn is_within_share(&self) -> bool {
        self.share.allows(self.work_in_flight()) || !self.floor.is_in_debt()
    }

    pub(super) fn has_heavy_callers_within_share(&self) -> bool {
        self.heavy_share.is_none_or(|share| self.work_of(self.heavy_in_flight) < share)
    }

    /// A call is waiting, so if it may not go, the pace lasts longer.
    pub(super) fn is_within_pace(&mut self) -> bool {
        self.has_held_back |= self.pace.is_in_debt();
        !self.pace.is_in_debt()
    }

    /// How many calls may wait, if other tenants leave so much `work` of the node's window. It is as many as can be admitted in a `span`,
    /// or as are in flight, since those will all make room.
    pub(super) fn queue_max(&self, work: f64, span: Duration) -> f64 {
        let share = self.share.size.min(self.share.per_second * span.as_secs_f64());
        let calls = share.max(work).max(self.work_in_flight()) / self.work_of_usual_call();
        calls.min(self.pace.per_second * span.as_secs_f64())
    }

    pub(super) fn earn(&mut self, elapsed: Duration, saved_for: Duration) {
        [&mut self.share, &mut self.floor, &mut self.pace]
            .into_iter()
            .for_each(|it| it.earn(elapsed, saved_for));
    }

    /// Returns the work that the call adds.
    pub(super) fn admit(&mut self, call: Amount, heavy: Amount) -> f64 {
        let before = self.work_in_flight();
        (self.in_flight, self.heavy_in_flight) = (self.in_flight + call, self.heavy_in_flight + heavy);
        self.recent.light_calls += call.calls - heavy.calls;
        let work = self.work_in_flight() - before;
        self.share.spend(work);
        self.floor.spend(work);
        self.pace.spend(call.calls);
        work
    }

    pub(super) fn end_flight(&mut self, all: Amount, heavy: Amount, is_executed: bool) {
        self.in_flight = self.in_flight + all * -1.0;
        self.heavy_in_flight = self.heavy_in_flight + heavy * -1.0;
        self.recent.own = self.recent.own + all * f64::from(is_executed);
    }

    pub(super) fn count_light_calls(&mut self, calls: usize) {
        self.recent.light_calls += calls as f64;
    }

    /// Counts its part of a block, which took so many `seconds` to execute.
    pub(super) fn count_load(&mut self, load: &TenantLoad, seconds: f64) {
        let recent = &mut self.recent;
        recent.executed =
            recent.executed + Amount { calls: load.calls as f64, bytes: load.call_bytes as f64 };
        (recent.seconds, recent.gas) = (recent.seconds + seconds, recent.gas + load.gas as f64);
    }

    /// Returns whether the tenant still uses the subnet.
    pub(super) fn fade(&mut self, factor: f64) -> bool {
        let Recent { executed, seconds, gas, light_calls, own, excess } = &mut self.recent;
        (*executed, *own) = (*executed * factor, *own * factor);
        [seconds, gas, light_calls, excess].into_iter().for_each(|it| *it *= factor);
        self.in_flight.bytes > 0.0
            || self.recent.executed.calls.max(self.recent.light_calls) > 0.1
            || self.recent.gas > 1_000.0
    }

    /// `fair_share` is its part of the weights of the tenants that use the subnet. The block had no gas for an `excess` of this node's calls.
    pub(super) fn set_limits(&mut self, of: &Measures, fair_share: f64, excess: Option<usize>) {
        let call_work = self.work_of_usual_call();
        self.share.size =
            (fair_share * of.rate * of.flight_time).max(CALLS_IN_FLIGHT_MIN / of.nodes * call_work);
        self.share.per_second = fair_share * of.rate.max(of.nodes.recip()) * of.gain.max(SHARE_PART_MIN);
        self.floor.per_second = SHARE_PART_MIN * fair_share * of.rate_of_all / of.nodes;

        let light_per_s = self.recent.light_calls / of.memory;
        let light_at_any_node = light_per_s / of.nodes * of.waited * call_work;
        let light = light_at_any_node.max(self.work_of(self.in_flight + self.heavy_in_flight * -1.0));
        self.heavy_share = (light_per_s >= CROWD_CALLS_PER_S).then_some(HEAVY_PART_MIN * light);

        let paces = [self.pace_for_shortage(of, excess), self.pace_for_ceiling(of, fair_share)];
        self.pace.per_second = paces.into_iter().flatten().fold(f64::INFINITY, f64::min);
    }

    /// What a call will cost is known only to routing, so admission learns it from the blocks' verdicts on this node's calls.
    fn pace_for_shortage(&mut self, of: &Measures, excess: Option<usize>) -> Option<f64> {
        self.recent.excess += excess.unwrap_or(0) as f64;
        let is_needed = std::mem::take(&mut self.has_held_back) || excess.is_some();
        let (headroom, until) = match excess {
            Some(_) => (HEADROOM, of.now),
            None => self.shortage.map(|(headroom, until)| ((headroom * HEADROOM_GROWTH).min(2.0), until))?,
        };
        let until = if is_needed { of.now + of.lifetime } else { until };
        self.shortage = (of.now < until).then_some((headroom, until));
        let accepted = self.recent.own.calls - self.recent.excess;
        self.shortage.map(|_| {
            (headroom * accepted).max(BLOCK_CALLS_MIN / of.nodes * of.blocks.max(1.0)) / of.busy_seconds
        })
    }

    /// Rule `flow.rate`. Tenants and nodes each have the larger of their fair share and their recent one.
    fn pace_for_ceiling(&self, of: &Measures, fair_share: f64) -> Option<f64> {
        let gas_per_s = (of.ceiling? as f64).max(CEILING_PART_MIN * of.gas / of.memory);
        // The quotient of two zeros is NaN, which `max` ignores.
        let tenants_part = fair_share.max(self.recent.gas / of.gas);
        let nodes_part = of.nodes.recip().max(self.recent.own.calls / self.recent.executed.calls).min(1.0);
        let call_gas = self.for_each_call(self.recent.gas, MESSAGE_GAS_MAX as f64).max(1.0);
        Some((gas_per_s * tenants_part * nodes_part / call_gas).max(CALLS_PER_S_MIN))
    }
}
