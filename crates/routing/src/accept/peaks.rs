//! Rule `calls.share`. The most that each author has lately had of a tenant's budget in one block.
//!
//! Honest authors are about equally busy, but only over several blocks: two batches of one often meet in a block that has none
//! of another. So what an honest author needs is judged from these peaks, and not from one block alone.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{NodeIndex, TenantId, Time};

use crate::BlockContext;
use crate::bounds::AUTHOR_PEAK_LIFETIME;
use crate::layout::{self, Rows};

/// Expected gas, and the running time from which it fades. It lists only authors whose peaks could raise a share.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AuthorPeaks(BTreeMap<NodeIndex, (u64, Time)>);

/// What is left of a peak, which fades evenly to nothing.
fn faded((gas, since): (u64, Time), now: Time) -> u64 {
    let left = AUTHOR_PEAK_LIFETIME.saturating_sub(now.since(since));
    (u128::from(gas) * left.as_micros() / AUTHOR_PEAK_LIFETIME.as_micros()) as u64
}

impl BlockContext {
    /// As they were before this block.
    pub(super) fn author_peaks(
        &mut self,
        tenant: TenantId,
    ) -> impl Iterator<Item = (NodeIndex, u64)> + use<> {
        let AuthorPeaks(peaks) = self.state.read(&layout::author_peaks(tenant)).unwrap_or_default();
        let now = self.router.counters.running;
        peaks.into_iter().map(move |(author, peak)| (author, faded(peak, now)))
    }

    pub(crate) fn close_author_peaks(&mut self) {
        let now = self.router.counters.running;
        for (tenant, author, gas) in std::mem::take(&mut self.acceptance.new_peaks) {
            let key = layout::author_peaks(tenant);
            let AuthorPeaks(mut peaks) = self.state.read(&key).unwrap_or_default();
            peaks.retain(|other, peak| faded(*peak, now) > if *other == author { gas } else { 0 });
            peaks.entry(author).or_insert((gas, now));
            self.state.write(&key, &AuthorPeaks(peaks));
        }
    }
}
