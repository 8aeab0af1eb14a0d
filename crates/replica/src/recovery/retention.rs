//! Which old states and blocks a replica keeps, when it writes a checkpoint, and whether its disk is up to date.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tess_failpoints::{Failpoint, probe};
use tess_protocol::{Block, Certificate, Header, Height, Network, NodeId, NodeIndex, Time};

use crate::PeerMessage;
use crate::certification::certifier::{UNCERTIFIED_MAX, UNCERTIFIED_TOLERATED};
use crate::job::{LogTask, StateTask};
use crate::outbox::Outbox;

/// The first height in each such span of block time is pinned. All replicas pick the same ones, so a snapshot
/// can be fetched from many at once.
pub(crate) const PIN_SPAN: Duration = Duration::from_secs(5);
/// A pin is also taken once a whole span of this many heights has had none. Old blocks are freed only when the pins
/// move, and that must not depend on block time being right.
const PIN_SPAN_HEIGHTS: u64 = 256;
pub(crate) const PINS_MAX: usize = 3;
/// The pins, the newest certified state, a lease and a salvaged checkpoint.
pub(crate) const OFFERS_MAX: usize = PINS_MAX + 3;
/// Rule `snapshot.leases`. A lease lapses unless it is renewed within this time.
const LEASE: Duration = Duration::from_secs(10);
/// Rule `snapshot.leases`. How many states are kept for backups at once.
const BACKUP_LEASES_MAX: usize = 4;
/// Rule `snapshot.leases`. Peers take turns of this much block time at having a lease that does not end for its cost.
const LEASE_TURN: Duration = Duration::from_secs(3600);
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
    /// The certified states that peers can fetch, oldest first.
    pins: VecDeque<Pin>,
    /// Until then a peer may be fetching any pin. Otherwise only the newest is worth its memory.
    pins_wanted_until: Time,
    /// The height of the newest certificate.
    certified: Height,
    /// The last certificate that the state worker was given.
    newest: Option<Certificate>,
    /// Rule `flow.versions`. The newest certified state that the worker is known to hold. A pin may yet have to go back to it.
    held: Height,
    /// Rule `headers.skips`. The last height that execution has left out, and so has no state for.
    left_out: Height,
    /// The pin dropped last. A peer that has only just fetched it still needs the blocks after it.
    unpinned: Height,
    pruned_below: Height,
    /// Rule `snapshot.leases`. The states that are being fetched, and until when each is kept. A peer has one lease. Backups all ask in
    /// this node's own name, which may have several.
    leases: BTreeMap<(NodeIndex, Height), (Certificate, Time)>,
    me: NodeIndex,
    nodes: u64,
    /// Rule `disk.scrub`. A damaged checkpoint, of which most can still be served.
    salvaged: Option<Certificate>,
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

/// Rule `pins.converge`. Liars can choose which heights a replica gets a certificate for, so its first in a span may not be its peers'.
struct Pin {
    certificate: Certificate,
    /// The heights just below, which got no certificate here. Their states are kept, in case a peer has pinned one.
    passed_over: Range<u64>,
    /// Whether its state is still in memory.
    is_held: bool,
}

impl Pin {
    fn new(certificate: Certificate, certified_before: Height) -> Self {
        let height = certificate.header.height;
        let lowest = certified_before.next().max(height.minus(UNCERTIFIED_MAX as u64));
        Self { certificate, passed_over: lowest.0..height.0, is_held: true }
    }

    fn heights(&self) -> impl Iterator<Item = Height> {
        self.passed_over.clone().map(Height).chain([self.certificate.header.height])
    }
}

