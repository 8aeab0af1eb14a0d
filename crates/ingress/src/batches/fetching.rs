//! Rule A1. Getting the batches that a block names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_failpoints::Failpoint;
use tess_peers::{FirstTry, Peers};
use tess_protocol::limits::{BLOCK_BATCHES_MAX, BLOCK_BYTES_MAX, BLOCK_CALLS_MAX};
use tess_protocol::{Batch, BatchId, Block, Height, NodeIndex, NodeSet, Time};

use super::pool::{Pool, Source};
use super::validation::Validity;

/// A fetch's timeout allows this much for each batch that is on its way.
const TRANSFER_TIME: Duration = Duration::from_millis(1);

/// Whether this node can vouch for a block's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    /// All are held, and the maker's stream slices are valid.
    Held,
    /// Some are being fetched or checked.
    Pending,
    /// The block is too large, or its stream slices are not valid.
    Invalid,
}

/// Why a batch is being fetched.
pub(super) struct Need {
    /// Of the block that names it.
    pub(super) height: Height,
    pub(super) is_finalized: bool,
}

/// One search for a batch. Each maker's block has its own, or a liar could name the batch first and have the questions
/// sent to the wrong peers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Search {
    batch: BatchId,
    /// Absent for a finalized block.
    maker: Option<NodeIndex>,
}

impl Pool {
    /// Whether `block` deserves a vote. Missing batches are asked of its maker, and then of its other `voters`.
    ///
    /// Later makers read a block's stream slices to know where to go on from, so those are checked before the vote.
    pub fn check(&mut self, now: Time, block: &Block, voters: NodeSet) -> Availability {
        let ids = &block.payload.batches;
        let held: Vec<_> = ids.iter().filter_map(|id| self.get(*id)).collect();
        let slices: Vec<_> =
            held.iter().filter(|batch| !batch.has_only_calls()).map(|batch| batch.id()).collect();
        if ids.len() > BLOCK_BATCHES_MAX
            || held.iter().map(|batch| batch.size()).sum::<usize>() > BLOCK_BYTES_MAX
            || held.iter().map(|batch| batch.calls().len()).sum::<usize>() > BLOCK_CALLS_MAX
            || slices.len() > 1
        {
            return Availability::Invalid;
        }
        let is_complete = held.len() == ids.len();
        if !is_complete {
            ids.iter().for_each(|id| _ = self.held.entry(*id).and_modify(|held| held.is_named = true));
            self.keep_needs(|_, need| need.is_finalized || need.height.next() >= block.height);
            let first_try =
                if block.maker == self.me { FirstTry::Several } else { FirstTry::Peer(block.maker) };
            match Failpoint::MakerNotAsked.is_set() {
                false => self.fetch(now, block, voters, first_try, false),
                true => self.fetch(now, block, voters.without(block.maker), FirstTry::Any, false),
            }
        }
        match slices.first().map_or(Validity::Valid, |id| self.check_here(*id, NodeSet::EMPTY)) {
            Validity::Invalid => Availability::Invalid,
            Validity::Valid if is_complete => Availability::Held,
            _ => Availability::Pending,
        }
    }

    /// The valid batches of a finalized block, once all its batches are here and are known to be valid or not.
    pub fn gather(&mut self, now: Time, block: &Block, peers: &Peers) -> Option<Vec<Arc<Batch>>> {
        // A node that is far behind asks for a few blocks at a time, lest the answers time out behind each other.
        if self.needs.values().filter(|need| need.is_finalized && need.height < block.height).count()
            < BLOCK_BATCHES_MAX
        {
            self.fetch(now, block, self.everyone.without(self.me), FirstTry::Any, true);
        }
        self.validate(now, block, peers);
        let mut valid = Vec::new();
        for id in &block.payload.batches {
            let held = self.held.get(id)?;
            match held.validity {
                Validity::Valid => valid.push(held.batch.clone()),
                Validity::Invalid => {}
                Validity::Unknown | Validity::Awaited | Validity::Checking { .. } => return None,
            }
        }
        // A batch may have come from its author after the block was finalized.
        self.dequeue(now, block);
        Some(valid)
    }

    fn fetch(&mut self, now: Time, block: &Block, sources: NodeSet, first_try: FirstTry, is_finalized: bool) {
        for id in block.payload.batches.iter().filter(|id| !self.held.contains_key(*id)) {
            let need = self.needs.entry(*id).or_insert(Need { height: block.height, is_finalized });
            // A batch that execution is waiting for is not also sought for a block that may be a liar's.
            if is_finalized || !need.is_finalized {
                *need = Need { height: block.height, is_finalized };
                let search = Search { batch: *id, maker: (!is_finalized).then_some(block.maker) };
                self.fetcher.want(search, sources, first_try, now);
            }
        }
    }

    /// Takes batches that a peer has served. Those that nobody asked for are dropped.
    pub fn served(&mut self, now: Time, server: NodeIndex, batches: Vec<Arc<Batch>>) {
        for batch in batches {
            if self.needs.contains_key(&batch.id()) {
                self.hold(now, Some(Source::Server(server)), batch);
            }
        }
    }

    /// Up to about a block's worth of the batches that a peer asks for.
    pub fn serve(&self, wanted: &[BatchId]) -> Vec<Arc<Batch>> {
        let mut bytes = 0;
        let held = wanted.iter().take(BLOCK_BATCHES_MAX).filter_map(|id| self.get(*id));
        held.take_while(|batch| {
            bytes += batch.size();
            bytes <= BLOCK_BYTES_MAX
        })
        .cloned()
        .collect()
    }

    /// Whom to ask for what, now.
    pub fn fetches(&mut self, now: Time, peers: &mut Peers) -> BTreeMap<NodeIndex, Vec<BatchId>> {
        let under_way = self.needs.values().filter(|need| need.is_finalized).count();
        let timeout = peers.round_trip().timeout() + TRANSFER_TIME * under_way as u32;
        let questions = self.fetcher.poll(now, timeout, &mut peers.health).into_iter();
        let batches = |mut searches: Vec<Search>| {
            searches.dedup_by_key(|search| search.batch);
            searches.into_iter().map(|search| search.batch).collect()
        };
        questions.map(|(peer, searches)| (peer, batches(searches))).collect()
    }

    /// When [`fetches`](Self::fetches) or [`take_unchecked`](Self::take_unchecked) may next have something.
    pub fn deadline(&self) -> Time {
        self.awaited.iter().map(|awaited| awaited.due).fold(self.fetcher.deadline(), Time::min)
    }

    /// Ends every search for a batch that has arrived. Returns why it was needed.
    pub(super) fn end_need(&mut self, batch: BatchId) -> Option<Need> {
        let need = self.needs.remove(&batch)?;
        for maker in self.everyone.iter().map(Some).chain([None]) {
            self.fetcher.done(&Search { batch, maker });
        }
        Some(need)
    }

    pub(super) fn keep_needs(&mut self, is_kept: impl FnMut(&BatchId, &mut Need) -> bool) {
        self.needs.retain(is_kept);
        self.fetcher.retain(|search| self.needs.contains_key(&search.batch));
    }
}
