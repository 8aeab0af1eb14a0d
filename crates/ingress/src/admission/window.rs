//! **`admission.window`.** The one controller for load: how much work this node may have *in flight*, which is admitted and not executed by a quorum.
//!
//! By Little's law, work in flight = rate × time in flight. So a node measures the rate at which its own calls are executed, and
//! keeps as much in flight as that rate clears in the time that a call should take. Whatever is short, be it execution, CPU, links
//! or blocks, the excess then waits in the fair queue, and not in batches. Calls differ only in the time that they are held to:
//!
//! | A call may enter while | holds less than the rate clears in |
//! |---|---|
//! | its tenant, for its fair share of the window, | usual + target + slowness |
//! | or the node | usual + target |
//! | but for a heavy caller beside a crowd, the node | usual + target / 2 |
//!
//! The *slowness* is how much longer than usual a block takes. Large blocks are slow but cheap, so only a queue of batches is a reason
//! to hold a tenant below its fair share. A block that is short of gas is as quick as any other, so gas also *paces* a tenant
//! (rule `admission.pace`). There is no limit until calls are late. See journal/one-window.md.
//!
//! A call may enter while less is in flight than the rate clears in one round and the time in that table. No
//! round may fill a whole window.
//!
//! - *Usual* is three round trips, and the *target* is one and a half rounds, or 100 ms. The slowness is that
//!   of the last block, up to 300 ms.
//! - A call stays in flight until this node has executed its block, and has a certificate of at most two
//!   heights below that, or three while blocks cost under 150 ms. So a queue in front of a slow node that the
//!   quorum needs counts, and distance does not.
//! - While the node's batches are large enough to need acknowledgements (`batches.acknowledged`), the round
//!   that those take is usual too.
//! - A *heavy caller* has five recent calls, and a *crowd* is 500 other calls a second.
//! - A call's *work* is its tenant's recent cost of execution for each call (`flow.speed`), or 64 ns for each
//!   byte if that is more. Calls stay in flight until the bytes before them would have been carried at that speed.
//! - A tenant's fair share is its part of the `assured_gas` of the tenants that are active.
//! - The limit begins when two blocks in a row find the oldest call later than usual + target, and no less
//!   late the second time. It ends a second, or four rounds, after that last happened or a call was last held
//!   back.
//! - Faulty makers also make calls late. So a tenant may always have 6,500 / n calls in flight within its
//!   fair share of time, and half of its fair share of what the subnet executes. That number holds for each
//!   60 ms of a round trip, up to fourfold. Frequent callers keep an eighth of what the others have.
//! - The queue holds about as many calls as are in flight. A call that would be dropped from it is refused
//!   with `Overloaded` before its signature is checked. A call is also refused once it has waited three
//!   rounds, but at least 400 ms and at most 20 s. An owner's may wait 30 s.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_protocol::{SignedCall, TenantId, TenantLoad, Time};

use super::room::Room;
use super::tenant::{Amount, BYTE_TIME, Caller, Measures, Tenant};

/// About how many round trips a batch needs from its sealing to its finalization, when nothing holds it up.
const ROUND_TRIPS_TO_FINALIZE: u32 = 3;
/// A wait for acknowledgements counts as usual for so many rounds at most, whatever the blocks' dates say.
const ACKNOWLEDGING_ROUNDS_MAX: f64 = 2.0;
/// What a block takes beyond this counts as a queue, so neither slow disks nor a false date can switch the window off.
const SLOWNESS_MAX: Duration = Duration::from_millis(300);
/// Every tenant's fair share is at least this, so that its owner can always reach its manager.
const FAIR_SHARE_MIN: f64 = 0.01;
/// A backlog in the cells is made up for over about so many blocks.
const DRAINING_BLOCKS: f64 = 4.0;
/// However slow the rounds are, no call waits in the queue for longer.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// What admission learns from a block that has been executed.
#[derive(Default)]
pub struct BlockReport {
    /// When the last of this node's batches was sealed whose flight now ends. Blocks take a node's batches in order, so any older ones have been lost.
    pub sealed_through: Option<Time>,
    /// To a quorum.
    pub round_trip: Duration,
    /// From the making of the block before it until now.
    pub span: Duration,
    /// Rule `batches.acknowledged`. The round before that, if this node's oldest batches were too large to be named without it.
    pub acknowledging: Duration,
    /// How long its execution takes the slowest node that is needed.
    pub took: Duration,
    pub loads: BTreeMap<TenantId, TenantLoad>,
    /// For each tenant that it had too little gas for, how many of this node's calls were too many.
    pub excess: BTreeMap<TenantId, usize>,
}

