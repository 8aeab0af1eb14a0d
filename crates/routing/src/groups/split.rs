//! What the whole block does for its groups: it makes them, passes their messages on between waves, and takes them back.

use std::sync::Arc;

use tess_protocol::TenantId;

use super::{Grant, Group, Shared};
use crate::accept::Acceptance;
use crate::accept::gas_estimates::GasEstimate;
use crate::bounds::{SPLIT_GAS, WAVE_GAS};
use crate::context::BufferPool;
use crate::queues::Queues;
use crate::queues::waiting::Waiting;
use crate::quotas::Meter;
use crate::quotas::accounts::Accounts;
use crate::quotas::warm::WarmNodes;
use crate::router::SubnetCounters;
use crate::streams::Streams;
use crate::{BlockContext, Router, TenantCalls, Usage};

impl BlockContext {
    /// Lends the tenant's cells to groups, each with its part of the calls. It makes none if there is no [plan](super::Plan).
    /// The block must open no cell until they have been [joined](BlockContext::join).
    pub fn split<'a>(&mut self, all: &TenantCalls<'a>) -> Vec<(Self, TenantCalls<'a>)> {
        self.deliver_sent();
        let (&TenantCalls { tenant, subnet, .. }, Some(plan)) = (all, self.plan(all)) else {
            return Vec::new();
        };
        let count = plan.groups;
        self.charge(tenant, count as u64 * SPLIT_GAS);
        let (mut calls, mut left_calls) = (vec![Vec::new(); count], Vec::new());
        for of_cell in all.calls.chunk_by(|a, b| a.number == b.number) {
            match plan.group_of_number(of_cell[0].number) {
                Some(group) => calls[group].extend_from_slice(of_cell),
                None => left_calls.extend(of_cell.iter().map(|call| call.position)),
            }
        }

        let (before, waiting_calls) =
            (self.usage_mut(tenant).clone(), self.router.waiting.clients_calls(tenant));
        let grant = Grant { before, groups: count as u64, waiting_calls };
        let shared =
            Arc::new(Shared { plan, grant, early: self.router.early.remove(&tenant).unwrap_or_default() });
        let parts = self.router.lend(tenant, &shared).into_iter().zip(self.state.fork(count)).zip(calls);
        let mut groups = Vec::new();
        for (index, ((router, state), calls)) in parts.enumerate() {
            let BufferPool { mut cells, queues } = self.router.group_buffers.pop().unwrap_or_default();
            cells.reset_like(&self.cells);
            let group = Group {
                shared: shared.clone(),
                index,
                mail: Vec::from_iter((0..count).map(|_| Vec::new())),
                outbound: Vec::new(),
                left_calls: std::mem::take(&mut left_calls),
                gas_counted: [0, shared.grant.before.recent_gas],
            };
            let context = Self {
                state,
                router,
                height: self.height,
                gas_limit: self.gas_limit,
                cells,
                acceptance: Acceptance::default(),
                outcomes: self.outcomes.lend((count + 1 - index) as u64, calls.len()),
                queues,
                meter: Meter { warm_share: self.meter.warm_share, ..Meter::default() },
                streams: Streams::default(),
                group: Some(Box::new(group)),
            };
            groups.push((context, TenantCalls { tenant, subnet, calls }));
        }

        for handle in self.cells.handles() {
            if let Some(index) = shared.plan.group_of(self.id(handle)).filter(|_| self.is_open(handle)) {
                let (group, _) = &mut groups[index];
                let lent = self.cells.lend(handle, &mut group.cells);
                let inbox = &mut group.cells[lent].row.inbox;
                inbox.move_arrivals(&mut self.queues.arrivals, &mut group.queues.arrivals);
                if !inbox.is_empty() {
                    group.wake(lent);
                }
            }
        }
        groups
    }

    /// Gives each group what the others have sent it. By rule `groups.gas`, the wave counts for what its costliest group used.
    pub fn end_wave(&mut self, tenant: TenantId, groups: &mut [&mut Self]) {
        let (mut most, mut sum) = ([0; 2], 0);
        for group in groups.iter_mut() {
            let now = [group.gas_used(), group.usage_mut(tenant).recent_gas];
            let before = std::mem::replace(&mut group.group().gas_counted, now);
            most = [0, 1].map(|kind| most[kind].max(now[kind] - before[kind]));
            sum += now[1] - before[1];
        }
        let [in_all, charged] = most;
        self.meter.loads.entry(tenant).or_default().parallel_gas += sum - charged;
        self.charge(tenant, WAVE_GAS + charged);
        self.charge_lookups(tenant, in_all - charged);

        for index in 0..groups.len() {
            let (earlier, [group, ..]) = groups.split_at_mut(index) else { continue };
            for (other, mail) in earlier.iter_mut().zip(&mut group.group().mail) {
                std::mem::swap(mail, &mut other.group().mail[index]);
            }
        }
    }

    /// Takes back all the groups, in order, once they have been [closed](BlockContext::close_group) and that wave has ended.
    /// Of the calls that were split, it keeps those that are left to the block.
    pub fn join(&mut self, groups: Vec<Self>, all: &mut TenantCalls) {
        let (tenant, count) = (all.tenant, groups.len() as u64);
        let (mut states, mut warm, mut buffers, mut parts) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut message_gas = 0;
        // Every field is named here and below, so that none can be added without deciding what becomes of a group's.
        for group in groups {
            // Each wave's gas has been counted, and only the block writes to streams.
            let Self {
                state,
                router,
                mut cells,
                mut acceptance,
                outcomes,
                queues,
                group,
                meter: _,
                streams: _,
                height: _,
                gas_limit: _,
            } = group;
            let group = group.expect("`split` made it");
            let (usage, warm_nodes) = self.router.join(tenant, router);
            self.join_usage(tenant, &group.shared.grant.before, &usage);
            message_gas += usage.message_gas.get();
            self.acceptance.rejected.append(&mut acceptance.rejected);
            self.acceptance.new_peaks.append(&mut acceptance.new_peaks);
            self.outcomes.join(outcomes);
            self.cells.join(&mut cells);
            states.push(state);
            warm.push(warm_nodes);
            buffers.push(BufferPool { cells, queues: Queues::emptied(queues) });
            parts.push(*group);
        }
        self.usage_mut(tenant).message_gas = GasEstimate::default();
        self.usage_mut(tenant).message_gas.note(message_gas / count);
        self.state.join(states);
        self.router.warm.insert(tenant, WarmNodes::join(warm));
        self.router.group_buffers.extend(buffers.into_iter().rev());

        let mut positions = Vec::new();
        for Group { shared, mail, outbound, left_calls, .. } in parts {
            self.router.early.extend(Arc::into_inner(shared).map(|shared| (tenant, shared.early)));
            positions.extend(left_calls);
            for message in mail.into_iter().flatten().chain(outbound) {
                // The group has paid for these bytes.
                if let (subnet, bytes @ 1..) = (message.to.subnet, self.route(message)) {
                    self.account(tenant).stream(subnet, bytes);
                }
            }
        }
        self.deliver_sent();
        positions.sort_unstable();
        all.calls.retain(|call| positions.binary_search(&call.position).is_ok());
    }

    /// Adds what one group has changed of the tenant's usage.
    fn join_usage(&mut self, tenant: TenantId, before: &Usage, of_group: &Usage) {
        let Usage {
            storage_bytes,
            passless_nonce_bytes,
            waiting,
            ref in_flight,
            ref method_gas,
            next_timer,
            peak_gas,
            in_debt_until,
            // These are worked out from all the groups at once, or are a group's own.
            message_gas: _,
            recent_gas: _,
            last_served: _,
            // Only the block changes these, in the manager's turn or between turns.
            cells: _,
            modules: _,
            grace_gas: _,
            active_at: _,
            faded_at: _,
            storage_when_lowered: _,
            trickle_from: _,
            renewed_at: _,
            stuck_at: _,
            last_renewed: _,
            renewed_bytes: _,
        } = *of_group;
        if passless_nonce_bytes > before.passless_nonce_bytes {
            self.count_passless_bytes(tenant, passless_nonce_bytes - before.passless_nonce_bytes);
        }
        let usage = self.usage_mut(tenant);
        usage.storage_bytes = (usage.storage_bytes + storage_bytes).saturating_sub(before.storage_bytes);
        usage.waiting = (usage.waiting + waiting).saturating_sub(before.waiting);
        usage.in_flight.join(&before.in_flight, in_flight);
        usage.method_gas.join(&before.method_gas, method_gas);
        usage.next_timer = usage.next_timer.into_iter().chain(next_timer).min();
        usage.peak_gas = usage.peak_gas.max(peak_gas);
        usage.in_debt_until = usage.in_debt_until.max(in_debt_until);
    }
}

