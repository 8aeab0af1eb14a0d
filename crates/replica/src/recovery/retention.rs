//! Which blocks a replica keeps, when it writes a checkpoint, and whether its disk is up to date.
//!
//! **`pins.restart`.** A replaying node pins its last snapshot's state again, and each pin that f + 1 peers
//! have offered. So a long replay can write checkpoints.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_failpoints::{Failpoint, probe};
use tess_protocol::{Block, Certificate, Header, Height, Network, NodeId, Time};
use tess_state::VersionTable;

use crate::PeerMessage;
use crate::certification::certifier::UNCERTIFIED_TOLERATED;
use crate::job::{LogTask, StateTask};
use crate::outbox::Outbox;
use crate::recovery::old_states::OldStates;

/// Rule `pins.restart`. That is the pins of nearly six hours.
const EXPECTED_MAX: usize = 4096;
/// Rule `disk.scrub`. The time between two steps of the scrub, each of one or two megabytes.
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// Rule `checkpoint.when`. The time from one of a replica's turns to write a checkpoint to the next. It may pass every second one.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);

/// Decides what is kept, in memory and on disk.
///
/// The checkpoint and the log above it must together hold every call that the replica has executed. That is untrue
/// for a while after a start, a snapshot or damage, and [`Retention::is_saved`] says when it holds again.
pub(crate) struct Retention {
    pub(crate) old_states: OldStates,
    /// The height of the newest certificate.
    certified: Height,
    pruned_below: Height,
    /// A scrub has found damage in the newest checkpoint.
    is_damaged: bool,
    scrub_at: Time,
    /// Rule `pins.restart`. Certificates of heights that execution has yet to reach.
    expected: BTreeMap<Height, Certificate>,
    /// The height of the newest checkpoint on disk. It never falls.
    durable: Height,
    /// The log does not lead on from any checkpoint below this.
    checkpoint_needed: Height,
    /// What was final when the replica had recovered. The log must be synced after that block has been executed.
    sync_needed: Option<Height>,
    sync_requested: Option<Height>,
    synced: Option<Height>,
    /// This replica's place in each checkpoint interval. Replicas take turns, so that neither a quorum nor the nodes
    /// of one machine are all busy writing at once.
    turn: Duration,
    checkpoint_at: Time,
    /// Whether the next turn may be passed. Neighbouring replicas differ in this, so half of them write in each interval.
    may_pass: bool,
    stop_at: Time,
    /// The height of the last block to be executed before an upgrade, once that is certified.
    stopped: Option<Height>,
}

impl Retention {
    /// `logged` is the newest certificate in the log or the checkpoint.
    pub(crate) fn new(
        now: Time,
        network: &Network,
        me: NodeId,
        versions: VersionTable,
        durable: Height,
        logged: Option<Certificate>,
        stop_at: Option<Time>,
    ) -> Self {
        let nodes = network.subnet(me.subnet).map_or(1, |subnet| subnet.members.len());
        let turn = own_offset(CHECKPOINT_INTERVAL, network, me);
        let logged = logged.filter(|it| it.header.height > durable && !Failpoint::LogNotServed.is_set());
        Self {
            old_states: OldStates::new(now, versions, me.index, nodes),
            certified: durable,
            pruned_below: durable,
            is_damaged: false,
            scrub_at: now,
            expected: logged.into_iter().map(|it| (it.header.height, it)).collect(),
            durable,
            checkpoint_needed: durable,
            sync_needed: None,
            sync_requested: None,
            synced: None,
            turn,
            checkpoint_at: next_turn(now, turn),
            may_pass: (u32::from(me.index.0) + u32::from(me.subnet.0)) % 2 == 1,
            stop_at: stop_at.unwrap_or(Time::NEVER),
            stopped: None,
        }
    }