impl BlockReport {
    /// A block accepts calls by what their first steps cost, so their later steps can fill every block though none is turned away.
    /// One has left messages in so many `cells` beside all nodes' `calls`. Returns how many of those `accepted` from this node were too many.
    pub fn excess_for_backlog(accepted: usize, cells: usize, calls: u64) -> usize {
        let part = (cells as f64 / calls.max(1) as f64).min(1.0) / DRAINING_BLOCKS;
        (part * accepted as f64).ceil() as usize
    }
}

/// All amounts of work are in seconds of the subnet's time.
pub(super) struct Window {
    nodes: f64,
    /// The time between this node's batches. Every other length of time here is some rounds long.
    pub(super) round: Duration,
    /// Rule `flow.rate`. The gas a second that the whole subnet's calls may take.
    pub(super) ceiling: Option<u64>,
    weights: BTreeMap<TenantId, u64>,
    /// Those that have used the subnet in the last few seconds.
    tenants: BTreeMap<TenantId, Tenant>,
    /// Oldest first.
    flights: VecDeque<Flight>,
    in_flight: f64,
    /// How much the node may have in flight before it takes only what tenants are assured, and the same for heavy callers.
    room: Room,
    size_for_heavy: f64,
    /// How long the oldest call had been in flight at the last block, if that was too long.
    was_late: Option<Duration>,
    has_held_back: bool,
    /// The limit ends once it has been of no use for a while.
    limited_until: Time,
    /// For how long calls were in flight, and how many blocks there were. They fade as tenants' counts do.
    busy_seconds: f64,
    blocks: f64,
    measured_at: Time,
    taken_at: Time,
    /// When the bytes executed so far would all have been carried, at [`BYTE_TIME`] each.
    bytes_carried_at: Time,
}

/// One tenant's calls that were taken at one time.
struct Flight {
    tenant: TenantId,
    taken_at: Time,
    /// When they were executed and their bytes carried. It is known once they have been executed.
    ends_at: Time,
    all: Amount,
    heavy: Amount,
}

impl Window {
    pub(super) fn new(nodes: usize) -> Self {
        Self {
            nodes: nodes as f64,
            round: Duration::ZERO,
            ceiling: None,
            weights: BTreeMap::new(),
            tenants: BTreeMap::new(),
            flights: VecDeque::new(),
            in_flight: 0.0,
            room: Room::default(),
            size_for_heavy: f64::INFINITY,
            was_late: None,
            has_held_back: false,
            limited_until: Time::default(),
            busy_seconds: 0.0,
            blocks: 0.0,
            measured_at: Time::default(),
            taken_at: Time::default(),
            bytes_carried_at: Time::default(),
        }
    }

    /// So many rounds, but no less than they last at a pace of 50 ms.
    fn rounds(&self, rounds: f64) -> Duration {
        self.round.max(Duration::from_millis(50)).mul_f64(rounds)
    }

    /// The time constant with which measurements fade.
    fn memory(&self) -> Duration {
        self.rounds(4.0).max(Duration::from_millis(500))
    }

    /// How long a verified call may wait for a place in the window.
    pub(super) fn wait_max(&self) -> Duration {
        self.rounds(3.0).clamp(Duration::from_millis(400), WAIT_MAX)
    }

    pub(super) fn set_weights(&mut self, weights: impl Iterator<Item = (TenantId, u64)>) {
        self.weights = weights.collect();
    }

    pub(super) fn weight(&self, tenant: TenantId) -> u64 {
        self.weights.get(&tenant).map_or(1, |weight| *weight).max(1)
    }

    pub(super) fn is_limiting(&self) -> bool {
        self.room.size.is_finite() || self.tenants.values().any(Tenant::is_paced)
    }

    /// What a call is expected to take, with all the messages that it leads to.
    pub(super) fn work_of(&self, call: &SignedCall, caller: Caller) -> Duration {
        let amount = Amount::of(call, caller);
        let work = self.tenants.get(&call.cell().tenant).map(|tenant| tenant.work_of(amount));
        Duration::from_secs_f64(work.unwrap_or(amount.bytes * BYTE_TIME))
    }

