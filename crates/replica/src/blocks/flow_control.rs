//! How far each stage of a replica may run ahead of the next, and what is held back when it does.
//!
//! A block is voted for, logged, finalized, executed, certified and checkpointed. Each gap has a bound:
//!
//! | Gap | Bound | What waits | Rule |
//! |---|---|---|---|
//! | taken in, not logged | a quarter of the memory budget, or 64 MiB | all that peers send but questions | `flow.log` |
//! | logged, not finalized | 64 MiB of batches | payloads | `making.room` |
//! | finalized, not executed | two heights; up to four over long distances, or in a wide subnet with gas to spare | payloads | `making.room` |
//! | the same, during a download | a quarter of the memory budget, or 256 MiB | every vote for a payload | `snapshot.consensus-ahead` |
//! | executed, not certified | four heights, or half a second more on the slowest node that is needed | payloads | `making.room`, `flow.speed` |
//! | the same | a quarter of the memory budget, or 256 MiB | every vote for a payload, and execution | `flow.certificates` |
//! | logged by a node that is behind | half of what is free on the disk | the same | `flow.disk` |
//! | certified, not checkpointed | the gas of a replay, and the memory budget | execution, and admission | `flow.checkpoint`, `flow.rate` |
//!
//! **`flow.checkpoint`.** What is not yet in a checkpoint cannot be evicted. So while a checkpoint is under
//! way, execution is held back in two cases:
//!
//! - If the unsaved state alone is over the memory budget and the write buffer (`state.memory`), the node
//!   executes nothing more, not even a block that the state worker already has.
//! - If the blocks after this checkpoint already call for the next, the node is *slowed*: it executes only
//!   225 million gas a second, as `checkpoint.when` counts it. What ran beyond that limit before this
//!   checkpoint counts double.
//!
//! A node whose disk is short of room is stopped likewise, while it cleans and saves (`disk.space`).
//!
//! If over f nodes are slowed, `making.room` slows the rounds. If the subnet goes on without a slowed node,
//! that node executes each block once it is 1.5 s old, or once n - f nodes say that they have executed five
//! heights beyond it. So it stays within the 12 heights of `serve.current`, however quick the rounds are.
//!
//! **`flow.overdraft`.** A node that `flow.checkpoint` has stopped executes one more block 2 s after its
//! last, unless n - f nodes have executed beyond it. It does so until it has passed its limits by 64 MiB,
//! but at least a quarter of its memory budget and at most half. So a bare quorum goes on certifying through a
//! slow write.
//!
//! **`flow.log`.** A node whose disk hangs casts no vote, but it could follow the others, and all their
//! batches would wait in memory for its log. So while more than a quarter of its memory budget waits, or
//! 64 MiB if that is more, it takes nothing from its peers but questions. It is then like a node that is cut
//! off, and catches up like one once the disk has.
//!
//! It does not serve meanwhile. Nor does it once a vote has waited for a sync for four times the age that
//! `serve.current` allows, which is usually 20 s. It logs a warning, and `tess_log_unwritten_bytes` shows
//! what waits.
//!
//! **`catch-up.slack`.** A full subnet would go on as fast as a peer can replay. So a serving node rests for
//! an eighth of each block's time, up to 50 ms, while blocks are over a quarter full and some peer is
//! catching up. That means a peer which is 8 to 31 heights behind, or is further behind and has asked for
//! offers within a second. A liar can so cost a full subnet a ninth of its blocks.

mod execution_window;
mod long_rounds;
mod slow_checkpoints;
mod speeds;
mod uncertified_blocks;
mod unprunable_log;

use std::time::Duration;

use tess_consensus::UNFINALIZED_PAYLOADS_MAX;
use tess_failpoints::probe;
use tess_protocol::limits::{BLOCK_BYTES_MAX, BLOCK_GAS_MAX};
use tess_protocol::manager::Width;
use tess_protocol::{Block, FinalizedBlock, Height, NodeIndex, Subnet, Time};

pub(crate) use self::execution_window::Distance;
use self::execution_window::{BlockCost, EXECUTION_WINDOW};
use self::long_rounds::{GasLimits, LongRounds};
use self::slow_checkpoints::SlowCheckpoints;
pub use self::speeds::Speed;
use self::speeds::{Execution, Speeds};
use self::uncertified_blocks::UncertifiedBlocks;
use self::unprunable_log::UnprunableLog;
pub(crate) use self::unprunable_log::catch_up_bytes_max;
use crate::TestLimits;
use crate::blocks::block_store::BlockStore;
use crate::job::WriteStall;
use crate::outbox::Outbox;
use crate::workers::replay_gas;

