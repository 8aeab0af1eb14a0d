//! Shares a block's gas between tenants, and each tenant's part between its cells.
//!
//! **`gas.block`.** A block has the gas that its maker asked for, up to the limit. A message may start while
//! any is left, and runs to its own limit. Routing is paid first, but takes at most half. With no gas, a
//! block only routes.
//!
//! **`gas.fair`.** The tenant with the least *utilization* goes next. That is its gas of about the last
//! second of running time, divided by its assured gas for that time. It is assured `assured_gas` for each
//! eighth of a second, or for each block if those are slower. Within the tenant:
//!
//! 1. Each cell with a backlog, or with messages that are no longer held or waiting, has a turn, from where
//!    the last block stopped. So runnable work has a turn within one such round. A block looks at 1,024 cells
//!    for waiting calls, and the next block goes on from the first that got no turn.
//! 2. Then come the cells that have had under a turn's gas (250,000) in this block. They go in passes, each
//!    in the order in which the block first met them.
//! 3. After those, the cell that has had least goes next.
//!
//! **`backlogs.drain`.** In full blocks, new calls to idle cells would always overtake a busy cell's. So if a
//! tenant began the block with a backlog, its cells that have had a whole turn go next whenever the turns
//! that left work behind have had under half of its gas.
//!
//! **`gas.end-early`.** Once some tenant has run all that it had, its replies wait only for the block to end.
//! From then on a tenant is passed over if it has been using more than it is assured, or has used its
//! `assured_gas` in this block. A tenant alone has the whole block.
//!
//! **`groups.turn`.** If a tenant has two groups or more, its first turn in a block is *wide*. Its manager
//! runs first. Then its groups get seven eighths of its part of the remaining gas. That part follows
//! `assured_gas` among the tenants with work, and under `gas.end-early` is at most its `assured_gas`. No
//! groups are made for under 800,000.
//!
//! The last eighth always goes to ordinary turns, so the round of `gas.fair` goes on. Each group accepts its
//! own calls, with its own budget and shares (`calls.share`).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{CellId, TenantId};
use tess_routing::{BlockContext, CellHandle, TenantCalls};

use crate::runner::Runner;
use crate::waves::Waves;

/// A cell's turn ends with the message that takes it past this.
const TURN_GAS: u64 = 250_000;

/// Rule `groups.turn`. Groups leave this part of their tenant's gas for what must run serially.
const SERIAL_GAS_DIVISOR: u64 = 8;

/// Runs messages until there are none left, or no gas, or no room for replies. `wide` is what [`BlockContext::take_calls`] left.
pub(crate) fn spend(runner: &mut Runner, waves: &mut Waves, wide: Vec<TenantCalls>, gas: u64) {
    // Rule `gas.block`. Routing has been paid first, but a flood of calls must not keep the cells from running them.
    let gas_max = gas.max(runner.ctx().gas_used() + gas.div_ceil(2));
    if gas > 0 {
        serve_operator(runner, gas_max);
        serve_debtors(runner, gas_max);
        while runner.ctx().gas_used() < gas_max
            && let Some(cell) = runner.ctx().next_renewed()
        {
            serve_first(runner, cell, gas_max);
        }
    }
    let mut scheduler = Scheduler::with_backlogs(runner.ctx());
    wide.into_iter().for_each(|calls| scheduler.await_wide_turn(runner.ctx(), calls));
    while let Some(calls) = scheduler.run(runner, gas_max) {
        scheduler.give_wide_turn(runner, waves, calls, gas_max);
    }
    for calls in scheduler.queues.into_values().filter_map(|queue| queue.wide) {
        runner.ctx().accept_calls(&calls);
    }
}

/// Rule `gas.operator`. The operator's manager runs before all else, so that no load can keep the operator from ending it.
fn serve_operator(runner: &mut Runner, gas_max: u64) {
    let manager = CellId::manager(runner.ctx().router().here(), TenantId::OPERATOR);
    let Some(handle) = runner.ctx().open_cell(manager) else { return };
    while runner.ctx().gas_used() < gas_max
        && let Some(message) = runner.ctx().take(handle)
    {
        runner.run(handle, message);
    }
}

/// Rule `gas.debt`. Once a debt is paid, its tenant's manager has the first turn. In the round-robin pass, it could wait for
/// a debt of each cell's.
fn serve_debtors(runner: &mut Runner, gas_max: u64) {
    for tenant in runner.ctx().take_paid_debts() {
        let manager = CellId::manager(runner.ctx().router().here(), tenant);
        serve_first(runner, manager, gas_max);
    }
}

