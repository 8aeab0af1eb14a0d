//! Room for new chains of calls. No later step of a chain ever needs it.
//!
//! **`quota.in-flight`.** A call is *unanswered* until its answer leaves the caller's inbox. Such calls are
//! counted for each cell and tenant (but see `waiting.callbacks`), towards each subnet, their own included.
//! Forwards in another tenant's chain are not counted, since that chain's first call stays counted.
//!
//! **`quota.new-chain`.** A `send` starts a chain, and so does a forward from a client's call or a timer.
//! That needs *room*: both the cell's count and the tenant's must be under their quotas. Otherwise the `send`
//! is refused, or the forward undone.
//!
//! A handler that is so undone, or that then ends as busy, fails with `Busy` only if the subnet that it
//! called is *in trouble*. Otherwise the call waits (`quota.waiting`, `waiting.cells`). Timers and later
//! steps never fail for this (`timers.defer`, `quota.late-sends`).
//!
//! A subnet is in trouble if it owes acknowledgements, and no header of its last 5 s has moved a stream.
//! Those are seconds of running time. After a gap of 5 s between blocks they begin anew, unless they had run
//! out.
//!
//! **`quota.later-step`.** Any other forward is a *later step*. It is counted, and may overdraw, but needs no
//! room.
//!
//! **`quota.overdrawn`.** A cell or tenant whose overdrafts add up to twice its quota starts no chain towards
//! any subnet.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tess_protocol::usage::Levels;
use tess_protocol::{CellId, Failure, SubnetId, TenantId};

use crate::bounds::{
    CELL_RESERVE_DIVISOR, LATE_SEND_QUOTAS_MAX, LATE_SENDS_MIN, OVERDRAFT_QUOTAS_MAX, PARKED_PLACES_MAX,
    TENANT_RESERVE_DIVISOR,
};
use crate::quotas::account::Usage;
use crate::{Account, BlockContext, CellHandle, Need, ReturnStack, Router};

/// How many calls to each subnet await their answer. In order of subnet, and without zeros.
/// Most cells await answers from one subnet at a time, and that takes no allocation.
#[derive(Clone, Default)]
pub(crate) struct InFlight {
    counts: SmallVec<[(SubnetId, u32); 2]>,
    total: u64,
}

impl fmt::Debug for InFlight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("InFlight").field(&self.counts).finish()
    }
}

impl FromIterator<(SubnetId, u32)> for InFlight {
    fn from_iter<I: IntoIterator<Item = (SubnetId, u32)>>(counts: I) -> Self {
        let counts = SmallVec::from_iter(counts);
        Self { total: counts.iter().map(|(_, count)| u64::from(*count)).sum(), counts }
    }
}

impl BorshSerialize for InFlight {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.counts[..].serialize(writer)
    }
}

impl BorshDeserialize for InFlight {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u32::deserialize_reader(reader)? {
            0 => Ok(Self::default()),
            len => (0..len).map(|_| <(SubnetId, u32)>::deserialize_reader(reader)).collect(),
        }
    }
}

impl InFlight {
    pub(crate) fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// The most towards any one subnet.
    pub(crate) fn most(&self) -> u32 {
        self.counts.iter().map(|(_, count)| *count).max().unwrap_or(0)
    }

    pub(crate) fn total(&self) -> u64 {
        self.total
    }

    pub(crate) fn towards(&self, subnet: SubnetId) -> u64 {
        self.find(subnet).map_or(0, |index| self.counts[index].1.into())
    }

    /// Rules `quota.new-chain` and `quota.overdrawn`.
    fn has_room(&self, subnet: SubnetId, calls: u32, quota: u32) -> bool {
        // Nearly always all of them together are within the quota.
        self.total() + u64::from(calls) < quota.into()
            || (self.towards(subnet) + u64::from(calls) <= quota.into()
                && self.overdraft(quota) < OVERDRAFT_QUOTAS_MAX * u64::from(quota))
    }

    fn overdraft(&self, quota: u32) -> u64 {
        if self.total <= quota.into() {
            return 0;
        }
        self.counts.iter().map(|(_, count)| u64::from(count.saturating_sub(quota))).sum()
    }

    /// With so many fewer towards each subnet.
    fn less(&self, fewer: impl Fn(SubnetId) -> u64) -> Self {
        let left = |&(subnet, count): &(SubnetId, u32)| {
            (subnet, u64::from(count).saturating_sub(fewer(subnet)) as u32)
        };
        self.counts.iter().map(left).filter(|(_, count)| *count > 0).collect()
    }

