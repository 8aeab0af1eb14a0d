//! Room for new chains of calls. No later step of a chain ever needs it.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tess_protocol::{CellId, Failure, SubnetId, TenantId};

use crate::bounds::{
    CELL_RESERVE_DIVISOR, LATE_SEND_QUOTAS_MAX, LATE_SENDS_MIN, OVERDRAFT_QUOTAS_MAX, PARKED_PLACES_MAX,
    TENANT_RESERVE_DIVISOR,
};
use crate::{Account, BlockContext, CellHandle, Need, ReturnStack};

/// How many calls to each subnet await their answer. In order of subnet, and without zeros.
/// Most cells await answers from one subnet at a time, and that takes no allocation.
#[derive(Clone, Debug, Default)]
pub(crate) struct InFlight(SmallVec<[(SubnetId, u32); 2]>);

impl BorshSerialize for InFlight {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for InFlight {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let counts =
            (0..u32::deserialize_reader(reader)?).map(|_| BorshDeserialize::deserialize_reader(reader));
        counts.collect::<io::Result<_>>().map(Self)
    }
}

impl InFlight {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The most towards any one subnet.
    pub(crate) fn most(&self) -> u32 {
        self.0.iter().map(|(_, count)| *count).max().unwrap_or(0)
    }

    pub(crate) fn total(&self) -> u64 {
        self.overdraft(0)
    }

    pub(crate) fn towards(&self, subnet: SubnetId) -> u64 {
        self.find(subnet).map_or(0, |index| self.0[index].1.into())
    }

    /// Rules `quota.new-chain` and `quota.overdrawn`.
    fn has_room(&self, subnet: SubnetId, calls: u32, quota: u32) -> bool {
        self.towards(subnet) + u64::from(calls) <= quota.into() && !self.is_overdrawn(quota)
    }

    fn is_overdrawn(&self, quota: u32) -> bool {
        self.overdraft(quota) >= OVERDRAFT_QUOTAS_MAX * u64::from(quota)
    }

    fn overdraft(&self, quota: u32) -> u64 {
        self.0.iter().map(|(_, count)| u64::from(count.saturating_sub(quota))).sum()
    }

    /// Which limit leaves no room for one more call, in words that are certified.
    fn limit_reached(&self, holder: &str, subnet: SubnetId, quota: u32) -> Option<String> {
        if self.has_room(subnet, 1, quota) {
            None
        } else if self.towards(subnet) >= quota.into() {
            Some(format!("the {holder} has used its quota of {quota} calls in flight to subnet {subnet}"))
        } else {
            Some(format!("the {holder} has overdrawn its quota of calls in flight to other subnets"))
        }
    }

    fn add(&mut self, subnet: SubnetId) {
        match self.find(subnet) {
            Ok(index) => self.0[index].1 = self.0[index].1.saturating_add(1),
            Err(index) => self.0.insert(index, (subnet, 1)),
        }
    }

    fn remove(&mut self, subnet: SubnetId) {
        match self.find(subnet) {
            Ok(index) if self.0[index].1 > 1 => self.0[index].1 -= 1,
            Ok(index) => _ = self.0.remove(index),
            Err(_) => {}
        }
    }

    /// Adds what a group has changed of the counts, which were `before`.
    pub(crate) fn join(&mut self, before: &Self, of_group: &Self) {
        let subnets =
            BTreeSet::from_iter([&*self, before, of_group].into_iter().flat_map(|it| &it.0).map(|it| it.0));
        let count =
            |subnet| (self.towards(subnet) + of_group.towards(subnet)).saturating_sub(before.towards(subnet));
        let counts = subnets.into_iter().map(|subnet| (subnet, count(subnet).try_into().unwrap_or(u32::MAX)));
        self.0 = counts.filter(|(_, count)| *count > 0).collect();
    }

    fn find(&self, subnet: SubnetId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&subnet, |(subnet, _)| *subnet)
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

impl Account {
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
        let (subnet, account) = (self.router.destination(subnet), self.account_of(handle));
        !account.controls.is_suspended
            && account.can_store_for_new_chain()
            && self.is_within_quotas(handle, subnet, calls)
    }

    /// Rule `quota.late-sends`. Whether a later step of the cell's may make one more call for which there is no room.
    pub fn can_overdraw_calls(&self, handle: CellHandle) -> bool {
        // A callback's earlier calls may be parked on another subnet, where this one cannot count them.
        let uncounted = if self.is_in_free_turn() { PARKED_PLACES_MAX } else { self.parked_places(handle) };
        self.is_within_part_of_overdraft(handle, 1, uncounted)
    }

    /// The same for a message that has waited. The other half is left to the later steps, which cannot wait.
    pub(crate) fn is_within_half_the_overdraft(&self, handle: CellHandle) -> bool {
        self.is_within_part_of_overdraft(handle, 2, self.parked_places(handle))
    }

    fn parked_places(&self, handle: CellHandle) -> u64 {
        self.router.waiting.parked.total(self.id(handle).tenant).min(PARKED_PLACES_MAX)
    }

    pub(crate) fn is_within_part_of_overdraft(
        &self,
        handle: CellHandle,
        divisor: u64,
        uncounted: u64,
    ) -> bool {
        let Account { terms, usage, .. } = self.account_of(handle);
        let quota = terms.quotas.calls_in_flight;
        usage.in_flight.overdraft(quota)
            < (LATE_SEND_QUOTAS_MAX * u64::from(quota) + LATE_SENDS_MIN) / divisor + uncounted
    }