    /// Counts calls of light callers that a peer has admitted.
    pub(super) fn observe(&mut self, tenant: TenantId, light_calls: usize) {
        if self.weights.contains_key(&tenant) {
            self.tenants.entry(tenant).or_default().count_light_calls(light_calls);
        }
    }

    /// To be called before calls are taken.
    pub(super) fn begin_take(&mut self, now: Time) {
        self.end_flights(now);
        let elapsed = now.since(std::mem::replace(&mut self.taken_at, now));
        if !elapsed.is_zero() {
            let saved_for = elapsed.min(self.rounds(3.0));
            self.room.earn(elapsed, saved_for);
            self.tenants.values_mut().for_each(|tenant| tenant.earn(elapsed, saved_for));
        }
    }

    fn end_flights(&mut self, now: Time) {
        // A node that has adopted a snapshot never sees the blocks that named its last batches.
        let lost_before = now - self.rounds(16.0).max(Duration::from_secs(5));
        while let Some(flight) =
            self.flights.pop_front_if(|it| it.ends_at <= now || it.taken_at < lost_before)
        {
            self.end(&flight, flight.ends_at <= now);
        }
        self.in_flight = self.tenants.values().map(Tenant::work_in_flight).sum();
    }

    fn end(&mut self, flight: &Flight, is_executed: bool) {
        self.tenants
            .entry(flight.tenant)
            .and_modify(|it| it.end_flight(flight.all, flight.heavy, is_executed));
    }

    /// Whether the tenant may have another call. One is waiting, so if it may not, the limit lasts longer.
    pub(super) fn allows(&mut self, tenant: TenantId) -> bool {
        let Some(tenant) = self.tenants.get_mut(&tenant) else { return true };
        let has_room = self.room.allows(self.in_flight) || tenant.is_within_share();
        self.has_held_back |= !has_room;
        has_room && tenant.is_within_pace()
    }

    /// Whether that call may be a heavy caller's.
    pub(super) fn allows_heavy(&mut self, tenant: TenantId) -> bool {
        let has_room = self.in_flight < self.size_for_heavy
            || self.tenants.get(&tenant).is_none_or(Tenant::has_heavy_callers_within_share);
        self.has_held_back |= !has_room;
        has_room
    }

    pub(super) fn admit(&mut self, now: Time, call: &SignedCall, caller: Caller) {
        let (id, amount) = (call.cell().tenant, Amount::of(call, caller));
        let heavy = if caller == Caller::Heavy { amount } else { Amount::default() };
        let work = self.tenants.entry(id).or_default().admit(amount, heavy);
        self.in_flight += work;
        self.room.spend(work);
        let mut of_now = self.flights.iter_mut().rev().take_while(|flight| flight.taken_at == now);
        match of_now.find(|flight| flight.tenant == id) {
            Some(flight) => (flight.all, flight.heavy) = (flight.all + amount, flight.heavy + heavy),
            None => self.flights.push_back(Flight {
                tenant: id,
                taken_at: now,
                ends_at: Time::NEVER,
                all: amount,
                heavy,
            }),
        }
    }

    /// Forgets the calls that were admitted just now, since none of them has gone into a batch.
    pub(super) fn cancel(&mut self, now: Time) {
        while let Some(flight) = self.flights.pop_back_if(|flight| flight.taken_at == now) {
            self.end(&flight, false);
        }
    }

    /// How many of the tenant's calls may wait, if there is a limit.
    pub(super) fn queue_max(&self, tenant: TenantId) -> Option<usize> {
        let tenant = self.tenants.get(&tenant)?;
        let left_by_others = self.room.size - (self.in_flight - tenant.work_in_flight());
        let calls = tenant.queue_max(left_by_others, self.rounds(4.0));
        calls.is_finite().then(|| (calls as usize).max(1))
    }

