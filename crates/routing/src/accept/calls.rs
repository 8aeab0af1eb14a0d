//! Goes through a block's calls, tenant by tenant and cell by cell.
//!
//! Neighbouring cells share most of their paths in the trie. So in this order, each descent and each copied path begins
//! where the last one ended. The cells then run in the same order.

use tess_failpoints::Failpoint;
use tess_protocol::{NodeIndex, SignedCall, Subnet, keys};
use tess_state::FORESEEN_KEYS;

use super::fair_pass::FairPass;
use super::passes::Author;
use crate::BlockContext;
use crate::bounds::LOOKUP_GAS;

/// A call, and where it came from.
#[derive(Clone, Copy)]
pub(super) struct BlockCall<'a> {
    pub(super) signed: &'a SignedCall,
    pub(super) author: Author,
    /// Among all of the block's calls. Its outcome has the same place (rule O2).
    pub(super) position: u32,
}

impl BlockContext {
    /// Takes a block's calls, each batch with its author. Their signatures must have been checked. Nothing else about
    /// them is trusted.
    pub fn take_calls(&mut self, subnet: &Subnet, batches: &[(NodeIndex, &[SignedCall])]) {
        let nodes = subnet.members.len() as u32;
        let all = batches
            .iter()
            .flat_map(|(index, calls)| calls.iter().map(|it| (it, Author { index: *index, nodes })));
        let calls = Vec::from_iter(all.zip(0..).map(|((signed, author), position)| BlockCall {
            signed,
            author,
            position,
        }));
        self.outcomes.reserve(calls.len());
        // As one number, since that sorts quickest: the tenant, the cell and the position.
        let key = |BlockCall { signed, position, .. }: &BlockCall| {
            u128::from(signed.cell().tenant.0) << 64
                | u128::from(signed.cell().number) << 32
                | u128::from(*position)
        };
        let mut order = Vec::from_iter(calls.iter().map(key));
        order.sort_unstable();
        let budget = self.call_budgets();
        for order in order.chunk_by_mut(|a, b| a >> 64 == b >> 64) {
            // The first call names the cell to begin with. Otherwise high numbers would always be last in a full block.
            let first =
                order.iter().enumerate().min_by_key(|(_, key)| **key as u32).map_or(0, |(index, _)| index);
            order.rotate_left(first);
            let calls = Vec::from_iter(order.iter().map(|key| calls[*key as u32 as usize]));
            self.take_tenants_calls(FairPass::new(subnet, budget(calls[0].signed.cell().tenant)), &calls);
        }
        self.forget_copies_without_a_pass(calls.iter().map(|call| call.signed));
    }

    fn take_tenants_calls<'a>(&mut self, mut pass: FairPass<'a>, calls: &[BlockCall<'a>]) {
        // Not charged to the tenant, or a faulty maker could spend its share by replaying old calls.
        let gas = calls.len() as u64 * LOOKUP_GAS;
        self.meter.gas_used += gas;
        let load = self.meter.loads.entry(calls[0].signed.cell().tenant).or_default();
        load.calls += calls.len() as u64;
        load.call_bytes += calls.iter().map(|call| call.signed.bytes().len() as u64).sum::<u64>();
        load.gas += gas;

        for calls in calls.chunks(FORESEEN_KEYS) {
            self.foresee_calls(calls.iter().map(|call| call.signed));
            calls.iter().for_each(|call| self.outcomes.prefetch(call.position));
            for &call in calls {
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
        pass.finish(self);
    }

    pub(super) fn foresee_calls<'a>(&mut self, calls: impl Iterator<Item = &'a SignedCall>) {
        self.state.foresee(|foresight| {
            let mut last = None;
            for call in calls {
                if last.replace(call.cell()) != Some(call.cell()) {
                    foresight.expect([&keys::cell(call.cell())]);
                }
                foresight.expect([&keys::nonce(call.cell(), &call.sender())]);
            }
        });
    }
}
