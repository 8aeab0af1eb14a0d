//! Rule `calls.share`. Shares what a block accepts of each tenant's calls between their authors, and each author's part
//! between its cells.
//!
//! A lying author's calls have not been through admission, and a lying maker puts them first. So the order of a block's
//! batches must decide nothing between authors. Tenants are counted apart, or one could use up an honest author's share.

use std::collections::BTreeMap;

use tess_failpoints::Failpoint;
use tess_protocol::api::Rejection;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{NodeIndex, SignedCall, Subnet, TenantId, keys};
use tess_state::FORESEEN_KEYS;

use super::passes::Author;
use crate::bounds::{FIRST_RANK_GAS, LOOKUP_GAS, TENANT_INBOX_MAX};
use crate::{BlockContext, CellHandle};

/// An author's assured part is taken in about so many turns. Long turns keep its outcomes side by side (rule O2).
const TURNS: u64 = 4;

/// A call to a cell that exists.
#[derive(Clone, Copy)]
struct Offer<'a> {
    call: &'a SignedCall,
    handle: CellHandle,
    gas: u64,
    /// What the cell is expected to have run by the end of this call, of its own queue and of this author's calls.
    rank: u64,
}

/// One tenant's calls in one block. All its figures are expected gas.
struct FairPass<'a> {
    subnet: &'a Subnet,
    budget: u64,
    taken: u64,
    /// An equal part of the budget, which each author gets whatever the others take.
    assured: u64,
    /// The most that one author gets.
    share: u64,
    /// In the order of their first batches.
    authors: Vec<AuthorsCalls<'a>>,
}

/// What one author has had of a [`FairPass`], and its calls that have yet to be looked at.
struct AuthorsCalls<'a> {
    author: Author,
    taken: u64,
    /// Early calls need never run, so anyone could send an honest node enough of them to raise its share, or to use it up.
    early: u64,
    /// The next is last, once they have been sorted.
    left: Vec<Offer<'a>>,
}

impl<'a> FairPass<'a> {
    fn new(subnet: &'a Subnet, budget: u64) -> Self {
        let [assured, share] =
            [budget.min(BLOCK_GAS_MAX), BLOCK_GAS_MAX].map(|gas| subnet.author_share(gas, []));
        Self { subnet, budget, taken: 0, assured, share, authors: Vec::new() }
    }

    /// An author's calls must come together. Those of the first rank are taken at once, while their rows are in the cache.
    fn offer(&mut self, ctx: &mut BlockContext, author: Author, offer: Offer<'a>) {
        if self.authors.last().is_none_or(|last| last.author.index != author.index) {
            self.authors.push(AuthorsCalls { author, taken: 0, early: 0, left: Vec::new() });
        }
        let index = self.authors.len() - 1;
        if offer.rank <= FIRST_RANK_GAS && self.authors[index].taken < self.assured {
            self.decide(ctx, index, offer);
        } else {
            self.authors[index].left.push(offer);
        }
    }

    /// The author that has had least goes next, with its calls of the lowest rank.
    fn finish(&mut self, ctx: &mut BlockContext) {
        for calls in &mut self.authors {
            calls.left.sort_by_key(|offer| offer.rank.max(FIRST_RANK_GAS));
            calls.left.reverse();
        }
        while let Some((index, next)) = self
            .authors
            .iter()
            .enumerate()
            .filter(|(_, it)| !it.left.is_empty())
            .min_by_key(|(_, it)| it.taken)
        {
            self.share = self.subnet.author_share(BLOCK_GAS_MAX, self.authors.iter().map(|it| it.taken));
            // If this author is at the share, all that have calls left are, so nothing can raise it any more.
            let turn_end = if next.taken < self.share {
                self.share.min(next.taken + self.assured / TURNS)
            } else {
                u64::MAX
            };
            let mut foreseen = 0;
            while self.authors[index].taken < turn_end && !self.authors[index].left.is_empty() {
                let left = &mut self.authors[index].left;
                if foreseen == 0 {
                    ctx.foresee_calls(left.iter().rev().take(FORESEEN_KEYS).map(|offer| offer.call));
                    foreseen = FORESEEN_KEYS;
                }
                foreseen -= 1;
                left.pop().into_iter().for_each(|offer| self.decide(ctx, index, offer));
            }
        }
    }

