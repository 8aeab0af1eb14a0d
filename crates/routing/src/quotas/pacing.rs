//! **`quota.paced`.** Paces the calls that a tenant's cells forward for another tenant.
//!
//! All that one cell sends to another keeps its order, so the next cell cannot put its own tenant's work ahead of those.
//! They are therefore let in only as fast as they are answered, which keeps the queue that they make to about a second.
//!
//! A chain that is stuck beyond the next cell is not in that queue, but looks the same from here. So old forwards count
//! only against the cells whose own are old. Recent ones count against all, so that more cells win no more room. So do
//! old ones past a bound, or cells that took turns at being late could lengthen the queue for ever.
//!
//! For each other tenant and each subnet, a tenant's cells may together have as many forwards in flight as
//! were answered in the last second, and 32 more, but at most 256. Further calls are undone and wait, with
//! their cell's later messages behind them. They hold room, so the one that has waited longest goes on in
//! each block with gas for it, and none waits for a subnet in trouble. Once released they use their tenant's
//! turns at the inbox.
//!
//! A forward is *old* unless it was made in this second of running time or the last. A chain's first cell is
//! *late* while it has more in flight in that pace than were forwarded for it in those two seconds. A late
//! cell's calls count all that is in flight. Other cells' calls overtake them, and count what is not old. Old
//! forwards may be a queue, so those calls also count all but 256 of the old ones that took room in the pace,
//! and at most 256 for any cell. Waiting cells take turns. So one cell's stuck chains slow no other, and many
//! cells queue some hundreds at most.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{CellId, SubnetId, TenantId, Time};

use crate::bounds::{PACED_CALLS_MAX, PACED_CALLS_MIN, PACING_PERIOD, STUCK_CALLS_MAX};
use crate::layout::{self, Rows};
use crate::queues::waiting::Rank;
use crate::{BlockContext, CellHandle, ReturnStack, Router};

/// The tenant that forwards, the one that began the chains, and the subnet that is called.
pub(crate) type PaceId = (TenantId, TenantId, SubnetId);

/// Counts for one period of running time, and for the one before it.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent {
    period: u64,
    counts: [u64; 2],
}

fn period_of(running: Time) -> u64 {
    running.0 / PACING_PERIOD.as_micros() as u64
}

impl Recent {
    fn at(&self, running: Time) -> [u64; 2] {
        match period_of(running) - self.period {
            0 => self.counts,
            1 => [0, self.counts[0]],
            _ => [0, 0],
        }
    }

    fn sum(&self, running: Time) -> u64 {
        self.at(running).iter().sum()
    }

    fn at_mut(&mut self, running: Time) -> &mut [u64; 2] {
        *self = Self { period: period_of(running), counts: self.at(running) };
        &mut self.counts
    }
}

/// Of one tenant's forwards to one subnet, in the chains that one other tenant began.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    in_flight: u64,
    answers: Recent,
}

/// The part of a [`Pace`] that is for the chains that one cell began. One row, while any of them is in flight.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CellPace {
    in_flight: u64,
    forwards: Recent,
    /// Its part of the pace's recent forwards in flight.
    counted: Recent,
    /// Its part of those that took room in the pace. It stops at [`STUCK_CALLS_MAX`], so one cell cannot fill the others' room.
    placed: u64,
}

impl CellPace {
    /// Whether some of those in flight must be old.
    fn is_late(&self, running: Time) -> bool {
        self.in_flight > self.forwards.sum(running)
    }
}

impl Router {
    /// Whether the pace has room for a call of a cell that is late, or of one that is not.
    fn has_pace_for(&self, id: PaceId, is_late: bool) -> bool {
        let running = self.counters.running;
        let Some(pace) = self.counters.paces.get(&id) else { return true };
        let recent = self.counters.recent_forwards.get(&id).map_or(0, |it| it.sum(running));
        let placed = self.counters.placed_forwards.get(&id).copied().unwrap_or(0);
        let shared = recent.max(placed.saturating_sub(STUCK_CALLS_MAX));
        let [latest, before] = pace.answers.at(running);
        (if is_late { pace.in_flight } else { shared })
            < PACED_CALLS_MAX.min(PACED_CALLS_MIN + latest.max(before))
    }
}

