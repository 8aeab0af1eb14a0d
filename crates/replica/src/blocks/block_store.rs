//! The blocks of the log: those on their way to execution, and those that a peer may still need.
//!
//! **`catch-up.log`.** A node serves every block in its log, final or not. It prunes below its durable
//! checkpoint or its last dropped pin, whichever is lower. It serves each logged batch until it drops a later
//! pin, or until every peer has executed up to its oldest pin and none asks for offers.
//!
//! A node at a gap in its log asks all peers for the blocks below, newest first, and checks each against its
//! child. It builds skip blocks (`vote.outage`) from a block below, its own or the peer's, nearest first.
//! Each answer is allowed one failure of each of the two, and each source 25,000 blocks a second that are
//! built in vain. A peer with a long series of skip blocks serves a few blocks from far down it.

mod feeding;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tess_consensus::{Record, fill_gaps};
use tess_failpoints::{Failpoint, probe};
use tess_peers::RateLimiter;
use tess_protocol::{BatchId, Block, Height, NodeIndex, Time};

/// Within a frame, even if each names all the batches it may.
const BLOCKS_SERVED_MAX: usize = 128;
/// Rule `vote.outage`. Logs leave out at most so many skip blocks in a series. They are built again from the block below, and at
/// a rate for each source that may have named a false one.
const SKIPPED_MAX: u64 = 5 * 8192;
const SKIP_BLOCKS_PER_S: u64 = 25_000;
/// How far down such a series the bases are that a peer is served.
const FAR_BASES: [u64; 8] = [256, 512, 1024, 2048, 4096, 8192, 16_384, 32_768];
/// Rule `snapshot.consensus-ahead`. A node that spools this much while it neither fetches a piece nor executes a block is
/// stuck, and must not fill its disk.
pub(crate) const SPOOLED_IN_VAIN_MAX: usize = 1 << 30;

/// Where a spooled block's batches are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Spooled {
    OnDisk,
    BeingRead,
    /// They could not be read, and must be fetched.
    Lost,
}

/// Rule `catch-up.log`. Tries one source's blocks in turn as the base of a series of skip blocks. Each try holds up the thread that
/// votes, so an answer gets only one that fails.
struct BaseSearch {
    skip_blocks: RateLimiter,
    /// The end of the gap, and how many tries there have been for it.
    tries: (Height, usize),
}

impl BaseSearch {
    fn new() -> Self {
        Self { skip_blocks: RateLimiter::new(SKIP_BLOCKS_PER_S, Duration::ZERO), tries: Default::default() }
    }

    /// Tries one of `bases` if the source can pay for that, and returns it if it leads to `child`. Only a failure is charged.
    fn try_next<'a>(&mut self, now: Time, bases: &[&'a Block], child: &Block) -> Option<&'a Block> {
        let tries = if self.tries.0 == child.height { self.tries.1 } else { 0 };
        let base = bases[tries.checked_rem(bases.len()).filter(|_| self.skip_blocks.allows(now))?];
        if leads_to(base, child) {
            return Some(base);
        }
        self.skip_blocks.spend(now, child.height.above(base.height));
        self.tries = (child.height, tries + 1);
        None
    }
}

/// Each skip block is dated a tick after its parent. The two must be at most [`SKIPPED_MAX`] heights apart.
fn is_dated_like_base(base: &Block, skip_block: &Block) -> bool {
    base.time + Block::TICK * skip_block.height.above(base.height) as u32 == skip_block.time
}

/// Whether only skip blocks lie between the two. None of them is kept.
fn leads_to(base: &Block, child: &Block) -> bool {
    let parent = (1..child.height.above(base.height)).fold(base.clone(), |block, _| block.skip_block());
    parent.hash() == child.parent
}

