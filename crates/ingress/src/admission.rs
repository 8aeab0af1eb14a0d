use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_protocol::{SignedCall, TenantId, Time};

use crate::allowance::{Allowance, Strain};
use crate::portions::Portions;
use crate::usage::Usage;

/// Clients are classed by their recent calls. These are the least counts of all classes but the first.
const CLASS_FLOORS: [u8; 15] = [1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 24, 32, 64, 128, 255];
const CLASSES: usize = CLASS_FLOORS.len() + 1;
/// The classes that need no allowance.
const LIGHT_CLASSES: usize = 3;
const QUEUE_BYTES_MAX: usize = 4 << 20;
/// A call that has waited this long is better told so, for another replica may have room.
const WAIT_MAX: Duration = Duration::from_millis(400);

/// The calls that wait for a place in one of this node's batches. `T` says whom to tell what became of each.
///
/// Rule A7. Tenants take turns by bytes, each within its portion. Within a tenant the clients who have called least go first,
/// and all but the lightest share an allowance that shrinks when the node is short of CPU.
pub struct Admission<T> {
    tenants: BTreeMap<TenantId, Queue<T>>,
    usage: Usage,
    allowances: BTreeMap<TenantId, Allowance>,
    portions: Portions,
}

struct Queue<T> {
    classes: [VecDeque<Waiting<T>>; CLASSES],
    bytes: usize,
}

struct Waiting<T> {
    call: SignedCall,
    from: T,
    since: Time,
}

impl<T> Admission<T> {
    pub fn new(seed: u64) -> Self {
        Self {
            tenants: BTreeMap::new(),
            usage: Usage::new(seed),
            allowances: BTreeMap::new(),
            portions: Portions::new(),
        }
    }

    /// Sets a tenant's portion by its quota. Each of the subnet's nodes gives an equal part of it.
    pub fn assure(&mut self, tenant: TenantId, assured_gas: u64, nodes: usize) {
        self.portions.assure(tenant, assured_gas, nodes);
    }

    pub fn len(&self) -> usize {
        self.tenants.values().flat_map(|queue| &queue.classes).map(VecDeque::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    fn bytes(&self) -> usize {
        self.tenants.values().map(|queue| queue.bytes).sum()
    }

    pub fn offer(&mut self, now: Time, call: SignedCall, from: T) {
        let recent_calls = self.usage.of(&call.sender());
        let class = CLASS_FLOORS.partition_point(|floor| *floor <= recent_calls);
        self.allowances
            .entry(call.cell().tenant)
            .or_insert_with(Allowance::new)
            .offered(class >= LIGHT_CLASSES);
        let queue = self.tenants.entry(call.cell().tenant).or_insert_with(Queue::new);
        queue.bytes += call.bytes().len();
        queue.classes[class].push_back(Waiting { call, from, since: now });
    }

    /// Counts calls whose signatures are good against their senders, whichever replica admitted them.
    pub fn observe(&mut self, now: Time, calls: &[SignedCall]) {
        for call in calls {
            self.usage.count(&call.sender());
            self.portions.saw(now, call.cell().tenant);
        }
    }

    /// To be told after each block.
    pub fn review(&mut self, now: Time, strain: Strain) {
        self.allowances.values_mut().for_each(|allowance| allowance.review(now, strain));
        self.portions.review(strain == Strain::Severe);
        self.usage.age(now);
    }

    /// The calls for the next batch. Only a call that goes alone may be larger than `bytes_max`.
    pub fn take(&mut self, now: Time, bytes_max: usize) -> Vec<(SignedCall, T)> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        let mut turns: Vec<_> = self.tenants.iter_mut().map(|(tenant, queue)| (0, *tenant, queue)).collect();
        while let Some(turn) = (0..turns.len()).min_by_key(|turn| turns[*turn].0) {
            let (given, tenant, queue) = &mut turns[turn];
            let has_portion = self.portions.allows(now, *tenant);
            let allowance = self.allowances.entry(*tenant).or_insert_with(Allowance::new);
            let fits = |size| has_portion && (taken.is_empty() || bytes + size <= bytes_max);
            match queue
                .pop_lightest(|class, size| fits(size) && (class < LIGHT_CLASSES || allowance.spend(now)))
            {
                Some(waiting) => {
                    self.portions.spend(*tenant, waiting.call.bytes().len());
                    *given += waiting.call.bytes().len();
                    bytes += waiting.call.bytes().len();
                    taken.push((waiting.call, waiting.from));
                }
                None => drop(turns.swap_remove(turn)),
            }
        }
        self.tenants.retain(|_, queue| queue.bytes > 0);
        taken
    }

    /// Gives up on the calls that have waited too long, and on those that overflow the queue: the heaviest
    /// clients of the tenant with most waiting.
    pub fn shed(&mut self, now: Time) -> Vec<(SignedCall, T)> {
        let mut shed = Vec::new();
        for queue in self.tenants.values_mut() {
            queue.expire(now - WAIT_MAX, &mut shed);
        }
        while self.bytes() > QUEUE_BYTES_MAX {
            let longest = self.tenants.values_mut().max_by_key(|queue| queue.bytes);
            shed.extend(longest.and_then(Queue::pop_heaviest));
        }
        self.tenants.retain(|_, queue| queue.bytes > 0);
        shed.into_iter().map(|waiting| (waiting.call, waiting.from)).collect()
    }
}

impl<T> Queue<T> {
    fn new() -> Self {
        Self { classes: Default::default(), bytes: 0 }
    }

    fn pop_lightest(&mut self, allowed: impl FnOnce(usize, usize) -> bool) -> Option<Waiting<T>> {
        let (class, calls) = self.classes.iter_mut().enumerate().find(|(_, calls)| !calls.is_empty())?;
        let waiting = calls.pop_front_if(|waiting| allowed(class, waiting.call.bytes().len()))?;
        self.bytes -= waiting.call.bytes().len();
        Some(waiting)
    }

    fn pop_heaviest(&mut self) -> Option<Waiting<T>> {
        let waiting = self.classes.iter_mut().rev().find_map(VecDeque::pop_back)?;
        self.bytes -= waiting.call.bytes().len();
        Some(waiting)
    }

    fn expire(&mut self, before: Time, expired: &mut Vec<Waiting<T>>) {
        for calls in &mut self.classes {
            while let Some(waiting) = calls.pop_front_if(|waiting| waiting.since < before) {
                self.bytes -= waiting.call.bytes().len();
                expired.push(waiting);
            }
        }
    }
}