impl Router {
    /// Takes back a group's router. Returns its copy of the tenant's usage, and the warm nodes that it has listed.
    fn join(&mut self, tenant: TenantId, of_group: Self) -> (Usage, WarmNodes) {
        let Self {
            counters,
            accounts,
            mut warm,
            backlogs,
            held,
            early,
            // Only the block takes slices and runs managers.
            write_off: _,
            waiting,
            streams,
            lanes,
            here: _,
            subnets: _,
            memory: _,
            width: _,
            suspects_restore: _,
            knows_restore: _,
            buffers: _,
            group_buffers: _,
        } = of_group;
        let SubnetCounters {
            tickets,
            liveness,
            last_turns,
            paces,
            recent_forwards,
            placed_forwards,
            timed_slices,
            // Only the opening and the closing of a block change these.
            time: _,
            running: _,
            calls_numbered: _,
            outcomes_from: _,
            may_have_room: _,
            witnesses: _,
        } = counters;
        debug_assert!(
            early.is_empty()
                && waiting == Waiting::default()
                && streams.is_empty()
                && lanes.is_empty()
                && liveness.is_empty()
                && timed_slices.is_empty()
                && last_turns.is_empty()
                && paces.is_empty()
                && recent_forwards.is_empty()
                && placed_forwards.is_empty(),
            "rule `groups.serial` leaves all of these to the block"
        );
        self.counters.tickets = self.counters.tickets.max(tickets);
        self.backlogs.join(backlogs);
        self.held.join(held);
        accounts.into_account(tenant).map(|it| it.usage).zip(warm.remove(&tenant)).expect("`lend` made it")
    }

    /// A router for each group, which knows only the tenant and the group's own cells.
    fn lend(&mut self, tenant: TenantId, Shared { plan, grant, .. }: &Shared) -> Vec<Self> {
        let warm = Arc::new(self.warm.remove(&tenant).unwrap_or_default());
        let SubnetCounters { time, running, tickets, .. } = self.counters;
        let parts = self.backlogs.lend(plan).into_iter().zip(tickets..);
        Vec::from_iter(parts.map(|(backlogs, tickets)| {
            let mut account = self.account(tenant).expect("only a tenant with cells has groups").clone();
            // That shares out the tenant's part of each stream (rule `gas.streams`).
            account.terms.quotas.assured_gas /= grant.groups;
            // Groups differ from block to block, so none can go on where the last one stopped.
            account.usage.last_served = backlogs.drawn_at(account.usage.active_at).unwrap_or(0);
            let mut accounts = Accounts::default();
            accounts.add(tenant, account);
            Self {
                here: self.here,
                subnets: self.subnets,
                counters: SubnetCounters { time, running, tickets, ..SubnetCounters::default() },
                accounts,
                warm: [(tenant, warm.lend())].into(),
                backlogs,
                ..Self::default()
            }
        }))
    }
}
