//! Messages that may not run now, and must not fail (rule `quota.held`).
//!
//! A chain whose later step fails keeps what its earlier steps did, such as taking a buyer's money. So while a tenant
//! cannot run its later steps or its timers, they are moved from its inboxes to queues of their own. Each cell takes
//! from those before its inbox, so they keep their order, and they hold up nothing that can be run or refused meanwhile.
//!
//! **`quota.held`.** No quota or suspension fails an answer, or a call that follows one. While a tenant's
//! overdraft or grace (`gas.operator`) is spent, answers to its cells and calls from them are *held*,
//! unanswered and outside `seq`. Later they run before the inbox. Meanwhile clients' calls overtake them, so
//! that a full tenant can make room, and other tenants' calls fail.

use std::collections::BTreeSet;

use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, TenantId, Time};
use tess_state::State;

use crate::bounds::{HELD_CELLS_WOKEN_MAX, LOOKUP_GAS};
use crate::layout::{self, Rows, numbered};
use crate::queues::waiting::Source;
use crate::{Account, BlockContext, Body, CellHandle, Message, Router};

/// Each cell has one queue of each kind, since a suspended tenant may still have gas for steps while its timers wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// An answer, a call from a cell of the same tenant, or any call that must follow a deferred answer.
    Step,
    /// This and the next are deferred (rule `timers.defer`).
    Timer,
    /// A manager's answer that nobody awaits, which a version before 14 deferred. Any held step releases these.
    Callback,
}

fn is_step(message: &Message) -> bool {
    match message.body {
        Body::Answer { .. } => true,
        Body::Call { from, .. } => from.tenant == message.to.tenant,
        Body::Timer { .. } | Body::Client(_) => false,
    }
}

impl Kind {
    pub(crate) const ALL: [Self; 3] = [Self::Step, Self::Timer, Self::Callback];

    fn may_run(self, account: &Account) -> bool {
        match self {
            Self::Step => !account.runs_nothing() && !account.has_spent_storage_overdraft(),
            Self::Timer => !account.controls.is_suspended,
            Self::Callback => Self::Step.may_run(account) && Self::Timer.may_run(account),
        }
    }

    fn of_tenant(self, tenant: TenantId) -> Vec<u8> {
        layout::held(tenant, self as u8)
    }

    fn of_cell(self, cell: CellId) -> Vec<u8> {
        numbered(self.of_tenant(cell.tenant), cell.number.into())
    }
}

/// Which tenants have held messages, and of which kinds.
#[derive(Default, PartialEq)]
pub(crate) struct Held(BTreeSet<(TenantId, Kind)>);

impl Held {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A group only adds to this, since it is lent no cell that has held messages.
    pub(crate) fn join(&mut self, of_group: Self) {
        self.0.extend(of_group.0);
    }

    pub(crate) fn load(state: &mut State, tenants: impl Iterator<Item = TenantId>) -> Self {
        let queues = tenants.flat_map(|tenant| Kind::ALL.map(|kind| (tenant, kind)));
        Self(queues.filter(|(tenant, kind)| has_rows(state, kind.of_tenant(*tenant))).collect())
    }
}

fn has_rows(state: &mut State, prefix: Vec<u8>) -> bool {
    let range = KeyRange::under(prefix);
    state.next(&range.start, &range.end).is_some()
}

impl Router {
    /// The tenants that have held messages which may run now, with the kinds of those.
    pub(crate) fn released(&self) -> impl Iterator<Item = (TenantId, Kind)> {
        self.held.0.iter().copied().filter(|(tenant, kind)| self.is_released(*tenant, *kind))
    }

    /// Rule `quota.release`. The tenants whose held steps may not run, with the block time at which each is next given more.
    pub fn renewals(&self) -> impl Iterator<Item = (TenantId, Time)> {
        let tenants = self.held.0.iter().filter(|(_, kind)| *kind == Kind::Step);
        tenants.filter_map(|(tenant, kind)| {
            let account = self.account(*tenant).filter(|account| !kind.may_run(account))?;
            Some((*tenant, account.next_renewal()))
        })
    }

    fn is_released(&self, tenant: TenantId, kind: Kind) -> bool {
        self.held.0.contains(&(tenant, kind)) && self.account(tenant).is_some_and(|it| kind.may_run(it))
    }
}

impl BlockContext {
    /// Holds a message that has just been taken, if it must wait. Returns whether it has.
    pub fn hold(&mut self, handle: CellHandle, message: &Message) -> bool {
        if !is_step(message) || Kind::Step.may_run(self.account(message.to.tenant)) || self.may_drain(handle)
        {
            return self.defer_behind(handle, message);
        }
        self.hold_step(message);
        true
    }

    /// Holds the message that was last taken.
    pub(crate) fn hold_step(&mut self, message: &Message) {
        let ticket = self.ticket_of_taken();
        self.push_held(Kind::Step, ticket, message);
    }

    pub(crate) fn push_held(&mut self, kind: Kind, ticket: u64, message: &Message) {
        let bytes = self.state.write(&numbered(kind.of_cell(message.to), ticket), message);
        self.charge_row(message.to.tenant, bytes);
        self.router.held.0.insert((message.to.tenant, kind));
    }

