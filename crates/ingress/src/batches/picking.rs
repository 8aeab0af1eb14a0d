//! Rule A6. Which batches a maker names, and whether another maker has named what it should.

use std::sync::Arc;

use tess_protocol::limits::{BLOCK_BATCHES_MAX, BLOCK_CALLS_MAX};
use tess_protocol::{Batch, BatchId, Block, NodeIndex, Time};

use super::pool::{Pool, Queue, Source};
use super::validation::Validity;

/// How much of each source's a block may name before a quorum has acknowledged it. A lying author can hide such batches
/// from the voters, who then ask the maker, so this bounds how much the liars can make a maker send.
const UNACKNOWLEDGED_BYTES_MAX: usize = 64 << 10;
/// No honest batch has more calls. One that did could fill a block alone.
const BATCH_CALLS_MAX: usize = BLOCK_CALLS_MAX / 3;

impl Pool {
    /// `from` says that it holds these batches.
    pub fn acknowledged(&mut self, from: NodeIndex, batches: &[BatchId]) {
        for id in batches {
            self.held.entry(*id).and_modify(|held| _ = held.holders.insert(from));
        }
    }

    /// What to acknowledge after `chain`: the oldest batches of each source that it has not named. These are repeated in
    /// every round, so an acknowledgement that is lost, or that overtakes its batch, costs one round.
    pub fn unnamed(&self, chain: &[&Block]) -> Vec<BatchId> {
        let each = BLOCK_BATCHES_MAX / (2 * self.everyone.len());
        self.queues
            .values()
            .flat_map(|queue| self.waiting(queue, chain).take(each))
            .map(|batch| batch.id())
            .collect()
    }

    /// Whether some batch waits for a block after `chain`.
    pub fn has_waiting(&self, now: Time, chain: &[&Block]) -> bool {
        self.sources(now).any(|(_, queue)| self.waiting(queue, chain).next().is_some())
    }

    /// The batches for a block after `chain`. The source that would have had fewest bytes goes next, so none can
    /// crowd out another. One place is left for the maker's own batch of stream slices.
    pub fn pick(&self, now: Time, chain: &[&Block], bytes_max: usize) -> Vec<BatchId> {
        let mut offers = Vec::new();
        for (source, queue) in self.sources(now) {
            let (mut given, mut unacknowledged) = (0, 0);
            for batch in self.waiting(queue, chain) {
                unacknowledged += if self.is_acknowledged(source, batch) { 0 } else { batch.size() };
                if unacknowledged > UNACKNOWLEDGED_BYTES_MAX {
                    break;
                }
                given += batch.size();
                offers.push((given, source, batch));
            }
        }
        offers.sort_by_key(|(given, _, batch)| (*given, self.held[&batch.id()].since));

        let (mut picked, mut bytes, mut calls, mut passed_over) = (Vec::new(), 0, 0, Vec::new());
        // A large batch would never have its turn among a flood of small ones, so the oldest batch goes first.
        if let Some(oldest) = (0..offers.len()).min_by_key(|place| self.held[&offers[*place].2.id()].since) {
            offers[..=oldest].rotate_right(1);
        }
        for (given, source, batch) in offers {
            let fits = bytes + batch.size() <= bytes_max
                && calls + batch.calls().len() <= BLOCK_CALLS_MAX
                && picked.len() < BLOCK_BATCHES_MAX - 1;
            // An author's batches stay in order, because a client's nonces usually rise from one to the next.
            if fits && !passed_over.contains(&source) {
                (bytes, calls) = (bytes + batch.size(), calls + batch.calls().len());
                picked.push((given, batch.id()));
            } else {
                passed_over.push(source);
            }
        }
        // Routing turns away a block's last calls if it has no gas for them, and those should be the largest source's.
        picked.sort_by_key(|(given, _)| *given);
        picked.into_iter().map(|(_, id)| id).collect()
    }

    /// Rule B4. Whether `block` leaves out a batch that this node sealed before `sealed_by`, and most other authors'
    /// too. Liars can make it seem that their own batches were left out, but not this node's.
    pub fn is_omitted_from(&self, block: &Block, chain: &[&Block], sealed_by: Time) -> bool {
        let is_omitted = |source: &Source| {
            let first = self.waiting(self.queues.get(source)?, chain).next()?;
            (first.size() <= UNACKNOWLEDGED_BYTES_MAX).then(|| !block.payload.batches.contains(&first.id()))
        };
        let own = Source::Author(self.me);
        let own_first = self.queues.get(&own).and_then(|queue| self.waiting(queue, chain).next());
        own_first.is_some_and(|batch| self.held[&batch.id()].since < sealed_by)
            && is_omitted(&own) == Some(true)
            && self
                .queues
                .keys()
                .filter_map(is_omitted)
                .map(|omitted| if omitted { 1 } else { -1 })
                .sum::<i32>()
                > 0
    }

    /// An author that has just sent a forgery would only waste more of the checkers' time.
    fn sources(&self, now: Time) -> impl Iterator<Item = (Source, &Queue)> {
        let is_forger =
            move |source| matches!(source, Source::Author(author) if self.forgers.is_suspect(now, author));
        self.queues
            .iter()
            .map(|(source, queue)| (*source, queue))
            .filter(move |(source, _)| !is_forger(*source))
    }

    /// Only a batch of calls alone is of use to any maker. Stream slices are chosen for one maker's block.
    fn waiting<'a>(&'a self, queue: &'a Queue, chain: &'a [&Block]) -> impl Iterator<Item = &'a Arc<Batch>> {
        queue.batches.iter().filter(|batch| {
            batch.has_only_calls()
                && batch.calls().len() <= BATCH_CALLS_MAX
                && !chain.iter().any(|block| block.payload.batches.contains(&batch.id()))
                && self.held.get(&batch.id()).is_some_and(|held| held.validity != Validity::Invalid)
        })
    }

    /// This node sent its own batches to everyone, so they need no acknowledgement.
    fn is_acknowledged(&self, source: Source, batch: &Batch) -> bool {
        source == Source::Author(self.me)
            || self.held[&batch.id()].holders.len() >= self.everyone.len() - self.faults
    }
}