    /// Which limit leaves no room for one more call, in words that are certified.
    fn limit_reached(&self, holder: &str, subnet: SubnetId, quota: u32) -> String {
        if self.towards(subnet) >= quota.into() {
            format!("the {holder} has used its quota of {quota} calls in flight to subnet {subnet}")
        } else {
            format!("the {holder} has overdrawn its quota of calls in flight to other subnets")
        }
    }

    fn add(&mut self, subnet: SubnetId) {
        match self.find(subnet) {
            Ok(index) if self.counts[index].1 == u32::MAX => return,
            Ok(index) => self.counts[index].1 += 1,
            Err(index) => self.counts.insert(index, (subnet, 1)),
        }
        self.total += 1;
    }

    fn remove(&mut self, subnet: SubnetId) {
        match self.find(subnet) {
            Ok(index) if self.counts[index].1 > 1 => self.counts[index].1 -= 1,
            Ok(index) => _ = self.counts.remove(index),
            Err(_) => return,
        }
        self.total -= 1;
    }

    /// Adds what a group has changed of the counts, which were `before`.
    pub(crate) fn join(&mut self, before: &Self, of_group: &Self) {
        let subnets = BTreeSet::from_iter(
            [&*self, before, of_group].into_iter().flat_map(|it| &it.counts).map(|it| it.0),
        );
        let count =
            |subnet| (self.towards(subnet) + of_group.towards(subnet)).saturating_sub(before.towards(subnet));
        let counts = subnets.into_iter().map(|subnet| (subnet, count(subnet).try_into().unwrap_or(u32::MAX)));
        *self = counts.filter(|(_, count)| *count > 0).collect();
    }

    fn find(&self, subnet: SubnetId) -> Result<usize, usize> {
        self.counts.binary_search_by_key(&subnet, |(subnet, _)| *subnet)
    }
}

impl ReturnStack {
    /// Rule `quota.in-flight`. The tenant that began the chain, unless that is `tenant` itself.
    pub fn origin_other_than(&self, tenant: TenantId) -> Option<TenantId> {
        self.first_cell_outside(tenant).map(|cell| cell.tenant)
    }

    /// The cell that began the chain, unless it is one of that tenant's.
    fn first_cell_outside(&self, tenant: TenantId) -> Option<CellId> {
        self.steps.first().map(|step| step.cell).filter(|cell| cell.tenant != tenant)
    }
}

impl Router {
    /// Rule `waiting.parked`. The calls that count against the tenant's quota. A callback that waits counts only against its own cell's,
    /// which stops that cell and no other.
    fn counted_calls<'a>(&self, tenant: TenantId, account: &'a Account) -> Cow<'a, InFlight> {
        let (all, parked) = (&account.usage.in_flight, &self.waiting.parked);
        match parked.total(tenant) {
            0 => Cow::Borrowed(all),
            _ => Cow::Owned(all.less(|subnet| parked.of_tenant(tenant, subnet).callbacks)),
        }
    }

    /// What the tenant with that account is using now.
    pub fn levels(&self, tenant: TenantId, account: &Account) -> Levels {
        let Usage { cells, modules, storage_bytes, waiting, ref in_flight, .. } = account.usage;
        let counted = self.counted_calls(tenant, account);
        let queued_messages = waiting + in_flight.total() - counted.total();
        Levels { cells, modules, storage_bytes, calls_in_flight: counted.most(), queued_messages }
    }
}

impl Account {
    /// Rule `waiting.ceiling`. Whether its overdraft of calls in flight is below the ceiling, if that is raised by so many.
    pub(crate) fn is_below_ceiling(&self, raised: u64) -> bool {
        let quota = self.terms.quotas.calls_in_flight;
        self.usage.in_flight.overdraft(quota)
            < LATE_SEND_QUOTAS_MAX * u64::from(quota) + LATE_SENDS_MIN + raised
    }

    /// The tenant's reserve is shared equally, so that cells whose chains are stuck leave the others some room.
    fn share_of_reserve(&self) -> u64 {
        (self.terms.quotas.calls_in_flight / TENANT_RESERVE_DIVISOR / self.usage.cells.max(1)).max(1).into()
    }
}

impl BlockContext {
    pub(crate) fn account_of(&self, handle: CellHandle) -> &Account {
        self.router.account(self.id(handle).tenant).expect("only admitted tenants' cells are opened")
    }

