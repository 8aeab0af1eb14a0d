//! **`calls.share`.** Shares what a block accepts of each tenant's calls between their authors, and each author's part
//! between its cells.
//!
//! A lying author's calls have not been through admission, and a lying maker puts them first. So the order of a block's
//! batches must decide nothing between authors. Tenants are counted apart, or one could use up an honest author's share.
//!
//! A block has a *budget* of expected gas for each tenant. Calls that do not fit get `Overloaded`. Calls to a
//! manager do not count, and a batch without an author is the maker's.
//!
//! ```text
//! budget = max(max(1.5 − the tenant's backlog, 0.5) − what this block's slices and timers bring it, 0.25), in blocks' gas
//! rank   = the expected gas of the cell's own queue, and of this author's calls to it up to this one
//! ```
//!
//! - The author that has had least goes next, with its calls of the lowest rank, so loading one cell shuts
//!   nobody out of others. Ranks up to 250,000 are alike.
//! - An author gets at most its share of a block's gas, as in `batches.share`. That is 1 / n, or twice the
//!   (f + 1)-th highest *peak*, and the f busiest pool their f / n. A peak is the most that an author has had
//!   in one block, this one included, and fades out in 4 s of running time. So liars add at most f shares to
//!   honest calls' wait.
//! - Once the budget is spent, or 65,536 messages wait for the tenant, an author with under 1 / n of it may
//!   still call *lightly loaded* cells. Those are the cells whose own queue has under 64 messages, and under
//!   a 32nd of a block's gas.
//! - Early calls need never run, so they have a separate share.

use std::cmp::Reverse;

use tess_protocol::api::Rejection;
use tess_protocol::{NodeIndex, Subnet, TenantId};
use tess_state::PREFETCHED_KEYS;

use super::calls::BlockCall;
use crate::bounds::{FIRST_RANK_GAS, TENANT_INBOX_MAX};
use crate::{BlockContext, CellHandle};

/// An author's assured part is taken in about so many turns.
const TURNS: u64 = 4;

/// A call to a cell that exists.
#[derive(Clone, Copy)]
struct Offer<'a> {
    call: BlockCall<'a>,
    handle: CellHandle,
    gas: u64,
    /// What the cell is expected to have run by the end of this call, of its own queue and of this author's calls.
    rank: u64,
}

/// One tenant's calls in one block. All its figures are expected gas.
pub(super) struct FairPass<'a> {
    subnet: &'a Subnet,
    budget: u64,
    taken: u64,
    /// An equal part of the budget, which each author gets whatever the others take.
    assured: u64,
    /// The most that one author gets.
    share: u64,
    /// The same for early calls. It is not pooled, since what authors take does not count those.
    early_share: u64,
    authors: Vec<AuthorsCalls<'a>>,
}

/// What one author has had of a [`FairPass`], and its calls that have yet to be looked at.
struct AuthorsCalls<'a> {
    author: NodeIndex,
    taken: u64,
    /// The most that it has lately had in an earlier block.
    peak: u64,
    /// The cell and the rank of its last call.
    last: Option<(CellHandle, u64)>,
    /// Early calls need never run, so anyone could send an honest node enough of them to raise its share, or to use it up.
    early: u64,
    /// The next is last, once they have been sorted.
    left: Vec<Offer<'a>>,
}

impl AuthorsCalls<'_> {
    fn new(author: NodeIndex, peak: u64) -> Self {
        Self { author, taken: 0, peak, last: None, early: 0, left: Vec::new() }
    }
}

impl<'a> FairPass<'a> {
    pub(super) fn new(
        ctx: &BlockContext,
        subnet: &'a Subnet,
        budget: u64,
        peaks: impl Iterator<Item = (NodeIndex, u64)>,
    ) -> Self {
        let [assured, share] =
            [budget.min(ctx.gas_limit), ctx.gas_limit].map(|gas| subnet.author_share(gas, []));
        let authors = peaks.map(|(author, peak)| AuthorsCalls::new(author, peak)).collect();
        Self { subnet, budget, taken: 0, assured, share, early_share: share, authors }
    }