/// Rule `catch-up.log`. Holds every block of the log until the log is pruned, and hands the finalized ones to execution in order.
pub(crate) struct BlockStore {
    /// The blocks that are known to be final. A snapshot leaves a gap among them.
    blocks: BTreeMap<Height, Block>,
    /// The heights of those that carry a payload, and of those whose child is missing. With these, a poll need not walk
    /// the thousands of empty blocks that a long outage leaves.
    payloads: BTreeSet<Height>,
    childless: BTreeSet<Height>,
    /// The log's blocks at other heights. This node may never learn which was finalized, but a peer that knows the
    /// child can tell, and this may be the only copy within its reach.
    undecided: BTreeMap<Height, Vec<Block>>,
    /// For each peer's answers, and for this node's own blocks.
    base_searches: BTreeMap<Option<NodeIndex>, BaseSearch>,
    nodes: usize,
    executed: Height,
    executed_time: Time,
    /// The height of the checkpoint at the start.
    started_from: Option<Height>,
    /// Each block that is with the state worker, and when it was handed over.
    executing: VecDeque<(Height, Time)>,
    /// Rule `snapshot.consensus-ahead`. Execution can go on from a state at any of these heights, as far as the last,
    /// without fetching a batch.
    kept: RangeInclusive<Height>,
    spooled: BTreeMap<Height, Spooled>,
    /// The bytes spooled since the last true piece or executed block.
    spooled_in_vain: usize,
    spooled_in_vain_max: usize,
    /// Of all the batches handed over.
    bytes: u64,
}