    /// The cell's overdraft of calls in flight, or its tenant's if that is larger.
    pub(crate) fn overdraft(&self, handle: CellHandle) -> u64 {
        let Account { terms, usage, .. } = self.account_of(handle);
        let of_cell = self.row(handle).in_flight.overdraft(terms.quotas.cell_calls_in_flight);
        of_cell.max(usage.in_flight.overdraft(terms.quotas.calls_in_flight))
    }

    fn is_within_quotas(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        let Account { terms, usage, .. } = self.account_of(handle);
        self.row(handle).in_flight.has_room(subnet, calls, terms.quotas.cell_calls_in_flight)
            && (usage.in_flight.has_room(subnet, calls, terms.quotas.calls_in_flight)
                || self.has_share_beside_callbacks(handle, subnet, calls))
    }

    /// Rule `waiting.parked`. Other cells' callbacks may hold their places for a whole outage, and must not take this one's share.
    fn has_share_beside_callbacks(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        let (cell, account, parked) = (self.id(handle), self.account_of(handle), &self.router.waiting.parked);
        let (all, quota) = (&account.usage.in_flight, account.terms.quotas.calls_in_flight);
        let of_others =
            parked.of_tenant(cell.tenant, subnet).callbacks - parked.of_cell(cell, subnet).callbacks;
        let lent = of_others.min((quota / TENANT_RESERVE_DIVISOR).max(1).into());
        all.towards(subnet) + u64::from(calls) <= u64::from(quota) + lent
            && self.row(handle).in_flight.towards(subnet) + u64::from(calls) <= account.share_of_reserve()
            && !all.is_overdrawn(quota)
            && self.router.is_any_in_trouble()
    }

    /// Rule `waiting.parked`. Whether there would be room, but for the places that waiting messages hold.
    pub(crate) fn has_room_but_for_parked(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        let (cell, Account { terms, usage, .. }) = (self.id(handle), self.account_of(handle));
        let (parked, quotas) = (&self.router.waiting.parked, terms.quotas);
        let fits = |counts: &InFlight, parked: u64, quota: u32| {
            counts.towards(subnet).saturating_sub(parked) + u64::from(calls) <= quota.into()
        };
        fits(&self.row(handle).in_flight, parked.of_cell(cell, subnet).all, quotas.cell_calls_in_flight)
            && fits(&usage.in_flight, parked.of_tenant(cell.tenant, subnet).all, quotas.calls_in_flight)
            && self.is_within_half_the_overdraft(handle)
            && !self.is_in_vain(handle, subnet, calls)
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
            let quotas = account.terms.quotas;
            let of_cell =
                self.row(handle).in_flight.limit_reached("cell", subnet, quotas.cell_calls_in_flight);
            let of_tenant =
                || account.usage.in_flight.limit_reached("tenant", subnet, quotas.calls_in_flight);
            Failure::OverQuota(of_cell.or_else(of_tenant).unwrap_or_default())
        }
    }

    /// Whether that room is refused for another reason than that other calls are using it.
    pub(crate) fn is_in_vain(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        let (subnet, account) = (self.router.destination(subnet), self.account_of(handle));
        account.controls.is_suspended
            || !account.can_store_for_new_chain()
            || calls > account.terms.quotas.cell_calls_in_flight.min(account.terms.quotas.calls_in_flight)
            || self.router.is_in_trouble(subnet)
    }

    /// Rules `waiting.cells` and `waiting.callbacks`. The room of a message that holds up others.
    pub(crate) fn has_double_room_for(&self, handle: CellHandle, subnet: SubnetId, calls: u32) -> bool {
        let (subnet, Account { terms, usage, .. }) =
            (self.router.destination(subnet), self.account_of(handle));
        let fits =
            |counts: &InFlight, quota: u32| counts.towards(subnet) + u64::from(calls) <= 2 * u64::from(quota);
        fits(&self.row(handle).in_flight, terms.quotas.cell_calls_in_flight)
            && fits(&usage.in_flight, terms.quotas.calls_in_flight)
    }

    /// Rule `quota.waiting`. [`BlockContext::must_wait`] for a call which has that number among those that wait. Without one it is a
    /// cell's, or has had its turn, and keeps only to the quotas themselves.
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
        if !self.is_within_quotas(handle, subnet, need.calls - counted) {
            return true;
        }
        let Some(number) = number else { return false };

        let (own, all) = (&self.row(handle).in_flight, &account.usage.in_flight);
        let before = |calls: &InFlight| calls.towards(subnet).saturating_sub(counted.into());
        let is_in_reserve = |calls, quota: u32, divisor| before(calls) >= u64::from(quota - quota / divisor);
        let share = account.share_of_reserve();
        // For the same reason the second half of what rule `quota.overdrawn` allows is not for the cells that have used the first.
        let has_overdrawn = || {
            all.overdraft(of_tenant) >= OVERDRAFT_QUOTAS_MAX * u64::from(of_tenant) / 2
                && own
                    .0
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
        let counts = if first.is_some() { &row.in_flight_for_others } else { &row.in_flight };
        let subnet = if counts.towards(to) == 0 && counts.towards(here) > 0 { here } else { to };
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
        self.row_mut(handle).in_flight.remove(subnet);
    }
}