    /// A cell's calls must come together. Those of the first rank are taken at once, while their rows are in the cache.
    pub(super) fn offer(&mut self, ctx: &mut BlockContext, handle: CellHandle, call: BlockCall<'a>) {
        let author = call.author.index;
        let index = self.authors.iter().position(|it| it.author == author).unwrap_or_else(|| {
            self.authors.push(AuthorsCalls::new(author, 0));
            self.authors.len() - 1
        });
        let (row, gas) = (ctx.row(handle), ctx.call_gas(handle, call.signed.method_bytes()));
        let last = self.authors[index].last.filter(|(last, _)| *last == handle);
        let rank = last.map_or_else(|| row.inbox.own_len() * row.gas.own(), |(_, rank)| rank) + gas;
        self.authors[index].last = Some((handle, rank));
        let offer = Offer { call, handle, gas, rank };
        if offer.rank <= FIRST_RANK_GAS && self.authors[index].taken < self.assured {
            self.decide(ctx, index, offer);
        } else {
            self.authors[index].left.push(offer);
        }
    }

    /// The author that has had least goes next, with its calls of the lowest rank.
    pub(super) fn finish(mut self, ctx: &mut BlockContext, tenant: TenantId) {
        for calls in &mut self.authors {
            calls.left.sort_unstable_by_key(|it| Reverse((it.rank.max(FIRST_RANK_GAS), it.call.position)));
        }
        while let Some((index, next)) = self
            .authors
            .iter()
            .enumerate()
            .filter(|(_, it)| !it.left.is_empty())
            .min_by_key(|(_, it)| it.taken)
        {
            let takes = || self.authors.iter().map(|it| it.taken.max(it.peak));
            self.share = self.subnet.author_share(ctx.gas_limit, takes());
            self.early_share = self.subnet.unpooled_share(ctx.gas_limit, takes());
            // If this author is at the share, all that have calls left are, so nothing can raise it any more.
            let turn_end = if next.taken < self.share {
                self.share.min(next.taken + self.assured / TURNS)
            } else {
                u64::MAX
            };
            let mut prefetched = 0;
            while self.authors[index].taken < turn_end && !self.authors[index].left.is_empty() {
                let left = &mut self.authors[index].left;
                if prefetched == 0 {
                    ctx.prefetch_calls(
                        left.iter().rev().take(PREFETCHED_KEYS).map(|offer| offer.call.signed),
                    );
                    prefetched = PREFETCHED_KEYS;
                }
                prefetched -= 1;
                left.pop().into_iter().for_each(|offer| self.decide(ctx, index, offer));
            }
        }
        let least_share = self.subnet.author_share(ctx.gas_limit, []);
        let risen = self.authors.iter().filter(|it| it.taken > it.peak && 2 * it.taken > least_share);
        ctx.acceptance.new_peaks.extend(risen.map(|it| (tenant, it.author, it.taken)));
    }

    fn decide(&mut self, ctx: &mut BlockContext, index: usize, Offer { call, handle, gas, .. }: Offer) {
        let calls = &mut self.authors[index];
        if calls.taken >= self.share || (calls.early >= self.early_share && ctx.is_early(call.signed)) {
            return ctx.reject(call.signed, Rejection::Overloaded);
        }
        // One costly call can take an author far past its part, and that must not shut out the others' idle cells.
        let has_room = (self.taken < self.budget && ctx.account_of(handle).usage.waiting < TENANT_INBOX_MAX)
            || (calls.taken < self.assured && ctx.is_light(handle));
        let ahead = ctx.row(handle).inbox.own_len();
        match ctx.try_call(handle, call, has_room) {
            Ok(0) => calls.early += gas,
            Ok(queued) => {
                ctx.row_mut(handle).gas.expect(ahead, gas);
                // The early calls that it lets go may have come through another author.
                (calls.taken, self.taken) = (calls.taken + gas, self.taken + queued * gas);
            }
            Err(why) => ctx.reject(call.signed, why),
        }
    }
}
