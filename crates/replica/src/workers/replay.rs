//! Rules `checkpoint.when`, `flow.checkpoint` and `flow.rate`. How long a restart would spend executing blocks again, and
//! what must be done to keep that short.
//!
//! Costs are in gas, of which a unit stands for a nanosecond.
//!
//! **`checkpoint.when`.** A replica writes a checkpoint:
//!
//! - at a turn of its own every 30 s, though it passes every second turn if over 16 MiB has changed;
//! - when half of what the index leaves of its budget is unsaved, and without waiting for the next
//!   certificate if all of it is;
//! - when 16 MiB has changed and no message has run for half a second;
//! - and when a replay would cost 1.5 billion gas. The first after a lull comes early, by an amount that
//!   differs between nodes.
//!
//! A block costs its gas and 20,000 for each prefetched record, or 1.5 for each nanosecond of its time if
//! that is less, but at least 20 a byte. Its time leaves out waits for a processor, and adds 4 µs for each
//! prefetched record.
//!
//! With `flow.checkpoint` and `flow.rate`, a restart replays about 3 billion gas at most, or 4 if checkpoints
//! take a minute, unless the work needs no admission.

use std::collections::VecDeque;
use std::time::Duration;

use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{Height, Network, NodeId};

use crate::blocks::flow_control::SLOWED_GAS_PER_S;
use crate::job::DiskUse;
use crate::recovery::retention::own_offset;

/// A checkpoint is due once the blocks after the last one cost this much to replay, and execution is slowed if that one is
/// still being written. So a restart replays about twice this at most, which takes three seconds.
const REPLAY_GAS_MAX: u64 = 1_500_000_000;
/// Rule `flow.rate`. Calls are admitted as fast as slowed execution runs them until the replay is this long, so that a checkpoint
/// which is only two seconds late costs no more than rule `flow.checkpoint` does.
const RATE_FALLS_FROM_GAS: u64 = 2 * REPLAY_GAS_MAX + 5 * RATE_HALVING_GAS;
const RATE_HALVING_GAS: u64 = BLOCK_GAS_MAX / 2;
/// The rate goes no lower than this many halvings, at which it is 3.5 million gas a second.
const RATE_HALVINGS_MAX: u64 = 6;
/// Rule `flow.rate`. A replay of this much has used up the 5 s of a restart, and no rate can bring that back.
const RATE_ENDS_AT_GAS: u64 = 5_000_000_000;
/// Reading a byte of the log back, and checking the signatures in it. Other threads do that while blocks run.
const BYTE_GAS: u64 = 20;
/// A record of the state that is read beside many others. One read of the disk brings about three.
const PREFETCHED_RECORD: Duration = Duration::from_micros(4);
/// Taking such a record in and evicting another, which no gas covers: nonces and the index have no price, and groups of cells
/// share theirs, though one thread does this for all. See journal/gas-for-leaves.md.
const PREFETCHED_RECORD_GAS: u64 = 20_000;
/// Rewriting a record makes about four times as many bytes of nodes, with its path.
const REWRITTEN_RECORD_BYTES: u64 = 256;

/// What running a block again would cost. Gas is priced for the worst case on one thread, so the time that the block `took`
/// counts if that is less, with half as much again for a new process's empty caches.
pub(crate) fn replay_gas(gas: u64, took: Duration) -> u64 {
    gas.min(took.as_nanos() as u64 * 3 / 2)
}

/// What a block cost when it first ran.
pub(super) struct BlockCost {
    pub(super) gas: u64,
    /// Absent if the shell cannot tell.
    pub(super) took: Option<Duration>,
    /// Read from the disk by the block itself.
    pub(super) waited_records: u64,
    /// Read from the disk by other threads, before it ran.
    pub(super) prefetched_records: u64,
    /// Of the nodes that it made.
    pub(super) written_bytes: u64,
    pub(super) logged_bytes: usize,
}

/// The blocks that were executed after the state of the last checkpoint to begin.
pub(super) struct Replay {
    /// The cost of each block that has any, oldest first, and the sum.
    blocks: VecDeque<(Height, u64)>,
    gas: u64,
    /// That of the earlier blocks, until the checkpoint that covers them is durable.
    saving_gas: u64,
    /// The cost at which the next checkpoint is due.
    due_gas: u64,
    /// The same for the first after a lull. All nodes count from the lull, and would otherwise write at once ever after.
    first_due_gas: u64,
    /// Sums over about the last 16 blocks.
    recent_gas: u64,
    recent_records: u64,
    recent_written_bytes: u64,
}

impl Replay {
    pub(super) fn new(network: &Network, me: NodeId) -> Self {
        let early = own_offset(Duration::from_nanos(REPLAY_GAS_MAX / 8 * 7), network, me);
        Self::first_due_at(REPLAY_GAS_MAX - early.as_nanos() as u64)
    }

    fn first_due_at(first_due_gas: u64) -> Self {
        Self {
            blocks: VecDeque::new(),
            gas: 0,
            saving_gas: 0,
            due_gas: REPLAY_GAS_MAX,
            first_due_gas,
            recent_gas: 0,
            recent_records: 0,
            recent_written_bytes: 0,
        }
    }

