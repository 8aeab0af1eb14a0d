//! **`usage.totals`.** Adds a block to its tenants' statements.
//!
//! After a block, each tenant's statement gains its gas, messages and calls, and the storage held since the
//! last. It is not written if only the time has changed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tess_protocol::usage::{BUSIEST_CELLS, RecentGas, Statement, TenantUsage};
use tess_protocol::{CellId, TenantId, TenantLoad, Time};
use tess_routing::layout::Rows;
use tess_routing::{BlockOutput, Router};
use tess_state::State;

/// The statements as the state has them, so that a block reads none. It must be emptied whenever the state is replaced.
#[derive(Default)]
pub(crate) struct Statements(BTreeMap<TenantId, Option<Statement>>);

impl Statements {
    /// Returns every tenant's usage as of the block, whose time is `now`.
    pub(crate) fn record(
        &mut self,
        state: &mut State,
        router: &Router,
        output: &BlockOutput,
        now: Time,
    ) -> Vec<TenantUsage> {
        let usage = router.accounts().map(|(tenant, account)| {
            let stored = self.0.entry(tenant).or_insert_with(|| state.read(&Statement::key(tenant)));
            let (load, levels) = (output.loads.get(&tenant), router.levels(tenant, account));
            let has_changed = load.is_some() || stored.as_ref().is_none_or(|it| it.levels != levels);
            let mut statement =
                stored.clone().unwrap_or(Statement { since: now, as_of: now, ..Statement::default() });
            statement.advance_to(now);
            statement.levels = levels;
            if let Some(load) = load {
                add(&mut statement, load, output.busiest.iter().filter(|(cell, _)| cell.tenant == tenant));
            }
            if has_changed {
                state.write(&Statement::key(tenant), stored.insert(statement.clone()));
            }
            TenantUsage {
                tenant,
                statement,
                quotas: account.terms.quotas,
                modules_max: account.controls.modules,
            }
        });
        usage.collect()
    }
}

fn add<'a>(statement: &mut Statement, load: &TenantLoad, busiest: impl Iterator<Item = &'a (CellId, u64)>) {
    let (totals, RecentGas { in_all, cells }) = (&mut statement.totals, &mut statement.recent);
    totals.gas = totals.gas.saturating_add(load.gas + load.parallel_gas);
    totals.messages += load.messages;
    totals.calls += load.calls;
    totals.call_bytes += load.call_bytes;
    *in_all += load.gas + load.parallel_gas;
    for (cell, gas) in busiest {
        match cells.iter_mut().find(|(number, _)| *number == cell.number) {
            Some((_, recent)) => *recent += gas,
            None => cells.push((cell.number, *gas)),
        }
    }
    cells.sort_unstable_by_key(|&(number, gas)| (Reverse(gas), number));
    cells.truncate(BUSIEST_CELLS);
}