impl BlockStore {
    /// `bases` are the blocks of the checkpoints and snapshots that the log names, which are all final.
    pub(crate) fn from_log<'a>(
        bases: impl Iterator<Item = Block>,
        records: impl IntoIterator<Item = &'a Record>,
        nodes: usize,
        spooled_in_vain_max: usize,
    ) -> Self {
        let mut store = Self {
            blocks: BTreeMap::new(),
            payloads: BTreeSet::new(),
            childless: BTreeSet::new(),
            undecided: BTreeMap::new(),
            base_searches: BTreeMap::new(),
            nodes,
            executed: Height::GENESIS,
            executed_time: Time::default(),
            started_from: None,
            executing: VecDeque::new(),
            kept: Height::GENESIS..=Height::GENESIS,
            spooled: BTreeMap::new(),
            spooled_in_vain: 0,
            spooled_in_vain_max,
            bytes: 0,
        };
        records.into_iter().for_each(|record| store.logged(record));
        bases.for_each(|base| store.finalized(base));
        if Failpoint::LogNotServed.is_set() {
            store.forget_below(store.unbroken_from());
        }
        store
    }

    /// Takes the blocks of a record that is in the log.
    pub(crate) fn logged(&mut self, record: &Record) {
        let Record::Adopted(chain) = record else { return };
        for block in &chain.blocks {
            if !self.blocks.contains_key(&block.height) {
                let rivals = self.undecided.entry(block.height).or_default();
                rivals.extend((!rivals.contains(block)).then(|| block.clone()));
            }
        }
    }

    pub(crate) fn restart_from(&mut self, base: &Block) {
        (self.executed, self.executed_time) = (base.height, base.time);
        self.started_from.get_or_insert(base.height);
        self.executing.clear();
        self.finalized(base.clone());
    }

    /// Rule `epoch.skipped`. Whether this is the last block of an epoch that is known only from the proof of the handover. It says
    /// nothing of the calls on this disk, and the subnet may have skipped it.
    pub(crate) fn is_only_proven(&self, block: &Block) -> bool {
        block.end.is_reached()
            && !self.blocks.contains_key(&block.height.minus(1))
            && self.started_from.is_none_or(|start| start != block.height && start != block.height.next())
    }

    /// Rule `epoch.skipped`. Counts the `first` block of an epoch as handed over, and forgets those that will now never be executed.
    /// Its parent stays, since a start would put that back.
    pub(crate) fn skip_to(&mut self, now: Time, first: Height) {
        let is_kept = |height: &Height| *height <= self.executed || height.next() >= first;
        self.blocks.retain(|height, _| is_kept(height));
        self.payloads.retain(is_kept);
        self.childless.retain(is_kept);
        self.executing.push_back((first, now));
    }

    pub(crate) fn executed_height(&self) -> Height {
        self.executed
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn executed_time(&self) -> Time {
        self.executed_time
    }

    /// How many blocks are with the state worker.
    pub(crate) fn executing(&self) -> usize {
        self.executing.len()
    }

    pub(crate) fn unexecuted_payloads(&self) -> impl Iterator<Item = &Block> {
        self.payloads.range(self.executed.next()..).filter_map(|height| self.blocks.get(height))
    }

    /// Takes a finalized block, and with it as many of its ancestors as were undecided.
    pub(crate) fn finalized(&mut self, block: Block) {
        self.undecided.remove(&block.height);
        let mut next = Some(block);
        while let Some(block) = next {
            let mut below = self.undecided.remove(&block.height.minus(1)).into_iter().flatten();
            next = below
                .find(|parent| parent.hash() == block.parent)
                .or_else(|| self.first_of_epoch_below(&block));
            self.payloads.extend((!block.payload.is_empty()).then_some(block.height));
            self.childless.remove(&block.height.minus(1));
            self.childless.extend((!self.blocks.contains_key(&block.height.next())).then_some(block.height));
            self.blocks.insert(block.height, block);
        }
    }

    /// The parent of `child`, if that is missing and is the first block of an epoch. No maker sends such a block, so no log
    /// need hold it, but it follows from the block before.
    fn first_of_epoch_below(&self, child: &Block) -> Option<Block> {
        let last = Some(child.height.minus(2)).filter(|last| !self.blocks.contains_key(&last.next()))?;
        let held = self.undecided.get(&last).into_iter().flatten().chain(self.blocks.get(&last));
        held.filter_map(Block::first_of_next_epoch).find(|first| first.hash() == child.parent)
    }

    /// The batches that the state has yet to take on its way to the end of `unfinalized`, in order.
    pub(crate) fn unexecuted_batches(&self, unfinalized: &[&Block]) -> Vec<BatchId> {
        let blocks = self.unexecuted_payloads().chain(unfinalized.iter().copied());
        blocks.flat_map(|block| &block.payload.batches).copied().collect()
    }

    fn unexecuted(&self) -> impl Iterator<Item = &Block> {
        self.blocks.range(self.executed.next()..).map(|(_, block)| block)
    }

    /// The first block after a gap, if execution has come to one. A state can be older than the block from which
    /// consensus goes on, and consensus hands over each block only once.
    pub(crate) fn gap_below(&self) -> Option<Height> {
        self.unexecuted().next().map(|block| block.height).filter(|height| *height > self.executed.next())
    }

    /// The first block after the last gap.
    pub(crate) fn unbroken_from(&self) -> Height {
        let mut newest_first = self.blocks.keys().rev().copied();
        newest_first
            .find(|height| height.0 == 0 || !self.blocks.contains_key(&height.minus(1)))
            .unwrap_or_default()
    }

    /// The blocks just below `height`, newest first, whether or not they are known to be final.
    pub(crate) fn blocks_below(&self, height: Height) -> Vec<Block> {
        let undecided = self.undecided.range(..height).rev().flat_map(|(_, rivals)| rivals);
        let finalized = self.blocks.range(..height).rev().map(|(_, block)| block);
        let mut blocks: Vec<_> =
            finalized.take(BLOCKS_SERVED_MAX).chain(undecided.take(BLOCKS_SERVED_MAX)).collect();
        probe!("blocks: an undecided block is served", self.undecided.contains_key(&height.minus(1)));
        blocks.sort_by_key(|block| Reverse(block.height));
        blocks.into_iter().take(BLOCKS_SERVED_MAX).cloned().collect()
    }

    /// Rule `catch-up.log`. The same for a peer. In a series of skip blocks a few are from much further down, since it can build the rest.
    pub(crate) fn blocks_to_serve_below(&self, height: Height) -> Vec<Block> {
        let mut blocks = self.blocks_below(height);
        if let Some(top) = self.block(height.minus(1)).filter(|top| top.is_skip_block()) {
            let far = FAR_BASES
                .iter()
                .filter_map(|distance| self.block(Height(top.height.0.checked_sub(*distance)?)));
            let far = Vec::from_iter(far.filter(|base| is_dated_like_base(base, top)).cloned());
            blocks.truncate(BLOCKS_SERVED_MAX - far.len());
            blocks.extend(far);
        }
        blocks
    }

    /// Takes those of a peer's blocks, newest first, that are missing and are the parent of one that is final.
    pub(crate) fn fill_gap(&mut self, blocks: Vec<Block>) {
        for block in blocks.into_iter().flat_map(|block| [block.first_of_next_epoch(), Some(block)]).flatten()
        {
            let is_missing = block.height > self.executed && !self.blocks.contains_key(&block.height);
            let child = self.blocks.range(block.height..).next().map(|(_, child)| child);
            if is_missing && child.is_some_and(|child| child.parent == block.hash()) {
                probe!("blocks: a peer's block goes into a gap");
                probe!(
                    "blocks: a filled gap reaches undecided blocks",
                    self.undecided.contains_key(&block.height.minus(1))
                );
                self.finalized(block);
            }
        }
    }

    /// Rule `vote.outage`. The parent of the first block after the gap may be a skip block that is in no log, or the last of thousands.
    /// `blocks` are a peer's answer, newest first.
    pub(crate) fn fill_gap_with_skip_blocks(&mut self, now: Time, from: NodeIndex, blocks: &[Block]) {
        while let Some(child) = self.gap_below().and_then(|height| self.block(height)).cloned() {
            let may_be_base = |base: &&Block| {
                let distance = child.height.above(base.height);
                (2..=SKIPPED_MAX).contains(&distance)
                    && base.opinions.len() <= self.nodes
                    && (!child.is_skip_block() || is_dated_like_base(base, &child))
            };
            let own = self.blocks_below(child.height);
            let found = [(None, &own[..]), (Some(from), blocks)].into_iter().find_map(|(source, blocks)| {
                let bases = Vec::from_iter(blocks.iter().take(BLOCKS_SERVED_MAX).filter(may_be_base));
                self.base_searches.entry(source).or_insert_with(BaseSearch::new).try_next(now, &bases, &child)
            });
            let Some(base) = found else { return };
            let end = child.height;
            self.fill_gap(fill_gaps(vec![base.clone(), child]).into_iter().rev().collect());
            if self.gap_below() == Some(end) {
                return;
            }
        }
    }

    /// The highest block that is known to be final.
    pub(crate) fn newest_block(&self) -> Option<&Block> {
        self.blocks.values().next_back()
    }

    pub(crate) fn block(&self, height: Height) -> Option<&Block> {
        self.blocks.get(&height)
    }

    pub(crate) fn blocks_from(&self, height: Height) -> impl Iterator<Item = &Block> {
        self.blocks.range(height..).map(|(_, block)| block)
    }

    /// Returns when the block was handed over.
    pub(crate) fn executed(&mut self, block: &Block) -> Option<Time> {
        (self.executed, self.executed_time, self.spooled_in_vain) = (block.height, block.time, 0);
        self.executing.pop_front().map(|(_, at)| at)
    }

    /// Rule `making.room`. The lowest finalized payload that is still to be run. A missing block counts as having one.
    pub(crate) fn next_payload(&self) -> Option<Height> {
        let next = self.executed.next();
        let mut childless = self.childless.range(next..);
        let before_gap = childless.next().filter(|_| childless.next().is_some());
        let missing = self.gap_below().map(|_| next).or(before_gap.map(|height| height.next()));
        missing.into_iter().chain(self.payloads.range(next..).next().copied()).min()
    }

    pub(crate) fn handed_over(&self) -> Height {
        self.executing.back().map_or(self.executed, |(height, _)| *height)
    }

    pub(crate) fn forget_below(&mut self, height: Height) {
        self.blocks = self.blocks.split_off(&height);
        self.payloads = self.payloads.split_off(&height);
        self.childless = self.childless.split_off(&height);
        self.undecided = self.undecided.split_off(&height);
    }
}