/// Gives the cell a turn before the scheduler gives any.
fn serve_first(runner: &mut Runner, cell: CellId, gas_max: u64) {
    let Some(handle) = runner.ctx().open_cell(cell) else { return };
    let turn_end = gas_max.min(runner.ctx().gas_used() + TURN_GAS);
    while runner.ctx().gas_used() < turn_end
        && let Some(message) = runner.ctx().take(handle)
    {
        runner.run(handle, message);
    }
}

#[derive(Default)]
pub(crate) struct Scheduler<'a> {
    queues: BTreeMap<TenantId, RunQueue<'a>>,
    /// The tenants with work, least utilized first (rule `gas.fair`).
    ready: BinaryHeap<Reverse<(u64, TenantId)>>,
    /// Some tenant has run all that it had, so its replies are only waiting for the block to end.
    someone_is_waiting: bool,
    /// Breaks ties between cells: first come, first served.
    arrivals: u64,
    /// If the turn that is under way is one of a round-robin pass, the gas that the block had used before it.
    gas_before_cursor_turn: Option<u64>,
}

/// One tenant's cells that have work. Each is either ahead in the round-robin pass, or listed, or running.
#[derive(Default)]
struct RunQueue<'a> {
    /// Its calls, if its first turn is to be for all its cells at once (rule `groups.turn`).
    wide: Option<TenantCalls<'a>>,
    cursor: RoundRobinCursor,
    /// Those that have had less than a turn's gas in this block, as most have.
    fresh: VecDeque<CellHandle>,
    /// How many of those are in order. The rest wait for them, and are then sorted in turn.
    sorted: usize,
    /// The others, by the gas that they have had in this block.
    cells: BinaryHeap<Reverse<(u64, u64, CellHandle)>>,
    has_had_a_turn: bool,
    /// Rule `backlogs.drain`. Counted only if the block began with a backlog.
    turns: Option<TurnGas>,
}

/// The gas of the turns that left their cell with work, and of those that did not.
#[derive(Default)]
struct TurnGas {
    long_queues: u64,
    short_queues: u64,
}

impl RunQueue<'_> {
    /// The listed cells, roughly in the order of their turns. A heap keeps its least entries near its start.
    fn upcoming(&self) -> impl Iterator<Item = CellHandle> {
        self.fresh.iter().copied().chain(self.cells.as_slice().iter().map(|Reverse((_, _, handle))| *handle))
    }

    /// Handles are mostly in the order of their cells, so each cell's rows then lie near the last one's.
    fn pop_fresh(&mut self) -> Option<CellHandle> {
        if self.sorted == 0 {
            self.fresh.make_contiguous().sort_unstable();
            self.sorted = self.fresh.len();
        }
        self.sorted = self.sorted.saturating_sub(1);
        self.fresh.pop_front()
    }

    fn is_empty(&self) -> bool {
        self.wide.is_none() && self.cursor.next.is_none() && self.fresh.is_empty() && self.cells.is_empty()
    }
}

impl<'a> Scheduler<'a> {
    pub(crate) fn with_backlogs(ctx: &mut BlockContext) -> Self {
        let mut scheduler = Self::default();
        let accounts = ctx.router().accounts();
        let cursors =
            accounts.map(|(id, account)| RoundRobinCursor::after(ctx, id, account.usage.last_served));
        let cursors: Vec<_> = cursors.filter_map(|cursor| Some((cursor.next?.tenant, cursor))).collect();
        for (tenant, cursor) in cursors {
            scheduler
                .queues
                .insert(tenant, RunQueue { cursor, turns: Some(TurnGas::default()), ..RunQueue::default() });
            scheduler.ready.push(Reverse((ctx.account(tenant).utilization(), tenant)));
        }
        scheduler
    }

