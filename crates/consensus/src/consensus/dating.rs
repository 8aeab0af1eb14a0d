//! Rules `time.window` and `time.lead`: which dates a voter accepts, and how a maker comes to meet them.
//!
//! The window is fixed, so nothing that a peer claims can widen it. It is the maker that allows for a slow network or
//! disk, and if it is misled, it only loses its round.
//!
//! **`time.window`.** A node refuses a block that was over 1 s old when it first heard of it. It also refuses
//! one while it is dated over 100 ms ahead, unless it is only a microsecond after its parent. Once f + 1
//! nodes have voted for a block, it may be of any age, and up to 1 s ahead (`vote.follow`). For a block that
//! is ahead, its maker counts among those f + 1 only if its heartbeats show a clock within 100 ms of the
//! date.
//!
//! **`time.lead`.** A maker whose block has waited 100 ms for the disk *announces* its hash in a heartbeat.
//! It also dates its block ahead, by the sum of two amounts:
//!
//! - as much as the shorter of its last two syncs took over 100 ms, up to 1 s;
//! - as much as its messages' travel to a quorum takes over 500 ms, measured by the peers' wall clocks and
//!   within their round trips.
//!
//! Liars can raise that travel to the time to the slowest honest node, for which the others may not wait. So
//! with over two rounds unfinalized, the maker divides the travel by 4, 16, 64 and 1 in turn, but not below
//! the time to reach f + 1 nodes.

use std::time::Duration;

use tess_failpoints::probe;
use tess_protocol::{Block, BlockHash, NodeIndex, NodeSet, Time};

use super::Consensus;
use crate::pacemaker::failed_rounds;
use crate::tree::parent_of;

/// How far a block's time may be ahead of the subnet's time, as a voter has it.
const CLOCK_SKEW_MAX: Duration = Duration::from_millis(100);
/// A block that is older than this when it arrives is stale. No block is further ahead, whoever has voted for it.
const BLOCK_TIME_ERROR_MAX: Duration = Duration::from_secs(1);
/// A slow maker aims for the middle of the window.
const AGE_ON_ARRIVAL: Duration = Duration::from_millis(500);
/// A block that is synced sooner than this needs no announcement.
const ANNOUNCE_AFTER: Duration = Duration::from_millis(100);
/// On quick links, a clock must still be shown for long enough to overlap with the others.
const SHOWN_FOR_MIN: Duration = Duration::from_millis(10);
/// While rounds fail, a maker divides the time to reach a quorum by each of these in turn.
const DIVISORS: [u32; 4] = [1, 4, 16, 64];

impl Consensus {
    /// How long this node's next sync will probably take at least.
    pub fn expected_sync_time(&self) -> Duration {
        self.pacemaker.expected_sync_time()
    }

    /// Rule `time.doubt`. The latest that the subnet's time may be at `now`.
    pub fn latest_time(&self, now: Time) -> Time {
        self.clocks.latest_time(now)
    }

    /// How many peers' clocks are over 500 ms from this node's own.
    pub fn disagreeing_clocks(&self, now: Time) -> usize {
        self.clocks.disagreeing(now)
    }

    /// Rule `time.lead`. The date of a block that this node makes now.
    ///
    /// The block must reach f + 1 honest nodes in time, and any quorum holds that many. But liars can claim to be as far as
    /// the slowest honest node, and the others would not wait for so late a date. So while rounds fail, makers try nearer
    /// dates too, down to one that no liar can have raised.
    pub(super) fn date_after(&self, parent: &Block) -> Time {
        let time_to_reach = |nodes| self.pacemaker.peers().time_to_reach(self.now, nodes);
        let divisor = DIVISORS[failed_rounds(self.unfinalized_rounds()) as usize % DIVISORS.len()];
        let travel =
            (time_to_reach(self.committee.quorum()) / divisor).max(time_to_reach(self.committee.faults + 1));
        // If the disk has just become quick, the block is early by this much.
        let sync = self.expected_sync_time().saturating_sub(ANNOUNCE_AFTER).min(BLOCK_TIME_ERROR_MAX);
        let lead = travel.saturating_sub(AGE_ON_ARRIVAL) + sync;
        probe!("consensus: a slow maker dates its block ahead", !lead.is_zero());
        (self.time(self.now) + lead).max(parent.time + Block::TICK)
    }

    /// Rule `time.at-once`. A heartbeat shows a clock at some moment only if that has been steady for a round trip. So after a start or a
    /// jump one more is sent, or nodes that have started together would wait for each other's first votes.
    pub(super) fn show_steady_clock(&mut self) {
        if let Some(since) = self.clocks.unshown_since()
            && self.signer.nonce().is_none()
            && self.has_come(since + self.pacemaker.round_trip().mean + SHOWN_FOR_MIN)
        {
            self.clocks.note_shown();
            self.send_heartbeat(self.committee.peers);
        }
    }

    /// Rule `time.lead`. This node's block must wait for the disk, but its hash need not.
    pub(super) fn announce_slow_block(&mut self) {
        if let Some((made_at, _)) = self.outbox.unsynced_block()
            && made_at > self.announced
            && self.has_come(made_at + ANNOUNCE_AFTER)
        {
            self.announced = made_at;
            self.send_heartbeat(self.committee.peers);
        }
    }

    pub(super) fn on_announcement(&mut self, maker: NodeIndex, block: BlockHash) {
        self.announcements.insert(maker, (block, self.first_heard_of(maker, block)));
    }

    /// By when `block` had certainly been made.
    pub(super) fn first_heard_of(&self, maker: NodeIndex, block: BlockHash) -> Time {
        self.announcements.get(&maker).filter(|(hash, _)| *hash == block).map_or(self.now, |(_, at)| *at)
    }

    /// Rule `time.window`. A block that is first heard of after this gets no first vote.
    pub(super) fn stale_at(&self, block: &Block) -> Time {
        self.clocks.when(block.time + BLOCK_TIME_ERROR_MAX)
    }

    /// Rule `vote.skip`. Whether a quorum has made blocks, of which this node could accept only its own. The network has then become
    /// slow before they knew it, and nothing is gained by waiting for the round's timeout, which has grown meanwhile.
    pub(super) fn are_all_makers_late(&self) -> bool {
        let round = self.current();
        let stale = round.candidates.iter().filter(|it| it.heard_of > self.stale_at(&it.proposal.block));
        let makers: NodeSet = stale.map(|it| it.proposal.block.maker).chain([self.committee.me]).collect();
        round.has_made && makers.len() >= self.committee.quorum().max(2)
    }

    /// Rule `time.window`. A majority of wrong clocks may have left the chain hours ahead, so a block that takes it no
    /// further is never early.
    pub(super) fn is_early(&mut self, hash: BlockHash) -> bool {
        let block = &self.candidate(hash).proposal.block;
        let is_earliest =
            self.tree.get(parent_of(block)).is_some_and(|it| block.time == it.time + Block::TICK);
        // A maker may have dated its block ahead, so its vote shows that the date has come only if its clock does too.
        let has_reached = self.clocks.least_reading(self.now, block.maker) + CLOCK_SKEW_MAX >= block.time;
        let witnesses = if has_reached { self.voters(hash) } else { self.voters(hash).without(block.maker) };
        let allowance =
            if witnesses.len() > self.committee.faults { BLOCK_TIME_ERROR_MAX } else { CLOCK_SKEW_MAX };
        let due = block.time - allowance;
        let borne_out = if self.has_honest_voter(hash) { Time(0) } else { self.clocks.when_borne_out(due) };
        !is_earliest && !self.has_come(self.clocks.when(due).max(borne_out))
    }
}
