//! Gives turns to the cells whose messages need wait no longer.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use tess_protocol::{CellId, TenantId, Time};

use super::place::{Line, Role};
use crate::bounds::{
    FORCED_RETRY_INTERVAL, LOOKUP_GAS, WAITING_CELLS_WOKEN_MAX, WAITING_MAX, WAITING_RECHECK,
};
use crate::queues::held::Kind;
use crate::{BlockContext, CellHandle, Message, Router};

/// Rule `waiting.retry`. The number of the interval that has begun between those running times, if one has.
pub(crate) fn retry_round(before: Time, now: Time) -> Option<usize> {
    let round =
        |time: Time| (time.since(Time::default()).as_secs() / FORCED_RETRY_INTERVAL.as_secs()) as usize;
    (round(before) != round(now)).then(|| round(now))
}

impl Router {
    /// When a block is next wanted for the calls that wait and the messages that are deferred. Time alone can show that a
    /// subnet is in trouble, or bring a retry.
    pub fn next_recheck(&self) -> Option<Time> {
        let has_deferred = self.released().any(|(_, kind)| kind != Kind::Step);
        (has_deferred || !self.waiting.cells.is_empty()).then(|| self.counters.time + WAITING_RECHECK)
    }

    /// The cells that have calls in the line, going round from the one that last had a turn.
    fn turns(&self, tenant: TenantId, line: Line) -> impl Iterator<Item = CellId> {
        let turn = |number| (tenant, line, CellId { subnet: self.here, tenant, number });
        let last = self.counters.last_turns.get(&(tenant, line)).copied().unwrap_or(u32::MAX);
        let later = self.waiting.turns.range((Excluded(turn(last)), Included(turn(u32::MAX))));
        later.chain(self.waiting.turns.range(turn(0)..=turn(last))).map(|(_, _, cell)| *cell)
    }
}

impl BlockContext {
    /// Rule `waiting.retry`. What a handler needs may change with its store or with the time, so each tenant's callbacks take turns to run again.
    fn retry_callbacks(&mut self, round: usize) {
        let (waiting, mut callbacks) = (&self.router.waiting, BTreeMap::<_, Vec<_>>::new());
        for &(tenant, line, _, number, cell) in &waiting.cells_calls {
            if waiting.in_line(cell, line, number).is_some_and(|(_, place)| place.role != Role::Call) {
                callbacks.entry(tenant).or_default().push((cell, line, number));
            }
        }
        for (tenant, callbacks) in callbacks {
            let (cell, line, number) = callbacks[round % callbacks.len()];
            self.charge(tenant, LOOKUP_GAS);
            self.queues.retried_callbacks.insert(cell, (line, number));
            self.open_cell(cell).into_iter().for_each(|handle| self.wake_as_backlog(handle));
        }
    }

    /// Offers the room that the last message freed to the next cell in turn. Otherwise a cell that has calls in flight
    /// would take back each place that it frees, and one that has none could wait for ever.
    #[inline]
    pub fn pass_room_on(&mut self) -> Option<(CellHandle, Message)> {
        let (tenant, room) = self.queues.freed.take().filter(|_| !self.router.waiting.cells.is_empty())?;
        self.offer_room(tenant, room)
    }

    fn offer_room(&mut self, tenant: TenantId, room: super::Room) -> Option<(CellHandle, Message)> {
        let cell = self.router.turns(tenant, Some(room)).next()?;
        self.router.counters.last_turns.insert((tenant, Some(room)), cell.number);
        // What was held for the cell comes first (rule `quota.held`).
        let handle = self.open_cell(cell).filter(|handle| self.released_kind(*handle).is_none())?;
        let next = self.next_queue(handle);
        let message = self.take_ready(handle, next)?;
        // Its sender's next call may be behind it.
        self.wake(handle);
        Some((handle, message))
    }