    /// Whether the cell has held steps that are older than the message which was last taken.
    pub fn holds_steps(&mut self, handle: CellHandle) -> bool {
        self.holds(self.id(handle), Kind::Step) && self.ticket_in(Kind::Step).is_none()
    }

    pub(crate) fn holds(&mut self, cell: CellId, kind: Kind) -> bool {
        self.router.held.0.contains(&(cell.tenant, kind)) && has_rows(&mut self.state, kind.of_cell(cell))
    }

    /// Gives a turn to cells whose held messages may run again. Any other cell that gets a turn takes its own first.
    pub fn wake_held(&mut self) {
        let now = self.time();
        for (tenant, _) in Vec::from_iter(self.router.renewals().filter(|(_, at)| *at <= now)) {
            self.account(tenant).renew(now);
            self.queues.renewed.push(tenant);
        }
        for (tenant, _) in Vec::from_iter(self.router.renewals()) {
            self.wake_draining(tenant);
        }
        for (tenant, kind) in Vec::from_iter(self.router.released()) {
            if kind != Kind::Step {
                self.wake_deferred(tenant, kind);
                continue;
            }
            let mut from = 0;
            for _ in 0..HELD_CELLS_WOKEN_MAX {
                let Some(cell) = self.first_holding(tenant, kind, from) else { break };
                from = u64::from(cell.number) + 1;
                self.charge(tenant, LOOKUP_GAS);
                self.open_cell(cell).into_iter().for_each(|handle| self.wake_as_backlog(handle));
            }
        }
    }

    /// The tenant's first cell, from that number on, that has held messages of that kind.
    fn first_holding(&mut self, tenant: TenantId, kind: Kind, from: u64) -> Option<CellId> {
        let prefix = kind.of_tenant(tenant);
        let end = KeyRange::under(prefix.clone()).end;
        let (key, _) = self.state.next(&numbered(prefix.clone(), from), &end)?;
        let number = layout::number_of(&key[..prefix.len() + size_of::<u64>()]) as u32;
        Some(CellId { subnet: self.router.here, tenant, number })
    }

    /// The numbers of the tenant's cells that have held messages, unless they are more than a block looks at.
    pub(crate) fn holding_cells(&mut self, tenant: TenantId) -> Option<Vec<u32>> {
        let mut numbers = Vec::new();
        for kind in Kind::ALL {
            let mut from = 0;
            while numbers.len() < HELD_CELLS_WOKEN_MAX
                && self.router.held.0.contains(&(tenant, kind))
                && let Some(cell) = self.first_holding(tenant, kind, from)
            {
                from = u64::from(cell.number) + 1;
                numbers.push(cell.number);
                self.charge(tenant, LOOKUP_GAS);
            }
        }
        (numbers.len() < HELD_CELLS_WOKEN_MAX).then_some(numbers)
    }

    /// As [`BlockContext::first_holding`], going round from the cell after `last`.
    pub(crate) fn next_holding(&mut self, tenant: TenantId, kind: Kind, last: u32) -> Option<CellId> {
        [u64::from(last) + 1, 0].into_iter().find_map(|from| self.first_holding(tenant, kind, from))
    }

    /// Rule `quota.release`. The next cell that is to have the first use of its tenant's renewal. The cells that have held steps take
    /// turns at that, since one step can use a renewal up, and a chain that never ends would otherwise have them all.
    pub fn next_renewed(&mut self) -> Option<CellId> {
        while let Some(tenant) = self.queues.renewed.pop() {
            if self.router.is_released(tenant, Kind::Step) && !self.is_in_debt(tenant) {
                let last = self.usage_mut(tenant).last_renewed;
                let cell = self.next_holding(tenant, Kind::Step, last)?;
                self.usage_mut(tenant).last_renewed = cell.number;
                return Some(cell);
            }
        }
        None
    }

    /// Which of the cell's queues has a message that may run now.
    pub(crate) fn released_kind(&mut self, handle: CellHandle) -> Option<Kind> {
        let cell = self.id(handle);
        let kind = Kind::ALL.into_iter().find(|kind| {
            (self.router.is_released(cell.tenant, *kind) || *kind == Kind::Step && self.may_drain(handle))
                && self.holds(cell, *kind)
                && (*kind == Kind::Step || !self.is_blocked(handle, *kind))
        })?;
        // Rule `messages.order`. A cell's deferred answers are older than its held steps, which cannot wait for room.
        Some(if kind == Kind::Step && self.holds(cell, Kind::Callback) { Kind::Callback } else { kind })
    }

    pub(crate) fn take_released(&mut self, handle: CellHandle) -> Option<Message> {
        let (kind, cell) = (self.released_kind(handle)?, self.id(handle));
        let (key, message) = self.state.first(kind.of_cell(cell))?;
        self.queues.running.source = Source::Held { kind, ticket: layout::number_of(&key) };
        self.state.delete(&key);
        self.charge_row(cell.tenant, 0);
        if kind != Kind::Step {
            self.resume(handle, kind, &message);
        }
        if !has_rows(&mut self.state, kind.of_tenant(cell.tenant)) {
            self.router.held.0.remove(&(cell.tenant, kind));
            self.state.delete(&layout::sweep(cell.tenant, kind as u8));
        }
        Some(message)
    }
}