    /// Whether the cell may start a chain with a call to that subnet.
    pub fn has_room(&self, handle: CellHandle, subnet: SubnetId) -> bool {
        self.has_room_for(handle, subnet, 1)
    }

    /// How many of the cell's own calls wait for that subnet.
    pub fn calls_towards(&self, handle: CellHandle, subnet: SubnetId) -> u64 {
        self.row(handle).in_flight.towards(self.router.destination(subnet))
    }

    pub(crate) fn has_room_for(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        self.has_room_after_freeing(handle, self.router.destination(subnet), calls, 0)
    }

    /// The same once so many of the cell's waiting callbacks have given up their places towards that subnet.
    pub(crate) fn has_room_after_freeing(
        &self,
        handle: CellHandle,
        subnet: SubnetId,
        calls: u32,
        freed: u64,
    ) -> bool {
        let account = self.account_of(handle);
        let (quotas, of_tenant) =
            (account.terms.quotas, self.router.counted_calls(self.id(handle).tenant, account));
        !account.controls.is_suspended
            && account.can_store_for_new_chain()
            && self.row(handle).in_flight.has_room(subnet, calls - freed as u32, quotas.cell_calls_in_flight)
            && of_tenant.has_room(subnet, calls, quotas.calls_in_flight)
            // Otherwise each of any number of cells could have its whole quota of callbacks waiting.
            && account.is_below_ceiling(2 * PARKED_PLACES_MAX)
    }

