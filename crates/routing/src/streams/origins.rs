//! **`slices.origins`.** Which slices a subnet has taken from a peer, whatever their numbers were and whatever the clocks said.
//!
//! A subnet goes back only by starting its nodes, so all that one run of a maker's process made lies on one history, and is taken in
//! order. The receiver therefore notes only how far it has got in each run.
//!
//! Each slice names its *run* and its position there. A run is the blocks of one incarnation of a maker,
//! between two pauses of 2 s in the chain. A subnet notes how far it has got in the last 1,025 runs of each
//! of a peer's makers. Once a list is full, nothing shows whether a slice from before its first run was
//! taken, so `realign` refuses to go on until it is told the backup's height. So it does if a slice that seems taken
//! was made at a height that the makers doubt (`restore.suspected`).
//!
//! Slices of version 15 or older have only dates. Such a slice counts as taken if it is no later than the
//! last that the peer took, and lies in none of the peer's *gaps*. Those are up to 256 spans of 2 s or more
//! between the dates that it took.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::{
    Block, BlockHash, Height, Incarnation, NodeIndex, SubnetId, Time, TimeGaps, encode, keys,
};
use tess_state::State;

use crate::BlockContext;
use crate::bounds::ROW_BYTE_GAS;
use crate::layout::Rows;
use crate::streams::stamps::Stamp;

/// The low bits of a position count a block's slices for one peer.
const INDEX_BITS: u32 = 16;

/// The blocks of one incarnation of a maker, between two pauses of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Run {
    pub(crate) maker: NodeIndex,
    id: u64,
}

impl Run {
    /// Stands for all that version 15 and older made. Its positions are dates, and no subnet has a node of its index.
    const DATED: Self = Self { maker: NodeIndex(u8::MAX), id: 0 };
}

/// Where a slice was made.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub(crate) run: Run,
    /// It rises within a run.
    pub(crate) position: u64,
}

impl Origin {
    pub(crate) fn dated(Stamp(date): Stamp) -> Self {
        Self { run: Run::DATED, position: date }
    }

    /// Whether a subnet has taken the slice, if that is its progress in the run, and it has noted these gaps. `None` if it cannot tell.
    pub(crate) fn is_taken(self, progress: Progress, gaps: &TimeGaps) -> Option<bool> {
        match progress {
            Progress::Reached(position) => Some(
                self.position <= position && !(self.run == Run::DATED && gaps.contains(Time(self.position))),
            ),
            Progress::ForgottenBefore(position) => (self.position > position).then_some(false),
        }
    }

    /// Of the block that made the slice.
    pub(crate) fn height(self) -> Option<Height> {
        (self.run != Run::DATED).then_some(Height(self.position >> INDEX_BITS))
    }
}

/// How far a subnet has got in one of a peer's runs.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Progress {
    /// The highest position that it has taken, or 0.
    Reached(u64),
    /// The run is not in its maker's list, which is full, and begins with a run that reached this position.
    ForgottenBefore(u64),
}

/// What gives one block's slices their stamps and origins.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stamper {
    /// No other block has it, on any history.
    seed: u64,
    maker: NodeIndex,
    height: Height,
    incarnation: Option<Incarnation>,
}

impl Stamper {
    /// `before` is the time of the block that was executed last. A restore can put another state before an epoch's first block.
    ///
    /// A lying maker may name one incarnation on both sides of a fork. So a pause of the chain, which a restore is, ends every run too.
    pub(crate) fn open(state: &mut State, block: &Block, hash: BlockHash, before: Time) -> Self {
        let seed = digest(&(hash, before));
        if TimeGaps::is_gap(before, block.time) {
            state.write(&keys::last_pause(), &seed);
        }
        Self { seed, maker: block.maker, height: block.height, incarnation: Incarnation::of(block) }
    }

    pub(crate) fn seed(self) -> u64 {
        self.seed
    }

    /// For the block's slice of this index among those for one peer.
    pub(crate) fn stamp(self, state: &mut State, index: u64) -> (Stamp, Origin) {
        // An epoch's first block has no incarnation, so it is a run by itself.
        let (id, height) =
            self.incarnation.map_or((self.seed, self.height.0), |Incarnation { id, height }| {
                (digest(&(id, state.read::<u64>(&keys::last_pause()))), height.0)
            });
        let origin = Origin { run: Run { maker: self.maker, id }, position: (height << INDEX_BITS) + index };
        (Stamp(self.seed.wrapping_add(index)), origin)
    }
}

pub(crate) fn digest(value: &impl BorshSerialize) -> u64 {
    let Hash(hash) = Hash::of(&encode(value));
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// A run's id, and the position of the last slice that was taken of it.
type Reached = (u64, u64);

/// Version 15 kept the date of the last slice taken only in the stream's head.
pub(crate) fn note_dated(state: &mut State, peer: SubnetId, Stamp(date): Stamp) {
    state.write(&keys::latest_run(peer, Run::DATED.maker), &(Run::DATED.id, date));
}

impl BlockContext {
    /// To be called with each slice that is taken.
    pub(crate) fn note_taken(&mut self, peer: SubnetId, Origin { run, position }: Origin) {
        let key = keys::latest_run(peer, run.maker);
        let before = match self.state.read::<Reached>(&key) {
            Some((id, before)) if id == run.id => before,
            Some(ended) => {
                // Each maker has its own list, so a liar can push out only its own runs.
                self.rewrite(&keys::earlier_runs(peer, run.maker), |earlier: &mut Vec<Reached>| {
                    earlier.push(ended);
                    earlier.drain(..earlier.len().saturating_sub(Incarnation::EARLIER_MAX));
                });
                0
            }
            None => 0,
        };
        self.state.write(&key, &(run.id, position.max(before)));
        // Only dates can tell the histories of older versions apart. Two never grow at once, so each one's slices lie in a gap of the other.
        if run == Run::DATED && TimeGaps::is_gap(Time(before), Time(position)) {
            self.rewrite(&keys::stamp_gaps(peer), |gaps: &mut TimeGaps| {
                gaps.push(Time(before), Time(position))
            });
        }
    }

    pub(crate) fn progress_in(&mut self, peer: SubnetId, run: Run) -> Progress {
        let earlier: Vec<Reached> = self.state.read(&keys::earlier_runs(peer, run.maker)).unwrap_or_default();
        self.meter.gas_used += size_of_val(&earlier[..]) as u64 * ROW_BYTE_GAS;
        let oldest = earlier.first().filter(|_| earlier.len() >= Incarnation::EARLIER_MAX).map(|(_, it)| *it);
        let all = earlier.into_iter().chain(self.state.read(&keys::latest_run(peer, run.maker)));
        match (all.filter(|(id, _)| *id == run.id).map(|(_, position)| position).max(), oldest) {
            (None, Some(oldest)) => Progress::ForgottenBefore(oldest),
            (reached, _) => Progress::Reached(reached.unwrap_or(0)),
        }
    }

    fn rewrite<T: BorshSerialize + BorshDeserialize + Default>(
        &mut self,
        key: &[u8],
        change: impl FnOnce(&mut T),
    ) {
        let mut value = self.state.read(key).unwrap_or_default();
        change(&mut value);
        self.meter.gas_used += self.state.write(key, &value) * ROW_BYTE_GAS;
    }
}
