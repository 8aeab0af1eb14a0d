//! The admission queue: the only long queue that a call meets (rule V2).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use tess_protocol::limits::{BATCH_BYTES_MAX, MODULE_BYTES_MAX};
use tess_protocol::{CallId, SignedCall, TenantId, TenantLoad, Time};

use super::check::Verified;
use super::overload::OverloadController;
use super::usage::Usage;
use super::{BYTES_MAX, Refusal, Taken, WAIT_MAX};

/// A batch with this many bytes of calls still has room for the largest call, and for all their lengths.
const TAKEN_BYTES_MAX: usize = (BATCH_BYTES_MAX - MODULE_BYTES_MAX) / 8 * 7;

/// What a caller is to the tenant that it calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// The owner, calling its manager. It must be able to repair the tenant, however overloaded that is.
    Owner,
    /// A holder of a pass, or any caller of a tenant that requires none.
    Client,
    /// A caller without a pass, where one is required.
    Guest,
}

/// Within a tenant, calls with a lower priority go first, and those with the same go in order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    standing: Standing,
    /// How many calls the sender has made lately.
    recent_calls: u8,
}

/// Verified calls that wait for a place in one of this node's batches.
///
/// Tenants share each batch by weighted fair queueing, each within the rate that the controller allows it. Within a tenant
/// the clients that have called least go first, which is fair queueing over the subnet's whole recent service.
pub(super) struct Queue<C> {
    /// Only the tenants that have calls waiting.
    tenants: BTreeMap<TenantId, TenantQueue<C>>,
    controller: OverloadController,
    usage: Usage,
    /// Bytes over weight. It is the virtual time at which the last call that was taken started.
    virtual_time: u128,
    shed_at: Time,
}

/// One tenant's waiting calls.
struct TenantQueue<C> {
    /// No entry is empty.
    by_priority: BTreeMap<Priority, VecDeque<Waiting<C>>>,
    calls: usize,
    bytes: usize,
    /// How many calls may wait, while the controller limits their rate.
    calls_max: Option<usize>,
    /// The virtual time at which its next call starts.
    start: u128,
}

/// A call in the queue, and when it joined.
struct Waiting<C> {
    call: Verified<C>,
    since: Time,
}

impl<C: Copy> Queue<C> {
    pub(super) fn new(nodes: usize, seed: u64) -> Self {
        Self {
            tenants: BTreeMap::new(),
            controller: OverloadController::new(nodes),
            usage: Usage::new(seed),
            virtual_time: 0,
            shed_at: Time::default(),
        }
    }

    pub(super) fn set_weights(&mut self, weights: impl Iterator<Item = (TenantId, u64)>) {
        self.controller.set_weights(weights);
    }

    pub(super) fn len(&self) -> usize {
        self.tenants.values().map(|queue| queue.calls).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.controller.is_limiting()
    }

    fn priority(&self, call: &SignedCall, standing: Standing) -> Priority {
        let recent_calls = if standing == Standing::Owner { 0 } else { self.usage.of(&call.sender()) };
        Priority { standing, recent_calls }
    }

    /// False if the tenant's queue is full of calls that would all go before this one.
    pub(super) fn has_room(&self, call: &SignedCall, standing: Standing) -> bool {
        let is_full = |queue: &&TenantQueue<C>| queue.calls_max.is_some_and(|most| queue.calls >= most);
        let last = self.tenants.get(&call.cell().tenant).filter(is_full).and_then(TenantQueue::last_priority);
        standing == Standing::Owner || last.is_none_or(|last| self.priority(call, standing) < last)
    }

    /// The call counts against its sender even if it is shed, so asking for much is not free.
    pub(super) fn push(&mut self, now: Time, call: Verified<C>) {
        let priority = self.priority(call.call(), call.standing());
        self.usage.count(&call.call().sender());
        let queue = self.tenants.entry(call.tenant()).or_insert_with(|| TenantQueue::new(self.virtual_time));
        queue.calls += 1;
        queue.bytes += call.call().bytes().len();
        queue.by_priority.entry(priority).or_default().push_back(Waiting { call, since: now });
    }

    pub(super) fn observe(&mut self, calls: &[SignedCall]) {
        for calls in calls.chunk_by(|a, b| a.cell().tenant == b.cell().tenant) {
            self.controller.observe(calls[0].cell().tenant, calls.len());
        }
        calls.iter().for_each(|call| self.usage.count(&call.sender()));
    }

    pub(super) fn executed(
        &mut self,
        now: Time,
        delay: Duration,
        took: Duration,
        loads: &BTreeMap<TenantId, TenantLoad>,
    ) {
        self.controller.executed(now, delay, took, loads);
        self.usage.age(now);
    }