    pub(super) fn add(&mut self, height: Height, cost: BlockCost) {
        let reading = PREFETCHED_RECORD * cost.prefetched_records as u32;
        let gas_max = cost.gas + PREFETCHED_RECORD_GAS * cost.prefetched_records;
        let running = cost.took.map_or(cost.gas, |took| replay_gas(gas_max, took + reading));
        let gas = running.max(BYTE_GAS * cost.logged_bytes as u64);
        self.blocks.extend((gas > 0).then_some((height, gas)));
        self.gas += gas;
        self.recent_gas = self.recent_gas * 15 / 16 + cost.gas;
        self.recent_records = self.recent_records * 15 / 16 + cost.waited_records + cost.prefetched_records;
        self.recent_written_bytes = self.recent_written_bytes * 15 / 16 + cost.written_bytes;
    }

    /// Rule `snapshot.cold`. Blocks read much if records from the disk stand for a quarter of their gas. Until one has had any gas,
    /// they are taken to rewrite.
    pub(super) fn disk_use(&self, state_bytes: u64) -> DiskUse {
        if 4 * PREFETCHED_RECORD_GAS * self.recent_records < self.recent_gas {
            DiskUse::Little
        } else if self.recent_written_bytes < REWRITTEN_RECORD_BYTES * self.recent_records {
            DiskUse::Reads
        } else {
            DiskUse::Rewrites { state_bytes }
        }
    }

    pub(super) fn keep(&mut self, is_kept: impl Fn(Height) -> bool) {
        self.blocks.retain(|(height, _)| is_kept(*height));
        self.gas = self.blocks.iter().map(|(_, gas)| gas).sum();
    }

    pub(super) fn note_lull(&mut self) {
        self.due_gas = (self.gas + self.first_due_gas).min(REPLAY_GAS_MAX);
    }

    pub(super) fn is_long(&self) -> bool {
        self.gas >= self.due_gas
    }

    /// What ran beyond the limit before this checkpoint counts double. Otherwise nodes that the subnet pulls along in
    /// turn (rule `flow.checkpoint`) would never slow it.
    pub(super) fn must_grow_slowly(&self) -> bool {
        self.gas + 2 * self.saving_gas.saturating_sub(REPLAY_GAS_MAX) >= REPLAY_GAS_MAX
    }

    /// Rule `flow.rate`. Halves each time that the replay grows by a set amount, so that growth is logarithmic in time.
    pub(super) fn call_rate(&self) -> Option<u64> {
        let gas = self.saving_gas + self.gas;
        let halvings = (gas.saturating_sub(RATE_FALLS_FROM_GAS) / RATE_HALVING_GAS).min(RATE_HALVINGS_MAX);
        (gas < RATE_ENDS_AT_GAS).then_some(SLOWED_GAS_PER_S >> halvings)
    }

    pub(super) fn begin_saving(&mut self, saved: Height) {
        let before = self.gas;
        self.keep(|height| height > saved);
        (self.saving_gas, self.due_gas) = (before - self.gas, REPLAY_GAS_MAX);
    }

    pub(super) fn end_saving(&mut self) {
        self.saving_gas = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many full blocks it takes until a checkpoint is due. That is then written.
    fn blocks_until_due(replay: &mut Replay, took_ms: Option<u64>, prefetched_records: u64) -> u64 {
        let (mut blocks, took) = (0, took_ms.map(Duration::from_millis));
        while !replay.is_long() {
            blocks += 1;
            replay.add(
                Height(blocks),
                BlockCost {
                    gas: BLOCK_GAS_MAX,
                    took,
                    waited_records: 0,
                    prefetched_records,
                    written_bytes: 0,
                    logged_bytes: 150_000,
                },
            );
        }
        replay.begin_saving(Height(blocks));
        replay.end_saving();
        blocks
    }

    #[test]
    fn a_block_counts_for_its_time_and_its_reads_but_never_above_its_gas_or_below_its_bytes() {
        let replay = &mut Replay::first_due_at(REPLAY_GAS_MAX);
        assert_eq!(blocks_until_due(replay, None, 0), 10);
        assert_eq!(blocks_until_due(replay, Some(1_000), 0), 10);
        assert_eq!(blocks_until_due(replay, Some(10), 0), 100);
        assert_eq!(blocks_until_due(replay, Some(10), 2_500), 50);
        assert_eq!(blocks_until_due(replay, Some(0), 0), 500);
    }

    #[test]
    fn a_slow_block_on_cold_state_counts_for_its_records_beside_its_gas() {
        let replay = &mut Replay::first_due_at(REPLAY_GAS_MAX);
        assert_eq!(blocks_until_due(replay, Some(1_000), 7_500), 5);
    }

    #[test]
    fn only_the_first_checkpoint_after_a_lull_comes_early() {
        let replay = &mut Replay::first_due_at(3 * BLOCK_GAS_MAX);
        replay.note_lull();
        assert_eq!([0; 3].map(|_| blocks_until_due(replay, None, 0)), [3, 10, 10]);
    }
}