/// Rule `flow.log`. This much may wait for the log, or a quarter of the memory budget if that is more. Rule `making.room` lets a node
/// vote for as much.
const UNWRITTEN_BYTES_MIN: usize = 64 << 20;
/// Rule `making.room`. `making.depth` bounds the payloads of one chain, but a vote's batches are kept even if its block loses.
const UNFINALIZED_BYTES_MAX: usize = 2 * UNFINALIZED_PAYLOADS_MAX * BLOCK_BYTES_MAX;
/// Rule `making.room`. Liars and the quickest honest nodes could otherwise outrun the rest, whose shares a certificate needs.
const UNSIGNED_HEIGHTS_MAX: u64 = 4;
/// Rules `snapshot.consensus-ahead` and `flow.certificates`. A replica votes for this much of batches while it is catching
/// up, and executes this much without a certificate, or a quarter of its memory budget if that is more.
const KEPT_BYTES_MIN: usize = 256 << 20;
/// Rule `flow.certificates`. A subnet that has finalized no payload for this long may be waiting for a certificate (`making.room`).
const NO_PAYLOADS_FOR: Duration = Duration::from_secs(2);

/// Few enough that reads get their turn on the state worker during a long replay.
const EXECUTING_MAX: usize = 4;
/// The same for empty blocks while thousands wait, as they do after a long outage. Each takes next to no time.
const EXECUTING_EMPTY_MAX: usize = 16;
/// The same while blocks are over half full. The worker's other jobs wait behind them.
const EXECUTING_COSTLY_MAX: usize = 2;

/// Rule `flow.checkpoint`. Rule `making.room` lets the others get six blocks ahead of a slowed node whose share they need.
/// It runs those in four seconds, so certificates stay fresh (`serve.current`) however slow the disks are.
pub(crate) const SLOWED_GAS_PER_S: u64 = BLOCK_GAS_MAX * 3 / 2;
/// Rule `flow.checkpoint`. A slowed node that the subnet has left behind keeps this close to it.
const SLOWED_LAG_MAX: Duration = Duration::from_millis(1500);
/// The same in heights below a quorum's execution. A node stops serving at 12 (`serve.current`), however quick the rounds are.
const SLOWED_HEIGHTS_MAX: u64 = 5;

/// Rule `flow.overdraft`. A stopped node that the subnet needs rests this long between two blocks.
const OVERDRAFT_REST: Duration = Duration::from_secs(2);

/// Rule `catch-up.slack`. Blocks of this much gas take about as long as the quickest round, so they can fill execution.
const FILLING_GAS: u64 = BLOCK_GAS_MAX / 4;
/// Rule `catch-up.slack`. The rest after a costly block is this part of its time, up to a limit.
const SLACK_DIVISOR: u32 = 8;
const SLACK_MAX: Duration = Duration::from_millis(50);
/// Rule `snapshot.when`. Blocks are worth waiting for only while they bring execution forward this many times as fast as time passes.
const WORTHWHILE_SPEED: u32 = 8;
/// Waits count up to this, so that a long outage is not held against the blocks that follow it.
const WAITED_MAX: Duration = Duration::from_millis(1500);

/// Decides whether the replica takes on more: from peers, in its votes, into execution and at admission.
pub(crate) struct FlowControl {
    unwritten_bytes_max: usize,
    voted_bytes_max: usize,
    unprunable: UnprunableLog,
    uncertified: UncertifiedBlocks,
    /// Rule `flow.certificates`. When a payload was last finalized, by the monotonic clock, since blocks' dates can be far ahead.
    payload_finalized_at: Time,
    /// Rule `flow.certificates`. Nothing is handed to execution meanwhile.
    awaits_certificate: bool,
    hold: WriteStall,
    /// Rule `flow.overdraft`. Whether the state worker has been told to run its next block in any case.
    has_overdraft: bool,
    slow_checkpoints: SlowCheckpoints,
    pub(crate) speeds: Speeds,