    pub(super) fn take(
        &mut self,
        now: Time,
        bytes_max: usize,
        is_executed: impl Fn(CallId) -> bool,
    ) -> Taken<C> {
        let controller = &mut self.controller;
        let first_turn = |(tenant, queue): (&TenantId, &TenantQueue<C>)| {
            Some(Reverse((queue.finish(controller.weight(*tenant))?, *tenant, controller.call_time(*tenant))))
        };
        let mut turns: BinaryHeap<_> = self.tenants.iter().filter_map(first_turn).collect();
        let (mut taken, mut bytes) = (Taken { calls: Vec::new(), executed: Vec::new() }, 0);
        while bytes < bytes_max.min(TAKEN_BYTES_MAX)
            && let Some(Reverse((finish, tenant, call_time))) = turns.pop()
            && let Some(queue) = self.tenants.get_mut(&tenant)
            && let Some(call) = queue.first()
        {
            let size = call.call().bytes().len();
            // The owner pays for its bytes alone, because what its cells cost may be what it has come to repair.
            let time = if call.standing() == Standing::Owner { Duration::ZERO } else { call_time };
            if is_executed(call.call().id()) {
                taken.executed.extend(queue.pop_first().map(Verified::into_parts));
            } else if controller.try_admit(now, tenant, time, size) {
                self.virtual_time = self.virtual_time.max(std::mem::replace(&mut queue.start, finish));
                taken.calls.extend(queue.pop_first().map(Verified::into_parts));
                bytes += size;
            } else {
                // A tenant that its rate holds back saves up no turns meanwhile.
                queue.start = queue.start.max(self.virtual_time);
                continue;
            }
            turns.extend(
                queue.finish(controller.weight(tenant)).map(|next| Reverse((next, tenant, call_time))),
            );
        }
        self.tenants.retain(|_, queue| queue.calls > 0);
        taken
    }

    pub(super) fn next_expiry(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.shed_at + WAIT_MAX / 4 }
    }

    /// Refuses the calls that have waited too long, and those that would. A queue holds what its rate admits in half of
    /// the longest wait, so that its calls are still admitted if the rate falls.
    pub(super) fn shed(&mut self, now: Time, refusals: &mut Vec<Refusal<C>>) {
        self.shed_at = now;
        for (tenant, queue) in &mut self.tenants {
            queue.expire(now - WAIT_MAX, refusals);
            queue.calls_max = self.controller.calls_within(*tenant, WAIT_MAX / 2);
            while queue.calls_max.is_some_and(|most| queue.calls > most)
                && queue.last_priority().is_some_and(|last| last.standing != Standing::Owner)
            {
                refusals.extend(queue.pop_last().map(|call| call.overloaded()));
            }
        }
        let mut bytes: usize = self.tenants.values().map(|queue| queue.bytes).sum();
        while bytes > BYTES_MAX
            && let Some(call) =
                self.tenants.values_mut().max_by_key(|it| it.bytes).and_then(TenantQueue::pop_last)
        {
            bytes -= call.call().bytes().len();
            refusals.push(call.overloaded());
        }
        self.tenants.retain(|_, queue| queue.calls > 0);
    }
}

impl<C: Copy> TenantQueue<C> {
    fn new(start: u128) -> Self {
        Self { by_priority: BTreeMap::new(), calls: 0, bytes: 0, calls_max: None, start }
    }

    fn first(&self) -> Option<&Verified<C>> {
        self.by_priority.values().next()?.front().map(|waiting| &waiting.call)
    }

    fn last_priority(&self) -> Option<Priority> {
        self.by_priority.keys().next_back().copied()
    }

    /// The virtual time at which its next call would finish.
    fn finish(&self, weight: u64) -> Option<u128> {
        Some(self.start + ((self.first()?.call().bytes().len() as u128) << 40) / u128::from(weight))
    }

    fn pop_first(&mut self) -> Option<Verified<C>> {
        self.pop(*self.by_priority.keys().next()?, VecDeque::pop_front)
    }

    fn pop_last(&mut self) -> Option<Verified<C>> {
        self.pop(self.last_priority()?, VecDeque::pop_back)
    }

    fn pop(
        &mut self,
        priority: Priority,
        pop: impl FnOnce(&mut VecDeque<Waiting<C>>) -> Option<Waiting<C>>,
    ) -> Option<Verified<C>> {
        let calls = self.by_priority.get_mut(&priority)?;
        let Waiting { call, .. } = pop(calls)?;
        if calls.is_empty() {
            self.by_priority.remove(&priority);
        }
        self.calls -= 1;
        self.bytes -= call.call().bytes().len();
        Some(call)
    }

    /// The owner's calls never expire. They are first in line, so no other replica would serve them sooner.
    fn expire(&mut self, before: Time, refusals: &mut Vec<Refusal<C>>) {
        let priorities: Vec<_> = self.by_priority.keys().copied().collect();
        for priority in priorities.into_iter().filter(|it| it.standing != Standing::Owner) {
            while let Some(call) = self.pop(priority, |calls| calls.pop_front_if(|it| it.since < before)) {
                refusals.push(call.overloaded());
            }
        }
    }
}
