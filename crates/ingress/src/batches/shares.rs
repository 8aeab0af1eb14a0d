//! Rule `batches.share`. What each author has had of recent blocks.

use std::collections::{BTreeMap, BTreeSet};

use tess_protocol::limits::{BLOCK_BATCHES_MAX, BLOCK_BYTES_MAX};
use tess_protocol::{Batch, Block, Height, NodeIndex};

use super::pool::Pool;

/// The [`weight`] of a whole block.
pub(super) const BLOCK_WEIGHT: u64 = 1 << 20;
/// So many calls weigh a whole block, which can hold more. Only a share that busy honest authors have raised reaches the rest.
pub(super) const WEIGHT_CALLS: usize = 6_000;

/// The largest part that a batch takes of any of a block's limits, as in dominant resource fairness.
pub(super) fn weight(batch: &Batch) -> u64 {
    let parts =
        [(batch.size(), BLOCK_BYTES_MAX), (batch.check_count(), WEIGHT_CALLS), (1, BLOCK_BATCHES_MAX)];
    parts.into_iter().map(|(part, limit)| part as u64 * BLOCK_WEIGHT / limit as u64).fold(0, u64::max)
}

pub(super) type Accounts = BTreeMap<NodeIndex, Account>;

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    /// What the author has had beyond its shares, as in deficit round robin. A batch cannot be cut, so it may overdraw.
    pub(super) debt: u64,
    /// The last block that named a batch of its.
    pub(super) named_at: Height,
}

impl Pool {
    /// The accounts after some more blocks. Only a batch that was waiting counts, or a liar could run up an honest
    /// author's debt by naming its old batches.
    pub(super) fn accounts_after(&self, chain: &[&Block]) -> Accounts {
        let mut accounts = self.accounts.clone();
        let mut counted = BTreeSet::new();
        for block in chain {
            let new = block.payload.batches.iter().filter(|id| counted.insert(**id));
            for held in new.filter_map(|id| self.held.get(id)).filter(|held| held.batch.is_for_any_block()) {
                if let Some(account) = held.queue.map(|author| accounts.entry(author).or_default()) {
                    *account = Account { debt: account.debt + weight(&held.batch), named_at: block.height };
                }
            }
            let share = self.subnet.author_share(BLOCK_WEIGHT, accounts.values().map(|account| account.debt));
            accounts.values_mut().for_each(|account| account.debt = account.debt.saturating_sub(share));
        }
        accounts
    }
}