#[cfg(test)]
mod tests {
    use tess_consensus::{Ballot, Chain, Quorum};

    use super::*;

    /// A made block at height 1, and skip blocks up to `height`.
    fn outage(height: usize) -> Vec<Block> {
        let made = Block { maker: NodeIndex(0), time: Time(1000), ..Block::default().skip_block() };
        std::iter::successors(Some(made), |it| Some(it.skip_block())).take(height).collect()
    }

    /// It has the empty state, and knows from a snapshot that it has since lost that `top` is final.
    fn restarted(logged: Vec<Block>, top: &Block) -> BlockStore {
        let quorum = Quorum { ballot: Ballot::notarize(top.height, top.hash()), signatures: Vec::new() };
        let records = [Record::Adopted(Chain { blocks: logged, quorum })];
        BlockStore::from_log([Block::default(), top.clone()].into_iter(), &records, 13, 0)
    }

    #[test]
    fn a_gap_of_skip_blocks_that_no_log_holds_is_filled() {
        let chain = outage(5000);
        let made = Block { maker: NodeIndex(1), time: Time(1 << 40), ..chain[4999].skip_block() };
        for top in [&chain[4999], &made] {
            for (own, of_peer) in [(vec![chain[0].clone()], vec![]), (vec![], vec![chain[0].clone()])] {
                let mut store = restarted(own, top);
                assert_eq!(store.gap_below(), Some(top.height));

                store.fill_gap_with_skip_blocks(Time(0), NodeIndex(1), &of_peer);

                assert_eq!(store.gap_below(), None);
                assert!(chain.iter().all(|block| store.block(block.height) == Some(block)));
            }
        }
    }