    fn decide(&mut self, ctx: &mut BlockContext, index: usize, Offer { call, handle, gas, .. }: Offer) {
        let calls = &mut self.authors[index];
        if calls.taken >= self.share || (calls.early >= self.share && ctx.is_early(call)) {
            return ctx.reject(call, Rejection::Overloaded);
        }
        // One costly call can take an author far past its part, and that must not shut out the others' idle cells.
        let has_room = (self.taken < self.budget && ctx.account_of(handle).usage.waiting < TENANT_INBOX_MAX)
            || (calls.taken < self.assured && ctx.is_light(handle));
        let ahead = ctx.row(handle).inbox.own_len();
        match ctx.try_call(handle, call, calls.author, has_room) {
            Ok(0) => calls.early += gas,
            Ok(queued) => {
                ctx.row_mut(handle).gas.expect(ahead, gas);
                // The early calls that it lets go may have come through another author.
                (calls.taken, self.taken) = (calls.taken + gas, self.taken + queued * gas);
            }
            Err(why) => ctx.reject(call, why),
        }
    }
}

impl BlockContext {
    /// Takes a block's calls, each batch with its author. Their signatures must have been checked. Nothing else about
    /// them is trusted.
    pub fn take_calls(&mut self, subnet: &Subnet, batches: &[(NodeIndex, &[SignedCall])]) {
        let (budget, mut passes) = (self.call_budgets(), BTreeMap::<TenantId, FairPass>::new());
        let mut by_author = batches.to_vec();
        by_author.sort_by_cached_key(|(author, _)| batches.iter().position(|(first, _)| first == author));
        // For each open cell, the author whose call to it came last, and that call's rank.
        let mut ranks = Vec::<Option<(NodeIndex, u64)>>::new();
        for (index, calls) in by_author {
            let author = Author { index, nodes: subnet.members.len() as u32 };
            for calls in calls.chunks(FORESEEN_KEYS) {
                self.foresee_calls(calls.iter());
                for call in calls {
                    let Some(handle) = self.open_for_sharing(call, author) else { continue };
                    let (row, tenant) = (self.row(handle), call.cell().tenant);
                    ranks.resize(self.cells.len(), None);
                    let last = ranks[handle.index()].filter(|(last, _)| *last == index).map(|(_, rank)| rank);
                    let gas = self.call_gas(handle, call.method());
                    let rank = last.unwrap_or_else(|| row.inbox.own_len() * row.gas.own()) + gas;
                    ranks[handle.index()] = Some((index, rank));
                    let new = || FairPass::new(subnet, budget(tenant));
                    passes.entry(tenant).or_insert_with(new).offer(
                        self,
                        author,
                        Offer { call, handle, gas, rank },
                    );
                }
            }
        }
        passes.values_mut().for_each(|pass| pass.finish(self));
        self.forget_copies_without_a_pass(batches.iter().flat_map(|(_, calls)| *calls));
    }

    /// Returns the call's cell, unless the call has been dealt with. No load on its tenant keeps an owner from its manager.
    fn open_for_sharing(&mut self, call: &SignedCall, author: Author) -> Option<CellHandle> {
        self.count_call(call);
        let is_exempt = call.cell().is_manager() || Failpoint::UnboundedAcceptance.is_set();
        let opened = self.open_callee(call).and_then(|handle| match is_exempt {
            true => self.try_call(handle, call, author, true).map(|_| None),
            false => Ok(Some(handle)),
        });
        opened.map_err(|why| self.reject(call, why)).ok()?
    }

    fn foresee_calls<'a>(&mut self, calls: impl Iterator<Item = &'a SignedCall>) {
        self.state.foresee(|foresight| {
            for call in calls {
                foresight.expect([&keys::cell(call.cell())]);
                foresight.expect([&keys::nonce(call.cell(), &call.sender())]);
            }
        });
    }

    fn count_call(&mut self, call: &SignedCall) {
        // Not charged to the tenant, or a faulty maker could spend its share by replaying old calls.
        self.meter.gas_used += LOOKUP_GAS;
        let load = self.meter.loads.entry(call.cell().tenant).or_default();
        load.calls += 1;
        load.call_bytes += call.bytes().len() as u64;
        load.gas += LOOKUP_GAS;
    }
}