    /// Takes the measurements of one block, and sets the limits until the next.
    pub(super) fn executed(&mut self, now: Time, block: &BlockReport) {
        let waited = self.flights.front().map_or(Duration::ZERO, |flight| now.since(flight.taken_at));
        self.measure(now, waited, block);

        let acknowledging = block.acknowledging.min(self.rounds(ACKNOWLEDGING_ROUNDS_MAX));
        let usual = ROUND_TRIPS_TO_FINALIZE * block.round_trip + acknowledging;
        let slowness = (block.span + acknowledging).min(waited).saturating_sub(usual).min(SLOWNESS_MAX);
        // Any batch may just miss a block.
        let target = self.rounds(1.5).max(Duration::from_millis(100));
        let lifetime = self.rounds(4.0).max(Duration::from_secs(1));
        // The backlog of a pause or of a failed round shrinks with each block, and needs no limit.
        let is_falling_behind = self.was_late.is_some_and(|before| waited >= before);
        self.was_late = (waited > usual + target).then_some(waited);
        if std::mem::take(&mut self.has_held_back) || is_falling_behind {
            self.limited_until = now + lifetime;
        }

        // A batch enters whole, and leaves whole, so the window must hold one more than are in flight on average.
        let [heavy_time, strict_time, fair_time] = [target / 2, target, target + slowness]
            .map(|time| (usual + time + self.rounds(1.0)).as_secs_f64());
        let own_work: f64 = self.tenants.values().map(Tenant::own_work).sum();
        let busy_seconds = self.busy_seconds.max(self.rounds(1.0).as_secs_f64());
        let rate = if now < self.limited_until { own_work / busy_seconds } else { f64::INFINITY };
        // That extra round is too coarse to tell half a target from a whole one, and heavy callers take their room before a round's other
        // calls have entered. So theirs also closes quickly once calls are later than that.
        self.size_for_heavy =
            rate * heavy_time * (usual + target / 2).div_duration_f64(waited).min(1.0).powi(4);
        self.room.size = rate * strict_time;
        self.room.per_second = self.room.size / (usual + self.rounds(1.0)).as_secs_f64();

        // Blocks that have waited for a slow node come in bursts, just after which the subnet seems to do more than it can.
        let work_of_all: f64 = self.tenants.values().map(Tenant::work).sum();
        let rate_of_all = (work_of_all / self.memory().as_secs_f64()).min(1.0);
        let weights: f64 = self.tenants.keys().map(|id| self.weight(*id) as f64).sum();
        let measures = Measures {
            now,
            nodes: self.nodes,
            memory: self.memory().as_secs_f64(),
            round_trip: block.round_trip,
            lifetime,
            busy_seconds,
            blocks: self.blocks,
            rate,
            rate_of_all,
            flight_time: fair_time,
            waited: waited.as_secs_f64(),
            gain: (usual + target + slowness).div_duration_f64(waited.max(usual + slowness)),
            ceiling: self.ceiling,
            gas: self.tenants.values().map(Tenant::gas).sum(),
        };
        for (id, tenant) in &mut self.tenants {
            let weight = self.weights.get(id).map_or(1, |weight| *weight).max(1) as f64;
            tenant.set_limits(
                &measures,
                (weight / weights).max(FAIR_SHARE_MIN),
                block.excess.get(id).copied(),
            );
        }
    }

    fn measure(&mut self, now: Time, waited: Duration, block: &BlockReport) {
        let elapsed = now.since(std::mem::replace(&mut self.measured_at, now));
        let fade = (-elapsed.div_duration_f64(self.memory())).exp();
        self.busy_seconds = fade * self.busy_seconds + elapsed.min(waited).as_secs_f64();
        self.blocks = fade * self.blocks + f64::from(!waited.is_zero());
        self.tenants.retain(|_, tenant| tenant.fade(fade));

        let gas = block.loads.values().map(|load| load.gas).sum::<u64>().max(1) as f64;
        for (id, load) in
            block.loads.iter().filter(|(id, load)| self.weights.contains_key(id) && load.gas + load.calls > 0)
        {
            self.tenants
                .entry(*id)
                .or_default()
                .count_load(load, block.took.as_secs_f64() * load.gas as f64 / gas);
        }

        // Bytes hardly show in the time of execution, so calls stay in flight until those before them would have been carried.
        // The head that every call has is not counted, since a block's calls bound those.
        let ends_at = self.bytes_carried_at.max(now);
        let bytes =
            |load: &TenantLoad| load.call_bytes.saturating_sub(load.calls * SignedCall::BYTES_MIN as u64);
        let carrying =
            Duration::from_secs_f64(block.loads.values().map(bytes).sum::<u64>() as f64 * BYTE_TIME);
        // A node that replays old blocks gets their bytes all at once, so the backlog of bytes is bounded.
        self.bytes_carried_at = (ends_at + carrying).min(now + self.memory());
        let executed = self.flights.iter_mut().take_while(|it| Some(it.taken_at) <= block.sealed_through);
        executed.for_each(|flight| flight.ends_at = flight.ends_at.min(ends_at));
        self.end_flights(now);
    }
}