    #[test]
    fn a_false_block_below_such_a_gap_fills_nothing_and_delays_only_its_sender() {
        let chain = outage(5000);
        let mut store = restarted(Vec::new(), &chain[4999]);

        let false_base = Block { maker: NodeIndex(2), ..chain[0].clone() };
        store.fill_gap_with_skip_blocks(Time(0), NodeIndex(1), &[false_base]);
        store.fill_gap_with_skip_blocks(Time(0), NodeIndex(1), &chain[..1]);
        assert_eq!(store.gap_below(), Some(Height(5000)));

        store.fill_gap_with_skip_blocks(Time(0), NodeIndex(2), &chain[..1]);
        assert_eq!(store.gap_below(), None);
    }

    #[test]
    fn a_long_series_that_a_peer_holds_takes_only_a_few_answers() {
        let chain = outage(50_000);
        let top = &chain[49_999];
        let (peer, mut store) = (restarted(chain.clone(), top), restarted(Vec::new(), top));

        for answer in 0..8 {
            let blocks = peer.blocks_to_serve_below(store.gap_below().unwrap_or_default());
            store.fill_gap(blocks.clone());
            store.fill_gap_with_skip_blocks(Time(answer * 250_000), NodeIndex(1), &blocks);
        }

        assert_eq!(store.gap_below(), None);
    }

    /// So many blocks at height 1 that lead nowhere.
    fn false_bases(count: u64) -> Vec<Block> {
        Vec::from_iter((0..count).map(|time| Block { time: Time(time), ..outage(1).remove(0) }))
    }

    /// A made block whose parent nobody has, as in any download.
    fn far_block() -> Block {
        Block { height: Height(SKIPPED_MAX), maker: NodeIndex(0), ..Block::default() }
    }

    fn skip_blocks_built(store: &BlockStore) -> u64 {
        let paid_until = store.base_searches.values().map(|search| search.skip_blocks.ready_at().0);
        paid_until.sum::<u64>() * SKIP_BLOCKS_PER_S / 1_000_000
    }

    #[test]
    fn one_false_answer_costs_one_series_of_skip_blocks_beside_the_nodes_own() {
        let mut store = restarted(Vec::new(), &far_block());

        store.fill_gap_with_skip_blocks(Time(0), NodeIndex(1), &false_bases(128));

        assert!(skip_blocks_built(&store) <= 2 * SKIPPED_MAX, "{} were built", skip_blocks_built(&store));
    }

    #[test]
    fn peers_that_have_pruned_the_gap_do_not_each_make_a_node_try_its_own_blocks() {
        let mut store = restarted(false_bases(4), &far_block());

        (1..13).for_each(|peer| store.fill_gap_with_skip_blocks(Time(0), NodeIndex(peer), &[]));

        assert!(skip_blocks_built(&store) <= SKIPPED_MAX, "{} were built", skip_blocks_built(&store));
    }

    #[test]
    fn the_true_base_is_found_below_a_dead_branch() {
        let chain = outage(5000);
        let top = Block { maker: NodeIndex(1), ..chain[4999].skip_block() };
        let dead = chain[1..9].iter().map(|block| Block { maker: NodeIndex(2), ..block.clone() });
        let mut store = restarted(chain[..1].iter().cloned().chain(dead).collect(), &top);

        (0..12).for_each(|answer| store.fill_gap_with_skip_blocks(Time(answer * 250_000), NodeIndex(1), &[]));

        assert_eq!(store.gap_below(), None);
    }
}