    /// Gives turns until the context has used `gas_max`, or none can be given. It stops early for a wide turn, and returns its calls.
    pub(crate) fn run(&mut self, runner: &mut Runner, gas_max: u64) -> Option<TenantCalls<'a>> {
        runner.ctx().deliver_sent();
        self.list_woken(runner.ctx(), None);
        while runner.ctx().gas_used() < gas_max && runner.ctx().has_room_for_replies() {
            let tenant = self.next_tenant(runner.ctx())?;
            if let Some(calls) = self.queues.get_mut(&tenant)?.wide.take() {
                return Some(calls);
            }
            self.give_turn(runner, tenant, gas_max)?;
            self.requeue(runner.ctx(), tenant);
        }
        None
    }

    /// Runs the tenant's next cell, if it has one.
    fn give_turn(&mut self, runner: &mut Runner, tenant: TenantId, gas_max: u64) -> Option<()> {
        let handle = self.next_cell(runner.ctx(), tenant)?;
        if !runner.ctx().is_prefetched(handle) {
            runner.host().prefetch(std::iter::once(handle).chain(self.queues[&tenant].upcoming()));
        }
        let gas_before = runner.ctx().gas_used();
        let turn_end = gas_max.min(gas_before + TURN_GAS);
        while runner.ctx().gas_used() < turn_end
            && let Some(message) = runner.ctx().take(handle)
        {
            runner.run(handle, message);
            if runner.ctx().gas_used() < gas_max
                && let Some((handle, message)) = runner.ctx().pass_room_on()
            {
                runner.run(handle, message);
            }
        }
        self.end_turn(runner.ctx(), handle, gas_before);
        Some(())
    }

    /// Whether [`Scheduler::run`] has left cells that want a turn.
    pub(crate) fn has_work(&self) -> bool {
        !self.ready.is_empty()
    }

    fn await_wide_turn(&mut self, ctx: &mut BlockContext, calls: TenantCalls<'a>) {
        let (tenant, queue) = (calls.tenant, self.queues.entry(calls.tenant).or_default());
        if queue.is_empty() {
            self.ready.push(Reverse((ctx.account(tenant).utilization(), tenant)));
        }
        queue.wide = Some(calls);
    }

    /// Rule `groups.turn`. The tenant's part of the gas that is left, beside the others that have work.
    fn part_of(&self, ctx: &BlockContext, tenant: TenantId, gas_max: u64) -> u64 {
        let assured = |tenant| {
            ctx.router().account(tenant).map_or(1, |it| it.terms.quotas.assured_gas.clamp(1, BLOCK_GAS_MAX))
        };
        let of_others: u64 = self.ready.iter().map(|Reverse((_, other))| assured(*other)).sum();
        let part =
            (gas_max.saturating_sub(ctx.gas_used()) * assured(tenant)).div_ceil(assured(tenant) + of_others);
        if self.someone_is_waiting { part.min(assured(tenant)) } else { part }
    }

    /// Rule `groups.turn`.
    fn give_wide_turn(&mut self, runner: &mut Runner, waves: &mut Waves, calls: TenantCalls, gas_max: u64) {
        let tenant = calls.tenant;
        // It is in no group, and would otherwise wait for all the backlogs that they leave.
        let manager = CellId::manager(runner.ctx().router().here(), tenant);
        serve_first(runner, manager, gas_max);
        let gas = self.part_of(runner.ctx(), tenant, gas_max);
        let serial_gas = gas.div_ceil(SERIAL_GAS_DIVISOR);
        waves.run(runner, calls, gas - serial_gas);

        // What the groups have not run is now among the backlogs.
        let (queue, ctx) = (self.queues.entry(tenant).or_default(), runner.ctx());
        let last = ctx.usage_mut(tenant).last_served;
        queue.cursor = RoundRobinCursor::after(ctx, tenant, last);
        queue.fresh.retain(|handle| ctx.is_open(*handle));
        queue.sorted = 0;
        queue.cells.retain(|Reverse((.., handle))| ctx.is_open(*handle));
        self.list_woken(ctx, Some(tenant));
        // A group's last message may have used up the block, or the tenant's part of it, and could do so in every block.
        let end = ctx.gas_used() + serial_gas;
        while runner.ctx().gas_used() < end
            && runner.ctx().has_room_for_replies()
            && !runner.ctx().is_in_debt(tenant)
            && self.give_turn(runner, tenant, end).is_some()
        {}
        self.requeue(runner.ctx(), tenant);
    }

    fn next_tenant(&mut self, ctx: &mut BlockContext) -> Option<TenantId> {
        loop {
            let Reverse((_, tenant)) = self.ready.pop()?;
            if ctx.is_in_debt(tenant) {
                continue;
            }
            // Rule `gas.end-early`. What routing charged it must not by itself cost a tenant its turn.
            // One whose messages are only being refused is not held back, since others may be waiting for that.
            let (queue, account) = (self.queues.get(&tenant)?, ctx.account(tenant));
            let is_owed_a_turn = (!queue.has_had_a_turn && account.began_rested) || account.runs_nothing();
            if !self.someone_is_waiting || !account.is_over_assurance() || is_owed_a_turn {
                return Some(tenant);
            }
        }
    }

    fn next_cell(&mut self, ctx: &mut BlockContext, tenant: TenantId) -> Option<CellHandle> {
        let queue = self.queues.get_mut(&tenant)?;
        queue.has_had_a_turn = true;
        let Some(cell) = queue.cursor.advance(ctx) else {
            let is_due = queue.turns.as_ref().is_some_and(|it| it.long_queues < it.short_queues);
            let served = if is_due || queue.fresh.is_empty() { queue.cells.pop() } else { None };
            return served.map(|Reverse((_, _, handle))| handle).or_else(|| queue.pop_fresh());
        };
        self.gas_before_cursor_turn = Some(ctx.gas_used());
        ctx.open_cell(cell)
    }

    fn end_turn(&mut self, ctx: &mut BlockContext, handle: CellHandle, gas_before: u64) {
        let CellId { tenant, number, .. } = ctx.id(handle);
        // A cell whose room was taken by those ahead of it has run nothing, and is ahead of them in the next round-robin pass.
        if self.gas_before_cursor_turn.take().is_some_and(|gas| gas < ctx.gas_used()) {
            ctx.usage_mut(tenant).last_served = number;
        }
        // The cells that those messages wake would go behind the sorted ones in any case.
        if ctx.has_batch_to_deliver() || self.queues.get(&tenant).is_none_or(|queue| queue.sorted == 0) {
            ctx.deliver_sent();
        }
        self.list_woken(ctx, Some(tenant));
        let has_work = ctx.end_turn(handle);
        if let Some(turns) = self.queues.get_mut(&tenant).and_then(|queue| queue.turns.as_mut()) {
            *(if has_work { &mut turns.long_queues } else { &mut turns.short_queues }) +=
                ctx.gas_used() - gas_before;
        }
        if has_work {
            self.list(ctx, handle);
        }
    }

    /// Call it after each of the tenant's turns.
    fn requeue(&mut self, ctx: &mut BlockContext, tenant: TenantId) {
        if self.queues.get(&tenant).is_none_or(RunQueue::is_empty) {
            // A group has only one tenant, and the next wave may bring it more.
            self.someone_is_waiting = !ctx.is_group();
        } else {
            self.ready.push(Reverse((ctx.account(tenant).utilization(), tenant)));
        }
    }

    fn list_woken(&mut self, ctx: &mut BlockContext, running: Option<TenantId>) {
        while let Some(handle) = ctx.next_woken() {
            let tenant = ctx.id(handle).tenant;
            if self.list(ctx, handle) && running != Some(tenant) {
                self.ready.push(Reverse((ctx.account(tenant).utilization(), tenant)));
            }
        }
    }

    /// Returns whether the cell's tenant had no work before.
    fn list(&mut self, ctx: &BlockContext, handle: CellHandle) -> bool {
        let queue = self.queues.entry(ctx.id(handle).tenant).or_default();
        let was_empty = queue.is_empty();
        self.arrivals += 1;
        match ctx.gas_of(handle) {
            ..TURN_GAS => queue.fresh.push_back(handle),
            gas => queue.cells.push(Reverse((gas, self.arrivals, handle))),
        }
        was_empty
    }
}

/// One pass over a tenant's cells that earlier blocks left with work. It starts where the last block's
/// stopped, so none starves, and costs nothing for the cells that it does not reach.
#[derive(Default)]
struct RoundRobinCursor {
    next: Option<CellId>,
    /// The number at which the round-robin pass ends, once it has wrapped round.
    last: u32,
}

impl RoundRobinCursor {
    fn after(ctx: &BlockContext, tenant: TenantId, last: u32) -> Self {
        let above = last.checked_add(1).and_then(|from| ctx.first_with_work(tenant, from..=u32::MAX));
        Self { next: above.or_else(|| ctx.first_with_work(tenant, 0..=last)), last }
    }

    fn advance(&mut self, ctx: &BlockContext) -> Option<CellId> {
        let cell = self.next?;
        let up_to = |end| ctx.first_with_work(cell.tenant, cell.number.checked_add(1)?..=end);
        self.next = if cell.number > self.last {
            up_to(u32::MAX).or_else(|| ctx.first_with_work(cell.tenant, 0..=self.last))
        } else {
            up_to(self.last)
        };
        Some(cell)
    }
}