    /// When the last block came back from execution, and how long the rests after it are (`flow.checkpoint`, `catch-up.slack`).
    executed_at: Time,
    slowed_rest: Duration,
    slack: Duration,
    /// When execution may go on, if it is resting.
    rests_until: Time,
    /// Rule `snapshot.when`. Whether the replay was paused at the last poll.
    is_paused: bool,
    /// The mean gas of the last few blocks, and their mean time.
    block_gas: u64,
    block_time: Duration,
    long_rounds: LongRounds,
    /// Rule `making.room`.
    cost: BlockCost,
    /// When execution last had a block, or a reason not to.
    progress_at: Time,
    /// See [`FlowControl::starved_for`].
    waited: Duration,
}

/// What the rest of the replica has found in one poll.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub(crate) subnet_time: Time,
    /// The height that a quorum says it has executed.
    pub(crate) executed_by_quorum: Height,
    /// Rule `flow.certificates`. Whether a certificate is known for a height near the executed one, or ahead of it.
    pub(crate) has_certificate_in_reach: bool,
    /// Rule `flow.certificates`. Whether the subnet may be waiting for this replica's share.
    pub(crate) may_be_needed: bool,
    pub(crate) is_downloading: bool,
    /// Rule `snapshot.when`. Nothing is handed to execution before then, so that a download has the state worker to itself.
    pub(crate) paused_until: Option<Time>,
    /// Rule `catch-up.slack`. Whether this replica serves, and a peer needs time to catch up.
    pub(crate) leaves_slack: bool,
}

/// What waits at the stages that others keep count of.
pub(crate) struct Backlog {
    /// Of the batches in the log above the finalized height.
    pub(crate) unfinalized_bytes: usize,
    /// Of the batches that were voted for and are not executed, if a download is under way.
    pub(crate) voted_bytes: Option<usize>,
    /// How many executed heights wait for a certificate or an endorsement.
    pub(crate) unsigned_heights: u64,
}

/// Rule `making.room`. Which payloads this replica takes on.
#[derive(Clone, Copy)]
pub(crate) struct PayloadRoom {
    /// The lowest height that has no room, if any has none.
    ends_at: Option<Height>,
    /// Rules `snapshot.consensus-ahead` and `flow.certificates`. Whether it votes only for empty blocks, whoever else has voted.
    pub(crate) is_full: bool,
    pub(crate) gas: GasLimits,
}

impl PayloadRoom {
    pub(crate) fn includes(self, height: Height) -> bool {
        self.ends_at.is_none_or(|end| height < end)
    }
}

impl FlowControl {
    pub(crate) fn new(
        now: Time,
        me: NodeIndex,
        subnet: &Subnet,
        memory_budget: usize,
        logged_at_start: Height,
        test_limits: TestLimits,
    ) -> Self {
        let kept_bytes_max = (memory_budget / 4).max(KEPT_BYTES_MIN);
        Self {
            unwritten_bytes_max: test_limits
                .unwritten_bytes
                .unwrap_or((memory_budget / 4).max(UNWRITTEN_BYTES_MIN)),
            voted_bytes_max: test_limits.kept_batch_bytes.unwrap_or(kept_bytes_max),
            unprunable: UnprunableLog::new(logged_at_start),
            uncertified: UncertifiedBlocks::new(test_limits.uncertified_bytes.unwrap_or(kept_bytes_max)),
            payload_finalized_at: now,
            awaits_certificate: false,
            hold: WriteStall::None,
            has_overdraft: false,
            slow_checkpoints: SlowCheckpoints::new(me, subnet),
            speeds: Speeds::new(me, subnet),
            executed_at: now,
            slowed_rest: Duration::ZERO,
            slack: Duration::ZERO,
            rests_until: Time::NEVER,
            is_paused: false,
            block_gas: 0,
            block_time: Duration::ZERO,
            long_rounds: LongRounds::default(),
            cost: BlockCost::default(),
            progress_at: now,
            waited: Duration::ZERO,
        }
    }

    pub(crate) fn finalized(&mut self, now: Time, block: &Block) {
        if !block.payload.is_empty() {
            self.payload_finalized_at = now;
        }
    }

    /// `newest` is the last height that is final.
    pub(crate) fn handed_over(&mut self, finalized: &FinalizedBlock, newest: Height) {
        self.unprunable.add(finalized, newest);
        self.uncertified.add(finalized);
    }