impl Retention {
    /// `logged` is the newest certificate in the log or the checkpoint.
    pub(crate) fn new(
        now: Time,
        network: &Network,
        me: NodeId,
        durable: Height,
        logged: Option<Certificate>,
        stop_at: Option<Time>,
    ) -> Self {
        let nodes = network.subnet(me.subnet).map_or(1, |subnet| subnet.members.len()) as u32;
        let turn = own_offset(CHECKPOINT_INTERVAL, network, me);
        let logged = logged.filter(|it| it.header.height > durable && !Failpoint::LogNotServed.is_set());
        Self {
            pins: VecDeque::new(),
            pins_wanted_until: now + PIN_SPAN,
            certified: durable,
            newest: None,
            held: durable,
            left_out: Height::GENESIS,
            unpinned: Height::GENESIS,
            pruned_below: durable,
            leases: BTreeMap::new(),
            me: me.index,
            nodes: nodes.into(),
            salvaged: None,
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
        self.pins = certificate.into_iter().map(|it| Pin::new(it, self.certified)).collect();
        (self.unpinned, self.held, self.newest) = (self.certified, self.certified, certificate);
        self.stopped =
            certificate.map(|it| it.header).filter(|it| it.time >= self.stop_at).map(|it| it.height);
        (self.sync_needed, self.left_out) = (None, Height::GENESIS);
        self.leases.clear();
        self.log_if_stopped();
        self.need_checkpoint(log_from, out);
    }

    /// The log does not lead on from any state below `log_from`.
    pub(crate) fn need_checkpoint(&mut self, log_from: Height, out: &mut Outbox) {
        self.checkpoint_needed = self.checkpoint_needed.max(log_from);
        out.state(StateTask::Checkpoint(self.checkpoint_needed));
    }

    /// Goes back to a certified state of this replica's own. The pins up to it are as good as before.
    pub(crate) fn roll_back(&mut self, height: Height) {
        self.pins.retain(|pin| pin.certificate.header.height <= height);
        self.leases.retain(|_, (certificate, _)| certificate.header.height <= height);
    }

    /// A peer or a backup has asked for offers or a piece. It goes on asking for as long as it may need the pins.
    pub(crate) fn note_wanted(&mut self, now: Time) {
        self.pins_wanted_until = now + PIN_SPAN;
    }

    /// The states that a peer can fetch, oldest first.
    ///
    /// Rule `catch-up.stalled`. While this replica `is_stalled`, its newest certified state stands still, and is likely its
    /// peers' newest too.
    pub(crate) fn offer(&mut self, now: Time, peer: NodeIndex, is_stalled: bool) -> Vec<Certificate> {
        self.note_wanted(now);
        let leased = self.leased_to(peer).last();
        let newest = self.newest.filter(|_| is_stalled);
        let mut offers = Vec::from_iter(self.held_pins().chain(newest).chain(leased).chain(self.salvaged));
        offers.sort_by_key(|offer| offer.header.height);
        offers.dedup();
        offers
    }

    fn held_pins(&self) -> impl Iterator<Item = Certificate> {
        self.pins.iter().filter(|pin| pin.is_held).map(|pin| pin.certificate)
    }

    fn leased_to(&self, peer: NodeIndex) -> impl Iterator<Item = Certificate> {
        let leases = self.leases.range((peer, Height::GENESIS)..=(peer, Height(u64::MAX)));
        leases.map(|(_, (certificate, _))| *certificate)
    }

    /// Rule `snapshot.leases`. Keeps the state of `height` for `peer`, in place of any other, if it is pinned, the newest,
    /// or that peer's already.
    ///
    /// A backup displaces no other. If too many states are kept for them, it gets no lease until one has lapsed.
    pub(crate) fn lease(&mut self, now: Time, peer: NodeIndex, height: Height) {
        let certificate = self
            .held_pins()
            .chain(self.newest)
            .chain(self.leased_to(peer))
            .find(|it| it.header.height == height);
        self.leases.retain(|lease, _| lease.0 != peer || (peer == self.me && lease.1 != height));
        if self.leased_to(peer).count() < BACKUP_LEASES_MAX {
            self.leases.extend(certificate.map(|certificate| ((peer, height), (certificate, now + LEASE))));
        }
    }

    /// Rule `backup.complete`. Keeps a state of at least `height` for a backup, if there is one yet. The oldest is taken, since
    /// it may be kept already.
    pub(crate) fn lease_for_backup(&mut self, now: Time, height: Height) {
        let held = self.held_pins().chain(self.leased_to(self.me)).chain(self.newest);
        if let Some(oldest) = held.map(|it| it.header.height).filter(|held| *held >= height).min() {
            self.lease(now, self.me, oldest);
        }
    }

    /// Rule `snapshot.leases`. The lease of the peer whose turn it is, or of the next that has one. Turns go by block time, so that a peer
    /// has its turn at all its sources at once, whatever liars ask of each.
    fn spared_lease(&self, time: Time) -> Option<Height> {
        let turn = NodeIndex((time.0 / LEASE_TURN.as_micros() as u64 % self.nodes) as u8);
        let mut in_line = self.leases.range((turn, Height::GENESIS)..).chain(&self.leases);
        in_line.next().map(|(_, (certificate, _))| certificate.header.height)
    }

    pub(crate) fn end_leases_of(&mut self, height: Height) {
        self.leases.retain(|_, (certificate, _)| certificate.header.height != height);
    }

    /// Rule `flow.versions`. A pin of a state that is `gone` must not be offered, since peers would ask for no other. The subnet may
    /// certify nothing more without them, so the newest pin is moved to a state that is held.
    ///
    /// The worker keeps the state of its newest certificate until it is given the next, which then names this pin.
    pub(crate) fn states_gone(&mut self, gone: &[Height], held: Option<Certificate>) {
        let is_gone = |certificate: &Certificate| gone.contains(&certificate.header.height);
        if let Some(pin) = self.pins.back_mut().filter(|pin| is_gone(&pin.certificate))
            && let Some(other) = self.newest.filter(|newest| !is_gone(newest)).or(held)
        {
            *pin = Pin::new(other, other.header.height);
        }
        for Pin { certificate, passed_over, is_held } in &mut self.pins {
            *is_held &= !is_gone(certificate);
            let last_gone = gone.iter().filter(|height| passed_over.contains(&height.0)).max();
            passed_over.start = last_gone.map_or(passed_over.start, |height| height.0 + 1);
        }
        self.leases.retain(|_, (certificate, _)| !is_gone(certificate));
        self.newest = self.newest.filter(|newest| !is_gone(newest));
    }

    pub(crate) fn set_held(&mut self, height: Height) {
        self.held = height;
    }

    pub(crate) fn set_salvaged(&mut self, certificate: Option<Certificate>) {
        self.salvaged = certificate;
    }

    /// Rule `pins.converge`. Moves each pin down to a peer's, if that is of the same span and this replica has passed it over.
    pub(crate) fn lower_pins(
        &mut self,
        offers: &[Certificate],
        mut is_genuine: impl FnMut(&Certificate) -> bool,
    ) {
        for Pin { certificate, passed_over, .. } in self.pins.iter_mut().filter(|pin| pin.is_held) {
            let is_earlier = |offer: &&Certificate| {
                passed_over.contains(&offer.header.height.0)
                    && offer.header.subnet == certificate.header.subnet
                    && span_of(&offer.header) == span_of(&certificate.header)
            };
            if let Some(offer) = offers.iter().find(is_earlier).filter(|offer| is_genuine(offer)) {
                probe!("catch-up: a pin moves down to a peer's");
                (*certificate, passed_over.end) = (*offer, offer.header.height.0);
            }
        }
    }

    /// The height below which the log can go, if that has risen. The log keeps the blocks after the durable
    /// checkpoint for this replica, and those after the pins for a peer that has fetched one.
    pub(crate) fn take_prunable(&mut self) -> Option<Height> {
        let height = self.durable.min(self.unpinned);
        if height <= self.pruned_below {
            return None;
        }
        probe!("pruning: the log is kept for the checkpoint", height < self.unpinned);
        probe!("pruning: the log is kept for the pins", height < self.durable);
        self.pruned_below = height;
        Some(height)
    }

    /// Rule `catch-up.log`. The height below which batches can leave the memory, given the height that every node says it has
    /// executed. A peer that turns out to need them after all can fetch a pin instead.
    pub(crate) fn batches_needed_from(&self, now: Time, executed_by_all: Height) -> Height {
        let oldest = self.pins.iter().filter(|pin| pin.is_held).flat_map(Pin::heights).next();
        let is_unwanted = |pin: &Height| now >= self.pins_wanted_until && *pin <= executed_by_all;
        oldest.filter(is_unwanted).unwrap_or(self.unpinned).min(self.held)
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

    pub(crate) fn left_out_through(&mut self, height: Height) {
        self.left_out = height;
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
        self.pins.iter_mut().for_each(|older| older.is_held &= now < self.pins_wanted_until);
        self.pins.push_back(Pin::new(certificate, header.height));
        self.certified(now, certificate, out);
        true
    }

    pub(crate) fn certified(&mut self, now: Time, certificate: Certificate, out: &mut Outbox) {
        if self.pins.back().is_none_or(|newest| is_next_pin(&newest.certificate.header, &certificate.header))
        {
            self.pins.iter_mut().for_each(|older| older.is_held &= now < self.pins_wanted_until);
            self.pins.push_back(Pin::new(certificate, self.certified.max(self.left_out)));
        }
        (self.certified, self.newest) = (certificate.header.height, Some(certificate));
        let dropped = (self.pins.len() > PINS_MAX).then(|| self.pins.pop_front()).flatten();
        self.unpinned = dropped.map_or(self.unpinned, |pin| pin.certificate.header.height);
        if self.pins.iter().any(|pin| pin.is_held && !pin.passed_over.is_empty()) {
            out.broadcast(PeerMessage::FetchSnapshots);
        }

        let pinned = self.pins.iter().filter(|pin| pin.is_held).flat_map(Pin::heights).collect();
        self.leases.retain(|_, (_, until)| now < *until);
        let leased = self.leases.values().map(|(certificate, _)| certificate.header.height).collect();
        let spared = self.spared_lease(certificate.header.time);
        out.state(StateTask::Certified { certificate, pinned, leased, spared });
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
        (self.durable, self.salvaged, self.is_damaged) = (height, None, false);
        self.log_if_stopped();
    }

    fn log_if_stopped(&self) {
        if self.is_stopped() {
            let height = self.durable;
            tracing::warn!(%height, "stopped for an upgrade; the next release can start from this checkpoint");
        }
    }
}

fn span_of(header: &Header) -> u128 {
    u128::from(header.time.0) / PIN_SPAN.as_micros()
}

fn is_next_pin(newest: &Header, header: &Header) -> bool {
    let is_overdue = header.height.0 / PIN_SPAN_HEIGHTS > newest.height.0 / PIN_SPAN_HEIGHTS + 1;
    probe!(
        "pruning: a pin is taken while block time stands still",
        is_overdue && span_of(header) <= span_of(newest)
    );
    span_of(header) > span_of(newest) || is_overdue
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
