//! **`groups.plan`.** Which cell is in which group.
//!
//! A group has ranges of numbers, and not a list of cells. So any cell that a message wakes has a group already, and groups
//! share few nodes of the trie.
//!
//! A tenant has a group for each 4,000,000 of expected gas. Its cells' numbers are cut into ranges of about
//! equal gas, eight for each group, and each range goes to the group that has least. Its manager is in no
//! group, and nor is a cell whose messages wait, or are held or deferred.
//!
//! A tenant has no groups while it is suspended, is past its storage quota, has all new calls on trial, or
//! has 1,024 held or deferred queues.

use std::ops::RangeInclusive;

use tess_failpoints::Failpoint;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::Width;
use tess_protocol::{CellId, keys};

use crate::bounds::{GROUP_GAS, GROUP_RANGES, ROW_GAS};
use crate::layout::Rows;
use crate::{Account, BlockContext, Router, TenantCalls};

pub(crate) struct Plan {
    /// The tenant's manager.
    manager: CellId,
    pub(crate) groups: usize,
    /// The first number of each range, from 0, with its group.
    ranges: Vec<(u32, u8)>,
    /// The cells that are in no group, in order.
    serial: Vec<u32>,
}

impl Plan {
    /// All of the tenant's cells.
    pub(crate) fn cells(&self) -> RangeInclusive<CellId> {
        self.manager..=CellId { number: u32::MAX, ..self.manager }
    }

    pub(crate) fn group_of(&self, cell: CellId) -> Option<usize> {
        (CellId { number: 0, ..cell } == self.manager).then(|| self.group_of_number(cell.number))?
    }

    pub(super) fn group_of_number(&self, number: u32) -> Option<usize> {
        let (_, group) = self.ranges[self.ranges.partition_point(|(first, _)| *first <= number) - 1];
        self.serial.binary_search(&number).is_err().then_some(group.into())
    }

    /// Cuts the work, which is in the order of its cells, into ranges of about equal gas. Each goes to the group that has least.
    fn deal(&mut self, work: &[(u32, u64)], groups: usize) {
        let cells = || {
            let gas_of =
                |work: &[(u32, u64)]| work.iter().map(|(_, gas)| gas).sum::<u64>().min(BLOCK_GAS_MAX);
            work.chunk_by(|a, b| a.0 == b.0).map(move |work| (work[0].0, gas_of(work)))
        };
        let range_gas = cells().map(|(_, gas)| gas).sum::<u64>() / (groups as u64 * GROUP_RANGES);
        let (mut dealt, mut in_range) = (vec![0; groups], 0);
        for (number, gas) in cells() {
            if self.ranges.is_empty() || in_range + gas / 2 > range_gas {
                let least = (0..groups).min_by_key(|group| dealt[*group]).unwrap_or(0);
                self.ranges.push((if self.ranges.is_empty() { 0 } else { number }, least as u8));
                in_range = 0;
            }
            in_range += gas;
            self.ranges.last().into_iter().for_each(|(_, group)| dealt[usize::from(*group)] += gas);
        }
        self.groups = groups.min(self.ranges.len());
    }
}

impl Account {
    fn expected_message_gas(&self) -> u64 {
        self.usage.message_gas.get().max(ROW_GAS)
    }
}

impl Router {
    /// For how many groups the tenant has work, with so many calls besides what is in its inboxes.
    pub(crate) fn groups_for(&self, account: &Account, calls: usize) -> usize {
        let gas = (account.usage.waiting + calls as u64) * account.expected_message_gas();
        let group_gas = if Failpoint::TinyGroups.is_set() { 1 } else { GROUP_GAS };
        (gas / group_gas).min(self.width.cores.into()) as usize
    }
}

impl BlockContext {
    pub fn set_width(&mut self, width: Width) {
        self.state.write(&keys::width(), &width);
        self.router.width = width;
    }

    /// `None` unless the tenant has work for several groups, and is short of nothing that all its cells share.
    pub(super) fn plan(&mut self, TenantCalls { tenant, calls, .. }: &TenantCalls) -> Option<Plan> {
        let account = self.router.account(*tenant)?;
        let (groups, message_gas) =
            (self.router.groups_for(account, calls.len()), account.expected_message_gas());
        if groups < 2
            || account.controls.is_suspended
            || !account.can_store(0)
            || self.are_many_waiting(*tenant, 0)
        {
            return None;
        }
        let manager = CellId::manager(self.router.here, *tenant);
        let mut plan = Plan { manager, groups, ranges: Vec::new(), serial: self.holding_cells(*tenant)? };
        let open = || self.cells.handles().map(|it| &self.cells[it]).filter(|cell| cell.id.tenant == *tenant);
        let changing = open().filter(|cell| cell.row.life.stage != crate::Stage::Living).map(|cell| cell.id);
        let serial = self.router.waiting.cells_in(plan.cells()).chain(changing).chain([manager]);
        plan.serial.extend(serial.map(|cell| cell.number));
        plan.serial.sort_unstable();

        let backlogs =
            self.router.backlogs.among(plan.cells()).filter(|(cell, _)| self.cells.find(*cell).is_none());
        let mut work = Vec::from_iter(calls.iter().map(|call| (call.number, message_gas)));
        work.extend(backlogs.map(|(cell, gas)| (cell.number, gas.max(message_gas))));
        work.extend(open().map(|cell| (cell.id.number, cell.row.inbox.own_len() * message_gas)));
        work.retain(|(number, gas)| *gas > 0 && plan.serial.binary_search(number).is_err());
        // It is made of a few sorted runs, which this sort merges.
        work.sort_by_key(|(number, _)| *number);
        plan.deal(&work, groups);
        (plan.groups > 1).then_some(plan)
    }
}