    /// Goes on from a state that replaces all earlier ones. `log_from` is the height from which the log leads on.
    pub(crate) fn restart_from(
        &mut self,
        certificate: Option<Certificate>,
        log_from: Height,
        out: &mut Outbox,
    ) {
        self.certified = certificate.map_or(Height::GENESIS, |certificate| certificate.header.height);
        self.old_states.restart_from(certificate);
        self.stopped =
            certificate.map(|it| it.header).filter(|it| it.time >= self.stop_at).map(|it| it.height);
        self.sync_needed = None;
        self.log_if_stopped();
        self.need_checkpoint(log_from, out);
    }

    /// The log does not lead on from any state below `log_from`.
    pub(crate) fn need_checkpoint(&mut self, log_from: Height, out: &mut Outbox) {
        self.checkpoint_needed = self.checkpoint_needed.max(log_from);
        out.state(StateTask::Checkpoint(self.checkpoint_needed));
    }

    /// The height below which the log can go, if that has risen. The log keeps the blocks after the durable
    /// checkpoint for this replica, and those after the pins for a peer that has fetched one.
    pub(crate) fn take_prunable(&mut self) -> Option<Height> {
        let unpinned = self.old_states.blocks_needed_from();
        let height = self.durable.min(unpinned);
        if height <= self.pruned_below {
            return None;
        }
        probe!("pruning: the log is kept for the checkpoint", height < unpinned);
        probe!("pruning: the log is kept for the pins", height < self.durable);
        self.pruned_below = height;
        Some(height)
    }

    pub(crate) fn durable(&self) -> Height {
        self.durable
    }

    /// Rule `serve.current`. Whether this replica's disk would bring back every call that was saved before it recovered. Until
    /// then it must not pass for repaired, or its operator would go on to replace the next machine.
    pub(crate) fn is_saved(&self) -> bool {
        !self.awaits_checkpoint() && self.sync_needed.is_some() && self.synced >= self.sync_needed
    }

    /// Whether the log does not lead on from the checkpoint.
    pub(crate) fn awaits_checkpoint(&self) -> bool {
        self.durable < self.checkpoint_needed
    }

    /// The planned stop in Unix seconds, or 0 if there is none.
    pub(crate) fn stop_at_seconds(&self) -> u64 {
        if self.stop_at == Time::NEVER { 0 } else { self.stop_at.since(Time(0)).as_secs() }
    }

    /// Whether nothing is executed after the block with this header.
    pub(crate) fn is_stop(&self, header: &Header) -> bool {
        header.time >= self.stop_at
    }

    /// Rule `headers.skips`. Whether execution must come to this very block, which is the stop or will be pinned (`pins.restart`).
    pub(crate) fn needs_state_after(&self, block: &Block) -> bool {
        block.time >= self.stop_at || self.expected.contains_key(&block.height)
    }

    /// Rule `flow.certificates`. Whether executing on from `executed` leads to a certified state that is held: either a certificate is
    /// known for a later height, or the newest is so near that its state cannot have been freed.
    pub(crate) fn has_certificate_in_reach(&self, executed: Height) -> bool {
        executed.above(self.certified) <= UNCERTIFIED_TOLERATED
            || self.expected.last_key_value().is_some_and(|(height, _)| *height > executed)
    }

