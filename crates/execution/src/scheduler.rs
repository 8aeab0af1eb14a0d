//! Shares a block's gas between tenants, and each tenant's part between its cells.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use tess_protocol::{CellId, TenantId};
use tess_routing::{Slot, Traffic};

use crate::runner::Runner;

/// A cell's turn ends with the message that takes it past this.
const TURN_GAS: u64 = 250_000;

/// Runs messages until there are none left, or no gas, or no room for replies.
pub(crate) fn spend(runner: &mut Runner, gas: u64) {
    // Rule G1. Routing has been paid first, but a flood of calls must not keep the cells from running them.
    let gas_max = gas.max(runner.traffic().gas_used() + gas.div_ceil(2));
    if gas > 0 {
        serve_operator(runner, gas_max);
        serve_debtors(runner, gas_max);
        while runner.traffic().gas_used() < gas_max
            && let Some(cell) = runner.traffic().next_renewed()
        {
            serve_first(runner, cell, gas_max);
        }
    }
    let mut scheduler = Scheduler::with_backlogs(runner.traffic());

    while runner.traffic().gas_used() < gas_max
        && runner.traffic().has_room_for_replies()
        && let Some(slot) = scheduler.begin_turn(runner.traffic())
    {
        if !runner.traffic().is_foreseen(slot) {
            let others = scheduler.lines[&runner.traffic().id(slot).tenant].upcoming();
            runner.world().foresee(std::iter::once(slot).chain(others));
        }
        let turn_end = gas_max.min(runner.traffic().gas_used() + TURN_GAS);
        while runner.traffic().gas_used() < turn_end
            && let Some(message) = runner.traffic().take(slot)
        {
            runner.run(slot, message);
            if runner.traffic().gas_used() < gas_max
                && let Some((slot, message)) = runner.traffic().pass_room_on()
            {
                runner.run(slot, message);
            }
        }
        scheduler.end_turn(runner.traffic(), slot);
    }
}

/// Rule G9. The operator's manager runs before all else, so that no load can keep the operator from ending it.
fn serve_operator(runner: &mut Runner, gas_max: u64) {
    let manager = CellId::manager(runner.traffic().router().here(), TenantId::OPERATOR);
    let Some(slot) = runner.traffic().open_cell(manager) else { return };
    while runner.traffic().gas_used() < gas_max
        && let Some(message) = runner.traffic().take(slot)
    {
        runner.run(slot, message);
    }
}

/// Rule G11. Once a debt is paid, its tenant's manager has the first turn. In the lap, it could wait for a debt of each cell's.
fn serve_debtors(runner: &mut Runner, gas_max: u64) {
    for tenant in runner.traffic().take_paid_debts() {
        let manager = CellId::manager(runner.traffic().router().here(), tenant);
        serve_first(runner, manager, gas_max);
    }
}

/// Gives the cell a turn before the scheduler gives any.
fn serve_first(runner: &mut Runner, cell: CellId, gas_max: u64) {
    let Some(slot) = runner.traffic().open_cell(cell) else { return };
    let turn_end = gas_max.min(runner.traffic().gas_used() + TURN_GAS);
    while runner.traffic().gas_used() < turn_end
        && let Some(message) = runner.traffic().take(slot)
    {
        runner.run(slot, message);
    }
}

#[derive(Default)]
struct Scheduler {
    lines: BTreeMap<TenantId, Line>,
    /// The tenants with work, least strained first (rule G2).
    ready: BinaryHeap<Reverse<(u64, TenantId)>>,
    /// Some tenant has run all that it had, so its replies are only waiting for the block to end.
    someone_is_waiting: bool,
    /// Breaks ties between cells: first come, first served.
    arrivals: u64,
    /// If the turn that is under way is one of a lap, the gas that the block had used before it.
    gas_before_lap_turn: Option<u64>,
}

/// One tenant's cells that have work. Each is either ahead in the lap, or listed, or running.
#[derive(Default)]
struct Line {
    lap: Lap,
    /// Those that have had no gas in this block, which most have not, in order of arrival.
    fresh: VecDeque<Slot>,
    /// The others, by the gas that they have had in this block.
    cells: BinaryHeap<Reverse<(u64, u64, Slot)>>,
    has_had_a_turn: bool,
}

impl Line {
    /// The listed cells, roughly in the order of their turns. A heap keeps its least entries near its start.
    fn upcoming(&self) -> impl Iterator<Item = Slot> {
        self.fresh.iter().copied().chain(self.cells.as_slice().iter().map(|Reverse((_, _, slot))| *slot))
    }