    /// A block that was handed over at that time has taken the state `period` further. Returns how long it took, not
    /// counting its wait behind others, and its cost (rule `flow.speed`).
    pub(crate) fn executed(
        &mut self,
        now: Time,
        (height, handed_over_at): (Height, Time),
        period: Duration,
        gas: u64,
        width: Width,
    ) -> (Duration, Duration) {
        let started = handed_over_at.max(self.progress_at);
        self.slack = (now.since(started) / SLACK_DIVISOR).min(SLACK_MAX);
        self.slowed_rest =
            Duration::from_micros(replay_gas(gas, now.since(started)) / (SLOWED_GAS_PER_S / 1_000_000));
        self.block_gas = (7 * self.block_gas + gas) / 8;
        self.block_time = (7 * self.block_time + now.since(started)) / 8;
        let cost = self.speeds.executed(now, height, Execution { gas, took: now.since(started), period });
        self.long_rounds.executed(period, cost, gas);
        self.cost = BlockCost { gas: gas.max(self.block_gas), time: self.block_time, width };
        // A slowed node has not waited for the block, but for its turn.
        let starved =
            if self.hold == WriteStall::Slowed { Duration::ZERO } else { started.since(self.progress_at) };
        self.waited = (self.waited + starved).saturating_sub(period / WORTHWHILE_SPEED).min(WAITED_MAX);
        (self.executed_at, self.progress_at, self.has_overdraft) = (now, now, false);
        (now.since(started), cost)
    }

    /// The state worker holds a certified state of this height.
    pub(crate) fn certified(&mut self, held: Height) {
        self.uncertified.forget_through(held);
        self.unprunable.forget_through(held);
    }

    /// Rule `flow.checkpoint`. What the checkpoint that is under way needs of execution.
    pub(crate) fn hold(&mut self, now: Time, hold: WriteStall) {
        probe!("flow: execution waits for a checkpoint", hold == WriteStall::Stopped);
        probe!("flow: execution is slowed for a checkpoint", hold == WriteStall::Slowed);
        (self.hold, self.progress_at) = (hold, now);
        // Rule `gas.long-rounds`. Rounds that wait for the disk are not long for their distance, and larger blocks might not fit.
        if hold == WriteStall::Stopped {
            self.long_rounds = LongRounds::default();
        }
    }

    /// Rule `flow.rate`. The gas a second to which this replica's own replay needs calls held.
    pub(crate) fn set_own_call_rate(&mut self, gas_per_s: Option<u64>) {
        self.slow_checkpoints.set_own(gas_per_s);
    }

    pub(crate) fn receive_call_rate(&mut self, now: Time, from: NodeIndex, gas_per_s: Option<u64>) {
        self.slow_checkpoints.receive(now, from, gas_per_s);
    }

    /// The replica goes on from a state that it did not reach by executing the last block.
    pub(crate) fn restart(&mut self, now: Time) {
        self.forget_waits(now);
        self.uncertified.clear();
        self.speeds.restart();
    }

    pub(crate) fn forget_waits(&mut self, now: Time) {
        (self.progress_at, self.waited, self.has_overdraft) = (now, Duration::ZERO, false);
    }

    pub(crate) fn caught_up(&mut self) {
        self.waited = Duration::ZERO;
    }

    pub(crate) fn set_free_disk(&mut self, free_bytes: Option<u64>) {
        self.unprunable.free_bytes = free_bytes;
    }

    pub(crate) fn can_disk_fill(&self) -> bool {
        self.unprunable.free_bytes.is_some()
    }

    /// Rule `flow.log`. Whether so much waits for the log that the replica must take on no more.
    pub(crate) fn is_log_full(&self, unwritten_bytes: usize) -> bool {
        unwritten_bytes > self.unwritten_bytes_max
    }

    /// Rules `flow.certificates` and `flow.disk`. Whether the replica should take on no more, since only a certificate lets it free what it has.
    pub(crate) fn is_far_past_certificate(&self, has_certificate_in_reach: bool) -> bool {
        (self.uncertified.is_over_limit() && !has_certificate_in_reach) || self.unprunable.is_over_limit()
    }

