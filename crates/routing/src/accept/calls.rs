//! Goes through a block's calls, tenant by tenant and cell by cell.
//!
//! Neighbouring cells share most of their paths in the trie. So in this order, each descent and each copied path begins
//! where the last one ended. The cells then run in the same order.
//!
//! **`calls.time`.** A *time call* is a call of `now` to the operator's manager, signed by the key whose seed
//! is `hash("tess/time")`, with a nonce under 256 and 32 bytes of arguments. It only writes those bytes to a
//! row that is named by its batch's author and that nonce. It takes no nonce, has no outcome and counts for
//! no tenant. Only replicas make such calls (`time.requests`).
//!
//! A tenant's calls are taken by cell number, going round from the cell of its first call.

use std::collections::BTreeMap;

use tess_failpoints::Failpoint;
use tess_protocol::time_proof::TimeCall;
use tess_protocol::{NodeIndex, SignedCall, Subnet, TenantId, keys};
use tess_state::PREFETCHED_KEYS;

use super::fair_pass::FairPass;
use super::passes::Author;
use crate::BlockContext;
use crate::bounds::LOOKUP_GAS;
use crate::prefetch::{prefetch_call, prefetch_value};

/// A call, and where it came from.
#[derive(Clone, Copy)]
pub(crate) struct BlockCall<'a> {
    pub(super) signed: &'a SignedCall,
    pub(super) author: Author,
    /// Among all of the block's calls. Its outcome has the same place (rule `outcomes.chunks`).
    pub(crate) position: u32,
    /// The number of its cell.
    pub(crate) number: u32,
}

/// Some of one tenant's calls in one block, which have yet to be accepted or turned away. Each cell's lie together.
pub struct TenantCalls<'a> {
    pub tenant: TenantId,
    pub(crate) subnet: &'a Subnet,
    pub(crate) calls: Vec<BlockCall<'a>>,
}

impl BlockContext {
    /// Takes a block's calls, each batch with its author. Their signatures must have been checked. Nothing else about
    /// them is trusted.
    ///
    /// It leaves the calls of each tenant that has work for several groups, but for those to its manager, and returns them.
    /// They must be given to [`BlockContext::split`] or to [`BlockContext::accept_calls`].
    pub fn take_calls<'a>(
        &mut self,
        subnet: &'a Subnet,
        batches: &[(NodeIndex, &'a [SignedCall])],
    ) -> Vec<TenantCalls<'a>> {
        let nodes = subnet.members.len() as u32;
        let count = batches.iter().map(|(_, calls)| calls.len()).sum();
        let (mut calls, mut order) = (Vec::with_capacity(count), BTreeMap::<_, Vec<_>>::new());
        let mut time_rows = BTreeMap::new();
        for &(index, batch) in batches {
            for signed in batch {
                let (cell, position) = (signed.cell(), calls.len() as u32);
                calls.push(BlockCall {
                    signed,
                    author: Author { index, nodes },
                    position,
                    number: cell.number,
                });
                if let Some(TimeCall { slot, root }) = TimeCall::of(signed) {
                    time_rows.insert((index, slot), root);
                    continue;
                }
                // As one number, since that sorts quickest.
                order
                    .entry(cell.tenant)
                    .or_default()
                    .push(u64::from(cell.number) << 32 | u64::from(position));
            }
        }
        // Rule `calls.time`. Each author has its own rows, so a liar can neither displace another's root nor make the state grow.
        for ((author, slot), root) in time_rows {
            self.state.put(&keys::time_row(author, slot), &root.0);
        }
        self.outcomes.reserve(count);
        let with_backlogs =
            self.router.accounts().filter(|(_, account)| self.router.groups_for(account, 0) > 1);
        with_backlogs.for_each(|(tenant, _)| _ = order.entry(tenant).or_default());

        let (budget, mut left) = (self.call_budgets(), Vec::new());
        for (tenant, mut order) in order {
            // The first call names the cell to begin with. Otherwise high numbers would always be last in a full block.
            let first = order.first().copied().unwrap_or(0);
            order.sort_unstable();
            let first = order.partition_point(|key| *key < first);
            order.rotate_left(first);
            let mut calls = Vec::from_iter(order.iter().map(|key| calls[*key as u32 as usize]));
            let load = self.meter.loads.entry(tenant).or_default();
            load.calls += calls.len() as u64;
            load.call_bytes += calls.iter().map(|call| call.signed.bytes().len() as u64).sum::<u64>();
            if self
                .router
                .account(tenant)
                .is_some_and(|account| self.router.groups_for(account, calls.len()) > 1)
            {
                let to_manager = calls.extract_if(.., |call| call.number == 0).collect();
                left.push(TenantCalls { tenant, subnet, calls: std::mem::replace(&mut calls, to_manager) });
            }
            self.accept_within(&TenantCalls { tenant, subnet, calls }, budget(tenant));
        }
        left
    }

    /// Accepts each call or turns it away. A group may also leave it to the whole block (rule `groups.serial`).
    pub fn accept_calls(&mut self, calls: &TenantCalls) {
        if !calls.calls.is_empty() {
            self.accept_within(calls, self.call_budgets()(calls.tenant));
        }
    }

    fn accept_within(&mut self, TenantCalls { tenant, subnet, calls }: &TenantCalls, budget: u64) {
        self.charge_lookups(*tenant, calls.len() as u64 * LOOKUP_GAS);
        let rejected_before = self.acceptance.rejected.len();
        let peaks = Vec::from_iter(self.author_peaks(*tenant));
        let mut pass = FairPass::new(self, subnet, budget, peaks.into_iter());
        // They lie in the order of their batches. A call is asked for two rounds ahead, and its bytes one.
        let mut ahead =
            [1, 2].map(|rounds| calls.iter().skip(rounds * PREFETCHED_KEYS).map(|call| call.signed));
        calls.iter().take(PREFETCHED_KEYS).for_each(|call| prefetch_call(call.signed));
        for calls in calls.chunks(PREFETCHED_KEYS) {
            self.prefetch_calls(calls.iter().map(|call| call.signed));
            for &call in calls {
                // One at a time, so that they overlap with work, and not with each other.
                ahead[0].next().into_iter().for_each(prefetch_call);
                ahead[1].next().into_iter().for_each(prefetch_value);
                // No load on its tenant keeps an owner from its manager.
                let is_exempt = call.signed.cell().is_manager() || Failpoint::UnboundedAcceptance.is_set();
                let taken = self.open_callee(call.signed).and_then(|handle| {
                    if is_exempt {
                        return self.try_call(handle, call, true).map(drop);
                    }
                    pass.offer(self, handle, call);
                    Ok(())
                });
                taken.unwrap_or_else(|why| self.reject(call.signed, why));
            }
        }
        pass.finish(self, *tenant);
        self.forget_copies_without_a_pass(rejected_before, calls.iter().map(|call| call.signed));
    }

    /// It is not charged to the tenant, or a faulty maker could spend its share by replaying old calls.
    pub(crate) fn charge_lookups(&mut self, tenant: TenantId, gas: u64) {
        self.meter.gas_used += gas;
        self.meter.loads.entry(tenant).or_default().gas += gas;
    }

    pub(super) fn prefetch_calls<'a>(&mut self, calls: impl Iterator<Item = &'a SignedCall>) {
        self.state.prefetch(|prefetcher| {
            let mut last = None;
            for call in calls {
                if last.replace(call.cell()) != Some(call.cell()) {
                    prefetcher.expect([&keys::cell(call.cell())]);
                }
                prefetcher.expect([&keys::nonce(call.cell(), &call.sender())]);
            }
        });
    }
}