    fn is_empty(&self) -> bool {
        self.lap.next.is_none() && self.fresh.is_empty() && self.cells.is_empty()
    }
}

impl Scheduler {
    fn with_backlogs(traffic: &mut Traffic) -> Self {
        let mut scheduler = Self::default();
        let accounts = traffic.router().accounts();
        let laps = accounts.map(|(id, account)| Lap::after(traffic, id, account.usage.last_served));
        let laps: Vec<_> = laps.filter_map(|lap| Some((lap.next?.tenant, lap))).collect();
        for (tenant, lap) in laps {
            scheduler.lines.insert(tenant, Line { lap, ..Line::default() });
            scheduler.ready.push(Reverse((traffic.account(tenant).strain(), tenant)));
        }
        scheduler
    }

    fn begin_turn(&mut self, traffic: &mut Traffic) -> Option<Slot> {
        self.list_woken(traffic, None);
        loop {
            let Reverse((_, tenant)) = self.ready.pop()?;
            if traffic.is_in_debt(tenant) {
                continue;
            }
            let line = self.lines.get_mut(&tenant)?;
            // Rule G3. What routing charged it must not by itself cost a tenant its turn.
            // One whose messages are only being refused is not held back, since others may be waiting for that.
            let account = traffic.account(tenant);
            let is_owed_a_turn = (!line.has_had_a_turn && account.began_rested) || account.runs_nothing();
            if self.someone_is_waiting && account.is_over_assurance() && !is_owed_a_turn {
                continue;
            }
            line.has_had_a_turn = true;
            let Some(cell) = line.lap.advance(traffic) else {
                return line.fresh.pop_front().or_else(|| line.cells.pop().map(|Reverse((_, _, slot))| slot));
            };
            self.gas_before_lap_turn = Some(traffic.gas_used());
            return traffic.open_cell(cell);
        }
    }

    fn end_turn(&mut self, traffic: &mut Traffic, slot: Slot) {
        let CellId { tenant, number, .. } = traffic.id(slot);
        // A cell whose room was taken by those ahead of it has run nothing, and is ahead of them in the next lap.
        if self.gas_before_lap_turn.take().is_some_and(|gas| gas < traffic.gas_used()) {
            traffic.usage_mut(tenant).last_served = number;
        }
        self.list_woken(traffic, Some(tenant));
        if traffic.end_turn(slot) {
            self.list(traffic, slot);
        }
        if self.lines.get(&tenant).is_none_or(Line::is_empty) {
            self.someone_is_waiting = true;
        } else {
            self.ready.push(Reverse((traffic.account(tenant).strain(), tenant)));
        }
    }

    fn list_woken(&mut self, traffic: &mut Traffic, running: Option<TenantId>) {
        while let Some(slot) = traffic.next_woken() {
            let tenant = traffic.id(slot).tenant;
            if self.list(traffic, slot) && running != Some(tenant) {
                self.ready.push(Reverse((traffic.account(tenant).strain(), tenant)));
            }
        }
    }

    /// Returns whether the cell's tenant had no work before.
    fn list(&mut self, traffic: &Traffic, slot: Slot) -> bool {
        let line = self.lines.entry(traffic.id(slot).tenant).or_default();
        let was_empty = line.is_empty();
        self.arrivals += 1;
        match traffic.gas_of(slot) {
            0 => line.fresh.push_back(slot),
            gas => line.cells.push(Reverse((gas, self.arrivals, slot))),
        }
        was_empty
    }
}

/// One pass over a tenant's cells that earlier blocks left with work. It starts where the last block's
/// stopped, so none starves, and costs nothing for the cells that it does not reach.
#[derive(Default)]
struct Lap {
    next: Option<CellId>,
    /// The number at which the lap ends, once it has wrapped round.
    last: u32,
}

impl Lap {
    fn after(traffic: &Traffic, tenant: TenantId, last: u32) -> Self {
        let above = last.checked_add(1).and_then(|from| traffic.first_with_work(tenant, from..=u32::MAX));
        Self { next: above.or_else(|| traffic.first_with_work(tenant, 0..=last)), last }
    }

    fn advance(&mut self, traffic: &Traffic) -> Option<CellId> {
        let cell = self.next?;
        let up_to = |end| traffic.first_with_work(cell.tenant, cell.number.checked_add(1)?..=end);
        self.next = if cell.number > self.last {
            up_to(u32::MAX).or_else(|| traffic.first_with_work(cell.tenant, 0..=self.last))
        } else {
            up_to(self.last)
        };
        Some(cell)
    }
}