    pub(crate) fn room(
        &self,
        store: &BlockStore,
        backlog: Backlog,
        distance: Distance,
        has_certificate_in_reach: bool,
    ) -> PayloadRoom {
        let window = if self.is_checkpoint_late() { EXECUTION_WINDOW } else { self.cost.window(distance) };
        let is_backed_up = backlog.unsigned_heights > UNSIGNED_HEIGHTS_MAX
            || self.speeds.is_quorum_behind()
            || backlog.unfinalized_bytes > UNFINALIZED_BYTES_MAX;
        PayloadRoom {
            ends_at: match is_backed_up {
                true => Some(Height::GENESIS),
                false => store.next_payload().map(|height| height.plus(window)),
            },
            // Rule `snapshot.consensus-ahead`. A vote's batches cannot be let go, so a node that is far behind must stop taking more.
            is_full: self.is_far_past_certificate(has_certificate_in_reach)
                || backlog.voted_bytes.is_some_and(|bytes| {
                    bytes > self.voted_bytes_max
                        || bytes as u64 > catch_up_bytes_max(self.unprunable.free_bytes)
                }),
            gas: self.long_rounds.limits(self.block_gas, self.hold),
        }
    }

    /// Rule `flow.rate`. The gas a second to which admission must hold calls, if there is a limit. It also tells the peers.
    pub(crate) fn poll_call_rate(&mut self, now: Time, is_serving: bool, out: &mut Outbox) -> Option<u64> {
        self.slow_checkpoints.poll(now, is_serving, out)
    }

    /// To be called in each poll that may execute, before [`Self::may_hand_over`].
    pub(crate) fn review(&mut self, now: Time, store: &BlockStore, conditions: Conditions) {
        // Rule `flow.certificates`. Nodes sign no height twice, so after restarts the only certificate to be had may be of
        // the newest block.
        let must_go_on = conditions.may_be_needed && now.since(self.payload_finalized_at) >= NO_PAYLOADS_FOR;
        self.awaits_certificate =
            self.is_far_past_certificate(conditions.has_certificate_in_reach) && !must_go_on;
        probe!("flow: execution waits for a certificate", self.awaits_certificate);
        // A pause does not count as a wait for blocks.
        if self.is_paused && store.executing() == 0 {
            self.progress_at = now;
        }
        self.is_paused = conditions.paused_until.is_some_and(|until| now < until);
        probe!("catch-up: a replay pauses for a download", self.is_paused);
    }

    /// Rule `flow.overdraft`. When a stopped replica may run another block, if no quorum has gone on without it.
    fn overdraft_at(&self, store: &BlockStore, conditions: Conditions) -> Option<Time> {
        let is_needed = conditions.executed_by_quorum <= store.executed_height();
        (self.hold == WriteStall::Stopped && is_needed).then(|| self.executed_at + OVERDRAFT_REST)
    }

    /// Returns true once for each block that the state worker is to run though it is stopped.
    pub(crate) fn take_overdraft(&mut self, now: Time, store: &BlockStore, conditions: Conditions) -> bool {
        self.overdraft_at(store, conditions).is_some_and(|at| now >= at)
            && !std::mem::replace(&mut self.has_overdraft, true)
    }

    /// Whether execution may have another block now. It takes more at once of a `run_of_empty_blocks`.
    pub(crate) fn may_hand_over(
        &mut self,
        now: Time,
        store: &BlockStore,
        conditions: Conditions,
        run_of_empty_blocks: bool,
    ) -> bool {
        let is_excused = self.hold == WriteStall::Slowed && is_left_behind(store, conditions);
        let hold = if is_excused { WriteStall::None } else { self.hold };
        let rests_until = match hold {
            _ if self.is_paused => conditions.paused_until,
            WriteStall::Slowed => Some(self.executed_at + self.slowed_rest),
            WriteStall::Stopped => self.overdraft_at(store, conditions),
            WriteStall::None if conditions.leaves_slack && self.block_gas > FILLING_GAS => {
                Some(self.executed_at + self.slack)
            }
            _ => None,
        };
        self.rests_until = rests_until.filter(|until| now < *until).unwrap_or(Time::NEVER);
        let is_costly = self.block_gas > BLOCK_GAS_MAX / 2;
        let executing_max = match run_of_empty_blocks {
            _ if self.awaits_certificate
                || (hold == WriteStall::Stopped && !self.has_overdraft)
                || self.rests_until != Time::NEVER =>
            {
                0
            }
            _ if rests_until.is_some() || hold == WriteStall::Stopped => 1,
            // Rule `snapshot.when`. Each round of pieces waits for the blocks that the worker has.
            _ if is_costly && conditions.is_downloading => 1,
            _ if is_costly => EXECUTING_COSTLY_MAX,
            true => EXECUTING_EMPTY_MAX,
            false => EXECUTING_MAX,
        };
        store.executing() < executing_max
    }