    /// Gives a turn to the cells whose calls need wait no longer. Any other cell that gets a turn takes its own first.
    ///
    /// Rule `gas.fair`. A block may end before that turn comes. Every later block must then offer the same again, or the offers and
    /// the scheduler's round-robin pass could miss each other for ever.
    pub fn wake_waiting(&mut self) {
        if let Some(round) = self.queues.retry_round.take() {
            self.retry_callbacks(round);
        }
        let lines = self.router.waiting.lines();
        self.router.counters.last_turns.retain(|line, _| lines.binary_search(line).is_ok());
        self.router.counters.may_have_room = false;
        if !lines.is_empty() {
            self.queues.outage = self.router.known_outage();
        }
        let mut lines_of_tenant = BTreeMap::<_, usize>::new();
        lines.iter().for_each(|(tenant, _)| *lines_of_tenant.entry(*tenant).or_default() += 1);
        for (tenant, line) in lines {
            line.into_iter().for_each(|(subnet, _)| self.probe(subnet));
            let most = WAITING_CELLS_WOKEN_MAX.div_ceil(lines_of_tenant[&tenant]);
            let mut cells = Vec::from_iter(self.router.turns(tenant, line).take(most));
            if let Some(last) = cells.get(most - 1) {
                self.router.counters.last_turns.insert((tenant, line), last.number);
                self.queues.partly_woken.push((line, cells.clone()));
            }
            let oldest = self.router.waiting.oldest_in_line(CellId::manager(self.router.here, tenant), line);
            let has_cells_calls = !oldest.is_empty() && matches!(line, Some((_, None)));
            let asks_all = has_cells_calls || cells.iter().any(|cell| self.has_waited_long(*cell, line));
            if asks_all {
                self.probe_all();
                if self.queues.outage.is_some() {
                    self.usage_mut(tenant).stuck_at = self.router.counters.running;
                }
            }
            if let Some(room @ (subnet, origin)) = line
                && (origin.is_some() || self.is_responding(subnet) && !self.is_stuck(tenant, subnet))
            {
                // Rules `quota.paced` and `waiting.cells`. These calls hold room, so they must not depend on an answer.
                for cell in oldest {
                    self.queues.free_turns.insert((cell, room));
                    if !cells.contains(&cell) {
                        cells.push(cell);
                    }
                }
            }
            for cell in cells {
                self.charge(tenant, LOOKUP_GAS);
                let Some(handle) = self.open_cell(cell) else { continue };
                if self.has_ready(handle) {
                    self.router.counters.may_have_room = true;
                    self.wake_as_backlog(handle);
                }
            }
        }
    }

    /// Whether a client's call is half way to the limit on its wait in that line.
    fn has_waited_long(&self, cell: CellId, line: Line) -> bool {
        let mut heads = self.router.waiting.cells.get(&cell).into_iter().flat_map(|it| it.heads(line));
        heads.any(|(_, it)| {
            !it.is_from_a_cell() && self.router.counters.running.since(it.since) >= WAITING_MAX / 2
        })
    }

    /// Asks for another block if this one may have made room that no call has been offered. In a line that is too long to
    /// be looked at whole, that block begins with the first cell that this one woke and did not run.
    pub(crate) fn close_waiting(&mut self, messages_run: u64) {
        for (line, cells) in std::mem::take(&mut self.queues.partly_woken) {
            let is_left = |cell: &CellId| {
                self.queues.due.contains(cell)
                    && self.cells.find(*cell).is_some_and(|it| self.gas_of(it) == 0)
            };
            if let Some(cell) = cells.into_iter().find(is_left) {
                self.router.counters.last_turns.insert((cell.tenant, line), cell.number.wrapping_sub(1));
            }
        }
        let may_have_room = self.router.counters.may_have_room || messages_run > 0;
        self.router.counters.may_have_room =
            (may_have_room && !self.router.waiting.cells.is_empty()) || !self.queues.retries.is_empty();
    }
}