    /// Whether the next release can take over this replica's disk.
    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped == Some(self.durable)
    }

    /// To be called while consensus is current. A block's batches go to the log when it is executed, if the replica
    /// did not vote for it, and nothing else syncs them until the next vote.
    pub(crate) fn sync_once_executed(&mut self, finalized: Height, executed: Height, out: &mut Outbox) {
        let needed = *self.sync_needed.get_or_insert(finalized);
        if executed >= needed && self.sync_requested < Some(needed) {
            self.sync_requested = Some(needed);
            out.log(LogTask::SyncExecuted(needed));
        }
    }

    pub(crate) fn synced(&mut self, executed: Height) {
        self.synced = Some(executed);
    }

    /// Rule `pins.restart`. Has the state of a genuine certificate pinned when execution comes to it.
    pub(crate) fn expect(&mut self, certificate: Certificate) {
        self.expected.insert(certificate.header.height, certificate);
        if self.expected.len() > EXPECTED_MAX {
            self.expected.pop_first();
        }
    }

    pub(crate) fn expected_at(&self, height: Height) -> Option<Certificate> {
        self.expected.get(&height).copied()
    }

    /// Rule `pins.restart`. Returns whether this state's certificate was known beforehand, in which case it is now pinned.
    ///
    /// Consensus can lead a peer on only from the block that it has jumped to, and no new certificate may be possible
    /// without that peer. And a long replay needs certificates for its checkpoints, but gets none from the certifier.
    pub(crate) fn executed(&mut self, now: Time, header: Header, out: &mut Outbox) -> bool {
        let Some(certificate) = self.expected.get(&header.height).copied().filter(|it| it.header == header)
        else {
            return false;
        };
        probe!("recovery: a lost snapshot is pinned again");
        self.expected = self.expected.split_off(&header.height.next());
        self.take_certificate(now, certificate, true, out);
        true
    }

    pub(crate) fn certified(&mut self, now: Time, certificate: Certificate, out: &mut Outbox) {
        self.take_certificate(now, certificate, false, out);
    }

    fn take_certificate(&mut self, now: Time, certificate: Certificate, must_pin: bool, out: &mut Outbox) {
        let previous = std::mem::replace(&mut self.certified, certificate.header.height);
        self.old_states.certified(now, certificate, previous, must_pin);
        if self.old_states.take_question(now) {
            out.broadcast(PeerMessage::FetchSnapshots);
        }
        out.state(StateTask::Certified(certificate));
        self.scrub_if_due(now, out);
        self.stopped = (certificate.header.time >= self.stop_at).then_some(certificate.header.height);
        if now >= self.checkpoint_at || self.stopped.is_some() {
            self.checkpoint_at = next_turn(now, self.turn);
            let may_pass = self.may_pass && self.stopped.is_none();
            let task = if may_pass { StateTask::CheckpointIfWorthwhile } else { StateTask::Checkpoint };
            out.state(task(certificate.header.height));
            self.may_pass = !self.may_pass;
        }
    }

    fn scrub_if_due(&mut self, now: Time, out: &mut Outbox) {
        if now >= self.scrub_at {
            self.scrub_at = now + SCRUB_INTERVAL;
            out.state(StateTask::Scrub);
        }
    }

    pub(crate) fn scrubbed(&mut self, damaged_records: u64) {
        self.is_damaged |= damaged_records > 0;
    }

    /// Rule `disk.scrub`. A scrub's steps usually follow certificates, but a replica without a state gets none.
    pub(crate) fn retry_damage(&mut self, now: Time, out: &mut Outbox) {
        if self.is_damaged {
            self.scrub_if_due(now, out);
        }
    }

    pub(crate) fn checkpointed(&mut self, height: Height) {
        (self.durable, self.old_states.salvaged, self.is_damaged) = (height, None, false);
        self.log_if_stopped();
    }

    fn log_if_stopped(&self) {
        if self.is_stopped() {
            let height = self.durable;
            tracing::warn!(%height, "stopped for an upgrade; the next release can start from this checkpoint");
        }
    }
}

/// Spreads all of a network's nodes evenly over a period, since they may share a disk.
pub(crate) fn own_offset(period: Duration, network: &Network, me: NodeId) -> Duration {
    let nodes = network.subnet(me.subnet).map_or(1, |subnet| subnet.members.len()) as u32;
    let subnets = network.subnets.len() as u32;
    period * (u32::from(me.index.0) % nodes * subnets + u32::from(me.subnet.0)) / (nodes * subnets)
}

/// A checkpoint out of turn does not move the later ones, or a lull would bring all replicas into step.
fn next_turn(now: Time, turn: Duration) -> Time {
    let earliest = now + CHECKPOINT_INTERVAL / 6 - turn;
    Time(earliest.0.next_multiple_of(CHECKPOINT_INTERVAL.as_micros() as u64)) + turn
}