    /// When to poll again. The end of a rest matters only to a replica that `may_execute`.
    pub(crate) fn deadline(&self, may_execute: bool) -> Time {
        self.slow_checkpoints.deadline().min(if may_execute { self.rests_until } else { Time::NEVER })
    }

    /// Whether execution waits for a checkpoint however far behind it is. A node that is only slowed does not (rule `flow.checkpoint`).
    pub(crate) fn is_held(&self) -> bool {
        self.hold == WriteStall::Stopped
    }

    /// Rule `flow.checkpoint`. Whether execution is slowed or stopped.
    pub(crate) fn is_checkpoint_late(&self) -> bool {
        self.hold != WriteStall::None
    }

    pub(crate) fn awaits_certificate(&self) -> bool {
        self.awaits_certificate
    }

    /// Rule `snapshot.when`. How long execution has waited for blocks since the replica was last current, less a little for each block
    /// that came. The waits add up, because a liar that hands over one old block at a time keeps each of them short.
    pub(crate) fn starved_for(&self, now: Time, store: &BlockStore) -> Duration {
        let is_idle = store.executing() == 0 && self.hold == WriteStall::None;
        self.waited + if is_idle { now.since(self.progress_at) } else { Duration::ZERO }
    }

    /// Rule `snapshot.when`. What executing up to `height` will cost, if the blocks are like the last few. It is the
    /// measure by which checkpoints fall due, so a node's own log is seldom worth a download.
    pub(crate) fn gas_to_reach(&self, height: Height, store: &BlockStore) -> u64 {
        replay_gas(self.block_gas, self.block_time).saturating_mul(height.above(store.executed_height()))
    }

    /// Rule `snapshot.when`. The same while the subnet waits for this replica. A slow machine takes far longer than gas is priced
    /// at, so its replay then counts for its time.
    pub(crate) fn urgent_gas_to_reach(&self, height: Height, store: &BlockStore) -> u64 {
        let block_nanos = self.speeds.time_if_slow(self.block_gas).unwrap_or_default().as_nanos() as u64;
        block_nanos
            .saturating_mul(height.above(store.executed_height()))
            .max(self.gas_to_reach(height, store))
    }
}

/// Rule `flow.checkpoint`. Slowing is meant to slow the subnet. If that has gone on without this node, the blocks must be executed
/// anyway, and putting them off for long would only keep the subnet waiting when it next needs this node.
fn is_left_behind(store: &BlockStore, conditions: Conditions) -> bool {
    // Rule `making.room`. A node that votes for a payload has no more than the window's to execute once that is final.
    let is_late = store.unexecuted_payloads().nth(EXECUTION_WINDOW as usize).is_some()
        && store
            .unexecuted_payloads()
            .next()
            .is_some_and(|it| conditions.subnet_time.since(it.time) >= SLOWED_LAG_MAX);
    is_late || conditions.executed_by_quorum.above(store.handed_over()) > SLOWED_HEIGHTS_MAX
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::{Addresses, Network};

    use super::*;

    /// Bug 1902.
    #[test]
    fn a_replay_counts_for_its_time_but_never_above_its_gas() {
        let operator = SecretKey::from_seed([0; 32]).public();
        let (network, _) = Network::deal([0; 32], operator, 1, 4, |_| Addresses::default());
        let store = BlockStore::from_log(std::iter::empty(), [], 4, 0);
        let millions_for_100_blocks_of = |took_ms| {
            let mut now = Time(0);
            let mut flow = FlowControl::new(
                now,
                NodeIndex(0),
                &network.subnets[0],
                0,
                Height::GENESIS,
                TestLimits::default(),
            );
            for _ in 0..100 {
                let began = now;
                now = now + Duration::from_millis(took_ms);
                flow.executed(
                    now,
                    (Height(1), began),
                    Duration::from_millis(100),
                    BLOCK_GAS_MAX,
                    Width::default(),
                );
            }
            flow.gas_to_reach(Height(100), &store).div_ceil(1_000_000)
        };

        assert_eq!([10, 1_000].map(millions_for_100_blocks_of), [1_500, 15_000]);
    }
}