impl BlockContext {
    /// Whether the cell that began this chain has old forwards in flight, of those that `tenant` has made to that subnet.
    pub(crate) fn is_late(&mut self, tenant: TenantId, return_stack: &ReturnStack, subnet: SubnetId) -> bool {
        let key = return_stack.steps.first().map(|first| layout::cell_pace(tenant, subnet, first.cell));
        key.and_then(|key| self.state.read::<CellPace>(&key))
            .is_some_and(|it| it.is_late(self.router.counters.running))
    }

    /// Whether a call in a chain that `origin` began waits, rather than be forwarded to that subnet now.
    pub(crate) fn is_paced(
        &self,
        handle: CellHandle,
        origin: TenantId,
        subnet: SubnetId,
        rank: Rank,
    ) -> bool {
        let (cell, router, (is_late, turn)) = (self.id(handle), &self.router, rank);
        if self.account_of(handle).controls.is_suspended || router.is_in_trouble(subnet) {
            return false;
        }
        let (room, has_room) =
            ((subnet, Some(origin)), router.has_pace_for((cell.tenant, origin, subnet), is_late));
        if router.waiting.has_earlier(cell, room, turn) {
            return is_late || !has_room || router.waiting.has_better(cell, room, rank);
        }
        !(has_room || self.queues.free_turns.contains(&(cell, room)))
    }

    /// `first` is the cell that began the chain.
    pub(crate) fn note_forward(&mut self, handle: CellHandle, first: CellId, subnet: SubnetId) {
        let (cell, running) = (self.id(handle), self.router.counters.running);
        let (id, key) = ((cell.tenant, first.tenant, subnet), layout::cell_pace(cell.tenant, subnet, first));
        // The free turn is for the call that has waited longest, and not for one that goes past it.
        if !self.router.waiting.has_earlier(
            cell,
            (subnet, Some(first.tenant)),
            self.queues.running.source.turn(),
        ) {
            self.queues.free_turns.remove(&(cell, (subnet, Some(first.tenant))));
        }
        let mut own: CellPace = self.state.read(&key).unwrap_or_default();
        // A late cell has a free turn in each block, and those alone could fill the other cells' room.
        if !own.is_late(running) || self.router.has_pace_for(id, true) {
            own.counted.at_mut(running)[0] += 1;
            self.router.counters.recent_forwards.entry(id).or_default().at_mut(running)[0] += 1;
            if own.placed < STUCK_CALLS_MAX {
                own.placed += 1;
                *self.router.counters.placed_forwards.entry(id).or_default() += 1;
            }
        }
        own.forwards.at_mut(running)[0] += 1;
        own.in_flight += 1;
        self.router.counters.paces.entry(id).or_default().in_flight += 1;
        let bytes = self.state.write(&key, &own);
        self.charge_row(cell.tenant, bytes);
    }

    /// Returns whether `first`, the cell that began the chain, has ceased to be late.
    pub(crate) fn note_answer(&mut self, tenant: TenantId, first: CellId, subnet: SubnetId) -> bool {
        let (id, counters) = ((tenant, first.tenant, subnet), &mut self.router.counters);
        let (key, running) = (layout::cell_pace(tenant, subnet, first), counters.running);
        if let Some(pace) = counters.paces.get_mut(&id) {
            pace.answers.at_mut(running)[0] += 1;
            pace.in_flight -= 1;
            if pace.in_flight == 0 {
                counters.paces.remove(&id);
                counters.recent_forwards.remove(&id);
                counters.placed_forwards.remove(&id);
            }
        }
        // Versions before 8 kept no such row.
        let Some(mut own) = self.state.read::<CellPace>(&key) else { return false };
        let was_late = own.is_late(running);
        own.in_flight -= 1;
        // Nothing says which of the cell's forwards has been answered, so it is taken to be the oldest.
        if own.counted.sum(running) > own.in_flight {
            let oldest = usize::from(own.counted.at(running)[1] > 0);
            for recent in std::iter::once(&mut own.counted).chain(counters.recent_forwards.get_mut(&id)) {
                let count = &mut recent.at_mut(running)[oldest];
                *count = count.saturating_sub(1);
            }
        }
        if own.placed > own.in_flight {
            own.placed -= 1;
            counters.placed_forwards.entry(id).and_modify(|placed| *placed = placed.saturating_sub(1));
        }
        if own.in_flight == 0 {
            self.state.delete(&key);
        } else {
            self.state.write(&key, &own);
        }
        self.charge_row(tenant, 0);
        was_late && !own.is_late(running)
    }
}
