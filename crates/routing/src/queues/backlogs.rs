//! Which cells had messages left after the last block, and which have too many (rule `gas.congested`).
//!
//! **`gas.congested`.** A cell or tenant is *congested* when its backlog is a quarter of its limit, or is
//! expected to take 3 blocks' gas (a tenant's, 6). Ingress then refuses its calls, except to a congested
//! tenant's manager and lightly loaded cells. Messages in other tenants' chains count only towards the
//! tenant's number of messages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{CellId, Height, TenantId};
use tess_state::State;

use crate::bounds::{
    ACCEPTED_GAS_MAX, ACCEPTED_GAS_MIN, ACCEPTED_GAS_WITH_BACKLOG, CELL_CONGESTED_GAS,
    CELL_CONGESTED_MESSAGES, LIGHT_GAS, LIGHT_MESSAGES, TENANT_CONGESTED_GAS, TENANT_CONGESTED_MESSAGES,
};
use crate::groups::Plan;
use crate::layout::{self, Rows, decode_row};
use crate::queues::held::Kind;
use crate::router::are_equal_but_for_defaults;
use crate::{Account, BlockContext, CellHandle, CellRow, Message, Router};

#[derive(Default)]
pub(crate) struct Backlogs {
    /// With the gas that each cell's is expected to take.
    cells: BTreeMap<CellId, u64>,
    /// The sum of that. The tenant's average message would not do: fair turns run mostly the cheap ones, and
    /// leave the costly.
    tenant_gas: BTreeMap<TenantId, u64>,
    congested: BTreeSet<CellId>,
}

impl PartialEq for Backlogs {
    fn eq(&self, Self { cells, tenant_gas, congested }: &Self) -> bool {
        (&self.cells, &self.congested) == (cells, congested)
            && are_equal_but_for_defaults(&self.tenant_gas, tenant_gas)
    }
}

impl Backlogs {
    pub(crate) fn load(state: &mut State) -> Self {
        let mut backlogs = Self::default();
        let KeyRange { mut start, end, .. } = KeyRange::under(layout::inboxes());
        while let Some(Message { to, .. }) = state.next(&start, &end).map(|(_, value)| decode_row(value)) {
            if let Some(row) = state.read(&keys::cell(to)) {
                backlogs.update(to, &row);
            }
            start = KeyRange::under(layout::inbox(to)).end;
        }
        backlogs
    }

    pub(crate) fn update(&mut self, cell: CellId, row: &CellRow) {
        // If other tenants' chains counted, those tenants could keep the cell's clients out.
        let own = row.inbox.own_load();
        let gas = own * row.gas.own();
        let before =
            if row.inbox.is_empty() { self.cells.remove(&cell) } else { self.cells.insert(cell, gas) };
        let tenant_gas = self.tenant_gas.entry(cell.tenant).or_default();
        *tenant_gas = *tenant_gas - before.unwrap_or(0) + gas;
        if own >= CELL_CONGESTED_MESSAGES || gas >= CELL_CONGESTED_GAS {
            self.congested.insert(cell);
        } else {
            self.congested.remove(&cell);
        }
    }

    /// Those of the cells that have backlogs, with the gas that each is expected to take.
    pub(crate) fn among(&self, cells: RangeInclusive<CellId>) -> impl Iterator<Item = (CellId, u64)> {
        self.cells.range(cells).map(|(cell, gas)| (*cell, *gas))
    }

    /// Moves out each group's part.
    pub(crate) fn lend(&mut self, plan: &Plan) -> Vec<Self> {
        let mut parts = Vec::from_iter((0..plan.groups).map(|_| Self::default()));
        let mut lend = |cell: &CellId, gas: u64| {
            let part = &mut parts[plan.group_of(*cell)?];
            part.cells.insert(*cell, gas);
            part.congested.extend(self.congested.take(cell));
            *part.tenant_gas.entry(cell.tenant).or_default() += gas;
            *self.tenant_gas.entry(cell.tenant).or_default() -= gas;
            Some(())
        };
        self.cells.extract_if(plan.cells(), |cell, gas| lend(cell, *gas).is_some()).for_each(drop);
        parts
    }

    pub(crate) fn join(&mut self, Self { cells, tenant_gas, congested }: Self) {
        self.cells.extend(cells);
        self.congested.extend(congested);
        tenant_gas.into_iter().for_each(|(tenant, gas)| *self.tenant_gas.entry(tenant).or_default() += gas);
    }

    /// The number of one of the cells. From height to height the choices spread evenly over them, by the golden ratio.
    pub(crate) fn drawn_at(&self, height: Height) -> Option<u32> {
        let fraction = u64::from((height.0 as u32).wrapping_mul(0x9e37_79b9));
        self.cells.keys().nth(((fraction * self.cells.len() as u64) >> 32) as usize).map(|cell| cell.number)
    }
}