    fn tenants_calls(&self, handle: CellHandle) -> Cow<'_, InFlight> {
        self.router.counted_calls(self.id(handle).tenant, self.account_of(handle))
    }

    pub(crate) fn least_quota(&self, handle: CellHandle) -> u32 {
        let quotas = self.account_of(handle).terms.quotas;
        quotas.cell_calls_in_flight.min(quotas.calls_in_flight)
    }

    /// The cell's overdraft of calls in flight, or its tenant's if that is larger.
    pub(crate) fn overdraft(&self, handle: CellHandle) -> u64 {
        let quotas = self.account_of(handle).terms.quotas;
        let of_cell = self.row(handle).in_flight.overdraft(quotas.cell_calls_in_flight);
        of_cell.max(self.tenants_calls(handle).overdraft(quotas.calls_in_flight))
    }

    /// Whether the calls fit in so many `times` both quotas, if some of the cell's places and of the tenant's are `uncounted`.
    pub(crate) fn fits(
        &self,
        handle: CellHandle,
        subnet: SubnetId,
        calls: u32,
        times: u64,
        uncounted: [u64; 2],
    ) -> bool {
        let Account { terms, usage, .. } = self.account_of(handle);
        let fits = |counts: &InFlight, uncounted: u64, quota: u32| {
            counts.towards(subnet).saturating_sub(uncounted) + u64::from(calls) <= times * u64::from(quota)
        };
        fits(&self.row(handle).in_flight, uncounted[0], terms.quotas.cell_calls_in_flight)
            && fits(&usage.in_flight, uncounted[1], terms.quotas.calls_in_flight)
    }

    /// Rule `quota.new-chain`. How a handler fails that has found no room, and does not wait for it.
    pub fn want_of_room(&self, handle: CellHandle, subnet: SubnetId) -> Failure {
        let (subnet, account) = (self.router.destination(subnet), self.account_of(handle));
        if account.controls.is_suspended {
            Failure::Invalid("the operator has suspended the tenant".into())
        } else if !account.can_store_for_new_chain() {
            Failure::OverQuota("the tenant's storage is full".into())
        } else if self.router.is_in_trouble(subnet) {
            Failure::Busy
        } else {
            let (quotas, own) = (account.terms.quotas, &self.row(handle).in_flight);
            Failure::OverQuota(if own.has_room(subnet, 1, quotas.cell_calls_in_flight) {
                self.tenants_calls(handle).limit_reached("tenant", subnet, quotas.calls_in_flight)
            } else {
                own.limit_reached("cell", subnet, quotas.cell_calls_in_flight)
            })
        }
    }

    /// Whether that room is refused for another reason than that other calls are using it.
    pub(crate) fn is_in_vain(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        let (subnet, account) = (self.router.destination(subnet), self.account_of(handle));
        account.controls.is_suspended
            || !account.can_store_for_new_chain()
            || calls > self.least_quota(handle)
            || self.router.is_in_trouble(subnet)
    }

    /// Rules `waiting.cells` and `waiting.callbacks`. The room of a message that holds up others.
    pub(crate) fn has_double_room_for(
        &self,
        handle: CellHandle,
        subnet: SubnetId,
        calls: u32,
        freed: u64,
    ) -> bool {
        let callbacks = self.router.waiting.parked.of_tenant(self.id(handle).tenant, subnet).callbacks;
        self.fits(handle, subnet, calls, 2, [freed, callbacks])
    }

    /// Rule `quota.waiting`. [`BlockContext::must_wait`] for a call which has that number among those that wait. Without one it
    /// has had its turn, and keeps only to the quotas themselves.
    pub(crate) fn waits_for_room(
        &self,
        handle: CellHandle,
        need: Need,
        counted: u32,
        number: Option<u64>,
    ) -> bool {
        let (subnet, account) = (self.router.destination(need.subnet), self.account_of(handle));
        let (of_cell, of_tenant) =
            (account.terms.quotas.cell_calls_in_flight, account.terms.quotas.calls_in_flight);
        if self.is_in_vain(handle, subnet, need.calls) {
            return false;
        }
        if !self.has_room_for(handle, subnet, need.calls - counted) {
            return true;
        }
        let Some(number) = number else { return false };

        let (own, all) = (&self.row(handle).in_flight, &*self.tenants_calls(handle));
        let before = |calls: &InFlight| calls.towards(subnet).saturating_sub(counted.into());
        let is_in_reserve = |calls, quota: u32, divisor| before(calls) >= u64::from(quota - quota / divisor);
        let share = account.share_of_reserve();
        // For the same reason the second half of what rule `quota.overdrawn` allows is not for the cells that have used the first.
        let has_overdrawn = || {
            all.overdraft(of_tenant) >= OVERDRAFT_QUOTAS_MAX * u64::from(of_tenant) / 2
                && own
                    .counts
                    .iter()
                    .any(|&(to, calls)| u64::from(calls) >= share && all.towards(to) > of_tenant.into())
        };
        is_in_reserve(own, of_cell, CELL_RESERVE_DIVISOR)
            || (is_in_reserve(all, of_tenant, TENANT_RESERVE_DIVISOR) && before(own) >= share)
            || has_overdrawn()
            || self.router.waiting.has_earlier(self.id(handle), (subnet, None), number)
    }

    /// Rule `quota.in-flight`. Counts a call that the cell is about to make with that return stack, whether there is room or not.
    pub fn occupy(&mut self, handle: CellHandle, subnet: SubnetId, return_stack: &ReturnStack) {
        let (subnet, tenant) = (self.router.destination(subnet), self.id(handle).tenant);
        if let Some(first) = return_stack.first_cell_outside(tenant) {
            self.note_forward(handle, first, subnet);
            return self.row_mut(handle).in_flight_for_others.add(subnet);
        }
        self.usage_mut(tenant).in_flight.add(subnet);
        self.row_mut(handle).in_flight.add(subnet);
    }

    /// The call that was made with that return stack has its answer, or was undone.
    pub fn vacate(&mut self, handle: CellHandle, subnet: SubnetId, return_stack: &ReturnStack) {
        let (to, here, tenant) = (self.router.destination(subnet), self.router.here, self.id(handle).tenant);
        let (row, first) = (self.row(handle), return_stack.first_cell_outside(tenant));
        // A call that bounced before its subnet was added has been counted towards this one.
        let awaits = |subnet| row.in_flight.towards(subnet) + row.in_flight_for_others.towards(subnet) > 0;
        let subnet = if !awaits(to) && awaits(here) { here } else { to };
        if let Some(first) = first {
            let mut is_paced =
                |subnet| self.state.get(&crate::layout::cell_pace(tenant, subnet, first)).is_some();
            let paced = if to != here && is_paced(here) && !is_paced(to) { here } else { to };
            if self.note_answer(tenant, first, paced)
                && let Some(caller) = return_stack.steps.last()
            {
                self.note_caught_up(self.id(handle), caller.cell, (subnet, Some(first.tenant)));
            }
            // Version 6 counted such a call as the tenant's own.
            if self.row(handle).in_flight_for_others.towards(subnet) > 0 {
                return self.row_mut(handle).in_flight_for_others.remove(subnet);
            }
        }
        self.usage_mut(tenant).in_flight.remove(subnet);
        let row = self.row_mut(handle);
        // Rule `realign.write-off`.
        let is_written_off = row.in_flight.towards(subnet) == 0;
        (if is_written_off { &mut row.in_flight_for_others } else { &mut row.in_flight }).remove(subnet);
    }
}