impl Router {
    pub fn has_backlog(&self) -> bool {
        !self.backlogs.cells.is_empty()
            || self.released().any(|(_, kind)| kind == Kind::Step)
            || self.counters.may_have_room
    }

    /// The first of these cells of the tenant that has a backlog.
    pub(crate) fn first_backlog(&self, tenant: TenantId, numbers: RangeInclusive<u32>) -> Option<CellId> {
        let cell = |number| CellId { subnet: self.here, tenant, number };
        let (first, _) = self.backlogs.cells.range(cell(*numbers.start())..).next()?;
        (*first <= cell(*numbers.end())).then_some(*first)
    }

    /// Whether ingress should take calls only for the tenant's lightly loaded cells (rule `gas.congested`).
    pub fn is_overloaded(&self, tenant: TenantId) -> bool {
        let account = self.account(tenant).filter(|account| !account.controls.is_suspended);
        account.is_some() && self.is_congested(tenant)
    }

    /// How many of the tenant's cells have a backlog.
    pub fn cells_with_backlogs(&self, tenant: TenantId) -> usize {
        let cell = |number| CellId { subnet: self.here, tenant, number };
        self.backlogs.among(cell(0)..=cell(u32::MAX)).count()
    }

    pub fn congested_cells(&self) -> impl Iterator<Item = CellId> {
        self.backlogs.congested.iter().copied()
    }

    /// A suspended tenant counts as congested, so that its timers wait.
    pub fn is_congested(&self, tenant: TenantId) -> bool {
        let is_full =
            |it: &Account| it.controls.is_suspended || it.usage.waiting >= TENANT_CONGESTED_MESSAGES;
        self.account(tenant).is_some_and(is_full)
            || self.backlogs.tenant_gas.get(&tenant).is_some_and(|gas| *gas >= TENANT_CONGESTED_GAS)
    }
}

impl BlockContext {
    /// The first of these cells of the tenant that earlier blocks left with work: a backlog, or what was held or waited.
    pub fn first_with_work(&self, tenant: TenantId, numbers: RangeInclusive<u32>) -> Option<CellId> {
        let cell = |number| CellId { subnet: self.router.here, tenant, number };
        let due =
            self.queues.due.range(cell(*numbers.start())..).next().filter(|it| **it <= cell(*numbers.end()));
        due.copied().into_iter().chain(self.router.first_backlog(tenant, numbers)).min()
    }

    /// Rule `calls.share`. How much expected gas of each tenant's calls this block accepts. Chains under way come first.
    pub(crate) fn call_budgets(&self) -> impl Fn(TenantId) -> u64 + use<> {
        let (backlogs, mut delivered) = (self.router.backlogs.tenant_gas.clone(), BTreeMap::<_, u64>::new());
        for cell in self.cells.handles().map(|handle| &self.cells[handle]) {
            let counted = self.router.backlogs.cells.get(&cell.id).copied().unwrap_or(0);
            *delivered.entry(cell.id.tenant).or_default() +=
                (cell.row.inbox.own_load() * cell.row.gas.own()).saturating_sub(counted);
        }
        // Rule `gas.long-rounds`. A larger block leaves no larger backlog, since the next may be of the usual size.
        let most = ACCEPTED_GAS_MAX + (self.gas_limit - BLOCK_GAS_MAX);
        let [with_backlog, least] =
            [ACCEPTED_GAS_WITH_BACKLOG, ACCEPTED_GAS_MIN].map(|gas| gas * self.gas_limit / BLOCK_GAS_MAX);
        move |tenant| {
            let [backlog, delivered] =
                [&backlogs, &delivered].map(|gas| gas.get(&tenant).copied().unwrap_or(0));
            most.saturating_sub(backlog).max(with_backlog).saturating_sub(delivered).max(least)
        }
    }

    /// Rule `gas.congested`. Whether the cell has so little part in its tenant's load that it takes calls whatever that is.
    pub fn is_light(&self, handle: CellHandle) -> bool {
        let row = self.row(handle);
        row.inbox.own_len() < LIGHT_MESSAGES && row.inbox.own_len() * row.gas.own() < LIGHT_GAS
    }

    /// Rule `gas.congested`. Of the cells that this block has opened, those whose calls the next would turn away, or should.
    pub(crate) fn refusing_cells(&self) -> Vec<CellId> {
        let loaded =
            self.cells.handles().filter(|handle| !self.is_light(*handle)).map(|handle| self.id(handle));
        let in_groups =
            self.cells.loaded_in_groups.iter().copied().filter(|cell| self.cells.find(*cell).is_none());
        loaded
            .chain(in_groups)
            .filter(|cell| !cell.is_manager() && self.router.is_overloaded(cell.tenant))
            .collect()
    }
}
